//! Undoes a flush or compaction that ran out of disk space. The engine restores only its memory.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use lsm_tree::file::{BLOBS_FOLDER, CURRENT_VERSION_FILE, TABLES_FOLDER, rewrite_atomic};
use lsm_tree::{AbstractTree, BlobTree};

/// Describes the files of the last version that the engine committed.
#[derive(Default)]
pub(super) struct RollbackPoint {
    /// The content of the file that names the version's manifest.
    manifest_pointer: Vec<u8>,
    version_id: Option<u64>,
    /// These ids never decrease, because a scan may still read the files of an older version.
    next_table_id: u64,
    next_value_file_id: u64,
}

impl RollbackPoint {
    /// Advances to the current version of `engine`, the tree in `path`.
    pub fn record_version(&mut self, path: &Path, engine: &BlobTree) -> io::Result<()> {
        let version = engine.current_version();
        if self.version_id.replace(version.id()) == Some(version.id()) {
            return Ok(());
        }
        self.manifest_pointer = fs::read(path.join(CURRENT_VERSION_FILE))?;
        for table in version.iter_tables() {
            self.next_table_id = self.next_table_id.max(table.id() + 1);
        }
        for file in version.blob_files.iter() {
            self.next_value_file_id = self.next_value_file_id.max(file.id() + 1);
        }
        Ok(())
    }

    /// Restores the manifest pointer in `path`, and then deletes all newer tables and value files.
    pub fn restore_files(&self, path: &Path) -> io::Result<()> {
        // A sync can fail after the pointer's rename. A retry would then truncate the manifest
        // that the pointer names.
        let pointer_path = path.join(CURRENT_VERSION_FILE);
        if fs::read(&pointer_path)? != self.manifest_pointer {
            rewrite_atomic(&pointer_path, &self.manifest_pointer)?;
        }
        File::open(path)?.sync_all()?;
        remove_files(&path.join(TABLES_FOLDER), self.next_table_id)?;
        remove_files(&path.join(BLOBS_FOLDER), self.next_value_file_id)
    }
}

fn remove_files(directory: &Path, first_id: u64) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let file_id = entry.file_name().to_string_lossy().parse::<u64>();
        if file_id.is_ok_and(|id| id >= first_id) {
            // The engine may have cached a descriptor, which would keep an unlinked file's blocks.
            File::options().write(true).open(entry.path())?.set_len(0)?;
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
