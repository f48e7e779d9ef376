//! Finds a worker whose state is corrupt from the errors that it returns.
//!
//! Bad inputs also cause errors, so a replacement that does not help suspends further ones. See
//! `journal/worker-health.md`.

use std::time::Duration;

use nearfield_wire::Time;

use crate::ExecutionResult;

/// The weight that a worker's earlier requests keep with each new one.
const DECAY: f32 = 15.0 / 16.0;
const MIN_ERROR_WEIGHT: f32 = 4.0;
const MIN_ERROR_RATE: f32 = 0.4;
/// How many times its peers' error rate a worker must have.
const MIN_PEER_RATE_RATIO: f32 = 8.0;
const MIN_PEER_WEIGHT: f32 = 1.5;
/// This many consecutive saved errors or local faults need no comparison with a peer.
const MAX_CONSECUTIVE_ERRORS: u32 = 16;
/// This many local faults need not be consecutive, since some requests may not use what is broken.
const MAX_LOCAL_FAULTS: u32 = 16;
/// A replacement whose first requests all succeed shows that its predecessor was at fault.
const CONFIRMING_RESULT_COUNT: u32 = 4;
const MIN_COOLDOWN: Duration = Duration::from_secs(30);
const MAX_COOLDOWN: Duration = Duration::from_mins(10);

#[derive(Clone, Copy, Default)]
struct History {
    error_weight: f32,
    total_weight: f32,
    consecutive_errors: u32,
    local_fault_count: u32,
    /// How many more results would confirm the diagnosis that started this worker.
    unconfirmed_count: u32,
}

/// The recent requests of each worker of one pool.
pub(super) struct PoolHealth {
    histories: Vec<History>,
    next_replacement_time: Time,
    cooldown: Duration,
}

impl PoolHealth {
    pub fn new(worker_count: usize) -> Self {
        Self {
            histories: vec![History::default(); worker_count],
            next_replacement_time: Time::ZERO,
            cooldown: MIN_COOLDOWN,
        }
    }

    /// Forgets a worker that has ended for another reason.
    pub fn clear_history(&mut self, index: usize) {
        self.histories[index] = History::default();
    }

    pub fn record_result(
        &mut self,
        index: usize,
        execution_result: &ExecutionResult,
        has_local_fault: bool,
    ) {
        let history = &mut self.histories[index];
        history.total_weight = history.total_weight * DECAY + 1.0;
        history.error_weight *= DECAY;
        if let ExecutionResult::Result(_) = execution_result {
            history.consecutive_errors = 0;
            if history.unconfirmed_count == 1 {
                (self.next_replacement_time, self.cooldown) = (Time::ZERO, MIN_COOLDOWN);
            }
            history.unconfirmed_count = history.unconfirmed_count.saturating_sub(1);
        } else {
            history.error_weight += 1.0;
            history.unconfirmed_count = 0;
            history.local_fault_count += u32::from(has_local_fault);
            // An outage of a database fails every request on every worker.
            history.consecutive_errors +=
                u32::from(has_local_fault || matches!(execution_result, ExecutionResult::Error(_)));
        }
    }

    /// Returns whether the caller must replace the worker, and if so starts a cooldown.
    pub fn decide_replacement(&mut self, index: usize, now: Time) -> bool {
        if now < self.next_replacement_time || !self.is_unhealthy(index) {
            return false;
        }
        self.next_replacement_time = now + self.cooldown;
        self.cooldown = MAX_COOLDOWN.min(2 * self.cooldown);
        self.histories[index] = History {
            unconfirmed_count: CONFIRMING_RESULT_COUNT,
            ..History::default()
        };
        true
    }

