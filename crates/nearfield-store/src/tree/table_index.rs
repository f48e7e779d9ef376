//! The addresses of the outcomes in one immutable table file, by the hash of their key.

use bytes::Bytes;
use hashbrown::HashMap;
use lsm_tree::{InternalValue, Table as TableFile, ValueType};
use nearfield_claims::Table;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::value_file::{ValueAddress, ValueFiles};
use crate::error::{PathContext, Result};
use crate::key::get_prefix;
use crate::pacer::Pacer;

pub(super) const ENTRY_BYTES: usize = size_of::<Entry>();
const _: () = assert!(ENTRY_BYTES == 12);

pub(super) fn hash_key(key: &[u8], seed: u64) -> u32 {
    xxh3_64_with_seed(key, seed) as u32
}

/// A `value_length` of 0 means that only the table knows the value: it is inline, deleted or too
/// large for these fields.
#[derive(Clone, Copy, Default)]
struct CompactAddress {
    offset: u32,
    file_index: u16,
    value_length: u16,
}

#[derive(Clone, Copy)]
struct Entry {
    hash: u32,
    address: CompactAddress,
}

pub(super) enum Lookup {
    Absent,
    Found(Bytes),
    /// The entry has no address, shares its hash with another key, or is damaged.
    Unknown,
}

pub(super) struct TableIndex {
    /// Sorted by hash.
    entries: Vec<Entry>,
    value_file_ids: Vec<u64>,
}

impl TableIndex {
    pub fn build(table: &TableFile, hash_seed: u64, pacer: &mut Pacer) -> Result<Self> {
        const _: () = assert!(get_prefix(Table::Outcomes) == 0, "outcomes sort first");
        let mut index = Self {
            entries: Vec::with_capacity(table.metadata.item_count as usize),
            value_file_ids: Vec::new(),
        };
        let mut file_indexes = HashMap::new();
        for item in table.scan().with_path(&table.path)? {
            let item = item.with_path(&table.path)?;
            let key = &item.key.user_key;
            if key[0] != get_prefix(Table::Outcomes) {
                break;
            }
            let address = index.compress_address(&item, &mut file_indexes);
            index.entries.push(Entry {
                hash: hash_key(key, hash_seed),
                address: address.unwrap_or_default(),
            });
            pacer.yield_if_due();
        }
        index.entries.sort_unstable_by_key(|entry| entry.hash);
        // Shrinking in place would let the allocator keep up to twice the size.
        index.entries = index.entries.to_vec();
        Ok(index)
    }

    pub fn iter_hashes(&self) -> impl ExactSizeIterator<Item = u32> {
        self.entries.iter().map(|entry| entry.hash)
    }

    pub fn find_value(&self, files: &ValueFiles, key: &[u8], hash: u32) -> Result<Lookup> {
        let first_index = self.count_lower_hashes(hash);
        let mut matches = self.entries[first_index..]
            .iter()
            .take_while(|entry| entry.hash == hash);
        let Some(&Entry { address, .. }) = matches.next() else {
            return Ok(Lookup::Absent);
        };
        if address.value_length == 0 || matches.next().is_some() {
            return Ok(Lookup::Unknown);
        }
        let address = ValueAddress {
            offset: address.offset.into(),
            file_id: self.value_file_ids[usize::from(address.file_index)],
            value_length: address.value_length.into(),
        };
        Ok((files.read_value(address, key)?).map_or(Lookup::Unknown, Lookup::Found))
    }

    /// Hashes are uniform, so each interpolation reduces the error to about its square root.
    fn count_lower_hashes(&self, hash: u32) -> usize {
        const INTERPOLATION_COUNT: usize = 3;
        let entries = &self.entries;
        let estimate_distance = |difference: i64| (difference * entries.len() as i64) >> u32::BITS;
        let mut index = estimate_distance(hash.into()) as usize;
        for _ in 0..INTERPOLATION_COUNT.min(entries.len()) {
            let distance = estimate_distance(i64::from(hash) - i64::from(entries[index].hash));
            index = (index.saturating_add_signed(distance as isize)).min(entries.len() - 1);
        }
        let (left, right) = entries.split_at(index);
        let is_lower = |entry: &&Entry| entry.hash < hash;
        index + right.iter().take_while(is_lower).count()
            - left
                .iter()
                .rev()
                .take_while(|entry| !is_lower(entry))
                .count()
    }

    fn compress_address(
        &mut self,
        item: &InternalValue,
        file_indexes: &mut HashMap<u64, usize>,
    ) -> Option<CompactAddress> {
        if item.key.value_type != ValueType::Indirection {
            return None;
        }
        let ValueAddress {
            offset,
            file_id,
            value_length,
        } = postcard::from_bytes(&item.value).ok()?;
        let file_index = *file_indexes.entry(file_id).or_insert_with(|| {
            self.value_file_ids.push(file_id);
            self.value_file_ids.len() - 1
        });
        Some(CompactAddress {
            offset: offset.try_into().ok()?,
            file_index: file_index.try_into().ok()?,
            value_length: value_length.try_into().ok()?,
        })
    }
}
