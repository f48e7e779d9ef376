//! The `node` commands. Interrupting one does not cancel its operation.

mod handover;

use anyhow::{Context, ensure};
use nearfield_daemon::monitor::status::{NodeStatus, RoleStatus, STATUS_PATH};
use nearfield_membership::{ClusterMap, Node, NodeState, Operation, OperationError};

use super::ControllerClient;
use super::client::Progress::{Done, Waiting};

impl ControllerClient {
    /// Drains the node `name` and waits for it to exit. Returns the number of its shards that had
    /// no other node to move to.
    pub async fn drain_node(&self, name: &str) -> anyhow::Result<usize> {
        let map = self.read_map().await?;
        let incarnation = find_node(&map, name)?.get_latest_incarnation();
        let has_stopped_serving = |map: &ClusterMap| {
            !map.is_live(incarnation) || !find_node(map, name).is_ok_and(Node::is_active)
        };
        self.commit_operation(
            &Operation::Drain {
                node: name.to_owned(),
            },
            has_stopped_serving,
        )
        .await?;
        self.wait_until(async |_| {
            let map = self.read_map().await?;
            let node = find_node(&map, name)?;
            ensure!(
                node.generation == incarnation.generation,
                "{name} restarted during the drain and is serving again"
            );
            if map.is_dead(incarnation) {
                return Ok(Done(count_dependent_shards(&map, node)));
            }
            Ok(Waiting(self.describe_handover(&map, node).await))
        })
        .await
    }

    /// Declares the evicting incarnations of the node `name` dead, and returns their number.
    pub async fn confirm_node_dead(&self, name: &str) -> anyhow::Result<usize> {
        // While most nodes are silent, only this request evicts one.
        let operation = Operation::ConfirmDead {
            node: name.to_owned(),
        };
        let earlier_map = self.read_map().await?;
        self.submit_operation(&operation).await?;
        let map = self.read_map().await?;
        let incarnations = find_node(&earlier_map, name)?
            .records
            .iter()
            .map(|record| record.incarnation);
        let evicting: Vec<_> = incarnations
            .filter(|incarnation| !map.is_live(*incarnation))
            .collect();
        let are_dead =
            |map: &ClusterMap| evicting.iter().all(|incarnation| map.is_dead(*incarnation));
        self.commit_operation(&operation, are_dead).await?;
        Ok(evicting.len())
    }

    /// Gives up the disks that the node `name` had before the one that it runs on.
    pub async fn accept_disk(&self, name: &str) -> anyhow::Result<()> {
        find_node(&self.read_map().await?, name)?;
        let not_running = format!(
            "{name} is not running; start it with the disk to accept, or use `node remove --force`"
        );
        // Until the node's process has registered, the map describes the disk of the previous one.
        let config = (self.config.nodes.iter().find(|config| config.name == name))
            .with_context(|| format!("the cluster file has no node {name}"))?;
        let status: NodeStatus =
            (self.admin.get_json(config, STATUS_PATH).await).context(not_running.clone())?;
        ensure!(
            status.not_ready_reason.is_none()
                || matches!(status.detail, RoleStatus::Compute(compute) if compute.redundancy.is_some()),
            "{name} has not reported its disk to the controllers yet; repeat the command"
        );
        let map = self.read_map().await?;
        let node = find_node(&map, name)?;
        ensure!(node.get_live_incarnation().is_some(), not_running);
        let operation = Operation::AcceptDisk {
            node: name.to_owned(),
        };
        self.commit_operation(&operation, |map| {
            find_node(map, name).is_ok_and(|node| !node.has_absent_generations())
        })
        .await
    }

    /// Removes the node `name` and waits until it is dead, and without `force` also until nothing
    /// depends on it. Returns the number of its shards that have yet to move.
    pub async fn remove_node(&self, name: &str, force: bool) -> anyhow::Result<usize> {
        find_node(&self.read_map().await?, name)?;
        let state = if force {
            NodeState::ForceRemoved
        } else {
            NodeState::Removed
        };
        self.commit_operation(
            &Operation::Remove {
                node: name.to_owned(),
                force,
            },
            |map| map.find_node(name).is_none_or(|node| node.state >= state),
        )
        .await?;
        self.wait_until(async |_| {
            let map = self.read_map().await?;
            let node = find_node(&map, name)?;
            if node.records.is_empty() {
                let dependent_count = count_dependent_shards(&map, node);
                if force {
                    return Ok(Done(dependent_count));
                } else if dependent_count == 0 {
                    self.wait_for_copies(name, map.get_version()).await?;
                    return Ok(Done(0));
                }
                let blocked_count = map.count_shards(|copyset| {
                    let lacks_quorum =
                        map.count_live_members(copyset) < nearfield_membership::QUORUM;
                    copyset.depends_on(node.id)
                        && copyset.next.is_none()
                        && (lacks_quorum || copyset.missing_disks.contains(&node.id))
                });
                ensure!(
                    blocked_count < dependent_count,
                    "{blocked_count} shards may have results only on lost disks, one of which is that of {name}; \
                     start {name} with its disk to hand them over, or give them up with --force"
                );
            }
            Ok(Waiting(self.describe_handover(&map, node).await))
        }).await
    }
}

fn find_node<'a>(map: &'a ClusterMap, name: &str) -> Result<&'a Node, OperationError> {
    map.find_node(name)
        .ok_or_else(|| OperationError::UnknownNode(name.to_owned()))
}

fn count_dependent_shards(map: &ClusterMap, node: &Node) -> usize {
    map.count_shards(|copyset| copyset.depends_on(node.id))
}
