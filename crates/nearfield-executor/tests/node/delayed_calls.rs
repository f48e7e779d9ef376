//! Interests that a pause or a cut has delayed until their calls may have had a reply.

use std::time::Duration;

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{ErrorCode, InterestFlags, Method, Selector, Time};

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
