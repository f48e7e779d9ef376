//! Drives many identities of one copyset through random interleavings of the claim protocol.
//!
//! A run has several rounds. Each starts identities, changes their [message filters](super::messages),
//! calls earlier identities from other zones, and aims one fault at a protocol step.

use std::time::Duration;

use nearfield_replication::MessageKind;
use nearfield_wire::{Key, Role, Shard};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::messages::MessageRule;
use crate::fault_kind::FaultKind;
use crate::function::generate_small_request;
use crate::scenario::{Interleavings, choose_value};
use crate::simulation::Simulation;
use crate::simulation::workload::to_wire_identity;
use crate::test_request::Call;

/// The mean number of rounds in which an identity is called.
const ACTIVE_ROUND_COUNT: usize = 8;

/// Exceeds the validity of a gap report and the interval between polls together.
const GAP_CLOSING_TIME: Duration = Duration::from_secs(3);

impl Simulation {
    /// Runs round `index`, and schedules the next one.
    pub fn run_interleaving_round(&mut self, index: usize) {
        let mut kind = choose_value(&mut self.timeline.rng, &self.scenario.fault_kinds);
        let shard = self.get_interleavings_mut().shard;
        // The rules of a shard with missing disks all concern executors that die.
        if !self
            .consensus
            .get_map()
            .get_shard_copyset(shard)
            .missing_disks
            .is_empty()
        {
            self.recorder
                .coverage
                .increment("round", "with missing disks");
            kind = choose_value(
                &mut self.timeline.rng,
                &[
                    kind,
                    FaultKind::CoordinatorCrash,
                    FaultKind::CoordinatorCrash,
                ],
            );
        }
        if index > self.scenario.fault_count {
            self.get_interleavings_mut().reaction_count = 0;
            self.faults.message_filters.clear();
        } else if kind == FaultKind::TwoReplicaLoss && self.timeline.rng.random_ratio(4, 5) {
            // A survivor continues alone only if it has polled since its last gap report.
            self.faults.message_filters.clear();
            self.schedule_fault_step(GAP_CLOSING_TIME, move |simulation| {
                let count = simulation.timeline.rng.random_range(1..=3);
                simulation.start_identities(index, count, kind, Duration::ZERO);
            });
        } else {
            self.perturb_identities();
            let max_count = self.get_interleavings_mut().max_identities_per_round;
            let count = self.timeline.rng.random_range(1..=max_count);
            let delay = self.timeline.draw_duration(0.0..=0.4);
            self.start_identities(index, count, kind, delay);
        }
    }

    fn get_interleavings_mut(&mut self) -> &mut Interleavings {
        self.scenario
            .interleavings
            .as_mut()
            .expect("the suite has rounds")
    }

    /// Calls recent identities again, and changes some of their filters.
    fn perturb_identities(&mut self) {
        let &mut Interleavings {
            shard,
            max_identities_per_round,
            has_map_lag,
            ..
        } = self.get_interleavings_mut();
        let test_request_count = self.workload.test_requests.len();
        let recent_count = ACTIVE_ROUND_COUNT * max_identities_per_round.div_ceil(2);
        for test_request_index in
            test_request_count.saturating_sub(recent_count)..test_request_count
        {
            let test_request = &self.workload.test_requests[test_request_index];
            let (key, is_saved) = (test_request.key, test_request.is_saved);
            if self.timeline.rng.random_ratio(1, 4) {
                self.replace_filter(key);
            }
            let call_probability = if is_saved && !self.may_be_in_doubt(key) {
                0.15
            } else {
                0.6
            };
            if self.timeline.rng.random_bool(call_probability) {
                self.schedule_single_call(test_request_index, 0.5);
            }
        }
        self.replace_shard_filter();
        if has_map_lag && self.timeline.rng.random() {
            let duration = self.timeline.draw_duration(0.5..=4.0);
            self.apply_fault(
                FaultKind::ControllerPartition,
                self.list_non_replicas(shard),
                duration,
            );
        }
    }

    /// Starts `count` identities, arms a fault after `fault_delay`, and schedules the round's end.
    fn start_identities(
        &mut self,
        index: usize,
        count: usize,
        kind: FaultKind,
        fault_delay: Duration,
    ) {
        let interleavings = self.get_interleavings_mut();
        interleavings.reaction_count = 3 * count + 2;
        let (shard, long_probability) = (interleavings.shard, interleavings.long_probability);
        for _ in 0..count {
            let test_request_index = self.create_copyset_test_request(shard, long_probability);
            self.replace_filter(self.workload.test_requests[test_request_index].key);
            for _ in 0..choose_value(&mut self.timeline.rng, &[1, 1, 2, 3]) {
                self.schedule_single_call(test_request_index, 0.02);
            }
        }
        self.schedule_fault_step(fault_delay, move |simulation| {
            simulation.arm_fault(index, kind, shard)
        });
        let max_seconds = choose_value(&mut self.timeline.rng, &[0.4, 0.7, 1.0, 3.0]);
        let duration = Duration::from_secs_f64(self.timeline.rng.random_range(0.1..=max_seconds));
        let awaits_recovery = self.timeline.rng.random_ratio(5, 6);
        self.schedule_fault_step(duration, move |simulation| {
            simulation.end_interleaving_round(index, shard, awaits_recovery)
        });
    }

