//! Deletes outcomes that have expired, or whose shards have moved.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nearfield_wire::{Key, Shard};

use super::Replica;
use crate::claim_record::ClaimRecord;
use crate::database::StorageResult;
use crate::limits::DELETE_BATCH_SIZE;
use crate::outcome::{OutcomeHeader, OutcomeRecord};
use crate::{OutcomeKind, Storage};

/// The segments that one batch has deleted. A result may have a thousand.
#[derive(Default)]
pub(super) struct DeletedSegments(usize);

impl DeletedSegments {
    pub fn add_record(&mut self, record: &OutcomeRecord) {
        self.0 += (record.get_segmented_body()).map_or(0, |body| body.count_segments() as usize);
    }

    pub fn is_batch_full(&self) -> bool {
        self.0 >= DELETE_BATCH_SIZE
    }
}

impl<S: Storage> Replica<S> {
    /// Reads the outcome of `key`, unless its lifetime has ended.
    pub fn read_live_outcome(&self, key: Key) -> StorageResult<Option<OutcomeRecord>> {
        let record = self.database.read_outcome(key)?;
        Ok(record.filter(|record| !self.lifetimes.has_ended(record)))
    }

    /// Deletes one batch of expired outcomes, and returns whether more remain.
    pub fn expire_outcomes(&mut self) -> StorageResult<bool> {
        self.discard_ended_results()?;
        let Some(now) = self.lifetimes.age.get_seconds() else {
            return Ok(false);
        };
        if !(self.database).prefetch_expiries(self.expiry_start, DELETE_BATCH_SIZE) {
            return Ok(true);
        }
        let entries = self
            .database
            .list_expiries(self.expiry_start, now, DELETE_BATCH_SIZE)?;
        let keys = entries.iter().map(|(_, key)| *key);
        if !self.database.prefetch_outcomes(keys, DELETE_BATCH_SIZE) {
            return Ok(true);
        }
        let mut segments = DeletedSegments::default();
        for &(expires_at, key) in &entries {
            let record = self.database.read_mutable_outcome(key)?;
            if let Some(record) = record.filter(|record| self.lifetimes.has_ended(record)) {
                self.delete_ended_outcome(key, &record)?;
                segments.add_record(&record);
            }
            self.database.remove_expiry(expires_at, key)?;
            self.expiry_start = expires_at;
            if segments.is_batch_full() {
                return Ok(true);
            }
        }
        if entries.len() < DELETE_BATCH_SIZE {
            self.expiry_start = now;
        }
        Ok(entries.len() == DELETE_BATCH_SIZE)
    }

    /// Deletes the records of `shards` and one batch of their outcomes from `start`. Returns the
    /// key at which to continue, if outcomes remain.
    pub fn delete_shards(
        &mut self,
        shards: &Range<Shard>,
        start: Key,
    ) -> StorageResult<Option<Key>> {
        if !(self.database).prefetch_mutable_outcomes(start, shards.end, DELETE_BATCH_SIZE) {
            return Ok(Some(start));
        }
        self.update_records(shards, |record| *record = ClaimRecord::default())?;
        self.discard_shards(shards);
        let records = self
            .database
            .read_mutable_outcomes(start, shards.end, DELETE_BATCH_SIZE)?;
        let mut segments = DeletedSegments::default();
        for (key, record) in &records {
            self.database.delete_outcome(*key, record)?;
            segments.add_record(record);
            if segments.is_batch_full() {
                return Ok(Some(*key));
            }
        }
        Ok(records.get(DELETE_BATCH_SIZE - 1).map(|(key, _)| *key))
    }

    pub(super) fn index_expiry(&mut self, key: Key, record: &OutcomeRecord) -> StorageResult {
        let Some(expires_at) = self.lifetimes.get_expiry(record) else {
            return Ok(());
        };
        self.expiry_start = self.expiry_start.min(expires_at);
        self.database.add_expiry(expires_at, key)
    }

    /// `record` must be the mutable outcome.
    pub(super) fn delete_ended_outcome(
        &mut self,
        key: Key,
        record: &OutcomeRecord,
    ) -> StorageResult {
        self.store_committed_age()?;
        self.expired_counter = self.expired_counter.max(record.header.ballot.counter);
        let tombstone = self.create_tombstone(key, record)?.map(Arc::new);
        if let Some(entry) = self.entries.get_mut(&key)
            && entry.get_outcome_ballot() == record.header.ballot
        {
            entry.outcome.clone_from(&tombstone);
        }
        match tombstone {
            Some(tombstone) => {
                self.index_expiry(key, &tombstone)?;
                self.database.revert_outcome(key, record, &tombstone)
            }
            None => self.database.delete_outcome(key, record),
        }
    }

    /// Stores what must remain of another replica's outcome `ended`, whose lifetime has ended.
    pub fn merge_ended_outcome(&mut self, key: Key, ended: &OutcomeRecord) -> StorageResult {
        match self.create_tombstone(key, ended)? {
            Some(tombstone) => self.merge_outcome(key, &Arc::new(tombstone)),
            None => Ok(()),
        }
    }

    /// Returns the tombstone that supersedes a failure before the outcome `ended`, if that failure may
    /// still be live on a disk that has missed the outcome. It lives as long as an attempt of its age.
    /// Of a job, everything but the error remains, and so do the attempts of a pending job.
    fn create_tombstone(
        &self,
        key: Key,
        ended: &OutcomeRecord,
    ) -> StorageResult<Option<OutcomeRecord>> {
        if let Some(record) =
            (ended.without_job_error()).or_else(|| self.renew_tombstone(key, ended))
        {
            return Ok(Some(record));
        }
        let (ballot, times) = (ended.header.ballot, ended.header.times);
        let attempt = ended.header.count_remaining_attempts();
        let header = OutcomeHeader::new(ballot, OutcomeKind::Tombstone, attempt, times);
        let mut tombstone = OutcomeRecord::new(header, ended.identity.clone(), &Bytes::new());
        tombstone.header.times.expires_at =
            (self.lifetimes).compute_effective_expiry(ended.identity.as_ref(), header.kind, times);
        if self.lifetimes.has_ended(&tombstone) {
            return Ok(None);
        }
        let tombstone_ballot = match ended.header.tombstone_ballot {
            None => (self.database.read_replaced_reset(key)?).map(|header| header.ballot),
            known => known,
        };
        // A replica that has expired the outcome early must not supersede the other copies.
        Ok(
            (tombstone_ballot.filter(|lower| *lower < ballot)).map(|ballot| {
                tombstone.header.ballot = ballot;
                tombstone
            }),
        )
    }
}
