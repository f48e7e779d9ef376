//! Creates a store's files, and checks and upgrades their format version.
//!
//! Format 2 adds compressed outcomes to format 1, format 3 escaped values and format 4 result files, so
//! an upgrade changes only the version number. The replica's sweep then moves the results.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;

use nearfield_replication::StorageError;

use crate::StoreSettings;
use crate::checkpoint::Checkpoint;
use crate::directory::resync_directory;
use crate::error::{PathContext, Result, build_corruption_error, is_out_of_space};
use crate::log::LogFiles;
use crate::tree::{self, Tree, TreeWriter};

const FILE_NAME: &str = "format";
const INCOMPLETE_FILE_NAME: &str = "incomplete";
const PREFIX: &str = "nearfield-store ";
const FORMAT_VERSION: u32 = 4;
/// Format 1 kept a tree without data here.
const OBSOLETE_DIRECTORY_NAME: &str = "empty-tree";

pub(crate) fn open_or_create_files(
    directory: &Path,
    settings: &StoreSettings,
) -> Result<(Tree, LogFiles)> {
    let tree_path = directory.join(tree::DIRECTORY_NAME);
    if directory.join(INCOMPLETE_FILE_NAME).exists() {
        remove_directory(&tree_path)?;
        return create_files(directory, settings);
    }
    match (
        check_format(directory)?,
        tree_path.try_exists().with_path(&tree_path)?,
    ) {
        (true, true) => {
            write_format(directory)?;
            remove_directory(&directory.join(OBSOLETE_DIRECTORY_NAME))?;
            let tree = Tree::open(directory, settings)?;
            Ok((tree, LogFiles::open(directory, settings.log_segment_bytes)?))
        }
        (false, false) => create_files(directory, settings),
        (false, true) => Err(build_corruption_error(
            directory,
            "the format file is missing",
        )),
        (true, false) => Err(build_corruption_error(directory, "the tree is missing")),
    }
}

/// Marks the store as incomplete until the last step, so that the next start can begin again.
fn create_files(directory: &Path, settings: &StoreSettings) -> Result<(Tree, LogFiles)> {
    let marker_path = directory.join(INCOMPLETE_FILE_NAME);
    File::create(&marker_path).with_path(&marker_path)?;
    resync_directory(directory)?;
    let files = LogFiles::create(directory, settings.log_segment_bytes)?;
    let tree = Tree::open(directory, settings)?;
    let checkpoint = Checkpoint {
        next_segment: 1,
        salt: rand::random(),
    };
    TreeWriter::new(&tree)?.flush_records(Vec::new(), Some(checkpoint))?;
    // An interrupted creation may have left the file unsynced.
    let format_path = directory.join(FILE_NAME);
    File::create(&format_path).with_path(&format_path)?;
    write_format(directory)?;
    fs::remove_file(&marker_path).with_path(&marker_path)?;
    resync_directory(directory)?;
    Ok((tree, files))
}

fn remove_directory(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_path(path),
    }
}

/// Returns whether `directory` has a format file, or an error if it names another format.
fn check_format(directory: &Path) -> Result<bool> {
    let path = directory.join(FILE_NAME);
    if !path.try_exists().with_path(&path)? {
        return Ok(false);
    }
    let text = fs::read_to_string(&path).with_path(&path)?;
    match text.trim_end().strip_prefix(PREFIX).map(str::parse) {
        Some(Ok(1..=FORMAT_VERSION)) => Ok(true),
        // Not corruption: a rollback to an older binary must not discard a newer store.
        Some(Ok(version)) => Err(StorageError::Io(format!(
            "{} has format version {version}, but this build reads only versions up to {FORMAT_VERSION}",
            directory.display()
        ))),
        _ => Err(build_corruption_error(&path, "no format version")),
    }
}

/// Writes the format file. Every start repeats this, in place,
/// because the previous process may have failed to sync it.
fn write_format(directory: &Path) -> Result<()> {
    let path = directory.join(FILE_NAME);
    let mut options = File::options();
    let file = options.write(true).create(true).truncate(false).open(&path);
    let text = format!("{PREFIX}{FORMAT_VERSION}\n");
    let file = file.with_path(&path)?;
    match file.write_all_at(text.as_bytes(), 0) {
        // A copy-on-write disk needs space for any write. If a power loss then restores an earlier
        // version number, the next start upgrades it again.
        Err(error) if is_out_of_space(&error) && fs::read_to_string(&path).ok() == Some(text) => {}
        result => result.and_then(|()| file.sync_all()).with_path(&path)?,
    }
    resync_directory(directory)?;
    resync_directory(&directory.join(".."))
}
