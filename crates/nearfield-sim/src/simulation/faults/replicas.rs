//! Faults that hit several hosts in a correlated way, which independent faults seldom do.

use std::time::Duration;

use nearfield_wire::{Role, Shard};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::fault_kind::FaultKind;
use crate::host::HostId;
use crate::scenario::choose_value;
use crate::simulation::Simulation;

const OUTAGE_KINDS: &[FaultKind] = &[FaultKind::Kill, FaultKind::Pause, FaultKind::Partition];
/// From just over a lease to beyond the repair delay.
const LONG_OUTAGE_SECONDS: std::ops::RangeInclusive<f64> = 11.0..=80.0;

impl Simulation {
    pub(super) fn list_non_replicas(&self, shard: Shard) -> Vec<HostId> {
        let replicas = self.list_replicas(shard);
        let hosts = self.list_hosts(Role::Compute);
        hosts
            .filter(|host| !replicas.contains(host) && self.hosts[*host].is_responsive())
            .collect()
    }

    /// Stops two replicas of `shard` for longer than a lease. They are not `excluded_host`, if possible.
    pub(super) fn inject_two_replica_loss(&mut self, shard: Shard, excluded_host: Option<HostId>) {
        let mut replicas = self.list_replicas(shard);
        replicas.shuffle(&mut self.timeline.rng);
        replicas.sort_by_key(|&host| Some(host) == excluded_host);
        replicas.truncate(2);
        let kind = choose_value(&mut self.timeline.rng, OUTAGE_KINDS);
        let duration = Duration::from_secs(self.timeline.rng.random_range(15..=30));
        self.apply_fault(kind, replicas, duration);
    }

    /// Gives each replica of `shard` its own fault, in quick succession and with calls in between.
    pub(super) fn inject_replica_faults(&mut self, shard: Shard) {
        self.back_up_disks();
        let mut replicas = self.list_replicas(shard);
        replicas.shuffle(&mut self.timeline.rng);
        let mut delay = Duration::ZERO;
        // The fault model allows one stale disk, so two of the faults are outages.
        let other_index = self.timeline.rng.random_range(0..4).min(2);
        for (index, host) in replicas.into_iter().enumerate() {
            let other_kinds = [
                FaultKind::OldDisk,
                FaultKind::OldDisk,
                FaultKind::EmptyDisk,
                FaultKind::DamagedResults,
                FaultKind::PowerLoss,
                FaultKind::Crash,
            ];
            let kinds = if index == other_index {
                &other_kinds
            } else {
                OUTAGE_KINDS
            };
            let kind = choose_value(&mut self.timeline.rng, kinds);
            let seconds = [0.1..=9.0, LONG_OUTAGE_SECONDS]
                .choose(&mut self.timeline.rng)
                .cloned();
            let duration = self
                .timeline
                .draw_duration(seconds.expect("there are two ranges"));
            self.schedule_fault_step(delay, move |simulation| {
                simulation.apply_fault(kind, vec![host], duration);
                for _ in 0..2 {
                    let test_request_index = simulation.create_test_request(false);
                    simulation.schedule_burst(test_request_index, Duration::ZERO);
                    let delay = simulation
                        .timeline
                        .rng
                        .random_range(Duration::ZERO..=2 * duration);
                    simulation.schedule_burst(test_request_index, delay);
                }
            });
            delay += self.timeline.draw_duration(0.0..=6.0);
        }
    }

    /// Blocks a few directed links among `host` and the replicas of `shard`.
    pub(super) fn inject_one_way_links(
        &mut self,
        shard: Shard,
        host: Option<HostId>,
        duration: Duration,
    ) {
        let mut hosts = self.list_replicas(shard);
        hosts.extend(host.filter(|host| !hosts.contains(host)));
        let pairs = hosts
            .iter()
            .flat_map(|&from| hosts.iter().map(move |&to| (from, to)));
        let mut paths = Vec::from_iter(pairs.filter(|(from, to)| from != to));
        paths.shuffle(&mut self.timeline.rng);
        paths.truncate(self.timeline.rng.random_range(1..=4));
        self.block_paths(paths, duration);
    }

    pub(super) fn inject_old_controller_disks(&mut self, duration: Duration) {
        if self.timeline.rng.random() {
            self.inject_site_power_loss(duration);
        } else {
            self.apply_fault(
                FaultKind::Kill,
                self.list_hosts(Role::Controller).collect(),
                duration,
            );
        }
        let recovery_delay = duration + self.timeline.draw_duration(0.0..=40.0);
        self.roll_back_log(recovery_delay);
        self.schedule_fault_step(recovery_delay, |_| {});
    }

    /// Cuts the power of every node at once. Some return much later than the others.
    pub fn inject_site_power_loss(&mut self, duration: Duration) {
        for host in 0..self.list_hosts(Role::Device).start {
            let duration = match self.timeline.rng.random_ratio(1, 5) {
                true => duration + self.timeline.draw_duration(LONG_OUTAGE_SECONDS),
                false => duration,
            };
            self.inject_host_fault(FaultKind::PowerLoss, host, duration);
        }
    }
}