    /// With `awaits_recovery`, the next round starts once `shard` has a quorum again.
    fn end_interleaving_round(&mut self, index: usize, shard: Shard, awaits_recovery: bool) {
        let replicas = self.list_replicas(shard).into_iter();
        let isolated_count = replicas
            .filter(|&host| self.hosts[host].isolation_end > self.timeline.now)
            .count();
        if awaits_recovery && isolated_count >= 2 {
            self.schedule_fault_step(Duration::from_millis(300), move |simulation| {
                simulation.end_interleaving_round(index, shard, true)
            });
        } else {
            self.run_interleaving_round(index + 1);
        }
    }

    pub fn is_copyset_reconfiguring(&self) -> bool {
        self.scenario
            .interleavings
            .as_ref()
            .is_some_and(|interleavings| {
                self.consensus
                    .get_map()
                    .get_shard_copyset(interleavings.shard)
                    .next
                    .is_some()
            })
    }

    /// Sometimes changes the filter of `key`, or calls it, in the middle of a protocol step.
    pub fn react_to_message(&mut self, key: Key, kind: MessageKind) {
        let Some(interleavings) = &mut self.scenario.interleavings else {
            return;
        };
        let probability = match kind {
            MessageKind::Stored => 0.5,
            MessageKind::Granted | MessageKind::Store | MessageKind::Prepare => 0.1,
            _ => return,
        };
        if interleavings.reaction_count == 0 || !self.timeline.rng.random_bool(probability) {
            return;
        }
        interleavings.reaction_count -= 1;
        let mut test_requests = self.workload.test_requests.iter();
        if self.timeline.rng.random_ratio(1, 8) {
            self.replace_filter(key);
        } else if let Some(test_request_index) =
            test_requests.position(|test_request| test_request.key == key)
        {
            self.schedule_single_call(test_request_index, 0.05);
        }
    }

    fn create_copyset_test_request(&mut self, shard: Shard, long_probability: f64) -> usize {
        let shards = self
            .consensus
            .get_map()
            .get_shard_copyset(shard)
            .shards
            .clone();
        loop {
            let (request, function) = generate_small_request(
                &mut self.timeline,
                self.workload.test_requests.len(),
                long_probability,
            );
            if shards.contains(&to_wire_identity(&request).compute_key().get_shard()) {
                return self.add_test_request(request, function);
            }
        }
    }

    fn schedule_single_call(&mut self, test_request_index: usize, max_delay_seconds: f64) {
        // A replica's messages to itself cannot be lost, so most calls go to other nodes' zones.
        let hosts = self.list_non_replicas(
            self.workload.test_requests[test_request_index]
                .key
                .get_shard(),
        );
        let coordinator = hosts
            .choose(&mut self.timeline.rng)
            .filter(|_| self.timeline.rng.random_ratio(4, 5));
        let devices = self.list_hosts(Role::Device);
        let call = Call {
            device: coordinator.map(|host| devices.start + host % devices.len()),
            remaining_retries: choose_value(&mut self.timeline.rng, &[0, 0, 1]),
            ..self.generate_call(test_request_index)
        };
        let delay = self.timeline.draw_duration(0.0..=max_delay_seconds);
        self.schedule_call(call, delay);
    }

    fn replace_filter(&mut self, key: Key) {
        let interleavings = self
            .scenario
            .interleavings
            .as_ref()
            .expect("the suite has rounds");
        let rng = &mut self.timeline.rng;
        let mut rules = Vec::new();
        for &(kind, probability, link_percentages) in &interleavings.filtered_kinds {
            if rng.random_bool(probability) {
                rules.push(MessageRule::generate_random(rng, kind, link_percentages));
            }
        }
        self.faults.message_filters.insert(Some(key), rules);
    }

    fn replace_shard_filter(&mut self) {
        let interleavings = self
            .scenario
            .interleavings
            .as_ref()
            .expect("the suite has rounds");
        let rng = &mut self.timeline.rng;
        let mut rules = Vec::new();
        for (kind, probability, link_percentage) in [
            (
                MessageKind::CatchUp,
                interleavings.catch_up_loss_probability,
                100,
            ),
            (MessageKind::Step, 0.1, 50),
            (MessageKind::Reassert, 0.1, 50),
        ] {
            if rng.random_bool(probability) {
                rules.push(MessageRule::generate_random(rng, kind, &[link_percentage]));
            }
        }
        self.faults.message_filters.insert(None, rules);
    }
}
