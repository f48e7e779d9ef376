//! Errors that expire before the crashed attempts do, as with the default `error_retention`.

use std::time::Duration;

use nearfield_membership::FunctionChange;
use nearfield_replication::{Event, FailureReason, MAX_ATTEMPTS, Outcome, Settings};
use rand::Rng;

use crate::harness::{Call, Cluster};
use crate::retention::{commit_change, create_version};
use crate::worker_failures::crash_worker;

const ERROR_RETENTION: Duration = Duration::from_secs(20);
/// How long an error may outlive its retention.
const MAX_EXPIRY_DELAY: Duration = Duration::from_secs(10);

fn set_error_retention(cluster: &mut Cluster, error_retention: Option<Duration>) {
    let mut version = create_version(cluster, [None, None]);
    version.error_retention = error_retention;
    commit_change(cluster, FunctionChange::Deploy(version));
}

fn start_cluster(node_count: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::start_with_settings(node_count, Settings::default(), seed);
    cluster.set_retention(None);
    set_error_retention(&mut cluster, Some(ERROR_RETENTION));
    cluster.function.result_bytes = None;
    cluster
}

fn wait_for_expiry(cluster: &mut Cluster) {
    cluster.run_for_millis((ERROR_RETENTION + MAX_EXPIRY_DELAY).as_millis() as u64);
    cluster.history.allow_rerun(0);
}

fn crash_node(cluster: &mut Cluster, node: usize) {
    cluster.restart_node(node);
    cluster.wait_until_replicated();
}

#[test]
fn error_is_repeated_until_it_expires_and_leaves_nothing() {
    let mut cluster = start_cluster(3, 0);
    let error = cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.run_for_millis(ERROR_RETENTION.as_millis() as u64 - 1000);
    assert_eq!(cluster.expect_outcome(Call::Claim, 1, 0), error);
    cluster.run_for_millis(MAX_EXPIRY_DELAY.as_millis() as u64);
    for node in 0..3 {
        let storage = cluster.get_engine(node).get_storage();
        assert_eq!(storage.count_outcomes(), 0);
    }
    cluster.history.allow_rerun(0);
    assert_ne!(cluster.expect_outcome(Call::Claim, 1, 0), error);
}

/// Runs one identity whose executions crash where `seed` has a bit, and otherwise end in an error.
fn run_seed(seed: u64) {
    let node_count = [3, 4][seed as usize / 16 % 2];
    let mut cluster = start_cluster(node_count, seed);
    let (mut crash_count, mut errors) = (0, Vec::new());
    for step in 0..5 {
        let node = cluster.random.random_range(0..node_count);
        let absent_node = (node + cluster.random.random_range(1..node_count)) % node_count;
        let is_crash = step < 4 && seed >> step & 1 == 1;
        // A node that is down misses the error, and returns with the crash before it.
        if !is_crash && cluster.random.random() {
            cluster.kill_node(absent_node);
            cluster.run_for_millis(15_000);
        }
        if crash_count == MAX_ATTEMPTS {
            let event = cluster.run_call(Call::Claim, node, 0);
            let is_exhausted = matches!(
                event,
                Event::Failed {
                    reason: FailureReason::Exhausted,
                    ..
                }
            );
            assert!(
                is_exhausted,
                "seed {seed}: the identity can crash a third time"
            );
        } else if is_crash {
            cluster.start_execution(node, 0, 60);
            let crash = [crash_worker, crash_node][cluster.random.random_range(0..2)];
            crash(&mut cluster, node);
            crash_count += 1;
        } else {
            let error = cluster.expect_outcome(Call::Claim, node, 0);
            assert!(
                !errors.contains(&error),
                "seed {seed}: an error has outlived its retention"
            );
            errors.push(error);
        }
        wait_for_expiry(&mut cluster);
        cluster.start_node(absent_node);
        cluster.wait_until_replicated();
        // A node whose shards have all moved away counts as replicated before its first lease.
        cluster.wait_until(1, |cluster| {
            (cluster.nodes[absent_node].process.as_ref())
                .is_some_and(|process| process.agent.may_claim(cluster.now))
        });
    }
}

#[test]
pub fn errors_expire_and_no_identity_crashes_three_times() {
    (0..32).for_each(run_seed);
}

#[test]
pub fn attempts_that_a_reset_has_cleared_do_not_return_when_a_later_error_expires() {
    let mut cluster = start_cluster(3, 0);
    for _ in 0..MAX_ATTEMPTS {
        cluster.start_execution(0, 0, 60);
        crash_worker(&mut cluster, 0);
    }
    cluster.run_for_millis(300);
    cluster.kill_node(0);
    cluster.run_for_millis(15_000);
    cluster.run_call(Call::Reset, 1, 0);
    cluster.history.allow_rerun(0);
    cluster.expect_outcome(Call::Claim, 1, 0);
    wait_for_expiry(&mut cluster);
    cluster.start_node(0);
    cluster.wait_until_replicated();
    cluster.run_for_millis(3000);
    cluster.kill_node(2);
    cluster.expect_outcome(Call::Claim, 0, 0);
}

#[test]
fn longer_error_retention_keeps_attempts_and_live_errors_and_revives_none() {
    let mut cluster = start_cluster(3, 0);
    for _ in 0..MAX_ATTEMPTS {
        cluster.start_execution(0, 0, 60);
        crash_worker(&mut cluster, 0);
    }
    let expired_error = cluster.expect_outcome(Call::Claim, 0, 1);
    cluster.run_for_millis(500);
    let old_disk = cluster.get_engine(0).get_storage().clone();
    wait_for_expiry(&mut cluster);
    let live_error = cluster.expect_outcome(Call::Claim, 0, 2);
    set_error_retention(&mut cluster, None);
    cluster.replace_disk(0, old_disk);
    cluster.wait_until_replicated();
    wait_for_expiry(&mut cluster);
    cluster.kill_node(1);

    cluster.expect_failure(0, 0, FailureReason::Exhausted);
    assert_eq!(cluster.expect_outcome(Call::Claim, 0, 2), live_error);
    cluster.history.allow_rerun(1);
    let outcome = cluster.expect_outcome(Call::Claim, 0, 1);
    assert!(matches!(outcome, Outcome::Error(_)) && outcome != expired_error);
}
