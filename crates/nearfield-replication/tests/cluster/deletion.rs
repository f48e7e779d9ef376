//! Deletions and changes of retention, which apply to the outcomes that are already saved.

use std::ops::Range;
use std::time::Duration;

use nearfield_membership::Operation;
use nearfield_replication::{Event, FailureReason, MemoryStorage, Table};
use nearfield_wire::{Selector, Time};

use crate::harness::{Call, Cluster};
use crate::node::{compute_key, create_identity};
use crate::search::select_all;

pub fn delete_outcomes(cluster: &mut Cluster, selector: Selector) {
    let map_version = cluster.get_map().get_version();
    cluster
        .submit_operation(Operation::Delete {
            selector,
            map_version,
        })
        .unwrap();
    cluster.wait_until(1, |cluster| cluster.get_map().get_version() > map_version);
    cluster.run_for_millis(5);
}

#[track_caller]
fn expect_absent(cluster: &mut Cluster, node: usize, requests: Range<u32>) {
    for request in requests {
        let event = cluster.run_call(Call::Lookup, node, request);
        assert_eq!(
            event,
            Event::NotFound {
                key: compute_key(request)
            }
        );
        cluster.history.allow_rerun(request);
    }
}

#[track_caller]
fn wait_for_outcome_count(cluster: &mut Cluster, expected: usize) {
    cluster.wait_until(5, |cluster| {
        (0..3).all(|node| cluster.get_engine(node).get_storage().count_outcomes() == expected)
    });
}

#[track_caller]
fn wait_for_entry_count(cluster: &mut Cluster, table: Table, expected: usize) {
    cluster.wait_until(5, |cluster| {
        (0..3).all(|node| {
            cluster
                .get_engine(node)
                .get_storage()
                .get_entry_count(table)
                == expected
        })
    });
}

#[test]
fn deleted_results_never_return_from_a_replica_that_was_down() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..1500);
    cluster.function.result_bytes = Some(200_000);
    cluster.expect_outcomes(Call::Claim, 0, 1500..1503);
    cluster.function.result_bytes = Some(64);
    cluster.run_for_millis(1500);
    cluster.kill_node(2);
    delete_outcomes(
        &mut cluster,
        Selector {
            version: Some("2".into()),
            ..select_all()
        },
    );
    cluster.expect_outcomes(Call::Lookup, 0, 0..10);

    delete_outcomes(&mut cluster, select_all());
    assert_eq!(cluster.get_map().get_deletions().len(), 1);
    expect_absent(&mut cluster, 0, 0..10);
    cluster.expect_outcomes(Call::Claim, 1, 0..5);
    cluster.start_node(2);
    cluster.wait_until_replicated();
    cluster.expect_outcomes(Call::Lookup, 2, 0..5);
    expect_absent(&mut cluster, 2, 5..50);
    wait_for_outcome_count(&mut cluster, 5);
    wait_for_entry_count(&mut cluster, Table::Segments, 0);
}

#[test]
pub fn rerun_on_a_node_that_has_missed_the_deletion_is_kept() {
    let mut cluster = Cluster::start(4);
    let executor = cluster.find_non_replica(0);
    cluster.expect_outcome(Call::Claim, executor, 0);
    cluster.nodes[executor].is_isolated = true;
    delete_outcomes(&mut cluster, select_all());
    cluster.history.allow_rerun(0);
    let number = cluster.get_map().get_deletions()[0].number;
    let outcome = cluster.expect_outcome(Call::Claim, executor, 0);
    assert!(cluster.get_engine(executor).get_map_version() < number);
    cluster.set_isolated(executor, false);
    cluster.run_for_millis(3000);
    assert_eq!(cluster.expect_outcome(Call::Lookup, executor, 0), outcome);
}

