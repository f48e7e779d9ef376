//! The side of a lease that its holder runs.

use std::collections::BTreeMap;

use nearfield_wire::Time;

use super::{CLAIM_MARGIN, LEASE_DURATION, STOP_MARGIN, get_witness_quorum};
use crate::rules::Rule;
use crate::{Incarnation, LeaseRequest};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Holder {
    expiry: Option<Time>,
    /// The start of the latest lease that each witness agreed to.
    witness_renewals: BTreeMap<Incarnation, Time>,
}

impl Holder {
    pub fn get_expiry(&self) -> Option<Time> {
        self.expiry
    }

    pub fn is_valid(&self, now: Time) -> bool {
        self.expiry.is_some_and(|expiry| now < expiry)
    }

    pub fn get_claim_deadline(&self) -> Time {
        self.expiry
            .map_or(Time::ZERO, |expiry| expiry - CLAIM_MARGIN)
    }

    pub fn get_stop_time(&self) -> Time {
        self.expiry
            .map_or(Time::ZERO, |expiry| expiry - STOP_MARGIN)
    }

    /// Returns when a kernel timer must kill the process, in case it does not run again until then.
    ///
    /// From the stop time on, the node sends nothing for its claims. Once its runs have ended too, it
    /// is as good as dead to other nodes, and may stay to serve reads.
    pub fn get_kill_time(&self, now: Time, holds_claims: bool, has_runs: bool) -> Option<Time> {
        let is_stopped = now >= self.get_stop_time();
        let needs_timer = has_runs && (!is_stopped || Rule::KillUntilRunsEnd.is_enforced())
            || holds_claims && !is_stopped && Rule::KillUntilClaimsStop.is_enforced();
        self.expiry.filter(|_| needs_timer)
    }

    pub fn handle_controller_renewal(&mut self, now: Time, request: LeaseRequest) {
        self.extend_from(get_lease_start(now, request));
    }

    /// Counts a renewal from `witness` if it is one of `witnesses`, the holder's newest set.
    pub fn handle_witness_renewal(
        &mut self,
        now: Time,
        request: LeaseRequest,
        witness: Incarnation,
        witnesses: &[Incarnation],
    ) {
        let start = self.witness_renewals.entry(witness).or_default();
        *start = get_lease_start(now, request).max(*start);
        if Rule::IgnoreFormerWitnesses.is_enforced() {
            self.witness_renewals
                .retain(|witness, _| witnesses.contains(witness));
        }
        let mut starts = Vec::from_iter(self.witness_renewals.values().copied());
        starts.sort_unstable();
        let quorum = match Rule::RenewByMajority.is_enforced() {
            true => get_witness_quorum(witnesses.len()),
            false => witnesses.len() / 2,
        };
        if let Some(&start) = starts.iter().nth_back(quorum - 1) {
            self.extend_from(start);
        }
    }

    fn extend_from(&mut self, start: Time) {
        self.expiry = self.expiry.max(Some(start + LEASE_DURATION));
        self.witness_renewals
            .retain(|_, renewal_start| *renewal_start > start);
    }
}

fn get_lease_start(now: Time, request: LeaseRequest) -> Time {
    if Rule::CountFromSendTime.is_enforced() {
        Time::from_nanos(request.sent_at_nanos).min(now)
    } else {
        now
    }
}
