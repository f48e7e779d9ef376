//! Reads the tree and the result files on other threads, and caches their entries for the event loop.
//!
//! A cached entry shows the tree at some time since the last [`Prefetcher::clear_cache`]. The caller
//! applies its write buffers on top, and clears the cache before it discards one of them.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};

use bytes::Bytes;
use hashbrown::{HashMap, HashSet};
use nearfield_replication::{StoredResult, Table};
use nearfield_wire::Key;

use crate::error::Result;
use crate::key::has_table;
use crate::results::Results;
use crate::threads::Threads;
use crate::tree::{Batch, Entry, Tree};
use crate::work_queue::WorkQueue;

const READER_COUNT: usize = 4;
/// The cache has two generations of values, each of this size, and as much again of ranges.
const GENERATION_BYTES: usize = 16 << 20;
const VALUE_OVERHEAD_BYTES: usize = 160;
const MAX_RANGE_COUNT: usize = 64;
const MIN_BATCH_SIZE: usize = 32;
const MAX_BATCH_SIZE: usize = 1024;

#[derive(Clone, PartialEq, Eq, Hash)]
enum Request {
    Value(Vec<u8>),
    Range { start: Vec<u8>, end: Vec<u8> },
}

enum Response {
    Value(Result<Value>),
    Range(Result<Batch>),
}

/// What the disk has for one stored key. In [`Table::Results`], that ends with an identity's key.
#[derive(Clone, Default)]
pub(crate) struct Value {
    pub bytes: Option<Bytes>,
    pub results: Vec<StoredResult>,
}

#[derive(Clone)]
pub(crate) struct Reader {
    pub tree: Arc<Tree>,
    pub results: Arc<Results>,
}

impl Reader {
    fn excludes_key(&self, key: &[u8]) -> bool {
        match find_result_key(key) {
            Some(key) => self.results.excludes_key(key),
            None => self.tree.filter.excludes_key(key),
        }
    }

    fn read_value(&self, key: &[u8]) -> Result<Value> {
        let mut value = Value::default();
        match find_result_key(key) {
            Some(key) => value.results = self.results.read_results(key)?,
            None => value.bytes = self.tree.read_value(key)?,
        }
        Ok(value)
    }

    fn read_range(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Batch> {
        match has_table(start, Table::Results) {
            true => self.results.read_range(start, end, limit),
            false => self.tree.read_range(start, end, limit),
        }
    }
}

fn find_result_key(stored_key: &[u8]) -> Option<Key> {
    Some(Key(*stored_key[1..].first_chunk()?)).filter(|_| has_table(stored_key, Table::Results))
}

/// All entries of the tree from `start` to `batch.end`.
struct CachedRange {
    start: Vec<u8>,
    batch: Batch,
}

impl CachedRange {
    fn contains_key(&self, key: &[u8]) -> bool {
        (&self.start[..]..&self.batch.end[..]).contains(&key)
    }
}

pub(crate) struct Prefetcher {
    reader: Reader,
    /// Counts the calls of `clear_cache`. A response to an earlier epoch is dropped.
    epoch: u64,
    /// Each request with its epoch and its entry limit. The queue's length is bounded by the number
    /// of operations that the caller has waiting.
    requests: WorkQueue<(u64, Request, usize)>,
    responses: Receiver<(u64, Request, Response)>,
    pending_requests: HashSet<Request>,
    /// The newer generation comes first.
    values: [HashMap<Vec<u8>, Result<Value>>; 2],
    newer_value_bytes: usize,
    ranges: VecDeque<CachedRange>,
    /// After a range has failed to load, scans read the tree themselves and so return the error.
    has_failed_range: bool,
    blocking_read_count: Cell<u64>,
    /// Dropped after `requests`, which ends the threads.
    _threads: Threads,
}

impl Prefetcher {
    pub fn new(reader: Reader, on_prefetched: impl Fn() + Send + Sync + 'static) -> Result<Self> {
        // Declared before the channels, so that an early return closes them before it joins.
        let mut threads = Threads::default();
        let requests = WorkQueue::<(u64, Request, usize)>::new();
        let (response_sender, responses) = mpsc::channel();
        let on_prefetched = Arc::new(on_prefetched);
        for _ in 0..READER_COUNT {
            let (reader, on_prefetched) = (reader.clone(), on_prefetched.clone());
            let (requests, responses) = (requests.create_consumer(), response_sender.clone());
            threads.spawn("store-read", move || {
                for (epoch, request, limit) in requests {
                    let response = match &request {
                        Request::Value(key) => Response::Value(reader.read_value(key)),
                        Request::Range { start, end } => {
                            Response::Range(reader.read_range(start, end, limit))
                        }
                    };
                    if responses.send((epoch, request, response)).is_err() {
                        return;
                    }
                    on_prefetched();
                }
            })?;
        }
        Ok(Self {
            reader,
            epoch: 0,
            requests,
            responses,
            pending_requests: HashSet::new(),
            values: Default::default(),
            newer_value_bytes: 0,
            ranges: VecDeque::new(),
            has_failed_range: false,
            blocking_read_count: Cell::new(0),
            _threads: threads,
        })
    }

