//! The coordinator: this node's lookups, claims and resets. It never touches the disk.

mod driver;
mod hedging;
mod latencies;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::{CopysetId, Incarnation, NodeId};
use nearfield_wire::limits::PROGRESS_INTERVAL;
use nearfield_wire::{Identity, Key, Shard, Time};
use rand::rngs::SmallRng;
use smallvec::SmallVec;

use self::hedging::HedgeQueue;
use self::latencies::Latencies;
use super::gaps::Permits;
use super::shared::Shared;
use crate::ballot::{BallotClock, Reassertion};
use crate::limits::{MAX_INLINE_BYTES, OUTAGE_PROBE_TIMEOUT};
use crate::message::{ClaimMessage, Gap, HolderStatus, Message, Reply, Vote};
use crate::operation::{Action, LocatedOutcome, Operation, OperationKind, OperationResult};
use crate::outcome::{OutcomeTimes, SegmentedBody};
use crate::{Ballot, Event, KeyMap, OutcomeKind, Settings};

struct Entry {
    operation: Operation,
    /// The parts of this node's outcome or of its job's inputs, from which replicas fetch segments.
    content: SmallVec<[Bytes; 1]>,
    deadline: Time,
    timer_duration: Duration,
    /// The sum of the timers that have expired without a quorum. Unlike elapsed time, it does not
    /// count a pause of this process.
    quorum_wait: Duration,
    is_attached: bool,
    /// The execution may call a function that this node does not run.
    has_remote_callee: bool,
    /// When to ask the replica that the operation has omitted.
    hedge_deadline: Time,
    next_transfer_report: Time,
}

/// What this node's own replica knows, which spares an operation its first round.
pub(super) enum LocalAnswer {
    Result(LocatedOutcome),
    Holder(Ballot),
}

pub(super) struct Coordinator {
    settings: Settings,
    pub clock: BallotClock,
    pub claim_deadline: Time,
    pub stop_time: Time,
    operations: KeyMap<Entry>,
    /// The number of operations that hold a claim or may still send one.
    claiming_count: usize,
    /// Reused by every operation, and empty between calls.
    actions: Vec<Action>,
    /// The operations that have ended. Each stays until [`remove_operation`](Self::remove_operation).
    pub operation_results: VecDeque<(Key, OperationResult)>,
    /// The keys whose last attempts have been granted, for the index of failures.
    pub last_attempts: Vec<Key>,
    /// Those of claims, then those of stores.
    hedges: [HedgeQueue; 2],
    latencies: Latencies,
    permits: Permits,
    /// Since when each copyset has had no quorum of voters in the map.
    outage_starts: BTreeMap<CopysetId, Time>,
    random: SmallRng,
}

impl Coordinator {
    pub fn new(local: Incarnation, settings: Settings, random: SmallRng) -> Self {
        Self {
            settings,
            clock: BallotClock::new(local),
            claim_deadline: Time::ZERO,
            stop_time: Time::MAX,
            operations: KeyMap::default(),
            claiming_count: 0,
            actions: Vec::new(),
            operation_results: VecDeque::new(),
            last_attempts: Vec::new(),
            hedges: Default::default(),
            latencies: Latencies::default(),
            permits: Permits::default(),
            outage_starts: BTreeMap::new(),
            random,
        }
    }

    pub fn holds_claims(&self) -> bool {
        self.claiming_count > 0
    }

    pub fn count_operations(&self) -> usize {
        self.operations.len()
    }

    pub fn iter_operations(&self) -> impl Iterator<Item = (Key, &Operation)> {
        (self.operations.iter()).map(|(key, entry)| (*key, &entry.operation))
    }

    pub fn get_operation(&self, key: Key) -> Option<&Operation> {
        Some(&self.operations.get(&key)?.operation)
    }

    /// Returns the content of the outcome that this node's execution has produced.
    pub fn get_content(&self, key: Key) -> Option<&Bytes> {
        self.operations.get(&key)?.content.first()
    }

    pub fn set_content(&mut self, key: Key, parts: Vec<Bytes>) {
        self.operations[&key].content = parts.into();
    }

    /// Returns the content of `body` if this node is storing it.
    pub fn find_stored_content(&self, key: Key, body: SegmentedBody) -> Option<&[Bytes]> {
        let Entry {
            operation, content, ..
        } = self.operations.get(&key)?;
        let origin = match operation.get_job_operation() {
            Some(job) => job.get_segmented_inputs()?.origin,
            None => operation.get_held_claim()?.ballot,
        };
        let length: usize = content.iter().map(Bytes::len).sum();
        (origin == body.origin && length == body.length as usize).then_some(content)
    }

