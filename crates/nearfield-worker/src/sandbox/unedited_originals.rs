//! Finds the originals that have the pinned bytes, and notices when one changes.
//!
//! Landlock leaves those readable. Denying a path also denies the files that later appear in any directory
//! above it, and some libraries take a denied file for a missing one. See `journal/unedited-originals-under-landlock.md`.

use std::cell::Cell;
use std::collections::{BTreeSet, HashMap};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant, UNIX_EPOCH};

use super::Redirections;
use super::directory_stamp::{DirectoryStamp, FileId, get_file_id};

/// Each watched path costs a `stat` in every check. The originals beyond this count are denied.
const MAX_WATCHED_PATHS: usize = 1000;
/// An original that has changed under this many successive processes of a version is denied from then on.
/// One that is rewritten all the time would otherwise discard every result.
const MAX_CHANGE_COUNT: u32 = 3;
const MAX_CACHED_COMPARISONS: usize = 100_000;
const BYTECODE_DIRECTORY: &str = "__pycache__";
/// Twice the longest tick of the clock from which Linux takes a file's `ctime`.
const CLOCK_RESOLUTION: Duration = Duration::from_millis(20);

/// Whether an original equals a copy. A program would otherwise read both for each request.
static COMPARISONS: LazyLock<Mutex<HashMap<(FileStamp, PathBuf), bool>>> =
    LazyLock::new(Mutex::default);

/// By a version's `redirections_file` and an original, the count of its changes and when the last was noticed.
type ChangeLog = HashMap<(PathBuf, PathBuf), (u32, Instant)>;
static CHANGES: LazyLock<Mutex<ChangeLog>> = LazyLock::new(Mutex::default);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct FileStamp {
    id: FileId,
    change_time: Duration,
}

impl FileStamp {
    fn read(path: &Path) -> Option<Self> {
        let metadata = path.metadata().ok()?;
        Some(Self {
            id: get_file_id(&metadata),
            change_time: Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32),
        })
    }

    /// Waits until a further write would give the file another `ctime`.
    fn wait_for_next_tick(self) {
        let resolution = match self.change_time.subsec_nanos() {
            0 => Duration::from_secs(1),
            _ => CLOCK_RESOLUTION,
        };
        let age = (UNIX_EPOCH.elapsed().unwrap_or_default()).abs_diff(self.change_time);
        std::thread::sleep(resolution.saturating_sub(age));
    }
}

/// A directory that is pinned as a whole, and in which a new file would be readable.
struct WatchedDirectory {
    path: PathBuf,
    stamp: Cell<DirectoryStamp>,
    names: BTreeSet<OsString>,
}

#[derive(Default)]
pub(crate) struct UneditedOriginals {
    redirections_file: PathBuf,
    recorded_at: Option<Instant>,
    /// The stamp is `None` for a missing path.
    files: Vec<(PathBuf, Option<FileStamp>)>,
    directories: Vec<WatchedDirectory>,
}

impl UneditedOriginals {
    /// Removes the unedited originals from `redirections`, which then has the paths to deny. It blocks.
    pub(super) fn extract_from(redirections: &mut Redirections, redirections_file: &Path) -> Self {
        let mut originals = Self {
            redirections_file: redirections_file.into(),
            recorded_at: Some(Instant::now()),
            ..Self::default()
        };
        let mut denied_paths = Vec::new();
        for (original, copy) in &redirections.paths {
            if (original.ancestors().take(2)).any(|path| path.ends_with(BYTECODE_DIRECTORY)) {
                continue;
            }
            let counts = (
                originals.files.len(),
                originals.directories.len(),
                denied_paths.len(),
            );
            if (originals.add_path(original, copy.as_deref(), &mut denied_paths)).is_err() {
                originals.files.truncate(counts.0);
                originals.directories.truncate(counts.1);
                denied_paths.truncate(counts.2);
                denied_paths.push(original.clone());
            }
        }
        // Python never opens a source whose bytecode seems current.
        let sources = (denied_paths.iter()).filter(|path| path.extension() == Some("py".as_ref()));
        let bytecode_directories =
            BTreeSet::from_iter(sources.map(|path| path.with_file_name(BYTECODE_DIRECTORY)));
        denied_paths.extend(bytecode_directories);
        redirections.paths = Vec::from_iter(denied_paths.into_iter().map(|path| (path, None)));
        originals
    }

