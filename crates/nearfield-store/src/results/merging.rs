//! Deletes the files whose results have ended, rewrites those that have many such, and merges small ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use nearfield_replication::DiscardRules;
use nearfield_wire::Shard;
use nearfield_wire::limits::SHARD_COUNT;

use super::file::ResultFile;
use super::partition::{FULL_FILE_BYTES, Partition};
use super::{Builder, NewFile, Results};
use crate::error::JobResult;
use crate::log::LogPosition;

/// A file is rewritten once this share of it may be discarded.
const MIN_GARBAGE_SHARE: f64 = 0.2;
/// A merge holds its results in memory.
const MAX_MERGE_BYTES: u64 = 2 * FULL_FILE_BYTES;
/// The small files of one partition are merged once they have this length, or this count.
const MIN_MERGE_BYTES: u64 = FULL_FILE_BYTES * 3 / 2;
const MIN_MERGE_FILE_COUNT: usize = 16;
/// A plan examines every footer, so the next one waits this many times as long as it took.
const PLANNING_PAUSE_FACTOR: u32 = 50;

type Files = Vec<Arc<ResultFile>>;

#[derive(Default)]
struct Plan {
    ended_files: Files,
    merges: Vec<Files>,
    rewrites: Files,
}

pub(crate) struct Merger<'a> {
    results: &'a Results,
    /// The inputs of each remaining job of the last plan, from the last job to the first.
    jobs: Vec<Files>,
    rules: Arc<DiscardRules>,
    synced_position: LogPosition,
    next_planning_time: Instant,
}

impl<'a> Merger<'a> {
    pub fn new(results: &'a Results) -> Self {
        Self {
            results,
            jobs: Vec::new(),
            rules: Arc::default(),
            synced_position: LogPosition::default(),
            next_planning_time: Instant::now(),
        }
    }

