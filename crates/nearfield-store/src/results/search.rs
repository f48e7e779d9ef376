//! Counts and finds results for an operator, away from the event loop.
//!
//! The tables of slices answer a count, except for the few files that a date or a deletion divides.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use hashbrown::HashSet;
use nearfield_replication::{Coverage, ResultQuery, StorageError, StoredResult, Window};
use nearfield_wire::binding::strip_binding;
use nearfield_wire::{Identity, Shard};

use super::Results;
use super::file::ResultFile;
use super::params_filter::{may_contain, truncate_digest};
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
    fn add_totals(
        &mut self,
        function: &[u8],
        version: &[u8],
        result_count: u64,
        content_bytes: u64,
    ) {
        if result_count > 0 {
            let totals = (self
                .totals
                .entry((function.into(), strip_binding(version).into())))
            .or_default();
            *totals = (totals.0 + result_count, totals.1 + content_bytes);
        }
    }
}

/// The results of a store at one time. It needs no flush, so it also works on a full disk.
pub struct ResultSearch {
    results: Arc<Results>,
    query: ResultQuery,
    files: Vec<Arc<ResultFile>>,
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
            files: view.files.values().cloned().collect(),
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
        let mut plans = Vec::new();
        for file in &self.files {
            check_deadline(deadline)?;
            let coverages = self.compute_coverages(file, deadline)?;
            plans.extend(
                (coverages.iter().any(|coverage| *coverage != Coverage::None))
                    .then_some((file, coverages)),
            );
        }
        let buffered_results = self.select_buffered_results();
        for block in blocks {
            let shards = self.query.restrict_shards(&block);
            let mut examined_keys = HashSet::new();
            let mut add_result = |output: &mut SearchOutput, result: &StoredResult| {
                if examined_keys.insert(result.key) {
                    let identity = result.get_identity();
                    output.add_totals(
                        identity.function,
                        identity.version,
                        1,
                        result.get_content_length() as u64,
                    );
                    (output.identities).extend(
                        self.query
                            .get_params_sha256()
                            .map(|_| identity.to_identity()),
                    );
                }
            };
            for result in buffered_results
                .iter()
                .filter(|result| shards.contains(&result.key.get_shard()))
            {
                add_result(output, result);
            }
            for (file, coverages) in &plans {
                check_deadline(deadline)?;
                let mut slices = file.read_slices(&shards, &(0..Window::MAX))?;
                slices.retain(|slice| self.query.has_shard(slice.summary.shard));
                if coverages.contains(&Coverage::Partial) {
                    for run in slices.chunk_by(|left, right| left.get_range().end == right.offset) {
                        file.visit_records(
                            &self.results.damage,
                            run[0].offset..run[run.len() - 1].get_range().end,
                            |record| {
                                let (result, _) = self.results.decode_record(record)?;
                                if self.query.matches(&result) {
                                    add_result(output, &result);
                                }
                                Ok(())
                            },
                        )?;
                    }
                    continue;
                }
                let mut sums = vec![(0, 0); coverages.len()];
                for count in slices.iter().flat_map(|slice| &slice.group_counts) {
                    let sum = &mut sums[count.group_index as usize];
                    *sum = (sum.0 + count.result_count, sum.1 + count.content_bytes);
                }
                for (((group, _), coverage), sum) in
                    file.footer.groups.iter().zip(coverages).zip(sums)
                {
                    if *coverage == Coverage::Full {
                        output.add_totals(&group.function, &group.version, sum.0, sum.1);
                    }
                }
            }
            if !visit(block) {
                break;
            }
        }
        Ok(())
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
