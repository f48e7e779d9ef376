//! The age counter: the seconds for which the cluster has run, by which outcomes are dated and expire.
//!
//! It advances no faster than a monotonic clock, and no wall clock affects it.

use serde::{Deserialize, Serialize};

use super::{ClusterMap, MapPosition};

/// A committed value of the age counter, and a reading of the clock that it follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AgeCounter {
    /// The map version that began this run of values, during which no retention is lengthened and
    /// one leader advances the counter. `seconds` applies only together with a map of this epoch.
    pub epoch: MapPosition,
    /// The value by which outcomes expire: a reading that half of the members have synced.
    pub seconds: u64,
    /// The highest value that a lost log may have committed. Until `seconds` reaches it, the outcomes
    /// that expire in between are neither served nor expired.
    pub doubtful_seconds: u64,
    /// A value that the leader's clock has reached. It is at least `seconds`.
    pub reading_seconds: u64,
}

impl AgeCounter {
    /// Returns the higher of each value. `other` must be of the same epoch.
    pub fn merge_values(self, other: Self) -> Self {
        Self {
            epoch: self.epoch,
            seconds: self.seconds.max(other.seconds),
            doubtful_seconds: self.doubtful_seconds.max(other.doubtful_seconds),
            reading_seconds: self.reading_seconds.max(other.reading_seconds),
        }
    }

    /// Returns the highest value by which any replica may have expired outcomes.
    pub fn get_max_applied_seconds(self) -> u64 {
        self.seconds.max(self.doubtful_seconds)
    }
}

/// The counter's first value. Outcomes with a lower map version were dated by wall clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AgeOrigin {
    pub map_version: u64,
    pub seconds: u64,
}

impl ClusterMap {
    /// Returns `None` until a leader has started the counter. A compute node's map has the value of
    /// its last delta or snapshot, and its [`Agent`](crate::Agent) has the current one.
    pub fn get_age(&self) -> Option<AgeCounter> {
        self.age
    }

    pub fn get_age_origin(&self) -> Option<AgeOrigin> {
        self.age_origin
    }

    /// Returns whether `counter` would move this map's back, as a proposal that was overtaken does.
    pub(crate) fn is_past_age(&self, counter: AgeCounter) -> bool {
        (self.age).is_some_and(|age| counter.merge_values(age) != counter)
    }

    pub(crate) fn set_age(&mut self, counter: AgeCounter) {
        self.age = Some(counter);
        self.age_origin.get_or_insert(AgeOrigin {
            map_version: self.version,
            seconds: counter.seconds,
        });
    }
}
