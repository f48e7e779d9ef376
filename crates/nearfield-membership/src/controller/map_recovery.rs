//! `bootstrap --recover`: collects the compute nodes' maps, and decides when they suffice.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nearfield_wire::Time;

use super::Actions;
use crate::map::{choose_base_map, rebuild_map};
use crate::{BranchId, ClusterMap, ControlMessage, MapReport, NodeState};

/// How long reports stay usable, and how long a connected node has to send its own.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryError {
    #[error("this controller is not the leader")]
    NotLeader,
    #[error("no connected compute node has a stored map")]
    NoStoredMap,
    #[error("waiting for the maps of {}", .0.join(", "))]
    AwaitingNodes(Vec<String>),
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

    /// Asks `peers` for their maps. Returns the recovered one once they have answered, and so has
    /// every node that the newest map needs, except for `offline_nodes`.
    pub fn collect_maps(
        &mut self,
        now: Time,
        peers: &BTreeSet<String>,
        offline_nodes: &[String],
        branch: BranchId,
        out: &mut Actions,
    ) -> Result<ClusterMap, RecoveryError> {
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
        let awaited: BTreeSet<_> = needed_nodes
            .map(|node| &node.name)
            .chain(peers)
            .filter(|name| !self.reports.contains_key(*name) && !offline_nodes.contains(name))
            .cloned()
            .collect();
        if !awaited.is_empty() {
            return Err(RecoveryError::AwaitingNodes(Vec::from_iter(awaited)));
        }
        let map = rebuild_map(
            base.ok_or(RecoveryError::NoStoredMap)?,
            &self.reports,
            branch,
        );
        *self = Self::default();
        Ok(map)
    }
}
