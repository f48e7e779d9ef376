//! Changes of retention that some replicas miss.

use std::time::Duration;

use nearfield_replication::{Event, FailureReason};

use crate::harness::{Call, Cluster};

const SHORT_RETENTION: Option<Duration> = Some(Duration::from_secs(2));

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
