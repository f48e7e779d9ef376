//! The results that a job's references name, and the reads that jobs share.
//!
//! Their bytes never enter the blob cache, which serves a caller's later requests by digest. That would
//! outlast a deletion, and bypass the edge router's authorization. They make the job's inputs
//! private, so that no other node caches them either.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use nearfield_membership::ClusterMap;
use nearfield_replication::{Engine, ReadError, ReadId, Storage};
use nearfield_wire::binding::get_site;
use nearfield_wire::transfer::WINDOW_BYTES;
use nearfield_wire::{ErrorCode, Failure, Key, Reference, Sha256Digest, Time};

use super::memory::Reservation;

/// The most bytes that one job's reads have requested and not yet received.
const MAX_REQUESTED_BYTES: u32 = 8 * WINDOW_BYTES;

/// The references of one waiter, and what has been read of them.
#[derive(Debug)]
pub(crate) struct ReferencedResults {
    pub references: Box<[Reference]>,
    pub contents: BTreeMap<Sha256Digest, Bytes>,
    /// Why one of the results could not be read.
    pub failure: Option<Failure>,
    /// The reads in progress, each with the index of its reference.
    active_reads: BTreeMap<ReadId, usize>,
    started_count: usize,
    /// A reference names a function that this site's map lacks.
    has_unknown_function: bool,
    _memory: Reservation,
}

impl ReferencedResults {
    pub(super) fn new(references: &[Reference], memory: Reservation) -> Box<Self> {
        Box::new(Self {
            references: references.into(),
            contents: BTreeMap::new(),
            failure: None,
            active_reads: BTreeMap::new(),
            started_count: 0,
            has_unknown_function: false,
            _memory: memory,
        })
    }

    pub fn has_ended(&self) -> bool {
        self.failure.is_some()
            || (self.active_reads.is_empty() && self.started_count == self.references.len())
    }

    /// Returns the next read that the job may start. Clients build references from labels, which `map`
    /// qualifies. The content's SHA-256 keeps a result of other code from being read.
    pub fn poll_read(&mut self, map: &ClusterMap) -> Option<ReadId> {
        let reference = self.references.get(self.started_count)?;
        let windows = self
            .active_reads
            .keys()
            .map(|id| id.content.length.min(WINDOW_BYTES));
        if windows.sum::<u32>() >= MAX_REQUESTED_BYTES {
            return None;
        }
        let function = reference.function.to_string();
        self.has_unknown_function |= !map.get_functions().contains_key(&function);
        let qualified = Reference {
            version: map.qualify_version(&function, &reference.version),
            ..reference.clone()
        };
        let id = ReadId {
            key: qualified.compute_key(),
            content: reference.content,
        };
        self.active_reads.insert(id, self.started_count);
        self.started_count += 1;
        Some(id)
    }

    pub fn finish_read(&mut self, id: ReadId, result: Result<Bytes, ReadError>) {
        let index = self
            .active_reads
            .remove(&id)
            .expect("the job awaits the read");
        match result {
            Ok(content) => _ = self.contents.insert(id.content.sha256, content),
            Err(error) => {
                let reference = &self.references[index];
                let mut failure = convert_read_error(reference, error);
                if failure.code == ErrorCode::MissingBlob
                    && (self.has_unknown_function || get_site(&reference.version).is_some())
                {
                    failure.message +=
                        "; a reference is valid only in the site that stores its result";
                }
                self.failure = Some(failure);
            }
        }
    }
}

fn convert_read_error(reference: &Reference, error: ReadError) -> Failure {
    let code = match error {
        ReadError::NotFound | ReadError::Mismatch => ErrorCode::MissingBlob,
        ReadError::Unavailable => ErrorCode::Unavailable,
    };
    let (function, digest) = (&reference.function, reference.to_hex_digest());
    let message = format!("cannot read the referenced result {digest} of {function}: {error}");
    Failure::new(code, message)
}

/// The reads in progress, each with its token in the engine and the jobs that await it.
#[derive(Default)]
pub(crate) struct SharedReads(BTreeMap<ReadId, (u64, BTreeSet<Key>)>);

impl SharedReads {
    pub fn join_read(
        &mut self,
        now: Time,
        key: Key,
        id: ReadId,
        engine: &mut Engine<impl Storage>,
    ) {
        let start_read = || (engine.start_read(now, id), BTreeSet::new());
        self.0.entry(id).or_insert_with(start_read).1.insert(key);
    }

    /// Removes the job `key` from its reads, and cancels those that no other job awaits.
    pub fn leave_reads(
        &mut self,
        key: Key,
        results: &ReferencedResults,
        engine: &mut Engine<impl Storage>,
    ) {
        for id in results.active_reads.keys() {
            let (token, keys) = self.0.get_mut(id).expect("the job awaits the read");
            keys.remove(&key);
            if keys.is_empty() {
                engine.cancel_read(*token);
                self.0.remove(id);
            }
        }
    }

    pub fn iter_jobs(&self, id: ReadId) -> impl Iterator<Item = Key> {
        self.0
            .get(&id)
            .into_iter()
            .flat_map(|(_, keys)| keys)
            .copied()
    }

    /// Returns the jobs that have awaited a finished read.
    pub fn remove_read(&mut self, id: ReadId) -> BTreeSet<Key> {
        self.0.remove(&id).unwrap_or_default().1
    }
}
