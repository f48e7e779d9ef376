//! Outcome records and their expiry index.

use nearfield_wire::{Key, Shard};

use super::{Database, StorageResult};
use crate::message::Listing;
use crate::outcome::{OutcomeHeader, OutcomeRecord};
use crate::{Ballot, Storage, Table};

/// Big-endian Unix seconds, then the outcome's key.
type ExpiryKey = [u8; 40];

/// Returns the lowest key of `shard`. For `SHARD_COUNT` it is above every key.
pub(crate) fn get_first_key(shard: Shard) -> Key {
    let mut key = [0; 32];
    key[..2].copy_from_slice(&shard.to_be_bytes());
    Key(key)
}

pub(super) fn encode_expiry_key(expires_at: u64, key: Key) -> ExpiryKey {
    let mut bytes = [0; 40];
    bytes[..8].copy_from_slice(&expires_at.to_be_bytes());
    bytes[8..].copy_from_slice(&key.0);
    bytes
}

impl<S: Storage> Database<S> {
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
        let replaced_body = previous.and_then(OutcomeRecord::get_segmented_body);
        if let Some(body) = replaced_body {
            self.mark_body(key, body)?;
        }
        self.append_change(key, record.header.ballot)?;
        if let Some(expires_at) = record.header.expires_at {
            self.write(Table::Expiry, &encode_expiry_key(expires_at, key), &())?;
        }
        self.write(Table::Outcomes, &key.0, record)?;

        replaced_body.map_or(Ok(()), |body| self.collect_body(key, body))
    }

    /// Returns whether the outcome had segments, whose deletion is enough work for one batch.
    pub fn delete_outcome(&mut self, key: Key) -> StorageResult<bool> {
        let body = self
            .read_outcome(key)?
            .and_then(|record| record.get_segmented_body());
        if let Some(body) = body {
            self.mark_body(key, body)?;
        }
        self.delete(Table::Outcomes, &key.0)?;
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

    /// Processes up to `limit` expiry entries in `start_seconds..=unix_seconds`. Returns the deleted
    /// outcomes, and the second at which to continue if entries remain.
    pub fn delete_expired_outcomes(
        &mut self,
        start_seconds: u64,
        unix_seconds: u64,
        limit: usize,
    ) -> StorageResult<ExpiredOutcomes> {
        let end = unix_seconds.saturating_add(1).to_be_bytes();
        let entries: Vec<(ExpiryKey, ())> =
            self.read_range(Table::Expiry, &start_seconds.to_be_bytes(), &end, limit)?;
        let mut expired = ExpiredOutcomes::default();
        for (entry, ()) in &entries {
            let expires_at = u64::from_be_bytes(*entry.first_chunk().expect("8 of 40 bytes"));
            let key = Key(*entry.last_chunk().expect("32 of 40 bytes"));
            let mut had_segments = false;
            if let Some(header) = self.read_outcome_header(key)?
                && header.expires_at == Some(expires_at)
            {
                had_segments = self.delete_outcome(key)?;
                expired.deleted.push((key, header.ballot));
            }
            self.delete(Table::Expiry, entry)?;
            expired.resume_seconds = (had_segments || entries.len() == limit).then_some(expires_at);
            if had_segments {
                break;
            }
        }
        Ok(expired)
    }
}

#[derive(Default)]
pub(crate) struct ExpiredOutcomes {
    pub deleted: Vec<(Key, Ballot)>,
    pub resume_seconds: Option<u64>,
}
