//! Expiry by the age counter, while nodes or the controller are cut off, stopped or on old disks.

use std::time::Duration;

use nearfield_membership::{ClusterMap, FunctionChange, Operation};
use nearfield_replication::{Event, FailureReason};
use nearfield_wire::Selector;

use crate::harness::{Call, Cluster};
use crate::node::compute_key;
use crate::retention::{commit_change, create_version, has_copy};

const RETENTION_SECONDS: u64 = 40;

fn start_cluster(node_count: usize) -> Cluster {
    let mut cluster = Cluster::start(node_count);
    cluster.set_retention(Some(Duration::from_secs(RETENTION_SECONDS)));
    run_for_seconds(&mut cluster, 2);
    cluster
}

fn run_for_seconds(cluster: &mut Cluster, seconds: u64) {
    cluster.run_for_millis(1000 * seconds);
}

fn get_age_seconds(cluster: &Cluster) -> u64 {
    cluster.get_map().get_age().unwrap().seconds
}

fn is_saved(cluster: &mut Cluster, node: usize) -> bool {
    match cluster.run_call(Call::Lookup, node, 0) {
        Event::Saved { .. } => true,
        Event::NotFound { .. } => false,
        event => panic!("the lookup ended with {event:?}"),
    }
}

/// Expects request 0 to stay saved for `seconds`, and to be on no disk `max_delay_seconds` later.
#[track_caller]
fn expect_expiry_after(cluster: &mut Cluster, seconds: u64, max_delay_seconds: u64) {
    cluster.run_for_millis(1000 * seconds - 100);
    assert!(is_saved(cluster, 0), "the result has expired early");
    run_for_seconds(cluster, max_delay_seconds);
    for node in 0..cluster.nodes.len() {
        assert!(!has_copy(cluster, node), "node {node} has kept the result");
    }
}

#[test]
fn counter_advances_once_a_second_without_a_map_version() {
    let mut cluster = start_cluster(3);
    let (version, seconds) = (cluster.get_map().get_version(), get_age_seconds(&cluster));
    run_for_seconds(&mut cluster, 100);
    assert_eq!(cluster.get_map().get_version(), version);
    assert_eq!(get_age_seconds(&cluster), seconds + 100);
}

#[test]
fn retention_counts_from_the_save_although_every_node_restarts() {
    for node_count in [2, 3] {
        let mut cluster = start_cluster(node_count);
        cluster.expect_outcome(Call::Claim, 0, 0);
        (0..node_count).for_each(|node| cluster.kill_node(node));
        run_for_seconds(&mut cluster, 30);
        (0..node_count).for_each(|node| cluster.start_node(node));
        expect_expiry_after(&mut cluster, RETENTION_SECONDS - 30, 3);
    }
}

#[test]
pub fn executor_without_the_controller_does_not_backdate_its_result() {
    let mut cluster = start_cluster(3);
    cluster.is_controller_down = true;
    run_for_seconds(&mut cluster, 60);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.is_controller_down = false;
    expect_expiry_after(&mut cluster, RETENTION_SECONDS, 3 + 60 / 10);
}

#[test]
fn counter_catches_up_after_an_outage_of_the_controller() {
    let mut cluster = start_cluster(3);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.is_controller_down = true;
    run_for_seconds(&mut cluster, 30);
    cluster.restart_controller(cluster.get_map().clone());
    cluster.is_controller_down = false;
    expect_expiry_after(&mut cluster, RETENTION_SECONDS - 30, 4 + 30 / 10);
}

#[test]
fn counter_catches_up_after_an_outage_of_the_controller_that_ends_in_a_power_loss() {
    let mut cluster = start_cluster(3);
    cluster.is_controller_down = true;
    run_for_seconds(&mut cluster, 60);
    cluster.expect_outcome(Call::Claim, 0, 0);
    (0..3).for_each(|node| cluster.cut_power(node, 0));
    cluster.restart_controller(cluster.get_map().clone());
    cluster.is_controller_down = false;
    (0..3).for_each(|node| cluster.start_node(node));
    expect_expiry_after(&mut cluster, RETENTION_SECONDS, 6 + 60 / 5);
}

#[test]
fn stop_of_the_whole_cluster_does_not_count() {
    let mut cluster = start_cluster(3);
    cluster.expect_outcome(Call::Claim, 0, 0);
    run_for_seconds(&mut cluster, 10);
    (0..3).for_each(|node| cluster.kill_node(node));
    cluster.now += Duration::from_hours(72);
    cluster.restart_controller(cluster.get_map().clone());
    (0..3).for_each(|node| cluster.start_node(node));
    expect_expiry_after(&mut cluster, RETENTION_SECONDS - 10, 4);
}

