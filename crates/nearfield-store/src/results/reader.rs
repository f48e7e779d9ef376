//! Reads a result file's records in order, and compares each slice with the file's table.
//!
//! A record's checksum does not cover its offset, so only that comparison shows that none is missing.

use std::ops::Range;

use nearfield_replication::{SliceSummary, StorageError, StoredResult, Window};
use nearfield_wire::Shard;

use super::Results;
use super::directory::StoredFile;
use super::file::ResultFile;
use super::record::{MAX_RECORD_BYTES, Record, iter_intact_records};
use super::slices::Slice;
use crate::error::Result;
use crate::file_reads::STEP_BYTES;

const _: () = assert!(MAX_RECORD_BYTES < STEP_BYTES);

pub(super) struct SliceReader {
    /// The remaining slices, from the last to the current one.
    slices: Vec<(SliceSummary, Range<u64>)>,
    offset: u64,
    /// Of the records that have been visited in the current slice.
    sum: SliceSummary,
}

impl SliceReader {
    /// `slices` must be adjacent in their file.
    pub fn new(slices: &[Slice]) -> Self {
        Self {
            slices: Vec::from_iter(
                (slices.iter().rev()).map(|slice| (slice.summary, slice.get_range())),
            ),
            offset: slices.first().map_or(0, |slice| slice.offset),
            sum: SliceSummary::default(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.slices.is_empty()
    }

    /// Visits the next intact records of `file`, as many as one read covers, and returns the length that it
    /// has passed. The shard of each slice that differs from the table is added to the damage of `results`.
    pub fn visit_next_records(
        &mut self,
        results: &Results,
        file: &StoredFile,
        mut visit: impl FnMut(Record, StoredResult),
    ) -> Result<u64> {
        let start = self.offset;
        let end = (self.slices.first()).map_or(start, |(_, range)| range.end);
        let end = end.min(start + STEP_BYTES as u64);
        let bytes = file.read_damaged_bytes(start..end)?;
        while let Some((expected, range)) = self.slices.last() {
            let available_end = end.min(range.end);
            while self.offset < available_end {
                let mut remainder =
                    &bytes[(self.offset - start) as usize..(available_end - start) as usize];
                let is_cut = end < range.end && remainder.len() < MAX_RECORD_BYTES;
                let Some(record) = Record::decode_with_checksum(file.id, &mut remainder) else {
                    if is_cut {
                        break;
                    }
                    self.offset += 1;
                    continue;
                };
                self.offset += record.get_stored_length() as u64;
                let (result, _) = results.decode_record(record)?;
                let summary = result.summarize(record.get_stored_length());
                if (summary.window, summary.shard) == (expected.window, expected.shard) {
                    self.sum.add_slice(&summary);
                    visit(record, result);
                }
            }
            if self.offset < range.end {
                break;
            }
            let sum = std::mem::take(&mut self.sum);
            if (sum.byte_count, sum.digest) != (expected.byte_count, expected.digest) {
                results.damage.add_shard(file, expected.shard);
            }
            self.slices.pop();
        }
        Ok(self.offset - start)
    }
}

impl Results {
    /// Visits the intact records of `slices`, which must be adjacent in `file`.
    pub(super) fn visit_slices(
        &self,
        file: &ResultFile,
        slices: &[Slice],
        mut visit: impl FnMut(Record, StoredResult),
    ) -> Result<()> {
        let mut reader = SliceReader::new(slices);
        while !reader.is_finished() {
            reader.visit_next_records(self, &file.stored, &mut visit)?;
        }
        Ok(())
    }

    /// Visits the intact records of `file`. If its table of slices is damaged, all of them must be intact.
    pub(super) fn visit_file(
        &self,
        file: &ResultFile,
        mut visit: impl FnMut(Record, StoredResult),
    ) -> Result<()> {
        let error = match file.read_slices(&(0..Shard::MAX), &(0..Window::MAX)) {
            Err(error @ StorageError::Corrupt(_)) => error,
            slices => return self.visit_slices(file, &slices?, visit),
        };
        let contents = file.stored.read_bytes(0..file.footer.record_bytes)?;
        let mut entry_keys = hashbrown::HashSet::new();
        for record in iter_intact_records(file.get_id(), &contents) {
            let (result, _) = self.decode_record(record)?;
            entry_keys.insert(result.encode_entry_key());
            visit(record, result);
        }
        match entry_keys.len() as u64 == file.footer.run.entry_count {
            true => Ok(()),
            false => Err(error),
        }
    }
}
