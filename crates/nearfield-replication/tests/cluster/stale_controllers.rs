//! Controllers that have lost map versions, while every node that has those versions is down.
//! `History` rejects a second run.

use std::sync::Arc;
use std::time::Duration;

use nearfield_membership::{ClusterMap, ControllerAction, NodeId, Operation};
use nearfield_replication::{FailureReason, MemoryStorage, Settings};

use crate::harness::{Call, Cluster};
use crate::scenario::Scenario;

/// Saves request 0 on the lost nodes, which alone have the map that lets them skip gap reports.
fn save_without_gap_report(scenario: &mut Scenario) {
    let (cluster, lost_nodes) = (&mut scenario.cluster, scenario.lost_nodes);
    cluster.set_isolated(scenario.survivor, true);
    cluster.run_for_millis(8900);
    (0..cluster.nodes.len())
        .for_each(|node| cluster.set_isolated(node, !lost_nodes.contains(&node)));
    cluster.wait_until(3, |cluster| {
        !cluster.get_copyset(0).incomplete_members.is_empty()
    });
    cluster.expect_outcome(Call::Claim, lost_nodes[0], 0);
}

#[track_caller]
fn expect_waiting_shard(cluster: &mut Cluster, node: usize) {
    cluster.run_for_millis(75_000);
    cluster.expect_failure(node, 0, FailureReason::Unavailable);
    let waits = cluster.get_map().describe_shard_waits();
    assert!(waits[0].contains("node remove --force"), "{waits:?}");
}

/// Most nodes confirm the controller's old map, in which the survivor has missed nothing.
#[test]
pub fn stale_controller_waits_for_the_replicas_that_it_has_not_heard_from() {
    let mut scenario = Scenario::assign_roles(Cluster::start(9));
    scenario.cluster.run_for_millis(2000);
    let stale_map = scenario.cluster.get_map().clone();
    save_without_gap_report(&mut scenario);
    scenario.kill_lost_nodes();

    let cluster = &mut scenario.cluster;
    cluster.restart_controller(stale_map);
    (0..9).for_each(|node| cluster.set_isolated(node, false));
    expect_waiting_shard(cluster, scenario.survivor);
}

#[test]
fn two_disks_wait_for_a_replica_that_the_controller_has_not_heard_from() {
    let mut scenario = Scenario::assign_roles(Cluster::start(9));
    let [restored, intact] = scenario.lost_nodes;
    scenario.cluster.run_for_millis(2000);
    let stale_map = scenario.cluster.get_map().clone();
    let stale_disk = scenario.cluster.get_engine(restored).get_storage().clone();
    save_without_gap_report(&mut scenario);

    let cluster = &mut scenario.cluster;
    cluster.kill_node(intact);
    cluster.restart_node(scenario.survivor);
    cluster.replace_disk(restored, stale_disk);
    cluster.restart_controller(stale_map);
    (0..9).for_each(|node| cluster.set_isolated(node, false));
    expect_waiting_shard(cluster, scenario.survivor);
}

/// The other controllers have committed the lost versions, and then restarted from old disks.
#[test]
pub fn lagging_controller_hears_from_the_replicas_again_after_its_peers_restart() {
    let mut scenario = Scenario::assign_roles(Cluster::start(9));
    scenario.cluster.run_for_millis(2000);
    let lagging_controller = scenario.cluster.controller.clone();
    save_without_gap_report(&mut scenario);
    scenario.kill_lost_nodes();

    let cluster = &mut scenario.cluster;
    cluster.controller = lagging_controller;
    cluster.controller.handle_controller_up(cluster.now);
    cluster.controller.handle_leadership(cluster.now, true);
    (0..9).for_each(|node| cluster.set_isolated(node, false));
    expect_waiting_shard(cluster, scenario.survivor);
}

#[test]
fn a_restarted_controller_recovers_the_shards_of_nodes_that_it_no_longer_lists_as_unverified() {
    let mut scenario = Scenario::assign_roles(Cluster::start(9));
    let cluster = &mut scenario.cluster;
    cluster.run_for_millis(2000);
    cluster.restart_controller(cluster.get_map().clone());
    assert_eq!(cluster.controller.list_unverified_nodes().len(), 9);
    cluster.wait_until(5, |cluster| {
        cluster.controller.list_unverified_nodes().is_empty()
    });
    scenario.kill_lost_nodes();
    scenario.wait_for_recovery(20);
}

/// Six of 13 nodes are a minority that has a survivor and a read quorum of its observers.
const SPLIT_NODE_COUNT: usize = 13;

