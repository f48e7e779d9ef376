//! The state and the timeouts of one pending call.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::limits::PROGRESS_TIMEOUT;
use nearfield_wire::{Attachments, Outbox, Sha256Digest, Time};

use super::Event;
use super::connection::{Connection, MAX_URGENT_BYTES};
use super::links::Links;
use crate::{CallResult, Request};

/// The most by which a device's own `deadline-exceeded` precedes the deadline.
const MAX_DEADLINE_MARGIN: Duration = Duration::from_millis(25);

/// How long a device waits for a healthy edge's progress timeout, which names the silent node.
pub(super) const NOTICE_MARGIN: Duration = Duration::from_millis(150);

pub(super) struct Call {
    pub request: Request,
    pub started_at: Time,
    pub deadline: Time,
    pub last_progress: Time,
    /// When the link to `edge` last carried bytes that were delaying the call's packets.
    pub last_delayed_at: Time,
    /// When a cancel was confirmed on a link whose round trip seems long. Its reply takes another.
    pub late_confirmation_at: Time,
    pub fraction: Option<f32>,
    /// The edge that was asked last. Earlier ones may still supply the result.
    pub edge: usize,
    /// One bit per edge that owes a reply.
    pub pending_edges: u64,
    pub was_sent: bool,
    /// When the last Interest was sent.
    pub sent_at: Time,
    /// The longest time that it can have taken, as the first probe behind it has shown.
    pub max_transit_time: Option<Duration>,
    /// The attachments of the next Interest. After a failover the inputs are offered.
    pub attachments: Vec<(Sha256Digest, Bytes)>,
    pub has_sent_attachments: bool,
    /// An Interest has carried the content of an input.
    pub has_uploaded: bool,
    /// The bytes of inputs that the last Interest carried.
    uploaded_bytes: usize,
    /// An edge router has requested a range of an input since the last Interest.
    pub is_pulled: bool,
    /// The call has used its free second upload.
    pub has_moved: bool,
    /// An edge router has asked for the inputs, and they wait for the uplink.
    pub is_upload_queued: bool,
    /// The uplink has delayed the inputs.
    pub has_met_backlog: bool,
    /// One bit per edge whose Interest offered an input, and whose `missing-blob` thus asks for it.
    pub offered_edges: u64,
    /// The call has been without a healthy edge, so no router has timed it from its start.
    pub is_displaced: bool,
    /// Zero until the call is overdue.
    pub grace: Duration,
    pub download: Option<Box<Download>>,
}

/// A large result that is being pulled.
pub(super) struct Download {
    pub edge: usize,
    /// Without its content.
    pub result: CallResult,
}

impl Call {
    pub fn new(now: Time, request: Request, attachments: Vec<(Sha256Digest, Bytes)>) -> Self {
        Self {
            started_at: now,
            deadline: now + request.get_deadline(),
            request,
            last_progress: now,
            last_delayed_at: Time::ZERO,
            late_confirmation_at: Time::ZERO,
            fraction: None,
            edge: 0,
            pending_edges: 0,
            was_sent: false,
            sent_at: now,
            max_transit_time: None,
            attachments,
            has_sent_attachments: false,
            has_uploaded: false,
            uploaded_bytes: 0,
            is_pulled: false,
            has_moved: false,
            is_upload_queued: false,
            has_met_backlog: false,
            offered_edges: 0,
            is_displaced: false,
            grace: Duration::ZERO,
            download: None,
        }
    }

    pub fn is_pending_at(&self, edge: usize) -> bool {
        self.pending_edges & (1 << edge) != 0
    }

    pub fn has_offered_inputs(&self, edge: usize) -> bool {
        self.offered_edges & (1 << edge) != 0
    }

    pub fn is_downloading_from(&self, edge: usize) -> bool {
        self.download
            .as_ref()
            .is_some_and(|download| download.edge == edge)
    }