    pub fn get_blocking_read_count(&self) -> u64 {
        self.blocking_read_count.get()
    }

    pub fn clear_cache(&mut self) {
        self.epoch += 1;
        self.pending_requests.clear();
        self.values.iter_mut().for_each(HashMap::clear);
        self.newer_value_bytes = 0;
        self.ranges.clear();
    }

    /// Returns the tree's value of `key`. It waits for the disk unless the key was prefetched.
    pub fn read_value(&self, key: &[u8]) -> Result<Value> {
        self.find_value(key).unwrap_or_else(|| {
            self.blocking_read_count.update(|count| count + 1);
            self.reader.read_value(key)
        })
    }

    /// Iterates over the tree's entries. It waits for the disk once it passes the prefetched ones.
    pub fn iter_range<'a>(
        &'a self,
        start: &'a [u8],
        end: &'a [u8],
    ) -> impl Iterator<Item = Result<Entry>> {
        let (cached_entries, cached_end) = self.find_cached_range(start, end);
        let mut next_start = Some(cached_end.to_vec());
        let mut batch_size = MIN_BATCH_SIZE;
        let batches = std::iter::from_fn(move || {
            let start = next_start.take().filter(|start| **start < *end)?;
            self.blocking_read_count.update(|count| count + 1);
            let batch = self.reader.read_range(&start, end, batch_size);
            batch_size = MAX_BATCH_SIZE.min(2 * batch_size);
            Some(batch.map(|batch| {
                next_start = Some(batch.end);
                batch.entries
            }))
        });
        (cached_entries.iter().cloned().map(Ok)).chain(itertools::Itertools::flatten_ok(batches))
    }

    /// Returns whether `key` is in memory. If not, a reader thread loads it.
    pub fn prefetch_value(&mut self, key: &[u8]) -> bool {
        if self.reader.excludes_key(key) {
            return true;
        }
        self.collect_reads();
        let is_cached = self.values.iter().any(|values| values.contains_key(key));
        if !is_cached {
            self.send_request(Request::Value(key.to_vec()), 1);
        }
        is_cached
    }

    /// Starts loading about `limit` entries after the cached ones in `start..end`. Returns whether
    /// a scan should go ahead without waiting for them.
    pub fn extend_range(&mut self, start: &[u8], end: &[u8], limit: usize) -> bool {
        // A scan through the whole tree must not keep what it has passed.
        for range in self
            .ranges
            .iter_mut()
            .filter(|range| range.contains_key(start))
        {
            range.batch.discard_entries_before(start);
            range.start = start.to_vec();
        }
        let request = Request::Range {
            start: self.find_cached_range(start, end).1.to_vec(),
            end: end.to_vec(),
        };
        let limit = (limit.saturating_add(1)).clamp(MIN_BATCH_SIZE, 2 * MAX_BATCH_SIZE);
        self.send_request(request, limit);
        std::mem::take(&mut self.has_failed_range)
    }

