//! Calls that must start no run, because their caller has cancelled them or has had a result.

use nearfield_wire::link::{LinkMessage, PendingCall};
use nearfield_wire::{ErrorCode, Identity, InterestFlags, Method, Time};

use crate::cluster::*;

const NOT_FOUND: Option<Reply> = Some(Reply::Failure(ErrorCode::NotFound));
const CANCELLED: Option<Reply> = Some(Reply::Failure(ErrorCode::Cancelled));

/// Every check waits for `confirm_cancel` or `confirm_call`.
fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new();
    (cluster.hosts.iter_mut()).for_each(|host| host.confirms_cancellations = false);
    cluster
}

/// Sends node 2 a cancel without a version, and returns its token once it awaits its confirmation.
fn prepare_cancel(cluster: &mut Cluster, identity: &Identity, caller: u64) -> u64 {
    cluster.advance_time(100);
    let call = Call {
        method: Method::Cancel,
        caller,
        ..Call::new().with_flags(InterestFlags::ANY_VERSION)
    };
    let token = cluster.send_call(2, identity, call);
    cluster.advance_time(100);
    token
}

fn confirm_cancel(cluster: &mut Cluster, token: u64) {
    let message = LinkMessage::ConfirmWaiter(token);
    cluster.hosts[2].push_frame(ROUTER, |buffer| message.encode(buffer));
    cluster.advance_time(50);
    assert_eq!(cluster.get_reply(token), NOT_FOUND);
}

/// Answers the latest check of the node for the call with `token`.
fn confirm_call(cluster: &mut Cluster, node_index: usize, token: u64, call: (u64, Time)) {
    let (caller, started_at) = call;
    let call = PendingCall {
        started_at_ns: started_at.as_nanos(),
        confirmed_at_ns: cluster.now.as_nanos(),
        edge: "edge",
        caller,
        check_id: cluster.hosts[node_index].last_check_id,
    };
    let message = LinkMessage::ConfirmCall(token, call);
    cluster.hosts[node_index].push_frame(ROUTER, |buffer| message.encode(buffer));
    cluster.advance_time(10);
}

/// Sends and confirms a call with the caller and the start time in `call`, and returns its token.
fn send_confirmed_call(
    cluster: &mut Cluster,
    node_index: usize,
    identity: &Identity,
    call: (u64, Time),
) -> u64 {
    let options = Call {
        caller: call.0,
        ..Call::new()
    };
    let token = cluster.send_call(node_index, identity, options);
    confirm_call(cluster, node_index, token, call);
    token
}

/// The cancel of caller 1 commits with the epoch of another one, or with a lower epoch.
#[test]
fn concurrent_cancels_each_stop_the_earlier_call_of_their_caller() {
    for (other_count, node_index) in [(1, 0), (1, 1), (1, 2), (2, 0), (2, 2)] {
        let (mut cluster, identity) = (start_cluster(), create_plain_identity(1));
        let called_at = cluster.now;
        let cancel = prepare_cancel(&mut cluster, &identity, 1);
        let other_callers = 2..2 + other_count;
        for caller in other_callers.clone() {
            let other_cancel = prepare_cancel(&mut cluster, &identity, caller);
            confirm_cancel(&mut cluster, other_cancel);
        }
        confirm_cancel(&mut cluster, cancel);
        for caller in other_callers.chain([1]) {
            let call = (caller, called_at);
            let token = send_confirmed_call(&mut cluster, node_index, &identity, call);
            assert_eq!(cluster.get_reply(token), CANCELLED, "caller {caller}");
        }
        assert_eq!(cluster.count_executions(), 0);

        let later_call = (1, cluster.now);
        send_confirmed_call(&mut cluster, node_index, &identity, later_call);
        assert_eq!(cluster.count_executions(), 1);
    }
}

#[test]
fn call_that_is_confirmed_between_the_commits_of_concurrent_cancels_is_checked_again() {
    let (mut cluster, identity) = (start_cluster(), create_plain_identity(1));
    let call = (1, cluster.now);
    let [cancel, other_cancel] =
        [1, 2].map(|caller| prepare_cancel(&mut cluster, &identity, caller));
    confirm_cancel(&mut cluster, other_cancel);
    let token = send_confirmed_call(&mut cluster, 0, &identity, call);
    confirm_cancel(&mut cluster, cancel);
    confirm_call(&mut cluster, 0, token, call);
    assert_eq!(cluster.count_executions(), 0);
    assert_eq!(cluster.get_reply(token), CANCELLED);
}

mod known_issues {
    use nearfield_executor::propose_versions;
    use nearfield_membership::Function;
    use nearfield_membership::function::{FunctionConfig, FunctionKind};

    use super::*;

