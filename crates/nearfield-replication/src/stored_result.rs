//! The entries of [`Table::Results`](crate::Table::Results), as far as a store must understand them.
//!
//! An entry's key is the identity's key, the ballot and a state, so no entry is ever overwritten.

use nearfield_wire::{IdentityRef, Key, Shard};
use xxhash_rust::xxh3::xxh3_64;

use crate::outcome::{Body, OutcomeRecord};
use crate::{Ballot, OutcomeKind};

/// An hour of the age counter. A result has the same one on every replica.
pub type Window = u32;

/// The results of one shard and one window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SliceSummary {
    pub window: Window,
    pub shard: Shard,
    pub result_count: u64,
    /// About the length of its export.
    pub byte_count: u64,
    /// The wrapping sum of [`StoredResult::compute_digest`]. Equal digests imply equal results. Unequal
    /// ones may also come from a duplicate, or from ended results that only one store has discarded.
    pub digest: u64,
}

pub const RESULT_KEY_BYTES: usize = 55;
const WINDOW_SECONDS: u64 = 3600;

/// The last byte of an entry's key.
#[derive(Clone, Copy)]
enum State {
    Uncommitted = 0,
    Committed = 1,
    Repeated = 2,
}

impl OutcomeRecord {
    /// Returns whether this is a small, dated result whose end leaves nothing behind.
    pub(crate) fn is_plain_result(&self) -> bool {
        let header = &self.header;
        header.kind == OutcomeKind::Result
            && matches!(self.body, Body::Inline(_))
            && header.times.saved_at.is_some()
            && header.times.provisional_date.is_none()
            && header.tombstone_ballot.is_none()
    }

    pub(crate) fn encode_result_key(&self, key: Key, is_repeated: bool) -> [u8; RESULT_KEY_BYTES] {
        let state = match (is_repeated, self.header.is_committed) {
            (true, _) => State::Repeated,
            (false, true) => State::Committed,
            (false, false) => State::Uncommitted,
        };
        encode_entry_key(key, self.header.ballot, state)
    }
}

fn encode_entry_key(key: Key, ballot: Ballot, state: State) -> [u8; RESULT_KEY_BYTES] {
    let mut encoded = [state as u8; RESULT_KEY_BYTES];
    encoded[..32].copy_from_slice(&key.0);
    encoded[32..40].copy_from_slice(&ballot.configuration.to_be_bytes());
    encoded[40..48].copy_from_slice(&ballot.counter.to_be_bytes());
    encoded[48..50].copy_from_slice(&ballot.owner.node.0.to_be_bytes());
    encoded[50..54].copy_from_slice(&ballot.owner.generation.to_be_bytes());
    encoded
}

pub(crate) fn compute_digest(key: Key, ballot: Ballot) -> u64 {
    xxh3_64(&encode_entry_key(key, ballot, State::Uncommitted)[..RESULT_KEY_BYTES - 1])
}

pub(crate) fn get_window(saved_at: u64) -> Window {
    Window::try_from(saved_at / WINDOW_SECONDS).unwrap_or(Window::MAX)
}

#[derive(Clone, Debug)]
pub struct StoredResult {
    pub key: Key,
    /// Set on a copy that only adds the commit to an earlier entry with the same ballot. Without that
    /// entry it is ignored, so digests and counts omit it. A store may replace the two by
    /// this one with the flag cleared.
    pub is_repeated: bool,
    pub(crate) record: OutcomeRecord,
}

impl StoredResult {
    /// Returns `None` unless `value` is a result that belongs in the table.
    pub fn decode(key: Key, is_repeated: bool, value: &[u8]) -> Option<Self> {
        let record = postcard::from_bytes(value).ok()?;
        OutcomeRecord::is_plain_result(&record).then_some(Self {
            key,
            is_repeated,
            record,
        })
    }

    pub fn decode_entry(entry_key: &[u8], value: &[u8]) -> Option<Self> {
        let is_repeated = entry_key.last() == Some(&(State::Repeated as u8));
        Self::decode(Key(*entry_key.first_chunk()?), is_repeated, value)
    }

    pub fn encode_entry_key(&self) -> [u8; RESULT_KEY_BYTES] {
        self.record.encode_result_key(self.key, self.is_repeated)
    }

    /// Hashes the key and the ballot.
    pub fn compute_digest(&self) -> u64 {
        compute_digest(self.key, self.record.header.ballot)
    }

    /// Returns the summary of a slice that has only this entry, stored in `byte_count` bytes.
    pub fn summarize(&self, byte_count: usize) -> SliceSummary {
        let result_count = u64::from(!self.is_repeated);
        SliceSummary {
            window: self.get_window(),
            shard: self.key.get_shard(),
            result_count,
            byte_count: byte_count as u64,
            digest: result_count * self.compute_digest(),
        }
    }

    pub fn get_identity(&self) -> IdentityRef<'_> {
        self.record.identity.as_ref()
    }

    pub fn is_committed(&self) -> bool {
        self.record.header.is_committed
    }

    /// Returns the date, in seconds of the age counter.
    pub fn get_saved_at(&self) -> u64 {
        self.record.header.times.saved_at.unwrap_or_default()
    }

    pub fn get_window(&self) -> Window {
        get_window(self.get_saved_at())
    }

    pub fn get_content_length(&self) -> usize {
        self.record.get_content_length()
    }

    pub fn get_counter(&self) -> u64 {
        self.record.header.ballot.counter
    }

    /// Estimates the bytes in memory.
    pub fn estimate_size(&self) -> usize {
        size_of::<Self>() + self.record.estimate_size()
    }
}
