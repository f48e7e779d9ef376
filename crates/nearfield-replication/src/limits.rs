//! Limits and timeouts, and the relations between them.

use std::time::Duration;

use nearfield_wire::limits::{
    MAX_BLOB_BYTES, MAX_FRAME_BYTES, PROGRESS_INTERVAL, PROGRESS_TIMEOUT, SHARD_COUNT,
};

/// An identity is exhausted after this many attempts have crashed.
pub const MAX_ATTEMPTS: u8 = 2;

/// Larger outcomes are stored and transferred in segments.
pub const MAX_INLINE_BYTES: usize = 32 << 10;
pub const SEGMENT_BYTES: usize = 64 << 10;
/// The most segments that one request is answered with.
pub const MAX_REQUESTED_SEGMENTS: u32 = 8;
/// The number of segments that one download has in flight. Both ends copy and log them on their
/// event loops, ahead of small requests.
pub const SEGMENT_WINDOW: u32 = 4;
/// The total size of the large outcomes that a node reads into memory at once. Others wait.
pub const MAX_DELIVERY_BYTES: usize = 4 * MAX_BLOB_BYTES;
/// Messages for a face with more queued bytes are dropped, and retransmitted later.
pub const MAX_QUEUED_BYTES: usize = 32 << 20;

/// Up to this many compute nodes all connect in advance, because a full node's requests run on any
/// neighbour and handshakes are costly just then. Larger clusters dial on demand.
pub const MAX_MESH_NODES: usize = 256;

/// Deadlines other than back-offs are rounded up to this, so that they share wake-ups.
pub const TIMER_GRANULARITY: Duration = Duration::from_millis(25);
/// Every request is a probe: a replica that leaves it unanswered for this long is suspected, and
/// only a quorum waits for it until it sends a message again.
pub const PROBE_TIMEOUT: Duration = Duration::from_millis(50);
/// A short execution that lasts this long sends its claim to the replica that it omitted, so that
/// the attempt is still counted if the other two replicas' disks are destroyed.
pub const MAX_CLAIM_OMISSION: Duration = Duration::from_millis(50);
pub const RETRANSMIT_INTERVAL: Duration = Duration::from_millis(250);
/// An attached coordinator that hears nothing from the holder for this long asks the replicas again.
pub const HOLDER_TIMEOUT: Duration = Duration::from_millis(500);
/// The upper bound of the first random back-off. It doubles with each retry.
pub const MIN_BACKOFF: Duration = Duration::from_millis(2);
pub const MAX_BACKOFF: Duration = Duration::from_millis(128);
/// An operation that holds no claim fails as unavailable after waiting this long for a quorum.
pub const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
/// Once a shard has had no quorum for that long, a new operation waits only this long. Routers try
/// several nodes, and a claim holds a slot on each.
pub const OUTAGE_PROBE_TIMEOUT: Duration = Duration::from_millis(5);
/// A download fails after this many consecutive retransmissions.
pub const MAX_DOWNLOAD_RETRIES: u32 = 4;

/// A write that nothing waits for, such as a third copy, is synced with the next grant or store, or
/// after this long.
pub const MAX_SYNC_DELAY: Duration = Duration::from_millis(50);
/// The period of change log polls, stale grant queries and expiry.
pub const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// A link is reconnected after this many maintenance intervals without an expected reply.
pub const MAX_SILENT_INTERVALS: u8 = 5;
/// A replica queries the holder of a grant, or forgets a withdrawal, after this many intervals.
pub const STALE_RECORD_INTERVALS: u8 = 3;
/// The number of entries that expiry or shard removal deletes before it yields the event loop.
pub const DELETE_BATCH_SIZE: usize = 128;
/// The number of outcomes that a sweep or a search reads before it yields the event loop.
pub const SCAN_BATCH_SIZE: usize = 512;
/// The number of outcomes that a sweep prefetches after each batch, so that reads overlap its pauses.
pub const SWEEP_READ_AHEAD_COUNT: usize = 2 * SCAN_BATCH_SIZE;
/// A result that expires this soon is read from a quorum, and is not cached.
pub const EXPIRY_MARGIN: Duration = Duration::from_secs(10);
/// The pause between two batches of background deletes or copied segments.
pub const BACKGROUND_PAUSE: Duration = Duration::from_millis(2);
/// A node keeps a shard that has moved away for this long, since that shortens a move back.
pub const SHARD_REMOVAL_DELAY: Duration = Duration::from_secs(600);

/// A message waits this long for its data to be loaded, and then reads the disk on the event loop.
pub const MAX_DEFERRAL_TIME: Duration = Duration::from_secs(2);
/// Further messages do not wait, which slows the intake down to the speed of the disk.
pub const MAX_DEFERRED_INPUTS: usize = 4096;
/// The reads that one catch-up message has in flight. Requests' reads queue behind them.
pub const PREFETCH_WINDOW: usize = 16;
/// The most outcomes in one catch-up request or reply. They about fill `FETCH_BYTES`.
pub const MAX_FETCH_KEYS: usize = 256;
/// The outcomes in one reply while the copy rate is limited. Requests wait for one such batch.
pub const PACED_FETCH_KEYS: usize = 64;
/// A replica that is saving outcomes sends its peers' catch-up one outcome per this interval, or
/// `COPIES_PER_WRITE` for each that it saves, whichever is more.
pub const COPY_INTERVAL: Duration = Duration::from_micros(300);
pub const COPIES_PER_WRITE: usize = 4;
/// A listing that reads storage counts as this many copied outcomes.
pub const LISTING_COPY_COUNT: usize = 32;
/// The longest wait of a catch-up request for that rate. Its sender must not retransmit it.
pub const MAX_PACING_DELAY: Duration = RETRANSMIT_INTERVAL.checked_div(2).unwrap();

