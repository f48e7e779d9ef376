//! A background pass over the mutable outcomes, after a deletion or a change of retention.
//!
//! Reads apply the map's rules by themselves, so a sweep only frees space and updates the indexes.
//! The first one builds those indexes for a disk that is salvaged or from release 0.3.0. A sweep also
//! converts the results of releases up to 0.6.0, which are mutable outcomes until then.

use std::ops::Range;
use std::time::Duration;

use nearfield_membership::SHARD_COUNT;
use nearfield_wire::{Key, Shard};
use serde::{Deserialize, Serialize};

use super::Replica;
use super::removal::DeletedSegments;
use crate::database::{MetadataTag, StorageResult, get_first_key, get_next_key};
use crate::lifetimes::{Retention, Retentions};
use crate::limits::{SCAN_BATCH_SIZE, SWEEP_READ_AHEAD_COUNT};
use crate::{Storage, Table};

/// Releases up to 0.6.0 stored two retentions of each version here.
const RELEASED_RULES_KEY: [u8; 2] = [MetadataTag::Sweep as u8, 0];
const PROGRESS_KEY: [u8; 2] = [MetadataTag::Sweep as u8, 1];
const RULES_KEY: [u8; 2] = [MetadataTag::Sweep as u8, 2];
/// Present if the sweeps so far, with the one in progress, convert every result.
const CONVERSION_KEY: [u8; 2] = [MetadataTag::Sweep as u8, 3];
const ALL_SHARDS: Range<Shard> = 0..SHARD_COUNT as Shard;

/// The rules that the sweeps so far, with the one in progress, apply.
#[derive(PartialEq, Serialize, Deserialize)]
struct Rules {
    retentions: Retentions,
    deletion_number: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Progress {
    next_key: Key,
    end_shard: Shard,
    is_first: bool,
}

impl<S: Storage> Replica<S> {
    /// Starts or extends a sweep if `lifetimes` has rules that the disk has not seen.
    pub fn plan_sweep(&mut self) -> StorageResult {
        self.reset_discard_rules();
        let previous = match self.database.read(Table::Metadata, &RULES_KEY)? {
            None => self.migrate_rules()?,
            stored => stored,
        };
        let deletions = &self.lifetimes.deletions;
        let rules = Rules {
            retentions: self.lifetimes.retentions.clone(),
            deletion_number: deletions.last().map_or(0, |deletion| deletion.number),
        };

        let ranges = match &previous {
            Some(previous) if *previous == rules => return Ok(()),
            Some(previous) if !has_changed(&previous.retentions, &rules.retentions) => deletions
                .iter()
                .filter(|deletion| deletion.number > previous.deletion_number)
                .map(|deletion| deletion.selector.get_shards())
                .collect(),
            _ => Vec::from([ALL_SHARDS]),
        };
        for shards in ranges {
            self.extend_sweep(shards, previous.is_none())?;
        }
        self.database.write(Table::Metadata, &RULES_KEY, &rules)
    }

    pub(super) fn start_full_sweep(&mut self) -> StorageResult {
        self.extend_sweep(ALL_SHARDS, false)
    }

    fn extend_sweep(&mut self, shards: Range<Shard>, is_first: bool) -> StorageResult {
        let added = Progress {
            next_key: get_first_key(shards.start),
            end_shard: shards.end,
            is_first,
        };
        let progress = self.read_progress()?.map_or(added, |pending| Progress {
            next_key: pending.next_key.min(added.next_key),
            end_shard: pending.end_shard.max(added.end_shard),
            ..pending
        });
        (self.database).write(Table::Metadata, &PROGRESS_KEY, &progress)
    }

    /// Converts the rules of a release up to 0.6.0. That disk has no outcome to which the retention of
    /// errors applies, so it takes the current one, and needs no sweep for it.
    fn migrate_rules(&mut self) -> StorageResult<Option<Rules>> {
        let released: Option<(Retentions<[Option<Duration>; 2]>, u64)> =
            self.database.read(Table::Metadata, &RELEASED_RULES_KEY)?;
        let Some((released, deletion_number)) = released else {
            return Ok(None);
        };
        let mut retentions = Retentions::new();
        for (function, versions) in released {
            let current = self.lifetimes.retentions.get(&function);
            let versions = versions.into_iter().map(|(version, [results, attempts])| {
                let errors = current.and_then(|current| current.get(&version)?.errors);
                (
                    version,
                    Retention {
                        results,
                        errors,
                        attempts,
                    },
                )
            });
            retentions.insert(function, versions.collect());
        }
        let rules = Rules {
            retentions,
            deletion_number,
        };
        self.database.write(Table::Metadata, &RULES_KEY, &rules)?;
        self.database.delete(Table::Metadata, &RELEASED_RULES_KEY)?;
        Ok(Some(rules))
    }

