//! Interests that a pause or a cut has delayed until their calls may have had a reply.

use std::time::Duration;

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{
    ErrorCode, InterestFlags, InterestOptions, Method, OutgoingInterest, Selector, Time,
    compute_parameters_digest,
};

use crate::cluster::*;
use crate::deletion::apply_deletion;

/// Node 0 knows its router's clock, and no device confirms anything.
fn start_cluster() -> Cluster {
    let mut cluster = Cluster::without_handoffs();
    let probe = LinkMessage::Probe(cluster.now.as_nanos());
    cluster.hosts[0].push_frame(ROUTER, |buffer| probe.encode(buffer));
    cluster.hosts[0].confirms_cancellations = false;
    cluster.advance_time(0);
    cluster
}

fn create_call(timestamp: Time) -> Call<'static> {
    Call {
        timestamp,
        ..Call::new()
    }
}

#[test]
fn delayed_request_runs_only_once_its_device_has_confirmed_it() {
    for (method, flags) in [
        (Method::Call, InterestFlags::empty()),
        (Method::Call, InterestFlags::DETACH),
        (Method::Submit, InterestFlags::empty()),
    ] {
        let mut cluster = start_cluster();
        cluster.delivers_executor_messages = true;
        let call = Call {
            method,
            ..create_call(cluster.now).with_flags(flags)
        };
        cluster.advance_time(4_000);
        cluster.send_call(0, &create_plain_identity(1), call);
        cluster.advance_time(1_500);
        assert_eq!(cluster.count_executions(), 0, "{method:?}, {flags:?}");
        cluster.hosts[0].confirms_cancellations = true;
        cluster.advance_time(1_300);
        assert_eq!(cluster.count_executions(), 1, "{method:?}, {flags:?}");
    }
}

#[test]
fn unconfirmed_call_ends_when_its_caller_leaves_or_after_a_timeout() {
    let mut cluster = start_cluster();
    let call = create_call(cluster.now);
    cluster.advance_time(4_000);
    let calls = [call, call, call.with_flags(InterestFlags::DETACH)];
    let tokens = [0, 1, 2]
        .map(|index| cluster.send_call(0, &create_plain_identity(index), calls[index as usize]));
    cluster.send_update(0, tokens[0], InterestFlags::ABANDONED);
    cluster.advance_time(4_000);
    let [expired, unavailable] = [ErrorCode::DeadlineExceeded, ErrorCode::Unavailable]
        .map(|code| Some(Reply::Failure(code)));
    let replies = tokens.map(|token| cluster.get_reply(token));
    assert_eq!(replies, [expired, None, unavailable.clone()]);
    cluster.advance_time(27_000);
    assert_eq!(cluster.get_reply(tokens[1]), unavailable);
    assert_eq!(cluster.count_executions(), 0);
    cluster.assert_idle();
}

#[test]
fn recent_call_and_running_or_saved_work_need_no_confirmation() {
    let mut cluster = start_cluster();
    let (identity, delayed) = (create_plain_identity(1), create_call(cluster.now));
    cluster.advance_time(4_000);
    let recent = create_call(cluster.now - Duration::from_millis(900));
    cluster.send_call(0, &identity, recent);
    let merged = cluster.send_call(0, &identity, delayed);
    cluster.finish_execution(0, Ok(b"a"));
    let stored = cluster.send_call(0, &identity, delayed);
    for token in [merged, stored] {
        assert_eq!(cluster.get_reply(token), Some(Reply::Result(b"a".into())));
    }
    assert_eq!(cluster.hosts[0].check_count, 0);
}

#[test]
fn call_that_precedes_a_deletion_does_not_restore_its_result() {
    let mut cluster = start_cluster();
    cluster.advance_time(2_000);
    let (identity, call) = (create_plain_identity(1), create_call(cluster.now));
    cluster.advance_time(200);
    cluster.send_interest(1, &identity);
    cluster.finish_execution(1, Ok(b"a"));
    apply_deletion(&mut cluster, Selector::new(PLAIN.parse().unwrap()));
    cluster.send_call(0, &identity, call);
    cluster.advance_time(2_000);
    assert_eq!(cluster.count_executions(), 1);
}

#[test]
fn call_that_was_queued_during_a_pause_needs_a_confirmation() {
    let mut cluster = start_cluster();
    for number in 0..2 {
        cluster.send_call(0, &create_plain_identity(number), create_call(cluster.now));
    }
    cluster.hosts[0].is_paused = true;
    cluster.advance_time(2_000);
    cluster.hosts[0].is_paused = false;
    cluster.finish_execution(0, Ok(b"a"));
    assert_eq!(cluster.count_executions(), 1);
    cluster.hosts[0].confirms_cancellations = true;
    cluster.advance_time(1_300);
    assert_eq!(cluster.count_executions(), 2);
}

#[test]
fn withdrawal_ends_a_delayed_call_without_another_check() {
    let mut cluster = start_cluster();
    let call = create_call(cluster.now);
    cluster.advance_time(4_000);
    let token = cluster.send_call(0, &create_plain_identity(1), call);
    assert_eq!(cluster.hosts[0].check_count, 1);
    cluster.send_update(0, token, InterestFlags::ABANDONED);
    cluster.advance_time(500);
    assert_eq!(cluster.hosts[0].check_count, 1);
    cluster.assert_idle();
}

/// Node 0 has finished the job since it sent the Interest.
#[test]
fn delayed_handoff_that_its_sender_has_ended_leaves_the_table() {
    let mut cluster = Cluster::new();
    cluster.advance_time(100);
    let identity = create_plain_identity(1);
    let interest = OutgoingInterest {
        token: &1_u64.to_be_bytes(),
        flags: InterestFlags::NATIVE | InterestFlags::PROGRESS | InterestFlags::MAY_QUEUE,
        options: InterestOptions {
            timestamp_ns: cluster.now.as_nanos(),
            ..InterestOptions::default()
        },
        identity: identity.as_ref(),
        digest: &compute_parameters_digest(identity.as_ref().params),
        lifetime_ms: Some(120_000),
    };
    cluster.advance_time(4_000);
    cluster.hosts[1].push_frame(0, |buffer| interest.encode(buffer));
    cluster.advance_time(0);
    assert_eq!(cluster.hosts[1].get_statistics().job_count, 1);
    cluster.advance_time(1_000);
    assert_eq!(cluster.count_executions(), 0);
    cluster.assert_idle();
}
