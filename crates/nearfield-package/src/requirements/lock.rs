//! Writes the lock file that gives each requirement the hashes of its wheels.

use std::io::Write;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::Command;

use nearfield_membership::function::FunctionConfig;

use super::includes::MergedRequirements;
use super::local_wheels::hash_wheel;
use super::{Interpreter, Requirements, find_interpreter, is_exact, remove_marker};
use crate::scanner::compute_file_sha256;
use crate::{PackageError, describe_io};

/// The minor versions of Python 3 that may be the oldest for which a lock file holds.
const PYTHON_MINOR_VERSIONS: RangeInclusive<u32> = 6..=20;
/// Precedes that minor version in a lock file. Those of release 0.6.0 and earlier have none.
const OLDEST_PYTHON_PREFIX: &str = "# Oldest Python: 3.";
/// Precedes the SHA-256 and the path of each included file.
const INCLUDED_FILE_PREFIX: &str = "# Included: ";
/// uv exits with another code if it cannot read its input or reach an index.
const NO_SOLUTION_EXIT_CODE: i32 = 1;

impl Requirements {
    /// Returns whether this is a lock file, and an included file or a local wheel has changed since.
    pub fn is_stale_lock(&self, config: &FunctionConfig) -> Result<bool, PackageError> {
        if !self.is_lock(config) {
            return Ok(false);
        }
        let has_changed = |entry: &String| {
            let (digest, path) = entry.split_once(' ').unwrap_or_default();
            !compute_file_sha256(&config.directory.join(path))
                .is_ok_and(|current| hex::encode(current) == digest)
        };
        Ok(self
            .list_comments(INCLUDED_FILE_PREFIX)
            .iter()
            .any(has_changed)
            || self.has_replaced_wheel(config)?)
    }

    /// Returns whether this is a lock file from which an earlier release may have removed markers, because
    /// they held for the Python that wrote it.
    pub fn may_lack_markers(&self, config: &FunctionConfig) -> Result<bool, PackageError> {
        let has_version_marker = |source: Self| {
            let mut lines = source.list_lines().into_iter();
            lines.any(|(_, line)| {
                line.split_once(';')
                    .is_some_and(|(_, marker)| marker.contains("_version"))
            })
        };
        Ok(self.is_lock(config)
            && self.list_comments(OLDEST_PYTHON_PREFIX).is_empty()
            && Self::load_source(config)?.is_some_and(has_version_marker))
    }

    /// Fails if this is a lock file whose lines do not hold for `interpreter`.
    pub fn check_interpreter(&self, interpreter: &Interpreter) -> Result<(), PackageError> {
        let comments = self.list_comments(OLDEST_PYTHON_PREFIX);
        match comments.first().and_then(|text| text.parse::<u32>().ok()) {
            Some(oldest) if interpreter.minor_version < oldest => {
                Err(PackageError::Invalid(format!(
                    "the requirements in {} need Python 3.{oldest} or later, but {} is 3.{}",
                    self.path, interpreter.path, interpreter.minor_version
                )))
            }
            _ => Ok(()),
        }
    }

    fn is_lock(&self, config: &FunctionConfig) -> bool {
        config.requirements.as_ref() != Some(&self.path)
    }

    fn list_comments(&self, prefix: &str) -> Vec<String> {
        let text = self.decode_text();
        Vec::from_iter(
            text.lines()
                .filter_map(|line| Some(line.strip_prefix(prefix)?.into())),
        )
    }
}

/// Resolves the unpinned lines of `source` with uv, and returns the path of the new file.
pub fn write_lock_file(
    config: &FunctionConfig,
    source: &Requirements,
) -> Result<PathBuf, PackageError> {
    let refuse = |problem: String| {
        PackageError::Invalid(format!(
            "cannot pin the wheels of {}: {problem}\nGive each line a `--hash`, as `uv pip compile --generate-hashes` does.",
            source.path
        ))
    };
    let mut merged = MergedRequirements::default();
    merged.add_file(config, source)?;
    let mut text = source.format_lock_header();
    for (path, digest) in &merged.digests_by_path {
        text += &format!("{INCLUDED_FILE_PREFIX}{} {path}\n", hex::encode(digest));
    }
    let source = &Requirements {
        path: source.path.clone(),
        content: merged.lines.join("\n").into(),
    };
    let (oldest_python, output) = resolve_requirements(config, source, &merged).map_err(refuse)?;
    text += &format!("{OLDEST_PYTHON_PREFIX}{oldest_python}\n");
    for line in merged.lines.iter().filter(|line| source.is_pinned(line)) {
        text += &format!("{line}\n");
    }
    let resolved = Requirements {
        path: String::new(),
        content: output,
    };
    for (_, mut line) in resolved.list_lines() {
        // uv has no hashes for the wheels of a `--find-links` directory.
        if !line.contains("--hash") {
            line = pin_local_wheels(config, source, line)?;
        }
        if !line.contains("--hash") {
            return Err(refuse(format!("the index has no hash for {line:?}")));
        }
        // `==1.0` would also match a later `1.0+cuda`.
        let line = match line.split_once("==") {
            Some((name, rest)) if !name.contains(' ') => {
                format!("{name}==={}", rest.trim_start_matches('='))
            }
            _ => line,
        };
        text += &format!("{}\n", line.replace("--hash", "\\\n    --hash"));
    }
    let path = config.directory.join(source.get_lock_path());
    let write = || {
        // Nodes of a local cluster may read the file at any time.
        let mut file = tempfile::Builder::new()
            .permissions(
                config
                    .directory
                    .join(&source.path)
                    .metadata()?
                    .permissions(),
            )
            .tempfile_in(path.parent().expect("the path is inside `directory`"))?;
        file.write_all(text.as_bytes())?;
        file.persist(&path).map_err(|error| error.error)
    };
    write().map_err(describe_io(&path))?;
    Ok(path)
}

