//! How long outcomes live: the age counter, and the retentions and deletions in the map.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_membership::{AgeOrigin, ClusterMap, Deletion, FormerRetention};
use nearfield_wire::binding::strip_binding;
use nearfield_wire::{FunctionName, IdentityRef, Time};
use serde::{Deserialize, Serialize};

use crate::OutcomeKind;
use crate::age::Age;
use crate::limits::EXPIRY_MARGIN;
use crate::outcome::{OutcomeRecord, OutcomeTimes};
use crate::rule::Rule;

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
    pub age: Age,
    age_origin: Option<AgeOrigin>,
    pub now: Time,
    pub map_version: u64,
    pub retentions: Retentions,
    /// With their encoded function names.
    former_retentions: Vec<(FunctionName, FormerRetention)>,
    pub deletions: Vec<Deletion>,
}

impl Lifetimes {
    pub fn set_map(&mut self, map: &ClusterMap) {
        self.map_version = map.get_version();
        self.age.set_map(map);
        self.age_origin = map.get_age_origin();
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

    pub fn create_times(&self, retention: Option<Duration>) -> OutcomeTimes {
        let saved_at = self.age.compute_max_seconds(self.now);
        OutcomeTimes {
            saved_at,
            expires_at: saved_at
                .zip(retention)
                .map(|(saved_at, retention)| compute_expiry(saved_at, retention)),
            map_version: self.map_version,
            provisional_date: None,
        }
    }

    pub fn get_times(&self, record: &OutcomeRecord) -> OutcomeTimes {
        (record.header.times).finalize_date(&self.deletions, self.age_origin)
    }

    /// Returns the value of the counter at which `record` expires under its version's current retention.
    pub fn get_expiry(&self, record: &OutcomeRecord) -> Option<u64> {
        if record.is_permanent() {
            return None;
        }
        let times = self.get_times(record);
        let expiry =
            self.compute_effective_expiry(record.identity.as_ref(), record.header.kind, times)?;
        Some(match record.get_crash_details().zip(times.saved_at) {
            Some((details, saved_at)) if Rule::WaitingCallKeepsAttempts.is_enforced() => {
                let wait_duration = Duration::from_secs(details.wait_seconds.into());
                expiry.max(compute_expiry(saved_at, wait_duration))
            }
            _ => expiry,
        })
    }

    pub fn get_retention_seconds(&self, record: &OutcomeRecord) -> Option<u64> {
        let min_expiry = compute_expiry(self.get_times(record).saved_at?, Duration::ZERO);
        self.get_expiry(record)?.checked_sub(min_expiry)
    }

    pub fn compute_effective_expiry(
        &self,
        identity: IdentityRef,
        kind: OutcomeKind,
        times: OutcomeTimes,
    ) -> Option<u64> {
        let versions = self.retentions.get(identity.function);
        let Some((saved_at, retention)) = times
            .saved_at
            .zip(versions.and_then(|versions| versions.get(strip_binding(identity.version))))
        else {
            return times.expires_at;
        };
        let retention = match kind {
            OutcomeKind::Result => retention.results,
            OutcomeKind::Error => retention.errors,
            _ => retention.attempts,
        };
        Some(compute_expiry(saved_at, retention?))
    }

    pub fn has_ended(&self, record: &OutcomeRecord) -> bool {
        self.has_ended_by(&self.age, record)
    }

    pub fn has_ended_by(&self, age: &Age, record: &OutcomeRecord) -> bool {
        let is_due = |expires_at| age.is_due(expires_at, record.header.times.map_version);
        self.is_deleted(record) || self.get_expiry(record).is_some_and(is_due)
    }

    /// Returns whether peers may have expired `record` in an epoch that this node has missed, or by a
    /// value that the controllers have lost.
    pub fn is_expiry_undecidable(&self, record: &OutcomeRecord) -> bool {
        self.is_expiry_doubtful(record)
            || self.age.has_missed_epoch()
                && self.may_be_due(self.get_expiry(record), Duration::ZERO)
    }

    pub fn is_expiry_doubtful(&self, record: &OutcomeRecord) -> bool {
        (self.get_expiry(record)).is_some_and(|expires_at| self.age.is_doubtful(expires_at))
    }

    /// Returns whether one replica may answer with `record`. Near its expiry, the replicas that have a
    /// later value of the counter may already have let the request run again.
    pub fn is_final(&self, record: &OutcomeRecord) -> bool {
        let is_committed = record.header.is_committed || !Rule::ReadOnlyCommitted.is_enforced();
        record.header.kind == OutcomeKind::Result
            && is_committed
            && !self.is_deleted(record)
            && !self.may_be_due(self.find_earliest_expiry(record), EXPIRY_MARGIN)
    }

    /// Returns the expiry of a result under the shortest retention that it has ever had.
    fn find_earliest_expiry(&self, record: &OutcomeRecord) -> Option<u64> {
        let (identity, times) = (record.identity.as_ref(), self.get_times(record));
        let former_expiries = (self.former_retentions.iter().rev())
            .take_while(|(_, former)| former.number > times.map_version)
            .filter(|(function, former)| {
                function.as_bytes() == identity.function
                    && former.version.as_bytes() == strip_binding(identity.version)
            })
            .filter_map(|(_, former)| Some(compute_expiry(times.saved_at?, former.retention)));
        (former_expiries
            .chain(times.expires_at)
            .chain(self.compute_effective_expiry(identity, OutcomeKind::Result, times)))
        .min()
    }

    /// Returns an upper bound on the age of `record` in seconds.
    pub fn compute_age(&self, record: &OutcomeRecord) -> Option<u32> {
        let times = self.get_times(record);
        let Some((saved_at, now)) = times.saved_at.zip(self.age.compute_max_seconds(self.now))
        else {
            // An outcome of release 0.3.0 expires regardless of the current retention.
            return times.expires_at.map(|_| u32::MAX);
        };
        let age = now
            .saturating_add(EXPIRY_MARGIN.as_secs())
            .saturating_sub(saved_at);
        Some(age.try_into().unwrap_or(u32::MAX))
    }

    pub fn is_deleted(&self, record: &OutcomeRecord) -> bool {
        record.is_deleted_by(&self.deletions, self.age_origin)
    }

    /// Returns whether the counter may be within `margin` of `expires_at`, or past it.
    fn may_be_due(&self, expires_at: Option<u64>, margin: Duration) -> bool {
        expires_at.is_some_and(|expires_at| {
            (self.age.compute_max_seconds(self.now))
                .is_none_or(|seconds| expires_at.saturating_sub(margin.as_secs()) <= seconds)
        })
    }
}

/// Returns the first second that is at least `retention` after every instant of `saved_at`.
fn compute_expiry(saved_at: u64, retention: Duration) -> u64 {
    let seconds = retention
        .as_secs()
        .saturating_add(u64::from(retention.subsec_nanos() > 0));
    saved_at.saturating_add(seconds).saturating_add(1)
}
