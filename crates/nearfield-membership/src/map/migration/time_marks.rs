//! Reads the time marks by which release 0.6.0 corrected provisional dates. Each is a [`Deletion`] that
//! selects nothing.

use crate::{Deletion, Incarnation, NodeId};

/// Followed by `max_lag_seconds`, a semicolon and the executors' lags. No outcome has a version that begins with a comma.
const VERSION_PREFIX: &str = ",time-mark=";

/// Bounds the times of the outcomes with provisional dates whose executors had an earlier map version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeMark<'a> {
    /// None of them was saved after this Unix second.
    pub unix_seconds: u64,
    /// The most by which any running node's own clock was behind.
    pub max_lag_seconds: u64,
    /// The first format has none.
    encoded_lags: Option<&'a str>,
}

/// The most by which an executor's own clock was behind while the cluster time was open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockLag {
    pub seconds: u64,
    /// False if the executor was dead, so that `seconds` is what its host's other processes measured.
    pub is_measured: bool,
    /// Outcomes with a lower map version were saved before the measurement began.
    pub start_version: u64,
}

impl<'a> TimeMark<'a> {
    /// Returns the first mark after `map_version` in `deletions`, which are ordered by number.
    pub fn find(deletions: &'a [Deletion], map_version: u64) -> Option<Self> {
        let start = deletions.partition_point(|deletion| deletion.number <= map_version);
        deletions[start..].iter().find_map(Self::from_deletion)
    }

    pub fn from_deletion(Deletion { selector, .. }: &'a Deletion) -> Option<Self> {
        let text = selector.version.as_ref()?.strip_prefix(VERSION_PREFIX)?;
        let mut parts = text.splitn(2, ';');
        Some(Self {
            unix_seconds: selector.saved_since?,
            max_lag_seconds: parts.next()?.parse().ok()?,
            encoded_lags: parts.next(),
        })
    }

    /// Returns `None` if the leader knew nothing about the clock of `executor`.
    pub fn find_lag(self, executor: Incarnation) -> Option<ClockLag> {
        let Some(encoded_lags) = self.encoded_lags else {
            // The first format had one lag for all executors, or `u64::MAX` for none.
            return (self.max_lag_seconds < u64::MAX).then_some(ClockLag {
                seconds: self.max_lag_seconds,
                is_measured: true,
                start_version: 0,
            });
        };
        encoded_lags.split(';').find_map(|entry| {
            let mut fields = entry.split(':');
            let node = NodeId(fields.next()?.parse().ok()?);
            if Incarnation::new(node, fields.next()?.parse().ok()?) != executor {
                return None;
            }
            Some(ClockLag {
                seconds: fields.next()?.parse().ok()?,
                is_measured: fields.next()?.parse().ok()?,
                // The second format has none.
                start_version: fields.next().unwrap_or("0").parse().ok()?,
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use nearfield_wire::Selector;

    use super::*;

    #[test]
    fn lag_of_the_second_format_applies_to_every_map_version() {
        let mark = TimeMark {
            unix_seconds: 100,
            max_lag_seconds: 20,
            encoded_lags: Some("7:1:20:false"),
        };
        let expected = ClockLag {
            seconds: 20,
            is_measured: false,
            start_version: 0,
        };
        assert_eq!(
            mark.find_lag(Incarnation::new(NodeId(7), 1)),
            Some(expected)
        );
    }

    #[test]
    fn lag_of_the_first_format_applies_to_every_executor() {
        for (lag_seconds, expected) in [(7, Some(7)), (u64::MAX, None)] {
            let selector = Selector {
                version: Some(format!(",time-mark={lag_seconds}")),
                saved_since: Some(100),
                ..Selector::new("/nearfield".parse().unwrap())
            };
            let deletion = Deletion::new(1, selector);
            let mark = TimeMark::from_deletion(&deletion).unwrap();
            let lag = mark.find_lag(Incarnation::new(NodeId(7), 1));
            assert_eq!(lag.map(|lag| lag.seconds), expected);
        }
    }
}
