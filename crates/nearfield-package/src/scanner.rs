//! Finds and hashes the files that a declaration pins.

use std::collections::{BTreeSet, HashMap};
use std::fs::{File, Metadata};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use glob::{MatchOptions, Pattern};
use nearfield_config::FunctionConfig;
use nearfield_wire::compute_sha256;
use walkdir::WalkDir;

use crate::manifest::HexDigest;
use crate::{CHUNK_BYTES, FileEntry, MAX_MANIFEST_BYTES, Manifest, PackageError, describe_io};

/// Python writes these directories, and their content differs between machines.
const BYTECODE_DIRECTORY: &str = "__pycache__";

/// Every write to a file changes its `ctime`, which no program can set.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Stamp {
    file_id: (u64, u64),
    length: u64,
    changed_at: Duration,
}

impl Stamp {
    /// Returns the time until which the file could change again without getting another stamp.
    fn get_ambiguity_end(&self) -> Duration {
        // The kernel's clock ticks at least every 10 ms, but some file systems keep whole seconds.
        let is_whole_seconds = self.changed_at.subsec_nanos() == 0;
        self.changed_at + Duration::from_millis(if is_whole_seconds { 2000 } else { 20 })
    }

    fn from_metadata(metadata: &Metadata) -> Self {
        Self {
            file_id: (metadata.dev(), metadata.ino()),
            length: metadata.len(),
            changed_at: Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32),
        }
    }
}

/// Hashes a file again only if it has changed. Every method blocks.
#[derive(Default)]
pub struct FileScanner {
    entries: Mutex<HashMap<PathBuf, (Stamp, FileEntry)>>,
}

impl FileScanner {
    /// Returns the manifest of the files that `config` pins in its directory.
    pub fn scan_function(&self, config: &FunctionConfig) -> Result<Manifest, PackageError> {
        let mut manifest = Manifest::default();
        for path in list_pinned_paths(config)? {
            let entry = self.scan_file(&config.directory.join(&path))?;
            manifest.files.insert(path, entry);
        }
        if manifest.encode().len() as u64 > MAX_MANIFEST_BYTES {
            return Err(PackageError::Invalid(format!(
                "`files` matches {} files of {} bytes, and their manifest exceeds {MAX_MANIFEST_BYTES} bytes",
                manifest.files.len(),
                manifest.get_total_length()
            )));
        }
        Ok(manifest)
    }

    /// Fails unless `directory` has every file of `manifest` unchanged.
    pub fn verify_files(&self, directory: &Path, manifest: &Manifest) -> Result<(), PackageError> {
        for (path, expected) in &manifest.files {
            let path = directory.join(path);
            if self.scan_file(&path)? != *expected {
                return Err(PackageError::Invalid(format!(
                    "{} has changed",
                    path.display()
                )));
            }
        }
        Ok(())
    }

    fn scan_file(&self, path: &Path) -> Result<FileEntry, PackageError> {
        // The lock makes workers that start together hash a model once.
        let mut entries = self.entries.lock().expect("hashing does not panic");
        let scanned_at = UNIX_EPOCH.elapsed().unwrap_or_default();
        let metadata = path.metadata().map_err(describe_io(path))?;
        let stamp = Stamp::from_metadata(&metadata);
        if let Some((_, entry)) = entries.get(path).filter(|(cached, _)| *cached == stamp) {
            return Ok(entry.clone());
        }
        let entry = hash_file(path, &metadata).map_err(describe_io(path))?;
        if stamp.get_ambiguity_end() < scanned_at {
            entries.insert(path.into(), (stamp, entry.clone()));
        }
        Ok(entry)
    }
}

fn hash_file(path: &Path, metadata: &Metadata) -> std::io::Result<FileEntry> {
    let mut entry = FileEntry {
        length: 0,
        is_executable: metadata.mode() & 0o111 != 0,
        chunks: Vec::new(),
    };
    let file = File::open(path)?;
    let mut chunk = Vec::with_capacity(metadata.len().min(CHUNK_BYTES) as usize);
    // A short chunk is the last, even if the file grows meanwhile.
    while entry.length.is_multiple_of(CHUNK_BYTES)
        && (&file).take(CHUNK_BYTES).read_to_end(&mut chunk)? > 0
    {
        entry.length += chunk.len() as u64;
        entry.chunks.push(HexDigest(compute_sha256(&chunk)));
        chunk.clear();
    }
    Ok(entry)
}

