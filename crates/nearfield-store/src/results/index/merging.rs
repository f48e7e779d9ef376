//! Merges runs, and builds the filters that they lack.

use std::sync::Arc;

use itertools::Itertools;

use super::{ENTRY_BYTES, IndexEntry, Prefix, Run, build_filter, write_run};
use crate::error::{JobError, JobResult};
use crate::results::directory::FileKind;
use crate::results::{Results, View};

/// Each input has a buffer of up to 350 KiB.
const MAX_INPUT_COUNT: usize = 64;
/// A run is large from this many entries, and from `1 / LARGE_RUN_DIVISOR` of all. Its filter may
/// then be too small, so that it costs reads.
const MIN_LARGE_ENTRY_COUNT: u64 = 1 << 20;
const LARGE_RUN_DIVISOR: u64 = 256;
/// A longer run gets its filter only once those of its inputs are freed.
const MAX_EAGER_FILTER_ENTRY_COUNT: u64 = 1 << 25;

/// Builds one filter or runs one merge, and returns whether either was due.
pub(crate) fn maintain_index(results: &Results, available_bytes: u64) -> JobResult<bool> {
    let view = results.get_view();
    let unfiltered_runs = view.runs.iter().filter(|run| run.filter.get().is_none());
    let unfiltered_run = unfiltered_runs
        .min_by_key(|run| run.layout.entry_count)
        .cloned();
    let mut runs = Vec::from_iter(
        view.runs
            .iter()
            .map(|run| (view.count_live_entries(run), run.clone())),
    );
    runs.sort_by_key(|(count, _)| *count);
    let counts = Vec::from_iter(
        runs.iter()
            .map(|(count, run)| (*count, run.layout.entry_count)),
    );
    let inputs = match unfiltered_run {
        Some(run) => {
            drop((view, runs));
            return repair_after_failure(
                results,
                std::slice::from_ref(&run),
                build_filter(results, &run),
            );
        }
        None => select_inputs(&counts, available_bytes / ENTRY_BYTES as u64),
    };
    let inputs = Vec::from_iter(runs[inputs].iter().map(|(_, run)| run.clone()));
    drop(runs);
    if inputs.is_empty() {
        return Ok(false);
    }
    repair_after_failure(results, &inputs, merge_runs(results, view, &inputs))
}

/// Replaces those of `runs` that have caused a failure.
fn repair_after_failure(
    results: &Results,
    runs: &[Arc<Run>],
    result: JobResult<()>,
) -> JobResult<bool> {
    if let Err(JobError::Fatal(_)) = result {
        for run in runs {
            if let Some(Err(error)) = run.iter_entries(0..Prefix::MAX).find(Result::is_err) {
                return Ok(results.replace_damaged_run(run, error).map(|()| true)?);
            }
        }
    }
    result.map(|()| true)
}

/// Takes the live and the stored entry count of each run, in ascending order of the first.
///
/// A small run is merged once the smaller ones have three times its entries, which writes little. A
/// large one is merged at a quarter, which leaves few runs to read.
fn select_inputs(counts: &[(u64, u64)], max_entry_count: u64) -> std::ops::Range<usize> {
    let total_count: u64 = counts.iter().map(|(count, _)| count).sum();
    let min_large_count = MIN_LARGE_ENTRY_COUNT.max(total_count / LARGE_RUN_DIVISOR);
    let (mut inputs, mut sum) = (0..0, 0);
    for (index, &(count, stored_count)) in counts.iter().enumerate() {
        let threshold = if count < min_large_count {
            3 * count
        } else {
            count / 4
        };
        if sum >= threshold && index < MAX_INPUT_COUNT && sum + count < max_entry_count {
            inputs = 0..index + 1;
        } else if inputs.is_empty() && 2 * count <= stored_count && count < max_entry_count {
            inputs = index..index + 1;
        }
        sum += count;
    }
    inputs
}

fn merge_runs(results: &Results, view: Arc<View>, inputs: &[Arc<Run>]) -> JobResult<()> {
    let mut file_ids = Vec::new();
    let mut assign_slot = |id: &_| {
        view.files.contains_key(id).then(|| {
            file_ids.push(*id);
            file_ids.len() as u32 - 1
        })
    };
    let slots = Vec::from_iter(
        inputs
            .iter()
            .map(|run| Vec::from_iter(run.file_ids.iter().map(&mut assign_slot))),
    );
    // The view would keep deleted files on the disk.
    drop(view);
    let sources = inputs.iter().zip(&slots).map(|(run, slots)| {
        run.iter_entries(0..Prefix::MAX).filter_map_ok(|entry| {
            let slot = slots[entry.slot as usize]?;
            Some(IndexEntry { slot, ..entry })
        })
    });
    let entries =
        sources
            .kmerge_by(IndexEntry::is_ordered)
            .map(|entry| match results.is_stopped() {
                true => Err(JobError::Interrupted),
                false => Ok(entry?),
            });
    let mut writer = results.directory.create_file(FileKind::Index, true)?;
    let layout = write_run(&mut writer, entries)?;
    let stored = writer.finish(&(&layout, &file_ids))?;
    results.directory.sync_entries()?;
    let run = Arc::new(Run::open(stored, &layout, file_ids)?);
    if layout.entry_count <= MAX_EAGER_FILTER_ENTRY_COUNT {
        build_filter(results, &run)?;
    }
    results.update_view(|view| view.replace_runs(inputs, [run]));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_billion_entries_have_few_runs_and_are_rewritten_few_times() {
        const FLUSH_COUNT: u64 = 100_000;
        let (mut counts, mut written_count, mut max_run_count) = (Vec::new(), 0, 0);
        for _ in 0..FLUSH_COUNT {
            counts.insert(0, (10_000, 10_000));
            while let inputs = select_inputs(&counts, u64::MAX)
                && !inputs.is_empty()
            {
                let count = counts.drain(inputs).map(|(count, _)| count).sum();
                counts.push((count, count));
                counts.sort_unstable();
                written_count += count;
            }
            max_run_count = max_run_count.max(counts.len());
        }
        let rewrite_count = written_count / (FLUSH_COUNT * 10_000);
        assert!(
            max_run_count <= 20 && rewrite_count <= 20,
            "{max_run_count} runs, {rewrite_count} rewrites"
        );
    }

    #[test]
    fn a_run_that_is_half_deleted_is_rewritten_if_it_fits() {
        assert_eq!(select_inputs(&[(10, 10), (500, 1000)], 501), 1..2);
        assert!(select_inputs(&[(10, 10), (500, 1000)], 500).is_empty());
        assert!(select_inputs(&[(10, 10), (501, 1000)], u64::MAX).is_empty());
    }
}