/// Returns such a minority, which ends with `survivor`, and the other nodes.
fn split_nodes(
    cluster: &Cluster,
    survivor: usize,
    lost_nodes: [usize; 2],
) -> (Vec<usize>, Vec<usize>) {
    let mut minority = cluster.list_observers(survivor);
    minority.retain(|node| !lost_nodes.contains(node));
    minority.truncate(SPLIT_NODE_COUNT / 2 - 1);
    minority.push(survivor);
    let majority = Vec::from_iter((0..SPLIT_NODE_COUNT).filter(|node| !minority.contains(node)));
    (minority, majority)
}

/// The nodes that are dead in the lost versions keep running, and later confirm the old map.
#[test]
pub fn minority_of_nodes_does_not_continue_from_a_survivor() {
    let mut scenario = Scenario::assign_roles(Cluster::start(SPLIT_NODE_COUNT));
    let (cluster, survivor, lost_nodes) = (
        &mut scenario.cluster,
        scenario.survivor,
        scenario.lost_nodes,
    );
    cluster.run_for_millis(2000);
    let stale_map = cluster.get_map().clone();
    let (minority, majority) = split_nodes(cluster, survivor, lost_nodes);
    for node in &majority {
        cluster.set_isolated(*node, true);
    }
    for _ in 0..15 {
        for node in majority.iter().map(usize::to_string) {
            _ = cluster.submit_operation(Operation::ConfirmDead { node });
        }
        cluster.run_for_millis(1000);
    }
    cluster.run_call(Call::Claim, survivor, 0);
    let waits = cluster.get_map().describe_shard_waits();

    minority.iter().for_each(|node| cluster.kill_node(*node));
    cluster.restart_controller(stale_map);
    (0..SPLIT_NODE_COUNT).for_each(|node| cluster.set_isolated(node, false));
    cluster.run_for_millis(5000);
    for node in minority.iter().map(usize::to_string) {
        _ = cluster.submit_operation(Operation::ConfirmDead { node });
    }
    cluster.run_for_millis(20_000);
    cluster.expect_outcome(Call::Claim, lost_nodes[0], 0);
    assert_eq!(cluster.history.count_executions(0), 1);
    let names_cause = |wait: &String| wait.contains("half of the compute nodes");
    assert!(waits.iter().any(names_cause), "{waits:?}");
}

/// Half of the nodes have stored the lost recovery. Only the one with the stale disk returns.
#[test]
fn bare_majority_with_a_restarted_node_does_not_confirm_a_map() {
    let mut scenario = Scenario::assign_roles(Cluster::start(4));
    let (survivor, lost_nodes, receiver) =
        (scenario.survivor, scenario.lost_nodes, scenario.non_replica);
    scenario.cluster.run_for_millis(2000);
    let stale_map = scenario.cluster.get_map().clone();
    let stale_disk = scenario.cluster.get_engine(survivor).get_storage().clone();
    scenario.kill_lost_nodes();
    for node in lost_nodes.map(|node| node.to_string()) {
        (scenario
            .cluster
            .submit_operation(Operation::ConfirmDead { node }))
        .unwrap();
    }
    scenario.wait_for_recovery(30);
    let cluster = &mut scenario.cluster;
    cluster.expect_outcome(Call::Claim, survivor, 0);

    cluster.kill_node(receiver);
    cluster.replace_disk(survivor, stale_disk);
    lost_nodes.iter().for_each(|node| cluster.start_node(*node));
    cluster.restart_controller(stale_map);
    cluster.run_for_millis(30_000);
    cluster.start_call(Call::Claim, survivor, 0);
    cluster.run_for_millis(1000);
    let problem = cluster.controller.find_map_problem().unwrap().to_string();
    assert!(
        problem.contains("until 4 of the 4 compute nodes"),
        "{problem}"
    );
}

/// Six of 13 nodes run while `change_members` is applied. The other seven and the survivor's stale
/// disk later confirm the old map.
fn lose_versions_of_a_minority(
    mut scenario: Scenario,
    expected_wait: &str,
    change_members: impl Fn(&mut Cluster, &[usize]),
) {
    let (survivor, lost_nodes) = (scenario.survivor, scenario.lost_nodes);
    let cluster = &mut scenario.cluster;
    cluster.run_for_millis(2000);
    let stale_map = cluster.get_map().clone();
    let stale_disk = cluster.get_engine(survivor).get_storage().clone();
    let (minority, majority) = split_nodes(cluster, survivor, lost_nodes);
    let confirm_deaths = |cluster: &mut Cluster, nodes: &[usize]| {
        for _ in 0..15 {
            for node in nodes.iter().map(usize::to_string) {
                _ = cluster.submit_operation(Operation::ConfirmDead { node });
            }
            cluster.run_for_millis(1000);
        }
    };
    majority.iter().for_each(|node| cluster.kill_node(*node));
    confirm_deaths(cluster, &majority);
    change_members(cluster, &majority);
    cluster.run_for_millis(5000);
    cluster.run_call(Call::Claim, survivor, 0);
    let waits = cluster.get_map().describe_shard_waits();

    (0..cluster.nodes.len()).for_each(|node| cluster.kill_node(node));
    cluster.restart_controller(stale_map.clone());
    cluster.replace_disk(survivor, stale_disk);
    majority.iter().for_each(|node| cluster.start_node(*node));
    confirm_deaths(cluster, &minority[..minority.len() - 1]);
    cluster.run_for_millis(15_000);
    cluster.expect_outcome(Call::Claim, survivor, 0);
    assert_eq!(cluster.history.count_executions(0), 1);
    let names_cause = |wait: &String| wait.contains(expected_wait);
    assert!(waits.iter().any(names_cause), "{waits:?}");
}

