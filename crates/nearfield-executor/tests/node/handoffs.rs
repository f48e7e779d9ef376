//! Queued jobs move to nodes with idle workers.

use nearfield_wire::link::RequestState;
use nearfield_wire::{ErrorCode, Method};

use crate::cluster::*;

/// Returns the token of a request that node 0 has queued and then handed to the returned node.
fn hand_off_request(cluster: &mut Cluster) -> (u64, usize) {
    cluster.send_call(0, &create_plain_identity(1), Call::new());
    let token = cluster.send_call(0, &create_plain_identity(2), Call::new());
    cluster.advance_time(25);
    assert_eq!(cluster.count_executions(), 2);
    (token, 1 + cluster.hosts[2].executions.len())
}

#[test]
fn requests_behind_a_slow_run_finish_on_other_nodes_as_their_workers_become_idle() {
    let mut cluster = Cluster::with_slots(1);
    let tokens = [1, 2, 3, 4, 5]
        .map(|number| cluster.send_call(0, &create_plain_identity(number), Call::new()));
    cluster.advance_time(25);
    for _ in 0..2 {
        cluster.finish_execution(1, Ok(b"moved"));
        cluster.finish_execution(2, Ok(b"moved"));
    }
    for token in &tokens[1..] {
        assert_eq!(
            cluster.get_reply(*token),
            Some(Reply::Result(b"moved".into()))
        );
        assert_ne!(cluster.hosts[0].executors[token], get_name(0));
    }
    cluster.finish_execution(0, Ok(b""));
    assert_eq!(cluster.count_executions(), 5);
    cluster.assert_idle();
}

#[test]
fn first_node_relays_the_progress_and_the_error() {
    let mut cluster = Cluster::new();
    let (token, receiver) = hand_off_request(&mut cluster);
    for _ in 0..20 {
        cluster.report_progress(receiver, 0.5);
        cluster.advance_time(250);
    }
    let report = cluster.hosts[0].progress.last().unwrap();
    assert_eq!((report.token, report.fraction), (token, Some(0.5)));
    cluster.finish_execution(receiver, Err("unreadable"));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Failure(ErrorCode::FunctionError))
    );
}

/// The receiver defers the rerun again.
#[test]
fn moved_rerun_is_reported_as_running_only_once_it_has_started() {
    let mut cluster = Cluster::with_settings(nearfield_executor::ComputeSettings {
        long_slots: 2,
        ..Default::default()
    });
    let identities = ["{}", r#"{"number": 1}"#].map(|json| create_json_identity(LONG, json));
    for identity in &identities {
        cluster.send_interest(0, identity);
    }
    for identity in &identities {
        cluster.end_execution(0, identity, ExecutionResult::Crashed("signal 9".into()));
    }
    for (millis, execution_count, state) in [
        (100, 2, RequestState::Queued),
        (400, 4, RequestState::Running),
    ] {
        cluster.advance_time(millis);
        assert_eq!(cluster.count_executions(), execution_count);
        for index in 0..NODE_COUNT {
            let lookup = Call {
                method: Method::Lookup,
                ..Call::new()
            };
            let token = cluster.send_call(index, &identities[1], lookup);
            assert_eq!(cluster.get_reply(token), Some(Reply::Status(state, None)));
        }
    }
    assert_eq!(cluster.hosts[0].executions.len(), 3, "no rerun has moved");
}

#[test]
fn large_result_of_a_moved_request_is_read_from_storage() {
    let mut cluster = Cluster::new();
    let (token, receiver) = hand_off_request(&mut cluster);
    cluster.finish_execution(receiver, Ok(&[7; 100_000]));
    let reference = nearfield_wire::BlobReference::from_content(&[7; 100_000]);
    assert_eq!(cluster.get_reply(token), Some(Reply::Reference(reference)));
}

#[test]
fn request_that_the_other_node_cannot_start_returns_to_its_queue() {
    let mut cluster = Cluster::new();
    let (token, receiver) = hand_off_request(&mut cluster);
    cluster.delivers_executor_messages = false;
    let execution_result = ExecutionResult::NotStarted("too many open files".into());
    cluster.end_execution(receiver, &create_plain_identity(2), execution_result);
    cluster.finish_execution(0, Ok(b"first"));
    assert_eq!(cluster.hosts[0].executions[1].attempt, 1);
    cluster.finish_execution(0, Ok(b"second"));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"second".into()))
    );
}

