//! The replica's side of the protocol: its votes, and all other replies that wait for its disk.

mod notices;

use std::sync::Arc;

use nearfield_membership::{NodeId, Step};
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::{Key, Shard, Time};

use self::notices::TransientErrors;
use super::coordinator::LocalAnswer;
use super::gaps::Reports;
use super::shared::Shared;
use crate::age::AgeNotice;
use crate::ballot::Reassertion;
use crate::database::{Database, StorageResult};
use crate::limits::{MAX_SYNC_DELAY, SYNC_TIMEOUT, TIMER_GRANULARITY, WITNESS_PROBE_TIMEOUT};
use crate::message::{ClaimMessage, Gap, GapMessage, Message, Reply, Request, StepMessage, Vote};
use crate::operation::LocatedOutcome;
use crate::replica::Replica;
use crate::rule::Rule;
use crate::{Storage, SyncId};

pub(super) struct Acceptor<S> {
    pub replica: Replica<S>,
    pub gap_reports: Reports,
    pub transient_errors: TransientErrors,
    /// Messages that wait for a sync.
    unsynced_messages: Vec<(SyncId, NodeId, Message)>,
    /// When to sync the writes that nothing waits for.
    sync_deadline: Time,
    /// A requested sync, and the time at which it is overdue.
    monitored_sync: (SyncId, Time),
}

/// On a witness node, probes the replica of a `gap` that the other room reports. Returns whether it may still
/// be reachable, in which case the report is ignored.
///
/// If only the link between the rooms is cut, each would otherwise save outcomes that the other lacks, and
/// neither could take over every shard. Now neither saves any until the controllers have evicted one.
fn probe_replica_of_other_room(shared: &mut Shared, gap: Gap, number: u64) -> bool {
    let (topology, replica) = (&shared.topology, gap.replica.node);
    let get_zone = |id| topology.map.get_node(id).map(|node| &node.zone);
    if !topology.map[topology.local.node].is_witness
        || topology.is_evicted(gap.replica)
        || get_zone(replica) == get_zone(gap.reporter.node)
    {
        return false;
    }
    shared.links.suspect_node(shared.now, replica);
    (shared.links).send(replica, Message::Gap(gap, number, GapMessage::Probe));
    (shared.links.get_suspicion_start(replica))
        .is_some_and(|start| shared.now < start + WITNESS_PROBE_TIMEOUT)
}

impl<S: Storage> Acceptor<S> {
    pub fn load(now: Time, database: Database<S>) -> StorageResult<Self> {
        Ok(Self {
            gap_reports: Reports::load(now, &database)?,
            replica: Replica::load(database)?,
            transient_errors: TransientErrors::default(),
            unsynced_messages: Vec::new(),
            sync_deadline: Time::MAX,
            monitored_sync: (SyncId::default(), Time::MAX),
        })
    }

    /// Returns this replica's result for `key`, if that needs no vote of another replica.
    pub fn read_final_result(
        &self,
        shared: &Shared,
        key: Key,
    ) -> StorageResult<Option<LocatedOutcome>> {
        let (topology, shard) = (&shared.topology, key.get_shard());
        if !topology.is_replica(shard) || topology.has_deferred_copy(shard) {
            return Ok(None);
        }
        let record = self.replica.database.read_outcome(key)?;
        let record = record.filter(|record| self.replica.lifetimes.is_final(record));
        Ok(record.map(|record| LocatedOutcome {
            record: Arc::new(record),
            source: topology.local.node,
        }))
    }

    /// Returns this replica's final result for `key`, or else the other node that has its grant.
    pub fn find_local_answer(
        &self,
        shared: &Shared,
        key: Key,
    ) -> StorageResult<Option<LocalAnswer>> {
        let topology = &shared.topology;
        let result = self
            .read_final_result(shared, key)?
            .map(LocalAnswer::Result);
        Ok(result.or_else(|| {
            let record = self
                .replica
                .get_record(key)
                .filter(|_| topology.is_replica(key.get_shard()))?;
            // Only a quorum can tell whether a silent holder has saved its outcome.
            let is_queried = |holder: NodeId| {
                holder != topology.local.node && shared.links.is_responsive(holder)
            };
            let holder = record
                .iter_live_grants(&topology.map)
                .find(|ballot| is_queried(ballot.owner.node));
            holder.map(LocalAnswer::Holder)
        }))
    }

