//! Stops with SIGTERM, which must use no attempt and lose no outcome.

use nearfield_replication::Event;

use crate::harness::{Call, Cluster};
use crate::node::compute_key;

pub fn start_drain(cluster: &mut Cluster, node: usize) {
    let process = cluster.nodes[node].process.as_mut().unwrap();
    process.agent.start_drain(cluster.now);
}

/// Starts request 1 on node 0, as a parent of a function that only other nodes run.
fn start_parent(cluster: &mut Cluster, runtime_seconds: u64) {
    cluster.start_execution(0, 1, runtime_seconds);
    cluster.get_engine(0).record_remote_callee(compute_key(1));
}

/// Stops `nodes` as SIGTERM does, and waits until they have exited.
pub fn stop_nodes(cluster: &mut Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|node| start_drain(cluster, *node));
    cluster.wait_until(120, |cluster| {
        (nodes.iter()).all(|node| cluster.nodes[*node].process.is_none())
    });
}

#[test]
fn lost_withdrawals_of_holders_that_have_left_use_no_attempt() {
    let mut cluster = Cluster::start(4);
    let (key, executor, replicas) = (
        compute_key(1),
        cluster.find_non_replica(1),
        cluster.get_replicas(1),
    );
    for _ in 0..3 {
        cluster.start_execution(executor, 1, 600);
        let granted = Event::Granted { key, attempt: 1 };
        assert_eq!(cluster.events[&(executor, 1)], [granted]);
        cluster.run_for_millis(100);
        replicas.iter().for_each(|node| cluster.kill_node(*node));
        let (now, process) = (cluster.now, cluster.nodes[executor].process.as_mut());
        process.unwrap().executions.clear();
        cluster.get_engine(executor).cancel_operation(now, key);
        cluster.history.record_cancellation(1);
        stop_nodes(&mut cluster, &[executor]);
        (0..4).for_each(|node| cluster.start_node(node));
        cluster.wait_until_replicated();
    }
    // The map has then forgotten how those incarnations ended.
    for _ in 0..10 {
        stop_nodes(&mut cluster, &[executor]);
        cluster.start_node(executor);
        cluster.wait_until_replicated();
    }
    assert!(!cluster.get_map().get_nodes()[executor].has_left(3));
    cluster.start_execution(executor, 1, 600);
    let granted = Event::Granted { key, attempt: 1 };
    assert_eq!(cluster.events[&(executor, 1)], [granted]);
}

#[test]
fn lost_withdrawal_of_a_holder_that_has_left_without_controllers_uses_no_attempt() {
    let mut cluster = Cluster::start(4);
    let (key, executor) = (compute_key(1), cluster.find_non_replica(1));
    for _ in 0..3 {
        cluster.start_execution(executor, 1, 600);
        let granted = Event::Granted { key, attempt: 1 };
        assert_eq!(cluster.events[&(executor, 1)], [granted]);
        cluster.run_for_millis(100);
        cluster.is_controller_down = true;
        for node in cluster.get_replicas(1) {
            cluster.kill_node(node);
        }
        let (now, process) = (cluster.now, cluster.nodes[executor].process.as_mut());
        process.unwrap().executions.clear();
        cluster.get_engine(executor).cancel_operation(now, key);
        cluster.history.record_cancellation(1);
        stop_nodes(&mut cluster, &[executor]);
        cluster.cut_power(executor, 0);
        cluster.is_controller_down = false;
        (0..4).for_each(|node| cluster.start_node(node));
        cluster.wait_until_replicated();
    }
    // An earlier exit says nothing about a crash.
    cluster.restart_node(executor);
    cluster.wait_until_replicated();
    cluster.start_execution(executor, 1, 600);
    cluster.restart_node(executor);
    cluster.wait_until_replicated();
    cluster.start_execution(executor, 1, 600);
    let granted = Event::Granted { key, attempt: 2 };
    assert_eq!(cluster.events[&(executor, 1)], [granted]);
}

#[test]
fn stop_of_every_node_saves_the_outcome_of_a_running_execution() {
    for (node_count, is_replica) in [(2, true), (3, true), (6, true), (6, false)] {
        let mut cluster = Cluster::start(node_count);
        let executor = match is_replica {
            true => cluster.get_replicas(1)[0],
            false => cluster.find_non_replica(1),
        };
        cluster.start_execution(executor, 1, 50);
        stop_nodes(&mut cluster, &Vec::from_iter(0..node_count));
        (0..node_count).for_each(|node| cluster.start_node(node));
        cluster.wait_until_replicated();
        cluster.expect_outcome(Call::Lookup, executor, 1);
        assert_eq!(cluster.history.count_executions(1), 1);
    }
}

#[test]
fn replica_of_a_shard_that_keeps_its_quorum_stops_during_an_execution() {
    let mut cluster = Cluster::start(3);
    cluster.start_execution(0, 1, 600);
    stop_nodes(&mut cluster, &[1]);
    assert!(cluster.get_engine(0).holds_claims());
}

#[test]
fn replica_with_a_full_disk_leaves_once_it_has_refused_an_outcome() {
    let mut cluster = Cluster::start(2);
    cluster.function.result_bytes = Some(200_000);
    cluster.start_execution(0, 1, 20);
    cluster.run_for_millis(100);
    let storage = cluster.get_engine(1).get_storage_mut();
    storage.set_full(true);
    storage.set_reserve_bytes(1000);
    stop_nodes(&mut cluster, &[1]);
    assert!(cluster.get_engine(0).holds_claims());
}

