//! A background pass over the outcomes, after a deletion or a change of retention.
//!
//! Reads apply the map's rules by themselves, so a sweep only frees space and updates the indexes.
//! The first one builds those indexes for a disk that is salvaged or from release 0.3.0.

use std::ops::Range;

use nearfield_membership::SHARD_COUNT;
use nearfield_wire::{Key, Shard};
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::database::{MetadataTag, StorageResult, get_first_key, get_next_key};
use crate::lifetimes::Retentions;
use crate::limits::SCAN_BATCH_SIZE;
use crate::{Storage, Table};

const RULES_KEY: [u8; 2] = [MetadataTag::Sweep as u8, 0];
const PROGRESS_KEY: [u8; 2] = [MetadataTag::Sweep as u8, 1];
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
        let deletions = &self.lifetimes.deletions;
        let rules = Rules {
            retentions: self.lifetimes.retentions.clone(),
            deletion_number: deletions.last().map_or(0, |deletion| deletion.number),
        };
        let previous: Option<Rules> = self.database.read(Table::Metadata, &RULES_KEY)?;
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
            let added = Progress {
                next_key: get_first_key(shards.start),
                end_shard: shards.end,
                is_first: previous.is_none(),
            };
            let progress = self.read_progress()?.map_or(added, |pending| Progress {
                next_key: pending.next_key.min(added.next_key),
                end_shard: pending.end_shard.max(added.end_shard),
                ..pending
            });
            self.database
                .write(Table::Metadata, &PROGRESS_KEY, &progress)?;
        }
        self.database.write(Table::Metadata, &RULES_KEY, &rules)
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