    /// Answers `request`, or returns its outcome if that has segments which must be downloaded first.
    pub fn handle_request(
        &mut self,
        shared: &mut Shared,
        sender: NodeId,
        key: Key,
        request: Request,
    ) -> StorageResult<Option<LocatedOutcome>> {
        if let Some(notice) = self.transient_errors.find_notice(shared.now, key, &request)
            && (self.replica.read_live_outcome(key)?).is_none_or(|record| {
                record.is_tombstone() || !Rule::OutcomeEndsTransientError.is_enforced()
            })
        {
            shared.links.send(sender, Message::Notice(key, notice));
            return Ok(None);
        }
        let Some((reply, sync)) = self
            .replica
            .handle_request(&shared.topology, key, &request)?
        else {
            let Request::Store { record, source } = request else {
                unreachable!("only a store has segments");
            };
            return Ok(Some(LocatedOutcome { record, source }));
        };
        let create_message = |reply| Message::Claim(key, ClaimMessage::Reply(reply));
        // A repeated claim tells a slow disk from a silent node.
        if matches!(request, Request::Claim { .. }) && self.replica.database.is_syncing(sync) {
            let abstention = Reply {
                vote: Vote::Abstained,
                ..reply
            };
            shared.links.send(sender, create_message(abstention));
        }
        self.send_after_sync(shared, sync, sender, create_message(reply));
        Ok(None)
    }

    pub fn handle_reassertions(
        &mut self,
        shared: &mut Shared,
        sender: NodeId,
        step: Step,
        claims: Vec<(Key, Reassertion)>,
    ) -> StorageResult {
        for (key, claim) in claims {
            self.replica
                .update_record(key, |record| record.reassert_claim(claim, step.number))?;
        }
        self.send_when_durable(shared, sender, Message::Step(step, StepMessage::Reasserted));
        Ok(())
    }

    pub fn handle_gap_report(
        &mut self,
        shared: &mut Shared,
        sender: NodeId,
        gap: Gap,
        number: u64,
    ) -> StorageResult {
        if !self.gap_reports.accepts_report(&shared.topology.map, gap)
            || probe_replica_of_other_room(shared, gap, number)
        {
            return Ok(());
        }
        self.gap_reports
            .record_report(shared.now, gap, number, &mut self.replica.database)?;
        self.send_when_durable(
            shared,
            sender,
            Message::Gap(gap, number, GapMessage::Recorded),
        );
        Ok(())
    }

    pub fn handle_gap_closed(&mut self, gap: Gap, number: u64) -> StorageResult {
        self.gap_reports
            .handle_gap_closed(gap, number, &mut self.replica.database)
    }

    pub fn handle_age_notice(&mut self, notice: AgeNotice) -> StorageResult {
        self.replica.lifetimes.age.merge_notice(notice);
        self.replica.store_age()
    }

    /// Sends the age counter to `sender` if its `message` has an outcome that may have ended. The
    /// notice precedes any reply.
    pub fn update_lagging_peer(&self, shared: &mut Shared, sender: NodeId, message: &ClaimMessage) {
        let record = match message {
            ClaimMessage::Request(Request::Store { record, .. }) => record,
            ClaimMessage::Reply(reply) => match &reply.vote {
                Vote::Outcome { record, .. } => record,
                _ => return,
            },
            _ => return,
        };
        let lifetimes = &self.replica.lifetimes;
        if (lifetimes.has_ended(record) || lifetimes.is_expiry_doubtful(record))
            && let Some(notice) = lifetimes.age.get_notice()
            && Rule::UpdateLaggingPeers.is_enforced()
        {
            shared.links.send(sender, Message::Age(notice));
        }
    }

