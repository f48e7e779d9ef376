//! Sends the requested ranges of a device's inputs only as fast as its send queue drains.
//!
//! A small request thus waits for two segments, and not for the windows of all frames. A transfer that
//! is closed sends nothing more. See `journal/upload-windows.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nearfield_wire::link::RangeRequest;
use nearfield_wire::transfer::{SEGMENT_BYTES, WINDOW_BYTES, send_to, serve_shared_range};
use nearfield_wire::{FaceId, Outbox, SegmentedBytes, Time};

/// No segment joins a send queue of this length. It is about what a driver writes in one turn.
const DEFAULT_MAX_QUEUED_BYTES: usize = 2 * SEGMENT_BYTES;
/// The range of the interval at which the queue is checked, for a driver that does not report a drain.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(16);

/// The bytes that one transfer has requested, and that are not yet in the send queue.
struct PendingRange {
    request: RangeRequest,
    content: SegmentedBytes,
    /// What it has sent since it reached the front.
    turn_bytes: usize,
}

impl PendingRange {
    fn is_continued_by(&self, request: &RangeRequest) -> bool {
        let end = (self.request.offset).saturating_add(self.request.length.into());
        (request.transfer, request.offset) == (self.request.transfer, end)
    }
}

pub(super) struct SegmentSender {
    /// Each face's first range sends up to `WINDOW_BYTES`, and then moves to the back.
    ranges: BTreeMap<FaceId, VecDeque<PendingRange>>,
    pub max_queued_bytes: usize,
    poll_interval: Duration,
    next_poll: Time,
}

impl SegmentSender {
    pub fn new() -> Self {
        Self {
            ranges: BTreeMap::new(),
            max_queued_bytes: DEFAULT_MAX_QUEUED_BYTES,
            poll_interval: MIN_POLL_INTERVAL,
            next_poll: Time::ZERO,
        }
    }

    /// Call [`Self::send_segments`] next.
    pub fn add_request(&mut self, face: FaceId, request: RangeRequest, content: SegmentedBytes) {
        let ranges = self.ranges.entry(face).or_default();
        match ranges
            .iter_mut()
            .find(|range| range.is_continued_by(&request))
        {
            Some(range) => {
                range.request.length = range.request.length.saturating_add(request.length)
            }
            None => ranges.push_back(PendingRange {
                request,
                content,
                turn_bytes: 0,
            }),
        }
    }

    pub fn remove_transfer(&mut self, face: FaceId, transfer: u64) {
        if let Some(ranges) = self.ranges.get_mut(&face) {
            ranges.retain(|range| range.request.transfer != transfer);
        }
    }

    pub fn handle_close(&mut self, face: FaceId) {
        self.ranges.remove(&face);
    }

    /// Fills the send queues.
    pub fn send_segments(&mut self, now: Time, out: &mut impl Outbox) {
        for (&face, ranges) in &mut self.ranges {
            while !ranges.is_empty() && out.get_queued_bytes(face) < self.max_queued_bytes {
                send_segment(face, ranges, out);
                (self.poll_interval, self.next_poll) = (MIN_POLL_INTERVAL, now + MIN_POLL_INTERVAL);
            }
        }
        self.ranges.retain(|_, ranges| !ranges.is_empty());
        if self.next_poll <= now {
            self.poll_interval = MAX_POLL_INTERVAL.min(2 * self.poll_interval);
            self.next_poll = now + self.poll_interval;
        }
    }

    /// Sends one segment on `face` whatever its queue, so that attached inputs cannot starve pulled ones.
    pub fn interleave_segment(&mut self, face: FaceId, out: &mut impl Outbox) {
        if let Some(ranges) = self.ranges.get_mut(&face) {
            send_segment(face, ranges, out);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.ranges.is_empty()).then_some(self.next_poll)
    }
}

fn send_segment(face: FaceId, ranges: &mut VecDeque<PendingRange>, out: &mut impl Outbox) {
    let Some(range) = ranges.front_mut() else {
        return;
    };
    let request = RangeRequest {
        length: range.request.length.min(SEGMENT_BYTES as u32),
        ..range.request
    };
    let is_complete = serve_shared_range(face, &request, Some(&range.content), &mut send_to(out));
    if is_complete || range.request.length == request.length {
        ranges.pop_front();
        return;
    }
    range.request.length -= request.length;
    range.request.offset += u64::from(request.length);
    range.turn_bytes += request.length as usize;
    if range.turn_bytes >= WINDOW_BYTES as usize {
        range.turn_bytes = 0;
        ranges.rotate_left(1);
    }
}
