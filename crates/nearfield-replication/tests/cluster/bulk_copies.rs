//! Copies of results in bulk, and the repair of damaged results. `History` rejects a second run.

use nearfield_replication::{FailureReason, MemoryStorage, Storage, StorageError, SyncId};

use crate::harness::{Call, Cluster};
use crate::node::compute_key;
use crate::search::move_results_to_outcomes;

fn count_outcomes(cluster: &mut Cluster, node: usize) -> usize {
    cluster.get_engine(node).get_storage().count_outcomes()
}

fn damage_result(cluster: &mut Cluster, node: usize, request: u32) {
    let storage = cluster.get_engine(node).get_storage_mut();
    assert!(storage.damage_results(compute_key(request)));
}

fn start_with_results(node_count: usize, result_count: u32) -> Cluster {
    let mut cluster = Cluster::start(node_count);
    cluster.expect_outcomes(Call::Claim, 0, 0..result_count);
    cluster.run_for_millis(3000);
    cluster
}

#[test]
fn an_empty_disk_receives_each_result_once_and_its_peers_none() {
    let mut cluster = start_with_results(3, 4000);
    cluster.network.sent_bytes = 0;
    cluster.replace_disk(2, MemoryStorage::new());
    cluster.wait_until_replicated();
    cluster.run_for_millis(3000);
    assert_eq!(count_outcomes(&mut cluster, 2), 4000);
    assert_eq!(cluster.imported_count, 4000);
    // Listing every key once would take 144,000 bytes.
    let sent_bytes = cluster.network.sent_bytes;
    assert!(sent_bytes < 30_000, "{sent_bytes} bytes");
}

#[test]
fn a_node_without_valid_cursors_copies_only_the_slices_that_differ() {
    let mut cluster = start_with_results(3, 2000);
    let old_disk = cluster.get_engine(2).get_storage().clone();
    cluster.expect_outcomes(Call::Claim, 0, 2000..2100);
    for node in [0, 1] {
        cluster.replace_disk(node, MemoryStorage::new());
        cluster.wait_until_replicated();
    }
    cluster.imported_count = 0;
    cluster.replace_disk(2, old_disk);
    cluster.wait_until_replicated();
    assert_eq!(count_outcomes(&mut cluster, 2), 2100);
    let imported_count = cluster.imported_count;
    assert!((100..250).contains(&imported_count), "{imported_count}");
}

#[test]
fn a_peer_that_restarts_during_a_copy_neither_waits_for_it_nor_repeats_it() {
    let mut cluster = start_with_results(3, 4000);
    cluster.replace_disk(2, MemoryStorage::new());
    cluster.wait_until(5, |cluster| cluster.imported_count > 1000);
    cluster.nodes[2].are_copies_paused = true;
    cluster.run_for_millis(1500);
    let progress = cluster
        .get_engine(2)
        .estimate_repair_progress(nearfield_wire::Time::MAX);
    assert!(progress.is_some_and(|progress| progress.remaining_bytes > progress.copied_bytes / 2));
    cluster.restart_node(0);
    cluster.run_for_millis(1000);
    cluster.expect_outcomes(Call::Claim, 1, 3900..4100);

    cluster.nodes[2].are_copies_paused = false;
    cluster.wait_until_replicated();
    assert_eq!(count_outcomes(&mut cluster, 2), 4100);
    assert!(cluster.imported_count < 4500, "{}", cluster.imported_count);
}

#[test]
fn damage_refetches_only_its_slice_from_one_peer_while_the_node_serves() {
    let mut cluster = start_with_results(3, 2000);
    cluster.kill_node(0);
    let incarnation = cluster.get_engine(2).get_incarnation();
    damage_result(&mut cluster, 2, 7);
    cluster.expect_outcomes(Call::Claim, 2, 0..20);
    cluster.wait_until(6, |cluster| {
        cluster.get_engine(2).count_damaged_shards() == 0
    });
    assert_eq!(count_outcomes(&mut cluster, 2), 2000);
    assert!(cluster.imported_count < 5, "{}", cluster.imported_count);
    assert_eq!(cluster.get_engine(2).get_incarnation(), incarnation);
}

/// Returns a cluster in which node 1 has lost request 0 and completes no copy.
fn start_with_paused_refetch() -> Cluster {
    let mut cluster = start_with_results(3, 1);
    damage_result(&mut cluster, 1, 0);
    cluster.nodes[1].are_copies_paused = true;
    cluster
}