#[test]
fn silence_of_the_other_node_never_starts_a_second_run() {
    let mut cluster = Cluster::new();
    let (token, receiver) = hand_off_request(&mut cluster);
    cluster.hosts[receiver].is_paused = true;
    cluster.finish_execution(0, Ok(b"first"));
    cluster.advance_time(2000);
    cluster.hosts[receiver].is_paused = false;
    cluster.finish_execution(receiver, Ok(b"second"));
    cluster.advance_time(500);
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"second".into()))
    );
    assert_eq!(cluster.count_executions(), 2);
}

#[test]
fn one_node_s_measurement_of_a_slow_function_lets_every_node_refuse_late_work() {
    let mut cluster = Cluster::new();
    // The worker's first call does not count.
    for number in [10, 11] {
        cluster.send_call(0, &create_plain_identity(number), Call::new());
        cluster.advance_time(2000);
        cluster.finish_execution(0, Ok(b""));
    }
    cluster.delivers_executor_messages = false;
    let call = Call::new().with_lifetime(3000);
    let tokens = [1, 2].map(|number| cluster.send_call(1, &create_plain_identity(number), call));
    cluster.advance_time(OVERFLOW_MS);
    assert_eq!(tokens.map(|token| cluster.get_reply(token)), [None, BUSY]);
}

#[test]
fn request_that_would_wait_long_moves_at_once_and_one_that_would_not_stays() {
    for (elapsed_ms, expected_count) in [(0, 1), (95, 0)] {
        let mut cluster = Cluster::new();
        cluster.measure_runtime(PLAIN, 100);
        cluster.send_call(0, &create_plain_identity(1), Call::new());
        cluster.advance_time(elapsed_ms);
        cluster.send_call(0, &create_plain_identity(2), Call::new());
        let counters = cluster.hosts[0].get_statistics().counters;
        assert_eq!(counters.handoffs, expected_count);
    }
}

#[test]
fn request_is_refused_only_once_no_node_has_an_idle_worker() {
    let mut cluster = Cluster::new();
    cluster.measure_runtime(PLAIN, 100);
    // Each could finish in time only by starting at once.
    let call = Call::new().with_lifetime(150);
    let tokens =
        [1, 2, 3, 4].map(|number| cluster.send_call(0, &create_plain_identity(number), call));
    cluster.advance_time(OVERFLOW_MS);
    assert_eq!(cluster.count_executions(), 1 + NODE_COUNT);
    assert_eq!(
        tokens.map(|token| cluster.get_reply(token)),
        [None, None, None, BUSY]
    );

    let token = cluster.send_call(0, &create_plain_identity(5), call);
    assert_eq!(
        cluster.get_reply(token),
        BUSY,
        "the cluster is known to be full"
    );
}

