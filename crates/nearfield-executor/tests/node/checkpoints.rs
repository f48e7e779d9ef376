//! Which checkpoint a rerun gets, and the limits on their memory and traffic.

use bytes::Bytes;
use nearfield_executor::ExecutionResult;
use nearfield_wire::limits::MAX_CHECKPOINT_BYTES;
use nearfield_wire::link::RequestState;
use nearfield_wire::{Identity, Method, Selector};

use crate::cluster::*;
use crate::deletion::apply_deletion;

/// Covers the delay of a copy and that of a long function's rerun.
const DELAY_MS: u64 = 1300;

fn start_run(cluster: &mut Cluster, node_index: usize, identity: &Identity) {
    cluster.send_call(node_index, identity, Call::new().with_lifetime(600_000));
    cluster.advance_time(10);
}

/// Reports `content` for the node's latest execution.
fn report_checkpoint(cluster: &mut Cluster, node_index: usize, content: &Bytes) {
    let host = &mut cluster.hosts[node_index];
    let id = host.executions.last().unwrap().id;
    let executor = host.node.get_executor_mut().unwrap();
    executor.handle_execution_checkpoint(cluster.now, id, content.clone());
}

fn list_table_sizes(cluster: &Cluster) -> [u64; NODE_COUNT] {
    std::array::from_fn(|index| cluster.hosts[index].get_statistics().checkpoint_bytes)
}

fn create_crash() -> ExecutionResult {
    ExecutionResult::Crashed("test".into())
}

/// Returns the checkpoint of the only rerun.
fn get_rerun_checkpoint(cluster: &Cluster) -> Option<Bytes> {
    let executions = cluster.hosts.iter().flat_map(|host| &host.executions);
    let reruns = Vec::from_iter(executions.filter(|execution| execution.attempt == 2));
    assert_eq!(reruns.len(), 1);
    reruns[0].checkpoint.clone()
}

#[test]
fn rerun_gets_the_latest_checkpoint_of_its_own_identity() {
    let mut cluster = Cluster::with_slots(2);
    let [identity, other] = [1, 2].map(create_plain_identity);
    start_run(&mut cluster, 0, &identity);
    report_checkpoint(&mut cluster, 0, &"1".into());
    cluster.advance_time(DELAY_MS);
    report_checkpoint(&mut cluster, 0, &"2".into());
    start_run(&mut cluster, 0, &other);
    report_checkpoint(&mut cluster, 0, &"3".into());
    cluster.end_execution(0, &identity, create_crash());
    cluster.advance_time(DELAY_MS);
    assert_eq!(get_rerun_checkpoint(&cluster), Some("2".into()));

    // No attempt follows the rerun, so its own checkpoints are dropped.
    report_checkpoint(&mut cluster, 0, &"4".into());
    cluster.end_execution(0, &other, ExecutionResult::Result(Bytes::new()));
    cluster.advance_time(DELAY_MS);
    assert_eq!(list_table_sizes(&cluster), [0; NODE_COUNT]);
}

#[test]
fn node_without_a_copy_gets_one_from_a_replica_and_waits_for_none() {
    for (function, length) in [(PLAIN, 100), (LONG, MAX_CHECKPOINT_BYTES)] {
        for is_lost in [false, true] {
            let (mut cluster, identity) = (Cluster::new(), create_json_identity(function, "{}"));
            let content = Bytes::from_iter((0..length).map(|index| (index % 251) as u8));
            start_run(&mut cluster, 0, &identity);
            cluster.delivers_executor_messages = false;
            report_checkpoint(&mut cluster, 0, &content);
            cluster.advance_time(DELAY_MS);
            assert_eq!(list_table_sizes(&cluster)[1..], [0, 0]);

            // Without a ready worker, node 0 leaves the rerun to node 1.
            for index in 0..5 {
                (cluster.hosts[0].node).set_start_error(index, Some("test".into()));
            }
            cluster.end_execution(0, &identity, create_crash());
            cluster.delivers_executor_messages = !is_lost;
            start_run(&mut cluster, 1, &identity);
            cluster.advance_time(if function == LONG { 310 } else { 0 });
            assert_eq!(cluster.hosts[1].executions.len(), 1);
            assert!(get_rerun_checkpoint(&cluster) == (!is_lost).then_some(content));
        }
    }
}

