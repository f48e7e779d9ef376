//! The loss of one, two or all three replicas of a shard.

use nearfield_membership::Operation;
use nearfield_replication::{Event, FailureReason, MemoryStorage};

use crate::harness::{Call, Cluster};
use crate::node::compute_key;
use crate::scenario::Scenario;

#[test]
fn a_survivor_serves_before_the_new_member_has_copied_its_outcomes() {
    let mut scenario = Scenario::start();
    let cluster = &mut scenario.cluster;
    let replicas = cluster.get_replicas(0);
    let requests = (0..).filter(|request| cluster.get_replicas(*request) == replicas);
    let requests = Vec::from_iter(requests.take(20_000));
    for batch in requests.chunks(500) {
        for request in batch {
            cluster.start_call(Call::Claim, scenario.survivor, *request);
        }
        cluster.wait_until_idle();
    }
    cluster.run_for_millis(2000);
    (cluster.nodes.iter_mut()).for_each(|node| node.are_copies_paused = true);
    scenario.kill_lost_nodes();
    scenario.wait_for_recovery(14);

    let cluster = &mut scenario.cluster;
    let shards = cluster
        .get_map()
        .get_shard_copyset(compute_key(0).get_shard())
        .shards
        .clone();
    let requests = requests
        .into_iter()
        .filter(|request| shards.contains(&compute_key(*request).get_shard()));
    // The copy proceeds in key order.
    let last_request = requests
        .max_by_key(|request| compute_key(*request))
        .unwrap();
    let count_copies = |cluster: &mut Cluster| {
        let replicas = cluster.get_replicas(last_request).into_iter();
        replicas
            .filter(|node| {
                cluster.nodes[*node]
                    .get_engine()
                    .is_some_and(|engine| engine.has_local_outcome(compute_key(last_request)))
            })
            .count()
    };
    assert_eq!(count_copies(cluster), 1);
    cluster.expect_outcome(Call::Claim, scenario.non_replica, last_request);
    assert_eq!(cluster.history.count_executions(last_request), 1);
    assert!(count_copies(cluster) >= 2);
    (cluster.nodes.iter_mut()).for_each(|node| node.are_copies_paused = false);
    cluster.wait_until(5, |cluster| count_copies(cluster) == 3);
}

#[test]
fn shards_of_a_dead_node_move_to_the_others() {
    let mut cluster = Cluster::start(4);
    cluster.expect_outcomes(Call::Claim, 1, 0..500);
    cluster.kill_node(0);
    cluster.expect_outcomes(Call::Claim, 1, 0..1000);
    cluster.wait_until_replicated();
    for node in 1..4 {
        assert_eq!(
            cluster.get_engine(node).get_storage().count_outcomes(),
            1000
        );
    }
}

#[test]
fn shard_continues_from_its_survivor() {
    let mut scenario = Scenario::start();
    let (survivor, [_, saved_request, new_request]) = (scenario.survivor, scenario.requests);
    scenario
        .cluster
        .expect_outcome(Call::Claim, survivor, saved_request);
    scenario.kill_lost_nodes();
    scenario
        .cluster
        .expect_failure(survivor, new_request, FailureReason::Unavailable);

    scenario.wait_for_recovery(40);
    scenario
        .cluster
        .expect_outcome(Call::Lookup, survivor, saved_request);
    scenario
        .cluster
        .expect_outcome(Call::Claim, survivor, new_request);
}

#[test]
fn claim_frees_its_slot_while_two_replicas_are_silent() {
    let mut cluster = Cluster::start(3);
    (1..3).for_each(|node| cluster.nodes[node].is_paused = true);
    cluster.start_call(Call::Claim, 0, 1);
    cluster.wait_until(1, |cluster| !cluster.get_engine(0).holds_claims());
    cluster.start_call(Call::Claim, 0, 2);
    assert!(!cluster.get_engine(0).holds_claims());

    cluster.run_for_millis(2000);
    let start = cluster.now;
    cluster.expect_failure(0, 3, FailureReason::Unavailable);
    assert!((cluster.now - start).as_millis() < 100);
}

