//! Evicts incarnations and declares them dead.

use nearfield_wire::Time;

use super::observations::Observations;
use crate::lease::Grantor;
use crate::map::*;
use crate::{LEASE_DURATION, LifecycleState};

/// Acts on each incarnation's intent, its silence and the expiry of its lease.
///
/// When most nodes are silent, the fault is more likely this leader's, and they may be serving on
/// their witnesses' leases. Only those in `confirmed_dead` are then evicted.
pub(super) fn update_liveness(
    now: Time,
    observations: &Observations,
    grantor: &Grantor,
    confirmed_dead: &[NodeId],
    draft: &mut Draft,
) {
    // Fencing may rely only on evictions and deaths that have committed.
    let map = draft.get_base();
    let live = map
        .get_nodes()
        .iter()
        .filter_map(|node| node.get_live_incarnation());
    let silent = live
        .clone()
        .filter(|incarnation| !observations.is_responsive(now, *incarnation));
    let is_majority_silent = 2 * silent.count() > live.count();
    for record in map.iter_records() {
        let incarnation = record.incarnation;
        let intent = observations.get_intent(incarnation);
        if intent == LifecycleState::Leave {
            (draft.edit_node(incarnation.node)).record_leave(incarnation.generation);
        } else if grantor.is_fenced(now, record, map) {
            draft.declare_dead(incarnation);
        } else if observations.get_silence(now, incarnation) >= LEASE_DURATION
            && (!is_majority_silent || confirmed_dead.contains(&incarnation.node))
        {
            draft.advance_liveness(incarnation, Liveness::Evicting);
        }
    }
}
