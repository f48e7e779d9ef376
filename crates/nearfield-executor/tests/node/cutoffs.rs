//! Calls that reach a node only after the cancellation of their work.

use std::time::Duration;

use nearfield_wire::link::{CallCutoff, LinkMessage, PendingCall, RequestState};
use nearfield_wire::{ErrorCode, InterestFlags, Method, Time};

use crate::cluster::*;

/// The edge router's clock is this far ahead of the nodes'.
const EDGE_OFFSET: Duration = Duration::from_secs(500);

/// Cancels queued request 3 of caller 1 while node 1 is paused, so that only the other nodes know
/// when. Returns the times of the call and of the cancellation's reply. All slots are then free.
fn cancel_request() -> (Cluster, Time, Time) {
    let mut cluster = Cluster::with_slots(1);
    for number in 0..4 {
        cluster.send_interest(number as usize % 3, &create_plain_identity(number));
    }
    let called_at = cluster.now;
    cluster.advance_time(50);
    cluster.hosts[1].is_paused = true;
    let call = Call {
        method: Method::Cancel,
        ..Call::new()
    };
    let cancel = cluster.send_call(2, &create_plain_identity(3), call);
    cluster.advance_time(700);
    let expected = Reply::Status(RequestState::Cancelled, None);
    assert_eq!(cluster.get_reply(cancel), Some(expected));
    let cancelled_at = cluster.now;
    cluster.advance_time(50);
    cluster.hosts[1].is_paused = false;
    for index in 0..NODE_COUNT {
        cluster.hosts[index].confirms_cancellations = false;
        cluster.finish_execution(index, Ok(b""));
    }
    (cluster, called_at, cancelled_at)
}

#[test]
fn device_with_a_round_trip_of_two_seconds_can_cancel() {
    cancel_with_round_trip(2000, InterestFlags::empty());
}

#[test]
fn device_whose_link_is_queued_for_eight_seconds_can_cancel() {
    assert!(cancel_with_round_trip(8000, InterestFlags::CONFIRMS_CALL) >= 5);
}

/// Returns the number of progress reports that kept the cancellation pending at its routers.
fn cancel_with_round_trip(round_trip_ms: u64, flags: InterestFlags) -> usize {
    let mut cluster = Cluster::with_slots(1);
    for number in 0..4 {
        cluster.send_interest(number as usize % 3, &create_plain_identity(number));
    }
    cluster.hosts[2].confirms_cancellations = false;
    let call = Call {
        method: Method::Cancel,
        ..Call::new().with_flags(flags)
    };
    let cancel = cluster.send_call(2, &create_plain_identity(3), call);
    cluster.advance_time(round_trip_ms);
    cluster.hosts[2].push_frame(ROUTER, |buffer| {
        LinkMessage::ConfirmWaiter(cancel).encode(buffer)
    });
    cluster.advance_time(10);
    assert_eq!(
        cluster.get_reply(cancel),
        Some(Reply::Status(RequestState::Cancelled, None))
    );
    let reports = cluster.hosts[2].progress.iter();
    reports.filter(|report| report.token == cancel).count()
}

fn send_detached_call(cluster: &mut Cluster, node_index: usize) -> u64 {
    let call = Call::new().with_flags(InterestFlags::DETACH);
    cluster.send_call(node_index, &create_plain_identity(3), call)
}

fn confirm_call(
    cluster: &mut Cluster,
    node_index: usize,
    token: u64,
    caller: u64,
    started_at: Time,
) {
    push_confirmation(cluster, node_index, token, caller, started_at);
    cluster.advance_time(10);
}

fn push_confirmation(
    cluster: &mut Cluster,
    node_index: usize,
    token: u64,
    caller: u64,
    started_at: Time,
) {
    let call = PendingCall {
        started_at_ns: (started_at + EDGE_OFFSET).as_nanos(),
        confirmed_at_ns: (cluster.now + EDGE_OFFSET).as_nanos(),
        edge: "edge",
        caller,
        check_id: cluster.hosts[node_index].last_check_id,
    };
    let message = LinkMessage::ConfirmCall(token, call);
    cluster.hosts[node_index].push_frame(ROUTER, |buffer| message.encode(buffer));
}

