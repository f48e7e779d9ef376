//! A job's record decides whether it runs, keeps its error, and holds its inputs while it is pending.

use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::{AgeCounter, Deletion, Function, FunctionChange};
use nearfield_replication::{
    MemoryStorage, REMOVED_RULE, Rule, Storage, Table, repair_salvaged_outcomes,
};
use nearfield_wire::link::RequestState;
use nearfield_wire::{
    Attachments, ErrorCode, FaceId, Identity, InterestFlags, Method, Selector, Sha256Digest,
};

use crate::cluster::*;
use crate::host::list_blobs;
use crate::transfers::create_blob_identity;

const CANCELLED: Reply = Reply::Status(RequestState::Cancelled, None);
/// Equals the default `error_retention`.
const RETENTION: Duration = Duration::from_secs(60);

/// Returns the identity of a job, and its input of several segments.
pub fn create_job_with_input() -> (Identity, (Sha256Digest, Bytes)) {
    let content = Bytes::from_iter((0..200_000).map(|index| (index % 251) as u8));
    let digest = nearfield_wire::compute_sha256(&content);
    (create_blob_identity(&[digest]), (digest, content))
}

fn send_request(cluster: &mut Cluster, node_index: usize, method: Method, job: &Identity) -> Reply {
    let call = Call {
        method,
        ..Call::new()
    };
    let token = cluster.send_call(node_index, job, call);
    cluster.advance_time(1000);
    cluster.get_reply(token).unwrap()
}

/// Node 0 runs the job.
fn submit_job_with_input(cluster: &mut Cluster) -> Identity {
    let (identity, input) = create_job_with_input();
    let inputs = [input];
    let call = Call {
        method: Method::Submit,
        attachments: Attachments::new(&inputs).unwrap(),
        ..Call::new()
    };
    let token = cluster.send_call(0, &identity, call);
    cluster.advance_time(500);
    assert!(matches!(cluster.get_reply(token), Some(Reply::Status(..))));
    identity
}

#[derive(Clone, Copy, Debug)]
enum Removal {
    Deletion,
    Reset,
    Expiry,
}

fn remove_outcome(cluster: &mut Cluster, identity: &Identity, function: &str, removal: Removal) {
    match removal {
        Removal::Deletion => cluster.edit_map(|_, delta| {
            let selector = Selector::new(function.parse().unwrap());
            delta.deletions = vec![Deletion::new(delta.version, selector)];
        }),
        Removal::Reset => {
            let executor = cluster.hosts[1].node.get_executor_mut().unwrap();
            assert!(executor.start_reset(cluster.now, identity));
        }
        Removal::Expiry => cluster.edit_map(|map, delta| {
            let mut counter = map.get_age().unwrap();
            counter.seconds += 2 * RETENTION.as_secs();
            delta.age = Some(counter);
        }),
    }
}

fn count_segments(cluster: &mut Cluster) -> [usize; NODE_COUNT] {
    std::array::from_fn(|index| cluster.get_disk(index).get_entry_count(Table::Segments))
}

#[test]
fn inputs_leave_the_disks_when_the_job_ends() {
    for result in [Some(Ok(&b""[..])), Some(Err("error")), None] {
        let mut cluster = Cluster::new();
        let identity = submit_job_with_input(&mut cluster);
        assert!(count_segments(&mut cluster).iter().all(|count| *count > 1));
        match result {
            Some(result) => cluster.finish_execution(0, result),
            None => {
                cluster.end_execution(0, &identity, ExecutionResult::Transient("outage".into()));
                let reply = send_request(&mut cluster, 1, Method::Cancel, &identity);
                assert_eq!(reply, CANCELLED);
            }
        }
        cluster.advance_time(3000);
        assert_eq!(count_segments(&mut cluster), [0; 3]);
        cluster.assert_idle();
    }
}

