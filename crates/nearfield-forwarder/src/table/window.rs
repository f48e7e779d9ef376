//! An edge router's adaptive limit on the pending entries of one short function.
//!
//! A compute node's scheduler bounds the work that it has read. It sees no backlog in sockets and
//! event loops, and when it refuses a request, the inputs have already been carried. The window has
//! no limit until one of those persists. See `journal/edge-window.md`.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use nearfield_wire::limits::PROGRESS_INTERVAL;
use nearfield_wire::{Priority, Time};

/// The backlog that a limited window maintains.
pub const TARGET_DELAY: Duration = Duration::from_millis(100);
/// A window becomes limited once most samples have been late for this long. It is also the longest
/// excess overhead that a window without a limit tolerates.
const MIN_LATE_DURATION: Duration = Duration::from_millis(250);
/// A late sample adds 1 to the score, and any other result subtracts 1.
const MAX_SCORE: u32 = 8;
/// An entry without a reply or progress after this long is overdue. A compute node reports on every
/// request that it has held for two progress intervals.
pub const OVERDUE_AGE: Duration = Duration::from_millis(600);
/// What an overdue entry adds to the score. It is a sample even if no result ever arrives.
const OVERDUE_SCORE: u32 = 2;
/// What a refusal adds to the score, so that it rises while over a fifth are refused.
const REFUSAL_SCORE: u32 = 4;
const _: () = assert!(2 * PROGRESS_INTERVAL.as_millis() < OVERDUE_AGE.as_millis());
const MIN_LIMIT: f32 = 8.0;
/// A caller's own entries count this many more times against it. The callers with the most entries
/// are therefore refused first, and leave room for the others.
const OWN_ENTRY_WEIGHT: f32 = 2.0;
/// The fraction by which a full window of late samples lowers the limit, and one of prompt results
/// raises it.
const LARGE_STEP: f32 = 1.0 / 2.0;
/// The same for results that have waited.
const SMALL_STEP: f32 = 1.0 / 16.0;
/// The baseline is not raised above this, since other routers' backlogs could raise it for ever.
const MAX_RAISED_BASELINE: Duration = Duration::from_millis(500);
/// Late samples, refusals by the window, and reservations are forgotten after this long.
const MEMORY_DURATION: Duration = Duration::from_secs(1);

/// What an entry shows about the backlog.
#[derive(Clone, Copy, Debug)]
pub enum Sample {
    /// The function has run. The `overhead` is the time outside its upload, queue and run.
    Result {
        overhead: Duration,
        queue_time: Duration,
    },
    /// A compute node had no capacity.
    Refusal,
    Overdue,
}

#[derive(Debug, Default)]
pub struct Window {
    limit: Option<f32>,
    pending_count: usize,
    pending_by_caller: HashMap<u64, u32, FixedState>,
    /// The expiries of admitted requests whose devices have yet to send the offered inputs.
    reservations: VecDeque<Time>,
    /// The lowest overhead, which is the cost of the disks and links without a backlog.
    baseline: Option<Duration>,
    score: u32,
    /// When `score` was last zero.
    late_since: Time,
    /// The last late sample, or refusal by the window.
    overloaded_at: Time,
    /// The limit applies to requests with a timeout up to this. Refusals say nothing about much
    /// longer ones, which a compute node may still queue.
    affected_timeout: Duration,
}

impl Window {
    /// Returns whether a request of `caller` may start new work.
    #[inline]
    pub fn admit_request(
        &mut self,
        now: Time,
        caller: u64,
        priority: Priority,
        timeout: Duration,
    ) -> bool {
        self.forget_overload(now);
        while (self.reservations.pop_front_if(|expiry| *expiry <= now)).is_some() {}
        let Some(limit) = self.limit.filter(|_| timeout <= self.affected_timeout) else {
            return true;
        };
        let own_count = self.pending_by_caller.get(&caller).copied().unwrap_or(0);
        let weighted_count = self.count_used() as f32 + OWN_ENTRY_WEIGHT * own_count as f32;
        let is_admitted = match priority {
            Priority::High => weighted_count < 2.0 * limit,
            Priority::Normal => weighted_count < limit,
            Priority::Low => weighted_count < limit / 4.0,
        };
        if !is_admitted {
            self.overloaded_at = now;
        }
        is_admitted
    }

