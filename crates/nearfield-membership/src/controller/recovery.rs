//! Decides where a copyset's state can come from, given the members that it has lost.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_wire::Time;

use super::observations::Observations;
use super::verification::Verification;
use crate::ControlSettings;
use crate::map::*;
use crate::rules::Rule;

/// How long a new cluster's copyset waits for its third node before it opens with two.
const FIRST_START_TIMEOUT: Duration = Duration::from_secs(5);

/// How long two members must outlast the third before it counts as incomplete. Until then they
/// report its gaps, so that the disks of a power loss still qualify for a recovery.
const EXCLUSION_DELAY: Duration = Duration::from_secs(3);

/// The inputs of a planning pass besides the map.
pub(super) struct Context<'a> {
    pub now: Time,
    pub settings: &'a ControlSettings,
    pub observations: &'a Observations,
    pub verification: &'a Verification,
}

impl Context<'_> {
    /// Returns the incarnation of `node` that can take part in a reconfiguration now.
    pub fn get_working_incarnation(&self, node: &Node) -> Option<Incarnation> {
        node.get_live_incarnation()
            .filter(|incarnation| self.observations.is_responsive(self.now, *incarnation))
    }

    /// Returns the incarnation of `node` that can complete a reconfiguration as a receiver now.
    pub fn get_receiver(&self, node: &Node) -> Option<Incarnation> {
        self.get_working_incarnation(node)
            .filter(|incarnation| !self.observations.is_copy_stalled(*incarnation))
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
    /// Returns whether the shards reopen with the survivor and one other member, which copies the
    /// outcomes afterwards.
    pub fn defers_copy(&self, copyset: &Copyset, map: &ClusterMap) -> bool {
        let mut others = (self.sources.iter()).filter(|source| !copyset.has_member(**source));
        self.recovery == Recovery::Survivor
            && self.returned_disks.is_empty()
            && others.clone().count() + 1 == self.sources.len()
            && others.all(|source| estimate_backlog(copyset, *source, map) != Backlog::Recent)
    }
}

/// The outcomes that a receiver must copy before it can vote.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Backlog {
    /// At most those of a few seconds.
    Recent,
    /// Those of an outage of any length.
    Outage,
    All,
}