    /// Watches `original`, or appends what differs from `copy` to `denied_paths`. After an error, the
    /// caller must deny all of it.
    fn add_path(
        &mut self,
        original: &Path,
        copy: Option<&Path>,
        denied_paths: &mut Vec<PathBuf>,
    ) -> io::Result<()> {
        if self.files.len() + self.directories.len() >= MAX_WATCHED_PATHS {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        match (FileStamp::read(original), copy) {
            _ if self.is_volatile(original) => denied_paths.push(original.into()),
            (None, _) => self.files.push((original.into(), None)),
            (Some(_), Some(copy)) if copy.is_dir() => {
                self.add_directory(original, copy, denied_paths)?
            }
            (Some(stamp), Some(copy)) if has_pinned_bytes(original, stamp, copy) => {
                self.files.push((original.into(), Some(stamp)))
            }
            (Some(_), _) => denied_paths.push(original.into()),
        }
        Ok(())
    }

    fn add_directory(
        &mut self,
        original: &Path,
        copy: &Path,
        denied_paths: &mut Vec<PathBuf>,
    ) -> io::Result<()> {
        let stamp = Cell::new(DirectoryStamp::read(original));
        let (names, pinned_names) = (list_names(original)?, list_names(copy)?);
        // A function that lists the directory would silently omit a deleted file.
        if !pinned_names.is_subset(&names) {
            denied_paths.push(original.into());
            return Ok(());
        }
        let denied_count = denied_paths.len();
        denied_paths.extend(iter_additions(&names, &pinned_names).map(|name| original.join(name)));
        // New files beside a denied path are unreadable.
        let is_watched = denied_paths.len() == denied_count;
        for name in &pinned_names {
            self.add_path(&original.join(name), Some(&copy.join(name)), denied_paths)?;
        }
        if is_watched {
            self.directories.push(WatchedDirectory {
                path: original.into(),
                stamp,
                names,
            });
        }
        Ok(())
    }

    /// Returns whether a process may have read other bytes than the pinned ones.
    pub(super) fn has_changes(&self) -> bool {
        let files = (self.files.iter()).filter(|(path, stamp)| FileStamp::read(path) != *stamp);
        let directories = (self.directories.iter()).filter(|directory| directory.has_additions());
        let paths = Vec::from_iter(
            files
                .map(|file| &file.0)
                .chain(directories.map(|directory| &directory.path)),
        );
        paths.iter().for_each(|path| self.record_change(path));
        !paths.is_empty()
    }

    /// Processes that ran at the same time count as one.
    fn record_change(&self, path: &Path) {
        let mut changes = CHANGES.lock().expect("no holder panics");
        let key = (self.redirections_file.clone(), path.into());
        let (count, noticed_at) = changes.entry(key).or_insert((1, Instant::now()));
        if self.recorded_at > Some(*noticed_at) {
            (*count, *noticed_at) = (*count + 1, Instant::now());
        }
    }

    fn is_volatile(&self, path: &Path) -> bool {
        let changes = CHANGES.lock().expect("no holder panics");
        (changes.get(&(self.redirections_file.clone(), path.into())))
            .is_some_and(|change| change.0 >= MAX_CHANGE_COUNT)
    }
}

impl WatchedDirectory {
    fn has_additions(&self) -> bool {
        let stamp = DirectoryStamp::read(&self.path);
        stamp.may_differ_from(self.stamp.replace(stamp))
            && list_names(&self.path)
                .is_ok_and(|names| iter_additions(&names, &self.names).next().is_some())
    }
}

fn list_names(directory: &Path) -> io::Result<BTreeSet<OsString>> {
    let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name()));
    let mut names: BTreeSet<OsString> = names.collect::<io::Result<_>>()?;
    names.remove(OsStr::new(BYTECODE_DIRECTORY));
    Ok(names)
}

/// Skips hidden files, such as an editor's, which no wildcard pins.
fn iter_additions<'a>(
    names: &'a BTreeSet<OsString>,
    known_names: &'a BTreeSet<OsString>,
) -> impl Iterator<Item = &'a OsString> {
    (names.difference(known_names)).filter(|name| !name.as_encoded_bytes().starts_with(b"."))
}

fn has_pinned_bytes(original: &Path, stamp: FileStamp, copy: &Path) -> bool {
    let lock_comparisons = || COMPARISONS.lock().expect("no holder panics");
    let key = (stamp, copy.into());
    if let Some(is_equal) = lock_comparisons().get(&key) {
        return *is_equal;
    }
    stamp.wait_for_next_tick();
    let Ok(is_equal) = compare_files(original, copy) else {
        return false;
    };
    let mut comparisons = lock_comparisons();
    if comparisons.len() >= MAX_CACHED_COMPARISONS {
        comparisons.clear();
    }
    comparisons.insert(key, is_equal);
    is_equal
}

fn compare_files(original: &Path, copy: &Path) -> io::Result<bool> {
    let metadata = original.metadata()?;
    if !metadata.is_file() || metadata.len() != copy.metadata()?.len() {
        return Ok(false);
    }
    let mut original = File::open(original)?;
    let mut copy = BufReader::with_capacity(1 << 16, File::open(copy)?);
    let mut buffer = Vec::new();
    while let expected @ [_, ..] = copy.fill_buf()? {
        buffer.resize(expected.len(), 0);
        original.read_exact(&mut buffer)?;
        if buffer != expected {
            return Ok(false);
        }
        copy.consume(buffer.len());
    }
    Ok(true)
}
