//! Repeats a few requests with short retentions during random faults.
//!
//! Nothing may expire before its retention has elapsed in simulated time, and nothing that has
//! expired may return. Once the faults have healed, everything must expire.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_client::CallResult;
use nearfield_membership::{FunctionChange, FunctionVersion, Operation};
use nearfield_wire::{ErrorCode, Failure, Key, Method, Role, Time};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::Simulation;
use super::workload::to_wire_identity;
use crate::fault_kind::FaultKind;
use crate::function::{
    EXPIRING_FUNCTION, FUNCTION_VERSION, Retentions, build_expiring_request,
    parse_error_execution_id, parse_execution_id,
};
use crate::host::Input;
use crate::scenario::{Scenario, choose_value};
use crate::trace::trace;

/// Calls from this identifier up are outside the history, in which an identity has one outcome.
pub const FIRST_EXPIRING_CALL_ID: u64 = 2 << 32;
const IDENTITY_COUNT: usize = 8;
const CALL_INTERVAL: Duration = Duration::from_millis(100);
/// Calls continue for this long after the last fault may have begun.
const EXTRA_DURATION: Duration = Duration::from_secs(70);
const LONGER_RETENTION: Duration = Duration::from_secs(60);
/// Clocks drift by up to 500 ppm.
const MIN_CLOCK_RATE: f64 = 0.999;
/// How long an outcome may outlive its retention, counted from the recovery.
const MAX_EXPIRY_DELAY: Duration = Duration::from_secs(10);

/// The faults that stop the age counter, roll it back or hide it from some nodes.
const COUNTER_FAULT_KINDS: &[FaultKind] = &[
    FaultKind::ControllerPartition,
    FaultKind::OldControllerDisks,
    FaultKind::LeaderChange,
    FaultKind::Kill,
];

struct ExpiringCall {
    key: Key,
    sent_at: Time,
}

/// An outcome that a device has received.
struct DeliveredOutcome {
    execution_id: u64,
    is_error: bool,
    first_delivered_at: Time,
    /// When a device first received a later outcome or `not-found`.
    superseded_at: Option<Time>,
}

#[derive(Default)]
pub struct Expiries {
    calls: Vec<ExpiringCall>,
    /// By execution ID. An outcome's age counts from this time at the earliest.
    end_times: BTreeMap<u64, Time>,
    /// In the order of their executions.
    outcomes: BTreeMap<Key, Vec<DeliveredOutcome>>,
    /// Each value that the controllers have replaced, with the time by which they had.
    former_retentions: Vec<(Retentions, Time)>,
    retentions: Option<Retentions>,
}

impl Expiries {
    /// Returns whether `outcome` has ever been as old as the retention of the same instant.
    fn may_have_expired(&self, now: Time, outcome: &DeliveredOutcome) -> bool {
        let current = self.retentions.map(|retentions| (retentions, now));
        (self.former_retentions.iter().copied().chain(current)).any(|(retentions, end)| {
            let retention = match outcome.is_error {
                true => retentions.errors,
                false => retentions.results,
            };
            self.end_times[&outcome.execution_id] + retention.mul_f64(MIN_CLOCK_RATE) <= end
        })
    }

    /// Requires that each outcome of `key` that was delivered before `delivered_before` may have expired.
    fn check_not_early(&self, now: Time, key: Key, delivered_before: Time) {
        for outcome in self.outcomes.get(&key).into_iter().flatten() {
            assert!(
                outcome.first_delivered_at >= delivered_before
                    || self.may_have_expired(now, outcome),
                "P3: the outcome of {key:?} from execution {} has expired early, after {:?}",
                outcome.execution_id,
                now - self.end_times[&outcome.execution_id]
            );
        }
    }

    pub fn record_execution_start(&self, now: Time, key: Key) {
        self.check_not_early(now, key, now);
    }

    pub fn record_execution_end(&mut self, now: Time, execution_id: u64) {
        if self.retentions.is_some() {
            self.end_times.insert(execution_id, now);
        }
    }

    fn record_not_found(&mut self, now: Time, call_index: usize) {
        let ExpiringCall { key, sent_at } = self.calls[call_index];
        self.check_not_early(now, key, sent_at);
        for outcome in self.outcomes.entry(key).or_default() {
            if outcome.first_delivered_at < sent_at {
                outcome.superseded_at.get_or_insert(now);
            }
        }
    }

    fn record_outcome(&mut self, now: Time, call_index: usize, execution_id: u64, is_error: bool) {
        let ExpiringCall { key, sent_at } = self.calls[call_index];
        let outcomes = self.outcomes.entry(key).or_default();
        let index = outcomes.partition_point(|outcome| outcome.execution_id < execution_id);
        if (outcomes.get(index)).is_none_or(|outcome| outcome.execution_id != execution_id) {
            let later_deliveries = outcomes[index..].iter();
            let outcome = DeliveredOutcome {
                execution_id,
                is_error,
                first_delivered_at: now,
                superseded_at: later_deliveries.map(|later| later.first_delivered_at).min(),
            };
            outcomes.insert(index, outcome);
        }
        assert!(
            (outcomes[index].superseded_at).is_none_or(|time| time >= sent_at),
            "P3: the expired outcome of {key:?} from execution {execution_id} has returned"
        );
        for earlier in &mut outcomes[..index] {
            earlier.superseded_at.get_or_insert(now);
        }
    }
}

