//! Incompressible content that the benchmark and its worker can both derive from an index.

use std::sync::LazyLock;

use nearfield_wire::limits::MAX_BLOB_BYTES;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

/// The number of distinct contents of one size.
const INDEX_COUNT: usize = 4 << 20;

/// Returns a slice of one shared buffer, so that a new content costs no allocation.
pub fn get_content(index: usize, size: usize) -> &'static [u8] {
    static BUFFER: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let mut buffer = vec![0; INDEX_COUNT + MAX_BLOB_BYTES];
        SmallRng::seed_from_u64(0).fill_bytes(&mut buffer);
        buffer
    });
    &BUFFER[index..][..size]
}

/// Adds the 64-bit words of `bytes` to `checksum`, which is much faster than a transfer.
pub fn update_checksum(checksum: u64, bytes: &[u8]) -> u64 {
    let (words, remainder) = bytes.as_chunks();
    (words.iter().map(|&word| u64::from_le_bytes(word)))
        .chain(remainder.iter().map(|&byte| byte.into()))
        .fold(checksum, u64::wrapping_add)
}
