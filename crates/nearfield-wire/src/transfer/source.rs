//! The serving side of a transfer.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;

use crate::link::{RangeRequest, Segment, TransferMessage};
use crate::transfer::{
    Charge, IDLE_TIMEOUT, MemoryShares, SEGMENT_BYTES, STALL_TIMEOUT, WINDOW_BYTES,
};
use crate::{Payload, SegmentedBytes, Sha256Digest, Time};

/// Answers `request` with segments of `content`, or with [`TransferMessage::Missing`] if `content`
/// is `None`.
///
/// Sends at most one window, and returns whether that included the end of the content.
pub fn serve_range<L: Copy>(
    link: L,
    request: &RangeRequest,
    content: Option<&[u8]>,
    send: &mut impl FnMut(L, TransferMessage<'_>),
) -> bool {
    let Some(content) = content else {
        let transfer = request.transfer;
        send(link, TransferMessage::Missing { transfer });
        return false;
    };
    send_segments(link, request, [content.into()], content.len(), send)
}

/// Like [`serve_range`], but the queued segments share `content`, and so retain its buffers.
pub fn serve_shared_range<L: Copy>(
    link: L,
    request: &RangeRequest,
    content: Option<&SegmentedBytes>,
    send: &mut impl FnMut(L, TransferMessage<'_>),
) -> bool {
    let Some(content) = content else {
        return serve_range(link, request, None, send);
    };
    let parts = content.get_segments().iter().map(Payload::from);
    send_segments(link, request, parts, content.len(), send)
}

fn send_segments<'a, L: Copy>(
    link: L,
    request: &RangeRequest,
    parts: impl IntoIterator<Item = Payload<'a>>,
    total_length: usize,
    send: &mut impl FnMut(L, TransferMessage<'_>),
) -> bool {
    let start = request.offset.min(total_length as u64) as usize;
    let end = total_length.min(start + request.length.min(WINDOW_BYTES) as usize);
    let mut send_segment = |offset: usize, bytes| {
        let segment = Segment {
            transfer: request.transfer,
            offset: offset as u64,
            total_length: total_length as u64,
            bytes,
        };
        send(link, TransferMessage::Segment(segment));
    };
    // An empty range also gets a segment, which tells the fetcher the total length.
    if start == end {
        send_segment(start, [].as_slice().into());
    }
    let mut part_start = 0;
    for part in parts {
        let part_end = end.min(part_start + part.len());
        for offset in (start.max(part_start)..part_end).step_by(SEGMENT_BYTES) {
            let segment_end = part_end.min(offset + SEGMENT_BYTES);
            send_segment(
                offset,
                part.slice(offset - part_start..segment_end - part_start),
            );
        }
        part_start += part.len();
    }
    end == total_length
}

/// Large results that requesters have been told about and have not finished pulling.
///
/// An offer is made to one Interest on one link, so a peer can pull only the results that it was
/// sent. It ends when its last byte has been served, when its call is dropped or its link closes, or
/// after a few seconds without a request or a [renewal](Offers::renew_offers).
#[derive(Debug)]
pub struct Offers<L> {
    offers: BTreeMap<OfferKey<L>, Offer>,
    contents: BTreeMap<Sha256Digest, SharedContent>,
    held_bytes: u64,
    capacity_bytes: u64,
    shares: MemoryShares<Sha256Digest>,
    next_sweep: Option<Time>,
}

/// A link, a PIT token and the content's SHA-256.
type OfferKey<L> = (L, u64, Sha256Digest);

fn get_key_range<L: Copy>(link: L) -> RangeInclusive<OfferKey<L>> {
    (link, 0, [0; 32])..=(link, u64::MAX, [u8::MAX; 32])
}

/// The device for which an offer holds its content. The default stands for every node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reader {
    /// Content is charged to its first reader.
    pub caller: u64,
    /// The call's deadline, after which only a request renews the offer.
    pub deadline: Time,
}

#[derive(Debug)]
struct Offer {
    expiry: Time,
    reader: Reader,
}

#[derive(Debug)]
struct SharedContent {
    bytes: Bytes,
    offer_count: usize,
    charge: Charge,
}

impl<L: Copy + Ord> Offers<L> {
    /// Creates a table that holds at most `capacity_bytes` of distinct content.
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            offers: BTreeMap::new(),
            contents: BTreeMap::new(),
            held_bytes: 0,
            capacity_bytes,
            shares: MemoryShares::default(),
            next_sweep: None,
        }
    }

    /// Lets the Interest with `token` on `link` pull `content`. Returns false if the table is full.
    #[must_use = "a refused offer needs a busy reply"]
    pub fn insert(
        &mut self,
        now: Time,
        link: L,
        token: u64,
        digest: Sha256Digest,
        content: &Bytes,
    ) -> bool {
        self.insert_for_reader(now, (link, token, digest), content, Reader::default())
    }

    /// Like [`Offers::insert`], for a device. If the table is full, it may
    /// [evict](MemoryShares::select_evictions) the content of other devices.
    #[must_use = "a refused offer needs a busy reply"]
    pub fn insert_for_reader(
        &mut self,
        now: Time,
        (link, token, digest): OfferKey<L>,
        content: &Bytes,
        reader: Reader,
    ) -> bool {
        let length = content.len() as u64;
        if !self.contents.contains_key(&digest) && !self.try_free_memory(reader.caller, length) {
            return false;
        }
        let shared = match self.contents.entry(digest) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                self.held_bytes += length;
                entry.insert(SharedContent {
                    bytes: content.clone(),
                    offer_count: 0,
                    charge: self.shares.insert(reader.caller, digest, length),
                })
            }
        };
        let expiry = now + IDLE_TIMEOUT;
        if self
            .offers
            .insert((link, token, digest), Offer { expiry, reader })
            .is_none()
        {
            shared.offer_count += 1;
        }
        self.next_sweep.get_or_insert(now + IDLE_TIMEOUT);
        true
    }

    /// Whether `request` from `link` is for an offer.
    pub fn contains(&self, link: L, request: &RangeRequest) -> bool {
        self.offers
            .contains_key(&(link, request.token, request.digest))
    }

    /// Answers a request from `link`.
    pub fn handle_request(
        &mut self,
        now: Time,
        link: L,
        request: &RangeRequest,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let key = (link, request.token, request.digest);
        let content = self.offers.get_mut(&key).map(|offer| {
            offer.expiry = now + IDLE_TIMEOUT;
            &self.contents[&request.digest].bytes[..]
        });
        if serve_range(link, request, content, send) {
            self.remove(key);
        }
    }

    /// Postpones the expiry of the offers to a slow `link`, whose bytes delay their next requests.
    pub fn renew_offers(&mut self, now: Time, link: L) {
        for (_, offer) in self.offers.range_mut(get_key_range(link)) {
            if now < offer.reader.deadline {
                offer.expiry = now + IDLE_TIMEOUT;
            }
        }
    }

    /// Ends the offers to the Interest with `token` on `link`, whose sender has withdrawn from it.
    pub fn remove_offers(&mut self, link: L, token: u64) {
        let keys = (link, token, [0; 32])..=(link, token, [u8::MAX; 32]);
        while let Some((&key, _)) = self.offers.range(keys.clone()).next() {
            self.remove(key);
        }
    }

    /// Ends the offers to a closed link.
    pub fn handle_close(&mut self, link: L) {
        while let Some((&key, _)) = self.offers.range(get_key_range(link)).next() {
            self.remove(key);
        }
    }

    /// Ends idle offers. It does nothing before [`Offers::poll_timeout`].
    pub fn handle_timeout(&mut self, now: Time) {
        if self.next_sweep.is_none_or(|time| now < time) {
            return;
        }
        let expired: Vec<_> = self
            .offers
            .iter()
            .filter(|(_, offer)| offer.expiry <= now)
            .map(|(key, _)| *key)
            .collect();
        for key in expired {
            self.remove(key);
        }
        self.next_sweep = (!self.offers.is_empty()).then(|| now + STALL_TIMEOUT);
    }

    /// When [`Offers::handle_timeout`] is due.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.next_sweep
    }

    /// The bytes of distinct content that are held.
    pub fn get_held_bytes(&self) -> u64 {
        self.held_bytes
    }

    fn try_free_memory(&mut self, caller: u64, length: u64) -> bool {
        let free_bytes = self.capacity_bytes - self.held_bytes;
        let Some(evictions) = self.shares.select_evictions(caller, length, free_bytes) else {
            return false;
        };
        if !evictions.is_empty() {
            let digests = BTreeSet::from_iter(evictions.into_iter().map(|(_, digest)| digest));
            let keys = self.offers.keys().filter(|key| digests.contains(&key.2));
            for key in Vec::from_iter(keys.copied()) {
                self.remove(key);
            }
        }
        true
    }

    fn remove(&mut self, key: OfferKey<L>) {
        self.offers.remove(&key);
        let Entry::Occupied(mut shared) = self.contents.entry(key.2) else {
            unreachable!("every offer has content");
        };
        shared.get_mut().offer_count -= 1;
        if shared.get().offer_count == 0 {
            self.shares.remove(shared.get().charge);
            self.held_bytes -= shared.remove().bytes.len() as u64;
        }
    }
}
