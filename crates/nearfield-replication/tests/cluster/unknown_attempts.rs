//! Attempts that only two replicas have granted, when both are lost. `History` rejects a third run.

use std::time::Duration;

use nearfield_replication::FailureReason;

use crate::harness::{Call, Cluster};
use crate::node::compute_key;
use crate::scenario::Scenario;
use crate::worker_failures::crash_worker;

/// Starts request 0 as a short function, which runs until the test crashes its node.
fn start_short_execution(cluster: &mut Cluster, node: usize) {
    let runtime = std::mem::replace(&mut cluster.function.runtime, Duration::from_millis(999));
    let execution_count = cluster.history.count_executions(0);
    cluster.start_call(Call::Claim, node, 0);
    cluster.wait_until(1, |cluster| {
        cluster.history.count_executions(0) > execution_count
    });
    cluster.function.runtime = runtime;
}

fn start_long_execution(cluster: &mut Cluster, node: usize) {
    cluster.start_execution(node, 0, 90);
}

impl Scenario {
    /// Returns a reachable node that is not a replica of request 0.
    fn find_executor(&self) -> usize {
        let (nodes, replicas) = (&self.cluster.nodes, self.cluster.get_replicas(0));
        (0..nodes.len())
            .filter(|node| nodes[*node].process.is_some() && !nodes[*node].is_isolated)
            .find(|node| !replicas.contains(node))
            .unwrap()
    }

    fn crash_execution(&mut self, start_execution: fn(&mut Cluster, usize)) {
        let executor = self.find_executor();
        start_execution(&mut self.cluster, executor);
        self.cluster.restart_node(executor);
        self.cluster.run_for_millis(3000);
    }

    /// Crashes an execution whose claim never reaches the survivor, which stays in contact with the
    /// other replicas.
    fn crash_execution_without_survivor(&mut self, start_execution: fn(&mut Cluster, usize)) {
        let link = (self.find_executor(), self.survivor);
        self.cluster.network.blocked_links.insert(link);
        self.crash_execution(start_execution);
        self.cluster.network.blocked_links.clear();
        self.cluster.run_for_millis(2000);
    }

    fn continue_from_survivor(&mut self) {
        self.kill_lost_nodes();
        self.wait_for_recovery(40);
        self.cluster.wait_until_replicated();
    }

    fn return_all_disks(&mut self) {
        (0..self.cluster.nodes.len()).for_each(|node| self.cluster.start_node(node));
        self.cluster.run_for_millis(2000);
    }

    #[track_caller]
    fn expect_failure(&mut self, reason: FailureReason) {
        self.cluster.expect_failure(self.survivor, 0, reason);
    }
}

#[test]
fn short_attempt_on_lost_disks_counts_once_they_return() {
    let mut scenario = Scenario::start();
    scenario.crash_execution_without_survivor(start_short_execution);
    scenario.continue_from_survivor();
    scenario.crash_execution(start_short_execution);
    scenario.expect_failure(FailureReason::InDoubt);
    scenario.return_all_disks();
    scenario.expect_failure(FailureReason::Exhausted);
}

#[test]
fn short_function_reruns_once_the_lost_disks_show_no_attempt() {
    let mut scenario = Scenario::start();
    scenario.continue_from_survivor();
    scenario.crash_execution(start_short_execution);
    scenario.expect_failure(FailureReason::InDoubt);
    scenario.return_all_disks();
    scenario
        .cluster
        .expect_outcome(Call::Claim, scenario.survivor, 0);
}

/// Crashes a worker while disks are missing, after `start_scenario`, and returns those disks.
fn crash_worker_without_disks(start_scenario: fn(&mut Scenario)) -> Scenario {
    let mut scenario = Scenario::assign_roles(Cluster::start(12));
    scenario.cluster.raise_protocol_version();
    start_scenario(&mut scenario);
    scenario.continue_from_survivor();
    let executor = scenario.find_executor();
    start_short_execution(&mut scenario.cluster, executor);
    crash_worker(&mut scenario.cluster, executor);
    scenario.expect_failure(FailureReason::InDoubt);
    scenario.return_all_disks();
    scenario
}

#[test]
fn worker_crash_reruns_once_the_lost_disks_show_no_attempt() {
    let mut scenario = crash_worker_without_disks(|_| {});
    (scenario.cluster).expect_outcome(Call::Claim, scenario.survivor, 0);
}

