//! SIGTERM to the controllers and to every compute node, in any order, during a long execution.

use nearfield_replication::Event;
use nearfield_wire::limits::PROTOCOL_VERSION;

use crate::graceful_stops::{start_drain, stop_nodes};
use crate::harness::{Call, Cluster};

fn start_cluster(node_count: usize) -> Cluster {
    let mut cluster = Cluster::start(node_count);
    for node in 0..node_count {
        (cluster.controller).record_protocol_version(&node.to_string(), PROTOCOL_VERSION);
    }
    cluster.wait_until(2, |cluster| {
        cluster.get_map().get_protocol_version() == PROTOCOL_VERSION
    });
    cluster.run_for_millis(100);
    cluster
}

/// Calls `stop_cluster` with the other nodes during an execution, and then stops the executor.
fn check_stop(runtime_seconds: u64, stop_cluster: impl Fn(&mut Cluster, usize, &[usize])) {
    for (node_count, is_replica) in [(2, true), (3, true), (6, true), (6, false)] {
        println!("node_count: {node_count}, is_replica: {is_replica}");
        let mut cluster = start_cluster(node_count);
        let executor = match is_replica {
            true => cluster.get_replicas(1)[0],
            false => cluster.find_non_replica(1),
        };
        // The replicas stop first.
        let mut others = Vec::from_iter((0..node_count).filter(|node| *node != executor));
        others.sort_by_key(|node| !cluster.get_replicas(1).contains(node));
        cluster.start_execution(executor, 1, runtime_seconds);
        cluster.run_for_millis(1500);
        stop_cluster(&mut cluster, executor, &others);
        cluster.wait_until(120, |cluster| {
            cluster.nodes.iter().all(|node| node.process.is_none())
        });
        let events = &cluster.events[&(executor, 1)];
        assert!(
            matches!(events.last(), Some(Event::Saved { .. })),
            "{events:?}"
        );

        cluster.is_controller_down = false;
        (0..node_count).for_each(|node| cluster.start_node(node));
        cluster.wait_until_replicated();
        cluster.expect_outcome(Call::Lookup, executor, 1);
        assert_eq!(cluster.history.count_executions(1), 1);
    }
}

fn drain_all_nodes(cluster: &mut Cluster) {
    (0..cluster.nodes.len()).for_each(|node| start_drain(cluster, node));
}

#[test]
fn execution_outlasts_a_stop_of_the_controllers_and_then_of_all_nodes() {
    for delay_ms in [0, 8000] {
        check_stop(90, |cluster, _, _| {
            cluster.is_controller_down = true;
            cluster.run_for_millis(delay_ms);
            drain_all_nodes(cluster);
        });
    }
}

#[test]
fn execution_outlasts_a_stop_of_all_nodes_and_then_of_the_controllers() {
    for delay_ms in [1, 2, 3, 4, 5, 6, 8, 12, 20, 600, 1500, 3000] {
        println!("delay_ms: {delay_ms}");
        check_stop(30, |cluster, _, _| {
            drain_all_nodes(cluster);
            cluster.run_for_millis(delay_ms);
            cluster.is_controller_down = true;
        });
    }
}

#[test]
fn execution_outlasts_a_stop_of_one_node_after_the_other() {
    for controller_index in 0..=5 {
        println!("controller_index: {controller_index}");
        check_stop(60, |cluster, executor, others| {
            for (index, node) in others.iter().chain([&executor]).enumerate() {
                cluster.is_controller_down |= index == controller_index;
                start_drain(cluster, *node);
                cluster.run_for_millis(7000);
            }
        });
    }
}

#[test]
fn node_claims_nothing_once_its_lease_depends_on_draining_witnesses() {
    let mut cluster = start_cluster(6);
    let executor = cluster.find_non_replica(1);
    cluster.is_controller_down = true;
    let may_claim = |cluster: &Cluster| {
        let process = cluster.nodes[executor].process.as_ref().unwrap();
        process.agent.may_claim(cluster.now)
    };
    let others = Vec::from_iter((0..6).filter(|node| *node != executor));
    stop_nodes(&mut cluster, &others[..2]);
    assert!(may_claim(&cluster));
    stop_nodes(&mut cluster, &others[2..3]);
    assert!(!may_claim(&cluster));

    cluster.is_controller_down = false;
    cluster.wait_until(5, |cluster| may_claim(cluster));
}

#[test]
fn replicas_that_stop_without_controllers_grant_no_claim_that_they_would_abandon() {
    let mut cluster = start_cluster(9);
    let (replicas, executor) = (cluster.get_replicas(1), cluster.find_non_replica(1));
    let later_request = (2..)
        .find(|request| cluster.get_replicas(*request) == replicas)
        .unwrap();
    cluster.start_execution(executor, 1, 30);
    cluster.is_controller_down = true;
    (replicas[..2].iter()).for_each(|node| start_drain(&mut cluster, *node));
    cluster.run_for_millis(10_000);
    cluster.start_call(Call::Claim, executor, later_request);
    stop_nodes(&mut cluster, &replicas[..2]);
    let counts = [1, later_request].map(|request| cluster.history.count_executions(request));
    assert_eq!(counts, [1, 0]);
}

#[test]
fn draining_replica_grants_claims_again_once_the_controllers_return() {
    let mut cluster = start_cluster(3);
    cluster.start_execution(0, 1, 60);
    cluster.run_for_millis(1500);
    start_drain(&mut cluster, 0);
    cluster.is_controller_down = true;
    cluster.run_for_millis(8000);
    cluster.is_controller_down = false;
    cluster.run_for_millis(3000);
    cluster.kill_node(1);
    cluster.start_call(Call::Claim, 2, 2);
    cluster.run_for_millis(3000);
    assert_eq!(cluster.history.count_executions(2), 1);
}