#[test]
fn reset_and_deletion_clear_the_error_of_a_job_and_do_not_restart_it() {
    for removal in [Removal::Reset, Removal::Deletion] {
        let mut cluster = Cluster::new();
        let identity = submit_job_with_input(&mut cluster);
        cluster.finish_execution(0, Err("error"));
        let reply = send_request(&mut cluster, 1, Method::Lookup, &identity);
        assert_eq!(reply, Reply::Failure(ErrorCode::FunctionError));
        remove_outcome(&mut cluster, &identity, WITH_BLOBS, removal);
        cluster.advance_time(8000);
        for index in 0..NODE_COUNT {
            let reply = send_request(&mut cluster, index, Method::Lookup, &identity);
            assert_eq!(reply, Reply::Failure(ErrorCode::NotFound));
        }
        assert_eq!(cluster.count_executions(), 1);
    }
}

#[test]
fn salvaged_disk_keeps_a_job() {
    let mut cluster = Cluster::new();
    submit_job_with_input(&mut cluster);
    let mut salvaged_disk = MemoryStorage::new();
    for table in [Table::Outcomes, Table::Segments] {
        let disk = cluster.get_disk(1);
        let result = disk.scan(table, &[], &[u8::MAX; 65], &mut |key, value| {
            salvaged_disk.put(table, key, value).unwrap();
            ControlFlow::Continue(())
        });
        result.unwrap();
    }
    repair_salvaged_outcomes(&mut salvaged_disk, |_| Ok(())).unwrap();
    cluster.restart_with_disks([MemoryStorage::new(), salvaged_disk, MemoryStorage::new()]);
    cluster.advance_time(15_000);
    let executions = cluster.hosts.iter().flat_map(|host| &host.executions);
    let inputs = Vec::from_iter(executions.flat_map(list_blobs));
    assert!(inputs == [create_job_with_input().1]);
}

/// Node 0 has the job in its queue and misses its cancellation, whose fence the replicas then forget.
fn count_runs_of_cancelled_job() -> usize {
    let (mut cluster, identity) = (Cluster::new(), create_plain_identity(0));
    cluster.move_shards([1, 2]);
    for index in 0..NODE_COUNT {
        cluster.send_interest(index, &create_plain_identity(100 + index as u32));
    }
    let reply = send_request(&mut cluster, 0, Method::Submit, &identity);
    assert_eq!(reply, Reply::Status(RequestState::Queued, None));
    cluster.hosts[0].is_paused = true;
    let reply = send_request(&mut cluster, 1, Method::Cancel, &identity);
    assert_eq!(reply, CANCELLED);
    drop(cluster.network.hold_inputs(0));
    cluster.hosts[0].is_paused = false;
    cluster.delivers_executor_messages = false;
    for index in [1, 2] {
        let disk = cluster.get_disk(index).clone();
        cluster.start_next_incarnation(index, disk);
        cluster.advance_time(500);
    }
    cluster.finish_execution(0, Ok(b""));
    cluster.advance_time(5000);
    let executions = cluster.hosts.iter().flat_map(|host| &host.executions);
    executions.filter(|run| run.identity == identity).count()
}

#[test]
fn read_after_the_grant_keeps_a_cancelled_job_from_running() {
    assert_eq!(count_runs_of_cancelled_job(), 0);
    REMOVED_RULE.set(Some(Rule::ReadJobAfterGrant));
    assert_eq!(count_runs_of_cancelled_job(), 1);
}

/// Returns a cluster with a running age counter, in which node 0 is no replica and results of `PLAIN` expire.
fn create_cluster_with_retention() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.move_shards([1, 2]);
    cluster.edit_map(|map, delta| {
        let mut function = Function::clone(&map.get_functions()[PLAIN]);
        function.versions[0].retention = Some(RETENTION);
        function.versions[0].attempt_retention = None;
        delta.functions.insert(PLAIN.into(), function.into());
        let epoch = map.get_position();
        delta.age = Some(AgeCounter {
            epoch,
            seconds: 0,
            doubtful_seconds: 0,
            reading_seconds: 0,
        });
    });
    cluster
}

/// Ends the run on node 0 and pauses that node. Returns its undelivered frames, which save the outcome.
fn end_run(cluster: &mut Cluster, result: Result<&[u8], &str>) -> Vec<(FaceId, Vec<u8>)> {
    let host = &mut cluster.hosts[0];
    let result = result.map(Bytes::copy_from_slice).map_err(String::from);
    let executor = host.node.get_executor_mut().unwrap();
    let id = host.executions[0].id;
    executor.handle_execution_ended(cluster.now, id, result.into(), &mut host.out);
    let frames = host.run_batch(cluster.now, &mut cluster.network);
    host.is_paused = true;
    frames
}

