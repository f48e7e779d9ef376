//! The thread that flushes sealed segments, commits the catalog's changes and measures disk space.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use nearfield_replication::{StoredResult, Table};

use super::Maintenance;
use super::compactor::has_compaction_space;
use crate::error::{JobResult, Result};
use crate::key::has_table;
use crate::log::SealedSegment;
use crate::record::Record;
use crate::results::{Builder, CatalogChanges, NewFile, decode_catalog_key};
use crate::space::Job;
use crate::tree::TreeWriter;

/// At this many runs, compactions stop throttling their writes, and a sweep pauses.
const URGENT_LEVEL_0_RUN_COUNT: usize = 24;
/// Flushes wait at this many runs, since a read of the tree searches each.
const MAX_LEVEL_0_RUN_COUNT: usize = 48;
/// Changes of the catalog wait for a flush until this long after the previous commit. On their own
/// they cost the tree another run.
const MIN_COMMIT_INTERVAL: Duration = Duration::from_secs(1);

/// A failed commit may be durable, so its retry has the same files and changes.
struct Flusher<'a> {
    maintenance: &'a Maintenance,
    writer: TreeWriter<'a>,
    /// The files with the sealed segment's results, once they are written.
    files: Option<Vec<NewFile>>,
    changes: CatalogChanges,
    commit_time: Instant,
}

pub(super) fn run_flushes(maintenance: &Maintenance) -> Result<()> {
    let mut flusher = Flusher {
        maintenance,
        writer: TreeWriter::new(&maintenance.tree)?,
        files: None,
        changes: CatalogChanges::default(),
        commit_time: Instant::now(),
    };
    maintenance.run_steps(Job::Flush, || flusher.run_step())
}

impl Flusher<'_> {
    fn run_step(&mut self) -> JobResult<bool> {
        let Maintenance {
            tree,
            results,
            space,
            ..
        } = self.maintenance;
        let statistics = tree.get_statistics()?;
        let available_bytes = space.measure_usage(&statistics, results)?;
        let run_count = statistics.level_0_run_count;
        let can_compact = has_compaction_space(&statistics, available_bytes);
        (tree.control).set_urgent(run_count >= URGENT_LEVEL_0_RUN_COUNT && can_compact);
        if run_count >= MAX_LEVEL_0_RUN_COUNT && can_compact {
            return Ok(false);
        }
        results.take_changes(&mut self.changes);
        let segment = self.maintenance.lock_state().sealed_segment.clone();
        match segment {
            Some(segment) if available_bytes > 2 * segment.buffer.segment.len() as u64 => {
                self.flush_segment(segment)?
            }
            // The catalog must not name a flush's files without its checkpoint.
            _ if self.files.is_none()
                && !self.changes.is_empty()
                && self.commit_time.elapsed() >= MIN_COMMIT_INTERVAL =>
            {
                self.writer
                    .flush_records(self.changes.iter_records().collect(), None)?;
                self.changes.complete();
                self.maintenance.update_state(|_| {});
            }
            _ => return Ok(false),
        }
        self.commit_time = Instant::now();
        Ok(true)
    }

    fn flush_segment(
        &mut self,
        SealedSegment { buffer, checkpoint }: SealedSegment,
    ) -> JobResult<()> {
        let results = &self.maintenance.results;
        let (result_records, mut records): (Vec<_>, Vec<_>) =
            (buffer.sort_records()).partition(|(key, _)| has_table(key, Table::Results));
        if self.files.is_none() {
            let outcomes = records
                .iter()
                .filter(|(key, _)| has_table(key, Table::Outcomes));
            let values = result_records
                .iter()
                .chain(outcomes)
                .filter_map(|(_, value)| *value);
            (self.writer.compressor)
                .update_dictionary(&Vec::from_iter(values), &self.maintenance.tree.dictionaries)?;
            let files = self.write_results(&result_records)?;
            files
                .iter()
                .for_each(|new| self.changes.add_file(&new.file));
            self.files = Some(files);
        }
        let imported_ids = Vec::from_iter(
            records
                .iter()
                .filter_map(|(key, _)| decode_catalog_key(key)),
        );
        let deleted_segment_count = (records.iter())
            .filter(|(key, value)| value.is_none() && has_table(key, Table::Segments))
            .count();
        records.extend(self.changes.iter_records());
        self.writer.flush_records(records, Some(checkpoint))?;
        self.changes.complete();
        let files = self.files.take().unwrap_or_default();
        results.publish_flush(&files, checkpoint.next_segment);
        (self.maintenance.deleted_segment_count)
            .fetch_add(deleted_segment_count as u64, Ordering::Relaxed);
        // The event loop reuses the buffer as soon as the flush has ended.
        drop(buffer);
        self.maintenance.finish_flush();
        results.release_files(
            files
                .iter()
                .map(|new| new.file.get_id())
                .chain(imported_ids),
        );
        self.maintenance.update_state(|_| {});
        Ok(())
    }

    fn write_results(&mut self, records: &[Record]) -> JobResult<Vec<NewFile>> {
        let (results, compressor) = (&self.maintenance.results, &mut self.writer.compressor);
        let mut builder = Builder::default();
        for (key, value) in records {
            let (result, value) = value
                .and_then(|value| Some((StoredResult::decode_entry(&key[1..], value)?, value)))
                .ok_or_else(|| {
                    self.maintenance
                        .tree
                        .dictionaries
                        .build_error("the log has an invalid result")
                })?;
            builder.add_result(
                &result,
                compressor.dictionary_id,
                &compressor.compress_frame(value),
            );
        }
        builder.write_files(results, &results.get_rules(), 0)
    }
}
