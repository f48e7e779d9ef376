//! The coordinator's side: its rights to bypass replicas.

use std::collections::{BTreeMap, BTreeSet};

use nearfield_membership::{CopysetId, Incarnation, NodeId};
use nearfield_wire::{Shard, Time};

use crate::engine::links::Links;
use crate::engine::wakeup::Wakeup;
use crate::limits::{GAP_REPORT_VALIDITY, RETRANSMIT_INTERVAL, TIMER_GRANULARITY};
use crate::message::{Gap, GapMessage, Message};
use crate::rule::Rule;
use crate::topology::Topology;

struct Permit {
    gap: Gap,
    /// The number of the latest report.
    number: u64,
    expiry: Time,
    /// When an operation last asked for the permit. Those of a slow replica ask all the time.
    request_time: Time,
    report: Option<PendingReport>,
}

impl Permit {
    fn create_message(&self, message: GapMessage) -> Message {
        Message::Gap(self.gap, self.number, message)
    }
}

struct PendingReport {
    start_time: Time,
    send_time: Time,
    awaited_observers: BTreeSet<NodeId>,
    required_count: usize,
}

#[derive(Default)]
pub(in crate::engine) struct Permits {
    permits: BTreeMap<(Incarnation, CopysetId), Permit>,
    report_count: u64,
    /// The [`Topology::observers_version`] under which the permits were requested.
    observers_version: u64,
    /// The highest one of any replica that has voted. A bypassed replica stops asking its former
    /// observers once it has polled such a peer.
    required_map_version: u64,
}

impl Permits {
    pub fn require_map_version(&mut self, version: u64) {
        self.required_map_version = self.required_map_version.max(version);
    }

    /// Revokes the permits of observers that `topology` may have replaced.
    pub fn handle_map_change(&mut self, topology: &Topology) {
        if self.observers_version != topology.observers_version {
            self.observers_version = topology.observers_version;
            for permit in self.permits.values_mut() {
                (permit.expiry, permit.report) = (Time::ZERO, None);
            }
        }
    }

    pub fn may_bypass(
        &self,
        now: Time,
        map_version: u64,
        replica: Incarnation,
        copyset: CopysetId,
    ) -> bool {
        (map_version >= self.required_map_version || !Rule::RequireObserversMap.is_enforced())
            && self
                .permits
                .get(&(replica, copyset))
                .is_some_and(|permit| now < permit.expiry)
    }

    /// Reports a gap of `replica` in the copyset of `shard`, unless half of a permit remains.
    pub fn report_gap(
        &mut self,
        now: Time,
        topology: &Topology,
        replica: Incarnation,
        shard: Shard,
        links: &mut Links,
    ) {
        let copyset = topology.map.get_shard_copyset(shard);
        let gap = Gap {
            replica,
            reporter: topology.local,
            first_shard: copyset.shards.start,
            end_shard: copyset.shards.end,
        };
        let permit = self.permits.entry((replica, copyset.id)).or_insert(Permit {
            gap,
            number: 0,
            expiry: Time::ZERO,
            request_time: now,
            report: None,
        });
        permit.request_time = now;
        if now + GAP_REPORT_VALIDITY / 2 < permit.expiry {
            return;
        }
        let pending_report = permit
            .report
            .take()
            .filter(|report| now < report.start_time + GAP_REPORT_VALIDITY);
        let mut report = pending_report.unwrap_or_else(|| {
            self.report_count += 1;
            permit.number = self.report_count;
            let observers = topology.map.select_observers(replica.node);
            PendingReport {
                start_time: now,
                send_time: now,
                required_count: observers.get_write_quorum(),
                awaited_observers: observers.nodes,
            }
        });
        if report.send_time <= now {
            report.send_time = now + RETRANSMIT_INTERVAL;
            for observer in &report.awaited_observers {
                links.send(*observer, permit.create_message(GapMessage::Report));
            }
        }
        permit.report = Some(report);
    }

    /// Notes that `observer` has recorded report `number`, and returns whether that grants a permit.
    pub fn handle_recorded(&mut self, observer: NodeId, gap: Gap, number: u64) -> bool {
        if let Some(permit) = self
            .permits
            .values_mut()
            .find(|permit| (permit.gap, permit.number) == (gap, number))
            && let Some(report) = &mut permit.report
            && report.awaited_observers.remove(&observer)
        {
            report.required_count -= 1;
            if report.required_count == 0 {
                (permit.expiry, permit.report) = (report.start_time + GAP_REPORT_VALIDITY, None);
                return true;
            }
        }
        false
    }

    pub fn retransmit_reports(&self, observer: NodeId, links: &mut Links) {
        for permit in self.permits.values() {
            if permit
                .report
                .as_ref()
                .is_some_and(|report| report.awaited_observers.contains(&observer))
            {
                links.send(observer, permit.create_message(GapMessage::Report));
            }
        }
    }

    /// Gives up the permits for replicas that answer again, so that they can close their gaps.
    pub fn end_unneeded_permits(&mut self, now: Time, topology: &Topology, links: &mut Links) {
        self.permits.retain(|(replica, _), permit| {
            let is_needed = permit.report.is_some()
                || links.is_suspected(replica.node)
                || now < permit.request_time + TIMER_GRANULARITY
                || topology.is_evicted(*replica);
            if !is_needed {
                links.send(replica.node, permit.create_message(GapMessage::Ended));
            }
            let shard = permit.gap.first_shard;
            is_needed
                && topology.get_configuration(shard).members.contains(replica)
                && !topology.is_excluded_from_recovery(shard, *replica)
        });
    }

    /// Wakes the engine soon while a permit is valid, to end it as early as possible.
    pub fn schedule_check(&self, now: Time, wakeup: &mut Wakeup) {
        if self.permits.values().any(|permit| now < permit.expiry) {
            wakeup.schedule((now + TIMER_GRANULARITY / 2).round_up(TIMER_GRANULARITY));
        }
    }
}
