//! The encoding of one result, in a file or in an exported chunk.
//!
//! A record is its length, its key, a dictionary id and a Zstandard frame. In a file, a checksum
//! precedes it. That is seeded with the file's random id, so no content can imitate a record.

use nearfield_wire::Key;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::FileId;
use crate::compression::DictionaryId;

pub(super) const CHECKSUM_BYTES: usize = 8;
/// Exceeds every record with its checksum.
pub(super) const MAX_RECORD_BYTES: usize = 192 << 10;
const HEADER_BYTES: usize = 40;
/// The bit of the length field that stands for [`Record::is_repeated`].
const REPEATED_BIT: u32 = 1 << 31;

#[derive(Clone, Copy)]
pub(super) struct Record<'a> {
    pub key: Key,
    pub is_repeated: bool,
    pub dictionary_id: DictionaryId,
    pub frame: &'a [u8],
}

impl<'a> Record<'a> {
    pub fn encode(&self, output: &mut Vec<u8>) {
        let length = (HEADER_BYTES + self.frame.len()) as u32;
        let flag = if self.is_repeated { REPEATED_BIT } else { 0 };
        output.extend_from_slice(&(length | flag).to_le_bytes());
        output.extend_from_slice(&self.key.0);
        output.extend_from_slice(&self.dictionary_id.to_le_bytes());
        output.extend_from_slice(self.frame);
    }

    /// Removes the first record from `bytes`.
    pub fn decode(bytes: &mut &'a [u8]) -> Option<Self> {
        let (field, record) = bytes.split_first_chunk()?;
        let field = u32::from_le_bytes(*field);
        let (key, record) = record.split_first_chunk()?;
        let (dictionary_id, record) = record.split_first_chunk()?;
        let length = Some((field & !REPEATED_BIT) as usize).filter(|length| {
            (HEADER_BYTES + 1..MAX_RECORD_BYTES - CHECKSUM_BYTES).contains(length)
        })?;
        let (frame, remainder) = record.split_at_checked(length - HEADER_BYTES)?;
        *bytes = remainder;
        Some(Self {
            key: Key(*key),
            is_repeated: field & REPEATED_BIT != 0,
            dictionary_id: u32::from_le_bytes(*dictionary_id),
            frame,
        })
    }

    pub fn encode_with_checksum(&self, file_id: FileId, output: &mut Vec<u8>) {
        let start = output.len() + CHECKSUM_BYTES;
        output.resize(start, 0);
        self.encode(output);
        let checksum = xxh3_64_with_seed(&output[start..], file_id);
        output[start - CHECKSUM_BYTES..start].copy_from_slice(&checksum.to_le_bytes());
    }

    /// Removes the first record from `bytes`, unless it is damaged or incomplete.
    pub fn decode_with_checksum(file_id: FileId, bytes: &mut &'a [u8]) -> Option<Self> {
        let (checksum, body) = bytes.split_first_chunk()?;
        let mut remainder = body;
        let record = Self::decode(&mut remainder)?;
        let body = &body[..body.len() - remainder.len()];
        (xxh3_64_with_seed(body, file_id) == u64::from_le_bytes(*checksum)).then(|| {
            *bytes = remainder;
            record
        })
    }

    /// Returns the length in a file.
    pub fn get_stored_length(&self) -> usize {
        CHECKSUM_BYTES + HEADER_BYTES + self.frame.len()
    }
}

/// Returns the length in a file that the record at the start of `bytes` declares.
pub(super) fn read_stored_length(bytes: &[u8]) -> Option<usize> {
    let field = u32::from_le_bytes(*bytes.get(CHECKSUM_BYTES..)?.first_chunk()?);
    Some(CHECKSUM_BYTES + (field & !REPEATED_BIT) as usize)
}

/// Iterates over the intact records in `contents`, the bytes of a damaged file.
pub(super) fn iter_intact_records(
    file_id: FileId,
    mut contents: &[u8],
) -> impl Iterator<Item = Record<'_>> {
    std::iter::from_fn(move || {
        loop {
            if let Some(record) = Record::decode_with_checksum(file_id, &mut contents) {
                return Some(record);
            }
            contents.split_off_first()?;
        }
    })
}
