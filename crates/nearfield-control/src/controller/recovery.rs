//! Decides where a copyset's state can come from, given the members that it has lost.

use std::time::Duration;

use nearfield_wire::Time;

use super::observations::Observations;
use crate::ControlSettings;
use crate::map::*;

/// How long a new cluster's copyset waits for its third node before it opens with two.
const FIRST_START_TIMEOUT: Duration = Duration::from_secs(5);

/// The inputs of a planning pass besides the map.
pub(super) struct Context<'a> {
    pub now: Time,
    pub settings: &'a ControlSettings,
    pub observations: &'a Observations,
}

impl Context<'_> {
    /// Returns the incarnation of `node` that can take part in a reconfiguration now.
    pub fn get_working_incarnation(&self, node: &Node) -> Option<Incarnation> {
        node.get_live_incarnation()
            .filter(|incarnation| self.observations.is_responsive(self.now, *incarnation))
    }

    /// Returns whether to stop waiting for `node`, which is down.
    pub fn is_overdue(&self, node: &Node) -> bool {
        node.state != NodeState::Member
            || self.observations.get_downtime(self.now, node.id) >= self.settings.repair_delay
    }
}

/// The part of a [`Reconfiguration`] that does not depend on its new members.
#[derive(Clone)]
pub(super) struct RecoveryPlan {
    pub recovery: Recovery,
    pub sources: Members,
    pub returned_disks: Members,
    pub missing_disks: Vec<NodeId>,
}

impl RecoveryPlan {
    /// Returns whether the shards reopen with one new member, which copies the outcomes afterwards.
    pub fn defers_copy(&self) -> bool {
        self.recovery == Recovery::Survivor
            && self.sources.len() == 1
            && self.returned_disks.is_empty()
    }
}

/// Returns `None` while the copyset has to wait.
pub(super) fn plan_recovery(
    context: &Context,
    copyset: &Copyset,
    map: &ClusterMap,
) -> Option<RecoveryPlan> {
    let members = copyset.current.members.iter().copied();
    let survivors: Members = members
        .clone()
        .filter(|member| map.is_live(*member))
        .collect();
    // A silent member is about to answer again or be evicted, and either changes the plan.
    if !survivors
        .iter()
        .all(|survivor| context.observations.is_responsive(context.now, *survivor))
    {
        return None;
    }

    let get_working_incarnation = |id: NodeId| context.get_working_incarnation(&map[id]);
    let is_missing = |id: &NodeId| {
        get_working_incarnation(*id).is_none() && map[*id].state != NodeState::ForceRemoved
    };
    let mut plan = RecoveryPlan {
        recovery: Recovery::Quorum,
        sources: survivors.clone(),
        returned_disks: copyset
            .missing_disks
            .iter()
            .filter_map(|id| get_working_incarnation(*id))
            .collect(),
        missing_disks: copyset
            .missing_disks
            .iter()
            .copied()
            .filter(is_missing)
            .collect(),
    };
    if survivors.len() >= QUORUM {
        return Some(plan);
    }

    // Without a quorum to seal, only their deaths stop the lost members from forming one.
    let lost_members = members.clone().filter(|member| !survivors.contains(member));
    if !lost_members.clone().all(|member| map.is_dead(member)) {
        return None;
    }
    // A registration proves a death, and the new incarnation's first heartbeat follows it shortly.
    let is_restarting = |node: &Node| {
        node.get_live_incarnation() != context.get_working_incarnation(node)
            && !context.is_overdue(node)
    };
    if lost_members
        .clone()
        .any(|member| is_restarting(&map[member.node]))
    {
        return None;
    }
    plan.sources.extend(
        lost_members
            .clone()
            .filter_map(|member| get_working_incarnation(member.node)),
    );
    plan.recovery = Recovery::Disks;

    // A placeholder never voted, so it holds nothing that the other members lack.
    let voters = members.filter(|member| !member.is_placeholder());
    let missing_nodes: Vec<NodeId> = voters
        .clone()
        .map(|voter| voter.node)
        .filter(is_missing)
        .collect();
    let Some(required_copy_count) = voters.clone().count().checked_sub(1) else {
        let is_starting = |id: NodeId| {
            is_missing(&id)
                && context.observations.get_downtime(context.now, id) < FIRST_START_TIMEOUT
        };
        let may_open = !lost_members.clone().any(|member| is_starting(member.node))
            && (plan.sources.len() >= QUORUM
                || lost_members
                    .clone()
                    .any(|member| context.is_overdue(&map[member.node])));
        return may_open.then_some(plan);
    };

    let has_copy = |voter: &Incarnation| {
        map.is_live(*voter)
            || get_working_incarnation(voter.node).is_some()
                && map[voter.node].disk_generations.contains(&voter.generation)
    };
    let has_complete_survivor = survivors
        .iter()
        .any(|survivor| !copyset.incomplete_members.contains(survivor));
    if copyset.has_deferred_copy() && !has_complete_survivor {
        // The only complete member may have lost its disk, which leaves the missing disks' copies.
        (missing_nodes.is_empty() && plan.missing_disks.is_empty()).then_some(plan)
    } else if missing_nodes.is_empty() || survivors.len() >= required_copy_count {
        Some(plan)
    } else if has_complete_survivor {
        plan.recovery = Recovery::Survivor;
        plan.missing_disks.extend(missing_nodes);
        plan.missing_disks.sort_unstable();
        plan.missing_disks.dedup();
        Some(plan)
    } else {
        let is_overdue = missing_nodes.iter().all(|id| context.is_overdue(&map[*id]));
        (is_overdue && voters.filter(has_copy).count() >= required_copy_count).then_some(plan)
    }
}
