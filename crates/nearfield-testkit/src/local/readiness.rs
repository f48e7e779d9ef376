//! Waits until nodes report that they are ready.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hyper::Method;
use nearfield_daemon::config::ClusterConfig;
use nearfield_daemon::monitor::status::{NodeStatus, RoleStatus, STATUS_PATH};
use nearfield_transport::{AdminClient, create_runtime};
use nearfield_wire::config::NodeConfig;
use tokio::time::{Instant, sleep};

use super::polling::POLL_INTERVAL;

pub const READY_TIMEOUT: Duration = Duration::from_secs(120);

/// Also accepts a compute node whose only fault is that a function's workers fail to start.
pub async fn wait_for_nodes(
    config: &ClusterConfig,
    nodes: impl IntoIterator<Item = &NodeConfig>,
) -> Result<()> {
    let client = config.create_admin_client()?;
    let deadline = Instant::now() + READY_TIMEOUT;
    for node in nodes {
        while let Err(reason) = check_readiness(&client, node).await {
            // The cluster is of use without the function, and its author needs the worker's output.
            if let Some(failure) = find_worker_failure(&client, node).await {
                print_warning(format!("{}: {failure}", node.name));
                break;
            }
            ensure!(
                Instant::now() < deadline,
                "{} is not ready after {READY_TIMEOUT:?}: {reason}",
                node.name
            );
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// Blocks until the node `name` is ready. It uses its own thread, so async tests may call it.
pub fn wait_for_node(config: &ClusterConfig, name: &str) -> Result<()> {
    let node = find_node(config, name)?;
    let wait = || create_runtime()?.block_on(wait_for_nodes(config, [node]));
    std::thread::scope(|scope| {
        scope
            .spawn(wait)
            .join()
            .expect("the readiness thread panicked")
    })
}

pub fn find_node<'a>(config: &'a ClusterConfig, name: &str) -> Result<&'a NodeConfig> {
    config.find_node(name).with_context(|| {
        format!("the cluster has no node named {name:?}; `nearfield status` lists them")
    })
}

async fn find_worker_failure(client: &AdminClient, node: &NodeConfig) -> Option<String> {
    let status: NodeStatus = client.get_json(node, STATUS_PATH).await.ok()?;
    let RoleStatus::Compute(compute) = status.detail else {
        return None;
    };
    let version = (compute.functions.find_version_without_workers())
        .filter(|version| version.error.is_some())?;
    status
        .not_ready_reason
        .filter(|reason| *reason == version.describe_missing_workers())
}

async fn check_readiness(client: &AdminClient, node: &NodeConfig) -> Result<()> {
    let (status, body) = client
        .send_request(node, Method::GET, "/readyz", Vec::new())
        .await?;
    ensure!(
        status.is_success(),
        "{}",
        String::from_utf8_lossy(&body).trim()
    );
    Ok(())
}

pub(crate) fn print_warning(message: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr(), "{message:#}");
}