fn deliver_frames(cluster: &mut Cluster, frames: Vec<(FaceId, Vec<u8>)>) {
    for (face, frame) in frames {
        cluster.network.send_frame(face, frame);
    }
    cluster.advance_time(10);
}

/// Node 0 has saved its job's outcome, and crashes. The outcome is removed before a replica has noticed it.
fn count_runs_after_removal(cluster: &mut Cluster, removal: Removal) -> usize {
    drop(cluster.network.hold_inputs(0));
    cluster.start_next_incarnation(0, MemoryStorage::new());
    cluster.advance_time(10);
    assert_eq!(cluster.count_job_copies(), [0, 1, 1]);
    let key = create_plain_identity(0).compute_key();
    for host in &mut cluster.hosts[1..] {
        let engine = host.node.get_executor_mut().unwrap().get_engine_mut();
        assert!(engine.has_local_outcome(key), "the outcome is not saved");
    }

    // The nodes' random back-offs are equal here, so only one replica may have a free slot.
    cluster.send_interest(2, &create_plain_identity(100));
    remove_outcome(cluster, &create_plain_identity(0), PLAIN, removal);
    cluster.advance_time(10_000);
    cluster.count_executions() - 1
}

#[test]
fn job_whose_executor_crashes_before_its_end_does_not_run_again_when_its_outcome_goes() {
    for (removed_rule, expected_count) in [(None, 0), (Some(Rule::RemovedOutcomeEndsJob), 1)] {
        REMOVED_RULE.set(removed_rule);
        for (result, removal, expected_code) in [
            (Ok(&b""[..]), Removal::Deletion, ErrorCode::NotFound),
            (Err("error"), Removal::Deletion, ErrorCode::NotFound),
            (Err("error"), Removal::Reset, ErrorCode::NotFound),
            (Ok(b""), Removal::Expiry, ErrorCode::NotFound),
            (Err("error"), Removal::Expiry, ErrorCode::FunctionError),
        ] {
            let (mut cluster, identity) =
                (create_cluster_with_retention(), create_plain_identity(0));
            send_request(&mut cluster, 0, Method::Submit, &identity);
            let frames = end_run(&mut cluster, result);
            deliver_frames(&mut cluster, frames);
            let run_count = count_runs_after_removal(&mut cluster, removal);
            assert_eq!(run_count, expected_count, "{result:?}, {removal:?}");
            if run_count == 0 {
                let reply = send_request(&mut cluster, 1, Method::Lookup, &identity);
                assert_eq!(reply, Reply::Failure(expected_code), "{removal:?}");
                send_request(&mut cluster, 1, Method::Submit, &identity);
                assert_eq!(cluster.count_executions(), 2, "a later job does not run");
            }
        }
    }
}

/// The promise for the job's end makes a starting replica update the job before it has a map.
#[test]
fn removed_outcome_ends_a_job_whose_replicas_restart_during_its_end() {
    let mut cluster = create_cluster_with_retention();
    send_request(&mut cluster, 0, Method::Submit, &create_plain_identity(0));
    let frames = end_run(&mut cluster, Ok(b""));
    deliver_frames(&mut cluster, frames);
    cluster.hosts[0].is_paused = false;
    let frames = cluster.hosts[0].run_batch(cluster.now, &mut cluster.network);
    cluster.hosts[0].is_paused = true;
    let replica_frames = (frames.into_iter())
        .filter(|(face, _)| [1, 2].contains(&cluster.network.get_peer(*face)))
        .collect();
    deliver_frames(&mut cluster, replica_frames);
    assert_eq!(cluster.count_job_copies(), [0, 1, 1]);
    drop(cluster.network.hold_inputs(0));
    let disks = std::array::from_fn(|index| cluster.get_disk(index).clone());
    cluster.restart_with_disks(disks);
    remove_outcome(
        &mut cluster,
        &create_plain_identity(0),
        PLAIN,
        Removal::Deletion,
    );
    cluster.move_shards([1, 2]);
    cluster.advance_time(10_000);
    assert_eq!(
        cluster.count_executions(),
        0,
        "the finished job has run again"
    );
    assert_eq!(cluster.count_job_copies(), [0; 3]);
}

