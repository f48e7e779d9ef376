//! Fault injection. Every fault undoes itself after a random duration.

use std::collections::BTreeSet;
use std::time::Duration;

use nearfield_claims::MemoryStorage;
use nearfield_control::Operation;
use nearfield_wire::{Key, Role};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::host::{ConsensusInput, HostId, Input};
use crate::scenario::choose_value;
use crate::simulation::Simulation;
use crate::trace::trace;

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
    /// Connections stall, and some reconnect before their delayed frames arrive.
    Reconnection,
    ClockStep,
    SlowDisk,
    FullDisk,
    WriteError,
    /// The node is restored from a backup on another host.
    OldDisk,
    /// The node is replaced by a new host with the same name.
    EmptyDisk,
    LeaderChange,
    Join,
    Remove,
}

impl FaultKind {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;
}

#[derive(Default)]
pub struct FaultState {
    /// Faults that are scheduled, or not yet undone.
    pub unfinished_count: usize,
    /// Set once the faults have healed. Only a crashing request can cause a later exit.
    pub exit_count_at_recovery: Option<usize>,
    pub spare_hosts: Vec<HostId>,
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
                &[10.0 * self.scenario.network.max_latency_seconds, 0.3, 3.0],
            );
            delay += self.timeline.draw_duration(0.0..=scale_seconds);
            let key = self.workload.subjects[subject_index].key;
            self.schedule_fault_step(delay, move |simulation| simulation.inject_fault(kind, key));
        }
    }

    fn schedule_fault_step(&mut self, delay: Duration, step: impl FnOnce(&mut Self) + 'static) {
        self.faults.unfinished_count += 1;
        self.timeline.schedule_callback(delay, |simulation| {
            simulation.faults.unfinished_count -= 1;
            step(simulation);
        });
    }

    fn draw_targets(&mut self, key: Key) -> Vec<HostId> {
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
        let candidates: Vec<HostId> = match self.timeline.rng.random_range(0..16) {
            0..5 => self.list_replicas(key),
            5..9 => latest_executor
                .iter()
                .map(|execution| execution.process.node as HostId)
                .collect(),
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
            _ => nodes.collect(),
        };
        candidates
            .into_iter()
            .choose_multiple(&mut self.timeline.rng, count)
    }

    fn inject_fault(&mut self, kind: FaultKind, key: Key) {
        let targets = self.draw_targets(key);
        // The bounds lie around the probe timeout, the progress timeout, the lease and the repair delay.
        let (minimum, maximum) = choose_value(
            &mut self.timeline.rng,
            &[
                (0.01, 0.5),
                (0.2, 4.0),
                (2.5, 9.0),
                (9.0, 14.0),
                (11.0, 80.0),
            ],
        );
        let duration = self.timeline.draw_duration(minimum..=maximum);
        trace!(
            self,
            "fault {kind:?} for {duration:.3?} on {:?}",
            Vec::from_iter(targets.iter().map(|&host| &self.peers[host].name))
        );
        self.recorder.coverage.increment("fault", kind.into());
        match kind {
            FaultKind::CrashingRequest => {}
            FaultKind::Partition | FaultKind::OneWayPartition | FaultKind::PartialPartition => {
                self.partition_hosts(kind, &targets, duration)
            }
            FaultKind::LeaderChange => self.elect_leader(),
            FaultKind::Join if self.faults.spare_hosts.is_empty() => {}
            FaultKind::Join => {
                let host = self.faults.spare_hosts.remove(0);
                self.end_outage(host);
            }
            _ => targets
                .into_iter()
                .for_each(|host| self.inject_host_fault(kind, host, duration)),
        }
    }

    pub fn inject_host_fault(&mut self, kind: FaultKind, host: HostId, duration: Duration) {
        let disk = self.hosts[host].disk.clone();
        match (kind, self.peers[host].role) {
            (FaultKind::Crash, _) | (FaultKind::Drain, Role::Controller) => {
                self.exit_process(host, "crashed")
            }
            (FaultKind::Drain, _) => self.push_input(host, Input::Drain),
            (FaultKind::Kill, _) => {
                self.end_process(host, "killed", true);
                self.start_outage(host, duration);
            }
            (FaultKind::PowerLoss, _) => self.cut_power(host, duration),
            (FaultKind::Pause, _) => self.pause_host(host, duration),
            (FaultKind::Reconnection, _) => self.disturb_connections(host),
            (FaultKind::ClockStep, _) => self.hosts[host].clock.step_wall_clock(&mut self.timeline),
            (FaultKind::SlowDisk, _) => {
                disk.set_extra_sync_delay(self.timeline.draw_duration(0.05..=6.0).min(duration));
                self.schedule_fault_step(duration, move |_| {
                    disk.set_extra_sync_delay(Duration::ZERO)
                });
                // The last slow sync may start just before that.
                self.schedule_fault_step(duration + duration.min(Duration::from_secs(6)), |_| {});
            }
            (FaultKind::FullDisk, _) => {
                disk.set_full(true);
                self.schedule_fault_step(duration, move |_| disk.set_full(false));
            }
            (FaultKind::WriteError, _) => {
                disk.set_writes_until_error(Some(self.timeline.rng.random_range(0..12)));
                self.schedule_fault_step(duration, move |_| disk.set_writes_until_error(None));
            }
            (FaultKind::EmptyDisk, Role::Compute) => {
                self.replace_host(host, MemoryStorage::new(), duration)
            }
            (FaultKind::OldDisk, Role::Compute) => {
                let (backup, age) = (
                    disk.take_snapshot(),
                    self.timeline.draw_duration(0.02..=20.0),
                );
                self.schedule_fault_step(age, move |simulation| {
                    simulation.replace_host(host, backup, duration)
                });
            }
            (FaultKind::Remove, Role::Compute) => self.remove_node(host, false),
            _ => {}
        }
    }

    pub fn remove_node(&mut self, host: HostId, force: bool) {
        let operation = Operation::Remove {
            node: self.peers[host].name.clone(),
            force,
        };
        if let Some(leader) = self.consensus.leader {
            self.push_input(
                leader,
                Input::Consensus(ConsensusInput::Operation(operation.into())),
            );
        }
    }

    fn start_outage(&mut self, host: HostId, duration: Duration) {
        self.hosts[host].outage_count += 1;
        self.schedule_fault_step(duration, move |simulation| simulation.end_outage(host));
    }

    fn end_outage(&mut self, host: HostId) {
        self.hosts[host].outage_count -= 1;
        self.start_process(host);
    }

    fn cut_power(&mut self, host: HostId, duration: Duration) {
        self.end_process(host, "power loss", false);
        self.hosts[host].disk.lose_power(&mut self.timeline.rng);
        self.hosts[host].reboot(&mut self.timeline);
        let boot_time = self.timeline.draw_duration(0.0..=2.0);
        self.start_outage(host, duration + boot_time);
    }

    /// Two copies of an outcome survive one lost disk, so a second loss must wait for the repair.
    fn replace_host(&mut self, host: HostId, content: MemoryStorage, duration: Duration) {
        if self.check_membership().is_ok() {
            self.faults.lost_disks.clear();
        }
        if self.faults.lost_disks.iter().any(|&other| other != host) {
            return;
        }
        trace!(self, "fault replaces the disk of {}", self.peers[host].name);
        self.faults.lost_disks.insert(host);
        self.recorder.coverage.increment("disk", "replaced");
        // The new host cannot prove that the old one is dead.
        self.hosts[host].host_locks.clear();
        self.cut_power(host, duration);
        self.hosts[host].disk.replace_content(content);
        self.hosts[host].disk.set_full(false);
    }

    fn pause_host(&mut self, host: HostId, duration: Duration) {
        self.hosts[host].pause_count += 1;
        self.schedule_fault_step(duration, move |simulation| {
            simulation.hosts[host].pause_count -= 1;
            simulation.start_process(host);
            simulation.schedule_batch(host, simulation.timeline.now);
        });
    }

    fn disturb_connections(&mut self, host: HostId) {
        for socket in self.network.list_open_sockets(host, None) {
            let stall = self.timeline.draw_duration(0.0..=1.9);
            self.network.stall_socket(&mut self.timeline, socket, stall);
            self.schedule_fault_step(stall, |_| {});
            if self.timeline.rng.random() {
                let delay = self.timeline.rng.random_range(Duration::ZERO..=stall);
                self.schedule_fault_step(delay, move |simulation| {
                    simulation
                        .network
                        .reset_socket(&mut simulation.timeline, socket)
                });
            }
        }
    }

    fn partition_hosts(&mut self, kind: FaultKind, targets: &[HostId], duration: Duration) {
        let blocks_outbound: bool = self.timeline.rng.random();
        let paths: Vec<_> = (0..self.hosts.len())
            .filter(|other| !targets.contains(other))
            .flat_map(|other| {
                targets
                    .iter()
                    .flat_map(move |&target| [(target, other), (other, target)])
            })
            .filter(|(from, _)| match kind {
                FaultKind::OneWayPartition => targets.contains(from) == blocks_outbound,
                FaultKind::PartialPartition => self.timeline.rng.random_ratio(1, 3),
                _ => true,
            })
            .collect();
        for &(from, to) in &paths {
            self.network.block_path(&mut self.timeline, from, to);
        }
        self.schedule_fault_step(duration, |simulation| {
            for (from, to) in paths {
                simulation
                    .network
                    .unblock_path(&mut simulation.timeline, from, to);
            }
        });
    }
}