#[test]
fn replicas_below_the_free_space_floor_wait_for_an_outcome_that_fits() {
    let mut cluster = Cluster::start(3);
    cluster.start_execution(0, 1, 50);
    cluster.run_for_millis(100);
    (0..3).for_each(|node| cluster.get_engine(node).get_storage_mut().set_full(true));
    stop_nodes(&mut cluster, &[0, 1, 2]);
    assert!(matches!(
        cluster.events[&(0, 1)].last(),
        Some(Event::Saved { .. })
    ));
}

#[test]
fn replica_does_not_wait_for_an_outcome_that_exceeds_its_reserve() {
    for delay_ms in [0, 30_000] {
        let mut cluster = Cluster::start(2);
        cluster.function.result_bytes = Some(200_000);
        cluster.start_execution(0, 1, 20);
        cluster.run_for_millis(100);
        let storage = cluster.get_engine(1).get_storage_mut();
        storage.set_full(true);
        storage.set_reserve_bytes(1000);
        cluster.run_for_millis(delay_ms);
        stop_nodes(&mut cluster, &[0, 1]);
        assert!(!matches!(
            cluster.events[&(0, 1)].last(),
            Some(Event::Saved { .. })
        ));
    }
}

#[test]
fn replica_does_not_wait_for_a_parent_that_may_need_it() {
    let mut cluster = Cluster::start(2);
    start_parent(&mut cluster, 60);
    start_drain(&mut cluster, 1);
    cluster.run_for_millis(7000);
    assert!(cluster.nodes[1].process.is_none());
    cluster.run_for_millis(60_000);
    assert!(cluster.get_engine(0).has_unfinished_claims());
    cluster.start_node(1);
    assert!(matches!(cluster.finish_call(0, 1), Event::Saved { .. }));
    assert_eq!(cluster.history.count_executions(1), 1);
}

#[test]
fn one_of_two_replicas_waits_for_an_execution_that_calls_none_of_its_functions() {
    let mut cluster = Cluster::start(2);
    cluster.start_execution(0, 1, 50);
    stop_nodes(&mut cluster, &[1]);
    assert!(matches!(
        cluster.events[&(0, 1)].last(),
        Some(Event::Saved { .. })
    ));
}

#[test]
fn replica_waits_for_a_holder_that_starts_to_drain_after_it() {
    let mut cluster = Cluster::start(2);
    start_parent(&mut cluster, 50);
    start_drain(&mut cluster, 1);
    cluster.run_for_millis(3000);
    stop_nodes(&mut cluster, &[0]);
    assert!(matches!(
        cluster.events[&(0, 1)].last(),
        Some(Event::Saved { .. })
    ));
}

#[test]
fn nodes_that_stop_one_after_the_other_keep_the_outcome() {
    for (node_count, result_bytes, first_node) in
        [(2, 10, 0), (2, 10, 1), (2, 200_000, 1), (3, 10, 1)]
    {
        let mut cluster = Cluster::start(node_count);
        cluster.function.result_bytes = Some(result_bytes);
        start_parent(&mut cluster, 60);
        for node in (0..node_count).rev() {
            stop_nodes(&mut cluster, &[node]);
        }
        cluster.cut_power(0, 0);
        cluster.start_node(first_node);
        cluster.run_for_millis(60_000);
        (0..node_count).for_each(|node| cluster.start_node(node));
        cluster.wait_until_replicated();
        cluster.expect_outcome(Call::Claim, 1, 1);
        assert_eq!(cluster.history.count_executions(1), 1);
    }
}

#[test]
fn nodes_that_stop_after_a_restart_during_the_execution_keep_the_outcome() {
    let mut cluster = Cluster::start(2);
    start_parent(&mut cluster, 100);
    stop_nodes(&mut cluster, &[1]);
    cluster.start_node(1);
    cluster.wait_until_replicated();
    stop_nodes(&mut cluster, &[1]);
    stop_nodes(&mut cluster, &[0]);
    (0..2).for_each(|node| cluster.start_node(node));
    cluster.wait_until_replicated();
    cluster.expect_outcome(Call::Lookup, 1, 1);
}

#[test]
fn holder_whose_replica_has_left_stays_until_its_own_disk_has_the_outcome() {
    let mut cluster = Cluster::start(2);
    start_parent(&mut cluster, 20);
    stop_nodes(&mut cluster, &[1]);
    cluster.nodes[0].is_sync_stalled = true;
    start_drain(&mut cluster, 0);
    cluster.run_for_millis(30_000);
    assert!(cluster.get_engine(0).has_unfinished_claims());
    cluster.nodes[0].is_sync_stalled = false;
    stop_nodes(&mut cluster, &[0]);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the replica waits for the holder")]
    fn second_of_three_replicas_does_not_wait_for_a_parent_that_may_need_it() {
        let mut cluster = Cluster::start(3);
        start_parent(&mut cluster, 600);
        stop_nodes(&mut cluster, &[2]);
        start_drain(&mut cluster, 1);
        cluster.run_for_millis(60_000);
        assert!(
            cluster.nodes[1].process.is_none(),
            "the replica waits for the holder"
        );
    }
}
