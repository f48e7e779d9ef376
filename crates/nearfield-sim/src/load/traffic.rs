//! The mix of `bench --workload port-images`: half first-seen, a quarter in bursts, a quarter repeats.

use std::time::Duration;

use nearfield_client::Request;
use nearfield_wire::Role;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::ZONE_COUNT;
use crate::function::{FUNCTION_NAMES, SHORT_FUNCTION_INDEX, build_image_request};
use crate::host::HostId;
use crate::simulation::Simulation;
use crate::test_request::Call;

pub const REQUESTS_PER_COMPUTE_NODE: f64 = 400.0;
/// A function of 20 ms holds its worker this long, so the port's load uses 53% of the workers.
pub const RUNTIME: Duration = Duration::from_micros(21_250);
pub const DEADLINE: Duration = Duration::from_secs(2);
const MAX_BURST_SIZE: usize = 50;
const BURST_WINDOW: Duration = Duration::from_millis(10);
/// An arrival is a repeat, or a first-seen request with half a copy on average.
const REQUESTS_PER_ARRIVAL: f64 = 4.0 / 3.0;

/// The load does not depend on how many random numbers the cluster draws.
pub struct Traffic {
    rng: SmallRng,
    /// The share of each edge router's devices in the requests.
    edges: WeightedIndex<f64>,
}

impl Traffic {
    pub fn new(simulation: &Simulation, seed: u64, zone_shares: [f64; ZONE_COUNT]) -> Self {
        // The edge router of rank `r` has the weight `1 / sqrt(r)`, scaled to its zone's share.
        let edge_count = simulation.scenario.topology.edge_count;
        let get_weight = |edge: usize| 1.0 / (edge as f64 + 1.0).sqrt();
        let weights = (0..edge_count).map(|edge| {
            let zone = edge % ZONE_COUNT;
            let zone_weight: f64 = (zone..edge_count).step_by(ZONE_COUNT).map(get_weight).sum();
            zone_shares[zone] * get_weight(edge) / zone_weight
        });
        Self {
            rng: SmallRng::seed_from_u64(!seed),
            edges: WeightedIndex::new(weights).expect("every weight is positive"),
        }
    }

    /// Runs the simulation for `period`, at `load` times the port's request rate.
    pub fn send_requests(&mut self, simulation: &mut Simulation, period: Duration, load: f64) {
        let start = simulation.timeline.now;
        let compute_count = simulation.scenario.topology.compute_count;
        let rate = load * REQUESTS_PER_COMPUTE_NODE * compute_count as f64;
        let arrivals = 0..(rate * period.as_secs_f64() / REQUESTS_PER_ARRIVAL) as usize;
        let mut times =
            Vec::from_iter(arrivals.map(|_| start + self.rng.random_range(Duration::ZERO..period)));
        times.sort_unstable();
        for time in times {
            simulation.run_for(time - simulation.timeline.now);
            self.send_arrival(simulation);
        }
        simulation.run_for(start + period - simulation.timeline.now);
    }

    fn send_arrival(&mut self, simulation: &mut Simulation) {
        let devices = simulation.list_hosts(Role::Device);
        let devices_per_edge = devices.len() / simulation.scenario.topology.edge_count;
        let device_index = self.rng.sample(&self.edges) * devices_per_edge
            + self.rng.random_range(0..devices_per_edge);
        let get_device = |offset| devices.start + (device_index + offset) % devices.len();
        let image_count = simulation.workload.test_requests.len();
        if image_count > 0 && self.rng.random_ratio(1, 3) {
            // Every doubling of the rank is equally popular, as under Zipf's law.
            let first_rank = 1 << self.rng.random_range(0..=image_count.ilog2());
            let index = self
                .rng
                .random_range(first_rank..=image_count.min(2 * first_rank - 1))
                - 1;
            let request = build_image_request(index, RUNTIME);
            return send_image(simulation, get_device(0), index, request, true);
        }
        let request = build_image_request(image_count, RUNTIME);
        let function = FUNCTION_NAMES[usize::from(SHORT_FUNCTION_INDEX)];
        // The test request outlives the call, so it keeps no image.
        let test_request = Request::new(function, request.get_canonical_params());
        simulation.add_test_request(
            test_request.expect("the request is valid"),
            SHORT_FUNCTION_INDEX,
        );
        if self.rng.random_ratio(1, MAX_BURST_SIZE as u32) {
            for offset in 1..self.rng.random_range(2..=MAX_BURST_SIZE) {
                let (device, request) = (get_device(offset), request.clone());
                let delay = self.rng.random_range(Duration::ZERO..BURST_WINDOW);
                simulation.schedule_callback(delay, move |simulation| {
                    send_image(simulation, device, image_count, request, true)
                });
            }
        }
        send_image(simulation, get_device(0), image_count, request, false);
    }
}

fn send_image(
    simulation: &mut Simulation,
    device: HostId,
    index: usize,
    request: Request,
    is_repeat: bool,
) {
    let call = Call {
        device: Some(device),
        deadline: DEADLINE,
        is_repeat,
        ..Call::new(index)
    };
    simulation.workload.unfinished_count += 1;
    simulation.send_call(call, request);
}
