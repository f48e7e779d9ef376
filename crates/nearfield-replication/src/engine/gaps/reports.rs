//! The observer's side: the gap reports that no replica has closed yet.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use nearfield_membership::{ClusterMap, Incarnation, QUORUM};
use nearfield_wire::{Shard, Time};

use crate::database::{Database, MetadataTag, StorageResult};
use crate::limits::GAP_REPORT_VALIDITY;
use crate::message::{Gap, GapHistory};
use crate::rule::Rule;
use crate::{Storage, Table};

const TAG: u8 = MetadataTag::GapReport as u8;
const KEY_BYTES: usize = 17;
/// A report of this age has expired on its reporter's clock too, whose rate may be 10% lower.
const EXPIRY_AGE: Duration = Duration::from_millis(GAP_REPORT_VALIDITY.as_millis() as u64 * 5 / 4);

fn encode_key(gap: Gap) -> Vec<u8> {
    [
        &[TAG][..],
        &gap.replica.node.0.to_be_bytes(),
        &gap.replica.generation.to_be_bytes(),
        &gap.reporter.node.0.to_be_bytes(),
        &gap.reporter.generation.to_be_bytes(),
        &gap.first_shard.to_be_bytes(),
        &gap.end_shard.to_be_bytes(),
    ]
    .concat()
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(in crate::engine) struct Reports {
    start_time: Time,
    /// The number and arrival time of each gap's latest report.
    reports: BTreeMap<Gap, (u64, Time)>,
    /// The map version that began the latest recovery to which this node has given its history.
    recovery_version: u64,
}

impl Reports {
    /// Reads the reports of earlier incarnations, which count as arriving `now`.
    pub fn load(now: Time, database: &Database<impl Storage>) -> StorageResult<Self> {
        let entries = database.read_range::<KEY_BYTES, (Gap, u64)>(
            Table::Metadata,
            &[TAG],
            &[TAG + 1],
            usize::MAX,
        )?;
        Ok(Self {
            start_time: now,
            recovery_version: 0,
            reports: entries
                .into_iter()
                .map(|(_, (gap, number))| (gap, (number, now)))
                .collect(),
        })
    }

    /// Returns whether a report of `gap` can still reach every survivor's check. A coordinator whose
    /// map lags may get votes from replicas that are dead in `map`, after that check has passed.
    pub fn accepts_report(&self, map: &ClusterMap, gap: Gap) -> bool {
        !Rule::RefuseLateGapReports.is_enforced()
            || map.get_version() >= self.recovery_version
                && gap.iter_copysets(map).all(|copyset| {
                    let members = copyset.current.members.iter();
                    members.filter(|member| !map.is_dead(**member)).count() >= QUORUM
                })
    }

    pub fn record_report(
        &mut self,
        now: Time,
        gap: Gap,
        number: u64,
        database: &mut Database<impl Storage>,
    ) -> StorageResult {
        let report = self.reports.entry(gap).or_default();
        *report = (number.max(report.0), now);
        if Rule::SyncGapReports.is_enforced() {
            database.write(Table::Metadata, &encode_key(gap), &(gap, report.0))?;
        }
        Ok(())
    }

    /// Deletes the report of `gap`, unless it has a later one than `number`.
    pub fn handle_gap_closed(
        &mut self,
        gap: Gap,
        number: u64,
        database: &mut Database<impl Storage>,
    ) -> StorageResult {
        (self.reports)
            .extract_if(gap..=gap, |_, (latest, _)| *latest <= number)
            .try_for_each(|_| database.delete(Table::Metadata, &encode_key(gap)))
    }

    /// Keeps the reports of a dead member, whose disk may still return and ask about its gaps.
    pub fn handle_map_change(
        &mut self,
        map: &ClusterMap,
        database: &mut Database<impl Storage>,
    ) -> StorageResult {
        self.reports
            .extract_if(.., |gap, _| {
                map.is_dead(gap.replica) && gap.iter_copysets(map).next().is_none()
            })
            .try_for_each(|(gap, _)| database.delete(Table::Metadata, &encode_key(gap)))
    }

    /// Iterates over the reports that their replicas could close now.
    pub fn iter_expired_reports(
        &self,
        now: Time,
        map: &ClusterMap,
    ) -> impl Iterator<Item = (Gap, u64)> {
        self.reports
            .iter()
            .filter(move |(gap, (_, time))| *time + EXPIRY_AGE <= now && map.is_live(gap.replica))
            .map(|(gap, (number, _))| (*gap, *number))
    }

    /// Returns what this node has observed about `replica` in `shards`, for the recovery that map
    /// `recovery_version` has begun.
    pub fn report_history(
        &mut self,
        now: Time,
        recovery_version: u64,
        replica: Incarnation,
        shards: &Range<Shard>,
    ) -> GapHistory {
        self.recovery_version = self.recovery_version.max(recovery_version);
        let reports = self
            .reports
            .iter()
            .filter(|(gap, _)| gap.replica == replica && gap.overlaps(shards));
        GapHistory {
            uptime: now - self.start_time,
            reports: reports
                .map(|(gap, (number, time))| (*gap, *number, now - *time))
                .collect(),
        }
    }
}
