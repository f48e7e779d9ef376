//! Decides which rounds a cancellation needs, and whether their answers are conclusive.

use std::time::Duration;

use nearfield_membership::QUORUM;
use nearfield_replication::{Ballot, Engine, Storage};
use nearfield_wire::link::{LinkMessage, ProgressReport};
use nearfield_wire::{Identity, Key, Outbox, Time};

use crate::peer_message::{Answer, Cancellation, QueryResult};
use crate::waiters::Waiter;

/// A cancellation that lasts this long reports progress, and again at this interval.
const REPORT_INTERVAL: Duration = Duration::from_millis(750);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Round {
    Prepare,
    /// Asks the waiter's router whether a device still waits for the cancellation.
    Confirmation,
    Stop,
    /// Settles the grants of dead holders, whose disks may return with an outcome.
    Settlement,
    /// Reads the replicas. In other rounds, one that has missed a reset reports an outcome that is
    /// not saved, and an executor one that it may fail to save.
    Lookup,
    /// Separates two lookups.
    Pause,
    /// Ends the submitted job. A node that is granted a claim later finds that before it runs, and
    /// the commit finds every earlier holder.
    Register,
    Commit,
}

/// A cancel without a version is one cancellation for each version that has pending work. All are
/// prepared before the first continues, because a router confirms a cancel only once.
#[derive(Debug, Default)]
pub(crate) struct SharedProgress {
    /// The identities whose first round has ended.
    pub visited_keys: Vec<Key>,
    /// The cancellations whose other rounds are still to come, last first.
    pub prepared_requests: Vec<CancellationRequest>,
    pub is_confirmed: bool,
    /// That of the latest cancellation that has succeeded.
    pub cancelled_identity: Option<Identity>,
    /// Some cancellation may have left work that only the canceller has requested.
    pub has_remaining_work: bool,
    /// The most relevant answer of the cancellations that have not succeeded.
    pub refusal: Answer,
    /// When the canceller's router was last told of progress.
    pub reported_at: Time,
}

impl SharedProgress {
    /// One version's cancellation has ended with `answer`.
    pub fn record_answer(&mut self, answer: Answer) {
        const REFUSALS: [Answer; 4] = [
            Answer::Silent,
            Answer::Started,
            Answer::Shared,
            Answer::Finished,
        ];
        self.has_remaining_work |= matches!(answer, Answer::Silent | Answer::Started);
        let mut refusals = REFUSALS.into_iter();
        self.refusal = (refusals.find(|refusal| [answer, self.refusal].contains(refusal)))
            .unwrap_or(Answer::Absent);
    }
}

/// A cancellation that this node coordinates.
#[derive(Debug)]
pub(crate) struct CancellationRequest {
    pub identity: Identity,
    /// `None` for an orphan.
    pub waiter: Option<Waiter>,
    pub cancellation: Cancellation,
    /// When the first round ended.
    pub prepared_at: Time,
    /// The latest request to the job's register locks it, and is no mere read.
    pub is_locking: bool,
    /// That of the job's register, once the cancellation has locked it. That precedes the confirmation.
    pub generation: Option<Ballot>,
    /// A round has ended a job, so the cancellation can no longer be refused.
    pub has_stopped_job: bool,
    /// The first round has found an outcome on some disk, which a lookup must confirm.
    pub doubts_outcome: bool,
    /// The run has ended, and lookups repeat until its outcome is saved.
    pub awaits_outcome: bool,
    /// The result of a successful commit: [`Answer::Absent`] if the first round has found no work.
    pub commit_answer: Answer,
    /// The result if the last round is a lookup that finds nothing.
    pub final_answer: Answer,
    /// Moves with `waiter` from one version's cancellation to the next.
    pub progress: SharedProgress,
    /// The rounds that are still to come, last first.
    remaining_rounds: Vec<Round>,
}

impl CancellationRequest {
    pub fn new(id: u64, identity: Identity, waiter: Option<Waiter>) -> Self {
        let cancellation = match &waiter {
            Some(waiter) => Cancellation::new(id, waiter.caller, waiter.may_cancel_running()),
            None => Cancellation {
                id,
                is_for_orphan: true,
                ..Cancellation::default()
            },
        };
        Self {
            identity,
            waiter,
            cancellation,
            prepared_at: Time::MAX,
            is_locking: false,
            generation: None,
            has_stopped_job: false,
            doubts_outcome: false,
            awaits_outcome: false,
            commit_answer: Answer::Cancelled,
            final_answer: Answer::Silent,
            progress: SharedProgress::default(),
            remaining_rounds: vec![Round::Prepare],
        }
    }

    /// Returns the cancellation of `identity`, which takes over the waiter and has the same identifier.
    pub fn create_successor(&mut self, identity: Identity) -> Box<Self> {
        let mut successor = Self::new(self.cancellation.id, identity, self.waiter.take());
        successor.progress = std::mem::take(&mut self.progress);
        successor.into()
    }

    /// Returns the next prepared cancellation, which takes over the waiter.
    pub fn take_prepared_request(&mut self) -> Option<Box<Self>> {
        let mut next = self.progress.prepared_requests.pop()?;
        (next.waiter, next.progress) = (self.waiter.take(), std::mem::take(&mut self.progress));
        Some(next.into())
    }

    pub fn take_next_round(&mut self) -> Option<Round> {
        self.remaining_rounds.pop()
    }

    /// Returns whether the first round's `answer` names work that the canceller may end.
    pub fn may_end_work(&self, answer: Answer) -> bool {
        match answer {
            Answer::Shared | Answer::Started => self.cancellation.is_privileged(),
            answer => answer == Answer::Queued,
        }
    }

