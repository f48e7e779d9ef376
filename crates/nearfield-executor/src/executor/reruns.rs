//! Spreads the last attempts of long functions over the nodes, and resumes those of multiplexed functions.
//!
//! The request that has crashed a node may crash the next one too, at any time, which would exhaust every
//! last attempt beside it. A node with more than one therefore asks its peers in turn while the rerun
//! gate defers them. Without an offer, the rerun starts here. See `journal/slow-crash-exhausts-neighbours.md`.

use std::time::Duration;

use nearfield_replication::{MAX_ATTEMPTS, Storage};
use nearfield_wire::{FaceId, Key, Outbox, Time};

use super::Executor;
use crate::job::Phase;
use crate::job_table::JobTable;
use crate::peer_message::{PeerMessage, VersionName};

/// The receiver defers the rerun again, so a later move would delay it by too much.
const MAX_SEARCH_DURATION: Duration = Duration::from_millis(150);
const MAX_ASKED_PEERS: usize = 16;

fn holds_last_attempt(jobs: &JobTable, key: Key) -> bool {
    jobs.find_job(key).is_some_and(|job| match &job.phase {
        Phase::Granted { attempt, .. } => *attempt == MAX_ATTEMPTS,
        Phase::Running(running) => running.attempt == MAX_ATTEMPTS,
        _ => false,
    })
}

impl<S: Storage> Executor<S> {
    /// Puts one waiting rerun of a multiplexed function in the scheduler's queue, if one may proceed.
    pub(super) fn resume_isolated_rerun(&mut self, now: Time) -> bool {
        let needs_process = |key| {
            self.jobs.find_job(key).is_some_and(|job| {
                matches!(
                    job.phase,
                    Phase::Queued(_)
                        | Phase::Claiming(_)
                        | Phase::Granted { .. }
                        | Phase::Running(_)
                )
            })
        };
        let Some(key) = self.isolated_reruns.pop_admitted_rerun(needs_process) else {
            return false;
        };
        let Phase::Queued(work) = self.jobs.get_job_mut(key).take_phase(now) else {
            unreachable!("a waiting rerun is queued");
        };
        self.enqueue_job(now, key, work);
        true
    }

    /// Returns whether the last attempt of `key` must wait for another one, which may crash the node
    /// again at any time. A caller's deadline allows no such wait, nor does the number of a
    /// multiplexed function's runs.
    pub(super) fn must_await_other_rerun(&self, now: Time, key: Key, index: usize) -> bool {
        (self.rerun_gate.iter_grants()).any(|other| holds_last_attempt(&self.jobs, other))
            && self.jobs.get_job(key).waiters.is_only_submitted(now)
            && !self.rerun_gate.has_worker_crash(key)
            && !self.catalog.get_installed(index).is_multiplexed()
    }

    pub(super) fn record_last_attempt(&mut self, key: Key) {
        (self.rerun_gate).add_grant(key, |other| holds_last_attempt(&self.jobs, other));
    }

    /// The last attempt of the long job `key` has just been deferred.
    pub(super) fn spread_rerun(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let has_moved = self.rerun_gate.find_offered_key(now) == Some(key);
        if !has_moved && self.has_other_long_rerun(now, key) {
            self.send_rerun_query(key, 0, out);
        }
        self.rerun_gate.add_long_rerun(key);
    }

    fn has_other_long_rerun(&self, now: Time, key: Key) -> bool {
        let is_local = |other: Key| {
            (self.jobs.find_job(other)).is_some_and(|job| {
                !matches!(job.phase, Phase::HandedOff { .. } | Phase::Attached(_))
            })
        };
        self.rerun_gate.find_offered_key(now).is_some()
            || (self.rerun_gate.iter_long_reruns()).any(|other| other != key && is_local(other))
    }

    fn send_rerun_query(&self, key: Key, peer_index: usize, out: &mut impl Outbox) {
        let mut peers = self.work_stealer.iter_peers().take(MAX_ASKED_PEERS);
        if let Some(face) = peers.nth(peer_index) {
            let name = VersionName::from_identity(self.jobs.get_job(key).identity.as_ref());
            PeerMessage::RerunQuery { name, key }.send(face, out);
        }
    }

    pub(super) fn answer_rerun_query(
        &mut self,
        now: Time,
        face: FaceId,
        name: VersionName<'_>,
        key: Key,
        out: &mut impl Outbox,
    ) {
        let is_offer = self.load.reaches_replicas
            && self.jobs.find_job(key).is_none()
            && !self.has_other_long_rerun(now, key)
            && self.find_runnable_function(now, name.to_identity()).is_ok()
            && (self.register_version(name))
                .is_some_and(|index| self.scheduler.count_spare_capacity(now, index) > 0);
        if is_offer {
            self.rerun_gate.record_offer(now, key);
        }
        PeerMessage::RerunAnswer { key, is_offer }.send(face, out);
    }

    pub(super) fn handle_rerun_answer(
        &mut self,
        now: Time,
        face: FaceId,
        key: Key,
        is_offer: bool,
        out: &mut impl Outbox,
    ) {
        let is_movable = self.jobs.find_job(key).is_some_and(|job| {
            matches!(job.phase, Phase::Deferred(_))
                && now - job.phase_started_at <= MAX_SEARCH_DURATION
                && !job.waiters.is_abandoned(now)
        });
        if !is_movable || self.suspend_blocked_job(now, key, out) {
            return;
        }
        if is_offer {
            self.hand_off_job(now, key, face, out);
        } else if let Some(index) = self.work_stealer.iter_peers().position(|peer| peer == face) {
            self.send_rerun_query(key, index + 1, out);
        }
    }
}
