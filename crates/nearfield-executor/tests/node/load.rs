//! A node reports its expected delay to its zone router, and in its replies.

use nearfield_wire::ErrorCode;
use nearfield_wire::link::CANNOT_SERVE;

use crate::cluster::*;

fn get_reported_delay_ms(cluster: &Cluster, function: &str) -> u32 {
    let report = cluster.hosts[0].load_reports.last().unwrap();
    let mut loads = report.functions.iter();
    let load = loads.find(|load| load.function.to_string() == function);
    load.unwrap().delay_ms
}

/// Runs one request on node 0, whose claim waits `claim_ms` for the other replicas.
fn run_request(cluster: &mut Cluster, number: u32, claim_ms: u64) {
    (1..NODE_COUNT).for_each(|index| cluster.hosts[index].is_paused = true);
    cluster.send_call(0, &create_plain_identity(number), Call::new());
    cluster.advance_time(claim_ms);
    (1..NODE_COUNT).for_each(|index| cluster.hosts[index].is_paused = false);
    cluster.advance_time(1);
    cluster.finish_execution(0, Ok(b""));
}

#[test]
fn steady_load_sends_no_report() {
    let mut cluster = Cluster::new();
    let report_count = cluster.hosts[0].load_reports.len();
    (0..100).for_each(|number| run_request(&mut cluster, number, u64::from(number % 4)));
    assert_eq!(cluster.hosts[0].load_reports.len(), report_count);
    assert_eq!(get_reported_delay_ms(&cluster, PLAIN), 0);
}

#[test]
fn slow_claims_are_reported_until_the_node_has_been_left_alone() {
    let mut cluster = Cluster::new();
    (0..40).for_each(|number| run_request(&mut cluster, number, 40));
    assert!((36..=80).contains(&get_reported_delay_ms(&cluster, PLAIN)));
    assert!((60..=80).contains(&cluster.hosts[0].reply_delay_ms.unwrap()));
    cluster.advance_time(5000);
    assert!(get_reported_delay_ms(&cluster, PLAIN) <= 15);
}

#[test]
fn lasting_backlog_is_reported_for_its_function_only() {
    let mut cluster = Cluster::with_slots(1);
    cluster.delivers_executor_messages = false;
    cluster.measure_runtime(PLAIN, 500);
    for number in 0..3 {
        cluster.send_call(0, &create_plain_identity(number), Call::new());
    }
    cluster.advance_time(300);
    assert!(get_reported_delay_ms(&cluster, PLAIN) >= 1000);
    assert_eq!(get_reported_delay_ms(&cluster, BATCHED), 0);
}

#[test]
fn node_without_workers_replicas_or_a_lease_reports_that_it_cannot_serve() {
    let mut cluster = Cluster::new();
    for (ready_count, expected_delay_ms) in [(0, CANNOT_SERVE), (1, 0)] {
        (cluster.hosts[0].node).set_ready_workers(0, ready_count, false);
        cluster.advance_time(0);
        assert_eq!(get_reported_delay_ms(&cluster, PLAIN), expected_delay_ms);
    }

    (1..NODE_COUNT).for_each(|index| cluster.close_faces_to_node(index));
    (1..NODE_COUNT).for_each(|index| cluster.hosts[index].is_paused = true);
    cluster.advance_time(300);
    assert_eq!(get_reported_delay_ms(&cluster, PLAIN), CANNOT_SERVE);

    let mut cluster = Cluster::new();
    cluster.renews_leases = false;
    cluster.advance_time(9000);
    assert_eq!(get_reported_delay_ms(&cluster, PLAIN), CANNOT_SERVE);
}

#[test]
fn queued_job_defers_its_lookup_to_the_sweep_unless_its_deadline_is_near() {
    for (lifetime_ms, is_deferred) in [(2000, true), (400, false)] {
        let mut cluster = Cluster::without_handoffs();
        cluster.send_call(0, &create_plain_identity(1), Call::new());
        cluster.advance_time(100);
        let message_count = cluster.claim_message_count;
        let call = Call::new().with_lifetime(lifetime_ms);
        cluster.send_call(0, &create_plain_identity(2), call);
        assert_eq!(cluster.claim_message_count == message_count, is_deferred);
        cluster.advance_time(200);
        assert!(cluster.claim_message_count > message_count);
    }
}

#[test]
fn deferred_lookup_that_fails_just_before_a_sweep_is_not_repeated() {
    let mut cluster = Cluster::without_handoffs();
    cluster.send_call(0, &create_plain_identity(1), Call::new());
    cluster.advance_time(100);
    (1..NODE_COUNT).for_each(|index| cluster.hosts[index].is_paused = true);
    let token = cluster.send_call(0, &create_plain_identity(2), Call::new());
    // After each pause, the lookup's timer and the sweep are due together.
    for _ in 0..24 {
        cluster.hosts[0].is_paused = true;
        cluster.advance_time(300);
        cluster.hosts[0].is_paused = false;
        cluster.advance_time(1);
    }
    let expected = Reply::Failure(ErrorCode::Unavailable);
    assert_eq!(cluster.get_reply(token), Some(expected));
}

#[test]
fn queued_job_waits_longer_for_a_handoff_while_claims_are_slow() {
    let mut cluster = Cluster::new();
    for number in 10..40 {
        (1..NODE_COUNT).for_each(|index| cluster.hosts[index].is_paused = true);
        cluster.send_call(0, &create_plain_identity(number), Call::new());
        cluster.advance_time(40);
        (1..NODE_COUNT).for_each(|index| cluster.hosts[index].is_paused = false);
        cluster.advance_time(1);
        cluster.finish_execution(0, Ok(b""));
    }
    let count_moved = |cluster: &Cluster| cluster.hosts[0].get_statistics().counters.handoffs;
    cluster.send_call(0, &create_plain_identity(1), Call::new());
    // The run is then overdue, so the next job does not claim ahead of its end.
    cluster.advance_time(100);
    cluster.send_call(0, &create_plain_identity(2), Call::new());
    cluster.advance_time(25);
    assert_eq!(count_moved(&cluster), 0);
    cluster.advance_time(250);
    assert_eq!(count_moved(&cluster), 1);
}
