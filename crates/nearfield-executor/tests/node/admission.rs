//! Merging, slots, queues and refusals.

use nearfield_wire::{ErrorCode, Identity, InterestFlags, Method, Priority};

use crate::cluster::*;

#[test]
fn identical_interests_on_every_node_share_one_execution_and_one_slot() {
    let mut cluster = Cluster::new();
    let identity = create_plain_identity(1);
    let tokens = [0, 0, 1, 2].map(|node_index| cluster.send_interest(node_index, &identity));
    let used_slots = Vec::from_iter(
        cluster
            .hosts
            .iter()
            .map(|host| host.get_statistics().short_slots.used),
    );
    assert_eq!(used_slots, [1, 0, 0]);
    assert_eq!(
        cluster.hosts[0].executions[0].params,
        identity.as_ref().params
    );

    cluster.finish_execution(0, Ok(b"answer"));
    for token in tokens {
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Result(b"answer".into()))
        );
    }
    assert_eq!(cluster.count_executions(), 1);
    cluster.assert_idle();
}

#[test]
fn node_without_a_slot_serves_saved_results_and_joins_other_executions() {
    let mut cluster = Cluster::without_handoffs();
    let [saved, local, queued, remote, new] = [1, 2, 3, 4, 5].map(create_plain_identity);
    cluster.send_interest(1, &saved);
    cluster.finish_execution(1, Ok(b"saved"));
    cluster.send_interest(0, &local);
    cluster.send_interest(0, &queued);
    cluster.send_interest(1, &remote);

    let tokens = [saved, remote, new].map(|identity| cluster.send_interest(0, &identity));
    cluster.advance_time(OVERFLOW_MS);
    cluster.finish_execution(1, Ok(b"remote"));
    assert_eq!(
        tokens.map(|token| cluster.get_reply(token)),
        [
            Some(Reply::Result(b"saved".into())),
            Some(Reply::Result(b"remote".into())),
            BUSY
        ]
    );
}

#[test]
fn full_queue_takes_a_request_that_a_draining_node_has_admitted() {
    let mut cluster = Cluster::without_handoffs();
    let tokens = [1, 2, 3, 4].map(|number| {
        let mut flags = InterestFlags::MAY_QUEUE;
        flags.set(InterestFlags::ADMITTED, number == 3);
        cluster.send_flagged_interest(0, &create_plain_identity(number), flags)
    });
    cluster.advance_time(1000);
    let replies = tokens.map(|token| cluster.get_reply(token));
    assert_eq!(replies, [None, None, None, BUSY]);

    (0..3).for_each(|_| cluster.finish_execution(0, Ok(b"answer")));
    let expected = Reply::Result(b"answer".into());
    assert_eq!(cluster.get_reply(tokens[2]), Some(expected));
}

#[test]
fn queue_is_bounded_and_runs_when_a_slot_is_free() {
    let mut cluster = Cluster::without_handoffs();
    let tokens = [1, 2, 3].map(|number| {
        cluster.send_flagged_interest(0, &create_plain_identity(number), InterestFlags::MAY_QUEUE)
    });
    cluster.advance_time(1000);
    assert_eq!(
        tokens.map(|token| cluster.get_reply(token)),
        [None, None, BUSY]
    );

    cluster.finish_execution(0, Ok(b"first"));
    cluster.finish_execution(0, Ok(b"second"));
    assert_eq!(
        cluster.get_reply(tokens[1]),
        Some(Reply::Result(b"second".into()))
    );
    cluster.assert_idle();
}

#[test]
fn queued_jobs_leave_table_space_for_saved_results() {
    let mut cluster = Cluster::with_limits(100, 4);
    let saved = create_plain_identity(0);
    cluster.send_interest(0, &saved);
    cluster.finish_execution(0, Ok(b"saved"));
    for number in 1..10 {
        cluster.send_flagged_interest(0, &create_plain_identity(number), InterestFlags::MAY_QUEUE);
    }
    let token = cluster.send_flagged_interest(0, &saved, InterestFlags::MAY_QUEUE);
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"saved".into()))
    );
}

