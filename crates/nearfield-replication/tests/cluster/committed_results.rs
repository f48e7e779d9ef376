//! Results that one replica answers for.

use std::time::Duration;

use nearfield_replication::{Event, FailureReason};

use crate::harness::{Call, Cluster};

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
