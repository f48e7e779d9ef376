//! Reconfigurations while a disk hangs, or is too full to copy the outcomes that it lacks.

use std::time::Duration;

use nearfield_membership::{NodeId, Operation, SHARD_COUNT};
use nearfield_replication::{Event, FailureReason, Table};

use crate::harness::{Call, Cluster};

const REQUEST_COUNT: u32 = 60;

/// Returns a cluster in which `full_nodes` have missed more outcomes than a full disk copies.
fn start_with_full_disks(node_count: usize, full_nodes: &[usize]) -> Cluster {
    let mut cluster = Cluster::start(node_count);
    cluster.function.result_bytes = Some(1 << 20);
    for node in full_nodes {
        cluster.get_engine(*node).get_storage_mut().set_full(true);
    }
    for request in 0..REQUEST_COUNT {
        cluster.run_call(Call::Claim, node_count - 1, request);
    }
    cluster.function.result_bytes = Some(64);
    cluster.run_for_millis(3000);
    cluster
}

/// Expects that the controller does not start and abandon reconfigurations in a loop.
#[track_caller]
fn expect_stable_map(cluster: &mut Cluster) {
    cluster.run_for_millis(10_000);
    let version = cluster.get_map().get_version();
    cluster.run_for_millis(5000);
    assert_eq!(cluster.get_map().get_version(), version);
}

#[test]
fn restarted_replicas_rejoin_beside_a_full_disk() {
    for node_count in [3, 6] {
        let mut cluster = start_with_full_disks(node_count, &[0]);
        let mut request_count = REQUEST_COUNT;
        for nodes in [2..3, 1..2, 0..1, 1..3, 0..node_count] {
            nodes.for_each(|node| cluster.restart_node(node));
            expect_stable_map(&mut cluster);
            request_count += 20;
            cluster.expect_outcomes(Call::Claim, 1, 0..request_count);
            assert!(cluster.get_map().count_under_replicated_shards() > 0);
        }
        cluster.get_engine(0).get_storage_mut().set_full(false);
        cluster.wait_until_replicated();
        cluster.expect_outcomes(Call::Lookup, 0, 0..request_count);
    }
}

#[test]
fn a_replica_reports_its_catch_up_only_once_its_backlog_would_survive_a_power_loss() {
    let mut cluster = start_with_full_disks(3, &[0]);
    cluster.get_engine(0).get_storage_mut().set_full(false);
    let (start_time, mut requests) = (cluster.now, REQUEST_COUNT..);
    while let now = cluster.now
        && (cluster.get_engine(0).get_catch_up_age(now)).is_none_or(|age| now - age < start_time)
    {
        assert!(now - start_time < Duration::from_secs(30));
        cluster.start_call(Call::Claim, 2, requests.next().unwrap());
        cluster.run_for_millis(1);
    }
    cluster.cut_power(0, 0);
    let segment_count = cluster.nodes[0].disk.get_entry_count(Table::Segments);
    assert_eq!(segment_count, 16 * REQUEST_COUNT as usize);
}

#[test]
fn shards_move_beside_a_full_disk_and_away_from_it() {
    for (node_count, index, is_removal) in [
        (3, 0, true),
        (6, 0, true),
        (6, 0, false),
        (6, 1, true),
        (6, 3, false),
    ] {
        let mut cluster = start_with_full_disks(node_count, &[0]);
        cluster.restart_node(2);
        cluster.run_for_millis(3000);
        let node = index.to_string();
        let operation = if is_removal {
            Operation::Remove { node, force: false }
        } else {
            Operation::Drain { node }
        };
        cluster.submit_operation(operation).unwrap();
        cluster.wait_until(30, |cluster| {
            cluster
                .get_map()
                .count_shards(|copyset| copyset.depends_on(NodeId(index)))
                == 0
        });
        expect_stable_map(&mut cluster);
        cluster.expect_outcomes(Call::Lookup, 2, 0..REQUEST_COUNT);
    }
}

#[test]
fn returning_node_takes_shards_from_a_full_disk_in_its_zone() {
    for restarts_replica in [false, true] {
        let mut cluster = Cluster::start(4);
        let count_shards = |cluster: &Cluster| {
            (cluster.get_map()).count_shards(|copyset| copyset.depends_on(NodeId(3)))
        };
        cluster.kill_node(3);
        cluster.wait_until(90, |cluster| count_shards(cluster) == 0);
        cluster.function.result_bytes = Some(1 << 20);
        cluster.get_engine(0).get_storage_mut().set_full(true);
        for request in 0..REQUEST_COUNT {
            cluster.expect_outcome(Call::Claim, 1, request);
        }
        if restarts_replica {
            cluster.restart_node(2);
        }
        cluster.run_for_millis(3000);
        assert!(cluster.get_engine(0).is_copy_stalled());

        cluster.start_node(3);
        expect_stable_map(&mut cluster);
        assert!(count_shards(&cluster) > SHARD_COUNT / 3);
        cluster.expect_outcomes(Call::Lookup, 3, 0..REQUEST_COUNT);
    }
}