#[test]
fn identity_in_doubt_waits_for_a_lost_disk() {
    let mut scenario = Scenario::start();
    scenario.lose_both_copies();
    scenario
        .cluster
        .expect_outcome(Call::Claim, scenario.survivor, scenario.requests[1]);
    scenario.cluster.start_node(scenario.lost_nodes[1]);
    scenario.wait_for_recovery(5);
    scenario
        .cluster
        .expect_outcome(Call::Claim, scenario.survivor, 0);
    assert_eq!(scenario.cluster.history.count_executions(0), 1);
}

#[test]
fn identity_in_doubt_runs_again_after_a_forced_removal() {
    let mut scenario = Scenario::start();
    scenario.lose_both_copies();
    for node in scenario.lost_nodes {
        scenario
            .cluster
            .submit_operation(Operation::Remove {
                node: node.to_string(),
                force: true,
            })
            .unwrap();
    }
    scenario.cluster.run_for_millis(2000);
    scenario.cluster.history.allow_rerun(0);
    scenario
        .cluster
        .expect_outcome(Call::Claim, scenario.survivor, 0);
}

#[test]
pub fn live_executor_reasserts_a_claim_that_the_survivor_missed() {
    let mut scenario = Scenario::start();
    let (survivor, executor) = (scenario.survivor, scenario.non_replica);
    scenario.cluster.set_isolated(survivor, true);
    scenario.cluster.start_execution(executor, 0, 45);
    scenario.cluster.network.close_connections(survivor);
    scenario.cluster.set_isolated(survivor, false);
    for node in scenario.lost_nodes {
        scenario.cluster.replace_disk(node, MemoryStorage::new());
    }
    scenario.cluster.run_for_millis(100);
    for node in scenario.lost_nodes.map(|node| node.to_string()) {
        let operation = Operation::AcceptDisk { node };
        scenario.cluster.submit_operation(operation).unwrap();
    }
    scenario.wait_for_recovery(5);
    scenario.cluster.expect_outcome(Call::Claim, survivor, 0);
    assert_eq!(scenario.cluster.history.count_executions(0), 1);
}

#[test]
fn survivor_that_was_out_of_contact_waits_for_the_lost_disks() {
    for is_pause in [false, true] {
        let mut scenario = Scenario::start();
        let survivor = scenario.survivor;
        scenario.cluster.nodes[survivor].is_paused = is_pause;
        scenario.cluster.set_isolated(survivor, !is_pause);

        scenario
            .cluster
            .expect_outcome(Call::Claim, scenario.lost_nodes[0], 0);
        scenario.kill_lost_nodes();
        scenario.cluster.nodes[survivor].is_paused = false;
        scenario.cluster.set_isolated(survivor, false);
        scenario.expect_wait_for_lost_nodes(5);
    }
}

#[test]
fn new_member_that_has_not_polled_since_its_merge_is_no_survivor() {
    let mut scenario = Scenario::start();
    let (survivor, executor) = (scenario.survivor, scenario.lost_nodes[0]);
    let cluster = &mut scenario.cluster;
    // The new member takes its snapshots, and the others save an outcome before its merge is synced.
    cluster.nodes[survivor].is_sync_stalled = true;
    cluster.restart_node(survivor);
    cluster.wait_until(5, |cluster| cluster.get_copyset(0).is_sealed());
    cluster.run_for_millis(50);
    for node in scenario.lost_nodes {
        cluster.network.blocked_links.insert((survivor, node));
    }
    cluster.expect_outcome(Call::Claim, executor, 0);
    cluster.nodes[survivor].is_sync_stalled = false;
    scenario.kill_lost_nodes();
    scenario.cluster.network.blocked_links.clear();
    scenario.wait_for_recovery(1);

    scenario.expect_wait_for_lost_nodes(60);
}

