//! A node that has a job of a request answers as the replicas would, although it lags behind them.

use nearfield_wire::link::RequestState;
use nearfield_wire::{Identity, InterestFlags, Method};

use crate::cluster::*;

fn send_request(cluster: &mut Cluster, identity: &Identity, method: Method) -> u64 {
    let call = Call {
        method,
        ..Call::new()
    };
    cluster.send_call(0, identity, call)
}

/// Occupies every node's slot, and queues the returned request on node 0.
fn queue_request(cluster: &mut Cluster, call: Call<'_>) -> Identity {
    for index in 0..NODE_COUNT {
        cluster.send_call(index, &create_plain_identity(index as u32), Call::new());
    }
    cluster.advance_time(10);
    let identity = create_plain_identity(9);
    cluster.send_call(0, &identity, call);
    cluster.advance_time(600);
    identity
}

/// Pauses node 0, and discards the messages that it is sent while node 1 starts `identity`.
fn start_unobserved_run(cluster: &mut Cluster, identity: &Identity) {
    cluster.hosts[0].is_paused = true;
    cluster.finish_execution(1, Ok(b""));
    cluster.send_call(1, identity, Call::new());
    cluster.advance_time(60);
    assert_eq!(
        cluster.hosts[1].executions.last().unwrap().identity,
        *identity
    );
    drop(cluster.network.hold_inputs(0));
}

/// Pauses node 0, and discards the messages that it is sent while node 1 saves its result.
fn save_unobserved_result(cluster: &mut Cluster) {
    cluster.hosts[0].is_paused = true;
    cluster.finish_execution(1, Ok(b"saved"));
    cluster.advance_time(500);
    let mut replies = cluster.hosts[1].replies.values();
    assert!(replies.any(|reply| *reply == Reply::Result(b"saved".into())));
    drop(cluster.network.hold_inputs(0));
}

#[track_caller]
fn assert_result_after_resume(cluster: &mut Cluster, token: u64) {
    cluster.hosts[0].is_paused = false;
    cluster.advance_time(1500);
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"saved".into()))
    );
}

fn check_queued_job(method: Method) {
    let mut cluster = Cluster::with_slots(1);
    let identity = queue_request(&mut cluster, Call::new());
    start_unobserved_run(&mut cluster, &identity);
    save_unobserved_result(&mut cluster);
    let token = send_request(&mut cluster, &identity, method);
    assert_result_after_resume(&mut cluster, token);
}

fn check_attached_job(method: Method) {
    let mut cluster = Cluster::with_slots(1);
    let identity = create_plain_identity(1);
    for index in [1, 0] {
        cluster.send_call(index, &identity, Call::new());
    }
    cluster.report_progress(1, 0.5);
    cluster.advance_time(10);
    let token = send_request(&mut cluster, &identity, Method::Lookup);
    let expected = Reply::Status(RequestState::Running, Some(0.5));
    assert_eq!(cluster.get_reply(token), Some(expected));
    save_unobserved_result(&mut cluster);
    let token = send_request(&mut cluster, &identity, method);
    assert_result_after_resume(&mut cluster, token);
}

#[test]
fn lookup_of_a_queued_job_gets_the_saved_result() {
    check_queued_job(Method::Lookup);
}

#[test]
fn submit_of_a_queued_job_gets_the_saved_result() {
    check_queued_job(Method::Submit);
}

#[test]
fn lookup_of_an_attached_job_gets_the_saved_result() {
    check_attached_job(Method::Lookup);
}

#[test]
fn submit_of_an_attached_job_gets_the_saved_result() {
    check_attached_job(Method::Submit);
}

#[test]
fn lookup_that_arrives_with_a_call_gets_the_saved_result() {
    let mut cluster = Cluster::with_slots(1);
    let identity = create_plain_identity(1);
    cluster.send_call(1, &identity, Call::new());
    save_unobserved_result(&mut cluster);
    send_request(&mut cluster, &identity, Method::Call);
    let token = send_request(&mut cluster, &identity, Method::Lookup);
    assert_result_after_resume(&mut cluster, token);
}

