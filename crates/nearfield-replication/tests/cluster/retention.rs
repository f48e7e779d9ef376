//! Changes of retention that some replicas miss, and retention under wrong wall clocks.

use std::time::Duration;

use nearfield_replication::{Event, FailureReason, Storage, Table};

use crate::harness::{Call, Cluster};
use crate::node::compute_key;
use crate::scenario::Scenario;

const SHORT_RETENTION: Option<Duration> = Some(Duration::from_secs(2));
const LONG_RETENTION: Option<Duration> = Some(Duration::from_secs(40));
const CLOCK_OFFSETS_SECONDS: [i64; 2] = [-86_400, 86_400];

/// Node 2 never applies the short retention, under which the others run the request again.
#[test]
fn replica_that_has_missed_a_short_retention_does_not_answer_alone() {
    let mut cluster = Cluster::start(3);
    cluster.set_retention(None);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.run_for_millis(1500);
    cluster.set_isolated(2, true);
    cluster.set_retention(SHORT_RETENTION);
    cluster.run_for_millis(3000);
    cluster.set_retention(None);
    cluster.run_for_millis(10);
    cluster.history.allow_rerun(0);
    let outcome = cluster.expect_outcome(Call::Claim, 0, 0);

    cluster.nodes[2].is_isolated = false;
    let map_version = cluster.get_map().get_version();
    cluster.wait_until(3, |cluster| {
        cluster.get_engine(2).get_map_version() >= map_version
    });
    cluster.expect_failure(2, 0, FailureReason::Unavailable);
    cluster.set_isolated(2, false);
    cluster.run_for_millis(100);
    assert_eq!(cluster.expect_outcome(Call::Claim, 2, 0), outcome);
}

/// The result was saved under the longer retention, which only its executor knows of.
#[test]
fn replicas_that_have_missed_a_longer_retention_keep_a_newer_result() {
    let mut cluster = Cluster::start(3);
    cluster.set_retention(SHORT_RETENTION);
    cluster.run_for_millis(1500);
    (0..2).for_each(|node| cluster.nodes[node].is_isolated = true);
    cluster.set_retention(None);
    cluster.run_for_millis(10);
    cluster.expect_outcome(Call::Claim, 2, 0);
    cluster.run_for_millis(100);
    cluster.network.blocked_links.extend([(2, 0), (2, 1)]);
    cluster.run_for_millis(4000);
    let event = cluster.run_call(Call::Lookup, 0, 0);
    assert!(matches!(event, Event::Saved { .. }), "{event:?}");
}

fn has_copy(cluster: &mut Cluster, node: usize) -> bool {
    let storage = cluster.get_engine(node).get_storage();
    let value = storage.get(Table::Outcomes, &compute_key(0).0);
    value.unwrap().is_some()
}

/// Leaves the survivor cut off, after it has expired request 0, which the others keep for ever.
fn expire_under_outdated_retention() -> Scenario {
    let mut scenario = Scenario::start();
    let (cluster, survivor) = (&mut scenario.cluster, scenario.survivor);
    cluster.function.retention = SHORT_RETENTION;
    cluster.set_retention(SHORT_RETENTION);
    cluster.expect_outcome(Call::Claim, survivor, 0);
    cluster.run_for_millis(1500);
    cluster.set_isolated(survivor, true);
    cluster.set_retention(None);
    cluster.wait_until(5, |cluster| !has_copy(cluster, survivor));
    scenario
}

#[test]
fn replica_refetches_what_it_expired_under_an_outdated_retention() {
    let mut scenario = expire_under_outdated_retention();
    scenario.cluster.set_isolated(scenario.survivor, false);
    scenario.cluster.run_for_millis(5000);
    scenario.kill_lost_nodes();
    scenario.wait_for_recovery(40);
    (scenario.cluster).expect_outcome(Call::Lookup, scenario.survivor, 0);
}

#[test]
fn replica_refetches_after_a_restart_with_the_longer_retention() {
    let mut scenario = expire_under_outdated_retention();
    let (cluster, survivor) = (&mut scenario.cluster, scenario.survivor);
    cluster.run_for_millis(200);
    cluster.kill_node(survivor);
    cluster.set_isolated(survivor, false);
    cluster.start_node(survivor);
    cluster.wait_until_replicated();
    assert!(has_copy(cluster, survivor));
}

#[test]
fn replica_that_has_yet_to_refetch_is_no_survivor() {
    let mut scenario = expire_under_outdated_retention();
    scenario.kill_lost_nodes();
    scenario.cluster.set_isolated(scenario.survivor, false);
    scenario.expect_wait_for_lost_nodes(40);
}

