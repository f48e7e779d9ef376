//! The latest checkpoint of each identity that this node runs or replicates, in memory only.
//!
//! A first attempt's checkpoints go to the identity's replicas, and from those to its rerun. Losing one
//! costs only time, so nothing is acknowledged or repeated. See `journal/checkpoints.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::{ClusterMap, NodeId};
use nearfield_replication::{Engine, Storage};
use nearfield_wire::limits::MAX_CHECKPOINT_BYTES;
use nearfield_wire::{Channel, FaceId, Key, Outbox, Time, encode_message};

use crate::job_table::JobTable;
use crate::peer_message::{CheckpointHeader, CheckpointSegment, PeerMessage};

const MAX_TABLE_BYTES: usize = 64 << 20;
/// Covers the identity, and bounds the number of entries.
const ENTRY_OVERHEAD_BYTES: usize = 8 << 10;
const SEGMENT_BYTES: usize = 64 << 10;
/// The least time between two copies of one run's checkpoints.
const COPY_INTERVAL: Duration = Duration::from_secs(1);
const PURGE_INTERVAL: Duration = Duration::from_secs(60);
/// With four sweeps a second, a node copies about 2 MiB/s of checkpoints, each to up to three replicas.
const MAX_BYTES_PER_SWEEP: usize = MAX_CHECKPOINT_BYTES;
/// A link with a longer queue is sent no checkpoint.
const MAX_QUEUED_BYTES: usize = 4 << 20;

#[derive(Clone, Debug)]
pub(crate) struct Checkpoint {
    pub header: CheckpointHeader,
    /// JSON text.
    pub content: Bytes,
}

impl Checkpoint {
    fn iter_segments(&self, is_for_rerun: bool) -> impl Iterator<Item = CheckpointSegment> {
        (self.content.chunks(SEGMENT_BYTES).enumerate()).map(move |(index, bytes)| {
            CheckpointSegment {
                header: self.header.clone(),
                is_for_rerun,
                offset: index * SEGMENT_BYTES,
                total_length: self.content.len(),
                bytes: self.content.slice_ref(bytes),
            }
        })
    }

    fn count_bytes(&self) -> usize {
        self.content.len() + ENTRY_OVERHEAD_BYTES
    }
}

#[derive(Debug)]
struct Entry {
    checkpoint: Checkpoint,
    updated_at: Time,
    /// This node's function has reported it, and the replicas have not been sent it.
    needs_copy: bool,
    next_copy_time: Time,
    /// The last node that was sent it for a rerun.
    recipient: Option<NodeId>,
}

impl Entry {
    fn is_expired(&self, now: Time) -> bool {
        now - self.updated_at >= self.checkpoint.header.lifetime
    }
}

#[derive(Debug, Default)]
pub(crate) struct CheckpointTable {
    entries: BTreeMap<Key, Entry>,
    byte_count: usize,
    /// The segments so far of the checkpoint that each peer is sending.
    partial_checkpoints: BTreeMap<FaceId, (CheckpointHeader, Vec<u8>)>,
    next_purge: Option<Time>,
}

impl CheckpointTable {
    /// Replaces that of `key`. The least recently updated ones give way if the table is full.
    pub fn insert_checkpoint(&mut self, now: Time, key: Key, checkpoint: Checkpoint, is_own: bool) {
        let previous = self.remove_entry(key);
        self.byte_count += checkpoint.count_bytes();
        while self.byte_count > MAX_TABLE_BYTES {
            let oldest = (self.entries.iter()).min_by_key(|(_, entry)| entry.updated_at);
            self.remove_entry(*oldest.expect("one checkpoint fits").0);
        }
        let entry = Entry {
            checkpoint,
            updated_at: now,
            needs_copy: is_own,
            next_copy_time: previous.map_or(now, |entry| entry.next_copy_time),
            recipient: None,
        };
        self.entries.insert(key, entry);
        self.next_purge.get_or_insert(now + PURGE_INTERVAL);
    }

    pub fn copy_checkpoints(
        &mut self,
        now: Time,
        engine: &Engine<impl Storage>,
        out: &mut impl Outbox,
    ) {
        let mut byte_count = 0;
        while byte_count < MAX_BYTES_PER_SWEEP
            && let Some((key, checkpoint)) = self.pop_due_copy(now)
        {
            byte_count += checkpoint.count_bytes();
            let replicas = engine.iter_other_replicas(key);
            for face in replicas.filter_map(|node| engine.find_face(node)) {
                send_checkpoint(face, checkpoint, false, out);
            }
        }
    }

    /// `node` claims the last attempt of `key`, and this replica has not sent its vote yet.
    pub fn send_checkpoint_to_rerun(
        &mut self,
        key: Key,
        node: NodeId,
        face: FaceId,
        out: &mut impl Outbox,
    ) {
        if let Some(entry) = self.entries.get_mut(&key)
            && entry.recipient.replace(node) != Some(node)
        {
            send_checkpoint(face, &entry.checkpoint, true, out);
        }
    }

