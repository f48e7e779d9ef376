//! How long outcomes live: the cluster time, and the retentions and deletions in the map.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_membership::{ClusterMap, Deletion, FormerRetention, TimeMark};
use nearfield_wire::binding::strip_binding;
use nearfield_wire::{FunctionName, IdentityRef, Time};
use serde::{Deserialize, Serialize};

use crate::limits::EXPIRY_MARGIN;
use crate::outcome::{OutcomeRecord, ProvisionalDate, Stamp};
use crate::rule::Rule;
use crate::{OutcomeKind, TimeBounds};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retention {
    pub results: Option<Duration>,
    pub errors: Option<Duration>,
    pub attempts: Option<Duration>,
}

/// By encoded function name, and then by version.
pub(crate) type Retentions<R = Retention> = BTreeMap<Vec<u8>, BTreeMap<Vec<u8>, R>>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Lifetimes {
    /// One instant on the monotonic clock and in cluster time.
    reference: Option<(Time, TimeBounds)>,
    /// Set if `reference` leaves the time open.
    provisional_date: Option<ProvisionalDate>,
    pub now: Time,
    map_version: u64,
    pub retentions: Retentions,
    /// With their encoded function names.
    former_retentions: Vec<(FunctionName, FormerRetention)>,
    pub deletions: Vec<Deletion>,
}

impl Lifetimes {
    pub fn set_cluster_time(
        &mut self,
        now: Time,
        bounds: TimeBounds,
        provisional_date: Option<ProvisionalDate>,
    ) {
        (self.now, self.reference) = (now, Some((now, bounds)));
        self.provisional_date = provisional_date;
    }

    pub fn set_map(&mut self, map: &ClusterMap) {
        self.map_version = map.get_version();
        self.deletions = map.get_deletions().to_vec();
        self.former_retentions = (map.get_former_retentions().iter())
            .filter_map(|former| Some((former.function.parse().ok()?, former.clone())))
            .collect();
        let functions = map.get_functions().iter().filter_map(|(name, function)| {
            let versions = function.versions.iter().map(|version| {
                (
                    version.version.clone().into_bytes(),
                    Retention {
                        results: version.retention,
                        errors: version.error_retention,
                        attempts: version.attempt_retention,
                    },
                )
            });
            Some((
                name.parse::<FunctionName>().ok()?.as_bytes().to_vec(),
                versions.collect(),
            ))
        });
        self.retentions = functions.collect();
    }

    /// Returns a Unix second that has certainly begun. Outcomes expire by it.
    pub fn get_unix_seconds(&self) -> Option<u64> {
        let is_confirmed = !matches!(self.provisional_date, Some(ProvisionalDate::Unconfirmed(_)));
        let bounds = self.get_time_bounds().filter(|_| is_confirmed)?;
        Some(bounds.earliest.as_secs())
    }

    /// Returns the last Unix second that may have begun. Outcomes are dated by it.
    fn get_latest_seconds(&self) -> Option<u64> {
        Some(self.get_time_bounds()?.latest.as_secs())
    }

    pub fn get_time_bounds(&self) -> Option<TimeBounds> {
        let (reference, bounds) = self.reference?;
        Some(bounds.advance_by(self.now - reference))
    }

    pub fn create_stamp(&self, retention: Option<Duration>) -> Stamp {
        let saved_at = self.get_latest_seconds();
        Stamp {
            saved_at,
            expires_at: saved_at
                .zip(retention)
                .map(|(saved_at, retention)| compute_expiry(saved_at, retention)),
            map_version: self.map_version,
            provisional_date: self.provisional_date,
        }
    }

    /// Returns the stamp of `record` with its date corrected.
    pub fn get_stamp(&self, record: &OutcomeRecord) -> Stamp {
        record.header.stamp.apply_time_mark(&self.deletions)
    }

    /// Returns whether `stamp` has a provisional date that no time mark has corrected.
    pub fn awaits_time_mark(&self, stamp: Stamp) -> bool {
        stamp.provisional_date.is_some()
            && TimeMark::find(&self.deletions, stamp.map_version).is_none()
    }

    /// Returns the Unix second at which `record` expires under its version's current retention.
    pub fn get_expiry(&self, record: &OutcomeRecord) -> Option<u64> {
        if record.is_permanent() {
            return None;
        }
        let stamp = self.get_stamp(record);
        // An outcome with an unconfirmed date needs no entry in the expiry index yet.
        self.get_stamp_expiry(record.identity.as_ref(), record.header.kind, stamp)
            .filter(|expires_at| *expires_at < u64::MAX)
    }