#[test]
fn earlier_call_is_cancelled_on_any_node() {
    for node_index in 0..NODE_COUNT {
        let (mut cluster, called_at, cancelled_at) = cancel_request();
        let token = send_detached_call(&mut cluster, node_index);
        confirm_call(&mut cluster, node_index, token, 1, called_at);
        assert_eq!(cluster.count_executions(), 3);
        let failure = &cluster.hosts[node_index].failures[&token];
        assert_eq!(
            (failure.code, failure.cancelled_caller),
            (ErrorCode::Cancelled, Some(1))
        );
        let Some(&CallCutoff::EdgeTime { time_ns, .. }) = failure.call_cutoff.as_deref() else {
            panic!("{failure:?} has no edge time");
        };
        let cutoff = Time::from_nanos(time_ns) - EDGE_OFFSET;
        assert!(called_at < cutoff && cutoff <= cancelled_at);
        cluster.assert_idle();
    }
}

#[test]
fn later_call_and_other_callers_earlier_call_run_on_any_node() {
    for node_index in 0..NODE_COUNT {
        for caller in [1, 2] {
            let (mut cluster, called_at, cancelled_at) = cancel_request();
            let token = send_detached_call(&mut cluster, node_index);
            let started_at = if caller == 1 { cancelled_at } else { called_at };
            confirm_call(&mut cluster, node_index, token, caller, started_at);
            assert_eq!(cluster.count_executions(), 4);
        }
    }
}

#[test]
fn earlier_call_does_not_join_the_run_of_a_later_call() {
    let (mut cluster, called_at, cancelled_at) = cancel_request();
    let tokens = [cancelled_at, called_at].map(|started_at| {
        let token = send_detached_call(&mut cluster, 0);
        confirm_call(&mut cluster, 0, token, 1, started_at);
        token
    });
    cluster.end_execution(
        0,
        &create_plain_identity(3),
        ExecutionResult::Result("three".into()),
    );
    let expected = [
        Reply::Result(b"three".into()),
        Reply::Failure(ErrorCode::Cancelled),
    ];
    assert_eq!(
        tokens.map(|token| cluster.get_reply(token).unwrap()),
        expected
    );
}

#[test]
fn delayed_confirmation_of_an_earlier_call_starts_no_run() {
    let (mut cluster, called_at, _) = cancel_request();
    let token = send_detached_call(&mut cluster, 0);
    cluster.hosts[0].is_paused = true;
    confirm_call(&mut cluster, 0, token, 1, called_at);
    cluster.advance_time(200);
    cluster.hosts[0].is_paused = false;
    cluster.advance_time(10);
    assert_eq!(cluster.count_executions(), 3);
    assert!(cluster.hosts[0].failures[&token].call_cutoff.is_some());
}

#[test]
fn running_requests_are_cancelled_alike_at_protocol_version_1() {
    run_at_protocol_version_1(&[
        earlier_call_that_arrives_between_the_stop_and_the_commit_starts_no_run,
        commit_cancels_only_the_calls_that_joined_before_the_lock,
    ]);
}

/// The executor sends its fence to the donor of the job before any replica has the commit.
#[test]
fn earlier_call_that_arrives_between_the_stop_and_the_commit_starts_no_run() {
    let (mut cluster, identity) = (Cluster::with_slots(1), create_plain_identity(3));
    cluster.move_shards([1, 2]);
    for index in [1, 2] {
        cluster.send_interest(index, &create_plain_identity(index as u32));
    }
    let called_at = cluster.now;
    cluster.send_interest(1, &identity);
    cluster.advance_time(500);
    let call = Call {
        method: Method::Cancel,
        ..Call::new().with_flags(InterestFlags::MAY_CANCEL_RUNNING)
    };
    let cancel = cluster.send_call(1, &identity, call);
    cluster.hosts[1].are_syncs_paused = true;
    cluster.end_execution(0, &identity, ExecutionResult::Cancelled);
    cluster.hosts[2].confirms_cancellations = false;
    let token = send_detached_call(&mut cluster, 2);
    cluster.advance_time(10);
    confirm_call(&mut cluster, 2, token, 1, called_at);

    cluster.hosts[1].are_syncs_paused = false;
    cluster.advance_time(10);
    let expected = Reply::Status(RequestState::Cancelled, None);
    assert_eq!(cluster.get_reply(cancel), Some(expected));
    confirm_call(&mut cluster, 2, token, 1, called_at);
    cluster.advance_time(500);
    assert_eq!(cluster.count_executions(), 3);
    let expected = Reply::Failure(ErrorCode::Cancelled);
    assert_eq!(cluster.get_reply(token), Some(expected));
}

#[derive(Clone, Copy, Debug)]
enum ExecutorFault {
    None,
    Pause,
    Kill,
}

/// What happens to the cancellation of a run that node 2 has handed to node 0.
#[derive(Clone, Copy, Debug)]
struct FaultSchedule {
    /// Node 2 is paused until the run has stopped.
    misses_first_round: bool,
    fault: ExecutorFault,
    /// This and the next are measured from the stop.
    fault_delay_ms: u64,
    /// No sync ends earlier, so neither does the round before the commit.
    sync_delay_ms: u64,
    confirmation_delay_ms: u64,
}

