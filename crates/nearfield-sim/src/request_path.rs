//! Counts the sequential round trips and the messages of one request on an idle cluster.
//!
//! Every link has the same latency, and nothing else takes time. The wait beyond the function's
//! runtime is therefore a number of round trips.

use std::time::Duration;

use nearfield_wire::Role;
use nearfield_wire::transfer::WINDOW_BYTES;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::function::{SHORT_FUNCTION_INDEX, build_image_request, build_stage_request};
pub use crate::path_cost::PathCost;
use crate::scenario::{Scenario, Topology};
use crate::simulation::Simulation;
use crate::test_request::Call;

/// A round trip stays well below the hedge delay.
const LATENCY: Duration = Duration::from_micros(500);
const RUNTIME: Duration = Duration::from_millis(20);
const SAMPLE_COUNT: usize = 40;
/// Long enough for the messages that follow the reply, such as the third copy.
const SAMPLE_DURATION: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub struct PathReport {
    /// The probes and version ages of the idle cluster, in the duration of all image requests.
    pub idle_probe_count: u32,
    /// Requests with four new chunks of 16 KiB.
    pub image_requests: Vec<PathCost>,
    /// The same requests later, from another zone, where no router has their results.
    pub stored_results: Vec<PathCost>,
    /// Requests that reference a result of 400 kB, on an executor that is one of its replicas.
    pub local_references: Vec<PathCost>,
    /// The same on any other executor, and with results of 4 MB.
    pub remote_references: Vec<PathCost>,
}

/// Measures single requests on three zones of three compute nodes, with default settings.
///
/// # Panics
///
/// Panics if a request gets no result.
pub fn measure_request_paths(is_tracing: bool) -> PathReport {
    let mut scenario = Scenario::new(Topology {
        zone_count: 3,
        zone_routers_per_zone: 2,
        edge_count: 3,
        compute_count: 9,
        spare_count: 0,
        controller_count: 3,
        device_count: 3,
    });
    scenario.network.min_latency_seconds = LATENCY.as_secs_f64();
    scenario.network.max_latency_seconds = LATENCY.as_secs_f64();
    (scenario.max_sync_seconds, scenario.max_wake_up_seconds) = (0.0, 0.0);
    scenario.network.bulk_delay = Duration::ZERO;
    scenario.allows_failures = false;
    let mut simulation = Simulation::new(scenario, SmallRng::seed_from_u64(0), is_tracing);
    simulation.start_cluster();
    simulation.wait_for_recovery();
    // A device that connected before its own zone could serve is using another edge router.
    for device in simulation.list_hosts(Role::Device) {
        simulation.exit_process(device, "restart");
    }
    simulation.run_for(Duration::from_secs(3));

    let mut measure_calls = |device_index| {
        Vec::from_iter((0..SAMPLE_COUNT).map(|index| simulation.measure_call(index, device_index)))
    };
    let (image_requests, stored_results) = (measure_calls(0), measure_calls(1));
    let (mut local_references, mut remote_references) = (Vec::new(), Vec::new());
    for length in [400_000, 4_000_000].repeat(SAMPLE_COUNT) {
        match simulation.measure_reference(length) {
            // A holder pauses between the windows that it reads, which would count as a round trip.
            (_, true) if length > WINDOW_BYTES as usize => {}
            (cost, true) => local_references.push(cost),
            (cost, false) => remote_references.push(cost),
        }
    }
    simulation.run_for(Duration::from_secs(3));
    simulation.recorder.path_cost = Some(PathCost::default());
    simulation.run_for(SAMPLE_DURATION * SAMPLE_COUNT as u32);
    let idle_cost = simulation.recorder.path_cost.take();
    simulation.check_promises();
    PathReport {
        idle_probe_count: idle_cost.expect("the frames were counted").probe_count,
        image_requests,
        stored_results,
        local_references,
        remote_references,
    }
}

impl Simulation {
    /// Also returns whether the executor holds the referenced result.
    fn measure_reference(&mut self, length: usize) -> (PathCost, bool) {
        let index = self.workload.test_requests.len();
        let source = build_stage_request(SHORT_FUNCTION_INDEX, index, Vec::new(), length);
        self.add_test_request(source.clone(), SHORT_FUNCTION_INDEX);
        let result = self.measure_call(index, 1).result;
        let reference = result.expect("the call has a result").to_reference(&source);
        let holders = self.list_replicas(reference.compute_key().get_shard());
        let request = build_stage_request(
            SHORT_FUNCTION_INDEX,
            index + 1,
            vec![reference.to_hex_digest()],
            64,
        );
        self.add_test_request(
            request
                .with_reference(reference)
                .expect("the result is small"),
            SHORT_FUNCTION_INDEX,
        );
        let cost = self.measure_call(index + 1, 1);
        let key = self.workload.test_requests[index + 1].key;
        let has_run = |host| self.recorder.executors.contains(&(key, host));
        (cost, holders.into_iter().any(has_run))
    }

    fn measure_call(&mut self, test_request_index: usize, device_index: usize) -> PathCost {
        if test_request_index == self.workload.test_requests.len() {
            self.add_test_request(
                build_image_request(test_request_index, RUNTIME),
                SHORT_FUNCTION_INDEX,
            );
        }
        let is_new = !self.workload.test_requests[test_request_index].is_saved;
        let call = Call {
            device: Some(self.list_hosts(Role::Device).start + device_index),
            deadline: Duration::from_secs(2),
            ..Call::new(test_request_index)
        };
        self.recorder.path_cost = Some(PathCost::default());
        self.schedule_call(call, Duration::ZERO);
        self.run_for(SAMPLE_DURATION);

        let request = self
            .recorder
            .history
            .requests
            .last()
            .expect("the call has started");
        let (_, received_us) = request.get_result().expect("the call has a result");
        let wait =
            Duration::from_micros(received_us - request.sent_us) - RUNTIME * u32::from(is_new);
        PathCost {
            round_trip_count: wait.div_duration_f64(2 * LATENCY).round() as u32,
            ..self
                .recorder
                .path_cost
                .take()
                .expect("the frames were counted")
        }
    }
}
