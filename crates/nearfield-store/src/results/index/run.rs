//! A run: sorted entries in checksummed pages, followed by the first prefix of each page.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use nearfield_wire::Shard;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::bloom::BloomFilter;
use crate::error::{JobResult, Result, build_corruption_error};
use crate::file_reads::STEP_BYTES;
use crate::results::directory::{FileId, FileWriter, StoredFile};

const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 8;
pub(in crate::results) const ENTRY_BYTES: usize = 12;
const ENTRIES_PER_PAGE: usize = (PAGE_BYTES - CHECKSUM_BYTES) / ENTRY_BYTES;
const OFFSET_BITS: u32 = 26;
/// Every record of a file starts below this offset.
pub(in crate::results) const MAX_OFFSET: u64 = 1 << OFFSET_BITS;
/// The bits of a key's first eight bytes that follow its prefix.
const OMITTED_BITS: u32 = 12;
const REPEATED_BIT: u64 = 1 << 47;
const MAX_PREFIX: Prefix = (1 << 48) - 1;

/// The shard of a key and its next 36 bits. Keys and their prefixes have the same order.
pub(in crate::results) type Prefix = u64;

/// `key` may be any bound of a range.
pub(in crate::results) fn compute_prefix(key: &[u8]) -> Prefix {
    let bytes = std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
    (u64::from_be_bytes(bytes) >> OMITTED_BITS).min(MAX_PREFIX)
}

pub(in crate::results) fn get_first_prefix(shard: Shard) -> Prefix {
    Prefix::from(shard) << 48 >> OMITTED_BITS
}

pub(in crate::results) fn get_shard(prefix: Prefix) -> Shard {
    (prefix << OMITTED_BITS >> 48) as Shard
}

/// Returns a bound between the keys with `prefix` and those with a lower one.
pub(in crate::results) fn get_lower_bound(prefix: Prefix) -> [u8; 8] {
    (prefix << OMITTED_BITS).to_be_bytes()
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::results) struct IndexEntry {
    pub prefix: Prefix,
    /// An index in [`Run::file_ids`], of 21 bits.
    pub slot: u32,
    pub offset: u32,
    /// As in the record, so that a search for duplicates need not read that.
    pub is_repeated: bool,
}

impl IndexEntry {
    /// Orders the outputs of several runs. An error comes first, so that no entry passes a missing one.
    pub fn is_ordered(left: &Result<Self>, right: &Result<Self>) -> bool {
        left.as_ref().ok().map(|entry| entry.prefix) < right.as_ref().ok().map(|entry| entry.prefix)
    }

    fn encode(self) -> [u8; ENTRY_BYTES] {
        let location = (u64::from(self.is_repeated) * REPEATED_BIT)
            | u64::from(self.slot) << OFFSET_BITS
            | u64::from(self.offset);
        let bytes = (u128::from(self.prefix) << 48 | u128::from(location)).to_le_bytes();
        *bytes.first_chunk().expect("12 of 16 bytes")
    }

