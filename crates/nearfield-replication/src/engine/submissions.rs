//! Stores the executor's copies of submitted requests, as numbered chunks that it encodes itself.

use bytes::Bytes;
use nearfield_membership::Step;
use nearfield_wire::Time;

use super::Engine;
use crate::{Storage, SyncId, Table};

/// The first byte of each chunk's key. That of a result's segment is part of its shard, and lower.
const TAG: u8 = 0xf0;
const KEY_BYTES: usize = 13;

/// A submission, and the index of one of its chunks.
pub type ChunkId = (u64, u32);

/// Returns whether `key`, of the table of segments, belongs to a submission.
pub(crate) fn is_submission_key(key: &[u8]) -> bool {
    key.len() == KEY_BYTES && key[0] == TAG
}

fn encode_key((id, index): ChunkId) -> Vec<u8> {
    [&[TAG][..], &id.to_be_bytes(), &index.to_be_bytes()].concat()
}

fn decode_key(key: [u8; KEY_BYTES]) -> ChunkId {
    let [_, id @ .., a, b, c, d] = key;
    (u64::from_be_bytes(id), u32::from_be_bytes([a, b, c, d]))
}

impl<S: Storage> Engine<S> {
    /// Returns every chunk in ascending order. It waits for the disk.
    pub fn read_submission_chunks(&mut self, now: Time) -> Vec<(ChunkId, Bytes)> {
        let mut chunks = Vec::new();
        self.process_input(now, |engine| {
            let database = &engine.acceptor.replica.database;
            let entries = database.read_range(Table::Segments, &[TAG], &[TAG + 1], usize::MAX)?;
            chunks.extend((entries.into_iter()).map(|(key, chunk)| (decode_key(key), chunk)));
            Ok(())
        });
        chunks
    }

    pub fn write_submission_chunk(&mut self, now: Time, id: ChunkId, chunk: Bytes) {
        self.process_input(now, |engine| {
            (engine.acceptor.replica.database).write(Table::Segments, &encode_key(id), &chunk)
        });
    }

    pub fn delete_submission_chunk(&mut self, now: Time, id: ChunkId) {
        self.process_input(now, |engine| {
            (engine.acceptor.replica.database).delete(Table::Segments, &encode_key(id))
        });
    }

    /// Keeps the receivers of the `Merged` `steps` from merging this disk, until the next call.
    pub fn withhold_snapshots(&mut self, steps: impl Iterator<Item = Step>) {
        self.repair.withheld_snapshots = steps.collect();
    }

    /// Makes this batch's end sync all writes so far. A batch follows the completion.
    pub fn schedule_sync(&mut self) -> SyncId {
        self.awaited_sync = self.acceptor.replica.database.schedule_sync();
        self.awaited_sync
    }

    pub fn is_synced(&self, id: SyncId) -> bool {
        self.acceptor.replica.database.is_synced(id)
    }
}
