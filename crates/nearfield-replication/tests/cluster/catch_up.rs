//! Reconfigurations that have a quorum: restart, disk replacement, join, drain and repair.

use std::sync::Arc;
use std::time::Duration;

use nearfield_membership::{ClusterId, ClusterMap, Incarnation, NodeId, Operation};
use nearfield_replication::{
    Engine, MemoryStorage, OpenError, Settings, Storage, StorageError, Table,
};

use crate::harness::{Call, Cluster};
use crate::node::{compute_key, create_descriptor, create_identity};

fn count_outcomes(cluster: &mut Cluster, node: usize) -> usize {
    cluster.get_engine(node).get_storage().count_outcomes()
}

#[test]
fn restart_transfers_only_what_is_missing() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..20_000);
    cluster.run_for_millis(2000);
    cluster.kill_node(2);
    cluster.expect_outcomes(Call::Claim, 0, 20_000..20_100);

    cluster.network.sent_bytes = 0;
    cluster.start_node(2);
    assert!(cluster.wait_until_replicated() < Duration::from_millis(500));
    assert_eq!(count_outcomes(&mut cluster, 2), 20_100);
    // Listing every key once would take 720,000 bytes.
    assert!(
        cluster.network.sent_bytes < 70_000,
        "{} bytes",
        cluster.network.sent_bytes
    );
}

/// Returns how long a restarted node takes to copy the 12,000 outcomes that it has missed, while the
/// others save `requests_per_step` more every 10 ms.
fn measure_copy_duration(requests_per_step: u32) -> Duration {
    let mut cluster = Cluster::start(3);
    cluster.run_for_millis(100);
    cluster.kill_node(2);
    cluster.expect_outcomes(Call::Claim, 0, 0..12_000);
    cluster.run_for_millis(3000);
    cluster.start_node(2);
    measure_time_until_ready(&mut cluster, requests_per_step)
}

/// Node 2 lacks the first 12,000 outcomes.
fn measure_time_until_ready(cluster: &mut Cluster, requests_per_step: u32) -> Duration {
    let (start_time, mut next_request) = (cluster.now, 12_000);
    while !(cluster.nodes[2].get_engine()).is_some_and(|engine| engine.is_ready()) {
        assert!(cluster.now - start_time < Duration::from_secs(10));
        for _ in 0..requests_per_step {
            cluster.start_call(Call::Claim, 0, next_request);
            next_request += 1;
        }
        cluster.run_for_millis(10);
    }
    cluster.now - start_time
}

#[test]
fn only_a_replica_that_saves_outcomes_limits_its_copy_rate() {
    // Two sources send at most 3,333 outcomes per second each.
    let paced_duration = Duration::from_millis(1800);
    assert!(measure_copy_duration(1) > paced_duration);
    assert!(measure_copy_duration(0) < paced_duration / 2);
}

#[test]
fn a_copy_ends_although_writes_exceed_the_base_copy_rate() {
    assert!(measure_copy_duration(80) < Duration::from_secs(3));
}

#[test]
fn an_empty_disk_is_filled_although_writes_exceed_the_base_copy_rate() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..12_000);
    cluster.run_for_millis(3000);
    cluster.replace_disk(2, MemoryStorage::new());
    assert!(measure_time_until_ready(&mut cluster, 80) < Duration::from_secs(3));
}

#[test]
fn replacing_every_disk_in_turn_loses_nothing() {
    for node_count in [2, 3] {
        let mut cluster = Cluster::start(node_count);
        cluster.expect_outcomes(Call::Claim, 0, 0..1500);
        cluster.function.result_bytes = Some(300_000);
        cluster.expect_outcomes(Call::Claim, 0, 1500..1505);
        for node in 0..node_count {
            cluster.replace_disk(node, MemoryStorage::new());
            cluster.wait_until(5, |cluster| {
                cluster.nodes[node]
                    .get_engine()
                    .is_some_and(|engine| engine.is_ready())
            });
            assert_eq!(count_outcomes(&mut cluster, node), 1505);
        }
        cluster.expect_outcomes(Call::Lookup, 1, 0..1505);
    }
}

#[test]
fn two_intact_disks_serve_while_the_third_is_repaired() {
    for restarted_count in [1, 2] {
        let mut cluster = Cluster::start(3);
        cluster.expect_outcomes(Call::Claim, 0, 0..100);
        cluster.replace_disk(2, MemoryStorage::new());
        cluster.nodes[2].is_sync_stalled = true;
        cluster.run_for_millis(1000);
        (0..restarted_count).for_each(|node| cluster.restart_node(node));
        cluster.run_for_millis(1000);
        cluster.expect_outcomes(Call::Claim, 0, 0..200);

        cluster.nodes[2].is_sync_stalled = false;
        cluster.wait_until_replicated();
        assert_eq!(count_outcomes(&mut cluster, 2), 200);
    }
}

