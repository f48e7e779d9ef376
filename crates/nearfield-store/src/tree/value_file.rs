//! Reads a separated value by its address, which `lsm-tree` offers only through a table lookup.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use xxhash_rust::xxh3::xxh3_128;

use crate::error::{PathContext, Result};

/// A record is a header, the key and the value. The header's checksum covers the other two.
const HEADER_LENGTH: usize = 38;
const CHECKSUM_OFFSET: usize = 4;
const KEY_LENGTH_OFFSET: usize = 28;

/// Returns the file id, record offset and value length that a table holds in place of a value.
pub(super) fn decode_address(indirection: &[u8]) -> Option<(u64, u64, u32)> {
    // The engine writes LEB128 integers, as postcard does.
    let (offset, file_id, length) = postcard::from_bytes(indirection).ok()?;
    Some((file_id, offset, length))
}

/// Reads the record at `offset` with one disk read. Returns `None` unless it is an intact record of
/// `key`, whose value is `value_length` bytes long.
pub(super) fn read_value(
    path: &Path,
    offset: u64,
    key: &[u8],
    value_length: usize,
) -> Result<Option<Bytes>> {
    let file = File::open(path).with_path(path)?;
    posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM).with_path(path)?;
    let value_offset = HEADER_LENGTH + key.len();
    let mut record = vec![0; value_offset + value_length];
    // A short read fails the checksum.
    file.read_at(&mut record, offset).with_path(path)?;
    let (header, body) = record.split_at(HEADER_LENGTH);
    let is_match = header[KEY_LENGTH_OFFSET..].starts_with(&(key.len() as u16).to_le_bytes())
        && body.starts_with(key)
        && header[CHECKSUM_OFFSET..].starts_with(&xxh3_128(body).to_le_bytes());
    Ok(is_match.then(|| Bytes::from(record).slice(value_offset..)))
}
