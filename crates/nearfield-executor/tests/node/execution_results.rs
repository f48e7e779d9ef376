//! Worker crashes, transient errors and batches.

use nearfield_wire::{ErrorCode, Identity};

use crate::cluster::*;

fn create_crash() -> ExecutionResult {
    ExecutionResult::Crashed("the worker was killed by SIGKILL".into())
}

fn create_batched_identity(number: u32) -> Identity {
    create_json_identity(BATCHED, &format!(r#"{{"number": {number}}}"#))
}

fn create_batching_cluster() -> Cluster {
    let mut cluster = Cluster::with_slots(1);
    cluster.delivers_executor_messages = false;
    cluster
}

/// Returns the node of the latest execution of `identity`, and its attempt.
fn find_last_attempt(cluster: &Cluster, identity: &Identity) -> (usize, u8) {
    let attempts = cluster.hosts.iter().enumerate().flat_map(|(index, host)| {
        let executions = host
            .executions
            .iter()
            .filter(|execution| execution.identity == *identity);
        executions.map(move |execution| (index, execution.attempt))
    });
    attempts.max_by_key(|(_, attempt)| *attempt).unwrap()
}

#[test]
fn crashed_request_runs_once_more_for_the_waiters_of_every_node() {
    let results = [
        (
            ExecutionResult::Result("answer".into()),
            Reply::Result(b"answer".into()),
        ),
        (create_crash(), Reply::Failure(ErrorCode::AttemptsExhausted)),
    ];
    for (second_ending, expected) in results {
        let mut cluster = Cluster::new();
        let identity = create_plain_identity(1);
        let tokens = [0, 1].map(|node_index| cluster.send_interest(node_index, &identity));
        cluster.end_execution(0, &identity, create_crash());
        cluster.advance_time(100);
        let (node_index, attempt) = find_last_attempt(&cluster, &identity);
        assert_eq!(attempt, 2);

        cluster.end_execution(node_index, &identity, second_ending);
        cluster.advance_time(100);
        for token in tokens
            .into_iter()
            .chain([cluster.send_interest(2, &identity)])
        {
            assert_eq!(cluster.get_reply(token).as_ref(), Some(&expected));
        }
        assert_eq!(cluster.count_executions(), 2);
        cluster.assert_idle();
    }
}

#[test]
fn rerun_moves_to_another_node_while_the_dead_worker_restarts() {
    let mut cluster = Cluster::new();
    let identity = create_plain_identity(1);
    let token = cluster.send_interest(0, &identity);
    cluster.hosts[0].node.set_ready_workers(0, 0, false);
    cluster.end_execution(0, &identity, create_crash());
    cluster.advance_time(30);
    let (node_index, attempt) = find_last_attempt(&cluster, &identity);
    assert!(node_index != 0 && attempt == 2);
    cluster.finish_execution(node_index, Ok(b"answer"));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"answer".into()))
    );
}

#[test]
fn transient_error_blocks_every_node_for_a_second_or_the_run_s_duration_and_uses_no_attempt() {
    for (run_ms, expected_delay_ms) in [(0, 1000), (2000, 2000)] {
        let mut cluster = Cluster::new();
        let identity = create_plain_identity(1);
        let tokens = [0, 1].map(|node_index| cluster.send_interest(node_index, &identity));
        cluster.advance_time(run_ms);
        cluster.end_execution(
            0,
            &identity,
            ExecutionResult::Transient("the database is down".into()),
        );
        let failure = &cluster.hosts[0].failures[&tokens[0]];
        assert_eq!(failure.retry_after_ms, Some(expected_delay_ms));
        assert_eq!(failure.message, "the database is down");

        cluster.advance_time(u64::from(expected_delay_ms) - 100);
        for token in tokens
            .into_iter()
            .chain([cluster.send_interest(2, &identity)])
        {
            assert_eq!(
                cluster.get_reply(token),
                Some(Reply::Failure(ErrorCode::Unavailable))
            );
        }
        cluster.advance_time(100);
        cluster.send_interest(2, &identity);
        assert_eq!(
            (
                cluster.count_executions(),
                cluster.hosts[2].executions[0].attempt
            ),
            (2, 1)
        );
    }
}