    /// Publishes version 2 of `PLAIN` and starts it on every node. Version 1 stays active.
    fn deploy_second_version(cluster: &mut Cluster) {
        let config = FunctionConfig {
            command: vec!["true".into()],
            ..FunctionConfig::new(PLAIN.parse().unwrap(), "2", FunctionKind::Worker)
        };
        let proposal = propose_versions(std::slice::from_ref(&config)).remove(0);
        let digest = proposal.version.digest;
        cluster.edit_map(|map, delta| {
            let mut function = Function::clone(&map.get_functions()[PLAIN]);
            function.bare_digests.insert(digest);
            function.versions.push(proposal.version);
            delta.functions.insert(PLAIN.into(), function.into());
        });
        for host in &mut cluster.hosts {
            let index = host.node.install_version(config.clone(), digest);
            host.node.set_ready_workers(index, 1, false);
            host.node.set_offered(index, true, &mut host.out);
        }
        cluster.advance_time(10);
    }

    /// Trigger: a call names an inactive version, and is still on its way when a cancel without a
    /// version gets `not-found`. A submit behaves the same.
    ///
    /// Cause: `finish_preparation` gives a fence only to the active version's key, and to the keys of
    /// versions for which some node already has work.
    #[test]
    #[should_panic(expected = "the earlier call of version 2 has run")]
    fn cancel_without_a_version_stops_an_earlier_call_of_an_inactive_version() {
        let (mut cluster, identity) = (start_cluster(), create_plain_identity(1));
        deploy_second_version(&mut cluster);
        let call = (1, cluster.now);
        let cancel = prepare_cancel(&mut cluster, &identity, 1);
        confirm_cancel(&mut cluster, cancel);
        for version in ["1", "2"] {
            let identity = identity.with_version(version.as_bytes());
            let token = send_confirmed_call(&mut cluster, 0, &identity, call);
            assert_eq!(
                cluster.count_executions(),
                0,
                "the earlier call of version {version} has run"
            );
            assert_eq!(cluster.get_reply(token), CANCELLED);
        }
    }

    /// Trigger: a call is on its way while its cancel gets `not-found` and the replicas then restart
    /// one at a time. A submit behaves the same.
    ///
    /// Cause: a cancel of unknown work stores nothing, so `CancellationTable::load` restores no fence
    /// for it. A replica sends a fence only with a vote or a registration, never in a catch-up.
    #[test]
    #[should_panic(expected = "the earlier call has run after 3 restarts")]
    fn not_found_cancel_outlasts_a_rolling_restart() {
        for restart_count in [1, NODE_COUNT] {
            let (mut cluster, identity) = (start_cluster(), create_plain_identity(1));
            let call = (1, cluster.now);
            let cancel = prepare_cancel(&mut cluster, &identity, 1);
            confirm_cancel(&mut cluster, cancel);
            for index in 0..restart_count {
                let disk = cluster.get_disk(index).clone();
                cluster.start_next_incarnation(index, disk);
                cluster.hosts[index].confirms_cancellations = false;
                cluster.advance_time(2500);
            }
            send_confirmed_call(&mut cluster, 0, &identity, call);
            assert_eq!(
                cluster.count_executions(),
                0,
                "the earlier call has run after {restart_count} restarts"
            );
        }
    }

    /// Trigger: a call is queued, version 2 is activated, and the call's edge router is paused. The
    /// device moves the call to another router, gets the result of version 2, and leaves. The paused
    /// router withdraws nothing, and the worker of version 1 then becomes free.
    ///
    /// Cause: `InterestAges::record_interest` checks a call's age only at its arrival. Neither a later
    /// activation nor its router's silence makes a queued call need a confirmation.
    #[test]
    #[should_panic(expected = "the answered call has run again")]
    fn queued_call_behind_a_paused_router_does_not_run_after_its_result() {
        let (mut cluster, identity) = (start_cluster(), create_plain_identity(1));
        cluster.delivers_executor_messages = false;
        deploy_second_version(&mut cluster);
        // The last packets from the router of node 0.
        let probe = LinkMessage::Probe(cluster.now.as_nanos());
        cluster.hosts[0].push_frame(ROUTER, |buffer| probe.encode(buffer));
        cluster.send_interest(0, &create_plain_identity(0));
        let call = Call {
            timestamp: cluster.now,
            ..Call::new()
        };
        cluster.send_call(0, &identity, call);
        cluster.advance_time(2000);

        cluster.edit_map(|_, delta| {
            delta.active_versions.insert(PLAIN.into(), "2".into());
        });
        let token = cluster.send_interest(1, &identity.with_version(b"2"));
        cluster.finish_execution(1, Ok(b"two"));
        assert_eq!(cluster.get_reply(token), Some(Reply::Result(b"two".into())));
        cluster.advance_time(15_000);
        assert_eq!(cluster.count_executions(), 2);
        cluster.finish_execution(0, Ok(b""));
        assert_eq!(
            cluster.count_executions(),
            2,
            "the answered call has run again"
        );
    }
}
