//! Decides when to probe a neighbour that owes replies, and when to suspect it.

use std::time::Duration;

use crate::Time;

/// The pause after a probe reply, in multiples of the time that the probe has spent in queues.
const PROBE_BACKOFF_MULTIPLIER: u32 = 10;

/// The sender must send a probe now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SilenceEvent {
    /// The neighbour's state is unchanged.
    Probe,
    /// The previous probe has timed out, and the neighbour is now suspected.
    Suspect,
}

/// The liveness of one link.
///
/// After `min_timeout` without a reply the neighbour is probed. The probe's timeout is twice the
/// slowest recent probe round trip, so a false suspicion lengthens it, and prompt replies shorten it
/// again. A suspected neighbour is probed at doubling intervals. A congested one is probed less often,
/// since probes would add to its queues. See `journal/congestion-feedback.md`.
#[derive(Clone, Copy, Debug)]
pub struct SilenceDetector {
    min_timeout: Duration,
    timeout: Duration,
    last_reply: Option<Time>,
    min_round_trip: Duration,
    /// Silence causes no probe before this time.
    backoff_until: Time,
    /// The last reply, or the request that ended an idle period.
    silent_since: Time,
    probe: Option<Probe>,
    is_suspected: bool,
}

/// The first probe since the last reply.
#[derive(Clone, Copy, Debug)]
struct Probe {
    sent_at: Time,
    expiry: Time,
    is_extended: bool,
}

impl SilenceDetector {
    /// The limit of the adaptive timeout, unless `min_timeout` is higher. It leaves a request time
    /// to move before a 2 s deadline.
    pub const MAX_TIMEOUT: Duration = Duration::from_secs(1);

    /// A neighbour that normally answers promptly is suspected after `2 * min_timeout` of silence.
    pub fn new(min_timeout: Duration) -> Self {
        Self {
            min_timeout,
            timeout: min_timeout,
            last_reply: None,
            min_round_trip: Duration::MAX,
            backoff_until: Time::ZERO,
            silent_since: Time::ZERO,
            probe: None,
            is_suspected: false,
        }
    }

    /// Returns whether a probe has timed out since the last reply.
    #[inline]
    pub fn is_suspected(&self) -> bool {
        self.is_suspected
    }

    /// Returns when the first probe since the last reply was sent.
    #[inline]
    pub fn get_unanswered_probe(&self) -> Option<Time> {
        self.probe.map(|probe| probe.sent_at)
    }

    /// Returns the time of the last reply, or of a later [`start_waiting`](Self::start_waiting).
    #[inline]
    pub fn get_silence_start(&self) -> Time {
        self.silent_since
    }

    /// Returns the link's shortest round trip, or `Duration::MAX` before the first reply.
    pub fn get_min_round_trip(&self) -> Duration {
        self.min_round_trip
    }

    /// Returns by how much `round_trip` exceeds the link's shortest.
    pub fn compute_queueing_delay(&self, round_trip: Duration) -> Duration {
        round_trip.saturating_sub(self.min_round_trip)
    }

    /// Returns whether the last reply is too recent for the neighbour to have become suspected.
    pub fn has_just_answered(&self, now: Time) -> bool {
        !self.is_suspected && (self.last_reply).is_some_and(|time| now - time <= self.min_timeout)
    }

    /// Records a request to a neighbour that owed no reply, and so was silent by right.
    #[inline]
    pub fn start_waiting(&mut self, now: Time) {
        if self.probe.is_none() {
            self.silent_since = now;
        }
    }

    /// Records a probe that the sender sent without a [`SilenceEvent`].
    pub fn record_probe(&mut self, now: Time) {
        self.probe.get_or_insert(Probe {
            sent_at: now,
            expiry: now + self.timeout,
            is_extended: false,
        });
    }

    /// Records the reply to a request from `sent_at`, and returns whether that ended a suspicion.
    ///
    /// Unsolicited frames such as progress do not count: they also cross a one-way partition.
    #[inline]
    pub fn record_reply(&mut self, now: Time, sent_at: Time) -> bool {
        // The latency includes the work, so it is only an upper bound of the round trip.
        self.min_round_trip = self.min_round_trip.min(now - sent_at);
        if self.timeout > self.min_timeout {
            let decayed = (self.timeout * 3 / 4).max(2 * (now - sent_at));
            self.timeout = decayed.clamp(self.min_timeout, self.timeout);
        }
        (self.last_reply, self.silent_since, self.probe) = (Some(now), now, None);
        std::mem::take(&mut self.is_suspected)
    }

    /// Like [`record_reply`](Self::record_reply), for a probe.
    pub fn record_probe_reply(&mut self, now: Time, sent_at: Time) -> bool {
        // A longer back-off would delay a failover by more than the guaranteed 300 ms.
        let max_backoff = self.min_timeout * 3 / 2;
        let queueing_delay = self.compute_queueing_delay(now - sent_at);
        self.backoff_until = now + (PROBE_BACKOFF_MULTIPLIER * queueing_delay).min(max_backoff);
        // Later probes that waited in the same backlog must not shorten the timeout again.
        let sent_at = if self.probe.is_some() {
            sent_at
        } else {
            sent_at.min(now - self.timeout / 2)
        };
        self.timeout = (self.timeout).max((2 * (now - sent_at)).min(Self::MAX_TIMEOUT));
        self.record_reply(now, sent_at)
    }

