//! Lookups and cancellations, sent to a node other than the one that has the work.

use std::time::Duration;

use nearfield_replication::MemoryStorage;
use nearfield_wire::link::RequestState;
use nearfield_wire::{Endpoint, ErrorCode, Identity, InterestFlags, Method, Priority};

use crate::cluster::*;

const NOT_FOUND: Reply = Reply::Failure(ErrorCode::NotFound);
const FORBIDDEN: Reply = Reply::Failure(ErrorCode::Forbidden);
const CANCELLED: Reply = Reply::Status(RequestState::Cancelled, None);

/// Occupies every node's slot with the requests 0 to 2, and queues request 3 on node 0.
fn create_busy_cluster() -> (Cluster, [u64; 4]) {
    let mut cluster = Cluster::with_slots(1);
    let tokens = [0, 1, 2, 3].map(|number| {
        cluster.send_call(
            number as usize % 3,
            &create_plain_identity(number),
            Call::new(),
        )
    });
    (cluster, tokens)
}

fn look_up(cluster: &mut Cluster, identity: &Identity) -> Option<Reply> {
    let token = cluster.send_call(
        2,
        identity,
        Call {
            method: Method::Lookup,
            ..Call::new()
        },
    );
    cluster.get_reply(token)
}

fn send_cancel(cluster: &mut Cluster, number: u32, caller: u64, flags: InterestFlags) -> u64 {
    let call = Call {
        method: Method::Cancel,
        caller,
        flags,
        ..Call::new()
    };
    cluster.send_call(2, &create_plain_identity(number), call)
}

#[test]
fn lookup_reports_every_state_and_starts_nothing() {
    let (mut cluster, _) = create_busy_cluster();
    cluster.report_progress(0, 0.25);
    // Its idle worker would take the queued request.
    cluster.hosts[2].node.set_ready_workers(0, 0, false);
    cluster.finish_execution(2, Ok(b"two"));
    let replies =
        [0, 2, 3, 4].map(|number| look_up(&mut cluster, &create_plain_identity(number)).unwrap());
    assert_eq!(
        replies,
        [
            Reply::Status(RequestState::Running, Some(0.25)),
            Reply::Result(b"two".into()),
            Reply::Status(RequestState::Queued, None),
            NOT_FOUND
        ]
    );
    assert_eq!(cluster.count_executions(), 3);
    assert_eq!(cluster.hosts[2].get_statistics().job_count, 0);
}

#[test]
fn lookup_is_answered_although_a_node_is_silent() {
    let mut cluster = Cluster::new();
    cluster.hosts[0].is_paused = true;
    let call = Call {
        method: Method::Lookup,
        ..Call::new()
    };
    let token = cluster.send_call(2, &create_plain_identity(1), call);
    cluster.advance_time(1000);
    assert_eq!(cluster.get_reply(token), Some(NOT_FOUND));
    assert_eq!(cluster.count_executions(), 0);
}

#[test]
fn device_cancels_only_queued_work_that_it_alone_requested() {
    let (mut cluster, tokens) = create_busy_cluster();
    cluster.send_call(0, &create_plain_identity(4), Call::new());
    cluster.send_call(
        0,
        &create_plain_identity(4),
        Call {
            caller: 2,
            ..Call::new()
        },
    );
    for (number, caller, expected) in [
        (0, 1, FORBIDDEN),
        (3, 2, FORBIDDEN),
        (4, 1, FORBIDDEN),
        (5, 1, NOT_FOUND),
        (3, 1, CANCELLED),
    ] {
        let token = send_cancel(&mut cluster, number, caller, InterestFlags::empty());
        assert_eq!(cluster.get_reply(token), Some(expected), "request {number}");
    }
    assert_eq!(
        cluster.get_reply(tokens[3]),
        Some(Reply::Failure(ErrorCode::Cancelled))
    );
    assert!(cluster.hosts[0].cancelled_ids.is_empty());
    cluster.finish_execution(0, Ok(b""));
    assert_eq!(
        cluster.hosts[0].executions[1].identity,
        create_plain_identity(4)
    );
}

#[test]
fn refused_cancellation_leaves_the_callers_own_copy_queued() {
    let (mut cluster, tokens) = create_busy_cluster();
    let other_call = Call {
        caller: 2,
        ..Call::new()
    };
    cluster.send_call(1, &create_plain_identity(3), other_call);
    let token = send_cancel(&mut cluster, 3, 1, InterestFlags::empty());
    assert_eq!(cluster.get_reply(token), Some(FORBIDDEN));
    assert_eq!(cluster.get_reply(tokens[3]), None);
}

#[test]
fn running_requests_are_cancelled_alike_at_protocol_version_1() {
    run_at_protocol_version_1(&[
        cancelled_run_keeps_its_claim_until_the_worker_is_reaped_and_uses_no_attempt,
        cancellation_fails_once_the_store_has_been_sent,
        result_that_arrives_before_the_worker_is_killed_is_saved,
        cancellation_finds_a_result_that_only_other_replicas_have,
        concurrent_cancellations_stop_a_run_that_another_node_follows,
        replica_that_has_missed_a_reset_does_not_make_queued_work_finished,
        cancellation_that_no_device_waits_for_ends_nothing,
        cancellation_is_unavailable_while_a_node_that_may_have_the_work_is_cut_off,
        cancellation_of_a_batch_member_is_refused_and_changes_nothing,
        call_of_cancelled_work_starts_only_once_its_router_confirms_it,
        cancellation_is_unavailable_while_a_silent_node_has_a_grant,
        orphan_is_stopped_once_its_caller_leaves_and_reruns_for_a_later_caller,
        cancel_waits_for_the_slow_save_of_an_outcome,
    ]);
}

