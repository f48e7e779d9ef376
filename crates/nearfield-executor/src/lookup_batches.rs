//! Looks up the calls that edge routers shed, many in one message.
//!
//! Such calls arrive when the cluster has the least CPU time, and nearly all are new. Two replicas
//! without a record of a key are a quorum that has no outcome. Any other key gets its own lookup.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_membership::{ConfigurationNumber, QUORUM};
use nearfield_replication::{Engine, Storage};
use nearfield_wire::{FaceId, Key, Outbox, Time};
use smallvec::SmallVec;

use crate::peer_message::PeerMessage;

/// The least time between two batches to the same replicas.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);

/// The jobs of a batch that has had no answer for this long start their own lookups.
const BATCH_TIMEOUT: Duration = Duration::from_secs(1);

/// Bounds the size of a message.
const MAX_BATCH_KEYS: usize = 1024;

const _: () = assert!(QUORUM == 2, "a batch ends with its first answer");

#[derive(Clone, Copy)]
pub(crate) struct BatchEntry {
    pub key: Key,
    pub job_id: u64,
    /// That in which this replica has no record of `key`.
    configuration: ConfigurationNumber,
}

#[derive(Default)]
pub(crate) struct LookupBatches {
    /// By the faces of the other replicas.
    unsent: BTreeMap<SmallVec<[FaceId; 2]>, Vec<BatchEntry>>,
    /// By identifier, each with its deadline.
    unanswered: BTreeMap<u64, (Time, Vec<BatchEntry>)>,
    next_send_time: Time,
    last_id: u64,
}

impl LookupBatches {
    /// Adds a new job to the next batch. Returns false if it needs its own lookup.
    pub fn add_job(&mut self, key: Key, job_id: u64, engine: &mut Engine<impl Storage>) -> bool {
        let faces: SmallVec<_> = (engine.iter_other_replicas(key))
            .filter_map(|node| engine.find_face(node))
            .collect();
        let configuration = engine.confirm_absence(key);
        let Some(configuration) = configuration.filter(|_| !faces.is_empty()) else {
            return false;
        };
        let entry = BatchEntry {
            key,
            job_id,
            configuration,
        };
        self.unsent.entry(faces).or_default().push(entry);
        true
    }

    pub fn send_due_batches(&mut self, now: Time, out: &mut impl Outbox) {
        if self.unsent.is_empty() || now < self.next_send_time {
            return;
        }
        self.next_send_time = now + BATCH_INTERVAL;
        for (faces, entries) in std::mem::take(&mut self.unsent) {
            for batch in entries.chunks(MAX_BATCH_KEYS) {
                self.last_id += 1;
                let id = self.last_id;
                let keys =
                    Vec::from_iter(batch.iter().map(|entry| (entry.key, entry.configuration)));
                let message = PeerMessage::BatchedLookup { id, keys };
                faces.iter().for_each(|face| message.send(*face, out));
                (self.unanswered).insert(id, (now + BATCH_TIMEOUT, batch.to_vec()));
            }
        }
    }

    pub fn find_expired_batch(&self, now: Time) -> Option<u64> {
        let (id, (deadline, _)) = self.unanswered.first_key_value()?;
        (*deadline <= now).then_some(*id)
    }

    /// Returns the entries of the batch `id` in the order of its message, or none if it has ended.
    pub fn take_batch(&mut self, id: u64) -> Vec<BatchEntry> {
        (self.unanswered.remove(&id)).map_or_else(Vec::new, |(_, batch)| batch)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let send_time = (!self.unsent.is_empty()).then_some(self.next_send_time);
        let deadline = self.unanswered.values().next().map(|(time, _)| *time);
        send_time.into_iter().chain(deadline).min()
    }
}

/// Answers another node's batch `id` as a replica.
pub(crate) fn answer_batch(
    face: FaceId,
    id: u64,
    keys: &[(Key, ConfigurationNumber)],
    engine: &mut Engine<impl Storage>,
    out: &mut impl Outbox,
) {
    let are_absent = (keys.iter())
        .map(|(key, configuration)| engine.confirm_absence(*key) == Some(*configuration))
        .collect();
    PeerMessage::BatchedAnswer { id, are_absent }.send(face, out);
}
