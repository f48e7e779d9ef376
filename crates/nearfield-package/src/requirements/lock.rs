//! Writes the lock file that gives each requirement the hashes of its wheels.

use std::io::Write;
use std::path::PathBuf;

use nearfield_membership::function::FunctionConfig;

use super::includes::MergedRequirements;
use super::local_wheels::hash_wheel;
use super::resolution::resolve_requirements;
use super::{Interpreter, Requirements, has_unresolved_extras};
use crate::scanner::compute_file_sha256;
use crate::{PackageError, describe_io};

/// Precedes that minor version in a lock file. Those of release 0.6.0 and earlier have none.
const OLDEST_PYTHON_PREFIX: &str = "# Oldest Python: 3.";
/// Precedes the SHA-256 and the path of each included file.
const INCLUDED_FILE_PREFIX: &str = "# Included: ";
/// Follows the header if a requirement has extras. Release 0.7.0 and earlier may have omitted them.
const RESOLVED_EXTRAS_COMMENT: &str = "# Extras are resolved.";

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

    /// Returns whether this is a lock file in which an earlier release may have omitted markers that held
    /// for its own Python, extras, or an included file.
    pub fn is_incomplete_lock(&self, config: &FunctionConfig) -> Result<bool, PackageError> {
        let Some(source) = Self::load_source(config)?.filter(|_| self.is_lock(config)) else {
            return Ok(false);
        };
        let mut merged = MergedRequirements::default();
        merged.add_file(config, &source)?;
        let has_version_marker = |line: &String| {
            (line.split_once(';')).is_some_and(|(_, marker)| marker.contains("_version"))
        };
        let lacks_comment = |prefix| self.list_comments(prefix).is_empty();
        Ok(
            lacks_comment(OLDEST_PYTHON_PREFIX) && merged.lines.iter().any(has_version_marker)
                || lacks_comment(RESOLVED_EXTRAS_COMMENT)
                    && merged.lines.iter().any(|line| has_unresolved_extras(line))
                || self.list_comments(INCLUDED_FILE_PREFIX).len() < merged.digests_by_path.len(),
        )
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

    pub(super) fn is_lock(&self, config: &FunctionConfig) -> bool {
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
    if merged.lines.iter().any(|line| has_unresolved_extras(line)) {
        text += &format!("{RESOLVED_EXTRAS_COMMENT}\n");
    }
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
