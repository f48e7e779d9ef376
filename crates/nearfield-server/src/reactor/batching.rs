//! Adaptive batching: under heavy traffic a node polls its sockets at intervals.
//!
//! Senders then need not wake it, and each read and write carries more frames.
//! `journal/event-loop.md` has the measurements.

use std::time::Duration;

use nearfield_wire::Time;

/// Long enough that one burst does not start batching.
const MEASUREMENT_PERIOD: Duration = Duration::from_millis(50);
/// A pause costs about as much as a few wake-ups, so a smaller batch gains nothing.
const MIN_BATCH_FRAME_COUNT: f64 = 24.0;
const MAX_POLL_INTERVAL: Duration = Duration::from_micros(600);
/// The most frames in a batch, per pending request. By Little's law, this keeps the interval a
/// small part of a request's wait, so that batching does not slow callers who wait for each reply.
const MAX_BATCH_FRAMES_PER_REQUEST: f64 = 0.25;

#[derive(Default)]
pub(super) struct Batching {
    period_start: Time,
    frame_count: u32,
    poll_interval: Option<Duration>,
}

impl Batching {
    #[inline]
    pub fn count_frame(&mut self) {
        self.frame_count += 1;
    }

    /// Returns `None` if each arrival should be handled at once.
    #[inline]
    pub fn update_poll_interval(
        &mut self,
        now: Time,
        count_pending_requests: impl FnOnce() -> usize,
    ) -> Option<Duration> {
        let elapsed = now - self.period_start;
        if elapsed >= MEASUREMENT_PERIOD {
            let frame_rate = f64::from(self.frame_count) / elapsed.as_secs_f64();
            let batch_frame_count = f64::min(
                count_pending_requests() as f64 * MAX_BATCH_FRAMES_PER_REQUEST,
                frame_rate * MAX_POLL_INTERVAL.as_secs_f64(),
            );
            *self = Self {
                period_start: now,
                frame_count: 0,
                poll_interval: (batch_frame_count >= MIN_BATCH_FRAME_COUNT)
                    .then(|| Duration::from_secs_f64(batch_frame_count / frame_rate)),
            };
        }
        self.poll_interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_heavy_traffic_with_many_pending_requests_is_batched() {
        let (mut batching, mut now) = (Batching::default(), Time::ZERO);
        for (frames_per_second, pending_count, expected_us) in [
            (20_000, 10_000, None),
            (200_000, 64, None),
            (100_000, 200, Some(500)),
            (100_000, 10_000, Some(600)),
            (0, 10_000, None),
        ] {
            now += Duration::from_secs(1);
            (0..frames_per_second).for_each(|_| batching.count_frame());
            let interval = batching.update_poll_interval(now, || pending_count);
            assert_eq!(interval, expected_us.map(Duration::from_micros));
        }
    }
}