#[test]
fn deletion_by_digest_or_age_spares_the_other_results() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..10);
    cluster.wait_until(10, |cluster| {
        cluster.now >= Time::ZERO + Duration::from_secs(5)
    });
    cluster.expect_outcomes(Call::Claim, 0, 10..20);
    let params_sha256 = Some(create_identity(10).as_ref().compute_params_sha256());
    let shard = Some(compute_key(10).get_shard());
    delete_outcomes(
        &mut cluster,
        Selector {
            params_sha256,
            shard,
            ..select_all()
        },
    );
    wait_for_outcome_count(&mut cluster, 19);
    delete_outcomes(
        &mut cluster,
        Selector {
            saved_before: Some(5),
            ..select_all()
        },
    );
    expect_absent(&mut cluster, 1, 0..11);
    cluster.expect_outcomes(Call::Lookup, 1, 11..20);
}

#[test]
fn changed_retention_applies_to_saved_results() {
    let mut cluster = Cluster::start(3);
    cluster.function.retention = Some(Duration::from_secs(3));
    cluster.set_retention(cluster.function.retention);
    cluster.expect_outcomes(Call::Claim, 0, 0..600);
    cluster.set_retention(None);
    cluster.run_for_millis(10_000);
    cluster.expect_outcomes(Call::Lookup, 1, 0..600);

    cluster.set_retention(Some(Duration::from_secs(15)));
    cluster.run_for_millis(3000);
    cluster.expect_outcomes(Call::Lookup, 1, 0..600);
    wait_for_outcome_count(&mut cluster, 0);
    wait_for_entry_count(&mut cluster, Table::Expiry, 0);
}

/// A request that joins the operation after the deletion would see the old bytes, and then new ones.
#[test]
fn outcome_that_is_deleted_while_its_store_is_delayed_is_not_reported() {
    for result_bytes in [64, 200_000] {
        let mut cluster = Cluster::start(4);
        cluster.function.result_bytes = Some(result_bytes);
        let executor = cluster.find_non_replica(0);
        cluster.start_execution(executor, 0, 1);
        let links = (0..4).map(|node| (executor, node));
        cluster.network.blocked_links.extend(links);
        cluster.run_for_millis(1100);
        delete_outcomes(&mut cluster, select_all());
        cluster.network.blocked_links.clear();
        let key = compute_key(0);
        assert_eq!(cluster.finish_call(executor, 0), Event::NotFound { key });
        cluster.history.allow_rerun(0);
        let outcome = cluster.expect_outcome(Call::Claim, executor, 0);
        assert_eq!(cluster.expect_outcome(Call::Lookup, 0, 0), outcome);
    }
}

#[test]
fn node_that_knows_of_a_deletion_ignores_a_replica_that_does_not() {
    let mut cluster = Cluster::start(4);
    let reader = cluster.find_non_replica(0);
    cluster.expect_outcome(Call::Claim, reader, 0);
    cluster.run_for_millis(100);
    let lagging_replica = cluster.get_replicas(0)[0];
    cluster.nodes[lagging_replica].is_isolated = true;
    delete_outcomes(&mut cluster, select_all());
    expect_absent(&mut cluster, reader, 0..1);
    let outcome = cluster.expect_outcome(Call::Claim, reader, 0);
    assert_eq!(cluster.expect_outcome(Call::Lookup, reader, 0), outcome);
}

/// Delays the store of a result while `end_result` ends its lifetime, and another attempt crashes.
/// `end_result` gets the late executor. Returns the last event of that node.
fn store_late(mut cluster: Cluster, end_result: impl Fn(&mut Cluster, usize)) -> Event {
    let (key, replicas) = (compute_key(0), cluster.get_replicas(0));
    let others = Vec::from_iter((0..5).filter(|node| !replicas.contains(node)));
    let (late_executor, crashing_executor) = (others[0], others[1]);
    cluster.start_execution(late_executor, 0, 1);
    // The replicas store the result, but their acknowledgements are lost.
    let links = replicas.iter().map(|node| (*node, late_executor));
    cluster.network.blocked_links.extend(links);
    cluster.run_for_millis(1100);
    let links = replicas.iter().map(|node| (late_executor, *node));
    cluster.network.blocked_links.extend(links);
    end_result(&mut cluster, late_executor);
    cluster.history.allow_rerun(0);

    cluster.start_execution(crashing_executor, 0, 60);
    cluster.restart_node(crashing_executor);
    cluster.run_for_millis(200);
    cluster.network.close_connections(late_executor);
    cluster.network.blocked_links.clear();
    cluster.run_for_millis(600);
    cluster.nodes[late_executor].is_isolated = false;
    let event = cluster.finish_call(late_executor, 0);
    cluster.history.outcomes.clear();
    cluster.wait_until_replicated();

    cluster.start_execution(replicas[0], 0, 60);
    assert_eq!(
        cluster.events[&(replicas[0], 0)],
        [Event::Granted { key, attempt: 2 }]
    );
    event
}

