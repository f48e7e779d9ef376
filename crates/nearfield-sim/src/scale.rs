//! Measures how each node's links, messages and memory depend on the size of the cluster.

use std::time::Duration;

use nearfield_wire::Role;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::fault_kind::FaultKind;
use crate::function::{SHORT_FUNCTION_INDEX, build_plain_request};
use crate::host::HostId;
use crate::scenario::{Scenario, Topology};
use crate::simulation::Simulation;
use crate::test_request::Call;

const ZONE_ROUTERS_PER_ZONE: usize = 2;
/// Distinct requests per second and compute node. The port has 200.
const REQUEST_RATE: u32 = 200;
const RUNTIME: Duration = Duration::from_millis(20);
const LOAD_PERIOD: Duration = Duration::from_secs(1);
const IDLE_PERIOD: Duration = Duration::from_secs(10);
/// Longer than a lease, so that the node is evicted before it returns.
const OUTAGE_DURATION: Duration = Duration::from_secs(13);
const OUTAGE_PERIOD: Duration = Duration::from_secs(20);

/// The mean and the maximum over the nodes of one role.
#[derive(Clone, Copy, Debug)]
pub struct Distribution {
    pub mean: f64,
    pub max: f64,
}

/// Rates are frames sent plus frames received, per second.
#[derive(Clone, Copy, Debug)]
pub struct RoleReport {
    pub role: Role,
    /// No request is pending: heartbeats, lease renewals, announcements and replica polls.
    pub idle_frame_rate: Distribution,
    /// One compute node loses power, is declared dead, returns and catches up.
    pub outage_frame_rate: Distribution,
    pub load_frame_rate: Distribution,
    /// Open connections at the end of the load. Each edge router has one device.
    pub link_count: Distribution,
    /// The heap of the state machine after the load, without its disk and its sockets.
    pub memory_bytes: Distribution,
}

#[derive(Debug)]
pub struct ScaleReport {
    pub edge_count: usize,
    pub roles: [RoleReport; 4],
    /// The requests of the load, which were checked against P1 to P5.
    pub request_count: usize,
    pub result_count: u64,
}

/// Simulates `compute_count` compute nodes, with eight edge routers for every three, as the port has.
///
/// # Panics
///
/// Panics if the cluster violates a property, or if `compute_count` is below 3.
pub fn measure_cluster(compute_count: usize, zone_count: usize) -> ScaleReport {
    let edge_count = compute_count * 8 / 3;
    let scenario = Scenario::new(Topology {
        zone_count,
        zone_routers_per_zone: ZONE_ROUTERS_PER_ZONE,
        edge_count,
        compute_count,
        spare_count: 0,
        controller_count: 5,
        device_count: edge_count,
    });
    let mut simulation = Simulation::new(scenario, SmallRng::seed_from_u64(0), false);
    simulation.scenario.compute.slots = 8;
    // Edge routers start last, which spares them the announcements of every early map.
    let late_hosts = simulation.list_hosts(Role::Edge).start..simulation.hosts.len();
    late_hosts
        .clone()
        .for_each(|host| simulation.hosts[host].outage_count = 1);
    // Every node indexes every map, so fewer maps make a large cluster start much sooner.
    simulation.scenario.extra_commit_delay = Duration::from_millis(200);
    simulation.start_cluster();
    simulation.wait_until("the cluster starts", Simulation::check_membership);
    simulation.scenario.extra_commit_delay = Duration::ZERO;
    late_hosts.for_each(|host| simulation.end_outage(host));
    simulation.wait_for_recovery();
    let idle_rates = simulation.measure_frame_rates(IDLE_PERIOD);

    let first_node = simulation.list_hosts(Role::Compute).start;
    simulation.inject_host_fault(FaultKind::PowerLoss, first_node, OUTAGE_DURATION);
    let outage_rates = simulation.measure_frame_rates(OUTAGE_PERIOD);
    simulation.wait_for_recovery();

    let request_count = REQUEST_RATE * LOAD_PERIOD.as_secs() as u32 * compute_count as u32;
    for index in 0..request_count {
        let request = build_plain_request(SHORT_FUNCTION_INDEX, index as usize, RUNTIME, "result");
        let call = Call::new(simulation.add_test_request(request, SHORT_FUNCTION_INDEX));
        simulation.schedule_call(call, LOAD_PERIOD * index / request_count);
    }
    let load_rates = simulation.measure_frame_rates(LOAD_PERIOD);
    let hosts = 0..simulation.hosts.len();
    let link_counts = Vec::from_iter(
        hosts.map(|host| simulation.network.list_open_sockets(host, None).len() as f64),
    );
    simulation.wait_for_recovery();
    simulation.check_edge_replies();
    simulation.check_promises();

    let memory_bytes = Vec::from_iter(
        simulation
            .hosts
            .iter_mut()
            .map(|host| -allocation_counter::measure(|| host.process = None).bytes_current as f64),
    );
    let roles = [
        Role::Compute,
        Role::Edge,
        Role::ZoneRouter,
        Role::Controller,
    ]
    .map(|role| {
        let summarize = |values: &[f64]| summarize_values(values, simulation.list_hosts(role));
        RoleReport {
            role,
            idle_frame_rate: summarize(&idle_rates),
            outage_frame_rate: summarize(&outage_rates),
            load_frame_rate: summarize(&load_rates),
            link_count: summarize(&link_counts),
            memory_bytes: summarize(&memory_bytes),
        }
    });
    ScaleReport {
        edge_count,
        roles,
        request_count: request_count as usize,
        result_count: simulation.recorder.coverage.get_count("reply", "result"),
    }
}

impl Simulation {
    /// Returns each host's rate during the next `period`.
    fn measure_frame_rates(&mut self, period: Duration) -> Vec<f64> {
        self.hosts.iter_mut().for_each(|host| host.frame_count = 0);
        self.run_for(period);
        Vec::from_iter(
            self.hosts
                .iter()
                .map(|host| host.frame_count as f64 / period.as_secs_f64()),
        )
    }
}

fn summarize_values(values: &[f64], hosts: std::ops::Range<HostId>) -> Distribution {
    let values = &values[hosts];
    Distribution {
        mean: values.iter().sum::<f64>() / values.len() as f64,
        max: values.iter().copied().fold(0.0, f64::max),
    }
}
