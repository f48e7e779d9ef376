//! An edge router's bounded logs of its replies.
//!
//! Failures have their own log, so that results do not displace them. Each log has a thread that
//! writes it in batches, so that a slow or full disk delays no reply.

mod batch;
mod sampling;
mod segments;

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;
use std::{fs, io};

use batch::RecordBatch;
pub(crate) use batch::RecordRef;
pub(crate) use sampling::FailureSampler;
use segments::{SegmentSet, SegmentWriter};

use crate::monitor::requests::{RequestQuery, RequestRecord};

const DIRECTORY_NAME: &str = "request-logs";
const FORMAT_1_SEGMENT_COUNT: usize = 4;
const FAILURE_LOG_BYTES: u64 = 32 << 20;
/// The longest time that records accumulate, which is also what a crash can lose.
const FAILURE_BATCH_DELAY: Duration = Duration::from_millis(10);
const RESULT_BATCH_DELAY: Duration = Duration::from_secs(2);
/// A batch of this size is written without further delay.
const FULL_BATCH_SIZE: usize = 4096;
const MAX_QUEUED_RECORDS: usize = 16 * FULL_BATCH_SIZE;
const POISONED: &str = "no thread panics while it holds a request log's lock";

#[derive(Clone)]
pub(crate) struct RequestLogs {
    pub failures: Arc<RequestLog>,
    /// `None` if `router.result_log_bytes` is 0.
    pub results: Option<Arc<RequestLog>>,
}

impl RequestLogs {
    /// Creates the logs' directory in `node_directory`, and moves segments of format 1 into it.
    pub fn open(node_directory: &Path, result_log_bytes: u64) -> Self {
        let directory = &node_directory.join(DIRECTORY_NAME);
        // A router serves without its logs, whose writers count and report what they lose.
        let _ = fs::create_dir(directory);
        for name in (0..FORMAT_1_SEGMENT_COUNT).map(|index| format!("failures-v1.{index}.jsonl")) {
            let _ = fs::rename(node_directory.join(&name), directory.join(&name));
        }
        let create_log =
            |name, max_bytes, delay| RequestLog::new(directory, name, max_bytes, delay);
        Self {
            failures: create_log("failures", FAILURE_LOG_BYTES, FAILURE_BATCH_DELAY),
            results: (result_log_bytes > 0)
                .then(|| create_log("results", result_log_bytes, RESULT_BATCH_DELAY)),
        }
    }

    pub fn without_results(&self) -> Self {
        Self {
            results: None,
            ..self.clone()
        }
    }

    pub fn list_logs(&self) -> impl Iterator<Item = &Arc<RequestLog>> {
        self.results.iter().chain([&self.failures])
    }

    /// Returns the records that `query` selects. It blocks while it reads the logs.
    pub fn search_records(&self, query: &RequestQuery) -> io::Result<Vec<RequestRecord>> {
        let mut records = Vec::new();
        for log in self.list_logs() {
            log.write_batch();
            records.extend(log.segments.search_records(query)?);
        }
        query.keep_newest_records(&mut records);
        Ok(records)
    }
}

pub(crate) struct RequestLog {
    segments: SegmentSet,
    batch_delay: Duration,
    queue: Mutex<RecordBatch>,
    /// Signals a queue that is no longer empty, or has become a full batch.
    queue_changed: Condvar,
    writer: Mutex<SegmentWriter>,
    thread_start: std::sync::Once,
    lost_count: AtomicU64,
}

impl RequestLog {
    fn new(directory: &Path, name: &'static str, max_bytes: u64, delay: Duration) -> Arc<Self> {
        let segments = SegmentSet {
            directory: directory.into(),
            name,
        };
        Arc::new(Self {
            writer: Mutex::new(SegmentWriter::new(segments.clone(), max_bytes)),
            segments,
            batch_delay: delay,
            queue: Mutex::default(),
            queue_changed: Condvar::new(),
            thread_start: std::sync::Once::new(),
            lost_count: AtomicU64::new(0),
        })
    }

    pub fn append_record(self: &Arc<Self>, record: &RecordRef<'_>) {
        self.thread_start.call_once(|| {
            let log = self.clone();
            let builder = std::thread::Builder::new().name("request-log".into());
            if let Err(error) = builder.spawn(move || log.write_batches()) {
                tracing::error!(%error, log = self.segments.name, "cannot start a log's thread");
            }
        });
        let mut queue = self.queue.lock().expect(POISONED);
        if queue.get_record_count() >= MAX_QUEUED_RECORDS {
            self.lost_count.fetch_add(1, Ordering::Relaxed);
            return;
        }
        queue.push_record(record);
        if [1, FULL_BATCH_SIZE].contains(&queue.get_record_count()) {
            self.queue_changed.notify_one();
        }
    }

