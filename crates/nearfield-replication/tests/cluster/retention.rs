//! Changes of retention that some replicas miss.

use std::time::Duration;

use nearfield_membership::{FunctionChange, FunctionVersion, Operation};
use nearfield_replication::{Event, FailureReason, MemoryStorage, Outcome, Storage, Table};

use crate::harness::{Call, Cluster};
use crate::node::compute_key;
use crate::scenario::Scenario;

const SHORT_RETENTION: Option<Duration> = Some(Duration::from_secs(2));
const LONG_RETENTION: Option<Duration> = Some(Duration::from_secs(40));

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

pub fn has_copy(cluster: &mut Cluster, node: usize) -> bool {
    let storage = cluster.get_engine(node).get_storage();
    storage.has_outcome(compute_key(0))
}

/// Leaves the survivor cut off for longer than the only retention that it knows. The others keep
/// request 0 for ever.
fn miss_longer_retention() -> Scenario {
    let mut scenario = Scenario::start();
    let (cluster, survivor) = (&mut scenario.cluster, scenario.survivor);
    cluster.function.retention = SHORT_RETENTION;
    cluster.set_retention(SHORT_RETENTION);
    cluster.expect_outcome(Call::Claim, survivor, 0);
    cluster.run_for_millis(1500);
    cluster.set_isolated(survivor, true);
    remove_retention(cluster);
    cluster.run_for_millis(5000);
    assert!(has_copy(cluster, survivor));
    scenario
}

#[test]
fn replica_that_has_missed_a_longer_retention_survives_with_its_results() {
    let mut scenario = miss_longer_retention();
    scenario.cluster.set_isolated(scenario.survivor, false);
    scenario.cluster.run_for_millis(5000);
    scenario.kill_lost_nodes();
    scenario.wait_for_recovery(40);
    (scenario.cluster).expect_outcome(Call::Lookup, scenario.survivor, 0);
}

#[test]
fn replica_keeps_its_results_through_a_restart_with_the_longer_retention() {
    let mut scenario = miss_longer_retention();
    let (cluster, survivor) = (&mut scenario.cluster, scenario.survivor);
    cluster.kill_node(survivor);
    cluster.set_isolated(survivor, false);
    cluster.start_node(survivor);
    cluster.wait_until_replicated();
    assert!(has_copy(cluster, survivor));
}

#[test]
fn replica_that_has_missed_a_longer_retention_copies_older_results() {
    let mut cluster = Cluster::start(6);
    let replicas = cluster.get_replicas(0);
    cluster.function.retention = SHORT_RETENTION;
    cluster.set_retention(SHORT_RETENTION);
    cluster.run_for_millis(100);
    cluster.set_isolated(replicas[0], true);
    cluster.expect_outcome(Call::Claim, replicas[1], 0);
    remove_retention(&mut cluster);
    cluster.run_for_millis(3500);
    cluster.network.close_connections(replicas[0]);
    // The node stays cut off from the controller.
    cluster.network.blocked_links.clear();
    cluster.run_for_millis(2500);
    assert!(has_copy(&mut cluster, replicas[0]));
}

#[test]
fn disk_of_an_earlier_release_refetches_its_missing_outcomes() {
    const EXPIRY_TRACKING_KEY: [u8; 1] = [12];
    let mut cluster = Cluster::start(3);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.run_for_millis(3000);
    cluster.kill_node(0);
    let disk = &mut cluster.nodes[0].disk;
    for result in disk.read_results(compute_key(0)).unwrap() {
        disk.delete(Table::Results, &result.encode_entry_key())
            .unwrap();
    }
    assert!(!disk.has_outcome(compute_key(0)));
    disk.delete(Table::Metadata, &EXPIRY_TRACKING_KEY).unwrap();
    disk.write_log().unwrap();
    cluster.start_node(0);
    cluster.wait_until_replicated();
    assert!(has_copy(&mut cluster, 0));
}

/// Returns version 1 of the function with `retention` and `error_retention`.
pub fn create_version(
    cluster: &Cluster,
    retentions: [Option<Duration>; 2],
) -> Box<FunctionVersion> {
    let mut version = cluster.get_map().find_version("/ocr", "1").unwrap().clone();
    [version.retention, version.error_retention] = retentions;
    version.attempt_retention = version.error_retention;
    version.into()
}