#[test]
fn old_disks_catch_up_although_their_log_positions_are_reused() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..100);
    let old_disks = [0, 1, 2].map(|node| cluster.get_engine(node).get_storage().clone());
    let mut request_count = 100;
    for (node, disk) in old_disks.into_iter().enumerate() {
        cluster.expect_outcomes(Call::Claim, 0, request_count..request_count + 700);
        request_count += 700;
        cluster.run_for_millis(1500);
        cluster.replace_disk(node, disk);
        cluster.wait_until_replicated();
        assert_eq!(count_outcomes(&mut cluster, node), request_count as usize);
    }
}

#[test]
fn stores_lost_with_a_connection_are_repaired() {
    let mut cluster = Cluster::start(3);
    cluster.set_isolated(2, true);
    cluster.expect_outcomes(Call::Claim, 0, 0..100);
    cluster.network.close_connections(2);
    cluster.set_isolated(2, false);
    cluster.wait_until(2, |cluster| count_outcomes(cluster, 2) == 100);
}

#[test]
fn sealed_shards_serve_while_the_controllers_are_down() {
    let mut cluster = Cluster::start(3);
    cluster.restart_node(2);
    cluster.wait_until(1, |cluster| cluster.get_map().get_copysets()[0].is_sealed());
    cluster.is_controller_down = true;
    cluster.run_for_millis(100);
    cluster.expect_outcomes(Call::Claim, 0, 0..100);
    cluster.expect_outcomes(Call::Claim, 2, 0..200);
    assert!(cluster.get_map().get_copysets()[0].is_sealed());
}

#[test]
fn running_claims_survive_the_replacement_of_every_replica() {
    let mut cluster = Cluster::start(6);
    let executor = cluster.find_non_replica(1);
    cluster.start_execution(executor, 1, 30);
    for replica in cluster.get_replicas(1) {
        cluster.replace_disk(replica, MemoryStorage::new());
        cluster.wait_until_replicated();
    }
    cluster.expect_outcome(Call::Claim, cluster.get_replicas(1)[0], 1);
    assert_eq!(cluster.history.count_executions(1), 1);
}

#[test]
fn draining_node_saves_its_outcomes_and_moves_its_shards() {
    let mut cluster = Cluster::start(4);
    cluster.expect_outcomes(Call::Claim, 1, 1..500);
    cluster.start_execution(0, 0, 10);
    cluster
        .submit_operation(Operation::Drain { node: "0".into() })
        .unwrap();
    cluster.wait_until(15, |cluster| cluster.nodes[0].process.is_none());
    assert_eq!(cluster.get_map().count_under_replicated_shards(), 0);
    cluster.expect_outcomes(Call::Lookup, 3, 0..500);
}

#[test]
fn shards_move_to_a_new_node_and_are_later_deleted_from_the_old() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 1, 0..1000);
    cluster.start_node(3);
    cluster.wait_until_replicated();
    let count_copies = |cluster: &mut Cluster| {
        (0..4)
            .map(|node| count_outcomes(cluster, node))
            .sum::<usize>()
    };
    cluster.wait_until(120, |cluster| count_outcomes(cluster, 3) > 300);
    assert!(
        cluster
            .wait_until(1300, |cluster| count_copies(cluster) == 3000)
            .as_secs()
            >= 600
    );
    cluster.expect_outcomes(Call::Lookup, 3, 0..1000);

    // The cursors of deleted shards must not make a move back skip their outcomes.
    cluster
        .submit_operation(Operation::Drain { node: "3".into() })
        .unwrap();
    cluster.wait_until(15, |cluster| cluster.nodes[3].process.is_none());
    assert_eq!(
        [0, 1, 2].map(|node| count_outcomes(&mut cluster, node)),
        [1000; 3]
    );
}

#[test]
fn disk_of_another_node_or_cluster_is_refused() {
    let mut cluster = Cluster::start(3);
    let disk = cluster.get_engine(0).get_storage().clone();
    let open_disk = |node, map: &ClusterMap| {
        Engine::new(
            cluster.now,
            disk.clone(),
            Incarnation::new(NodeId(node), 2),
            Arc::new(map.clone()),
            Settings::default(),
            0,
        )
        .err()
    };
    let other_map =
        ClusterMap::new(ClusterId(8), (0..3).map(create_descriptor).collect(), 2).unwrap();
    assert_eq!(open_disk(0, cluster.get_map()), None);
    assert!(matches!(
        open_disk(1, cluster.get_map()),
        Some(OpenError::WrongIncarnation { .. })
    ));
    assert!(matches!(
        open_disk(0, &other_map),
        Some(OpenError::WrongCluster { .. })
    ));
}

#[test]
fn corrupt_record_stops_the_engine() {
    let mut cluster = Cluster::start(3);
    let (now, key) = (cluster.now, compute_key(1));
    let engine = cluster.get_engine(0);
    engine
        .get_storage_mut()
        .put(Table::Outcomes, &key.0, &[0xff; 3])
        .unwrap();
    engine.start_claim(now, key, create_identity(1), false);
    assert!(matches!(
        engine.get_storage_error(),
        Some(StorageError::Corrupt(_))
    ));

    let mut out = nearfield_wire::MemoryOutbox::default();
    engine.handle_batch_end(now, &mut out);
    assert!(out.frames.is_empty());
}
