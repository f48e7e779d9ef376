//! The encoding of the tree's values.
//!
//! A compressed outcome is [`MARKER`], the postcard encoding of a dictionary id and a frame, and
//! padding. Any other value is not compressed, as in format 1. Both kinds then pass through [`escape_value`].

use std::borrow::Cow;

use bytes::Bytes;
use lsm_tree::Slice;
use nearfield_replication::Table;

use super::engine::SEPARATED_VALUE_LENGTH;
use super::escaping::{escape_value, unescape_value};
use crate::compression::{Compressor, Dictionaries};
use crate::error::Result;
use crate::key::has_table;

/// A padded encoding of the integer 0. No outcome of format 1 starts with it, because those start
/// with an integer that postcard wrote.
const MARKER: [u8; 2] = [0x80, 0];

pub(super) fn encode_value<'a>(
    compressor: &mut Compressor,
    key: &[u8],
    value: &'a [u8],
) -> Cow<'a, [u8]> {
    if !has_table(key, Table::Outcomes) {
        return escape_value(key, value.into());
    }
    let fields = (
        compressor.dictionary_id,
        &compressor.compress_frame(value)[..],
    );
    let mut encoded = postcard::to_extend(&fields, MARKER.to_vec()).expect("a vector grows");
    // In a value file, an outcome can be salvaged without the tables.
    let min_length = SEPARATED_VALUE_LENGTH as usize;
    encoded.resize(encoded.len().max(min_length), 0);
    match (min_length..=encoded.len()).contains(&value.len()) && !value.starts_with(&MARKER) {
        true => escape_value(key, value.into()),
        false => escape_value(key, encoded.into()),
    }
}

pub(super) fn decode_value(dictionaries: &Dictionaries, key: &[u8], value: Slice) -> Result<Bytes> {
    let value = (unescape_value(key, value))
        .ok_or_else(|| dictionaries.build_error("an escaped value is truncated"))?;
    match value.strip_prefix(&MARKER) {
        Some(fields) if has_table(key, Table::Outcomes) => {
            let (dictionary_id, frame) = postcard::from_bytes(fields)
                .map_err(|_| dictionaries.build_error("a compressed outcome is truncated"))?;
            Ok(dictionaries.decompress_frame(dictionary_id, frame)?.into())
        }
        _ => Ok(Bytes::from_owner(value)),
    }
}
