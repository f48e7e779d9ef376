//! Recognizes the directories with any cluster's credentials and data, which no package may contain.
//!
//! They are recognized by what they hold, so neither a new name nor a link hides them.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use nearfield_wire::config::CLUSTER_FILE_NAME;

/// A directory that has all the entries of one row is private, with everything below it.
const PRIVATE_DIRECTORY_MARKERS: [&[&str]; 8] = [
    &["authority.key", "token.key"],
    &["authority.pem", "token.pub"],
    &["host-lock.json"],
    &["raft-state"],
    &["revocations-v1.txt"],
    &["failures-v1.0.jsonl"],
    &["request-logs"],
    &["format", "log-0", "tree"],
];
/// `nearfield up` and `nearfield init` create one of these beside the cluster file.
const CLUSTER_DIRECTORY_MARKERS: [&str; 3] = ["credentials", "logs", "nodes"];
/// The private entries of a cluster's directory, which may hold a function's code as well.
const CLUSTER_ENTRY_NAMES: [&str; 7] = [
    "bootstrapped",
    "cluster.json",
    "credentials",
    "executions",
    "hosts",
    "logs",
    "nodes",
];

#[derive(Clone, Copy, PartialEq)]
enum DirectoryKind {
    Ordinary,
    /// The data directory of `nearfield up`, or the output directory of `nearfield init`.
    Cluster,
    Private,
}

/// Examines each directory once.
#[derive(Default)]
pub(crate) struct PrivatePaths(HashMap<PathBuf, DirectoryKind>);

impl PrivatePaths {
    /// Returns whether `path`, with its links resolved, is or lies in credentials or node data.
    pub fn is_private(&mut self, path: &Path) -> bool {
        let path = path.canonicalize().unwrap_or_else(|_| path.into());
        (path.is_dir() && self.classify_directory(&path) == DirectoryKind::Private)
            || (path.ancestors().zip(path.ancestors().skip(1))).any(|(entry, parent)| {
                match self.classify_directory(parent) {
                    DirectoryKind::Ordinary => false,
                    DirectoryKind::Cluster => {
                        (CLUSTER_ENTRY_NAMES.iter()).any(|name| entry.ends_with(name))
                    }
                    DirectoryKind::Private => true,
                }
            })
    }

    /// Returns whether wildcards skip `path`.
    pub fn is_skipped(&mut self, path: &Path) -> bool {
        self.is_private(path)
            || (path.is_dir() && self.classify_directory(path) == DirectoryKind::Cluster)
    }

    fn classify_directory(&mut self, directory: &Path) -> DirectoryKind {
        let has_entry = |name: &&str| directory.join(name).exists();
        *self.0.entry(directory.into()).or_insert_with(|| {
            if (PRIVATE_DIRECTORY_MARKERS.iter()).any(|names| names.iter().all(has_entry)) {
                DirectoryKind::Private
            } else if has_entry(&CLUSTER_FILE_NAME)
                && CLUSTER_DIRECTORY_MARKERS.iter().any(has_entry)
            {
                DirectoryKind::Cluster
            } else {
                DirectoryKind::Ordinary
            }
        })
    }
}
