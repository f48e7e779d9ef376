//! Copies a first attempt's checkpoints to the identity's replicas, and from those to its rerun.

use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::NodeId;
use nearfield_replication::{MAX_ATTEMPTS, Storage};
use nearfield_wire::limits::MAX_CHECKPOINT_BYTES;
use nearfield_wire::{Channel, FaceId, Key, Outbox, Time, encode_message};

use super::Executor;
use crate::checkpoints::{Checkpoint, SEGMENT_BYTES};
use crate::job::Phase;
use crate::peer_message::{CheckpointHeader, CheckpointSegment, PeerMessage};

/// A checkpoint outlasts its run's `max_runtime` by this much, for the crash's proof and the rerun's queue.
const RERUN_PERIOD: Duration = Duration::from_mins(10);
/// With four sweeps a second, a node copies about 2 MiB/s of checkpoints, each to up to three replicas.
const MAX_BYTES_PER_SWEEP: usize = MAX_CHECKPOINT_BYTES;
/// A link with a longer queue is sent no checkpoint.
const MAX_QUEUED_BYTES: usize = 4 << 20;

impl<S: Storage> Executor<S> {
    /// The function of execution `id` has reported `content`, which has at most [`MAX_CHECKPOINT_BYTES`].
    pub fn handle_execution_checkpoint(&mut self, now: Time, id: u64, content: Bytes) {
        let Some(key) = self.jobs.find_execution_key(id) else {
            return;
        };
        let job = self.jobs.get_job_mut(key);
        if let Phase::Running(running) = &mut job.phase
            && running.attempt < MAX_ATTEMPTS
        {
            running.has_checkpoint = true;
            let config = self.catalog.get_installed(running.work.function_index);
            let header = CheckpointHeader {
                identity: job.identity.clone(),
                map_version: self.engine.get_map_version(),
                runtime: now - job.phase_started_at,
                lifetime: config.max_runtime + RERUN_PERIOD,
            };
            (self.checkpoints).insert_checkpoint(now, key, Checkpoint { header, content }, true);
        }
    }

    pub(super) fn copy_checkpoints(&mut self, now: Time, out: &mut impl Outbox) {
        let mut byte_count = 0;
        while byte_count < MAX_BYTES_PER_SWEEP
            && let Some((key, checkpoint)) = self.checkpoints.pop_due_copy(now)
        {
            byte_count += checkpoint.count_bytes();
            let replicas = self.engine.iter_other_replicas(key);
            for face in replicas.filter_map(|node| self.engine.find_face(node)) {
                send_checkpoint(face, checkpoint, false, out);
            }
        }
    }

    /// `node` claims the last attempt of `key`, and this replica has not sent its vote yet.
    pub(super) fn send_checkpoint_to_rerun(
        &mut self,
        key: Key,
        node: NodeId,
        face: FaceId,
        out: &mut impl Outbox,
    ) {
        if let Some(checkpoint) = self.checkpoints.find_unsent_checkpoint(key, node) {
            send_checkpoint(face, checkpoint, true, out);
        }
    }

    pub(super) fn handle_checkpoint_segment(
        &mut self,
        now: Time,
        face: FaceId,
        segment: CheckpointSegment,
    ) {
        let is_for_rerun = segment.is_for_rerun;
        let Some(checkpoint) = self.checkpoints.add_segment(face, segment) else {
            return;
        };
        let key = checkpoint.header.identity.compute_key();
        let is_needed = !is_for_rerun
            || (self.jobs.find_job(key)).is_some_and(|job| job.phase.is_waiting())
                && self.checkpoints.is_newer(key, &checkpoint.header);
        if is_needed && !checkpoint.header.is_deleted(self.engine.get_map()) {
            (self.checkpoints).insert_checkpoint(now, key, checkpoint, false);
        }
    }

    /// Removes the checkpoint of `key` here and on its replicas, and returns this node's.
    pub(super) fn discard_checkpoint(&mut self, key: Key, out: &mut impl Outbox) -> Option<Bytes> {
        let message = PeerMessage::DiscardCheckpoint(key);
        let replicas = self.engine.iter_other_replicas(key);
        for face in replicas.filter_map(|node| self.engine.find_face(node)) {
            // It must not overtake a copy.
            out.send_bulk(face, |buffer| {
                encode_message(buffer, Channel::Executor, &message)
            });
        }
        Some(self.checkpoints.take_checkpoint(key)?.content)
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
