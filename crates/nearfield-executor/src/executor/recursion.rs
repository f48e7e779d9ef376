//! Refuses a nested call that cannot start, because every run that its function may have waits for a
//! call of that function. See `journal/recursion-beyond-concurrency.md`.

use std::time::Duration;

use nearfield_membership::NodeState;
use nearfield_replication::Storage;
use nearfield_wire::{FaceId, InterestFlags, Key, Outbox, Time};

use super::Executor;
use crate::job::Phase;
use crate::peer_message::{PeerMessage, VersionName};
use crate::reply::Refusal;

/// A run is blocked once a call of its own function has been pending for this long.
const MIN_BLOCKED_WAIT: Duration = Duration::from_secs(2);

/// For how long the driver's report of a blocked run, or a peer's answer, is valid.
const REPORT_LIFETIME: Duration = Duration::from_millis(500);

// The reports from before a run has ended must expire before its successor can be blocked.
const _: () = assert!(2 * REPORT_LIFETIME.as_millis() < MIN_BLOCKED_WAIT.as_millis());

impl<S: Storage> Executor<S> {
    /// Records for how long execution `id` has waited for a call of its own function. The driver
    /// repeats this while such a call is pending.
    pub fn record_recursive_wait(&mut self, now: Time, id: u64, wait: Option<Duration>) {
        if let Some(key) = self.jobs.find_execution_key(id)
            && let Phase::Running(running) = &mut self.jobs.get_job_mut(key).phase
        {
            running.blocked_until = match wait >= Some(MIN_BLOCKED_WAIT) {
                true => now + REPORT_LIFETIME,
                false => Time::ZERO,
            };
        }
    }

    pub(super) fn refuse_deadlocked_calls(&mut self, now: Time, out: &mut impl Outbox) {
        self.blocked_peers.retain(|_, expiry| now < *expiry);
        for index in Vec::from_iter(self.scheduler.iter_backlogs()) {
            if self.are_all_runs_blocked(now, index)
                && let Some(key) = self.find_deepest_child(now, index)
                && self.query_blocked_peers(index, out)
            {
                self.abort_job(now, key, Refusal::RecursionDeadlock.into(), out);
                self.blocked_peers.retain(|(other, _), _| *other != index);
            }
        }
    }

    pub(super) fn answer_deadlock_query(
        &self,
        now: Time,
        face: FaceId,
        name: VersionName<'_>,
        out: &mut impl Outbox,
    ) {
        let index = self.catalog.find_installed(name.to_identity());
        if index.is_none_or(|index| self.are_all_runs_blocked(now, index)) {
            let is_installed = index.is_some();
            PeerMessage::DeadlockAnswer { name, is_installed }.send(face, out);
        }
    }

    pub(super) fn handle_deadlock_answer(
        &mut self,
        now: Time,
        face: FaceId,
        name: VersionName<'_>,
        is_installed: bool,
    ) {
        // Without `labels` that exclude it, a node that lacks the version may be installing it.
        if let Some(index) = self.catalog.find_installed(name.to_identity())
            && (is_installed || !self.catalog.get_installed(index).labels.is_empty())
            && let Some(node) = self.engine.find_node(face)
        {
            (self.blocked_peers).insert((index, node), now + REPORT_LIFETIME);
        }
    }

    fn are_all_runs_blocked(&self, now: Time, index: usize) -> bool {
        let is_blocked = |key| {
            (self.jobs.find_job(key)).is_some_and(
                |job| matches!(&job.phase, Phase::Running(running) if now < running.blocked_until),
            )
        };
        (self.scheduler.list_runs_at_limit(index)).is_some_and(|mut runs| runs.all(is_blocked))
    }

    /// Considers the queued jobs that only running parents wait for, and that have no saved outcome.
    fn find_deepest_child(&self, now: Time, index: usize) -> Option<Key> {
        let children = self.scheduler.iter_queue(index).filter_map(|key| {
            let job = self.jobs.get_job(key);
            let mut calls = job.waiters.iter_calls();
            let depth = calls.clone().map(|waiter| waiter.depth).min()?;
            let is_refusable = now - job.phase_started_at >= MIN_BLOCKED_WAIT
                && job.was_found_unsaved()
                && !job.waiters.is_detached()
                && calls.all(|waiter| waiter.flags.contains(InterestFlags::CHILD));
            is_refusable.then_some((depth, key))
        });
        children.max().map(|(_, key)| key)
    }

    /// Returns whether every other node that may run the function has answered a recent query. One
    /// that is down may return with free slots.
    fn query_blocked_peers(&mut self, index: usize, out: &mut impl Outbox) -> bool {
        let (config, local) = (
            self.catalog.get_installed(index),
            self.engine.get_incarnation().node,
        );
        let nodes = self.engine.get_map().get_nodes().iter().filter(|node| {
            node.id != local && node.state == NodeState::Member && config.runs_on_node(&node.name)
        });
        let mut are_all_blocked = true;
        for node in Vec::from_iter(nodes.map(|node| node.id)) {
            are_all_blocked &= self.blocked_peers.contains_key(&(index, node));
            let name = VersionName::new(config);
            match self.engine.find_face(node) {
                Some(face) => PeerMessage::DeadlockQuery { name }.send(face, out),
                None => self.engine.connect_node(node, out),
            }
        }
        are_all_blocked
    }
}