#[test]
fn replica_refetches_what_its_catch_up_skipped_as_expired() {
    let mut cluster = Cluster::start(6);
    let replicas = cluster.get_replicas(0);
    cluster.function.retention = SHORT_RETENTION;
    cluster.set_retention(SHORT_RETENTION);
    cluster.run_for_millis(100);
    cluster.set_isolated(replicas[0], true);
    cluster.expect_outcome(Call::Claim, replicas[1], 0);
    cluster.set_retention(None);
    cluster.run_for_millis(3500);
    cluster.network.close_connections(replicas[0]);
    // The node stays cut off from the controller.
    cluster.network.blocked_links.clear();
    cluster.run_for_millis(2500);
    assert!(!has_copy(&mut cluster, replicas[0]));
    cluster.set_isolated(replicas[0], false);
    cluster.wait_until(5, |cluster| has_copy(cluster, replicas[0]));
}

#[test]
fn disk_of_an_earlier_release_refetches_its_missing_outcomes() {
    const EXPIRY_TRACKING_KEY: [u8; 1] = [12];
    let mut cluster = Cluster::start(3);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.run_for_millis(3000);
    cluster.kill_node(0);
    let disk = &mut cluster.nodes[0].disk;
    disk.delete(Table::Outcomes, &compute_key(0).0).unwrap();
    disk.delete(Table::Metadata, &EXPIRY_TRACKING_KEY).unwrap();
    disk.write_log().unwrap();
    cluster.start_node(0);
    cluster.wait_until_replicated();
    assert!(has_copy(&mut cluster, 0));
}

/// Node 2 keeps its copy, because it hears of no other clock meanwhile.
#[test]
fn replicas_refetch_what_they_expired_while_their_clocks_were_ahead() {
    let mut cluster = Cluster::start(3);
    cluster.function.retention = LONG_RETENTION;
    cluster.set_retention(LONG_RETENTION);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.run_for_millis(3000);
    cluster.nodes[2].is_paused = true;
    (0..2).for_each(|node| cluster.nodes[node].clock_offset_seconds = 86_400);
    cluster.wait_until(4, |cluster| (0..2).all(|node| !has_copy(cluster, node)));
    (0..2).for_each(|node| cluster.nodes[node].clock_offset_seconds = 0);
    cluster.nodes[2].is_paused = false;
    cluster.wait_until(4, |cluster| (0..2).all(|node| has_copy(cluster, node)));
}

/// Node 0 executes the request and is one of its replicas.
#[test]
fn clock_that_is_wrong_from_the_start_does_not_shift_retention() {
    for offset_seconds in CLOCK_OFFSETS_SECONDS {
        let mut cluster = Cluster::start(3);
        cluster.function.retention = LONG_RETENTION;
        cluster.set_retention(LONG_RETENTION);
        cluster.expect_outcome(Call::Claim, 1, 0);
        cluster.run_for_millis(100);
        cluster.nodes[0].clock_offset_seconds = offset_seconds;
        cluster.restart_node(0);
        cluster.wait_until_replicated();
        cluster.expect_outcome(Call::Claim, 0, 1);
        cluster.run_for_millis(38_000);
        assert!(has_copy(&mut cluster, 0));
        (0..3).for_each(|node| cluster.expect_outcomes(Call::Lookup, node, 0..2));
        cluster.run_for_millis(5000);
        for node in 0..3 {
            let storage = cluster.get_engine(node).get_storage();
            assert_eq!(storage.get_entry_count(Table::Outcomes), 0);
        }
    }
}

#[test]
fn neither_of_two_clocks_shortens_retention() {
    for offset_seconds in CLOCK_OFFSETS_SECONDS {
        let mut cluster = Cluster::start(2);
        cluster.function.retention = LONG_RETENTION;
        cluster.set_retention(LONG_RETENTION);
        cluster.expect_outcome(Call::Claim, 0, 0);
        cluster.nodes[0].clock_offset_seconds = offset_seconds;
        cluster.run_for_millis(15_000);
        cluster.expect_outcome(Call::Claim, 0, 1);
        cluster.expect_outcome(Call::Claim, 1, 2);
        cluster.nodes[0].clock_offset_seconds = 0;
        cluster.run_for_millis(15_000);
        assert!(has_copy(&mut cluster, 0) && has_copy(&mut cluster, 1));
        (0..2).for_each(|node| cluster.expect_outcomes(Call::Lookup, node, 0..3));
    }
}
