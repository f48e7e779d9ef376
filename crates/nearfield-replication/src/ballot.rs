//! Ballots, which order all claims and stores of an identity.

use std::fmt;

use nearfield_membership::{ConfigurationNumber, Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use crate::rule::Rule;

/// Identifies one round of one coordinator. A claim's ballot is also its sequence number.
///
/// A ballot is valid in one shard configuration, whose number is its most significant part. Replica
/// state is lost only together with an incarnation, so a ballot is above every forgotten one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub(crate) configuration: ConfigurationNumber,
    pub(crate) counter: u64,
    pub(crate) owner: Incarnation,
}

impl Ballot {
    /// Below every ballot that a coordinator creates.
    pub(crate) const ZERO: Self = Self {
        configuration: 0,
        counter: 0,
        owner: Incarnation::new(NodeId(0), 0),
    };

    /// Returns the highest ballot below this one, which a coordinator has created.
    pub(crate) fn get_predecessor(mut self) -> Self {
        self.owner.generation = self.owner.generation.saturating_sub(1);
        self
    }

    /// Returns the lowest ballot above this one.
    pub(crate) fn get_successor(mut self) -> Self {
        self.owner.generation = self.owner.generation.saturating_add(1);
        self
    }
}

impl fmt::Display for Ballot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}.{}.{}",
            self.configuration, self.counter, self.owner
        )
    }
}

impl fmt::Debug for Ballot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A Lamport clock that creates the ballots of one incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct BallotClock {
    owner: Incarnation,
    counter: u64,
}

impl BallotClock {
    pub fn new(owner: Incarnation) -> Self {
        Self { owner, counter: 0 }
    }

    pub fn create_ballot(&mut self, configuration: ConfigurationNumber) -> Ballot {
        if Rule::FreshBallots.is_enforced() || self.counter == 0 {
            self.counter = self.counter.saturating_add(1);
        }
        Ballot {
            configuration,
            counter: self.counter,
            owner: self.owner,
        }
    }

    pub fn observe_ballot(&mut self, ballot: Ballot) {
        self.counter = self.counter.max(ballot.counter);
    }
}

/// A claim that a quorum has granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct HeldClaim {
    pub ballot: Ballot,
    pub attempt: u8,
}

/// What a live executor tells the new members in a recovery without a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reassertion {
    pub claim: HeldClaim,
    /// The lost replicas may have saved the outcome, and a reader may have reported it.
    pub has_sent_store: bool,
}
