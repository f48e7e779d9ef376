//! A log's files: segments of JSON Lines, in which each batch is one Zstandard frame.
//!
//! A process never appends to an older segment, so an incomplete frame is always a segment's last.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use zstd::bulk::Compressor;

use super::batch::MAX_SPARE_BYTES;
use crate::monitor::requests::{RequestQuery, RequestRecord, read_unix_ms};

const FORMAT_VERSION: u32 = 2;
/// A log deletes about this fraction of itself at a time.
const SEGMENTS_PER_LOG: u64 = 32;
const COMPRESSION_LEVEL: i32 = 1;
/// File times come from a coarser clock than the records' times.
const FILE_TIME_MARGIN_MS: i64 = 1000;

struct Segment {
    path: PathBuf,
    byte_count: u64,
    /// The time of the first record, or less.
    start_unix_ms: i64,
    end_unix_ms: i64,
}

/// The segments of one log, named `NAME-vVERSION.START_UNIX_MS.jsonl.zst`.
#[derive(Clone)]
pub(super) struct SegmentSet {
    pub directory: PathBuf,
    pub name: &'static str,
}

impl SegmentSet {
    /// Newest first. Version 1 has a small index in place of the start time, and no compression.
    fn list_segments(&self) -> io::Result<Vec<Segment>> {
        let mut segments = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            let start_unix_ms = (entry.file_name().to_str())
                .and_then(|name| name.strip_prefix(self.name)?.strip_prefix("-v"))
                .and_then(|suffix| suffix.split('.').nth(1)?.parse().ok());
            if let Some(start_unix_ms) = start_unix_ms
                && let Some(metadata) = ignore_not_found(entry.metadata())?
            {
                let modified = metadata.modified()?.duration_since(UNIX_EPOCH);
                segments.push(Segment {
                    path: entry.path(),
                    byte_count: metadata.len(),
                    start_unix_ms,
                    end_unix_ms: modified.unwrap_or_default().as_millis() as i64
                        + FILE_TIME_MARGIN_MS,
                });
            }
        }
        segments.sort_by_key(|segment| (-segment.end_unix_ms, -segment.start_unix_ms));
        Ok(segments)
    }

    /// Returns the records that `query` selects. It blocks while it reads the segments.
    pub fn search_records(&self, query: &RequestQuery) -> io::Result<Vec<RequestRecord>> {
        // Finding this text is about ten times faster than parsing a line.
        let required_json = serde_json::to_string(query.find_required_text().unwrap_or_default())?;
        let finder = memchr::memmem::Finder::new(&required_json[1..required_json.len() - 1]);
        let mut records = Vec::new();
        for segment in self.list_segments()? {
            if records.len() >= query.get_limit() {
                break;
            }
            if !query.overlaps_period(segment.start_unix_ms, segment.end_unix_ms) {
                continue;
            }
            let Some(file) = ignore_not_found(File::open(&segment.path))? else {
                continue;
            };
            let content: Box<dyn Read> = match segment.path.extension() {
                Some(extension) if extension == "zst" => Box::new(zstd::Decoder::new(file)?),
                _ => Box::new(file),
            };
            // A crash, a full disk or a concurrent write can leave an incomplete frame or line.
            let lines = BufReader::new(content).split(b'\n').map_while(Result::ok);
            for line in lines.filter(|line| finder.find(line).is_some()) {
                let record = serde_json::from_slice(&line).ok();
                records.extend(record.filter(|record| query.matches_record(record)));
                if records.len() > 2 * query.get_limit() {
                    query.keep_newest_records(&mut records);
                }
            }
        }
        query.keep_newest_records(&mut records);
        Ok(records)
    }
}

fn ignore_not_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Appends to a [`SegmentSet`], and deletes its oldest segments to stay within `max_bytes`.
pub(super) struct SegmentWriter {
    segments: SegmentSet,
    max_bytes: u64,
    /// The open segment, and the bytes that it may still take.
    open_segment: Option<(File, u64)>,
    last_start_unix_ms: i64,
    // Both are reused, because freed memory is unmapped between batches and would fault again.
    lines: Vec<u8>,
    compressor: Compressor<'static>,
}

impl SegmentWriter {
    pub fn new(segments: SegmentSet, max_bytes: u64) -> Self {
        Self {
            segments,
            max_bytes,
            open_segment: None,
            last_start_unix_ms: 0,
            lines: Vec::new(),
            compressor: Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"),
        }
    }

