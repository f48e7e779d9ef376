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

    /// Adds the results of a bulk copy of `shards`, and returns the sequence number of its record if it has any.
    pub fn commit_import(
        &mut self,
        shards: &Range<Shard>,
        import: Import<ImportFiles<S>>,
    ) -> StorageResult<Option<u64>> {
        let sequence = if import.summary.result_count > 0 {
            Some(self.database.commit_import(import)?)
        } else if self.database.list_damaged_shards().overlaps(shards) {
            // A record may have become readable again, while the store's cache and `entries` lack it.
            self.database.storage.commit_import(import.files)?;
            None
        } else {
            return Ok(None);
        };
        let keys = Vec::from_iter(self.iter_records(shards).map(|(key, _)| key));
        for &key in &keys {
            self.entries[&key].outcome = self.load_outcome(key)?;
        }
        // An imported result ends the claims below it, and a pending job must retain it.
        let job_keys = self.database.iter_pending_jobs();
        let job_keys = Vec::from_iter(job_keys.filter(|key| shards.contains(&key.get_shard())));
        for key in keys.into_iter().chain(job_keys) {
            self.update_entry(key, |_, _| ())?;
        }
        Ok(sequence)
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

#[test]
fn an_empty_import_reloads_a_damaged_result_that_is_readable_again() {
    use nearfield_membership::{Incarnation, NodeId};

    use crate::database::Database;
    use crate::{MemoryStorage, ResultImporter, StoredResult};

    let (map, key) = (crate::model::create_initial_map(), Key([0; 32]));
    let database = Database::open(MemoryStorage::new(), &map, Incarnation::new(NodeId(0), 1));
    let mut replica = Replica::load(database.unwrap()).unwrap();
    let result = StoredResult::create(key, &"/ocr".parse().unwrap(), &[], 0, &Default::default());
    let (record, promise) = (
        result.clone().with_counter(1).record,
        result.with_counter(2).record,
    );
    replica.database.write_outcome(key, &record, None).unwrap();
    replica.database.storage.damage_results(key);
    (replica.update_record(key, |claims| claims.raise_promise(promise.header.ballot))).unwrap();
    assert!(replica.entries[&key].outcome.is_none());

    replica.database.write_outcome(key, &record, None).unwrap();
    let import = replica.database.storage.create_importer().finish().unwrap();
    assert_eq!(replica.commit_import(&(0..1), import), Ok(None));
    assert_eq!(replica.entries[&key].outcome.as_deref(), Some(&record));
}
