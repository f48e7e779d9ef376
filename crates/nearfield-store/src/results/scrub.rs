//! Verifies every result file in turn.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use nearfield_replication::{StorageError, Window};
use nearfield_wire::Shard;

use super::file::{Footer, ResultFile};
use super::index::Prefix;
use super::{FileId, Results, params_filter};
use crate::error::Result;

/// One pass over the files that exist at its start, in random order. Newer ones are copies of verified records.
pub(crate) struct ResultScrub {
    remaining_ids: Vec<FileId>,
    /// The offset of the next record in the last of those files.
    offset: u64,
}

impl ResultScrub {
    pub fn new(results: &Results) -> Self {
        Self {
            remaining_ids: results.get_view().files.keys().copied().collect(),
            offset: 0,
        }
    }

    /// Verifies the next part, and returns its length unless the pass has ended.
    pub fn run_step(&mut self, results: &Results) -> Result<Option<u64>> {
        let Some(id) = self.remaining_ids.last() else {
            return Ok(None);
        };
        let file: Option<Arc<_>> = results.get_view().files.get(id).cloned();
        if let Some(file) = file
            .as_ref()
            .filter(|file| self.offset < file.footer.record_bytes)
        {
            let mut range = self.offset..file.footer.record_bytes;
            file.visit_next_records(&results.damage, &mut range, |_| Ok(()))?;
            return Ok(Some(
                range.start - std::mem::replace(&mut self.offset, range.start),
            ));
        }
        self.remaining_ids.pop();
        self.offset = 0;
        let Some(file) = file else {
            return Ok(Some(0));
        };
        match verify_metadata(&file) {
            Err(error @ StorageError::Corrupt(_)) => {
                tracing::warn!(%error, "rewriting a result file whose tables are corrupt");
                file.needs_rewrite.store(true, Ordering::Relaxed);
            }
            result => result?,
        }
        Ok(Some(file.get_length() - file.footer.record_bytes))
    }
}

/// Reads all that follows the records. A rewrite derives it from them.
fn verify_metadata(file: &ResultFile) -> Result<()> {
    file.stored.read_footer::<Footer>()?;
    file.read_slices(&(0..Shard::MAX), &(0..Window::MAX))?;
    params_filter::verify_filter(&file.stored, &file.footer.params_filter)?;
    (file.open_run()?.iter_entries(0..Prefix::MAX)).try_for_each(|entry| entry.map(drop))
}
