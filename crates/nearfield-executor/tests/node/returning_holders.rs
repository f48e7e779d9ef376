//! A copy on the disk of a returning node runs only if its job is still pending, and then it does.

use nearfield_replication::MemoryStorage;
use nearfield_wire::Method;
use nearfield_wire::link::RequestState;

use crate::cluster::*;

const CANCELLED: Option<Reply> = Some(Reply::Status(RequestState::Cancelled, None));

fn send_request(cluster: &mut Cluster, node_index: usize, method: Method, number: u32) -> u64 {
    let call = Call {
        method,
        ..Call::new()
    };
    cluster.send_call(node_index, &create_plain_identity(number), call)
}

#[track_caller]
fn submit_job(cluster: &mut Cluster, node_index: usize) {
    let token = send_request(cluster, node_index, Method::Submit, 0);
    cluster.advance_time(400);
    assert!(matches!(cluster.get_reply(token), Some(Reply::Status(..))));
}

/// Returns the disk of the node, which processes nothing until its next incarnation.
fn stop_node(cluster: &mut Cluster, node_index: usize) -> MemoryStorage {
    cluster.hosts[node_index].is_paused = true;
    cluster.close_faces_to_node(node_index);
    cluster.get_disk(node_index).clone()
}

fn start_node(cluster: &mut Cluster, node_index: usize, disk: MemoryStorage) {
    drop(cluster.network.hold_inputs(node_index));
    cluster.start_next_incarnation(node_index, disk);
    cluster.advance_time(2500);
}

fn restart_node(cluster: &mut Cluster, node_index: usize) {
    let disk = stop_node(cluster, node_index);
    start_node(cluster, node_index, disk);
}

fn occupy_slots(cluster: &mut Cluster, first_number: u32) {
    for index in 0..NODE_COUNT {
        cluster.send_interest(index, &create_plain_identity(first_number + index as u32));
    }
    cluster.advance_time(10);
}

fn reset_outcome(cluster: &mut Cluster) {
    let executor = cluster.hosts[1].node.get_executor_mut().unwrap();
    assert!(executor.start_reset(cluster.now, &create_plain_identity(0)));
    cluster.advance_time(400);
}

/// Counts the runs of job 0 by the current incarnations.
fn count_runs(cluster: &Cluster) -> usize {
    let identity = create_plain_identity(0);
    let executions = cluster.hosts.iter().flat_map(|host| &host.executions);
    executions.filter(|run| run.identity == identity).count()
}

/// The router of a node that is cut off fails over, and another node accepts the same `submit`.
#[test]
fn copy_that_no_peer_has_synced_does_not_outlast_its_process() {
    let mut cluster = Cluster::new();
    cluster.send_interest(0, &create_plain_identity(100));
    cluster.delivers_executor_messages = false;
    send_request(&mut cluster, 0, Method::Submit, 0);
    cluster.advance_time(50);
    assert_eq!(cluster.count_job_copies(), [1, 0, 0]);
    let disk = stop_node(&mut cluster, 0);
    cluster.delivers_executor_messages = true;
    submit_job(&mut cluster, 1);
    cluster.finish_execution(1, Err("error"));
    reset_outcome(&mut cluster);

    start_node(&mut cluster, 0, disk);
    cluster.advance_time(8000);
    assert_eq!(count_runs(&cluster), 1);
    assert_eq!(cluster.count_job_copies(), [0; 3]);
}

/// Node 0 returns with the last copy of job 0, which has not spread yet. Every slot is in use, and a
/// call of the same request is queued.
fn load_last_copy(cluster: &mut Cluster) {
    occupy_slots(cluster, 100);
    submit_job(cluster, 0);
    cluster.delivers_replica_messages = false;
    for index in [1, 2] {
        stop_node(cluster, index);
        start_node(cluster, index, MemoryStorage::new());
    }
    let disk = stop_node(cluster, 0);
    drop(cluster.network.hold_inputs(0));
    cluster.start_next_incarnation(0, disk);
    cluster.advance_time(10);
    assert_eq!(cluster.count_job_copies(), [1, 0, 0]);
    cluster.delivers_replica_messages = true;
    occupy_slots(cluster, 200);
    send_request(cluster, 1, Method::Call, 0);
}

