//! Looks up the calls that edge routers shed, many in one message.
//!
//! Such calls arrive when the cluster has the least CPU time, and nearly all are new. Two replicas
//! without a record of a key are a quorum that has no outcome. Any other key gets its own lookup.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_membership::{ConfigurationNumber, QUORUM};
use nearfield_replication::{Event, Storage};
use nearfield_wire::{FaceId, Key, Outbox, Time};
use smallvec::SmallVec;

use super::Executor;
use crate::job::Phase;
use crate::peer_message::PeerMessage;

/// The least time between two batches to the same replicas.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);

/// The jobs of a batch that has had no answer for this long start their own lookups.
const BATCH_TIMEOUT: Duration = Duration::from_secs(1);

/// Bounds the size of a message.
const MAX_BATCH_KEYS: usize = 1024;

const _: () = assert!(QUORUM == 2, "a batch ends with its first answer");

#[derive(Clone, Copy)]
struct BatchEntry {
    key: Key,
    job_id: u64,
    /// That in which this replica has no record of `key`.
    configuration: ConfigurationNumber,
}

#[derive(Default)]
pub(super) struct LookupBatches {
    /// By the faces of the other replicas.
    unsent: BTreeMap<SmallVec<[FaceId; 2]>, Vec<BatchEntry>>,
    /// By identifier, each with its deadline.
    unanswered: BTreeMap<u64, (Time, Vec<BatchEntry>)>,
    next_send_time: Time,
    last_id: u64,
}

impl LookupBatches {
    pub fn poll_timeout(&self) -> Option<Time> {
        let send_time = (!self.unsent.is_empty()).then_some(self.next_send_time);
        let deadline = self.unanswered.values().next().map(|(time, _)| *time);
        send_time.into_iter().chain(deadline).min()
    }
}

impl<S: Storage> Executor<S> {
    /// Makes a new job wait for the next batch. Returns false if it needs its own lookup.
    pub(super) fn join_lookup_batch(&mut self, key: Key) -> bool {
        let faces: SmallVec<_> = (self.engine.iter_other_replicas(key))
            .filter_map(|node| self.engine.find_face(node))
            .collect();
        let configuration = self.engine.confirm_absence(key);
        let Some(configuration) = configuration.filter(|_| !faces.is_empty()) else {
            return false;
        };
        let entry = BatchEntry {
            key,
            job_id: self.jobs.get_job(key).id,
            configuration,
        };
        (self.lookup_batches.unsent.entry(faces).or_default()).push(entry);
        self.set_phase(key, Phase::AwaitingBatch);
        true
    }

    pub(super) fn advance_lookup_batches(&mut self, now: Time, out: &mut impl Outbox) {
        while let Some((&id, (deadline, _))) = self.lookup_batches.unanswered.first_key_value()
            && *deadline <= now
        {
            self.finish_lookup_batch(now, id, &[], out);
        }
        let batches = &mut self.lookup_batches;
        if batches.unsent.is_empty() || now < batches.next_send_time {
            return;
        }
        batches.next_send_time = now + BATCH_INTERVAL;
        for (faces, entries) in std::mem::take(&mut batches.unsent) {
            for batch in entries.chunks(MAX_BATCH_KEYS) {
                batches.last_id += 1;
                let id = batches.last_id;
                let keys =
                    Vec::from_iter(batch.iter().map(|entry| (entry.key, entry.configuration)));
                let message = PeerMessage::BatchedLookup { id, keys };
                faces.iter().for_each(|face| message.send(*face, out));
                (batches.unanswered).insert(id, (now + BATCH_TIMEOUT, batch.to_vec()));
            }
        }
    }

    pub(super) fn answer_lookup_batch(
        &mut self,
        face: FaceId,
        id: u64,
        keys: &[(Key, ConfigurationNumber)],
        out: &mut impl Outbox,
    ) {
        let are_absent = (keys.iter())
            .map(|(key, configuration)| self.engine.confirm_absence(*key) == Some(*configuration))
            .collect();
        PeerMessage::BatchedAnswer { id, are_absent }.send(face, out);
    }

    pub(super) fn finish_lookup_batch(
        &mut self,
        now: Time,
        id: u64,
        are_absent: &[bool],
        out: &mut impl Outbox,
    ) {
        let Some((_, batch)) = self.lookup_batches.unanswered.remove(&id) else {
            return;
        };
        for (index, BatchEntry { key, job_id, .. }) in batch.into_iter().enumerate() {
            let is_waiting = (self.jobs.find_job(key))
                .is_some_and(|job| job.id == job_id && matches!(job.phase, Phase::AwaitingBatch));
            if is_waiting && are_absent.get(index) == Some(&true) {
                self.handle_engine_event(now, Event::NotFound { key }, out);
            } else if is_waiting {
                self.restart_with_lookup(now, key, out);
            }
        }
    }
}
