//! Keeps the record of each cancelled submission on the current replicas of its identity.
//!
//! A node that missed a cancellation may return with its copy after any number of shard moves and
//! disk replacements. A finished job has only [tombstones](super::tombstones), on its holders.

use std::collections::BTreeMap;
use std::ops::Range;

use nearfield_replication::{Engine, Storage, SyncId};
use nearfield_wire::{FaceId, Key, Outbox, Shard, Time};

use super::replicas::is_replicated;
use super::{ANNOUNCEMENT_INTERVAL, connect_to_recipients};
use crate::submission_message::{CancellationRecord, SubmissionMessage};

/// A node keeps the records with the highest logical times.
pub const MAX_RECORD_COUNT: usize = 65_536;

/// The chunk of a submission that has its record.
pub(super) const RECORD_INDEX: u32 = u32::MAX - 1;

struct Entry {
    record: CancellationRecord,
    /// Increases with each record that this process adds.
    sequence: u64,
    created_at: Time,
}

#[derive(Default)]
struct ShardRecords {
    /// By submission. It is never empty.
    entries: BTreeMap<u64, Entry>,
    /// Each replica has synced the entries up to this sequence. A restarted node has a new face.
    synced_sequences: BTreeMap<FaceId, u64>,
    sent_at: Time,
}

impl ShardRecords {
    fn has_synced(&self, face: FaceId, entry: &Entry) -> bool {
        self.synced_sequences.get(&face) >= Some(&entry.sequence)
    }
}

#[derive(Default)]
pub(crate) struct CancelledSubmissions {
    shards: BTreeMap<Shard, ShardRecords>,
    /// The logical time, submission and shard of each record. All nodes evict in this order, so two
    /// full tables do not keep sending each other what they have evicted.
    eviction_order: BTreeMap<(u64, u64), Shard>,
    last_sequence: u64,
    /// A key of each shard whose replicas may lack a record.
    unconfirmed_shards: BTreeMap<Shard, Key>,
    /// By submission, its new record, or `None` for an evicted one.
    pending_writes: BTreeMap<u64, Option<CancellationRecord>>,
    pending_acknowledgements: Vec<(SyncId, FaceId, Shard, u64)>,
}

impl CancelledSubmissions {
    pub fn contains(&self, key: Key, id: u64) -> bool {
        (self.shards.get(&key.get_shard())).is_some_and(|shard| shard.entries.contains_key(&id))
    }

    pub fn iter_records(&self) -> impl Iterator<Item = CancellationRecord> {
        (self.shards.values()).flat_map(|shard| shard.entries.values().map(|entry| entry.record))
    }

    /// Records a cancellation that this node commits.
    pub fn add_submission(&mut self, now: Time, key: Key, id: u64) {
        let latest = self.eviction_order.last_key_value();
        let logical_time = latest.map_or(0, |((time, _), _)| time.saturating_add(1));
        self.add_record(
            now,
            CancellationRecord {
                key,
                id,
                logical_time,
            },
        );
    }

    pub fn add_record(&mut self, now: Time, record: CancellationRecord) {
        if !self.contains(record.key, record.id) {
            self.pending_writes.insert(record.id, Some(record));
            self.insert_record(now, record);
        }
    }

    pub(super) fn load_record(&mut self, chunk: &[u8]) {
        if let Ok(record) = postcard::from_bytes(chunk) {
            self.insert_record(Time::ZERO, record);
        }
    }

    fn insert_record(&mut self, created_at: Time, record: CancellationRecord) {
        self.last_sequence += 1;
        let (shard, sequence) = (record.key.get_shard(), self.last_sequence);
        let entry = Entry {
            record,
            sequence,
            created_at,
        };
        (self.shards.entry(shard).or_default().entries).insert(record.id, entry);
        self.unconfirmed_shards.insert(shard, record.key);
        (self.eviction_order).insert((record.logical_time, record.id), shard);
        if self.eviction_order.len() > MAX_RECORD_COUNT
            && let Some(((_, id), shard)) = self.eviction_order.pop_first()
            && let Some(records) = self.shards.get_mut(&shard)
        {
            self.pending_writes.insert(id, None);
            records.entries.remove(&id);
            if records.entries.is_empty() {
                self.shards.remove(&shard);
                self.unconfirmed_shards.remove(&shard);
            }
        }
    }

    /// Some shard's replicas, or the faces to them, may have changed.
    pub fn handle_replica_change(&mut self) {
        for (shard, records) in &self.shards {
            let entry = records.entries.values().next();
            (self.unconfirmed_shards).extend(entry.map(|entry| (*shard, entry.record.key)));
        }
    }