fn list_pinned_paths(config: &FunctionConfig) -> Result<BTreeSet<String>, PackageError> {
    let directory = &config.directory;
    let mut paths = BTreeSet::new();
    if config.files.as_ref().is_none_or(|globs| !globs.is_empty()) {
        paths.extend(list_command_paths(config));
    }
    let (exclusions, inclusions): (Vec<_>, Vec<_>) =
        (config.files.iter().flatten()).partition(|glob| glob.starts_with('!'));
    for glob in inclusions {
        let matches = expand_glob(directory, glob)?;
        if matches.is_empty() {
            let directory = directory.display();
            return Err(PackageError::Invalid(format!(
                "`files`: {glob:?} matches no file in {directory}"
            )));
        }
        paths.extend(matches);
    }
    for glob in exclusions {
        paths = &paths - &expand_glob(directory, &glob[1..])?;
    }
    if let Some(path) = &config.requirements {
        check_requirements(&directory.join(path))?;
        paths.extend(make_relative(directory, Path::new(path)));
    }
    Ok(paths)
}

/// Refuses a requirement that could resolve to other code on another node or on another day.
fn check_requirements(path: &Path) -> Result<(), PackageError> {
    let text = std::fs::read_to_string(path).map_err(describe_io(path))?;
    for (line_number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let requirement = line.split(['#', ';']).next().unwrap_or_default().trim();
        let is_exact = requirement.contains("==") && !requirement.contains('*');
        if !(is_exact
            || requirement.is_empty()
            || requirement.starts_with("--")
            || requirement.contains(".whl"))
        {
            return Err(PackageError::Invalid(format!(
                "{}:{line_number}: {requirement:?} must be NAME==VERSION or a wheel; `uv pip compile` writes such a file",
                path.display()
            )));
        }
    }
    Ok(())
}

/// Lists the files in the function's directory that are an argument, or the value of `--key=value`.
fn list_command_paths(config: &FunctionConfig) -> impl Iterator<Item = String> {
    let directory = &config.directory;
    // An interpreter on the search path, or linked from a virtual environment, is not the function's.
    let is_own_executable = config.command.first().is_some_and(|executable| {
        let paths = directory
            .join(executable)
            .canonicalize()
            .ok()
            .zip(directory.canonicalize().ok());
        executable.contains('/')
            && paths.is_some_and(|(path, directory)| path.starts_with(directory))
    });
    (config.command.iter().skip(usize::from(!is_own_executable)))
        .flat_map(|argument| {
            [
                Some(argument.as_str()),
                argument.split_once('=').map(|pair| pair.1),
            ]
        })
        .filter_map(|text| make_relative(directory, Path::new(text?)))
        .filter(|path| directory.join(path).is_file())
}

/// Returns `None` if `path` is outside `directory`, or is not UTF-8.
fn make_relative(directory: &Path, path: &Path) -> Option<String> {
    let parts = (path.strip_prefix(directory).unwrap_or(path).components())
        .filter(|part| *part != Component::CurDir)
        .map(|part| match part {
            Component::Normal(name) => name.to_str(),
            _ => None,
        });
    Some(parts.collect::<Option<Vec<_>>>()?.join("/"))
}

/// A directory stands for the files below it. Only a literal name matches a hidden file.
fn expand_glob(directory: &Path, glob: &str) -> Result<BTreeSet<String>, PackageError> {
    let refuse = |error: &dyn std::fmt::Display| {
        PackageError::Invalid(format!("`files`: {glob:?}: {error}"))
    };
    let pattern = format!("{}/{glob}", Pattern::escape(&directory.to_string_lossy()));
    let options = MatchOptions {
        require_literal_leading_dot: true,
        ..MatchOptions::new()
    };
    let mut paths = BTreeSet::new();
    // A final `**` would match only directories.
    let roots = glob::glob_with(pattern.strip_suffix("/**").unwrap_or(&pattern), options);
    for root in roots.map_err(|error| refuse(&error.msg))? {
        let entries = WalkDir::new(root.map_err(|error| refuse(&error))?).follow_links(true);
        let entries = entries.into_iter().filter_entry(|entry| {
            entry.depth() == 0 || !entry.file_name().as_encoded_bytes().starts_with(b".")
        });
        for entry in entries {
            let entry = entry.map_err(|error| refuse(&error))?;
            let path = make_relative(directory, entry.path())
                .ok_or_else(|| refuse(&format_args!("the path {:?} is not UTF-8", entry.path())))?;
            if entry.file_type().is_file() && path.split('/').all(|part| part != BYTECODE_DIRECTORY)
            {
                paths.insert(path);
            }
        }
    }
    Ok(paths)
}
