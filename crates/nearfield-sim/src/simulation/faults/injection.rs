//! What each fault does. Every fault undoes itself after a random duration.

use std::time::Duration;

use nearfield_membership::Operation;
use nearfield_replication::MemoryStorage;
use nearfield_wire::{Role, Shard};
use rand::Rng;

use crate::fault_kind::FaultKind;
use crate::function::ends_in_error;
use crate::host::{ConsensusInput, HostId, Input};
use crate::scenario::choose_value;
use crate::simulation::Simulation;
use crate::simulation::consensus::FIRST_SITE;
use crate::trace::trace;

impl Simulation {
    pub(super) fn inject_fault(&mut self, kind: FaultKind, shard: Shard, executor: Option<HostId>) {
        let targets = self.draw_targets(shard, executor);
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
        match kind {
            FaultKind::CoordinatorCrash => {
                self.apply_fault(FaultKind::Crash, self.list_non_replicas(shard), duration)
            }
            FaultKind::ReplicaDrain => {
                let replicas = self.list_replicas(shard);
                let host = choose_value(&mut self.timeline.rng, &replicas);
                self.apply_fault(FaultKind::Drain, vec![host], duration)
            }
            FaultKind::TwoReplicaLoss => self.inject_two_replica_loss(shard, executor),
            FaultKind::ReplicaFaults => self.inject_replica_faults(shard),
            FaultKind::OneWayLink => self.inject_one_way_links(shard, executor, duration),
            FaultKind::OldControllerDisks => self.inject_old_controller_disks(duration),
            FaultKind::SitePowerLoss => self.inject_site_power_loss(duration),
            _ => return self.apply_fault(kind, targets, duration),
        }
        trace!(self, "fault {kind:?} in shard {shard}");
        self.recorder.coverage.increment("fault", kind.into());
    }

    pub fn apply_fault(&mut self, kind: FaultKind, targets: Vec<HostId>, duration: Duration) {
        trace!(
            self,
            "fault {kind:?} for {duration:.3?} on {:?}",
            Vec::from_iter(targets.iter().map(|&host| &self.peers[host].name))
        );
        self.recorder.coverage.increment("fault", kind.into());
        if matches!(
            kind,
            FaultKind::Kill | FaultKind::Pause | FaultKind::Partition
        ) {
            for &host in &targets {
                let end = &mut self.hosts[host].isolation_end;
                *end = (*end).max(self.timeline.now + duration);
            }
        }
        match kind {
            FaultKind::CrashingRequest => {}
            FaultKind::Partition
            | FaultKind::OneWayPartition
            | FaultKind::PartialPartition
            | FaultKind::ControllerPartition => self.partition_hosts(kind, &targets, duration),
            FaultKind::PacketLoss => {
                for edge in self.list_hosts(Role::Edge) {
                    self.record_edge_fault(edge, duration);
                }
                self.network.loss_probability =
                    choose_value(&mut self.timeline.rng, &[0.03, 0.1, 0.3]);
                self.schedule_fault_step(duration, |simulation| {
                    simulation.network.loss_probability = 0.0
                });
            }
            FaultKind::Delete => self.delete_random_outcomes(),
            FaultKind::LeaderChange => self.elect_leader(FIRST_SITE),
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
            (FaultKind::Reconnection, _) => self.inject_connection_faults(host),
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
            (FaultKind::FailedSync, _) => {
                disk.set_syncs_failing(true);
                let duration = duration.min(Duration::from_secs(10));
                self.schedule_fault_step(duration, move |_| disk.set_syncs_failing(false));
            }
            (FaultKind::EmptyDisk, Role::Compute | Role::Witness) => {
                self.replace_disk(host, MemoryStorage::new(), duration);
            }
            (FaultKind::DamagedResults, Role::Compute) if self.begin_disk_fault(host) => {
                for test_request in &self.workload.test_requests {
                    if self.timeline.rng.random_ratio(3, 4) && disk.damage_results(test_request.key)
                    {
                        self.faults.damaged_disks.insert(host);
                        self.recorder.coverage.increment("disk", "damaged result");
                    }
                }
            }
            (FaultKind::OldDisk, Role::Compute | Role::Witness) => {
                let mut age = Duration::ZERO;
                if self.timeline.rng.random_ratio(1, 3) {
                    disk.take_backup();
                    age = self.timeline.draw_duration(0.02..=20.0);
                }
                let backup = disk.choose_backup(&mut self.timeline.rng);
                self.schedule_fault_step(age, move |simulation| {
                    simulation.replace_disk(host, backup, duration);
                });
            }
            (FaultKind::ForcedRemoval, Role::Compute | Role::Witness) => {
                let is_lost = self.replace_disk(host, MemoryStorage::new(), duration);
                if is_lost {
                    let delay = self.timeline.rng.random_range(Duration::ZERO..duration);
                    self.schedule_fault_step(delay, move |simulation| {
                        simulation.remove_node(host, true)
                    });
                }
            }
            (FaultKind::Reset, Role::Compute) => {
                for index in 0..self.workload.test_requests.len() {
                    let test_request = &mut self.workload.test_requests[index];
                    if !ends_in_error(&test_request.request) && self.timeline.rng.random() {
                        test_request.attempts.reset_count += 1;
                        let identity = test_request.wire_identity.clone();
                        self.push_input(host, Input::Reset(identity));
                    }
                }
            }
            (FaultKind::Remove, Role::Compute | Role::Witness) => self.remove_node(host, false),
            _ => {}
        }
    }

