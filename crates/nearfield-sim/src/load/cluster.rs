//! The machines and the network of a load run.

use std::time::Duration;

use nearfield_wire::Role;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::traffic::Traffic;
use super::{LoadOptions, LoadRun, ZONE_COUNT};
use crate::host::HostId;
use crate::network::HostLink;
use crate::scenario::{Scenario, Topology};
use crate::simulation::Simulation;

/// The port has nine zone routers for 150 compute nodes, which backed up at well under one core each.
/// A smaller cluster gets slower ones.
const ZONE_ROUTER_CORES_PER_COMPUTE_NODE: f64 = 4.5 / 150.0;
const STALL_DURATION: Duration = Duration::from_millis(30);
const NODE_BYTES_PER_SECOND: f64 = 10e9 / 8.0;
const DEVICE_BYTES_PER_SECOND: f64 = 1e9 / 8.0;

/// The proportions of a cluster.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub slots: u32,
    pub devices_per_edge: usize,
    pub min_zone_routers_per_zone: usize,
    /// Divides the requests among the zones.
    pub zone_shares: [f64; ZONE_COUNT],
}

pub(super) const PORT_SHAPE: Shape = Shape {
    slots: 8,
    devices_per_edge: 75,
    min_zone_routers_per_zone: 1,
    zone_shares: [1.0; ZONE_COUNT],
};

impl LoadRun {
    /// Starts a cluster with one core per node.
    pub(super) fn start(options: LoadOptions, shape: Shape) -> Self {
        let scenario = create_scenario(options.compute_nodes.into(), shape);
        let rng = SmallRng::seed_from_u64(options.seed);
        let mut simulation = Simulation::new(scenario, rng, options.trace);
        let zone_router_speed = ZONE_ROUTER_CORES_PER_COMPUTE_NODE
            * f64::from(options.compute_nodes)
            / simulation.list_hosts(Role::ZoneRouter).len() as f64;
        for (host, peer) in simulation.peers.iter().enumerate() {
            let (speed, bytes_per_second) = match peer.role {
                Role::Device => (None, DEVICE_BYTES_PER_SECOND),
                Role::ZoneRouter => (Some(zone_router_speed), NODE_BYTES_PER_SECOND),
                _ => (Some(1.0), NODE_BYTES_PER_SECOND),
            };
            if let Some(speed) = speed {
                (simulation.network.cpu).add_processor([(host, peer.role)], speed);
            }
            (simulation.network.host_links).push(HostLink::new(bytes_per_second));
        }
        simulation.start_cluster_before_devices();
        // A router without CPU time answers late, so a device's own timeout is only counted.
        for edge in simulation.list_hosts(Role::Edge) {
            simulation.record_edge_fault(edge, Duration::from_hours(24));
        }
        if options.stall_percent > 0 {
            let mean_interval = STALL_DURATION * 100 / u32::from(options.stall_percent);
            (0..simulation.list_hosts(Role::Device).start)
                .for_each(|host| schedule_stall(&mut simulation, host, mean_interval));
        }
        Self {
            traffic: Traffic::new(&simulation, options.seed, shape.zone_shares),
            simulation,
            options,
            phases: Vec::new(),
        }
    }

    /// Moves the nodes of `roles` to one processor, with `cores_per_compute_node`. Returns its index.
    pub(super) fn share_processor(&mut self, roles: &[Role], cores_per_compute_node: f64) -> usize {
        let hosts = (self
            .simulation
            .peers
            .iter()
            .map(|peer| peer.role)
            .enumerate())
        .filter(|(_, role)| roles.contains(role));
        let speed = cores_per_compute_node * f64::from(self.options.compute_nodes);
        let cpu = &mut self.simulation.network.cpu;
        cpu.add_processor(hosts, speed);
        cpu.processors.len() - 1
    }

    /// Lists both directions of every path between the first zone and the other nodes and devices.
    pub(super) fn list_paths_of_first_zone(&self) -> Vec<(HostId, HostId)> {
        let simulation = &self.simulation;
        let is_inside = |host: &HostId| simulation.peers[*host].zone == simulation.peers[0].zone;
        let devices = simulation.list_hosts(Role::Device);
        let list_reachable_nodes = |host| match devices.contains(&host) {
            true => simulation.list_device_edges(host),
            false => Vec::from_iter(0..devices.start),
        };
        let outside_hosts = (0..devices.end).filter(|host| !is_inside(host));
        let paths = outside_hosts.flat_map(|outside| {
            let inside_nodes = list_reachable_nodes(outside).into_iter().filter(is_inside);
            inside_nodes.flat_map(move |inside| [(inside, outside), (outside, inside)])
        });
        paths.collect()
    }
}

fn schedule_stall(simulation: &mut Simulation, host: HostId, mean_interval: Duration) {
    let delay = simulation
        .timeline
        .rng
        .random_range(Duration::ZERO..2 * mean_interval);
    simulation.schedule_callback(delay, move |simulation| {
        let cpu = &mut simulation.network.cpu;
        cpu.stall_host(simulation.timeline.now, host, STALL_DURATION);
        schedule_stall(simulation, host, mean_interval);
    });
}

/// Latencies and syncs are those of separate virtual machines.
fn create_scenario(compute_count: usize, shape: Shape) -> Scenario {
    let edge_count = (compute_count * 8 / 3).next_multiple_of(ZONE_COUNT);
    let mut scenario = Scenario::new(Topology {
        zone_count: ZONE_COUNT,
        zone_routers_per_zone: (1 + compute_count / 48).clamp(shape.min_zone_routers_per_zone, 3),
        edge_count,
        compute_count,
        spare_count: 1,
        controller_count: 3,
        device_count: shape.devices_per_edge * edge_count,
    });
    scenario.network.min_latency_seconds = 0.001;
    scenario.network.max_latency_seconds = 0.003;
    scenario.network.bulk_delay = Duration::ZERO;
    scenario.max_sync_seconds = 0.005;
    scenario.max_wake_up_seconds = 0.000_1;
    scenario.compute.slots = shape.slots;
    // Any request may fail.
    scenario.fault_count = 1;
    // The caches of all nodes share one machine's memory. These hold the last seconds.
    scenario.router_limits.content_store_bytes = 1 << 20;
    scenario.router_limits.blob_store_bytes = 4 << 20;
    scenario.compute.blob_cache_bytes = 16 << 20;
    scenario
}
