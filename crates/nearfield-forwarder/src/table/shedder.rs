//! Limits the rate of new work while routers, links or compute nodes are out of CPU or bandwidth.
//!
//! Slots and queues bound the work that a compute node has read, but not the backlog in the sockets
//! before it. An edge router sees that backlog in two ways: its own event loop never sleeps, or most
//! results take much longer than usual outside their queue and their function. See `journal/edge-shedding.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use nearfield_wire::{Priority, Time};

/// The limit changes once per period.
const PERIOD: Duration = Duration::from_millis(50);
/// A median overhead this far above the usual one shows a backlog.
const MAX_EXCESS_OVERHEAD: Duration = Duration::from_millis(100);
/// The usual overhead is the lowest median of one to two of these, so a slow disk or a long link
/// does not count as a backlog.
const BASELINE_PERIOD: Duration = Duration::from_secs(5);
const MAX_SAMPLE_COUNT: usize = 63;
/// A backlog is drained at a rate that would end it in this time.
const DRAIN_TIME: Duration = Duration::from_secs(1);
/// A shorter run of overloaded periods shows only a pause or a burst.
const MIN_OVERLOADED_PERIODS: u32 = 3;
/// Refusals start only with this many entries pending. A smaller backlog ends soon by itself.
const MIN_PENDING_COUNT: usize = 100;
/// A lower rate of new work cannot be the cause of an overload, so it is never refused.
const MIN_RATE: f64 = 50.0;
/// The same for the router's own event loop, which large transfers can saturate without any backlog
/// of requests.
const MIN_SATURATING_RATE: f64 = 500.0;
/// The shares of the capacity that are admitted while a backlog lasts.
const DRAIN_SHARES: RangeInclusive<f64> = 0.5..=0.95;
const INCREASE_FACTOR: f64 = 1.03;
/// The weight of the latest period in the average rate of results.
const SMOOTHING: f64 = 0.25;
/// Callers' requests are counted over one to two of these. A limit that refuses nothing for this
/// long ends.
const SHARE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Shedder {
    period_start: Time,
    /// The requests for new work, their results, and some of those results' overheads, in this period.
    request_count: u32,
    result_count: u32,
    overheads: Vec<Duration>,
    /// The lowest median overheads of the previous and the current baseline period.
    baselines: [Option<Duration>; 2],
    baseline_period_start: Time,
    /// Results of new work per second.
    result_rate: f64,
    overloaded_period_count: u32,
    /// The router's event loop has a standing backlog.
    pub is_saturated: bool,
    limit: Option<Limit>,
}

/// A token bucket that holds one [`PERIOD`] of tokens, and may owe one [`SHARE_PERIOD`] of them.
#[derive(Debug)]
struct Limit {
    rate: f64,
    tokens: f64,
    refilled_at: Time,
    refused_at: Time,
    /// Each caller's requests in the previous and the current share period.
    request_counts: HashMap<u64, [u32; 2], FixedState>,
    share_period_start: Time,
}

impl Shedder {
    /// Records a result of new work, and its `overhead` if that is known: the time on links, in the
    /// claim and in the store.
    #[inline]
    pub fn record_result(&mut self, overhead: Option<Duration>) {
        self.result_count += 1;
        if self.overheads.len() < MAX_SAMPLE_COUNT {
            self.overheads.extend(overhead);
        }
    }

    /// Returns whether a request of `caller` may start new work.
    #[inline]
    pub fn admit_request(
        &mut self,
        now: Time,
        caller: u64,
        priority: Priority,
        pending_count: usize,
    ) -> bool {
        if now >= self.period_start + PERIOD {
            self.end_period(now, pending_count);
        }
        self.request_count += 1;
        (self.limit.as_mut()).is_none_or(|limit| limit.take_token(now, caller, priority))
    }

    /// Returns by how much the period's median overhead exceeds the usual one, if it had a sample.
    fn take_excess_overhead(&mut self, now: Time) -> Option<Duration> {
        self.overheads.sort_unstable();
        let median = *self.overheads.get(self.overheads.len() / 2)?;
        self.overheads.clear();
        if now >= self.baseline_period_start + BASELINE_PERIOD {
            self.baseline_period_start = now;
            self.baselines = [self.baselines[1], None];
        }
        self.baselines[1] = Some(self.baselines[1].unwrap_or(median).min(median));
        Some(median - self.baselines.into_iter().flatten().min()?)
    }

