//! The acceptor: the claim records and outcomes of the shards that a node replicates.

mod record;
mod voting;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use indexmap::map::Entry as MapEntry;
use nearfield_control::{ClusterMap, ConfigurationNumber};
use nearfield_wire::{Key, Shard};

pub(crate) use record::ClaimRecord;

use crate::database::{Database, LogPosition, StorageResult};
use crate::limits::{DELETE_BATCH_SIZE, STALE_RECORD_INTERVALS};
use crate::outcome::OutcomeRecord;
use crate::rule::Rule;
use crate::{Ballot, KeyMap, Storage, SyncId, Table};

/// An identity with unfinished claims. All of them are in memory.
#[derive(Clone, Debug, Default)]
struct Entry {
    record: ClaimRecord,
    /// A cache of the stored outcome, so that a claim and its store share one read.
    outcome: Option<Arc<OutcomeRecord>>,
    /// Maintenance intervals since the entry was created or its holders were queried.
    age: u8,
    /// The sync that makes `record` durable.
    sync: SyncId,
}

impl Entry {
    fn get_outcome_ballot(&self) -> Ballot {
        self.outcome
            .as_ref()
            .map_or(Ballot::ZERO, |outcome| outcome.header.ballot)
    }

    /// Keeps the outcome with the higher ballot. That is safe even below the promise, because such
    /// a copy is never acknowledged and no reader counts it.
    fn merge_outcome(&mut self, outcome: &Arc<OutcomeRecord>) {
        if outcome.header.ballot > self.get_outcome_ballot()
            || !Rule::KeepHighestOutcome.is_enforced()
        {
            self.outcome = Some(Arc::clone(outcome));
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Replica<S> {
    pub database: Database<S>,
    entries: KeyMap<Entry>,
    /// The entries in which this incarnation has granted a tracked claim, each with the end of the
    /// change log at its latest change.
    tracked_claims: BTreeMap<Key, LogPosition>,
    /// The highest counter of any expired outcome. New claims must exceed it, so that a copy on a
    /// replica with a slow clock cannot override their outcomes.
    expired_counter: u64,
    /// The Unix second below which the expiry index is empty. Scans skip its deleted entries.
    expiry_start: u64,
}

impl<S: Storage> Replica<S> {
    pub fn load(database: Database<S>) -> StorageResult<Self> {
        let records = database.read_range(Table::Claims, &[0], &[u8::MAX], usize::MAX)?;
        let mut replica = Self {
            database,
            entries: KeyMap::default(),
            tracked_claims: BTreeMap::new(),
            expired_counter: 0,
            expiry_start: 0,
        };
        for (key, record) in records {
            let key = Key(key);
            let outcome = replica.database.read_outcome(key)?.map(Arc::new);
            replica.entries.insert(
                key,
                Entry {
                    record,
                    outcome,
                    ..Entry::default()
                },
            );
            // A crash may have separated the write of an outcome from the deletion of its record.
            replica.update_entry(key, |_| ())?;
        }
        Ok(replica)
    }

    pub fn get_record(&self, key: Key) -> Option<&ClaimRecord> {
        self.entries.get(&key).map(|entry| &entry.record)
    }

    pub fn iter_records(&self, shards: &Range<Shard>) -> impl Iterator<Item = (Key, &ClaimRecord)> {
        self.entries
            .iter()
            .filter(|(key, _)| shards.contains(&key.get_shard()))
            .map(|(key, entry)| (*key, &entry.record))
    }

    /// Iterates over the records with tracked claims that a peer with `cursor` may not have copied.
    pub fn iter_tracked_claims(
        &self,
        cursor: Option<LogPosition>,
    ) -> impl Iterator<Item = (Key, &ClaimRecord)> {
        self.tracked_claims
            .iter()
            .filter(move |(_, position)| Some(**position) >= cursor)
            .filter_map(|(key, _)| Some((*key, self.get_record(*key)?)))
    }

    pub fn update_record(
        &mut self,
        key: Key,
        update: impl FnOnce(&mut ClaimRecord),
    ) -> StorageResult {
        self.update_entry(key, |entry| update(&mut entry.record))
    }

    pub fn merge_records(&mut self, records: &[(Key, ClaimRecord)]) -> StorageResult {
        records.iter().try_for_each(|(key, other)| {
            self.update_record(*key, |record| record.merge_record(other))
        })
    }

    /// Stores a copy of another replica's outcome, unless this one has a higher ballot.
    pub fn merge_outcome(&mut self, key: Key, outcome: &Arc<OutcomeRecord>) -> StorageResult {
        self.update_entry(key, |entry| entry.merge_outcome(outcome))
    }

    /// Marks every unfinished claim in `shards` as possibly saved on lost disks.
    pub fn mark_in_doubt(
        &mut self,
        shards: &Range<Shard>,
        recovery: ConfigurationNumber,
    ) -> StorageResult {
        self.update_records(shards, |record| record.mark_in_doubt(recovery))
    }

    /// Forgets old withdrawals, and returns the old grants whose holders should be queried.
    pub fn age_records(&mut self, map: &ClusterMap) -> Vec<(Key, Ballot)> {
        let mut old_grants = Vec::new();
        self.entries.retain(|key, entry| {
            entry.age = (entry.age + 1) % STALE_RECORD_INTERVALS;
            if entry.age == 0 {
                old_grants.extend(
                    entry
                        .record
                        .iter_live_grants(map)
                        .map(|ballot| (*key, ballot)),
                );
            }
            entry.age != 0 || entry.record.has_promise()
        });
        self.tracked_claims
            .retain(|key, _| self.entries.contains_key(key));
        old_grants
    }

    /// Deletes one batch of expired outcomes, and returns whether more remain.
    pub fn expire_outcomes(&mut self, unix_seconds: u64) -> StorageResult<bool> {
        let expired = self.database.delete_expired_outcomes(
            self.expiry_start,
            unix_seconds,
            DELETE_BATCH_SIZE,
        )?;
        self.expiry_start = expired.resume_seconds.unwrap_or(unix_seconds);
        for (key, ballot) in expired.deleted {
            self.expired_counter = self.expired_counter.max(ballot.counter);
            if let Some(entry) = self.entries.get_mut(&key) {
                entry.outcome = None;
            }
        }
        Ok(expired.resume_seconds.is_some())
    }

    /// Deletes the records of `shards` and one batch of their outcomes from `start`. Returns the
    /// key at which to continue, if outcomes remain.
    pub fn delete_shards(
        &mut self,
        shards: &Range<Shard>,
        start: Key,
    ) -> StorageResult<Option<Key>> {
        self.update_records(shards, |record| *record = ClaimRecord::default())?;
        let listing = self
            .database
            .list_outcomes(start, shards.end, DELETE_BATCH_SIZE)?;
        for (key, _) in &listing.entries {
            if self.database.delete_outcome(*key)? {
                return Ok(Some(*key));
            }
        }
        Ok(listing.get_resume_key())
    }

    fn update_records(
        &mut self,
        shards: &Range<Shard>,
        update: impl Fn(&mut ClaimRecord),
    ) -> StorageResult {
        let keys: Vec<Key> = self.iter_records(shards).map(|(key, _)| key).collect();
        keys.into_iter()
            .try_for_each(|key| self.update_record(key, &update))
    }

    /// Applies `update` to the state of `key` and writes what it has changed.
    fn update_entry<T>(
        &mut self,
        key: Key,
        update: impl FnOnce(&mut Entry) -> T,
    ) -> StorageResult<T> {
        let mut slot = match self.entries.entry(key) {
            MapEntry::Occupied(slot) => slot,
            MapEntry::Vacant(slot) => slot.insert_entry(Entry {
                outcome: self.database.read_outcome(key)?.map(Arc::new),
                ..Entry::default()
            }),
        };
        let entry = slot.get_mut();
        let previous = entry.clone();
        let result = update(entry);
        entry.record.discard_up_to(entry.get_outcome_ballot());

        // The outcome is written first, so that a crash cannot lose both it and its grant.
        if let Some(outcome) = &entry.outcome
            && outcome.header.ballot != previous.get_outcome_ballot()
        {
            self.database
                .write_outcome(key, outcome, previous.outcome.as_deref())?;
            self.expiry_start = self
                .expiry_start
                .min(outcome.header.expires_at.unwrap_or(u64::MAX));
        }
        if entry.record.has_promise() {
            if entry.record != previous.record {
                self.database.write(Table::Claims, &key.0, &entry.record)?;
                entry.sync = self.database.get_next_sync();
            }
        } else if previous.record.has_promise() {
            self.database.delete(Table::Claims, &key.0)?;
        }
        if entry.record.is_empty() {
            slot.swap_remove();
        } else if let Some(position) = self.tracked_claims.get_mut(&key)
            && entry.record != previous.record
        {
            *position = self.database.get_log_end();
        }
        Ok(result)
    }
}
