//! The messages with which the holders of a submitted request keep their copies.

use nearfield_wire::{Identity, Key, Priority, Sha256Digest, Shard, Traceparent};
use serde::{Deserialize, Serialize};

use crate::submissions::Renewals;

/// A submitted request, without the content of its inputs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Description {
    pub identity: Identity,
    /// The blobs in order, and then the parameters if the identity has only a reference to them.
    pub digests: Vec<Sha256Digest>,
    /// The total length of the content of `digests`.
    pub byte_count: u64,
    pub priority: Priority,
    pub caller: u64,
    pub depth: u8,
    pub traceparent: Option<Traceparent>,
    /// That of the accepting node. An older map may lack the request's versions.
    pub map_version: u64,
    /// That of the latest cancellation of the identity that may predate the submission.
    pub epoch: u64,
    pub has_private_inputs: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum CopyState {
    Missing,
    /// The node is draining, or has no memory or disk space for the copy.
    Refused,
    Fetching,
    Complete,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SubmissionMessage {
    /// The sender has a complete copy.
    Announcement(Announcement),
    /// The state of the sender's copy, after the announcement with `sent_at_ns`.
    Acknowledgement {
        sent_at_ns: u64,
        state: CopyState,
        is_stored: bool,
    },
    /// The request was cancelled or can never run.
    End,
    /// The announcement of a job that may have been accepted, to which no caller's share applies.
    Repair(Announcement),
    /// Records of one shard. The message's identifier is a sequence number of the sender.
    Cancellations(Vec<CancellationRecord>),
    /// Acknowledges the [`Self::Cancellations`] with the same identifier.
    CancellationsSynced(Shard),
    /// The announcement of a copy that a further `submit` has joined.
    Renewed {
        announcement: Announcement,
        is_repair: bool,
        renewals: Renewals,
    },
    /// The request had an outcome after each of these renewals.
    Finished(Renewals),
}

/// A cancelled submission. Disks hold it in the same encoding, and backups as JSON.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CancellationRecord {
    pub key: Key,
    pub id: u64,
    /// Exceeds that of every record that the committing node had.
    pub logical_time: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub key: Key,
    /// On the sender's clock.
    pub sent_at_ns: u64,
    pub has_job: bool,
    /// That of the latest cancellation of the identity that the sender knows.
    pub epoch: u64,
    pub is_shared: bool,
    /// Omitted once the receiver is known to have it, except in a renewal: a further `submit`.
    pub description: Option<Box<Description>>,
}
