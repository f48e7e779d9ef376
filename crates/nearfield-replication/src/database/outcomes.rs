//! Writes outcome records, and reads those in [`Table::Outcomes`].

use nearfield_wire::{Key, Shard};

use super::{Database, StorageResult};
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
    pub fn prefetch_mutable_outcomes(
        &mut self,
        start: Key,
        end_shard: Shard,
        limit: usize,
    ) -> bool {
        let end = get_first_key(end_shard);
        (self.storage).prefetch_range(Table::Outcomes, &start.0, &end.0, limit)
    }

    pub fn read_mutable_outcome(&self, key: Key) -> StorageResult<Option<OutcomeRecord>> {
        self.read(Table::Outcomes, &key.0)
    }

    /// Writes `record`, whose segments must be stored already, in place of `previous`.
    pub fn write_outcome(
        &mut self,
        key: Key,
        record: &OutcomeRecord,
        previous: Option<&OutcomeRecord>,
    ) -> StorageResult {
        self.record_outcome_position(record.header.times.map_version)?;
        // Peers need not copy a commit or the end of a job's error, and no reply waits for its sync.
        let is_repeated =
            previous.is_some_and(|previous| previous.header.ballot == record.header.ballot);
        if !is_repeated {
            self.append_change(key, record.header.ballot)?;
        }
        // Such a result may be in either table, and may hide a mutable outcome.
        let mutable;
        let previous = match previous {
            Some(previous) if previous.is_plain_result() => {
                mutable = self.read_mutable_outcome(key)?;
                mutable.as_ref()
            }
            previous => previous,
        };
        if record.is_plain_result() {
            let is_mutable =
                previous.is_some_and(|previous| previous.header.ballot == record.header.ballot);
            let result_key = record.encode_result_key(key, is_repeated && !is_mutable);
            self.write(Table::Results, &result_key, record)?;
            return previous.map_or(Ok(()), |previous| {
                self.remove_mutable_outcome(key, previous)
            });
        }
        let replaced_body = (previous.and_then(OutcomeRecord::get_segmented_body))
            .filter(|body| Some(*body) != record.get_segmented_body());
        if let Some(body) = replaced_body {
            self.mark_body(key, body)?;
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
    ) -> StorageResult {
        self.recent_writes.mark_deleted(key);
        self.write_outcome(key, tombstone, Some(record))
    }

    pub fn delete_outcome(&mut self, key: Key, record: &OutcomeRecord) -> StorageResult {
        self.recent_writes.mark_deleted(key);
        self.remove_mutable_outcome(key, record)
    }

    /// Moves a result that a release up to 0.6.0 wrote to [`Table::Results`], unless an import has
    /// added it there.
    pub fn convert_result(&mut self, key: Key, record: &OutcomeRecord) -> StorageResult {
        let results = self.storage.read_results(key)?;
        let is_imported = (results.iter())
            .any(|result| !result.is_repeated && result.record.header == record.header);
        if !is_imported {
            self.write(
                Table::Results,
                &record.encode_result_key(key, false),
                record,
            )?;
        }
        self.remove_mutable_outcome(key, record)
    }

    fn remove_mutable_outcome(&mut self, key: Key, record: &OutcomeRecord) -> StorageResult {
        let body = record.get_segmented_body();
        if let Some(body) = body {
            self.mark_body(key, body)?;
        }
        self.delete(Table::Outcomes, &key.0)?;
        self.complete_job_write(key, None, Some(record))?;
        if record.header.is_failure() {
            self.remove_failure(key)?;
        }
        body.map_or(Ok(()), |body| self.collect_body(key, body))
    }

    /// Reads up to `limit` mutable outcomes from `start` up to the first key of `end_shard`.
    pub fn read_mutable_outcomes(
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
