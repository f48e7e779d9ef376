//! Has uv select the releases that a lock file pins.

use std::io::Write;
use std::ops::RangeInclusive;
use std::process::{Command, Output};
use std::thread;

use itertools::Itertools;
use nearfield_membership::function::FunctionConfig;

use super::includes::MergedRequirements;
use super::{
    EXACT_REQUIREMENT, Requirements, find_interpreter, has_unresolved_extras, is_exact, is_option,
    remove_marker,
};

/// The minor versions of Python 3 that may be the oldest for which a lock file holds.
const PYTHON_MINOR_VERSIONS: RangeInclusive<u32> = 6..=20;
/// uv exits with another code if it cannot read its input or reach an index.
const NO_SOLUTION_EXIT_CODE: i32 = 1;

/// Returns the unpinned lines with the hashes of their files for every platform, and the oldest minor version
/// of Python for which they hold.
///
/// uv drops the markers that are true from one version on, by default this machine's. So this tries each in
/// turn, since a requirement may exclude the older ones.
pub(super) fn resolve_requirements(
    config: &FunctionConfig,
    source: &Requirements,
    merged: &MergedRequirements,
) -> Result<(u32, Vec<u8>), String> {
    let (pinned_lines, unpinned_lines): (Vec<_>, Vec<_>) =
        (merged.lines.iter().filter(|line| !is_option(line)))
            .partition(|line| source.is_pinned(line));
    let mut input = Vec::from_iter(
        merged
            .lines
            .iter()
            .filter(|line| is_option(line))
            .chain(unpinned_lines.iter().copied())
            .cloned(),
    );
    let mut arguments = Vec::from_iter(
        (merged.constraint_paths.iter()).map(|path| format!("--constraints={path}")),
    );
    // Only a list of exact versions, as from `pip freeze`, already has its dependencies.
    let is_complete = unpinned_lines.iter().all(|line| is_exact(line))
        && !merged.lines.iter().any(|line| has_unresolved_extras(line));
    if is_complete {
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
    let write_lines = |lines: &[String]| {
        let mut file = (tempfile::Builder::new().suffix(".txt")).tempfile_in(&config.directory)?;
        file.write_all(lines.join("\n").as_bytes()).map(|()| file)
    };
    let file = write_lines(&input).map_err(describe_error)?;
    let compile = |minor_version: Option<u32>, options: &[&str]| {
        Command::new("uv")
            .args("pip compile --quiet --no-build --no-header --no-annotate".split(' '))
            .args(options)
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
    let constraints = match is_complete {
        true => Vec::new(),
        false => list_installable_releases(|minor_version| compile(Some(minor_version), &[]))?,
    };
    let constraints_file = write_lines(&constraints).map_err(describe_error)?;
    let constraints_option = format!("--constraints={}", constraints_file.path().display());
    let run_uv = |minor_version| {
        compile(
            minor_version,
            &["--generate-hashes", "--universal", &constraints_option],
        )
    };
    let read_error = |output: Output| String::from_utf8_lossy(&output.stderr).trim().into();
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

/// Returns constraints for the releases that uv selects for each Python on this platform. A universal
/// resolution does not check whether a release has a wheel for that Python.
fn list_installable_releases(
    compile: impl Fn(u32) -> Result<Output, String> + Sync,
) -> Result<Vec<String>, String> {
    let list_releases = |minor_version| {
        // Without a solution the output is empty. The universal resolution reports any other error.
        let output = compile(minor_version)?.stdout;
        let text = String::from_utf8_lossy(&output);
        let lines = text.lines().filter(|line| EXACT_REQUIREMENT.is_match(line));
        Ok(Vec::from_iter(lines.map(|line| {
            format!("{line} ; python_version == '3.{minor_version}'")
        })))
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter(
            PYTHON_MINOR_VERSIONS.map(|minor| scope.spawn(move || list_releases(minor))),
        );
        let results = threads
            .into_iter()
            .map(|thread| thread.join().expect("running uv does not panic"));
        results.flatten_ok().collect()
    })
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
