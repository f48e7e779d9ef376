//! A job's record decides whether it runs, keeps its error, and holds its inputs while it is pending.

use std::ops::ControlFlow;

use bytes::Bytes;
use nearfield_membership::Deletion;
use nearfield_replication::{
    MemoryStorage, REMOVED_RULE, Rule, Storage, Table, repair_salvaged_outcomes,
};
use nearfield_wire::link::RequestState;
use nearfield_wire::{Attachments, ErrorCode, Identity, Method, Selector, Sha256Digest};

use crate::cluster::*;
use crate::transfers::create_blob_identity;

const CANCELLED: Reply = Reply::Status(RequestState::Cancelled, None);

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

fn remove_outcome(cluster: &mut Cluster, identity: &Identity, function: &str, is_reset: bool) {
    if is_reset {
        let executor = cluster.hosts[1].node.get_executor_mut().unwrap();
        assert!(executor.start_reset(cluster.now, identity));
    } else {
        let selector = Selector::new(function.parse().unwrap());
        cluster.edit_map(|_, delta| delta.deletions = vec![Deletion::new(delta.version, selector)]);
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
    for is_reset in [true, false] {
        let mut cluster = Cluster::new();
        let identity = submit_job_with_input(&mut cluster);
        cluster.finish_execution(0, Err("error"));
        let reply = send_request(&mut cluster, 1, Method::Lookup, &identity);
        assert_eq!(reply, Reply::Failure(ErrorCode::FunctionError));
        remove_outcome(&mut cluster, &identity, WITH_BLOBS, is_reset);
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
    let inputs = Vec::from_iter(executions.flat_map(|execution| execution.blobs.clone()));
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

/// Node 0 saves the outcome of its job and crashes. The outcome goes before a replica has noticed it.
fn count_runs_after_removal(result: Result<&[u8], &str>, is_reset: bool) -> usize {
    let (mut cluster, identity) = (Cluster::new(), create_plain_identity(0));
    cluster.move_shards([1, 2]);
    send_request(&mut cluster, 0, Method::Submit, &identity);
    let host = &mut cluster.hosts[0];
    let result = result.map(Bytes::copy_from_slice).map_err(String::from);
    let executor = host.node.get_executor_mut().unwrap();
    let id = host.executions[0].id;
    executor.handle_execution_ended(cluster.now, id, result.into(), &mut host.out);
    for (face, frame) in host.run_batch(cluster.now, &mut cluster.network) {
        cluster.network.send_frame(face, frame);
    }
    host.is_paused = true;
    cluster.advance_time(10);
    drop(cluster.network.hold_inputs(0));
    cluster.start_next_incarnation(0, MemoryStorage::new());
    cluster.advance_time(10);
    assert_eq!(cluster.count_job_copies(), [0, 1, 1]);

    // The nodes' random back-offs are equal here, so only one replica may have a free slot.
    cluster.send_interest(2, &create_plain_identity(100));
    remove_outcome(&mut cluster, &identity, PLAIN, is_reset);
    cluster.advance_time(10_000);
    let run_count = cluster.count_executions() - 1;
    if run_count == 0 {
        let reply = send_request(&mut cluster, 1, Method::Lookup, &identity);
        assert_eq!(reply, Reply::Failure(ErrorCode::NotFound));
        send_request(&mut cluster, 1, Method::Submit, &identity);
        assert_eq!(cluster.count_executions(), 2, "a later job does not run");
    }
    run_count
}

#[test]
fn job_whose_executor_crashes_before_its_end_does_not_run_again_when_its_outcome_goes() {
    for (removed_rule, expected_count) in [(None, 0), (Some(Rule::RemovedOutcomeEndsJob), 1)] {
        REMOVED_RULE.set(removed_rule);
        for (result, is_reset) in [
            (Ok(&b""[..]), false),
            (Err("error"), false),
            (Err("error"), true),
        ] {
            let run_count = count_runs_after_removal(result, is_reset);
            assert_eq!(run_count, expected_count, "{result:?}, reset: {is_reset}");
        }
    }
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