#[test]
fn cancelled_run_keeps_its_claim_until_the_worker_is_reaped_and_uses_no_attempt() {
    let mut cluster = Cluster::new();
    let identity = create_plain_identity(1);
    let earlier_calls = [0, 1].map(|node| cluster.send_interest(node, &identity));
    let cancel = send_cancel(&mut cluster, 1, 7, InterestFlags::MAY_CANCEL_RUNNING);
    assert_eq!(
        cluster.hosts[0].cancelled_ids,
        [cluster.hosts[0].executions[0].id]
    );
    let later_call = cluster.send_interest(2, &identity);
    cluster.advance_time(500);
    assert_eq!(
        (cluster.get_reply(cancel), cluster.count_executions()),
        (None, 1)
    );

    cluster.end_execution(0, &identity, ExecutionResult::Cancelled);
    assert_eq!(cluster.get_reply(cancel), Some(CANCELLED));
    for token in earlier_calls {
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Failure(ErrorCode::Cancelled))
        );
    }
    cluster.advance_time(500);
    assert_eq!(cluster.count_executions(), 2);
    assert_eq!(cluster.hosts[2].executions[0].attempt, 1);
    cluster.finish_execution(2, Ok(b"one"));
    assert_eq!(
        cluster.get_reply(later_call),
        Some(Reply::Result(b"one".into()))
    );
    cluster.assert_idle();
}

#[test]
fn cancellation_fails_once_the_store_has_been_sent() {
    let mut cluster = Cluster::new();
    let token = cluster.send_interest(2, &create_plain_identity(1));
    (cluster.hosts[0].is_paused, cluster.hosts[1].is_paused) = (true, true);
    cluster.finish_execution(2, Ok(b"answer"));
    let cancel = send_cancel(&mut cluster, 1, 1, InterestFlags::MAY_CANCEL_RUNNING);
    (cluster.hosts[0].is_paused, cluster.hosts[1].is_paused) = (false, false);
    cluster.advance_time(10);
    assert_eq!(cluster.get_reply(cancel), Some(NOT_FOUND));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"answer".into()))
    );
}

#[test]
fn result_that_arrives_before_the_worker_is_killed_is_saved() {
    let mut cluster = Cluster::new();
    let token = cluster.send_interest(0, &create_plain_identity(1));
    let cancel = send_cancel(&mut cluster, 1, 1, InterestFlags::MAY_CANCEL_RUNNING);
    cluster.finish_execution(0, Ok(b"answer"));
    assert_eq!(cluster.get_reply(cancel), Some(NOT_FOUND));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"answer".into()))
    );
}

/// Runs `identity` on node 1 with node 2's grant, so that the store need not wait for node 2.
fn start_run_granted_by_node_2(cluster: &mut Cluster, identity: &Identity) -> u64 {
    cluster.hosts[0].is_paused = true;
    let token = cluster.send_call(1, identity, Call::new());
    cluster.advance_time(200);
    cluster.hosts[0].is_paused = false;
    cluster.advance_time(0);
    token
}

/// Finishes the run of the call `token` on node 1, and drops the store for node 2.
fn save_result_without_node_2(cluster: &mut Cluster, token: u64) {
    cluster.hosts[2].is_paused = true;
    cluster.finish_execution(1, Ok(b"answer"));
    cluster.advance_time(200);
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"answer".into()))
    );
    drop(cluster.network.hold_inputs(2));
    cluster.hosts[2].is_paused = false;
}

#[test]
fn cancellation_finds_a_result_that_only_other_replicas_have() {
    let mut cluster = Cluster::new();

    let call = start_run_granted_by_node_2(&mut cluster, &create_plain_identity(1));
    cluster.hosts[2].confirms_cancellations = false;
    let cancel = send_cancel(&mut cluster, 1, 1, InterestFlags::MAY_CANCEL_RUNNING);
    save_result_without_node_2(&mut cluster, call);
    let confirmation = nearfield_wire::link::LinkMessage::ConfirmWaiter(cancel);
    cluster.hosts[2].push_frame(ROUTER, |buffer| confirmation.encode(buffer));
    cluster.advance_time(100);
    assert_eq!(cluster.get_reply(cancel), Some(NOT_FOUND));
    cluster.assert_idle();
}

#[test]
fn concurrent_cancellations_stop_a_run_that_another_node_follows() {
    let mut cluster = Cluster::new();

    let identity = create_plain_identity(1);
    let calls = [0, 2].map(|node| cluster.send_interest(node, &identity));
    let cancels = [1, 2]
        .map(|caller| send_cancel(&mut cluster, 1, caller, InterestFlags::MAY_CANCEL_RUNNING));
    cluster.end_execution(0, &identity, ExecutionResult::Cancelled);
    cluster.advance_time(500);
    for token in cancels {
        assert_eq!(cluster.get_reply(token), Some(CANCELLED));
    }
    for token in calls {
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Failure(ErrorCode::Cancelled))
        );
    }
    assert_eq!(cluster.count_executions(), 1);
    cluster.assert_idle();
}

