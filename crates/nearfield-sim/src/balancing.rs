//! Measures how long requests wait for a worker while the cluster has capacity. Nothing fails.

use std::time::Duration;

use nearfield_wire::Role;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::function::{OTHER_FUNCTION_INDEX, SHORT_FUNCTION_INDEX, build_plain_request};
use crate::scenario::{Scenario, Topology};
use crate::simulation::Simulation;
use crate::test_request::Call;

const ZONE_COUNT: usize = 3;
const EDGES_PER_ZONE: usize = 4;
/// The `max_batch_size` of the function that accepts batches.
const BATCH_SIZE: u32 = 4;

/// The distribution of one function's runtimes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Runtimes {
    /// 20 ms.
    Fixed,
    /// 20 ms for a batch of up to four, on one worker per node.
    Batched,
    /// Mostly 5 to 20 ms, 200 ms for one run in twenty, and 2 s for one in a hundred.
    HeavyTailed,
    /// 5 ms, 20 ms, 100 ms, 500 ms and 2 s, equally often.
    Spread,
}

impl Runtimes {
    /// Returns each runtime in milliseconds, with its weight.
    fn list_weights(self) -> &'static [(u32, u32)] {
        match self {
            Self::Fixed | Self::Batched => &[(20, 1)],
            Self::HeavyTailed => &[(5, 47), (20, 47), (200, 5), (2000, 1)],
            Self::Spread => &[(5, 1), (20, 1), (100, 1), (500, 1), (2000, 1)],
        }
    }

    fn compute_mean(self) -> Duration {
        let weights = self.list_weights().iter();
        let total_ms: u32 = weights.clone().map(|(ms, weight)| ms * weight).sum();
        Duration::from_millis(total_ms.into()) / weights.map(|(_, weight)| weight).sum::<u32>()
    }
}

/// Poisson arrivals of distinct requests, on links with a round trip of about 3 ms.
#[derive(Clone, Debug, clap::Args)]
pub struct BalancingLoad {
    #[arg(long, default_value_t = 48)]
    pub node_count: usize,
    #[arg(long, default_value_t = 8)]
    pub workers_per_node: u32,
    /// The share of all workers' time that the requests need
    #[arg(long, default_value_t = 0.9)]
    pub utilization: f64,
    /// The relative request rates of the three zones
    #[arg(long, value_delimiter = ',', default_value = "1,1,1")]
    pub zone_weights: Vec<u32>,
    #[arg(long, value_enum, default_value_t = Runtimes::Fixed)]
    pub runtimes: Runtimes,
    #[arg(long, default_value_t = 30_000)]
    pub request_count: u32,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// Covers the requests after the first fifth, during which the nodes measure the function.
#[derive(Debug)]
pub struct BalancingReport {
    pub failure_count: usize,
    /// The median, p99 and p99.9 of the time that a result takes beyond its function's runtime.
    pub delays: [Duration; 3],
    pub handoffs_per_request: f64,
    /// Frames that compute nodes have sent or received.
    pub frames_per_request: f64,
}

/// # Panics
///
/// Panics if the cluster violates a property.
pub fn measure_balancing(load: &BalancingLoad) -> BalancingReport {
    let mut simulation = start_simulation(load);
    let (function, capacity) = match load.runtimes {
        Runtimes::Batched => (OTHER_FUNCTION_INDEX, BATCH_SIZE),
        _ => (SHORT_FUNCTION_INDEX, load.workers_per_node),
    };
    let busy_count = load.utilization * f64::from(capacity) * load.node_count as f64;
    let duration = (load.runtimes.compute_mean() * load.request_count).div_f64(busy_count);
    let weights = load.runtimes.list_weights();
    let longest_ms = weights.iter().map(|(ms, _)| *ms).max().unwrap_or_default();
    let deadline = Duration::from_millis(u64::from(4 * longest_ms).max(2000));

    // Device `index` uses edge router `index`, which is in zone `index % ZONE_COUNT`.
    let devices = Vec::from_iter(simulation.list_hosts(Role::Device).enumerate());
    let rng = &mut SmallRng::seed_from_u64(!load.seed);
    let mut delays =
        Vec::from_iter((0..load.request_count).map(|_| duration.mul_f64(rng.random())));
    delays.sort_unstable();
    let mut runtimes = Vec::new();
    for (serial_number, delay) in delays.into_iter().enumerate() {
        let runtime = weights.choose_weighted(rng, |(_, weight)| *weight);
        let runtime = Duration::from_millis(runtime.expect("a weight is positive").0.into());
        let device =
            devices.choose_weighted(rng, |(index, _)| load.zone_weights[index % ZONE_COUNT]);
        let request = build_plain_request(function, serial_number, runtime, "result");
        let call = Call {
            device: Some(device.expect("a zone has a positive weight").1),
            deadline,
            ..Call::new(simulation.add_test_request(request, function))
        };
        simulation.schedule_call(call, delay);
        runtimes.push(runtime);
    }

    simulation.run_for(duration / 5);
    let warm_up_count = simulation.recorder.history.requests.len();
    let counts_before = simulation.count_handoffs_and_frames();
    simulation.run_for(duration - duration / 5);
    let counts_after = simulation.count_handoffs_and_frames();
    simulation.wait_for_recovery();

    let requests = simulation.recorder.history.requests.iter().zip(runtimes);
    let mut delays = Vec::from_iter(requests.skip(warm_up_count).filter_map(
        |(request, runtime)| {
            let latency = Duration::from_micros(request.get_result()?.1 - request.sent_us);
            Some(latency.saturating_sub(runtime))
        },
    ));
    delays.sort_unstable();
    // This reorders the history.
    simulation.check_promises();
    simulation.check_edge_replies();
    let request_count = load.request_count as usize - warm_up_count;
    let [handoffs_per_request, frames_per_request] = [0, 1]
        .map(|index| (counts_after[index] - counts_before[index]) as f64 / request_count as f64);
    BalancingReport {
        failure_count: request_count - delays.len(),
        delays: [500, 990, 999].map(|permille| delays[delays.len() * permille / 1000]),
        handoffs_per_request,
        frames_per_request,
    }
}

fn start_simulation(load: &BalancingLoad) -> Simulation {
    let mut scenario = Scenario::new(Topology {
        zone_count: ZONE_COUNT,
        zone_routers_per_zone: 2,
        edge_count: ZONE_COUNT * EDGES_PER_ZONE,
        compute_count: load.node_count,
        spare_count: 0,
        controller_count: 3,
        device_count: ZONE_COUNT * EDGES_PER_ZONE,
    });
    scenario.network.min_latency_seconds = 0.001;
    scenario.network.max_latency_seconds = 0.003;
    scenario.max_sync_seconds = 0.005;
    scenario.compute.slots = load.workers_per_node;
    scenario.has_batches = load.runtimes == Runtimes::Batched;
    let mut simulation = Simulation::new(scenario, SmallRng::seed_from_u64(load.seed), false);
    simulation.start_cluster_before_devices();
    simulation
}

impl Simulation {
    fn count_handoffs_and_frames(&self) -> [u64; 2] {
        let hosts = &self.hosts[self.list_hosts(Role::Compute)];
        let executors =
            (hosts.iter()).filter_map(|host| host.get_compute_process()?.node.get_executor());
        let handoffs = executors.map(|executor| executor.get_statistics().counters.handoffs);
        [
            handoffs.sum(),
            hosts.iter().map(|host| host.frame_count).sum(),
        ]
    }
}
