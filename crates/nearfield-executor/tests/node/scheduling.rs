//! Deadlines, priorities, fair shares, reserves and abandoned work, on one node.

use nearfield_executor::propose_versions;
use nearfield_membership::Function;
use nearfield_membership::function::FunctionConfig;
use nearfield_wire::{ErrorCode, Identity, InterestFlags, Priority};

use crate::cluster::*;
use crate::host::list_functions;

/// Returns a cluster without handoffs, whose node 0 has measured [`PLAIN`] at 100 ms.
fn create_cluster(slot_count: u32) -> Cluster {
    let mut cluster = Cluster::with_slots(slot_count);
    cluster.delivers_executor_messages = false;
    cluster.measure_runtime(PLAIN, 100);
    cluster
}

/// Finishes node 0's runs one by one, and returns the numbers of those that start meanwhile.
fn list_run_order(cluster: &mut Cluster, numbers: impl Iterator<Item = u32> + Clone) -> Vec<u32> {
    let mut order = Vec::new();
    loop {
        cluster.advance_time(90);
        let execution_count = cluster.hosts[0].executions.len();
        cluster.finish_execution(0, Ok(b""));
        let Some(execution) = cluster.hosts[0].executions.get(execution_count) else {
            return order;
        };
        let is_match = |number: &u32| create_plain_identity(*number) == execution.identity;
        order.extend(numbers.clone().find(is_match));
    }
}

