//! Notices when the Landlock rules of a running process no longer fit the host's files.
//!
//! A directory with an unreadable path below it has a rule for each other entry, and a rule belongs to a
//! file. So a replacement of such an entry is unreadable, and an original becomes readable if such an entry
//! replaces it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use foldhash::HashSet;
use nearfield_wire::{Sha256Digest, compute_sha256};

use super::directory_stamp::{DirectoryStamp, FileId, get_file_id};
use super::landlock_rules::{list_readable_paths, list_unreadable_paths};
use super::private_directory::list_spellings;
use super::{Sandbox, UneditedOriginals};
use crate::ExecutionResult;

/// Libraries read its files unasked, and take an unreadable one for a missing one.
const HOST_CONFIGURATION_DIRECTORY: &str = "/etc";

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum Staleness {
    #[default]
    None,
    /// The process may have failed to read a file.
    AffectsErrors,
    /// It may have read an original, or hidden a failure in a result.
    AffectsResults,
}

/// The default is that of a process without rules.
#[derive(Clone, Default)]
pub(crate) struct RuleSnapshot(Option<(Rc<Rules>, Rc<RetriedRequests>)>);

/// The digests of a function's parameters whose last error on this node was made transient.
#[derive(Default)]
pub(crate) struct RetriedRequests(RefCell<HashSet<Sha256Digest>>);

impl RetriedRequests {
    const MAX_COUNT: usize = 100_000;

    /// Returns false if the request has had its retry. A file that is replaced during every run would
    /// otherwise keep it from ever failing.
    fn grant_retry(&self, params: &[u8]) -> bool {
        let (mut digests, digest) = (self.0.borrow_mut(), compute_sha256(params));
        if digests.len() >= Self::MAX_COUNT {
            digests.clear();
        }
        !digests.remove(&digest) && digests.insert(digest)
    }
}

struct Rules {
    directories: BTreeMap<PathBuf, WatchedDirectory>,
    readable_paths: HashSet<PathBuf>,
    readable_ids: HashSet<FileId>,
    /// Their replacement is no loss.
    protected_paths: BTreeSet<PathBuf>,
    unedited_originals: UneditedOriginals,
    staleness: Cell<Staleness>,
}

struct WatchedDirectory {
    stamp: Cell<DirectoryStamp>,
    /// Whether the replacement of an entry with a rule counts.
    has_watched_rules: bool,
    originals: Vec<PathBuf>,
}

impl RuleSnapshot {
    pub const REPLACEMENT_REASON: &str = "a file that its sandbox has a rule for was replaced";

    /// Must precede the process's entry into `sandbox`, which uses Landlock.
    pub async fn record(
        sandbox: Sandbox,
        unedited_originals: UneditedOriginals,
        retried_requests: Rc<RetriedRequests>,
    ) -> Self {
        let rules =
            tokio::task::spawn_blocking(|| Rules::record(sandbox, unedited_originals)).await;
        let rules = Rc::new(rules.expect("`record` does not panic"));
        Self(Some((rules, retried_requests)))
    }

    pub fn is_outdated(&self) -> bool {
        self.check_staleness() != Staleness::None
    }

    /// Keeps an outcome that the outdated rules may have caused from being saved.
    pub fn classify_result(
        &self,
        params: &[u8],
        execution_result: ExecutionResult,
    ) -> ExecutionResult {
        let Some((_, retried_requests)) = &self.0 else {
            return execution_result;
        };
        match (execution_result, self.check_staleness()) {
            (execution_result, Staleness::None) => execution_result,
            (ExecutionResult::Error(message), staleness)
                if staleness == Staleness::AffectsResults
                    || retried_requests.grant_retry(params) =>
            {
                ExecutionResult::Transient(message)
            }
            (ExecutionResult::Result(_), Staleness::AffectsResults) => {
                ExecutionResult::Transient(format!(
                    "the result was discarded, because {}",
                    Self::REPLACEMENT_REASON
                ))
            }
            (execution_result, _) => execution_result,
        }
    }

