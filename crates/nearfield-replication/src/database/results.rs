//! Finds an identity's outcome among its entries in [`Table::Outcomes`] and [`Table::Results`].
//!
//! The first table has at most one, the *mutable outcome*. The second may have several, and keeps them
//! for some time after their end. The highest ballot wins, so the order of their arrival is irrelevant.

use nearfield_wire::Key;

use super::{Database, StorageResult};
use crate::outcome::{OutcomeHeader, OutcomeRecord};
use crate::{DiscardRules, Import, ImportFiles, Storage, StoredResult, Table};

/// The reads that a batch of mutable outcomes has in flight. Requests' reads queue behind them.
const MAX_RESULT_READS: usize = 64;

/// Returns the outcome among `mutable` and `results`, and the highest of the results that have ended.
fn select_outcome(
    rules: &DiscardRules,
    mutable: Option<OutcomeRecord>,
    mut results: Vec<StoredResult>,
) -> (Option<OutcomeRecord>, Option<OutcomeRecord>) {
    let get_rank = |record: &OutcomeRecord| (record.header.ballot, record.header.is_committed);
    results.sort_unstable_by_key(|result| (result.record.header.ballot, result.is_repeated));
    let (mut outcome, mut ended, mut original_ballot) = (mutable, None, None);
    for StoredResult {
        is_repeated,
        record,
        ..
    } in results
    {
        if is_repeated && original_ballot != Some(record.header.ballot) {
            continue;
        }
        original_ballot = Some(record.header.ballot);
        if rules.has_ended(&record) {
            ended = Some(record);
        } else if Some(get_rank(&record)) > outcome.as_ref().map(get_rank) {
            outcome = Some(record);
        }
    }
    (outcome, ended)
}

impl<S: Storage> Database<S> {
    /// Like each `prefetch_` method, returns whether the matching read needs no disk. If it does,
    /// the store starts to load the data.
    pub fn prefetch_outcome(&mut self, key: Key) -> bool {
        self.storage.prefetch(Table::Outcomes, &key.0)
            & self.storage.prefetch(Table::Results, &key.0)
    }

    /// Starts the reads of at most `max_read_count` keys.
    pub fn prefetch_outcomes(
        &mut self,
        keys: impl Iterator<Item = Key>,
        max_read_count: usize,
    ) -> bool {
        let missing_keys = keys.filter(|key| !self.prefetch_outcome(*key));
        missing_keys.take(max_read_count).count() == 0
    }

    /// Starts the reads of `keys` in [`Table::Results`], at most `MAX_RESULT_READS` at a time.
    pub fn prefetch_results(&mut self, keys: impl Iterator<Item = Key>) -> bool {
        let missing_keys = keys.filter(|key| !self.storage.prefetch(Table::Results, &key.0));
        missing_keys.take(MAX_RESULT_READS).count() == 0
    }

    pub fn has_live_result(&self, key: Key) -> StorageResult<bool> {
        let results = self.storage.read_results(key)?;
        Ok(select_outcome(&self.discard_rules, None, results)
            .0
            .is_some())
    }

    /// It may return a mutable outcome that has ended.
    pub fn read_outcome(&self, key: Key) -> StorageResult<Option<OutcomeRecord>> {
        Ok(self.read_outcome_and_ended_result(key)?.0)
    }

    pub fn read_outcome_header(&self, key: Key) -> StorageResult<Option<OutcomeHeader>> {
        Ok(self.read_outcome(key)?.map(|record| record.header))
    }

    pub fn read_outcome_and_ended_result(
        &self,
        key: Key,
    ) -> StorageResult<(Option<OutcomeRecord>, Option<OutcomeRecord>)> {
        let (mutable, results) = (
            self.read_mutable_outcome(key)?,
            self.storage.read_results(key)?,
        );
        Ok(select_outcome(&self.discard_rules, mutable, results))
    }

    /// Adds the results of a bulk copy, and returns the sequence number of its record.
    pub fn commit_import(&mut self, import: Import<ImportFiles<S>>) -> StorageResult<u64> {
        self.record_outcome_position(import.summary.max_map_version)?;
        let sequence = self.record_import(import.summary.shards)?;
        let sync = self.schedule_sync();
        self.recent_writes.record_import(sync);
        self.storage.commit_import(import.files)?;
        Ok(sequence)
    }
}

#[cfg(test)]
mod tests {
    use nearfield_membership::Deletion;
    use nearfield_wire::Selector;

    use super::*;

    #[test]
    fn neither_an_ended_result_nor_a_commit_without_its_original_hides_a_lower_ballot() {
        let function = "/f".parse().unwrap();
        let original = StoredResult::create(Key([0; 32]), &function, b"", 0, &Default::default());
        let live = original.clone().with_counter(5).with_map_version(1);
        let (deleted, orphan) = (
            original.with_counter(9),
            live.clone().with_counter(7).to_repeated(),
        );
        let mut rules = DiscardRules::default();
        rules.set_map(&[], &[Deletion::new(1, Selector::new(function))]);
        let results = vec![orphan, live.to_repeated(), deleted.clone(), live.clone()];
        let expected = (Some(live.to_repeated().record), Some(deleted.record));
        assert_eq!(select_outcome(&rules, None, results), expected);
    }
}
