//! Finds the processes below each reaper in `/proc`.
//!
//! Not all kernels have `/proc/PID/task/TID/children`. But a process never enters or leaves a
//! reaper's tree, so each process of the host is classified only once.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::os::unix::fs::DirEntryExt;

use procfs::FromRead;
use procfs::process::Stat;

/// A process ID, and the inode of its directory, which differs after a reuse of the ID.
type ProcessKey = (i32, u64);

#[derive(Default)]
pub(super) struct ProcessTable {
    /// The node's child that each process of the host descends from, or is.
    roots: HashMap<ProcessKey, Option<i32>>,
}

impl ProcessTable {
    /// Returns the IDs of each child of this process and its descendants, by the child's ID.
    pub fn list_trees(&mut self) -> HashMap<i32, Vec<i32>> {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let parse_key =
            |entry: fs::DirEntry| Some((entry.file_name().to_str()?.parse().ok()?, entry.ino()));
        let keys = HashSet::<ProcessKey>::from_iter(entries.filter_map(parse_key));
        self.roots.retain(|key, _| keys.contains(key));
        let mut roots_by_pid =
            HashMap::from_iter((self.roots.iter()).map(|(key, root)| (key.0, *root)));
        let mut trees = HashMap::<_, Vec<_>>::new();
        for key @ (pid, _) in keys {
            // If an ancestor exits during the search, the process has a new parent in the next one.
            let Some(root) = find_root(pid, &mut roots_by_pid) else {
                continue;
            };
            self.roots.insert(key, root);
            if let Some(root) = root {
                trees.entry(root).or_default().push(pid);
            }
        }
        trees
    }
}

/// Returns `None` if a process is unreadable, and `Some(None)` if `pid` is no descendant of this one.
fn find_root(pid: i32, roots_by_pid: &mut HashMap<i32, Option<i32>>) -> Option<Option<i32>> {
    if let Some(root) = roots_by_pid.get(&pid) {
        return Some(*root);
    }
    let root = match read_stat(pid)?.ppid {
        0 => None,
        parent_pid if parent_pid == std::process::id().cast_signed() => Some(pid),
        parent_pid => find_root(parent_pid, roots_by_pid)?,
    };
    roots_by_pid.insert(pid, root);
    Some(root)
}

pub(super) fn read_stat(pid: i32) -> Option<Stat> {
    Stat::from_file(format!("/proc/{pid}/stat")).ok()
}
