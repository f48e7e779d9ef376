//! Syncs the output of a compaction in small steps.
//!
//! The engine syncs each file once, at its end. Log syncs would queue behind those megabytes.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

const BYTES_PER_SYNC: usize = 256 << 10;

pub(super) struct Writeback {
    directory: PathBuf,
    unsynced_bytes: usize,
    /// The file that was synced last, and its length at that time.
    output: Option<(File, u64)>,
}

impl Writeback {
    /// Follows the newest file in `directory`.
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            unsynced_bytes: 0,
            output: None,
        }
    }

    pub fn record_write(&mut self, byte_count: usize) {
        self.unsynced_bytes += byte_count;
        if self.unsynced_bytes >= BYTES_PER_SYNC {
            self.unsynced_bytes = 0;
            // The kernel reports a failed write to every open descriptor, so the engine sees it.
            let _ = self.sync_output();
        }
    }

    fn sync_output(&mut self) -> io::Result<()> {
        let file = match self.output.take() {
            Some((file, length)) if file.metadata()?.len() > length => file,
            _ => self.open_newest_file()?,
        };
        file.sync_data()?;
        let length = file.metadata()?.len();
        self.output = Some((file, length));
        Ok(())
    }

    fn open_newest_file(&self) -> io::Result<File> {
        let file_id = fs::read_dir(&self.directory)?
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse::<u64>().ok())
            .max()
            .ok_or(io::ErrorKind::NotFound)?;
        File::open(self.directory.join(file_id.to_string()))
    }
}
