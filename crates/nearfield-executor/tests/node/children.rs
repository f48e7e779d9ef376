//! Parents that fill a node's slots never keep the children that they wait for from running.

use nearfield_wire::*;

use crate::cluster::*;

/// Returns a cluster without handoffs, whose node 0 has one slot and runs a parent in it.
fn create_cluster_with_parent() -> Cluster {
    let mut cluster = Cluster::with_slots(1);
    cluster.delivers_executor_messages = false;
    cluster.send_call(0, &create_json_identity(WITH_BLOBS, "{}"), Call::new());
    cluster
}

fn send_child_call(cluster: &mut Cluster, identity: &Identity) -> u64 {
    cluster.send_call(0, identity, Call::new().with_flags(InterestFlags::CHILD))
}

/// Asserts that `identity` is node 0's latest execution, and that its result answers `token`.
fn finish_latest_execution(cluster: &mut Cluster, identity: &Identity, token: u64) {
    cluster.advance_time(10);
    let execution = cluster.hosts[0].executions.last().unwrap();
    assert_eq!(&execution.identity, identity);
    cluster.end_execution(0, identity, ExecutionResult::Result("done".into()));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"done".into()))
    );
}

#[test]
fn grandchild_runs_although_its_ancestors_hold_every_child_slot() {
    let mut cluster = create_cluster_with_parent();
    send_child_call(&mut cluster, &create_json_identity(RESTRICTED, "{}"));
    let grandchildren = [1, 2].map(create_plain_identity);
    let tokens = (grandchildren.each_ref()).map(|identity| send_child_call(&mut cluster, identity));
    for (identity, token) in grandchildren.iter().zip(tokens) {
        finish_latest_execution(&mut cluster, identity, token);
    }
}

#[test]
fn child_runs_after_a_direct_call_of_higher_priority_that_has_no_slot() {
    let mut cluster = create_cluster_with_parent();
    let [direct, child] = [1, 2].map(create_plain_identity);
    let call = Call {
        priority: Priority::High,
        ..Call::new()
    };
    let direct_token = cluster.send_call(0, &direct, call);
    cluster.advance_time(10);
    assert_eq!(cluster.count_executions(), 1);
    let child_token = send_child_call(&mut cluster, &child);
    finish_latest_execution(&mut cluster, &direct, direct_token);
    finish_latest_execution(&mut cluster, &child, child_token);
}

#[test]
fn child_runs_although_it_merges_with_a_direct_call_of_higher_priority() {
    let mut cluster = create_cluster_with_parent();
    let child = create_plain_identity(1);
    let call = Call {
        priority: Priority::High,
        ..Call::new()
    };
    cluster.send_call(0, &child, call);
    let token = send_child_call(&mut cluster, &child);
    finish_latest_execution(&mut cluster, &child, token);
}

#[test]
fn child_runs_although_it_merges_with_a_job_that_another_node_has_queued() {
    let mut cluster = Cluster::with_slots(1);
    let parents =
        ["{}", r#"{"n":1}"#, r#"{"n":2}"#].map(|params| create_json_identity(WITH_BLOBS, params));
    cluster.send_call(0, &parents[0], Call::new());
    cluster.send_call(2, &parents[2], Call::new());
    let child = create_plain_identity(1);
    cluster.send_call(0, &child, Call::new());
    cluster.advance_time(25);
    assert_eq!(cluster.hosts[1].executions[0].identity, child);
    // Node 1 queues the job again, behind a parent.
    cluster.send_call(
        1,
        &parents[1],
        Call {
            priority: Priority::High,
            ..Call::new()
        },
    );
    cluster.end_execution(1, &child, ExecutionResult::Crashed("killed".into()));
    cluster.advance_time(10);
    assert_eq!(
        cluster.hosts[1].executions.last().unwrap().identity,
        parents[1]
    );

    send_child_call(&mut cluster, &child);
    cluster.advance_time(10);
    assert_eq!(cluster.hosts[1].executions.last().unwrap().identity, child);
}

#[test]
fn submitted_child_that_restarts_from_its_copy_takes_a_child_slot() {
    let mut cluster = Cluster::with_slots(1);
    for index in 0..NODE_COUNT {
        let parent = create_json_identity(WITH_BLOBS, &format!(r#"{{"n":{index}}}"#));
        cluster.send_call(index, &parent, Call::new());
    }
    let child = create_plain_identity(1);
    let interest = OutgoingInterest {
        token: &u64::MAX.to_be_bytes(),
        flags: InterestFlags::MAY_QUEUE | InterestFlags::CHILD,
        options: InterestOptions {
            method: Method::Submit,
            depth: 1,
            ..InterestOptions::default()
        },
        identity: child.as_ref(),
        digest: &compute_parameters_digest(child.as_ref().params),
        lifetime_ms: Some(4000),
    };
    cluster.hosts[0].push_frame(ROUTER, |buffer| interest.encode(buffer));
    cluster.advance_time(100);
    assert_eq!(cluster.count_executions(), NODE_COUNT + 1);
    let failure = ExecutionResult::Transient("the database is down".into());
    cluster.end_execution(0, &child, failure);
    cluster.advance_time(5000);
    assert_eq!(cluster.count_executions(), NODE_COUNT + 2);
}