#[test]
fn shed_call_that_is_read_late_gets_the_saved_result() {
    let mut cluster = Cluster::with_slots(1);
    let identity = create_plain_identity(1);
    cluster.send_call(1, &identity, Call::new());
    save_unobserved_result(&mut cluster);
    cluster.hosts[0].out.read_delay = std::time::Duration::from_millis(50);
    let token = cluster.send_flagged_interest(0, &identity, InterestFlags::NO_NEW_WORK);
    assert_result_after_resume(&mut cluster, token);
}

#[test]
fn call_that_joins_a_late_job_gets_the_saved_result() {
    let mut cluster = Cluster::with_slots(1);
    cluster.measure_runtime(PLAIN, 100);
    let identity = queue_request(&mut cluster, Call::new().with_lifetime(3000));
    start_unobserved_run(&mut cluster, &identity);
    save_unobserved_result(&mut cluster);
    // The job can then no longer finish by the deadline of either call.
    cluster.advance_time(1750);
    drop(cluster.network.hold_inputs(0));
    assert_eq!(cluster.hosts[0].get_statistics().short_slots.queued, 1);
    let token = cluster.send_call(0, &identity, Call::new().with_lifetime(50));
    assert_result_after_resume(&mut cluster, token);
}

#[test]
fn queued_job_reports_no_advance_after_another_node_has_started_it() {
    let mut cluster = Cluster::without_handoffs();
    let identity = queue_request(&mut cluster, Call::new());
    start_unobserved_run(&mut cluster, &identity);
    (cluster.hosts[0].is_paused, cluster.hosts[1].is_paused) = (false, true);
    cluster.hosts[0].progress.clear();
    for elapsed_ms in 1..=3000 {
        cluster.advance_time(1);
        for report in cluster.hosts[0].progress.drain(..) {
            assert!(report.age_ms >= elapsed_ms, "{report:?} at {elapsed_ms} ms");
        }
    }
}

#[test]
fn shed_calls_share_lookups_and_need_only_one_other_replica() {
    let mut cluster = Cluster::with_slots(1);
    cluster.hosts[1].is_paused = true;
    (cluster.claim_message_count, cluster.executor_message_count) = (0, 0);
    let tokens = Vec::from_iter((0..100).map(|number| {
        cluster.send_flagged_interest(
            0,
            &create_plain_identity(number),
            InterestFlags::NO_NEW_WORK,
        )
    }));
    cluster.advance_time(50);
    assert!(tokens.iter().all(|token| cluster.get_reply(*token) == BUSY));
    assert_eq!(
        (cluster.claim_message_count, cluster.executor_message_count),
        (0, 6)
    );
    cluster.assert_idle();
}

#[test]
fn shed_call_whose_batch_is_lost_gets_its_own_lookup() {
    let mut cluster = Cluster::without_handoffs();
    let identity = create_plain_identity(1);
    cluster.send_call(1, &identity, Call::new());
    save_unobserved_result(&mut cluster);
    let token = cluster.send_flagged_interest(0, &identity, InterestFlags::NO_NEW_WORK);
    assert_result_after_resume(&mut cluster, token);
}

#[test]
fn job_in_a_long_queue_reports_no_advance_after_another_node_has_started_it() {
    // Each sweep looks up a different share of the queue, so some jobs do notice in time.
    assert!(
        !(10..14).any(reports_late_advance),
        "the job has advanced after the run stalled"
    );
}

fn reports_late_advance(number: u32) -> bool {
    let mut cluster = Cluster::with_limits(5000, 10_000);
    cluster.delivers_executor_messages = false;
    queue_request(&mut cluster, Call::new());
    let identity = create_plain_identity(number);
    let token = cluster.send_call(0, &identity, Call::new());
    for number in 10..4000 {
        cluster.send_call(0, &create_plain_identity(number), Call::new());
    }
    cluster.advance_time(2000);
    start_unobserved_run(&mut cluster, &identity);
    (cluster.hosts[0].is_paused, cluster.hosts[1].is_paused) = (false, true);
    cluster.advance_time(2000);
    cluster.hosts[0].progress.clear();
    cluster.advance_time(250);
    let mut reports = cluster.hosts[0].progress.iter();
    reports.any(|report| report.token == token && report.age_ms < 2000)
}
