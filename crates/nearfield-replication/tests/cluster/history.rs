//! Checks each execution and each reported outcome against the earlier ones.

use std::collections::{BTreeMap, BTreeSet};

use nearfield_membership::Incarnation;
use nearfield_replication::{MAX_ATTEMPTS, Outcome};

#[derive(Default)]
pub struct History {
    executors: BTreeMap<u32, Vec<Incarnation>>,
    pub outcomes: BTreeMap<u32, Outcome>,
    pub dead_incarnations: BTreeSet<Incarnation>,
}

impl History {
    pub fn record_execution(&mut self, request: u32, executor: Incarnation) {
        assert!(
            !self.outcomes.contains_key(&request),
            "request {request} runs on {executor} after it was saved"
        );
        let executors = self.executors.entry(request).or_default();
        assert!(
            executors
                .iter()
                .all(|earlier| self.dead_incarnations.contains(earlier)),
            "request {request} runs on {executor} while one of {executors:?} is alive"
        );
        executors.push(executor);
        assert!(
            executors.len() <= MAX_ATTEMPTS.into(),
            "request {request} has run on {executors:?}"
        );
    }

    pub fn record_outcome(&mut self, request: u32, outcome: &Outcome) {
        let first = self
            .outcomes
            .entry(request)
            .or_insert_with(|| outcome.clone());
        assert!(
            first == outcome,
            "request {request} has two different outcomes"
        );
    }

    pub fn count_executions(&self, request: u32) -> usize {
        self.executors.get(&request).map_or(0, Vec::len)
    }

    /// Notes that the latest execution has ended without using an attempt.
    pub fn record_cancellation(&mut self, request: u32) {
        self.executors.get_mut(&request).unwrap().pop();
    }

    /// Notes that the process of the latest execution is dead, although its node is alive.
    pub fn record_worker_crash(&mut self, request: u32) {
        let executor = self
            .executors
            .get_mut(&request)
            .unwrap()
            .last_mut()
            .unwrap();
        *executor = Incarnation::new_placeholder(executor.node);
        self.dead_incarnations.insert(*executor);
    }

    /// Allows `request` to run again, after a reset or an expiry.
    pub fn allow_rerun(&mut self, request: u32) {
        self.executors.remove(&request);
        self.outcomes.remove(&request);
    }
}
