//! Verifies every result file in turn.

use std::sync::atomic::Ordering;

use nearfield_replication::{StorageError, Window};
use nearfield_wire::Shard;

use super::file::{Footer, ResultFile};
use super::index::{Prefix, Run};
use super::reader::SliceReader;
use super::slices::{Slice, read_slices};
use super::{FileId, Results, params_filter};
use crate::error::Result;

/// One pass over the files that exist at its start, in random order. Newer ones are copies of verified records.
pub(crate) struct ResultScrub {
    remaining_ids: Vec<FileId>,
    /// The file whose records are being verified.
    current: Option<(FileId, SliceReader)>,
}

impl ResultScrub {
    pub fn new(results: &Results) -> Self {
        Self {
            remaining_ids: results.get_view().files.keys().copied().collect(),
            current: None,
        }
    }

    /// Verifies the next part, and returns its length unless the pass has ended.
    pub fn run_step(&mut self, results: &Results) -> Result<Option<u64>> {
        let (id, reader) = match self.current.take() {
            Some((id, reader)) => (Some(id), Some(reader)),
            None => (self.remaining_ids.pop(), None),
        };
        let Some(id) = id else {
            return Ok(None);
        };
        let Some(file) = results.get_view().files.get(&id).cloned() else {
            return Ok(Some(0));
        };
        if let Some(mut reader) = reader {
            let stored = file.stored.bypass_page_cache();
            let byte_count = reader.visit_next_records(results, &stored, |_, _| {})?;
            self.current = (!reader.is_finished()).then_some((id, reader));
            return Ok(Some(byte_count));
        }
        match verify_metadata(&file) {
            // The rewrite verifies the records.
            Err(error @ StorageError::Corrupt(_)) => {
                tracing::warn!(%error, "rewriting a result file whose tables are corrupt");
                file.needs_rewrite.store(true, Ordering::Relaxed);
            }
            slices => self.current = Some((id, SliceReader::new(&slices?))),
        }
        Ok(Some(file.get_length() - file.footer.record_bytes))
    }
}

/// Reads all that follows the records, and returns the slices. A rewrite derives it from the records.
fn verify_metadata(file: &ResultFile) -> Result<Vec<Slice>> {
    let stored = file.stored.bypass_page_cache();
    let footer: Footer = stored.read_footer()?;
    params_filter::verify_filter(&stored, &footer.params_filter)?;
    let slices = read_slices(&stored, footer.slices, &(0..Shard::MAX), &(0..Window::MAX))?;
    let run = Run::open(stored.into(), &footer.run, Vec::new())?;
    (run.iter_entries(0..Prefix::MAX)).try_for_each(|entry| entry.map(drop))?;
    Ok(slices)
}