#[test]
fn replica_that_has_missed_a_reset_does_not_make_queued_work_finished() {
    let privileged = InterestFlags::MAY_CANCEL_RUNNING;
    for (stale_index, callers, flags, expected) in [
        (0, &[1][..], InterestFlags::empty(), CANCELLED),
        (2, &[1], InterestFlags::empty(), CANCELLED),
        (0, &[1, 2], privileged, CANCELLED),
        (0, &[1, 2], InterestFlags::empty(), FORBIDDEN),
    ] {
        let mut cluster = Cluster::with_slots(1);
        let identity = create_plain_identity(3);
        cluster.send_interest(1, &identity);
        cluster.finish_execution(1, Err("old error"));
        for index in 0..NODE_COUNT {
            cluster.send_call(index, &create_plain_identity(index as u32), Call::new());
        }
        cluster.hosts[stale_index].is_paused = true;
        let executor = cluster.hosts[1].node.get_executor_mut().unwrap();
        assert!(executor.start_reset(cluster.now, &identity));
        cluster.advance_time(200);
        for &caller in callers {
            cluster.send_call(
                1,
                &identity,
                Call {
                    caller,
                    ..Call::new()
                },
            );
        }
        cluster.advance_time(100);
        drop(cluster.network.hold_inputs(stale_index));
        cluster.hosts[stale_index].is_paused = false;
        let executor = cluster.hosts[stale_index].node.get_executor().unwrap();
        assert!(
            executor
                .get_engine()
                .has_local_outcome(identity.compute_key())
        );

        let cancel = send_cancel(&mut cluster, 3, 1, flags);
        cluster.advance_time(200);
        let expected_count = 4 + usize::from(expected == FORBIDDEN);
        assert_eq!(cluster.get_reply(cancel), Some(expected));
        (0..NODE_COUNT).for_each(|index| cluster.finish_execution(index, Ok(b"")));
        cluster.advance_time(500);
        assert_eq!(cluster.count_executions(), expected_count);
    }
}

#[test]
fn cancellation_spares_a_queued_job_whose_result_is_saved() {
    let mut cluster = Cluster::with_slots(1);
    let identity = create_plain_identity(3);
    let first_call = start_run_granted_by_node_2(&mut cluster, &identity);
    for index in [0, 2] {
        cluster.send_call(index, &create_plain_identity(index as u32), Call::new());
    }
    // Node 0 does not learn of the run, so its job stays queued.
    cluster.delivers_replica_messages = false;
    let call = cluster.send_call(0, &identity, Call::new());
    cluster.delivers_replica_messages = true;
    cluster.hosts[1].node.set_ready_workers(0, 0, false);
    save_result_without_node_2(&mut cluster, first_call);
    for caller in [1, 2] {
        let cancel = send_cancel(&mut cluster, 3, caller, InterestFlags::empty());
        cluster.advance_time(200);
        assert_eq!(cluster.get_reply(cancel), Some(NOT_FOUND));
    }
    cluster.finish_execution(0, Ok(b""));
    cluster.advance_time(1000);
    assert_eq!(
        cluster.get_reply(call),
        Some(Reply::Result(b"answer".into()))
    );
}

#[test]
fn cancellation_that_no_device_waits_for_ends_nothing() {
    let (mut cluster, tokens) = create_busy_cluster();
    cluster.hosts[2].confirms_cancellations = false;
    for number in [0, 3] {
        send_cancel(&mut cluster, number, 1, InterestFlags::MAY_CANCEL_RUNNING);
    }
    cluster.advance_time(1000);
    assert!(cluster.hosts[0].cancelled_ids.is_empty());
    assert_eq!(cluster.get_reply(tokens[3]), None);
}

#[test]
fn cancellation_that_a_paused_node_reads_late_spares_its_later_job() {
    let (mut cluster, _) = create_busy_cluster();
    cluster.hosts[1].is_paused = true;
    let cancel = send_cancel(&mut cluster, 3, 1, InterestFlags::empty());
    cluster.advance_time(2500);
    assert_eq!(cluster.get_reply(cancel), Some(CANCELLED));
    let later_call = cluster.send_call(1, &create_plain_identity(3), Call::new());
    // The node reads the call before the queries, which came on another link.
    let mut deliveries = cluster.network.hold_inputs(1);
    deliveries.sort_by_key(|delivery| delivery.sender != ROUTER);
    cluster.network.release_inputs(deliveries);
    cluster.hosts[1].is_paused = false;
    cluster.advance_time(100);
    assert_eq!(cluster.get_reply(later_call), None);
}

#[test]
fn cancellation_is_unavailable_while_a_node_that_may_have_the_work_is_cut_off() {
    let mut cluster = Cluster::new();
    cluster.send_interest(0, &create_plain_identity(1));
    cluster.hosts[0].is_paused = true;
    cluster.close_faces_to_node(0);
    let cancel = send_cancel(&mut cluster, 1, 1, InterestFlags::MAY_CANCEL_RUNNING);
    assert_eq!(
        cluster.get_reply(cancel),
        Some(Reply::Failure(ErrorCode::Unavailable))
    );
}

