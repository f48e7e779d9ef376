//! Transfer, cleanup and expiry of outcomes that have segments.

use std::collections::BTreeSet;
use std::time::Duration;

use nearfield_replication::{Event, Outcome, Table};
use nearfield_wire::compute_sha256;
use nearfield_wire::transfer::WorkSpawner;

use crate::deletion::delete_outcomes;
use crate::harness::{Call, Cluster};
use crate::node::compute_key;
use crate::search::select_all;

fn count_segments(cluster: &mut Cluster, node: usize) -> usize {
    cluster
        .get_engine(node)
        .get_storage()
        .get_entry_count(Table::Segments)
}

#[test]
fn largest_outcome_replicates_while_small_requests_complete() {
    let mut cluster = Cluster::start(6);
    let executor = cluster.get_replicas(1)[0];
    cluster.function.result_bytes = Some(nearfield_wire::limits::MAX_BLOB_BYTES);
    cluster.start_execution(executor, 1, 0);
    cluster.function.result_bytes = Some(10);
    cluster.expect_outcome(Call::Claim, executor, 2);
    assert!(!cluster.history.outcomes.contains_key(&1));

    cluster.network.close_connections(executor);
    assert!(matches!(
        cluster.finish_call(executor, 1),
        Event::Saved { .. }
    ));
    assert!(
        cluster.events[&(executor, 1)]
            .iter()
            .any(|event| matches!(event, Event::Progress { .. }))
    );
    cluster.expect_outcome(Call::Lookup, cluster.find_non_replica(1), 1);
    cluster.expect_outcome(Call::Lookup, executor, 1);
}

#[test]
fn read_waits_for_the_threads_of_its_assembly_and_reports_the_digest() {
    let mut cluster = Cluster::start(6);
    cluster.function.result_bytes = Some((8 << 20) + 1);
    let Outcome::Result(content) = cluster.expect_outcome(Call::Claim, 0, 1) else {
        panic!("the function returns a result");
    };
    cluster.run_for_millis(3000);
    for node in [cluster.get_replicas(1)[0], cluster.find_non_replica(1)] {
        let (sender, queued_work) = std::sync::mpsc::channel();
        let spawner = WorkSpawner::new(move |work| drop(sender.send(work)));
        cluster.get_engine(node).set_work_spawner(Some(spawner));
        cluster.network.sent_bytes = 0;
        cluster.start_call(Call::Lookup, node, 1);
        // Longer than all retransmissions of a download.
        cluster.run_for_millis(2000);
        assert!(cluster.network.sent_bytes < 3 << 20);
        for _ in 0..100 {
            queued_work.try_iter().for_each(|work| work());
            cluster.run_for_millis(10);
        }
        let Event::Saved {
            outcome, sha256, ..
        } = cluster.finish_call(node, 1)
        else {
            panic!("node {node} has not found the result");
        };
        assert!(outcome == Outcome::Result(content.clone()));
        assert_eq!(sha256, Some(compute_sha256(&content)));
        assert!(cluster.network.sent_bytes < 9 << 20);
    }
}

#[test]
fn backlogged_replica_downloads_slowly_and_completes() {
    let mut cluster = Cluster::start(3);
    cluster.get_engine(2).get_storage_mut().set_backlogged(true);
    cluster.function.result_bytes = Some(8 << 20);
    cluster.start_execution(0, 1, 0);
    cluster.wait_until(1, |cluster| count_segments(cluster, 1) == 128);
    assert!(count_segments(&mut cluster, 2) < 64);
    cluster.wait_until(2, |cluster| count_segments(cluster, 2) == 128);
}

#[test]
fn segments_of_an_interrupted_store_are_deleted() {
    let mut cluster = Cluster::start(3);
    cluster.function.result_bytes = Some(8 << 20);
    cluster.start_execution(0, 1, 0);
    cluster.wait_until(1, |cluster| {
        (0..3).all(|node| count_segments(cluster, node) > 0)
    });
    cluster.restart_node(0);
    cluster.wait_until_replicated();
    cluster.wait_until(3, |cluster| {
        (0..3).all(|node| count_segments(cluster, node) == 0)
    });
    assert_eq!(
        cluster.run_call(Call::Lookup, 1, 1),
        Event::NotFound {
            key: compute_key(1)
        }
    );
}

#[test]
fn only_outcomes_with_a_retention_expire() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.function.retention = Some(Duration::from_secs(10));
    cluster.function.result_bytes = Some(40_000);
    cluster.expect_outcomes(Call::Claim, 0, 1..300);
    cluster.run_for_millis(9000);
    cluster.expect_outcomes(Call::Lookup, 1, 0..300);

    cluster.run_for_millis(3500);
    for node in 0..3 {
        let storage = cluster.get_engine(node).get_storage();
        assert_eq!(
            [
                storage.count_outcomes(),
                storage.get_entry_count(Table::Segments),
                storage.get_entry_count(Table::Expiry)
            ],
            [1, 0, 0]
        );
    }
    cluster.history.allow_rerun(1);
    cluster.expect_outcome(Call::Claim, 2, 1);
    assert_eq!(cluster.history.count_executions(1), 1);
}

#[test]
fn one_batch_removes_many_results_with_few_segments() {
    for retention in [None, Some(Duration::from_secs(10))] {
        let mut cluster = Cluster::start(3);
        cluster.function.retention = retention;
        cluster.function.result_bytes = Some(70_000);
        cluster.expect_outcomes(Call::Claim, 0, 0..200);
        cluster.wait_until(2, |cluster| count_segments(cluster, 0) == 400);
        if retention.is_none() {
            delete_outcomes(&mut cluster, select_all());
        }
        let mut counts = BTreeSet::new();
        cluster.wait_until(15, |cluster| {
            counts.insert(count_segments(cluster, 0));
            counts.contains(&0)
        });
        assert!(counts.len() < 10, "{retention:?}: {counts:?}");
    }
}
