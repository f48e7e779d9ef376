//! A background pass over the outcomes, after a deletion or a change of retention.
//!
//! Reads apply the map's rules by themselves, so a sweep only frees space and updates the indexes.
//! The first one builds those indexes for a disk that is salvaged or from release 0.3.0.

use std::ops::Range;
use std::time::Duration;

use nearfield_membership::SHARD_COUNT;
use nearfield_wire::{Key, Shard};
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::database::{MetadataTag, StorageResult, get_first_key, get_next_key};
use crate::lifetimes::{Retention, Retentions};
use crate::limits::{SCAN_BATCH_SIZE, SWEEP_READ_AHEAD_COUNT};
use crate::{Storage, Table};

/// Releases up to 0.6.0 stored two retentions of each version here.
const RELEASED_RULES_KEY: [u8; 2] = [MetadataTag::Sweep as u8, 0];
const PROGRESS_KEY: [u8; 2] = [MetadataTag::Sweep as u8, 1];
const RULES_KEY: [u8; 2] = [MetadataTag::Sweep as u8, 2];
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
        let Some(progress) = self.read_progress()? else {
            return Ok(false);
        };
        if !(self.database).prefetch_outcome_range(
            progress.next_key,
            progress.end_shard,
            SCAN_BATCH_SIZE,
        ) {
            return Ok(true);
        }
        let records =
            self.database
                .read_outcomes(progress.next_key, progress.end_shard, SCAN_BATCH_SIZE)?;
        let mut next_key = records
            .get(SCAN_BATCH_SIZE - 1)
            .map(|(key, _)| get_next_key(*key));
        for (key, record) in records {
            if !self.lifetimes.has_ended(&record) {
                self.index_expiry(key, &record)?;
                if progress.is_first && record.header.is_failure() {
                    self.database.add_failure(key, None)?;
                }
                if progress.is_first {
                    self.database.index_job(key, &record)?;
                }
            } else if self.delete_ended_outcome(key, &record)? {
                next_key = Some(key);
                break;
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
            (self.database).prefetch_outcome_range(
                start,
                progress.end_shard,
                SWEEP_READ_AHEAD_COUNT,
            );
        }
        // The deletion of one identity sweeps one shard, and must not cost a major compaction.
        if next_key.is_none() || progress.end_shard > progress.next_key.get_shard() + 1 {
            self.database.storage.set_sweeping(next_key.is_some());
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
    use crate::outcome::{OutcomeHeader, OutcomeRecord, Stamp};
    use crate::{Ballot, MemoryStorage, OutcomeKind, ScanVisitor, SyncId};

    const BATCH_COUNT: usize = 4;

    /// A storage that has loaded a range by the second time that it is prefetched.
    #[derive(Default)]
    struct PrefetchingStorage {
        memory: MemoryStorage,
        prefetched_start: Vec<u8>,
        is_sweeping: bool,
    }

    impl Storage for PrefetchingStorage {
        fn get(&self, table: Table, key: &[u8]) -> StorageResult<Option<Bytes>> {
            self.memory.get(table, key)
        }

        fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> StorageResult {
            self.memory.put(table, key, value)
        }

        fn delete(&mut self, table: Table, key: &[u8]) -> StorageResult {
            self.memory.delete(table, key)
        }

        fn scan(
            &self,
            table: Table,
            start: &[u8],
            end: &[u8],
            visit: &mut ScanVisitor<'_>,
        ) -> StorageResult {
            self.memory.scan(table, start, end, visit)
        }

        fn prefetch_range(&mut self, _: Table, start: &[u8], _: &[u8], _: usize) -> bool {
            std::mem::replace(&mut self.prefetched_start, start.to_vec()) == start
        }

        fn write_log(&mut self) -> StorageResult {
            Ok(())
        }

        fn request_sync(&mut self, _: SyncId) {}

        fn get_free_bytes(&self) -> u64 {
            u64::MAX
        }

        fn set_sweeping(&mut self, is_sweeping: bool) {
            self.is_sweeping = is_sweeping;
        }
    }

    /// Sweeps `0..end_shard` of a replica with `BATCH_COUNT` batches in shard 0. Returns the
    /// storage's `is_sweeping` after each call of `sweep_outcomes`.
    fn run_sweep(end_shard: Shard) -> Vec<bool> {
        let (storage, incarnation) = (
            PrefetchingStorage::default(),
            Incarnation::new(NodeId(0), 1),
        );
        let mut database = Database::open(storage, &create_initial_map(), incarnation).unwrap();
        let header = OutcomeHeader::new(Ballot::ZERO, OutcomeKind::Result, 1, Stamp::default());
        let identity = IdentityRef {
            function: b"\x08\x01f",
            version: b"1",
            params: b"",
        };
        let record = OutcomeRecord::new(header, identity.to_identity(), &Bytes::new());
        let mut key = get_first_key(0);
        let progress = Progress {
            next_key: key,
            end_shard,
            is_first: false,
        };
        for _ in 1..BATCH_COUNT * SCAN_BATCH_SIZE {
            database.write(Table::Outcomes, &key.0, &record).unwrap();
            key = get_next_key(key);
        }
        (database.write(Table::Metadata, &PROGRESS_KEY, &progress)).unwrap();
        let mut replica = Replica::load(database).unwrap();
        let (mut states, mut has_more) = (Vec::new(), true);
        while has_more {
            has_more = replica.sweep_outcomes().unwrap();
            states.push(replica.database.storage.is_sweeping);
        }
        states
    }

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
    fn only_the_first_batch_waits_for_its_prefetch() {
        assert_eq!(run_sweep(ALL_SHARDS.end).len(), 1 + BATCH_COUNT);
    }

    #[test]
    fn a_sweep_is_reported_to_the_storage_unless_it_has_one_shard() {
        assert!(run_sweep(ALL_SHARDS.end).ends_with(&[true, false]));
        assert!(!run_sweep(1).contains(&true));
    }
}