/// Returns the replies to the cancellation and to the earlier call, and the number of runs.
fn cancel_handed_off_run(schedule: FaultSchedule) -> (Option<Reply>, Option<Reply>, usize) {
    let (mut cluster, identity) = (Cluster::with_slots(1), create_plain_identity(3));
    for index in [1, 2] {
        cluster.send_interest(index, &create_plain_identity(index as u32));
    }
    let called_at = cluster.now;
    let token = cluster.send_interest(2, &identity);
    cluster.advance_time(500);
    for index in [1, 2] {
        cluster.finish_execution(index, Ok(b""));
    }
    cluster.hosts[2].confirms_cancellations = false;
    cluster.hosts[2].is_paused = schedule.misses_first_round;
    let call = Call {
        method: Method::Cancel,
        ..Call::new().with_flags(InterestFlags::MAY_CANCEL_RUNNING)
    };
    let cancel = cluster.send_call(1, &identity, call);
    cluster.advance_time(700);
    assert_eq!(cluster.hosts[0].cancelled_ids.len(), 1);
    for host in &mut cluster.hosts[1..] {
        host.are_syncs_paused = true;
    }
    cluster.end_execution(0, &identity, ExecutionResult::Cancelled);
    cluster.hosts[2].is_paused = false;

    let mut confirmation_times_ms = Vec::new();
    for time_ms in 0..2500 {
        if time_ms == schedule.fault_delay_ms {
            cluster.hosts[0].is_paused = !matches!(schedule.fault, ExecutorFault::None);
            if matches!(schedule.fault, ExecutorFault::Kill) {
                cluster.close_faces_to_node(0);
            }
        }
        for host in &mut cluster.hosts[1..] {
            host.are_syncs_paused = time_ms < schedule.sync_delay_ms;
        }
        let check_count = cluster.hosts[2].check_count;
        confirmation_times_ms.resize(check_count, time_ms + schedule.confirmation_delay_ms);
        if confirmation_times_ms.contains(&time_ms) {
            push_confirmation(&mut cluster, 2, token, 1, called_at);
        }
        cluster.advance_time(1);
    }
    let executions = cluster.hosts.iter().flat_map(|host| &host.executions);
    let run_count = executions.filter(|run| run.identity == identity).count();
    let (cancel_reply, call_reply) = (cluster.get_reply(cancel), cluster.get_reply(token));
    (cancel_reply, call_reply, run_count)
}

#[test]
fn earlier_call_starts_no_run_whenever_the_executor_fails_after_the_stop() {
    let faults = [ExecutorFault::Pause, ExecutorFault::Kill]
        .into_iter()
        .flat_map(|fault| [0, 3, 30].map(|delay_ms| (fault, delay_ms)))
        .chain([(ExecutorFault::None, 0)]);
    let mut violations = Vec::new();
    for (fault, fault_delay_ms) in faults {
        for misses_first_round in [false, true] {
            for sync_delay_ms in [0, 10, 100, 400] {
                for confirmation_delay_ms in [0, 50] {
                    let schedule = FaultSchedule {
                        misses_first_round,
                        fault,
                        fault_delay_ms,
                        sync_delay_ms,
                        confirmation_delay_ms,
                    };
                    let cancel_reply = match (fault, fault_delay_ms, misses_first_round) {
                        // Node 2 loses the claim's release, so the commit lacks a holder's answer.
                        (ExecutorFault::Kill, 0, true) => Reply::Failure(ErrorCode::Unavailable),
                        _ => Reply::Status(RequestState::Cancelled, None),
                    };
                    let call_reply = Reply::Failure(ErrorCode::Cancelled);
                    let expected = (Some(cancel_reply), Some(call_reply), 1);
                    let actual = cancel_handed_off_run(schedule);
                    if actual != expected {
                        violations.push(format!("{schedule:?}: {actual:?}"));
                    }
                }
            }
        }
    }
    assert!(violations.is_empty(), "{}", violations.join("\n"));
}

#[test]
fn commit_cancels_only_the_calls_that_joined_before_the_lock() {
    let mut cluster = Cluster::new();
    let identity = create_plain_identity(1);
    let token = cluster.send_interest(0, &identity);
    cluster.advance_time(100);
    let call = Call {
        method: Method::Cancel,
        ..Call::new().with_flags(InterestFlags::MAY_CANCEL_RUNNING)
    };
    cluster.send_call(2, &identity, call);
    cluster.advance_time(100);
    cluster.end_execution(0, &identity, ExecutionResult::Cancelled);
    assert!(matches!(
        cluster.hosts[0].failures[&token].call_cutoff.as_deref(),
        Some(CallCutoff::InterestAge {
            age_ns: 99_000_000..100_000_000
        })
    ));
}

