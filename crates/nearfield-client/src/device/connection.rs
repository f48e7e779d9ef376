//! What a device knows about its connection to one edge router.

use std::time::Duration;

use nearfield_wire::link::LinkMessage;
use nearfield_wire::transfer::{ActivityLimiter, MAX_UPLOAD_WINDOW_BYTES, round_upload_window};
use nearfield_wire::{FaceId, Outbox, SilenceDetector, SilenceEvent, Time};

use super::slow_link::BacklogProbe;

/// An Interest with more attached bytes is sent at low priority.
pub(super) const MAX_URGENT_BYTES: usize = 8 << 10;

/// A large upload's window is the link's round trip at this rate, 10 Gbit/s. TCP finds the real rate, and
/// bytes that it cannot carry yet wait on the device.
const MAX_UPLOAD_BYTES_PER_SECOND: f64 = 1.25e9;

/// A connection that stays silent this long is closed and dialed again, because TCP's
/// retransmission back-off would notice a healed partition much later.
const REDIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// A transfer on a slow link arrives in TLS records of 16 KiB, so it is silent this long at 55 kbit/s.
/// The rest of the progress timeout suffices to move its call.
const TRANSFER_PROBE_TIMEOUT: Duration = Duration::from_millis(2_400);
/// A cancel on a new connection takes five round trips. At this length they leave the cluster only a
/// third of the progress timeout.
pub(super) const LONG_ROUND_TRIP: Duration = Duration::from_millis(400);
/// An earlier query for a cancel's confirmation leaves time for the reply.
pub(super) const LATE_CONFIRMATION_DELAY: Duration = Duration::from_secs(1);
/// A round trip is slow if it exceeds twice that to another edge router by this much.
const MIN_ROUND_TRIP_GAIN: Duration = Duration::from_millis(20);
/// What a slow probe adds to [`Connection::slowness`]. A prompt one subtracts 1.
const SLOW_PROBE_WEIGHT: u8 = 4;
/// The device leaves at this value, and dials another edge router one slow probe earlier.
const MAX_SLOWNESS: u8 = 4 * SLOW_PROBE_WEIGHT + 1;
/// The time from a late probe reply to the next probe.
const CONGESTED_PROBE_SPACING: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Liveness {
    Responsive,
    /// A probe is overdue. The cause may be the device's own uplink, so calls stay and uploads wait.
    Stalled,
    /// Another edge router answers meanwhile, so calls move.
    Lost,
}

pub(super) struct Connection {
    pub face: FaceId,
    pub silence: SilenceDetector,
    /// The time for a probe's answer on a healthy link.
    probe_timeout: Duration,
    liveness: Liveness,
    pub is_draining: bool,
    /// Another connection to the same address drains, and this one has not answered a probe yet.
    pub may_be_draining: bool,
    /// The edge router is in another site than the device.
    pub is_remote: bool,
    /// As [`EdgeSite::is_isolated`](nearfield_wire::link::EdgeSite::is_isolated).
    pub is_isolated: bool,
    /// It is remote, and the device has not left its own site.
    pub is_deferred: bool,
    /// The last probe reply followed no [`LinkMessage::NotReady`].
    pub is_ready: bool,
    pub has_not_ready_notice: bool,
    /// A probe has been sent since the last reply.
    pub is_probed: bool,
    /// When the first probe since the last probe reply was sent.
    first_probe_time: Option<Time>,
    /// The unacknowledged bytes that the last probe followed.
    pub backlog_bytes: usize,
    /// Whether a transfer may be delaying the unanswered probe. `None` unless it is suspected.
    pub is_behind_transfer: Option<bool>,
    /// The time and the round trip of the last probe reply.
    pub last_sample: Option<(Time, Duration)>,
    pub slowness: u8,
    /// Until then, the device makes it the active connection only for lack of another.
    pub avoid_until: Time,
    /// The same, after the device has left it for slowness.
    pub slow_until: Time,
    redial_time: Time,
    pub activity_limiter: ActivityLimiter,
    /// When the link was last slow and active.
    pub last_slow_activity: Time,
    pub backlog_probe: BacklogProbe,
}