    fn write_batches(&self) {
        loop {
            // Without jitter, the edge routers of one machine would all compress at the same time.
            let delay = self.batch_delay.mul_f64(rand::random_range(0.25..=1.0));
            let (changed, queue) = (&self.queue_changed, self.queue.lock().expect(POISONED));
            let queue = changed.wait_while(queue, |queue| queue.get_record_count() == 0);
            drop(
                changed.wait_timeout_while(queue.expect(POISONED), delay, |queue| {
                    queue.get_record_count() < FULL_BATCH_SIZE
                }),
            );
            self.write_batch();
        }
    }

    /// Writes the queued records. It blocks on the disk.
    pub fn write_batch(&self) {
        let mut writer = self.writer.lock().expect(POISONED);
        let queue = self.queue.lock().expect(POISONED).take_records();
        let mut records = queue.iter_records();
        for start in (0..queue.get_record_count()).step_by(FULL_BATCH_SIZE) {
            let batch_size = FULL_BATCH_SIZE.min(queue.get_record_count() - start);
            if let Err(error) = writer.write_records(records.by_ref().take(batch_size)) {
                let earlier_count =
                    (self.lost_count).fetch_add(batch_size as u64, Ordering::Relaxed);
                let lost_count = earlier_count + batch_size as u64;
                if earlier_count.checked_ilog2() != lost_count.checked_ilog2() {
                    tracing::warn!(%error, lost_count, log = self.segments.name, "cannot write a log");
                }
            }
        }
    }

    /// Returns the number of records that a slow or full disk has lost.
    pub fn get_lost_count(&self) -> u64 {
        self.lost_count.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_finds_queued_records_of_both_logs_in_order() {
        let directory = tempfile::tempdir().unwrap();
        let logs = RequestLogs::open(directory.path(), 1 << 20);
        for (unix_ms, log) in (1..=4).zip(Vec::from_iter(logs.list_logs()).into_iter().cycle()) {
            log.append_record(&RecordRef {
                unix_ms,
                ..RecordRef::default()
            });
        }
        let query = RequestQuery {
            limit: Some(3),
            ..RequestQuery::default()
        };

        let records = logs.search_records(&query).unwrap();
        assert!(records.iter().map(|record| record.unix_ms).eq(2..=4));
    }

    #[test]
    fn segments_of_format_1_are_searched() {
        let directory = tempfile::tempdir().unwrap();
        let lines = concat!(
            r#"{"unix_ms":1799400000000,"device":"crane-17","function":"/f","params_sha256":null,"#,
            r#""code":"busy","message":"m","node":"compute-1","edge":"edge-0","omitted_count":0}"#,
            "\n{\"unix_ms\":2,\"dev\n",
        );
        fs::write(directory.path().join("failures-v1.3.jsonl"), lines).unwrap();

        let logs = RequestLogs::open(directory.path(), 0);
        let records = logs.search_records(&RequestQuery::default()).unwrap();
        assert!(records.iter().map(|record| &record.device).eq(["crane-17"]));
    }

    #[test]
    fn write_errors_are_counted() {
        let directory = tempfile::tempdir().unwrap();
        let log = RequestLogs::open(&directory.path().join("absent"), 0).failures;
        log.append_record(&RecordRef::default());
        log.write_batch();
        assert_eq!(log.get_lost_count(), 1);
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic(expected = "the record was only in memory")]
        fn a_record_survives_a_crash_directly_after_its_reply() {
            let directory = tempfile::tempdir().unwrap();
            // The long delay puts the crash before the batch's write on any machine.
            let open_log = || {
                RequestLog::new(
                    directory.path(),
                    "results",
                    1 << 20,
                    Duration::from_secs(3600),
                )
            };
            open_log().append_record(&RecordRef::default());
            let records = open_log()
                .segments
                .search_records(&RequestQuery::default())
                .unwrap();
            assert_eq!(records.len(), 1, "the record was only in memory");
        }

        #[test]
        #[should_panic(expected = "the log dropped records")]
        fn a_stalled_disk_loses_no_record() {
            let directory = tempfile::tempdir().unwrap();
            let log = RequestLogs::open(directory.path(), 1 << 30)
                .results
                .unwrap();
            let stalled_writer = log.writer.lock().unwrap();
            (0..=MAX_QUEUED_RECORDS).for_each(|_| log.append_record(&RecordRef::default()));
            drop(stalled_writer);
            log.write_batch();
            assert_eq!(log.get_lost_count(), 0, "the log dropped records");
        }
    }
}