    pub fn list_reassertions(&self, shards: &Range<Shard>) -> Vec<(Key, Reassertion)> {
        self.operations
            .iter()
            .filter(|(key, _)| shards.contains(&key.get_shard()))
            .filter_map(|(key, entry)| Some((*key, entry.operation.create_reassertion()?)))
            .collect()
    }

    /// Starts an operation on `key`, which has none.
    pub fn start_operation(
        &mut self,
        shared: &mut Shared,
        key: Key,
        identity: Identity,
        kind: OperationKind,
        local_answer: Option<LocalAnswer>,
    ) {
        let is_long = match kind {
            OperationKind::Claim { is_long, .. } => Some(is_long),
            _ => None,
        };
        let operation = Operation::new(key, identity, kind);
        self.claiming_count += usize::from(operation.is_claiming());
        let entry = Entry {
            operation,
            content: SmallVec::new(),
            deadline: Time::MAX,
            timer_duration: Duration::ZERO,
            quorum_wait: Duration::ZERO,
            is_attached: false,
            has_remote_callee: false,
            hedge_deadline: Time::MAX,
            next_transfer_report: shared.now,
        };
        self.operations.insert(key, entry);
        if let Some(answer) = local_answer {
            return self.drive_operation(shared, key, |operation, context| match answer {
                LocalAnswer::Result(outcome) => operation.handle_saved_outcome(context, outcome),
                LocalAnswer::Holder(ballot) => {
                    operation.query_holders(context, [ballot].into_iter().collect())
                }
            });
        }
        let may_hedge =
            is_long.is_some_and(|is_long| !self.bypass_slow_replica(shared, key) && !is_long);
        let spare = may_hedge
            .then(|| self.select_spare_replica(shared, key, None))
            .flatten();
        self.drive_hedged_operation(shared, key, spare, Operation::start_round);
        if self.is_in_outage(shared, key.get_shard()) {
            let deadline = &mut self.operations[&key].deadline;
            *deadline = shared
                .wakeup
                .schedule((shared.now + OUTAGE_PROBE_TIMEOUT).min(*deadline));
        }
    }

    pub fn save_outcome(
        &mut self,
        shared: &mut Shared,
        key: Key,
        kind: OutcomeKind,
        content: &Bytes,
        times: OutcomeTimes,
    ) {
        let has_slow_replica = self.bypass_slow_replica(shared, key);
        let Some(entry) = self.operations.get_mut(&key) else {
            return;
        };
        if entry.content.is_empty() {
            entry.content.push(content.clone());
        }
        let spare = match entry.operation.get_omitted_node() {
            Some(node) if content.len() <= MAX_INLINE_BYTES && !has_slow_replica => {
                self.select_spare_replica(shared, key, Some(node))
            }
            _ => None,
        };
        self.drive_hedged_operation(shared, key, spare, |operation, context| {
            operation.save_outcome(context, kind, content, times)
        });
    }

    /// Removes the operation on `key` and its events, and returns true, unless it is saving an outcome.
    pub fn cancel_operation(&mut self, shared: &mut Shared, key: Key) -> bool {
        let mut is_cancelled = true;
        self.drive_operation(shared, key, |operation, context| {
            is_cancelled = operation.cancel(context)
        });
        if is_cancelled {
            self.remove_operation(key);
            shared.events.retain(|event| event.get_key() != Some(key));
        }
        is_cancelled
    }

    /// Forgets an operation that has ended.
    pub fn remove_operation(&mut self, key: Key) {
        self.operations.swap_remove(&key);
    }

    pub fn handle_reply(
        &mut self,
        shared: &mut Shared,
        sender: Incarnation,
        key: Key,
        reply: Reply,
    ) {
        self.latencies.record_reply(shared.now, sender.node, &reply);
        if !matches!(reply.vote, Vote::Abstained | Vote::Outdated(_)) {
            self.permits.require_map_version(reply.observers_version);
        }
        self.drive_operation(shared, key, |operation, context| {
            operation.handle_reply(context, sender, reply)
        });
    }

    /// Notes that `sender` has answered without a vote, so that its latency is not the wait for one.
    pub fn discard_latency_sample(&mut self, sender: NodeId) {
        self.latencies.discard_sample(sender);
    }

