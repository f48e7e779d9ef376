//! An outcome that predates a `submit` never ends the accepted job.

use nearfield_replication::MemoryStorage;
use nearfield_wire::harness::{Delivery, Input};
use nearfield_wire::link::RequestState;
use nearfield_wire::{Channel, Method, Packet};

use crate::cluster::*;

const QUEUED: Option<Reply> = Some(Reply::Status(RequestState::Queued, None));

fn send_request(cluster: &mut Cluster, node_index: usize, method: Method) -> u64 {
    let call = Call {
        method,
        ..Call::new()
    };
    cluster.send_call(node_index, &create_plain_identity(0), call)
}

/// Node 0 hands request 0 off, and its error is saved and reset. Then every slot is in use. Returns
/// the node that ran the request, and its delayed frames to node 0, which include the error.
fn reset_error_in_transit(cluster: &mut Cluster) -> (usize, Vec<Delivery>) {
    cluster.send_interest(0, &create_plain_identity(100));
    send_request(cluster, 0, Method::Call);
    cluster.advance_time(25);
    let receiver = 1 + cluster.hosts[2].executions.len();
    cluster.hosts[0].is_paused = true;
    cluster.finish_execution(receiver, Err("old error"));
    let mut frames = cluster.network.hold_inputs(0);
    let is_replica_message = |delivery: &mut Delivery| {
        matches!(&delivery.input, Input::Frame(frame)
            if matches!(Packet::parse(frame), Ok(Packet::Message(Channel::Replica, _))))
    };
    let replica_messages = frames.extract_if(.., is_replica_message).collect();
    cluster.network.release_inputs(replica_messages);
    cluster.hosts[0].is_paused = false;
    cluster.advance_time(10);
    let executor = cluster.hosts[receiver].node.get_executor_mut().unwrap();
    assert!(executor.start_reset(cluster.now, &create_plain_identity(0)));
    cluster.advance_time(10);
    occupy_slots(cluster, 1..NODE_COUNT);
    (receiver, frames)
}

fn occupy_slots(cluster: &mut Cluster, node_indexes: std::ops::Range<usize>) {
    for index in node_indexes {
        cluster.send_interest(index, &create_plain_identity(100 + index as u32));
    }
    cluster.advance_time(10);
}

#[track_caller]
fn assert_job_runs_again(cluster: &mut Cluster) {
    cluster.advance_time(100);
    (0..NODE_COUNT).for_each(|index| cluster.finish_execution(index, Ok(b"")));
    cluster.advance_time(500);
    let executions = cluster.hosts.iter().flat_map(|host| &host.executions);
    let runs = executions.filter(|execution| execution.identity == create_plain_identity(0));
    assert_eq!(runs.count(), 2);
}

#[test]
fn delayed_error_does_not_end_a_job_accepted_after_a_reset() {
    let mut cluster = Cluster::new();
    let (receiver, frames) = reset_error_in_transit(&mut cluster);
    let token = send_request(&mut cluster, receiver, Method::Submit);
    cluster.advance_time(50);
    assert_eq!(cluster.get_reply(token), QUEUED);
    cluster.network.release_inputs(frames);
    assert_job_runs_again(&mut cluster);
}

/// Node 0 saves the error of a submitted job, but is paused before it can end the job.
/// Then the error is reset.
fn reset_error_of_paused_holder(cluster: &mut Cluster) {
    cluster.move_shards([1, 2]);
    send_request(cluster, 0, Method::Submit);
    cluster.advance_time(50);
    occupy_slots(cluster, 1..NODE_COUNT);
    let host = &mut cluster.hosts[0];
    let (id, error) = (
        host.executions[0].id,
        ExecutionResult::Error("old error".into()),
    );
    let executor = host.node.get_executor_mut().unwrap();
    executor.handle_execution_ended(cluster.now, id, error, &mut host.out);
    for (face, frame) in host.run_batch(cluster.now, &mut cluster.network) {
        cluster.network.send_frame(face, frame);
    }
    host.is_paused = true;
    cluster.send_interest(0, &create_plain_identity(100));
    cluster.advance_time(300);
    let executor = cluster.hosts[1].node.get_executor_mut().unwrap();
    assert!(executor.start_reset(cluster.now, &create_plain_identity(0)));
    cluster.advance_time(300);
}

