//! The devices' requests: bursts of identical calls, later repeats, and retries.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use nearfield_checker::IdentityId;
use nearfield_client::Request;
use nearfield_wire::binding::qualify_label;
use nearfield_wire::{Identity, IdentityRef, Key, Method, Priority, Role};
use rand::Rng;

use super::Simulation;
use super::pipelines::Stage;
use super::uploads::generate_unique_blob;
use crate::function::{
    FUNCTION_VERSION, generate_request, generate_request_with_runtime, list_functions,
};
use crate::host::Input;
use crate::scenario::choose_value;
use crate::test_request::{Call, Cancellations, ExecutionHistory, LONG_DEADLINE, TestRequest};
use crate::trace::trace;

#[derive(Default)]
pub struct Workload {
    /// The distinct identities.
    pub test_requests: Vec<TestRequest>,
    pub test_request_indexes: BTreeMap<Key, usize>,
    /// Indexed by call ID, like the requests of the history.
    pub calls: Vec<Call>,
    /// Calls that are scheduled or await their reply.
    pub unfinished_count: usize,
    pub stages: Vec<Stage>,
}

impl Workload {
    pub fn find_test_request_mut(&mut self, key: Key) -> Option<&mut TestRequest> {
        Some(&mut self.test_requests[*self.test_request_indexes.get(&key)?])
    }
}

pub fn to_wire_identity(request: &Request) -> Identity {
    // The simulated functions differ only in keys that their digest does not cover.
    static VERSION: LazyLock<String> = LazyLock::new(|| {
        qualify_label(
            FUNCTION_VERSION,
            &list_functions(None)[0].compute_digest(None),
        )
    });
    request.with_wire_params(|params| {
        IdentityRef {
            function: request.get_function().as_bytes(),
            version: VERSION.as_bytes(),
            params,
        }
        .to_identity()
    })
}

impl Simulation {
    pub fn schedule_workload(&mut self) {
        for _ in 0..self.scenario.identity_count {
            let test_request_index = self.create_test_request(false);
            for _ in 0..self.timeline.rng.random_range(1..=2) {
                let delay = self
                    .timeline
                    .rng
                    .random_range(Duration::ZERO..=self.scenario.duration);
                self.schedule_burst(test_request_index, delay);
            }
        }
    }

    pub fn create_test_request(&mut self, crashes_node: bool) -> usize {
        let index = self.workload.test_requests.len();
        let blob = self
            .scenario
            .has_contended_uploads
            .then(|| generate_unique_blob(&mut self.timeline.rng, index));
        let (request, function) = generate_request(&mut self.timeline, index, crashes_node, blob);
        self.add_test_request(request, function)
    }

    /// Adds a request that runs for `runtime` and succeeds, and returns its index.
    pub fn add_timed_request(&mut self, is_long: bool, runtime: Duration) -> usize {
        let (rng, serial_number) = (&mut self.timeline.rng, self.workload.test_requests.len());
        let function = is_long.into();
        let request = generate_request_with_runtime(
            rng,
            serial_number,
            function,
            runtime,
            false,
            false,
            None,
        );
        self.add_test_request(request, function)
    }

    /// Returns the index of the new test request. `function` is the index of the request's function.
    pub fn add_test_request(&mut self, request: Request, function: u16) -> usize {
        let index = self.workload.test_requests.len();
        let identity = IdentityId {
            params_sha256: request.get_params_sha256(),
            function,
        };
        let wire_identity = to_wire_identity(&request);
        let key = wire_identity.compute_key();
        trace!(
            self,
            "identity {key:?} in shard {} is {wire_identity:?}",
            key.get_shard()
        );
        self.workload.test_request_indexes.insert(key, index);
        self.workload.test_requests.push(TestRequest {
            request,
            identity,
            wire_identity,
            key,
            is_saved: false,
            is_accepted: false,
            cancellations: Cancellations::default(),
            delivered_execution_ids: Vec::new(),
            deletions: Vec::new(),
            attempts: ExecutionHistory::default(),
            final_reply: None,
        });
        index
    }

    /// Schedules nearly simultaneous calls for one identity, starting after `delay`.
    pub fn schedule_burst(&mut self, test_request_index: usize, delay: Duration) {
        let spread_seconds = choose_value(&mut self.timeline.rng, &[0.0, 0.005, 0.5]);
        let call_counts = match self.scenario.has_contended_uploads {
            true => [2, 3, 4, 6],
            false => [1, 1, 2, 4],
        };
        for _ in 0..choose_value(&mut self.timeline.rng, &call_counts) {
            let is_short = self.timeline.rng.random_ratio(1, 4);
            let call = Call {
                deadline: if is_short {
                    self.timeline.draw_duration(0.01..=5.0)
                } else {
                    LONG_DEADLINE
                },
                remaining_retries: choose_value(&mut self.timeline.rng, &[0, 2, 8]),
                ..self.generate_call(test_request_index)
            };
            let offset = self.timeline.draw_duration(0.0..=spread_seconds);
            self.schedule_call(call, delay + offset);
        }
    }

    /// Returns a call with random options.
    pub fn generate_call(&mut self, test_request_index: usize) -> Call {
        let rng = &mut self.timeline.rng;
        let method = match rng.random_bool(self.scenario.query_probability) {
            true => choose_value(rng, &[Method::Lookup, Method::Cancel]),
            false => Method::Call,
        };
        let (priority, is_detached) = (choose_value(rng, &Priority::ALL), rng.random_ratio(1, 4));
        Call {
            method: match method {
                Method::Call if is_detached && self.scenario.submits_detached_calls => {
                    Method::Submit
                }
                method => method,
            },
            priority,
            is_detached,
            ..Call::new(test_request_index)
        }
    }

    pub fn schedule_call(&mut self, call: Call, delay: Duration) {
        self.workload.unfinished_count += 1;
        self.schedule_callback(delay, move |simulation| simulation.start_call(call));
    }

    fn start_call(&mut self, call: Call) {
        self.send_call(
            call,
            self.workload.test_requests[call.test_request_index]
                .request
                .clone(),
        );
    }

    /// `request` has the identity of the call's test request.
    pub fn send_call(&mut self, call: Call, request: Request) {
        let devices = self.list_hosts(Role::Device);
        let device = call
            .device
            .unwrap_or_else(|| self.timeline.rng.random_range(devices));
        let test_request = &self.workload.test_requests[call.test_request_index];
        let id = self.recorder.add_request(test_request.identity, device);
        trace!(
            self,
            "call {id} of {:?} from {}: {call:?}", test_request.key, self.peers[device].name
        );
        let request = request
            .with_deadline(call.deadline)
            .with_method(call.method)
            .with_priority(call.priority)
            .with_detach(call.is_detached)
            .into();
        self.workload.test_requests[call.test_request_index]
            .attempts
            .has_cancellation |= call.method == Method::Cancel;
        self.workload.test_requests[call.test_request_index]
            .cancellations
            .effective_count += usize::from(call.method == Method::Cancel);
        let follows_save = self.workload.test_requests[call.test_request_index].is_saved;
        self.workload.calls.push(Call {
            follows_save,
            ..call
        });
        self.push_input(device, Input::Call { id, request });
    }
}
