//! An edge router's failure log, bounded in space and in the event loop's time.
//!
//! A separate thread writes it, so that a slow or full disk delays no reply.

mod segments;

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use foldhash::quality::FixedState;
use nearfield_monitor::failures::{FailureQuery, FailureRecord};
use tokio::sync::mpsc;

use segments::SegmentWriter;
pub(crate) use segments::search_log;

/// Past this many records in a second, only each device's first further failure gets one.
const MAX_RECORDS_PER_SECOND: usize = 10_000;
/// Devices are told apart by a hash with this many values.
const DEVICE_BUCKET_COUNT: usize = 1024;
const MAX_QUEUED_RECORDS: usize = 3 * MAX_RECORDS_PER_SECOND;
/// The writer's sleep after a batch, so that a record rarely costs a wake-up.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct FailureLog {
    directory: PathBuf,
    /// The first record starts the writer.
    sender: Option<mpsc::Sender<Arc<FailureRecord>>>,
    /// Records that did not reach the writer.
    dropped_count: u64,
    write_error_count: Arc<AtomicU64>,
    window: RateWindow,
}

struct RateWindow {
    unix_seconds: i64,
    failure_count: usize,
    used_buckets: [bool; DEVICE_BUCKET_COUNT],
}

impl RateWindow {
    fn new(unix_seconds: i64) -> Self {
        Self {
            unix_seconds,
            failure_count: 0,
            used_buckets: [false; DEVICE_BUCKET_COUNT],
        }
    }
}

impl FailureLog {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.into(),
            sender: None,
            dropped_count: 0,
            write_error_count: Arc::default(),
            window: RateWindow::new(0),
        }
    }

    /// Returns up to `count` records from earlier processes, newest first.
    pub fn read_latest_records(&self, count: usize) -> VecDeque<Arc<FailureRecord>> {
        let query = FailureQuery {
            limit: count.try_into().ok(),
            ..FailureQuery::default()
        };
        let records = search_log(&self.directory, &query).unwrap_or_default();
        records.into_iter().rev().map(Arc::new).collect()
    }

    /// Returns whether a failure of `device` should get a record, or else counts it as lost.
    pub fn admit_record(&mut self, device: &str, unix_ms: i64) -> bool {
        if self.window.unix_seconds != unix_ms / 1000 {
            self.window = RateWindow::new(unix_ms / 1000);
        }
        self.window.failure_count += 1;
        if self.window.failure_count <= MAX_RECORDS_PER_SECOND {
            return true;
        }
        let bucket = FixedState::default().hash_one(device) as usize % DEVICE_BUCKET_COUNT;
        let was_used = std::mem::replace(&mut self.window.used_buckets[bucket], true);
        self.dropped_count += u64::from(was_used);
        !was_used
    }

    pub fn append(&mut self, record: Arc<FailureRecord>) {
        let sender = self.sender.get_or_insert_with(|| {
            let (sender, receiver) = mpsc::channel(MAX_QUEUED_RECORDS);
            let (writer, error_count) = (
                SegmentWriter::new(&self.directory),
                self.write_error_count.clone(),
            );
            if let Err(error) = std::thread::Builder::new()
                .spawn(move || write_batches(writer, receiver, &error_count))
            {
                tracing::error!(%error, "cannot start the failure log's thread");
            }
            sender
        });
        if sender.try_send(record).is_err() {
            self.dropped_count += 1;
        }
    }

    pub fn get_lost_count(&self) -> u64 {
        self.dropped_count + self.write_error_count.load(Ordering::Relaxed)
    }
}

fn write_batches(
    mut writer: SegmentWriter,
    mut receiver: mpsc::Receiver<Arc<FailureRecord>>,
    error_count: &AtomicU64,
) {
    let mut batch = Vec::new();
    while receiver.blocking_recv_many(&mut batch, MAX_QUEUED_RECORDS) > 0 {
        for record in batch.drain(..) {
            let Err(error) = writer.write_record(Arc::unwrap_or_clone(record)) else {
                continue;
            };
            let error_count = error_count.fetch_add(1, Ordering::Relaxed) + 1;
            if error_count.is_power_of_two() {
                tracing::warn!(%error, error_count, "cannot write the failure log");
            }
        }
        std::thread::sleep(BATCH_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_counted_and_does_not_exclude_another_device() {
        let mut log = FailureLog::new(Path::new("unused"));
        let admitted_count = (0..50_000)
            .filter(|_| log.admit_record("camera-3", 1000))
            .count();

        assert_eq!((admitted_count, log.get_lost_count()), (10_001, 39_999));
        assert!(log.admit_record("crane-17", 1999));
        assert!(log.admit_record("camera-3", 2000));
    }

    #[test]
    fn write_errors_are_counted() {
        let directory = tempfile::tempdir().unwrap();
        let (sender, receiver) = mpsc::channel(1);
        sender.try_send(Arc::default()).unwrap();
        drop(sender);
        let lost_count = AtomicU64::new(0);
        write_batches(
            SegmentWriter::new(&directory.path().join("absent")),
            receiver,
            &lost_count,
        );
        assert_eq!(lost_count.into_inner(), 1);
    }
}