/// The controller's disk has the current map version, so only the counter shows that it is old.
#[test]
pub fn old_disks_of_the_controller_and_a_replica_revive_no_result() {
    for has_power_loss in [false, true] {
        let mut cluster = start_cluster(3);
        cluster.expect_outcome(Call::Claim, 0, 0);
        run_for_seconds(&mut cluster, 1);
        let old_map = cluster.get_map().clone();
        let old_disk = cluster.get_engine(0).get_storage().clone();
        expect_expiry_after(&mut cluster, RETENTION_SECONDS - 1, 3);
        if has_power_loss {
            (0..3).for_each(|node| cluster.cut_power(node, 0));
        }
        cluster.restart_controller(old_map);
        cluster.replace_disk(0, old_disk);
        (1..3).for_each(|node| cluster.start_node(node));
        cluster.wait_until_replicated();
        assert!(!is_saved(&mut cluster, 0), "the result has returned");
    }
}

/// Saves request 0 on seven nodes, and kills all of them but two of its replicas, which it returns.
fn start_outage_of_most_nodes() -> (Cluster, [usize; 2]) {
    let mut cluster = start_cluster(7);
    cluster.expect_outcome(Call::Claim, 0, 0);
    run_for_seconds(&mut cluster, 2);
    let survivors = [0, 1].map(|index| cluster.get_replicas(0)[index]);
    for node in (0..7).filter(|node| !survivors.contains(node)) {
        cluster.kill_node(node);
    }
    run_for_seconds(&mut cluster, 20);
    (cluster, survivors)
}

fn has_expired(cluster: &mut Cluster, node: usize) -> bool {
    matches!(
        cluster.run_call(Call::Lookup, node, 0),
        Event::NotFound { .. }
    )
}

/// Starts the controller on `old_map`, with all nodes but `survivors`. Then `recover_node` handles each
/// of those. Expects the result to be saved exactly if they had not expired it.
fn expect_no_revival(
    cluster: &mut Cluster,
    survivors: [usize; 2],
    old_map: ClusterMap,
    recover_node: fn(&mut Cluster, usize),
) {
    let had_expired = has_expired(cluster, survivors[0]);
    let third_replica = cluster.get_replicas(0)[2];
    survivors.iter().for_each(|node| cluster.kill_node(*node));
    cluster.restart_controller(old_map);
    for node in (0..7).filter(|node| !survivors.contains(node)) {
        cluster.start_node(node);
    }
    run_for_seconds(cluster, 1);
    survivors
        .iter()
        .for_each(|node| recover_node(cluster, *node));
    cluster.wait_until(20, |cluster| {
        cluster
            .get_copyset(0)
            .iter_voters()
            .all(|voter| !cluster.history.dead_incarnations.contains(&voter))
    });
    match (had_expired, is_saved(cluster, third_replica)) {
        (true, true) => panic!("the result has returned"),
        (false, false) => panic!("the result has expired early"),
        _ => run_for_seconds(cluster, RETENTION_SECONDS),
    }
    assert!(has_expired(cluster, third_replica));
}

#[test]
pub fn old_controller_disk_revives_no_result_after_an_outage_of_most_nodes() {
    let (mut cluster, survivors) = start_outage_of_most_nodes();
    let old_map = cluster.get_map().clone();
    run_for_seconds(&mut cluster, RETENTION_SECONDS);
    expect_no_revival(&mut cluster, survivors, old_map, Cluster::start_node);
}

/// The survivors report their readings to the new leader. Its map version makes their disks a fork.
#[test]
fn election_during_an_outage_of_most_nodes_expires_nothing_that_can_return() {
    let (mut cluster, survivors) = start_outage_of_most_nodes();
    let old_map = cluster.get_map().clone();
    run_for_seconds(&mut cluster, RETENTION_SECONDS);
    cluster.controller.handle_leadership(cluster.now, true);
    run_for_seconds(&mut cluster, 3);
    let age = cluster.get_map().get_age().unwrap();
    assert!(age.doubtful_seconds <= age.seconds, "{age:?}");
    expect_no_revival(&mut cluster, survivors, old_map, Cluster::force_removal);
}

#[test]
fn results_expire_on_time_without_exactly_half_of_the_nodes() {
    let mut cluster = start_cluster(6);
    cluster.expect_outcome(Call::Claim, 0, 0);
    let replicas = cluster.get_replicas(0);
    for node in (0..6).filter(|node| !replicas.contains(node)) {
        cluster.kill_node(node);
    }
    cluster.run_for_millis(1000 * RETENTION_SECONDS - 100);
    assert!(is_saved(&mut cluster, replicas[0]));
    cluster.run_for_millis(1300);
    assert!(!is_saved(&mut cluster, replicas[0]));
}

