//! Keeps calls and downloads from timing out while a slow link carries bytes.
//!
//! Each direction of a connection is one queue. While its bytes flow, a missing segment, reply or
//! progress report may only be queued. Packet loss causes the same activity without a queue, so a probe
//! measures the queue before any call's timeout is postponed. See `journal/slow-link-transfers.md`.

use std::time::Duration;

use nearfield_wire::link::{LinkMessage, UNTIMED_PROBE_VALUE};
use nearfield_wire::transfer::LinkActivity;
use nearfield_wire::{FaceId, Outbox, Time};

use super::Device;
use super::connection::LONG_ROUND_TRIP;
use super::replies::Source;

/// The value of a [`BacklogProbe`]. Every other probe carries its time.
pub(super) const BACKLOG_PROBE_VALUE: u64 = UNTIMED_PROBE_VALUE;

/// Behind a shorter queue, a call's Interest and its progress reports arrive well within its timeout.
const MIN_BACKLOG_DELAY: Duration = Duration::from_secs(1);

/// Measures the queues of one connection while it is slow and active. It is apart from the other probes,
/// since a delay behind the device's own transfers says nothing about the edge router.
#[derive(Default)]
pub(super) struct BacklogProbe {
    /// While a probe is unanswered: when it was sent, and from when the link counts as backlogged.
    pending: Option<(Time, Time)>,
}

impl BacklogProbe {
    /// Sends a probe unless one is pending, and returns whether the link is backlogged.
    pub fn check_backlog(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) -> bool {
        let (_, backlog_start) = *self.pending.get_or_insert_with(|| {
            LinkMessage::Probe(BACKLOG_PROBE_VALUE).send(face, out);
            (now, now + MIN_BACKLOG_DELAY)
        });
        backlog_start <= now
    }

    /// Returns the probe's round trip. After a late reply, the link stays backlogged until the next one.
    fn handle_reply(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) -> Option<Duration> {
        let round_trip = now - self.pending.take()?.0;
        if round_trip >= MIN_BACKLOG_DELAY {
            LinkMessage::Probe(BACKLOG_PROBE_VALUE).send(face, out);
            self.pending = Some((now, now));
        }
        Some(round_trip)
    }
}

impl Device {
    pub(super) fn handle_backlog_reply(
        &mut self,
        now: Time,
        source: Source,
        out: &mut impl Outbox,
    ) {
        let Some(open) = self.links.pool.get_connection_mut(source.edge) else {
            return;
        };
        open.has_not_ready_notice = false;
        let round_trip = open.backlog_probe.handle_reply(now, source.face, out);
        if round_trip.is_none_or(|round_trip| round_trip >= LONG_ROUND_TRIP) {
            return;
        }
        // An outage had delayed the earlier probes, and the link is fast.
        for call in (self.calls.values_mut()).filter(|call| call.edge == source.edge) {
            call.late_confirmation_at = Time::ZERO;
            self.next_expiry = self.next_expiry.min(call.get_expiry());
        }
    }

    pub(super) fn record_link_activity(
        &mut self,
        now: Time,
        source: Source,
        activity: LinkActivity,
        out: &mut impl Outbox,
    ) {
        let Some(open) = self.links.pool.get_connection_mut(source.edge) else {
            return;
        };
        open.record_reply(now, Time::ZERO);
        if !open.activity_limiter.try_admit(now, activity) {
            return;
        }
        let has_queued_download = self.fetcher.record_link_activity(now, source.face);
        self.handle_fetch_events(now, out);
        if activity == LinkActivity::Segment && !has_queued_download {
            return;
        }
        let Some(open) = self.links.pool.get_connection_mut(source.edge) else {
            return;
        };
        open.last_slow_activity = now;
        // A probe overtakes the Interests that wait in the send queue at low priority.
        let has_queued_output = out.get_queued_bytes(source.face) > 0;
        let is_backlogged = open.backlog_probe.check_backlog(now, source.face, out);
        for call in (self.calls.values_mut()).filter(|call| call.edge == source.edge) {
            if is_backlogged || (has_queued_output && call.may_have_queued_interest()) {
                call.last_delayed_at = now;
            }
        }
        if activity != LinkActivity::PeerReport {
            LinkMessage::Receiving.send(source.face, out);
        }
    }
}