    /// Sweeps one batch of outcomes, and returns whether more remain.
    pub fn sweep_outcomes(&mut self) -> StorageResult<bool> {
        let has_conversion_space = self.database.storage.has_conversion_space();
        let Some(progress) = self.read_progress()? else {
            if !has_conversion_space
                || self
                    .database
                    .read::<()>(Table::Metadata, &CONVERSION_KEY)?
                    .is_some()
            {
                return Ok(false);
            }
            self.start_full_sweep()?;
            self.database.write(Table::Metadata, &CONVERSION_KEY, &())?;
            return Ok(true);
        };
        let storage = &self.database.storage;
        if (storage.is_write_backlogged() || storage.is_compaction_backlogged())
            && has_conversion_space
            || !(self.database).prefetch_mutable_outcomes(
                progress.next_key,
                progress.end_shard,
                SCAN_BATCH_SIZE,
            )
        {
            return Ok(true);
        }
        let records = self.database.read_mutable_outcomes(
            progress.next_key,
            progress.end_shard,
            SCAN_BATCH_SIZE,
        )?;
        let converted_keys = (records.iter())
            .filter(|(_, record)| has_conversion_space && record.is_plain_result())
            .map(|(key, _)| *key);
        if !self.database.prefetch_results(converted_keys) {
            return Ok(true);
        }
        let mut next_key = records
            .get(SCAN_BATCH_SIZE - 1)
            .map(|(key, _)| get_next_key(*key));
        if !has_conversion_space && records.iter().any(|(_, record)| record.is_plain_result()) {
            self.database.delete(Table::Metadata, &CONVERSION_KEY)?;
        }
        let mut segments = DeletedSegments::default();
        for (key, record) in records {
            let has_ended = self.lifetimes.has_ended(&record);
            if !has_ended && has_conversion_space && record.is_plain_result() {
                self.database.convert_result(key, &record)?;
                if let Some(expires_at) = self.lifetimes.get_expiry(&record) {
                    self.database.remove_expiry(expires_at, key)?;
                }
            } else if !has_ended {
                self.index_expiry(key, &record)?;
                if progress.is_first && record.header.is_failure() {
                    self.database.add_failure(key, None)?;
                }
                if progress.is_first {
                    self.database.index_job(key, &record)?;
                }
            } else {
                self.delete_ended_outcome(key, &record)?;
                segments.add_record(&record);
                if segments.is_batch_full() {
                    next_key = Some(key);
                    break;
                }
            }
        }
        match next_key {
            Some(next_key) => self.database.write(
                Table::Metadata,
                &PROGRESS_KEY,
                &Progress {
                    next_key,
                    ..progress
                },
            )?,
            None => self.database.delete(Table::Metadata, &PROGRESS_KEY)?,
        }
        if let Some(start) = next_key {
            (self.database).prefetch_mutable_outcomes(
                start,
                progress.end_shard,
                SWEEP_READ_AHEAD_COUNT,
            );
        }
        if next_key.is_none() {
            self.database.storage.flush_deletions();
        }
        Ok(next_key.is_some())
    }

    pub fn has_failure_index(&self) -> StorageResult<bool> {
        Ok(self
            .read_progress()?
            .is_none_or(|progress| !progress.is_first))
    }