#[test]
fn counter_catches_up_once_half_of_the_nodes_are_back() {
    let (mut cluster, survivors) = start_outage_of_most_nodes();
    run_for_seconds(&mut cluster, 100);
    let returning_nodes = (0..7).filter(|node| !survivors.contains(node));
    for node in returning_nodes.take(2) {
        assert!(!has_expired(&mut cluster, survivors[0]));
        cluster.start_node(node);
        run_for_seconds(&mut cluster, 2);
    }
    assert!(has_expired(&mut cluster, survivors[0]));
}

#[test]
fn counter_does_not_wait_for_removed_nodes() {
    let (mut cluster, survivors) = start_outage_of_most_nodes();
    let stalled_seconds = get_age_seconds(&cluster);
    for node in (0..7).filter(|node| !survivors.contains(node)).take(3) {
        assert_eq!(get_age_seconds(&cluster), stalled_seconds);
        cluster.force_removal(node);
    }
    assert!(get_age_seconds(&cluster) > stalled_seconds + 20);
}

/// Only node 6 receives the values that the controller's old disk lacks.
#[test]
pub fn node_that_returns_with_a_higher_counter_ends_no_result_early() {
    let mut cluster = start_cluster(7);
    (0..6).for_each(|node| cluster.kill_node(node));
    run_for_seconds(&mut cluster, 20);
    let old_map = cluster.get_map().clone();
    run_for_seconds(&mut cluster, 100);
    cluster.kill_node(6);
    cluster.restart_controller(old_map);
    (0..6).for_each(|node| cluster.start_node(node));
    run_for_seconds(&mut cluster, 20);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.start_node(6);
    cluster.restart_controller(cluster.get_map().clone());
    expect_expiry_after(&mut cluster, RETENTION_SECONDS, 4);
}

/// Leaves node 2 with a result that the others have expired, and connected only to them.
fn expire_without_node_2() -> Cluster {
    let mut cluster = start_cluster(3);
    cluster.expect_outcome(Call::Claim, 0, 0);
    run_for_seconds(&mut cluster, RETENTION_SECONDS - 3);
    cluster.nodes[2].is_isolated = true;
    cluster.wait_until(6, |cluster| (0..2).all(|node| !has_copy(cluster, node)));
    assert!(has_copy(&mut cluster, 2));
    cluster
}

#[test]
pub fn replica_without_the_controller_learns_of_an_expiry_from_its_peers() {
    for coordinator in [1, 2] {
        let mut cluster = expire_without_node_2();
        cluster.nodes[0].is_paused = true;
        assert!(!is_saved(&mut cluster, coordinator));
    }
}

#[test]
fn replica_that_has_missed_an_epoch_does_not_return_an_expired_result() {
    let mut cluster = expire_without_node_2();
    let version = create_version(&cluster, [None; 2]);
    commit_change(&mut cluster, FunctionChange::Deploy(version));
    cluster.nodes[0].is_paused = true;
    cluster.expect_failure(2, 0, FailureReason::Unavailable);
}

/// Request 0 expires before the change, which makes node 0 send its counter. Request 1 does not.
#[test]
pub fn replica_that_has_missed_a_longer_retention_ignores_a_later_counter() {
    let mut cluster = start_cluster(3);
    cluster.expect_outcome(Call::Claim, 0, 0);
    run_for_seconds(&mut cluster, 5);
    cluster.expect_outcome(Call::Claim, 0, 1);
    run_for_seconds(&mut cluster, RETENTION_SECONDS - 6);
    cluster.nodes[2].is_isolated = true;
    cluster.wait_until(4, |cluster| !has_copy(cluster, 0));
    let version = create_version(&cluster, [None; 2]);
    commit_change(&mut cluster, FunctionChange::Deploy(version));
    run_for_seconds(&mut cluster, 5);
    cluster.nodes[1].is_paused = true;
    cluster.run_call(Call::Lookup, 0, 0);
    cluster.run_call(Call::Lookup, 2, 1);
    cluster.nodes[1].is_paused = false;
    cluster.nodes[2].is_isolated = false;
    let storage = cluster.get_engine(2).get_storage();
    assert!(
        storage.has_outcome(compute_key(1)),
        "the result has expired early"
    );
    run_for_seconds(&mut cluster, 2);
    cluster.expect_outcome(Call::Lookup, 2, 1);
}

