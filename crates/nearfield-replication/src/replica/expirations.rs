//! What a replica has discarded as expired, so that it notices when any of it is live after all.
//!
//! That happens if its map had an outdated retention, or its time was ahead. The other replicas may
//! still serve those outcomes, so this one is incomplete until it has compared all keys with them.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_membership::{ProvisionalOutcomes, TimeMark};
use nearfield_wire::binding::strip_binding;
use nearfield_wire::{Identity, IdentityRef, Key};
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::database::{Database, MetadataTag, StorageResult};
use crate::limits::{EXPIRY_MARGIN, TIME_STORE_INTERVAL};
use crate::outcome::{OutcomeRecord, ProvisionalDate, Stamp};
use crate::{OutcomeKind, Storage, Table};

const TAG: u8 = MetadataTag::Expirations as u8;
/// Present if every expiry since the last comparison of keys is recorded. Releases up to 0.5.0
/// recorded none.
const TRACKING_KEY: [u8; 1] = [TAG];
const LATEST_EXPIRY_KEY: [u8; 1] = [MetadataTag::LatestExpiry as u8];
const PROVISIONAL_OUTCOMES_KEY: [u8; 1] = [MetadataTag::ProvisionalOutcomes as u8];

/// Stands for the discarded outcomes of one version and kind. It lives at least as long as each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Expiration {
    /// Has no parameters and no binding.
    identity: Identity,
    kind: OutcomeKind,
    /// The latest of each of the outcomes' times.
    stamp: Stamp,
    /// A Unix second that the replica's time had reached.
    expired_at: u64,
}

impl Expiration {
    fn encode_key(&self) -> [u8; 34] {
        let Key(digest) = self.identity.compute_key();
        let mut key = [TAG; 34];
        key[1] = self.kind as u8;
        key[2..].copy_from_slice(&digest);
        key
    }
}

/// A copy of the stored values.
#[derive(Clone, Debug)]
pub(super) struct Expirations {
    entries: BTreeMap<[u8; 34], Expiration>,
    is_tracked: bool,
    /// The highest `expired_at` of any entry so far, cleared or not, and at least the time of a
    /// recent expiry pass.
    latest_expiry: u64,
    /// The Unix second of this process's latest expiry pass. It is not stored.
    latest_pass: u64,
    /// It stays after a time mark has covered it.
    provisional_outcomes: Option<ProvisionalOutcomes>,
}

impl Expirations {
    pub fn load(database: &Database<impl Storage>) -> StorageResult<Self> {
        let entries = database.read_range(Table::Metadata, &[TAG, 0], &[TAG + 1], usize::MAX)?;
        Ok(Self {
            entries: entries.into_iter().collect(),
            is_tracked: database.read(Table::Metadata, &TRACKING_KEY)? == Some(true),
            latest_expiry: database
                .read(Table::Metadata, &LATEST_EXPIRY_KEY)?
                .unwrap_or(0),
            latest_pass: 0,
            provisional_outcomes: database.read(Table::Metadata, &PROVISIONAL_OUTCOMES_KEY)?,
        })
    }
}

impl<S: Storage> Replica<S> {
    /// Records that `record`, which has ended, is not kept. It must precede the write that deletes
    /// the record or moves a cursor past it.
    pub fn record_expiration(&mut self, record: &OutcomeRecord) -> StorageResult {
        let expiry = self.lifetimes.get_expiry(record);
        let Some(expired_at) = expiry.filter(|_| !self.lifetimes.is_deleted(record)) else {
            return Ok(());
        };
        self.advance_latest_expiry(expired_at)?;
        let identity = record.identity.as_ref();
        let identity = IdentityRef {
            function: identity.function,
            version: strip_binding(identity.version),
            params: &[],
        };
        let mut expiration = Expiration {
            identity: identity.to_identity(),
            kind: record.header.kind,
            stamp: Stamp {
                map_version: 0,
                ..self.lifetimes.get_stamp(record)
            },
            expired_at,
        };
        let key = expiration.encode_key();
        if let Some(previous) = self.expirations.entries.get(&key) {
            let stamp = &mut expiration.stamp;
            stamp.saved_at = stamp.saved_at.max(previous.stamp.saved_at);
            stamp.expires_at = (stamp.expires_at.zip(previous.stamp.expires_at))
                .map(|(current, previous)| current.max(previous));
            expiration.expired_at = expired_at.max(previous.expired_at);
            if expiration == *previous {
                return Ok(());
            }
        }
        self.database.write(Table::Metadata, &key, &expiration)?;
        self.expirations.entries.insert(key, expiration);
        Ok(())
    }

