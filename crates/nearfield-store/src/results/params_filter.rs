//! A result file's Bloom filter of its parameters' digests. It stays on the disk, and a probe reads one block.
//!
//! A key does not follow from that digest, so the index cannot find such a result.

use std::ops::Range;

use bytes::Bytes;
use nearfield_wire::Sha256Digest;
use xxhash_rust::xxh3::xxh3_128;

use super::directory::{FileWriter, StoredFile};
use crate::error::{JobResult, Result};

const BLOCK_BITS: usize = 1 << 13;
/// With `BITS_SET_PER_DIGEST`, one of 30,000 files passes a digest that it lacks.
const BITS_PER_DIGEST: usize = 24;
const BITS_SET_PER_DIGEST: u32 = 9;
/// A block, its length and its checksum.
const STORED_BLOCK_BYTES: u64 = BLOCK_BITS as u64 / 8 + 2 + 8;

pub(super) type ParamsHash = u64;

pub(super) fn truncate_digest(digest: Sha256Digest) -> ParamsHash {
    u64::from_le_bytes(*digest.first_chunk().expect("8 of 32 bytes"))
}

fn iter_bits(hash: ParamsHash) -> impl Iterator<Item = (usize, u8)> {
    let bits = xxh3_128(&hash.to_le_bytes());
    (0..BITS_SET_PER_DIGEST)
        .map(move |index| (bits >> (index * BLOCK_BITS.ilog2())) as usize % BLOCK_BITS)
        .map(|bit| (bit / 8, 1 << (bit % 8)))
}

/// Appends the filter of `hashes`, of which there is at least one, and returns its range.
pub(super) fn write_filter(
    writer: &mut FileWriter,
    hashes: &[ParamsHash],
) -> JobResult<Range<u64>> {
    let block_count = (hashes.len() * BITS_PER_DIGEST).div_ceil(BLOCK_BITS);
    let (start, mut blocks) = (
        writer.get_offset(),
        vec![vec![0; BLOCK_BITS / 8]; block_count],
    );
    for hash in hashes {
        let block = &mut blocks[(hash % block_count as u64) as usize];
        iter_bits(*hash).for_each(|(index, mask)| block[index] |= mask);
    }
    for block in blocks {
        writer.append_block(&Bytes::from(block))?;
    }
    Ok(start..writer.get_offset())
}

pub(super) fn may_contain(
    file: &StoredFile,
    filter: &Range<u64>,
    hash: ParamsHash,
) -> Result<bool> {
    let start = filter.start + hash % count_blocks(filter) * STORED_BLOCK_BYTES;
    let block: Bytes = file.read_block(start..start + STORED_BLOCK_BYTES)?;
    Ok(iter_bits(hash).all(|(index, mask)| block[index] & mask != 0))
}

pub(super) fn verify_filter(file: &StoredFile, filter: &Range<u64>) -> Result<()> {
    let (bytes, length) = (
        file.read_bytes(filter.clone())?,
        STORED_BLOCK_BYTES as usize,
    );
    (filter.clone().step_by(length).zip(bytes.chunks(length)))
        .try_for_each(|(offset, block)| file.decode_block::<Bytes>(offset, block).map(drop))
}

fn count_blocks(filter: &Range<u64>) -> u64 {
    (filter.end - filter.start) / STORED_BLOCK_BYTES
}