/// Returns the count that `delete` shows for `PLAIN`.
fn count_saved_outcomes(cluster: &mut Cluster) -> usize {
    let selector = Selector::new(PLAIN.parse().unwrap());
    let matches = cluster.hosts.iter_mut().flat_map(|host| {
        let engine = host.node.get_executor_mut().unwrap().get_engine_mut();
        let page = engine
            .borrow_search()
            .search_outcomes(&selector, None)
            .unwrap();
        assert_eq!(page.next_key, None);
        page.matches
    });
    matches.filter(|found| found.is_counted).count()
}

#[test]
fn error_of_a_job_is_counted_once_until_it_is_deleted() {
    let (mut cluster, identity) = (create_cluster_with_retention(), create_plain_identity(0));
    send_request(&mut cluster, 0, Method::Submit, &identity);
    assert_eq!(count_saved_outcomes(&mut cluster), 0);
    cluster.finish_execution(0, Err("error"));
    assert_eq!(count_saved_outcomes(&mut cluster), 1);
    for (removal, expected_count) in [(Removal::Expiry, 1), (Removal::Deletion, 0)] {
        remove_outcome(&mut cluster, &identity, PLAIN, removal);
        assert_eq!(count_saved_outcomes(&mut cluster), expected_count);
    }
}

/// The transfer of the job's input outlasts its run, and the outcome is removed as soon as the submitter has it.
#[test]
fn job_whose_submit_has_returned_its_outcome_does_not_run_again_after_a_deletion() {
    let mut cluster = Cluster::new();
    cluster.move_shards([1, 2]);
    let (identity, input) = create_job_with_input();
    let inputs = [input];
    let call = Call {
        method: Method::Submit,
        attachments: Attachments::new(&inputs).unwrap(),
        ..Call::new()
    };
    cluster.delivers_segments = false;
    let token = cluster.send_call(0, &identity, call);
    cluster.finish_execution(0, Ok(b"a"));
    let deadline = cluster.now + Duration::from_secs(2);
    while cluster.get_reply(token).is_none() {
        assert!(cluster.now < deadline, "the submit has no reply");
        cluster.advance_time(1);
        cluster.delivers_segments |= deadline - cluster.now < Duration::from_millis(1900);
    }
    assert_eq!(cluster.get_reply(token), Some(Reply::Result(b"a".into())));
    remove_outcome(&mut cluster, &identity, WITH_BLOBS, Removal::Deletion);
    cluster.delivers_segments = true;
    cluster.advance_time(10_000);
    assert_eq!(cluster.count_executions(), 1);
    assert_eq!(cluster.count_job_copies(), [0; 3]);
}

/// Job 0 waits for a retry, and job 1 in a queue, while their version is retired and deployed again.
#[test]
fn retirement_ends_the_earlier_jobs_although_their_version_is_deployed_again() {
    let mut cluster = Cluster::new();
    let jobs = [0, 1].map(create_plain_identity);
    send_request(&mut cluster, 0, Method::Submit, &jobs[0]);
    cluster.end_execution(0, &jobs[0], ExecutionResult::Transient("outage".into()));
    for index in 0..NODE_COUNT {
        cluster.send_interest(index, &create_plain_identity(100 + index as u32));
    }
    let reply = send_request(&mut cluster, 1, Method::Submit, &jobs[1]);
    assert_eq!(reply, Reply::Status(RequestState::Queued, None));
    let function = Function::clone(&cluster.copy_map().get_functions()[PLAIN]);
    for change in [
        FunctionChange::Retire {
            version: "1".into(),
            force: true,
        },
        FunctionChange::Deploy(function.versions[0].clone().into()),
    ] {
        cluster.edit_map(|map, delta| {
            // The controllers apply a change to a draft, which has the next version.
            let mut draft = map.clone();
            draft.apply_delta(delta).unwrap();
            let function = change.apply_to(&draft, PLAIN).unwrap();
            delta.functions.insert(PLAIN.into(), function.into());
        });
    }
    (0..NODE_COUNT).for_each(|index| cluster.finish_execution(index, Ok(b"")));
    cluster.advance_time(20_000);
    assert_eq!(cluster.count_executions(), 4);
    assert_eq!(cluster.count_job_copies(), [0; 3]);
    send_request(&mut cluster, 0, Method::Submit, &jobs[0]);
    assert_eq!(cluster.count_executions(), 5, "a later job does not run");
}

