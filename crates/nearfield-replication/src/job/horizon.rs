//! Orders a submit against the removals of its identity's outcomes.

use serde::{Deserialize, Serialize};

use crate::lifetimes::Lifetimes;
use crate::outcome::{OutcomeHeader, OutcomeRecord};
use crate::rule::Rule;
use crate::{Ballot, OutcomeKind};

/// The removals that a replica has applied. A submit merges the horizons of a quorum, which then cover
/// every removal that was complete before it. A replica that has missed one still has that outcome,
/// and must not take it for the job's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct RemovalHorizon {
    /// A reset or a crash has superseded the outcomes up to this ballot.
    tombstone_ballot: Ballot,
    /// The deletions and retentions of this map apply.
    map_version: u64,
    /// The committed value of the age counter.
    age_seconds: u64,
}

impl RemovalHorizon {
    /// `header` is that of the identity's outcome or tombstone on this replica.
    pub fn new(lifetimes: &Lifetimes, header: Option<OutcomeHeader>) -> Self {
        let tombstone_ballot = header.and_then(|header| match header.kind {
            OutcomeKind::Tombstone => Some(header.ballot),
            _ => header.tombstone_ballot,
        });
        Self {
            tombstone_ballot: tombstone_ballot.unwrap_or_default(),
            map_version: lifetimes.map_version,
            age_seconds: lifetimes.age.get_seconds().unwrap_or(0),
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.tombstone_ballot = self.tombstone_ballot.max(other.tombstone_ballot);
        self.map_version = self.map_version.max(other.map_version);
        self.age_seconds = self.age_seconds.max(other.age_seconds);
    }

    /// Returns whether the horizon has deletions or retentions that `lifetimes` may lack.
    pub fn has_later_map(self, lifetimes: &Lifetimes) -> bool {
        lifetimes.map_version < self.map_version && Rule::SubmitFollowsRemovals.is_enforced()
    }

    /// Returns whether `outcome`, which is live under `lifetimes`, has been reset or has expired within
    /// the horizon.
    pub fn covers_outcome(self, outcome: &OutcomeRecord, lifetimes: &Lifetimes) -> bool {
        let is_covered = outcome.header.ballot <= self.tombstone_ballot
            || (lifetimes.get_expiry(outcome)).is_some_and(|expiry| expiry <= self.age_seconds);
        is_covered && Rule::SubmitFollowsRemovals.is_enforced()
    }
}
