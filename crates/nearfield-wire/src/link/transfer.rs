//! The messages that move large content in segments.

use serde::{Deserialize, Serialize};

use crate::transfer::WINDOW_BYTES;
use crate::{Payload, Sha256Digest};

/// A step of one transfer. The fetching side chooses `transfer`, which is unique among its
/// transfers on the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferMessage<'a> {
    /// To the source: send a byte range.
    Request(RangeRequest),
    /// To the source: the transfer has ended.
    Close {
        /// The transfer that has ended.
        transfer: u64,
        /// Why it has ended.
        reason: CloseReason,
    },
    /// To the fetcher: the next bytes.
    Segment(#[serde(borrow)] Segment<'a>),
    /// To the fetcher: nobody behind this link has the content.
    Missing {
        /// The transfer that has ended.
        transfer: u64,
    },
    /// To the fetcher: the selected device has left, is silent or lacks the content. A new transfer selects
    /// another device.
    Interrupted {
        /// The transfer that has ended.
        transfer: u64,
    },
    /// To the fetcher: the next segment is delayed by other bytes that the device's link is carrying.
    /// It is sent only to nodes.
    Queued {
        /// The transfer that has not stalled.
        transfer: u64,
    },
    /// To the fetcher: the selected device's link needs a larger window. It is sent only to nodes.
    Window {
        /// The transfer that is bound to the device.
        transfer: u64,
        /// The bytes that may be outstanding.
        window_bytes: u32,
    },
}

impl TransferMessage<'_> {
    /// Returns the transfer that the message belongs to.
    pub fn get_transfer(&self) -> u64 {
        match *self {
            Self::Request(RangeRequest { transfer, .. })
            | Self::Segment(Segment { transfer, .. })
            | Self::Close { transfer, .. }
            | Self::Missing { transfer }
            | Self::Queued { transfer }
            | Self::Window { transfer, .. }
            | Self::Interrupted { transfer } => transfer,
        }
    }
}

/// Asks for the part of the range `offset..offset + length` that lies within the content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeRequest {
    /// The transfer. All its requests reach the same device.
    pub transfer: u64,
    /// The PIT token, on this link, of the Interest that the content belongs to.
    pub token: u64,
    /// The SHA-256 of the whole content.
    pub digest: Sha256Digest,
    /// The first byte.
    pub offset: u64,
    /// The number of bytes.
    pub length: u32,
}

impl RangeRequest {
    /// Splits the request into those of at most [`WINDOW_BYTES`], which is all that a source sends for one.
    pub fn split_windows(self) -> impl Iterator<Item = Self> {
        (0..self.length)
            .step_by(WINDOW_BYTES as usize)
            .map(move |start| Self {
                offset: self.offset + u64::from(start),
                length: WINDOW_BYTES.min(self.length - start),
                ..self
            })
    }
}

/// Consecutive bytes of the content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment<'a> {
    /// The transfer that asked for the bytes.
    pub transfer: u64,
    /// The position of `bytes` in the content.
    pub offset: u64,
    /// The length of the whole content.
    pub total_length: u64,
    /// The bytes.
    #[serde(borrow)]
    pub bytes: Payload<'a>,
}

/// Why a fetcher ended a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CloseReason {
    /// The content is complete or no longer needed.
    Finished,
    /// No segment arrived in time. The next transfer should prefer another device.
    Stalled,
    /// The device's bytes do not match the digest. It must not be selected for this digest again.
    Corrupt,
}