/// The second submit meets the error that the replicas repeat.
#[test]
fn submit_is_accepted_although_its_run_has_a_transient_error_first() {
    for is_first_run_submitted in [true, false] {
        let (mut cluster, identity) = (Cluster::new(), create_plain_identity(0));
        let submit = || Call {
            method: Method::Submit,
            ..Call::new()
        };
        cluster.delivers_executor_messages = !is_first_run_submitted;
        let mut token = match is_first_run_submitted {
            true => cluster.send_call(0, &identity, submit()),
            false => cluster.send_interest(0, &identity),
        };
        cluster.end_execution(0, &identity, ExecutionResult::Transient("outage".into()));
        if !is_first_run_submitted {
            token = cluster.send_call(1, &identity, submit());
        }
        cluster.delivers_executor_messages = true;
        cluster.advance_time(800);
        let expected = Reply::Status(RequestState::Queued, None);
        assert_eq!(cluster.get_reply(token), Some(expected));
        assert_eq!(cluster.count_executions(), 1);
        cluster.advance_time(5000);
        assert_eq!(cluster.count_executions(), 2);
    }
}

/// Node 1 accepts a submit, and node 0 receives none of the messages about it.
fn submit_beside_paused_executor(cluster: &mut Cluster) {
    let call = Call {
        method: Method::Submit,
        ..Call::new()
    };
    cluster.hosts[0].is_paused = true;
    let token = cluster.send_call(1, &create_plain_identity(0), call);
    cluster.advance_time(400);
    assert!(matches!(cluster.get_reply(token), Some(Reply::Status(..))));
    drop(cluster.network.hold_inputs(0));
    cluster.hosts[0].is_paused = false;
}

/// Node 1 waits for the outcome, so it too must crash before it has ended the job.
fn assert_job_does_not_run_again(cluster: &mut Cluster, frames: Vec<(FaceId, Vec<u8>)>) {
    cluster.delivers_replica_messages = false;
    deliver_frames(cluster, frames);
    let disk = cluster.get_disk(1).clone();
    cluster.start_next_incarnation(1, disk);
    cluster.delivers_replica_messages = true;
    let run_count = count_runs_after_removal(cluster, Removal::Deletion);
    assert_eq!(run_count, 0, "the finished job has run again");
}

#[test]
fn removed_outcome_ends_a_job_that_a_submit_has_joined_on_another_node() {
    let mut cluster = create_cluster_with_retention();
    send_request(&mut cluster, 0, Method::Submit, &create_plain_identity(0));
    submit_beside_paused_executor(&mut cluster);
    let frames = end_run(&mut cluster, Ok(b""));
    assert_job_does_not_run_again(&mut cluster, frames);
}

#[test]
fn removed_outcome_ends_a_job_that_was_accepted_after_its_run() {
    let mut cluster = create_cluster_with_retention();
    let call = Call {
        method: Method::Submit,
        ..Call::new()
    };
    // The first submit starts the run, but its reservations are lost.
    cluster.delivers_executor_messages = false;
    cluster.send_call(0, &create_plain_identity(0), call);
    let frames = end_run(&mut cluster, Ok(b""));
    cluster.delivers_executor_messages = true;
    submit_beside_paused_executor(&mut cluster);
    cluster.hosts[0].is_paused = true;
    assert_job_does_not_run_again(&mut cluster, frames);
}

#[test]
fn removed_outcome_of_a_call_ends_the_job_that_has_joined_it() {
    let mut cluster = create_cluster_with_retention();
    cluster.send_interest(0, &create_plain_identity(0));
    submit_beside_paused_executor(&mut cluster);
    let frames = end_run(&mut cluster, Ok(b""));
    assert_job_does_not_run_again(&mut cluster, frames);
}

