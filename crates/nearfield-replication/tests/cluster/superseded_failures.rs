//! A node that was down returns with a failure, which a result has replaced and then expired.

use std::time::Duration;

use nearfield_membership::FunctionChange;
use nearfield_replication::{Event, FailureReason, MemoryStorage};

use crate::harness::{Call, Cluster};
use crate::node::compute_key;
use crate::retention::{commit_change, create_version};
use crate::worker_failures::crash_worker;

const RETENTION: Duration = Duration::from_secs(30);
const ERROR_RETENTION: Duration = Duration::from_secs(300);

fn start_cluster(error_retention: Duration) -> Cluster {
    let mut cluster = Cluster::start(3);
    cluster.set_retention(None);
    let version = create_version(&cluster, [Some(RETENTION), Some(error_retention)]);
    commit_change(&mut cluster, FunctionChange::Deploy(version));
    cluster
}

fn count_outcomes(cluster: &mut Cluster, node: usize) -> usize {
    let storage = cluster.get_engine(node).get_storage();
    storage.count_outcomes()
}

/// Starts node 0 once request 0 has expired, and expects the next run to be a first attempt.
#[track_caller]
fn expect_first_attempt_after_return(cluster: &mut Cluster) {
    cluster.run_for_millis(RETENTION.as_millis() as u64 + 5000);
    cluster.start_node(0);
    cluster.wait_until_replicated();
    cluster.run_for_millis(3000);
    // Node 1 merges the claim records of node 0, and both are then in every quorum.
    cluster.restart_node(1);
    cluster.wait_until_replicated();
    cluster.kill_node(2);
    cluster.history.allow_rerun(0);
    cluster.run_call(Call::Claim, 0, 0);
    let key = compute_key(0);
    assert_eq!(
        cluster.events[&(0, 0)][0],
        Event::Granted { key, attempt: 1 }
    );
}

/// Fills all replicas by catch-up alone, and leaves node 0 down with the disk that it has now.
fn replace_disks(cluster: &mut Cluster) {
    let stale_disk = cluster.nodes[0].disk.clone();
    for node in 0..3 {
        cluster.replace_disk(node, MemoryStorage::new());
        cluster.run_for_millis(5000);
        assert_eq!(count_outcomes(cluster, node), 1);
    }
    cluster.kill_node(0);
    cluster.nodes[0].disk = stale_disk;
}

#[test]
fn crash_of_a_worker_does_not_count_again() {
    for replaces_disks in [false, true] {
        let mut cluster = start_cluster(ERROR_RETENTION);
        cluster.start_execution(0, 0, 60);
        crash_worker(&mut cluster, 0);
        cluster.run_for_millis(300);
        cluster.kill_node(0);
        cluster.run_for_millis(15_000);
        cluster.expect_outcome(Call::Claim, 1, 0);
        if replaces_disks {
            replace_disks(&mut cluster);
        }
        expect_first_attempt_after_return(&mut cluster);
    }
}

#[test]
fn crash_of_a_node_does_not_count_again() {
    for error_retention in [RETENTION, ERROR_RETENTION] {
        let mut cluster = start_cluster(error_retention);
        cluster.start_execution(0, 0, 60);
        cluster.kill_node(0);
        cluster.run_for_millis(15_000);
        cluster.expect_outcome(Call::Claim, 1, 0);
        expect_first_attempt_after_return(&mut cluster);
    }
}

/// Leaves node 0 down with the error of request 0, which the others have replaced with a result.
fn clear_error(cluster: &mut Cluster) {
    cluster.function.result_bytes = None;
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.run_for_millis(300);
    cluster.kill_node(0);
    cluster.run_for_millis(15_000);
    cluster.run_call(Call::Reset, 1, 0);
    cluster.history.allow_rerun(0);
    cluster.function.result_bytes = Some(100_000);
    cluster.expect_outcome(Call::Claim, 1, 0);
}

#[test]
fn cleared_error_does_not_return_after_the_result_was_copied_to_new_disks() {
    let mut cluster = start_cluster(ERROR_RETENTION);
    clear_error(&mut cluster);
    replace_disks(&mut cluster);
    expect_first_attempt_after_return(&mut cluster);
}

#[test]
fn tombstone_of_an_expired_result_ends_with_the_error_retention() {
    let mut cluster = start_cluster(ERROR_RETENTION);
    clear_error(&mut cluster);
    cluster.run_for_millis(ERROR_RETENTION.as_millis() as u64 - 5000);
    assert_eq!(count_outcomes(&mut cluster, 1), 1);
    cluster.run_for_millis(10_000);
    assert_eq!(count_outcomes(&mut cluster, 1), 0);
    expect_first_attempt_after_return(&mut cluster);
}

#[test]
fn exhaustion_after_a_reset_ends_with_the_error_retention() {
    let mut cluster = start_cluster(RETENTION);
    cluster.run_call(Call::Reset, 1, 0);
    for node in 0..2 {
        cluster.start_execution(node, 0, 60);
        cluster.restart_node(node);
        cluster.wait_until_replicated();
    }
    cluster.expect_failure(2, 0, FailureReason::Exhausted);
    cluster.run_for_millis(RETENTION.as_millis() as u64 - 5000);
    cluster.expect_failure(2, 0, FailureReason::Exhausted);
    cluster.run_for_millis(10_000);
    cluster.history.allow_rerun(0);
    cluster.expect_outcome(Call::Claim, 2, 0);
}
