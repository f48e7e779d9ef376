//! One node of the model: the production state machines, driven one input at a time.

use std::cell::Cell;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use nearfield_membership::{ClusterMap, ConfigurationNumber, NodeId};

use super::jobs::JobHistory;
use super::maps::{IDENTITY, KEY, get_incarnation};
use crate::ballot::BallotClock;
use crate::claim_record::ClaimRecord;
use crate::database::Database;
use crate::message::{ClaimMessage, HolderStatus};
use crate::operation::{Action, Context, Operation, OperationKind, OperationResult, Timer};
use crate::outcome::{Body, OutcomeRecord, OutcomeTimes};
use crate::replica::Replica;
use crate::topology::Topology;
use crate::{FailureReason, MemoryStorage, OutcomeKind, SyncId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Envelope {
    pub sender: usize,
    pub receiver: usize,
    pub message: ClaimMessage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Status {
    Idle,
    Waiting,
    BackingOff,
    Running,
    /// Has reported the outcome of this executor.
    Reported(u8),
    Exhausted,
}

#[derive(Clone)]
pub struct Process {
    pub topology: Topology,
    pub status: Status,
    pub has_run: bool,
    pub is_worker_dead: bool,
    /// Whether a round has had a quorum and waited for the third replica. A crash then uses an attempt.
    pub has_awaited_third_replica: bool,
    /// The lookups, claims and prepares that the operation has started.
    pub round_count: u8,
    pub outcome: Option<Arc<OutcomeRecord>>,
    pub job_history: JobHistory,
    /// If set, replica 0 survives the others, so no gap of it is ever recorded.
    has_survivor: bool,
    /// The state as of the latest vote that waited for a sync, if the scenario loses later writes.
    synced_state: Option<(Option<ClaimRecord>, Option<Arc<OutcomeRecord>>)>,
    /// The replica that the next input may omit.
    pub spare_node: Option<NodeId>,
    clock: BallotClock,
    operation: Option<Operation>,
    replica: Replica<MemoryStorage>,
}

/// Returns the node whose execution produced `record`, or `None` for a tombstone.
pub fn get_executor(record: &OutcomeRecord) -> Option<u8> {
    match &record.body {
        _ if record.is_tombstone() => None,
        Body::Inline(content) => content.first().copied(),
        _ => unreachable!("the model's results have one byte"),
    }
}

impl Process {
    pub fn new(
        node: usize,
        map: &Arc<ClusterMap>,
        has_survivor: bool,
        has_power_loss: bool,
    ) -> Self {
        let incarnation = get_incarnation(node);
        Self {
            topology: Topology::new(incarnation, Arc::clone(map)),
            status: Status::Idle,
            has_run: false,
            is_worker_dead: false,
            has_awaited_third_replica: false,
            round_count: 0,
            outcome: None,
            job_history: JobHistory::default(),
            has_survivor,
            synced_state: has_power_loss.then_some((None, None)),
            spare_node: None,
            clock: BallotClock::new(incarnation),
            operation: None,
            replica: Replica::load(Database::open(MemoryStorage::new(), map, incarnation).unwrap())
                .unwrap(),
        }
    }

    pub fn get_record(&self) -> Option<&ClaimRecord> {
        self.replica.get_record(KEY)
    }

    pub fn get_omitted_node(&self) -> Option<NodeId> {
        self.operation.as_ref()?.get_omitted_node()
    }

    pub fn is_active(&self) -> bool {
        matches!(
            self.status,
            Status::Waiting | Status::BackingOff | Status::Running
        )
    }

    pub fn start_operation(&mut self, goal: OperationKind) -> Vec<Envelope> {
        let kind = self.job_history.start_goal(goal);
        self.start_first_round(kind)
    }

    fn start_first_round(&mut self, kind: OperationKind) -> Vec<Envelope> {
        self.operation = Some(Operation::new(KEY, IDENTITY.clone(), kind));
        self.drive_operation(Operation::start_round)
    }

    pub fn finish_execution(&mut self) -> Vec<Envelope> {
        let content = Bytes::from(vec![self.topology.local.node.0 as u8]);
        self.drive_operation(|operation, context| {
            operation.save_outcome(
                context,
                OutcomeKind::Result,
                &content,
                OutcomeTimes::default(),
            )
        })
    }

    pub fn crash_worker(&mut self) -> Vec<Envelope> {
        self.is_worker_dead = true;
        self.drive_operation(|operation, context| {
            operation.save_outcome(
                context,
                OutcomeKind::Tombstone,
                &Bytes::new(),
                OutcomeTimes::default(),
            )
        })
    }

    pub fn cancel_claim(&mut self) -> Vec<Envelope> {
        let envelopes =
            self.drive_operation(|operation, context| assert!(operation.cancel(context)));
        self.clear_operation();
        self.has_run = false;
        envelopes
    }

    pub fn install_map(&mut self, map: &Arc<ClusterMap>) -> Vec<Envelope> {
        self.topology.replace_map(Arc::clone(map));
        self.drive_operation(Operation::handle_map_change)
    }

    pub fn handle_envelope(
        &mut self,
        Envelope {
            sender,
            receiver,
            message,
        }: Envelope,
    ) -> Vec<Envelope> {
        let create_reply = |message| {
            vec![Envelope {
                sender: receiver,
                receiver: sender,
                message,
            }]
        };
        match message {
            ClaimMessage::Request(request) => {
                let (reply, sync) = self
                    .replica
                    .handle_request(&self.topology, KEY, &request)
                    .unwrap()
                    .unwrap();
                self.reload_outcome();
                if sync != SyncId::default() && self.synced_state.is_some() {
                    self.synced_state = Some((self.get_record().cloned(), self.outcome.clone()));
                }
                create_reply(ClaimMessage::Reply(reply))
            }
            ClaimMessage::ThirdCopy(request) => {
                self.replica
                    .handle_request(&self.topology, KEY, &request)
                    .unwrap();
                self.reload_outcome();
                Vec::new()
            }
            ClaimMessage::Withdraw(ballot) => {
                self.update_record(|record| record.withdraw_claim(ballot))
            }
            ClaimMessage::Release(ballot) => {
                self.update_record(|record| record.release_claim(ballot))
            }
            ClaimMessage::Commit(ballot) => {
                self.replica.commit_result(KEY, ballot).unwrap();
                self.reload_outcome();
                Vec::new()
            }
            ClaimMessage::QueryHolder(ballot) => {
                let status = self
                    .operation
                    .as_mut()
                    .map_or(HolderStatus::Left, |operation| {
                        operation.handle_query(get_incarnation(sender).node, ballot)
                    });
                create_reply(ClaimMessage::HolderStatus(ballot, status))
            }
            ClaimMessage::Reply(reply) => self.drive_operation(|operation, context| {
                operation.handle_reply(context, get_incarnation(sender), reply)
            }),
            ClaimMessage::HolderStatus(ballot, status) => {
                self.drive_operation(|operation, context| {
                    operation.handle_holder_status(context, ballot, status)
                })
            }
        }
    }

    pub fn copy_outcome(&mut self, source: &Self) -> Vec<Envelope> {
        if let Some(outcome) = &source.outcome {
            self.replica.merge_outcome(KEY, outcome).unwrap();
            self.reload_outcome();
        }
        Vec::new()
    }

    pub fn merge_snapshot(&mut self, source: &Self) -> Vec<Envelope> {
        if let Some(other) = source.get_record() {
            self.update_record(|record| record.merge_record(other));
        }
        self.copy_outcome(source)
    }

    /// Merges what the dead `source` has left on its disk.
    pub fn merge_disk(&mut self, source: &Self) -> Vec<Envelope> {
        let Some((record, outcome)) = &source.synced_state else {
            return self.merge_snapshot(source);
        };
        if let Some(other) = record {
            self.update_record(|record| record.merge_record(other));
        }
        if let Some(outcome) = outcome {
            self.replica.merge_outcome(KEY, outcome).unwrap();
            self.reload_outcome();
        }
        Vec::new()
    }

    pub fn reassert_claim(
        &mut self,
        holder: &Self,
        recovery: ConfigurationNumber,
    ) -> Vec<Envelope> {
        let claim = holder
            .operation
            .as_ref()
            .and_then(Operation::create_reassertion);
        self.update_record(|record| {
            claim
                .into_iter()
                .for_each(|claim| record.reassert_claim(claim, recovery))
        })
    }

    pub fn update_record(&mut self, update: impl FnOnce(&mut ClaimRecord)) -> Vec<Envelope> {
        self.replica.update_record(KEY, update).unwrap();
        self.reload_outcome();
        Vec::new()
    }

    pub fn drive_operation(
        &mut self,
        drive: impl FnOnce(&mut Operation, &mut Context),
    ) -> Vec<Envelope> {
        let (mut actions, mut envelopes) = (Vec::new(), Vec::new());
        let survivor = Some(get_incarnation(0))
            .filter(|_| self.has_survivor && !self.topology.has_missing_disks(KEY.get_shard()));
        let is_waiting = Cell::new(false);
        if let Some(operation) = &mut self.operation {
            drive(
                operation,
                &mut Context {
                    topology: &mut self.topology,
                    clock: &mut self.clock,
                    may_claim: true,
                    spare_node: self.spare_node.take(),
                    is_suspected: &|_| false,
                    may_bypass: &|replica| {
                        is_waiting.set(Some(replica) == survivor);
                        !is_waiting.get()
                    },
                    actions: &mut actions,
                },
            );
        }
        self.has_awaited_third_replica |= is_waiting.get() && !self.has_run;
        let starts_round = |action: &Action| matches!(action, Action::Send(_, ClaimMessage::Request(request)) if !request.is_store());
        self.round_count += u8::from(
            actions.contains(&Action::SetTimer(Timer::Probe)) && actions.iter().any(starts_round),
        );
        for action in actions {
            match action {
                Action::Send(node, message) => envelopes.push(Envelope {
                    sender: self.topology.local.node.to_index(),
                    receiver: node.to_index(),
                    message,
                }),
                Action::SetTimer(Timer::Backoff { .. }) => self.status = Status::BackingOff,
                Action::SetTimer(_) => self.status = Status::Waiting,
                Action::Run { .. } => (self.status, self.has_run) = (Status::Running, true),
                Action::Conclude(operation_result)
                    if let Some(job) =
                        (self.operation.as_ref()).and_then(Operation::get_job_operation) =>
                {
                    let next_kind = match operation_result {
                        OperationResult::Saved { outcome, .. } => {
                            self.job_history.record_result(job, Some(&outcome.record))
                        }
                        OperationResult::NotFound => self.job_history.record_result(job, None),
                        result => panic!("no fault of the model fails a job's request: {result:?}"),
                    };
                    match next_kind {
                        Some(kind) => envelopes.extend(self.start_first_round(kind)),
                        None => self.clear_operation(),
                    }
                }
                Action::Conclude(operation_result) => {
                    self.clear_operation();
                    self.status = match operation_result {
                        OperationResult::Saved { outcome, .. } => {
                            Status::Reported(get_executor(&outcome.record).unwrap())
                        }
                        OperationResult::Failed(FailureReason::Exhausted) => Status::Exhausted,
                        _ => Status::Idle,
                    };
                }
                Action::Suspect(_) | Action::ReportGap(_) | Action::ReportAttached => {}
            }
        }
        envelopes
    }

    /// Drops the state of an operation that has ended, so that it does not tell states apart.
    pub fn clear_operation(&mut self) {
        (self.operation, self.round_count, self.status) = (None, 0, Status::Idle);
        self.clock = BallotClock::new(self.topology.local);
    }

    fn reload_outcome(&mut self) {
        self.outcome = self
            .replica
            .database
            .read_outcome(KEY)
            .unwrap()
            .map(Arc::new);
    }

    /// Returns all that later behaviour depends on. The history in the change log is left out.
    fn get_state(&self) -> impl Eq + Hash {
        (
            &self.topology,
            self.status,
            self.has_run,
            self.is_worker_dead,
            self.has_awaited_third_replica,
            self.round_count,
            (&self.outcome, &self.job_history),
            &self.synced_state,
            &self.clock,
            &self.operation,
            self.get_record(),
        )
    }
}

impl PartialEq for Process {
    fn eq(&self, other: &Self) -> bool {
        self.get_state() == other.get_state()
    }
}

impl Eq for Process {}

impl Hash for Process {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_state().hash(hasher);
    }
}
