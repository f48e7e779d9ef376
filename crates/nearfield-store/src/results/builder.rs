//! Collects results in memory, and writes them to new files. Flushes, merges and imports all use it.

use std::cmp::Reverse;
use std::sync::Arc;

use hashbrown::HashMap;
use itertools::Itertools;
use nearfield_replication::{
    DiscardRules, ResultFacts, ResultGroup, SliceSummary, StoredResult, Window,
};

use super::Results;
use super::description::{Description, GroupIndexes, GroupName, describe_result};
use super::directory::FileKind;
use super::file::{Footer, ResultFile, ShardBitmap};
use super::index::{IndexEntry, MAX_OFFSET, Prefix, Run, build_filter, compute_prefix, write_run};
use super::params_filter::{ParamsHash, write_filter};
use super::partition::Partition;
use super::record::Record;
use super::slices::{GroupCount, Slice, append_record, write_slices};
use crate::compression::DictionaryId;
use crate::error::JobResult;

/// Few records are shorter. Growing [`Builder::items`] would leave its earlier buffers resident.
const SMALL_RECORD_BYTES: usize = 128;

/// A durable file that no read finds yet.
#[derive(Clone)]
pub(crate) struct NewFile {
    pub file: Arc<ResultFile>,
    pub(super) run: Arc<Run>,
}

#[derive(Clone, Copy)]
struct Item {
    window: Window,
    prefix: Prefix,
    digest: u64,
    params_hash: ParamsHash,
    /// The offset of the record in [`Builder::records`].
    offset: usize,
    /// An index in [`Builder::groups`].
    group_index: u32,
    partition_index: u32,
    facts: ResultFacts,
}

#[derive(Default)]
pub(crate) struct Builder {
    records: Vec<u8>,
    items: Vec<Item>,
    /// Each with the length of its records.
    groups: Vec<(ResultGroup, u64)>,
    group_indexes: GroupIndexes,
    is_background: bool,
}

impl Builder {
    /// Returns a builder for which no flush waits. Its writes have pauses.
    pub fn for_background(byte_count: u64) -> Self {
        Self {
            is_background: true,
            records: Vec::with_capacity(byte_count as usize),
            items: Vec::with_capacity(byte_count as usize / SMALL_RECORD_BYTES),
            ..Self::default()
        }
    }

    pub fn get_length(&self) -> u64 {
        self.records.len() as u64
    }

    /// `frame` must be the value of `result`, compressed with a durable dictionary of this store.
    pub fn add_result(&mut self, result: &StoredResult, dictionary_id: DictionaryId, frame: &[u8]) {
        let record = Record {
            key: result.key,
            is_repeated: result.is_repeated,
            dictionary_id,
            frame,
        };
        let (group_name, description) = describe_result(result);
        self.add_record(record, group_name, description);
    }

    pub(super) fn add_record(
        &mut self,
        record: Record,
        group_name: GroupName,
        Description { facts, params_hash }: Description,
    ) {
        let add_group = || {
            self.groups
                .push((ResultGroup::new(group_name[0], group_name[1]), 0))
        };
        let group_index = self.group_indexes.find_index(group_name, add_group);
        let (group, length) = &mut self.groups[group_index as usize];
        group.add_result(&facts);
        *length += record.get_stored_length() as u64;
        self.items.push(Item {
            window: facts.get_window(),
            prefix: compute_prefix(&record.key.0),
            digest: facts.compute_digest(record.key),
            offset: self.records.len(),
            group_index,
            partition_index: 0,
            params_hash,
            facts,
        });
        record.encode(&mut self.records);
    }

    /// Writes and syncs the files, and empties the builder. No result may be selected by a deletion up to `deletion_number`.
    pub fn write_files(
        &mut self,
        results: &Results,
        rules: &DiscardRules,
        deletion_number: u64,
    ) -> JobResult<Vec<NewFile>> {
        self.sort_items(rules);
        let mut files = Vec::new();
        for mut items in self
            .items
            .chunk_by(|left, right| left.partition_index == right.partition_index)
        {
            while !items.is_empty() {
                files.push(self.write_file(results, &mut items, deletion_number)?);
            }
        }
        if !files.is_empty() {
            results.directory.sync_entries()?;
        }
        self.records.clear();
        self.items.clear();
        (self.groups, self.group_indexes) = Default::default();
        Ok(files)
    }

