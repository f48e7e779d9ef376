//! Stored keys. All tables share one tree, so that a flush is atomic across them.

use nearfield_claims::Table;
use smallvec::SmallVec;

/// Returns the first byte of every stored key of `table`. It is part of the disk format.
pub(crate) const fn get_prefix(table: Table) -> u8 {
    match table {
        Table::Outcomes => 0,
        Table::Segments => 1,
        Table::Changes => 2,
        Table::Claims => 3,
        Table::Metadata => 4,
        Table::Expiry => 5,
    }
}

pub(crate) fn encode_key(table: Table, key: &[u8]) -> SmallVec<[u8; 96]> {
    let mut stored_key = SmallVec::new();
    stored_key.push(get_prefix(table));
    stored_key.extend_from_slice(key);
    stored_key
}
