//! Evidence that a replica may have missed an outcome that was reported as saved.
//!
//! The last replica of a shard cannot tell the death of the other two from a partition behind which
//! they kept serving. So a coordinator bypasses a replica only after a quorum of that replica's
//! observers has recorded the gap, and a survivor asks an intersecting quorum.

mod observers;
mod survivor;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nearfield_control::{ClusterMap, CopysetId, Incarnation, NodeId};
use nearfield_wire::{Shard, Time};
use rangemap::RangeMap;

use observers::Observers;
pub(super) use survivor::SurvivorCheck;

use super::Engine;
use super::links::Links;
use crate::Storage;
use crate::database::StorageResult;
use crate::limits::{GAP_REPORT_VALIDITY, RETRANSMIT_INTERVAL};
use crate::message::{GapHistory, GapMessage, Message};

/// The number of latest incarnations of each peer whose poll times are kept.
const REMEMBERED_GENERATIONS: u32 = 16;

type ShardTimes = RangeMap<Shard, Time>;

/// This node's right to bypass one replica of one copyset.
#[derive(Default)]
struct Permit {
    expiry: Time,
    report: Option<PendingReport>,
}

struct PendingReport {
    shards: Range<Shard>,
    start_time: Time,
    send_time: Time,
    awaited_observers: BTreeSet<NodeId>,
    required_count: usize,
}

impl PendingReport {
    fn create_message(&self, replica: Incarnation) -> Message {
        Message::Gap {
            replica,
            shards: self.shards.clone(),
            id: self.start_time.as_nanos(),
            message: GapMessage::Report,
        }
    }
}

pub(super) struct Gaps {
    start_time: Time,
    permits: BTreeMap<(Incarnation, CopysetId), Permit>,
    /// As an observer: when the latest report about each replica arrived.
    reports: BTreeMap<Incarnation, ShardTimes>,
    /// As a replica: when the latest complete poll of each peer started.
    polls: BTreeMap<Incarnation, ShardTimes>,
    /// When this node became a replica. The continuing members bypassed it until then.
    join_times: ShardTimes,
    /// The time and map version of the latest join.
    pub last_join: (Time, u64),
}

impl Gaps {
    pub fn new(start_time: Time) -> Self {
        Self {
            start_time,
            permits: BTreeMap::new(),
            reports: BTreeMap::new(),
            polls: BTreeMap::new(),
            join_times: ShardTimes::new(),
            last_join: (start_time, 0),
        }
    }

    /// Forgets dead replicas, and returns whether `map` makes this node a replica of more shards.
    pub fn handle_map_change(
        &mut self,
        now: Time,
        local: Incarnation,
        previous: &ClusterMap,
        map: &ClusterMap,
    ) -> bool {
        self.permits
            .retain(|(replica, _), _| !map.is_dead(*replica));
        self.reports.retain(|replica, _| !map.is_dead(*replica));
        let mut has_joined = false;
        for copyset in map
            .get_copysets()
            .iter()
            .filter(|copyset| copyset.has_member(local) && !copyset.shards.is_empty())
        {
            if !previous
                .get_shard_copyset(copyset.shards.start)
                .has_member(local)
            {
                self.join_times.insert(copyset.shards.clone(), now);
                self.last_join = (now, map.get_version());
                has_joined = true;
            }
        }
        has_joined
    }

    pub fn record_poll(&mut self, peer: Incarnation, shards: &[Range<Shard>], start_time: Time) {
        if !self.polls.contains_key(&peer) {
            self.polls.retain(|known, _| {
                known.node != peer.node
                    || known.generation.saturating_add(REMEMBERED_GENERATIONS) > peer.generation
            });
        }
        self.polls
            .entry(peer)
            .or_default()
            .extend(shards.iter().map(|range| (range.clone(), start_time)));
    }

    pub fn may_bypass(&self, now: Time, replica: Incarnation, copyset: CopysetId) -> bool {
        self.permits
            .get(&(replica, copyset))
            .is_some_and(|permit| now < permit.expiry)
    }

    /// Reports a gap of `replica` in the copyset of `shard`, unless half of a permit remains.
    pub fn report_gap(
        &mut self,
        now: Time,
        map: &ClusterMap,
        replica: Incarnation,
        shard: Shard,
        links: &mut Links,
    ) {
        let copyset = map.get_shard_copyset(shard);
        let permit = self.permits.entry((replica, copyset.id)).or_default();
        if now + GAP_REPORT_VALIDITY / 2 < permit.expiry {
            return;
        }
        permit
            .report
            .take_if(|report| report.start_time + GAP_REPORT_VALIDITY <= now);
        let report = permit.report.get_or_insert_with(|| {
            let observers = Observers::choose(map, replica.node);
            PendingReport {
                shards: copyset.shards.clone(),
                start_time: now,
                send_time: now,
                required_count: observers.get_write_quorum(),
                awaited_observers: observers.nodes,
            }
        });
        if report.send_time <= now {
            report.send_time = now + RETRANSMIT_INTERVAL;
            report
                .awaited_observers
                .iter()
                .for_each(|observer| links.send(*observer, report.create_message(replica)));
        }
    }

    pub fn retransmit_reports(&self, observer: NodeId, links: &mut Links) {
        for ((replica, _), permit) in &self.permits {
            if let Some(report) = permit
                .report
                .as_ref()
                .filter(|report| report.awaited_observers.contains(&observer))
            {
                links.send(observer, report.create_message(*replica));
            }
        }
    }

    /// Returns what this node has observed about `replica` in `shards`.
    pub fn get_history(
        &self,
        now: Time,
        replica: Incarnation,
        shards: &Range<Shard>,
    ) -> GapHistory {
        let last_report = self
            .reports
            .get(&replica)
            .and_then(|reports| find_latest_time(reports, shards));
        GapHistory {
            uptime: now - self.start_time,
            report_age: last_report.map(|time| now - time),
        }
    }
}

fn find_latest_time(times: &ShardTimes, shards: &Range<Shard>) -> Option<Time> {
    times.overlapping(shards).map(|(_, time)| *time).max()
}

impl<S: Storage> Engine<S> {
    pub(super) fn handle_gap_message(
        &mut self,
        sender: NodeId,
        replica: Incarnation,
        shards: Range<Shard>,
        id: u64,
        message: GapMessage,
    ) -> StorageResult {
        if shards.is_empty() {
            self.counters.malformed_messages += 1;
            return Ok(());
        }
        if message == GapMessage::Report {
            self.gaps
                .reports
                .entry(replica)
                .or_default()
                .insert(shards.clone(), self.now);
            self.links.send(
                sender,
                Message::Gap {
                    replica,
                    shards,
                    id,
                    message: GapMessage::Recorded,
                },
            );
            return Ok(());
        }
        for (_, permit) in self
            .gaps
            .permits
            .iter_mut()
            .filter(|((bypassed, _), _)| *bypassed == replica)
        {
            if let Some(report) = &mut permit.report
                && (report.start_time.as_nanos(), &report.shards) == (id, &shards)
                && report.awaited_observers.remove(&sender)
            {
                report.required_count -= 1;
                if report.required_count == 0 {
                    *permit = Permit {
                        expiry: report.start_time + GAP_REPORT_VALIDITY,
                        report: None,
                    };
                    return self.drive_all_operations(|operation, context| {
                        _ = operation.evaluate_round(context)
                    });
                }
            }
        }
        Ok(())
    }
}
