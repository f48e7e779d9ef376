//! The dates of outcomes that were saved while the clocks left the cluster time open.
//!
//! A time mark is stored as a [`Deletion`] that selects nothing, so that controllers of releases up to
//! 0.5.0 keep it, and replicas sweep their outcomes as after any deletion.

use nearfield_wire::Selector;

use super::Deletion;

/// Followed by `max_lag_seconds`. No outcome has a version that begins with a comma.
const VERSION_PREFIX: &str = ",time-mark=";

/// Bounds the times of the outcomes with provisional dates whose executors had an earlier map version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeMark {
    /// None of them was saved after this Unix second.
    pub unix_seconds: u64,
    /// None of their dates is earlier than the true time by more than this.
    pub max_lag_seconds: u64,
}

impl TimeMark {
    /// Returns the first mark after `map_version` in `deletions`, which are ordered by number.
    pub fn find(deletions: &[Deletion], map_version: u64) -> Option<Self> {
        let start = deletions.partition_point(|deletion| deletion.number <= map_version);
        deletions[start..].iter().find_map(Self::from_deletion)
    }

    pub fn from_deletion(Deletion { selector, .. }: &Deletion) -> Option<Self> {
        let lag = selector.version.as_ref()?.strip_prefix(VERSION_PREFIX)?;
        Some(Self {
            unix_seconds: selector.saved_since?,
            max_lag_seconds: lag.parse().ok()?,
        })
    }

    pub(crate) fn to_selector(self) -> Selector {
        let function = "/nearfield".parse().expect("the name is valid");
        let version = format!("{VERSION_PREFIX}{}", self.max_lag_seconds);
        Selector {
            saved_since: Some(self.unix_seconds),
            ..Selector::for_version(function, &version, None)
        }
    }
}