/// The same with two replicas, in a cluster that is large enough for the counter to advance without them.
#[test]
fn replicas_that_have_missed_a_longer_retention_ignore_a_later_counter() {
    let mut cluster = start_cluster(7);
    let replicas = cluster.get_replicas(0);
    let request = (1..)
        .find(|other| cluster.get_replicas(*other) == replicas)
        .unwrap();
    let [first, second, third] = [0, 1, 2].map(|index| replicas[index]);
    cluster.expect_outcome(Call::Claim, first, 0);
    run_for_seconds(&mut cluster, 5);
    cluster.expect_outcome(Call::Claim, first, request);
    run_for_seconds(&mut cluster, RETENTION_SECONDS - 6);
    for node in [second, third] {
        cluster.nodes[node].is_isolated = true;
    }
    cluster.wait_until(4, |cluster| !has_copy(cluster, first));
    let version = create_version(&cluster, [None; 2]);
    commit_change(&mut cluster, FunctionChange::Deploy(version));
    run_for_seconds(&mut cluster, 5);
    cluster.run_call(Call::Lookup, first, 0);
    cluster.run_call(Call::Lookup, second, request);
    for node in [second, third] {
        cluster.nodes[node].is_isolated = false;
        let storage = cluster.get_engine(node).get_storage();
        assert!(
            storage.has_outcome(compute_key(request)),
            "the result has expired early"
        );
    }
    run_for_seconds(&mut cluster, 2);
    cluster.expect_outcome(Call::Lookup, second, request);
}

#[test]
fn deletion_by_age_selects_by_the_time_of_the_save() {
    let mut cluster = start_cluster(3);
    let saved_at = get_age_seconds(&cluster);
    cluster.expect_outcome(Call::Claim, 0, 0);
    (0..3).for_each(|node| cluster.restart_node(node));
    run_for_seconds(&mut cluster, 10);
    for (saved_before, is_kept) in [(saved_at, true), (saved_at + 2, false)] {
        let operation = Operation::Delete {
            selector: Selector {
                saved_before: Some(saved_before),
                ..Selector::new("/ocr".parse().unwrap())
            },
            map_version: cluster.get_map().get_version(),
        };
        cluster.submit_operation(operation).unwrap();
        run_for_seconds(&mut cluster, 1);
        assert_eq!(is_saved(&mut cluster, 0), is_kept);
    }
}

/// Routers cache a result until its age reaches the retention.
#[test]
fn reported_age_counts_without_the_controller() {
    let mut cluster = start_cluster(3);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.is_controller_down = true;
    run_for_seconds(&mut cluster, 35);
    let Event::Saved { age_seconds, .. } = cluster.run_call(Call::Lookup, 0, 0) else {
        panic!("the result is missing");
    };
    assert!(matches!(age_seconds, Some(35..=50)), "{age_seconds:?}");
}

/// A restarted controller cannot tell which reported readings were committed, so its first map
/// version has the highest as doubtful. Most nodes stop again before they store that version.
#[test]
pub fn first_value_of_a_restarted_controller_revives_no_result() {
    let (mut cluster, survivors) = start_outage_of_most_nodes();
    let old_map = cluster.get_map().clone();
    run_for_seconds(&mut cluster, RETENTION_SECONDS);
    cluster.restart_controller(cluster.get_map().clone());
    run_for_seconds(&mut cluster, 2);
    let other_nodes = Vec::from_iter((0..7).filter(|node| !survivors.contains(node)));
    other_nodes
        .iter()
        .for_each(|node| cluster.start_node(*node));
    cluster.run_for_millis(1);
    other_nodes.iter().for_each(|node| cluster.kill_node(*node));
    run_for_seconds(&mut cluster, 2);
    expect_no_revival(&mut cluster, survivors, old_map, Cluster::force_removal);
}

#[test]
fn doubtful_result_is_neither_served_nor_expired_until_half_have_synced_the_counter() {
    let mut cluster = start_cluster(3);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.is_controller_down = true;
    run_for_seconds(&mut cluster, 2 * RETENTION_SECONDS);
    assert!(is_saved(&mut cluster, 0));
    cluster.restart_controller(cluster.get_map().clone());
    cluster.is_controller_down = false;
    let is_doubtful = |cluster: &Cluster| {
        let age = cluster.get_map().get_age().unwrap();
        age.doubtful_seconds > age.seconds
    };
    for _ in 0..3000 {
        if !is_doubtful(&cluster) {
            cluster.run_for_millis(1);
        }
    }
    cluster.is_controller_down = true;
    assert!(is_doubtful(&cluster));
    let event = cluster.run_call(Call::Lookup, 0, 0);
    let reason = FailureReason::Unavailable;
    assert!(
        matches!(event, Event::Failed { reason: actual, .. } if actual == reason),
        "{event:?}"
    );
    cluster.is_controller_down = false;
    run_for_seconds(&mut cluster, 2);
    assert!(has_expired(&mut cluster, 0));
}
