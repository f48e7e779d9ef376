//! The sets of members that a stale controller could still confirm its map with.
//!
//! A controller that has lost a join or a removal counts a majority of the earlier members. Until half
//! of those have stored the change, that majority may include no node with a later version.

use serde::{Deserialize, Serialize};

use super::{ClusterMap, CopysetId, NodeId, NodeState, QUORUM, Step, StepKind};
use crate::rules::Rule;

/// The members before a join or a removal that too few of them are known to have stored.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FormerMembers {
    /// The map version that replaced this set.
    pub until_version: u64,
    pub nodes: Vec<NodeId>,
}

impl FormerMembers {
    /// Returns the report of a node that has synced `until_version` or a later one.
    pub fn create_step(&self) -> Step {
        Step {
            copyset: CopysetId::default(),
            number: self.until_version,
            kind: StepKind::MembersStored,
        }
    }

    /// Returns whether half of `nodes` satisfy `has_stored`, or an operator has given up all others.
    ///
    /// One of two nodes is not enough: its disk may be the stale one, and no third node can confirm.
    pub(crate) fn is_superseded(
        &self,
        map: &ClusterMap,
        has_stored: impl Fn(NodeId) -> bool,
    ) -> bool {
        let mut others = self.nodes.iter().filter(|id| !has_stored(**id));
        let is_half_enough =
            self.nodes.len() > QUORUM || !Rule::AwaitBothFormerMembers.is_enforced();
        is_half_enough && 2 * others.clone().count() <= self.nodes.len()
            || others.all(|id| map[*id].state == NodeState::ForceRemoved)
    }
}

impl ClusterMap {
    /// While there are any, no copyset opens that needs a stored seal.
    pub fn get_former_members(&self) -> &[FormerMembers] {
        &self.former_members
    }

    /// Returns whether `step` reports a change of members that is still in [`Self::get_former_members`].
    pub fn awaits_members_step(&self, step: Step) -> bool {
        (self.former_members.iter()).any(|former| former.create_step() == step)
    }

    /// Returns whether half of the members satisfy `has_stored`, and half of each set of former members,
    /// which a controller with an old disk may wait for instead.
    pub(crate) fn is_stored_on_half(&self, has_stored: impl Fn(NodeId) -> bool) -> bool {
        let members = self.list_members();
        let former_sets = self.former_members.iter().map(|former| &former.nodes);
        former_sets.chain([&members]).all(|nodes| {
            let nodes = (nodes.iter()).filter(|id| self[**id].state != NodeState::ForceRemoved);
            2 * nodes.clone().filter(|id| has_stored(**id)).count() >= nodes.count()
        })
    }

    pub(super) fn list_members(&self) -> Vec<NodeId> {
        let members = (self.nodes.iter()).filter(|node| node.state == NodeState::Member);
        members.map(|node| node.id).collect()
    }
}