    /// Whether the call's bytes may be queued ahead of the probe that `open` sent at `probe_time`.
    /// An upload of which no byte is acknowledged has not entered such a queue.
    pub fn may_delay_probe(&self, open: &Connection, probe_time: Time) -> bool {
        self.download.is_some()
            || self.is_pulled
            || open.last_slow_activity > self.sent_at
            || (self.sent_at < probe_time
                && self.uploaded_bytes > MAX_URGENT_BYTES.max(open.backlog_bytes))
    }

    /// Whether the last Interest was sent at low priority.
    pub fn has_bulk_interest(&self) -> bool {
        self.uploaded_bytes > MAX_URGENT_BYTES
    }

    /// Whether the last Interest was sent at low priority, and nothing has shown its arrival.
    pub fn may_have_queued_interest(&self) -> bool {
        self.has_bulk_interest() && self.last_progress <= self.sent_at
    }

    pub fn remove_edge(&mut self, edge: usize) {
        self.pending_edges &= !(1 << edge);
        self.offered_edges &= !(1 << edge);
    }

    pub fn count_attached_bytes(&self) -> usize {
        (self.attachments.iter())
            .map(|(_, content)| content.len())
            .sum()
    }

    /// Makes the next Interest only offer its inputs.
    pub fn withhold_inputs(&mut self) {
        (self.attachments.iter_mut()).for_each(|(_, content)| *content = Bytes::new());
    }

    pub fn get_submit_time(&self) -> Time {
        self.deadline - self.request.get_deadline()
    }

    /// Precedes the deadline by half of the edge router's own margin, which leaves time for a late
    /// timer and still lets the edge's notice arrive first.
    pub fn get_reply_time(&self) -> Time {
        self.deadline - (self.request.get_deadline() / 40).min(MAX_DEADLINE_MARGIN)
    }

    pub fn get_expiry(&self) -> Time {
        let last_activity = self
            .last_progress
            .max(self.last_delayed_at)
            .max(self.late_confirmation_at);
        if self.is_displaced {
            self.get_reply_time().min(last_activity + PROGRESS_TIMEOUT)
        } else {
            self.get_reply_time()
                .min(last_activity + PROGRESS_TIMEOUT + NOTICE_MARGIN)
                + self.grace
        }
    }

    /// Sends the Interest to the active edge unless it has it.
    pub fn send_interest(
        &mut self,
        now: Time,
        id: u64,
        links: &Links,
        events: &mut VecDeque<Event>,
        out: &mut impl Outbox,
    ) {
        self.is_upload_queued = false;
        let Some(connection) = links.pool.get_active() else {
            return;
        };
        let (edge, face) = (links.pool.active, connection.face);
        self.edge = edge;
        if self.is_pending_at(edge) {
            return;
        }
        (self.uploaded_bytes, self.is_pulled) = (self.count_attached_bytes(), false);
        self.has_uploaded |= self.uploaded_bytes > 0;
        let attachments = Attachments::new(&self.attachments).unwrap_or_default();
        self.has_sent_attachments |= !attachments.is_empty();
        let has_offer = attachments
            .iter()
            .any(|(digest, content)| Attachments::is_offer(digest, content));
        self.offered_edges |= u64::from(has_offer) << edge;
        let upload_window = connection.compute_upload_window(self.request.get_max_input_length());
        let lifetime = self.deadline - now;
        (self.request).with_interest(now, id, lifetime, attachments, upload_window, |interest| {
            // Probes and small requests overtake uploads.
            match attachments.count_bytes() {
                0..=MAX_URGENT_BYTES => out.send(face, |buffer| interest.encode(buffer)),
                _ => out.send_bulk_parts(face, interest.encode_parts()),
            }
        });
        self.pending_edges |= 1 << edge;
        self.sent_at = now;
        // A slow link is probed too rarely to show it.
        self.max_transit_time = (!connection.was_prompt()).then_some(Duration::MAX);
        self.withhold_inputs();
        if std::mem::replace(&mut self.was_sent, true) {
            events.push_back(Event::Resent { id });
        }
    }
}
