//! Starts clusters and reads their maps.

use std::time::Duration;

use anyhow::{Context, Result};
use nearfield_admin::control::ControllerClient;
use nearfield_membership::ClusterMap;
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{LocalCluster, wait_until};
use nearfield_transport::create_runtime;

pub const TIMEOUT: Duration = Duration::from_secs(60);

/// By default nodes `compute-{2z}` and `compute-{2z + 1}` are in zone `z` of three.
pub fn start_cluster(arguments: &[&str]) -> Result<LocalCluster> {
    LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), arguments)
}

pub fn apply_faults(cluster: &LocalCluster, action: FaultAction, nodes: &[&str]) -> Result<()> {
    nodes
        .iter()
        .try_for_each(|node| cluster.apply_fault(action, node))
}

pub fn read_map(cluster: &LocalCluster) -> Result<ClusterMap> {
    create_runtime()?.block_on(ControllerClient::new(cluster.load_config()?)?.read_map())
}

pub fn wait_for_map(
    cluster: &LocalCluster,
    description: &str,
    condition: impl Fn(&ClusterMap) -> bool,
) -> Result<()> {
    wait_until(description, TIMEOUT, || Ok(condition(&read_map(cluster)?))).with_context(|| {
        match read_map(cluster) {
            Ok(map) => format!("{:?}\n{:?}", map.describe_shard_waits(), map.get_copysets()),
            Err(error) => format!("{error:#}"),
        }
    })
}

pub fn wait_until_replicated(cluster: &LocalCluster) -> Result<()> {
    wait_for_map(cluster, "every shard is fully replicated", |map| {
        map.count_under_replicated_shards() == 0
            && map.count_shards(|copyset| copyset.next.is_some()) == 0
    })
}

pub fn wait_for_exit(cluster: &LocalCluster, node: &str, timeout: Duration) -> Result<()> {
    wait_until(&format!("{node} exits"), timeout, || {
        Ok(!cluster.get_node(node)?.running)
    })
}

pub fn count_node_shards(map: &ClusterMap, name: &str) -> usize {
    map.find_node(name).map_or(0, |node| {
        map.count_shards(|copyset| copyset.depends_on(node.id))
    })
}

pub fn get_node_state(map: &ClusterMap, name: &str) -> &'static str {
    map.find_node(name)
        .map_or("unknown", |node| node.describe_state())
}

#[track_caller]
pub fn assert_command_fails(cluster: &LocalCluster, arguments: &[&str], expected: &str) {
    let error = cluster
        .run_command(arguments)
        .expect_err("the command succeeded")
        .to_string();
    assert!(error.contains(expected), "{error}");
}