#[test]
fn queued_job_takes_a_result_that_another_node_saves() {
    let mut cluster = Cluster::without_handoffs();
    cluster.send_interest(0, &create_plain_identity(1));
    let token =
        cluster.send_flagged_interest(0, &create_plain_identity(2), InterestFlags::MAY_QUEUE);
    cluster.send_interest(1, &create_plain_identity(2));
    cluster.finish_execution(1, Ok(b"answer"));

    cluster.advance_time(500);
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"answer".into()))
    );
    cluster.finish_execution(0, Ok(b""));
    assert_eq!(cluster.count_executions(), 2);
    cluster.assert_idle();
}

#[test]
fn call_that_an_edge_router_sheds_gets_saved_or_running_work_and_starts_none() {
    let mut cluster = Cluster::with_slots(4);
    cluster.send_interest(0, &create_plain_identity(1));
    cluster.finish_execution(0, Ok(b"saved"));
    cluster.send_interest(0, &create_plain_identity(2));
    cluster.claim_message_count = 0;
    cluster.hosts[0].out.read_delay = std::time::Duration::from_millis(50);
    let call = Call::new().with_flags(InterestFlags::NO_NEW_WORK);
    let tokens = [1, 2, 3].map(|number| cluster.send_call(0, &create_plain_identity(number), call));
    assert_eq!(cluster.claim_message_count, 0);
    cluster.finish_execution(0, Ok(b"merged"));
    let [saved, merged] = ["saved", "merged"].map(|text| Some(Reply::Result(text.into())));
    assert_eq!(
        tokens.map(|token| cluster.get_reply(token)),
        [saved, merged, BUSY]
    );
}

#[test]
fn shed_call_gets_a_saved_result_that_its_replica_lacks() {
    let mut cluster = Cluster::new();
    let identity = create_plain_identity(1);
    cluster.hosts[0].is_paused = true;
    // The replica reads this before the messages that bring the result.
    let token = cluster.send_flagged_interest(0, &identity, InterestFlags::NO_NEW_WORK);
    cluster.send_interest(1, &identity);
    cluster.advance_time(500);
    cluster.finish_execution(1, Ok(b"saved"));
    cluster.advance_time(500);
    cluster.hosts[0].is_paused = false;
    cluster.advance_time(100);
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"saved".into()))
    );
}

#[test]
fn shed_call_gets_a_saved_result_from_a_node_that_is_not_a_replica() {
    let mut cluster = Cluster::with_absent_node();
    let call = Call::new().with_flags(InterestFlags::NO_NEW_WORK);
    // Node 0 is not a replica of a quarter of the identities.
    for identity in (0..20).map(create_plain_identity) {
        let token = cluster.send_call(0, &identity, call);
        cluster.advance_time(1000);
        assert_eq!(cluster.get_reply(token), BUSY);
        cluster.send_interest(1, &identity);
        cluster.advance_time(1000);
        cluster.finish_execution(1, Ok(b"saved"));
        cluster.advance_time(1000);
        let token = cluster.send_call(0, &identity, call);
        cluster.advance_time(1000);
        let expected = Some(Reply::Result(b"saved".into()));
        assert_eq!(cluster.get_reply(token), expected);
    }
    assert_eq!(cluster.count_executions(), 20);
}

#[test]
fn function_error_is_saved() {
    let mut cluster = Cluster::new();
    let identity = create_plain_identity(1);
    let first = cluster.send_interest(0, &identity);
    cluster.finish_execution(0, Err("unreadable image"));
    for token in [first, cluster.send_interest(1, &identity)] {
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Failure(ErrorCode::FunctionError))
        );
    }
    assert_eq!(cluster.count_executions(), 1);
}

#[test]
fn node_that_cannot_run_a_function_still_serves_its_saved_results() {
    let mut cluster = Cluster::new();
    cluster.hosts[1]
        .node
        .set_start_error(0, Some("no such file".into()));
    for (function, code) in [
        (RESTRICTED, ErrorCode::UnknownFunction),
        (PLAIN, ErrorCode::Unavailable),
    ] {
        let identity = create_json_identity(function, "{}");
        let token = cluster.send_interest(1, &identity);
        assert_eq!(cluster.get_reply(token), Some(Reply::Failure(code)));

        cluster.send_interest(0, &identity);
        cluster.finish_execution(0, Ok(b"answer"));
        let token = cluster.send_interest(1, &identity);
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Result(b"answer".into()))
        );
    }
}

