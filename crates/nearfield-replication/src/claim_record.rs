//! What a replica knows about the unfinished claims of one identity.

use nearfield_membership::{ClusterMap, ConfigurationNumber, Incarnation};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::ballot::{HeldClaim, Reassertion};
use crate::rule::Rule;
use crate::{Ballot, MAX_ATTEMPTS};

/// The state of one claim only moves down this list, so merging takes the maximum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum ClaimState {
    Granted {
        attempt: u8,
    },
    /// The grant has ended. Its owner may have stored under the ballot, so the promise remains.
    Released,
    /// Nothing is ever stored under the ballot, so it needs no promise.
    Withdrawn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Claim {
    ballot: Ballot,
    state: ClaimState,
}

/// The claims and promises above the ballot of the stored outcome.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ClaimRecord {
    /// The latest claim of each incarnation, ordered by owner.
    claims: SmallVec<[Claim; 1]>,
    /// The highest promise to a prepare, or to a claim that its owner has replaced.
    promise_floor: Ballot,
    /// The latest survivor recovery that found this record.
    doubted_in: ConfigurationNumber,
    /// The latest recovery in which a live holder proved that nothing was saved.
    reasserted_in: ConfigurationNumber,
}

impl ClaimRecord {
    pub fn is_empty(&self) -> bool {
        self.claims.is_empty() && self.promise_floor == Ballot::ZERO
    }

    /// Returns whether the record holds more than withdrawals, which are safe to forget.
    pub fn has_promise(&self) -> bool {
        self.get_promise() != Ballot::ZERO
    }

    pub fn get_promise(&self) -> Ballot {
        self.iter_promises().max().unwrap_or(Ballot::ZERO)
    }

    fn iter_promises(&self) -> impl Iterator<Item = Ballot> {
        self.claims
            .iter()
            .filter(|claim| claim.state != ClaimState::Withdrawn)
            .map(|claim| claim.ballot)
            .chain((self.promise_floor != Ballot::ZERO).then_some(self.promise_floor))
    }

    /// Iterates over the grants of live and dead holders.
    pub fn iter_grants(&self) -> impl Iterator<Item = HeldClaim> {
        self.claims.iter().filter_map(|claim| match claim.state {
            ClaimState::Granted { attempt } => Some(HeldClaim {
                ballot: claim.ballot,
                attempt,
            }),
            _ => None,
        })
    }

    pub fn iter_live_grants(&self, map: &ClusterMap) -> impl Iterator<Item = Ballot> {
        self.iter_grants()
            .map(|grant| grant.ballot)
            .filter(|ballot| !map.is_dead(ballot.owner))
    }

    /// Iterates over the grants whose holders have left after a drain, and so had ended their claims.
    pub fn iter_left_grants(&self, map: &ClusterMap) -> impl Iterator<Item = Ballot> {
        self.iter_grants()
            .map(|grant| grant.ballot)
            .filter(|ballot| has_left(map, ballot.owner))
    }

    pub fn iter_dead_grants(&self, map: &ClusterMap) -> impl Iterator<Item = HeldClaim> {
        self.iter_grants()
            .filter(|grant| map.is_dead(grant.ballot.owner) && !has_left(map, grant.ballot.owner))
    }

    pub fn find_dead_ballot(&self, map: &ClusterMap) -> Option<Ballot> {
        self.iter_dead_grants(map).map(|grant| grant.ballot).max()
    }

    /// Returns the number of attempts that dead holders and the worker of `crashed_claim` have used.
    ///
    /// A configuration that continues from a survivor may grant a first attempt that the lost
    /// replicas have granted too. Both are in the record once their disks have returned.
    pub fn get_dead_attempt(&self, map: &ClusterMap, crashed_claim: Option<HeldClaim>) -> u8 {
        let mut dead_grants = self.iter_dead_grants(map).chain(crashed_claim);
        let Some(first) = dead_grants.next() else {
            return 0;
        };
        dead_grants.fold(first.attempt, |attempt, grant| {
            let is_repeated = grant.ballot.configuration != first.ballot.configuration
                && Rule::CountAttemptsPerConfiguration.is_enforced();
            attempt.max(if is_repeated {
                MAX_ATTEMPTS
            } else {
                grant.attempt
            })
        })
    }

