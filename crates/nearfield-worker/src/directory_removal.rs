//! Removes a directory in which a function has written.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Like [`fs::remove_dir_all`], but also removes directories that deny their owner access, as one from an
/// archive or a package cache may. No process may be changing the tree.
pub fn remove_directory_tree(root: &Path) -> io::Result<()> {
    match fs::remove_dir_all(root) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
        outcome => return outcome,
    }
    // `walkdir` opens a directory before it yields it, and so before its mode could change.
    let mut directories = vec![root.to_owned()];
    while let Some(directory) = directories.pop() {
        fs::set_permissions(&directory, Permissions::from_mode(0o700))?;
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                directories.push(entry.path());
            }
        }
    }
    fs::remove_dir_all(root)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

    use super::*;

    #[test]
    fn a_tree_with_inaccessible_directories_is_removed_and_the_target_of_its_link_is_unchanged() {
        // Root ignores modes. This affects only the test's thread.
        let mut sets = capabilities(None).unwrap();
        sets.effective = CapabilitySet::empty();
        set_capabilities(None, sets).unwrap();

        let directory = tempfile::tempdir().unwrap();
        let (root, target) = (
            directory.path().join("root"),
            directory.path().join("target"),
        );
        fs::create_dir_all(root.join("read-only/hidden")).unwrap();
        fs::write(root.join("read-only/hidden/file"), "").unwrap();
        fs::create_dir(&target).unwrap();
        symlink(&target, root.join("read-only/link")).unwrap();
        for (path, mode) in [
            (root.join("read-only/hidden"), 0),
            (root.join("read-only"), 0o555),
            (root.clone(), 0o555),
            (target.clone(), 0o555),
        ] {
            fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
        }
        assert!(fs::remove_dir_all(&root).is_err());
        remove_directory_tree(&root).unwrap();
        assert!(!root.exists());
        assert_eq!(
            target.metadata().unwrap().permissions().mode() & 0o777,
            0o555
        );
    }
}
