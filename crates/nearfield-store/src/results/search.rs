//! Counts and finds results for an operator, away from the event loop.
//!
//! The tables of slices answer a count, except for the few files that a date or a deletion divides. The
//! index shows which results they count twice.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use hashbrown::{HashMap, HashSet};
use nearfield_replication::{Coverage, ResultQuery, StorageError, StoredResult, Window};
use nearfield_wire::binding::strip_binding;
use nearfield_wire::{Identity, Shard};

use super::Results;
use super::duplicates::DuplicateSearch;
use super::file::ResultFile;
use super::lookup::ReadError;
use super::params_filter::{may_contain, truncate_digest};
use super::slices::Slice;
use super::view::View;
use crate::error::Result;
use crate::record::{decode_record, encode_record};
use crate::write_buffer::WriteBuffer;

/// The count and the content bytes of results, by encoded function name and version.
pub type ResultTotals = BTreeMap<(Vec<u8>, Vec<u8>), (u64, u64)>;

#[derive(Default)]
pub struct SearchOutput {
    pub totals: ResultTotals,
    /// The results with the query's parameters, if it names any.
    pub identities: Vec<Identity>,
}

impl SearchOutput {
    fn get_totals(&mut self, function: &[u8], version: &[u8]) -> &mut (u64, u64) {
        (self
            .totals
            .entry((function.into(), strip_binding(version).into())))
        .or_default()
    }

    fn add_result(&mut self, result: &StoredResult, is_listed: bool) {
        let identity = result.get_identity();
        let totals = self.get_totals(identity.function, identity.version);
        *totals = (totals.0 + 1, totals.1 + result.get_content_length() as u64);
        (self.identities).extend(is_listed.then(|| identity.to_identity()));
    }

    fn subtract_result(&mut self, result: &StoredResult) {
        let identity = result.get_identity();
        let totals = self.get_totals(identity.function, identity.version);
        *totals = (totals.0 - 1, totals.1 - result.get_content_length() as u64);
    }
}

/// The results of a store at one time. It needs no flush, so it also works on a full disk.
pub struct ResultSearch {
    results: Arc<Results>,
    query: ResultQuery,
    view: Arc<View>,
    /// The encoded log records of the results that are in no file.
    buffered_records: Vec<u8>,
}

impl ResultSearch {
    /// `buffers` has the current log segment, which is number `segment`, and then the previous one.
    pub(crate) fn new(
        results: Arc<Results>,
        query: ResultQuery,
        segment: u64,
        buffers: [&WriteBuffer; 2],
    ) -> Self {
        let state = results.lock_state();
        let (view, buffer_count) = (state.view.clone(), segment + 1 - state.next_segment);
        drop(state);
        let mut buffered_records = Vec::new();
        for (key, value) in (buffers.iter().take(buffer_count as usize))
            .flat_map(|buffer| buffer.iter_all_results())
        {
            encode_record(key, value, &mut buffered_records);
        }
        Self {
            results,
            query,
            view,
            buffered_records,
        }
    }

    /// Adds each of `blocks` to `output` and passes it to `visit`, until that returns false. It waits for
    /// the disk, and fails once it has passed `deadline`.
    pub fn run_blocks(
        &self,
        blocks: impl Iterator<Item = Range<Shard>>,
        deadline: Instant,
        output: &mut SearchOutput,
        mut visit: impl FnMut(Range<Shard>) -> bool,
    ) -> Result<()> {
        let (mut examined_files, mut counted_files) = (Vec::new(), HashMap::new());
        for (id, file) in &self.view.files {
            check_deadline(deadline)?;
            let coverages = self.compute_coverages(file, deadline)?;
            if coverages.contains(&Coverage::Partial) {
                examined_files.push(file);
            } else if coverages.contains(&Coverage::Full) {
                counted_files.insert(*id, (file, coverages));
            }
        }
        let duplicate_search = DuplicateSearch::new(&self.results, &self.view, |id| {
            counted_files.contains_key(id)
        });
        let buffered_results = self.select_buffered_results();
        for block in blocks {
            let shards = self.query.restrict_shards(&block);
            let mut examined_keys = HashSet::new();
            let mut add_result = |result: &StoredResult| {
                if examined_keys.insert(result.key) {
                    output.add_result(result, self.query.get_params_sha256().is_some());
                }
            };
            (buffered_results.iter())
                .filter(|result| shards.contains(&result.key.get_shard()))
                .for_each(&mut add_result);
            for file in &examined_files {
                check_deadline(deadline)?;
                self.examine_file(file, &shards, &mut add_result)?;
            }
            for (file, coverages) in counted_files.values() {
                check_deadline(deadline)?;
                self.count_file(file, coverages, &shards, output)?;
            }
            for shards in self.query.iter_shard_ranges(&block) {
                let duplicates =
                    duplicate_search.read_duplicates(shards, examined_keys.iter().copied());
                for result in duplicates.map_err(|error| self.repair_index(error))? {
                    if self.query.matches(&result) && !examined_keys.insert(result.key) {
                        output.subtract_result(&result);
                    }
                }
            }
            if !visit(block) {
                break;
            }
        }
        Ok(())
    }