#[test]
pub fn late_store_of_a_deleted_result_keeps_the_attempts_made_since() {
    for has_old_map in [false, true] {
        let event = store_late(Cluster::start(5), |cluster, late_executor| {
            // This cuts the node off from the controller only.
            cluster.nodes[late_executor].is_isolated = has_old_map;
            delete_outcomes(cluster, select_all());
        });
        assert_eq!(
            event,
            Event::NotFound {
                key: compute_key(0)
            }
        );
    }
}

#[test]
pub fn late_store_of_an_expired_result_keeps_the_attempts_made_since() {
    let mut cluster = Cluster::start(5);
    cluster.function.retention = Some(Duration::from_secs(1));
    cluster.set_retention(cluster.function.retention);
    store_late(cluster, |cluster, _| cluster.run_for_millis(2000));
}

#[test]
fn deletion_clears_the_attempts_of_crashed_nodes() {
    let mut cluster = Cluster::start(3);
    for _ in 0..2 {
        cluster.start_execution(0, 1, 60);
        cluster.restart_node(0);
        cluster.wait_until_replicated();
    }
    // The second refusal comes from the tombstone.
    for node in [2, 1] {
        cluster.expect_failure(node, 1, nearfield_replication::FailureReason::Exhausted);
    }
    delete_outcomes(&mut cluster, select_all());
    cluster.history.allow_rerun(1);
    cluster.expect_outcome(Call::Claim, 2, 1);
}

/// Request 0 crashes two nodes, and nobody calls it afterwards.
fn crash_two_nodes(retention: Option<Duration>) -> Cluster {
    let mut cluster = Cluster::start(3);
    cluster.raise_protocol_version();
    cluster.set_retention(retention);
    cluster.run_for_millis(1500);
    for node in 0..2 {
        cluster.start_execution(node, 0, 60);
        cluster.restart_node(node);
        cluster.wait_until_replicated();
    }
    cluster.run_for_millis(2000);
    cluster
}

#[test]
fn deletion_clears_the_attempts_of_node_crashes_on_new_disks_too() {
    for replaces_disks in [false, true] {
        let mut cluster = crash_two_nodes(None);
        for node in (0..3).filter(|_| replaces_disks) {
            cluster.kill_node(node);
            cluster.replace_disk(node, MemoryStorage::new());
            cluster.start_node(node);
            cluster.wait_until_replicated();
        }
        delete_outcomes(&mut cluster, select_all());
        expect_absent(&mut cluster, 2, 0..1);
        // The deletion does not apply to later crashes.
        for node in 0..2 {
            cluster.start_execution(node, 0, 60);
            cluster.restart_node(node);
            cluster.wait_until_replicated();
        }
        cluster.expect_failure(2, 0, FailureReason::Exhausted);
    }
}

#[test]
fn attempts_of_node_crashes_expire_only_after_their_retention() {
    for (millis, has_expired) in [(10_000, false), (25_000, true)] {
        let mut cluster = crash_two_nodes(Some(Duration::from_secs(20)));
        cluster.run_for_millis(millis);
        match has_expired {
            true => expect_absent(&mut cluster, 2, 0..1),
            false => cluster.expect_failure(2, 0, FailureReason::Exhausted),
        }
    }
}

#[test]
fn deletion_of_another_request_keeps_the_attempts_of_node_crashes() {
    let mut cluster = crash_two_nodes(None);
    let selector = Selector {
        params_sha256: Some(create_identity(1).as_ref().compute_params_sha256()),
        ..select_all()
    };
    delete_outcomes(&mut cluster, selector);
    cluster.expect_failure(2, 0, FailureReason::Exhausted);
}
