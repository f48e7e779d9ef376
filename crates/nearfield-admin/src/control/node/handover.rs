//! What `node drain` and `node remove` wait for.

use std::time::Duration;

use anyhow::bail;
use nearfield_daemon::monitor::poll_nodes;
use nearfield_daemon::monitor::redundancy::RedundancyReports;
use nearfield_daemon::monitor::status::{NodeStatus, STATUS_PATH};
use nearfield_membership::{ClusterMap, Liveness, Node, QUORUM};
use nearfield_wire::Role;

use super::{ControllerClient, count_dependent_shards};
use crate::control::client::Progress::{Done, Waiting};

/// Covers a restarted node's verification of its packages, which it reports only afterwards.
const MISSING_PACKAGE_TIMEOUT: Duration = Duration::from_secs(15);

/// The packages that lack copies on the active nodes.
struct MissingCopies {
    waits: Vec<String>,
    /// Describes a version whose package no active node has.
    lost_version: Option<String>,
}

impl ControllerClient {
    /// Describes why `node`, which is drained or removed in `map`, is not released yet.
    pub(super) async fn describe_handover(&self, map: &ClusterMap, node: &Node) -> String {
        let name = &node.name;
        let (progress, causes) = match count_dependent_shards(map, node) {
            0 if node.get_live_incarnation().is_none() => {
                return format!(
                    "waiting for the lease of {name} to run out; if its witnesses are lost too, use `node confirm-dead`"
                );
            }
            0 => (
                format!("waiting for {name} to finish its work and exit"),
                Vec::new(),
            ),
            shard_count => (
                format!("{shard_count} shards left to move from {name}"),
                map.describe_shard_waits(),
            ),
        };
        let mut lines = [vec![progress], causes].concat();
        if node.get_liveness() == Some(Liveness::Drained) {
            lines.extend(self.poll_missing_copies(map, 0).await.waits);
        }
        lines.join("\n  ")
    }

    /// Waits until no package needs the disk of the removed node `name`, which
    /// has no shard from `map_version` on. That node may have stopped without a handover.
    pub(super) async fn wait_for_copies(&self, name: &str, map_version: u64) -> anyhow::Result<()> {
        self.wait_until(async |elapsed| {
            let map = self.read_map().await?;
            let missing = self.poll_missing_copies(&map, map_version).await;
            if missing.waits.is_empty() {
                return Ok(Done(()));
            } else if let Some(version) = missing.lost_version
                && elapsed > MISSING_PACKAGE_TIMEOUT
            {
                bail!(
                    "the package of {version} may be only on the disk of {name}; start {name} with its disk \
                     to hand it over, deploy the version again, or give it up with --force"
                );
            }
            let waits = missing.waits.join("\n  ");
            Ok(Waiting(format!("the disk of {name} is still needed\n  {waits}")))
        }).await
    }

    async fn poll_missing_copies(&self, map: &ClusterMap, map_version: u64) -> MissingCopies {
        let nodes = self.config.list_nodes(Role::Compute).filter(|node| {
            (map.find_node(&node.name)).is_some_and(|node| node.get_live_incarnation().is_some())
        });
        let (mut statuses, mut waits) = (Vec::<NodeStatus>::new(), Vec::new());
        for (_, response) in poll_nodes(&self.admin, nodes, STATUS_PATH).await {
            match response {
                Ok(status) => statuses.push(status),
                Err(error) => waits.push(error.to_string()),
            }
        }
        waits.extend(RedundancyReports::new(statuses.iter()).describe_map_waits(map_version));
        statuses.retain(|status| map.find_node(&status.name).is_some_and(Node::is_active));
        let (reports, mut lost_version) = (RedundancyReports::new(statuses.iter()), None);
        for (digest, version) in reports.iter_packages() {
            waits.extend(reports.describe_package_wait(digest, version, QUORUM));
            if reports.count_package_copies(digest) == 0 {
                lost_version = Some(version.clone());
            }
        }
        MissingCopies {
            waits,
            lost_version,
        }
    }
}
