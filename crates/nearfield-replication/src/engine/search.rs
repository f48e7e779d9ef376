//! Finds the outcomes on this node's disk that an operator has selected.

use nearfield_wire::{Identity, Key, Selector};

use super::Engine;
use crate::database::{get_first_key, get_next_key};
use crate::limits::{PREFETCH_WINDOW, SCAN_BATCH_SIZE};
use crate::outcome::OutcomeRecord;
use crate::{Storage, StorageError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Match {
    pub identity: Identity,
    pub has_time: bool,
    /// Of the replicas that report an outcome, one counts it. A tombstone is not counted.
    pub is_counted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SearchPage {
    pub matches: Vec<Match>,
    /// Where the search continues, unless it is complete.
    pub next_key: Option<Key>,
}

impl SearchPage {
    /// Returns the page for a batch that the store is still loading.
    fn retry_from(start: Key) -> Self {
        Self {
            matches: Vec::new(),
            next_key: Some(start),
        }
    }
}

impl<S: Storage> Engine<S> {
    /// Examines one batch of this replica's outcomes from `start`, which is `None` at first.
    pub fn search_outcomes(
        &mut self,
        selector: &Selector,
        start: Option<Key>,
    ) -> Result<SearchPage, StorageError> {
        self.scan_outcomes(selector, start, |_| true)
    }

    /// Like [`search_outcomes`](Self::search_outcomes) for errors and crashed attempts, which are
    /// indexed. It also finds the identities that this node has refused as exhausted.
    pub fn search_failures(
        &mut self,
        selector: &Selector,
        start: Option<Key>,
    ) -> Result<SearchPage, StorageError> {
        if !self.acceptor.replica.has_failure_index()? {
            return self.scan_outcomes(selector, start, |record| record.header.is_failure());
        }
        let database = &mut self.acceptor.replica.database;
        let start = start.unwrap_or(get_first_key(0));
        if !database.prefetch_failures(start, SCAN_BATCH_SIZE) {
            return Ok(SearchPage::retry_from(start));
        }
        let entries = database.list_failures(start, SCAN_BATCH_SIZE)?;
        if !database.prefetch_outcomes(entries.iter().map(|(key, _)| *key), PREFETCH_WINDOW) {
            return Ok(SearchPage::retry_from(start));
        }
        let database = &self.acceptor.replica.database;
        let mut page = SearchPage {
            matches: Vec::new(),
            next_key: entries
                .get(SCAN_BATCH_SIZE - 1)
                .map(|(key, _)| get_next_key(*key)),
        };
        for (key, exhaustion) in entries {
            let record = database
                .read_outcome(key)?
                .filter(|record| record.header.is_failure());
            if let Some(record) = record {
                page.matches
                    .extend(self.match_outcome(selector, key, record));
            } else if let Some((identity, time)) = exhaustion
                && selector.matches(identity.as_ref(), time)
            {
                page.matches.push(Match {
                    identity,
                    has_time: true,
                    is_counted: false,
                });
            }
        }
        Ok(page)
    }

    fn scan_outcomes(
        &mut self,
        selector: &Selector,
        start: Option<Key>,
        is_included: impl Fn(&OutcomeRecord) -> bool,
    ) -> Result<SearchPage, StorageError> {
        let shards = selector.get_shards();
        let start = start.unwrap_or(get_first_key(shards.start));
        let database = &mut self.acceptor.replica.database;
        if !database.prefetch_outcome_range(start, shards.end, SCAN_BATCH_SIZE) {
            return Ok(SearchPage::retry_from(start));
        }
        let records = database.read_outcomes(start, shards.end, SCAN_BATCH_SIZE)?;
        let next_key = records
            .get(SCAN_BATCH_SIZE - 1)
            .map(|(key, _)| get_next_key(*key));
        let matches = records
            .into_iter()
            .filter(|(_, record)| is_included(record))
            .filter_map(|(key, record)| self.match_outcome(selector, key, record));
        Ok(SearchPage {
            matches: matches.collect(),
            next_key,
        })
    }

    fn match_outcome(&self, selector: &Selector, key: Key, record: OutcomeRecord) -> Option<Match> {
        let (topology, saved_at) = (&self.shared.topology, record.header.stamp.saved_at);
        if !selector.matches(record.identity.as_ref(), saved_at)
            || !topology.is_replica(key.get_shard())
            || self.acceptor.replica.lifetimes.has_ended(&record)
        {
            return None;
        }
        let mut members = topology.get_configuration(key.get_shard()).members.iter();
        let first_member = members.find(|member| !topology.is_evicted(**member));
        Some(Match {
            has_time: saved_at.is_some(),
            is_counted: first_member == Some(&topology.local) && !record.is_tombstone(),
            identity: record.identity,
        })
    }
}
