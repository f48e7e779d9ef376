//! The bytes of a segment, with the buffer that owns them.

use std::ops::{Deref, Range};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::Sha256;

use crate::link::MAX_SEGMENT_HEADER_BYTES;
use crate::{Frame, MIN_SHARED_BYTES};

/// Borrowed bytes, which can be retained without a copy if their owner is known.
#[derive(Clone, Copy, Debug)]
pub struct Payload<'a> {
    bytes: &'a [u8],
    owner: Option<&'a Bytes>,
    /// See [`Frame::get_segment_hasher`].
    hasher: Option<&'a Sha256>,
}

impl<'a> Payload<'a> {
    /// Records that the payload is the segment in `frame`. A padded frame is not shared.
    pub(crate) fn set_frame(&mut self, frame: &'a Frame) {
        let is_padded = frame.len() - self.len() > MAX_SEGMENT_HEADER_BYTES;
        self.owner = (!is_padded).then_some(frame.get_bytes());
        self.hasher = frame.get_segment_hasher();
    }

    pub(crate) fn get_hasher(&self) -> Option<&'a Sha256> {
        self.hasher
    }

    pub(crate) fn slice(&self, range: Range<usize>) -> Self {
        Self {
            bytes: &self.bytes[range],
            owner: self.owner,
            hasher: None,
        }
    }

    /// Returns a slice of the owner, unless it is unknown or a copy is cheaper.
    pub fn try_share(&self) -> Option<Bytes> {
        let owner = self.owner.filter(|_| self.len() >= MIN_SHARED_BYTES)?;
        Some(owner.slice_ref(self.bytes))
    }

    /// Shares or else copies the bytes.
    pub fn to_bytes(&self) -> Bytes {
        (self.try_share()).unwrap_or_else(|| Bytes::copy_from_slice(self.bytes))
    }
}

impl<'a> From<&'a [u8]> for Payload<'a> {
    fn from(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            owner: None,
            hasher: None,
        }
    }
}

impl<'a> From<&'a Bytes> for Payload<'a> {
    fn from(bytes: &'a Bytes) -> Self {
        Self {
            bytes,
            owner: Some(bytes),
            hasher: None,
        }
    }
}

impl Deref for Payload<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.bytes
    }
}

impl PartialEq for Payload<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Payload<'_> {}

impl Serialize for Payload<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.bytes)
    }
}

impl<'a, 'de: 'a> Deserialize<'de> for Payload<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from)
    }
}
