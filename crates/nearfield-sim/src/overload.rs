//! Offers more load than the workers can run, and checks goodput and fairness. Nothing fails.

use std::ops::Range;
use std::time::Duration;

use nearfield_checker::{
    RequestRecord, check_fairness, check_goodput, check_refusals, compute_p99_us,
};
use nearfield_wire::{Priority, Role, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use strum::VariantArray;

use crate::function::{
    LONG_FUNCTION_INDEX, OTHER_FUNCTION_INDEX, SHORT_FUNCTION_INDEX, build_plain_request,
};
use crate::host::HostId;
use crate::scenario::{Scenario, Topology, choose_value};
use crate::simulation::Simulation;
use crate::test_request::{Call, LONG_DEADLINE};
use crate::trace::trace;

/// The share of the capacity that the protected caller uses.
const PROTECTED_LOAD: f64 = 0.1;
/// Enough requests of the protected caller for a 99th percentile.
const PROTECTED_REQUEST_COUNT: f64 = 300.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum Overload {
    /// All devices together offer 1.1, 3 or 10 times the capacity.
    Uniform,
    /// One device offers three times the capacity.
    FloodingDevice,
    /// Another function, whose runs are ten times as long, is offered three times the capacity.
    SlowFunction,
    /// Low-priority requests offer three times the capacity.
    LowPriority,
    /// Five plans of 90 s arrive at once for every two slots, with deadlines of 120 s.
    PlanBurst,
}

/// An open-loop stream of distinct requests.
#[derive(Clone)]
struct Flow {
    devices: Range<HostId>,
    function: u16,
    priority: Priority,
    runtime: Duration,
    deadline: Duration,
    /// As a multiple of the capacity.
    load: f64,
}

pub fn generate_scenario(rng: &mut SmallRng) -> Scenario {
    let mut scenario = Scenario::new(Topology {
        zone_count: choose_value(rng, &[1, 3]),
        zone_routers_per_zone: 2,
        edge_count: 3,
        compute_count: choose_value(rng, &[3, 6]),
        spare_count: 0,
        controller_count: 3,
        device_count: 6,
    });
    scenario.network.max_latency_seconds = choose_value(rng, &[0.000_2, 0.001_5]);
    scenario.max_sync_seconds = 0.001;
    scenario.max_wake_up_seconds = 0.000_05;
    (scenario.compute.slots, scenario.compute.long_slots) = (8, 8);
    scenario
}

impl Simulation {
    /// Consecutive seeds take the kinds of overload in turn.
    pub fn run_overload(&mut self, seed: u64) {
        self.start_cluster();
        self.wait_until("the cluster starts", Self::check_membership);
        self.run_for(Duration::from_secs(1));

        let overload = Overload::VARIANTS[seed as usize % Overload::VARIANTS.len()];
        // The load does not depend on how many random numbers the cluster has drawn.
        let rng = &mut SmallRng::seed_from_u64(!seed);
        let runtimes_ms: &[u64] = match overload {
            Overload::Uniform => &[5, 20, 300, 3_000, 90_000],
            Overload::PlanBurst => &[90_000],
            _ => &[5, 20, 300],
        };
        let runtime = Duration::from_millis(choose_value(rng, runtimes_ms));
        let flow = Flow {
            devices: self.list_hosts(Role::Device),
            function: if runtime.as_secs() > 0 {
                LONG_FUNCTION_INDEX
            } else {
                SHORT_FUNCTION_INDEX
            },
            priority: Priority::Normal,
            runtime,
            deadline: (4 * runtime).max(Duration::from_millis(100)),
            load: choose_value(rng, &[1.1, 3.0, 10.0]),
        };
        trace!(
            self,
            "phase starts: {overload:?} of {} times the capacity, runtime {runtime:?}", flow.load
        );
        self.recorder
            .coverage
            .increment("overload", overload.into());
        let result = match overload {
            Overload::Uniform => self.run_uniform_overload(&flow),
            Overload::PlanBurst => self.run_plan_burst(&flow),
            _ => self.run_contention(overload, &flow),
        };
        self.wait_for_recovery();
        self.check_edge_replies();
        self.check_promises();
        if let Err(violation) = result {
            panic!(
                "{overload:?} with a runtime of {runtime:?} and {} slots: {violation}",
                self.count_slots()
            );
        }
    }

    fn count_slots(&self) -> usize {
        self.scenario.topology.compute_count * self.scenario.compute.slots as usize
    }

    /// The warm-up lets the nodes measure the runtime, and fills their queues.
    fn run_uniform_overload(&mut self, flow: &Flow) -> Result<(), String> {
        let (warm_up, window) = (3 * flow.deadline, 8 * flow.deadline);
        let start = self.timeline.now + warm_up;
        self.start_flow(flow.clone(), start + window);
        self.run_for(warm_up + window + flow.deadline);

        let window_us = to_microseconds(start)..to_microseconds(start + window);
        let capacity =
            self.count_slots() * (window.as_micros() / flow.runtime.as_micros()) as usize;
        let requests = self.list_requests(&flow.devices, flow.function, start);
        check_goodput(&self.recorder.history.requests, window_us, capacity)
            .and_then(|()| check_refusals(&requests))
            .map_err(|violation| format!("at {} times the capacity, {violation}", flow.load))
    }

    /// The first burst fits, and lets the nodes measure the runtime.
    fn run_plan_burst(&mut self, flow: &Flow) -> Result<(), String> {
        let flow = Flow {
            deadline: LONG_DEADLINE,
            ..flow.clone()
        };
        let slot_count = self.count_slots();
        let start = self.timeline.now + flow.deadline;
        for call_count in [slot_count, 5 * slot_count / 2] {
            (0..call_count).for_each(|_| self.start_flow_call(&flow));
            self.run_for(flow.deadline);
        }
        let requests = self.list_requests(&flow.devices, flow.function, start);
        check_goodput(&requests, 0..u64::MAX, slot_count)
            .and_then(|()| check_refusals(&requests))
            .map_err(|violation| violation.to_string())
    }

    /// Measures one device's requests on an idle cluster, and then beside the overload.
    fn run_contention(&mut self, overload: Overload, flow: &Flow) -> Result<(), String> {
        let first_device = flow.devices.start;
        let protected = Flow {
            devices: first_device..first_device + 1,
            load: PROTECTED_LOAD,
            priority: if overload == Overload::LowPriority {
                Priority::High
            } else {
                Priority::Normal
            },
            ..flow.clone()
        };
        let rival = match overload {
            Overload::SlowFunction => Flow {
                devices: first_device + 1..flow.devices.end,
                function: OTHER_FUNCTION_INDEX,
                runtime: 10 * flow.runtime,
                deadline: 10 * flow.deadline,
                load: 3.0,
                ..flow.clone()
            },
            Overload::LowPriority => Flow {
                devices: first_device + 1..flow.devices.end,
                priority: Priority::Low,
                load: 3.0,
                ..flow.clone()
            },
            // The first two devices share an edge router.
            _ => Flow {
                devices: first_device + 1..first_device + 2,
                load: 3.0,
                ..flow.clone()
            },
        };
        let window = self
            .get_mean_interval(&protected)
            .mul_f64(PROTECTED_REQUEST_COUNT);
        let warm_up = 2 * rival.deadline;

        let idle_start = self.timeline.now;
        let start = idle_start + window + flow.deadline + warm_up;
        self.start_flow(protected.clone(), start + window);
        self.run_for(window + flow.deadline);
        let mut idle_requests = self.list_requests(&protected.devices, flow.function, idle_start);
        idle_requests.retain(|request| request.sent_us < to_microseconds(idle_start + window));
        self.start_flow(rival, start + window);
        self.run_for(warm_up + window + flow.deadline);

        let requests = self.list_requests(&protected.devices, flow.function, start);
        check_fairness(&idle_requests, u64::MAX)
            .map_err(|violation| format!("without the overload, {violation}"))?;
        let idle_p99_us = compute_p99_us(&idle_requests);
        let limit_us = match overload {
            Overload::LowPriority => idle_p99_us + flow.runtime.as_micros() as u64,
            _ => 2 * idle_p99_us,
        };
        check_fairness(&requests, limit_us).map_err(|violation| violation.to_string())
    }

    fn get_mean_interval(&self, flow: &Flow) -> Duration {
        flow.runtime.div_f64(flow.load * self.count_slots() as f64)
    }

    fn list_requests(
        &self,
        devices: &Range<HostId>,
        function: u16,
        start: Time,
    ) -> Vec<RequestRecord> {
        let requests = self.recorder.history.requests.iter().filter(|request| {
            devices.contains(&(request.device as HostId))
                && request.identity.function == function
                && request.sent_us >= to_microseconds(start)
        });
        requests.cloned().collect()
    }

    fn start_flow_call(&mut self, flow: &Flow) {
        let request = build_plain_request(
            flow.function,
            self.workload.test_requests.len(),
            flow.runtime,
            "result",
        );
        let call = Call {
            device: Some(self.timeline.rng.random_range(flow.devices.clone())),
            priority: flow.priority,
            deadline: flow.deadline,
            ..Call::new(self.add_test_request(request, flow.function))
        };
        self.schedule_call(call, Duration::ZERO);
    }

    /// Makes one call, and schedules the next one until `end`.
    fn start_flow(&mut self, flow: Flow, end: Time) {
        if self.timeline.now >= end {
            return;
        }
        self.start_flow_call(&flow);
        let max_interval = 2 * self.get_mean_interval(&flow);
        let interval = self
            .timeline
            .rng
            .random_range(Duration::ZERO..=max_interval);
        self.schedule_callback(interval, move |simulation| simulation.start_flow(flow, end));
    }
}

fn to_microseconds(time: Time) -> u64 {
    time.as_nanos() / 1_000
}
