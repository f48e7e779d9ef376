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

use super::adaptive_limit::AdaptiveLimit;
use super::request_counts::RequestCounts;

/// The backlog that a limited window maintains.
pub const TARGET_DELAY: Duration = Duration::from_millis(100);
/// A window without a limit tolerates an eighth of a request's timeout, up to this.
const MAX_TOLERATED_DELAY: Duration = Duration::from_secs(1);
/// An entry without a reply or progress after this long is overdue. A compute node reports on every
/// request that it has held for two progress intervals.
pub const OVERDUE_AGE: Duration = Duration::from_millis(600);
const _: () = assert!(2 * PROGRESS_INTERVAL.as_millis() < OVERDUE_AGE.as_millis());
/// The weights of a late result, an overdue entry and a refusal.
const LATE_WEIGHT: u32 = 1;
const OVERDUE_WEIGHT: u32 = 2;
const REFUSAL_WEIGHT: u32 = 4;
/// A caller's own entries count this many more times against it. The callers with the most entries
/// are therefore refused first, and leave room for the others.
const OWN_ENTRY_WEIGHT: usize = 2;
/// A light caller gets this many times the limit. A flood's refused requests can by themselves keep
/// results late and the limit at its minimum.
const LIGHT_CALLER_MULTIPLIER: f32 = 32.0;
/// The baseline is not raised above this, since other routers' backlogs could raise it for ever.
const MAX_RAISED_BASELINE: Duration = Duration::from_millis(500);
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);

/// A caller and a priority, which a compute node's scheduler treats alike.
pub type Flow = (u64, Priority);

#[derive(Debug, Default)]
pub struct Window {
    pending_count: usize,
    pending_by_caller: HashMap<u64, usize, FixedState>,
    /// The requests since the samples began to show an overload.
    request_counts: RequestCounts,
    /// The expiries of admitted requests whose devices have yet to send the offered inputs.
    reservations: VecDeque<Time>,
    /// The lowest overhead, which is the cost of the disks and links without a backlog.
    baseline: Option<Duration>,
    /// Follows late results and overdue entries, and applies to all requests.
    backlog_limit: AdaptiveLimit,
    /// Follows the compute nodes' refusals, and applies only to `refused_flows`.
    refusal_limit: AdaptiveLimit,
    /// Each flow's longest refused timeout. A compute node may still queue a much longer one.
    refused_flows: HashMap<Flow, Duration, FixedState>,
}

impl Window {
    /// Returns whether a request may start new work.
    #[inline]
    pub fn admit_request(&mut self, now: Time, flow: Flow, timeout: Duration) -> bool {
        if self.backlog_limit.is_expired(now) && self.refusal_limit.is_expired(now) {
            self.reservations.clear();
            self.request_counts.clear();
            return true;
        }
        while (self.reservations.pop_front_if(|expiry| *expiry <= now)).is_some() {}
        let (caller, priority) = flow;
        let own_count = self.pending_by_caller.get(&caller).unwrap_or(&0);
        let is_light = self.request_counts.record_request(caller);
        let count = (self.count_used() + OWN_ENTRY_WEIGHT * own_count) as f32
            * match priority {
                Priority::Normal | Priority::High if is_light => 1.0 / LIGHT_CALLER_MULTIPLIER,
                Priority::High => 0.5,
                Priority::Normal => 1.0,
                Priority::Low => 4.0,
            };
        let was_refused = (self.refused_flows.get(&flow)).is_some_and(|max| timeout / 2 <= *max);
        (!was_refused || self.refusal_limit.check_count(now, count))
            && self.backlog_limit.check_count(now, count)
    }

    /// Counts an admitted request until [`release_reservation`](Self::release_reservation).
    pub fn add_reservation(&mut self, now: Time) {
        self.reservations.push_back(now + RESERVATION_TIMEOUT);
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

    /// Records that a compute node had no capacity for a request with `timeout`.
    pub fn record_refusal(&mut self, now: Time, flow: Flow, timeout: Duration) {
        if self.refusal_limit.is_expired(now) {
            self.refused_flows.clear();
        }
        let max_timeout = self.refused_flows.entry(flow).or_default();
        *max_timeout = timeout.max(*max_timeout);
        (self.refusal_limit).record_overload(now, REFUSAL_WEIGHT, self.count_used());
    }

    /// A request that has waited too long in its socket will be late, and shows that this router is
    /// saturated long before its result does.
    #[inline]
    pub fn record_read_delay(&mut self, now: Time, delay: Duration, timeout: Duration) {
        if delay > TARGET_DELAY && delay > self.get_tolerance(now, timeout) {
            (self.backlog_limit).record_overload(now, LATE_WEIGHT, self.count_used());
        }
    }

    /// An overdue entry is a sample even if no result ever arrives.
    pub fn record_overdue_entry(&mut self, now: Time) {
        (self.backlog_limit).record_overload(now, OVERDUE_WEIGHT, self.count_used());
    }

    /// Records the run of a request with `timeout`. Its `overhead` is the time outside its upload,
    /// queue and run.
    #[inline]
    pub fn record_result(
        &mut self,
        now: Time,
        overhead: Duration,
        queue_time: Duration,
        timeout: Duration,
    ) {
        let (excess, used_count) = (self.subtract_baseline(now, overhead), self.count_used());
        let has_waited = |delay| delay > TARGET_DELAY / 2;
        match excess > self.get_tolerance(now, timeout) {
            true => (self.backlog_limit).record_overload(now, LATE_WEIGHT, used_count),
            false => (self.backlog_limit).record_success(now, has_waited(excess), used_count),
        }
        (self.refusal_limit).record_success(now, has_waited(excess + queue_time), used_count);
    }

    /// Returns the delay above which a request with `timeout` is late.
    #[inline]
    fn get_tolerance(&self, now: Time, timeout: Duration) -> Duration {
        match self.backlog_limit.get_value(now) {
            Some(_) => TARGET_DELAY,
            None => (timeout / 8).clamp(TARGET_DELAY, MAX_TOLERATED_DELAY),
        }
    }

    /// An overhead that the smallest window does not lower is no backlog of this router's making, so
    /// the baseline then follows it.
    #[inline]
    fn subtract_baseline(&mut self, now: Time, overhead: Duration) -> Duration {
        let baseline = self.baseline.unwrap_or(overhead);
        let max_baseline = match self.backlog_limit.is_exhausted(now) {
            true => baseline.max(MAX_RAISED_BASELINE),
            false => baseline,
        };
        self.baseline = Some(overhead.min(max_baseline));
        overhead.saturating_sub(baseline)
    }

    #[inline]
    fn count_used(&self) -> usize {
        self.pending_count + self.reservations.len()
    }
}
