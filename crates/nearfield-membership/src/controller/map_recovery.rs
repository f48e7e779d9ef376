//! `bootstrap --recover`: collects the compute nodes' maps, and decides when they suffice.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nearfield_wire::Time;
use serde::{Deserialize, Serialize};

use super::Actions;
use crate::map::{choose_base_map, find_dependent_shards, list_forks, rebuild_map};
use crate::{BranchId, ClusterMap, ControlMessage, MapPosition, MapReport, NodeState};

/// How long reports stay usable, and how long a connected node has to send its own.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// What the operator vouches for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecoveryOptions {
    /// The nodes that are not running.
    pub offline_nodes: Vec<String>,
    /// Whether forked and offline nodes may hold two replicas of a shard.
    pub force: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryError {
    #[error("this controller is not the leader")]
    NotLeader,
    #[error("no connected compute node has a stored map")]
    NoStoredMap,
    #[error("waiting for the maps of {}", .0.join(", "))]
    AwaitingNodes(Vec<String>),
    #[error(
        "nothing was changed: {} are offline or have a fork of the map that most nodes hold, and hold two replicas of {shard_count} shards. \
         A node with a fork rejoins only with an empty disk, so results that only those disks have would be computed again. \
         Start the offline nodes, put back matching disks, or pass --force",
        nodes.join(", ")
    )]
    NeedsForce {
        nodes: Vec<String>,
        shard_count: usize,
    },
    #[error("the recovered map has not committed yet")]
    Uncommitted,
}

#[derive(Clone, Debug, Default)]
pub(super) struct MapRecovery {
    expires_at: Time,
    requested: BTreeSet<String>,
    reports: BTreeMap<String, MapReport>,
}

impl MapRecovery {
    pub fn handle_report(&mut self, from: &str, report: MapReport) {
        if self.requested.contains(from) {
            self.reports.insert(from.to_owned(), report);
        }
    }

    /// The reported incarnation may have ended.
    pub fn handle_peer_down(&mut self, name: &str) {
        self.requested.remove(name);
        self.reports.remove(name);
    }

    /// Asks `peers` for their maps. Returns the recovered one and the forks that it leaves out, once
    /// they have answered, and so has every node that the newest map needs, except for offline ones.
    pub fn collect_maps(
        &mut self,
        now: Time,
        peers: &BTreeSet<String>,
        options: &RecoveryOptions,
        branch: BranchId,
        out: &mut Actions,
    ) -> Result<(ClusterMap, Vec<MapPosition>), RecoveryError> {
        if now >= self.expires_at {
            *self = Self {
                expires_at: now + COLLECTION_TIMEOUT,
                ..Self::default()
            };
        }
        for name in peers {
            if self.requested.insert(name.clone()) {
                out.send(name, ControlMessage::RequestMap);
            }
        }
        let base = choose_base_map(&self.reports);
        let needed_nodes =
            base.iter()
                .flat_map(|map| map.get_nodes())
                .filter(|node| match node.state {
                    NodeState::Member => true,
                    NodeState::Removed => !node.records.is_empty(),
                    NodeState::ForceRemoved => false,
                });
        let offline_nodes =
            (options.offline_nodes.iter()).filter(|name| !self.reports.contains_key(*name));
        let awaited: BTreeSet<_> = needed_nodes
            .map(|node| &node.name)
            .chain(peers)
            .filter(|name| {
                !self.reports.contains_key(*name) && !options.offline_nodes.contains(name)
            })
            .cloned()
            .collect();
        if !awaited.is_empty() {
            return Err(RecoveryError::AwaitingNodes(Vec::from_iter(awaited)));
        }
        let base = base.ok_or(RecoveryError::NoStoredMap)?;
        let forks = list_forks(base, &self.reports);
        let forked_outcomes = self.reports.iter().filter_map(|(name, report)| {
            Some((
                name.as_str(),
                report.get_disk_position()?.find_forked_position(base)?,
            ))
        });
        let fork_positions: BTreeMap<_, _> = (forks.iter())
            .map(|(name, fork)| (*name, fork.get_position()))
            .chain(forked_outcomes)
            .collect();
        let excluded_nodes = offline_nodes
            .map(String::as_str)
            .chain(fork_positions.keys().copied());
        let maps = forks.values().copied().chain([&**base]);
        let (shard_count, holders) = find_dependent_shards(maps, &excluded_nodes.collect());
        if shard_count > 0 && !options.force {
            let nodes = holders.into_iter().map(String::from).collect();
            return Err(RecoveryError::NeedsForce { nodes, shard_count });
        }
        let positions = fork_positions.into_values().collect();
        let map = rebuild_map(base, &self.reports, branch);
        *self = Self::default();
        Ok((map, positions))
    }
}
