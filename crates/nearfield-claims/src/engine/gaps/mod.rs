//! Evidence that a replica may have missed an outcome that was reported as saved.
//!
//! The last replica of a shard cannot tell the death of the other two from a partition behind which
//! they kept serving. So a coordinator bypasses a replica only after a quorum of that replica's
//! observers has recorded the gap, and a survivor asks an intersecting quorum.

mod observers;
mod permits;
mod polls;
mod reports;
mod survivor;

use std::ops::Range;

use nearfield_control::{ClusterMap, Incarnation, NodeId};
use nearfield_wire::{Shard, Time};

use permits::Permits;
use polls::Polls;
use reports::Reports;
pub(super) use survivor::SurvivorCheck;

use super::Engine;
use crate::Storage;
use crate::database::{Database, StorageResult};
use crate::message::{Gap, GapMessage, Message};

/// This node's state as a coordinator, as an observer and as a replica.
pub(super) struct Gaps {
    pub permits: Permits,
    pub reports: Reports,
    pub polls: Polls,
}

impl Gaps {
    pub fn load(
        now: Time,
        local: Incarnation,
        map: &ClusterMap,
        database: &Database<impl Storage>,
    ) -> StorageResult<Self> {
        Ok(Self {
            permits: Permits::default(),
            reports: Reports::load(now, database)?,
            polls: Polls::load(now, local, map, database)?,
        })
    }
}

impl<S: Storage> Engine<S> {
    pub(super) fn update_gaps(&mut self, previous: &ClusterMap) -> StorageResult {
        let (map, database) = (&self.topology.map, &mut self.replica.database);
        if self.gaps.polls.handle_map_change(self.now, previous, map) {
            self.catch_up.request_polls(|_| true);
        }
        self.gaps.polls.store_polled_shards(map, database)?;
        // A dead member's disk may still return, and ask about its gaps.
        self.gaps.reports.delete_reports(database, |gap, _| {
            map.is_dead(gap.replica) && gap.iter_copysets(map).next().is_none()
        })
    }

    /// Asks replicas to close their expired gaps, whose reporters may have died.
    pub(super) fn send_expired_gaps(&mut self) {
        for (gap, number) in self
            .gaps
            .reports
            .iter_expired_reports(self.now, &self.topology.map)
        {
            self.links.send(
                gap.replica.node,
                Message::Gap(gap, number, GapMessage::Expired),
            );
        }
    }

    pub(super) fn handle_gap_message(
        &mut self,
        sender: NodeId,
        gap: Gap,
        number: u64,
        message: GapMessage,
    ) -> StorageResult {
        let database = &mut self.replica.database;
        match message {
            GapMessage::Report => {
                self.gaps
                    .reports
                    .record_report(self.now, gap, number, database)?;
                let sync = database.schedule_sync();
                self.send_after_sync(
                    sync,
                    sender,
                    Message::Gap(gap, number, GapMessage::Recorded),
                );
            }
            GapMessage::Recorded if self.gaps.permits.handle_recorded(sender, gap, number) => {
                self.gaps.permits.schedule_check(self.now, &mut self.wakeup);
                let shards = self
                    .topology
                    .map
                    .get_shard_copyset(gap.first_shard)
                    .shards
                    .clone();
                self.drive_shard_operations(shards, |operation, context| {
                    _ = operation.evaluate_round(context)
                })?;
            }
            GapMessage::Expired if self.gaps.polls.is_closed(gap, number) => {
                let sync = database.schedule_sync();
                self.send_after_sync(sync, sender, Message::Gap(gap, number, GapMessage::Closed));
            }
            GapMessage::Ended | GapMessage::Expired if gap.replica == self.topology.local => {
                if self.gaps.polls.end_gap(self.now, gap, number) {
                    let members = &self.topology.get_configuration(gap.first_shard).members;
                    self.catch_up
                        .request_polls(|node| members.iter().any(|member| member.node == node));
                    self.advance_pulls();
                }
            }
            GapMessage::Closed => self
                .gaps
                .reports
                .delete_reports(database, |other, latest| other == gap && latest <= number)?,
            GapMessage::Recorded | GapMessage::Ended | GapMessage::Expired => {}
        }
        Ok(())
    }

    /// Records that this node has everything in `shards` that `peer` had at `start_time`.
    pub(super) fn record_poll(
        &mut self,
        peer: Incarnation,
        shards: &[Range<Shard>],
        start_time: Time,
    ) -> StorageResult {
        let map = &self.topology.map;
        self.gaps.polls.record_poll(map, peer, shards, start_time);
        self.gaps
            .polls
            .store_polled_shards(map, &mut self.replica.database)
    }
}
