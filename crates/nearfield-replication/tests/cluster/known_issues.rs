//! Open bugs. Each test asserts the correct behavior, and is expected to fail.

mod outages;
mod repairs;

use nearfield_membership::Operation;
use nearfield_replication::Event;

use crate::harness::{Call, Cluster};
use crate::scenario::Scenario;

/// Five of nine nodes are given up. They return with stale controllers and the survivor's stale disk.
#[test]
#[should_panic(expected = "the saved result is missing")]
fn result_outlasts_the_return_of_force_removed_nodes_with_stale_controllers() {
    let scenario = Scenario::assign_roles(Cluster::start(9));
    let (mut cluster, survivor) = (scenario.cluster, scenario.survivor);
    cluster.run_for_millis(2000);
    let stale_map = cluster.get_map().clone();
    let stale_disk = cluster.get_engine(survivor).get_storage().clone();
    let observers =
        (0..9).filter(|node| node % 3 != survivor % 3 && !scenario.lost_nodes.contains(node));
    let minority = Vec::from_iter(observers.take(3).chain([survivor]));
    let majority = Vec::from_iter((0..9).filter(|node| !minority.contains(node)));
    majority.iter().for_each(|node| cluster.kill_node(*node));
    majority
        .iter()
        .for_each(|node| cluster.force_removal(*node));
    cluster.wait_until_replicated();
    cluster.expect_outcome(Call::Claim, survivor, 0);

    minority.iter().for_each(|node| cluster.kill_node(*node));
    cluster.restart_controller(stale_map);
    cluster.replace_disk(survivor, stale_disk);
    majority.iter().for_each(|node| cluster.start_node(*node));
    for _ in 0..30 {
        for node in minority[..3].iter().map(usize::to_string) {
            _ = cluster.submit_operation(Operation::ConfirmDead { node });
        }
        cluster.run_for_millis(1000);
    }
    let event = cluster.run_call(Call::Lookup, survivor, 0);
    assert!(
        !matches!(event, Event::NotFound { .. }),
        "the saved result is missing"
    );
}

/// Two of three nodes are given up, and node 3 joins. Every member of the stale map then returns, node 0
/// with a stale disk. Returns a lookup of the result that nodes 0 and 3 have saved meanwhile,
/// unless node 0 cannot register.
fn look_up_after_return_of_all_former_members(starts_new_node: bool) -> Option<Event> {
    let mut cluster = Cluster::start(3);
    cluster.run_for_millis(2000);
    let stale_map = cluster.get_map().clone();
    let stale_disk = cluster.get_engine(0).get_storage().clone();
    (1..3).for_each(|node| cluster.kill_node(node));
    cluster.start_node(3);
    cluster.run_for_millis(2000);
    (1..3).for_each(|node| cluster.force_removal(node));
    cluster.run_for_millis(20_000);
    cluster.expect_outcome(Call::Claim, 0, 0);

    [0, 3].iter().for_each(|node| cluster.kill_node(*node));
    cluster.restart_controller(stale_map);
    if starts_new_node {
        cluster.start_node(3);
    }
    cluster.replace_disk(0, stale_disk);
    (1..3).for_each(|node| cluster.start_node(node));
    cluster.run_for_millis(30_000);
    cluster.nodes[0].get_engine()?;
    Some(cluster.run_call(Call::Lookup, 0, 0))
}

/// Only the disk of node 3 differs from a history in which all three nodes have merely stopped.
#[test]
#[should_panic(expected = "the saved result is missing")]
fn result_outlasts_the_return_of_every_member_of_a_stale_map() {
    let event = look_up_after_return_of_all_former_members(false);
    assert!(
        !matches!(event, Some(Event::NotFound { .. })),
        "the saved result is missing"
    );
}

/// This is the control: one running disk that has the removals keeps the stale map from being used.
#[test]
fn one_node_with_the_forced_removals_stops_stale_controllers() {
    assert_eq!(look_up_after_return_of_all_former_members(true), None);
}
