//! Limits the requests for one function that its compute nodes keep refusing, so that their inputs
//! are not carried in vain. See `journal/transit-time-window.md`.

use std::time::Duration;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use nearfield_wire::Time;

use super::adaptive_limit::{AdaptiveLimit, Flow};

/// The limit begins after refusals for this long, with no longer gap between them.
const MIN_OVERLOAD_DURATION: Duration = Duration::from_millis(250);
/// A result that has queued for longer shows that the workers have no capacity to spare.
const MAX_PROMPT_QUEUE_TIME: Duration = Duration::from_millis(50);
/// The step of a refusal, and of a prompt result.
const LARGE_STEP: f32 = 1.0 / 2.0;
/// The step of a result that has queued. The limit settles where one request in nine is refused.
const SMALL_STEP: f32 = 1.0 / 16.0;

#[derive(Debug, Default)]
pub struct Window {
    pub limit: AdaptiveLimit,
    first_refused_at: Time,
    last_refused_at: Time,
    /// Each flow's longest refused timeout. A compute node may still queue a much longer one.
    refused_flows: HashMap<Flow, Duration, FixedState>,
}

impl Window {
    /// Returns whether a request may start new work.
    #[inline]
    pub fn admit_request(&mut self, now: Time, flow: Flow, timeout: Duration) -> bool {
        !self.limit.is_active(now)
            || (self.refused_flows.get(&flow)).is_none_or(|max| timeout / 2 > *max)
            || self.limit.admit_request(now, flow)
    }

    /// Records that a compute node had no capacity for a request with `timeout`.
    pub fn record_refusal(&mut self, now: Time, flow: Flow, timeout: Duration, weight: u32) {
        if self.limit.is_active(now) {
            self.limit.adjust_value(now, -LARGE_STEP, weight);
        } else if now > self.last_refused_at + MIN_OVERLOAD_DURATION {
            self.first_refused_at = now;
            self.refused_flows.clear();
        } else if now >= self.first_refused_at + MIN_OVERLOAD_DURATION {
            self.limit.activate(now, 1.0);
        }
        self.last_refused_at = now;
        let max_timeout = self.refused_flows.entry(flow).or_default();
        *max_timeout = timeout.max(*max_timeout);
    }

    #[inline]
    pub fn record_result(&mut self, now: Time, wait: Duration, weight: u32) {
        if self.limit.is_active(now) {
            let step = match wait > MAX_PROMPT_QUEUE_TIME {
                true => SMALL_STEP,
                false => LARGE_STEP,
            };
            self.limit.adjust_value(now, step, weight);
        }
    }
}