#[test]
fn lagging_holder_does_not_end_a_job_resubmitted_after_a_reset() {
    for pause_ms in [50, 1200] {
        let mut cluster = Cluster::new();
        reset_error_of_paused_holder(&mut cluster);
        let token = send_request(&mut cluster, 1, Method::Submit);
        cluster.advance_time(pause_ms);
        cluster.hosts[0].is_paused = false;
        cluster.advance_time(50);
        assert_eq!(cluster.get_reply(token), QUEUED);
        assert_job_runs_again(&mut cluster);
    }
}

/// The reset ends the first job. Node 1 has a new disk, and so accepts the second `submit` without knowing of node 0.
fn resubmit_beside_unknown_holder(cluster: &mut Cluster) {
    reset_error_of_paused_holder(cluster);
    cluster.start_next_incarnation(1, MemoryStorage::new());
    cluster.advance_time(1800);
    assert_eq!(cluster.count_job_copies(), [0; 3]);
    occupy_slots(cluster, 1..2);
    let token = send_request(cluster, 1, Method::Submit);
    cluster.advance_time(350);
    assert_eq!(cluster.get_reply(token), QUEUED);
}

#[test]
fn unknown_holder_does_not_end_a_job_resubmitted_after_a_reset() {
    let mut cluster = Cluster::new();
    resubmit_beside_unknown_holder(&mut cluster);
    cluster.hosts[0].is_paused = false;
    assert_job_runs_again(&mut cluster);
}

/// Node 0 tries to end the first generation only after the replicas have restarted.
#[test]
fn resubmitted_job_outlasts_the_end_of_its_predecessor_after_a_power_loss() {
    let mut cluster = Cluster::new();
    resubmit_beside_unknown_holder(&mut cluster);
    for index in 1..NODE_COUNT {
        let mut disk = cluster.get_disk(index).clone();
        disk.lose_power(0);
        cluster.start_next_incarnation(index, disk);
        cluster.advance_time(10);
    }
    cluster.hosts[0].is_paused = false;
    occupy_slots(&mut cluster, 1..NODE_COUNT);
    cluster.advance_time(5000);
    assert_eq!(cluster.count_job_copies(), [0, 1, 1]);
    assert_job_runs_again(&mut cluster);
}

#[test]
fn outcome_ends_every_copy_of_a_renewed_job() {
    let mut cluster = Cluster::new();
    for index in [0, 1, 2, 1] {
        let token = send_request(&mut cluster, index, Method::Submit);
        cluster.advance_time(50);
        assert!(matches!(cluster.get_reply(token), Some(Reply::Status(..))));
    }
    let stale_disk = cluster.get_disk(2).clone();
    cluster.finish_execution(0, Err("error"));
    assert_eq!(cluster.count_job_copies(), [0; 3]);

    // Only the ended records can supersede the stale copy.
    let executor = cluster.hosts[1].node.get_executor_mut().unwrap();
    assert!(executor.start_reset(cluster.now, &create_plain_identity(0)));
    cluster.advance_time(50);
    for index in [0, 1] {
        let disk = cluster.get_disk(index).clone();
        cluster.start_next_incarnation(index, disk);
        cluster.advance_time(500);
    }
    cluster.start_next_incarnation(2, stale_disk);
    cluster.advance_time(8000);
    assert_eq!(cluster.count_job_copies(), [0; 3]);
    assert_eq!(cluster.count_executions(), 0);
}

#[test]
fn outcome_ends_a_job_whose_renewal_the_executor_has_missed() {
    let mut cluster = Cluster::new();
    cluster.move_shards([1, 2]);
    send_request(&mut cluster, 0, Method::Submit);
    cluster.advance_time(50);
    let token = send_request(&mut cluster, 1, Method::Submit);
    cluster.hosts[0].is_paused = true;
    cluster.advance_time(350);
    assert!(matches!(cluster.get_reply(token), Some(Reply::Status(..))));
    drop(cluster.network.hold_inputs(0));
    cluster.hosts[0].is_paused = false;
    cluster.finish_execution(0, Ok(b""));
    cluster.advance_time(1500);
    assert_eq!(cluster.count_job_copies(), [0; 3]);
    assert_eq!(cluster.count_executions(), 1);
}