impl Connection {
    pub fn new(face: FaceId, probe_timeout: Duration) -> Self {
        Self {
            face,
            silence: SilenceDetector::new(probe_timeout),
            probe_timeout,
            liveness: Liveness::Responsive,
            is_draining: false,
            may_be_draining: false,
            is_remote: false,
            is_isolated: false,
            is_deferred: false,
            is_ready: true,
            has_not_ready_notice: false,
            is_probed: false,
            first_probe_time: None,
            backlog_bytes: 0,
            is_behind_transfer: None,
            last_sample: None,
            slowness: 0,
            avoid_until: Time::ZERO,
            slow_until: Time::ZERO,
            redial_time: Time::MAX,
            activity_limiter: ActivityLimiter::default(),
            last_slow_activity: Time::ZERO,
            backlog_probe: BacklogProbe::default(),
        }
    }

    pub fn accepts_calls(&self) -> bool {
        !self.is_draining && !self.may_be_draining && !self.is_deferred
    }

    /// Whether calls may stay with this edge router.
    pub fn is_serving(&self) -> bool {
        self.accepts_calls() && self.liveness != Liveness::Lost
    }

    pub fn is_responsive(&self) -> bool {
        self.accepts_calls() && self.liveness == Liveness::Responsive
    }

    /// Returns the time and the round trip of the last probe reply, if the edge router is responsive.
    pub fn get_sample(&self) -> Option<(Time, Duration)> {
        self.last_sample.filter(|_| self.is_responsive())
    }

    /// Returns the earliest time for another probe. Slow links get few, as they may be congested.
    pub fn get_earliest_probe(&self) -> Time {
        let (answered_at, _) = self.last_sample.unwrap_or_default();
        answered_at + CONGESTED_PROBE_SPACING * u32::from(!self.was_prompt())
    }

    /// Whether it has answered a probe, however slowly, and may take the device's calls.
    pub fn is_alternative(&self) -> bool {
        self.last_sample
            .is_some_and(|(time, _)| time >= self.slow_until)
            && self.is_ready
            && self.accepts_calls()
            && !self.silence.is_suspected()
    }

    /// Whether the device should compare this edge router with another.
    pub fn needs_comparison(&self) -> bool {
        self.slowness + SLOW_PROBE_WEIGHT >= MAX_SLOWNESS
            || self.silence.is_suspected()
            || !self.is_ready
            || self.is_remote
    }

    /// Whether the edge router was prompt, and its host has now not even acknowledged a probe. An
    /// overloaded host acknowledges, and a congested link has usually been slow before.
    pub fn is_unreachable(&self) -> bool {
        self.silence.is_suspected() && self.backlog_bytes > 0 && self.was_prompt()
    }

    pub fn was_prompt(&self) -> bool {
        (self.last_sample).is_none_or(|(_, round_trip)| round_trip < self.probe_timeout)
    }

    /// The last sample may be outdated once a probe has been unanswered for `LONG_ROUND_TRIP`.
    pub fn may_have_long_round_trip(&self, now: Time) -> bool {
        (self.is_probed
            && (self.first_probe_time).is_some_and(|time| now - time >= LONG_ROUND_TRIP))
            || (self.last_sample).is_none_or(|(_, round_trip)| round_trip >= LONG_ROUND_TRIP)
    }

    /// Returns the window for inputs of up to `input_length`, or zero if the default suffices. One that
    /// fits is pulled whole, since on a busy cluster each refill queues again. A larger one would keep its
    /// window full ahead of small requests, so it gets what the link needs. An unmeasured link counts as long.
    pub fn compute_upload_window(&self, input_length: usize) -> u32 {
        let round_trip = self.silence.get_min_round_trip();
        let byte_count = match input_length as u32 {
            length @ ..=MAX_UPLOAD_WINDOW_BYTES => length,
            _ => (round_trip.as_secs_f64() * MAX_UPLOAD_BYTES_PER_SECOND) as u32,
        };
        round_upload_window(byte_count).unwrap_or(0)
    }

    /// Returns the time until which a slow transfer explains the silence.
    pub fn get_transfer_timeout(&self) -> Time {
        match (self.is_behind_transfer, self.silence.get_unanswered_probe()) {
            (Some(true), Some(sent_at)) => sent_at + TRANSFER_PROBE_TIMEOUT,
            _ => Time::ZERO,
        }
    }

    pub fn is_slow(&self) -> bool {
        self.slowness == MAX_SLOWNESS
    }