    /// The rules keep the directories in the kernel's cache, so this does not wait for the disk.
    fn check_staleness(&self) -> Staleness {
        let Some((rules, _)) = &self.0 else {
            return Staleness::None;
        };
        if rules.unedited_originals.has_changes() {
            rules.staleness.set(Staleness::AffectsResults);
        }
        for (path, directory) in &rules.directories {
            let stamp = DirectoryStamp::read(path);
            if stamp.may_differ_from(directory.stamp.replace(stamp)) {
                let staleness = rules.check_directory(path, directory);
                if staleness > rules.staleness.get() {
                    rules.staleness.set(staleness);
                }
            }
        }
        rules.staleness.get()
    }
}

impl WatchedDirectory {
    fn new(path: &Path) -> Self {
        Self {
            stamp: Cell::new(DirectoryStamp::read(path)),
            has_watched_rules: false,
            originals: Vec::new(),
        }
    }
}

impl Rules {
    fn record(sandbox: Sandbox, unedited_originals: UneditedOriginals) -> Self {
        let mut directories = BTreeMap::new();
        for (path, entries) in sandbox.redirections.iter_directories() {
            let directory =
                (directories.entry(path.into())).or_insert_with(|| WatchedDirectory::new(path));
            (directory.originals).extend(entries.iter().map(|entry| entry.0.clone()));
        }
        let mut protected_paths = list_unreadable_paths(&sandbox);
        let ancestors = protected_paths
            .iter()
            .flat_map(|path| path.ancestors().skip(1));
        // The entries of a temporary directory change all the time, and belong to other programs.
        for path in BTreeSet::from_iter(ancestors)
            .into_iter()
            .filter(|path| !is_temporary(path))
        {
            let directory =
                (directories.entry(path.into())).or_insert_with(|| WatchedDirectory::new(path));
            directory.has_watched_rules = true;
        }
        let readable_paths = list_readable_paths(&sandbox, &protected_paths);
        protected_paths.extend(sandbox.list_protected_paths());
        protected_paths.extend(
            sandbox
                .volatile_paths
                .iter()
                .flat_map(|path| list_spellings(path)),
        );
        Self {
            directories,
            readable_ids: readable_paths
                .iter()
                .filter_map(|path| find_file_id(path))
                .collect(),
            readable_paths: HashSet::from_iter(readable_paths),
            protected_paths,
            unedited_originals,
            staleness: Cell::default(),
        }
    }

    fn check_directory(&self, path: &Path, directory: &WatchedDirectory) -> Staleness {
        if directory
            .originals
            .iter()
            .any(|path| self.is_readable(path))
        {
            return Staleness::AffectsResults;
        }
        let is_host_configuration = path.starts_with(HOST_CONFIGURATION_DIRECTORY);
        let is_lost = |path: PathBuf| {
            (is_host_configuration || self.readable_paths.contains(&path))
                && !self.protected_paths.contains(&path)
                && !self.directories.contains_key(&path)
                && find_file_id(&path).is_some_and(|id| !self.readable_ids.contains(&id))
        };
        let entries = directory.has_watched_rules.then(|| fs::read_dir(path));
        let mut entries = entries.into_iter().flatten().flatten().flatten();
        match entries.any(|entry| is_lost(entry.path())) {
            false => Staleness::None,
            true if is_host_configuration => Staleness::AffectsResults,
            true => Staleness::AffectsErrors,
        }
    }

    fn is_readable(&self, path: &Path) -> bool {
        path.canonicalize().is_ok_and(|path| {
            (path.ancestors().filter_map(find_file_id)).any(|id| self.readable_ids.contains(&id))
        })
    }
}

/// A link needs no rule.
fn find_file_id(path: &Path) -> Option<FileId> {
    let metadata = path.symlink_metadata().ok()?;
    (!metadata.is_symlink()).then(|| get_file_id(&metadata))
}

fn is_temporary(directory: &Path) -> bool {
    !directory.starts_with(HOST_CONFIGURATION_DIRECTORY)
        && (directory.metadata()).is_ok_and(|metadata| metadata.mode() & nix::libc::S_ISVTX != 0)
}