    /// Orders the items as in the files, and drops those that another makes redundant.
    fn sort_items(&mut self, rules: &DiscardRules) {
        let (partitions, mut indexes) = (
            Partition::assign_groups(&self.groups, rules),
            HashMap::new(),
        );
        for item in &mut self.items {
            let partition = partitions[item.group_index as usize].with_date(item.facts.saved_at);
            let next_index = indexes.len() as u32;
            item.partition_index = *indexes.entry(partition).or_insert(next_index);
        }
        let get_position = |item: &Item| (item.partition_index, item.window, item.prefix);
        // Equal records become adjacent. A lookup takes two of them in one file for damage.
        let get_copy_order = |item: &Item| {
            let key = decode_record(&self.records, item).key;
            (key, Reverse(item.facts.get_rank()), item.facts.saved_at)
        };
        self.items.sort_unstable_by(|left, right| {
            (get_position(left).cmp(&get_position(right)))
                .then_with(|| get_copy_order(left).cmp(&get_copy_order(right)))
        });
        self.items.dedup_by(|lower, kept| {
            get_position(lower) == get_position(kept)
                && decode_record(&self.records, lower).key == decode_record(&self.records, kept).key
                && kept.facts.absorb_copy(&lower.facts)
        });
    }

    /// Writes as many of the first `items` as fit in a file, and removes them.
    fn write_file(
        &self,
        results: &Results,
        items: &mut &[Item],
        deletion_number: u64,
    ) -> JobResult<NewFile> {
        let mut writer = results
            .directory
            .create_file(FileKind::Results, self.is_background)?;
        let (mut entries, mut slices) = (Vec::new(), Vec::<Slice>::new());
        let (mut groups, mut group_indexes, mut params_hashes) =
            (Vec::new(), HashMap::new(), Vec::new());
        while writer.get_offset() < MAX_OFFSET
            && let Some(item) = items.split_off_first()
        {
            let record = decode_record(&self.records, item);
            let (byte_count, result_count) = (
                record.get_stored_length() as u64,
                u64::from(!record.is_repeated),
            );
            let group_index = *group_indexes.entry(item.group_index).or_insert_with(|| {
                groups.push((self.groups[item.group_index as usize].0.to_empty(), 0));
                groups.len() as u32 - 1
            });
            let (group, length) = &mut groups[group_index as usize];
            group.add_result(&item.facts);
            *length += byte_count;
            let summary = SliceSummary {
                window: item.window,
                shard: record.key.get_shard(),
                result_count,
                byte_count,
                digest: result_count * item.digest,
            };
            let count = GroupCount {
                group_index,
                result_count,
                content_bytes: result_count * u64::from(item.facts.content_length),
            };
            append_record(&mut slices, summary, count);
            params_hashes.push(item.params_hash);
            entries.push(IndexEntry {
                prefix: item.prefix,
                slot: 0,
                offset: writer.get_offset() as u32,
                is_repeated: record.is_repeated,
            });
            record.encode_with_checksum(writer.file.id, &mut writer.buffer);
            writer.write_full_steps()?;
        }
        entries.sort_unstable();
        let footer = Footer {
            groups,
            windows: slices
                .iter()
                .map(|slice| slice.summary.window)
                .dedup()
                .collect(),
            shards: ShardBitmap::new(slices.iter().map(|slice| slice.summary.shard)),
            deletion_number,
            record_bytes: writer.get_offset(),
            run: write_run(&mut writer, entries.into_iter().map(Ok))?,
            slices: write_slices(&mut writer, &slices)?,
            params_filter: write_filter(&mut writer, &params_hashes)?,
        };
        let file = Arc::new(ResultFile {
            stored: writer.finish(&footer)?,
            footer,
            needs_rewrite: false.into(),
            is_replaceable: false.into(),
        });
        let run = Arc::new(file.open_run()?);
        build_filter(results, &run)?;
        Ok(NewFile { file, run })
    }
}

fn decode_record<'a>(records: &'a [u8], item: &Item) -> Record<'a> {
    let record = Record::decode(&mut &records[item.offset..]).expect("no value exceeds 128 KiB");
    Record {
        is_repeated: item.facts.is_repeated,
        ..record
    }
}