#[test]
fn cancellation_of_a_batch_member_is_refused_and_changes_nothing() {
    let mut cluster = Cluster::with_slots(1);
    (1..NODE_COUNT).for_each(|index| cluster.hosts[index].is_paused = true);
    let identities = ["{}", r#"{"mate": 1}"#].map(|json| create_json_identity(BATCHED, json));
    let tokens = (identities.each_ref()).map(|identity| cluster.send_interest(0, identity));
    (1..NODE_COUNT).for_each(|index| cluster.hosts[index].is_paused = false);
    cluster.advance_time(0);
    assert_eq!(cluster.hosts[0].batch_sizes, [2]);
    let call = Call {
        method: Method::Cancel,
        ..Call::new().with_flags(InterestFlags::MAY_CANCEL_RUNNING)
    };
    let cancel = cluster.send_call(2, &identities[0], call);
    assert_eq!(cluster.get_reply(cancel), Some(FORBIDDEN));
    assert!(cluster.hosts[0].cancelled_ids.is_empty());
    cluster.end_execution(0, &identities[0], ExecutionResult::Result("answer".into()));
    assert_eq!(
        cluster.get_reply(tokens[0]),
        Some(Reply::Result(b"answer".into()))
    );
}

#[test]
fn call_of_cancelled_work_starts_only_once_its_router_confirms_it() {
    let mut cluster = Cluster::new();
    let identity = create_plain_identity(1);
    cluster.send_interest(0, &identity);
    let cancel = send_cancel(&mut cluster, 1, 1, InterestFlags::MAY_CANCEL_RUNNING);
    cluster.end_execution(0, &identity, ExecutionResult::Cancelled);
    assert_eq!(cluster.get_reply(cancel), Some(CANCELLED));

    cluster.hosts[1].confirms_cancellations = false;
    let delayed_call = cluster.send_interest(1, &identity);
    cluster.advance_time(1500);
    assert_eq!(
        cluster.get_reply(delayed_call),
        Some(Reply::Failure(ErrorCode::Unavailable))
    );
    assert_eq!(cluster.count_executions(), 1);
    cluster.send_interest(2, &identity);
    assert_eq!(cluster.count_executions(), 2);
}

/// Queues request 3 on nodes 0 and 1, and frees node 1's slot while a cancellation awaits its
/// confirmation. Returns the tokens of the two calls and of the cancellation.
fn free_slot_between_rounds() -> (Cluster, [u64; 2], u64) {
    let (mut cluster, tokens) = create_busy_cluster();
    let second_call = cluster.send_call(1, &create_plain_identity(3), Call::new());
    cluster.hosts[2].confirms_cancellations = false;
    let cancel = send_cancel(&mut cluster, 3, 1, InterestFlags::empty());
    cluster.finish_execution(1, Ok(b""));
    (cluster, [tokens[3], second_call], cancel)
}

#[test]
fn no_run_starts_between_the_rounds_of_a_cancellation() {
    let (mut cluster, calls, cancel) = free_slot_between_rounds();
    let confirmation = nearfield_wire::link::LinkMessage::ConfirmWaiter(cancel);
    cluster.hosts[2].push_frame(ROUTER, |buffer| confirmation.encode(buffer));
    cluster.advance_time(4000);
    assert_eq!(cluster.get_reply(cancel), Some(CANCELLED));
    for token in calls {
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Failure(ErrorCode::Cancelled))
        );
    }
    assert_eq!(cluster.count_executions(), 3);
}

#[test]
fn job_that_registers_between_the_rounds_waits_for_the_cancellation() {
    let is_registered_by_node_0 = |identity: &Identity| {
        let mut cluster = Cluster::with_absent_node();
        let message_count = cluster.executor_message_count;
        cluster.send_interest(0, identity);
        cluster.executor_message_count > message_count
    };
    let mut identities = (0..20).map(create_plain_identity);
    let identity = identities.find(is_registered_by_node_0).unwrap();
    for is_confirmed in [true, false] {
        let mut cluster = Cluster::with_absent_node();
        cluster.delivers_replica_messages = false;
        cluster.send_call(1, &identity, Call::new());
        cluster.delivers_replica_messages = true;
        cluster.hosts[2].confirms_cancellations = false;
        let cancel = Call {
            method: Method::Cancel,
            ..Call::new()
        };
        let cancel = cluster.send_call(2, &identity, cancel);
        let later_call = cluster.send_call(
            0,
            &identity,
            Call {
                caller: 2,
                ..Call::new()
            },
        );
        cluster.advance_time(100);
        // All nodes have one random seed, so two that contend for a claim would never diverge.
        cluster.hosts[1].node.set_ready_workers(0, 0, false);
        let mut expected = Reply::Failure(ErrorCode::Unavailable);
        if is_confirmed {
            let confirmation = nearfield_wire::link::LinkMessage::ConfirmWaiter(cancel);
            cluster.hosts[2].push_frame(ROUTER, |buffer| confirmation.encode(buffer));
            expected = CANCELLED;
        }
        // The commit or the abort releases the lock before its timeout.
        cluster.advance_time(if is_confirmed { 1500 } else { 2500 });
        assert_eq!(cluster.get_reply(cancel), Some(expected));
        assert_eq!(cluster.get_reply(later_call), None);
        assert_eq!(cluster.count_executions(), 1);
    }
}

#[test]
fn cancellation_that_fails_after_its_first_round_ends_no_job() {
    let (mut cluster, calls, cancel) = free_slot_between_rounds();
    cluster.advance_time(2600);
    assert_eq!(
        cluster.get_reply(cancel),
        Some(Reply::Failure(ErrorCode::Unavailable))
    );
    cluster.end_execution(
        1,
        &create_plain_identity(3),
        ExecutionResult::Result("three".into()),
    );
    cluster.advance_time(1000);
    for token in calls {
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Result(b"three".into()))
        );
    }
}

