//! Queued jobs move to nodes with idle workers.

use nearfield_wire::ErrorCode;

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
    let ending = Ending::NotStarted("too many open files".into());
    cluster.end_execution(receiver, &create_plain_identity(2), ending);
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
    cluster.measure_runtime(PLAIN, 2000);
    let call = Call::new().with_lifetime(3000);
    let tokens = [1, 2].map(|number| cluster.send_call(1, &create_plain_identity(number), call));
    assert_eq!(tokens.map(|token| cluster.get_reply(token)), [None, BUSY]);
}
