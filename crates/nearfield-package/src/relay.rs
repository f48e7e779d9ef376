//! Pulls chunks from other compute nodes, and serves theirs. It performs no I/O.
//!
//! A request for a chunk that this node is itself still pulling waits here, so a chunk moves down
//! its tree as soon as each node has verified it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::link::{RangeRequest, TransferMessage};
use nearfield_wire::transfer::{FetchError, FetchEvent, Fetcher, WorkSpawner, serve_range};
use nearfield_wire::{FaceId, Sha256Digest, Time};

use crate::MAX_MANIFEST_BYTES;

const FETCH_MEMORY_BYTES: u64 = 128 << 20;
/// A chunk is requested in several ranges, and by two children.
const CACHED_CHUNK_COUNT: usize = 32;
const CACHE_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RelayEvent {
    /// Read the chunk from disk, and call [`Relay::handle_chunk_read`].
    ReadChunk(Sha256Digest),
    /// A fetch has ended. The content is verified.
    Fetched(Sha256Digest, Result<Bytes, FetchError>),
}

pub struct Relay {
    fetcher: Fetcher<FaceId, ()>,
    /// The tokens of the packages that this node is pulling.
    expected_tokens: BTreeSet<u64>,
    /// By chunk, in order of arrival. A requester closes those that wait for too long.
    waiting_requests: BTreeMap<Sha256Digest, Vec<(FaceId, RangeRequest)>>,
    cache: VecDeque<(Sha256Digest, Bytes)>,
    cache_expiry: Option<Time>,
    reads: VecDeque<Sha256Digest>,
}

/// Returns the value with which a request names its package.
fn derive_token(package: &Sha256Digest) -> u64 {
    u64::from_be_bytes(*package.first_chunk().expect("a digest has 32 bytes"))
}

impl Relay {
    pub fn new(spawner: Option<WorkSpawner>) -> Self {
        Self {
            fetcher: Fetcher::new(FETCH_MEMORY_BYTES, spawner),
            expected_tokens: BTreeSet::new(),
            waiting_requests: BTreeMap::new(),
            cache: VecDeque::new(),
            cache_expiry: None,
            reads: VecDeque::new(),
        }
    }

    /// Sets whether requests for the absent chunks of `package` wait, or get `Missing`.
    pub fn set_expected(&mut self, package: &Sha256Digest, is_expected: bool) {
        if is_expected {
            self.expected_tokens.insert(derive_token(package));
        } else if self.expected_tokens.remove(&derive_token(package)) {
            // Some chunks were copied from another package, and never fetched.
            self.reads.extend(self.waiting_requests.keys());
        }
    }

    pub fn fetch_chunk(
        &mut self,
        now: Time,
        package: &Sha256Digest,
        chunk: Sha256Digest,
        sources: impl IntoIterator<Item = FaceId>,
        send: &mut impl FnMut(FaceId, TransferMessage<'_>),
    ) {
        let sources = sources
            .into_iter()
            .map(|face| (face, derive_token(package)));
        self.fetcher
            .start(now, (), chunk, MAX_MANIFEST_BYTES, sources, send);
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        face: FaceId,
        message: &TransferMessage<'_>,
        send: &mut impl FnMut(FaceId, TransferMessage<'_>),
    ) {
        match message {
            TransferMessage::Request(request) => {
                if let Some((_, content)) = self
                    .cache
                    .iter()
                    .find(|(digest, _)| *digest == request.digest)
                {
                    serve_range(face, request, Some(content), send);
                    return;
                }
                let requests = self.waiting_requests.entry(request.digest).or_default();
                if requests.is_empty() {
                    self.reads.push_back(request.digest);
                }
                requests.push((face, *request));
            }
            TransferMessage::Close { transfer, .. } => {
                self.drop_requests(|other, request| (other, request.transfer) == (face, *transfer));
            }
            _ => self.fetcher.handle_message(now, face, message, send),
        }
    }

    /// Completes a [`RelayEvent::ReadChunk`], with `None` if no package has the chunk.
    pub fn handle_chunk_read(
        &mut self,
        now: Time,
        digest: Sha256Digest,
        content: Option<Bytes>,
        send: &mut impl FnMut(FaceId, TransferMessage<'_>),
    ) {
        for (face, request) in self.waiting_requests.remove(&digest).unwrap_or_default() {
            if content.is_none() && self.expected_tokens.contains(&request.token) {
                self.waiting_requests
                    .entry(digest)
                    .or_default()
                    .push((face, request));
            } else {
                serve_range(face, &request, content.as_deref(), send);
            }
        }
        if let Some(content) = content {
            self.cache.truncate(CACHED_CHUNK_COUNT - 1);
            self.cache.push_front((digest, content));
            self.cache_expiry = Some(now + CACHE_LIFETIME);
        }
    }

    pub fn handle_close(
        &mut self,
        now: Time,
        face: FaceId,
        send: &mut impl FnMut(FaceId, TransferMessage<'_>),
    ) {
        self.drop_requests(|other, _| other == face);
        self.fetcher.handle_close(now, face, send);
    }

    pub fn handle_timeout(
        &mut self,
        now: Time,
        send: &mut impl FnMut(FaceId, TransferMessage<'_>),
    ) {
        self.fetcher.handle_timeout(now, send);
        if self.cache_expiry.take_if(|expiry| *expiry <= now).is_some() {
            self.cache.clear();
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.fetcher
            .poll_timeout()
            .into_iter()
            .chain(self.cache_expiry)
            .min()
    }

    pub fn poll_event(
        &mut self,
        now: Time,
        send: &mut impl FnMut(FaceId, TransferMessage<'_>),
    ) -> Option<RelayEvent> {
        while let Some(event) = self.fetcher.poll_event() {
            if let FetchEvent::Finished { digest, result, .. } = event {
                let result = result.map(|content| content.to_contiguous());
                if let Ok(content) = &result {
                    self.handle_chunk_read(now, digest, Some(content.clone()), send);
                }
                return Some(RelayEvent::Fetched(digest, result));
            }
        }
        self.reads.pop_front().map(RelayEvent::ReadChunk)
    }

    fn drop_requests(&mut self, is_dropped: impl Fn(FaceId, &RangeRequest) -> bool) {
        self.waiting_requests.retain(|_, requests| {
            requests.retain(|(face, request)| !is_dropped(*face, request));
            !requests.is_empty()
        });
    }
}