/// Returns the cutoff with which node 0 cancels a call from `called_at`, in whole milliseconds.
fn measure_cutoff(cluster: &mut Cluster, called_at: Time) -> Time {
    let token = send_detached_call(cluster, 0);
    confirm_call(cluster, 0, token, 1, called_at);
    let cutoff = match cluster.hosts[0].failures[&token].call_cutoff.as_deref() {
        Some(&CallCutoff::EdgeTime { time_ns, .. }) => {
            (Time::from_nanos(time_ns) - EDGE_OFFSET).round_up(Duration::from_millis(1))
        }
        cutoff => panic!("{cutoff:?} is no edge time"),
    };
    // The cancel is sent after 50 ms, and the cutoff follows its lock of the register beside a paused replica.
    assert_eq!(cutoff - called_at, Duration::from_millis(114));
    cutoff
}

#[test]
fn call_that_has_started_a_run_is_not_cancelled_by_a_more_precise_confirmation() {
    let (mut cluster, called_at, _) = cancel_request();
    let cutoff = measure_cutoff(&mut cluster, called_at);
    let token = send_detached_call(&mut cluster, 0);
    for started_at in [cutoff, cutoff - Duration::from_millis(5)] {
        confirm_call(&mut cluster, 0, token, 1, started_at);
    }
    assert_eq!(
        (cluster.count_executions(), cluster.get_reply(token)),
        (4, None)
    );
}

#[test]
fn call_that_has_started_a_run_is_not_cancelled_after_a_failover() {
    let (mut cluster, called_at, _) = cancel_request();
    // The call precedes the cutoff by 5 ms, and its first confirmation is delayed by 15 ms.
    let started_at = measure_cutoff(&mut cluster, called_at) - Duration::from_millis(5);
    let token = send_detached_call(&mut cluster, 0);
    cluster.hosts[0].is_paused = true;
    confirm_call(&mut cluster, 0, token, 1, started_at);
    cluster.advance_time(5);
    cluster.hosts[0].is_paused = false;
    cluster.advance_time(10);
    assert_eq!(cluster.count_executions(), 4);
    let token = send_detached_call(&mut cluster, 2);
    confirm_call(&mut cluster, 2, token, 1, started_at);
    assert_eq!(
        cluster.get_reply(token),
        None,
        "the call that has started the run was cancelled"
    );
}

/// A router repeats a detached call that no device would confirm.
#[test]
fn earlier_call_starts_no_run_after_every_replica_has_restarted() {
    let (mut cluster, ..) = cancel_request();
    let disks = std::array::from_fn(|index| cluster.get_disk(index).clone());
    cluster.restart_with_disks(disks);
    (cluster.hosts.iter_mut()).for_each(|host| host.confirms_cancellations = false);
    cluster.advance_time(2000);
    send_detached_call(&mut cluster, 2);
    cluster.advance_time(2000);
    assert_eq!(cluster.count_executions(), 0, "the cancelled call has run");

    let token = send_detached_call(&mut cluster, 2);
    cluster.advance_time(10);
    let started_at = cluster.now;
    confirm_call(&mut cluster, 2, token, 1, started_at);
    assert_eq!(cluster.count_executions(), 1, "a later call has not run");
}

fn restart_replicas(cluster: &mut Cluster) {
    let disks = std::array::from_fn(|index| cluster.get_disk(index).clone());
    cluster.restart_with_disks(disks);
    (cluster.hosts.iter_mut()).for_each(|host| host.confirms_cancellations = false);
    cluster.advance_time(2000);
}

#[test]
fn earlier_call_whose_device_still_waits_starts_no_run_after_every_replica_has_restarted() {
    for node_index in 0..NODE_COUNT {
        let (mut cluster, called_at, _) = cancel_request();
        restart_replicas(&mut cluster);
        let token = send_detached_call(&mut cluster, node_index);
        confirm_call(&mut cluster, node_index, token, 1, called_at);
        assert_eq!(cluster.count_executions(), 0);
        let failure = &cluster.hosts[node_index].failures[&token];
        assert_eq!(failure.code, ErrorCode::Unavailable);
        assert!(failure.call_cutoff.is_some());
    }
}

