//! Reads what a failing disk still returns of a file.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// A bad sector makes this much of a file unreadable.
const PAGE_BYTES: usize = 4096;

/// Returns the content of `path` with zeros for each unreadable page, and whether there was none.
pub(crate) fn read_damaged_file(path: &Path) -> (Vec<u8>, bool) {
    if let Ok(contents) = fs::read(path) {
        return (contents, true);
    }
    let mut contents = vec![0; fs::metadata(path).map_or(0, |file| file.len() as usize)];
    if let Ok(file) = File::open(path) {
        for (index, page) in contents.chunks_mut(PAGE_BYTES).enumerate() {
            let _ = file.read_exact_at(page, (index * PAGE_BYTES) as u64);
        }
    }
    (contents, false)
}
