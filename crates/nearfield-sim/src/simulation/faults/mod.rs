//! The kinds of fault, and when and where they occur.

mod grantors;
mod injection;
mod interleavings;
mod messages;
mod replicas;

use std::collections::BTreeSet;
use std::time::Duration;

use nearfield_replication::MessageKind;
use nearfield_wire::{Role, Shard};
use rand::Rng;
use rand::seq::IteratorRandom;

use self::messages::MessageFilters;
use super::Simulation;
use crate::fault_kind::{FaultKind, Trigger};
use crate::host::HostId;
use crate::scenario::choose_value;

const TRIGGER_TIMEOUT: Duration = Duration::from_secs(3);

/// Repetition gives weight.
const TRIGGERS: &[Trigger] = &[
    Trigger::UploadStart,
    Trigger::ExecutionStart,
    Trigger::ExecutionStart,
    Trigger::ExecutionEnd,
    Trigger::ExecutionEnd,
    Trigger::Seal,
    Trigger::Seal,
    Trigger::Message(MessageKind::Claim),
    Trigger::Message(MessageKind::Granted),
    Trigger::Message(MessageKind::Prepare),
    Trigger::Message(MessageKind::Store),
    Trigger::Message(MessageKind::Store),
    Trigger::Message(MessageKind::Stored),
    Trigger::Message(MessageKind::Release),
    Trigger::Message(MessageKind::Reassert),
    Trigger::Message(MessageKind::Step),
    Trigger::Sync,
    Trigger::FirstReply,
    Trigger::FirstReply,
];

/// A fault that waits for its trigger.
struct ArmedFault {
    index: usize,
    trigger: Trigger,
    kind: FaultKind,
    /// The shard to aim at if the trigger names none.
    shard: Shard,
}

#[derive(Default)]
pub struct FaultState {
    /// Faults that are scheduled, or not yet undone.
    pub unfinished_count: usize,
    /// Set once the faults have healed. Only a crashing request can cause a later exit.
    pub exit_count_at_recovery: Option<usize>,
    pub spare_hosts: Vec<HostId>,
    /// The hosts that the operator has switched off after their removal.
    pub removed_hosts: BTreeSet<HostId>,
    armed: Vec<ArmedFault>,
    message_filters: MessageFilters,
    /// The hosts that have lost a disk since the cluster was last fully replicated.
    pub lost_disks: BTreeSet<HostId>,
    /// The hosts that have had damaged results since they last salvaged their stores.
    pub damaged_disks: BTreeSet<HostId>,
}

impl Simulation {
    /// Faults at random times seldom fall between two messages of one request. Each fault therefore
    /// follows a burst of calls closely, and often hits the replicas of that burst's identity.
    pub fn schedule_faults(&mut self) {
        self.back_up_disks();
        if self.scenario.interleavings.is_some() {
            return self.run_interleaving_round(0);
        }
        let (mut test_request_index, mut delay) = (0, Duration::ZERO);
        for index in 0..self.scenario.fault_count {
            let kind = choose_value(&mut self.timeline.rng, &self.scenario.fault_kinds);
            if index == 0
                || kind == FaultKind::CrashingRequest
                || self.timeline.rng.random_ratio(2, 5)
            {
                test_request_index = self.create_test_request(kind == FaultKind::CrashingRequest);
                delay = self
                    .timeline
                    .rng
                    .random_range(Duration::ZERO..=self.scenario.duration);
            }
            self.schedule_burst(test_request_index, delay);
            let scale_seconds = choose_value(
                &mut self.timeline.rng,
                &[
                    10.0 * self.scenario.network.max_latency_seconds,
                    0.3,
                    3.0,
                    12.0,
                ],
            );
            delay += self.timeline.draw_duration(0.0..=scale_seconds);
            let shard = self.workload.test_requests[test_request_index]
                .key
                .get_shard();
            self.schedule_fault_step(delay, move |simulation| {
                simulation.arm_fault(index, kind, shard)
            });
        }
    }

