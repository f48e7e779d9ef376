//! The log of a node's stand-in executions. Each stand-in has its own descriptor for it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// About five million executions. The log then replaces its predecessor, `NODE.jsonl.1`.
const MAX_LOG_BYTES: u64 = 1 << 30;
/// The length is checked before a descriptor's first line, and then after this many.
const CHECK_INTERVAL_LINES: u64 = 1024;

/// Keeps two stand-ins from rotating one log twice.
static ROTATION_LOCK: Mutex<()> = Mutex::new(());

pub(super) struct ExecutionLog {
    path: PathBuf,
    file: File,
    line_count: u64,
}

impl ExecutionLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        if let Some(directory) = path.parent() {
            fs::create_dir_all(directory)?;
        }
        Ok(Self {
            path: path.into(),
            file: File::options().append(true).create(true).open(path)?,
            line_count: 0,
        })
    }

    /// One write per line: appends are atomic, and the line survives a crash of the process.
    pub fn append_line(&mut self, line: &str) -> io::Result<()> {
        let rotation = match self.line_count % CHECK_INTERVAL_LINES {
            0 => self.rotate_if_full(),
            _ => Ok(()),
        };
        self.line_count += 1;
        self.file.write_all(line.as_bytes()).and(rotation)
    }

    fn rotate_if_full(&mut self) -> io::Result<()> {
        let metadata = self.file.metadata()?;
        if metadata.len() < MAX_LOG_BYTES {
            return Ok(());
        }
        let _guard = ROTATION_LOCK.lock().expect("no holder panics");
        if self
            .path
            .metadata()
            .is_ok_and(|current| current.ino() == metadata.ino())
        {
            fs::rename(&self.path, self.path.with_extension("jsonl.1"))?;
        }
        self.file = Self::open(&self.path)?.file;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_log_is_rotated_once_for_all_of_its_writers() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("compute-0.jsonl");
        for _ in 0..2 {
            let mut logs = [(); 2].map(|()| ExecutionLog::open(&path).unwrap());
            logs[0].file.set_len(MAX_LOG_BYTES).unwrap();
            for log in &mut logs {
                log.append_line("line\n").unwrap();
            }
            assert_eq!(path.metadata().unwrap().len(), 10);
            let previous_path = directory.path().join("compute-0.jsonl.1");
            assert_eq!(previous_path.metadata().unwrap().len(), MAX_LOG_BYTES);
            assert_eq!(directory.path().read_dir().unwrap().count(), 2);
        }
    }
}
