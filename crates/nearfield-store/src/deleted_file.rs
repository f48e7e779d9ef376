//! Frees the blocks of large deleted files in steps.
//!
//! Freeing 50 MB at once occupies a disk that is mounted with `discard` for over 10 ms, and log syncs wait.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;

const STEP_BYTES: u64 = 2 << 20;
/// Each step is followed by a pause of this many times its duration.
const PAUSE_FACTOR: u32 = 3;

/// Keeps the blocks of a file after its deletion. Dropping the value frees the remaining ones at once.
pub struct RetainedFile(File);

impl RetainedFile {
    /// Returns `None` if the file is short, or cannot be opened.
    pub fn open(path: &Path) -> Option<Self> {
        let metadata = path.symlink_metadata().ok()?;
        if !metadata.is_file() || metadata.len() <= STEP_BYTES {
            return None;
        }
        File::options().write(true).open(path).ok().map(Self)
    }

    /// Does nothing if the file still has a name, such as a backup's hard link.
    pub fn free_blocks(self) {
        let metadata = self
            .0
            .metadata()
            .ok()
            .filter(|metadata| metadata.nlink() == 0);
        for step_count in
            (1..metadata.map_or(0, |metadata| metadata.len().div_ceil(STEP_BYTES))).rev()
        {
            let start_time = Instant::now();
            if self.0.set_len(step_count * STEP_BYTES).is_err() {
                return;
            }
            std::thread::sleep(PAUSE_FACTOR * start_time.elapsed());
        }
    }
}

#[test]
fn only_a_file_without_a_name_is_truncated() {
    for (has_link, expected_length) in [(true, 5 * STEP_BYTES), (false, STEP_BYTES)] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        let observer = File::create(&path).unwrap();
        observer.set_len(5 * STEP_BYTES).unwrap();
        if has_link {
            std::fs::hard_link(&path, directory.path().join("link")).unwrap();
        }
        let file = RetainedFile::open(&path).unwrap();
        std::fs::remove_file(&path).unwrap();
        file.free_blocks();
        assert_eq!(observer.metadata().unwrap().len(), expected_length);
    }
}
