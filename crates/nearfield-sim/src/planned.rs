//! Planned operations under steady load: joins, removals and a rolling restart of every node.
//!
//! Nothing fails in this suite, so every call must get its outcome, from the first execution.

use std::collections::BTreeSet;
use std::time::Duration;

use nearfield_membership::Operation;
use nearfield_wire::Role;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::host::{HostId, Input};
use crate::process::Process;
use crate::scenario::{Scenario, Topology, choose_value};
use crate::simulation::Simulation;
use crate::test_request::Call;
use crate::trace::trace;

const PLAN_RUNTIME: Duration = Duration::from_secs(90);
const OPERATION_TIMEOUT: Duration = Duration::from_secs(120);
/// An operator's script starts the next operation this soon after a node reports that it is ready.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Requests are frequent for this long after each step of an operation, and rare otherwise.
const PEAK_DURATION: Duration = Duration::from_millis(100);

pub fn generate_scenario(rng: &mut SmallRng) -> Scenario {
    let mut scenario = Scenario::new(Topology {
        zone_count: choose_value(rng, &[1, 2, 3, 3]),
        zone_routers_per_zone: 2,
        edge_count: rng.random_range(2..=4),
        compute_count: choose_value(rng, &[3, 3, 4, 6]),
        spare_count: rng.random_range(0..=1),
        controller_count: choose_value(rng, &[3, 3, 5]),
        device_count: 6,
    });
    scenario.network.max_latency_seconds = choose_value(rng, &[0.000_2, 0.002, 0.015]);
    scenario.max_sync_seconds = choose_value(rng, &[0.000_5, 0.005, 0.04]);
    scenario.control.copyset_width = choose_value(rng, &[2, 4, 10]);
    // One node has room for the whole load, so that load explains no busy reply.
    (scenario.compute.slots, scenario.compute.long_slots) = (64, 64);
    scenario.allows_failures = false;
    scenario
}

impl Simulation {
    pub fn run_planned_operations(&mut self) {
        self.start_cluster();
        self.wait_until("the cluster starts", Self::check_membership);
        self.run_for(Duration::from_secs(1));
        self.schedule_request(true, PLAN_RUNTIME);

        let mut nodes = Vec::from_iter(0..self.list_hosts(Role::Device).start);
        if self.timeline.rng.random() {
            nodes.shuffle(&mut self.timeline.rng);
        } else {
            nodes.sort_by_key(|&host| (self.peers[host].role, self.peers[host].zone.clone()));
        }
        let mut member_count = self.scenario.topology.compute_count;
        for host in nodes {
            if self.faults.spare_hosts.contains(&host) {
                self.start_node(host);
                member_count += usize::from(self.peers[host].role == Role::Compute);
            } else if self.peers[host].role == Role::Compute
                && member_count > 3
                && self.timeline.rng.random_ratio(1, 6)
            {
                self.remove_node_gracefully(host);
                member_count -= 1;
            } else {
                self.stop_node(host);
                self.start_node(host);
            }
        }
        self.wait_for_recovery();
        self.verify_final_state();

        let mut identities = BTreeSet::new();
        for execution in self.recorder.history.executions.iter().flatten() {
            assert!(
                identities.insert(execution.identity),
                "execution {} is a rerun",
                execution.execution_id
            );
        }
    }

    /// Sends SIGTERM and waits for the exit.
    fn stop_node(&mut self, host: HostId) {
        trace!(self, "operation stops {}", self.peers[host].name);
        self.hosts[host].outage_count += 1;
        match self.peers[host].role {
            Role::Controller => self.end_process(host, "stopped", true),
            _ => self.push_input(host, Input::Drain),
        }
        self.run_load_until("the node exits", |simulation| {
            simulation.hosts[host].process.is_none()
        });
        let max_downtime = choose_value(&mut self.timeline.rng, &[0.01, 0.01, 1.0]);
        let restart_time = self.timeline.now + self.timeline.draw_duration(0.0..=max_downtime);
        self.run_load_until("the downtime ends", |simulation| {
            simulation.timeline.now >= restart_time
        });
    }

    fn start_node(&mut self, host: HostId) {
        self.hosts[host].outage_count -= 1;
        self.start_process(host);
        self.run_load_until("the node is ready", |simulation| simulation.is_ready(host));
    }

    fn remove_node_gracefully(&mut self, host: HostId) {
        let node = self.peers[host].name.clone();
        trace!(self, "operation removes {node}");
        self.run_load_until("the removal commits", |simulation| {
            simulation.submit_operation(Operation::Remove {
                node: node.clone(),
                force: false,
            });
            let map = simulation.consensus.get_map();
            map.find_node(&node).is_some_and(|node| !node.is_active())
        });
        self.run_load_until("the removed node exits", |simulation| {
            simulation.hosts[host].process.is_none()
        });
    }

    /// Returns what the node's readiness endpoint answers.
    pub fn is_ready(&self, id: HostId) -> bool {
        let host = &self.hosts[id];
        let now = host.clock.to_local_time(self.timeline.now);
        match &host.process {
            Some(Process::Compute(process)) => process.node.find_not_ready_reason(now).is_none(),
            Some(Process::Router(router)) => router.find_not_ready_reason(now).is_none(),
            Some(Process::Controller(process)) => process.controller.get_map().is_some(),
            Some(Process::Device(_)) | None => false,
        }
    }

    fn run_load_until(&mut self, description: &str, condition: impl Fn(&mut Self) -> bool) {
        let start = self.timeline.now;
        while !condition(self) {
            let elapsed = self.timeline.now - start;
            assert!(
                elapsed < OPERATION_TIMEOUT,
                "timed out waiting until {description}"
            );
            let polls_per_request = if elapsed < PEAK_DURATION { 15 } else { 400 };
            if self.timeline.rng.random_ratio(1, polls_per_request) {
                let is_long = self.timeline.rng.random_ratio(1, 16);
                let max_runtime = if is_long { 5.0 } else { 0.03 };
                let runtime = self.timeline.draw_duration(0.001..=max_runtime);
                self.schedule_request(is_long, runtime);
            }
            self.run_for(POLL_INTERVAL);
        }
    }

    /// Calls a new identity now, and sometimes again during or just after its run.
    fn schedule_request(&mut self, is_long: bool, runtime: Duration) {
        let call = Call::new(self.add_timed_request(is_long, runtime));
        self.schedule_call(call, Duration::ZERO);
        if self.timeline.rng.random_ratio(1, 3) {
            let delay = self.timeline.rng.random_range(Duration::ZERO..=2 * runtime);
            self.schedule_call(call, delay);
        }
    }
}