    pub fn handle_segment(
        &mut self,
        now: Time,
        face: FaceId,
        segment: CheckpointSegment,
        jobs: &JobTable,
        map: &ClusterMap,
    ) {
        let is_for_rerun = segment.is_for_rerun;
        let Some(checkpoint) = self.add_segment(face, segment) else {
            return;
        };
        let key = checkpoint.header.identity.compute_key();
        let is_needed = !is_for_rerun
            || (jobs.find_job(key)).is_some_and(|job| job.phase.is_waiting())
                && self.is_newer(key, &checkpoint.header);
        if is_needed && !checkpoint.header.is_deleted(map) {
            self.insert_checkpoint(now, key, checkpoint, false);
        }
    }

    /// Removes the checkpoint of `key` here and on its replicas, and returns this node's.
    pub fn discard_checkpoint(
        &mut self,
        key: Key,
        engine: &Engine<impl Storage>,
        out: &mut impl Outbox,
    ) -> Option<Bytes> {
        let message = PeerMessage::DiscardCheckpoint(key);
        let replicas = engine.iter_other_replicas(key);
        for face in replicas.filter_map(|node| engine.find_face(node)) {
            // It must not overtake a copy.
            out.send_bulk(face, |buffer| {
                encode_message(buffer, Channel::Executor, &message)
            });
        }
        Some(self.take_checkpoint(key)?.content)
    }

    /// Returns whether this node has no checkpoint of `key` that is as recent as `header`.
    fn is_newer(&self, key: Key, header: &CheckpointHeader) -> bool {
        let get_order = |header: &CheckpointHeader| (header.map_version, header.runtime);
        (self.entries.get(&key))
            .is_none_or(|entry| get_order(header) > get_order(&entry.checkpoint.header))
    }

    /// Returns the checkpoint that `segment` completes. Segments without a predecessor are dropped.
    fn add_segment(&mut self, face: FaceId, segment: CheckpointSegment) -> Option<Checkpoint> {
        let CheckpointSegment { header, bytes, .. } = segment;
        if segment.total_length > MAX_CHECKPOINT_BYTES {
            return None;
        } else if bytes.len() == segment.total_length {
            // It may have overtaken the segments of another.
            let content = bytes;
            return Some(Checkpoint { header, content });
        }
        let mut content = match self.partial_checkpoints.remove(&face) {
            _ if segment.offset == 0 => Vec::with_capacity(segment.total_length),
            Some((other, content)) if other == header && content.len() == segment.offset => content,
            _ => return None,
        };
        content.extend_from_slice(&bytes);
        if content.len() < segment.total_length {
            self.partial_checkpoints.insert(face, (header, content));
            return None;
        }
        let content = content.into();
        Some(Checkpoint { header, content })
    }

    pub fn remove_face(&mut self, face: FaceId) {
        self.partial_checkpoints.remove(&face);
    }

    /// Returns the checkpoint to copy to its replicas next: the one that has been due longest.
    fn pop_due_copy(&mut self, now: Time) -> Option<(Key, &Checkpoint)> {
        let (key, entry) = (self.entries.iter_mut())
            .filter(|(_, entry)| entry.needs_copy && entry.next_copy_time <= now)
            .min_by_key(|(_, entry)| entry.next_copy_time)?;
        (entry.needs_copy, entry.next_copy_time) = (false, now + COPY_INTERVAL);
        Some((*key, &entry.checkpoint))
    }

    pub fn take_checkpoint(&mut self, key: Key) -> Option<Checkpoint> {
        Some(self.remove_entry(key)?.checkpoint)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.next_purge
    }

    /// Removes the checkpoints that have expired or been deleted.
    pub fn purge_checkpoints(&mut self, now: Time, map: &ClusterMap) {
        self.entries.retain(|_, entry| {
            let is_kept = !entry.is_expired(now) && !entry.checkpoint.header.is_deleted(map);
            self.byte_count -= entry.checkpoint.count_bytes() * usize::from(!is_kept);
            is_kept
        });
        self.next_purge = (!self.entries.is_empty()).then(|| now + PURGE_INTERVAL);
    }

    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    fn remove_entry(&mut self, key: Key) -> Option<Entry> {
        let entry = self.entries.remove(&key)?;
        self.byte_count -= entry.checkpoint.count_bytes();
        Some(entry)
    }
}

/// A rerun gets a checkpoint of one segment ahead of the vote. Other messages overtake all others.
fn send_checkpoint(
    face: FaceId,
    checkpoint: &Checkpoint,
    is_for_rerun: bool,
    out: &mut impl Outbox,
) {
    if out.get_queued_bytes(face) > MAX_QUEUED_BYTES {
        return;
    }
    for segment in checkpoint.iter_segments(is_for_rerun) {
        let message = PeerMessage::Checkpoint(segment);
        let write = |buffer: &mut Vec<u8>| encode_message(buffer, Channel::Executor, &message);
        match is_for_rerun && checkpoint.content.len() <= SEGMENT_BYTES {
            true => out.send(face, write),
            false => out.send_bulk(face, write),
        }
    }
}
