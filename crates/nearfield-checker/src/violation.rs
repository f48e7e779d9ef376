//! The ways in which a history can break a promise.

use crate::IdentityId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ViolationKind {
    /// P1: a device received a result of another identity, or an incorrect answer.
    WrongResult,
    /// P2: a request got no reply.
    MissingReply,
    /// P2: a request got more than one reply.
    DuplicateReply,
    /// P2: a reply arrived after the deadline.
    LateReply,
    /// P3: an identity with a delivered result later gave other bytes or a permanent failure.
    ChangedResult,
    /// P3: an execution started after a device had received the result.
    ExecutionAfterSave,
    /// P4: an execution started while an earlier executor was alive, or for a third time.
    DuplicateExecution,
    /// P5: a device waited more than 3 s without progress or a reply.
    LateFailureNotice,
    /// P5: a device got `progress-timeout` although it had recently received progress.
    EarlyFailureNotice,
}

impl ViolationKind {
    pub const ALL: [Self; 9] = [
        Self::WrongResult,
        Self::MissingReply,
        Self::DuplicateReply,
        Self::LateReply,
        Self::ChangedResult,
        Self::ExecutionAfterSave,
        Self::DuplicateExecution,
        Self::LateFailureNotice,
        Self::EarlyFailureNotice,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::WrongResult => "wrong_result",
            Self::MissingReply => "missing_reply",
            Self::DuplicateReply => "duplicate_reply",
            Self::LateReply => "late_reply",
            Self::ChangedResult => "changed_result",
            Self::ExecutionAfterSave => "execution_after_save",
            Self::DuplicateExecution => "duplicate_execution",
            Self::LateFailureNotice => "late_failure_notice",
            Self::EarlyFailureNotice => "early_failure_notice",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub kind: ViolationKind,
    pub identity: IdentityId,
    /// When the offending request was sent, or the offending execution started.
    pub at_us: u64,
    /// The records involved, for a person to read.
    pub evidence: String,
}