fn create_other_identity(number: u32) -> Identity {
    create_json_identity(WITH_BLOBS, &format!(r#"{{"number": {number}}}"#))
}

#[test]
fn request_that_cannot_finish_in_time_is_refused_at_once_and_admitted_after_its_retry_delay() {
    let mut cluster = create_cluster(1);
    let call = Call::new().with_lifetime(350);
    let tokens =
        [1, 2, 3, 4].map(|number| cluster.send_call(0, &create_plain_identity(number), call));
    cluster.advance_time(OVERFLOW_MS);
    assert_eq!(
        tokens.map(|token| cluster.get_reply(token)),
        [None, None, None, BUSY]
    );

    let retry_after_ms = cluster.hosts[0].failures[&tokens[3]]
        .retry_after_ms
        .unwrap();
    assert!((50..100).contains(&retry_after_ms), "{retry_after_ms}");
    cluster.advance_time(retry_after_ms.into());
    let retry = cluster.send_call(0, &create_plain_identity(4), call);
    assert_eq!(cluster.get_reply(retry), None);
}

#[test]
fn request_that_can_start_now_runs_whatever_its_deadline() {
    let mut cluster = create_cluster(1);
    cluster.send_call(0, &create_plain_identity(1), Call::new().with_lifetime(1));
    assert_eq!(
        cluster.hosts[0].executions[1].identity,
        create_plain_identity(1)
    );
}

#[test]
fn queued_request_that_can_no_longer_finish_gets_busy_and_never_runs() {
    let mut cluster = create_cluster(1);
    cluster.send_call(0, &create_plain_identity(1), Call::new());
    let token = cluster.send_call(0, &create_plain_identity(2), Call::new().with_lifetime(250));
    cluster.advance_time(200);
    cluster.finish_execution(0, Ok(b""));
    assert_eq!(
        (cluster.get_reply(token), cluster.count_executions()),
        (BUSY, 2)
    );
    cluster.assert_idle();
}

#[test]
fn queued_request_is_not_refused_as_late_before_its_lookup_ends() {
    let mut cluster = create_cluster(1);
    cluster.send_call(0, &create_plain_identity(1), Call::new());
    (1..NODE_COUNT).for_each(|index| cluster.hosts[index].is_paused = true);
    // These jobs claim next, so the last stays queued.
    (2..5).for_each(|number| _ = cluster.send_call(0, &create_plain_identity(number), Call::new()));
    let token = cluster.send_call(0, &create_plain_identity(5), Call::new().with_lifetime(700));
    cluster.advance_time(660);
    assert_eq!(cluster.get_reply(token), None);
    (1..NODE_COUNT).for_each(|index| cluster.hosts[index].is_paused = false);
    cluster.advance_time(OVERFLOW_MS + 5);
    assert_eq!(cluster.get_reply(token), BUSY);
}

#[test]
fn queue_is_served_by_priority_and_then_evenly_among_callers() {
    let mut cluster = create_cluster(1);
    let (normal, high, low) = (Priority::Normal, Priority::High, Priority::Low);
    let calls = [
        (1, normal),
        (9, low),
        (1, normal),
        (1, normal),
        (1, normal),
        (2, normal),
        (2, normal),
        (3, high),
    ];
    for (number, (caller, priority)) in (1..).zip(calls) {
        let call = Call {
            caller,
            priority,
            ..Call::new()
        };
        cluster.send_call(0, &create_plain_identity(number), call);
    }
    assert_eq!(list_run_order(&mut cluster, 1..9), [8, 3, 6, 4, 7, 5, 2]);
}

#[test]
fn caller_that_has_filled_the_queue_does_not_keep_another_out() {
    let mut cluster = create_cluster(1);
    let tokens = Vec::from_iter(
        (1..20).map(|number| cluster.send_call(0, &create_plain_identity(number), Call::new())),
    );
    cluster.advance_time(OVERFLOW_MS);
    assert_eq!(cluster.get_reply(tokens[18]), BUSY);
    cluster.send_call(
        0,
        &create_plain_identity(20),
        Call {
            caller: 2,
            ..Call::new()
        },
    );
    assert_eq!(list_run_order(&mut cluster, 1..21)[..3], [2, 20, 3]);
}

#[test]
fn merged_waiter_raises_the_priority_of_a_queued_request() {
    let mut cluster = create_cluster(1);
    for number in 1..=3 {
        cluster.send_call(0, &create_plain_identity(number), Call::new());
    }
    let high = Call {
        priority: Priority::High,
        ..Call::new()
    };
    cluster.send_call(0, &create_plain_identity(3), high);
    assert_eq!(list_run_order(&mut cluster, 1..4), [3, 2]);
}

#[test]
fn next_job_claims_before_the_predicted_end_and_releases_its_grant_if_the_run_is_late() {
    let mut cluster = create_cluster(1);
    cluster.send_call(0, &create_plain_identity(1), Call::new());
    cluster.send_call(0, &create_plain_identity(2), Call::new());
    let count_queued = |cluster: &Cluster| cluster.hosts[0].get_statistics().short_slots.queued;
    cluster.advance_time(90);
    assert_eq!(count_queued(&cluster), 1);
    cluster.advance_time(15);
    assert_eq!(count_queued(&cluster), 0);
    cluster.advance_time(50);
    assert_eq!(count_queued(&cluster), 1);

    cluster.send_interest(1, &create_plain_identity(2));
    assert_eq!(cluster.hosts[1].executions[0].attempt, 1);
}

#[test]
fn granted_job_starts_without_a_message_when_the_worker_is_free() {
    let mut cluster = create_cluster(1);
    cluster.send_call(0, &create_plain_identity(1), Call::new());
    cluster.send_call(0, &create_plain_identity(2), Call::new());
    cluster.advance_time(100);
    (cluster.hosts[1].is_paused, cluster.hosts[2].is_paused) = (true, true);
    cluster.finish_execution(0, Ok(b""));
    assert_eq!(
        cluster.hosts[0].executions[2].identity,
        create_plain_identity(2)
    );
}

#[test]
fn slow_function_leaves_a_reserve_only_while_a_faster_one_is_in_use() {
    for (idle_ms, expected_slow_count) in [(4000, 7), (30_000, 8)] {
        let mut cluster = create_cluster(8);
        cluster.measure_runtime(WITH_BLOBS, 1000);
        cluster.advance_time(idle_ms);
        for number in 1..=10 {
            cluster.send_call(0, &create_other_identity(number), Call::new());
        }
        assert_eq!(cluster.count_executions(), 2 + expected_slow_count);
    }
}

#[test]
fn saturating_functions_share_the_slots_evenly() {
    let mut cluster = create_cluster(4);
    cluster.measure_runtime(WITH_BLOBS, 100);
    for create_identity in [create_plain_identity, create_other_identity] {
        for number in 1..=12 {
            cluster.send_call(0, &create_identity(number), Call::new());
        }
    }
    cluster.advance_time(50);
    for number in 1..=4 {
        cluster.end_execution(
            0,
            &create_plain_identity(number),
            ExecutionResult::Result("".into()),
        );
    }
    let executions = cluster.hosts[0].executions[6..].iter();
    let mut indexes = Vec::from_iter(executions.map(|execution| execution.function_index));
    indexes.sort_unstable();
    assert_eq!(indexes, [0, 0, 1, 1]);
}

#[test]
fn child_runs_although_its_parents_hold_every_slot() {
    for (flags, delay_ms) in [(InterestFlags::CHILD, 0), (InterestFlags::empty(), 100)] {
        let mut cluster = Cluster::with_slots(4);
        cluster.delivers_executor_messages = false;
        for number in 1..=6 {
            cluster.send_call(0, &create_other_identity(number), Call::new());
        }
        let token = cluster.send_call(0, &create_plain_identity(1), Call::new().with_flags(flags));
        cluster.advance_time(delay_ms);
        assert_eq!(cluster.count_executions(), 5);
        cluster.end_execution(
            0,
            &create_plain_identity(1),
            ExecutionResult::Result("child".into()),
        );
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Result(b"child".into()))
        );
    }
}

#[test]
fn abandoned_request_is_dropped_unless_it_is_detached_or_running() {
    let mut cluster = create_cluster(1);
    let tokens = [
        (1, InterestFlags::empty()),
        (2, InterestFlags::empty()),
        (3, InterestFlags::DETACH),
    ]
    .map(|(number, flags)| {
        let token = cluster.send_call(
            0,
            &create_plain_identity(number),
            Call::new().with_flags(flags),
        );
        cluster.advance_time(60);
        cluster.send_update(0, token, flags | InterestFlags::ABANDONED);
        token
    });
    assert_eq!(list_run_order(&mut cluster, 1..4), [3]);
    let result = Some(Reply::Result(Vec::new()));
    assert_eq!(
        tokens.map(|token| cluster.get_reply(token)),
        [
            result.clone(),
            Some(Reply::Failure(ErrorCode::DeadlineExceeded)),
            result
        ]
    );
    cluster.assert_idle();
}

