//! Finds the results that have several copies, in the index.
//!
//! A recovery stores a result again under a higher ballot, and an import may repeat a recent write.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use nearfield_replication::StoredResult;
use nearfield_wire::{Key, Shard};

use super::index::{IndexEntry, Prefix, Run, compute_prefix, get_first_prefix, get_shard};
use super::lookup::{EntryReader, ReadError};
use super::view::View;
use super::{FileId, Results};

/// A search in some of the files of a view. It ignores repeated records.
pub(super) struct DuplicateSearch<'a> {
    results: &'a Results,
    view: &'a View,
    /// Each with whether the file in each slot is selected.
    runs: Vec<(&'a Arc<Run>, Vec<bool>)>,
}

impl<'a> DuplicateSearch<'a> {
    pub fn new(
        results: &'a Results,
        view: &'a View,
        is_selected: impl Fn(&FileId) -> bool,
    ) -> Self {
        let runs = (view.runs.iter())
            .map(|run| (run, Vec::from_iter(run.file_ids.iter().map(&is_selected))))
            .filter(|(_, selected_slots)| selected_slots.contains(&true))
            .collect();
        Self {
            results,
            view,
            runs,
        }
    }

    /// Returns at least the results of `shards` whose key another of them has too, or is among `keys`.
    /// It reads the whole index of `shards`.
    pub fn read_duplicates(
        &self,
        shards: Range<Shard>,
        keys: impl Iterator<Item = Key>,
    ) -> Result<Vec<StoredResult>, ReadError> {
        let mut duplicates = Vec::new();
        if self.runs.is_empty() {
            return Ok(duplicates);
        }
        let mut reader = EntryReader::new(self.results, self.view);
        for prefix in self.find_shared_prefixes(shards, keys)? {
            for (run, selected_slots) in &self.runs {
                if !run.may_contain(prefix) {
                    continue;
                }
                for entry in iter_selected_entries(run, selected_slots, prefix..prefix + 1) {
                    let found = reader.read_entry((run, entry?))?;
                    duplicates.extend(found.map(|(result, _)| result));
                }
            }
        }
        Ok(duplicates)
    }

    fn find_shared_prefixes(
        &self,
        shards: Range<Shard>,
        keys: impl Iterator<Item = Key>,
    ) -> Result<Vec<Prefix>, ReadError> {
        let mut key_prefixes = keys
            .map(|key| (key.get_shard(), compute_prefix(&key.0)))
            .into_group_map();
        let range = get_first_prefix(shards.start)..get_first_prefix(shards.end);
        let mut sources = Vec::from_iter(self.runs.iter().map(|(run, selected_slots)| {
            iter_selected_entries(run, selected_slots, range.clone()).peekable()
        }));
        let (mut prefixes, mut shared_prefixes) = (Vec::new(), Vec::new());
        for shard in shards {
            let is_due = |entry: &Result<IndexEntry, _>| !matches!(entry, Ok(entry) if get_shard(entry.prefix) > shard);
            prefixes.clear();
            prefixes.extend(key_prefixes.remove(&shard).into_iter().flatten());
            for source in &mut sources {
                while let Some(entry) = source.next_if(is_due) {
                    prefixes.push(entry?.prefix);
                }
            }
            // The stable sort merges the sources, each of which is ordered.
            prefixes.sort();
            let groups = prefixes
                .chunk_by(Prefix::eq)
                .filter(|group| group.len() > 1);
            shared_prefixes.extend(groups.map(|group| group[0]));
        }
        Ok(shared_prefixes)
    }
}

fn iter_selected_entries(
    run: &Arc<Run>,
    selected_slots: &[bool],
    prefixes: Range<Prefix>,
) -> impl Iterator<Item = Result<IndexEntry, ReadError>> {
    (run.iter_entries(prefixes))
        .filter_ok(|entry| !entry.is_repeated && selected_slots[entry.slot as usize])
        .map(|entry| entry.map_err(|error| (error, Some(run.clone()))))
}
