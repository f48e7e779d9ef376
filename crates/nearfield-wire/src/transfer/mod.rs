//! Pulls content that is too large for one packet: large parameters, attached blobs and large
//! results.
//!
//! Content is named by its SHA-256 and belongs to one Interest, which a link knows by its PIT
//! token.
//!
//! - [`Fetcher`] pulls content through a window, verifies it, and resumes from another source when
//!   one fails. A compute node fetches inputs with it; routers and clients fetch large results.
//! - [`serve_range`] answers one request with copies of bytes in memory, and [`serve_shared_range`] with
//!   slices of an input.
//! - [`Offers`] holds a large result until each requester has pulled it.
//! - [`ReceiveWindow`] decides what to request, and [`Assembly`] collects and hashes it, for a fetcher
//!   and for a node that reads a stored outcome.
//!
//! The module is sans-IO. It is generic over the link
//! identifier, and emits messages through a closure; [`send_to`] builds that closure from an
//! [`Outbox`]. It starts no thread, and is deterministic unless the driver supplies a
//! [`WorkSpawner`].

mod activity;
mod assembly;
mod fetch;
mod fetcher;
mod sampler;
mod shares;
mod source;
mod window;

use std::time::Duration;

pub use activity::{ActivityLimiter, LinkActivity};
pub use assembly::{Assembly, WorkSpawner};
pub use fetch::FetchError;
pub use fetcher::{FetchEvent, Fetcher};
pub use sampler::SourceSampler;
pub use shares::{Charge, MemoryShares};
pub use source::{Offers, Reader, serve_range, serve_shared_range};
pub use window::ReceiveWindow;

use crate::limits::PROGRESS_TIMEOUT;
use crate::link::{LinkMessage, TransferMessage};
use crate::{FaceId, Outbox};

/// The largest segment. A small packet waits for at most one segment in a sender's queue.
///
/// With its headers it fits in one of the kernel's 64 KiB packets. A full 64 KiB would need two.
pub const SEGMENT_BYTES: usize = (64 << 10) - 512;

/// The most bytes of one request, and by default of one transfer's outstanding requests. It bounds
/// the queues of relaying routers.
pub const WINDOW_BYTES: u32 = 512 << 10;

/// The largest window that a device can ask for. It suffices for 1 Gbit/s at a round trip of 33 ms.
pub const MAX_UPLOAD_WINDOW_BYTES: u32 = (4u32 << 20).next_multiple_of(REFILL_BYTES);

/// The most bytes of one fetch that are requested and not yet assembled.
const MAX_UNASSEMBLED_BYTES: u32 = 4 * WINDOW_BYTES;

/// The window is refilled once it has room for this much.
const REFILL_BYTES: u32 = 4 * SEGMENT_BYTES as u32;

/// A transfer that neither receives a segment nor is reported as queued for this long moves to another
/// source.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// A fetch or an offer that does not advance for this long is abandoned. By then its waiters have
/// had a failure notice.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);

const _: () = assert!(2 * STALL_TIMEOUT.as_millis() < PROGRESS_TIMEOUT.as_millis());
const _: () = assert!(IDLE_TIMEOUT.as_millis() > PROGRESS_TIMEOUT.as_millis());
const _: () = assert!(REFILL_BYTES as usize >= SEGMENT_BYTES);
const _: () = assert!(2 * REFILL_BYTES <= WINDOW_BYTES);

/// Returns the window for a device that asks for `byte_count`, or `None` if the default suffices. A
/// fetcher requests whole refills, so a window in between would cost the last bytes a round trip.
pub fn round_upload_window(byte_count: u32) -> Option<u32> {
    let window_bytes = (byte_count.min(MAX_UPLOAD_WINDOW_BYTES)).next_multiple_of(REFILL_BYTES);
    (window_bytes > WINDOW_BYTES).then_some(window_bytes)
}

/// Returns the `send` argument of this crate's functions for an endpoint's outbox.
pub fn send_to(out: &mut impl Outbox) -> impl FnMut(FaceId, TransferMessage<'_>) {
    move |face, message| LinkMessage::Transfer(message).send(face, out)
}