/// Has the leader commit `change`, which `Cluster::set_retention` bypasses.
pub fn commit_change(cluster: &mut Cluster, change: FunctionChange) {
    let operation = Operation::ChangeFunction {
        function: "/ocr".into(),
        change: change.clone(),
    };
    cluster.wait_until(10, |cluster| {
        cluster.submit_operation(operation.clone()).is_ok()
    });
    cluster.wait_until(10, |cluster| {
        change.is_applied(cluster.get_map(), "/ocr") == Ok(true)
    });
}

fn remove_retention(cluster: &mut Cluster) {
    let version = create_version(cluster, [None; 2]);
    commit_change(cluster, FunctionChange::Deploy(version));
}

/// Leaves node 0 down with the first result of request 0, whose second result has expired too.
fn expire_two_results(error_retention: Option<Duration>) -> Cluster {
    let mut cluster = Cluster::start(3);
    cluster.function.retention = SHORT_RETENTION;
    cluster.set_retention(SHORT_RETENTION);
    let version = create_version(&cluster, [SHORT_RETENTION, error_retention]);
    commit_change(&mut cluster, FunctionChange::Deploy(version));
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.run_for_millis(300);
    cluster.kill_node(0);
    cluster.run_for_millis(4000);
    cluster.history.allow_rerun(0);
    cluster.expect_outcome(Call::Claim, 1, 0);
    cluster.wait_until(5, |cluster| (1..3).all(|node| !has_copy(cluster, node)));
    cluster
}

#[test]
fn longer_retention_does_not_revive_a_superseded_result() {
    for restarts_cluster in [false, true] {
        let mut cluster = expire_two_results(SHORT_RETENTION);
        if restarts_cluster {
            cluster.restart_controller(cluster.get_map().clone());
            (0..3).for_each(|node| cluster.restart_node(node));
            // Node 0 cannot catch up before the change.
            cluster.network.blocked_links.extend([(1, 0), (2, 0)]);
        }
        remove_retention(&mut cluster);
        cluster.network.blocked_links.clear();
        cluster.restart_node(0);
        cluster.wait_until_replicated();
        let event = cluster.run_call(Call::Lookup, 0, 0);
        // `History` accepts only the second result.
        assert!(
            matches!(event, Event::NotFound { .. } | Event::Saved { .. }),
            "{event:?}"
        );
    }
}

/// Starts node 0, whose disk has an expired outcome of request 0.
fn expect_no_revival(cluster: &mut Cluster) {
    cluster.start_node(0);
    cluster.wait_until_replicated();
    // Node 0 is then in every quorum.
    cluster.nodes[2].is_paused = true;
    let event = cluster.run_call(Call::Lookup, 0, 0);
    assert!(matches!(event, Event::NotFound { .. }), "{event:?}");
    cluster.nodes[2].is_paused = false;
}

#[test]
pub fn longer_retention_revives_no_result_if_errors_had_the_longer_one() {
    let mut cluster = expire_two_results(Some(Duration::from_secs(3600)));
    remove_retention(&mut cluster);
    expect_no_revival(&mut cluster);
}

#[test]
fn longer_retention_revives_no_result_after_a_disk_replacement() {
    for delay_millis in [5000, 0] {
        let mut cluster = expire_two_results(SHORT_RETENTION);
        cluster.replace_disk(1, MemoryStorage::new());
        cluster.run_for_millis(delay_millis);
        remove_retention(&mut cluster);
        expect_no_revival(&mut cluster);
    }
}

/// Node 0 is down with the error, while the others clear it and expire the results that follow.
#[test]
fn cleared_error_does_not_return_after_a_later_result_has_expired() {
    for (result_bytes, run_count) in [(10, 1), (100_000, 2)] {
        let mut cluster = Cluster::start(3);
        cluster.set_retention(None);
        let version = create_version(&cluster, [SHORT_RETENTION, Some(Duration::from_secs(3600))]);
        commit_change(&mut cluster, FunctionChange::Deploy(version));
        cluster.function.result_bytes = None;
        cluster.expect_outcome(Call::Claim, 0, 0);
        cluster.run_for_millis(300);
        cluster.kill_node(0);
        cluster.run_call(Call::Reset, 1, 0);
        cluster.function.result_bytes = Some(result_bytes);
        for _ in 0..run_count {
            cluster.history.allow_rerun(0);
            cluster.expect_outcome(Call::Claim, 1, 0);
            cluster.run_for_millis(6000);
        }
        expect_no_revival(&mut cluster);
        // Node 0 is now in every quorum.
        cluster.kill_node(2);
        cluster.run_for_millis(15_000);
        cluster.history.allow_rerun(0);
        let outcome = cluster.expect_outcome(Call::Claim, 0, 0);
        assert!(matches!(outcome, Outcome::Result(_)), "{outcome:?}");
    }
}