    /// Makes `round` the next one.
    pub fn insert_round(&mut self, round: Round) {
        self.remaining_rounds.push(round);
    }

    /// Replaces the remaining rounds. Until the outcome is saved, a crash can still restart the work.
    pub fn await_outcome(&mut self) {
        (self.awaits_outcome, self.final_answer) = (true, Answer::Silent);
        self.remaining_rounds = vec![Round::Lookup];
    }

    /// Keeps the canceller waiting, and returns whether a report was due.
    pub fn report_progress(&mut self, now: Time, out: &mut impl Outbox) -> bool {
        let reported_at = &mut self.progress.reported_at;
        let Some(waiter) = (self.waiter.as_ref())
            .filter(|waiter| now - waiter.received_at.max(*reported_at) >= REPORT_INTERVAL)
        else {
            return false;
        };
        *reported_at = now;
        let report = ProgressReport {
            token: waiter.token,
            age_ms: 0,
            fraction: None,
        };
        LinkMessage::Progress(vec![report]).send(waiter.face, out);
        true
    }

    /// Selects the rounds that follow the first, or returns the reason for a refusal.
    pub fn plan_rounds(
        &mut self,
        engine: &Engine<impl Storage>,
        result: &QueryResult,
    ) -> Result<(), Answer> {
        let is_orphan = self.cancellation.is_for_orphan;
        if result.answer == Answer::Finished && !is_orphan {
            self.await_outcome();
            let has_quorum = has_replica_quorum(engine, self.identity.compute_key(), result);
            return has_quorum.then_some(()).ok_or(Answer::Silent);
        }
        self.doubts_outcome = result.has_outcome
            && !result.has_caller
            && (!is_orphan
                || matches!(
                    result.answer,
                    Answer::Queued | Answer::Shared | Answer::Started
                ));
        let plan = self.plan_without_doubt(engine, result);
        // The stop round finds out whether a run has finished.
        if !self.doubts_outcome || result.answer == Answer::Started {
            return plan;
        } else if let Err(refusal) = plan {
            self.final_answer = refusal;
        }
        self.insert_round(Round::Lookup);
        Ok(())
    }

    fn plan_without_doubt(
        &mut self,
        engine: &Engine<impl Storage>,
        result: &QueryResult,
    ) -> Result<(), Answer> {
        let cancellation = &self.cancellation;
        let needs_stop = match result.answer {
            _ if result.has_caller => return Err(Answer::Shared),
            // A silent node may have a caller.
            _ if cancellation.is_for_orphan && result.has_silent_node => {
                return Err(Answer::Silent);
            }
            Answer::Started | Answer::Shared if cancellation.is_privileged() => true,
            _ if result.has_outcome && !self.doubts_outcome => {
                return Err(Answer::Finished);
            }
            Answer::Queued => false,
            // The orphan's call may still be on its way.
            Answer::Absent if cancellation.is_for_orphan => false,
            // Replicas that are down may have a submitted job on their disks.
            Answer::Absent | Answer::Silent
                if may_miss_submission(engine, self.identity.compute_key(), result) =>
            {
                return Err(Answer::Silent);
            }
            // The fence stops the calls that a silent node has, or that are between two nodes.
            Answer::Absent | Answer::Silent => {
                self.commit_answer = Answer::Absent;
                false
            }
            answer => return Err(answer),
        };
        if !self.is_conclusive(engine, result) {
            return Err(Answer::Silent);
        }
        let has_dead_holder = (result.claim_holders.iter()).any(|holder| engine.is_dead(*holder));
        // A cancel of unknown work stores nothing, since any device could otherwise fill the disks.
        let has_work = self.commit_answer == Answer::Cancelled;
        let rounds = [
            (Round::Commit, true),
            (Round::Register, has_work && !cancellation.is_for_orphan),
            (Round::Settlement, has_work && has_dead_holder),
            (Round::Stop, needs_stop),
            (Round::Confirmation, self.waiter.is_some()),
        ];
        let rounds = rounds.into_iter().filter(|(_, is_needed)| *is_needed);
        self.remaining_rounds = rounds.map(|(round, _)| round).collect();
        result.complete_cancellation(&mut self.cancellation);
        if !has_work {
            self.cancellation.record_absent_work();
        }
        Ok(())
    }

    /// Returns whether no silent node can run the work without a further vote of a node that has
    /// answered.
    pub fn is_conclusive(&self, engine: &Engine<impl Storage>, result: &QueryResult) -> bool {
        let (key, answered_nodes) = (self.identity.compute_key(), &result.answered_nodes);
        has_replica_quorum(engine, key, result)
            && (result.claim_holders.iter())
                .all(|holder| answered_nodes.contains(holder) || engine.is_dead(*holder))
    }
}

/// Returns whether a quorum of the replicas of `key` has answered a query of this node.
pub(crate) fn has_replica_quorum(
    engine: &Engine<impl Storage>,
    key: Key,
    result: &QueryResult,
) -> bool {
    let replica_count = (engine.iter_other_replicas(key))
        .filter(|node| {
            result
                .answered_nodes
                .iter()
                .any(|other| other.node == *node)
        })
        .count();
    replica_count + usize::from(engine.is_replica(key)) >= QUORUM
}

/// Returns whether both disks with an accepted job of `key` may be on nodes that have not answered.
pub(crate) fn may_miss_submission(
    engine: &Engine<impl Storage>,
    key: Key,
    result: &QueryResult,
) -> bool {
    let disks = (engine.get_map().get_shard_copyset(key.get_shard())).iter_disks();
    let silent = disks.filter(|id| (result.answered_nodes.iter()).all(|other| other.node != *id));
    silent.count() >= QUORUM
}
