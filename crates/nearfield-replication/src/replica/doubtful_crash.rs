//! Counts a worker's crash together with an earlier attempt that only missing disks know of.
//!
//! A tombstone replaces the grants and tombstones below it. So that of a *doubtful* claim, which was
//! granted while disks were missing, has the claim's ballot in its content. A replica that later
//! finds an attempt from an earlier configuration counts both.

use nearfield_wire::Key;

use super::Replica;
use crate::claim_record::ClaimRecord;
use crate::database::StorageResult;
use crate::outcome::{OutcomeHeader, OutcomeRecord};
use crate::rule::Rule;
use crate::{Ballot, MAX_ATTEMPTS, Storage};

impl<S: Storage> Replica<S> {
    /// Returns whether to fetch a peer's outcome under `ballot`. While disks are missing, one with a
    /// lower ballot than this replica's tombstone may be an unknown attempt.
    pub fn needs_copy(
        &self,
        key: Key,
        ballot: Ballot,
        has_missing_disks: bool,
    ) -> StorageResult<bool> {
        if !has_missing_disks && self.database.recent_writes.contains(key, ballot) {
            return Ok(false);
        }
        Ok(self
            .database
            .read_outcome_header(key)?
            .is_none_or(|header| {
                let may_be_attempt = has_missing_disks
                    && header.get_crashed_claim().is_some()
                    && ballot.configuration < header.ballot.configuration;
                header.ballot < ballot || may_be_attempt
            }))
    }
}

impl OutcomeRecord {
    /// Returns the claim of this tombstone, if it is doubtful and has an attempt left.
    fn get_doubtful_claim(&self) -> Option<Ballot> {
        (self.header.get_crashed_claim()).filter(|claim| claim.attempt < MAX_ATTEMPTS)?;
        self.get_crash_details()?.doubtful_claim
    }

    /// Returns the successor of this tombstone, if `claims` or the outcome `other` shows that its claim was
    /// the second to run.
    pub fn count_unknown_attempt(
        &self,
        claims: &ClaimRecord,
        other: Option<&Self>,
    ) -> Option<Self> {
        let configuration = self.get_doubtful_claim()?.configuration;
        let is_earlier = |ballot: Ballot| ballot.configuration < configuration;
        // A result or an error has replaced its own grant, and this tombstone supersedes it unsaved.
        let has_run = other.is_some_and(|other| {
            let OutcomeHeader {
                ballot, attempt, ..
            } = other.header;
            (attempt > 0 && is_earlier(ballot))
                || (attempt >= MAX_ATTEMPTS && other.body == self.body)
        });
        let has_attempt = has_run || claims.iter_grants().any(|grant| is_earlier(grant.ballot));
        (has_attempt && Rule::CountUnknownAttempts.is_enforced()).then(|| {
            let mut tombstone = self.clone();
            tombstone.header.ballot = self.header.ballot.get_successor();
            tombstone.header.attempt = MAX_ATTEMPTS;
            tombstone
        })
    }
}
