//! Encodes values so that salvage can recover them from the value files alone.
//!
//! A segment must be long enough to go to a value file, and no value may contain the magic number
//! of a record, which salvage searches for after damage. Other values are stored as they are.
//!
//! An escaped value is a 128-bit hash of its key, the length of its content, the content with a
//! zero after each [`MAGIC_PREFIX`], and padding. The hash distinguishes it from the arbitrary
//! bytes that formats 1 and 2 stored.

use std::borrow::Cow;

use lsm_tree::Slice;
use memchr::memmem;
use nearfield_replication::Table;
use xxhash_rust::xxh3::xxh3_128;

use super::engine::SEPARATED_VALUE_LENGTH;
use super::value_file::RECORD_MAGIC;
use crate::key::has_table;

const MAGIC_PREFIX: &[u8] = RECORD_MAGIC.split_at(RECORD_MAGIC.len() - 1).0;

pub(super) fn escape_value<'a>(key: &[u8], value: Cow<'a, [u8]>) -> Cow<'a, [u8]> {
    let (marker, min_length) = (compute_marker(key), SEPARATED_VALUE_LENGTH as usize);
    let needs_padding = value.len() < min_length && has_table(key, Table::Segments);
    if !needs_padding && !value.starts_with(&marker) && memmem::find(&value, RECORD_MAGIC).is_none()
    {
        return value;
    }
    let content = replace_bytes(&value, MAGIC_PREFIX, &[MAGIC_PREFIX, &[0]].concat());
    let mut escaped = [&marker[..], &(content.len() as u32).to_le_bytes(), &content].concat();
    escaped.resize(escaped.len().max(min_length), 0);
    escaped.into()
}

/// Reverses [`escape_value`]. Returns `None` if `value` is escaped and truncated.
pub(super) fn unescape_value(key: &[u8], value: Slice) -> Option<Slice> {
    let Some(fields) = value.strip_prefix(&compute_marker(key)) else {
        return Some(value);
    };
    let (length, content) = fields.split_first_chunk()?;
    let content = content.get(..u32::from_le_bytes(*length) as usize)?;
    Some(replace_bytes(content, &[MAGIC_PREFIX, &[0]].concat(), MAGIC_PREFIX).into())
}

fn compute_marker(key: &[u8]) -> [u8; 16] {
    xxh3_128(key).to_le_bytes()
}

fn replace_bytes(bytes: &[u8], pattern: &[u8], replacement: &[u8]) -> Vec<u8> {
    let (mut output, mut start) = (Vec::with_capacity(bytes.len()), 0);
    for offset in memmem::find_iter(bytes, pattern) {
        output.extend_from_slice(&bytes[start..offset]);
        output.extend_from_slice(replacement);
        start = offset + pattern.len();
    }
    output.extend_from_slice(&bytes[start..]);
    output
}

#[test]
fn a_value_that_starts_with_its_marker_is_preserved() {
    let value = compute_marker(b"key").repeat(5);
    let escaped = escape_value(b"key", Cow::from(&value));
    assert_eq!(
        unescape_value(b"key", (*escaped).into()),
        Some(value.clone().into())
    );
}
