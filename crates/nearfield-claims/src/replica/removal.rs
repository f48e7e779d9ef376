//! Deletes outcomes that have expired, that an operator has deleted, or whose shards have moved.

use std::ops::Range;

use nearfield_control::SHARD_COUNT;
use nearfield_wire::{Key, Shard};

use super::{ClaimRecord, Replica};
use crate::database::{MetadataTag, StorageResult, get_first_key, get_next_key};
use crate::limits::{DELETE_BATCH_SIZE, SCAN_BATCH_SIZE};
use crate::outcome::OutcomeRecord;
use crate::{Storage, Table};

const SWEEP_KEY: [u8; 1] = [MetadataTag::Sweep as u8];

/// A pass over all outcomes, which applies changed rules and fills the indexes of an older disk.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub(super) struct Sweep {
    /// That of the `Lifetimes` which are being applied.
    fingerprint: [u8; 32],
    /// `None` once the pass is complete.
    next_key: Option<Key>,
    /// Whether any pass has been completed, so that every failure is indexed.
    has_indexes: bool,
}

impl<S: Storage> Replica<S> {
    /// Reads the outcome of `key`, unless its lifetime has ended.
    pub fn read_live_outcome(&self, key: Key) -> StorageResult<Option<OutcomeRecord>> {
        let record = self.database.read_outcome(key)?;
        Ok(record.filter(|record| !self.lifetimes.has_ended(record)))
    }

    /// Deletes one batch of expired outcomes, and returns whether more remain.
    pub fn expire_outcomes(&mut self) -> StorageResult<bool> {
        let Some(now) = self.lifetimes.get_unix_seconds() else {
            return Ok(false);
        };
        let entries = self
            .database
            .list_expiries(self.expiry_start, now, DELETE_BATCH_SIZE)?;
        for &(expires_at, key) in &entries {
            let record = self.database.read_outcome(key)?;
            let had_segments = match record.filter(|record| self.lifetimes.has_ended(record)) {
                Some(record) => self.delete_ended_outcome(key, &record)?,
                None => false,
            };
            self.database.remove_expiry(expires_at, key)?;
            self.expiry_start = expires_at;
            if had_segments {
                return Ok(true);
            }
        }
        if entries.len() < DELETE_BATCH_SIZE {
            self.expiry_start = now;
        }
        Ok(entries.len() == DELETE_BATCH_SIZE)
    }

    /// Applies the current lifetimes to one batch of outcomes, and returns whether more remain.
    pub fn sweep_outcomes(&mut self) -> StorageResult<bool> {
        let (fingerprint, previous) = (self.lifetimes.get_fingerprint(), self.read_sweep()?);
        let start = match previous.filter(|sweep| sweep.fingerprint == fingerprint) {
            Some(Sweep { next_key: None, .. }) => return Ok(false),
            Some(Sweep {
                next_key: Some(key),
                ..
            }) => key,
            None => get_first_key(0),
        };
        let records = self
            .database
            .read_outcomes(start, SHARD_COUNT as Shard, SCAN_BATCH_SIZE)?;
        let mut next_key = records
            .get(SCAN_BATCH_SIZE - 1)
            .map(|(key, _)| get_next_key(*key));
        for (key, record) in records {
            if !self.lifetimes.has_ended(&record) {
                self.index_expiry(key, &record)?;
                if record.header.is_failure() {
                    self.database.add_failure(key, None)?;
                }
            } else if self.delete_ended_outcome(key, &record)? {
                next_key = Some(key);
                break;
            }
        }
        let has_indexes = next_key.is_none() || previous.is_some_and(|sweep| sweep.has_indexes);
        let sweep = Sweep {
            fingerprint,
            next_key,
            has_indexes,
        };
        self.database.write(Table::Metadata, &SWEEP_KEY, &sweep)?;
        Ok(next_key.is_some())
    }

    pub fn has_failure_index(&self) -> StorageResult<bool> {
        Ok(self.read_sweep()?.is_some_and(|sweep| sweep.has_indexes))
    }

    /// Deletes the records of `shards` and one batch of their outcomes from `start`. Returns the
    /// key at which to continue, if outcomes remain.
    pub fn delete_shards(
        &mut self,
        shards: &Range<Shard>,
        start: Key,
    ) -> StorageResult<Option<Key>> {
        self.update_records(shards, |record| *record = ClaimRecord::default())?;
        let records = self
            .database
            .read_outcomes(start, shards.end, DELETE_BATCH_SIZE)?;
        for (key, record) in &records {
            if self.database.delete_outcome(*key, record)? {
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

    /// Returns whether the outcome had segments, whose deletion is enough work for one batch.
    pub(super) fn delete_ended_outcome(
        &mut self,
        key: Key,
        record: &OutcomeRecord,
    ) -> StorageResult<bool> {
        self.expired_counter = self.expired_counter.max(record.header.ballot.counter);
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.outcome = None;
        }
        self.database.delete_outcome(key, record)
    }

    fn read_sweep(&self) -> StorageResult<Option<Sweep>> {
        self.database.read(Table::Metadata, &SWEEP_KEY)
    }
}
