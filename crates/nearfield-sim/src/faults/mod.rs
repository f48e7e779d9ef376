//! The kinds of fault, and when and where they occur.

mod grantors;
mod injection;

use std::collections::BTreeSet;
use std::time::Duration;

use nearfield_wire::{Role, Shard};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::host::HostId;
use crate::scenario::choose_value;
use crate::simulation::Simulation;

const TRIGGER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum FaultKind {
    /// The process dies and its supervisor survives.
    Crash,
    /// The process and its supervisor die.
    Kill,
    /// The host falls silent, loses unsynced writes and reboots.
    PowerLoss,
    Pause,
    /// SIGTERM, followed by a restart.
    Drain,
    /// A request crashes every node that runs it.
    CrashingRequest,
    /// The targets lose both directions to all other hosts.
    Partition,
    /// The targets lose one direction to all other hosts.
    OneWayPartition,
    /// The targets lose a random subset of their directed paths.
    PartialPartition,
    /// The targets lose only the controllers, so their leases depend on their witnesses.
    ControllerPartition,
    /// Connections stall, and some reconnect before their delayed frames arrive.
    Reconnection,
    /// Some segments between any two hosts wait for a retransmission.
    PacketLoss,
    ClockStep,
    SlowDisk,
    FullDisk,
    WriteError,
    /// The disk is restored from a backup.
    OldDisk,
    EmptyDisk,
    /// The disk is lost, and an operator removes the node with `--force`.
    ForcedRemoval,
    /// An operator resets an identity that has a result, which must change nothing.
    Reset,
    LeaderChange,
    Join,
    Remove,
}

impl FaultKind {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;
}

/// A protocol step after which the next few messages decide whether work is lost or repeated.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trigger {
    UploadStart,
    ExecutionStart,
    ExecutionEnd,
    Seal,
}

#[derive(Default)]
pub struct FaultState {
    /// Faults that are scheduled, or not yet undone.
    pub unfinished_count: usize,
    /// Set once the faults have healed. Only a crashing request can cause a later exit.
    pub exit_count_at_recovery: Option<usize>,
    pub spare_hosts: Vec<HostId>,
    /// Faults that wait for a [`Trigger`], each with its index.
    armed: Vec<(usize, Trigger, FaultKind)>,
    /// The hosts that have lost a disk since the cluster was last fully replicated.
    pub lost_disks: BTreeSet<HostId>,
}

impl Simulation {
    /// Faults at random times seldom fall between two messages of one request. Each fault therefore
    /// follows a burst of calls closely, and often hits the replicas of that burst's identity.
    pub fn schedule_faults(&mut self) {
        let (mut subject_index, mut delay) = (0, Duration::ZERO);
        for index in 0..self.scenario.fault_count {
            let kind = choose_value(&mut self.timeline.rng, &self.scenario.fault_kinds);
            if index == 0
                || kind == FaultKind::CrashingRequest
                || self.timeline.rng.random_ratio(2, 5)
            {
                subject_index = self.create_subject(kind == FaultKind::CrashingRequest);
                delay = self
                    .timeline
                    .rng
                    .random_range(Duration::ZERO..=self.scenario.duration);
            }
            self.schedule_burst(subject_index, delay);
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
            let shard = self.workload.subjects[subject_index].key.get_shard();
            self.schedule_fault_step(delay, move |simulation| {
                simulation.arm_fault(index, kind, shard)
            });
        }
    }

    /// Half of the faults wait for a trigger, at most for `TRIGGER_TIMEOUT`.
    fn arm_fault(&mut self, index: usize, kind: FaultKind, shard: Shard) {
        if self.timeline.rng.random() {
            return self.inject_fault(kind, shard, None);
        }
        let triggers: &[Trigger] = match self.scenario.has_contended_uploads {
            true => &[Trigger::UploadStart],
            false => &[
                Trigger::UploadStart,
                Trigger::ExecutionStart,
                Trigger::ExecutionEnd,
                Trigger::ExecutionEnd,
                Trigger::Seal,
            ],
        };
        let trigger = choose_value(&mut self.timeline.rng, triggers);
        self.faults.armed.push((index, trigger, kind));
        self.schedule_fault_step(TRIGGER_TIMEOUT, move |simulation| {
            if simulation
                .faults
                .armed
                .extract_if(.., |fault| fault.0 == index)
                .count()
                > 0
            {
                simulation.inject_fault(kind, shard, None);
            }
        });
    }

    /// Injects some of the faults that wait for `trigger`, within about one round trip.
    pub fn fire_trigger(&mut self, trigger: Trigger, shard: Shard, executor: Option<HostId>) {
        let fired = Vec::from_iter(
            self.faults
                .armed
                .extract_if(.., |fault| fault.1 == trigger && self.timeline.rng.random()),
        );
        for (.., kind) in fired {
            // New claims then race with the step and with the fault.
            let subject_index = self.create_subject(false);
            self.schedule_burst(subject_index, Duration::ZERO);
            let delay = self.timeline.draw_duration(
                0.0..=2.0 * self.scenario.network.max_latency_seconds
                    + self.scenario.max_sync_seconds,
            );
            self.schedule_fault_step(delay, move |simulation| {
                simulation.inject_fault(kind, shard, executor)
            });
        }
    }

    pub fn schedule_fault_step(&mut self, delay: Duration, step: impl FnOnce(&mut Self) + 'static) {
        self.faults.unfinished_count += 1;
        self.timeline.schedule_callback(delay, |simulation| {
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
        let candidates: Vec<HostId> = match self.timeline.rng.random_range(0..18) {
            0..5 => self.list_replicas(shard),
            5..9 => Vec::from_iter(
                executor.or(latest_executor.map(|execution| execution.process.node as HostId)),
            ),
            9..11 => self.list_hosts(Role::Compute).collect(),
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
