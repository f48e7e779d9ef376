//! Serves content that is still arriving.

use bytes::Bytes;
use nearfield_wire::BlobReference;
use nearfield_wire::link::{RangeRequest, TransferMessage};

use crate::source::send_segments;

/// Serves a growing, unverified prefix of some content to one transfer.
///
/// It never serves the last byte. The fetcher therefore finishes with another transfer, and blames
/// no source if the prefix was wrong.
#[derive(Debug)]
pub struct PartialSource<L> {
    expected: BlobReference,
    prefix: Bytes,
    /// The transfer's link, and the range that it has requested and not yet been sent.
    unsent: Option<(L, RangeRequest)>,
}

impl<L: Copy + Eq> PartialSource<L> {
    /// Creates a source for content that probably has the digest and length of `expected`.
    pub fn new(expected: BlobReference) -> Self {
        Self {
            expected,
            prefix: Bytes::new(),
            unsent: None,
        }
    }

    /// Answers `request` as its bytes arrive. Returns false if it is for other content, or does not
    /// continue the first transfer.
    #[must_use = "a refused request needs another answer"]
    pub fn accept_request(
        &mut self,
        link: L,
        request: &RangeRequest,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) -> bool {
        match &mut self.unsent {
            _ if request.digest != self.expected.sha256 => return false,
            None => self.unsent = Some((link, *request)),
            Some((own_link, range))
                if (*own_link, range.transfer) == (link, request.transfer)
                    && request.offset.checked_sub(range.offset) == Some(range.length.into()) =>
            {
                range.length = range.length.saturating_add(request.length);
            }
            Some(_) => return false,
        }
        self.send_available_bytes(send);
        true
    }

    /// Replaces the prefix by a longer one.
    pub fn set_prefix(&mut self, prefix: Bytes, send: &mut impl FnMut(L, TransferMessage<'_>)) {
        self.prefix = prefix;
        self.prefix
            .truncate(self.expected.length.saturating_sub(1) as usize);
        self.send_available_bytes(send);
    }

    /// Makes the fetcher request the rest in a new transfer.
    pub fn interrupt_transfer(self, send: &mut impl FnMut(L, TransferMessage<'_>)) {
        if let Some((link, RangeRequest { transfer, .. })) = self.unsent {
            send(link, TransferMessage::Interrupted { transfer });
        }
    }

    fn send_available_bytes(&mut self, send: &mut impl FnMut(L, TransferMessage<'_>)) {
        if let Some((link, range)) = &mut self.unsent
            && range.length > 0
            && range.offset < self.prefix.len() as u64
        {
            let total_length = self.expected.length.into();
            let end = send_segments(*link, range, &self.prefix, total_length, send) as u64;
            range.length -= (end - range.offset) as u32;
            range.offset = end;
        }
    }
}
