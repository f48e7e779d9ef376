//! Follows the routers of the cluster file, so that adding or replacing one restarts no other node.

use std::rc::Rc;
use std::time::Duration;

use nearfield_transport::{AdminError, spawn_task};
use nearfield_wire::config::NodeConfig;
use nearfield_wire::{Outbox, Role};

use crate::config::{ClusterConfig, ConfigError, load_document};
use crate::monitor::status::{NodeStatus, RoleStatus};
use crate::process::NodeContext;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// An edge router or a compute node dials its zone's routers. A zone router dials those before it
/// in the cluster file, in every site, so each pair has one link.
pub(crate) fn list_upstreams<'a>(
    nodes: impl IntoIterator<Item = &'a NodeConfig>,
    node: &NodeConfig,
) -> impl Iterator<Item = &'a NodeConfig> {
    (nodes.into_iter())
        .filter(|upstream| upstream.role == Role::ZoneRouter)
        .take_while(|upstream| upstream.name != node.name)
        .filter(|upstream| {
            node.role == Role::ZoneRouter
                || node.role != Role::Witness
                    && (&upstream.site, &upstream.zone) == (&node.site, &node.zone)
        })
}

/// Dials the node's upstreams among `nodes`. Links to others stay, since those may still be draining.
pub(crate) fn connect_upstreams(
    context: &NodeContext,
    nodes: &[NodeConfig],
    links: &mut impl Outbox,
) {
    for upstream in list_upstreams(nodes, &context.node) {
        links.connect(&upstream.name, &upstream.ndn_address);
        (context.upstream_names.borrow_mut()).insert(upstream.name.clone());
    }
}

/// Names a node whose own cluster file lacks a zone router that it should dial.
pub fn find_unused_zone_router(
    config: &ClusterConfig,
    responses: &[(&NodeConfig, Result<NodeStatus, AdminError>)],
) -> Option<String> {
    let nodes = config.list_file_nodes().iter();
    let zone_routers = Vec::from_iter(nodes.filter(|node| node.role == Role::ZoneRouter));
    responses.iter().find_map(|(node, response)| {
        let names = match &response.as_ref().ok()?.detail {
            RoleStatus::Router(status) => &status.upstream_names,
            RoleStatus::Compute(status) => &status.upstream_names,
            RoleStatus::Controller(_) => return None,
        };
        let unused = list_upstreams(zone_routers.iter().copied(), node)
            .find(|upstream| !names.contains(&upstream.name))?;
        Some(format!(
            "the cluster file of {} lacks {}; run `install.sh` on every host",
            node.name, unused.name
        ))
    })
}

/// Passes this node's view of the cluster file to `handle_nodes` now, and again whenever it changes.
pub(crate) fn watch_nodes(
    context: Rc<NodeContext>,
    handle_nodes: impl Fn(&NodeContext, &ClusterConfig) + 'static,
) {
    handle_nodes(&context, &context.config);
    spawn_task(async move {
        let mut last_stamp = None;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let path = context.config_path.clone();
            let reading = tokio::task::spawn_blocking(move || {
                let metadata = std::fs::metadata(&path).ok()?;
                let stamp = Some((metadata.modified().ok()?, metadata.len()));
                (stamp != last_stamp)
                    .then(|| (stamp, load_document(&path, ClusterConfig::validate)))
            });
            let Ok(Some((stamp, config))) = reading.await else {
                continue;
            };
            match config {
                // `install` sets the file's group after its content, so the read is repeated.
                Err(ConfigError::Read { .. }) => continue,
                Err(error) => tracing::warn!(%error, "the changed cluster file is ignored"),
                Ok(config)
                    if (config.find_node(&context.node.name))
                        .is_some_and(|node| node.site != context.node.site) =>
                {
                    tracing::warn!(
                        "the changed cluster file is ignored until a restart, since this node's `site` differs"
                    );
                }
                Ok(config) => match config.select_node_view(&context.node.name) {
                    Some(view) => handle_nodes(&context, &view),
                    None => tracing::warn!(
                        "the changed cluster file is ignored, since it lacks this node"
                    ),
                },
            }
            last_stamp = stamp;
        }
    });
}
