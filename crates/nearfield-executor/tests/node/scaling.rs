//! Nodes ask for workers when requests wait, and agree on which of them starts one.

use std::time::Duration;

use nearfield_executor::PoolState;
use nearfield_wire::link::STARTS_ON_DEMAND;

use crate::cluster::*;

/// Sets the workers of [`PLAIN`] on one node. A start takes 5 s.
fn set_workers(cluster: &mut Cluster, node_index: usize, counts: [u32; 3]) {
    let [ready_count, starting_count, startable_count] = counts;
    let node = &mut cluster.hosts[node_index].node;
    node.set_ready_workers(0, ready_count, false);
    let state = PoolState {
        starting_count,
        startable_count,
        startup_duration: Duration::from_secs(5),
        is_memory_short: false,
    };
    node.get_executor_mut().unwrap().set_pool_state(0, state);
}

/// Returns a cluster whose nodes have no worker, and can each start `startable_count`.
fn create_cold_cluster(startable_count: u32) -> Cluster {
    let mut cluster = Cluster::with_slots(startable_count);
    for node_index in 0..NODE_COUNT {
        set_workers(&mut cluster, node_index, [0, 0, startable_count]);
    }
    cluster
}

/// Sends `count` requests to the nodes in turn, and returns their tokens.
fn send_burst(cluster: &mut Cluster, count: u32) -> Vec<u64> {
    Vec::from_iter((0..count).map(|number| {
        let identity = create_plain_identity(number);
        cluster.send_call(number as usize % NODE_COUNT, &identity, Call::new())
    }))
}

/// Lists the nodes that have asked for workers since the last call, each with its latest count.
fn take_worker_requests(cluster: &mut Cluster) -> Vec<(usize, u32)> {
    let hosts = cluster.hosts.iter_mut();
    Vec::from_iter(hosts.filter_map(|host| Some((host.index, host.requested_workers.take()?))))
}

#[test]
fn burst_waits_with_progress_and_without_claims_for_one_worker_on_one_node() {
    let mut cluster = create_cold_cluster(1);
    // That is more than the three queues hold for ready workers.
    let tokens = send_burst(&mut cluster, 45);
    cluster.advance_time(100);
    let [(node_index, 1)] = take_worker_requests(&mut cluster)[..] else {
        panic!("not exactly one worker was requested");
    };
    set_workers(&mut cluster, node_index, [0, 1, 0]);
    cluster.advance_time(4000);
    for host in &mut cluster.hosts {
        host.progress.clear();
        let engine = host.node.get_executor().unwrap().get_engine();
        assert!(!engine.holds_claims());
    }
    cluster.advance_time(1000);
    for token in &tokens {
        let mut reports = cluster.hosts.iter().flat_map(|host| &host.progress);
        assert!(reports.any(|report| report.token == *token));
    }

    set_workers(&mut cluster, node_index, [1, 0, 0]);
    cluster.advance_time(10);
    for run_index in 0..tokens.len() {
        let execution = cluster.hosts[node_index].executions[run_index].clone();
        assert_eq!(execution.attempt, 1);
        let result = ExecutionResult::Result("answer".into());
        cluster.end_execution(node_index, &execution.identity, result);
    }
    for token in tokens {
        let expected = Reply::Result(b"answer".into());
        assert_eq!(cluster.get_reply(token), Some(expected));
    }
    assert_eq!(take_worker_requests(&mut cluster), []);
    cluster.assert_idle();
}

#[test]
fn another_node_starts_the_worker_if_the_first_fails_or_is_silent() {
    let mut cluster = create_cold_cluster(1);
    send_burst(&mut cluster, 3);
    cluster.advance_time(100);
    let first_index = take_worker_requests(&mut cluster)[0].0;
    set_workers(&mut cluster, first_index, [0, 0, 0]);
    cluster.advance_time(300);
    let [(second_index, 1)] = take_worker_requests(&mut cluster)[..] else {
        panic!("not exactly one worker was requested");
    };
    assert_ne!(second_index, first_index);

    set_workers(&mut cluster, second_index, [0, 1, 0]);
    cluster.hosts[second_index].is_paused = true;
    cluster.advance_time(800);
    let third_index = 3 - first_index - second_index;
    assert_eq!(take_worker_requests(&mut cluster), [(third_index, 1)]);
}

#[test]
fn node_that_hears_no_peer_starts_its_own_worker() {
    let mut cluster = create_cold_cluster(1);
    cluster.delivers_executor_messages = false;
    cluster.send_call(1, &create_plain_identity(0), Call::new());
    cluster.advance_time(400);
    assert_eq!(take_worker_requests(&mut cluster), [(1, 1)]);
}

#[test]
fn request_whose_deadline_is_shorter_than_any_backlog_starts_a_worker() {
    let mut cluster = create_cold_cluster(1);
    cluster.send_call(0, &create_plain_identity(0), Call::new().with_lifetime(10));
    cluster.advance_time(300);
    assert_eq!(take_worker_requests(&mut cluster).len(), 1);
}