    pub fn record_remote_callee(&mut self, key: Key) {
        if let Some(entry) = self.operations.get_mut(&key) {
            entry.has_remote_callee = true;
        }
    }

    pub fn handle_query(&mut self, shared: &mut Shared, sender: NodeId, key: Key, ballot: Ballot) {
        if ballot.owner == shared.topology.local {
            let entry = self.operations.get_mut(&key);
            if entry.as_ref().is_some_and(|entry| entry.has_remote_callee) {
                shared
                    .links
                    .send(sender, Message::RemoteCallee(key, ballot));
            }
            let status = entry.map_or(HolderStatus::Left, |entry| {
                entry.operation.handle_query(sender, ballot)
            });
            shared.links.send(
                sender,
                Message::Claim(key, ClaimMessage::HolderStatus(ballot, status)),
            );
        }
    }

    /// Returns whether this node runs the function, and has answered the claim of `sender` as a query.
    pub fn attach_claimant(&mut self, shared: &mut Shared, sender: NodeId, key: Key) -> bool {
        let ballot = self
            .operations
            .get_mut(&key)
            .and_then(|entry| entry.operation.attach_claimant(sender));
        let message =
            ballot.map(|ballot| ClaimMessage::HolderStatus(ballot, HolderStatus::Holding));
        message
            .map(|message| shared.links.send(sender, Message::Claim(key, message)))
            .is_some()
    }

    pub fn handle_gap_recorded(
        &mut self,
        shared: &mut Shared,
        observer: NodeId,
        gap: Gap,
        number: u64,
    ) {
        if self.permits.handle_recorded(observer, gap, number) {
            self.permits.schedule_check(shared.now, &mut shared.wakeup);
            let shards = shared
                .topology
                .map
                .get_shard_copyset(gap.first_shard)
                .shards
                .clone();
            self.drive_shard_operations(shared, shards, |operation, context| {
                _ = operation.evaluate_round(context)
            });
        }
    }

    pub fn handle_map_change(&mut self, shared: &mut Shared) {
        let topology = &shared.topology;
        self.permits.handle_map_change(topology);
        let outages = topology
            .map
            .get_copysets()
            .iter()
            .filter(|copyset| !topology.get_voters(copyset.shards.start).is_quorum());
        let get_start = |id| *self.outage_starts.get(&id).unwrap_or(&shared.now);
        self.outage_starts = outages
            .map(|copyset| (copyset.id, get_start(copyset.id)))
            .collect();
        self.drive_all_operations(shared, |operation, context| {
            operation.handle_map_change(context)
        });
    }

    pub fn handle_reconnection(&mut self, shared: &mut Shared, node: NodeId) {
        self.drive_all_operations(shared, |operation, context| {
            operation.handle_reconnection(context, node)
        });
        self.permits.retransmit_reports(node, &mut shared.links);
    }

    pub fn handle_timeout(&mut self, shared: &mut Shared) {
        self.expire_operation_timers(shared);
        self.permits
            .end_unneeded_permits(shared.now, &shared.topology, &mut shared.links);
        self.permits.schedule_check(shared.now, &mut shared.wakeup);
    }

    pub fn relay_progress(&self, shared: &mut Shared, key: Key, fraction: Option<f32>) {
        let followers = self
            .get_operation(key)
            .map(Operation::get_followers)
            .unwrap_or_default();
        for follower in followers
            .iter()
            .filter(|follower| **follower != shared.topology.local.node)
        {
            shared
                .links
                .send(*follower, Message::Progress { key, fraction });
        }
    }

    pub fn handle_progress(
        &mut self,
        shared: &mut Shared,
        sender: NodeId,
        key: Key,
        fraction: Option<f32>,
    ) {
        if self
            .operations
            .get_mut(&key)
            .is_some_and(|entry| entry.operation.handle_progress(sender))
        {
            shared.events.push_back(Event::Progress { key, fraction });
        }
    }

    /// Reports that segments of the outcome of `key` have been transferred.
    pub fn report_transfer_progress(&mut self, shared: &mut Shared, key: Key) {
        if let Some(entry) = self.operations.get_mut(&key)
            && entry.next_transfer_report <= shared.now
        {
            entry.next_transfer_report = shared.now + PROGRESS_INTERVAL;
            entry.quorum_wait = Duration::ZERO;
            if entry.operation.get_job_operation().is_some() {
                return;
            }
            shared.events.push_back(Event::Progress {
                key,
                fraction: None,
            });
            self.relay_progress(shared, key, None);
        }
    }
}
