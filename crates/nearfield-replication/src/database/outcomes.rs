//! Outcome records.

use nearfield_wire::{Key, Shard};

use super::{Database, StorageResult};
use crate::listing::Listing;
use crate::outcome::{OutcomeHeader, OutcomeRecord};
use crate::{Storage, Table};

/// In [`Table::Segments`], it follows the results' keys, which begin with a shard, and precedes those
/// of the submissions of earlier releases.
const REPLACED_RESET_PREFIX: u8 = 0xe0;

/// Returns the lowest key of `shard`. For `SHARD_COUNT` it is above every key.
pub(crate) fn get_first_key(shard: Shard) -> Key {
    let mut key = [0; 32];
    key[..2].copy_from_slice(&shard.to_be_bytes());
    Key(key)
}

/// Returns the key that follows `key`, which begins with a shard and so is not the highest.
pub(crate) fn get_next_key(Key(mut bytes): Key) -> Key {
    for byte in bytes.iter_mut().rev() {
        *byte = byte.wrapping_add(1);
        if *byte != 0 {
            break;
        }
    }
    Key(bytes)
}

fn encode_replaced_reset_key(key: Key) -> [u8; 33] {
    let mut encoded = [REPLACED_RESET_PREFIX; 33];
    encoded[1..].copy_from_slice(&key.0);
    encoded
}

impl<S: Storage> Database<S> {
    /// Like each `prefetch_` method, returns whether the matching read needs no disk. If it does,
    /// the store starts to load the data.
    pub fn prefetch_outcome(&mut self, key: Key) -> bool {
        self.storage.prefetch(Table::Outcomes, &key.0)
    }

    /// Starts at most `max_read_count` reads.
    pub fn prefetch_outcomes(
        &mut self,
        keys: impl Iterator<Item = Key>,
        max_read_count: usize,
    ) -> bool {
        let missing_keys = keys.filter(|key| !self.prefetch_outcome(*key));
        missing_keys.take(max_read_count).count() == 0
    }

    pub fn prefetch_outcome_range(&mut self, start: Key, end_shard: Shard, limit: usize) -> bool {
        (self.storage).prefetch_range(
            Table::Outcomes,
            &start.0,
            &get_first_key(end_shard).0,
            limit,
        )
    }

    pub fn read_outcome(&self, key: Key) -> StorageResult<Option<OutcomeRecord>> {
        self.read(Table::Outcomes, &key.0)
    }

    pub fn read_outcome_header(&self, key: Key) -> StorageResult<Option<OutcomeHeader>> {
        self.read(Table::Outcomes, &key.0)
    }

    /// Writes `record`, whose segments must be stored already, in place of `previous`.
    pub fn write_outcome(
        &mut self,
        key: Key,
        record: &OutcomeRecord,
        previous: Option<&OutcomeRecord>,
    ) -> StorageResult {
        self.record_outcome_position(record.header.stamp.map_version)?;
        let replaced_body = (previous.and_then(OutcomeRecord::get_segmented_body))
            .filter(|body| Some(*body) != record.get_segmented_body());
        if let Some(body) = replaced_body {
            self.mark_body(key, body)?;
        }
        // Peers need not copy a commit or the end of a job's error, and no reply waits for its sync.
        if previous.is_none_or(|previous| previous.header.ballot != record.header.ballot) {
            self.append_change(key, record.header.ballot)?;
        }
        if record.header.is_failure() {
            self.add_failure(key, None)?;
        }
        self.prepare_job_write(key, record, previous)?;
        self.write(Table::Outcomes, &key.0, record)?;
        self.complete_job_write(key, Some(record), previous)?;
        if !record.header.is_failure()
            && previous.is_some_and(|previous| previous.header.is_failure())
        {
            self.remove_failure(key)?;
        }
        replaced_body.map_or(Ok(()), |body| self.collect_body(key, body))
    }

    /// Reads the header of the reset that an outcome of `key` has replaced. Only builds from before
    /// `OutcomeHeader::tombstone_ballot` wrote one.
    pub fn read_replaced_reset(&self, key: Key) -> StorageResult<Option<OutcomeHeader>> {
        self.read(Table::Segments, &encode_replaced_reset_key(key))
    }

    /// Like [`Self::delete_outcome`], but leaves `tombstone`, whose ballot is not above that of `record`.
    pub fn revert_outcome(
        &mut self,
        key: Key,
        record: &OutcomeRecord,
        tombstone: &OutcomeRecord,
    ) -> StorageResult<bool> {
        self.recent_writes.mark_deleted(key);
        self.write_outcome(key, tombstone, Some(record))?;
        Ok(record.get_segmented_body().is_some())
    }

    /// Returns whether the outcome had segments, whose deletion is enough work for one batch.
    pub fn delete_outcome(&mut self, key: Key, record: &OutcomeRecord) -> StorageResult<bool> {
        let body = record.get_segmented_body();
        if let Some(body) = body {
            self.mark_body(key, body)?;
        }
        self.delete(Table::Outcomes, &key.0)?;
        self.complete_job_write(key, None, Some(record))?;
        self.recent_writes.mark_deleted(key);
        if record.header.is_failure() {
            self.remove_failure(key)?;
        }
        body.map_or(Ok(false), |body| {
            self.collect_body(key, body).map(|()| true)
        })
    }

    /// Lists up to `limit` outcomes from `start` up to the first key of `end_shard`.
    pub fn list_outcomes(
        &self,
        start: Key,
        end_shard: Shard,
        limit: usize,
    ) -> StorageResult<Listing> {
        let headers = self.read_range::<32, OutcomeHeader>(
            Table::Outcomes,
            &start.0,
            &get_first_key(end_shard).0,
            limit,
        )?;
        Ok(Listing {
            is_complete: headers.len() < limit,
            entries: headers
                .into_iter()
                .map(|(key, header)| (Key(key), header.ballot))
                .collect(),
            position: self.get_log_end(),
        })
    }

    /// Reads up to `limit` outcomes from `start` up to the first key of `end_shard`.
    pub fn read_outcomes(
        &self,
        start: Key,
        end_shard: Shard,
        limit: usize,
    ) -> StorageResult<Vec<(Key, OutcomeRecord)>> {
        let records = self.read_range::<32, _>(
            Table::Outcomes,
            &start.0,
            &get_first_key(end_shard).0,
            limit,
        )?;
        Ok(records
            .into_iter()
            .map(|(key, record)| (Key(key), record))
            .collect())
    }
}