pub(super) fn estimate_backlog(
    copyset: &Copyset,
    receiver: Incarnation,
    map: &ClusterMap,
) -> Backlog {
    let has_disk = |voter: &Incarnation| {
        *voter == receiver
            || voter.node == receiver.node
                && map[voter.node].disk_generations.contains(&voter.generation)
    };
    let is_returned_disk = copyset.missing_disks.contains(&receiver.node)
        && !map[receiver.node].has_absent_generations();
    match copyset.iter_voters().find(has_disk) {
        None if is_returned_disk => Backlog::Outage,
        None => Backlog::All,
        Some(voter) if !copyset.incomplete_members.contains(&voter) => Backlog::Recent,
        Some(_) if copyset.has_deferred_copy() => Backlog::All,
        // A live member is listed for a gap, which its next poll closes.
        Some(voter) if voter == receiver => Backlog::Recent,
        Some(_) => Backlog::Outage,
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
    let replaced_disks =
        map.list_replaced_disks(copyset, |node| get_working_incarnation(node.id).is_some());
    let is_missing = |id: &NodeId| {
        replaced_disks.contains(id)
            || get_working_incarnation(*id).is_none() && map[*id].state != NodeState::ForceRemoved
    };
    let mut plan = RecoveryPlan {
        recovery: Recovery::Quorum,
        sources: survivors.clone(),
        returned_disks: copyset
            .missing_disks
            .iter()
            .filter(|id| !is_missing(id))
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
    let voters = copyset.iter_voters();
    // A node can provide its voter's disk while the copyset still misses an earlier one.
    let has_restarted_with_disk = |voter: &Incarnation| {
        get_working_incarnation(voter.node).is_some()
            && map[voter.node].disk_generations.contains(&voter.generation)
    };
    let missing_nodes: Vec<NodeId> = voters
        .clone()
        .filter(|voter| !has_restarted_with_disk(voter))
        .map(|voter| voter.node)
        .filter(is_missing)
        .collect();
    let may_have_newer_map = |id: &NodeId| context.verification.may_have_newer_map(map, *id);
    let Some(required_copy_count) = voters.clone().count().checked_sub(1) else {
        // A lost version of the map may have opened the copyset, and an empty disk looks like a new one.
        if context.verification.created_cluster_id != Some(map.get_cluster_id())
            && members
                .clone()
                .any(|member| may_have_newer_map(&member.node))
        {
            return None;
        }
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

    // In lost versions of the map, a missing member may have served without any gap report: with
    // another missing node, or with one whose disk has been rolled back since.
    if missing_nodes.iter().any(may_have_newer_map) && Rule::AwaitUnheardVoters.is_enforced() {
        return None;
    }

    let is_complete = |incarnation: &Incarnation| {
        !copyset.incomplete_members.contains(incarnation)
            && !context.observations.is_copy_stalled(*incarnation)
    };
    let has_complete_survivor = survivors.iter().any(is_complete);
    if copyset.has_deferred_copy() && !has_complete_survivor {
        // The only complete member may have lost its disk, which leaves the missing disks' copies.
        return (missing_nodes.is_empty() && plan.missing_disks.is_empty()).then_some(plan);
    } else if missing_nodes.is_empty() || survivors.len() >= required_copy_count {
        return Some(plan);
    }

    // A survivor's check tolerates one observer that has lost its gap reports, and these are two.
    if plan.sources.len() == REPLICA_COUNT {
        return None;
    }

    // Any disk that has been through a restart may be stale, so its copies count for nothing. The
    // shards continue only from sources that can show that they knew of every reported outcome.
    let has_copy = |voter: &Incarnation| map.is_live(*voter) || has_restarted_with_disk(voter);
    let is_overdue = missing_nodes.iter().all(|id| context.is_overdue(&map[*id]));
    let copies = voters.filter(has_copy);
    if !has_complete_survivor && !Rule::ProveTwoDisks.is_enforced() {
        return (is_overdue && copies.count() >= required_copy_count).then_some(plan);
    }
    // Identities that were running are then in doubt, so the third disk gets time to return.
    let has_two_disks = is_overdue
        && copies.filter(is_complete).count() >= QUORUM
        && plan.sources.iter().all(is_complete);
    (has_complete_survivor || has_two_disks).then(|| {
        plan.recovery = Recovery::Survivor;
        plan.missing_disks.extend(missing_nodes);
        plan.missing_disks.sort_unstable();
        plan.missing_disks.dedup();
        plan
    })
}

/// Maintains `Copyset::incomplete_members` among three voters. It affects only availability: no
/// coordinator bypasses a member unless that is listed there or has a gap on record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct IncompleteMembers {
    /// When this leader first saw each lost member that is not listed yet.
    loss_times: BTreeMap<Incarnation, Time>,
    /// The sum of all nodes' generations when each copyset's failed check was last retried.
    retry_generations: BTreeMap<CopysetId, u64>,
}

impl IncompleteMembers {
    pub fn update_copysets(&mut self, context: &Context, draft: &mut Draft) {
        let map = draft.get_base();
        let generation_sum = map
            .get_nodes()
            .iter()
            .map(|node| u64::from(node.generation))
            .sum();
        let loss_times = std::mem::take(&mut self.loss_times);
        for copyset in map.get_copysets() {
            let voters = copyset.iter_voters();
            // A reconfiguration may have opened or been abandoned in this version.
            if voters.clone().count() < REPLICA_COUNT
                || draft.get_copyset(copyset.id) != Some(copyset)
            {
                continue;
            }
            let (live, lost): (Members, Members) = voters.partition(|voter| draft.is_live(*voter));
            let incomplete_members = &copyset.incomplete_members;
            if let [member] = lost[..]
                && !incomplete_members.contains(&member)
            {
                let loss_time = *loss_times.get(&member).unwrap_or(&context.now);
                self.loss_times.insert(member, loss_time);
                let downtime = context.observations.get_downtime(context.now, member.node);
                if downtime.max(context.now - loss_time) >= EXCLUSION_DELAY
                    && live
                        .iter()
                        .all(|other| context.observations.is_responsive(context.now, *other))
                {
                    draft
                        .edit_copyset(copyset.id)
                        .incomplete_members
                        .push(member);
                }
            } else if copyset.next.is_none()
                && incomplete_members.iter().any(|source| map.is_live(*source))
                && self.retry_generations.insert(copyset.id, generation_sum) != Some(generation_sum)
            {
                // A check fails for lack of observers too, and the node that has started may be one.
                draft
                    .edit_copyset(copyset.id)
                    .incomplete_members
                    .retain(|source| !map.is_live(*source));
            }
        }
    }
}