    fn read_progress(&self) -> StorageResult<Option<Progress>> {
        self.database.read(Table::Metadata, &PROGRESS_KEY)
    }
}

/// Returns whether a version has another retention. A new version has no outcomes yet.
fn has_changed(previous: &Retentions, current: &Retentions) -> bool {
    previous.iter().any(|(function, versions)| {
        let get_current = |version| current.get(function)?.get(version);
        versions
            .iter()
            .any(|(version, retention)| get_current(version) != Some(retention))
    })
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use nearfield_membership::{Incarnation, NodeId};
    use nearfield_wire::IdentityRef;

    use super::*;
    use crate::database::Database;
    use crate::model::create_initial_map;
    use crate::outcome::{OutcomeHeader, OutcomeRecord, OutcomeTimes};
    use crate::{Ballot, MemoryStorage, OutcomeKind, StoredResult, SyncId};

    const RESULT_COUNT: usize = SCAN_BATCH_SIZE + 2;

    #[test]
    fn upgrade_sweeps_nothing_for_the_default_retention_of_errors() {
        let hour = Some(Duration::from_secs(3600));
        for (attempts, expects_sweep) in [(None, false), (hour, true)] {
            let (map, incarnation) = (create_initial_map(), Incarnation::new(NodeId(0), 1));
            let mut database = Database::open(MemoryStorage::new(), &map, incarnation).unwrap();
            // One function with one version that has no retentions, and deletion number 0.
            let released = [1u8, 1, b'f', 1, 1, b'1', 0, 0, 0];
            (database.write(Table::Metadata, &RELEASED_RULES_KEY, &released)).unwrap();
            let mut replica = Replica::load(database).unwrap();
            let errors = Some(Duration::from_secs(60));
            let retention = Retention {
                results: None,
                errors,
                attempts,
            };
            replica.lifetimes.retentions =
                [(b"f".into(), [(b"1".into(), retention)].into())].into();
            for _ in 0..2 {
                replica.plan_sweep().unwrap();
                assert_eq!(replica.read_progress().unwrap().is_some(), expects_sweep);
            }
        }
    }

    #[test]
    fn results_are_converted_once_there_is_space_and_survive_a_power_loss_at_any_write() {
        let (map, incarnation) = (create_initial_map(), Incarnation::new(NodeId(0), 1));
        let mut database = Database::open(MemoryStorage::new(), &map, incarnation).unwrap();
        let times = OutcomeTimes {
            saved_at: Some(1),
            ..OutcomeTimes::default()
        };
        let identity = IdentityRef {
            function: b"\x08\x01f",
            version: b"1",
            params: b"",
        };
        let header = OutcomeHeader::new(Ballot::ZERO, OutcomeKind::Result, 1, times);
        let record = OutcomeRecord::new(header, identity.to_identity(), &Bytes::new());
        let keys = Vec::from_iter((0..RESULT_COUNT as Shard).map(get_first_key));
        for key in &keys {
            database.write(Table::Outcomes, &key.0, &record).unwrap();
        }
        let mut replica = Replica::load(database).unwrap();
        let run_sweeps = |replica: &mut Replica<MemoryStorage>| {
            replica.plan_sweep().unwrap();
            while replica.sweep_outcomes().unwrap() {}
            [Table::Outcomes, Table::Results]
                .map(|table| replica.database.storage.get_entry_count(table))
        };
        replica.database.storage.set_full(true);
        assert_eq!(run_sweeps(&mut replica), [RESULT_COUNT, 0]);

        replica.database.storage.set_full(false);
        let mut backlogged = replica.clone();
        backlogged.database.storage.set_compaction_backlogged(true);
        assert!((0..100).all(|_| backlogged.sweep_outcomes().unwrap()));
        assert_eq!(
            backlogged.database.storage.get_entry_count(Table::Results),
            0
        );

        replica.database.storage.request_sync(SyncId(1));
        replica.database.storage.complete_sync(SyncId(1));
        assert_eq!(run_sweeps(&mut replica), [0, RESULT_COUNT]);
        for surviving_count in 0..replica.database.storage.get_unsynced_count() {
            let mut restarted = replica.clone();
            restarted.database.storage.lose_power(surviving_count);
            for key in &keys {
                let outcome = restarted.database.read_outcome(*key).unwrap();
                assert_eq!(outcome.as_ref(), Some(&record));
            }
            assert_eq!(run_sweeps(&mut restarted), [0, RESULT_COUNT]);
        }
    }

    #[test]
    fn a_conversion_does_not_repeat_an_imported_result() {
        let (map, incarnation) = (create_initial_map(), Incarnation::new(NodeId(0), 1));
        let mut database = Database::open(MemoryStorage::new(), &map, incarnation).unwrap();
        let (key, function) = (get_first_key(0), "/f".parse().unwrap());
        let result = StoredResult::create(key, &function, b"", 1, &Bytes::new());
        (database.write(Table::Results, &result.encode_entry_key(), &result.record)).unwrap();
        let mut count_writes = |record: &OutcomeRecord| {
            let start_count = database.storage.get_unsynced_count();
            database.convert_result(key, record).unwrap();
            database.storage.get_unsynced_count() - start_count
        };
        assert_eq!(count_writes(&result.record), 1);
        assert_eq!(count_writes(&result.with_counter(1).record), 2);
    }
}
