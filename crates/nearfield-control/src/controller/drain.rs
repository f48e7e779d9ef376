//! Decides when a draining node may exit.

use std::time::Duration;

use super::balancer::Balancer;
use super::recovery::Context;
use crate::map::*;

/// How long a draining node stays for shards that cannot move and would lack a quorum without it.
/// It covers another member's restart or eviction.
const QUORUM_WAIT_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) fn finish_drains(context: &Context, balancer: &Balancer, draft: &mut Draft) {
    for record in draft
        .get_base()
        .iter_records()
        .filter(|record| record.liveness == Liveness::Draining)
    {
        if may_exit(context, record.incarnation, balancer, draft) {
            draft.advance_liveness(record.incarnation, Liveness::Drained);
        }
    }
}

fn may_exit(
    context: &Context,
    incarnation: Incarnation,
    balancer: &Balancer,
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

    let is_cluster_stopping = !draft.get_nodes().iter().any(|node| node.is_active());
    let may_break_quorum = is_cluster_stopping
        || observations.get_drain_duration(now, incarnation) >= QUORUM_WAIT_TIMEOUT;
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
        let can_move = draft.count_live_members(copyset) >= QUORUM
            && balancer.find_candidate(members, Some(id)).is_some();
        !is_changing && !can_move && (keeps_quorum || may_break_quorum || members.len() <= QUORUM)
    })
}
