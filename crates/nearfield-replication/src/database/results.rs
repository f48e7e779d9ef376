//! Finds an identity's outcome among its entries in [`Table::Outcomes`] and [`Table::Results`].
//!
//! The first table has at most one, the *mutable outcome*. The second may have several, and keeps them
//! for some time after their end. The highest ballot wins, so the order of their arrival is irrelevant.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use nearfield_wire::{Key, Shard};

use super::{Database, StorageResult, get_first_key};
use crate::listing::Listing;
use crate::outcome::{OutcomeHeader, OutcomeRecord};
use crate::{DiscardRules, Storage, StorageError, StoredResult, Table};

/// A result has a second entry if it was committed in a later write.
const ENTRIES_PER_RESULT: usize = 2;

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

    pub fn prefetch_outcome_range(&mut self, start: Key, end_shard: Shard, limit: usize) -> bool {
        let (end, entry_count) = (get_first_key(end_shard), ENTRIES_PER_RESULT * (limit + 1));
        self.prefetch_mutable_outcomes(start, end_shard, limit)
            & (self.storage).prefetch_range(Table::Results, &start.0, &end.0, entry_count)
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

    /// Lists the outcomes of [`Self::read_outcomes`].
    pub fn list_outcomes(
        &self,
        start: Key,
        end_shard: Shard,
        limit: usize,
    ) -> StorageResult<Listing> {
        let records = self.read_outcomes(start, end_shard, limit)?;
        Ok(Listing {
            is_complete: records.len() < limit,
            entries: (records
                .into_iter()
                .map(|(key, record)| (key, record.header.ballot)))
            .collect(),
            position: self.get_log_end(),
        })
    }

    /// Reads up to `limit` outcomes from `start` up to the first key of `end_shard`. It returns an ended
    /// result if its identity has nothing else, so that `limit` bounds the work.
    pub fn read_outcomes(
        &self,
        start: Key,
        end_shard: Shard,
        limit: usize,
    ) -> StorageResult<Vec<(Key, OutcomeRecord)>> {
        let mut entries = BTreeMap::<_, (_, Vec<_>)>::new();
        let (end, mut is_valid, mut key_count) = (get_first_key(end_shard), true, 0);
        (self.storage).scan(Table::Results, &start.0, &end.0, &mut |key, value| {
            let Some(result) = StoredResult::decode_entry(key, value) else {
                is_valid = false;
                return ControlFlow::Break(());
            };
            if key_count == limit && !entries.contains_key(&result.key) {
                return ControlFlow::Break(());
            }
            let results = &mut entries.entry(result.key).or_default().1;
            key_count += usize::from(
                !result.is_repeated && results.iter().all(|other: &StoredResult| other.is_repeated),
            );
            results.push(result);
            ControlFlow::Continue(())
        })?;
        if !is_valid {
            return Err(StorageError::Corrupt(
                "a value in Results does not decode".into(),
            ));
        }
        for (key, record) in self.read_mutable_outcomes(start, end_shard, limit)? {
            entries.entry(key).or_default().0 = Some(record);
        }
        let outcomes = entries.into_iter().filter_map(|(key, (mutable, results))| {
            let (outcome, ended) = select_outcome(&self.discard_rules, mutable, results);
            Some((key, outcome.or(ended)?))
        });
        Ok(outcomes.take(limit).collect())
    }
}
