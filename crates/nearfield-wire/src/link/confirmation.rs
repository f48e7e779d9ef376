//! Orders a call and a cancellation on hosts that share no clock.
//!
//! Delays and drift can only make a call seem later and a cancellation earlier, so a call that
//! follows a cancellation is never taken for one that precedes it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;

/// Two hosts' measurements of a duration differ by less than the duration divided by this.
pub(super) const DRIFT_DIVISOR: u32 = 500;

/// A pending call, on the clock of the edge router or device that has confirmed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingCall<'a> {
    pub started_at_ns: u64,
    pub confirmed_at_ns: u64,
    /// The edge router's name. This and `caller` are ignored in a device's message.
    pub edge: &'a str,
    pub caller: u64,
    /// That of the check which this answers, or zero. An answer to an earlier check has an unknown delay.
    #[serde(skip)]
    pub check_id: u64,
}

impl PendingCall<'_> {
    /// Returns an upper bound of the call's start, on the clock of a receiver.
    pub fn compute_latest_start(&self, now: Time) -> Time {
        let age = Time::from_nanos(self.confirmed_at_ns) - Time::from_nanos(self.started_at_ns);
        now - subtract_drift(age)
    }
}

/// Selects, among the calls behind one Interest, those that precede a cancellation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallCutoff {
    /// Those of one edge router that started before `time_ns` on its clock.
    EdgeTime { edge: String, time_ns: u64 },
    /// Those that had joined the Interest when it was this old.
    InterestAge { age_ns: u64 },
}

impl CallCutoff {
    /// Returns `None` if the Interest was received after `cutoff`.
    pub fn from_interest_age(received_at: Time, cutoff: Time) -> Option<Self> {
        let age_ns = subtract_drift(cutoff - received_at).as_nanos() as u64;
        (received_at <= cutoff).then_some(Self::InterestAge { age_ns })
    }
}

/// Returns the least that another host can have measured for `duration`.
pub fn subtract_drift(duration: Duration) -> Duration {
    duration - duration / DRIFT_DIVISOR
}

/// Returns a lower bound of the local time `cutoff`, in nanoseconds, on a remote clock that showed
/// `remote_time_ns` at or before `now`.
pub fn convert_cutoff(now: Time, cutoff: Time, remote_time_ns: u64) -> u64 {
    let age = now - cutoff;
    (Time::from_nanos(remote_time_ns) - (age + age / DRIFT_DIVISOR)).as_nanos()
}

#[test]
fn drift_makes_no_later_call_seem_earlier() {
    // The remote clock equals the local one at 1 s, and then gains 1,000 ppm for ten minutes.
    let (start, now) = (Time::from_millis(1000), Time::from_millis(601_000));
    let call = PendingCall {
        started_at_ns: start.as_nanos(),
        confirmed_at_ns: Time::from_millis(601_600).as_nanos(),
        ..PendingCall::default()
    };
    assert!(convert_cutoff(now, start, call.confirmed_at_ns) <= call.started_at_ns);
    assert!(call.compute_latest_start(now) >= start);
}