    pub fn write_records(
        &mut self,
        records: impl IntoIterator<Item = RequestRecord>,
    ) -> io::Result<()> {
        self.lines.clear();
        self.lines.shrink_to(MAX_SPARE_BYTES);
        let mut first_unix_ms = None;
        for record in records {
            first_unix_ms.get_or_insert(record.unix_ms);
            serde_json::to_writer(&mut self.lines, &record)?;
            self.lines.push(b'\n');
        }
        let frame = self.compressor.compress(&self.lines)?;
        let frame_bytes = frame.len() as u64;
        let (mut file, free_bytes) = match self.open_segment.take() {
            Some((file, free_bytes)) if frame_bytes <= free_bytes => (file, free_bytes),
            _ => {
                let start_unix_ms = first_unix_ms.unwrap_or_else(read_unix_ms);
                let segment_bytes = frame_bytes.max(self.max_bytes / SEGMENTS_PER_LOG);
                (
                    self.create_segment(start_unix_ms, segment_bytes)?,
                    segment_bytes,
                )
            }
        };
        file.write_all(&frame)?;
        self.open_segment = Some((file, free_bytes - frame_bytes));
        Ok(())
    }

    fn create_segment(&mut self, start_unix_ms: i64, segment_bytes: u64) -> io::Result<File> {
        let mut total_bytes = segment_bytes;
        for segment in self.segments.list_segments()? {
            total_bytes += segment.byte_count;
            // A full disk leaves an empty segment for each batch.
            if total_bytes > self.max_bytes || segment.byte_count == 0 {
                ignore_not_found(fs::remove_file(segment.path))?;
            }
        }
        // Two segments can start within one millisecond.
        self.last_start_unix_ms = match start_unix_ms.abs_diff(self.last_start_unix_ms) {
            0 => start_unix_ms - 1,
            _ => start_unix_ms,
        };
        let SegmentSet { directory, name } = &self.segments;
        let file_name = format!(
            "{name}-v{FORMAT_VERSION}.{}.jsonl.zst",
            self.last_start_unix_ms
        );
        File::create_new(directory.join(file_name))
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    fn create_segments(directory: &Path) -> SegmentSet {
        SegmentSet {
            directory: directory.into(),
            name: "failures",
        }
    }

    fn create_record(device: &str, unix_ms: i64) -> RequestRecord {
        RequestRecord {
            unix_ms,
            device: device.into(),
            params_sha256: Some(hex::encode(rand::random::<[u8; 32]>())),
            ..RequestRecord::default()
        }
    }

    fn search_times(directory: &Path, query: RequestQuery) -> Vec<i64> {
        let records = create_segments(directory).search_records(&query).unwrap();
        records.iter().map(|record| record.unix_ms).collect()
    }

    fn select_device(device: &str) -> RequestQuery {
        RequestQuery {
            device: Some(device.into()),
            limit: Some(u16::MAX),
            ..RequestQuery::default()
        }
    }

    #[test]
    fn the_size_is_bounded_and_the_newest_records_stay() {
        const MAX_BYTES: u64 = 256 << 10;
        let directory = tempfile::tempdir().unwrap();
        let mut writer = SegmentWriter::new(create_segments(directory.path()), MAX_BYTES);
        let records = (1..=25_000).map(|index| create_record(&format!("10.0.0.1:{index}"), index));
        for batch in Vec::from_iter(records).chunks(20) {
            writer.write_records(batch.to_vec()).unwrap();
        }

        let segments = create_segments(directory.path()).list_segments().unwrap();
        let total_bytes: u64 = segments.iter().map(|segment| segment.byte_count).sum();
        assert!(
            (MAX_BYTES * 9 / 10..=MAX_BYTES).contains(&total_bytes),
            "{total_bytes}"
        );
        let times = search_times(directory.path(), select_device("10.0.0.1"));
        assert!(times.iter().copied().eq(times[0]..=25_000));
        let query = RequestQuery {
            until_unix_ms: Some(24_000),
            limit: Some(300),
            ..RequestQuery::default()
        };
        assert!(
            search_times(directory.path(), query)
                .into_iter()
                .eq(23_701..=24_000)
        );
    }

    #[test]
    fn an_incomplete_frame_loses_no_other_record() {
        let directory = tempfile::tempdir().unwrap();
        let create_writer = || SegmentWriter::new(create_segments(directory.path()), 1 << 20);
        let device = "crane \"17\"";
        let mut writer = create_writer();
        writer.write_records([create_record(device, 1)]).unwrap();
        writer.write_records([create_record(device, 2)]).unwrap();
        let (file, _) = writer.open_segment.unwrap();
        file.set_len(file.metadata().unwrap().len() - 9).unwrap();
        create_writer()
            .write_records([create_record(device, 3)])
            .unwrap();

        assert_eq!(
            search_times(directory.path(), select_device(device)),
            [1, 3]
        );
    }
}
