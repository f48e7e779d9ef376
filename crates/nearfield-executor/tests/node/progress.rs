//! A node reports every advance of a job, and nothing else.

use nearfield_wire::InterestFlags;
use nearfield_wire::link::ProgressReport;

use crate::cluster::*;

#[test]
fn short_executions_send_no_progress() {
    let mut cluster = Cluster::new();
    for number in 0..50 {
        cluster.send_interest(0, &create_plain_identity(number));
        cluster.advance_time(20);
        cluster.finish_execution(0, Ok(b""));
    }
    assert_eq!(cluster.hosts[0].replies.len(), 50);
    assert_eq!(cluster.hosts[0].progress, []);
}

#[test]
fn each_advance_is_reported_once_with_its_age_by_the_executor_and_an_attached_node() {
    let mut cluster = Cluster::new();
    let tokens =
        [0, 1].map(|node_index| cluster.send_interest(node_index, &create_plain_identity(1)));
    cluster.advance_time(100);
    cluster.report_progress(0, 0.5);
    cluster.advance_time(2500);
    for (host, token) in cluster.hosts.iter().zip(tokens) {
        assert_eq!(
            host.progress,
            [ProgressReport {
                token,
                age_ms: 150,
                fraction: Some(0.5)
            }]
        );
    }
}

#[test]
fn failover_from_a_silent_executor_reports_no_progress_and_frees_its_job() {
    let mut cluster = Cluster::new();
    cluster.send_interest(0, &create_plain_identity(1));
    cluster.hosts[0].is_paused = true;
    cluster.send_interest(1, &create_plain_identity(1));

    cluster.advance_time(4000);
    assert_eq!(cluster.hosts[1].progress, []);
    assert_eq!(cluster.hosts[1].get_statistics().job_count, 0);
    assert_eq!(cluster.count_executions(), 1);
}

#[test]
fn queued_job_reports_progress_behind_a_stalled_one_whose_retry_gets_the_result() {
    let mut cluster = Cluster::without_handoffs();
    cluster.send_interest(0, &create_plain_identity(1));
    let queued =
        cluster.send_flagged_interest(0, &create_plain_identity(2), InterestFlags::MAY_QUEUE);
    cluster.advance_time(10_000);
    assert_eq!(
        cluster.hosts[0]
            .progress
            .iter()
            .filter(|report| report.token == queued)
            .count(),
        40
    );
    assert_eq!(cluster.get_reply(queued), None);

    let retry = cluster.send_interest(0, &create_plain_identity(1));
    cluster.finish_execution(0, Ok(b"late"));
    assert_eq!(
        cluster.get_reply(retry),
        Some(Reply::Result(b"late".into()))
    );
}

#[test]
fn failover_to_a_queue_reports_no_progress_while_its_first_lookup_is_pending() {
    let mut cluster = Cluster::without_handoffs();
    cluster.send_interest(1, &create_plain_identity(2));
    // Node 1 misses the grant, so only the other replicas can tell it of the execution.
    cluster.hosts[1].is_paused = true;
    cluster.send_interest(0, &create_plain_identity(1));
    cluster.advance_time(100);
    assert_eq!(cluster.count_executions(), 2);
    drop(cluster.network.hold_inputs(1));
    for host in &mut cluster.hosts {
        host.is_paused = !host.is_paused;
    }
    let token =
        cluster.send_flagged_interest(1, &create_plain_identity(1), InterestFlags::MAY_QUEUE);
    cluster.advance_time(900);
    assert_eq!(cluster.get_reply(token), None);
    let mut reports = cluster.hosts[1].progress.iter();
    assert_eq!(reports.find(|report| report.token == token), None);
}