    fn remove_node(&mut self, host: HostId, force: bool) {
        let operation = Operation::Remove {
            node: self.peers[host].name.clone(),
            force,
        };
        self.submit_operation(operation);
    }

    pub fn submit_operation(&mut self, operation: Operation) {
        self.submit_site_operation(FIRST_SITE, operation);
    }

    pub fn submit_site_operation(&mut self, site: usize, operation: Operation) {
        if let Some(leader) = self.consensus[site].leader {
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

    pub fn end_outage(&mut self, host: HostId) {
        self.hosts[host].outage_count -= 1;
        self.start_process(host);
    }

    fn cut_power(&mut self, host: HostId, duration: Duration) {
        self.end_process(host, "power loss", false);
        self.hosts[host]
            .disk
            .lose_unsynced_writes(&mut self.timeline.rng);
        self.hosts[host].reboot(&mut self.timeline);
        let boot_time = self.timeline.draw_duration(0.0..=2.0);
        self.start_outage(host, duration + boot_time);
    }

    /// Two copies of an outcome survive one faulty disk, so a second one must wait for the repair.
    /// Returns whether the disk of `host` may lose outcomes.
    fn begin_disk_fault(&mut self, host: HostId) -> bool {
        let is_damaged = |host: &HostId| {
            let process = self.hosts[*host].get_compute_process();
            (process.and_then(|process| process.node.get_executor()))
                .is_some_and(|executor| executor.get_engine().count_damaged_shards() > 0)
        };
        if self.check_membership().is_ok() && !self.faults.lost_disks.iter().any(is_damaged) {
            self.faults.lost_disks.clear();
        }
        let is_only_fault = self.faults.lost_disks.iter().all(|&other| other == host);
        self.faults.lost_disks.extend(is_only_fault.then_some(host));
        is_only_fault
    }

    /// Returns whether the disk was replaced.
    fn replace_disk(&mut self, host: HostId, content: MemoryStorage, duration: Duration) -> bool {
        if !self.begin_disk_fault(host) {
            return false;
        }
        trace!(self, "fault replaces the disk of {}", self.peers[host].name);
        self.recorder.coverage.increment("disk", "replaced");
        if self.timeline.rng.random() {
            // The whole host is new, so it cannot prove that the old process is dead.
            self.hosts[host].host_locks.clear();
        }
        self.cut_power(host, duration);
        self.hosts[host].disk.replace_content(content);
        self.hosts[host].disk.set_full(false);
        true
    }

    fn pause_host(&mut self, host: HostId, duration: Duration) {
        self.record_edge_fault(host, duration);
        self.hosts[host].pause_count += 1;
        self.schedule_fault_step(duration, move |simulation| {
            simulation.hosts[host].pause_count -= 1;
            simulation.start_process(host);
            simulation.schedule_batch(host, simulation.timeline.now);
        });
    }

    fn inject_connection_faults(&mut self, host: HostId) {
        for socket in self.network.list_open_sockets(host, None) {
            let stall = self.timeline.draw_duration(0.0..=1.9);
            self.record_edge_fault(host, stall);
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
            .filter(|&other| {
                kind != FaultKind::ControllerPartition || self.peers[other].role == Role::Controller
            })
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
        self.block_paths(paths, duration);
    }

    pub fn block_paths(&mut self, paths: Vec<(HostId, HostId)>, duration: Duration) {
        for &(from, to) in &paths {
            for (host, remote) in [(from, to), (to, from)] {
                if self.peers[remote].role == Role::Device {
                    self.record_edge_fault(host, duration);
                }
            }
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
