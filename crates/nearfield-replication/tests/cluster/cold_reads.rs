//! Inputs wait for data that is not in memory, and other requests do not wait with them.

use nearfield_replication::{Event, SyncId};

use crate::harness::{Call, Cluster};

fn set_reads_pending(cluster: &mut Cluster, node: usize, are_reads_pending: bool) {
    let now = cluster.now;
    let engine = cluster.get_engine(node);
    engine
        .get_storage_mut()
        .set_reads_pending(are_reads_pending);
    engine.handle_sync_completed(now, SyncId::default());
}

fn has_event(cluster: &Cluster, node: usize, request: u32) -> bool {
    !cluster.events[&(node, request)].is_empty()
}

#[test]
fn a_stored_result_waits_for_its_read_while_new_requests_proceed() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..1);
    cluster.wait_until_idle();
    (0..3).for_each(|node| set_reads_pending(&mut cluster, node, true));
    cluster.start_call(Call::Claim, 1, 0);
    cluster.expect_outcomes(Call::Claim, 1, 1..3);
    cluster.run_for_millis(500);
    assert!(!has_event(&cluster, 1, 0));

    (0..3).for_each(|node| set_reads_pending(&mut cluster, node, false));
    cluster.run_for_millis(20);
    assert!(has_event(&cluster, 1, 0));
    assert!(matches!(cluster.finish_call(1, 0), Event::Saved { .. }));
    assert_eq!(cluster.history.count_executions(0), 1);
}

#[test]
fn a_node_with_a_stalled_disk_gets_a_stored_result_from_the_other_replicas() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..1);
    cluster.wait_until_idle();
    set_reads_pending(&mut cluster, 1, true);
    cluster.start_call(Call::Lookup, 1, 0);
    cluster.run_for_millis(200);
    assert!(has_event(&cluster, 1, 0));
    assert!(matches!(cluster.finish_call(1, 0), Event::Saved { .. }));
}

#[test]
fn a_slow_read_of_one_segment_causes_no_retransmission() {
    let mut cluster = Cluster::start(4);
    cluster.function.result_bytes = Some(1 << 20);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.run_for_millis(2000);
    let (replicas, reader) = (cluster.get_replicas(0), cluster.find_non_replica(0));
    let start_time = cluster.now;
    cluster.start_call(Call::Lookup, reader, 0);
    for index in [Some(4), None] {
        for &node in &replicas {
            let storage = cluster.get_engine(node).get_storage_mut();
            storage.set_pending_segment(index);
            set_reads_pending(&mut cluster, node, false);
        }
        cluster.run_for_millis(20);
    }
    assert!(matches!(
        cluster.finish_call(reader, 0),
        Event::Saved { .. }
    ));
    assert!((cluster.now - start_time).as_millis() < 100);
}
