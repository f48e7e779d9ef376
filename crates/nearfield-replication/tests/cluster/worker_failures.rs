//! Executions that end without an outcome while their node stays alive.

use std::time::Duration;

use nearfield_replication::{Event, FailureReason, Notice, ResetResult};

use crate::harness::{Call, Cluster};
use crate::node::compute_key;
use crate::scenario::Scenario;

pub fn crash_worker(cluster: &mut Cluster, node: usize) {
    let (now, key) = (cluster.now, compute_key(0));
    cluster.nodes[node]
        .process
        .as_mut()
        .unwrap()
        .executions
        .clear();
    cluster.history.record_worker_crash(0);
    cluster.get_engine(node).report_crash(now, key, None);
    assert_eq!(cluster.finish_call(node, 0), Event::NotFound { key });
}

fn release_claim(cluster: &mut Cluster, node: usize, notice: Notice) {
    let now = cluster.now;
    let process = cluster.nodes[node].process.as_mut().unwrap();
    process.executions.clear();
    process.requests.clear();
    cluster.history.allow_rerun(0);
    cluster
        .get_engine(node)
        .release_claim(now, compute_key(0), notice);
}

#[test]
fn two_worker_crashes_exhaust_an_identity_until_it_is_reset() {
    let key = compute_key(0);
    for executors in [[0, 0], [0, 1]] {
        let mut cluster = Cluster::start(3);
        for (attempt, executor) in (1..).zip(executors) {
            cluster.start_execution(executor, 0, 60);
            assert_eq!(
                cluster.events[&(executor, 0)],
                [Event::Granted { key, attempt }]
            );
            crash_worker(&mut cluster, executor);
            (0..3).for_each(|node| cluster.cut_power(node, 0));
            (0..3).for_each(|node| cluster.start_node(node));
            cluster.wait_until_replicated();
        }
        let reason = FailureReason::Exhausted;
        cluster.expect_failure(2, 0, reason);
        assert_eq!(
            cluster.run_call(Call::Lookup, 1, 0),
            Event::Failed { key, reason }
        );

        let result = ResetResult::Cleared;
        assert_eq!(
            cluster.run_call(Call::Reset, 1, 0),
            Event::Reset { key, result }
        );
        cluster.history.allow_rerun(0);
        cluster.expect_outcome(Call::Claim, 2, 0);
    }
}

#[test]
pub fn reset_whose_acknowledgements_are_lost_clears_only_once() {
    let mut cluster = Cluster::start(4);
    let (executor, operator_node) = (cluster.get_replicas(0)[0], cluster.find_non_replica(0));
    for _ in 0..2 {
        cluster.start_execution(executor, 0, 60);
        crash_worker(&mut cluster, executor);
    }
    cluster.start_call(Call::Reset, operator_node, 0);
    cluster.wait_until(1, |cluster| {
        cluster
            .get_engine(executor)
            .inspect_key(compute_key(0))
            .unwrap()
            .outcome
            .unwrap()
            .attempt
            == 0
    });
    cluster
        .network
        .blocked_links
        .extend((0..4).map(|node| (node, operator_node)));
    cluster.history.allow_rerun(0);
    cluster.start_execution(executor, 0, 60);
    crash_worker(&mut cluster, executor);
    cluster.network.close_connections(operator_node);
    cluster.network.blocked_links.clear();
    let (key, result) = (compute_key(0), ResetResult::Cleared);
    assert_eq!(
        cluster.finish_call(operator_node, 0),
        Event::Reset { key, result }
    );
    cluster.start_execution(executor, 0, 60);
    assert_eq!(
        cluster.events[&(executor, 0)],
        [Event::Granted { key, attempt: 2 }]
    );
}

#[test]
fn worker_crash_on_a_node_with_an_old_map_uses_one_attempt() {
    let mut cluster = Cluster::start(4);
    let executor = cluster.find_non_replica(0);
    // This cuts the node off from the controller only.
    cluster.nodes[executor].is_isolated = true;
    let number = cluster.get_copyset(0).current.number;
    cluster.restart_node(cluster.get_replicas(0)[0]);
    cluster.wait_until(2, |cluster| cluster.get_copyset(0).current.number > number);
    cluster.function.runtime = Duration::from_millis(900);
    cluster.start_call(Call::Claim, executor, 0);
    cluster.wait_until(1, |cluster| cluster.history.count_executions(0) == 1);
    crash_worker(&mut cluster, executor);
    cluster.expect_outcome(Call::Claim, cluster.get_replicas(0)[1], 0);
}