    /// Whether the edge router that gave `sample` has answered during this one's silence, and so
    /// much sooner that the device's own link or CPU cannot be the cause.
    pub fn is_outpaced_by(&self, now: Time, (answered_at, round_trip): (Time, Duration)) -> bool {
        let silence_start = self.silence.get_silence_start();
        answered_at > silence_start
            && (self.silence.get_unanswered_probe())
                .is_some_and(|sent_at| is_slower(now - sent_at, round_trip))
    }

    /// Aborts the connection if it still carries an upload, which the next edge router will get.
    pub fn set_lost(&mut self, out: &mut impl Outbox) {
        self.liveness = Liveness::Lost;
        if out.get_unacknowledged_bytes(self.face) > MAX_URGENT_BYTES {
            out.abort(self.face);
        }
    }

    /// The driver then dials the edge router again.
    pub fn abort(&mut self, out: &mut impl Outbox) {
        self.redial_time = Time::MAX;
        out.abort(self.face);
    }

    pub fn send_probe(&mut self, now: Time, out: &mut impl Outbox) {
        self.backlog_bytes = out.get_unacknowledged_bytes(self.face);
        self.is_probed = true;
        self.first_probe_time.get_or_insert(now);
        LinkMessage::Probe(now.as_nanos()).send(self.face, out);
    }

    /// Records that the link worked in both directions after `sent_at`.
    pub fn record_reply(&mut self, now: Time, sent_at: Time) {
        self.silence.record_reply(now, sent_at);
        (self.liveness, self.is_probed) = (Liveness::Responsive, false);
        self.is_behind_transfer = None;
        self.redial_time = Time::MAX;
    }

    /// `other_sample` is the fastest one of another edge router. Returns whether this one was slow.
    pub fn record_probe_reply(
        &mut self,
        now: Time,
        sent_at: Time,
        round_trip: Duration,
        other_sample: Option<(Time, Duration)>,
    ) -> bool {
        let (other_answered_at, other_round_trip) = other_sample.unwrap_or_default();
        self.record_reply(now, sent_at);
        self.silence.record_probe_reply(now, sent_at);
        // A draining edge router announces that before each probe reply.
        self.may_be_draining = false;
        self.is_ready = !std::mem::take(&mut self.has_not_ready_notice);
        (self.last_sample, self.first_probe_time) = (Some((now, round_trip)), None);
        // A probe behind an upload measures the device's own uplink.
        let is_slow =
            self.backlog_bytes <= MAX_URGENT_BYTES && is_slower(round_trip, other_round_trip);
        let max_slowness = MAX_SLOWNESS - u8::from(other_sample.is_none());
        self.slowness = match is_slow {
            // Late probes are a second apart, so one decides if the other has answered meanwhile.
            true if !self.was_prompt() && other_answered_at > sent_at => max_slowness,
            true => (self.slowness + SLOW_PROBE_WEIGHT).min(max_slowness),
            false => self.slowness.saturating_sub(1),
        };
        is_slow
    }

    pub fn handle_timeout(&mut self, now: Time, is_waiting: bool, out: &mut impl Outbox) {
        if self.redial_time <= now {
            return self.abort(out);
        }
        if self.get_stall_time() <= now {
            self.liveness = Liveness::Stalled;
        }
        let Some(event) = self.silence.handle_timeout(now, is_waiting) else {
            return;
        };
        let previous_backlog_bytes = self.backlog_bytes;
        self.send_probe(now, out);
        if previous_backlog_bytes > MAX_URGENT_BYTES.max(self.backlog_bytes) {
            // The edge router acknowledges the upload ahead of the probe.
            self.silence.record_reply(now, Time::ZERO);
            self.silence.record_probe(now);
            self.is_behind_transfer = None;
            self.redial_time = Time::MAX;
        } else if event == SilenceEvent::Suspect {
            self.redial_time = self.redial_time.min(now + REDIAL_TIMEOUT);
        }
    }

    /// No new probe is due before `earliest_probe`.
    pub fn poll_timeout(&self, earliest_probe: Time) -> Time {
        (self.silence.poll_timeout(true).max(earliest_probe))
            .min(self.get_stall_time())
            .min(self.redial_time)
    }

    fn get_stall_time(&self) -> Time {
        match (self.liveness, self.silence.get_unanswered_probe()) {
            (Liveness::Responsive, Some(sent_at)) => sent_at + self.probe_timeout,
            _ => Time::MAX,
        }
    }
}

pub(super) fn is_slower(round_trip: Duration, other_round_trip: Duration) -> bool {
    round_trip > 2 * other_round_trip + MIN_ROUND_TRIP_GAIN
}