/// Returns the number of later runs of job 0.
fn cancel_and_count_runs(cluster: &mut Cluster) -> usize {
    let token = send_request(cluster, 1, Method::Cancel, 0);
    cluster.advance_time(50);
    assert_eq!(cluster.get_reply(token), CANCELLED, "the cancel has failed");
    (0..NODE_COUNT).for_each(|index| cluster.finish_execution(index, Ok(b"")));
    cluster.advance_time(8000);
    count_runs(cluster)
}

#[test]
fn cancellation_ends_a_job_that_only_a_returning_disk_has() {
    for delay_ms in (0..1000).step_by(20).chain((1000..5000).step_by(250)) {
        let mut cluster = Cluster::new();
        load_last_copy(&mut cluster);
        cluster.advance_time(delay_ms);
        assert_eq!(cancel_and_count_runs(&mut cluster), 0, "{delay_ms} ms");
        assert_eq!(cluster.count_job_copies(), [0; 3], "{delay_ms} ms");
        assert_eq!(cluster.count_executions(), 3, "{delay_ms} ms");
    }
}

/// Only node 2 remembers the fence, and only the disk of node 0 keeps the second job.
#[test]
fn earlier_cancellation_does_not_end_the_last_copy_of_a_later_job() {
    let mut cluster = Cluster::new();
    occupy_slots(&mut cluster, 100);
    submit_job(&mut cluster, 1);
    let token = send_request(&mut cluster, 1, Method::Cancel, 0);
    cluster.advance_time(50);
    assert_eq!(cluster.get_reply(token), CANCELLED);
    (0..NODE_COUNT).for_each(|index| cluster.finish_execution(index, Ok(b"")));
    (0..2).for_each(|index| restart_node(&mut cluster, index));
    cluster.hosts[2].is_paused = true;
    submit_job(&mut cluster, 0);
    assert_eq!(cluster.count_job_copies(), [1, 1, 0]);

    drop(cluster.network.hold_inputs(2));
    cluster.hosts[2].is_paused = false;
    cluster.delivers_replica_messages = false;
    restart_node(&mut cluster, 0);
    stop_node(&mut cluster, 1);
    start_node(&mut cluster, 1, MemoryStorage::new());
    assert_eq!(cluster.count_job_copies(), [1, 0, 0]);
    cluster.delivers_replica_messages = true;
    cluster.advance_time(8000);
    assert_eq!(cluster.count_job_copies(), [1; 3]);
    assert_eq!(count_runs(&cluster), 1);
}

/// Node 1 runs more jobs than a table of 65,536 recent ends would hold.
fn run_other_jobs(cluster: &mut Cluster) {
    for number in 1000..67_000 {
        send_request(cluster, 1, Method::Submit, number);
        let host = &mut cluster.hosts[1];
        let (id, result) = (host.executions.pop().unwrap().id, Default::default());
        let executor = host.node.get_executor_mut().unwrap();
        let result = ExecutionResult::Result(result);
        executor.handle_execution_ended(cluster.now, id, result, &mut host.out);
        cluster.advance_time(1);
    }
}

#[test]
fn end_that_a_replica_has_missed_outlasts_later_jobs() {
    for ends_before_close in [false, true] {
        let mut cluster = Cluster::new();
        submit_job(&mut cluster, 1);
        assert_eq!(cluster.count_job_copies(), [1; 3]);
        cluster.hosts[0].is_paused = true;
        if !ends_before_close {
            cluster.close_faces_to_node(0);
        }
        cluster.finish_execution(1, Err("error"));
        let disk = stop_node(&mut cluster, 0);
        reset_outcome(&mut cluster);
        run_other_jobs(&mut cluster);

        start_node(&mut cluster, 0, disk.clone());
        assert_eq!(cluster.count_job_copies(), [0; 3]);
        // The end is also on the disks.
        (1..NODE_COUNT).for_each(|index| restart_node(&mut cluster, index));
        stop_node(&mut cluster, 0);
        start_node(&mut cluster, 0, disk);
        cluster.advance_time(8000);
        assert_eq!(cluster.count_job_copies(), [0; 3]);
        assert_eq!(cluster.count_executions(), 0);
    }
}

