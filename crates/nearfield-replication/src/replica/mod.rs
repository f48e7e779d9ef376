//! The acceptor: the claim records and outcomes of the shards that a node replicates.

mod attempts;
mod doubtful_crash;
mod jobs;
mod removal;
mod results;
mod stored_age;
mod sweep;
mod voting;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use nearfield_membership::{ClusterMap, ConfigurationNumber};
use nearfield_wire::{Key, Shard};
use serde::{Deserialize, Serialize};

pub(crate) use self::attempts::{CrashDetails, GrantOrigin};
use self::stored_age::StoredAge;
pub use self::stored_age::read_age_report;
use crate::claim_record::ClaimRecord;
use crate::database::{Database, StorageResult};
use crate::lifetimes::Lifetimes;
use crate::limits::STALE_RECORD_INTERVALS;
use crate::listing::LogPosition;
use crate::message::deserialize_trailing;
use crate::outcome::OutcomeRecord;
use crate::rule::Rule;
use crate::{Ballot, KeyMap, OutcomeKind, Storage, SyncId, Table};

/// The value in [`Table::Claims`].
#[derive(Serialize, Deserialize)]
struct StoredEntry<R> {
    record: R,
    #[serde(
        skip_serializing_if = "Option::is_none",
        deserialize_with = "deserialize_trailing"
    )]
    origin: Option<Arc<GrantOrigin>>,
}

/// An identity with unfinished claims. All of them are in memory.
#[derive(Clone, Debug, Default)]
struct Entry {
    record: ClaimRecord,
    /// Present while `record` has a grant, unless that predates protocol version 2.
    origin: Option<Arc<GrantOrigin>>,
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

    fn count_unknown_attempt(&mut self, other: Option<&OutcomeRecord>) {
        if let Some(outcome) = &self.outcome
            && let Some(counted) = outcome.count_unknown_attempt(&self.record, other)
        {
            self.outcome = Some(Arc::new(counted));
        }
    }

    /// Keeps the outcome with the higher ballot. That is safe even below the promise, because such
    /// a copy is never acknowledged and no reader counts it.
    fn merge_outcome(&mut self, outcome: &Arc<OutcomeRecord>) {
        self.count_unknown_attempt(Some(outcome));
        let counted = outcome.count_unknown_attempt(&self.record, self.outcome.as_deref());
        let counted = counted.map(Arc::new);
        let outcome = counted.as_ref().unwrap_or(outcome);
        let get_rank =
            |outcome: &Arc<OutcomeRecord>| (outcome.header.ballot, outcome.header.is_committed);
        if Some(get_rank(outcome)) > self.outcome.as_ref().map(get_rank)
            || !Rule::KeepHighestOutcome.is_enforced()
        {
            let mut outcome =
                (self.supersede_ended_job(outcome)).unwrap_or_else(|| Arc::clone(outcome));
            let header = outcome.header;
            let ballot = (self.outcome.as_ref())
                .and_then(|previous| previous.header.get_superseding_ballot(header.kind));
            let is_needed = match header.kind {
                OutcomeKind::Result => true,
                // The ballot that its executor has set is the highest possible.
                OutcomeKind::Error => {
                    header.tombstone_ballot.is_none()
                        && Rule::ExpiredErrorSupersedesFailures.is_enforced()
                }
                _ => false,
            };
            if is_needed && ballot > header.tombstone_ballot {
                Arc::make_mut(&mut outcome).header.tombstone_ballot = ballot;
            }
            self.outcome = Some(outcome);
        }
    }
}

/// What a vote needs to know about expired outcomes, including one that has just been deleted.
struct Expiries<'a> {
    lifetimes: &'a Lifetimes,
    expired_counter: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct Replica<S> {
    pub database: Database<S>,
    pub lifetimes: Lifetimes,
    entries: KeyMap<Entry>,
    /// The entries in which this incarnation has granted a tracked claim, each with the end of the
    /// change log at its latest change.
    tracked_claims: BTreeMap<Key, LogPosition>,
    /// The highest counter of any expired or deleted outcome. New claims must exceed it, so that a copy on a
    /// replica that lags cannot override their outcomes.
    expired_counter: u64,
    /// The second of the age counter below which the expiry index is empty. Scans skip its deleted entries.
    expiry_start: u64,
    stored_age: StoredAge,
}

