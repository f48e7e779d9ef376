//! Chooses the members of a copyset's next configuration.

use super::balancer::Balancer;
use super::recovery::{Context, RecoveryPlan};
use crate::map::*;

/// Returns the members that `copyset` needs after restarts, losses, drains and removals.
pub(super) fn choose_members(
    context: &Context,
    copyset: &Copyset,
    plan: &RecoveryPlan,
    balancer: &Balancer,
    map: &ClusterMap,
) -> Members {
    let get_successor = |member: &Incarnation| {
        context
            .get_working_incarnation(&map[member.node])
            .unwrap_or(Incarnation::new_placeholder(member.node))
    };
    let mut members: Members = copyset.current.members.iter().map(get_successor).collect();
    let lacks_quorum = members
        .iter()
        .filter(|member| !member.is_placeholder())
        .count()
        < QUORUM;
    // A restarted member catches up quickly, so it does not wait for a full copy to another node.
    if !lacks_quorum
        && members
            .iter()
            .any(|member| !member.is_placeholder() && !copyset.has_member(*member))
    {
        return members;
    }

    // With a quorum, one member changes at a time and a lost one goes first. The two members that
    // continue then serve through the seal.
    let is_draining =
        |member: &Incarnation| !member.is_placeholder() && !map[member.node].is_active();
    let has_one_copy = lacks_quorum || copyset.has_deferred_copy();
    let is_urgent = has_one_copy || members.iter().any(is_draining);
    let is_lost = |member: &Incarnation| {
        member.is_placeholder() && (is_urgent || context.is_overdue(&map[member.node]))
    };
    while let Some(index) = members
        .iter()
        .position(is_lost)
        .or_else(|| members.iter().position(is_draining))
        && let Some(candidate) = balancer.find_candidate(&members, Some(members[index].node))
        && (has_one_copy || balancer.may_receive(candidate))
    {
        members[index] = candidate;
        if !lacks_quorum || plan.defers_copy() {
            return members;
        }
    }

    // The cluster may have grown from two nodes, or shrunk to two.
    let removed_index = members
        .iter()
        .position(|member| map[member.node].state != NodeState::Member);
    if members.len() < REPLICA_COUNT {
        members.extend(
            balancer
                .find_candidate(&members, None)
                .filter(|candidate| balancer.may_receive(*candidate)),
        );
    } else if let Some(index) = removed_index
        && map
            .get_nodes()
            .iter()
            .filter(|node| node.state == NodeState::Member)
            .count()
            < REPLICA_COUNT
    {
        members.remove(index);
    }
    members
}