/// Node 0 misses the removal of an error, and receives a later job before it catches up.
#[test]
fn outcome_that_a_replica_has_not_seen_removed_does_not_end_a_later_job() {
    for (removed_rule, expected_count) in [(None, 1), (Some(Rule::SubmitFollowsRemovals), 0)] {
        REMOVED_RULE.set(removed_rule);
        let (mut cluster, identity) = (Cluster::new(), create_plain_identity(0));
        cluster.send_interest(1, &identity);
        cluster.finish_execution(1, Err("error"));
        cluster.advance_time(2000);
        for index in 0..NODE_COUNT {
            cluster.send_interest(index, &create_plain_identity(100 + index as u32));
        }
        cluster.hosts[0].is_paused = true;
        remove_outcome(&mut cluster, &identity, PLAIN, Removal::Reset);
        cluster.advance_time(400);
        drop(cluster.network.hold_inputs(0));
        let reply = send_request(&mut cluster, 1, Method::Submit, &identity);
        assert_eq!(reply, Reply::Status(RequestState::Queued, None));
        cluster.hosts[0].is_paused = false;
        cluster.advance_time(3000);
        assert_eq!(cluster.count_job_copies(), [expected_count; 3]);
    }
}

fn restart_node(cluster: &mut Cluster, node_index: usize) {
    drop(cluster.network.hold_inputs(node_index));
    let disk = cluster.get_disk(node_index).clone();
    cluster.start_next_incarnation(node_index, disk);
}

/// Puts a job on nodes 1 and 2, and the outcome of the call that it has joined on nodes 0 and 1. Node 2
/// stays paused. Returns the token of that call.
fn store_job_and_outcome_on_different_quorums(cluster: &mut Cluster) -> u64 {
    let identity = create_plain_identity(0);
    let token = cluster.send_interest(0, &identity);
    cluster.hosts[0].is_paused = true;
    let reply = send_request(cluster, 1, Method::Submit, &identity);
    assert!(matches!(reply, Reply::Status(..)), "{reply:?}");
    drop(cluster.network.hold_inputs(0));
    cluster.hosts[0].is_paused = false;
    let frames = end_run(cluster, Ok(b""));
    cluster.delivers_replica_messages = false;
    cluster.hosts[2].is_paused = true;
    deliver_frames(cluster, frames);
    assert_eq!(cluster.count_job_copies(), [0, 1, 1]);
    token
}

/// Node 0 crashes, the outcome is deleted, and node 1 fails. Node 2 has missed the outcome.
fn count_runs_without_shared_replica(cluster: &mut Cluster) -> usize {
    drop(cluster.network.hold_inputs(2));
    cluster.hosts[2].is_paused = false;
    remove_outcome(cluster, &create_plain_identity(0), PLAIN, Removal::Deletion);
    cluster.hosts[1].is_paused = true;
    restart_node(cluster, 0);
    cluster.delivers_replica_messages = true;
    cluster.advance_time(10_000);
    cluster.count_executions()
}

#[test]
fn job_whose_outcome_was_delivered_does_not_run_again_when_one_replica_fails() {
    for (removed_rule, expected_count) in [(None, 0), (Some(Rule::QuorumRetainsOutcome), 1)] {
        REMOVED_RULE.set(removed_rule);
        let mut cluster = Cluster::new();
        let token = store_job_and_outcome_on_different_quorums(&mut cluster);
        let deadline = cluster.now + Duration::from_secs(2);
        // Node 0 loses the poll that is due after its pause.
        cluster.hosts[0].is_paused = false;
        cluster.advance_time(10);
        cluster.delivers_replica_messages = true;
        while cluster.get_reply(token).is_none() {
            assert!(cluster.now < deadline, "the call has no reply");
            cluster.advance_time(1);
        }
        assert!(matches!(cluster.get_reply(token), Some(Reply::Result(..))));
        cluster.hosts[0].is_paused = true;
        cluster.delivers_replica_messages = false;
        let run_count = count_runs_without_shared_replica(&mut cluster);
        assert_eq!(run_count, expected_count, "{removed_rule:?}");
    }
}