#[test]
fn idle_worker_starts_at_once_and_a_freed_one_takes_a_full_batch() {
    let mut cluster = create_batching_cluster();
    let tokens = Vec::from_iter(
        (0..=4).map(|number| cluster.send_call(0, &create_batched_identity(number), Call::new())),
    );
    assert_eq!(cluster.hosts[0].batch_sizes, [1]);
    cluster.finish_execution(0, Ok(b""));
    assert_eq!(cluster.hosts[0].batch_sizes, [1, 4]);

    cluster.end_execution(
        0,
        &create_batched_identity(1),
        ExecutionResult::Error("unreadable".into()),
    );
    cluster.end_execution(
        0,
        &create_batched_identity(2),
        ExecutionResult::Result("two".into()),
    );
    assert_eq!(
        Vec::from_iter(tokens[1..4].iter().map(|token| cluster.get_reply(*token))),
        [
            Some(Reply::Failure(ErrorCode::FunctionError)),
            Some(Reply::Result(b"two".into())),
            None
        ]
    );
    assert_eq!(cluster.hosts[0].get_statistics().short_slots.used, 1);
}

/// Returns a cluster whose node 0 has two workers, of which one has just started a request. Its
/// batches of one have taken 40 ms, and those of four `full_batch_ms`.
fn start_run_after_measurement(full_batch_ms: u64) -> Cluster {
    let mut cluster = Cluster::with_slots(2);
    cluster.delivers_executor_messages = false;
    let send_calls = |cluster: &mut Cluster, numbers: std::ops::Range<u32>| {
        for number in numbers {
            cluster.send_call(0, &create_batched_identity(number), Call::new());
        }
    };
    let set_worker_count = |cluster: &mut Cluster, count| {
        let function_index = cluster.hosts[0].executions[0].function_index;
        (cluster.hosts[0].node).set_ready_workers(function_index, count, true);
    };
    for first in (100..140).step_by(5) {
        send_calls(&mut cluster, first..first + 1);
        set_worker_count(&mut cluster, 1);
        send_calls(&mut cluster, first + 1..first + 5);
        cluster.advance_time(40);
        for number in first..first + 5 {
            let identity = create_batched_identity(number);
            // Each of these takes 10 ms.
            cluster.end_execution(0, &identity, ExecutionResult::Result("".into()));
            if number == first {
                cluster.advance_time(full_batch_ms - 40);
            }
        }
    }
    set_worker_count(&mut cluster, 2);
    send_calls(&mut cluster, 0..1);
    assert_eq!(
        cluster.hosts[0].batch_sizes.drain(..).as_slice(),
        [[1, 4].repeat(8), vec![1]].concat()
    );
    cluster
}

#[test]
fn partial_batch_starts_half_a_runtime_after_the_other_workers() {
    let mut cluster = start_run_after_measurement(40);
    for number in 1..=2 {
        cluster.send_call(0, &create_batched_identity(number), Call::new());
        cluster.advance_time(9);
    }
    assert!(cluster.hosts[0].batch_sizes.is_empty());
    cluster.advance_time(2);
    assert_eq!(cluster.hosts[0].batch_sizes, [2]);
}

#[test]
fn pacing_delays_no_full_batch_no_urgent_request_and_no_batch_that_saves_nothing() {
    for (full_batch_ms, call_count, lifetime_ms) in [(40, 4, 2000), (40, 1, 55), (160, 1, 2000)] {
        let mut cluster = start_run_after_measurement(full_batch_ms);
        for number in 1..=call_count {
            let call = Call::new().with_lifetime(lifetime_ms);
            cluster.send_call(0, &create_batched_identity(number), call);
        }
        cluster.advance_time(1);
        let sizes = &cluster.hosts[0].batch_sizes;
        assert_eq!(
            *sizes,
            [call_count as usize],
            "{full_batch_ms} {lifetime_ms}"
        );
    }
}

#[test]
fn input_that_crashes_a_batch_exhausts_only_itself() {
    let mut cluster = create_batching_cluster();
    let tokens = [0, 1, 2, 3]
        .map(|number| cluster.send_call(0, &create_batched_identity(number), Call::new()));
    cluster.finish_execution(0, Ok(b""));
    for number in 1..=3 {
        cluster.end_execution(0, &create_batched_identity(number), create_crash());
    }
    for _ in 1..=3 {
        cluster.advance_time(400);
        let identity = cluster.hosts[0].executions.last().unwrap().identity.clone();
        match identity == create_batched_identity(2) {
            true => cluster.end_execution(0, &identity, create_crash()),
            false => cluster.finish_execution(0, Ok(b"")),
        }
    }
    assert_eq!(cluster.hosts[0].batch_sizes, [1, 3, 1, 1, 1]);
    let (result, exhausted) = (
        Reply::Result(Vec::new()),
        Reply::Failure(ErrorCode::AttemptsExhausted),
    );
    assert_eq!(
        tokens.map(|token| cluster.get_reply(token).unwrap()),
        [result.clone(), result.clone(), exhausted, result]
    );
}

