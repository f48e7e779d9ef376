//! Switches a function between two versions during random faults.
//!
//! Once `function activate` has returned, no new call may get the other version's result.

use std::time::Duration;

use nearfield_client::{CallResult, Request};
use nearfield_membership::{ActivationStatus, ActivationTracker, Operation, VersionReport};
use nearfield_wire::{Role, Time, UNCONFIRMED_REASON};
use rand::Rng;

use super::Simulation;
use crate::fault_kind::FaultKind;
use crate::function::{VERSIONED_FUNCTION, VERSIONS, build_versioned_request, parse_version};
use crate::host::{HostId, Input};
use crate::process::Process;
use crate::trace::trace;

/// Calls from this identifier up are outside the history, in which an identity has one version.
pub const FIRST_VERSIONED_CALL_ID: u64 = 1 << 32;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Activations continue for this long after the last fault may have begun.
const EXTRA_DURATION: Duration = Duration::from_secs(40);

#[derive(Default)]
pub struct Activations {
    /// The number of activations that have begun.
    count: usize,
    /// `Some` while the latest is running.
    tracker: Option<ActivationTracker>,
    /// For each call, `count` at its start, or `None` if an activation was running.
    calls: Vec<Option<usize>>,
}

impl Activations {
    fn get_version(&self) -> &'static str {
        VERSIONS[self.count % VERSIONS.len()]
    }
}

impl Simulation {
    /// Makes one call, advances or begins an activation, and schedules the next step.
    pub fn run_activation_step(&mut self) {
        let now = self.timeline.now;
        if now > Time::ZERO + self.scenario.duration + EXTRA_DURATION {
            return;
        }
        match self.activations.tracker {
            Some(tracker) => self.advance_activation(tracker),
            None if self.timeline.rng.random_ratio(1, 60) => {
                if self.scenario.fault_count > 0 && self.timeline.rng.random_ratio(1, 10) {
                    let edges = self.list_hosts(Role::Edge);
                    let edge = self.timeline.rng.random_range(edges);
                    match self.timeline.rng.random() {
                        true => {
                            self.inject_host_fault(FaultKind::Pause, edge, Duration::from_secs(12))
                        }
                        false => self.cut_off_host(edge),
                    }
                }
                self.activations.count += 1;
                self.activations.tracker = Some(ActivationTracker::default());
            }
            None => {}
        }
        // Few identities, so that most replies come from a content store.
        let request = build_versioned_request(self.timeline.rng.random_range(0..3));
        self.start_versioned_call(request);
        self.schedule_fault_step(POLL_INTERVAL, Self::run_activation_step);
    }

    /// Cuts off `edge` together with a zone router and a compute node of its zone, as on one machine,
    /// and with the devices that prefer it.
    fn cut_off_host(&mut self, edge: HostId) {
        let mut hosts = vec![edge];
        for role in [Role::ZoneRouter, Role::Compute] {
            let mut candidates = self.list_hosts(role);
            hosts.extend(candidates.find(|host| self.peers[*host].zone == self.peers[edge].zone));
        }
        let devices = self.list_hosts(Role::Device);
        hosts.extend(devices.filter(|device| self.list_device_edges(*device)[0] == edge));
        self.apply_fault(FaultKind::Partition, hosts, Duration::from_secs(30));
    }

    pub fn check_versioned_result(&mut self, id: u64, result: &CallResult) {
        let version = parse_version(&result.content);
        assert_eq!(
            version, result.version,
            "P1: call {id} has a wrong version label"
        );
        let activations = &self.activations;
        if activations.calls[(id - FIRST_VERSIONED_CALL_ID) as usize] == Some(activations.count) {
            assert_eq!(
                version,
                activations.get_version(),
                "call {id} got the result of an inactive version"
            );
            self.recorder
                .coverage
                .increment("activation", "checked result");
        }
    }

    /// Polls the map and the nodes as `function activate` does.
    fn advance_activation(&mut self, mut tracker: ActivationTracker) {
        let (now, version) = (self.timeline.now, self.activations.get_version());
        let active_versions = self.consensus.get_map().get_active_versions();
        if active_versions
            .get(VERSIONED_FUNCTION)
            .is_none_or(|active| active != version)
        {
            self.activations.tracker = Some(ActivationTracker::default());
            return self.submit_operation(Operation::Activate {
                function: VERSIONED_FUNCTION.into(),
                version: version.into(),
            });
        }
        let hosts = [Role::Edge, Role::ZoneRouter, Role::Compute]
            .into_iter()
            .flat_map(|role| self.list_hosts(role));
        let reports = Vec::from_iter(hosts.map(|host| self.poll_version(host)));
        let has_silent_router = reports
            .iter()
            .any(|report| report.version.is_none() && report.role != Role::Compute);
        let is_complete =
            tracker.handle_reports(now, version, &reports) == ActivationStatus::Complete;
        self.activations.tracker = (!is_complete).then_some(tracker);
        if is_complete {
            trace!(self, "operation has activated version {version}");
            let name = if has_silent_router {
                "with a silent router"
            } else {
                "on every router"
            };
            self.recorder.coverage.increment("activation", name);
        }
    }

    /// The operator works on the leading controller's host.
    fn poll_version(&self, host: HostId) -> VersionReport<'_> {
        let is_reachable = self.hosts[host].is_responsive()
            && self
                .consensus
                .leader
                .is_some_and(|leader| self.network.are_connected(leader, host));
        let peer = &self.peers[host];
        VersionReport {
            name: &peer.name,
            role: peer.role,
            zone: &peer.zone,
            is_stopped: false,
            may_hold_lease: !is_reachable
                && (self.consensus.get_map().find_node(&peer.name))
                    .is_some_and(|node| !node.records.is_empty()),
            version: match &self.hosts[host].process {
                Some(Process::Router(router))
                    if is_reachable
                        && router.find_not_ready_reason(self.read_clock(host))
                            != Some(UNCONFIRMED_REASON) =>
                {
                    router
                        .list_functions()
                        .into_iter()
                        .find(|route| route.function.to_string() == VERSIONED_FUNCTION)
                        .map(|route| route.version)
                }
                Some(Process::Compute(process)) if is_reachable => {
                    let function = VERSIONED_FUNCTION.parse().expect("the name is valid");
                    process
                        .node
                        .get_executor()
                        .and_then(|executor| executor.get_active_version(&function))
                        .map(String::from)
                }
                _ => None,
            },
        }
    }

    fn start_versioned_call(&mut self, request: Request) {
        let activations = &mut self.activations;
        let id = FIRST_VERSIONED_CALL_ID + activations.calls.len() as u64;
        activations
            .calls
            .push(activations.tracker.is_none().then_some(activations.count));
        let devices = self.list_hosts(Role::Device);
        let device = self.timeline.rng.random_range(devices);
        trace!(self, "call {id} from {}", self.peers[device].name);
        let request = request.with_deadline(Duration::from_secs(5)).into();
        self.push_input(device, Input::Call { id, request });
    }
}
