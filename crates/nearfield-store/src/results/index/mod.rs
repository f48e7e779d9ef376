//! The index from keys to records, with 12 bytes for each.
//!
//! Every result file has a run of its own records. Merges of runs give index files, so that a lookup
//! has few runs to search. An index file is only a cache: the catalog does not name it, and the runs
//! of its result files replace it if it is missing or damaged.

mod merging;
mod run;

use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
pub(crate) use merging::maintain_index;
use nearfield_replication::StorageError;
pub(super) use run::{
    ENTRY_BYTES, IndexEntry, MAX_OFFSET, Prefix, Run, RunLayout, compute_prefix, get_first_prefix,
    get_lower_bound, get_shard, write_run,
};

use super::Results;
use super::directory::{FileId, StoredFile};
use super::file::ResultFile;
use crate::bloom::BloomFilter;
use crate::error::{JobError, JobResult, Result};

/// The entries of a run that get twice the usual bits in its filter. Small runs are the most numerous.
const SMALL_RUN_ENTRY_COUNT: u64 = 1 << 20;

fn open_index_file(stored: Arc<StoredFile>) -> Result<Run> {
    let (layout, file_ids): (RunLayout, _) = stored.read_footer()?;
    Run::open(stored, &layout, file_ids)
}

/// Returns runs that cover each of `files` once, and uses as many of `index_files` as possible.
pub(super) fn open_runs(
    files: &HashMap<FileId, Arc<ResultFile>>,
    index_files: Vec<Arc<StoredFile>>,
) -> Result<Vec<Arc<Run>>> {
    let mut candidates = Vec::new();
    for stored in index_files {
        match open_index_file(stored) {
            Ok(run) => candidates.push(run),
            // A crash has interrupted its merge.
            Err(StorageError::Corrupt(_)) => {}
            Err(error) => return Err(error),
        }
    }
    let list_live_ids = |run: &Run| {
        Vec::from_iter(
            run.file_ids
                .iter()
                .copied()
                .filter(|id| files.contains_key(id)),
        )
    };
    candidates.sort_by_cached_key(|run| std::cmp::Reverse(list_live_ids(run).len()));
    let (mut covered_ids, mut runs) = (HashSet::new(), Vec::new());
    for run in candidates {
        let ids = list_live_ids(&run);
        if !ids.is_empty() && !ids.iter().any(|id| covered_ids.contains(id)) {
            covered_ids.extend(ids);
            runs.push(Arc::new(run));
        }
    }
    for file in files
        .values()
        .filter(|file| !covered_ids.contains(&file.get_id()))
    {
        runs.push(Arc::new(file.open_run()?));
    }
    Ok(runs)
}

/// Returns the size of a run's filter. The sizes of large runs fall geometrically, so those of all
/// filters add up to about `max_bytes`.
fn compute_filter_bytes(entry_count: u64, total_count: u64, max_bytes: u64) -> u64 {
    let share = (entry_count as f64 / total_count.max(entry_count) as f64).sqrt() / 2.0;
    let full_bytes = (entry_count + entry_count.min(SMALL_RUN_ENTRY_COUNT)) * 8 / 5;
    full_bytes.min((share * max_bytes as f64) as u64)
}

/// Reads `run`, and gives it a filter.
pub(super) fn build_filter(results: &Results, run: &Run) -> JobResult<()> {
    let (entry_count, total_count) = (run.layout.entry_count, results.get_view().count_entries());
    let byte_count = compute_filter_bytes(entry_count, total_count, results.max_filter_bytes);
    let mut filter = BloomFilter::new(byte_count, entry_count);
    for entry in run.iter_entries(0..Prefix::MAX) {
        if results.is_stopped() {
            return Err(JobError::Interrupted);
        }
        filter.insert_key_exclusively(&entry?.prefix.to_le_bytes());
    }
    let _ = run.filter.set(filter);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_filters_of_a_billion_entries_stay_near_their_limit() {
        let (total_count, max_bytes) = (1_000_000_000, 224 << 20);
        // The most that the merges leave: a fifth per large run, and three small ones of each size.
        let large_counts = (0..4).map(|level| total_count * 4 / 5 / 5_u64.pow(level));
        let small_counts = (0..5).flat_map(|level| [1_000_000 >> (2 * level); 3]);
        let sum: u64 = (large_counts.chain(small_counts))
            .map(|count| compute_filter_bytes(count, total_count, max_bytes))
            .sum();
        assert!((max_bytes * 3 / 4..max_bytes).contains(&sum), "{sum}");
    }
}
