//! The kill timer, an expiring lease and a drain.

use nearfield_executor::ExecutionResult;
use nearfield_wire::{ErrorCode, InterestFlags, Method};

use crate::cluster::*;

fn set_peers_paused(cluster: &mut Cluster, is_paused: bool) {
    (cluster.hosts[1..].iter_mut()).for_each(|host| host.is_paused = is_paused);
}

#[test]
fn kill_timer_follows_the_lease_from_the_first_claim_message_to_the_save() {
    let mut cluster = Cluster::new();
    set_peers_paused(&mut cluster, true);
    cluster.send_interest(0, &create_plain_identity(1));
    let first_expiry = cluster.hosts[0].kill_timer;
    assert!(first_expiry.is_some() && cluster.count_executions() == 0);

    set_peers_paused(&mut cluster, false);
    cluster.advance_time(2500);
    set_peers_paused(&mut cluster, true);
    cluster.finish_execution(0, Ok(b""));
    let host = &cluster.hosts[0];
    assert!(host.kill_timer > first_expiry && host.replies.is_empty());
    assert_eq!(host.kill_timer, host.node.get_agent().get_lease_expiry());

    set_peers_paused(&mut cluster, false);
    cluster.advance_time(0);
    cluster.assert_idle();
}

#[test]
fn kill_timer_stays_armed_at_the_end_of_the_lease_until_the_killed_run_has_ended() {
    let mut cluster = Cluster::without_handoffs();
    cluster.renews_leases = false;
    cluster.send_interest(0, &create_plain_identity(1));
    let expiry = cluster.hosts[0].kill_timer.unwrap();
    cluster.advance_time((expiry - cluster.now).as_millis() as u64 - 400);
    let host = &mut cluster.hosts[0];
    assert_eq!(
        (host.killed_functions.len(), host.kill_timer),
        (1, Some(expiry))
    );

    let (id, crash) = (
        host.executions[0].id,
        ExecutionResult::Crashed("killed".into()),
    );
    let executor = host.node.get_executor_mut().unwrap();
    executor.handle_execution_ended(cluster.now, id, crash, &mut host.out);
    cluster.advance_time(0);
    assert_eq!(cluster.hosts[0].kill_timer, None);
}

#[test]
fn node_without_a_lease_kills_the_worker_of_an_unsaved_result_and_saves_it_only_after_a_renewal() {
    let mut cluster = Cluster::without_handoffs();
    cluster.renews_leases = false;
    cluster.send_interest(0, &create_plain_identity(1));
    let expiry = cluster.hosts[0].kill_timer.unwrap();
    cluster.advance_time((expiry - cluster.now).as_millis() as u64 - 400);
    // The reply was in the pipe when the worker was killed.
    cluster.finish_execution(0, Ok(b"answer"));
    cluster.advance_time(20_000);
    let host = &cluster.hosts[0];
    assert_eq!((host.killed_functions.len(), host.kill_timer), (1, None));
    assert!(
        host.node
            .get_executor()
            .unwrap()
            .get_engine()
            .holds_claims()
    );

    cluster.renews_leases = true;
    cluster.advance_time(1000);
    let token = cluster.send_interest(1, &create_plain_identity(1));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"answer".into()))
    );
    assert_eq!(cluster.count_executions(), 1);
}

#[test]
fn node_with_half_its_lease_left_claims_nothing_and_returns_its_queue() {
    let mut cluster = Cluster::without_handoffs();
    cluster.renews_leases = false;
    cluster.send_interest(0, &create_plain_identity(1));
    let queued =
        cluster.send_flagged_interest(0, &create_plain_identity(2), InterestFlags::MAY_QUEUE);

    cluster.advance_time(5500);
    for token in [queued, cluster.send_interest(1, &create_plain_identity(3))] {
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Failure(ErrorCode::Unavailable))
        );
    }
    assert_eq!(cluster.count_executions(), 1);
}

/// Its replicas still form a quorum in its own map, while the others may have saved any result.
#[test]
fn node_without_a_lease_serves_its_results_and_denies_none() {
    let mut cluster = Cluster::new();
    cluster.send_interest(0, &create_plain_identity(1));
    cluster.finish_execution(0, Ok(b"answer"));
    for (renews_leases, code) in [(false, ErrorCode::Unavailable), (true, ErrorCode::NotFound)] {
        cluster.renews_leases = renews_leases;
        cluster.advance_time(20_000);
        let tokens = [1, 2].map(|number| {
            let lookup = Call {
                method: Method::Lookup,
                ..Call::new()
            };
            cluster.send_call(0, &create_plain_identity(number), lookup)
        });
        assert_eq!(
            tokens.map(|token| cluster.get_reply(token)),
            [Reply::Result(b"answer".into()), Reply::Failure(code)].map(Some)
        );
    }
}

#[test]
fn draining_node_tells_its_routers_and_finishes_its_execution() {
    let mut cluster = Cluster::without_handoffs();
    let tokens = [1, 2].map(|number| {
        cluster.send_flagged_interest(0, &create_plain_identity(number), InterestFlags::MAY_QUEUE)
    });
    let host = &mut cluster.hosts[0];
    host.node.start_drain(cluster.now, &mut host.out);

    cluster.finish_execution(0, Ok(b"answer"));
    assert!(cluster.hosts[0].announcement.draining);
    assert_eq!(
        tokens.map(|token| cluster.get_reply(token)),
        [
            Some(Reply::Result(b"answer".into())),
            Some(Reply::Failure(ErrorCode::Busy))
        ]
    );
    cluster.assert_idle();
}

#[test]
fn detached_job_stays_queued_while_its_node_lacks_replicas_or_a_lease() {
    for has_lease in [true, false] {
        let mut cluster = Cluster::without_handoffs();
        cluster.send_interest(0, &create_plain_identity(1));
        cluster.send_flagged_interest(0, &create_plain_identity(2), InterestFlags::DETACH);
        cluster.renews_leases = has_lease;
        set_peers_paused(&mut cluster, has_lease);
        cluster.advance_time(6000);
        cluster.renews_leases = true;
        set_peers_paused(&mut cluster, false);
        cluster.advance_time(2000);
        cluster.finish_execution(0, Ok(b""));
        assert_eq!(
            cluster.hosts[0].executions[1].identity,
            create_plain_identity(2)
        );
    }
}
