//! Expected failures. Each test asserts the behaviour that an open bug breaks.

use bytes::Bytes;
use nearfield_executor::{ComputeSettings, propose_versions};
use nearfield_membership::Function;
use nearfield_membership::function::{FunctionConfig, FunctionKind};
use nearfield_wire::link::RequestState;
use nearfield_wire::{Identity, Method, Sha256Digest};

use crate::cluster::*;

/// Publishes and activates each of `configs`, and returns their digests.
fn publish_functions(cluster: &mut Cluster, configs: &[FunctionConfig]) -> Vec<Sha256Digest> {
    let proposals = propose_versions(configs);
    let digests = Vec::from_iter(proposals.iter().map(|proposal| proposal.version.digest));
    cluster.edit_map(|_, delta| {
        for proposal in proposals {
            let (name, version) = (proposal.function, proposal.version);
            (delta.active_versions).insert(name.clone(), version.version.clone());
            let function = Function {
                bare_digests: [version.digest].into(),
                versions: vec![version],
                ..Function::default()
            };
            delta.functions.insert(name, function.into());
        }
    });
    digests
}

/// Starts a version on node 0, as the daemon does.
fn offer_version(cluster: &mut Cluster, config: FunctionConfig, digest: Sha256Digest) {
    let host = &mut cluster.hosts[0];
    let index = host.node.install_version(config, digest);
    host.node.set_ready_workers(index, 1, false);
    host.node.set_offered(index, true, &mut host.out);
    cluster.advance_time(0);
}

fn declare_function(name: &str) -> FunctionConfig {
    FunctionConfig {
        command: vec!["true".into()],
        ..FunctionConfig::new(name.parse().unwrap(), "1", FunctionKind::Worker)
    }
}

