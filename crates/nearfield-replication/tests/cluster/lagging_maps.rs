//! Recovery from one survivor while a coordinator, an observer or the controller has an old map.

use nearfield_membership::{Copyset, Liveness, Operation, Recovery};
use nearfield_replication::{Event, FailureReason};

use crate::harness::{Call, Cluster};
use crate::scenario::Scenario;

/// Cuts the lost nodes off from the controller and their witnesses, and a coordinator too just
/// before they are dead. All three keep their links to the replicas. Returns that coordinator.
fn start_lagging_coordinator(scenario: &mut Scenario) -> usize {
    let (cluster, lost_nodes) = (&mut scenario.cluster, scenario.lost_nodes);
    cluster.run_for_millis(2000);
    for node in lost_nodes {
        cluster.nodes[node].is_isolated = true;
    }
    cluster.wait_until(15, |cluster| {
        let nodes = cluster.get_map().get_nodes();
        (lost_nodes.iter()).all(|node| nodes[*node].get_liveness() == Some(Liveness::Evicting))
    });
    let coordinator = (0..cluster.nodes.len())
        .rfind(|node| !cluster.get_replicas(0).contains(node))
        .unwrap();
    cluster.nodes[coordinator].is_isolated = true;
    coordinator
}

fn wait_for_survivor_seal(cluster: &mut Cluster) {
    let is_sealed = |copyset: &Copyset| {
        let recovery = copyset.next.as_ref().map(|next| next.recovery);
        copyset.is_sealed() && recovery == Some(Recovery::Survivor)
    };
    cluster.wait_until(15, |cluster| is_sealed(cluster.get_copyset(0)));
    cluster.run_for_millis(20);
}

/// Destroys the lost nodes and reconnects `coordinator`. `History` rejects a second run.
fn recover_and_claim_again(mut scenario: Scenario, coordinator: usize) {
    scenario.kill_lost_nodes();
    scenario.cluster.network.close_connections(coordinator);
    scenario.cluster.network.blocked_links.clear();
    scenario.cluster.nodes[coordinator].is_isolated = false;
    scenario.wait_for_recovery(20);
    let event = (scenario.cluster).run_call(Call::Claim, scenario.survivor, 0);
    assert!(
        matches!(
            event,
            Event::Saved { .. }
                | Event::Failed {
                    reason: FailureReason::InDoubt,
                    ..
                }
        ),
        "{event:?}"
    );
}

#[test]
pub fn survivor_cannot_be_bypassed_once_it_has_excluded_a_gap() {
    let mut scenario = Scenario::assign_roles(Cluster::start(12));
    let coordinator = start_lagging_coordinator(&mut scenario);
    let cluster = &mut scenario.cluster;
    wait_for_survivor_seal(cluster);
    (cluster.network.blocked_links).insert((coordinator, scenario.survivor));
    cluster.start_call(Call::Claim, coordinator, 0);
    cluster.run_for_millis(500);
    assert_eq!(cluster.history.count_executions(0), 1);
    recover_and_claim_again(scenario, coordinator);
}

#[test]
fn observer_whose_map_lags_records_no_gap_after_it_has_denied_one() {
    let mut scenario = Scenario::assign_roles(Cluster::start(12));
    let coordinator = start_lagging_coordinator(&mut scenario);
    let (cluster, survivor) = (&mut scenario.cluster, scenario.survivor);
    // Only the survivor learns of the deaths, for which the operation replaces the witnesses.
    (0..12).for_each(|node| cluster.nodes[node].is_isolated = node != survivor);
    for node in scenario.lost_nodes.map(|node| node.to_string()) {
        (cluster.submit_operation(Operation::ConfirmDead { node })).unwrap();
    }
    cluster.run_for_millis(100);
    assert!(cluster.get_copyset(0).next.is_some());
    (cluster.network.blocked_links).insert((coordinator, survivor));
    cluster.start_call(Call::Claim, coordinator, 0);
    cluster.run_for_millis(500);
    assert_eq!(cluster.history.count_executions(0), 1);
    (0..12).for_each(|node| cluster.nodes[node].is_isolated = false);
    recover_and_claim_again(scenario, coordinator);
}

/// The survivor marks its unfinished claims as in doubt once, so a later grant informs it of nothing.
#[test]
pub fn grant_of_a_sealed_survivor_does_not_allow_a_reply() {
    let mut scenario = Scenario::assign_roles(Cluster::start(12));
    let coordinator = start_lagging_coordinator(&mut scenario);
    let (cluster, link) = (&mut scenario.cluster, (coordinator, scenario.survivor));
    wait_for_survivor_seal(cluster);
    cluster.function.runtime = std::time::Duration::from_millis(500);
    cluster.network.blocked_links.insert(link);
    cluster.start_call(Call::Claim, coordinator, 0);
    cluster.run_for_millis(100);
    assert_eq!(cluster.history.count_executions(0), 1);
    cluster.network.blocked_links.remove(&link);
    cluster.run_for_millis(100);
    cluster.network.blocked_links.insert(link);
    cluster.run_for_millis(500);
    recover_and_claim_again(scenario, coordinator);
}

#[test]
pub fn coordinator_that_has_missed_a_join_cannot_bypass_through_former_observers() {
    report_gap_to_former_observers(false);
}

#[test]
fn survivor_asks_its_former_observers_while_its_peers_have_missed_a_join() {
    report_gap_to_former_observers(true);
}

/// The write quorum of the former observers need not meet the read quorum of the current ones.
fn report_gap_to_former_observers(do_replicas_lag: bool) {
    // Node 12 replaces node 3 among the observers of the survivor.
    let (coordinator, survivor) = (1, 10);
    let mut cluster = Cluster::start(12);
    cluster.run_for_millis(2000);
    // The join does not move the shard of this request.
    let request = 5;
    let configuration = cluster.get_copyset(request).current.clone();
    let mut lost_nodes = cluster.get_replicas(request);
    lost_nodes.retain(|node| *node != survivor);
    for node in &lost_nodes {
        cluster.nodes[*node].is_isolated = do_replicas_lag;
    }
    cluster.nodes[coordinator].is_isolated = true;
    cluster.start_node(12);
    cluster.run_for_millis(3000);
    assert_eq!(cluster.get_copyset(request).current, configuration);
    let mut other_observers = cluster.list_observers(survivor);
    other_observers.retain(|node| !lost_nodes.contains(node) && ![coordinator, 12].contains(node));
    let (uninformed_observers, slow_observers) = other_observers.split_at(4);

    let blocked_links = &mut cluster.network.blocked_links;
    blocked_links.insert((coordinator, survivor));
    blocked_links.extend(uninformed_observers.iter().map(|node| (coordinator, *node)));
    blocked_links.extend(lost_nodes.iter().map(|node| (*node, survivor)));
    blocked_links.extend(slow_observers.iter().map(|node| (*node, survivor)));
    cluster.start_call(Call::Claim, coordinator, request);
    cluster.run_for_millis(300);
    assert_eq!(cluster.history.count_executions(request), 1);
    lost_nodes.iter().for_each(|node| cluster.kill_node(*node));
    cluster.network.close_connections(coordinator);
    (0..12).for_each(|node| cluster.nodes[node].is_isolated = false);
    cluster.run_for_millis(15_000);
    cluster.network.blocked_links.clear();
    cluster.run_for_millis(1000);
    cluster.run_call(Call::Claim, survivor, request);
    lost_nodes.iter().for_each(|node| cluster.start_node(*node));
    cluster.wait_until_replicated();
    cluster.expect_outcome(Call::Claim, survivor, request);
    assert_eq!(cluster.history.count_executions(request), 1);
}