    /// Runs one job under the durable `rules`, and returns whether any was due. A merge needs
    /// `free_bytes`, and a rewrite, which returns space, only `available_bytes`.
    pub fn run_step(
        &mut self,
        rules: Arc<DiscardRules>,
        synced_position: LogPosition,
        free_bytes: u64,
        available_bytes: u64,
    ) -> JobResult<bool> {
        let start_time = Instant::now();
        if rules.generation != self.results.get_rules().generation {
            self.jobs.clear();
            return Ok(false);
        }
        if rules.get_deletion_number() != self.rules.get_deletion_number() {
            self.next_planning_time = start_time;
        }
        (self.rules, self.synced_position) = (rules, synced_position);
        let view = self.results.get_view();
        (self.results.damage).remove_entries(synced_position, |id| view.files.contains_key(&id));
        drop(view);
        if start_time >= self.next_planning_time {
            let plan = self.create_plan();
            self.next_planning_time = start_time + PLANNING_PAUSE_FACTOR * start_time.elapsed();
            let rewrites = plan.rewrites.into_iter().map(|file| vec![file]);
            self.jobs = rewrites.chain(plan.merges).collect();
            if !plan.ended_files.is_empty() {
                self.replace_files(&plan.ended_files, &[]);
                return Ok(true);
            }
        }
        while let Some(inputs) = self.jobs.pop() {
            let max_bytes = if inputs.len() > 1 {
                free_bytes
            } else {
                available_bytes
            };
            if sum_lengths(&inputs) < max_bytes {
                self.merge_files(&inputs)?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn create_plan(&self) -> Plan {
        let view = self.results.get_view();
        let mut files = Vec::from_iter(
            view.files
                .values()
                .filter(|file| file.is_replaceable.load(Ordering::Acquire)),
        );
        files.sort_by_cached_key(|file| {
            (file
                .footer
                .groups
                .iter()
                .map(|(group, _)| group.max_saved_at))
            .max()
        });
        let (mut plan, mut partitions) = (Plan::default(), BTreeMap::<_, Files>::new());
        for file in files {
            let (groups, unused_share) = (&file.footer.groups, self.compute_unused_share(file));
            if unused_share == 1.0
                || groups
                    .iter()
                    .all(|(group, _)| self.rules.has_group_ended(group))
            {
                plan.ended_files.push(file.clone());
            } else if let Some(is_released) =
                self.results.damage.check_file(file, self.synced_position)
            {
                plan.merges.extend(is_released.then(|| vec![file.clone()]));
            } else if self.estimate_ended_share(file).max(unused_share) >= MIN_GARBAGE_SHARE
                || file.needs_rewrite.load(Ordering::Relaxed)
            {
                plan.rewrites.push(file.clone());
            } else if file.get_length() < FULL_FILE_BYTES {
                let partition = Partition::classify_file(groups, &self.rules);
                partitions.entry(partition).or_default().push(file.clone());
            }
        }
        plan.merges
            .extend(partitions.into_values().filter_map(select_inputs));
        plan
    }

    fn compute_unused_share(&self, file: &ResultFile) -> f64 {
        if !self.rules.has_unused_shards() {
            return 0.0;
        }
        let shards = (0..SHARD_COUNT as Shard).filter(|shard| file.footer.shards.contains(*shard));
        let unused_count = (shards
            .clone()
            .filter(|shard| self.rules.is_shard_unused(*shard)))
        .count();
        unused_count as f64 / shards.count() as f64
    }

    fn estimate_ended_share(&self, file: &ResultFile) -> f64 {
        let ended_lengths = file.footer.groups.iter().map(|(group, length)| {
            *length as f64
                * self
                    .rules
                    .estimate_ended_share(group, file.footer.deletion_number)
        });
        ended_lengths.sum::<f64>() / file.footer.record_bytes as f64
    }

    fn merge_files(&self, inputs: &[Arc<ResultFile>]) -> JobResult<()> {
        let mut builder = Builder::for_background(sum_lengths(inputs));
        for file in inputs {
            self.results.visit_file(file, |record, result| {
                match self.rules.is_discarded(&result) {
                    true => self.record_discard(result.get_counter()),
                    false => builder.add_result(&result, record.dictionary_id, record.frame),
                }
            })?;
        }
        let has_unreleased_damage = |file: &Arc<_>| {
            self.results.damage.check_file(file, self.synced_position) == Some(false)
        };
        if inputs.iter().any(has_unreleased_damage) {
            return Ok(());
        }
        let outputs =
            builder.write_files(self.results, &self.rules, self.rules.get_deletion_number())?;
        self.replace_files(inputs, &outputs);
        Ok(())
    }

    /// Does nothing if the rules have been withdrawn. The inputs stay on the disk until a flush has
    /// changed the catalog, so a crash before that only repeats the job.
    fn replace_files(&self, inputs: &[Arc<ResultFile>], outputs: &[NewFile]) {
        if outputs.is_empty() {
            let groups = inputs.iter().flat_map(|file| &file.footer.groups);
            groups.for_each(|(group, _)| self.record_discard(group.max_counter));
        }
        // Runs and their filters are freed after the lock.
        let _previous_view = self.results.get_view();
        let state = &mut *self.results.lock_state();
        if state.rules.generation != self.rules.generation {
            return;
        }
        let view = Arc::make_mut(&mut state.view);
        view.add_files(outputs);
        view.remove_files(inputs);
        inputs
            .iter()
            .for_each(|file| state.changes.remove_file(file));
        for NewFile { file, .. } in outputs {
            state.changes.add_file(file);
            file.is_replaceable.store(true, Ordering::Release);
        }
    }

    fn record_discard(&self, counter: u64) {
        self.results
            .discarded_counter
            .fetch_max(counter, Ordering::Relaxed);
    }
}

fn sum_lengths(files: &[Arc<ResultFile>]) -> u64 {
    files.iter().map(|file| file.get_length()).sum()
}

/// Returns those of a partition's small `files`, which are ordered by date, that are due for a merge.
fn select_inputs(mut files: Files) -> Option<Files> {
    if sum_lengths(&files) >= MIN_MERGE_BYTES {
        let mut length = 0;
        files.retain(|file| {
            length += file.get_length();
            length <= MAX_MERGE_BYTES
        });
        return Some(files);
    }
    if files.len() < MIN_MERGE_FILE_COUNT {
        return None;
    }
    // A file is merged only with at least as many other bytes, so each byte is rewritten few times.
    files.sort_by_key(|file| file.get_length());
    while files.len() > 2 && 2 * files[files.len() - 1].get_length() > sum_lengths(&files) {
        files.pop();
    }
    Some(files)
}
