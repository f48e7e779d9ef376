//! Outcomes, and the records in which replicas store them.

use std::ops::Range;

use bytes::Bytes;
use nearfield_membership::{AgeOrigin, Deletion};
use nearfield_wire::{Identity, OutcomeClass};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Ballot;
use crate::ballot::HeldClaim;
use crate::job::JobBody;
use crate::limits::{MAX_INLINE_BYTES, SEGMENT_BYTES};
use crate::migration::ProvisionalDate;
use crate::rule::Rule;

/// What an execution produced.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    Result(Bytes),
    /// The message of a function's error or timeout.
    Error(String),
}

impl Outcome {
    pub(crate) fn into_parts(self) -> (OutcomeKind, Bytes) {
        match self {
            Self::Result(content) => (OutcomeKind::Result, content),
            Self::Error(message) => (OutcomeKind::Error, message.into()),
        }
    }

    pub(crate) fn from_parts(kind: OutcomeKind, content: Bytes) -> Self {
        match kind {
            OutcomeKind::Result => Self::Result(content),
            _ => Self::Error(String::from_utf8_lossy(&content).into_owned()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OutcomeKind {
    Result,
    /// An error that a release up to 0.6.0 saved. It lives as long as a tombstone.
    LegacyError,
    /// Written by a reset or after a worker's crash. It replaces older errors and attempts, and
    /// readers treat it as absent.
    Tombstone,
    /// The register of a submitted job, which has a key of its own.
    Job,
    Error,
}

/// The prefix of an encoded [`OutcomeRecord`], which decodes without allocating.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredHeader", into = "StoredHeader")]
pub(crate) struct OutcomeHeader {
    pub ballot: Ballot,
    pub kind: OutcomeKind,
    /// The attempt that produced the outcome. For a tombstone, the number of crashed attempts. For a
    /// job, 1 if it keeps an error.
    pub attempt: u8,
    pub times: OutcomeTimes,
    /// Set on a result that a coordinator has reported as saved. No other can replace it.
    pub is_committed: bool,
    /// Set on a result or an error that has replaced a failure or a tombstone. A tombstone under this
    /// ballot supersedes that one, and no copy of this outcome.
    pub tombstone_ballot: Option<Ballot>,
}

/// When an outcome was produced. Times are seconds of the age counter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct OutcomeTimes {
    /// Release 0.3.0 stored none.
    pub saved_at: Option<u64>,
    /// The expiry under the retention of that time.
    pub expires_at: Option<u64>,
    /// The executor's map version, or its grantors' latest deletion. Only later deletions apply.
    pub map_version: u64,
    /// Set only by release 0.6.0, if `saved_at` must be [corrected](Self::finalize_date).
    #[serde(skip)]
    pub provisional_date: Option<ProvisionalDate>,
}

#[derive(Serialize, Deserialize)]
struct StoredHeader(Ballot, StoredFields);

/// Release 0.3.0 wrote the first three variants: an `OutcomeKind`, the attempt and the expiry.
#[derive(Serialize, Deserialize)]
enum StoredFields {
    Result(u8, Option<u64>),
    Error(u8, Option<u64>),
    Tombstone(u8, Option<u64>),
    Stamped(OutcomeKind, u8, OutcomeTimes),
    CommittedResult(u8, OutcomeTimes),
    /// With `is_committed` and `tombstone_ballot`.
    ResultAfterFailure(u8, OutcomeTimes, bool, Ballot),
    /// Likewise, for an outcome of release 0.6.0 with a provisional date.
    Provisional(
        OutcomeKind,
        u8,
        OutcomeTimes,
        bool,
        Option<Ballot>,
        ProvisionalDate,
    ),
    /// With `tombstone_ballot`.
    ErrorAfterFailure(u8, OutcomeTimes, Ballot),
}

impl From<OutcomeHeader> for StoredHeader {
    fn from(header: OutcomeHeader) -> Self {
        let fields = if let Some(provisional_date) = header.times.provisional_date {
            StoredFields::Provisional(
                header.kind,
                header.attempt,
                header.times,
                header.is_committed,
                header.tombstone_ballot,
                provisional_date,
            )
        } else if let (OutcomeKind::Error, Some(ballot)) = (header.kind, header.tombstone_ballot) {
            StoredFields::ErrorAfterFailure(header.attempt, header.times, ballot)
        } else if let Some(ballot) = header.tombstone_ballot {
            StoredFields::ResultAfterFailure(
                header.attempt,
                header.times,
                header.is_committed,
                ballot,
            )
        } else if header.is_committed {
            StoredFields::CommittedResult(header.attempt, header.times)
        } else {
            StoredFields::Stamped(header.kind, header.attempt, header.times)
        };
        Self(header.ballot, fields)
    }
}

impl From<StoredHeader> for OutcomeHeader {
    fn from(StoredHeader(ballot, fields): StoredHeader) -> Self {
        let (is_committed, tombstone_ballot) = match fields {
            StoredFields::CommittedResult(..) => (true, None),
            StoredFields::ResultAfterFailure(.., is_committed, ballot) => {
                (is_committed, Some(ballot))
            }
            StoredFields::Provisional(.., is_committed, ballot, _) => (is_committed, ballot),
            StoredFields::ErrorAfterFailure(.., ballot) => (false, Some(ballot)),
            _ => (false, None),
        };
        let create_times = |expires_at| OutcomeTimes {
            expires_at,
            ..OutcomeTimes::default()
        };
        let (kind, attempt, times) = match fields {
            StoredFields::Result(attempt, expiry) => {
                (OutcomeKind::Result, attempt, create_times(expiry))
            }
            StoredFields::Error(attempt, expiry) => {
                (OutcomeKind::LegacyError, attempt, create_times(expiry))
            }
            StoredFields::Tombstone(attempt, expiry) => {
                (OutcomeKind::Tombstone, attempt, create_times(expiry))
            }
            StoredFields::Stamped(kind, attempt, times) => (kind, attempt, times),
            StoredFields::ErrorAfterFailure(attempt, times, _) => {
                (OutcomeKind::Error, attempt, times)
            }
            StoredFields::Provisional(kind, attempt, mut times, .., provisional_date) => {
                times.provisional_date = Some(provisional_date);
                (kind, attempt, times)
            }
            StoredFields::CommittedResult(attempt, times)
            | StoredFields::ResultAfterFailure(attempt, times, ..) => {
                (OutcomeKind::Result, attempt, times)
            }
        };
        Self {
            ballot,
            kind,
            attempt,
            times,
            is_committed,
            tombstone_ballot,
        }
    }
}

impl OutcomeHeader {
    pub fn new(ballot: Ballot, kind: OutcomeKind, attempt: u8, times: OutcomeTimes) -> Self {
        Self {
            ballot,
            kind,
            attempt,
            times,
            is_committed: false,
            tombstone_ballot: None,
        }
    }

    /// Returns the lowest `tombstone_ballot` of an outcome of `kind` that replaces this one.
    pub fn get_superseding_ballot(self, kind: OutcomeKind) -> Option<Ballot> {
        match (self.kind, kind) {
            // The earlier of two errors expires first, and may be another copy of the same one.
            (OutcomeKind::Result, _) | (OutcomeKind::Error, OutcomeKind::Error) => {
                self.tombstone_ballot
            }
            _ if self.is_failure() => Some(self.ballot.get_successor()),
            _ => Some(self.ballot),
        }
    }

    /// Returns the number of crashed attempts that still count when this outcome has expired.
    pub fn count_remaining_attempts(self) -> u8 {
        match self.kind == OutcomeKind::Error && Rule::ExpiredErrorKeepsAttempts.is_enforced() {
            true => self.attempt.saturating_sub(1),
            false => 0,
        }
    }

    /// Returns whether a reset would clear something: an error, or crashed attempts.
    pub fn is_failure(self) -> bool {
        self.kind != OutcomeKind::Result && self.attempt > 0
    }

    /// Returns the claim whose worker has crashed, if this is its tombstone.
    pub fn get_crashed_claim(self) -> Option<HeldClaim> {
        let is_crash = self.kind == OutcomeKind::Tombstone && self.attempt > 0;
        (is_crash && Rule::CountWorkerCrashes.is_enforced()).then_some(HeldClaim {
            ballot: self.ballot,
            attempt: self.attempt,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct OutcomeRecord {
    pub header: OutcomeHeader,
    pub identity: Identity,
    pub body: Body,
}

impl OutcomeRecord {
    pub fn new(header: OutcomeHeader, identity: Identity, content: &Bytes) -> Self {
        let body = Body::from_parts(header.ballot, std::slice::from_ref(content));
        Self {
            header,
            identity,
            body,
        }
    }

    pub fn is_tombstone(&self) -> bool {
        self.header.kind == OutcomeKind::Tombstone
    }

    /// Returns whether any of `deletions`, which are ordered by number, applies to this record.
    pub fn is_deleted_by(&self, deletions: &[Deletion], origin: Option<AgeOrigin>) -> bool {
        let times = self.header.times;
        let get_date = times.get_selection_dates(deletions, origin);
        let (identity, params_sha256) = (self.identity.as_ref(), std::cell::OnceCell::new());
        let class = Some(match self.header.kind {
            OutcomeKind::Result => OutcomeClass::Results,
            _ if self.is_permanent() => return false,
            OutcomeKind::Error => OutcomeClass::Errors,
            _ => OutcomeClass::Attempts,
        });
        deletions
            .iter()
            .rev()
            .take_while(|deletion| deletion.number > times.map_version)
            .filter(|deletion| deletion.get_end_version() > times.map_version)
            .any(|deletion| {
                (deletion.selector).matches_with_digest(
                    identity,
                    class,
                    get_date(deletion),
                    &params_sha256,
                )
            })
    }

    pub fn get_segmented_body(&self) -> Option<SegmentedBody> {
        self.body.get_segmented_body()
    }

    pub fn get_content_length(&self) -> usize {
        self.body.get_content_length()
    }

    /// Estimates the bytes that the record and its segments occupy.
    pub fn estimate_size(&self) -> usize {
        let identity = self.identity.as_ref();
        size_of::<OutcomeHeader>()
            + identity.function.len()
            + identity.params.len()
            + self.get_content_length()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Body {
    Inline(Bytes),
    Segmented(SegmentedBody),
    Job(Box<JobBody>),
}

impl Body {
    /// Returns the body whose content is the concatenation of `parts`.
    pub fn from_parts(origin: Ballot, parts: &[Bytes]) -> Self {
        let length = parts.iter().map(Bytes::len).sum();
        match length <= MAX_INLINE_BYTES {
            true => Self::Inline(slice_parts(parts, 0..length)),
            false => Self::Segmented(SegmentedBody {
                origin,
                length: length as u32,
            }),
        }
    }

    pub fn get_inline_content(&self) -> Option<&Bytes> {
        match self {
            Self::Inline(content) => Some(content),
            Self::Segmented(_) => None,
            Self::Job(body) => body.inputs.get_inline_content(),
        }
    }

    pub fn get_segmented_body(&self) -> Option<SegmentedBody> {
        match self {
            Self::Inline(_) => None,
            Self::Segmented(body) => Some(*body),
            Self::Job(body) => body.inputs.get_segmented_body(),
        }
    }

    fn get_content_length(&self) -> usize {
        (self.get_segmented_body().map(|body| body.length as usize))
            .unwrap_or_else(|| self.get_inline_content().map_or(0, Bytes::len))
    }
}

/// Returns `range` of the concatenation of `parts`. It copies only a range that spans several.
pub(crate) fn slice_parts(parts: &[Bytes], range: Range<usize>) -> Bytes {
    let (mut offset, mut slices) = (0, SmallVec::<[Bytes; 2]>::new());
    for part in parts {
        let [start, end] =
            [range.start, range.end].map(|index| index.saturating_sub(offset).min(part.len()));
        slices.extend((start < end).then(|| part.slice(start..end)));
        offset += part.len();
    }
    match slices.len() {
        1 => slices.remove(0),
        _ => slices.concat().into(),
    }
}

/// Refers to content that is stored apart from its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SegmentedBody {
    /// The claim or the submit that produced the content. Storing the record again under a higher
    /// ballot keeps it, so no segment is transferred twice.
    pub origin: Ballot,
    pub length: u32,
}

impl SegmentedBody {
    pub fn count_segments(self) -> u32 {
        self.length.div_ceil(SEGMENT_BYTES as u32)
    }

    /// Returns the byte range of segment `index`, which must be below the segment count.
    pub fn get_segment_range(self, index: u32) -> Range<usize> {
        let start = index as usize * SEGMENT_BYTES;
        start..(start + SEGMENT_BYTES).min(self.length as usize)
    }
}