#[test]
fn end_of_a_finished_job_outlasts_the_disks_that_stored_it() {
    let mut cluster = Cluster::new();
    submit_job(&mut cluster, 1);
    let disk = cluster.get_disk(0).clone();
    cluster.finish_execution(1, Err("error"));
    reset_outcome(&mut cluster);
    for index in [1, 2] {
        stop_node(&mut cluster, index);
        start_node(&mut cluster, index, MemoryStorage::new());
    }
    stop_node(&mut cluster, 0);
    start_node(&mut cluster, 0, disk);
    cluster.advance_time(8000);
    assert_eq!(count_runs(&cluster), 0, "the finished job has run again");
}

#[test]
fn cancellation_ends_a_job_that_only_an_unreachable_disk_has() {
    let mut cluster = Cluster::new();
    load_last_copy(&mut cluster);
    let disk = stop_node(&mut cluster, 0);
    assert_eq!(cluster.count_job_copies(), [1, 0, 0]);
    let token = send_request(&mut cluster, 1, Method::Cancel, 0);
    cluster.advance_time(1000);
    assert_eq!(cluster.get_reply(token), CANCELLED);
    (1..NODE_COUNT).for_each(|index| cluster.finish_execution(index, Ok(b"")));

    start_node(&mut cluster, 0, disk);
    cluster.advance_time(8000);
    assert_eq!(count_runs(&cluster), 0, "the cancelled job has run");
    assert_eq!(cluster.count_job_copies(), [0; 3]);
}

/// Nodes 0 and 1 share a host. Node 1 with an empty disk stands for the replica that replaces it
/// during the outage.
#[test]
fn cancellation_ends_a_submission_that_only_a_failed_host_has() {
    let mut cluster = Cluster::new();
    occupy_slots(&mut cluster, 100);
    cluster.hosts[2].is_paused = true;
    send_request(&mut cluster, 0, Method::Submit, 0);
    cluster.advance_time(1500);
    assert_eq!(cluster.count_job_copies(), [1, 1, 0]);
    drop(cluster.network.hold_inputs(2));
    let disk = stop_node(&mut cluster, 0);
    stop_node(&mut cluster, 1);
    cluster.hosts[2].is_paused = false;
    start_node(&mut cluster, 1, MemoryStorage::new());
    assert_eq!(cluster.count_job_copies(), [1, 0, 0]);

    cluster.send_interest(1, &create_plain_identity(200));
    submit_job(&mut cluster, 2);
    let token = send_request(&mut cluster, 2, Method::Cancel, 0);
    cluster.advance_time(1000);
    assert_eq!(cluster.get_reply(token), CANCELLED);
    assert_eq!(cluster.count_job_copies()[1..], [0, 0]);
    (1..NODE_COUNT).for_each(|index| cluster.finish_execution(index, Ok(b"")));
    assert_eq!(count_runs(&cluster), 0);

    start_node(&mut cluster, 0, disk);
    cluster.advance_time(8000);
    assert_eq!(count_runs(&cluster), 0, "the cancelled job has run");
}

/// A quorum may miss the only copy, which the cancel's lock then supersedes.
#[test]
fn first_cancellation_ends_a_copy_that_has_not_spread() {
    let mut cluster = Cluster::new();
    load_last_copy(&mut cluster);
    cluster.advance_time(740);
    assert_eq!(cancel_and_count_runs(&mut cluster), 0);
}

/// The submit reaches the register between the cancel's lock and its update.
#[test]
fn cancellation_succeeds_beside_a_repeated_submit() {
    let mut cluster = Cluster::new();
    occupy_slots(&mut cluster, 100);
    submit_job(&mut cluster, 1);
    // The submit repeats its lost reservations while the cancel awaits its confirmation.
    cluster.delivers_executor_messages = false;
    send_request(&mut cluster, 1, Method::Submit, 0);
    cluster.delivers_executor_messages = true;
    cluster.hosts[2].confirms_cancellations = false;
    let token = send_request(&mut cluster, 2, Method::Cancel, 0);
    cluster.advance_time(600);
    let confirmation = nearfield_wire::link::LinkMessage::ConfirmWaiter(token);
    cluster.hosts[2].push_frame(ROUTER, |buffer| confirmation.encode(buffer));
    cluster.advance_time(400);
    let reply = cluster.get_reply(token).expect("the cancel has a reply");
    assert_eq!(Some(reply), CANCELLED, "the cancel has failed");
}