#[test]
fn nodes_that_join_after_a_gap_cannot_deny_it() {
    let mut cluster = Cluster::start(3);
    cluster.run_for_millis(20);
    let links = (0..9).flat_map(|node| [(2, node), (node, 2)]);
    cluster.network.blocked_links.extend(links);
    cluster.expect_outcomes(Call::Claim, 0, 0..30);
    (3..9).for_each(|node| cluster.start_node(node));
    cluster.run_for_millis(5000);
    (0..2).for_each(|node| cluster.kill_node(node));
    cluster.network.blocked_links.clear();
    cluster.run_for_millis(45_000);
    for request in 0..30 {
        cluster.run_call(Call::Claim, 2, request);
    }

    (0..2).for_each(|node| cluster.start_node(node));
    cluster.wait_until_replicated();
    cluster.expect_outcomes(Call::Claim, 2, 0..30);
    assert!((0..30).all(|request| cluster.history.count_executions(request) == 1));
}

#[test]
fn former_replica_reports_no_local_outcome() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..30);
    (3..6).for_each(|node| cluster.start_node(node));
    cluster.run_for_millis(5000);
    cluster.wait_until_replicated();
    let engine = cluster.get_engine(0);
    let keys = (0..30).map(compute_key);
    let moved_keys = Vec::from_iter(
        keys.filter(|&key| !engine.is_replica(key) && engine.has_stored_outcome(key)),
    );
    assert!(!moved_keys.is_empty());
    assert!(moved_keys.iter().all(|&key| !engine.has_local_outcome(key)));
}

#[test]
fn survivor_qualifies_soon_after_it_was_bypassed() {
    let mut scenario = Scenario::start();
    let survivor = scenario.survivor;
    scenario.cluster.nodes[survivor].is_paused = true;
    scenario
        .cluster
        .expect_outcome(Call::Claim, scenario.lost_nodes[0], 0);
    scenario.cluster.network.close_connections(survivor);
    scenario.cluster.nodes[survivor].is_paused = false;
    scenario.cluster.run_for_millis(60);
    scenario.kill_lost_nodes();
    scenario.wait_for_recovery(40);
    scenario.cluster.expect_outcome(Call::Lookup, survivor, 0);
}

#[test]
fn two_replicas_cut_off_together_report_nothing_that_the_survivor_lacks() {
    let mut scenario = Scenario::start();
    let [first, second] = scenario.lost_nodes;
    scenario.isolate_lost_nodes_together();
    scenario.cluster.start_execution(first, 0, 0);
    scenario.cluster.run_for_millis(500);
    scenario
        .cluster
        .expect_failure(second, 0, FailureReason::Unavailable);

    scenario.wait_for_recovery(60);
    scenario
        .cluster
        .expect_outcome(Call::Claim, scenario.survivor, 0);
}

#[test]
fn shards_with_a_quorum_serve_at_once_when_a_zone_or_two_nodes_are_silent() {
    for (node_count, silent_nodes) in [(6, &[1, 4][..]), (6, &[1, 2]), (12, &[1, 4, 7, 10])] {
        let mut cluster = Cluster::start(node_count);
        silent_nodes
            .iter()
            .for_each(|node| cluster.nodes[*node].is_paused = true);
        cluster.is_controller_down = true;
        for request in 0..50 {
            if cluster
                .get_replicas(request)
                .iter()
                .filter(|node| silent_nodes.contains(node))
                .count()
                < 2
            {
                let start = cluster.now;
                cluster.expect_outcome(Call::Claim, 0, request);
                assert!((cluster.now - start).as_millis() < 150);
            }
        }
    }
}