#[test]
fn node_that_has_missed_a_cancellation_learns_of_it_before_its_claim_is_granted() {
    let (mut cluster, _) = create_busy_cluster();
    let identity = create_plain_identity(3);
    cluster.send_call(1, &identity, Call::new());
    cluster.hosts[1].is_paused = true;
    let cancel = send_cancel(&mut cluster, 3, 1, InterestFlags::empty());
    cluster.advance_time(1000);
    assert_eq!(cluster.get_reply(cancel), Some(CANCELLED));
    drop(cluster.network.hold_inputs(1));
    cluster.hosts[1].is_paused = false;
    cluster.hosts[1].confirms_cancellations = false;
    cluster.finish_execution(1, Ok(b""));
    cluster.advance_time(4000);
    assert_eq!(cluster.count_executions(), 3);
}

#[test]
fn cancellation_is_unavailable_while_a_silent_node_has_a_grant() {
    let (mut cluster, tokens) = create_busy_cluster();
    let identity = create_plain_identity(3);
    cluster.send_call(1, &identity, Call::new());
    cluster.finish_execution(1, Ok(b""));
    assert_eq!(cluster.hosts[1].executions[1].identity, identity);
    cluster.hosts[1].is_paused = true;
    let cancel = send_cancel(&mut cluster, 3, 1, InterestFlags::MAY_CANCEL_RUNNING);
    cluster.advance_time(1000);
    assert_eq!(
        cluster.get_reply(cancel),
        Some(Reply::Failure(ErrorCode::Unavailable))
    );
    assert_eq!(cluster.get_reply(tokens[3]), None);
}

#[test]
fn orphan_is_stopped_once_its_caller_leaves_and_reruns_for_a_later_caller() {
    let mut cluster = Cluster::new();
    let identity = create_plain_identity(1);
    let call = cluster.send_interest(0, &identity);
    let host = &mut cluster.hosts[1];
    (host.node.get_executor_mut().unwrap()).cancel_orphan(
        cluster.now,
        identity.clone(),
        &mut host.out,
    );
    cluster.advance_time(500);
    assert!(cluster.hosts[0].cancelled_ids.is_empty());
    cluster.send_update(0, call, InterestFlags::ABANDONED);
    assert_eq!(cluster.hosts[0].cancelled_ids.len(), 1);

    // A router has merged a new call into the abandoned entry.
    cluster.send_update(0, call, InterestFlags::empty());
    let later_call = cluster.send_interest(0, &identity);
    cluster.end_execution(0, &identity, ExecutionResult::Cancelled);
    cluster.advance_time(100);
    assert_eq!(cluster.count_executions(), 2);
    cluster.finish_execution(0, Ok(b"one"));
    for token in [call, later_call] {
        assert_eq!(cluster.get_reply(token), Some(Reply::Result(b"one".into())));
    }
}

#[test]
fn lookup_finds_another_versions_pending_work_and_never_its_result() {
    let mut cluster = Cluster::new();
    let identity = create_plain_identity(1);
    let call = Call {
        method: Method::Lookup,
        ..Call::new().with_flags(InterestFlags::ANY_VERSION)
    };
    let other_identity = identity.with_version(b"1,/callee@2");
    cluster.send_interest(0, &other_identity);
    let token = cluster.send_call(2, &identity, call);
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Status(RequestState::Running, None))
    );
    assert_eq!(cluster.hosts[2].status_version, "1,/callee@2");

    // The work finishes while the lookup waits for a silent node.
    cluster.hosts[1].is_paused = true;
    let token = cluster.send_call(2, &identity, call);
    cluster.advance_time(100);
    assert_eq!(cluster.get_reply(token), None);
    cluster.hosts[1].is_paused = false;
    cluster.finish_execution(0, Ok(b"other"));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Status(RequestState::Running, None))
    );
    let token = cluster.send_call(2, &identity, call);
    assert_eq!(cluster.get_reply(token), Some(NOT_FOUND));
}

/// Returns the request 9 with three bindings of a callee.
fn list_bound_identities() -> [Identity; 3] {
    ["1", "1,/callee@2", "1,/callee@3"]
        .map(|version| create_plain_identity(9).with_version(version.as_bytes()))
}

fn cancel_any_version(cluster: &mut Cluster, identity: &Identity) -> Option<Reply> {
    let call = Call {
        method: Method::Cancel,
        ..Call::new().with_flags(InterestFlags::ANY_VERSION)
    };
    let token = cluster.send_call(2, identity, call);
    cluster.advance_time(3000);
    cluster.get_reply(token)
}

#[test]
fn cancel_without_a_version_ends_the_callers_work_of_every_version() {
    let identities = list_bound_identities();
    for identity in &identities {
        let (mut cluster, _) = create_busy_cluster();
        let tokens = [0, 1, 2].map(|index| cluster.send_interest(index, &identities[index]));
        let other_identity = identity.with_version(b"1,/callee@4");
        let call = Call {
            caller: 2,
            ..Call::new()
        };
        let other_token = cluster.send_call(0, &other_identity, call);

        assert_eq!(cancel_any_version(&mut cluster, identity), Some(CANCELLED));
        for token in tokens {
            let expected = Some(Reply::Failure(ErrorCode::Cancelled));
            assert_eq!(cluster.get_reply(token), expected);
        }
        assert_eq!(cluster.get_reply(other_token), None);
        assert_eq!(cluster.hosts[2].check_count, 1);
    }
}