    pub fn needs_sweep(&self) -> bool {
        !self.unconfirmed_shards.is_empty()
    }

    /// Sends each replica the records that it has not acknowledged.
    pub fn send_records(
        &mut self,
        now: Time,
        engine: &mut Engine<impl Storage>,
        out: &mut impl Outbox,
    ) {
        self.unconfirmed_shards.retain(|shard, key| {
            let shard = self.shards.get_mut(shard).expect("the shard has records");
            let faces = connect_to_recipients(engine, *key, out);
            (shard.synced_sequences).retain(|face, _| faces.contains(face));
            let is_due = now - shard.sent_at >= ANNOUNCEMENT_INTERVAL;
            let mut is_complete = true;
            for face in faces {
                let missing =
                    (shard.entries.values()).filter(|entry| !shard.has_synced(face, entry));
                let records = Vec::from_iter(missing.map(|entry| entry.record));
                if !records.is_empty() {
                    is_complete = false;
                    if is_due {
                        shard.sent_at = now;
                        SubmissionMessage::Cancellations(records).send(
                            self.last_sequence,
                            face,
                            out,
                        );
                    }
                }
            }
            !(is_complete && is_replicated(engine, *key, |_| true))
        });
    }

    /// Acknowledges the records of `shard` that `face` has sent with `sequence`, after `sync`.
    pub fn defer_acknowledgement(
        &mut self,
        sync: SyncId,
        face: FaceId,
        shard: Shard,
        sequence: u64,
    ) {
        (self.pending_acknowledgements).push((sync, face, shard, sequence));
    }

    pub fn handle_acknowledgement(&mut self, face: FaceId, shard: Shard, sequence: u64) {
        if let Some(records) = self.shards.get_mut(&shard) {
            records.synced_sequences.insert(face, sequence);
        }
    }

    /// Must precede the engine's batch end, so that a sync scheduled in this batch covers the writes.
    pub(super) fn write_records(
        &mut self,
        now: Time,
        engine: &mut Engine<impl Storage>,
        out: &mut impl Outbox,
    ) {
        while let Some((id, record)) = self.pending_writes.pop_first() {
            match record.map(|record| postcard::to_allocvec(&record).expect("it has no sequence")) {
                Some(chunk) => engine.write_submission_chunk(now, (id, RECORD_INDEX), chunk.into()),
                None => engine.delete_submission_chunk(now, (id, RECORD_INDEX)),
            }
        }
        let synced =
            (self.pending_acknowledgements).extract_if(.., |(sync, ..)| engine.is_synced(*sync));
        for (_, face, shard, sequence) in synced {
            SubmissionMessage::CancellationsSynced(shard).send(sequence, face, out);
        }
    }

    /// Returns whether `required_count` of `faces` have synced each record of `shards` that this
    /// node had at `time`.
    pub fn are_records_synced(
        &self,
        shards: Range<Shard>,
        time: Time,
        faces: &[FaceId],
        required_count: usize,
    ) -> bool {
        self.shards.range(shards).all(|(_, shard)| {
            let mut entries = (shard.entries.values()).filter(|entry| entry.created_at <= time);
            entries.all(|entry| {
                let synced = faces.iter().filter(|face| shard.has_synced(**face, entry));
                synced.count() >= required_count
            })
        })
    }

    /// Lists the key and the creation time of each record that some replica has not synced.
    pub fn iter_under_replicated(
        &self,
        engine: &Engine<impl Storage>,
    ) -> impl Iterator<Item = (Key, Time)> {
        self.unconfirmed_shards.keys().flat_map(move |shard| {
            let shard = &self.shards[shard];
            let entries = shard.entries.values().filter(move |entry| {
                !is_replicated(engine, entry.record.key, |face| {
                    shard.has_synced(face, entry)
                })
            });
            entries.map(|entry| (entry.record.key, entry.created_at))
        })
    }
}

#[test]
fn full_table_does_not_take_back_an_evicted_record() {
    let (mut table, key) = (CancelledSubmissions::default(), Key([0; 32]));
    for id in 0..=MAX_RECORD_COUNT as u64 {
        table.add_submission(Time::ZERO, key, id);
    }
    table.add_record(
        Time::ZERO,
        CancellationRecord {
            key,
            id: 0,
            logical_time: 0,
        },
    );
    assert!(!table.contains(key, 0) && table.contains(key, 1));
}
