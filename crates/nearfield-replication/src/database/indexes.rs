//! The two indexes in [`Table::Expiry`]: outcomes by expiry time, and failures by key.
//!
//! An entry may be obsolete, so its reader checks the outcome.

use nearfield_wire::{Identity, Key};

use super::{Database, StorageResult};
use crate::{Storage, Table};

/// Follows every expiry key, whose first byte is the highest of big-endian seconds.
const FAILURE_PREFIX: u8 = 0xfe;

/// An identity that crashed nodes have exhausted or may exhaust, with the date at which it
/// was refused or its last attempt began. Claim records hold no identity, so the coordinator keeps this.
pub(crate) type Exhaustion = (Identity, Option<u64>);

fn encode_expiry_key(expires_at: u64, key: Key) -> Vec<u8> {
    // The clamp keeps a retention of billions of years out of the failures.
    [&expires_at.min(i64::MAX as u64).to_be_bytes()[..], &key.0].concat()
}

fn encode_failure_key(key: Key) -> Vec<u8> {
    [&[FAILURE_PREFIX][..], &key.0].concat()
}

impl<S: Storage> Database<S> {
    pub fn add_expiry(&mut self, expires_at: u64, key: Key) -> StorageResult {
        self.write(Table::Expiry, &encode_expiry_key(expires_at, key), &())
    }

    pub fn remove_expiry(&mut self, expires_at: u64, key: Key) -> StorageResult {
        self.delete(Table::Expiry, &encode_expiry_key(expires_at, key))
    }

    /// The range has no end, so that it stays valid as time passes.
    pub fn prefetch_expiries(&mut self, start_seconds: u64, limit: usize) -> bool {
        let start = start_seconds.to_be_bytes();
        (self.storage).prefetch_range(Table::Expiry, &start, &[FAILURE_PREFIX], limit)
    }

    /// Lists up to `limit` entries in `start_seconds..=end_seconds`.
    pub fn list_expiries(
        &self,
        start_seconds: u64,
        end_seconds: u64,
        limit: usize,
    ) -> StorageResult<Vec<(u64, Key)>> {
        let (start, end) = (
            start_seconds.to_be_bytes(),
            end_seconds.saturating_add(1).to_be_bytes(),
        );
        let entries = self.read_range::<40, ()>(Table::Expiry, &start, &end, limit)?;
        let decode_entry = |(entry, ()): ([u8; 40], ())| {
            let expires_at = u64::from_be_bytes(*entry.first_chunk().expect("8 of 40 bytes"));
            (
                expires_at,
                Key(*entry.last_chunk().expect("32 of 40 bytes")),
            )
        };
        Ok(entries.into_iter().map(decode_entry).collect())
    }

    pub fn add_failure(&mut self, key: Key, exhaustion: Option<Exhaustion>) -> StorageResult {
        self.write(Table::Expiry, &encode_failure_key(key), &exhaustion)
    }

    pub fn remove_failure(&mut self, key: Key) -> StorageResult {
        self.delete(Table::Expiry, &encode_failure_key(key))
    }

    pub fn prefetch_failures(&mut self, start: Key, limit: usize) -> bool {
        let (start, end) = (encode_failure_key(start), [FAILURE_PREFIX + 1]);
        (self.storage).prefetch_range(Table::Expiry, &start, &end, limit)
    }

    /// Lists up to `limit` entries from `start`.
    pub fn list_failures(
        &self,
        start: Key,
        limit: usize,
    ) -> StorageResult<Vec<(Key, Option<Exhaustion>)>> {
        let entries = self.read_range::<33, _>(
            Table::Expiry,
            &encode_failure_key(start),
            &[FAILURE_PREFIX + 1],
            limit,
        )?;
        Ok(entries
            .into_iter()
            .map(|([_, key @ ..], exhaustion)| (Key(key), exhaustion))
            .collect())
    }
}