#[test]
pub fn join_does_not_let_a_minority_continue_from_a_survivor() {
    let scenario = Scenario::assign_roles(Cluster::start(SPLIT_NODE_COUNT));
    lose_versions_of_a_minority(scenario, "before the last join or removal", |cluster, _| {
        cluster.start_node(SPLIT_NODE_COUNT)
    });
}

#[test]
fn removal_does_not_let_a_minority_continue_from_a_survivor() {
    let scenario = Scenario::assign_roles(Cluster::start(SPLIT_NODE_COUNT));
    lose_versions_of_a_minority(
        scenario,
        "before the last join or removal",
        |cluster, majority| {
            let node = majority[0].to_string();
            let removal = Operation::Remove { node, force: false };
            cluster.submit_operation(removal).unwrap();
        },
    );
}

#[test]
fn minority_of_nodes_does_not_continue_from_one_of_two_voters() {
    let mut scenario = Scenario::assign_roles(Cluster::start(SPLIT_NODE_COUNT));
    let [stopped, restarted] = scenario.lost_nodes;
    scenario.cluster.kill_node(stopped);
    scenario.cluster.run_for_millis(15_000);
    scenario.cluster.restart_node(restarted);
    scenario.cluster.wait_until(10, |cluster| {
        cluster.get_copyset(0).iter_voters().count() == 2
    });
    lose_versions_of_a_minority(scenario, "half of the compute nodes are", |_, _| {});
}

/// Node 2 first starts after the controller has lost every version since the bootstrap. Node 1 has
/// an empty disk, so only node 0 shows that the cluster is not new.
#[test]
fn first_map_waits_for_a_replica_that_may_have_started() {
    let mut cluster = Cluster::bootstrap(3, Settings::default(), 0);
    let stale_map = cluster.get_map().clone();
    (0..2).for_each(|node| cluster.start_node(node));
    cluster.run_for_millis(10_000);
    cluster.expect_outcome(Call::Claim, 0, 0);

    (0..2).for_each(|node| cluster.kill_node(node));
    // The stale controller assigns the same generations again.
    cluster.history.dead_incarnations.clear();
    cluster.restart_controller(stale_map);
    cluster.replace_disk(1, MemoryStorage::default());
    cluster.start_node(2);
    cluster.run_for_millis(75_000);
    cluster.expect_failure(1, 0, FailureReason::ClaimsSuspended);
    assert!(cluster.controller.find_map_problem().is_some());

    cluster.force_removal(0);
    cluster.wait_until(10, |cluster| {
        cluster.get_map().count_unavailable_shards() == 0
    });
}

/// Continues from node 0 on node 2 without node 1. The first two then return with the disks and the
/// map from before, in which they are the only voters. Returns the cluster and the earlier waits.
fn lose_recovery_from_one_of_two_voters(mut cluster: Cluster) -> (Cluster, Vec<String>) {
    let stale_map = cluster.get_map().clone();
    let stale_disk = cluster.get_engine(0).get_storage().clone();
    assert_eq!(cluster.get_copyset(0).iter_voters().count(), 2);
    cluster.kill_node(1);
    cluster.start_node(2);
    for _ in 0..20 {
        let node = "1".to_owned();
        _ = cluster.submit_operation(Operation::ConfirmDead { node });
        cluster.run_for_millis(1000);
    }
    cluster.run_call(Call::Claim, 0, 0);
    let waits = cluster.get_map().describe_shard_waits();

    cluster.kill_node(2);
    cluster.replace_disk(0, stale_disk);
    cluster.restart_controller(stale_map);
    cluster.start_node(1);
    cluster.run_for_millis(20_000);
    cluster.start_call(Call::Claim, 0, 0);
    cluster.run_for_millis(1000);
    assert_eq!(cluster.history.count_executions(0), 1);
    (cluster, waits)
}

