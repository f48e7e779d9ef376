//! Gives a busy worker its next job early, so that it does not idle between two short runs.
//! See `journal/next-request.md`.
//!
//! A *successor* is a granted job that takes over the slot and the worker of a run when it ends.

use std::time::Duration;

use nearfield_wire::{Key, Time};

use super::function::{FunctionState, Grant, Run, Successor};
use super::{RunId, Scheduler};

/// A longer run loses under 1% to the gap, and its end is harder to predict.
const MAX_PREDECESSOR_RUNTIME: Duration = Duration::from_millis(25);

/// A job that has become a successor. The caller removes its grant.
pub(crate) struct Succession {
    pub run_id: RunId,
    pub key: Key,
    pub predecessor: Key,
    /// When its grant would have expired.
    pub expires_at: Time,
}

impl Scheduler {
    /// Selects a successor, once [`Self::start_run`] has found no free slot.
    pub fn add_successor(&mut self, now: Time) -> Option<Succession> {
        let (index, run_index, grant) =
            self.iter_functions_if_any(self.granted_count)
                .find_map(|(index, function)| {
                    let (run_index, grant) = self.select_successor(now, function)?;
                    Some((*index, run_index, grant))
                })?;
        self.last_run_id += 1;
        let (id, key) = (RunId(self.last_run_id), grant.key);
        let run = &mut self.get_function_mut(index).runs[run_index];
        run.successor = Some(Successor { id, key });
        Some(Succession {
            run_id: id,
            key,
            predecessor: run.first_member,
            expires_at: grant.expires_at,
        })
    }

    /// Returns the index of a run that is about to end, and the grant that would get its slot.
    fn select_successor(&self, now: Time, function: &FunctionState) -> Option<(usize, Grant)> {
        if function.grants.is_empty() || function.batch_size > 1 || !function.has_workers() {
            return None;
        }
        // With fewer jobs, a worker could fall idle while a job waits for another.
        let has_backlog = function.count_waiting_jobs() >= function.runs.len();
        if !has_backlog || function.predict_runtime(1)? > MAX_PREDECESSOR_RUNTIME {
            return None;
        }
        let key = function.list_batch_members()[0];
        let grant = function.grants.iter().find(|grant| grant.key == key)?;
        let rank = grant.precedence.rank;
        let queue_head = function.queue.get_head();
        let mut competing_ranks = (function.claims.iter().map(|claim| claim.rank))
            .chain(queue_head.map(|(queue_position, _)| queue_position.flow.rank));
        let runs_alone = grant.batch_binding.is_none();
        if runs_alone
            || grant.expires_at <= now
            || competing_ranks.any(|competitor| competitor > rank)
        {
            return None;
        }
        let share = self.get_share(now, function);
        let count_later_runs = |other: &FunctionState| match std::ptr::eq(other, function) {
            true => other.runs.len().saturating_sub(1),
            // Their waiting jobs go first, since this choice bypasses the fair one.
            false => (other.runs.len() + other.count_waiting_jobs()).min(other.get_slot_limit()),
        };
        if share.count_available_slots(rank, count_later_runs) == 0 {
            return None;
        }
        let lead = self.get_claim_lead();
        let runs = function.runs.iter().enumerate();
        // A run that starts in this batch of events has no worker yet.
        runs.filter(|(_, run)| run.successor.is_none() && run.started_at < now)
            .filter(|(_, run)| function.is_about_to_end(run, now, lead))
            .min_by_key(|(_, run)| run.started_at)
            .map(|(run_index, _)| (run_index, grant.clone()))
    }

    /// Detaches the run `id` from its predecessor. Returns false if it has none, and so has a slot.
    pub fn remove_successor(&mut self, index: usize, id: RunId) -> bool {
        let mut runs = self.get_function_mut(index).runs.iter_mut();
        runs.any(|run| run.successor.take_if(|next| next.id == id).is_some())
    }

    /// Gives the slot of `ended_run` to its successor, and returns that job.
    pub(super) fn start_successor(
        &mut self,
        now: Time,
        index: usize,
        ended_run: &Run,
    ) -> Option<Key> {
        let Successor { id, key } = ended_run.successor?;
        (self.get_function_mut(index).runs).push(Run::new(id, now, &[key]));
        Some(key)
    }
}