/// Nodes 0 and 2 are in the same state as if the outcome had never reached node 1.
#[test]
fn job_whose_executor_crashes_before_any_delivery_is_not_lost() {
    let mut cluster = Cluster::new();
    let token = store_job_and_outcome_on_different_quorums(&mut cluster);
    cluster.hosts[0].is_paused = false;
    cluster.advance_time(500);
    assert_eq!(cluster.get_reply(token), None);
    assert_eq!(count_runs_without_shared_replica(&mut cluster), 1);
}

#[test]
fn cancelled_call_of_a_failed_job_starts_no_run_after_every_replica_has_restarted() {
    let (mut cluster, identity) = (create_cluster_with_retention(), create_plain_identity(0));
    send_request(&mut cluster, 0, Method::Submit, &identity);
    cluster.finish_execution(0, Err("error"));
    remove_outcome(&mut cluster, &identity, PLAIN, Removal::Expiry);
    for index in 0..NODE_COUNT {
        cluster.send_interest(index, &create_plain_identity(100 + index as u32));
    }
    let create_call = || Call::new().with_flags(InterestFlags::DETACH);
    cluster.send_call(0, &identity, create_call());
    let reply = send_request(&mut cluster, 1, Method::Cancel, &identity);
    assert_eq!(reply, CANCELLED);

    let disks = std::array::from_fn(|index| cluster.get_disk(index).clone());
    cluster.restart_with_disks(disks);
    (cluster.hosts.iter_mut()).for_each(|host| host.confirms_cancellations = false);
    cluster.advance_time(2000);
    cluster.send_call(2, &identity, create_call());
    cluster.advance_time(2000);
    assert_eq!(cluster.count_executions(), 0, "the cancelled call has run");
    let reply = send_request(&mut cluster, 1, Method::Lookup, &identity);
    assert_eq!(reply, Reply::Failure(ErrorCode::FunctionError));
}

/// Node 0 is paused with the submit of caller 2, while caller 1 submits and cancels the same job.
#[test]
fn delayed_submit_runs_after_the_cancel_of_another_caller_only_if_its_device_still_waits() {
    for is_waiting in [false, true] {
        let (mut cluster, identity) = (Cluster::new(), create_plain_identity(0));
        cluster.move_shards([1, 2]);
        for index in [1, 2] {
            cluster.send_interest(index, &create_plain_identity(100 + index as u32));
        }
        cluster.hosts[0].is_paused = true;
        cluster.hosts[0].confirms_cancellations = is_waiting;
        let call = Call {
            method: Method::Submit,
            caller: 2,
            ..Call::new()
        };
        cluster.send_call(0, &identity, call);
        let reply = send_request(&mut cluster, 1, Method::Submit, &identity);
        assert_eq!(reply, Reply::Status(RequestState::Queued, None));
        let reply = send_request(&mut cluster, 1, Method::Cancel, &identity);
        assert_eq!(reply, CANCELLED);
        cluster.hosts[0].is_paused = false;
        cluster.advance_time(5000);
        assert_eq!(cluster.hosts[0].executions.len(), usize::from(is_waiting));
    }
}

/// Node 0 answers the cancel while its stores are lost, and then crashes.
#[test]
fn cancel_reports_a_job_as_finished_only_once_its_outcome_is_saved() {
    let (mut cluster, identity) = (create_cluster_with_retention(), create_plain_identity(0));
    send_request(&mut cluster, 0, Method::Submit, &identity);
    drop(end_run(&mut cluster, Ok(b"")));
    cluster.hosts[0].is_paused = false;
    let call = Call {
        method: Method::Cancel,
        ..Call::new()
    };
    let token = cluster.send_call(1, &identity, call);
    cluster.advance_time(10);
    cluster.send_interest(2, &create_plain_identity(100));
    restart_node(&mut cluster, 0);
    cluster.advance_time(10_000);
    let is_refused = cluster.get_reply(token) == Some(Reply::Failure(ErrorCode::NotFound));
    let mut executions = cluster.hosts.iter().flat_map(|host| &host.executions);
    assert!(
        !is_refused || executions.all(|run| run.identity != identity),
        "the job has run after its cancel was refused as finished"
    );
}
