//! Measures how each node's control traffic depends on the size of the cluster.
//!
//! No request is pending during a measurement, so every frame is control traffic: heartbeats, lease
//! renewals, map changes, announcements and replica polls.

use std::time::Duration;

use nearfield_wire::Role;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::faults::FaultKind;
use crate::scenario::{Scenario, Topology};
use crate::simulation::Simulation;

const ZONE_COUNT: usize = 3;
const ZONE_ROUTERS_PER_ZONE: usize = 2;
const ROUTERS_PER_COMPUTE_NODE: usize = 4;
const MEASUREMENT_PERIOD: Duration = Duration::from_secs(30);
/// Longer than a lease, so that the node is evicted before it returns.
const OUTAGE_DURATION: Duration = Duration::from_secs(15);

/// Frames sent plus frames received.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub frame_count: f64,
    pub byte_count: f64,
}

impl Traffic {
    pub(crate) fn record_frame(&mut self, frame: &[u8]) {
        self.frame_count += 1.0;
        self.byte_count += frame.len() as f64;
    }
}

/// Traffic per second.
#[derive(Clone, Copy, Debug)]
pub struct RoleTraffic {
    pub role: Role,
    pub mean: Traffic,
    /// The node with the most bytes.
    pub busiest: Traffic,
}

#[derive(Debug)]
pub struct ScaleReport {
    pub router_count: usize,
    pub steady: [RoleTraffic; 4],
    /// While one compute node loses power, is declared dead, returns and catches up.
    pub outage: [RoleTraffic; 4],
    /// The requests that were afterwards answered and checked against P1 to P5.
    pub request_count: usize,
}

/// Simulates `compute_count` compute nodes and four times as many routers.
///
/// # Panics
///
/// Panics if the cluster violates a property, or if `compute_count` is below 3.
pub fn measure_control_traffic(compute_count: usize) -> ScaleReport {
    let router_count = ROUTERS_PER_COMPUTE_NODE * compute_count;
    let edge_count = router_count - ZONE_COUNT * ZONE_ROUTERS_PER_ZONE;
    let topology = Topology {
        zone_count: ZONE_COUNT,
        zone_routers_per_zone: ZONE_ROUTERS_PER_ZONE,
        edge_count,
        compute_count,
        spare_count: 0,
        controller_count: 5,
        device_count: edge_count,
    };
    let scenario = Scenario {
        duration: Duration::from_secs(2),
        identity_count: 2 * compute_count,
        ..Scenario::new(topology)
    };
    let mut simulation = Simulation::new(scenario, SmallRng::seed_from_u64(0), false);
    simulation.start_cluster();
    simulation.wait_for_recovery();
    simulation.run_for(MEASUREMENT_PERIOD);

    let steady = measure_period(&mut simulation);
    simulation.inject_host_fault(
        FaultKind::PowerLoss,
        simulation.list_hosts(Role::Compute).start,
        OUTAGE_DURATION,
    );
    let outage = measure_period(&mut simulation);

    simulation.wait_for_recovery();
    simulation.schedule_workload();
    simulation.wait_for_recovery();
    simulation.verify_final_state();
    ScaleReport {
        router_count,
        steady,
        outage,
        request_count: simulation.workload.calls.len(),
    }
}

fn measure_period(simulation: &mut Simulation) -> [RoleTraffic; 4] {
    simulation
        .hosts
        .iter_mut()
        .for_each(|host| host.traffic = Traffic::default());
    simulation.run_for(MEASUREMENT_PERIOD);
    [
        Role::Compute,
        Role::Edge,
        Role::ZoneRouter,
        Role::Controller,
    ]
    .map(|role| {
        let mut totals = Vec::from_iter(
            simulation
                .list_hosts(role)
                .map(|host| simulation.hosts[host].traffic),
        );
        totals.sort_by(|left, right| right.byte_count.total_cmp(&left.byte_count));
        RoleTraffic {
            role,
            mean: compute_mean_rate(&totals),
            busiest: compute_mean_rate(&totals[..1]),
        }
    })
}

fn compute_mean_rate(totals: &[Traffic]) -> Traffic {
    let node_seconds = totals.len() as f64 * MEASUREMENT_PERIOD.as_secs_f64();
    Traffic {
        frame_count: totals.iter().map(|total| total.frame_count).sum::<f64>() / node_seconds,
        byte_count: totals.iter().map(|total| total.byte_count).sum::<f64>() / node_seconds,
    }
}