/// The new leader hears only from nodes that have never had the result.
#[test]
fn longer_retention_revives_no_result_whose_replicas_are_down() {
    let mut cluster = Cluster::start(9);
    cluster.set_retention(SHORT_RETENTION);
    let replicas = cluster.get_replicas(0);
    cluster.expect_outcome(Call::Claim, replicas[0], 0);
    cluster.run_for_millis(300);
    cluster.kill_node(replicas[0]);
    cluster.run_for_millis(4000);
    cluster.history.allow_rerun(0);
    cluster.expect_outcome(Call::Claim, replicas[1], 0);
    cluster.run_for_millis(5000);
    replicas[1..]
        .iter()
        .for_each(|node| cluster.kill_node(*node));
    cluster.restart_controller(cluster.get_map().clone());
    remove_retention(&mut cluster);
    replicas.iter().for_each(|node| cluster.start_node(*node));
    cluster.wait_until_replicated();
    let event = cluster.run_call(Call::Lookup, replicas[0], 0);
    assert!(matches!(event, Event::NotFound { .. }), "{event:?}");
}

/// Request 0 has an outcome of the class with the shorter retention, and request 1 one of the other.
#[test]
fn longer_retention_of_one_class_deletes_only_that_class() {
    for (retentions, result_bytes) in [
        ([SHORT_RETENTION, LONG_RETENTION], [Some(10), None]),
        ([None, SHORT_RETENTION], [None, Some(10)]),
    ] {
        let mut cluster = Cluster::start(3);
        cluster.set_retention(None);
        let version = create_version(&cluster, retentions);
        commit_change(&mut cluster, FunctionChange::Deploy(version));
        for (request, result_bytes) in (0..).zip(result_bytes) {
            cluster.function.result_bytes = result_bytes;
            cluster.expect_outcome(Call::Claim, 0, request);
        }
        cluster.run_for_millis(300);
        cluster.kill_node(0);
        cluster.run_for_millis(6000);
        remove_retention(&mut cluster);
        expect_no_revival(&mut cluster);
        cluster.expect_outcome(Call::Lookup, 0, 1);
    }
}

#[test]
fn longer_retention_keeps_every_live_result() {
    let mut cluster = Cluster::start(3);
    cluster.function.retention = SHORT_RETENTION;
    cluster.set_retention(SHORT_RETENTION);
    for request in 0..30 {
        cluster.run_for_millis(200);
        cluster.expect_outcome(Call::Claim, 1, request);
    }
    let list_live_requests = |cluster: &mut Cluster| {
        Vec::from_iter((0..30).filter(|request| {
            matches!(
                cluster.run_call(Call::Lookup, 1, *request),
                Event::Saved { .. }
            )
        }))
    };
    // Late in a second, the nodes have reported its expiries, and the next ones are not due yet.
    cluster.wait_until(2, |cluster| cluster.now.as_millis() % 1000 == 100);
    let expected = list_live_requests(&mut cluster);
    cluster.wait_until(2, |cluster| cluster.now.as_millis() % 1000 == 950);
    remove_retention(&mut cluster);
    cluster.run_for_millis(10_000);
    assert!((1..30).contains(&expected.len()));
    assert_eq!(list_live_requests(&mut cluster), expected);
}

mod known_issues {
    use super::*;

    /// `set_retention` commits what a leader of release 0.5.0 does: a longer retention, and no deletion.
    #[test]
    #[should_panic(expected = "the expired result has returned")]
    fn old_disk_revives_no_result_that_expired_before_an_old_leader_lengthened_its_retention() {
        let mut cluster = Cluster::start(3);
        cluster.set_retention(SHORT_RETENTION);
        cluster.expect_outcome(Call::Claim, 0, 0);
        cluster.run_for_millis(500);
        let old_disk = cluster.get_engine(0).get_storage().clone();
        cluster.wait_until(10, |cluster| (0..3).all(|node| !has_copy(cluster, node)));
        cluster.set_retention(None);
        cluster.replace_disk(0, old_disk);
        cluster.wait_until_replicated();
        cluster.kill_node(1);
        let event = cluster.run_call(Call::Lookup, 0, 0);
        assert!(
            !matches!(event, Event::Saved { .. }),
            "the expired result has returned"
        );
    }
}
