//! A limit that exists only while samples show an overload, and then follows them.

use std::time::Duration;

use nearfield_wire::Time;
use nearfield_wire::limits::PROGRESS_TIMEOUT;

/// The limit begins once the samples have shown an overload for this long.
const MIN_OVERLOAD_DURATION: Duration = Duration::from_millis(250);
/// It ends after this long without an overloaded sample or a rejection, or with only prompt samples.
const MEMORY_DURATION: Duration = Duration::from_secs(1);
/// Rejections prolong it for this long after the last sample that had waited. Long runs can fill it
/// and yield no sample, whereas an entry in a backlog ends within this time and admits another.
const MAX_SAMPLE_AGE: Duration = PROGRESS_TIMEOUT;
/// An overloaded sample adds its weight to the score, and any other subtracts 1.
const MAX_SCORE: u32 = 8;
/// An edge router with 20 requests/s has about one entry pending, so more would not drain a backlog.
const MIN_LIMIT: f32 = 2.0;
/// A limit that has been this long at its minimum has had time to drain any backlog of its making.
const DRAIN_DURATION: Duration = Duration::from_secs(2);
/// The fraction by which one round of overloaded samples lowers the limit, and one without any
/// wait raises it.
const LARGE_STEP: f32 = 1.0 / 2.0;
/// The same for samples that have waited.
const SMALL_STEP: f32 = 1.0 / 16.0;

#[derive(Debug, Default)]
pub struct AdaptiveLimit {
    value: Option<f32>,
    score: u32,
    /// When `score` was last zero.
    overloaded_since: Time,
    /// The last overloaded sample or rejection.
    overloaded_at: Time,
    /// The last sample that was overloaded or had waited.
    waited_at: Time,
    /// When `value` was last above its minimum.
    exhausted_since: Time,
}

impl AdaptiveLimit {
    #[inline]
    pub fn get_value(&self, now: Time) -> Option<f32> {
        self.value.filter(|_| !self.is_expired(now))
    }

    #[inline]
    pub fn is_expired(&self, now: Time) -> bool {
        now > self.overloaded_at + MEMORY_DURATION
    }

    #[inline]
    pub fn is_exhausted(&self, now: Time) -> bool {
        self.get_value(now) == Some(MIN_LIMIT) && now >= self.exhausted_since + DRAIN_DURATION
    }

    /// Returns whether `count` is within the limit.
    #[inline]
    pub fn check_count(&mut self, now: Time, count: f32) -> bool {
        let is_within = self.get_value(now).is_none_or(|limit| count < limit);
        if !is_within && now < self.waited_at + MAX_SAMPLE_AGE {
            self.overloaded_at = now;
        }
        is_within
    }

    /// The score rises while more than one in `weight + 1` samples is overloaded.
    pub fn record_overload(&mut self, now: Time, weight: u32, pending_count: usize) {
        if self.is_expired(now) {
            *self = Self::default();
        }
        if self.score == 0 {
            self.overloaded_since = now;
        }
        self.score = MAX_SCORE.min(self.score + weight);
        (self.overloaded_at, self.waited_at) = (now, now);
        if self.value != Some(MIN_LIMIT) {
            self.exhausted_since = now;
        }
        if self.score == MAX_SCORE && now >= self.overloaded_since + MIN_OVERLOAD_DURATION {
            self.value.get_or_insert(pending_count as f32 / 2.0);
        }
        self.adjust_value(-LARGE_STEP, pending_count);
    }

    #[inline]
    pub fn record_success(&mut self, now: Time, has_waited: bool, pending_count: usize) {
        self.score = self.score.saturating_sub(1);
        if has_waited {
            self.waited_at = now;
        } else if now > self.waited_at + MEMORY_DURATION {
            self.value = None;
        }
        let step = if has_waited { SMALL_STEP } else { LARGE_STEP };
        self.adjust_value(step, pending_count);
    }

    fn adjust_value(&mut self, step: f32, pending_count: usize) {
        let factor = 1.0 + step / (pending_count + 1) as f32;
        self.value = self.value.map(|limit| MIN_LIMIT.max(limit * factor));
    }
}