/// A node that lags a peer's change log by more entries scans the shards instead. A scan repeats up to
/// an hour's results, but copies about fifty times as fast.
pub const MAX_BACKLOG: u64 = 1 << 18;
/// Each scan has a connection, a thread and an importer's buffer.
pub const MAX_CONCURRENT_SCANS: usize = 6;
/// One scan copies about 45 MB/s under load, and a node may have only two peers.
pub const SCANS_PER_PEER: usize = 3;
/// A scan covers as many shards as take this long. A failure repeats it, and what is saved meanwhile
/// is copied by key.
pub const SCAN_DURATION: Duration = Duration::from_secs(4);
pub const INITIAL_SCAN_SHARDS: usize = 64;
/// Larger scans would leave the other peers idle.
pub const MAX_SCAN_SHARDS: usize = SHARD_COUNT / 2 / MAX_CONCURRENT_SCANS;
/// A peer whose cursor precedes more imports than this scans all shards.
pub const MAX_IMPORT_RECORDS: usize = 256;
/// A node salvages its store if its peers replace the results of no damaged shard for this long.
pub const DAMAGE_TIMEOUT: Duration = Duration::from_secs(120);

/// The change log is a ring of this many entries.
pub const CHANGE_LOG_CAPACITY: u64 = if cfg!(test) { 1 << 13 } else { 1 << 22 };
/// Startup reads at most this many entries to find the end of the change log.
pub const CHANGE_LOG_CHECKPOINT_INTERVAL: u64 = 1 << 12;
/// A cursor stays usable on an old copy of its peer's disk that lacks fewer generations than this.
pub const LISTED_GENERATION_COUNT: usize = 16;
/// The number of entries that one listing holds, or reads from storage.
pub const LISTING_SIZE: usize = 512;
/// The number of recent writes that one listing examines. A peer shares only some of their shards.
pub const MAX_LISTING_SCAN: usize = 16 * LISTING_SIZE;
/// The size of each of the two tables of recent writes: the capacity of 131,072 buckets.
pub const MAX_RECENT_WRITES: usize = if cfg!(test) { 1 << 12 } else { 114_688 };
/// A reply with copied outcomes ends at the first record that reaches this size.
pub const FETCH_BYTES: usize = 128 << 10;
/// A full disk still copies this much from its reserve, so that it can rejoin and serve reads.
pub const FULL_DISK_COPY_BYTES: usize = 8 << 20;
/// A node whose sync has been pending for this long is not ready, and no reconfiguration waits for it.
pub const SYNC_TIMEOUT: Duration = Duration::from_secs(10);

/// A recorded gap report allows bypassing the replica for this long after it was first sent.
pub const GAP_REPORT_VALIDITY: Duration = Duration::from_millis(750);
/// A witness node records a gap for the other room once the replica has ignored it for this long.
pub const WITNESS_PROBE_TIMEOUT: Duration = Duration::from_millis(200);

/// The nodes in an upload election repeat their statuses to each other this often.
pub const UPLOAD_STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// A node that sends no status for this long is dropped from the election.
pub const UPLOAD_PEER_TIMEOUT: Duration = Duration::from_millis(500);
/// A puller that has not advanced for this long lets another node take over. It tries another of
/// its own devices first, after 1 s.
pub const UPLOAD_STALL_TIMEOUT: Duration = Duration::from_millis(1500);
/// A node that has seen no pull advance for this long stops waiting, whatever its peers' statuses.
pub const MAX_UPLOAD_WAIT: Duration = Duration::from_secs(2);
/// An announcement is renewed every `MAINTENANCE_INTERVAL`.
pub const UPLOAD_ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(2);
/// The most identities for which a replica keeps announcements. Others may upload once per zone.
pub const MAX_UPLOAD_ANNOUNCEMENTS: usize = 1 << 16;

const _: () = assert!(
    QUORUM_TIMEOUT.as_millis() + 2 * RETRANSMIT_INTERVAL.as_millis() < PROGRESS_TIMEOUT.as_millis()
);
const _: () = assert!(2 * PROGRESS_INTERVAL.as_millis() <= HOLDER_TIMEOUT.as_millis());
const _: () = assert!(2 * RETRANSMIT_INTERVAL.as_millis() < GAP_REPORT_VALIDITY.as_millis());
const _: () = assert!(WITNESS_PROBE_TIMEOUT.as_millis() < RETRANSMIT_INTERVAL.as_millis());
const _: () = assert!(4 * UPLOAD_STATUS_INTERVAL.as_millis() < UPLOAD_PEER_TIMEOUT.as_millis());
const _: () = assert!(
    UPLOAD_STALL_TIMEOUT.as_millis() + 4 * UPLOAD_STATUS_INTERVAL.as_millis()
        < MAX_UPLOAD_WAIT.as_millis()
);
const _: () = assert!(
    MAX_UPLOAD_WAIT.as_millis() + 3 * PROGRESS_INTERVAL.as_millis() < PROGRESS_TIMEOUT.as_millis()
);
const _: () =
    assert!(2 * MAINTENANCE_INTERVAL.as_millis() <= UPLOAD_ANNOUNCEMENT_LIFETIME.as_millis());
const _: () = assert!(CHANGE_LOG_CAPACITY.is_multiple_of(CHANGE_LOG_CHECKPOINT_INTERVAL));
const _: () = assert!(2 * MAX_RECENT_WRITES as u64 <= CHANGE_LOG_CAPACITY);
const _: () = assert!(FETCH_BYTES + 2 * MAX_INLINE_BYTES < MAX_FRAME_BYTES);
