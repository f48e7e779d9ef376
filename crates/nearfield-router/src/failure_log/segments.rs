//! The failure log's files: JSON Lines in a fixed number of rotating segments.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::path::{Path, PathBuf};

use nearfield_monitor::failures::{FailureQuery, FailureRecord};

const SEGMENT_COUNT: usize = 4;
const SEGMENT_BYTES: u64 = 8 << 20;
/// Past this much of a segment, a device gets one record per code and [`SAMPLE_INTERVAL_MS`], so
/// that it cannot quickly displace the records of other devices.
const DEVICE_QUOTA_BYTES: u64 = SEGMENT_BYTES / 4;
const SAMPLE_INTERVAL_MS: u64 = 1000;

fn get_segment_path(directory: &Path, age: usize) -> PathBuf {
    directory.join(format!("failures-v1.{age}.jsonl"))
}

/// Returns the records in `directory` that `query` selects. It blocks while it reads every segment.
pub(crate) fn search_log(
    directory: &Path,
    query: &FailureQuery,
) -> io::Result<VecDeque<FailureRecord>> {
    // All segments are opened first, so that a rotation during the search skips none.
    let segments =
        Vec::from_iter((0..SEGMENT_COUNT).map(|age| File::open(get_segment_path(directory, age))));
    let mut records = VecDeque::new();
    for segment in segments.into_iter().rev() {
        let Some(file) = ignore_not_found(segment)? else {
            continue;
        };
        for line in BufReader::new(file).split(b'\n') {
            // A crash or a full disk can leave a partial line.
            records.extend(
                serde_json::from_slice(&line?)
                    .ok()
                    .filter(|record| query.matches_record(record)),
            );
            if records.len() > query.get_limit() {
                records.pop_front();
            }
        }
    }
    Ok(records)
}

fn ignore_not_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[derive(Default)]
pub(super) struct SegmentWriter {
    directory: PathBuf,
    file: Option<File>,
    segment_bytes: u64,
    /// The devices with a record in the current segment.
    devices: HashMap<String, DeviceUsage>,
}

#[derive(Default)]
struct DeviceUsage {
    byte_count: u64,
    last_unix_ms_by_code: HashMap<String, i64>,
    omitted_count: u64,
}

impl SegmentWriter {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.into(),
            ..Self::default()
        }
    }

    pub fn write_record(&mut self, mut record: FailureRecord) -> io::Result<()> {
        let usage = self.devices.entry(record.device.clone()).or_default();
        let last_unix_ms = usage
            .last_unix_ms_by_code
            .entry(record.code.clone())
            .or_default();
        if usage.byte_count >= DEVICE_QUOTA_BYTES
            && record.unix_ms.abs_diff(*last_unix_ms) < SAMPLE_INTERVAL_MS
        {
            usage.omitted_count += 1;
            return Ok(());
        }
        *last_unix_ms = record.unix_ms;
        record.omitted_count = std::mem::take(&mut usage.omitted_count);
        let line = serde_json::to_string(&record)? + "\n";
        usage.byte_count += line.len() as u64;
        // Only rotation bounds the device table, and a failing disk never rotates.
        self.write_line(&line).inspect_err(|_| self.devices.clear())
    }

    fn write_line(&mut self, line: &str) -> io::Result<()> {
        let mut file = self.file.take().map_or_else(|| self.open_segment(), Ok)?;
        if self.segment_bytes + line.len() as u64 >= SEGMENT_BYTES {
            self.rotate_segments()?;
            file = self.open_segment()?;
        }
        file.write_all(line.as_bytes())?;
        self.segment_bytes += line.len() as u64;
        self.file = Some(file);
        Ok(())
    }

    fn open_segment(&mut self) -> io::Result<File> {
        let mut file = File::options()
            .create(true)
            .append(true)
            .open(get_segment_path(&self.directory, 0))?;
        self.segment_bytes = file.metadata()?.len();
        if self.segment_bytes > 0 {
            // The last line may be partial.
            file.write_all(b"\n")?;
        }
        Ok(file)
    }

    fn rotate_segments(&mut self) -> io::Result<()> {
        for age in (1..SEGMENT_COUNT).rev() {
            let [newer, older] = [age - 1, age].map(|age| get_segment_path(&self.directory, age));
            ignore_not_found(std::fs::rename(newer, older))?;
        }
        self.devices.retain(|_, usage| {
            std::mem::take(&mut usage.byte_count) > 0 && usage.omitted_count > 0
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record(device: &str, unix_ms: i64) -> FailureRecord {
        FailureRecord {
            unix_ms,
            device: device.into(),
            code: "busy".into(),
            message: "x".repeat(2000),
            ..FailureRecord::default()
        }
    }

    fn search_device(directory: &Path, device: &str) -> VecDeque<FailureRecord> {
        let query = FailureQuery {
            device: Some(device.into()),
            limit: Some(u16::MAX),
            ..FailureQuery::default()
        };
        search_log(directory, &query).unwrap()
    }

    #[test]
    fn rotation_bounds_the_size_and_keeps_the_newest_records() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = SegmentWriter::new(directory.path());
        for index in 1..=25_000 {
            writer
                .write_record(create_record(&format!("10.0.0.1:{index}"), index))
                .unwrap();
        }

        let files = std::fs::read_dir(&directory).unwrap();
        let total_bytes: u64 = files
            .map(|file| file.unwrap().metadata().unwrap().len())
            .sum();
        assert!(
            (3 * SEGMENT_BYTES..=4 * SEGMENT_BYTES).contains(&total_bytes),
            "{total_bytes}"
        );
        let records = search_device(directory.path(), "10.0.0.1");
        assert!(
            records
                .iter()
                .map(|record| record.unix_ms)
                .eq(records[0].unix_ms..=25_000)
        );
    }

    #[test]
    fn one_device_cannot_displace_another_and_its_omissions_are_counted() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = SegmentWriter::new(directory.path());
        writer.write_record(create_record("crane-17", 0)).unwrap();
        for unix_ms in (0..50_000).chain([60_000]) {
            writer
                .write_record(create_record("camera-3", unix_ms))
                .unwrap();
        }

        assert_eq!(search_device(directory.path(), "crane-17").len(), 1);
        let records = search_device(directory.path(), "camera-3");
        assert_eq!(
            records
                .iter()
                .map(|record| 1 + record.omitted_count)
                .sum::<u64>(),
            50_001
        );
    }

    #[test]
    fn a_partial_line_loses_no_other_record() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = SegmentWriter::new(directory.path());
        writer.write_record(create_record("crane-17", 1)).unwrap();
        writer.write_line("{\"unix_ms\":2,\"dev").unwrap();
        SegmentWriter::new(directory.path())
            .write_record(create_record("crane-17", 3))
            .unwrap();

        assert_eq!(
            search_device(directory.path(), "crane-17"),
            [1, 3].map(|time| create_record("crane-17", time))
        );
    }
}
