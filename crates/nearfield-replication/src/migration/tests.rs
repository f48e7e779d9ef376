//! The dates and times that releases up to 0.6.0 stored.

use nearfield_membership::{AgeOrigin, AgeReport, Deletion, Incarnation, NodeId};
use nearfield_wire::Selector;

use super::{ProvisionalDate, record_last_write_time};
use crate::database::{Database, MetadataTag};
use crate::model::create_initial_map;
use crate::outcome::OutcomeTimes;
use crate::{MemoryStorage, Table, read_age_report};

const EXECUTOR: Incarnation = Incarnation {
    node: NodeId(0),
    generation: 1,
};
const ORIGIN: Option<AgeOrigin> = Some(AgeOrigin {
    map_version: 20,
    seconds: 5000,
});
const UNCONFIRMED: ProvisionalDate = ProvisionalDate::Unconfirmed(EXECUTOR);
const DISPUTED: ProvisionalDate = ProvisionalDate::Disputed {
    difference_seconds: 8000,
};

fn create_times(provisional_date: Option<ProvisionalDate>, saved_at: u64) -> OutcomeTimes {
    OutcomeTimes {
        saved_at: Some(saved_at),
        expires_at: Some(saved_at + 61),
        map_version: 5,
        provisional_date,
    }
}

/// A mark of the second 3000, with `lags` as release 0.6.0 encoded them.
fn create_time_mark(lags: &str) -> Deletion {
    let selector = Selector {
        version: Some(format!(",time-mark={lags}")),
        saved_since: Some(3000),
        ..Selector::new("/nearfield".parse().unwrap())
    };
    Deletion::new(10, selector)
}

#[test]
fn provisional_date_without_a_time_mark_is_no_later_than_the_upgrade() {
    for (provisional_date, saved_at, expected) in [
        (None, 1000, 1000),
        (Some(UNCONFIRMED), 1000, 5000),
        (Some(UNCONFIRMED), 9000, 5000),
        (Some(DISPUTED), 1000, 1000),
        (Some(DISPUTED), 9000, 5000),
    ] {
        let times = create_times(provisional_date, saved_at).finalize_date(&[], ORIGIN);
        assert_eq!(times, create_times(None, expected));
    }
}

#[test]
fn time_mark_still_corrects_a_provisional_date() {
    for (provisional_date, saved_at, lags, expected) in [
        (UNCONFIRMED, 1000, "500;0:1:500:true:0", 1500),
        (UNCONFIRMED, 1000, "500;0:1:500:false:0", 3000),
        (DISPUTED, 9000, "0;", 1000),
        (DISPUTED, 2000, "0;", 2000),
    ] {
        let times = create_times(Some(provisional_date), saved_at);
        let times = times.finalize_date(&[create_time_mark(lags)], ORIGIN);
        assert_eq!(times, create_times(None, expected));
    }
}

#[test]
fn deletion_from_before_the_upgrade_selects_by_the_same_date_as_then() {
    let get_date = create_times(Some(UNCONFIRMED), 1000).get_selection_dates(&[], ORIGIN);
    for (number, expected) in [(19, 1000), (21, 5000)] {
        let deletion = Deletion::new(number, Selector::new("/ocr".parse().unwrap()));
        assert_eq!(get_date(&deletion), Some(expected));
    }
}

#[test]
fn disk_reports_the_last_time_of_its_earlier_release() {
    for (cluster_time, write_times, expected) in [
        (Some(990), &[1000][..], (990, true)),
        (Some(9000), &[1000], (1000, true)),
        (None, &[1000, 9000], (1000, false)),
    ] {
        let map = create_initial_map();
        let mut database = Database::open(MemoryStorage::new(), &map, EXECUTOR).unwrap();
        if let Some(time) = cluster_time {
            let key = [MetadataTag::LatestExpiry as u8];
            database
                .write(Table::Metadata, &key, &(time as u64))
                .unwrap();
        }
        for &time in write_times {
            record_last_write_time(&mut database.storage, time).unwrap();
        }
        let report = AgeReport::WallClock {
            cluster_id: map.get_cluster_id(),
            unix_seconds: expected.0,
            is_confirmed: expected.1,
        };
        assert_eq!(read_age_report(&database.storage), Ok(Some(report)));
    }
}
