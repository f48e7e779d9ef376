//! Protocol limits and the relations between them.

use std::time::Duration;

/// The release of this build.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// Nodes whose wire versions differ refuse each other, so raising it takes a restart of the whole
/// cluster. Raise [`PROTOCOL_VERSION`] instead.
pub const WIRE_VERSION: u32 = 3;
/// The newest formats between nodes that this release understands. Nodes of different protocol
/// versions connect, and use the version in the cluster map, which rises once every node supports it.
pub const PROTOCOL_VERSION: u32 = 2;
/// The wire format version between a device and an edge router. It gains only optional parts.
pub const DEVICE_WIRE_VERSION: u32 = 1;
/// The number of shards that identities hash to.
pub const SHARD_COUNT: usize = 4096;
/// Canonical parameters above this size travel as a [`BlobReference`](crate::BlobReference).
pub const MAX_INLINE_PARAMS_BYTES: usize = 4 << 10;
/// The largest parameter map, in any encoding.
pub const MAX_PARAMS_BYTES: usize = 16 << 20;
/// The largest result, and the largest total of one request's blobs.
pub const MAX_BLOB_BYTES: usize = 64 << 20;
/// The most bytes of inputs that travel with one Interest. Larger inputs are pulled.
pub const MAX_ATTACHED_BYTES: usize = 256 << 10;
/// The same for inputs that an earlier request had too. A node caches what it pulls, and above this
/// size another copy takes longer than the round trip of a pull.
pub const MAX_REATTACHED_BYTES: usize = 64 << 10;
/// The largest checkpoint of an execution, as JSON.
pub const MAX_CHECKPOINT_BYTES: usize = 512 << 10;
/// The most inputs that travel with one Interest.
pub const MAX_ATTACHMENT_COUNT: usize = 64;
/// The most [references](crate::Reference) in one request.
pub const MAX_REFERENCE_COUNT: usize = 256;
/// The largest frame that a node reads: an Interest with inline parameters of the largest size.
pub const MAX_FRAME_BYTES: usize = MAX_PARAMS_BYTES + (64 << 10);
/// The largest encoded function name.
pub const MAX_FUNCTION_NAME_BYTES: usize = 1024;
/// The largest function version.
pub const MAX_VERSION_BYTES: usize = 64;
/// The largest version together with the [versions of its callees](crate::binding).
pub const MAX_BOUND_VERSION_BYTES: usize = 4096;
/// A device's request has depth 0, and each call from a function one more than its parent.
pub const MAX_CALL_DEPTH: u8 = 16;
/// The largest PIT token, as NDNLPv2 defines it.
pub const MAX_TOKEN_BYTES: usize = 32;
/// Waiters get a failure notice when their execution has reported no progress for this long.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);
/// The period at which a compute node reports the progress of long executions.
pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// A frame that takes longer to arrive shows a slow link. Its receiver reports the link's activity at
/// this interval, which is shorter than a device's default probe timeout.
pub const SLOW_FRAME_INTERVAL: Duration = Duration::from_millis(50);
/// The deadline of a request whose caller names none.
pub const DEFAULT_DEADLINE: Duration = Duration::from_secs(120);
/// A request that has waited in a socket for longer than its lifetime is stale, but not before this
/// time: a caller may use a very short deadline to start long work.
pub const MIN_STALE_DELAY: Duration = Duration::from_millis(100);

/// Returns whether a request that is read `input_delay` after its arrival must start no work, unless
/// it is detached.
#[inline]
pub fn is_stale(lifetime: Duration, input_delay: Duration) -> bool {
    input_delay > lifetime.max(MIN_STALE_DELAY)
}

/// A compute node redials promptly for this long after a peer's host has last answered. Until then, a
/// connection may save its lease.
pub const PROMPT_REDIAL_PERIOD: Duration = Duration::from_secs(7);
/// The same after the first dial. A node that has lost its lease restarts, and has none to save.
pub const FIRST_PROMPT_REDIAL_PERIOD: Duration = Duration::from_secs(1);
const MAX_REDIAL_SPREAD: Duration = Duration::from_secs(4);

/// Returns the upper bound of the random delay that it adds before a dial, `elapsed` after the
/// end of that period. A zone's nodes then return one by one, and their handshakes, routes and
/// catch-up leave the network to requests. See `journal/zone-return.md`.
pub fn get_redial_spread(elapsed: Duration) -> Duration {
    (2 * elapsed).min(MAX_REDIAL_SPREAD)
}

// A 1.5 s pause, with a report lost on either side of it, must not reach the timeout.
const _: () = assert!(1500 + 4 * PROGRESS_INTERVAL.as_millis() < PROGRESS_TIMEOUT.as_millis());
const _: () = assert!(MAX_PARAMS_BYTES <= MAX_BLOB_BYTES);
const _: () = assert!(SHARD_COUNT.is_power_of_two() && SHARD_COUNT <= 1 << 16);

/// The most by which one host's monotonic clock may run faster than another's.
pub const MAX_CLOCK_RATIO: f64 = 1.1;