    pub fn get_stamp_expiry(
        &self,
        identity: IdentityRef,
        kind: OutcomeKind,
        stamp: Stamp,
    ) -> Option<u64> {
        let versions = self.retentions.get(identity.function);
        let Some((saved_at, retention)) = stamp
            .saved_at
            .zip(versions.and_then(|versions| versions.get(strip_binding(identity.version))))
        else {
            return stamp.expires_at;
        };
        let retention = match kind {
            OutcomeKind::Result => retention.results,
            OutcomeKind::Error => retention.errors,
            _ => retention.attempts,
        };
        Some(compute_expiry(saved_at, retention?))
    }

    pub fn has_ended(&self, record: &OutcomeRecord) -> bool {
        let stamp = self.get_stamp(record);
        // An executor with a newer map may know of a longer retention.
        let is_retention_known =
            stamp.map_version <= self.map_version || self.is_due(stamp.expires_at);
        self.is_deleted(record) || is_retention_known && self.is_due(self.get_expiry(record))
    }

    /// Returns whether one replica may answer with `record`. Near its expiry, replicas with faster
    /// clocks may already have let the request run again, and so may those with another map.
    pub fn is_final(&self, record: &OutcomeRecord) -> bool {
        let is_committed = record.header.is_committed || !Rule::ReadOnlyCommitted.is_enforced();
        record.header.kind == OutcomeKind::Result
            && is_committed
            && !self.is_deleted(record)
            && !self.may_have_expired_elsewhere(record)
    }

    fn may_have_expired_elsewhere(&self, record: &OutcomeRecord) -> bool {
        let (identity, stamp) = (record.identity.as_ref(), record.header.stamp);
        if !self.awaits_time_mark(stamp) {
            let expiry = self.find_earliest_expiry(identity, self.get_stamp(record));
            return self.may_be_due_elsewhere(expiry);
        }
        // Other replicas may have a mark.
        let expiry = self.find_earliest_expiry(identity, stamp);
        self.may_be_due_elsewhere(expiry) || expiry.is_some() && self.may_be_corrected(stamp)
    }

    /// A provisional date shows an outcome's age only until the clocks that gave it are corrected.
    fn may_be_corrected(&self, stamp: Stamp) -> bool {
        self.provisional_date.is_none() || stamp.saved_at > self.get_latest_seconds()
    }

    /// Returns the expiry of a result under the shortest retention that it has ever had.
    fn find_earliest_expiry(&self, identity: IdentityRef, stamp: Stamp) -> Option<u64> {
        let former_expiries = (self.former_retentions.iter().rev())
            .take_while(|(_, former)| former.number > stamp.map_version)
            .filter(|(function, former)| {
                function.as_bytes() == identity.function
                    && former.version.as_bytes() == strip_binding(identity.version)
            })
            .filter_map(|(_, former)| Some(compute_expiry(stamp.saved_at?, former.retention)));
        (former_expiries
            .chain(stamp.expires_at)
            .chain(self.get_stamp_expiry(identity, OutcomeKind::Result, stamp)))
        .min()
    }

    /// Returns the highest age in seconds that `record` can have by any replica's clock.
    pub fn compute_age(&self, record: &OutcomeRecord) -> Option<u32> {
        let stamp = match record.header.stamp {
            stamp if !self.awaits_time_mark(stamp) => self.get_stamp(record),
            stamp if self.may_be_corrected(stamp) => return Some(u32::MAX),
            stamp => stamp,
        };
        let Some((saved_at, now)) = stamp.saved_at.zip(self.get_latest_seconds()) else {
            // An outcome of release 0.3.0 expires regardless of the current retention.
            return stamp.expires_at.map(|_| u32::MAX);
        };
        let age = (now + EXPIRY_MARGIN.as_secs()).saturating_sub(saved_at);
        Some(age.try_into().unwrap_or(u32::MAX))
    }

    pub fn is_deleted(&self, record: &OutcomeRecord) -> bool {
        record.is_deleted_by(&self.deletions)
    }

    fn is_due(&self, expires_at: Option<u64>) -> bool {
        expires_at.is_some() && expires_at <= self.get_unix_seconds()
    }

    fn may_be_due_elsewhere(&self, expires_at: Option<u64>) -> bool {
        expires_at.is_some_and(|expires_at| {
            Some(expires_at.saturating_sub(EXPIRY_MARGIN.as_secs())) <= self.get_latest_seconds()
        })
    }
}

/// Returns the first Unix second that is at least `retention` after every instant of `saved_at`.
fn compute_expiry(saved_at: u64, retention: Duration) -> u64 {
    let seconds = retention
        .as_secs()
        .saturating_add(u64::from(retention.subsec_nanos() > 0));
    saved_at.saturating_add(seconds).saturating_add(1)
}
