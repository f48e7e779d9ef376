//! Reads the provisional dates that release 0.6.0 gave outcomes while its hosts' clocks disagreed.
//!
//! A later *time mark* in the map corrected them. They are converted whenever they are read, and exactly
//! as that release did, so that what it expired or deleted stays so on a disk that returns.

use nearfield_membership::migration::{ClockLag, TimeMark};
use nearfield_membership::{AgeOrigin, Deletion, Incarnation};
use serde::{Deserialize, Serialize};

use crate::outcome::OutcomeTimes;

/// Correct clocks could differ by this much.
const MAX_OFFSET_SECONDS: u64 = 10;

/// Why an executor did not know the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum ProvisionalDate {
    /// The clocks disagreed. The date is the later one's, so it can only be too late.
    UpperBound,
    /// This executor knew no second clock, so the date can also be too early.
    Unconfirmed(Incarnation),
    /// Like `UpperBound`. The other clock was earlier by `difference_seconds`.
    Disputed { difference_seconds: u32 },
}

impl ProvisionalDate {
    /// Returns the latest Unix second at which an outcome with the date `saved_at` can have been saved.
    fn correct_date(self, saved_at: u64, mark: TimeMark) -> u64 {
        let is_in_future = saved_at.saturating_sub(mark.unix_seconds) > MAX_OFFSET_SECONDS;
        let date = match self {
            Self::Unconfirmed(executor) => match mark.find_lag(executor) {
                Some(lag) if lag.is_measured => saved_at.saturating_add(lag.seconds),
                _ => mark.unix_seconds,
            },
            // The later clock was wrong, so the earlier one was right, unless a node has found its own slow.
            Self::Disputed { difference_seconds } if is_in_future => (saved_at
                .saturating_sub(difference_seconds.into()))
            .saturating_add(mark.max_lag_seconds),
            Self::Disputed { .. } | Self::UpperBound => saved_at,
        };
        date.min(mark.unix_seconds)
    }
}

impl OutcomeTimes {
    /// Returns the times with a final date. Without a time mark in `deletions`, an outcome counts as
    /// saved at `origin`, unless its date is an earlier upper bound.
    #[inline]
    pub fn finalize_date(self, deletions: &[Deletion], origin: Option<AgeOrigin>) -> Self {
        let Some((provisional_date, saved_at)) = self.provisional_date.zip(self.saved_at) else {
            return self;
        };
        let origin_seconds = origin.map_or(u64::MAX - 1, |origin| origin.seconds);
        let date = match (
            provisional_date,
            TimeMark::find(deletions, self.map_version),
        ) {
            (_, Some(mark)) => provisional_date.correct_date(saved_at, mark),
            (ProvisionalDate::Unconfirmed(_), None) => origin_seconds,
            (_, None) => saved_at.min(origin_seconds),
        };
        Self {
            saved_at: Some(date),
            expires_at: (self.expires_at)
                .map(|expires_at| date.saturating_add(expires_at.saturating_sub(saved_at))),
            map_version: self.map_version,
            provisional_date: None,
        }
    }

    /// Returns the date by which each of `deletions` selects the outcome.
    #[inline]
    pub fn get_selection_dates(
        self,
        deletions: &[Deletion],
        origin: Option<AgeOrigin>,
    ) -> impl Fn(&Deletion) -> Option<u64> {
        let date = self.finalize_date(deletions, origin).saved_at;
        let former_date = self.get_former_selection_date(deletions);
        move |deletion| match origin {
            Some(origin) if deletion.get_end_version() >= origin.map_version => date,
            _ => former_date,
        }
    }

    /// Returns the date by which the deletions of release 0.6.0 select the outcome. An unconfirmed date
    /// stands unless a process has found that clock slow.
    #[inline]
    fn get_former_selection_date(self, deletions: &[Deletion]) -> Option<u64> {
        let corrected = self.finalize_date(deletions, None).saved_at;
        let Some(ProvisionalDate::Unconfirmed(executor)) = self.provisional_date else {
            return corrected;
        };
        let lag = TimeMark::find(deletions, self.map_version).and_then(|mark| {
            mark.find_lag(executor)
                .filter(|lag| !self.predates_lag(*lag, mark))
        });
        let lag_seconds = match lag {
            Some(lag) if lag.is_measured => return corrected,
            Some(lag) if lag.seconds > MAX_OFFSET_SECONDS => lag.seconds,
            _ => 0,
        };
        corrected.min(self.saved_at.map(|date| date.saturating_add(lag_seconds)))
    }

    /// Returns whether the clock acquired the estimated `lag` only after the save: the processes that
    /// measured it started later, and it would move the date past `mark`.
    fn predates_lag(self, lag: ClockLag, mark: TimeMark) -> bool {
        let max_date = mark.unix_seconds.saturating_add(MAX_OFFSET_SECONDS);
        !lag.is_measured
            && self.map_version < lag.start_version
            && (self.saved_at).is_some_and(|date| date.saturating_add(lag.seconds) > max_date)
    }
}