#[test]
fn request_that_needs_an_upload_is_not_refused_beside_an_idle_node() {
    let mut cluster = Cluster::new();
    cluster.measure_runtime(WITH_BLOBS, 100);
    cluster.send_call(
        0,
        &create_json_identity(WITH_BLOBS, r#"{"first": 1}"#),
        Call::new(),
    );
    let digest = nearfield_wire::compute_sha256(b"image");
    cluster.hosts[0].blobs.insert(digest, Some(b"image".into()));
    let hex_digest = String::from_iter(digest.map(|byte| format!("{byte:02x}")));
    let identity = create_json_identity(WITH_BLOBS, &format!(r#"{{"images": "{hex_digest}"}}"#));
    let token = cluster.send_call(0, &identity, Call::new().with_lifetime(150));
    cluster.advance_time(OVERFLOW_MS);
    assert_eq!(
        (cluster.get_reply(token), cluster.count_executions()),
        (None, 3)
    );
}

#[test]
fn saturated_nodes_exchange_almost_no_messages() {
    let mut cluster = Cluster::new();
    for number in 0..6 {
        let node_index = number as usize % NODE_COUNT;
        cluster.send_call(node_index, &create_plain_identity(number), Call::new());
    }
    cluster.advance_time(20);
    cluster.executor_message_count = 0;
    cluster.advance_time(1500);
    assert_eq!(cluster.executor_message_count, 0);
}

#[test]
fn node_that_becomes_able_to_run_a_function_takes_an_old_backlog() {
    let mut cluster = Cluster::new();
    cluster.delivers_executor_messages = false;
    for number in [1, 2] {
        cluster.send_call(0, &create_plain_identity(number), Call::new());
    }
    cluster.advance_time(100);
    cluster.delivers_executor_messages = true;
    cluster.advance_time(2000);
    assert_eq!(cluster.count_executions(), 2);
}

#[test]
fn workers_of_other_nodes_lengthen_the_queue_that_they_serve() {
    let mut cluster = Cluster::with_limits(2, 100);
    let numbers = 0..10;
    let tokens =
        numbers.map(|number| cluster.send_call(0, &create_plain_identity(number), Call::new()));
    let tokens = Vec::from_iter(tokens);
    cluster.advance_time(2 * OVERFLOW_MS);
    // Three workers, each with two queue positions.
    let refused = tokens
        .iter()
        .filter(|token| cluster.get_reply(**token) == BUSY);
    assert_eq!((cluster.count_executions(), refused.count()), (3, 1));
}

#[test]
fn handoff_of_a_stalled_request_reports_no_progress() {
    let mut cluster = Cluster::with_slots(1);
    let stalled_identity = create_plain_identity(1);
    cluster.send_interest(1, &stalled_identity);
    cluster.send_interest(0, &create_plain_identity(2));
    cluster.advance_time(2000);
    // Node 0's lookup waits for the silent executor, and node 2 is idle.
    cluster.hosts[1].is_paused = true;
    let token = cluster.send_call(0, &stalled_identity, Call::new());
    cluster.advance_time(1000);
    assert_eq!(cluster.hosts[0].get_statistics().counters.handoffs, 1);
    assert!(
        cluster.hosts[0]
            .progress
            .iter()
            .all(|report| report.token != token)
    );
}

#[test]
fn job_that_returns_from_a_handoff_during_its_lookup_reports_progress() {
    let mut cluster = Cluster::new();
    cluster.send_call(0, &create_plain_identity(1), Call::new());
    // The lookup gets no answer before the hand-off.
    cluster.delivers_replica_messages = false;
    (cluster.hosts.iter_mut()).for_each(|host| host.is_paused = host.index != 0);
    let token = cluster.send_call(0, &create_plain_identity(2), Call::new());
    cluster.advance_time(25);
    // The other nodes offer their workers, withdraw the function, and so refuse the job.
    (cluster.hosts.iter_mut()).for_each(|host| host.is_paused = host.index == 0);
    cluster.advance_time(0);
    for host in &mut cluster.hosts[1..] {
        host.node.set_offered(0, false, &mut host.out);
    }
    (
        cluster.hosts[0].is_paused,
        cluster.delivers_replica_messages,
    ) = (false, true);
    cluster.advance_time(50);
    let statistics = cluster.hosts[0].get_statistics();
    assert!(statistics.counters.handoffs > 0);
    assert_eq!(statistics.short_slots.queued, 1);

    cluster.advance_time(5000);
    assert_eq!(cluster.get_reply(token), None);
    let reports = &cluster.hosts[0].progress;
    assert!(reports.iter().any(|report| report.token == token));
}

/// A node hands its second rerun to a peer, where it may wait for that peer's own rerun.
#[test]
fn lookup_reports_a_handed_off_rerun_as_running_only_once_it_has_started() {
    let mut cluster = Cluster::with_slots(1);
    let identities = Vec::from_iter(
        (0..NODE_COUNT * 4)
            .map(|number| create_json_identity(LONG, &format!(r#"{{"number": {number}}}"#))),
    );
    let create_call = |method| Call {
        method,
        ..Call::new()
    };
    for (number, identity) in identities.iter().enumerate() {
        cluster.send_call(number % NODE_COUNT, identity, create_call(Method::Submit));
    }
    cluster.advance_time(1000);
    assert_eq!(cluster.count_executions(), identities.len());
    let disks = std::array::from_fn(|index| cluster.get_disk(index).clone());
    cluster.restart_with_disks(disks);
    cluster.advance_time(12_000);
    assert_eq!(cluster.count_executions(), NODE_COUNT);

    for identity in &identities {
        let mut executions = cluster.hosts.iter().flat_map(|host| &host.executions);
        let expected = match executions.any(|execution| execution.identity == *identity) {
            true => RequestState::Running,
            false => RequestState::Queued,
        };
        for node_index in 0..NODE_COUNT {
            let token = cluster.send_call(node_index, identity, create_call(Method::Lookup));
            assert_eq!(
                cluster.get_reply(token),
                Some(Reply::Status(expected, None))
            );
        }
    }
}