    /// Most faults wait for a trigger, at most for `TRIGGER_TIMEOUT`.
    fn arm_fault(&mut self, index: usize, kind: FaultKind, shard: Shard) {
        if self.timeline.rng.random_ratio(1, 3) {
            return self.inject_fault(kind, shard, None);
        }
        let triggers: &[Trigger] = match self.scenario.has_contended_uploads {
            true => &[Trigger::UploadStart],
            false if kind == FaultKind::TwoReplicaLoss && self.timeline.rng.random_ratio(3, 4) => {
                &[Trigger::ReplyWithTwoCopies]
            }
            false => TRIGGERS,
        };
        let trigger = choose_value(&mut self.timeline.rng, triggers);
        self.faults.armed.push(ArmedFault {
            index,
            trigger,
            kind,
            shard,
        });
        self.schedule_fault_step(TRIGGER_TIMEOUT, move |simulation| {
            if simulation
                .faults
                .armed
                .extract_if(.., |fault| fault.index == index)
                .count()
                > 0
            {
                simulation.inject_fault(kind, shard, None);
            }
        });
    }

    /// Injects some of the faults that wait for `trigger`, at once or within about one round trip.
    /// `host` took part in the step.
    pub fn fire_trigger(&mut self, trigger: Trigger, shard: Option<Shard>, host: Option<HostId>) {
        let fired = Vec::from_iter(self.faults.armed.extract_if(.., |fault| {
            fault.trigger == trigger && self.timeline.rng.random()
        }));
        for fault in fired {
            if self.scenario.interleavings.is_none() {
                // New claims then race with the step and with the fault.
                let test_request_index = self.create_test_request(false);
                self.schedule_burst(test_request_index, Duration::ZERO);
            }
            let round_trip_seconds =
                2.0 * self.scenario.network.max_latency_seconds + self.scenario.max_sync_seconds;
            let max_seconds = choose_value(
                &mut self.timeline.rng,
                &[0.0, round_trip_seconds, round_trip_seconds],
            );
            let delay = self.timeline.draw_duration(0.0..=max_seconds);
            self.schedule_fault_step(delay, move |simulation| {
                simulation.inject_fault(fault.kind, shard.unwrap_or(fault.shard), host)
            });
        }
    }

    fn back_up_disks(&self) {
        for host in &self.hosts[self.list_member_hosts()] {
            host.disk.take_backup();
        }
    }

    pub fn schedule_fault_step(&mut self, delay: Duration, step: impl FnOnce(&mut Self) + 'static) {
        self.faults.unfinished_count += 1;
        self.schedule_callback(delay, |simulation| {
            simulation.faults.unfinished_count -= 1;
            step(simulation);
        });
    }

    fn draw_targets(&mut self, shard: Shard, executor: Option<HostId>) -> Vec<HostId> {
        let nodes = 0..self.list_hosts(Role::Device).start;
        let zone = &self.peers[self.timeline.rng.random_range(nodes.clone())].zone;
        let latest_executor = self
            .recorder
            .history
            .executions
            .iter()
            .flatten()
            .next_back();
        let mut count = choose_value(&mut self.timeline.rng, &[1, 1, 1, 1, 2, 2, nodes.len()]);
        let choices = match self.scenario.interleavings {
            Some(_) => 2..10,
            None => 0..18,
        };
        let candidates: Vec<HostId> = match self.timeline.rng.random_range(choices) {
            0..5 => self.list_replicas(shard),
            5..9 => Vec::from_iter(
                executor.or(latest_executor.map(|execution| execution.process.node as HostId)),
            ),
            9..11 => self.list_member_hosts().collect(),
            11 => self.list_hosts(Role::Controller).collect(),
            12 => self.list_hosts(Role::ZoneRouter).collect(),
            13 => self.list_hosts(Role::Edge).collect(),
            14 => {
                count = nodes.len();
                nodes
                    .filter(|&host| self.peers[host].zone == *zone)
                    .collect()
            }
            _ => {
                count = self.timeline.rng.random_range(1..=nodes.len());
                nodes.collect()
            }
        };
        candidates
            .into_iter()
            .choose_multiple(&mut self.timeline.rng, count)
    }
}