#[test]
fn worker_crash_counts_together_with_a_node_crash_on_the_lost_disks() {
    crash_worker_without_disks(|scenario| {
        scenario.crash_execution_without_survivor(start_short_execution)
    })
    .expect_failure(FailureReason::Exhausted);
}

#[test]
fn worker_crash_counts_together_with_a_worker_crash_on_the_lost_disks() {
    crash_worker_without_disks(|scenario| {
        let (cluster, lost_nodes) = (&mut scenario.cluster, scenario.lost_nodes);
        // An observer's restart would keep the survivor from excluding a gap.
        let excluded_nodes = [
            cluster.list_observers(scenario.survivor),
            cluster.get_replicas(0),
        ]
        .concat();
        let executor = (0..12).find(|node| !excluded_nodes.contains(node)).unwrap();
        let other_nodes = (0..12).filter(|node| !lost_nodes.contains(node));
        (cluster.network.blocked_links).extend(other_nodes.map(|node| (executor, node)));
        start_short_execution(cluster, executor);
        // An acknowledged store would make the executor report the survivor's gap.
        (cluster.network.blocked_links).extend(lost_nodes.map(|node| (node, executor)));
        let (now, key) = (cluster.now, compute_key(0));
        cluster.history.record_worker_crash(0);
        cluster.get_engine(executor).report_crash(now, key, None);
        cluster.wait_until(1, |cluster| {
            lost_nodes
                .iter()
                .all(|node| cluster.get_engine(*node).get_storage().has_outcome(key))
        });
        cluster.run_for_millis(5);
        cluster.restart_node(executor);
        cluster.network.blocked_links.clear();
        cluster.wait_until_replicated();
        assert!(
            !cluster
                .get_engine(scenario.survivor)
                .get_storage()
                .has_outcome(key)
        );
    })
    .expect_failure(FailureReason::Exhausted);
}

#[test]
fn long_function_reruns_while_disks_are_missing() {
    let mut scenario = Scenario::start();
    scenario.continue_from_survivor();
    scenario.crash_execution(start_long_execution);
    scenario.cluster.start_execution(scenario.survivor, 0, 1);
    assert_eq!(scenario.cluster.history.count_executions(0), 2);
}

#[test]
fn bypassed_replica_copies_long_attempts_and_reruns() {
    for attempts in [
        &[start_long_execution as fn(&mut Cluster, usize)][..],
        &[start_short_execution, start_short_execution],
    ] {
        let mut scenario = Scenario::start();
        for start_execution in attempts {
            scenario.crash_execution_without_survivor(*start_execution);
        }
        scenario.continue_from_survivor();
        scenario.expect_failure(FailureReason::InDoubt);
    }
}

#[test]
fn two_recoveries_cannot_each_miss_an_attempt() {
    let mut cluster = Cluster::start(12);
    for _ in 0..2 {
        let mut scenario = Scenario::assign_roles(cluster);
        scenario.crash_execution_without_survivor(start_short_execution);
        scenario.continue_from_survivor();
        cluster = scenario.cluster;
    }
    Scenario::assign_roles(cluster).expect_failure(FailureReason::InDoubt);
}

#[test]
fn two_replicas_cut_off_together_start_no_long_function() {
    let mut scenario = Scenario::start();
    scenario.isolate_lost_nodes_together();
    scenario.cluster.function.runtime = Duration::from_secs(90);
    scenario
        .cluster
        .expect_failure(scenario.lost_nodes[0], 0, FailureReason::Unavailable);
    assert_eq!(scenario.cluster.history.count_executions(0), 0);
}

#[test]
fn short_attempt_of_two_replicas_cut_off_together_is_counted() {
    let mut scenario = Scenario::start();
    scenario.isolate_lost_nodes_together();
    start_short_execution(&mut scenario.cluster, scenario.lost_nodes[0]);
    scenario.cluster.restart_node(scenario.lost_nodes[0]);
    scenario.wait_for_recovery(60);
    scenario.crash_execution(start_short_execution);
    scenario.expect_failure(FailureReason::InDoubt);

    for node in scenario.lost_nodes {
        scenario.cluster.set_isolated(node, false);
    }
    scenario.cluster.run_for_millis(5000);
    scenario.expect_failure(FailureReason::Exhausted);
}
