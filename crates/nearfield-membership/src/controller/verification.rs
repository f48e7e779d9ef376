//! Checks a controller's map against the maps of the compute nodes.
//!
//! Every controller's disk may be old or empty at once, which Raft cannot notice. A controller
//! therefore acts only while no node has a map that its own does not descend from, and only once it
//! has heard from most nodes. A recovery ends such a dispute, and the nodes that it leaves out are refused.

use std::collections::{BTreeMap, BTreeSet};

use crate::disk_position::DiskPosition;
use crate::rules::Rule;
use crate::{ClusterId, ClusterMap, MapPosition, NodeId, NodeState, REPLICA_COUNT};

/// Why a controller renews no lease and changes no map.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MapProblem {
    #[error(
        "the controllers have no map of cluster {}, of which {node} has version {}; run `nearfield bootstrap --recover`",
        position.cluster_id, position.version
    )]
    Lost { node: String, position: MapPosition },
    #[error(
        "the controllers' map ({own}) is older than that of {node} ({position}), or forked from it; run `nearfield bootstrap --recover`"
    )]
    Stale {
        node: String,
        position: MapPosition,
        own: MapPosition,
    },
    #[error(
        "the controllers' map is unconfirmed until {required_count} of the {member_count} compute nodes have connected, and {connected_count} have; start more, or give up lost ones with `nearfield node remove --force`; missing: {}",
        missing_nodes.join(", ")
    )]
    Unconfirmed {
        connected_count: usize,
        required_count: usize,
        member_count: usize,
        /// The members that have not connected. The cluster file may no longer list them.
        missing_nodes: Vec<String>,
    },
}

/// What a node's map means to a controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// It is no evidence against the controller's map.
    Accepted,
    /// Either side may be the outdated one, so the controller waits for a recovery.
    Disputed,
    /// A recovery has left it out, so the node needs an empty disk.
    Refused,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Verification {
    /// The latest position that each node has reported to this process. `None` is a disk without a map.
    positions: BTreeMap<String, Option<DiskPosition>>,
    /// The nodes whose first report came from their disks, of which one may be stale.
    restarted_nodes: BTreeSet<String>,
    /// The cluster that this process has bootstrapped.
    pub created_cluster_id: Option<ClusterId>,
    /// The forks that this process has seen and left out of a recovery. They need no majority against
    /// them, which an even split would never have.
    pub excluded_forks: Vec<MapPosition>,
}

impl Verification {
    pub fn record_position(
        &mut self,
        name: &str,
        position: Option<DiskPosition>,
        is_from_disk: bool,
    ) {
        match self.positions.get_mut(name) {
            Some(recorded) => *recorded = position,
            None => {
                self.positions.insert(name.to_owned(), position);
                self.restarted_nodes
                    .extend(is_from_disk.then(|| name.to_owned()));
            }
        }
    }

    /// Returns whether node `id` may have acted on versions that `map` has lost: it has not reported to
    /// this process or has a fork, and no operator has given it up.
    pub fn may_have_newer_map(&self, map: &ClusterMap, id: NodeId) -> bool {
        let is_fork = |position: DiskPosition| map.conflicts_with(position.select_position(map));
        map[id].state != NodeState::ForceRemoved
            && (self.positions.get(&map[id].name))
                .is_none_or(|position| position.is_some_and(is_fork))
            && Rule::CheckMapLineage.is_enforced()
    }

    /// Lists the names of the members of `map` that have not reported to this process.
    pub fn list_unheard_members(&self, map: &ClusterMap) -> Vec<String> {
        (map.get_nodes().iter())
            .filter(|node| {
                node.state == NodeState::Member && !self.positions.contains_key(&node.name)
            })
            .map(|node| node.name.clone())
            .collect()
    }

