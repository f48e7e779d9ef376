//! What passes between an operation and its driver.

use std::sync::Arc;

use nearfield_membership::{Incarnation, NodeId};

use super::LocatedOutcome;
use crate::ballot::BallotClock;
use crate::job::JobOperation;
use crate::message::ClaimMessage;
use crate::outcome::{OutcomeHeader, OutcomeRecord, OutcomeTimes};
use crate::topology::Topology;
use crate::{Ballot, FailureReason, ResetResult};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum OperationKind {
    Lookup,
    Claim {
        attempt: u8,
        /// Every attempt of a long function is a tracked claim.
        is_long: bool,
        /// The time until the callers' latest deadline. A crashed attempt lasts at least this long.
        wait_seconds: u32,
    },
    /// Saves the outcome of this node's execution, whose ballot is that of the claim.
    Save(Arc<OutcomeRecord>),
    /// `has_cleared` is set once a round has found an error or a dead attempt.
    Reset {
        has_cleared: bool,
        /// Set once a tombstone is sent. A retry must not clear the runs that it has allowed.
        store: Option<Box<ResetStore>>,
    },
    /// Replaces the grants of crashed nodes with a tombstone that counts their attempts.
    /// Unlike a grant it has these times, so that deletions and retention apply to it.
    RecordAttempts(Box<OutcomeTimes>),
    /// Reads or updates the register of a job. It keeps this kind when it concludes.
    Job(Box<JobOperation>),
}

impl OperationKind {
    pub const RESET: Self = Self::Reset {
        has_cleared: false,
        store: None,
    };
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ResetStore {
    pub ballot: Ballot,
    pub replaced: Option<OutcomeHeader>,
}

impl ResetStore {
    /// Returns whether `header` is this reset's tombstone or follows it, rather than being the
    /// replaced outcome, which a reader may have stored again.
    pub fn precedes(&self, header: OutcomeHeader) -> bool {
        let is_replaced = self.replaced.is_some_and(|replaced| {
            (replaced.kind, replaced.times) == (header.kind, header.times)
                && replaced.attempt <= header.attempt
        });
        header.ballot == self.ballot || (header.ballot > self.ballot && !is_replaced)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timer {
    Probe,
    Retransmit,
    Holder,
    Backoff { retry_count: u8 },
    Never,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum OperationResult {
    /// Two replicas have synced a tombstone that leaves no attempt.
    ExhaustionRecorded,
    /// `is_own` tells whether this operation's execution produced the content.
    Saved {
        outcome: LocatedOutcome,
        is_own: bool,
    },
    NotFound,
    Failed(FailureReason),
    Reset(ResetResult),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Send(NodeId, ClaimMessage),
    /// Replaces the operation's timer.
    SetTimer(Timer),
    /// The node has missed a probe.
    Suspect(NodeId),
    /// The replica is being bypassed, which its observers must record.
    ReportGap(Incarnation),
    Run {
        attempt: u8,
    },
    ReportAttached,
    Conclude(OperationResult),
}

/// The state that the operations of one node share.
pub(crate) struct Context<'a> {
    pub topology: &'a mut Topology,
    pub clock: &'a mut BallotClock,
    pub may_claim: bool,
    /// The replica that the next claim or store may omit at first.
    pub spare_node: Option<NodeId>,
    pub is_suspected: &'a dyn Fn(NodeId) -> bool,
    /// Tells whether the observers of a replica have recorded that it may miss outcomes now.
    pub may_bypass: &'a dyn Fn(Incarnation) -> bool,
    pub actions: &'a mut Vec<Action>,
}
