//! The lifetime of crashed attempts: those of workers, in a tombstone, and those of nodes, in grants.
//!
//! Both end with a deletion, and expire unless a job of the request is pending or a caller may still wait.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nearfield_membership::ClusterMap;
use nearfield_wire::{Identity, Key, Shard};
use serde::{Deserialize, Serialize};

use super::{Entry, Replica};
use crate::database::StorageResult;
use crate::job::convert_job_key;
use crate::message::ClaimOrigin;
use crate::outcome::{OutcomeHeader, OutcomeRecord, OutcomeTimes};
use crate::rule::Rule;
use crate::{Ballot, OutcomeKind, Storage};

/// Origins only let attempts end, so a snapshot omits those that would take it beyond this size.
const MAX_SNAPSHOT_BYTES: usize = 8 << 20;
/// An estimate for a claim record, and for an origin without its identity.
const RECORD_BYTES: usize = 64;
/// One pass checks about this many dated entries. A vote always checks its own.
const MAX_CHECKED_ENTRIES: usize = 4096;

/// The content of a crash's tombstone, from protocol version 2 on.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CrashDetails {
    /// The crashed claim, if it was granted while disks were missing.
    pub doubtful_claim: Option<Ballot>,
    /// The tombstone lasts at least this long, since the callers of the run may wait for its rerun.
    pub wait_seconds: u32,
}

impl CrashDetails {
    pub fn encode(&self) -> Bytes {
        postcard::to_allocvec(self)
            .expect("a ballot and a number can be encoded")
            .into()
    }
}

impl OutcomeRecord {
    pub fn get_crash_details(&self) -> Option<CrashDetails> {
        self.header.get_crashed_claim()?;
        postcard::from_bytes(self.body.get_inline_content()?).ok()
    }
}

/// What deletions and retentions need to know about the grants of one claim record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct GrantOrigin {
    identity: Identity,
    /// That of the latest grant. Only later deletions apply.
    map_version: u64,
    /// The longest [`ClaimOrigin::wait_seconds`] of the grants.
    wait_seconds: u32,
    crashes: Option<Crashes>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Crashes {
    /// The grants of dead holders, in ascending order.
    ballots: Vec<Ballot>,
    /// When a replica first saw the latest of them, in seconds of the age counter.
    date: u64,
}

impl GrantOrigin {
    fn get_rank(&self) -> impl Ord {
        (self.crashes.as_ref()).map(|crashes| (crashes.ballots.last(), Reverse(crashes.date)))
    }

    /// Returns a tombstone that has the lifetime of `crashes`. It is never stored.
    fn create_tombstone(&self, crashes: &Crashes) -> OutcomeRecord {
        let times = OutcomeTimes {
            saved_at: Some(crashes.date),
            map_version: self.map_version,
            ..OutcomeTimes::default()
        };
        let header = OutcomeHeader::new(Ballot::ZERO, OutcomeKind::Tombstone, 1, times);
        let details = CrashDetails {
            wait_seconds: self.wait_seconds,
            ..CrashDetails::default()
        };
        OutcomeRecord::new(header, self.identity.clone(), &details.encode())
    }
}

impl Entry {
    pub(super) fn record_origin(&mut self, claim: &ClaimOrigin, map_version: u64) {
        let earlier_seconds = self.origin.as_ref().map_or(0, |origin| origin.wait_seconds);
        self.origin = Some(Arc::new(GrantOrigin {
            identity: claim.identity.clone(),
            map_version,
            wait_seconds: claim.wait_seconds.max(earlier_seconds),
            crashes: self.get_crashes().cloned(),
        }));
    }

    fn get_crashes(&self) -> Option<&Crashes> {
        self.origin.as_ref()?.crashes.as_ref()
    }
}

impl<S: Storage> Replica<S> {
    /// Returns whether `tombstone` counts attempts that a pending job still needs, whatever their age.
    fn is_needed_by_job(&self, key: Key, tombstone: &OutcomeRecord) -> bool {
        tombstone.header.get_crashed_claim().is_some()
            && self.database.has_pending_job(convert_job_key(key))
            && !self.lifetimes.is_deleted(tombstone)
            && Rule::PendingJobKeepsAttempts.is_enforced()
    }

    /// Returns the tombstone `ended` with the current date, if a job keeps it from expiring.
    pub(super) fn renew_tombstone(&self, key: Key, ended: &OutcomeRecord) -> Option<OutcomeRecord> {
        if !self.is_needed_by_job(key, ended) {
            return None;
        }
        let lifetimes = &self.lifetimes;
        let mut tombstone = ended.clone();
        let date = (lifetimes.create_times(None).saved_at).max(lifetimes.age.get_seconds())?;
        let retention_seconds =
            lifetimes.get_expiry(ended)? - lifetimes.get_times(ended).saved_at?;
        tombstone.header.times = OutcomeTimes {
            saved_at: Some(date),
            expires_at: Some(date.saturating_add(retention_seconds)),
            map_version: ended.header.times.map_version,
            provisional_date: None,
        };
        (!lifetimes.has_ended(&tombstone)).then_some(tombstone)
    }

