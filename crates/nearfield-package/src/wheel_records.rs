//! Verifies installed files against the `RECORD` files of their wheels.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;

use crate::scanner::compute_file_sha256;

/// uv leaves this empty file in its target directory.
const INSTALLER_LOCK_FILE_NAME: &str = ".lock";

/// Returns whether the `RECORD` files among `paths` list the SHA-256 of every other file. Their paths are
/// not compared, since an installer moves scripts and data files.
pub(crate) fn matches_wheel_records(paths: &[PathBuf]) -> io::Result<bool> {
    let mut hashes = HashSet::new();
    for path in paths.iter().filter(|path| is_record(path)) {
        let content = fs::read(path)?;
        for field in String::from_utf8_lossy(&content).split(',') {
            let hash = field.strip_prefix("sha256=");
            hashes.extend(hash.map(|hash| hash.trim_end_matches('=').to_owned()));
        }
    }
    for path in paths {
        if !is_record(path)
            && !path.ends_with(INSTALLER_LOCK_FILE_NAME)
            && !hashes.contains(&BASE64_URL_SAFE_NO_PAD.encode(compute_file_sha256(path)?))
        {
            return Ok(false);
        }
    }
    Ok(!hashes.is_empty())
}

fn is_record(path: &Path) -> bool {
    path.to_string_lossy().ends_with(".dist-info/RECORD")
}
