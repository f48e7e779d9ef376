//! Finds the ways in which a relocated declaration would still run its original files.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nearfield_membership::function::FunctionConfig;

use crate::command_files::list_named_paths;
use crate::disk::list_directory;
use crate::external_scripts::{DIRECTORY_CHANGE_WORDS, has_script_extension};
use crate::path_references::{find_paths, is_delimiter, make_relative};
use crate::relocation::{contains_path, is_in_virtual_environment, relocate_paths};
use crate::requirements::is_interpreter;
use crate::{Manifest, PackageError};

/// Stands for a node's copy. No file can be below it.
const PLACEHOLDER_DIRECTORY: &str = "/dev/null";

/// Fails if an edit to a file that the declaration names could change what the version of `manifest` runs.
pub(crate) fn check_original_references(
    config: &FunctionConfig,
    manifest: &Manifest,
) -> Result<(), PackageError> {
    if config.files.as_ref().is_some_and(Vec::is_empty) {
        return Ok(());
    }
    // Nothing tells whether a directory is for output or holds the code.
    let mut named_paths = list_named_paths(config).filter(|_| manifest.files.is_empty());
    if let Some((index, _)) = named_paths.find(|(index, path)| {
        config.command[*index].contains('/')
            && list_directory(&config.directory.join(path))
                .next()
                .is_some()
    }) {
        return Err(PackageError::Invalid(format!(
            "`command` names the directory {}, and the version pins no file; list the code in `files`, or set `files = []`",
            config.command[index]
        )));
    }
    let relocated = relocate_to_placeholder(config, manifest)?;
    let arguments = (relocated.command.iter())
        .map(|argument| ("command", expand_directory_variables(&relocated, argument)));
    let variables = (relocated.environment.iter())
        .map(|(name, value)| ("environment", format!("{name}={value}")));
    // A function without files may enter the directory for its output.
    let mut words = config
        .command
        .iter()
        .flat_map(|argument| argument.split(is_delimiter));
    let has_code = !manifest.files.is_empty()
        || words.any(|word| {
            word == "-m" || (!word.starts_with('/') && is_code(&config.directory.join(word)))
        });
    for (key, text) in arguments.chain(variables) {
        let problems = find_paths(&text, |prefix, path| {
            let relative = make_relative(&config.directory, path)
                .or_else(|| make_relative(&config.directory, &path.canonicalize().ok()?))?;
            if is_interpreter(config, &path.to_string_lossy()) || is_in_virtual_environment(path) {
                None
            } else if contains_path(manifest, &relative) {
                Some(format!(
                    "the original of a pinned file; use the relative path {relative:?}"
                ))
            } else if relative == Path::new("") && loads_code_from_directory(prefix, has_code) {
                Some("the original directory, as a source of code; use \".\", and list the code in `files`".into())
            } else if key == "command" && Path::new(&text) != path && is_code(path) {
                Some(format!("which is not pinned; add {relative:?} to `files`"))
            } else {
                None
            }
        });
        if let Some((range, problem)) = problems.into_iter().next() {
            return Err(PackageError::Invalid(format!(
                "`{key}` names {}, {problem}",
                &text[range]
            )));
        }
    }
    Ok(())
}

/// Fails if `config` would stop relocating a path that the same version relocated from `deployed_directory`.
pub fn check_redeployment(
    config: &FunctionConfig,
    deployed_directory: &Path,
    manifest: &Manifest,
) -> Result<(), PackageError> {
    let mut relocated = relocate_to_placeholder(config, manifest)?;
    relocated.directory = deployed_directory.into();
    match relocate_to_placeholder(&relocated, manifest)? == relocated {
        true => Ok(()),
        false => Err(PackageError::Invalid(format!(
            "`command` or `environment` names pinned files in {}, but the function's directory is now {}",
            deployed_directory.display(),
            config.directory.display()
        ))),
    }
}

/// Like [`check_redeployment`], for a retired version whose entry has no directory. Releases up to 0.5.0
/// discarded it, so every directory in which the declaration seems to name the pinned files is checked.
pub fn check_unrecorded_directory(
    config: &FunctionConfig,
    manifest: &Manifest,
) -> Result<(), PackageError> {
    let relocated = relocate_to_placeholder(config, manifest)?;
    let mut candidates = Vec::new();
    for text in relocated
        .command
        .iter()
        .chain(relocated.environment.values())
    {
        let matches = find_paths(text, |_, path| {
            let mut ancestors = path.ancestors().filter(|ancestor| {
                !path.starts_with(PLACEHOLDER_DIRECTORY)
                    && make_relative(&config.directory, ancestor).as_deref() != Some(Path::new(""))
            });
            ancestors.find(|ancestor| {
                let relative = path.strip_prefix(ancestor).expect("it is an ancestor");
                let is_checkout = (manifest.files.keys()).any(|file| ancestor.join(file).is_file());
                match relative == Path::new("") {
                    true => is_checkout,
                    false => contains_path(manifest, relative) && (is_checkout || !path.exists()),
                }
            })
        });
        candidates.extend(matches.into_iter().map(|(_, directory)| directory));
    }
    let check_candidate = |directory| {
        check_redeployment(config, directory, manifest).map_err(|error| {
            PackageError::Invalid(format!(
                "{error}; deploy the retired version from that directory, or set a new `version`"
            ))
        })
    };
    candidates.into_iter().try_for_each(check_candidate)
}

fn relocate_to_placeholder(
    config: &FunctionConfig,
    manifest: &Manifest,
) -> Result<FunctionConfig, PackageError> {
    let mut config = config.clone();
    relocate_paths(&mut config, Path::new(PLACEHOLDER_DIRECTORY), manifest)?;
    Ok(config)
}

/// Expands the variables of `environment` whose value is the function's directory.
fn expand_directory_variables(config: &FunctionConfig, argument: &str) -> String {
    let mut text = argument.to_owned();
    for (name, value) in &config.environment {
        let relative = make_relative(&config.directory, Path::new(value));
        if value.starts_with('/') && relative.is_some_and(|path| path == Path::new("")) {
            for reference in [format!("${{{name}}}"), format!("${name}")] {
                text = text
                    .replace(&format!("\"{reference}\""), value)
                    .replace(&reference, value);
            }
        }
    }
    text
}

/// Returns whether a directory that follows `prefix` is on a search path, or becomes the working directory
/// of a function that `has_code` there.
fn loads_code_from_directory(prefix: &str, has_code: bool) -> bool {
    let prefix = prefix.trim_end_matches([' ', '"', '\'', '=']);
    let word = prefix
        .rsplit([' ', '\t', '\n', ';', '&', '('])
        .next()
        .unwrap_or_default();
    let name = word.split('=').next().unwrap_or_default();
    (has_code && DIRECTORY_CHANGE_WORDS.contains(&word))
        || matches!(name, "PATH" | "PYTHONPATH" | "LD_LIBRARY_PATH")
}

fn is_code(path: &Path) -> bool {
    let is_script = has_script_extension(path);
    (path.metadata())
        .is_ok_and(|metadata| metadata.is_file() && (is_script || metadata.mode() & 0o111 != 0))
}
