//! The side of a lease that a witness runs.

use std::collections::BTreeMap;

use nearfield_wire::Time;

use super::{FENCING_DELAY, Holder};
use crate::rules::Rule;
use crate::{ClusterMap, Incarnation, Liveness};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Witness {
    last_renewals: BTreeMap<Incarnation, Time>,
}

impl Witness {
    /// Returns whether to renew the lease of `holder`, and records the renewal if so.
    pub fn try_renew(
        &mut self,
        now: Time,
        holder: Incarnation,
        map: &ClusterMap,
        own_lease: &Holder,
    ) -> bool {
        let may_renew = (map.is_live(holder) || !Rule::RefuseEvicting.is_enforced())
            && (own_lease.is_valid(now) || !Rule::WitnessNeedsLease.is_enforced());
        if may_renew {
            self.last_renewals
                .retain(|_, renewed_at| now < *renewed_at + FENCING_DELAY);
            self.last_renewals.insert(holder, now);
        }
        may_renew
    }

    /// Returns the evicting holders of `witness` whose leases from it have all run out. Eviction is
    /// irreversible, so a refusal stays true however late it arrives.
    pub fn list_refusals(
        &self,
        now: Time,
        witness: Incarnation,
        map: &ClusterMap,
    ) -> Vec<Incarnation> {
        map.iter_records()
            .filter(|record| record.liveness == Liveness::Evicting)
            .filter(|record| {
                record
                    .witness_sets
                    .iter()
                    .any(|set| set.members.contains(&witness))
            })
            .map(|record| record.incarnation)
            .filter(|holder| {
                self.last_renewals
                    .get(holder)
                    .is_none_or(|renewed_at| now >= *renewed_at + FENCING_DELAY)
                    || !Rule::DelayRefusal.is_enforced()
            })
            .collect()
    }
}
