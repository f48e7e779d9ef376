//! The pulling side of a transfer.

mod samples;
mod segments;
mod transfers;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use self::transfers::RequestQueue;
use crate::limits::{MAX_BLOB_BYTES, PROGRESS_INTERVAL};
use crate::link::{CloseReason, TransferMessage};
use crate::transfer::fetch::{Fetch, FetchError};
use crate::transfer::{
    IDLE_TIMEOUT, MAX_UPLOAD_WINDOW_BYTES, MemoryShares, STALL_TIMEOUT, SourceSampler, WorkSpawner,
};
use crate::{SegmentedBytes, Sha256Digest, Time};

/// How often fetches are checked for a stall.
const SWEEP_INTERVAL: Duration = Duration::from_millis(125);

/// Many devices may be behind one link, so its invalid copy says little about its next.
const DEFAULT_MAX_DISCARD_COUNT: u32 = 64;

/// What happened to a fetch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FetchEvent<K> {
    /// One of `key`'s fetches has received a segment, or awaits one on a link that carries other
    /// bytes. Both count as progress.
    Advanced {
        /// The owner of the fetch.
        key: K,
    },
    /// The fetch has ended and its state is freed. The other fetches of `key` continue.
    Finished {
        /// The owner of the fetch.
        key: K,
        /// The content's SHA-256.
        digest: Sha256Digest,
        /// The verified content. It is one segment, except after [`Fetcher::keep_segments`].
        result: Result<SegmentedBytes, FetchError>,
    },
}

/// Pulls content over links of type `L` for owners of type `K`, within a memory budget.
///
/// An owner, such as an execution or a PIT entry, may fetch several digests at once. A source is a
/// link and the PIT token of the Interest on that link. Call [`Fetcher::poll_event`] after every
/// `handle_*` method.
#[derive(Debug)]
pub struct Fetcher<L, K> {
    fetches: BTreeMap<(K, Sha256Digest), Fetch<L>>,
    transfers: BTreeMap<(L, u64), (K, Sha256Digest)>,
    events: VecDeque<FetchEvent<K>>,
    next_transfer_id: u64,
    reserved_bytes: u64,
    capacity_bytes: u64,
    shares: MemoryShares<(K, Sha256Digest)>,
    next_sweep: Option<Time>,
    spawner: Option<WorkSpawner>,
    restarts_stalled_transfers: bool,
    max_discard_count: u32,
    max_link_bytes: Option<u64>,
    /// Only with `max_link_bytes`, and for links that have requests.
    request_queues: BTreeMap<L, RequestQueue>,
    samples_sources: bool,
    samplers: BTreeMap<K, SourceSampler<L>>,
    /// The owner of each pending sample, by link and transfer identifier.
    samples: BTreeMap<(L, u64), K>,
}

impl<L: Copy + Ord, K: Clone + Ord> Fetcher<L, K> {
    /// Creates a fetcher whose incomplete fetches hold at most `capacity_bytes`. With a `spawner`,
    /// it assembles and hashes large content on other threads.
    pub fn new(capacity_bytes: u64, spawner: Option<WorkSpawner>) -> Self {
        Self {
            fetches: BTreeMap::new(),
            transfers: BTreeMap::new(),
            events: VecDeque::new(),
            next_transfer_id: 0,
            reserved_bytes: 0,
            capacity_bytes,
            shares: MemoryShares::default(),
            next_sweep: None,
            spawner,
            restarts_stalled_transfers: true,
            max_discard_count: DEFAULT_MAX_DISCARD_COUNT,
            max_link_bytes: None,
            request_queues: BTreeMap::new(),
            samples_sources: false,
            samplers: BTreeMap::new(),
            samples: BTreeMap::new(),
        }
    }

    /// Makes the fetcher wait for a slow transfer from its only source. An [offer](crate::transfer::Offers) ends
    /// once its last byte is queued, so a second transfer would find nothing.
    pub fn for_offers(mut self) -> Self {
        self.restarts_stalled_transfers = false;
        self
    }

    /// Makes a fetch fail once it has discarded more than `count` invalid copies.
    pub fn with_max_discard_count(mut self, count: u32) -> Self {
        self.max_discard_count = count;
        self
    }

    /// Makes a link's transfers request in turn once `byte_count` bytes are outstanding on it, which bounds
    /// the source's send queue. Waiting ones stall unless the owner calls [`Fetcher::record_link_activity`].
    pub fn with_max_link_bytes(mut self, byte_count: u64) -> Self {
        self.max_link_bytes = Some(byte_count);
        self
    }