fn create_numbered_identity(function: &str, number: usize) -> Identity {
    create_json_identity(function, &format!(r#"{{"number": {number}}}"#))
}

fn submit_job(cluster: &mut Cluster, node_index: usize, identity: &Identity) -> Option<Reply> {
    let call = Call {
        method: Method::Submit,
        ..Call::new()
    };
    let token = cluster.send_call(node_index, identity, call);
    cluster.advance_time(50);
    cluster.get_reply(token)
}

/// `Admission::Immediate` skips `is_full_for_queueing`, which reserves a quarter of the job table.
/// A full table then refuses without a lookup.
#[test]
#[should_panic(expected = "the saved result was refused")]
fn saved_result_is_served_while_async_runs_fill_the_job_table() {
    let mut cluster = Cluster::with_limits(1, 16);
    let config = FunctionConfig {
        max_requests_in_flight: Some(4096),
        ..declare_function("/async")
    };
    let digests = publish_functions(&mut cluster, std::slice::from_ref(&config));
    offer_version(&mut cluster, config, digests[0]);
    cluster.send_interest(0, &create_plain_identity(0));
    cluster.finish_execution(0, Ok(b"saved"));
    cluster.advance_time(1000);
    for number in 0..20 {
        cluster.send_call(0, &create_numbered_identity("/async", number), Call::new());
        cluster.advance_time(OVERFLOW_MS + 1);
    }
    let token = cluster.send_call(0, &create_plain_identity(0), Call::new());
    let expected = Some(Reply::Result(b"saved".into()));
    assert_eq!(
        cluster.get_reply(token),
        expected,
        "the saved result was refused"
    );
}

/// The lookup before a refusal finds outcomes and claims, and a queued job has neither. The node
/// reads its own record of the job only for a submit.
#[test]
#[should_panic(expected = "the call did not merge with the job")]
fn call_merges_with_a_job_that_is_queued_on_another_node_while_the_queues_are_full() {
    let mut cluster = Cluster::with_limits(1, 100);
    for node_index in 0..NODE_COUNT {
        cluster.send_interest(
            node_index,
            &create_numbered_identity(PLAIN, 10 + node_index),
        );
    }
    for node_index in 0..NODE_COUNT {
        let identity = create_numbered_identity(PLAIN, node_index);
        let reply = submit_job(&mut cluster, node_index, &identity);
        assert_eq!(reply, Some(Reply::Status(RequestState::Queued, None)));
    }
    let token = cluster.send_call(1, &create_numbered_identity(PLAIN, 0), Call::new());
    cluster.advance_time(1000);
    assert_eq!(
        cluster.get_reply(token),
        None,
        "the call did not merge with the job"
    );
}

/// The replicas wait for 3 s without a heartbeat, even when the map shows the job's executor as dead.
#[test]
#[should_panic(expected = "the job has not started again")]
fn job_reruns_within_a_second_of_the_crash_of_its_compute_process() {
    let mut cluster = Cluster::new();
    let reply = submit_job(&mut cluster, 0, &create_plain_identity(0));
    assert!(matches!(reply, Some(Reply::Status(..))), "{reply:?}");
    assert_eq!(cluster.hosts[0].executions.len(), 1);
    cluster.advance_time(500);
    let disk = cluster.get_disk(0).clone();
    cluster.start_next_incarnation(0, disk);
    cluster.advance_time(1000);
    let rerun_count = cluster.count_executions();
    cluster.advance_time(10_000);
    assert_eq!(cluster.count_executions(), 1);
    assert_eq!(rerun_count, 1, "the job has not started again");
}

/// The end of a run frees its slot, and `Phase::Saving` holds the result without a charge against
/// `result_memory_bytes`, of which a node may use twice the value.
#[test]
#[should_panic(expected = "unsaved results exceed result_memory_bytes")]
fn results_that_wait_for_their_save_stay_within_the_memory_limit() {
    const RESULT_BYTES: usize = 1 << 20;
    const LIMIT_COUNT: usize = 4;
    let mut cluster = Cluster::with_settings(ComputeSettings {
        slots: 1,
        result_memory_bytes: (LIMIT_COUNT * RESULT_BYTES) as u64,
        ..ComputeSettings::default()
    });
    cluster.delivers_segments = false;
    let result = Bytes::from(vec![7; RESULT_BYTES]);
    for number in 0..24 {
        let identity = create_numbered_identity(PLAIN, number);
        cluster.send_interest(0, &identity);
        if (cluster.hosts[0].executions.last()).is_some_and(|run| run.identity == identity) {
            cluster.end_execution(0, &identity, ExecutionResult::Result(result.clone()));
        }
    }
    // The last run may have started just below the limit.
    let unsaved_count = cluster.hosts[0].get_statistics().job_count;
    assert!(
        unsaved_count <= 2 * LIMIT_COUNT + 1,
        "unsaved results exceed result_memory_bytes: {unsaved_count} MiB"
    );
}

/// Returns the bytes that node 0 sends to its router while it starts `version_count` versions.
fn count_announced_bytes(version_count: usize) -> usize {
    let mut cluster = Cluster::new();
    let configs = (0..version_count).map(|index| declare_function(&format!("/function-{index}")));
    let configs = Vec::from_iter(configs);
    let digests = publish_functions(&mut cluster, &configs);
    cluster.router_frames = Some(Vec::new());
    for (config, digest) in configs.into_iter().zip(digests) {
        offer_version(&mut cluster, config, digest);
    }
    let frames = cluster.router_frames.unwrap();
    frames.iter().map(|(_, frame)| frame.len()).sum()
}

/// Each `set_offered` rebuilds the whole catalog, parses every declaration again and announces all
/// routes. With 2,400 versions, a restarted node is evicted before it is ready.
#[test]
#[should_panic(expected = "the work grows faster than the versions")]
fn start_of_a_node_is_linear_in_its_versions() {
    let byte_counts = [100, 600].map(count_announced_bytes);
    assert!(
        byte_counts[1] <= 9 * byte_counts[0],
        "the work grows faster than the versions: {byte_counts:?} bytes"
    );
}
