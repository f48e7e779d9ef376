//! Creates directories that survive a power loss.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// Creates `path` and its missing ancestors with `mode`, and syncs the parent of each.
pub fn create_durable_directory(path: &Path, mode: u32) -> io::Result<()> {
    let sync_directory = |path: &Path| File::open(path)?.sync_all();
    create_and_sync(&std::path::absolute(path)?, mode, &sync_directory)
}

fn create_and_sync(
    path: &Path,
    mode: u32,
    sync_directory: &impl Fn(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else {
        return Ok(());
    };
    create_and_sync(parent, mode, sync_directory)?;
    match DirBuilder::new().mode(mode).create(path) {
        // A retry must create the entry again, since a failed sync is not reported twice.
        Ok(()) => sync_directory(parent).inspect_err(|_| drop(fs::remove_dir(path))),
        Err(error) if error.kind() == ErrorKind::AlreadyExists && path.is_dir() => {
            sync_directory(parent)
        }
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn each_new_directory_has_its_parent_synced_even_after_a_failure() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("nodes/compute-0");
        assert!(create_and_sync(&path, 0o700, &|_| Err(ErrorKind::StorageFull.into())).is_err());
        let synced_paths = RefCell::new(Vec::new());
        let record_sync = |path: &Path| {
            synced_paths.borrow_mut().push(path.to_owned());
            Ok(())
        };
        create_and_sync(&path, 0o700, &record_sync).unwrap();
        assert!(path.is_dir());
        assert_eq!(
            synced_paths.take(),
            [root.path(), &root.path().join("nodes")]
        );
    }
}