#[test]
fn every_end_but_a_crash_discards_all_copies() {
    for execution_result in [
        ExecutionResult::Result(Bytes::new()),
        ExecutionResult::Error("test".into()),
        ExecutionResult::Transient("test".into()),
    ] {
        let (mut cluster, identity) = (Cluster::new(), create_plain_identity(1));
        start_run(&mut cluster, 0, &identity);
        report_checkpoint(&mut cluster, 0, &"1".into());
        cluster.advance_time(DELAY_MS);
        assert!(!list_table_sizes(&cluster).contains(&0));
        cluster.end_execution(0, &identity, execution_result);
        assert_eq!(list_table_sizes(&cluster), [0; NODE_COUNT]);
    }
}

#[test]
fn cancellation_of_a_queued_rerun_discards_all_copies() {
    let (mut cluster, identity) = (Cluster::new(), create_json_identity(LONG, "{}"));
    start_run(&mut cluster, 0, &identity);
    report_checkpoint(&mut cluster, 0, &"1".into());
    cluster.advance_time(DELAY_MS);
    cluster.end_execution(0, &identity, create_crash());
    assert!(!list_table_sizes(&cluster).contains(&0));

    // The rerun of a long function starts 300 ms after the crash.
    let call = Call {
        method: Method::Cancel,
        ..Call::new()
    };
    let token = cluster.send_call(2, &identity, call);
    cluster.advance_time(DELAY_MS);
    let expected_reply = Reply::Status(RequestState::Cancelled, None);
    assert_eq!(cluster.get_reply(token), Some(expected_reply));
    assert_eq!(cluster.count_executions(), 1);
    assert_eq!(list_table_sizes(&cluster), [0; NODE_COUNT]);

    start_run(&mut cluster, 0, &identity);
    cluster.advance_time(DELAY_MS);
    assert_eq!(get_rerun_checkpoint(&cluster), None);
}

#[test]
fn deletion_removes_the_checkpoints_that_it_selects_even_in_transit() {
    let identity = create_plain_identity(1);
    for (deleted_number, expected) in [(1, None), (2, Some("1".into()))] {
        let mut cluster = Cluster::new();
        start_run(&mut cluster, 0, &identity);
        report_checkpoint(&mut cluster, 0, &"1".into());
        cluster.hosts[2].is_paused = true;
        cluster.advance_time(300);
        let delayed_frames = cluster.network.hold_inputs(2);
        cluster.hosts[2].is_paused = false;
        let deleted = create_plain_identity(deleted_number);
        let selector = Selector {
            params_sha256: Some(deleted.as_ref().compute_params_sha256()),
            ..Selector::new(PLAIN.parse().unwrap())
        };
        apply_deletion(&mut cluster, selector);
        cluster.network.release_inputs(delayed_frames);
        cluster.advance_time(10);
        let are_kept = list_table_sizes(&cluster).map(|size| size > 0);
        assert_eq!(are_kept, [expected.is_some(); NODE_COUNT]);
        cluster.end_execution(0, &identity, create_crash());
        cluster.advance_time(DELAY_MS);
        assert_eq!(get_rerun_checkpoint(&cluster), expected);
    }
}

#[test]
fn copy_whose_discard_is_lost_expires() {
    let (mut cluster, identity) = (Cluster::new(), create_plain_identity(1));
    start_run(&mut cluster, 0, &identity);
    report_checkpoint(&mut cluster, 0, &"1".into());
    cluster.advance_time(DELAY_MS);
    cluster.delivers_executor_messages = false;
    cluster.finish_execution(0, Ok(b""));
    assert!(list_table_sizes(&cluster)[1] > 0);
    cluster.advance_time(14 * 60_000);
    assert_eq!(list_table_sizes(&cluster), [0; NODE_COUNT]);
}

#[test]
fn memory_and_traffic_are_bounded() {
    let mut cluster = Cluster::with_slots(200);
    let content = Bytes::from(vec![b'1'; MAX_CHECKPOINT_BYTES]);
    for number in 0..200 {
        start_run(&mut cluster, 0, &create_plain_identity(number));
        report_checkpoint(&mut cluster, 0, &content);
    }
    // Those starts have taken 2 s.
    let [own_bytes, copied_bytes, _] = list_table_sizes(&cluster);
    assert!((63 << 20..=64 << 20).contains(&own_bytes), "{own_bytes}");
    assert!((1 << 20..5 << 20).contains(&copied_bytes), "{copied_bytes}");

    let mut cluster = Cluster::new();
    start_run(&mut cluster, 0, &create_plain_identity(1));
    let earlier_count = cluster.executor_message_count;
    for _ in 0..290 {
        report_checkpoint(&mut cluster, 0, &"1".into());
        cluster.advance_time(10);
    }
    assert_eq!(cluster.executor_message_count - earlier_count, 2 * 3);
}
