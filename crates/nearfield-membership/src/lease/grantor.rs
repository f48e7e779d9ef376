//! The side of a lease that the leading controller runs.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use nearfield_wire::Time;

use super::{FENCING_DELAY, get_witness_quorum};
use crate::rules::Rule;
use crate::{
    ClusterMap, Incarnation, IncarnationRecord, LeaseRequest, Liveness, Members, NodeState,
    WitnessSet,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct LastRequest {
    received_at: Time,
    map_version: u64,
}

/// The lease state of one term of leadership. Every `map` argument is the committed map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Grantor {
    /// No earlier leader renewed a lease, or committed a death, after this time.
    elected_at: Time,
    last_requests: BTreeMap<Incarnation, LastRequest>,
    /// When each of the recent deaths committed.
    death_times: BTreeMap<Incarnation, Time>,
    /// Pairs of an evicting holder and a witness that has stopped renewing it.
    refusals: BTreeSet<(Incarnation, Incarnation)>,
    /// Requests that arrived after the running quorum confirmation began.
    waiting_requests: BTreeMap<Incarnation, LeaseRequest>,
    /// Requests that the running quorum confirmation covers.
    covered_requests: BTreeMap<Incarnation, LeaseRequest>,
}

impl Grantor {
    pub fn new(now: Time) -> Self {
        let elected_at = if Rule::RestartTimers.is_enforced() {
            now
        } else {
            Time::ZERO
        };
        Self {
            elected_at,
            ..Self::default()
        }
    }

    /// Queues a renewal. The request also counts as one for fencing, which covers every lease from
    /// the witness sets that `map_version` retires.
    pub fn handle_request(
        &mut self,
        now: Time,
        request: LeaseRequest,
        map_version: u64,
        map: &ClusterMap,
    ) {
        if map.is_live(request.holder) {
            let last_request = self.last_requests.entry(request.holder).or_default();
            *last_request = LastRequest {
                received_at: now,
                map_version: map_version.max(last_request.map_version),
            };
            self.waiting_requests.insert(request.holder, request);
        }
    }

    pub fn handle_refusal(&mut self, holder: Incarnation, witness: Incarnation, map: &ClusterMap) {
        if map.get_record(holder).is_some() {
            self.refusals.insert((holder, witness));
        }
    }

    /// Records that the death of `incarnation` has committed.
    pub fn handle_death(&mut self, now: Time, incarnation: Incarnation) {
        self.death_times
            .retain(|_, died_at| now < *died_at + FENCING_DELAY);
        self.death_times.insert(incarnation, now);
        self.last_requests.remove(&incarnation);
        self.refusals.retain(|(holder, _)| *holder != incarnation);
    }

    /// Marks the start of a quorum confirmation.
    pub fn begin_confirmation(&mut self) {
        self.covered_requests = mem::take(&mut self.waiting_requests);
    }

    /// Ends the quorum confirmation and returns the requests to answer with a renewal.
    pub fn end_confirmation(&mut self, is_confirmed: bool, map: &ClusterMap) -> Vec<LeaseRequest> {
        let may_renew = is_confirmed || !Rule::ConfirmQuorum.is_enforced();
        let requests = mem::take(&mut self.covered_requests).into_values();
        requests
            .filter(|request| may_renew && map.is_live(request.holder))
            .collect()
    }

    /// Returns the witness sets of a live `record` in map `version`, given its newest witnesses.
    pub fn compute_witness_sets(
        &self,
        record: &IncarnationRecord,
        members: Members,
        version: u64,
    ) -> Vec<WitnessSet> {
        let acknowledged_version = self
            .last_requests
            .get(&record.incarnation)
            .map_or(0, |request| request.map_version);
        let first_index = record
            .witness_sets
            .iter()
            .rposition(|set| set.since_version <= acknowledged_version);
        let mut sets = record.witness_sets[first_index.unwrap_or(0)..].to_vec();
        if sets.last().is_none_or(|set| set.members != members) {
            sets.push(WitnessSet {
                since_version: version,
                members,
            });
        }
        sets
    }

    /// Returns whether `record` is evicting and all its leases have run out.
    pub fn is_fenced(&self, now: Time, record: &IncarnationRecord, map: &ClusterMap) -> bool {
        let last_request = self.last_requests.get(&record.incarnation);
        let renewed_at = last_request.map_or(self.elected_at, |request| request.received_at);
        // With `--force` the operator vouches for a node that was lost together with its witnesses.
        let is_forced = map[record.incarnation.node].state == NodeState::ForceRemoved;
        record.liveness == Liveness::Evicting
            && now >= renewed_at + FENCING_DELAY
            && (is_forced || self.is_fenced_by_witnesses(now, record, map))
    }

    /// Returns whether no witness set that the holder may be using can still form a quorum.
    fn is_fenced_by_witnesses(
        &self,
        now: Time,
        record: &IncarnationRecord,
        map: &ClusterMap,
    ) -> bool {
        let is_refusing = |witness: Incarnation| {
            let died_at = self
                .death_times
                .get(&witness)
                .copied()
                .unwrap_or(self.elected_at);
            self.refusals.contains(&(record.incarnation, witness))
                || map.is_dead(witness)
                    && (now >= died_at + FENCING_DELAY || !Rule::DelayDeadWitness.is_enforced())
        };
        let is_fenced = |set: &WitnessSet| {
            set.members
                .iter()
                .filter(|witness| !is_refusing(**witness))
                .count()
                < get_witness_quorum(set.members.len())
        };
        match &record.witness_sets[..] {
            [_, .., newest] if !Rule::AskAcknowledgedWitnesses.is_enforced() => is_fenced(newest),
            [acknowledged, ..] if !Rule::AskLaterWitnesses.is_enforced() => is_fenced(acknowledged),
            sets => sets.iter().all(is_fenced),
        }
    }
}
