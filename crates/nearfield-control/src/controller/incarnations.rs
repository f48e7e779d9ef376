//! Evicts incarnations and declares them dead.

use nearfield_wire::Time;

use super::observations::Observations;
use crate::lease::Grantor;
use crate::map::*;
use crate::{Intent, LEASE_DURATION};

/// Acts on each incarnation's intent, its silence and the expiry of its lease.
pub(super) fn update_liveness(
    now: Time,
    observations: &Observations,
    grantor: &Grantor,
    draft: &mut Draft,
) {
    // Fencing may rely only on evictions and deaths that have committed.
    let map = draft.get_base();
    for record in map.iter_records() {
        let incarnation = record.incarnation;
        let intent = observations.get_intent(incarnation);
        if grantor.is_fenced(now, record, map) || intent == Intent::Leave {
            draft.declare_dead(incarnation);
        } else if observations.get_silence(now, incarnation) >= LEASE_DURATION {
            draft.advance_liveness(incarnation, Liveness::Evicting);
        } else if intent == Intent::Drain {
            draft.advance_liveness(incarnation, Liveness::Draining);
        }
    }
}