#[test]
fn abandoned_long_work_keeps_its_position_for_three_seconds() {
    for (retry_delay_ms, expected_order) in [(2900, [2, 3]), (3400, [3, 2])] {
        let mut cluster = Cluster::with_slots(1);
        cluster.delivers_executor_messages = false;
        cluster.measure_runtime(PLAIN, 2000);
        let tokens = [1, 2, 3]
            .map(|number| cluster.send_call(0, &create_plain_identity(number), Call::new()));
        cluster.advance_time(100);
        cluster.send_update(0, tokens[1], InterestFlags::ABANDONED);
        cluster.advance_time(retry_delay_ms);
        cluster.send_call(0, &create_plain_identity(2), Call::new());
        assert_eq!(list_run_order(&mut cluster, 1..4), expected_order);
    }
}

#[test]
fn one_slow_run_does_not_make_later_requests_seem_late() {
    // The slow run is the worker's first call, or has a large input.
    for runtimes_ms in [&[5000][..], &[10, 10, 10, 5000]] {
        let mut cluster = Cluster::with_slots(1);
        cluster.delivers_executor_messages = false;
        for (number, runtime_ms) in (100..).zip(runtimes_ms) {
            cluster.send_call(0, &create_plain_identity(number), Call::new());
            cluster.advance_time(*runtime_ms);
            cluster.finish_execution(0, Ok(b""));
        }
        let call = Call::new().with_lifetime(1000);
        let numbers = 1..=8;
        let tokens =
            numbers.map(|number| cluster.send_call(0, &create_plain_identity(number), call));
        let tokens = Vec::from_iter(tokens);
        cluster.advance_time(OVERFLOW_MS);
        for _ in &tokens {
            cluster.finish_execution(0, Ok(b""));
        }
        for token in tokens {
            assert_eq!(cluster.get_reply(token), Some(Reply::Result(Vec::new())));
        }
    }
}

#[test]
fn job_that_a_slow_first_call_makes_seem_late_claims_once() {
    let mut cluster = Cluster::with_slots(2);
    cluster.delivers_executor_messages = false;
    cluster.measure_runtime(PLAIN, 1000);
    cluster.hosts[0].node.set_ready_workers(0, 1, false);
    cluster.send_call(0, &create_plain_identity(1), Call::new());
    cluster.send_call(
        0,
        &create_plain_identity(2),
        Call::new().with_lifetime(1500),
    );
    cluster.advance_time(1005);
    // The job holds its grant for the end of the run. Earlier messages include its lookups.
    cluster.claim_message_count = 0;
    cluster.advance_time(15);
    assert_eq!(cluster.claim_message_count, 0);
    cluster.finish_execution(0, Ok(b""));
    assert_eq!(cluster.count_executions(), 3);
}

#[test]
fn sole_caller_is_not_refused_while_its_queue_has_space() {
    let mut cluster = Cluster::with_slots(1);
    cluster.delivers_executor_messages = false;
    let send_call = |cluster: &mut Cluster, number| {
        cluster.send_call(0, &create_plain_identity(number), Call::new())
    };
    (0..5).for_each(|number| _ = send_call(&mut cluster, number));
    for number in 5..200 {
        cluster.advance_time(if number % 25 == 0 { 2000 } else { 20 });
        cluster.finish_execution(0, Ok(b""));
        send_call(&mut cluster, number);
    }
    assert_eq!(cluster.hosts[0].get_statistics().counters.busy, 0);
}

/// So many queues are searched only at the end of a batch.
#[test]
fn every_job_of_a_hundred_queued_functions_starts_once_the_slot_is_free() {
    let mut cluster = Cluster::with_slots(1);
    cluster.delivers_executor_messages = false;
    let configs = Vec::from_iter((0..100).map(|number| FunctionConfig {
        name: format!("/function-{number}").parse().unwrap(),
        ..list_functions().remove(0)
    }));
    for (config, proposal) in configs.iter().zip(propose_versions(&configs)) {
        let digest = proposal.version.digest;
        cluster.edit_map(|_, delta| {
            let function = Function {
                bare_digests: [digest].into(),
                versions: vec![proposal.version.clone()],
                ..Function::default()
            };
            (delta.functions).insert(proposal.function.clone(), function.into());
        });
        let host = &mut cluster.hosts[0];
        let function_index = host.node.install_version(config.clone(), digest);
        host.node.set_offered(function_index, true, &mut host.out);
    }
    for config in &configs {
        cluster.send_interest(0, &create_json_identity(&config.name.to_string(), "{}"));
    }
    for started_count in 1..=configs.len() {
        assert_eq!(cluster.count_executions(), started_count);
        cluster.finish_execution(0, Ok(b""));
    }
}