#[test]
fn unconfirmed_cancel_without_a_version_ends_no_work() {
    let (mut cluster, _) = create_busy_cluster();
    let identities = list_bound_identities();
    let tokens = [0, 1, 2].map(|index| cluster.send_interest(index, &identities[index]));
    cluster.hosts[2].confirms_cancellations = false;
    let reply = cancel_any_version(&mut cluster, &identities[0]);
    assert_eq!(reply, Some(Reply::Failure(ErrorCode::Unavailable)));
    assert_eq!(
        tokens.map(|token| cluster.get_reply(token)),
        [None, None, None]
    );
}

#[test]
fn cancel_without_a_version_fails_while_the_callers_other_version_runs() {
    for (caller, expected) in [(1, Reply::Failure(ErrorCode::Unavailable)), (2, CANCELLED)] {
        let mut cluster = Cluster::with_slots(1);
        let [running, queued, _] = list_bound_identities();
        cluster.send_call(
            0,
            &running,
            Call {
                caller,
                ..Call::new()
            },
        );
        cluster.send_interest(1, &create_plain_identity(1));
        cluster.send_interest(2, &create_plain_identity(2));
        cluster.send_interest(1, &queued);
        assert_eq!(cancel_any_version(&mut cluster, &queued), Some(expected));
        assert_eq!(cancel_any_version(&mut cluster, &queued), Some(FORBIDDEN));
    }
}

/// Queues caller 1's call of each version on node 0, and caller 2's call of the version at
/// `shared_index` on node 1. Returns the token of caller 2.
fn queue_versions_with_shared_call(cluster: &mut Cluster, shared_index: usize) -> u64 {
    let identities = list_bound_identities();
    for identity in &identities {
        cluster.send_call(0, identity, Call::new());
    }
    let call = Call {
        caller: 2,
        ..Call::new()
    };
    cluster.send_call(1, &identities[shared_index], call)
}

#[test]
fn cancel_without_a_version_continues_after_a_shared_version() {
    let identities = list_bound_identities();
    for (shared_index, identity) in
        (0..3).flat_map(|index| identities.iter().map(move |identity| (index, identity)))
    {
        let (mut cluster, _) = create_busy_cluster();
        let other_token = queue_versions_with_shared_call(&mut cluster, shared_index);
        assert_eq!(cancel_any_version(&mut cluster, identity), Some(CANCELLED));
        let mut expected = [NOT_FOUND; 3].map(Some);
        expected[shared_index] = Some(Reply::Status(RequestState::Queued, None));
        let replies = (identities.each_ref()).map(|identity| look_up(&mut cluster, identity));
        assert_eq!(replies, expected);
        assert_eq!(cluster.get_reply(other_token), None);
        assert_eq!(cancel_any_version(&mut cluster, identity), Some(FORBIDDEN));
    }
}

#[test]
fn submitted_job_keeps_the_priority_of_a_repeated_submit() {
    let mut cluster = Cluster::new();
    let identity = create_plain_identity(1);
    for (index, priority) in [
        (0, Priority::Low),
        (1, Priority::High),
        (0, Priority::Normal),
    ] {
        let call = Call {
            method: Method::Submit,
            priority,
            ..Call::new()
        };
        let token = cluster.send_call(index, &identity, call);
        cluster.advance_time(50);
        assert!(matches!(cluster.get_reply(token), Some(Reply::Status(..))));
    }
    cluster.hosts[1].is_paused = true;
    cluster.delivers_executor_messages = false;
    cluster.end_execution(0, &identity, ExecutionResult::Transient("outage".into()));
    // Only the disks of the nodes that did not receive the highest priority keep the job.
    for index in [2, 0, 1] {
        let mut disk = cluster.get_disk(index).clone();
        disk.lose_power(0);
        let disk = if index == 1 {
            MemoryStorage::new()
        } else {
            disk
        };
        drop(cluster.network.hold_inputs(index));
        cluster.start_next_incarnation(index, disk);
        cluster.advance_time(2500);
    }
    cluster.delivers_executor_messages = true;
    cluster.advance_time(10_000);
    let executions = cluster.hosts.iter().flat_map(|host| &host.executions);
    let priorities = Vec::from_iter(executions.map(|execution| execution.lineage.priority));
    assert_eq!(priorities, [Priority::High]);
}

#[test]
fn repeated_submit_raises_the_priority_of_a_queued_job() {
    let (mut cluster, _) = create_busy_cluster();
    let identity = create_plain_identity(4);
    for priority in [Priority::Low, Priority::High] {
        let call = Call {
            method: Method::Submit,
            priority,
            ..Call::new()
        };
        let token = cluster.send_call(0, &identity, call);
        cluster.advance_time(50);
        assert!(matches!(cluster.get_reply(token), Some(Reply::Status(..))));
    }
    cluster.finish_execution(0, Ok(b""));
    let execution = &cluster.hosts[0].executions[1];
    assert_eq!(execution.identity, identity);
    assert_eq!(execution.lineage.priority, Priority::High);
}

