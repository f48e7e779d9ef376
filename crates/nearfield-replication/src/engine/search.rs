//! Finds and counts the outcomes on this node's disk for an operator.

use std::collections::BTreeMap;

use nearfield_wire::binding::strip_binding;
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::{Identity, Key, Selector, Shard};

use crate::database::{get_first_key, get_next_key};
use crate::job::convert_job_key;
use crate::limits::{PREFETCH_WINDOW, SCAN_BATCH_SIZE};
use crate::outcome::{Body, OutcomeRecord};
use crate::replica::Replica;
use crate::topology::Topology;
use crate::{OutcomeKind, ResultQuery, Storage, StorageError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Match {
    pub identity: Identity,
    pub has_time: bool,
    /// Of the replicas that report a result, an error, crashed attempts or a job's error, one counts it.
    /// [`OutcomeSearch::search_outcomes`] counts each identity once.
    pub is_counted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SearchPage {
    pub matches: Vec<Match>,
    /// Where the search continues, unless it is complete.
    pub next_key: Option<Key>,
}

/// The results among the mutable outcomes in a part of the key space. Keys are hashes, so any part is a uniform sample.
#[derive(Debug, Default)]
pub struct ResultSample {
    /// The count and the content bytes of results, by encoded function name and version.
    pub totals: BTreeMap<(Vec<u8>, Vec<u8>), (u64, u64)>,
    /// The size of the part, out of [`KEY_SPACE_SIZE`](Self::KEY_SPACE_SIZE).
    pub key_range_size: u64,
    /// The number of outcomes read, of any kind.
    pub read_count: usize,
    next_key: Option<Key>,
}

impl ResultSample {
    /// In values of a key's first eight bytes, two of which are its shard.
    pub const KEY_SPACE_SIZE: u64 = (SHARD_COUNT as u64) << 48;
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

/// Returns whether [`Table::Results`](crate::Table) may have a copy of `record`, which then counts instead.
fn is_small(record: &OutcomeRecord) -> bool {
    matches!(record.body, Body::Inline(_))
}

fn iter_small_keys(records: &[(Key, OutcomeRecord)]) -> impl Iterator<Item = Key> {
    (records.iter().filter(|(_, record)| is_small(record))).map(|(key, _)| *key)
}

/// Borrows a replica for one batch of a search.
pub struct OutcomeSearch<'a, S> {
    replica: &'a mut Replica<S>,
    topology: &'a Topology,
}

impl<'a, S: Storage> OutcomeSearch<'a, S> {
    pub(super) fn new(replica: &'a mut Replica<S>, topology: &'a Topology) -> Self {
        Self { replica, topology }
    }

    /// Examines one batch of this replica's mutable outcomes from `start`, which is `None` at first.
    pub fn search_outcomes(
        &mut self,
        selector: &Selector,
        start: Option<Key>,
    ) -> Result<SearchPage, StorageError> {
        self.scan_outcomes(selector, start, |_| true)
    }

    /// Returns the query for the rest of the outcomes, which are in [`Table::Results`](crate::Table).
    /// If it `is_count`, only one replica selects each shard.
    pub fn create_result_query(&self, selector: Option<Selector>, is_count: bool) -> ResultQuery {
        let shards = (selector.as_ref()).map_or(0..SHARD_COUNT as Shard, Selector::get_shards);
        let shards = shards.filter(|shard| match is_count {
            true => self.counts_shard(*shard),
            false => self.topology.is_replica(*shard),
        });
        ResultQuery {
            rules: self.replica.database.discard_rules.clone(),
            shards: shards.map(|shard| shard..shard + 1).collect(),
            selector,
        }
    }

    /// Like [`search_outcomes`](Self::search_outcomes) for errors and crashed attempts, which are
    /// indexed. It also finds the identities that this node has refused as exhausted, or
    /// whose last attempt it has started without saving an outcome.
    pub fn search_failures(
        &mut self,
        selector: &Selector,
        start: Option<Key>,
    ) -> Result<SearchPage, StorageError> {
        if !self.replica.has_failure_index()? {
            return self.scan_outcomes(selector, start, |record| record.header.is_failure());
        }
        let database = &mut self.replica.database;
        let start = start.unwrap_or(get_first_key(0));
        if !database.prefetch_failures(start, SCAN_BATCH_SIZE) {
            return Ok(SearchPage::retry_from(start));
        }
        let entries = database.list_failures(start, SCAN_BATCH_SIZE)?;
        if !database.prefetch_outcomes(entries.iter().map(|(key, _)| *key), PREFETCH_WINDOW) {
            return Ok(SearchPage::retry_from(start));
        }
        let database = &self.replica.database;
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

    /// Adds one batch of the shards that this replica counts to `sample`. Returns whether more may remain.
    pub fn extend_sample(&mut self, sample: &mut ResultSample) -> Result<bool, StorageError> {
        let next_key = sample.next_key.unwrap_or(get_first_key(0));
        let mut shards = next_key.get_shard()..SHARD_COUNT as Shard;
        let Some(first_shard) = shards.find(|shard| self.counts_shard(*shard)) else {
            return Ok(false);
        };
        let end_shard = (shards.find(|shard| !self.counts_shard(*shard))).unwrap_or(shards.end);
        let start = next_key.max(get_first_key(first_shard));
        let replica = &mut *self.replica;
        if !(replica.database).prefetch_mutable_outcomes(start, end_shard, SCAN_BATCH_SIZE) {
            return Ok(true);
        }
        let records =
            (replica.database).read_mutable_outcomes(start, end_shard, SCAN_BATCH_SIZE)?;
        if !replica.database.prefetch_results(iter_small_keys(&records)) {
            return Ok(true);
        }
        for (key, record) in &records {
            if record.header.kind == OutcomeKind::Result
                && !replica.lifetimes.has_ended(record)
                && !(is_small(record) && replica.database.has_live_result(*key)?)
            {
                let identity = record.identity.as_ref();
                let version = (
                    identity.function.into(),
                    strip_binding(identity.version).into(),
                );
                let (count, byte_count) = sample.totals.entry(version).or_default();
                *count += 1;
                *byte_count += record.get_content_length() as u64;
            }
        }
        let end = (records.get(SCAN_BATCH_SIZE - 1))
            .map_or(get_first_key(end_shard), |(key, _)| get_next_key(*key));
        let get_prefix =
            |key: Key| u64::from_be_bytes(*key.0.first_chunk().expect("8 of 32 bytes"));
        sample.key_range_size += get_prefix(end) - get_prefix(start);
        sample.read_count += records.len();
        sample.next_key = Some(end);
        Ok(end < get_first_key(SHARD_COUNT as Shard))
    }

    /// Returns whether this node is the one replica that counts the outcomes of `shard`.
    fn counts_shard(&self, shard: Shard) -> bool {
        let topology = self.topology;
        let mut members = topology.get_configuration(shard).members.iter();
        members.find(|member| !topology.is_evicted(**member)) == Some(&topology.local)
    }

    fn scan_outcomes(
        &mut self,
        selector: &Selector,
        start: Option<Key>,
        is_included: impl Fn(&OutcomeRecord) -> bool,
    ) -> Result<SearchPage, StorageError> {
        let shards = selector.get_shards();
        let start = start.unwrap_or(get_first_key(shards.start));
        let database = &mut self.replica.database;
        if !database.prefetch_mutable_outcomes(start, shards.end, SCAN_BATCH_SIZE) {
            return Ok(SearchPage::retry_from(start));
        }
        let records = database.read_mutable_outcomes(start, shards.end, SCAN_BATCH_SIZE)?;
        let next_key = records
            .get(SCAN_BATCH_SIZE - 1)
            .map(|(key, _)| get_next_key(*key));
        let failed_job_keys = (records.iter())
            .filter(|(_, record)| record.get_job().is_some() && record.header.is_failure())
            .map(|(key, _)| convert_job_key(*key));
        if !database.prefetch_outcomes(failed_job_keys, PREFETCH_WINDOW)
            || !database.prefetch_results(iter_small_keys(&records))
        {
            return Ok(SearchPage::retry_from(start));
        }
        let mut matches = Vec::new();
        for (key, record) in records
            .into_iter()
            .filter(|(_, record)| is_included(record))
        {
            let (is_job, is_small) = (record.get_job().is_some(), is_small(&record));
            let Some(mut found) = self.match_outcome(selector, key, record) else {
                continue;
            };
            if is_small && found.is_counted {
                found.is_counted = !self.replica.database.has_live_result(key)?;
            }
            // A job's error counts only if the identity's own outcome does not.
            if is_job && found.is_counted {
                let key = convert_job_key(key);
                found.is_counted = !(self.replica.database.read_outcome(key)?)
                    .and_then(|outcome| self.match_outcome(selector, key, outcome))
                    .is_some_and(|outcome| outcome.is_counted);
            }
            matches.push(found);
        }
        Ok(SearchPage { matches, next_key })
    }

    fn match_outcome(&self, selector: &Selector, key: Key, record: OutcomeRecord) -> Option<Match> {
        let topology = self.topology;
        let saved_at = self.replica.lifetimes.get_times(&record).saved_at;
        if !selector.matches(record.identity.as_ref(), saved_at)
            || record.is_permanent()
            || !topology.is_replica(key.get_shard())
            || self.replica.lifetimes.has_ended(&record)
        {
            return None;
        }
        Some(Match {
            has_time: saved_at.is_some(),
            is_counted: self.counts_shard(key.get_shard())
                && (!record.is_tombstone() || record.header.is_failure()),
            identity: record.identity,
        })
    }
}