#[test]
fn saved_result_starts_no_worker() {
    let mut cluster = create_cold_cluster(1);
    set_workers(&mut cluster, 0, [1, 0, 0]);
    cluster.measure_runtime(PLAIN, 20);
    set_workers(&mut cluster, 0, [0, 0, 1]);
    let identity = create_json_identity(PLAIN, "{}");
    for node_index in 0..NODE_COUNT {
        let token = cluster.send_call(node_index, &identity, Call::new());
        cluster.advance_time(1000);
        assert_eq!(cluster.get_reply(token), Some(Reply::Result(Vec::new())));
    }
    assert_eq!(take_worker_requests(&mut cluster), []);
    let report = cluster.hosts[0].load_reports.last().unwrap();
    let mut loads = report.functions.iter();
    let load = loads.find(|load| load.function.to_string() == PLAIN);
    assert_eq!(load.unwrap().delay_ms, STARTS_ON_DEMAND);
}

#[test]
fn queue_behind_a_hung_run_gets_another_worker() {
    let mut cluster = create_cold_cluster(2);
    set_workers(&mut cluster, 0, [1, 0, 1]);
    cluster.measure_runtime(PLAIN, 20);
    cluster.send_call(0, &create_plain_identity(0), Call::new());
    cluster.advance_time(100);
    cluster.send_call(0, &create_plain_identity(1), Call::new());
    cluster.advance_time(900);
    assert_eq!(take_worker_requests(&mut cluster), []);
    cluster.advance_time(500);
    assert_eq!(take_worker_requests(&mut cluster), [(0, 2)]);
}

#[test]
fn backlog_of_a_start_does_not_count_against_the_queue_until_it_has_had_time_to_drain() {
    let mut cluster = create_cold_cluster(1);
    send_burst(&mut cluster, 45);
    cluster.advance_time(100);
    (0..NODE_COUNT).for_each(|node_index| set_workers(&mut cluster, node_index, [1, 0, 0]));
    for (number, delay_ms, expected) in [(100, 1000, None), (101, 20_000, BUSY)] {
        cluster.advance_time(delay_ms);
        let token = cluster.send_call(0, &create_plain_identity(number), Call::new());
        cluster.advance_time(OVERFLOW_MS + 1);
        assert_eq!(cluster.get_reply(token), expected);
    }
}

#[test]
fn backlog_of_a_start_is_no_reason_to_predict_that_a_request_will_be_late() {
    let mut cluster = create_cold_cluster(1);
    set_workers(&mut cluster, 0, [1, 0, 0]);
    cluster.measure_runtime(PLAIN, 80);
    send_burst(&mut cluster, 15);
    cluster.advance_time(100);
    (0..NODE_COUNT).for_each(|node_index| set_workers(&mut cluster, node_index, [1, 0, 0]));
    for (number, delay_ms, expected) in [(100, 300, None), (101, 21_000, BUSY)] {
        cluster.advance_time(delay_ms);
        let call = Call::new().with_lifetime(300);
        let token = cluster.send_call(0, &create_plain_identity(number), call);
        cluster.advance_time(OVERFLOW_MS + 1);
        assert_eq!(cluster.get_reply(token), expected);
    }
}

#[test]
fn full_queue_is_refused_once_no_node_can_start_a_worker() {
    let mut cluster = create_cold_cluster(1);
    (0..NODE_COUNT).for_each(|node_index| set_workers(&mut cluster, node_index, [1, 0, 0]));
    send_burst(&mut cluster, 45);
    cluster.advance_time(100);
    let token = cluster.send_call(0, &create_plain_identity(100), Call::new());
    cluster.advance_time(OVERFLOW_MS + 1);
    assert_eq!(cluster.get_reply(token), BUSY);
}

mod known_issues {
    use super::*;

    /// Admission is suspended for four times a worker's startup: see `journal/workers-follow-demand.md`.
    #[test]
    #[should_panic(expected = "the request was queued")]
    fn overload_is_refused_at_once_after_the_last_worker_has_started() {
        let mut cluster = create_cold_cluster(1);
        set_workers(&mut cluster, 0, [1, 0, 0]);
        cluster.measure_runtime(PLAIN, 80);
        // Three workers need 8 s for these.
        send_burst(&mut cluster, 300);
        cluster.advance_time(100);
        (0..NODE_COUNT).for_each(|node_index| set_workers(&mut cluster, node_index, [1, 0, 0]));
        cluster.advance_time(300);
        let call = Call::new().with_lifetime(1000);
        let token = cluster.send_call(0, &create_plain_identity(1000), call);
        cluster.advance_time(OVERFLOW_MS + 1);
        assert_eq!(cluster.get_reply(token), BUSY, "the request was queued");
    }
}