    pub fn handle_map_change(&mut self, shared: &Shared) -> StorageResult {
        let map = &shared.topology.map;
        self.replica.lifetimes.set_map(map);
        self.replica.plan_sweep()?;
        self.replica.store_age()?;
        self.replica.end_finished_jobs()?;
        self.replica.release_left_grants(map)?;
        self.replica.update_crashed_grants(map)?;
        self.gap_reports
            .handle_map_change(map, &mut self.replica.database)
    }

    pub fn run_maintenance(&mut self, shared: &mut Shared) {
        let map = &shared.topology.map;
        self.transient_errors.remove_expired(shared.now);
        let database = &mut self.replica.database;
        database.rotate_recent_writes();
        if database.is_synced(self.monitored_sync.0) {
            let latest_sync = SyncId(database.get_next_sync().0 - 1);
            self.monitored_sync = (latest_sync, shared.now + SYNC_TIMEOUT);
        }
        // The reporters of these gaps may have died.
        for (gap, number) in self.gap_reports.iter_expired_reports(shared.now, map) {
            shared.links.send(
                gap.replica.node,
                Message::Gap(gap, number, GapMessage::Expired),
            );
        }
        // A grant whose release was lost would count as an attempt once its holder restarts.
        for (key, ballot) in self.replica.age_records(map) {
            shared.links.send(
                ballot.owner.node,
                Message::Claim(key, ClaimMessage::QueryHolder(ballot)),
            );
        }
    }

    pub fn has_overdue_sync(&self, now: Time) -> bool {
        let (sync, deadline) = self.monitored_sync;
        now >= deadline && !self.replica.database.is_synced(sync)
    }

    /// Asks `node` about its grants. Their withdrawals may have been lost while it had no link, and
    /// they would count as attempts if it restarted before the next periodic query.
    pub fn query_holder(&self, shared: &mut Shared, node: NodeId) {
        for (key, record) in self.replica.iter_records(&(0..SHARD_COUNT as Shard)) {
            let grants = record.iter_live_grants(&shared.topology.map);
            for ballot in grants.filter(|ballot| ballot.owner.node == node) {
                let message = Message::Claim(key, ClaimMessage::QueryHolder(ballot));
                shared.links.send(node, message);
            }
        }
    }

    pub fn handle_timeout(&mut self, shared: &mut Shared) {
        if shared.wakeup.check_deadline(shared.now, self.sync_deadline) {
            self.replica.database.schedule_sync();
        }
    }

    pub fn handle_sync_completed(&mut self, shared: &mut Shared, id: SyncId) {
        self.replica.database.complete_sync(id);
        for (_, node, message) in self
            .unsynced_messages
            .extract_if(.., |(sync, ..)| *sync <= id)
        {
            shared.links.send(node, message);
        }
    }

    /// Hands the batch's writes to the store, and requests the sync that its replies wait for.
    pub fn flush_writes(&mut self, shared: &mut Shared) -> StorageResult {
        self.replica.database.flush()?;
        self.sync_deadline = if self.replica.database.has_uncovered_writes {
            let deadline = (shared.now + MAX_SYNC_DELAY).round_up(TIMER_GRANULARITY);
            shared.wakeup.schedule(self.sync_deadline.min(deadline))
        } else {
            Time::MAX
        };
        Ok(())
    }

    /// Iterates over the messages that wait for a sync, with their receivers.
    pub fn iter_unsynced_messages(&self) -> impl Iterator<Item = (NodeId, &Message)> {
        (self.unsynced_messages.iter()).map(|(_, node, message)| (*node, message))
    }

    /// Sends `message` once every write so far is synced.
    pub fn send_when_durable(&mut self, shared: &mut Shared, node: NodeId, message: Message) {
        let sync = self.replica.database.schedule_sync();
        self.send_after_sync(shared, sync, node, message);
    }

    fn send_after_sync(
        &mut self,
        shared: &mut Shared,
        sync: SyncId,
        node: NodeId,
        message: Message,
    ) {
        if self.replica.database.is_synced(sync) {
            shared.links.send(node, message);
        } else {
            self.replica.database.require_sync(sync);
            self.unsynced_messages.push((sync, node, message));
        }
    }
}
