//! Makes sure that every quorum can tell that a job has finished, once a device may have its outcome.
//!
//! A job and its outcome are stored by two quorums, which may share only one replica. So each vote
//! for either record says whether the replica has both, and only two equal votes form a quorum. The
//! record that reaches the shared replica last is then saved only once a second replica has both.

use nearfield_membership::QUORUM;
use serde::{Deserialize, Serialize};

use crate::Ballot;
use crate::rule::Rule;

/// What a replica knows that has both a pending job and its outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum JobEvidence {
    /// The replica will end this generation when the outcome is removed.
    Retained(Ballot),
    /// The replica needs a later map to decide whether they belong together.
    Undecided,
}

impl JobEvidence {
    /// `votes` are those of the replicas that have stored one record, with `None` if they lack the other.
    pub fn has_quorum(votes: impl Iterator<Item = Option<Self>> + Clone) -> bool {
        let is_quorum = |vote| votes.clone().filter(|other| *other == vote).count() >= QUORUM;
        (votes.clone()).any(|vote| vote != Some(Self::Undecided) && is_quorum(vote))
            || !Rule::QuorumRetainsOutcome.is_enforced()
    }
}