impl<S: Storage> Replica<S> {
    pub fn load(mut database: Database<S>) -> StorageResult<Self> {
        database.load_pending_jobs()?;
        let records = database.read_range(Table::Claims, &[0], &[u8::MAX], usize::MAX)?;
        let mut replica = Self {
            stored_age: StoredAge::load(&database)?,
            database,
            lifetimes: Lifetimes::default(),
            entries: KeyMap::default(),
            tracked_claims: BTreeMap::new(),
            expired_counter: 0,
            expiry_start: 0,
        };
        for (key, StoredEntry { record, origin }) in records {
            let key = Key(key);
            let outcome = replica.database.read_outcome(key)?.map(Arc::new);
            replica.entries.insert(
                key,
                Entry {
                    record,
                    origin,
                    outcome,
                    ..Entry::default()
                },
            );
            // A crash may have separated the write of an outcome from the deletion of its record.
            replica.update_entry(key, |_, _| ())?;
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
        self.update_entry(key, |entry, _| update(&mut entry.record))
    }

    pub fn merge_records(&mut self, records: &[(Key, ClaimRecord)]) -> StorageResult {
        records.iter().try_for_each(|(key, other)| {
            self.update_record(*key, |record| record.merge_record(other))
        })
    }

    /// Stores a copy of another replica's outcome, unless this one has a higher ballot.
    pub fn merge_outcome(&mut self, key: Key, outcome: &Arc<OutcomeRecord>) -> StorageResult {
        let ended = self.database.supersede_imported_job(outcome)?.map(Arc::new);
        self.update_entry(key, |entry, _| {
            entry.merge_outcome(ended.as_ref().unwrap_or(outcome))
        })
    }

    /// Marks the result under `ballot` as committed, if this replica has it.
    pub fn commit_result(&mut self, key: Key, ballot: Ballot) -> StorageResult {
        self.update_entry(key, |entry, _| {
            if let Some(outcome) = &mut entry.outcome
                && outcome.header.ballot == ballot
                && outcome.header.kind == OutcomeKind::Result
            {
                Arc::make_mut(outcome).header.is_committed = true;
            }
        })
    }

    /// Marks every unfinished claim in `shards` as possibly saved on lost disks.
    pub fn mark_in_doubt(
        &mut self,
        shards: &Range<Shard>,
        recovery: ConfigurationNumber,
    ) -> StorageResult {
        self.update_records(shards, |record| record.mark_in_doubt(recovery))
    }

    /// Releases the grants of the holders that have left, which `map` names only for a few restarts.
    pub fn release_left_grants(&mut self, map: &ClusterMap) -> StorageResult {
        let grants = Vec::from_iter(self.entries.iter().flat_map(|(key, entry)| {
            (entry.record.iter_left_grants(map)).map(|ballot| (*key, ballot))
        }));
        grants.into_iter().try_for_each(|(key, ballot)| {
            self.update_record(key, |record| record.release_claim(ballot))
        })
    }

    /// Deletes each of `records` that is still the record of its key.
    pub fn discard_records(&mut self, records: BTreeMap<Key, ClaimRecord>) -> StorageResult {
        records.into_iter().try_for_each(|(key, discarded)| {
            self.update_record(key, |record| {
                if *record == discarded {
                    *record = ClaimRecord::default();
                }
            })
        })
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
        update: impl FnOnce(&mut Entry, Expiries) -> T,
    ) -> StorageResult<T> {
        let mut entry = match self.entries.get(&key) {
            Some(entry) => entry.clone(),
            None => Entry {
                outcome: self.load_outcome(key)?,
                ..Entry::default()
            },
        };
        if let Some(ended) = entry
            .outcome
            .take_if(|outcome| self.lifetimes.has_ended(outcome))
        {
            self.expired_counter = self.expired_counter.max(ended.header.ballot.counter);
            self.database.recent_writes.mark_deleted(key);
            if let Some(mutable) = self.database.read_mutable_outcome(key)?
                && self.lifetimes.has_ended(&mutable)
            {
                self.delete_ended_outcome(key, &mutable)?;
            }
            // A tombstone may have replaced it.
            entry.outcome = self.load_outcome(key)?;
        }
        let previous = entry.clone();
        self.apply_outcome_removal(key, &mut entry)?;
        self.release_ended_crashes(key, &mut entry);
        let expiries = Expiries {
            lifetimes: &self.lifetimes,
            expired_counter: self.expired_counter,
        };
        let result = update(&mut entry, expiries);
        entry.count_unknown_attempt(None);
        entry.record.discard_up_to(entry.get_outcome_ballot());
        if entry.record.iter_grants().next().is_none() {
            entry.origin = None;
        }

        // The outcome is written first, so that a crash cannot lose both it and its grant.
        let previous_header = previous.outcome.as_ref().map(|outcome| outcome.header);
        if let Some(outcome) = entry
            .outcome
            .as_deref()
            .filter(|outcome| Some(outcome.header) != previous_header)
        {
            if !outcome.is_plain_result()
                && (previous.outcome.as_ref()).is_none_or(|previous| {
                    previous.header.ballot != outcome.header.ballot || previous.is_plain_result()
                })
            {
                self.index_expiry(key, outcome)?;
            }
            self.database
                .write_outcome(key, outcome, previous.outcome.as_deref())?;
            if outcome.header.kind != OutcomeKind::Job {
                self.update_pending_job(key)?;
            }
        }
        if let Some(record) = &entry.outcome {
            self.retain_outcome(key, record)?;
        }
        self.index_crashes(key, &previous, &entry)?;
        if entry.record != previous.record || entry.origin != previous.origin {
            if entry.record.has_promise() {
                let (record, origin) = (&entry.record, entry.origin.clone());
                (self.database).write(Table::Claims, &key.0, &StoredEntry { record, origin })?;
                entry.sync = self.database.get_next_sync();
            } else if previous.record.has_promise() {
                self.database.delete(Table::Claims, &key.0)?;
            }
            if let Some(position) = self.tracked_claims.get_mut(&key) {
                *position = self.database.get_log_end();
            }
        }
        if entry.record.is_empty() {
            self.entries.swap_remove(&key);
        } else {
            self.entries.insert(key, entry);
        }
        Ok(result)
    }
}
