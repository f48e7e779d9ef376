//! A received frame, and the hashes of the inputs in it. See `journal/zero-copy-inputs.md`.

use std::collections::BTreeMap;
use std::ops::Deref;

use bytes::Bytes;
use sha2::{Digest as _, Sha256};

use crate::link::{LinkMessage, Segment, TransferMessage};
use crate::{Channel, Packet, compute_sha256};

/// Shorter content is copied, which is cheaper than a reference count and retains no other bytes.
pub const MIN_SHARED_BYTES: usize = 4 << 10;

/// The most transfers that an [`InputHasher`] follows. It sees no `Close`, so it drops the oldest.
const MAX_HASHED_TRANSFERS: usize = 1024;

/// One whole TLV.
///
/// Endpoints retain slices of a frame of at least [`MIN_SHARED_BYTES`] and account for its length, so
/// such a frame must own its allocation. A shorter one may be a slice of a larger buffer.
#[derive(Clone, Debug, Default)]
pub struct Frame {
    bytes: Bytes,
    hashes: InputHashes,
}

/// What an [`InputHasher`] in this process has computed. No peer can supply it.
#[derive(Clone, Debug, Default)]
enum InputHashes {
    #[default]
    Unknown,
    /// Bit `i` is set if attachment `i` matches its digest.
    Attachments(u64),
    /// The state after the transfer's bytes from offset 0 to the end of this segment.
    Segment(Box<Sha256>),
}

impl Frame {
    /// Creates a frame whose inputs the endpoint hashes itself, if it needs them.
    pub fn new(bytes: Bytes) -> Self {
        Self {
            bytes,
            hashes: InputHashes::Unknown,
        }
    }

    pub(crate) fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns whether attachment `index` matches its digest, or `None` if it has not been hashed.
    pub fn is_attachment_valid(&self, index: usize) -> Option<bool> {
        match self.hashes {
            InputHashes::Attachments(valid_bits) => Some(valid_bits >> index & 1 == 1),
            _ => None,
        }
    }

    /// Returns the SHA-256 state after this frame's segment and all earlier ones of its transfer.
    pub fn get_segment_hasher(&self) -> Option<&Sha256> {
        match &self.hashes {
            InputHashes::Segment(hasher) => Some(hasher),
            _ => None,
        }
    }
}

impl Deref for Frame {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl From<Vec<u8>> for Frame {
    fn from(bytes: Vec<u8>) -> Self {
        Self::new(bytes.into_boxed_slice().into())
    }
}

impl From<&[u8]> for Frame {
    fn from(bytes: &[u8]) -> Self {
        Self::new(Bytes::copy_from_slice(bytes))
    }
}

/// Hashes the inputs that arrive on one connection, so that the endpoint's thread need not read them.
/// It performs no I/O, and must get the connection's frames in order.
#[derive(Debug, Default)]
pub struct InputHasher {
    /// The next offset and the hash state of each incomplete transfer.
    transfers: BTreeMap<u64, (u64, Sha256)>,
}

impl InputHasher {
    /// Hashes the attachments or the segment in `bytes`, which may be any frame.
    pub fn hash_frame(&mut self, bytes: Bytes) -> Frame {
        let hashes = match Packet::parse(&bytes) {
            Ok(Packet::Interest(interest)) => {
                let attachments = interest.options.attachments.iter().enumerate();
                let bits = attachments.map(|(index, (digest, content))| {
                    u64::from(compute_sha256(content) == *digest) << index
                });
                InputHashes::Attachments(bits.sum())
            }
            Ok(Packet::Message(Channel::Link, payload)) => match LinkMessage::decode(payload) {
                Ok(LinkMessage::Transfer(TransferMessage::Segment(segment))) => {
                    self.hash_segment(&segment)
                }
                _ => InputHashes::Unknown,
            },
            _ => InputHashes::Unknown,
        };
        Frame { bytes, hashes }
    }

    fn hash_segment(&mut self, segment: &Segment<'_>) -> InputHashes {
        let mut hasher = match self.transfers.remove(&segment.transfer) {
            _ if segment.offset == 0 => Sha256::new(),
            Some((offset, hasher)) if offset == segment.offset => hasher,
            _ => return InputHashes::Unknown,
        };
        hasher.update(&*segment.bytes);
        let end = segment.offset + segment.bytes.len() as u64;
        if end < segment.total_length {
            if self.transfers.len() == MAX_HASHED_TRANSFERS {
                self.transfers.pop_first();
            }
            (self.transfers).insert(segment.transfer, (end, hasher.clone()));
        }
        InputHashes::Segment(hasher.into())
    }
}

const _: () = assert!(crate::limits::MAX_ATTACHMENT_COUNT <= u64::BITS as usize);
