//! Chooses the members of a copyset's next configuration.

use super::balancer::ShardBalancer;
use super::drain::URGENT_REPAIR_DELAY;
use super::recovery::{Backlog, Context, RecoveryPlan, estimate_backlog};
use crate::map::*;

/// Returns the members that `copyset` needs after restarts, losses, drains and removals.
///
/// A node whose disk cannot receive shards gets a placeholder, like one that is down, unless
/// it is in `kept_members`.
pub(super) fn choose_members(
    context: &Context,
    copyset: &Copyset,
    plan: &RecoveryPlan,
    kept_members: &[Incarnation],
    balancer: &ShardBalancer,
    map: &ClusterMap,
) -> Members {
    let get_successor = |member: &Incarnation| {
        let node = &map[member.node];
        (context.get_working_incarnation(node))
            .filter(|incarnation| kept_members.contains(incarnation))
            .or(context.get_receiver(node))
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
        if plan.recovery != Recovery::Quorum {
            omit_slowest_receiver(copyset, &mut members, map);
        }
        return members;
    }

    // With a quorum, one member changes at a time and a lost one goes first. The two members that
    // continue then serve through the seal.
    let is_draining = |member: &Incarnation| {
        let node = &map[member.node];
        context.get_working_incarnation(node).is_some() && must_move_shards(node)
    };
    let is_waiting_to_exit = |member: &Incarnation| {
        context.observations.get_exit_delay(context.now, *member) >= Some(URGENT_REPAIR_DELAY)
    };
    let has_one_copy = lacks_quorum || copyset.has_deferred_copy();
    let is_urgent = has_one_copy
        || members
            .iter()
            .any(|member| is_draining(member) || is_waiting_to_exit(member));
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
        if !lacks_quorum || plan.defers_copy(copyset, map) {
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
            .iter_compute_nodes()
            .filter(|node| node.state == NodeState::Member)
            .count()
            < REPLICA_COUNT
    {
        members.remove(index);
    }
    members
}

/// Replaces one of three receivers with a placeholder, if its copy would prolong an outage. It remains
/// a source, and the next reconfiguration adds it while the other two serve.
fn omit_slowest_receiver(copyset: &Copyset, members: &mut Members, map: &ClusterMap) {
    let receivers = members.iter_mut().filter(|member| !member.is_placeholder());
    let receivers = Vec::from_iter(receivers);
    if receivers.len() == REPLICA_COUNT
        && copyset.has_opened()
        && let Some((backlog, slowest)) = (receivers.into_iter())
            .map(|receiver| (estimate_backlog(copyset, *receiver, map), receiver))
            .max_by_key(|(backlog, _)| *backlog)
        && backlog > Backlog::Recent
    {
        *slowest = Incarnation::new_placeholder(slowest.node);
    }
}

/// A member that is `Drained` is about to exit, with whichever shards it still has.
fn must_move_shards(node: &Node) -> bool {
    node.state != NodeState::Member || node.get_liveness() == Some(Liveness::Draining)
}

/// Returns whether `copyset` is copying to a replacement for a node that is back with its disk. That
/// node catches up sooner.
pub(super) fn is_repair_obsolete(context: &Context, copyset: &Copyset, map: &ClusterMap) -> bool {
    let Some(next) = &copyset.next else {
        return false;
    };
    let has_returned = |member: &Incarnation| {
        let node = &map[member.node];
        node.is_active()
            && node.disk_generations.contains(&member.generation)
            && context.get_receiver(node).is_some()
            && !next
                .configuration
                .members
                .iter()
                .any(|other| other.node == node.id)
    };
    next.phase == Phase::Copying
        && next.recovery == Recovery::Quorum
        && copyset.current.members.iter().any(has_returned)
}
