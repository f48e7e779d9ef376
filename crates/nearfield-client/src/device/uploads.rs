//! Decides which small inputs travel with an Interest. See `journal/small-inputs.md`.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::{Attachments, Method, Sha256Digest, Time};

use crate::Request;

/// The edge router probably still has this many of the device's latest blobs.
const RECENT_BLOB_COUNT: usize = 64;
/// After a busy reply this many calls only offer their inputs, so that a refusal precedes the upload.
const OFFERS_AFTER_BUSY: u32 = 8;
/// After a call with attachments has timed out, inputs are left to be pulled for this long. A pull
/// reports progress, so it also succeeds on an uplink too slow to send the inputs in 3 s.
const PULL_PERIOD: Duration = Duration::from_secs(30);

/// With more than this unsent, inputs are offered, which lets the Interest overtake the backlog.
const MAX_QUEUED_BYTES: usize = 128 << 10;
/// An upload is refused if the backlog has lasted for this fraction of the call's deadline.
const BACKLOG_DEADLINE_DIVISOR: u32 = 4;

#[derive(Default)]
pub(super) struct UploadPolicy {
    recent_digests: VecDeque<Sha256Digest>,
    remaining_offer_count: u32,
    pull_until: Time,
    /// Since when every observation of the send queue has exceeded [`MAX_QUEUED_BYTES`].
    backlog_since: Option<Time>,
}

impl UploadPolicy {
    /// Returns the attachments of the first Interest of `request`. An offered input is empty.
    pub fn select_attachments(
        &mut self,
        now: Time,
        request: &Request,
    ) -> Vec<(Sha256Digest, Bytes)> {
        let mut inputs = request.list_inputs();
        if inputs.is_empty()
            || request.method != Method::Call
            || now < self.pull_until
            || Attachments::new(&inputs).is_none()
        {
            return Vec::new();
        }
        let is_offered = request.is_uploaded_on_demand
            || self.remaining_offer_count > 0
            || self.backlog_since.is_some();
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

    pub fn record_queue_length(&mut self, now: Time, queued_bytes: usize) {
        self.backlog_since =
            (queued_bytes > MAX_QUEUED_BYTES).then(|| self.backlog_since.unwrap_or(now));
    }

    /// Whether the device offers more than its uplink carries, so that `request` would only be late.
    pub fn is_uplink_overloaded(&self, now: Time, request: &Request) -> bool {
        (self.backlog_since)
            .is_some_and(|since| now - since > request.get_deadline() / BACKLOG_DEADLINE_DIVISOR)
    }

    pub fn record_busy(&mut self) {
        self.remaining_offer_count = OFFERS_AFTER_BUSY;
    }

    pub fn record_upload_timeout(&mut self, now: Time) {
        self.pull_until = now + PULL_PERIOD;
    }
}