#[test]
fn submitted_job_is_queued_between_its_transient_errors() {
    let mut cluster = Cluster::new();
    let identity = create_plain_identity(1);
    let call = Call {
        method: Method::Submit,
        ..Call::new()
    };
    cluster.send_call(0, &identity, call);
    cluster.end_execution(0, &identity, ExecutionResult::Transient("outage".into()));
    assert_eq!(
        look_up(&mut cluster, &identity),
        Some(Reply::Status(RequestState::Queued, None))
    );
}

#[test]
fn second_detached_caller_forbids_a_cancellation_after_its_face_has_closed() {
    let (mut cluster, _) = create_busy_cluster();
    for caller in [1, 2] {
        let call = Call {
            caller,
            ..Call::new().with_flags(InterestFlags::DETACH)
        };
        cluster.send_call(0, &create_plain_identity(4), call);
    }
    let host = &mut cluster.hosts[0];
    let face = cluster.network.ensure_face(0, ROUTER);
    host.node.handle_close(cluster.now, face, &mut host.out);
    let cancel = send_cancel(&mut cluster, 4, 1, InterestFlags::empty());
    assert_eq!(cluster.get_reply(cancel), Some(FORBIDDEN));
}

#[test]
fn detached_call_that_is_cancelled_during_a_reset_never_runs() {
    let (mut cluster, _) = create_busy_cluster();
    let identity = create_plain_identity(3);
    // Node 1's reset waits for the other replicas, and a detached call waits for the reset.
    (cluster.hosts.iter_mut()).for_each(|host| host.is_paused = host.index != 1);
    let executor = cluster.hosts[1].node.get_executor_mut().unwrap();
    assert!(executor.start_reset(cluster.now, &identity));
    cluster.send_call(1, &identity, Call::new().with_flags(InterestFlags::DETACH));
    (cluster.hosts.iter_mut()).for_each(|host| host.is_paused = host.index == 1);
    cluster.hosts[1].confirms_cancellations = false;
    let cancel = send_cancel(&mut cluster, 3, 1, InterestFlags::empty());
    cluster.advance_time(700);
    assert_eq!(cluster.get_reply(cancel), Some(CANCELLED));

    cluster.hosts[1].is_paused = false;
    (0..NODE_COUNT).for_each(|index| cluster.finish_execution(index, Ok(b"")));
    cluster.advance_time(5000);
    assert_eq!(cluster.count_executions(), 3);
    cluster.assert_idle();
}

#[test]
fn cancel_succeeds_if_its_run_takes_5_s_to_stop() {
    for method in [Method::Call, Method::Submit] {
        let mut cluster = Cluster::new();
        let identity = create_plain_identity(1);
        let call = Call {
            method,
            ..Call::new()
        };
        cluster.send_call(0, &identity, call);
        cluster.send_interest(1, &identity);
        let cancel = send_cancel(&mut cluster, 1, 1, InterestFlags::MAY_CANCEL_RUNNING);
        assert_eq!(cluster.hosts[0].cancelled_ids.len(), 1);
        for _ in 0..10 {
            cluster.report_progress(0, 0.5);
            cluster.advance_time(500);
        }
        cluster.end_execution(0, &identity, ExecutionResult::Cancelled);
        assert_eq!(cluster.get_reply(cancel), Some(CANCELLED));
        assert!(count_reports(&cluster, cancel) >= 4);
        assert_eq!(cluster.hosts[0].cancelled_ids.len(), 1);
        cluster.advance_time(10_000);
        assert_eq!(cluster.count_executions(), 1);
        cluster.assert_idle();
    }
}

fn count_reports(cluster: &Cluster, token: u64) -> usize {
    let reports = cluster.hosts[2].progress.iter();
    reports.filter(|report| report.token == token).count()
}

/// Node 0 has a free slot from the first sync on.
#[test]
fn cancel_succeeds_if_every_sync_takes_2_s() {
    let (mut cluster, _) = create_busy_cluster();
    (cluster.hosts.iter_mut()).for_each(|host| host.sync_delay = Duration::from_secs(2));
    let cancel = send_cancel(&mut cluster, 3, 1, InterestFlags::empty());
    cluster.finish_execution(0, Ok(b""));
    cluster.advance_time(25_000);
    assert_eq!(cluster.get_reply(cancel), Some(CANCELLED));
    assert!(count_reports(&cluster, cancel) >= 4);
    assert_eq!(cluster.count_executions(), 3);
}

#[test]
fn cancel_of_unknown_work_is_not_found_beside_a_lost_node() {
    for is_closed in [false, true] {
        let mut cluster = Cluster::new();
        cluster.hosts[0].is_paused = true;
        if is_closed {
            cluster.close_faces_to_node(0);
        }
        let cancel = send_cancel(&mut cluster, 1, 1, InterestFlags::empty());
        cluster.advance_time(1000);
        assert_eq!(cluster.get_reply(cancel), Some(NOT_FOUND));
    }
}

/// The third replica may have taken the shard over, and have accepted the job.
#[test]
fn cancel_is_unavailable_on_two_replicas_without_a_lease() {
    let mut cluster = Cluster::new();
    cluster.renews_leases = false;
    cluster.advance_time(20_000);
    cluster.hosts[0].is_paused = true;
    let cancel = send_cancel(&mut cluster, 1, 1, InterestFlags::empty());
    cluster.advance_time(1000);
    let expected = Reply::Failure(ErrorCode::Unavailable);
    assert_eq!(cluster.get_reply(cancel), Some(expected));
}