    fn read_slices(&self, file: &ResultFile, shards: &Range<Shard>) -> Result<Vec<Slice>> {
        let mut slices = file.read_slices(shards, &(0..Window::MAX))?;
        slices.retain(|slice| self.query.has_shard(slice.summary.shard));
        Ok(slices)
    }

    /// Visits the results of `shards` in `file` that the query selects.
    fn examine_file(
        &self,
        file: &ResultFile,
        shards: &Range<Shard>,
        mut visit: impl FnMut(&StoredResult),
    ) -> Result<()> {
        let slices = self.read_slices(file, shards)?;
        for run in slices.chunk_by(|left, right| left.get_range().end == right.offset) {
            self.results.visit_slices(file, run, |_, result| {
                if self.query.matches(&result) {
                    visit(&result);
                }
            })?;
        }
        Ok(())
    }

    /// Adds the counts of `shards` in the table of `file` to `output`, for the fully covered groups.
    fn count_file(
        &self,
        file: &ResultFile,
        coverages: &[Coverage],
        shards: &Range<Shard>,
        output: &mut SearchOutput,
    ) -> Result<()> {
        let mut sums = vec![(0, 0); coverages.len()];
        for count in (self.read_slices(file, shards)?.iter()).flat_map(|slice| &slice.group_counts)
        {
            let sum = &mut sums[count.group_index as usize];
            *sum = (sum.0 + count.result_count, sum.1 + count.content_bytes);
        }
        for (((group, _), coverage), sum) in file.footer.groups.iter().zip(coverages).zip(sums) {
            if *coverage == Coverage::Full && sum.0 > 0 {
                let totals = output.get_totals(&group.function, &group.version);
                *totals = (totals.0 + sum.0, totals.1 + sum.1);
            }
        }
        Ok(())
    }

    /// Replaces the index file that has caused an error, so that the next search succeeds.
    fn repair_index(&self, (error, run): ReadError) -> StorageError {
        let repair = run.map(|run| self.results.replace_damaged_run(&run, error.clone()));
        repair.and_then(Result::err).unwrap_or(error)
    }

    fn select_buffered_results(&self) -> Vec<StoredResult> {
        let mut records = &self.buffered_records[..];
        std::iter::from_fn(|| decode_record(&mut records))
            .filter_map(|(key, value)| StoredResult::decode_entry(&key[1..], value?))
            .filter(|result| self.query.matches(result))
            .collect()
    }

    /// Returns the coverage of each group of `file`.
    fn compute_coverages(&self, file: &ResultFile, deadline: Instant) -> Result<Vec<Coverage>> {
        let has_params = |digest| {
            check_deadline(deadline)?;
            may_contain(
                &file.stored,
                &file.footer.params_filter,
                truncate_digest(digest),
            )
        };
        let applied_number = file.footer.deletion_number;
        let mut coverages = Vec::new();
        for (group, _) in &file.footer.groups {
            let mut coverage = self.query.compute_coverage(group, applied_number);
            if coverage == Coverage::Full {
                for digest in self.query.iter_deleted_params(group, applied_number) {
                    if has_params(digest)? {
                        coverage = Coverage::Partial;
                        break;
                    }
                }
            }
            coverages.push(coverage);
        }
        match self.query.get_params_sha256() {
            Some(digest) if coverages.contains(&Coverage::Partial) && !has_params(digest)? => {
                Ok(Vec::new())
            }
            _ => Ok(coverages),
        }
    }
}

fn check_deadline(deadline: Instant) -> Result<()> {
    match Instant::now() < deadline {
        true => Ok(()),
        false => Err(StorageError::Io(
            "the search of the results has timed out".into(),
        )),
    }
}
