//! Tells the store which results it may discard.

use std::ops::Range;
use std::sync::Arc;

use nearfield_wire::{Key, Shard};

use super::Replica;
use crate::Storage;
use crate::database::StorageResult;
use crate::outcome::OutcomeRecord;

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
