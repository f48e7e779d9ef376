//! Results that one replica answers for.

use std::time::Duration;

use nearfield_membership::SHARD_COUNT;
use nearfield_replication::{Event, FailureReason, MemoryStorage};
use nearfield_wire::Selector;

use crate::deletion::delete_outcomes;
use crate::harness::{Call, Cluster};
use crate::node::create_identity;
use crate::search::{list_results, put_results, select_all};

#[test]
fn every_replica_answers_alone_and_sends_nothing() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..100);
    cluster.function.result_bytes = Some(200_000);
    cluster.expect_outcomes(Call::Claim, 0, 100..103);
    cluster.run_for_millis(1500);
    (0..3).for_each(|node| cluster.set_isolated(node, true));
    cluster.run_for_millis(20_000);
    for node in 0..3 {
        let sent_count = cluster.get_engine(node).get_statistics().messages_sent;
        cluster.expect_outcomes(Call::Claim, node, 0..50);
        cluster.expect_outcomes(Call::Lookup, node, 50..103);
        assert!(cluster.get_engine(node).get_statistics().messages_sent < sent_count + 10);
    }
}

#[test]
fn replica_that_has_imported_its_results_answers_alone() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..100);
    cluster.run_for_millis(1500);
    cluster.replace_disk(2, MemoryStorage::new());
    cluster.wait_until_replicated();
    assert_eq!(cluster.imported_count, 100);
    (0..2).for_each(|node| cluster.kill_node(node));
    cluster.expect_outcomes(Call::Lookup, 2, 0..100);
}

#[test]
fn node_that_is_no_replica_needs_one_of_them() {
    let mut cluster = Cluster::start(6);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.run_for_millis(100);
    for node in cluster.get_replicas(0).split_off(1) {
        cluster.set_isolated(node, true);
    }
    cluster.expect_outcome(Call::Claim, cluster.find_non_replica(0), 0);
}

#[test]
fn errors_and_results_near_their_expiry_need_a_quorum() {
    let mut cluster = Cluster::start(3);
    cluster.function.retention = Some(Duration::from_secs(8));
    cluster.expect_outcome(Call::Claim, 0, 0);
    (cluster.function.retention, cluster.function.result_bytes) = (None, None);
    cluster.expect_outcome(Call::Claim, 0, 1);
    cluster.set_isolated(0, true);
    (0..2).for_each(|request| cluster.expect_failure(0, request, FailureReason::Unavailable));
}

#[test]
fn restarted_replicas_serve_no_expired_result() {
    let mut cluster = Cluster::start(3);
    cluster.function.retention = Some(Duration::from_secs(3));
    cluster.expect_outcomes(Call::Claim, 0, 0..20);
    (0..3).for_each(|node| cluster.kill_node(node));
    cluster.run_for_millis(5000);
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.wait_until_replicated();
    for request in 0..20 {
        assert!(matches!(
            cluster.run_call(Call::Lookup, 0, request),
            Event::NotFound { .. }
        ));
    }
}

/// Restarts node 0 with its disk, and the other two with empty ones.
fn restart_without_quorum(cluster: &mut Cluster) {
    (0..3).for_each(|node| cluster.kill_node(node));
    (1..3).for_each(|node| cluster.nodes[node].disk = MemoryStorage::new());
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.run_for_millis(5000);
    assert_eq!(cluster.get_map().count_unavailable_shards(), SHARD_COUNT);
}

/// Expects every node to serve request 0, but not request 1, whose result is on the disk of node 0 too.
#[track_caller]
fn expect_withheld_result(cluster: &mut Cluster) {
    for node in 0..3 {
        cluster.expect_outcome(Call::Claim, node, 0);
        cluster.expect_failure(node, 1, FailureReason::Unavailable);
    }
    let storage = cluster.get_engine(0).get_storage();
    assert_eq!(storage.count_outcomes(), 2);
}

#[test]
fn shard_without_a_quorum_serves_no_deleted_result() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..2);
    cluster.run_for_millis(1500);
    restart_without_quorum(&mut cluster);
    cluster.expect_outcome(Call::Claim, 1, 1);
    let selector = Selector {
        params_sha256: Some(create_identity(1).as_ref().compute_params_sha256()),
        ..select_all()
    };
    // The next discard of ended results then is almost a second away.
    cluster.wait_until(5, |cluster| {
        cluster.get_engine(0).poll_timeout() > cluster.now + Duration::from_millis(900)
    });
    // Node 1 misses the deletion, so only the voter can withhold the result.
    cluster.nodes[1].is_isolated = true;
    let entries = list_results(cluster.get_engine(0).get_storage());
    delete_outcomes(&mut cluster, selector);
    // A disk may keep a deleted result for any time.
    put_results(cluster.get_engine(0).get_storage_mut(), &entries);
    expect_withheld_result(&mut cluster);
}

#[test]
fn shard_without_a_quorum_serves_no_expired_result() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.function.retention = Some(Duration::from_secs(30));
    cluster.expect_outcome(Call::Claim, 0, 1);
    cluster.run_for_millis(1500);
    restart_without_quorum(&mut cluster);
    cluster.expect_outcome(Call::Claim, 1, 1);
    cluster.run_for_millis(25_000);
    expect_withheld_result(&mut cluster);
}

#[test]
fn shard_without_a_quorum_serves_no_uncommitted_result() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.start_execution(0, 1, 1);
    cluster.network.blocked_links.extend([(0, 1), (0, 2)]);
    cluster.run_for_millis(1500);
    cluster.kill_node(0);
    cluster.network.blocked_links.clear();
    restart_without_quorum(&mut cluster);
    expect_withheld_result(&mut cluster);
}
