//! Reads what releases up to 0.6.0 stored about their wall clocks, until the disk has an age counter.

use nearfield_membership::AgeReport;
use nearfield_wire::Identity;

use crate::database::{Database, MetadataTag, StorageResult, read_value};
use crate::lifetimes::Lifetimes;
use crate::outcome::OutcomeTimes;
use crate::{OpenError, OutcomeKind, Storage, Table, read_disk_label};

/// The last cluster time of release 0.6.0, which stored it every 10 s and with each expiry.
const CLUSTER_TIME_KEY: [u8; 1] = [MetadataTag::LatestExpiry as u8];
const CLUSTER_TIME_INTERVAL_SECONDS: u64 = 10;
const LAST_WRITE_TIME_KEY: [u8; 1] = [MetadataTag::LastWriteTime as u8];

/// Records when an earlier release last wrote to `storage`, before this release's writes hide that.
pub fn record_last_write_time(storage: &mut impl Storage, unix_seconds: u64) -> StorageResult {
    let has_key = |key: &[u8]| Ok(storage.get(Table::Metadata, key)?.is_some());
    // Release 0.6.0 may have run again since the last call.
    if has_key(&[MetadataTag::DiskHeader as u8])?
        && !has_key(&[MetadataTag::AgeCounter as u8])?
        && (has_key(&CLUSTER_TIME_KEY)? || !has_key(&LAST_WRITE_TIME_KEY)?)
    {
        let value = unix_seconds.to_be_bytes();
        storage.put(Table::Metadata, &LAST_WRITE_TIME_KEY, &value)?;
        storage.write_log()?;
    }
    Ok(())
}

pub(crate) fn read_wall_clock_report(
    storage: &impl Storage,
) -> Result<Option<AgeReport>, OpenError> {
    let write_time = read_value(storage, Table::Metadata, &LAST_WRITE_TIME_KEY)?;
    let cluster_time: Option<u64> = read_value(storage, Table::Metadata, &CLUSTER_TIME_KEY)?;
    let label = read_disk_label(storage)?;
    let inputs = write_time.map(u64::from_be_bytes).zip(label);
    Ok(inputs.map(|(write_time, label)| AgeReport::WallClock {
        cluster_id: label.cluster_id,
        // The stored time never decreased, so it may be from clocks that were ahead and then corrected.
        unix_seconds: cluster_time.map_or(write_time, |time| time.min(write_time)),
        is_confirmed: cluster_time.is_some(),
    }))
}

/// Returns whether release 0.6.0 has discarded an outcome that is live under `lifetimes`, because it had
/// an outdated retention or clocks that were ahead.
pub(crate) fn has_expired_live_outcomes(
    database: &Database<impl Storage>,
    lifetimes: &Lifetimes,
) -> StorageResult<bool> {
    const TAG: u8 = MetadataTag::Expirations as u8;
    // For each version and kind: the latest save time that has expired, and when it did.
    let entries = database.read_range::<34, (Identity, OutcomeKind, OutcomeTimes, u64)>(
        Table::Metadata,
        &[TAG, 0],
        &[TAG + 1],
        usize::MAX,
    )?;
    let seconds = lifetimes.age.get_seconds().unwrap_or(0);
    Ok(entries
        .iter()
        .any(|(_, (identity, kind, times, expired_at))| {
            let was_ahead = seconds + CLUSTER_TIME_INTERVAL_SECONDS < *expired_at;
            was_ahead
                || (lifetimes.compute_effective_expiry(identity.as_ref(), *kind, *times))
                    .is_none_or(|expires_at| expires_at > seconds.max(*expired_at))
        }))
}

/// Returns whether the disk has ever stored a provisional date, which the expiry index may lack.
pub(crate) fn has_provisional_dates(database: &Database<impl Storage>) -> StorageResult<bool> {
    let key = [MetadataTag::ProvisionalOutcomes as u8];
    Ok(database.storage.get(Table::Metadata, &key)?.is_some())
}