    fn advance_latest_expiry(&mut self, unix_seconds: u64) -> StorageResult {
        if unix_seconds <= self.expirations.latest_expiry {
            return Ok(());
        }
        self.expirations.latest_expiry = unix_seconds;
        (self.database).write(Table::Metadata, &LATEST_EXPIRY_KEY, &unix_seconds)
    }

    /// Records that this replica applies the expiries up to `unix_seconds`, whether or not it has
    /// those outcomes. So it also covers all that the node's previous disks applied.
    pub(super) fn record_expiry_pass(&mut self, unix_seconds: u64) -> StorageResult {
        self.expirations.latest_pass = unix_seconds;
        let elapsed_seconds = unix_seconds.saturating_sub(self.expirations.latest_expiry);
        if elapsed_seconds < TIME_STORE_INTERVAL.as_secs() || self.database.is_full() {
            return Ok(());
        }
        self.advance_latest_expiry(unix_seconds)
    }

    /// Records that an outcome with `stamp` is stored. It must precede the write of that outcome.
    pub(super) fn record_provisional_date(&mut self, stamp: Stamp) -> StorageResult {
        if !self.lifetimes.awaits_time_mark(stamp) {
            return Ok(());
        }
        let previous = self.get_provisional_outcomes();
        let mut outcomes = previous.cloned().unwrap_or_default();
        outcomes.map_version = outcomes.map_version.max(stamp.map_version);
        if let Some(ProvisionalDate::Unconfirmed(executor)) = stamp.provisional_date
            && !outcomes.unconfirmed_executors.contains(&executor)
        {
            outcomes.unconfirmed_executors.push(executor);
        }
        if previous != Some(&outcomes) {
            (self.database).write(Table::Metadata, &PROVISIONAL_OUTCOMES_KEY, &outcomes)?;
            self.expirations.provisional_outcomes = Some(outcomes);
        }
        Ok(())
    }

    /// Describes the stored outcomes that await a time mark, if there are any.
    pub fn get_provisional_outcomes(&self) -> Option<&ProvisionalOutcomes> {
        (self.expirations.provisional_outcomes.as_ref()).filter(|outcomes| {
            TimeMark::find(&self.lifetimes.deletions, outcomes.map_version).is_none()
        })
    }

    /// Returns the latest cluster time that this disk has recorded.
    pub fn get_stored_time(&self) -> Duration {
        Duration::from_secs(self.expirations.latest_expiry)
    }

    /// Returns the Unix second up to which expiries have been applied, limited by a time that may
    /// have stepped back.
    pub fn get_latest_expiry(&self) -> u64 {
        let latest = (self.expirations.latest_expiry).max(self.expirations.latest_pass);
        (self.lifetimes.get_time_bounds()).map_or(0, |bounds| latest.min(bounds.earliest.as_secs()))
    }

    /// Returns whether a discarded outcome may be live under the current map and time.
    pub fn has_expired_live_outcomes(&self) -> bool {
        let now = self.lifetimes.get_unix_seconds();
        let is_live = |entry: &Expiration| {
            // An ordinary adjustment of the time must not cost a comparison of all keys.
            let now = match now {
                Some(now) if now + EXPIRY_MARGIN.as_secs() < entry.expired_at => now,
                _ => entry.expired_at.max(now.unwrap_or(0)),
            };
            (self.lifetimes)
                .get_stamp_expiry(entry.identity.as_ref(), entry.kind, entry.stamp)
                .is_none_or(|expires_at| expires_at > now)
        };
        !self.expirations.is_tracked || self.expirations.entries.values().any(is_live)
    }

    /// Forgets what was discarded. It must follow the deletion of the cursors and polls.
    pub fn clear_expirations(&mut self) -> StorageResult {
        for key in std::mem::take(&mut self.expirations.entries).keys() {
            self.database.delete(Table::Metadata, key)?;
        }
        self.expirations.is_tracked = true;
        self.database.write(Table::Metadata, &TRACKING_KEY, &true)
    }
}