#[test]
fn worker_that_takes_no_batches_gets_none() {
    let mut cluster = create_batching_cluster();
    cluster.send_call(0, &create_batched_identity(0), Call::new());
    let function_index = cluster.hosts[0].executions[0].function_index;
    cluster.hosts[0]
        .node
        .set_ready_workers(function_index, 1, false);
    cluster.send_call(0, &create_batched_identity(1), Call::new());
    cluster.finish_execution(0, Ok(b""));
    assert_eq!(cluster.hosts[0].batch_sizes, [1, 1]);
}

#[test]
fn deadline_admission_follows_the_measured_cost_of_a_larger_batch() {
    for (full_batch_ms, expected) in [(120, None), (400, BUSY)] {
        let mut cluster = create_batching_cluster();
        for number in 0..=4 {
            cluster.send_call(0, &create_batched_identity(number), Call::new());
        }
        cluster.advance_time(100);
        cluster.finish_execution(0, Ok(b""));
        cluster.advance_time(full_batch_ms - 40);
        for number in 1..=4 {
            cluster.end_execution(
                0,
                &create_batched_identity(number),
                ExecutionResult::Result("".into()),
            );
        }
        for number in 5..=8 {
            cluster.send_call(0, &create_batched_identity(number), Call::new());
        }
        let token = cluster.send_call(
            0,
            &create_batched_identity(9),
            Call::new().with_lifetime(400),
        );
        cluster.advance_time(OVERFLOW_MS);
        assert_eq!(cluster.get_reply(token), expected);
    }
}

#[test]
fn batch_mates_stop_claiming_while_another_function_has_their_slot() {
    let mut cluster = Cluster::with_slots(1);
    cluster.delivers_executor_messages = false;
    cluster.measure_runtime(PLAIN, 100);
    cluster.send_call(0, &create_plain_identity(1), Call::new());
    // They claim for the predicted end of that run, which then overruns.
    for number in [1, 2] {
        cluster.advance_time(20 + 70 * u64::from(number == 1));
        cluster.send_call(0, &create_batched_identity(number), Call::new());
    }
    cluster.advance_time(200);
    assert_eq!(cluster.hosts[0].get_statistics().short_slots.queued, 2);
}

/// Crashes `count` long requests on node 0, and returns each one's token and the node of its rerun.
fn rerun_long_requests(count: u32, delivers_messages: bool) -> (Cluster, Vec<(u64, usize)>) {
    let mut cluster = Cluster::with_settings(nearfield_executor::ComputeSettings {
        long_slots: 8,
        ..Default::default()
    });
    cluster.delivers_executor_messages = delivers_messages;
    let identities =
        (0..count).map(|number| create_json_identity(LONG, &format!(r#"{{"number": {number}}}"#)));
    let calls =
        Vec::from_iter(identities.map(|identity| (cluster.send_interest(0, &identity), identity)));
    assert_eq!(cluster.hosts[0].executions.len(), count as usize);
    for (_, identity) in &calls {
        cluster.end_execution(0, identity, create_crash());
    }
    cluster.advance_time(500);
    let reruns = Vec::from_iter(calls.iter().map(|(token, identity)| {
        let (node_index, attempt) = find_last_attempt(&cluster, identity);
        assert_eq!(attempt, 2);
        cluster.end_execution(
            node_index,
            identity,
            ExecutionResult::Result("answer".into()),
        );
        (*token, node_index)
    }));
    (cluster, reruns)
}

#[test]
fn last_attempts_of_long_requests_run_on_different_nodes_while_there_are_enough() {
    for (count, delivers_messages, expected) in [
        (1, true, &[0][..]),
        (3, true, &[0, 1, 2]),
        (5, true, &[0, 0, 0, 1, 2]),
        (3, false, &[0, 0, 0]),
    ] {
        let (mut cluster, reruns) = rerun_long_requests(count, delivers_messages);
        let mut node_indexes = Vec::from_iter(reruns.iter().map(|(_, index)| *index));
        node_indexes.sort_unstable();
        assert_eq!(node_indexes, expected);
        cluster.advance_time(100);
        for (token, _) in reruns {
            assert_eq!(
                cluster.get_reply(token),
                Some(Reply::Result(b"answer".into()))
            );
        }
        assert_eq!(cluster.count_executions(), 2 * count as usize);
        cluster.assert_idle();
    }
}

mod known_issues {
    use super::*;

    /// A crash of that node would exhaust both.
    #[test]
    #[should_panic(expected = "two last attempts share a node")]
    fn last_attempts_of_calls_never_share_a_node() {
        let (_, reruns) = rerun_long_requests(NODE_COUNT as u32 + 1, true);
        let node_indexes =
            std::collections::BTreeSet::from_iter(reruns.iter().map(|(_, index)| index));
        assert_eq!(
            node_indexes.len(),
            reruns.len(),
            "two last attempts share a node"
        );
    }
}