#[test]
fn crashes_of_a_worker_and_of_a_node_count_together() {
    let mut cluster = Cluster::start(3);
    cluster.start_execution(0, 0, 60);
    crash_worker(&mut cluster, 0);
    cluster.start_execution(0, 0, 60);
    cluster.restart_node(0);
    cluster.wait_until_replicated();
    cluster.expect_failure(1, 0, FailureReason::Exhausted);
}

#[test]
fn worker_crash_that_may_follow_an_unknown_attempt_is_the_last() {
    let mut scenario = Scenario::start();
    scenario.kill_lost_nodes();
    scenario.wait_for_recovery(40);
    let (cluster, executor) = (&mut scenario.cluster, scenario.survivor);

    cluster.function.runtime = Duration::from_millis(999);
    cluster.start_call(Call::Claim, executor, scenario.requests[1]);
    let request = scenario.requests[1];
    cluster.wait_until(1, |cluster| cluster.history.count_executions(request) == 1);
    let now = cluster.now;
    cluster
        .get_engine(executor)
        .report_crash(now, compute_key(request), None);
    cluster.finish_call(executor, request);
    cluster.expect_failure(executor, request, FailureReason::Exhausted);
}

#[test]
fn transient_error_answers_every_node_for_its_duration_and_uses_no_attempt() {
    let mut cluster = Cluster::start(6);
    for _ in 0..3 {
        cluster.start_execution(0, 0, 60);
        assert!(matches!(
            cluster.events[&(0, 0)][..],
            [Event::Granted { attempt: 1, .. }]
        ));
        cluster.start_call(Call::Claim, 1, 0);
        cluster.run_for_millis(20);
        let notice = Notice::TransientError {
            message: "no database".into(),
            retry_after: Duration::from_secs(2),
        };
        release_claim(&mut cluster, 0, notice.clone());
        assert_eq!(
            cluster.finish_call(1, 0),
            Event::Released {
                key: compute_key(0),
                notice
            }
        );
        cluster.run_for_millis(1500);
        for node in 0..6 {
            let event = cluster.run_call(Call::Claim, node, 0);
            let Event::Released {
                notice: Notice::TransientError { retry_after, .. },
                ..
            } = event
            else {
                panic!("the claim on node {node} ended with {event:?}");
            };
            assert!(
                (400..=500).contains(&retry_after.as_millis()),
                "{retry_after:?}"
            );
        }
        cluster.run_for_millis(500);
    }
}

#[test]
pub fn saved_result_ends_a_transient_error_that_one_replica_still_repeats() {
    let mut cluster = Cluster::start(4);
    let (executor, replicas) = (cluster.find_non_replica(0), cluster.get_replicas(0));
    cluster.start_execution(executor, 0, 60);
    let late_link = (executor, replicas[0]);
    cluster.network.blocked_links.insert(late_link);
    let notice = Notice::TransientError {
        message: "no database".into(),
        retry_after: Duration::from_secs(1),
    };
    release_claim(&mut cluster, executor, notice);
    cluster.run_for_millis(1100);
    let outcome = cluster.expect_outcome(Call::Claim, executor, 0);
    cluster.network.blocked_links.clear();
    cluster.run_for_millis(100);
    // Only the replica that has received the notice late answers.
    let links = replicas[1..].iter().map(|node| (*node, executor));
    cluster.network.blocked_links.extend(links);
    assert_eq!(cluster.expect_outcome(Call::Lookup, executor, 0), outcome);
}

#[test]
fn replica_that_missed_a_withdrawal_releases_the_grant_when_it_reconnects() {
    let mut cluster = Cluster::start(3);
    cluster.start_execution(0, 1, 60);
    cluster.run_for_millis(200);
    cluster.set_isolated(2, true);
    let now = cluster.now;
    cluster.get_engine(0).cancel_operation(now, compute_key(1));
    cluster.run_for_millis(10);
    cluster.network.close_connections(2);
    assert_eq!(cluster.get_engine(2).get_statistics().live_grants, 1);
    cluster.set_isolated(2, false);
    cluster.wait_until(1, |cluster| {
        cluster.get_engine(2).get_statistics().live_grants == 0
    });
}