pub fn generate_scenario(rng: &mut SmallRng) -> Scenario {
    let mut scenario = Scenario::generate_random(rng);
    // A replica answers alone, and a router caches, only while more than 10 s are left.
    let mut draw_retention = || Duration::from_secs(choose_value(rng, &[1, 4, 13, 20]));
    scenario.retentions = Some(Retentions {
        results: draw_retention(),
        errors: draw_retention(),
    });
    scenario.duration = Duration::from_secs(40);
    scenario.identity_count = 2;
    if scenario.fault_count > 0 {
        scenario
            .fault_kinds
            .extend(COUNTER_FAULT_KINDS.choose_multiple(rng, 2));
    }
    scenario
}

impl Simulation {
    pub fn run_with_retentions(&mut self) {
        self.schedule_fault_step(Duration::ZERO, Self::run_retention_step);
        self.run_scenario();
        let retentions = self.expiries.retentions.expect("the version is published");
        self.run_for(retentions.results.max(retentions.errors) + MAX_EXPIRY_DELAY);
        for key in self.expiries.outcomes.keys() {
            for host in self.list_replicas(key.get_shard()) {
                assert!(
                    !self.hosts[host].disk.has_outcome(key),
                    "the outcome of {key:?} has outlived its retention on {}",
                    self.peers[host].name
                );
            }
        }
    }

    /// Makes one call, sometimes lengthens a retention, and schedules the next step.
    fn run_retention_step(&mut self) {
        let (now, map) = (self.timeline.now, self.consensus.get_map());
        let version = map.find_version(EXPIRING_FUNCTION, FUNCTION_VERSION);
        if let Some(retentions) = version.and_then(Retentions::from_version)
            && let Some(former) = self.expiries.retentions.replace(retentions)
            && former != retentions
        {
            self.expiries.former_retentions.push((former, now));
            self.recorder.coverage.increment("retention", "changed");
        }
        if now > Time::ZERO + self.scenario.duration + EXTRA_DURATION {
            return;
        }
        if let Some(version) = version.cloned() {
            // A change matters most to a node that misses it.
            let mean_step_count = if self.has_member_without_leader() {
                100
            } else {
                2000
            };
            if self.timeline.rng.random_ratio(1, mean_step_count) {
                self.lengthen_retention(version);
            }
            self.start_expiring_call();
        }
        self.schedule_fault_step(CALL_INTERVAL, Self::run_retention_step);
    }

    fn has_member_without_leader(&self) -> bool {
        let members = self
            .list_hosts(Role::Compute)
            .take(self.scenario.topology.compute_count);
        (self.consensus.leader).is_some_and(|leader| {
            members.into_iter().any(|host| {
                !self.hosts[host].is_responsive() || !self.network.are_connected(leader, host)
            })
        })
    }

    fn lengthen_retention(&mut self, current: FunctionVersion) {
        let mut version = current.clone();
        let retention = match self.timeline.rng.random() {
            true => &mut version.retention,
            false => &mut version.error_retention,
        };
        *retention = Some(LONGER_RETENTION);
        version.attempt_retention = version.error_retention;
        trace!(self, "operation deploys {version:?}");
        self.submit_operation(Operation::ChangeFunction {
            function: EXPIRING_FUNCTION.into(),
            change: FunctionChange::replace_version(Some(&current), &version),
        });
    }

    fn start_expiring_call(&mut self) {
        let devices = self.list_hosts(Role::Device);
        let rng = &mut self.timeline.rng;
        let (index, device) = (
            rng.random_range(0..IDENTITY_COUNT),
            rng.random_range(devices),
        );
        // Half of the identities are seldom run again, so that they are often without an outcome.
        let is_lookup = rng.random_bool(if index >= IDENTITY_COUNT / 2 {
            0.93
        } else {
            0.3
        });
        let request = build_expiring_request(index, if index == 0 { "error" } else { "result" });
        let key = to_wire_identity(&request).compute_key();
        let id = FIRST_EXPIRING_CALL_ID + self.expiries.calls.len() as u64;
        let sent_at = self.timeline.now;
        self.expiries.calls.push(ExpiringCall { key, sent_at });
        let method = if is_lookup {
            Method::Lookup
        } else {
            Method::Call
        };
        trace!(
            self,
            "call {id} of {key:?} from {}: {method:?}", self.peers[device].name
        );
        let request = request
            .with_deadline(Duration::from_secs(5))
            .with_method(method)
            .into();
        self.push_input(device, Input::Call { id, request });
    }

    pub fn check_expiring_reply(&mut self, id: u64, reply: &Result<CallResult, Failure>) {
        let (now, index) = (self.timeline.now, (id - FIRST_EXPIRING_CALL_ID) as usize);
        let execution_id = match reply {
            Ok(result) => Ok(parse_execution_id(&result.content)),
            Err(failure) => parse_error_execution_id(&failure.message).ok_or(failure.code),
        };
        trace!(
            self,
            "call {id} of {:?} ends: {execution_id:?}", self.expiries.calls[index].key
        );
        let name = match execution_id {
            Ok(execution_id) => {
                (self.expiries).record_outcome(now, index, execution_id, reply.is_err());
                if reply.is_ok() { "result" } else { "error" }
            }
            Err(ErrorCode::NotFound) => {
                self.expiries.record_not_found(now, index);
                "not-found"
            }
            Err(_) => "other failure",
        };
        self.recorder.coverage.increment("retention", name);
    }
}