#[test]
fn queued_call_is_found_directly_after_its_shard_has_left_its_node() {
    let (mut cluster, _) = create_busy_cluster();
    cluster.move_shards([1, 2]);
    cluster.advance_time(0);
    let expected = Reply::Status(RequestState::Queued, None);
    assert_eq!(
        look_up(&mut cluster, &create_plain_identity(3)),
        Some(expected)
    );
    let cancel = send_cancel(&mut cluster, 3, 1, InterestFlags::empty());
    cluster.advance_time(10);
    assert_eq!(cluster.get_reply(cancel), Some(CANCELLED));
}

#[test]
fn lookup_finds_a_queued_call_that_leaves_a_failed_node() {
    for is_closed in [false, true] {
        let (mut cluster, _) = create_busy_cluster();
        cluster.hosts[0].is_paused = true;
        if is_closed {
            cluster.close_faces_to_node(0);
        }
        let call = Call {
            method: Method::Lookup,
            ..Call::new()
        };
        let token = cluster.send_call(2, &create_plain_identity(3), call);
        cluster.advance_time(200);
        cluster.send_interest(1, &create_plain_identity(3));
        cluster.advance_time(800);
        let expected = Reply::Status(RequestState::Queued, None);
        assert_eq!(cluster.get_reply(token), Some(expected));
    }
}

#[test]
fn call_on_a_silent_node_does_not_run_after_its_cancel_was_not_found() {
    let (mut cluster, _) = create_busy_cluster();
    cluster.hosts[0].is_paused = true;
    cluster.hosts[0].confirms_cancellations = false;
    let cancel = send_cancel(&mut cluster, 3, 1, InterestFlags::empty());
    cluster.advance_time(700);
    assert_eq!(cluster.get_reply(cancel), Some(NOT_FOUND));
    drop(cluster.network.hold_inputs(0));
    cluster.hosts[0].is_paused = false;
    cluster.finish_execution(0, Ok(b""));
    cluster.advance_time(5000);
    assert_eq!(cluster.count_executions(), 3);
}

#[test]
fn detached_call_on_a_silent_node_stays_cancelled_after_another_devices_cancel() {
    let (mut cluster, _) = create_busy_cluster();
    let call = Call::new().with_flags(InterestFlags::DETACH);
    cluster.send_call(0, &create_plain_identity(3), call);
    cluster.hosts[0].is_paused = true;
    cluster.hosts[0].confirms_cancellations = false;
    for caller in [1, 2] {
        let cancel = send_cancel(&mut cluster, 3, caller, InterestFlags::empty());
        cluster.advance_time(700);
        assert_eq!(cluster.get_reply(cancel), Some(NOT_FOUND));
    }
    drop(cluster.network.hold_inputs(0));
    cluster.hosts[0].is_paused = false;
    cluster.finish_execution(0, Ok(b""));
    cluster.advance_time(5000);
    assert_eq!(cluster.count_executions(), 3);
}

#[test]
fn unconfirmed_detached_call_runs_only_if_it_follows_a_cancel_that_found_no_work() {
    for (number, is_later, must_run) in [(4, true, true), (4, false, false), (3, true, false)] {
        let (mut cluster, _) = create_busy_cluster();
        let probe = nearfield_wire::link::LinkMessage::Probe(cluster.now.as_nanos());
        cluster.hosts[0].push_frame(ROUTER, |buffer| probe.encode(buffer));
        cluster.hosts[0].confirms_cancellations = false;
        let earlier_time = cluster.now;
        cluster.advance_time(100);
        let cancel = send_cancel(&mut cluster, number, 1, InterestFlags::MAY_CANCEL_RUNNING);
        cluster.advance_time(700);
        assert_eq!(cluster.get_reply(cancel) == Some(NOT_FOUND), number == 4);
        let call = Call {
            timestamp: if is_later { cluster.now } else { earlier_time },
            ..Call::new().with_flags(InterestFlags::DETACH)
        };
        let identity = create_plain_identity(number);
        let token = cluster.send_call(0, &identity, call);
        cluster.advance_time(2000);
        let has_failed = cluster.get_reply(token).is_some();
        assert_eq!(has_failed, !must_run, "{number}, {is_later}");
        if must_run {
            cluster.finish_execution(0, Ok(b""));
            cluster.finish_execution(0, Ok(b""));
            cluster.finish_execution(0, Ok(b"a"));
            assert_eq!(cluster.get_reply(token), Some(Reply::Result(b"a".into())));
        }
    }
}

#[test]
fn cancel_waits_for_the_slow_save_of_an_outcome() {
    for executor in [0, 2] {
        let mut cluster = Cluster::new();
        cluster.send_interest(executor, &create_plain_identity(1));
        (cluster.hosts.iter_mut()).for_each(|host| host.are_syncs_paused = true);
        cluster.finish_execution(executor, Ok(b""));
        let cancel = send_cancel(&mut cluster, 1, 1, InterestFlags::MAY_CANCEL_RUNNING);
        cluster.advance_time(1500);
        assert_eq!(cluster.get_reply(cancel), None);
        (cluster.hosts.iter_mut()).for_each(|host| host.are_syncs_paused = false);
        cluster.advance_time(300);
        assert_eq!(cluster.get_reply(cancel), Some(NOT_FOUND));
    }
}