    /// Dates the grants whose holders have died, and releases those whose lifetime has ended.
    pub fn update_crashed_grants(&mut self, map: &ClusterMap) -> StorageResult {
        let now = self.lifetimes.create_times(None).saved_at;
        let stride = self.entries.len() / MAX_CHECKED_ENTRIES + 1;
        let offset = now.unwrap_or(0) as usize % stride;
        let entries = (self.entries.iter().enumerate()).filter(|(index, (_, entry))| {
            index % stride == offset || entry.get_crashes().is_none()
        });
        let updates = Vec::from_iter(entries.filter_map(|(_, (key, entry))| {
            let latest_ballot = (entry.origin.as_ref()).and(entry.record.find_dead_ballot(map))?;
            let crashes = entry.get_crashes();
            let date = match crashes {
                Some(crashes) if crashes.ballots.last() >= Some(&latest_ballot) => crashes.date,
                _ => now?,
            };
            let iter_ballots = || entry.record.iter_dead_grants(map).map(|grant| grant.ballot);
            let is_dated = |ballot| crashes.is_some_and(|dated| dated.ballots.contains(&ballot));
            if iter_ballots().all(is_dated) && !self.have_crashes_ended(*key, entry) {
                return None;
            }
            let mut ballots = Vec::from_iter(iter_ballots());
            ballots.sort_unstable();
            Some((*key, Crashes { ballots, date }))
        }));
        updates.into_iter().try_for_each(|(key, crashes)| {
            self.update_entry(key, |entry, _| {
                if let Some(origin) = &mut entry.origin {
                    Arc::make_mut(origin).crashes = Some(crashes);
                }
            })
        })
    }

    fn have_crashes_ended(&self, key: Key, entry: &Entry) -> bool {
        let Some((origin, crashes)) = entry.origin.as_ref().zip(entry.get_crashes()) else {
            return false;
        };
        let tombstone = origin.create_tombstone(crashes);
        self.lifetimes.has_ended(&tombstone) && !self.is_needed_by_job(key, &tombstone)
    }

    /// The promises remain, since a dead holder may have stored its outcome on another replica.
    pub(super) fn release_ended_crashes(&self, key: Key, entry: &mut Entry) {
        if self.have_crashes_ended(key, entry)
            && let Some(origin) = &mut entry.origin
            && let Some(crashes) = Arc::make_mut(origin).crashes.take()
        {
            (crashes.ballots.into_iter()).for_each(|ballot| entry.record.release_claim(ballot));
        }
    }

    /// Lists the request in the index of failures for as long as it has crashed grants.
    pub(super) fn index_crashes(
        &mut self,
        key: Key,
        previous: &Entry,
        entry: &Entry,
    ) -> StorageResult {
        if entry.get_crashes() == previous.get_crashes() {
            return Ok(());
        }
        match entry.origin.as_ref().zip(entry.get_crashes()) {
            Some((origin, crashes)) => {
                let exhaustion = (origin.identity.clone(), Some(crashes.date));
                self.database.add_failure(key, Some(exhaustion))
            }
            None if (entry.outcome.as_ref()).is_some_and(|own| own.header.is_failure()) => Ok(()),
            None => self.database.remove_failure(key),
        }
    }

    /// Returns the origins to send with the `record_count` claim records of `shards`.
    pub fn list_origins(
        &self,
        shards: &Range<Shard>,
        record_count: usize,
    ) -> Vec<(Key, Arc<GrantOrigin>)> {
        let mut byte_count = record_count * RECORD_BYTES;
        (self.entries.iter())
            .filter(|(key, _)| shards.contains(&key.get_shard()))
            .filter_map(|(key, entry)| Some((*key, entry.origin.clone()?)))
            .take_while(|(_, origin)| {
                let identity = origin.identity.as_ref();
                let parts = [identity.function, identity.version, identity.params];
                byte_count += RECORD_BYTES + parts.iter().map(|part| part.len()).sum::<usize>();
                byte_count <= MAX_SNAPSHOT_BYTES
            })
            .collect()
    }

    /// Must follow the merge of the origins' records. The earliest date of the latest crash prevails.
    pub fn merge_origins(&mut self, origins: Vec<(Key, Arc<GrantOrigin>)>) -> StorageResult {
        origins.into_iter().try_for_each(|(key, other)| {
            self.update_entry(key, |entry, _| {
                let own = entry.origin.get_or_insert_with(|| Arc::clone(&other));
                let map_version = own.map_version.max(other.map_version);
                let wait_seconds = own.wait_seconds.max(other.wait_seconds);
                if other.get_rank() > own.get_rank() {
                    *own = other;
                }
                let own = Arc::make_mut(own);
                (own.map_version, own.wait_seconds) = (map_version, wait_seconds);
            })
        })
    }
}
