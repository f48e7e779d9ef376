//! Stored keys. All tables share one log. All but `Results` share one tree, so that a flush is atomic.

use arrayvec::ArrayVec;
use nearfield_replication::Table;

const MAX_STORED_KEY_BYTES: usize = 65;
/// The first byte of the keys that name result files. It follows those of the tables.
pub(crate) const CATALOG_PREFIX: u8 = 7;

/// Returns the first byte of every stored key of `table`. It is part of the disk format.
pub(crate) const fn get_prefix(table: Table) -> u8 {
    match table {
        Table::Outcomes => 0,
        Table::Segments => 1,
        Table::Changes => 2,
        Table::Claims => 3,
        Table::Metadata => 4,
        Table::Expiry => 5,
        Table::Results => 6,
    }
}

#[inline]
pub(crate) fn encode_key(table: Table, key: &[u8]) -> ArrayVec<u8, MAX_STORED_KEY_BYTES> {
    let mut stored_key = ArrayVec::new();
    stored_key.push(get_prefix(table));
    stored_key
        .try_extend_from_slice(key)
        .expect("keys are at most 64 bytes long");
    stored_key
}

/// Returns the stored bounds of a scan, which may be longer than any key.
pub(crate) fn encode_range(table: Table, start: &[u8], end: &[u8]) -> [Vec<u8>; 2] {
    [start, end].map(|bound| [&[get_prefix(table)], bound].concat())
}

pub(crate) fn has_table(stored_key: &[u8], table: Table) -> bool {
    stored_key.first() == Some(&get_prefix(table))
}