#[test]
pub fn two_of_three_nodes_do_not_confirm_a_map_after_a_restart() {
    let mut cluster = Cluster::bootstrap(3, Settings::default(), 0);
    (0..2).for_each(|node| cluster.start_node(node));
    cluster.run_for_millis(10_000);
    let (cluster, _) = lose_recovery_from_one_of_two_voters(cluster);
    let problem = cluster.controller.find_map_problem().unwrap().to_string();
    assert!(
        problem.contains("until 3 of the 3 compute nodes"),
        "{problem}"
    );
}

#[test]
pub fn join_does_not_let_one_of_two_nodes_continue() {
    let (_, waits) = lose_recovery_from_one_of_two_voters(Cluster::start(2));
    let names_command = |wait: &String| wait.contains("`nearfield node remove --force 1`");
    assert!(waits.iter().any(names_command), "{waits:?}");
}

#[test]
fn one_of_two_nodes_continues_after_a_join_and_a_forced_removal() {
    let mut cluster = Cluster::start(2);
    let outcome = cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.kill_node(1);
    cluster.start_node(2);
    cluster.run_for_millis(15_000);
    cluster.force_removal(1);
    cluster.wait_until_replicated();
    assert_eq!(cluster.expect_outcome(Call::Claim, 2, 0), outcome);
}

/// Returns whether the controller's next tick opens the pending configuration of request 0.
fn is_about_to_open(cluster: &Cluster) -> bool {
    let (mut controller, now) = (
        cluster.controller.clone(),
        cluster.now + Duration::from_millis(1),
    );
    let copyset = cluster.get_copyset(0);
    controller.handle_timeout(now);
    while let Some(action) = controller.poll_action() {
        if let ControllerAction::Propose(command) = action {
            controller.handle_commit(now, &command);
        }
    }
    controller
        .get_map()
        .unwrap()
        .get_copyset(copyset.id)
        .unwrap()
        .current
        != copyset.current
}

/// Starts to move request 0 off a replica. Only the returned coordinator receives the opening.
fn open_move_on_coordinator_only(cluster: &mut Cluster) -> (usize, ClusterMap) {
    cluster.run_for_millis(2000);
    let members = cluster.get_replicas(0);
    let node = members[0].to_string();
    (cluster.submit_operation(Operation::Remove { node, force: false })).unwrap();
    cluster.wait_until(10, |cluster| is_about_to_open(cluster));
    let is_uninvolved = |node: &usize| !cluster.get_copyset(0).depends_on(NodeId(*node as u16));
    let coordinator = (0..9).find(is_uninvolved).unwrap();
    let sealed_map = cluster.get_map().clone();
    (0..9).for_each(|node| cluster.nodes[node].is_isolated = node != coordinator);
    cluster.run_for_millis(3);
    (coordinator, sealed_map)
}

#[test]
fn request_that_overtakes_an_opening_is_answered_when_the_map_arrives() {
    let mut cluster = Cluster::start(9);
    let (coordinator, _) = open_move_on_coordinator_only(&mut cluster);
    cluster.start_call(Call::Claim, coordinator, 0);
    cluster.run_for_millis(10);
    let (now, map) = (cluster.now, Arc::new(cluster.get_map().clone()));
    for node in cluster.get_replicas(0) {
        cluster.get_engine(node).set_map(now, Arc::clone(&map));
    }
    cluster.run_for_millis(5);
    assert_eq!(cluster.history.count_executions(0), 1);
}

/// The coordinator stops, and the controller returns to the seal. It hears from every receiver, and
/// then abandons the move, which lets the former members serve again.
#[test]
fn replicas_do_not_vote_in_a_configuration_whose_opening_they_have_not_stored() {
    let mut cluster = Cluster::start(9);
    let former_members = cluster.get_replicas(0);
    let (coordinator, sealed_map) = open_move_on_coordinator_only(&mut cluster);
    let (bypassed, informed) = (former_members[1], former_members[2]);
    let mut members = cluster.get_replicas(0).into_iter();
    let new_member = members.find(|node| !former_members.contains(node)).unwrap();
    for sender in [coordinator, informed, new_member] {
        let links = [bypassed, former_members[0]].map(|receiver| (sender, receiver));
        cluster.network.blocked_links.extend(links);
    }
    cluster.start_call(Call::Claim, coordinator, 0);
    cluster.run_for_millis(500);

    cluster.kill_node(coordinator);
    cluster.restart_controller(sealed_map);
    (0..9).for_each(|node| cluster.nodes[node].is_isolated = false);
    cluster.restart_node(new_member);
    cluster.run_for_millis(3000);
    cluster.run_call(Call::Claim, bypassed, 0);
    cluster.network.blocked_links.clear();
    cluster.run_for_millis(15_000);
    cluster.expect_outcome(Call::Claim, bypassed, 0);
    assert_eq!(cluster.history.count_executions(0), 1);
}
