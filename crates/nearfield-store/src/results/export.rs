//! Lists and exports the results of pinned files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use itertools::Itertools;
use nearfield_replication::{CHUNK_BYTES, ResultSnapshot, SliceSummary, Window};
use nearfield_wire::Shard;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Results;
use super::description::{GroupIndexes, describe_result};
use super::file::ResultFile;
use super::reader::SliceReader;
use super::slices::Slice;
use super::view::View;
use crate::compression::DictionaryId;
use crate::error::Result;
use crate::file_reads::STEP_BYTES;

/// An export completes this many shards before the next, which bounds what an importer must remember.
const SHARDS_PER_BLOCK: Shard = 64;

/// A chunk is a checksum, this header and records. An index in `group_names` and a
/// [`Description`](super::description::Description) follow each record.
#[derive(Serialize, Deserialize)]
pub(super) struct ChunkHeader {
    pub window: Window,
    /// The block that has all of the chunk's records.
    pub shards: Range<Shard>,
    pub dictionaries: Vec<(DictionaryId, Bytes)>,
    pub group_names: Vec<[Bytes; 2]>,
}

/// A file that has records of a block, with their reader once that has started.
type Extent = (Arc<ResultFile>, Option<SliceReader>);

/// The [`ResultSnapshot`] of a [`DiskStorage`](crate::DiskStorage). Its first use waits for a flush.
#[derive(Clone)]
pub struct DiskSnapshot {
    results: Arc<Results>,
    /// The first log segment that the snapshot does not need.
    next_segment: u64,
    view: Arc<OnceLock<Result<Arc<View>>>>,
}

impl DiskSnapshot {
    pub(crate) fn new(results: Arc<Results>, next_segment: u64) -> Self {
        Self {
            results,
            next_segment,
            view: Arc::default(),
        }
    }

    fn get_view(&self) -> Result<Arc<View>> {
        (self
            .view
            .get_or_init(|| self.results.wait_for_view(self.next_segment)))
        .clone()
    }
}

impl ResultSnapshot for DiskSnapshot {
    fn list_windows(&self) -> Result<Vec<Window>> {
        let view = self.get_view()?;
        let windows = view.files.values().flat_map(|file| &file.footer.windows);
        Ok(windows.copied().sorted_unstable().dedup().collect())
    }

    fn list_slices(
        &self,
        shards: Range<Shard>,
        windows: Range<Window>,
    ) -> Result<Vec<SliceSummary>> {
        let mut slices = BTreeMap::new();
        for file in self.get_view()?.files.values() {
            for Slice { summary: slice, .. } in file.read_slices(&shards, &windows)? {
                (slices.entry((slice.window, slice.shard)))
                    .and_modify(|sum: &mut SliceSummary| sum.add_slice(&slice))
                    .or_insert(slice);
            }
        }
        Ok(slices
            .into_values()
            .filter(|slice| slice.result_count > 0)
            .collect())
    }

    fn export_chunks(
        &self,
        shards: Range<Shard>,
        window: Window,
    ) -> impl Iterator<Item = Result<Bytes>> + Send + use<> {
        let (snapshot, results) = (self.clone(), self.results.clone());
        let blocks =
            std::iter::once_with(move || list_extents(&*snapshot.get_view()?, &shards, window));
        blocks.flatten_ok().flat_map(move |block| {
            let (results, mut block) = (results.clone(), Some(block));
            std::iter::from_fn(move || {
                let chunk = block.take()?.and_then(|(shards, mut extents)| {
                    let chunk = read_chunk(&results, window, shards.clone(), &mut extents)?;
                    block = (!extents.is_empty()).then_some(Ok((shards, extents)));
                    Ok(chunk)
                });
                Some(chunk)
            })
        })
    }
}

/// Returns each block of `shards` that has records in `window`, with their extents.
fn list_extents(
    view: &View,
    shards: &Range<Shard>,
    window: Window,
) -> Result<Vec<(Range<Shard>, Vec<Extent>)>> {
    let get_block = |slice: &Slice| slice.summary.shard / SHARDS_PER_BLOCK * SHARDS_PER_BLOCK;
    let mut blocks = BTreeMap::<_, Vec<_>>::new();
    for file in view.files.values() {
        let slices = file.read_slices(shards, &(window..window.saturating_add(1)))?;
        for start in slices.iter().map(get_block).dedup() {
            blocks.entry(start).or_default().push((file.clone(), None));
        }
    }
    let limit_block =
        |start: Shard| start.max(shards.start)..shards.end.min(start + SHARDS_PER_BLOCK);
    Ok(Vec::from_iter(
        blocks
            .into_iter()
            .map(|(start, extents)| (limit_block(start), extents)),
    ))
}

/// Moves records from `extents` to a chunk.
fn read_chunk(
    results: &Results,
    window: Window,
    shards: Range<Shard>,
    extents: &mut Vec<Extent>,
) -> Result<Bytes> {
    let (mut records, mut dictionary_ids) = (Vec::new(), BTreeSet::new());
    let (mut group_names, mut group_indexes) = (Vec::new(), GroupIndexes::default());
    while records.len() < CHUNK_BYTES - STEP_BYTES * 5 / 4
        && let Some((file, reader)) = extents.pop()
    {
        let mut reader = match reader {
            Some(reader) => reader,
            None => {
                SliceReader::new(&file.read_slices(&shards, &(window..window.saturating_add(1)))?)
            }
        };
        reader.visit_next_records(results, &file.stored, |record, result| {
            dictionary_ids.insert(record.dictionary_id);
            record.encode(&mut records);
            let (name, description) = describe_result(&result);
            let add_group = || group_names.push(name.map(Bytes::copy_from_slice));
            let group_index = group_indexes.find_index(name, add_group);
            postcard::to_io(&(group_index, description), &mut records).expect("a vector grows");
        })?;
        extents.extend((!reader.is_finished()).then_some((file, Some(reader))));
    }
    let read_dictionary = |id| {
        Ok((
            id,
            results.dictionaries.load_dictionary(id)?.content.clone(),
        ))
    };
    let header = ChunkHeader {
        window,
        shards,
        dictionaries: dictionary_ids
            .into_iter()
            .map(read_dictionary)
            .collect::<Result<_>>()?,
        group_names,
    };
    let mut chunk = postcard::to_extend(&header, vec![0; 8]).expect("a vector grows");
    chunk.extend_from_slice(&records);
    let checksum = xxh3_64(&chunk[8..]);
    chunk[..8].copy_from_slice(&checksum.to_le_bytes());
    Ok(chunk.into())
}