    fn decode(bytes: &[u8; ENTRY_BYTES]) -> Self {
        let mut padded = [0; 16];
        padded[..ENTRY_BYTES].copy_from_slice(bytes);
        let fields = u128::from_le_bytes(padded);
        Self {
            prefix: (fields >> 48) as u64,
            slot: ((fields as u64 % REPEATED_BIT) >> OFFSET_BITS) as u32,
            offset: (fields as u64 % MAX_OFFSET) as u32,
            is_repeated: fields as u64 & REPEATED_BIT != 0,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::results) struct RunLayout {
    pub entry_count: u64,
    pages_offset: u64,
    fences: Range<u64>,
}

/// Appends a run of `entries`, which must be sorted.
pub(in crate::results) fn write_run(
    writer: &mut FileWriter,
    entries: impl Iterator<Item = JobResult<IndexEntry>>,
) -> JobResult<RunLayout> {
    let pages_offset = writer.get_offset().next_multiple_of(PAGE_BYTES as u64);
    let padding_length = (pages_offset - writer.get_offset()) as usize;
    writer.buffer.extend(std::iter::repeat_n(0, padding_length));
    let (mut entries, mut entry_count, mut fences) = (entries.peekable(), 0, Vec::new());
    while let Some(first_entry) = entries.peek() {
        fences.extend(first_entry.iter().map(|entry| entry.prefix));
        let mut page = [0; PAGE_BYTES];
        for (slot, entry) in (page[CHECKSUM_BYTES..].as_chunks_mut().0.iter_mut()).zip(&mut entries)
        {
            *slot = entry?.encode();
            entry_count += 1;
        }
        let checksum = compute_checksum(writer.file.id, writer.get_offset(), &page);
        page[..CHECKSUM_BYTES].copy_from_slice(&checksum);
        writer.buffer.extend_from_slice(&page);
        writer.write_full_steps()?;
    }
    Ok(RunLayout {
        entry_count,
        pages_offset,
        fences: writer.append_block(&fences)?,
    })
}

fn compute_checksum(file_id: FileId, offset: u64, page: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(&page[CHECKSUM_BYTES..], file_id ^ offset).to_le_bytes()
}

/// The locations of all records of some result files.
pub(in crate::results) struct Run {
    /// An index file, or the one result file in `file_ids`.
    pub stored: Arc<StoredFile>,
    /// Some of them may have been deleted.
    pub file_ids: Vec<FileId>,
    pub layout: RunLayout,
    fences: Box<[Prefix]>,
    pub filter: OnceLock<BloomFilter>,
}

impl Run {
    pub fn open(
        stored: Arc<StoredFile>,
        layout: &RunLayout,
        file_ids: Vec<FileId>,
    ) -> Result<Self> {
        Ok(Self {
            fences: stored.read_block(layout.fences.clone())?,
            stored,
            file_ids,
            layout: layout.clone(),
            filter: OnceLock::new(),
        })
    }

    pub fn may_contain(&self, prefix: Prefix) -> bool {
        (self.filter.get()).is_none_or(|filter| filter.may_contain(&prefix.to_le_bytes()))
    }

    /// Iterates over the entries with `prefixes`. The reads start with one page, and then double.
    pub fn iter_entries(
        &self,
        prefixes: Range<Prefix>,
    ) -> impl Iterator<Item = Result<IndexEntry>> {
        let find_page = |prefix| self.fences.partition_point(|fence| *fence < prefix);
        let mut pages = find_page(prefixes.start).saturating_sub(1)..find_page(prefixes.end);
        let mut page_count = 1;
        let batches = std::iter::from_fn(move || {
            let batch = pages.start..pages.end.min(pages.start + page_count);
            (pages.start, page_count) = (batch.end, (2 * page_count).min(STEP_BYTES / PAGE_BYTES));
            (!batch.is_empty()).then(|| self.read_pages(batch, &prefixes))
        });
        itertools::Itertools::flatten_ok(batches)
    }

    fn read_pages(&self, pages: Range<usize>, prefixes: &Range<Prefix>) -> Result<Vec<IndexEntry>> {
        let get_offset = |index: usize| self.layout.pages_offset + (index * PAGE_BYTES) as u64;
        let bytes = (self.stored).read_bytes(get_offset(pages.start)..get_offset(pages.end))?;
        let mut entries = Vec::new();
        for (index, page) in pages.zip(bytes.chunks(PAGE_BYTES)) {
            if !page.starts_with(&compute_checksum(self.stored.id, get_offset(index), page)) {
                let reason = format!("the index page at offset {} is damaged", get_offset(index));
                return Err(build_corruption_error(&self.stored.path, &reason));
            }
            let count = self.layout.entry_count as usize - index * ENTRIES_PER_PAGE;
            let slots = &page[CHECKSUM_BYTES..].as_chunks().0[..count.min(ENTRIES_PER_PAGE)];
            let [start, end] = [prefixes.start, prefixes.end].map(|prefix| {
                slots.partition_point(|slot| IndexEntry::decode(slot).prefix < prefix)
            });
            entries.extend(slots[start..end].iter().map(IndexEntry::decode));
        }
        Ok(entries)
    }
}
