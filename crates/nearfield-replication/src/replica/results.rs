//! Reads and imports results, and tells the store which of them it may discard.

use std::ops::Range;
use std::sync::Arc;

use nearfield_wire::{Key, Shard};

use super::Replica;
use crate::database::StorageResult;
use crate::outcome::OutcomeRecord;
use crate::{Import, ImportFiles, Storage};

impl<S: Storage> Replica<S> {
    /// Must follow each change of the map in `lifetimes`.
    pub(super) fn reset_discard_rules(&mut self) {
        let database = &mut self.database;
        database.discard_rules.reset(&self.lifetimes);
        // The new map may need what the previous rules discard, and its age is not stored yet.
        (database.storage).set_discard_rules(&database.discard_rules.to_empty());
    }

    /// Lets the store discard the results that have ended.
    pub(super) fn discard_ended_results(&mut self) -> StorageResult {
        if self.database.discard_rules.can_end_results() {
            self.store_committed_age()?;
        }
        let database = &mut self.database;
        database.storage.set_discard_rules(&database.discard_rules);
        Ok(())
    }

    /// Lets the store discard the results of `shards`, until the map changes.
    pub(super) fn discard_shards(&mut self, shards: &Range<Shard>) {
        (self.database.discard_rules.unused_shards).insert(shards.clone());
    }

    /// Adds the results of a bulk copy, and returns the sequence number of its record if it has any.
    pub fn commit_import(&mut self, import: Import<ImportFiles<S>>) -> StorageResult<Option<u64>> {
        if import.summary.result_count == 0 {
            return Ok(None);
        }
        let shards = import.summary.shards.clone();
        let sequence = self.database.commit_import(import)?;
        let keys = Vec::from_iter(self.iter_records(&shards).map(|(key, _)| key));
        for &key in &keys {
            self.entries[&key].outcome = self.load_outcome(key)?;
        }
        // An imported result ends the claims below it, and a pending job must retain it.
        let job_keys = self.database.iter_pending_jobs();
        let job_keys = Vec::from_iter(job_keys.filter(|key| shards.contains(&key.get_shard())));
        for key in keys.into_iter().chain(job_keys) {
            self.update_entry(key, |_, _| ())?;
        }
        Ok(Some(sequence))
    }

    /// Reads the outcome of `key` for a vote.
    pub(super) fn load_outcome(&mut self, key: Key) -> StorageResult<Option<Arc<OutcomeRecord>>> {
        let (outcome, ended) = self.database.read_outcome_and_ended_result(key)?;
        let counter = ended.map_or(0, |record| record.header.ballot.counter);
        // The store raises its counter before a read can miss the result.
        let discarded_counter = self.database.storage.get_discarded_counter();
        self.expired_counter = self.expired_counter.max(counter).max(discarded_counter);
        Ok(outcome.map(Arc::new))
    }
}