#[test]
fn power_loss_on_every_node_loses_no_reported_outcome() {
    for node_count in [2, 3, 6] {
        let mut cluster = Cluster::start(node_count);
        cluster.delay_probability = 0.5;
        for request in 0..500 {
            cluster.start_call(Call::Claim, request as usize % node_count, request);
            cluster.run_for_millis(1);
        }
        (0..node_count).for_each(|node| cluster.cut_power(node, 0));
        assert!((400..500).contains(&cluster.history.outcomes.len()));

        (0..node_count).for_each(|node| cluster.start_node(node));
        assert_eq!(cluster.wait_until_replicated().as_secs(), 0);
        cluster.expect_outcomes(Call::Claim, 0, 0..500);
    }
}

/// Returns a scenario in which a reader has reported request 0 from the lost nodes, whose live
/// executor has heard no acknowledgement and cannot reach the survivor with its store.
fn start_with_unacknowledged_store() -> Scenario {
    let mut scenario = Scenario::assign_roles(Cluster::start(12));
    let replicas = scenario.cluster.get_replicas(0);
    let reader = scenario.non_replica;
    scenario.non_replica = (0..12).rfind(|node| !replicas.contains(node)).unwrap();
    let (cluster, executor) = (&mut scenario.cluster, scenario.non_replica);
    cluster.start_execution(executor, 0, 1);
    cluster.run_for_millis(900);
    let blocked_links = &mut cluster.network.blocked_links;
    blocked_links.insert((executor, scenario.survivor));
    blocked_links.extend(scenario.lost_nodes.map(|node| (node, executor)));
    blocked_links.extend(scenario.lost_nodes.map(|node| (node, scenario.survivor)));
    cluster.run_for_millis(150);
    cluster.expect_outcome(Call::Lookup, reader, 0);
    scenario.kill_lost_nodes();
    scenario.cluster.network.close_connections(executor);
    scenario
}

#[test]
fn executor_that_reasserts_after_its_store_leaves_the_identity_in_doubt() {
    let mut scenario = start_with_unacknowledged_store();
    let (cluster, executor) = (&mut scenario.cluster, scenario.non_replica);
    cluster.wait_until(40, |cluster| cluster.get_copyset(0).is_sealed());
    cluster.run_for_millis(1000);
    cluster.restart_node(executor);
    cluster.network.blocked_links.clear();
    scenario.wait_for_recovery(5);
    scenario.cluster.wait_until_replicated();
    // A short function would not rerun in any case.
    scenario.cluster.function.runtime = std::time::Duration::from_secs(1);
    scenario
        .cluster
        .expect_failure(scenario.survivor, 0, FailureReason::InDoubt);
}

#[test]
fn executor_stores_its_outcome_again_although_the_identity_is_in_doubt() {
    let mut scenario = start_with_unacknowledged_store();
    scenario
        .cluster
        .wait_until(40, |cluster| cluster.get_copyset(0).is_sealed());
    scenario.cluster.network.blocked_links.clear();
    let event = scenario.cluster.finish_call(scenario.non_replica, 0);
    assert!(matches!(event, Event::Saved { .. }), "{event:?}");
}

mod known_issues {
    use super::*;

    /// A gap names shards and no keys, so the survivor cannot tell a new request from the one that it lacks.
    #[test]
    #[should_panic(expected = "the shards wait for the lost disks")]
    fn bypassed_survivor_serves_new_requests() {
        let mut scenario = Scenario::start();
        let (survivor, [saved_request, new_request, _]) = (scenario.survivor, scenario.requests);
        scenario.cluster.nodes[survivor].is_paused = true;
        (scenario.cluster).expect_outcome(Call::Claim, scenario.lost_nodes[0], saved_request);
        scenario.cluster.network.close_connections(survivor);
        scenario.kill_lost_nodes();
        scenario.cluster.nodes[survivor].is_paused = false;
        scenario.cluster.run_for_millis(45_000);
        let shard_count = scenario.cluster.get_map().count_unavailable_shards();
        assert_eq!(shard_count, 0, "the shards wait for the lost disks");
        (scenario.cluster).expect_outcome(Call::Claim, survivor, new_request);
    }
}
