//! Orders the end of a submission against the further `submit`s that have joined it.

use std::collections::BTreeMap;

use nearfield_wire::Time;
use serde::{Deserialize, Serialize};

/// A version vector: by process, a number that increases with each `submit` that it adds to a submission.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Renewals(BTreeMap<u64, u64>);

impl Renewals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The number is at least `now`, since this process may have lost the copy with its last one.
    pub fn create_next(&self, now: Time, process_id: u64) -> Self {
        let number = (self.0.get(&process_id)).map_or(0, |number| number.saturating_add(1));
        Self([(process_id, number.max(now.as_nanos()))].into())
    }

    pub fn includes(&self, other: &Self) -> bool {
        (other.0.iter()).all(|(process_id, number)| self.0.get(process_id) >= Some(number))
    }

    /// Returns whether `other` had a further renewal.
    pub fn merge(&mut self, other: &Self) -> bool {
        let has_changed = !self.includes(other);
        for (process_id, number) in &other.0 {
            let entry = self.0.entry(*process_id).or_default();
            *entry = (*entry).max(*number);
        }
        has_changed
    }
}

/// Which copies of a submission have ended.
#[derive(Clone, Debug)]
pub(crate) enum Tombstone {
    /// All of them: it was cancelled, can never run, or was ended by a node of an earlier release.
    Unconditional,
    /// Those without further renewals. A later `submit` may have followed the outcome's removal.
    Finished(Renewals),
}

impl Tombstone {
    pub fn covers(&self, renewals: &Renewals) -> bool {
        match self {
            Self::Unconditional => true,
            Self::Finished(finished) => finished.includes(renewals),
        }
    }

    /// Returns whether `other` covers further copies.
    pub fn merge(&mut self, other: &Self) -> bool {
        match (&mut *self, other) {
            (Self::Unconditional, _) => false,
            (Self::Finished(renewals), Self::Finished(other)) => renewals.merge(other),
            (Self::Finished(_), Self::Unconditional) => {
                *self = Self::Unconditional;
                true
            }
        }
    }
}
