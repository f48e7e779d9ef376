//! Decides when a call's small inputs travel with its Interest. See `journal/small-inputs.md`.
//!
//! An upload that the uplink cannot carry now waits on the device, where it can still be dropped.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::limits::{MAX_ATTACHED_BYTES, PROGRESS_TIMEOUT};
use nearfield_wire::{Attachments, FaceId, Failure, Outbox, Sha256Digest, Time};

use super::{Device, ReplyOrigin};
use crate::Request;

/// The edge router probably still has this many of the device's latest blobs.
const RECENT_BLOB_COUNT: usize = 64;
/// After a busy reply, a missed deadline or a probe that has queued, this many calls only offer their
/// inputs, so that a refusal precedes the upload.
const OFFERS_AFTER_OVERLOAD: u32 = 8;
/// After a call with attachments has timed out, inputs are left to be pulled for this long. A pull
/// reports progress, so it also succeeds on an uplink too slow to send the inputs in 3 s.
const PULL_PERIOD: Duration = Duration::from_secs(30);
/// Not every driver reports that a send queue has drained, so waiting uploads check it at this interval.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(10);
const UPLINK_RETRY_AFTER_MS: u32 = 250;

#[derive(Default)]
pub(super) struct Uploads {
    recent_digests: VecDeque<Sha256Digest>,
    remaining_offer_count: u32,
    pull_until: Time,
    /// The calls whose inputs an edge router has asked for, oldest first.
    queue: VecDeque<u64>,
    next_poll: Time,
}

impl Uploads {
    /// Returns the attachments of the first Interest of `request`. An offered input is empty.
    pub fn select_attachments(
        &mut self,
        now: Time,
        request: &Request,
    ) -> Vec<(Sha256Digest, Bytes)> {
        let mut inputs = request.list_inputs();
        if inputs.is_empty()
            || !request.method.may_start_work()
            || now < self.pull_until
            || Attachments::new(&inputs).is_none()
        {
            return Vec::new();
        }
        let is_offered = request.is_uploaded_on_demand || self.remaining_offer_count > 0;
        self.remaining_offer_count = self.remaining_offer_count.saturating_sub(1);
        for (digest, content) in &mut inputs {
            let is_recent = self.recent_digests.contains(digest);
            if !is_recent {
                self.recent_digests.truncate(RECENT_BLOB_COUNT - 1);
                self.recent_digests.push_front(*digest);
            }
            if is_offered || is_recent {
                content.clear();
            }
        }
        inputs
    }

    pub fn record_overload(&mut self) {
        self.remaining_offer_count = OFFERS_AFTER_OVERLOAD;
    }

    pub fn record_upload_timeout(&mut self, now: Time) {
        self.pull_until = now + PULL_PERIOD;
    }

    pub fn push_call(&mut self, id: u64) {
        self.queue.push_back(id);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.is_empty()).then_some(self.next_poll)
    }
}

pub(super) fn is_backlogged(face: FaceId, out: &impl Outbox) -> bool {
    out.get_queued_bytes(face) >= MAX_ATTACHED_BYTES
}

impl Device {
    pub(super) fn is_uplink_free(&self, out: &impl Outbox) -> bool {
        (self.links.pool.get_active())
            .is_some_and(|open| open.is_responsive() && !is_backlogged(open.face, out))
    }

    /// Sends the uploads that the uplink has room for, and ends the wait of those that are too old.
    pub(super) fn send_uploads(&mut self, now: Time, out: &mut impl Outbox) {
        self.uploads.next_poll = now + QUEUE_POLL_INTERVAL;
        while let Some(&id) = self.uploads.queue.front() {
            let is_uplink_free = self.is_uplink_free(out);
            let Some(call) = self.calls.get_mut(&id).filter(|call| call.is_upload_queued) else {
                self.uploads.queue.pop_front();
                continue;
            };
            let is_late = now - call.get_submit_time() >= call.request.get_deadline() / 2;
            // If an edge router asks this late, it has stalled, and the others may not have resumed yet.
            call.has_met_backlog |= !is_uplink_free && !is_late;
            if call.has_met_backlog && is_late {
                let message = "the device's uplink cannot carry its uploads in time";
                let failure = Failure::new_busy(message, UPLINK_RETRY_AFTER_MS);
                self.finish_call(id, Err(failure), ReplyOrigin::Network, out);
            } else if is_uplink_free || now - call.last_progress >= PROGRESS_TIMEOUT / 2 {
                // Inputs that are not attached are pulled, and only if an executor needs them.
                call.attachments = call.request.list_inputs();
                let (byte_count, budget) =
                    (call.count_attached_bytes(), &mut self.links.retry_budget);
                if !is_uplink_free
                    || (call.has_uploaded && !budget.try_move(byte_count, &mut call.has_moved))
                {
                    call.attachments.clear();
                }
                call.send_interest(now, id, &self.links, &mut self.events, out);
                if let Some(open) = self
                    .links
                    .pool
                    .get_active()
                    .filter(|_| call.has_bulk_interest())
                {
                    self.segments.interleave_segment(open.face, out);
                }
                // The socket may accept the whole send queue when this batch ends.
                self.uploads.next_poll = now + Duration::from_micros(100);
            } else {
                break;
            }
        }
    }
}