    /// Numbers the transfers from `first_id` on, so that two fetchers can share a link.
    pub fn with_first_transfer_id(mut self, first_id: u64) -> Self {
        self.next_transfer_id = first_id;
        self
    }

    /// Starts to fetch `digest`, of at most `max_length` bytes, for `key`, unless that fetch is
    /// already running.
    pub fn start(
        &mut self,
        now: Time,
        key: K,
        digest: Sha256Digest,
        max_length: u64,
        sources: impl IntoIterator<Item = (L, u64)>,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let id = (key, digest);
        if self.fetches.contains_key(&id) {
            return;
        }
        let mut fetch = Fetch::new(
            now,
            max_length.min(MAX_BLOB_BYTES as u64),
            sources.into_iter().collect(),
        );
        if let Some(source) = (self.samplers.get(&id.0)).and_then(SourceSampler::get_fastest_source)
        {
            fetch.try_prefer_source(source);
        }
        self.fetches.insert(id.clone(), fetch);
        self.schedule_sweep(now + STALL_TIMEOUT);
        self.open_transfer(now, &id, send);
    }

    /// Charges the fetches of `key` that have had no segment to `caller`. If the budget is full, they may
    /// [evict](MemoryShares::select_evictions) those of other callers.
    pub fn set_caller(&mut self, key: &K, caller: u64) {
        for id in self.list_fetches(key) {
            self.get_fetch(&id).caller = caller;
        }
    }

    /// Leaves the content of a fetch that has had no segment in the frames in which it arrives.
    pub fn keep_segments(&mut self, key: K, digest: Sha256Digest) {
        self.get_fetch(&(key, digest)).keeps_segments = true;
    }

    /// Adds `extra_bytes` to the window of every fetch of `key`. No router may relay its transfers.
    pub fn widen_window(
        &mut self,
        key: &K,
        extra_bytes: u32,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        for id in self.list_fetches(key) {
            self.get_fetch(&id).window_bytes += extra_bytes;
            self.request_ranges(&id, send);
        }
    }

    /// Adds a source to every fetch of `key`, for example when another waiter joins.
    pub fn add_source(
        &mut self,
        now: Time,
        key: &K,
        link: L,
        token: u64,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        for id in self.list_fetches(key) {
            let fetch = self.get_fetch(&id);
            if !fetch.sources.contains(&(link, token)) {
                fetch.sources.push_back((link, token));
            }
            if fetch.transfer.is_none() {
                self.open_transfer(now, &id, send);
            }
        }
    }

    /// Ends every fetch of `key` and discards its undelivered events.
    pub fn cancel(&mut self, key: &K, send: &mut impl FnMut(L, TransferMessage<'_>)) {
        for id in self.list_fetches(key) {
            self.remove_fetch(&id, send);
        }
        self.events.retain(|event| {
            let (FetchEvent::Advanced { key: owner } | FetchEvent::Finished { key: owner, .. }) =
                event;
            owner != key
        });
    }

    /// Handles a message from `link`. Messages for a source or for an ended transfer are ignored.
    pub fn handle_message(
        &mut self,
        now: Time,
        link: L,
        message: &TransferMessage<'_>,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let Some(id) = self.transfers.get(&(link, message.get_transfer())).cloned() else {
            return self.handle_sample_response(now, link, message, send);
        };
        match message {
            _ if self.get_fetch(&id).is_fully_received() => {}
            TransferMessage::Segment(segment) => {
                self.sample_source(now, &id, segment.bytes.len(), send);
                self.handle_segment(now, id, segment, send)
            }
            TransferMessage::Queued { .. } => {
                self.sample_source(now, &id, 0, send);
                self.get_fetch(&id).record_activity(now);
                self.events.push_back(FetchEvent::Advanced { key: id.0 });
            }
            &TransferMessage::Window { window_bytes, .. } => {
                if let Some(transfer) = &mut self.get_fetch(&id).transfer {
                    transfer.window_bytes = window_bytes.min(MAX_UPLOAD_WINDOW_BYTES);
                }
                self.request_ranges(&id, send);
            }
            TransferMessage::Missing { .. } => {
                self.take_transfer(&id);
                self.send_queued_requests(link, send);
                let fetch = self.get_fetch(&id);
                if fetch.sources.is_empty() {
                    let error = fetch.final_error;
                    return self.finish_fetch(id, Err(error), send);
                }
                self.open_transfer(now, &id, send);
            }
            TransferMessage::Interrupted { .. } => {
                self.rotate_source(now, &id, CloseReason::Finished, send)
            }
            TransferMessage::Request(_) | TransferMessage::Close { .. } => {}
        }
    }