    fn end_period(&mut self, now: Time, pending_count: usize) {
        let elapsed = now - std::mem::replace(&mut self.period_start, now);
        let take_rate = |count| f64::from(std::mem::take(count)) / elapsed.as_secs_f64();
        let request_rate = take_rate(&mut self.request_count);
        self.result_rate += SMOOTHING * (take_rate(&mut self.result_count) - self.result_rate);
        let excess = self.take_excess_overhead(now);
        let admitted_rate = self
            .limit
            .as_ref()
            .map_or(request_rate, |limit| limit.rate.min(request_rate));
        let is_overloaded = admitted_rate > MIN_RATE
            && (excess > Some(MAX_EXCESS_OVERHEAD)
                || (self.is_saturated && admitted_rate > MIN_SATURATING_RATE));
        self.limit
            .take_if(|limit| !is_overloaded && limit.refused_at + SHARE_PERIOD < now);
        // A backlog can hold every result back for a whole period, which is no sign of its end.
        if !is_overloaded
            && excess.is_none()
            && admitted_rate > MIN_RATE
            && self.overloaded_period_count > 0
        {
            return;
        }
        self.overloaded_period_count = if is_overloaded {
            self.overloaded_period_count + 1
        } else {
            0
        };
        // The rate of results is the capacity, since a backlog keeps the bottleneck busy.
        let share = 1.0 - excess.unwrap_or_default().div_duration_f64(DRAIN_TIME);
        let reduced_rate = (self.result_rate
            * share.clamp(*DRAIN_SHARES.start(), *DRAIN_SHARES.end()))
        .max(MIN_RATE);
        match &mut self.limit {
            Some(limit) if is_overloaded => limit.rate = reduced_rate,
            Some(limit) => limit.rate *= INCREASE_FACTOR,
            None if self.overloaded_period_count >= MIN_OVERLOADED_PERIODS
                && pending_count >= MIN_PENDING_COUNT =>
            {
                self.limit = Some(Limit {
                    rate: reduced_rate,
                    tokens: reduced_rate * PERIOD.as_secs_f64(),
                    refilled_at: now,
                    refused_at: now,
                    request_counts: HashMap::default(),
                    share_period_start: now,
                });
            }
            None => {}
        }
    }
}

impl Limit {
    /// High priority and callers within an equal share may borrow tokens, which the others repay.
    fn take_token(&mut self, now: Time, caller: u64, priority: Priority) -> bool {
        let capacity = self.rate * PERIOD.as_secs_f64();
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.tokens = capacity.min(self.tokens + self.rate * elapsed.as_secs_f64());
        let max_debt = self.rate * SHARE_PERIOD.as_secs_f64();
        let is_within_share = self.count_request(now, caller);
        let reserve = match priority {
            Priority::High => -2.0 * max_debt,
            Priority::Normal if is_within_share => -max_debt,
            Priority::Normal => 0.0,
            Priority::Low => capacity / 2.0,
        };
        let is_admitted = self.tokens >= reserve + 1.0;
        match is_admitted {
            true => self.tokens -= 1.0,
            false => self.refused_at = now,
        }
        is_admitted
    }

    /// Returns whether the caller asks for no more than an equal share of the rate.
    fn count_request(&mut self, now: Time, caller: u64) -> bool {
        if now >= self.share_period_start + SHARE_PERIOD {
            self.share_period_start = now;
            self.request_counts.retain(|_, counts| {
                *counts = [counts[1], 0];
                counts[0] > 0
            });
        }
        let counts = self.request_counts.entry(caller).or_default();
        counts[1] += 1;
        let request_count = f64::from(counts[0] + counts[1]);
        let current_time = (now - self.share_period_start).max(PERIOD);
        let counted_time = current_time + SHARE_PERIOD * u32::from(counts[0] > 0);
        let share = self.rate * counted_time.as_secs_f64() / self.request_counts.len() as f64;
        request_count <= share.max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Offers `rates` per second from one caller each to a queue that serves 2,000 a second. Returns
    /// each caller's results, and the longest wait, in the last 8 of 10 s.
    fn simulate_load(rates: &[u64]) -> (Vec<u64>, Duration) {
        let (mut shedder, mut queue) = (Shedder::default(), VecDeque::new());
        let (mut result_counts, mut max_wait) = (vec![0; rates.len()], Duration::ZERO);
        for step in 0..20_000 {
            let now = Time::from_nanos(step * 500_000);
            for (caller, rate) in rates.iter().enumerate() {
                let phase = step + 37 * caller as u64;
                for _ in phase * rate / 2000..(phase + 1) * rate / 2000 {
                    if shedder.admit_request(now, caller as u64, Priority::Normal, queue.len()) {
                        queue.push_back((caller, now));
                    }
                }
            }
            if let Some((caller, admitted_at)) = queue.pop_front() {
                shedder.record_result(Some(now - admitted_at));
                if step >= 4000 {
                    result_counts[caller] += 1;
                    max_wait = max_wait.max(now - admitted_at);
                }
            }
        }
        (result_counts, max_wait)
    }

    #[test]
    fn overload_keeps_the_capacity_in_use_and_the_backlog_short() {
        for rates in [vec![2600], vec![6000], vec![6; 1000]] {
            let (result_counts, max_wait) = simulate_load(&rates);
            assert!(
                result_counts.iter().sum::<u64>() >= 15_000,
                "{result_counts:?}"
            );
            assert!(max_wait < Duration::from_millis(250), "{max_wait:?}");
        }
    }

    #[test]
    fn flooding_caller_is_the_only_one_refused() {
        let (result_counts, _) = simulate_load(&[20_000, 20, 200]);
        assert!(
            result_counts[1] >= 158 && result_counts[2] >= 1584,
            "{result_counts:?}"
        );
    }

    #[test]
    fn load_within_the_capacity_is_never_refused() {
        assert_eq!(simulate_load(&[1990]).0, [8 * 1990]);
    }
}
