//! The large parameters and blobs of a PIT entry.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use nearfield_wire::transfer::SourceSampler;
use nearfield_wire::{FaceId, Sha256Digest, Time};

use super::face::{Face, Usage};

#[derive(Debug, Default)]
pub struct InputState {
    /// Large parameters and blobs that the router serves for requesters that cannot.
    pub uploads: BTreeMap<Sha256Digest, Upload>,
    /// The inputs that travel with each of the entry's Interests.
    pub attachments: Vec<(Sha256Digest, Bytes)>,
    /// What the creator is charged for `attachments`: those that are not in `uploads`, and the rest
    /// of the frame that they retain.
    pub attached_bytes: usize,
    /// The encoded references that travel with each of the entry's Interests.
    pub references: Box<[u8]>,
    /// Every waiter has [`InterestFlags::PRIVATE_INPUTS`](nearfield_wire::InterestFlags::PRIVATE_INPUTS).
    pub is_private: bool,
    pub blob_searches: BTreeMap<Sha256Digest, BlobSearch>,
    /// How often each waiter's link has stalled, on any blob.
    pub stall_counts: BTreeMap<(FaceId, u64), u32>,
    /// When the latest stall began. A device that has not probed since may be silent too.
    pub stall_start: Time,
    pub relay_ids: Vec<u64>,
    /// Present from the first relay.
    pub sampler: Option<Box<SourceSampler<FaceId>>>,
    /// The next hop may have measured this router, and has not been told of a new source since.
    pub is_measured: bool,
}

#[derive(Debug)]
pub struct Upload {
    pub content: Bytes,
    /// The face that is charged for the bytes.
    pub owner: Rc<Face>,
}

impl Upload {
    /// What an upload is charged on top of its content, for its table entry and its allocation.
    pub const OVERHEAD_BYTES: usize = 256;

    pub fn get_usage(&self) -> Usage {
        Usage {
            requests: 0,
            bytes: Self::OVERHEAD_BYTES + self.content.len(),
        }
    }
}

/// Which waiters have failed to supply one blob.
#[derive(Debug, Default)]
pub struct BlobSearch {
    /// The stall count of each waiter's link, or [`BlobSearch::EXCLUDED`].
    pub penalties: BTreeMap<(FaceId, u64), u32>,
    /// Whether the router has answered that no waiter has the blob.
    pub is_exhausted: bool,
    /// Whether the router has interrupted a transfer because only silent devices were left.
    pub has_reported_silence: bool,
}

impl BlobSearch {
    pub const EXCLUDED: u32 = u32::MAX;
}