#[test]
fn restarted_replica_beside_two_full_disks_continues_with_other_nodes() {
    let mut cluster = start_with_full_disks(6, &[0, 1]);
    (2..6).for_each(|node| cluster.restart_node(node));
    expect_stable_map(&mut cluster);
    cluster.expect_outcomes(Call::Claim, 2, 0..REQUEST_COUNT);
}

#[test]
fn result_beyond_the_reserve_is_not_written_until_space_returns() {
    let mut cluster = Cluster::start(3);
    cluster.function.result_bytes = Some(1 << 20);
    cluster.start_execution(0, 0, 1);
    for node in 0..3 {
        let storage = cluster.get_engine(node).get_storage_mut();
        storage.set_full(true);
        storage.set_reserve_bytes(1 << 19);
    }
    let count_segments = |cluster: &mut Cluster, node| {
        cluster
            .get_engine(node)
            .get_storage()
            .get_entry_count(Table::Segments)
    };
    cluster.run_for_millis(5000);
    cluster.restart_node(1);
    cluster.wait_until_replicated();
    cluster.run_for_millis(5000);
    assert!((0..3).all(|node| count_segments(&mut cluster, node) == 0));

    (0..2).for_each(|node| cluster.get_engine(node).get_storage_mut().set_full(false));
    assert!(matches!(cluster.finish_call(0, 0), Event::Saved { .. }));
    cluster.run_for_millis(3000);
    assert_eq!(count_segments(&mut cluster, 2), 0);
    assert!(cluster.get_engine(2).is_copy_stalled());
    cluster.get_engine(2).get_storage_mut().set_full(false);
    cluster.wait_until(5, |cluster| {
        count_segments(cluster, 2) == count_segments(cluster, 0)
    });
}

#[test]
fn restarted_replica_rejoins_beside_a_hung_disk() {
    for node_count in [3, 6] {
        let mut cluster = Cluster::start(node_count);
        cluster.nodes[0].is_sync_stalled = true;
        cluster.expect_outcomes(Call::Claim, 1, 0..REQUEST_COUNT);
        cluster.restart_node(2);
        cluster.run_for_millis(5000);
        assert!(!cluster.get_engine(0).has_overdue_sync());
        expect_stable_map(&mut cluster);
        assert!(cluster.get_engine(0).has_overdue_sync());
        cluster.expect_outcomes(Call::Claim, 1, 0..2 * REQUEST_COUNT);

        cluster.nodes[0].is_sync_stalled = false;
        cluster.wait_until_replicated();
        cluster.expect_outcomes(Call::Lookup, 0, 0..2 * REQUEST_COUNT);
    }
}

#[test]
fn claims_beside_a_full_disk_wait_for_a_slow_one() {
    for claimants in [&[1][..], &[1, 2], &[2, 1]] {
        let mut cluster = Cluster::start(3);
        cluster.get_engine(0).get_storage_mut().set_full(true);
        cluster.nodes[2].is_sync_stalled = true;
        for node in claimants {
            cluster.start_call(Call::Claim, *node, 0);
            cluster.run_for_millis(20);
        }
        cluster.run_for_millis(800);
        cluster.nodes[2].is_sync_stalled = false;
        for node in claimants {
            let event = cluster.finish_call(*node, 0);
            assert!(matches!(event, Event::Saved { .. }), "{event:?}");
        }
    }
}

#[test]
fn claim_beside_a_full_disk_and_a_silent_replica_is_refused() {
    let mut cluster = Cluster::start(3);
    cluster.get_engine(0).get_storage_mut().set_full(true);
    cluster.nodes[2].is_paused = true;
    cluster.expect_failure(1, 0, FailureReason::DiskFull);
}

/// Node 0 was full, and node 1 returns with an old disk that is full too. Only node 2 has every result.
#[test]
fn committed_results_are_served_while_two_restarted_disks_are_too_full_to_rejoin() {
    for restarted_count in [2, 3] {
        let mut cluster = Cluster::start(3);
        cluster.function.result_bytes = Some(1 << 20);
        cluster.run_for_millis(2000);
        let mut stale_disk = cluster.get_engine(1).get_storage().clone();
        stale_disk.crash_process();
        stale_disk.set_full(true);
        cluster.get_engine(0).get_storage_mut().set_full(true);
        cluster.expect_outcomes(Call::Claim, 2, 0..REQUEST_COUNT);
        cluster.run_for_millis(3000);
        (0..restarted_count).for_each(|node| cluster.kill_node(node));
        cluster.nodes[1].disk = stale_disk;
        (0..restarted_count).for_each(|node| cluster.start_node(node));
        expect_stable_map(&mut cluster);
        assert_eq!(cluster.get_map().count_unavailable_shards(), SHARD_COUNT);

        (0..3).for_each(|node| cluster.expect_outcomes(Call::Claim, node, 0..REQUEST_COUNT));
        cluster.expect_failure(2, REQUEST_COUNT, FailureReason::Unavailable);
        (0..2).for_each(|node| cluster.get_engine(node).get_storage_mut().set_full(false));
        cluster.wait_until_replicated();
        cluster.expect_outcomes(Call::Claim, 0, 0..REQUEST_COUNT + 1);
    }
}