    /// Returns whether a round from before a survivor recovery may have saved an outcome.
    pub fn is_in_doubt(&self) -> bool {
        self.doubted_in > self.reasserted_in
            && self
                .iter_promises()
                .any(|promise| promise.configuration < self.doubted_in)
    }

    pub fn mark_in_doubt(&mut self, recovery: ConfigurationNumber) {
        if Rule::DoubtUnfinishedClaims.is_enforced() {
            self.doubted_in = self.doubted_in.max(recovery);
        }
    }

    pub fn raise_promise(&mut self, ballot: Ballot) {
        self.promise_floor = self.promise_floor.max(ballot);
    }

    pub fn grant_claim(&mut self, HeldClaim { ballot, attempt }: HeldClaim) {
        self.merge_claim(Claim {
            ballot,
            state: ClaimState::Granted { attempt },
        });
    }

    pub fn reassert_claim(&mut self, reassertion: Reassertion, recovery: ConfigurationNumber) {
        if Rule::ReassertClaims.is_enforced() {
            self.grant_claim(reassertion.claim);
            if !reassertion.has_sent_store || !Rule::StoreKeepsDoubt.is_enforced() {
                self.reasserted_in = self.reasserted_in.max(recovery);
            }
        }
    }

    /// Returns whether the owner of `ballot` has ended that claim or made a later one.
    pub fn has_ended(&self, ballot: Ballot) -> bool {
        let ended = Claim {
            ballot,
            state: ClaimState::Released,
        };
        self.claims
            .iter()
            .any(|claim| claim.ballot.owner == ballot.owner && *claim >= ended)
    }

    pub fn withdraw_claim(&mut self, ballot: Ballot) {
        if !Rule::SequencedReleases.is_enforced() {
            self.claims
                .retain(|claim| claim.ballot.owner != ballot.owner);
        }
        self.merge_claim(Claim {
            ballot,
            state: ClaimState::Withdrawn,
        });
    }

    /// Ends the grants of the owner of `ballot`, up to `ballot`.
    pub fn release_claim(&mut self, ballot: Ballot) {
        let state = if Rule::ReleaseKeepsPromise.is_enforced() {
            ClaimState::Released
        } else {
            ClaimState::Withdrawn
        };
        for claim in &mut self.claims {
            if claim.ballot.owner == ballot.owner && claim.ballot <= ballot {
                claim.state = claim.state.max(state);
            }
        }
    }

    /// Drops what an outcome stored under `ballot` makes irrelevant. That ballot had a quorum
    /// without another live holder, so no lower claim can still be running.
    pub fn discard_up_to(&mut self, ballot: Ballot) {
        self.claims.retain(|claim| claim.ballot > ballot);
        if self.promise_floor <= ballot {
            self.promise_floor = Ballot::ZERO;
        }
    }

    /// Adds another replica's knowledge. Merging is commutative and idempotent.
    pub fn merge_record(&mut self, other: &Self) {
        if Rule::MergeGrants.is_enforced() {
            other
                .claims
                .iter()
                .for_each(|claim| self.merge_claim(*claim));
        }
        if Rule::MergePromises.is_enforced() {
            self.raise_promise(other.promise_floor);
        }
        self.doubted_in = self.doubted_in.max(other.doubted_in);
        self.reasserted_in = self.reasserted_in.max(other.reasserted_in);
    }

    fn merge_claim(&mut self, claim: Claim) {
        match self
            .claims
            .binary_search_by_key(&claim.ballot.owner, |known| known.ballot.owner)
        {
            Err(index) => self.claims.insert(index, claim),
            Ok(index) => {
                let known = self.claims[index];
                let (older, newer) = (known.min(claim), known.max(claim));
                if older.ballot < newer.ballot && older.state != ClaimState::Withdrawn {
                    self.raise_promise(older.ballot);
                }
                self.claims[index] = newer;
            }
        }
    }
}

fn has_left(map: &ClusterMap, holder: Incarnation) -> bool {
    (map.get_node(holder.node)).is_some_and(|node| node.has_left(holder.generation))
        && Rule::LeaveReleasesGrants.is_enforced()
}
