//! Writes the lock file that gives each requirement the hashes of its wheels.

use std::io::Write;
use std::path::PathBuf;
use std::process::Command;

use nearfield_membership::function::FunctionConfig;

use super::local_wheels::hash_wheel;
use super::{Requirements, find_interpreter};
use crate::package::{PackageError, describe_io};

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
    let (mut text, mut input) = (source.format_lock_header(), String::new());
    for (_, line) in source.list_lines() {
        let (is_option, is_pinned) = (line.starts_with("--"), source.is_pinned(&line));
        if is_option && !is_pinned {
            return Err(refuse(format!("{line:?} refers to other files")));
        }
        if is_pinned {
            text += &format!("{line}\n");
        }
        if is_option || !is_pinned {
            input += &format!("{line}\n");
        }
    }
    let resolved = Requirements {
        path: String::new(),
        text: run_resolver(config, source, &input).map_err(refuse)?,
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

/// Returns the lines of `input` with the hashes of their files for every platform.
fn run_resolver(
    config: &FunctionConfig,
    source: &Requirements,
    input: &str,
) -> Result<String, String> {
    let search_path =
        (config.environment.get("PATH").map(Into::into)).or_else(|| std::env::var_os("PATH"));
    // Following the link leaves a virtual environment, whose startup code a function can write.
    let interpreter = which::which_in(find_interpreter(config), search_path, &config.directory)
        .or_else(|_| which::which("python3"))
        .ok()
        .and_then(|path| path.canonicalize().ok())
        .ok_or("this machine has no `python3`")?;
    let run = || {
        let mut file = tempfile::Builder::new()
            .suffix(".txt")
            .tempfile_in(&config.directory)?;
        file.write_all(input.as_bytes())?;
        Command::new("uv")
            .args([
                "pip",
                "compile",
                "--quiet",
                "--no-deps",
                "--no-build",
                "--no-cache",
            ])
            .args([
                "--generate-hashes",
                "--universal",
                "--no-header",
                "--no-annotate",
            ])
            .arg(source.get_settings_option())
            .arg("--python")
            .args([&interpreter, file.path()])
            .current_dir(&config.directory)
            .output()
    };
    let output = run()
        .map_err(|error| format!("cannot run `uv` in {}: {error}", config.directory.display()))?;
    match output.status.success() {
        true => Ok(String::from_utf8_lossy(&output.stdout).into()),
        false => Err(String::from_utf8_lossy(&output.stderr).trim().into()),
    }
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