#[test]
pub fn a_damaged_shard_does_not_vouch_for_absence() {
    let mut cluster = start_with_results(3, 0);
    cluster.set_isolated(2, true);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.run_for_millis(100);
    cluster.network.close_connections(2);
    damage_result(&mut cluster, 1, 0);
    cluster.set_isolated(0, true);
    cluster.set_isolated(2, false);
    cluster.run_for_millis(4000);
    cluster.expect_failure(2, 0, FailureReason::Unavailable);

    cluster.set_isolated(0, false);
    cluster.wait_until(10, |cluster| {
        cluster.get_engine(1).count_damaged_shards() == 0
    });
    cluster.expect_outcome(Call::Claim, 1, 0);
}

#[test]
fn damage_outlasts_a_restart_until_a_peer_has_replaced_it() {
    let mut cluster = start_with_paused_refetch();
    cluster.run_for_millis(3000);
    cluster.restart_node(1);
    cluster.run_for_millis(3000);
    assert_eq!(cluster.get_engine(1).count_damaged_shards(), 1);
    cluster.nodes[1].are_copies_paused = false;
    cluster.wait_until(5, |cluster| {
        cluster.get_engine(1).count_damaged_shards() == 0
    });
    assert_eq!(count_outcomes(&mut cluster, 1), 1);
}

#[test]
#[should_panic(expected = "no peer has replaced the damaged results of 1 shards")]
fn damage_that_no_peer_replaces_ends_in_a_salvage() {
    let mut cluster = start_with_paused_refetch();
    cluster.run_for_millis(110_000);
    assert_eq!(
        cluster.get_engine(1).get_storage_error(),
        None::<&StorageError>
    );
    cluster.run_for_millis(15_000);
}

/// Node 2 returns with an old disk of `result_count` unconverted results, and the power fails at once.
/// Returns the bytes that the nodes exchange until their shards reopen.
fn count_recovery_bytes_after_old_disk(result_count: u32) -> usize {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..result_count);
    cluster.run_for_millis(3000);
    let mut old_disk = cluster.get_engine(2).get_storage().clone();
    move_results_to_outcomes(&mut old_disk);
    old_disk.request_sync(SyncId(u64::MAX));
    old_disk.complete_sync(SyncId(u64::MAX));
    cluster.restart_node(2);
    cluster.wait_until_replicated();
    cluster.run_for_millis(3000);
    cluster.replace_disk(2, old_disk);
    cluster.wait_until_replicated();

    cluster.network.sent_bytes = 0;
    (0..3).for_each(|node| cluster.cut_power(node, 0));
    (0..3).for_each(|node| cluster.start_node(node));
    cluster.wait_until_replicated();
    cluster.network.sent_bytes
}

/// The peers' cursors name a generation that the old disk never had, and a scan would list every
/// unconverted result by key.
#[test]
fn recovery_after_the_return_of_an_unconverted_disk_does_not_list_its_results() {
    let [small, large] = [100, 2000].map(count_recovery_bytes_after_old_disk);
    assert!(
        large < 2 * small,
        "the recovery depends on the store's size: {small} and {large} bytes"
    );
}

/// The two copies of node 2's disk give the same sequence numbers to different results.
#[test]
fn peers_copy_what_an_old_disk_has_beyond_the_prefix_of_its_log_that_they_know() {
    let mut cluster = start_with_results(3, 50);
    let first_copy = cluster.get_engine(2).get_storage().clone();
    let peer_disks = [0, 1].map(|node| cluster.get_engine(node).get_storage().clone());
    cluster.expect_outcomes(Call::Claim, 2, 50..60);
    cluster.run_for_millis(3000);
    let second_copy = cluster.get_engine(2).get_storage().clone();

    (0..3).for_each(|node| cluster.kill_node(node));
    for (node, disk) in peer_disks.into_iter().chain([first_copy]).enumerate() {
        cluster.replace_disk(node, disk);
    }
    cluster.wait_until_replicated();
    cluster.expect_outcomes(Call::Claim, 2, 100..130);
    cluster.run_for_millis(3000);
    assert_eq!(count_outcomes(&mut cluster, 0), 80);

    cluster.replace_disk(2, second_copy);
    cluster.wait_until_replicated();
    cluster.run_for_millis(3000);
    for node in 0..3 {
        assert_eq!(count_outcomes(&mut cluster, node), 90, "node {node}");
    }
}