    /// Returns the cached entries from `start` on, and the key up to which they are complete.
    pub fn find_cached_range<'a>(
        &'a self,
        start: &'a [u8],
        end: &'a [u8],
    ) -> (&'a [Entry], &'a [u8]) {
        let ranges = self.ranges.iter().filter(|range| range.contains_key(start));
        let Some(CachedRange { batch, .. }) = ranges.max_by_key(|range| &range.batch.end) else {
            return (&[], start);
        };
        let find_index = |bound: &[u8]| batch.entries.partition_point(|(key, _)| **key < *bound);
        (
            &batch.entries[find_index(start)..find_index(end)],
            end.min(&batch.end),
        )
    }

    /// Moves the finished reads into the cache.
    pub fn collect_reads(&mut self) {
        while let Ok((epoch, request, response)) = self.responses.try_recv() {
            if epoch != self.epoch {
                continue;
            }
            self.pending_requests.remove(&request);
            match (request, response) {
                (Request::Value(key), Response::Value(value)) => self.insert_value(key, value),
                (Request::Range { start, .. }, Response::Range(Ok(batch))) => {
                    self.insert_range(start, batch);
                }
                _ => self.has_failed_range = true,
            }
        }
    }

    fn find_value(&self, key: &[u8]) -> Option<Result<Value>> {
        if self.reader.excludes_key(key) {
            return Some(Ok(Value::default()));
        }
        self.values
            .iter()
            .find_map(|values| values.get(key).cloned())
    }

    /// Does nothing if `request` is pending, even with another `limit`.
    fn send_request(&mut self, request: Request, limit: usize) {
        if self.pending_requests.insert(request.clone()) {
            self.requests.push((self.epoch, request, limit));
        }
    }

    fn insert_value(&mut self, key: Vec<u8>, value: Result<Value>) {
        if self.newer_value_bytes >= GENERATION_BYTES {
            self.values.reverse();
            self.values[0].clear();
            self.newer_value_bytes = 0;
        }
        let length = value.as_ref().map_or(0, |Value { bytes, results }| {
            bytes.as_ref().map_or(0, Bytes::len)
                + results
                    .iter()
                    .map(StoredResult::estimate_size)
                    .sum::<usize>()
        });
        self.newer_value_bytes += VALUE_OVERHEAD_BYTES + length;
        self.values[0].insert(key, value);
    }

    fn insert_range(&mut self, start: Vec<u8>, batch: Batch) {
        let mut range = CachedRange { start, batch };
        if let Some(index) = (self.ranges.iter()).position(|other| other.batch.end == range.start)
            && let Some(mut previous) = self.ranges.remove(index)
        {
            previous.batch.append(range.batch);
            range = previous;
        }
        let mut byte_count: usize = self.ranges.iter().map(|range| range.batch.byte_count).sum();
        while (self.ranges.len() >= MAX_RANGE_COUNT || byte_count > GENERATION_BYTES)
            && let Some(oldest) = self.ranges.pop_front()
        {
            byte_count -= oldest.batch.byte_count;
        }
        self.ranges.push_back(range);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StoreSettings;

    #[test]
    fn a_pending_range_is_not_requested_again_with_another_limit() {
        let directory = tempfile::TempDir::new().unwrap();
        let tree = Tree::open(directory.path(), &StoreSettings::default()).unwrap();
        let results = Results::open(
            directory.path(),
            tree.dictionaries.clone(),
            0,
            &HashMap::new(),
            0,
        );
        let (tree, results) = (Arc::new(tree), Arc::new(results.unwrap()));
        let mut prefetcher = Prefetcher::new(Reader { tree, results }, || {}).unwrap();
        prefetcher.extend_range(&[0], &[1], 1024);
        prefetcher.extend_range(&[0], &[1], 512);
        assert_eq!(prefetcher.pending_requests.len(), 1);
    }
}