#[test]
fn restarted_replica_takes_the_cutoff_from_the_others() {
    for is_earlier in [false, true] {
        let (mut cluster, called_at, cancelled_at) = cancel_request();
        let disk = cluster.get_disk(0).clone();
        cluster.start_next_incarnation(0, disk);
        cluster.hosts[0].confirms_cancellations = false;
        cluster.advance_time(2000);
        let token = send_detached_call(&mut cluster, 0);
        let started_at = if is_earlier { called_at } else { cancelled_at };
        confirm_call(&mut cluster, 0, token, 1, started_at);
        let expected = is_earlier.then_some(Reply::Failure(ErrorCode::Cancelled));
        assert_eq!(cluster.get_reply(token), expected);
        cluster.advance_time(100);
        let mut executions = cluster.hosts.iter().flat_map(|host| &host.executions);
        let has_run = executions.any(|run| run.identity == create_plain_identity(3));
        assert_eq!(has_run, !is_earlier);
    }
}

/// The confirmation spends 300 ms on a stalled link, while the call moves to node 2.
#[test]
fn answer_to_the_check_of_another_node_starts_no_run() {
    let (mut cluster, called_at, _) = cancel_request();
    send_detached_call(&mut cluster, 0);
    let call = PendingCall {
        started_at_ns: (called_at + EDGE_OFFSET).as_nanos(),
        confirmed_at_ns: (cluster.now + EDGE_OFFSET).as_nanos(),
        edge: "edge",
        caller: 1,
        check_id: cluster.hosts[0].last_check_id,
    };
    cluster.advance_time(300);
    let token = send_detached_call(&mut cluster, 2);
    let message = LinkMessage::ConfirmCall(token, call);
    cluster.hosts[2].push_frame(ROUTER, |buffer| message.encode(buffer));
    confirm_call(&mut cluster, 2, token, 1, called_at);
    assert_eq!(cluster.count_executions(), 3);
    let expected = Reply::Failure(ErrorCode::Cancelled);
    assert_eq!(cluster.get_reply(token), Some(expected));
}

fn send_cancel(cluster: &mut Cluster, caller: u64) -> Option<Reply> {
    let call = Call {
        method: Method::Cancel,
        caller,
        ..Call::new()
    };
    cluster.hosts[2].confirms_cancellations = true;
    let token = cluster.send_call(2, &create_plain_identity(3), call);
    cluster.advance_time(100);
    cluster.get_reply(token)
}

#[test]
fn earlier_call_is_cancelled_although_another_device_has_cancelled_since() {
    let (mut cluster, called_at, _) = cancel_request();
    let expected = Reply::Failure(ErrorCode::NotFound);
    assert_eq!(send_cancel(&mut cluster, 2), Some(expected));
    let token = send_detached_call(&mut cluster, 0);
    confirm_call(&mut cluster, 0, token, 1, called_at);
    let expected = Reply::Failure(ErrorCode::Cancelled);
    assert_eq!(cluster.get_reply(token), Some(expected));
}

#[test]
fn call_that_precedes_its_cancel_by_less_than_a_network_delay_is_cancelled() {
    assert_recent_call_is_cancelled(Duration::from_millis(5));
}

/// The call precedes the cancel by 1 ms, and its confirmation takes 5 ms.
fn assert_recent_call_is_cancelled(sync_delay: Duration) {
    let mut cluster = Cluster::with_slots(1);
    for number in 0..4 {
        cluster.send_interest(number as usize % 3, &create_plain_identity(number));
    }
    (cluster.hosts.iter_mut()).for_each(|host| host.sync_delay = sync_delay);
    let called_at = cluster.now;
    cluster.advance_time(1);
    let expected = Reply::Status(RequestState::Cancelled, None);
    assert_eq!(send_cancel(&mut cluster, 1), Some(expected));
    cluster.hosts[0].confirms_cancellations = false;
    let token = send_detached_call(&mut cluster, 0);
    cluster.hosts[0].is_paused = true;
    push_confirmation(&mut cluster, 0, token, 1, called_at);
    cluster.advance_time(5);
    cluster.hosts[0].is_paused = false;
    cluster.advance_time(10);
    let expected = Reply::Failure(ErrorCode::Cancelled);
    assert_eq!(
        cluster.get_reply(token),
        Some(expected),
        "the call counts as later"
    );
}

mod known_issues {
    use super::*;

    /// See `journal/earlier-call-restarted-cancelled-work.md`.
    #[test]
    #[should_panic(expected = "the call counts as later")]
    fn call_is_cancelled_although_its_confirmation_is_slower_than_the_cancel() {
        assert_recent_call_is_cancelled(Duration::ZERO);
    }
}
