//! Decides when a draining node may exit.
//!
//! A node that an operator has drained moves its shards first. One that drains by itself, for a
//! restart, keeps them and afterwards copies only what it missed. It stays `Active` until it may exit.

use std::time::Duration;

use super::balancer::ShardBalancer;
use super::recovery::Context;
use crate::LifecycleState;
use crate::lease::get_witness_quorum;
use crate::map::*;

/// How long a draining node stays for shards that cannot move and would lack a quorum without it.
/// It covers another member's restart or eviction.
const QUORUM_WAIT_TIMEOUT: Duration = Duration::from_secs(30);
/// After this much of that wait, the other member is replaced without the usual `repair_delay`.
pub(super) const URGENT_REPAIR_DELAY: Duration = Duration::from_secs(15);

impl Context<'_> {
    /// Returns whether `node` is an active compute node, and has not begun to drain by itself.
    pub fn is_serving(&self, node: &Node) -> bool {
        !node.is_witness
            && node.is_active()
            && self.observations.get_intent(node.get_latest_incarnation()) == LifecycleState::Serve
    }
}

pub(super) fn finish_drains(context: &Context, balancer: &ShardBalancer, draft: &mut Draft) {
    let Context {
        now, observations, ..
    } = *context;
    for record in draft.get_base().iter_records() {
        let exit_delay = observations.get_exit_delay(now, record.incarnation);
        let keeps_shards = match draft
            .get_record(record.incarnation)
            .map(|record| record.liveness)
        {
            Some(Liveness::Active) if exit_delay.is_some() => true,
            Some(Liveness::Draining) if record.liveness == Liveness::Draining => false,
            _ => continue,
        };
        if may_exit(context, record.incarnation, keeps_shards, balancer, draft)
            && !is_needed_witness(context, record, draft)
        {
            draft.advance_liveness(record.incarnation, Liveness::Drained);
        }
    }
}

/// Returns whether a run could lose its lease if `witness` became drained and the controllers stopped next.
/// Drained nodes then exit, but stay in the witness sets. So many nodes exit in rounds, as the sets shrink.
fn is_needed_witness(context: &Context, witness: &IncarnationRecord, draft: &Draft) -> bool {
    let (now, observations, witness_id) = (context.now, context.observations, witness.incarnation);
    let is_staying = |member: &&Incarnation| {
        **member != witness_id
            && (draft.get_record(**member))
                .is_some_and(|record| record.liveness < Liveness::Drained)
    };
    let is_overdue = observations.get_exit_delay(now, witness_id) >= Some(QUORUM_WAIT_TIMEOUT);
    let group = witness
        .witness_sets
        .last()
        .map_or(&[][..], |set| &set.members);
    let has_other_groups = draft.iter_records().any(|record| {
        record.liveness != Liveness::Evicting && !group.contains(&record.incarnation)
    });
    (group.iter().filter(is_staying))
        .filter(|holder| observations.is_responsive(now, **holder))
        .filter_map(|holder| draft.get_record(*holder))
        .any(|holder| {
            // A serving holder may start runs for ever, and a set of two cannot shrink to a quorum. In the
            // only group, the replicas of its claims stay anyway.
            let has_runs = observations.has_runs(holder.incarnation);
            let may_wait = |set: &WitnessSet| match observations.get_intent(holder.incarnation) {
                LifecycleState::Serve => {
                    !is_overdue && set.members.len() > QUORUM || has_runs && has_other_groups
                }
                _ => has_runs,
            };
            holder.witness_sets.iter().any(|set| {
                may_wait(set)
                    && set.members.contains(&witness_id)
                    && set.members.iter().filter(is_staying).count()
                        < get_witness_quorum(set.members.len())
            })
        })
}

fn may_exit(
    context: &Context,
    incarnation: Incarnation,
    keeps_shards: bool,
    balancer: &ShardBalancer,
    draft: &Draft,
) -> bool {
    let Context {
        now, observations, ..
    } = *context;
    let id = incarnation.node;
    let mut copysets = draft
        .get_copysets()
        .iter()
        .filter(|copyset| copyset.depends_on(id));
    // A removed node's disk will not return.
    if draft[id].state != NodeState::Member {
        return copysets.next().is_none();
    }

    let is_cluster_stopping = !draft
        .get_nodes()
        .iter()
        .any(|node| context.is_serving(node));
    let may_break_quorum = is_cluster_stopping
        || observations.get_exit_delay(now, incarnation) >= Some(QUORUM_WAIT_TIMEOUT);
    let is_staying = |member: &&Incarnation| {
        member.node != id
            && draft
                .get_record(**member)
                .is_some_and(|record| record.liveness < Liveness::Drained)
            && observations.is_responsive(now, **member)
    };
    copysets.all(|copyset| {
        let members = &copyset.current.members;
        let is_changing =
            copyset.next.is_some() || draft.get_base().get_copyset(copyset.id) != Some(copyset);
        let keeps_quorum = members.iter().filter(is_staying).count() >= QUORUM;
        // A restart does not wait for a bulk copy, which takes as long as the store is large.
        if keeps_shards && (keeps_quorum || is_cluster_stopping) {
            return !copyset.is_sealed();
        }
        let can_move = !keeps_shards
            && draft.count_live_members(copyset) >= QUORUM
            && balancer.find_candidate(members, Some(id)).is_some();
        !is_changing && !can_move && (keeps_quorum || may_break_quorum || members.len() <= QUORUM)
    })
}