    pub fn judge_position(&self, map: &ClusterMap, position: MapPosition) -> Verdict {
        if position.cluster_id != map.get_cluster_id()
            || map.includes_position(position)
            || !Rule::CheckMapLineage.is_enforced()
        {
            return Verdict::Accepted;
        }
        let is_excluded = self.excluded_forks.contains(&position);
        // The controllers may be on the disks of a recovery that most nodes have abandoned.
        if !map.was_recovered_after(position.version)
            || !is_excluded && !self.is_accepted_by_majority(map)
        {
            Verdict::Disputed
        } else if (is_excluded || map.conflicts_with(position)) && Rule::RefuseForks.is_enforced() {
            Verdict::Refused
        } else {
            Verdict::Accepted
        }
    }

    /// Iterates over the nodes whose last reported positions have `verdict`.
    pub fn iter_positions<'a>(
        &'a self,
        map: &'a ClusterMap,
        verdict: Verdict,
    ) -> impl Iterator<Item = (&'a String, MapPosition)> {
        (self.positions.iter())
            .filter_map(|(node, position)| Some((node, (*position)?.select_position(map))))
            .filter(move |(_, position)| self.judge_position(map, *position) == verdict)
    }

    /// Returns whether most members of `map` have last reported a position that it includes.
    fn is_accepted_by_majority(&self, map: &ClusterMap) -> bool {
        let members = (map.get_nodes().iter()).filter(|node| node.state == NodeState::Member);
        let positions = (members.clone()).filter_map(|node| *self.positions.get(&node.name)?);
        let accepted =
            positions.filter(|position| map.includes_position(position.select_position(map)));
        2 * accepted.count() > members.count()
    }

    /// A few nodes of another cluster are no evidence either way: their registrations are refused.
    pub fn find_problem(&self, map: Option<&ClusterMap>) -> Option<MapProblem> {
        if !Rule::CheckMapLineage.is_enforced() {
            return None;
        }
        let positions = self
            .positions
            .iter()
            .filter_map(|(node, position)| Some((node, (*position)?.map)));
        let cluster_id = map.map(ClusterMap::get_cluster_id);
        let foreign = positions.filter(|(_, position)| Some(position.cluster_id) != cluster_id);
        let find_lost_map = || {
            let (node, position) = foreign
                .clone()
                .max_by_key(|(_, position)| position.version)?;
            Some(MapProblem::Lost {
                node: node.clone(),
                position,
            })
        };
        let Some(map) = map else {
            return find_lost_map();
        };
        let own = map.get_position();
        if let Some((node, position)) = self.iter_positions(map, Verdict::Disputed).next() {
            return Some(MapProblem::Stale {
                node: node.clone(),
                position,
                own,
            });
        }
        let members = map
            .get_nodes()
            .iter()
            .filter(|node| node.state == NodeState::Member);
        let member_count = members.clone().count();
        // Half of the nodes store each recovery, so a majority has one of them besides a stale disk.
        // The process that has bootstrapped three nodes may open their shards without the third.
        let is_exempt =
            member_count <= REPLICA_COUNT && self.created_cluster_id == Some(own.cluster_id);
        let may_have_stale_disk = !is_exempt
            && Rule::ConfirmBeyondStaleDisk.is_enforced()
            && (members.clone())
                .any(|node| node.generation > 0 && self.restarted_nodes.contains(&node.name));
        let majority = member_count / 2 + 1;
        let required_count = majority + usize::from(may_have_stale_disk && majority < member_count);
        let missing_nodes = members.filter(|node| {
            self.positions.get(&node.name).is_none_or(|position| {
                position.is_some_and(|position| position.map.cluster_id != own.cluster_id)
            })
        });
        let connected_count = member_count - missing_nodes.clone().count();
        if connected_count >= required_count {
            None
        } else if 2 * foreign.clone().count() > member_count {
            // A `bootstrap` has replaced the lost map while the nodes were down.
            find_lost_map()
        } else {
            Some(MapProblem::Unconfirmed {
                connected_count,
                required_count,
                member_count,
                missing_nodes: missing_nodes.map(|node| node.name.clone()).collect(),
            })
        }
    }
}

/// Explains [`Verdict::Refused`] to the operator.
pub(super) fn describe_fork(name: &str) -> String {
    format!(
        "the data directory of {name} has a fork of the cluster map, which `bootstrap --recover` has left out; \
         to rejoin, move it aside and start with an empty one; results saved only there are then computed again"
    )
}