/// Returns the unpinned lines with the hashes of their files for every platform, and the oldest minor version
/// of Python for which they hold.
///
/// uv drops the markers that are true from one version on, by default this machine's. So this tries each in
/// turn, since a requirement may exclude the older ones.
fn resolve_requirements(
    config: &FunctionConfig,
    source: &Requirements,
    merged: &MergedRequirements,
) -> Result<(u32, Vec<u8>), String> {
    let is_option = |line: &&String| line.starts_with("--");
    let (pinned_lines, unpinned_lines): (Vec<_>, Vec<_>) =
        (merged.lines.iter().filter(|line| !is_option(line)))
            .partition(|line| source.is_pinned(line));
    let mut input = Vec::from_iter(
        merged
            .lines
            .iter()
            .filter(is_option)
            .chain(unpinned_lines.iter().copied())
            .cloned(),
    );
    let mut arguments = Vec::from_iter(
        (merged.constraint_paths.iter()).map(|path| format!("--constraints={path}")),
    );
    // Only a list of exact versions, as from `pip freeze`, already has its dependencies.
    if unpinned_lines.iter().all(|line| is_exact(line)) {
        arguments.push("--no-deps".into());
    } else {
        input.extend(pinned_lines.iter().copied().cloned());
        let names = pinned_lines.iter().map(|line| parse_name(line));
        arguments.extend(names.map(|name| format!("--no-emit-package={name}")));
    }
    let search_path =
        (config.environment.get("PATH").map(Into::into)).or_else(|| std::env::var_os("PATH"));
    // Following the link leaves a virtual environment, whose startup code a function can write.
    let interpreter = which::which_in(find_interpreter(config), search_path, &config.directory)
        .or_else(|_| which::which("python3"))
        .ok()
        .and_then(|path| path.canonicalize().ok())
        .ok_or("this machine has no `python3`")?;
    let describe_error =
        |error| format!("cannot run `uv` in {}: {error}", config.directory.display());
    let cache_directory = tempfile::tempdir().map_err(describe_error)?;
    let mut file = (tempfile::Builder::new()
        .suffix(".txt")
        .tempfile_in(&config.directory))
    .map_err(describe_error)?;
    file.write_all(input.join("\n").as_bytes())
        .map_err(describe_error)?;
    let run_uv = |minor_version: Option<u32>| {
        let options = "pip compile --quiet --no-build --generate-hashes --universal --no-header --no-annotate";
        Command::new("uv")
            .args(options.split(' '))
            .args(&arguments)
            .args(minor_version.map(|minor| format!("--python-version=3.{minor}")))
            .arg(source.get_settings_option())
            .arg("--cache-dir")
            .arg(cache_directory.path())
            .arg("--python")
            .args([&interpreter, file.path()])
            .current_dir(&config.directory)
            .output()
            .map_err(describe_error)
    };
    let read_error =
        |output: std::process::Output| String::from_utf8_lossy(&output.stderr).trim().into();
    for minor_version in PYTHON_MINOR_VERSIONS {
        let output = run_uv(Some(minor_version))?;
        match output.status.code() {
            Some(0) => return Ok((minor_version, output.stdout)),
            Some(NO_SOLUTION_EXIT_CODE) => {}
            _ => return Err(read_error(output)),
        }
    }
    // The user knows the error for this machine's Python, and not that for a future one.
    Err(read_error(run_uv(None)?))
}

/// Returns the distribution that `line` requires, by its name or as the path of a wheel.
fn parse_name(line: &str) -> &str {
    let requirement = remove_marker(line);
    let name = match requirement
        .split_once(".whl")
        .filter(|_| !requirement.contains('@'))
    {
        Some((path, _)) => path
            .rsplit('/')
            .next()
            .and_then(|file_name| file_name.split('-').next()),
        None => requirement
            .split(|c: char| !c.is_alphanumeric() && !"-_.".contains(c))
            .next(),
    };
    name.unwrap_or_default()
}

/// Adds the hashes of the wheels that `line` matches in the `--find-links` directories.
fn pin_local_wheels(
    config: &FunctionConfig,
    source: &Requirements,
    mut line: String,
) -> Result<String, PackageError> {
    let requirement = line.split(' ').next().unwrap_or_default().to_owned();
    let paths = source.list_local_wheels(&config.directory, &requirement);
    // uv would prefer a later wheel with a build tag, and then fail on its hash.
    if let Some(path) = paths.first().filter(|_| paths.len() == 1) {
        let is_absolute =
            (source.list_wheel_locations().iter()).any(|location| path.starts_with(location));
        let path = path
            .strip_prefix(&config.directory)
            .ok()
            .filter(|_| !is_absolute)
            .unwrap_or(path);
        line = line.replacen(&requirement, &path.to_string_lossy(), 1);
    }
    for path in &paths {
        line += &format!(" --hash=sha256:{}", hash_wheel(path)?);
    }
    Ok(line)
}
