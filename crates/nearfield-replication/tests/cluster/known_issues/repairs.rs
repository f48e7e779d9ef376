//! Copies of large results, and the repair of damage.

use std::time::Duration;

use nearfield_replication::MemoryStorage;

use crate::harness::{Call, Cluster};
use crate::node::compute_key;

const LARGE_RESULT_COUNT: u32 = 500;
const LARGE_RESULT_BYTES: usize = 40_000;

/// Returns a cluster with results above 32 KiB, whose node 2 has just started with an empty disk.
fn start_repair_of_large_results() -> Cluster {
    let mut cluster = Cluster::start(3);
    cluster.function.result_bytes = Some(LARGE_RESULT_BYTES);
    cluster.expect_outcomes(Call::Claim, 0, 0..LARGE_RESULT_COUNT);
    cluster.run_for_millis(3000);
    cluster.network.sent_bytes = 0;
    cluster.replace_disk(2, MemoryStorage::new());
    cluster
}

/// `ResultCopies` applies `repair_bytes_per_second` only to bulk copies. Results above 32 KiB are
/// copied by key, over the links that `sent_bytes` counts.
#[test]
#[should_panic(expected = "the repair bypasses its rate limit")]
fn repair_of_large_results_is_paced() {
    let mut cluster = start_repair_of_large_results();
    cluster.wait_until_replicated();
    let result_count = cluster.get_engine(2).get_storage().count_outcomes();
    assert_eq!(result_count, LARGE_RESULT_COUNT as usize);
    let sent_bytes = cluster.network.sent_bytes;
    assert!(
        sent_bytes < result_count * LARGE_RESULT_BYTES / 10,
        "the repair bypasses its rate limit with {sent_bytes} bytes"
    );
}

/// `estimate_repair_progress` counts only bulk copies.
#[test]
#[should_panic(expected = "the repair reports no progress")]
fn repair_of_large_results_reports_progress() {
    let mut cluster = start_repair_of_large_results();
    cluster.wait_until(10, |cluster| {
        let engine = cluster.nodes[2].get_engine();
        engine.is_some_and(|engine| engine.get_storage().count_outcomes() > 0)
    });
    let engine = cluster.get_engine(2);
    assert!(engine.get_storage().count_outcomes() < LARGE_RESULT_COUNT as usize);
    let progress = engine.estimate_repair_progress(nearfield_wire::Time::MAX);
    assert!(
        progress.is_some_and(|progress| progress.copied_bytes >= LARGE_RESULT_BYTES as u64),
        "the repair reports no progress: {progress:?}"
    );
}

/// `is_lost` takes an expired result of a damaged shard for a destroyed one. Both peers' cursors
/// stop at its entry, and the damage ends only once a cursor has passed it.
#[test]
#[should_panic(expected = "the damaged results were not copied again")]
fn damaged_result_is_copied_again_although_another_of_its_shard_has_expired() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.run_for_millis(3000);
    cluster.nodes[2].are_copies_paused = true;
    let storage = cluster.get_engine(2).get_storage_mut();
    assert!(storage.damage_results(compute_key(0)));
    cluster.wait_until(5, |cluster| {
        cluster.get_engine(2).count_damaged_shards() > 0
    });
    let shard = compute_key(0).get_shard();
    let request = (1..).find(|request| compute_key(*request).get_shard() == shard);
    cluster.function.retention = Some(Duration::from_secs(1));
    cluster.expect_outcome(Call::Claim, 2, request.unwrap());
    cluster.nodes[2].is_paused = true;
    cluster.run_for_millis(3000);
    cluster.nodes[2].is_paused = false;
    cluster.run_for_millis(2000);
    cluster.nodes[2].are_copies_paused = false;
    cluster.run_for_millis(30_000);
    let shard_count = cluster.get_engine(2).count_damaged_shards();
    assert_eq!(shard_count, 0, "the damaged results were not copied again");
}