#[test]
fn job_table_is_bounded_while_the_replicas_are_silent() {
    let mut cluster = Cluster::new();
    cluster.hosts[1].is_paused = true;
    cluster.hosts[2].is_paused = true;
    let tokens = [1, 2, 3, 4, 5].map(|number| {
        cluster.send_flagged_interest(0, &create_plain_identity(number), InterestFlags::MAY_QUEUE)
    });
    assert_eq!(
        tokens.map(|token| cluster.get_reply(token)),
        [None, None, None, None, BUSY]
    );

    cluster.advance_time(2900);
    assert_eq!(
        cluster.get_reply(tokens[0]),
        Some(Reply::Failure(ErrorCode::Unavailable))
    );
    assert_eq!(cluster.count_executions(), 0);
    cluster.assert_idle();
}

#[test]
fn execution_that_cannot_start_is_not_saved_and_uses_no_attempt() {
    let not_started = ExecutionResult::NotStarted("too many open files".into());
    for (execution_result, expected_code) in [
        (not_started, ErrorCode::Unavailable),
        (ExecutionResult::DiskFull, ErrorCode::Busy),
    ] {
        let mut cluster = Cluster::new();
        let token = cluster.send_interest(0, &create_plain_identity(1));
        cluster.end_execution(0, &create_plain_identity(1), execution_result);
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Failure(expected_code))
        );
        cluster.assert_idle();

        cluster.send_interest(1, &create_plain_identity(1));
        assert_eq!(cluster.hosts[1].executions[0].attempt, 1);
    }
}

#[test]
fn node_whose_workers_are_starting_queues_the_request() {
    let mut cluster = Cluster::without_handoffs();
    cluster.hosts[0].node.set_ready_workers(0, 0, false);
    let token = cluster.send_interest(0, &create_plain_identity(1));
    cluster.advance_time(5000);
    assert_eq!(cluster.count_executions(), 0);

    cluster.hosts[0].node.set_ready_workers(0, 1, false);
    cluster.advance_time(0);
    cluster.finish_execution(0, Ok(b"answer"));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"answer".into()))
    );
}

/// Node 0 has no free slot, and queues a call of low priority and the returned job of high priority.
fn queue_job_on_busy_node() -> (Cluster, Identity) {
    let create_call = |method, priority| Call {
        method,
        priority,
        ..Call::new()
    };
    // Node 0 is not a replica of a quarter of the identities.
    let submit_without_first_node = |identity| {
        let mut cluster = Cluster::with_absent_node();
        // Each node runs eight of these and queues one.
        for number in 100..127 {
            let node_index = number as usize % NODE_COUNT;
            let call = create_call(Method::Call, Priority::Low).with_flags(InterestFlags::DETACH);
            cluster.send_call(node_index, &create_plain_identity(number), call);
        }
        cluster.advance_time(1000);
        let token = cluster.send_call(1, &identity, create_call(Method::Submit, Priority::High));
        cluster.advance_time(1000);
        assert!(matches!(cluster.get_reply(token), Some(Reply::Status(..))));
        (cluster.hosts[0].get_statistics().submission_count == 0).then_some((cluster, identity))
    };
    let mut identities = (0..20).map(create_plain_identity);
    let (mut cluster, identity) = identities.find_map(submit_without_first_node).unwrap();
    for host in &mut cluster.hosts[1..] {
        host.node.set_offered(0, false, &mut host.out);
    }
    for step in 0..15 {
        cluster.report_progress(0, step as f32 / 15.0);
        cluster.advance_time(1000);
    }
    (cluster, identity)
}

#[test]
fn accepted_job_joins_the_queue_of_a_busy_node_if_no_holder_can_run_it() {
    let (mut cluster, identity) = queue_job_on_busy_node();
    // A measured runtime would predict free slots for both queued jobs, whose claims then race.
    let running = cluster.hosts[0].executions[7].identity.clone();
    cluster.end_execution(0, &running, ExecutionResult::Transient("outage".into()));
    cluster.advance_time(500);
    let next_params = &cluster.hosts[0].executions.last().unwrap().params;
    assert_eq!(*next_params, identity.as_ref().params);
}

/// Both claim at the same moment, and only the job reads its register after the grant.
#[test]
fn job_of_high_priority_starts_before_a_call_of_low_priority() {
    let (mut cluster, identity) = queue_job_on_busy_node();
    cluster.finish_execution(0, Ok(b"low"));
    cluster.advance_time(500);
    assert_eq!(
        cluster.hosts[0].executions.last().unwrap().identity,
        identity,
        "the call of low priority has taken the slot"
    );
}