    /// Lets silence cause a probe again, once the sender knows that its own link is not congested.
    pub fn end_backoff(&mut self) {
        self.backoff_until = Time::ZERO;
    }

    /// Returns when to call [`handle_timeout`](Self::handle_timeout), or [`Time::MAX`]. `is_waiting`
    /// is whether the neighbour owes a reply to a request.
    #[inline]
    pub fn poll_timeout(&self, is_waiting: bool) -> Time {
        match self.probe {
            Some(probe) => probe.expiry,
            None if is_waiting => (self.silent_since + self.min_timeout).max(self.backoff_until),
            None => Time::MAX,
        }
    }

    /// Early calls are harmless.
    pub fn handle_timeout(&mut self, now: Time, is_waiting: bool) -> Option<SilenceEvent> {
        if now < self.poll_timeout(is_waiting) {
            return None;
        }
        let Some(probe) = &mut self.probe else {
            self.record_probe(now);
            return Some(SilenceEvent::Probe);
        };
        // A sender whose timer is late was not running, so the reply may be waiting to be read.
        if !self.is_suspected && now > probe.expiry && !probe.is_extended {
            probe.is_extended = true;
            probe.expiry = now + (now - probe.expiry).min(self.timeout);
            return None;
        }
        probe.expiry = now + (now - probe.sent_at).min(Self::MAX_TIMEOUT.max(self.min_timeout));
        Some(match std::mem::replace(&mut self.is_suspected, true) {
            true => SilenceEvent::Probe,
            false => SilenceEvent::Suspect,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::SilenceEvent::{Probe, Suspect};
    use super::*;

    fn create_detector() -> SilenceDetector {
        SilenceDetector::new(Duration::from_millis(100))
    }

    /// Returns the first events of a silence from `start_ms`, with their times since then.
    fn list_events<const N: usize>(
        mut detector: SilenceDetector,
        start_ms: u64,
    ) -> [(u64, SilenceEvent); N] {
        detector.start_waiting(Time::from_millis(start_ms));
        [(); N].map(|()| {
            let now = detector.poll_timeout(true);
            let event = detector.handle_timeout(now, true).unwrap();
            (now.as_millis() - start_ms, event)
        })
    }

    #[test]
    fn probes_of_a_suspected_neighbour_back_off() {
        assert_eq!(create_detector().poll_timeout(false), Time::MAX);
        let events: [_; 8] = list_events(create_detector(), 5000);
        assert_eq!(events[..3], [(100, Probe), (200, Suspect), (300, Probe)]);
        let times = events.map(|(time_ms, _)| time_ms);
        assert_eq!(times[3..], [500, 900, 1700, 2700, 3700]);
    }

    #[test]
    fn slow_probe_lengthens_the_timeout_until_replies_are_prompt() {
        let mut detector = create_detector();
        detector.record_probe_reply(Time::from_millis(300), Time::ZERO);
        detector.record_reply(Time::from_millis(900), Time::ZERO);
        assert_eq!(list_events(detector, 1000), [(100, Probe), (700, Suspect)]);
        for _ in 0..7 {
            detector.record_reply(Time::from_millis(1030), Time::from_millis(1000));
        }
        assert_eq!(list_events(detector, 2000), [(100, Probe), (200, Suspect)]);
        assert!(detector.has_just_answered(Time::from_millis(1130)));
        assert!(!detector.has_just_answered(Time::from_millis(1131)));
    }

    #[test]
    fn queueing_delay_postpones_the_next_probe_but_distance_does_not() {
        let mut detector = create_detector();
        for (sent_ms, round_trip_ms, expected_ms) in [
            (0, 40, 100),
            (1000, 45, 100),
            (2000, 53, 130),
            (3000, 900, 150),
            (5000, 40, 100),
        ] {
            let now_ms = sent_ms + round_trip_ms;
            detector.record_probe_reply(Time::from_millis(now_ms), Time::from_millis(sent_ms));
            assert_eq!(list_events(detector, now_ms), [(expected_ms, Probe)]);
        }
    }

    #[test]
    fn late_timer_postpones_a_suspicion_once() {
        let mut detector = create_detector();
        detector.record_probe(Time::ZERO);
        assert_eq!(detector.handle_timeout(Time::from_millis(3000), true), None);
        assert_eq!(detector.poll_timeout(true), Time::from_millis(3100));
        let event = detector.handle_timeout(Time::from_millis(4000), true);
        assert_eq!(event, Some(Suspect));
        assert!(detector.record_reply(Time::from_millis(4001), Time::ZERO));
    }
}