    #[inline]
    fn forget_overload(&mut self, now: Time) {
        if now > self.overloaded_at + MEMORY_DURATION {
            (self.limit, self.score, self.affected_timeout) = (None, 0, Duration::ZERO);
        }
    }

    /// Counts an admitted request until [`release_reservation`](Self::release_reservation).
    pub fn add_reservation(&mut self, now: Time) {
        if self.limit.is_some() {
            self.reservations.push_back(now + MEMORY_DURATION);
        }
    }

    pub fn release_reservation(&mut self) {
        self.reservations.pop_front();
    }

    #[inline]
    pub fn add_entry(&mut self, caller: u64) {
        self.pending_count += 1;
        *self.pending_by_caller.entry(caller).or_default() += 1;
    }

    #[inline]
    pub fn remove_entry(&mut self, caller: u64) {
        self.pending_count -= 1;
        let count = self.pending_by_caller.entry(caller);
        count.and_replace_entry_with(|_, count| Some(count - 1).filter(|count| *count > 0));
    }

    /// Adapts to an entry whose request had `timeout`.
    #[inline]
    pub fn record_sample(&mut self, now: Time, sample: Sample, timeout: Duration) {
        self.forget_overload(now);
        let tolerance = match self.limit {
            Some(_) => TARGET_DELAY,
            None => (timeout / 8).clamp(TARGET_DELAY, MIN_LATE_DURATION),
        };
        match sample {
            Sample::Refusal => self.reduce(now, REFUSAL_SCORE, timeout.saturating_mul(2)),
            Sample::Overdue => self.reduce(now, OVERDUE_SCORE, Duration::MAX),
            Sample::Result {
                overhead,
                queue_time,
            } => match self.subtract_baseline(overhead) {
                excess if excess > tolerance => self.reduce(now, 1, Duration::MAX),
                excess if excess + queue_time > TARGET_DELAY / 2 => self.increase(now, SMALL_STEP),
                _ => self.increase(now, LARGE_STEP),
            },
        }
    }

    /// An overhead that the smallest window does not lower is no backlog of this router's making, so
    /// the baseline then follows it.
    #[inline]
    fn subtract_baseline(&mut self, overhead: Duration) -> Duration {
        let is_drained = self.limit == Some(MIN_LIMIT) && self.count_used() as f32 <= MIN_LIMIT;
        let baseline = self.baseline.get_or_insert(overhead);
        let excess = overhead.saturating_sub(*baseline);
        if is_drained && *baseline < MAX_RAISED_BASELINE {
            *baseline = overhead.min(MAX_RAISED_BASELINE);
        }
        *baseline = overhead.min(*baseline);
        excess
    }

    fn reduce(&mut self, now: Time, score: u32, affected_timeout: Duration) {
        if self.score == 0 {
            self.late_since = now;
        }
        self.score = MAX_SCORE.min(self.score + score);
        self.overloaded_at = now;
        self.affected_timeout = self.affected_timeout.max(affected_timeout);
        let is_persistent = self.score == MAX_SCORE && now >= self.late_since + MIN_LATE_DURATION;
        if is_persistent {
            (self.limit).get_or_insert(self.pending_count as f32 / 2.0);
        }
        self.adjust_limit(-LARGE_STEP);
    }

    /// A limit that has not just been reached is not raised.
    #[inline]
    fn increase(&mut self, now: Time, step: f32) {
        self.score = self.score.saturating_sub(1);
        if now <= self.overloaded_at + TARGET_DELAY {
            self.adjust_limit(step);
        }
    }

    fn adjust_limit(&mut self, step: f32) {
        let factor = 1.0 + step / (self.count_used() + 1) as f32;
        self.limit = self.limit.map(|limit| MIN_LIMIT.max(limit * factor));
    }

    #[inline]
    fn count_used(&self) -> usize {
        self.pending_count + self.reservations.len()
    }
}
