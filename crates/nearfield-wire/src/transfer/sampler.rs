//! Finds a faster source for a slow upload.
//!
//! A source that is left still sends its window, so another must first prove faster with one segment,
//! its *sample*. See `journal/slow-uploader-delays-merged-call.md`.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use crate::link::{CloseReason, RangeRequest, TransferMessage};
use crate::transfer::{SEGMENT_BYTES, STALL_TIMEOUT};
use crate::{Sha256Digest, Time};

/// No sample is requested while the mean time for a segment is below this, which is 20 Mbit/s.
const MIN_SLOW_SEGMENT_TIME: Duration = Duration::from_millis(25);
/// The segment times between two samples, which bounds their share of a link that devices share.
const SAMPLE_SPACING_FACTOR: u32 = 4;
/// A sample must arrive this many times faster than the upload's bytes.
const MIN_SPEEDUP: u32 = 2;

#[derive(Clone, Copy, Debug)]
struct Sample<L> {
    source: (L, u64),
    transfer: u64,
    requested_at: Time,
}

impl RangeRequest {
    /// Returns whether the first request of a transfer asks for a sample, and not for a window.
    pub fn is_sample(&self) -> bool {
        (self.offset, self.length) == (0, SEGMENT_BYTES as u32)
    }
}

/// The rate of one request's upload, over all its blobs. A source is a link and a PIT token.
#[derive(Debug)]
pub struct SourceSampler<L> {
    /// The source of the latest transfer. The rate is measured from `measurement_start`, when it changed.
    current_source: (L, u64),
    measurement_start: Time,
    received_bytes: u64,
    next_sample_time: Time,
    /// The sources that have had a transfer or a sample.
    known_sources: BTreeSet<(L, u64)>,
    /// Those of them that may have gained a device since, in order of notice.
    renewed_sources: VecDeque<(L, u64)>,
    sample: Option<Sample<L>>,
    fastest_source: Option<(L, u64)>,
    /// The latest relay was a sample for the next hop.
    has_relayed_sample: bool,
}

impl<L: Copy + Ord> SourceSampler<L> {
    /// Starts to measure an upload from `source`.
    pub fn new(now: Time, source: (L, u64)) -> Self {
        Self {
            current_source: source,
            measurement_start: now,
            received_bytes: 0,
            next_sample_time: now + STALL_TIMEOUT,
            known_sources: BTreeSet::from([source]),
            renewed_sources: VecDeque::new(),
            sample: None,
            fastest_source: None,
            has_relayed_sample: false,
        }
    }

    /// Records that a transfer from `source` has begun.
    pub fn record_source(&mut self, now: Time, source: (L, u64)) {
        self.renewed_sources.retain(|other| *other != source);
        if std::mem::replace(&mut self.current_source, source) != source {
            self.known_sources.insert(source);
            self.fastest_source.take_if(|fastest| *fastest != source);
            (self.measurement_start, self.received_bytes) = (now, 0);
            self.next_sample_time = now + STALL_TIMEOUT;
        }
    }

    /// Like [`Self::record_source`], for a router. The next hop has compared its samples with another
    /// upload, so a transfer that follows them starts a new measurement of every source.
    pub fn record_relay(&mut self, now: Time, source: (L, u64), is_sample: bool) {
        self.record_source(now, source);
        if std::mem::replace(&mut self.has_relayed_sample, is_sample) && !is_sample {
            *self = Self {
                sample: self.sample,
                fastest_source: self.fastest_source,
                ..Self::new(now, source)
            };
        }
    }

    /// Allows another sample from `source`, a router that may have a device that has not been measured.
    pub fn renew_source(&mut self, source: (L, u64)) {
        if self.known_sources.contains(&source) && !self.renewed_sources.contains(&source) {
            self.renewed_sources.push_back(source);
        }
    }

    /// Records that `source` has sent a sample for the next hop, whose transfer follows if it wins.
    pub fn prefer_source(&mut self, source: (L, u64)) {
        self.fastest_source = Some(source);
    }

    /// Records a segment of the upload.
    pub fn record_segment(&mut self, length: usize) {
        self.received_bytes += length as u64;
    }

    /// Returns the source whose sample has won, until a transfer from another begins.
    pub fn get_fastest_source(&self) -> Option<(L, u64)> {
        self.fastest_source
    }

    /// Returns the time in which the upload delivers `length` bytes, or else its age if that is less.
    pub fn estimate_duration(&self, now: Time, length: usize) -> Duration {
        let share = length as f64 / self.received_bytes.max(length.max(1) as u64) as f64;
        (now - self.measurement_start).mul_f64(share)
    }

    /// Returns the first of `sources` that has not been measured, or else the earliest renewed one.
    pub fn find_unmeasured_source(
        &self,
        sources: impl Iterator<Item = (L, u64)>,
    ) -> Option<(L, u64)> {
        let mut earliest_index = usize::MAX;
        for source in sources {
            if !self.known_sources.contains(&source) {
                return Some(source);
            }
            let index = (self.renewed_sources.iter()).position(|other| *other == source);
            earliest_index = earliest_index.min(index.unwrap_or(usize::MAX));
        }
        self.renewed_sources.get(earliest_index).copied()
    }

    /// Returns the one of `sources` to sample, if a sample is due.
    pub fn select_candidate(
        &self,
        now: Time,
        sources: impl Iterator<Item = (L, u64)>,
    ) -> Option<(L, u64)> {
        let is_due = self.next_sample_time <= now
            && self.estimate_duration(now, SEGMENT_BYTES) >= MIN_SLOW_SEGMENT_TIME;
        let others = sources.filter(|source| *source != self.current_source);
        is_due.then(|| self.find_unmeasured_source(others))?
    }

    /// Asks `source` for the first segment of `digest`. Call [`Self::close_sample`] first.
    pub fn request_sample(
        &mut self,
        now: Time,
        source: (L, u64),
        (transfer, digest): (u64, Sha256Digest),
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let spacing = SAMPLE_SPACING_FACTOR * self.estimate_duration(now, SEGMENT_BYTES);
        self.next_sample_time = now + spacing.max(STALL_TIMEOUT);
        self.known_sources.insert(source);
        self.renewed_sources.retain(|other| *other != source);
        self.sample = Some(Sample {
            source,
            transfer,
            requested_at: now,
        });
        let request = RangeRequest {
            transfer,
            token: source.1,
            digest,
            offset: 0,
            length: SEGMENT_BYTES as u32,
        };
        send(source.0, TransferMessage::Request(request));
    }

    /// Returns the source of the pending sample if `response` shows that the upload should move to it.
    pub fn evaluate_sample(
        &mut self,
        now: Time,
        response: &TransferMessage<'_>,
    ) -> Option<(L, u64)> {
        let (Some(sample), TransferMessage::Segment(segment)) = (self.sample, response) else {
            return None;
        };
        let upload_duration = self.estimate_duration(now, segment.bytes.len());
        if MIN_SPEEDUP * (now - sample.requested_at) >= upload_duration
            || sample.source == self.current_source
        {
            return None;
        }
        self.record_source(now, sample.source);
        self.fastest_source = Some(sample.source);
        self.fastest_source
    }

    /// Ends the pending sample, and returns its link and transfer identifier.
    pub fn close_sample(
        &mut self,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) -> Option<(L, u64)> {
        let Sample {
            source, transfer, ..
        } = self.sample.take()?;
        let reason = CloseReason::Finished;
        send(source.0, TransferMessage::Close { transfer, reason });
        Some((source.0, transfer))
    }
}
