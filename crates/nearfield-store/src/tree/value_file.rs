//! Reads value files. Each record has a magic number, a checksum, a sequence number and its key.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use lsm_tree::{SeqNo, Slice};
use memchr::memmem;
use xxhash_rust::xxh3::xxh3_128;

use crate::directory::read_with_diagnosis;
use crate::error::{Result, build_corruption_error};

pub(super) const RECORD_MAGIC: &[u8] = b"BLOB";
const HEADER_BYTES: usize = 38;
/// Exceeds every outcome and segment. A damaged record with a greater length is not skipped whole.
const MAX_SKIPPED_BYTES: usize = 256 << 10;

/// What a table stores in place of a long value.
#[derive(Clone, Copy)]
pub(super) struct ValueAddress {
    pub file_id: u64,
    offset: u64,
    pub length: u32,
}

impl ValueAddress {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        // The engine's variable-length integers are those of postcard.
        let (offset, file_id, length) = postcard::from_bytes(bytes).ok()?;
        Some(Self {
            file_id,
            offset,
            length,
        })
    }

    /// Reads the value of `key` that has `sequence` from the file in `path`. The engine's own reader would
    /// accept an intact record of any key.
    pub fn read_value(self, path: &Path, key: &[u8], sequence: SeqNo) -> Result<Slice> {
        let mut bytes = vec![0; HEADER_BYTES + key.len() + self.length as usize];
        read_with_diagnosis(path, || {
            File::open(path)?.read_exact_at(&mut bytes, self.offset)
        })?;
        match (decode_header(&bytes), decode_record(&bytes)) {
            (Some((header, _)), Some((stored_key, value, [])))
                if (stored_key, header.sequence) == (key, sequence) =>
            {
                Ok(value.into())
            }
            _ => {
                let reason = format!(
                    "the record at offset {} is damaged or belongs elsewhere",
                    self.offset
                );
                Err(build_corruption_error(path, &reason))
            }
        }
    }
}

/// Iterates over the key and value of each intact record in `contents`, a value file.
pub(crate) fn iter_intact_records(mut contents: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        let (key, value, remainder) =
            decode_record(contents).or_else(|| find_next_record(contents))?;
        contents = remainder;
        Some((key, value))
    })
}

/// Decodes the first intact record after the damaged one at the start of `bytes`.
fn find_next_record(mut bytes: &[u8]) -> Option<(&[u8], &[u8], &[u8])> {
    // Values of formats 1 and 2 are not escaped, so they may contain what looks like a record.
    if let Some((header, body)) = decode_header(bytes)
        && header.value_length <= MAX_SKIPPED_BYTES
    {
        bytes = body.get(header.value_length..)?;
    }
    memmem::find_iter(bytes, RECORD_MAGIC)
        // The magic number ends with its first byte, so a false match can overlap a true one.
        .flat_map(|offset| [offset, offset + RECORD_MAGIC.len() - 1])
        .find_map(|offset| decode_record(&bytes[offset..]))
}

/// Decodes the record at the start of `bytes`. Returns its key, its value and the remaining bytes.
fn decode_record(bytes: &[u8]) -> Option<(&[u8], &[u8], &[u8])> {
    let (header, body) = decode_header(bytes)?;
    let (record, remainder) = body.split_at_checked(header.key_length + header.value_length)?;
    let (key, value) = record.split_at(header.key_length);
    (xxh3_128(record) == header.checksum).then_some((key, value, remainder))
}

struct RecordHeader {
    /// Covers the key and the value.
    checksum: u128,
    sequence: SeqNo,
    key_length: usize,
    /// The header has two equal copies of it.
    value_length: usize,
}

fn decode_header(bytes: &[u8]) -> Option<(RecordHeader, &[u8])> {
    let (checksum, bytes) = bytes.strip_prefix(RECORD_MAGIC)?.split_first_chunk()?;
    let (sequence, bytes) = bytes.split_first_chunk()?;
    let (key_length, bytes) = bytes.split_first_chunk()?;
    let (value_length, bytes) = bytes.split_first_chunk()?;
    let (stored_length, bytes) = bytes.split_first_chunk()?;
    let header = RecordHeader {
        checksum: u128::from_le_bytes(*checksum),
        sequence: u64::from_le_bytes(*sequence),
        key_length: u16::from_le_bytes(*key_length).into(),
        value_length: u32::from_le_bytes(*value_length) as usize,
    };
    (value_length == stored_length).then_some((header, bytes))
}

#[test]
fn an_unescaped_value_that_is_damaged_or_truncated_is_skipped_whole() {
    let encode_record = |key: u8, value: &[u8]| {
        let record = [&[key], value].concat();
        let (checksum, lengths) = (
            xxh3_128(&record).to_le_bytes(),
            (value.len() as u32).to_le_bytes().repeat(2),
        );
        [RECORD_MAGIC, &checksum, &[0; 8], &[1, 0], &lengths, &record].concat()
    };
    let mut contents = encode_record(1, &[encode_record(2, b"inner"), vec![0]].concat());
    contents.pop();
    assert_eq!(iter_intact_records(&contents).count(), 0);
    contents.push(1);
    contents.extend(encode_record(3, b"next"));
    let keys = Vec::from_iter(iter_intact_records(&contents).map(|(key, _)| key));
    assert_eq!(keys, [[3]]);
}
