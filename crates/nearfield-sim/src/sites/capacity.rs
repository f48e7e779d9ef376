//! Measures how the rate of a site-scoped function grows with the number of sites.

use std::time::Duration;

use nearfield_wire::Role;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::scenario::{Scenario, Topology};
use crate::simulation::Simulation;

const ZONES_PER_SITE: usize = 3;
const DEADLINE: Duration = Duration::from_secs(2);

/// Each compute node has eight workers and one core, and each request takes 20 ms.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct SiteLoad {
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    pub sites: u8,
    /// In each site
    #[arg(long, default_value_t = 250, value_parser = clap::value_parser!(u16).range(3..))]
    pub compute_nodes: u16,
    /// Distinct requests a second for each compute node, whose workers can run 400
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Between two sites
    #[arg(long, default_value_t = 40)]
    pub round_trip_ms: u32,
}

#[derive(Debug)]
pub struct CapacityReport {
    pub request_count: usize,
    /// The results from the devices' own sites.
    pub local_result_count: usize,
    /// A request without a result counts as `Duration::MAX`.
    pub p50: Duration,
    pub p99: Duration,
    /// The frames that a node has sent or received during the load, on average.
    pub frames_per_compute_node: u64,
    pub frames_per_zone_router: u64,
}

/// # Panics
///
/// Panics if the cluster violates a promise.
pub fn measure_capacity(load: SiteLoad) -> CapacityReport {
    let site_count = usize::from(load.sites);
    let compute_count = site_count * usize::from(load.compute_nodes);
    let edge_count =
        site_count * usize::from(load.compute_nodes / 2).next_multiple_of(ZONES_PER_SITE);
    let mut scenario = Scenario::new(Topology {
        zone_count: site_count * ZONES_PER_SITE,
        zone_routers_per_zone: 2,
        edge_count,
        compute_count,
        spare_count: 0,
        controller_count: 5 * site_count,
        device_count: edge_count,
    });
    scenario.site_count = site_count;
    scenario.has_site_functions = true;
    scenario.network.site_latency = Duration::from_millis(load.round_trip_ms.into()) / 2;
    scenario.compute.slots = 8;
    let mut simulation = Simulation::new(scenario, SmallRng::seed_from_u64(0), false);
    // Every node indexes every map, so fewer maps make a large cluster start much sooner.
    simulation.scenario.extra_commit_delay = Duration::from_millis(200);
    simulation.start_cluster_before_devices();
    simulation.scenario.extra_commit_delay = Duration::ZERO;
    let devices = simulation.list_hosts(Role::Device);
    for host in 0..devices.start {
        (simulation.network.cpu).add_processor([(host, simulation.peers[host].role)], 1.0);
        simulation.hosts[host].frame_count = 0;
    }

    let period = Duration::from_secs(load.seconds.into());
    let request_count = (load.rate * load.seconds) as usize * compute_count;
    for index in 0..request_count {
        let device = devices.start + index % devices.len();
        let delay = period.mul_f64(index as f64 / request_count as f64);
        simulation.schedule_callback(delay, move |simulation| {
            simulation.start_site_call(device, true, index, DEADLINE)
        });
    }
    simulation.run_for(period);
    let [frames_per_compute_node, frames_per_zone_router] =
        [Role::Compute, Role::ZoneRouter].map(|role| {
            let hosts = &simulation.hosts[simulation.list_hosts(role)];
            hosts.iter().map(|host| host.frame_count).sum::<u64>() / hosts.len() as u64
        });
    simulation.run_for(DEADLINE);
    let local_calls = (simulation.site_calls.calls.iter()).filter(|call| {
        call.origin
            .is_some_and(|(site, _)| site == call.device_site)
    });
    let local_result_count = local_calls.count();
    let mut latencies =
        Vec::from_iter(simulation.site_calls.history.requests.iter().map(|record| {
            (record.get_result()).map_or(Duration::MAX, |(_, received_us)| {
                Duration::from_micros(received_us - record.sent_us)
            })
        }));
    latencies.sort_unstable();
    simulation.check_site_promises();
    CapacityReport {
        request_count,
        local_result_count,
        p50: latencies[request_count / 2],
        p99: latencies[request_count * 99 / 100],
        frames_per_compute_node,
        frames_per_zone_router,
    }
}