    /// Records that `link` is carrying bytes, behind which its transfers are queued. Returns whether
    /// one of them had been waiting. The link's peer must itself be the source: on a link to a
    /// relaying router, this would hide a silent device.
    pub fn record_link_activity(&mut self, now: Time, link: L) -> bool {
        let event_count = self.events.len();
        for (_, id) in self.transfers.range((link, 0)..=(link, u64::MAX)) {
            let fetch = self.fetches.get_mut(id).expect("the fetch is running");
            if fetch.last_advance + PROGRESS_INTERVAL <= now && !fetch.is_waiting_for_assembly() {
                fetch.record_activity(now);
                let key = id.0.clone();
                self.events.push_back(FetchEvent::Advanced { key });
            }
        }
        self.events.len() > event_count
    }

    /// Moves the transfers on a closed link to other sources. A fetch without one waits for
    /// [`Fetcher::add_source`].
    pub fn handle_close(
        &mut self,
        now: Time,
        link: L,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        for fetch in self.fetches.values_mut() {
            fetch.sources.retain(|source| source.0 != link);
        }
        let ids: Vec<_> = self
            .transfers
            .range((link, 0)..=(link, u64::MAX))
            .map(|(_, id)| id.clone())
            .collect();
        for id in ids {
            self.take_transfer(&id);
            self.open_transfer(now, &id, send);
        }
        self.request_queues.remove(&link);
    }

    /// Continues fetches that waited for their assembly, moves stalled transfers and fails idle
    /// fetches. It does nothing before [`Fetcher::poll_timeout`].
    pub fn handle_timeout(&mut self, now: Time, send: &mut impl FnMut(L, TransferMessage<'_>)) {
        if self.next_sweep.is_none_or(|time| now < time) {
            return;
        }
        self.next_sweep = Some(now + SWEEP_INTERVAL);
        let may_restart = self.restarts_stalled_transfers;
        for id in self.fetches.keys().cloned().collect::<Vec<_>>() {
            let fetch = self.get_fetch(&id);
            if fetch.last_advance + IDLE_TIMEOUT <= now {
                self.finish_fetch(id, Err(FetchError::Stalled), send);
            } else if (may_restart || !fetch.sources.is_empty())
                && !fetch.is_waiting_for_assembly()
                && fetch
                    .transfer
                    .is_some_and(|transfer| transfer.last_activity + STALL_TIMEOUT <= now)
            {
                self.rotate_source(now, &id, CloseReason::Stalled, send);
            } else {
                self.continue_fetch(now, id, send);
            }
        }
        self.next_sweep.take_if(|_| self.fetches.is_empty());
    }

    /// When [`Fetcher::handle_timeout`] is due.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.next_sweep
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<FetchEvent<K>> {
        self.events.pop_front()
    }

    /// Whether `key` has fetches, and they need no source any more because they only await their hashes.
    pub fn is_fully_received(&self, key: &K) -> bool {
        let ids = self.list_fetches(key);
        !ids.is_empty() && ids.iter().all(|id| self.fetches[id].is_fully_received())
    }

    /// The number of fetches that have not ended.
    pub fn get_fetch_count(&self) -> usize {
        self.fetches.len()
    }

    /// The bytes that incomplete fetches have reserved.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.reserved_bytes
    }

    fn schedule_sweep(&mut self, time: Time) {
        self.next_sweep = Some(
            self.next_sweep
                .map_or(time, |scheduled| scheduled.min(time)),
        );
    }

    fn finish_fetch(
        &mut self,
        id: (K, Sha256Digest),
        result: Result<SegmentedBytes, FetchError>,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        self.remove_fetch(&id, send);
        self.events.push_back(FetchEvent::Finished {
            key: id.0,
            digest: id.1,
            result,
        });
    }

    fn remove_fetch(
        &mut self,
        id: &(K, Sha256Digest),
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        self.close_transfer(id, CloseReason::Finished, send);
        self.release_memory(id);
        self.fetches.remove(id);
        if self.samples_sources && self.list_fetches(&id.0).is_empty() {
            self.remove_sampler(&id.0, send);
        }
    }

    fn get_fetch(&mut self, id: &(K, Sha256Digest)) -> &mut Fetch<L> {
        self.fetches.get_mut(id).expect("the fetch is running")
    }

    fn list_fetches(&self, key: &K) -> Vec<(K, Sha256Digest)> {
        let range: RangeInclusive<(K, Sha256Digest)> =
            (key.clone(), [0; 32])..=(key.clone(), [u8::MAX; 32]);
        self.fetches
            .range(range)
            .map(|(id, _)| id.clone())
            .collect()
    }
}