    fn is_unhealthy(&self, index: usize) -> bool {
        let history = &self.histories[index];
        if history.local_fault_count >= MAX_LOCAL_FAULTS {
            return true;
        }
        if history.error_weight < MIN_ERROR_WEIGHT {
            return false;
        }
        let sum_peers = |get_weight: fn(&History) -> f32| {
            self.histories.iter().map(get_weight).sum::<f32>() - get_weight(history)
        };
        let peer_errors = sum_peers(|history| history.error_weight);
        let peer_total = sum_peers(|history| history.total_weight);
        let error_rate = history.error_weight / history.total_weight;
        let is_outlier = peer_total >= MIN_PEER_WEIGHT
            && error_rate >= MIN_ERROR_RATE.max(MIN_PEER_RATE_RATIO * peer_errors / peer_total);
        is_outlier || history.consecutive_errors >= MAX_CONSECUTIVE_ERRORS
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Sends 100 requests a second to the workers in turn. `choose_ending` gets the worker's index and
    /// how often it has been replaced. Returns the index of the request before each replacement.
    fn list_replacements(
        worker_count: usize,
        request_count: usize,
        mut choose_ending: impl FnMut(usize, u32) -> ExecutionResult,
    ) -> Vec<usize> {
        let mut health = PoolHealth::new(worker_count);
        let mut generations = vec![0; worker_count];
        let is_followed_by_replacement = |request_index: &usize| {
            let index = request_index % worker_count;
            health.record_result(index, &choose_ending(index, generations[index]), false);
            let now = Time::ZERO + Duration::from_millis(10 * *request_index as u64);
            let is_replaced = health.decide_replacement(index, now);
            generations[index] += u32::from(is_replaced);
            is_replaced
        };
        (0..request_count)
            .filter(is_followed_by_replacement)
            .collect()
    }

    fn create_ending(is_error: bool) -> ExecutionResult {
        match is_error {
            true => ExecutionResult::Error(String::new()),
            false => ExecutionResult::Result(Default::default()),
        }
    }

    #[test]
    fn a_failing_worker_is_replaced_after_five_errors_or_sixteen_without_peers() {
        let choose_ending = |index, generation| create_ending(index == 0 && generation == 0);
        assert_eq!(list_replacements(4, 1000, choose_ending), [16]);
        assert_eq!(list_replacements(1, 1000, choose_ending), [15]);
    }

    #[test]
    fn every_worker_is_replaced_while_replacements_help() {
        let replacements =
            list_replacements(4, 200, |_, generation| create_ending(generation == 0));
        assert_eq!(replacements.len(), 4, "{replacements:?}");
    }

    #[test]
    fn ten_minutes_of_bad_inputs_cause_five_replacements() {
        let replacements = list_replacements(8, 60_000, |_, _| create_ending(true));
        assert_eq!(replacements.len(), 5, "{replacements:?}");
    }

    #[test]
    fn sixteen_local_faults_replace_a_worker_despite_results_between_them() {
        let mut health = PoolHealth::new(1);
        let is_followed_by_replacement = |_: &u32| {
            for _ in 0..10 {
                health.record_result(0, &create_ending(false), false);
                assert!(!health.decide_replacement(0, Time::ZERO));
            }
            health.record_result(0, &ExecutionResult::Transient(String::new()), true);
            health.decide_replacement(0, Time::ZERO)
        };
        let fault_counts = Vec::from_iter((1..=40).filter(is_followed_by_replacement));
        assert_eq!(fault_counts, [16, 32]);
    }

    #[test]
    fn an_outage_replaces_no_worker() {
        let choose_ending = |_, _| ExecutionResult::Transient(String::new());
        assert_eq!(list_replacements(4, 10_000, choose_ending), [0; 0]);
    }

    #[test]
    fn errors_that_all_workers_share_rarely_replace_one() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        for error_rate in [0.01, 0.05, 0.1, 0.2, 0.5] {
            let choose_ending = |_, _| create_ending(random.random_bool(error_rate));
            let replacements = list_replacements(8, 100_000, choose_ending);
            assert!(replacements.len() <= 3, "{error_rate}: {replacements:?}");
        }
    }
}
