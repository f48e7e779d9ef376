//! What a forwarder reports about itself.

use std::time::Duration;

use nearfield_wire::{Failure, IdentityRef, Peer, Time, Trace, Traceparent};

/// Table sizes, and counters since the forwarder was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub pit_entries: u64,
    pub waiters: u64,
    /// Bytes of parameters and blobs that pending requests hold.
    pub pending_bytes: u64,
    pub content_store_bytes: u64,
    pub blob_store_bytes: u64,
    /// Bytes of large results that are being fetched or await their readers.
    pub transfer_bytes: u64,
    /// Blob transfers that are being relayed.
    pub blob_relays: u64,
    pub device_faces: u64,
    /// On an edge router, its zone routers.
    pub next_hops: u64,
    pub suspected_next_hops: u64,

    /// Requests received.
    pub requests: u64,
    /// Results sent.
    pub results: u64,
    /// Busy replies sent.
    pub busy: u64,
    /// Failure notices sent.
    pub failures: u64,
    /// Requests that joined a pending entry.
    pub merged: u64,
    /// Requests answered from the content store.
    pub cache_hits: u64,
    /// Requests that were not allowed to start work, because routers or nodes were overloaded.
    pub shed: u64,
    /// Interests sent to next hops.
    pub forwarded: u64,
    /// Interests sent to another zone router.
    pub forwarded_across_zones: u64,
    /// Replies rejected because their identity differed from the pending request's.
    pub identity_mismatches: u64,
    /// Entries moved away from a closed or suspected next hop.
    pub failovers: u64,
    /// Next hops that missed a probe.
    pub suspicions: u64,
    /// Moves and resends that the retry budget has denied.
    pub denied_retries: u64,
    /// Frames that were malformed, or that the peer's role may not send.
    pub invalid_frames: u64,
}

/// One reply to a device.
#[derive(Clone, Copy, Debug)]
pub struct ReplyRecord<'a> {
    pub sent_at: Time,
    pub peer: &'a Peer,
    /// The requested name, percent-encoded and bounded in length.
    pub function: &'a str,
    /// The version that the reply counts for. It is always one that a next hop has announced.
    pub counted_version: Option<&'a str>,
    pub latency: Duration,
    /// Set if the reply is the state of pending or cancelled work.
    pub state: Option<nearfield_wire::link::RequestState>,
    /// Set if the reply is a failure.
    pub failure: Option<&'a Failure>,
    /// Set if the reply is a result.
    pub trace: Option<Trace<'a>>,
    /// `None` if the request was refused before it had a canonical identity.
    pub identity: Option<IdentityRef<'a>>,
    pub traceparent: Option<Traceparent>,
}

/// Receives every reply to a device, for latency metrics and the failure log.
pub trait Observer {
    fn observe_reply(&mut self, record: &ReplyRecord<'_>);
}

impl Observer for () {
    fn observe_reply(&mut self, _record: &ReplyRecord<'_>) {}
}
