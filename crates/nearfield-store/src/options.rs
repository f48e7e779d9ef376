//! Limits of one store.

const MEBIBYTE: u64 = 1 << 20;

/// The defaults keep a busy store under about 60 MiB of memory, so that 150 fit on one host.
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// The store counts as full when its file system has no more than this available.
    pub free_space_floor_bytes: u64,
    /// The store also counts as full when the files under its directory reach this total length.
    pub max_bytes: Option<u64>,
    /// The capacity of the cache of tree blocks and values.
    pub cache_bytes: u64,
    /// The size of each of the two log files, which also bounds a write buffer.
    pub log_segment_bytes: u64,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            free_space_floor_bytes: 512 * MEBIBYTE,
            max_bytes: None,
            cache_bytes: 32 * MEBIBYTE,
            log_segment_bytes: 8 * MEBIBYTE,
        }
    }
}
