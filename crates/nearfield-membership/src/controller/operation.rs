//! Changes to the map that an operator requests.

use nearfield_wire::Selector;
use serde::{Deserialize, Serialize};

use super::{FunctionChange, rollouts};
use crate::map::*;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Operation {
    /// Drains the node's current incarnation. The next one serves again.
    Drain { node: String },
    /// Drains the node, or replaces it at once if it is down, and gives it no shards again. With
    /// `force`, no shard waits for its disk and its lease runs out without its witnesses' consent.
    Remove { node: String, force: bool },
    /// Declares the node's evicting incarnations dead on the operator's word, for a machine that was
    /// lost together with its witnesses.
    ConfirmDead { node: String },
    /// Sends all of the function's requests to `version`.
    Activate { function: String, version: String },
    ChangeFunction {
        function: String,
        change: FunctionChange,
    },
    /// Deploys and activates versions once their workers are ready. It does nothing if the map has a
    /// rollout for `command_id`, so it may be repeated.
    StartRollout { command_id: u64, plan: RolloutPlan },
    /// Deletes the outcomes of the versions up to `map_version`. It does nothing if that has been done, so
    /// it may be repeated.
    Delete {
        selector: Selector,
        map_version: u64,
    },
    /// Gives up the disks that the node had before its latest one. The node stays a member.
    AcceptDisk { node: String },
    /// Repeats a deletion that was confirmed in another history, and which no limit may refuse.
    RestoreDeletion {
        selector: Selector,
        restoration: Restoration,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OperationError {
    #[error("this controller is not the leader of a bootstrapped cluster")]
    NotLeader,
    #[error(transparent)]
    MapProblem(super::MapProblem),
    #[error("the cluster map has no compute node named {0:?}")]
    UnknownNode(String),
    #[error(
        "the cluster map holds {MAX_DELETIONS_BYTES} bytes of deletions, which is its limit; deleting a whole version or function frees those within it"
    )]
    TooManyDeletions,
    #[error("{0}")]
    Function(String),
    #[error(
        "saving a result takes {QUORUM} compute nodes, but only {remaining_count} would remain without {node}"
    )]
    TooFewNodes {
        node: String,
        remaining_count: usize,
    },
}

impl Operation {
    pub(super) fn validate(&self, map: &ClusterMap) -> Result<(), OperationError> {
        let name = match self {
            Self::Delete { selector, .. } if !map.has_capacity_for_deletion(selector) => {
                return Err(OperationError::TooManyDeletions);
            }
            Self::Drain { node } | Self::Remove { node, .. } => node,
            Self::Activate { function, version } if map.get_functions().contains_key(function) => {
                return map
                    .require_published(function, version)
                    .map(drop)
                    .map_err(OperationError::Function);
            }
            Self::ChangeFunction { function, change } => {
                return change
                    .apply_to(map, function)
                    .map(drop)
                    .map_err(OperationError::Function);
            }
            Self::StartRollout { command_id, plan } if map.find_rollout(*command_id).is_none() => {
                return rollouts::validate_plan(map, plan).map_err(OperationError::Function);
            }
            _ => return Ok(()),
        };
        let node = map
            .find_node(name)
            .ok_or_else(|| OperationError::UnknownNode(name.clone()))?;
        // A node that has already stopped serving only has to leave enough members behind.
        let is_remaining = |other: &Node| {
            other.id != node.id
                && other.state == NodeState::Member
                && (other.is_active() || !node.is_active() || node.is_witness)
        };
        match map
            .iter_compute_nodes()
            .filter(|other| is_remaining(other))
            .count()
        {
            QUORUM.. => Ok(()),
            remaining_count => Err(OperationError::TooFewNodes {
                node: name.clone(),
                remaining_count,
            }),
        }
    }

    /// Does nothing if the map has changed so that the operation is no longer valid.
    pub(super) fn apply_to(&self, draft: &mut Draft) {
        let (name, state, liveness) = match self {
            Self::Activate { .. } | Self::Delete { .. } if self.validate(draft).is_err() => return,
            Self::Delete {
                selector,
                map_version,
            } => {
                if draft.find_deletion(selector, *map_version).is_none() {
                    draft.add_deletion_up_to(selector.clone(), *map_version);
                }
                return;
            }
            Self::RestoreDeletion {
                selector,
                restoration,
            } => {
                if !draft.has_restored_deletion(selector, *restoration) {
                    draft.add_restored_deletion(selector.clone(), *restoration);
                }
                return;
            }
            Self::Activate { function, version } => {
                draft.set_active_version(function, version);
                return drop(FunctionChange::SetCanary(None).apply_to_draft(draft, function));
            }
            Self::ChangeFunction { function, change } => {
                return drop(change.apply_to_draft(draft, function));
            }
            Self::StartRollout { command_id, plan } => {
                return rollouts::start_rollout(draft, *command_id, plan);
            }
            Self::ConfirmDead { node } => {
                let records = draft
                    .get_base()
                    .find_node(node)
                    .into_iter()
                    .flat_map(|node| &node.records);
                let evicting = records.filter(|record| record.liveness == Liveness::Evicting);
                return evicting.for_each(|record| draft.declare_dead(record.incarnation));
            }
            Self::AcceptDisk { node } => {
                if let Some(id) = draft.find_node(node).map(|node| node.id) {
                    draft.edit_node(id).retain_absent_generations(|_| false);
                }
                return;
            }
            Self::Drain { node } => (node, NodeState::Member, Liveness::Draining),
            Self::Remove { node, force: false } => (node, NodeState::Removed, Liveness::Draining),
            Self::Remove { node, force: true } => {
                (node, NodeState::ForceRemoved, Liveness::Evicting)
            }
        };
        if self.validate(draft).is_ok()
            && let Some(incarnation) = draft.find_node(name).map(Node::get_latest_incarnation)
        {
            draft.advance_liveness(incarnation, liveness);
            let node = draft.edit_node(incarnation.node);
            node.state = node.state.max(state);
        }
    }
}
