//! Moves a declaration from its own directory to the copy of its files.

use std::path::{Path, PathBuf};

use nearfield_membership::function::FunctionConfig;

use crate::external_scripts::{check_external_scripts, find_script_copies};
use crate::path_references::{find_directory_alias, find_paths, make_relative, strip_directory};
use crate::requirements::is_interpreter;
use crate::selection::has_own_executable;
use crate::{Manifest, PackageError};

const SHELL_METACHARACTERS: &str = "\"'`\\$;|&<>()";

/// Makes `config` run in `directory`, which holds the files of `manifest`. An absolute path to one of
/// them, in `command` or `environment`, then names the copy. It blocks.
///
/// The error is [`PackageError::ExternalScript`] if the copy would run an original, as a version of release
/// 0.5.0 or earlier can.
pub fn relocate_function(
    config: &mut FunctionConfig,
    directory: PathBuf,
    manifest: &Manifest,
) -> Result<(), PackageError> {
    relocate_external_scripts(config, &directory, manifest)?;
    let host_executable = find_host_executable(config, manifest);
    if config.relocates_embedded_paths {
        align_directory(config, manifest);
    }
    relocate_paths(config, &directory, manifest)?;
    let source = std::mem::replace(&mut config.directory, directory);
    if let Some(path) = host_executable {
        let pins_files = config.files.as_ref().is_none_or(|globs| !globs.is_empty());
        if pins_files
            && !config.relocates_embedded_paths
            && is_unpinned_link(config, &source, &path)
        {
            return Err(PackageError::ExternalScript(path));
        }
        config.command[0] = path.to_string_lossy().into();
    }
    // `check_original_references` has accepted the remaining paths in the directory of a later version.
    check_external_scripts(config, config.relocates_embedded_paths.then_some(&source))
}

/// Releases up to 0.5.0 did not pin an `executable` in `source` that is a link to another directory.
fn is_unpinned_link(config: &FunctionConfig, source: &Path, executable: &Path) -> bool {
    strip_directory(source, executable).is_some()
        && !is_in_virtual_environment(executable)
        && !is_interpreter(config, &executable.to_string_lossy())
}

/// Replaces each path in `command` to an external script that release 0.6.0 has copied with its copy's.
fn relocate_external_scripts(
    config: &mut FunctionConfig,
    directory: &Path,
    manifest: &Manifest,
) -> Result<(), PackageError> {
    for argument in &mut config.command {
        for (range, copy) in find_script_copies(argument, manifest).into_iter().rev() {
            let is_script = argument[..range.start].contains(char::is_whitespace)
                || argument[range.end..].contains(char::is_whitespace);
            if is_script {
                check_quoting(directory, Path::new(""))?;
            }
            argument.replace_range(range, &directory.join(copy).to_string_lossy());
        }
    }
    Ok(())
}

/// Fails if shell text cannot have `directory` instead of `source`. It quotes only the characters that
/// its own path has.
fn check_quoting(directory: &Path, source: &Path) -> Result<(), PackageError> {
    let needs_quoting = directory.to_string_lossy().contains(|character: char| {
        (character.is_whitespace() || SHELL_METACHARACTERS.contains(character))
            && !source.to_string_lossy().contains(character)
    });
    match needs_quoting {
        true => Err(PackageError::Invalid(format!(
            "a script in `command` has an absolute path to a pinned file, and the path of its copy in {} \
             would need quoting; use a relative path",
            directory.display()
        ))),
        false => Ok(()),
    }
}

/// Returns whether `command` or `environment` has an absolute path in the function's directory.
pub(crate) fn refers_to_directory(config: &FunctionConfig) -> bool {
    (config.command.iter().chain(config.environment.values()))
        .any(|text| !find_paths(text, |_, path| make_relative(&config.directory, path)).is_empty())
}

/// Gives `config.directory` the name under which the declaration refers to the files of `manifest`. A
/// node can then relocate them by their text, even if it lacks the links or they have changed.
pub fn align_directory(config: &mut FunctionConfig, manifest: &Manifest) {
    let texts = || config.command.iter().chain(config.environment.values());
    let references = texts().flat_map(|text| {
        find_paths(text, |_, path| {
            let relative = make_relative(&config.directory, path)?;
            contains_path(manifest, &relative).then_some(path)
        })
    });
    let aliases = references.map(|(_, path)| {
        find_directory_alias(&config.directory, path)
            .filter(|_| strip_directory(&config.directory, path).is_none())
    });
    if let Some([alias, ..]) = aliases.collect::<Option<Vec<_>>>().as_deref() {
        config.directory = alias.into();
    }
}

/// Replaces `config.directory` with `directory` in each path to a file of `manifest`.
pub(crate) fn relocate_paths(
    config: &mut FunctionConfig,
    directory: &Path,
    manifest: &Manifest,
) -> Result<(), PackageError> {
    if !config.relocates_embedded_paths {
        relocate_whole_paths(config, directory, manifest);
        return Ok(());
    }
    let source = &config.directory;
    let relocate_text = |text: &mut String, is_search_path: bool| {
        let references = find_paths(text, |_, path| {
            strip_directory(source, path)
                .filter(|relative| is_relocated(manifest, relative, is_search_path))
        });
        for (range, relative) in references.iter().rev() {
            let mut path = directory.join(relative);
            if text[range.clone()].ends_with('/') {
                path.push("");
            }
            text.replace_range(range.clone(), &path.to_string_lossy());
        }
        !references.is_empty()
    };
    for argument in &mut config.command {
        let is_script = argument.contains(char::is_whitespace);
        if relocate_text(argument, false) && is_script {
            check_quoting(directory, source)?;
        }
    }
    for (name, value) in &mut config.environment {
        relocate_text(value, name.ends_with("PATH"));
    }
    Ok(())
}

/// The rule of releases up to 0.5.0, on which their versions' results depend. A path is an argument, the
/// value of `--key=value`, or a part of a variable between colons.
fn relocate_whole_paths(config: &mut FunctionConfig, directory: &Path, manifest: &Manifest) {
    let relocate_path = |text: &str, is_search_path: bool| {
        let relative = strip_directory(&config.directory, Path::new(text)).filter(|relative| {
            text.starts_with('/') && is_relocated(manifest, relative, is_search_path)
        });
        relative.map_or(text.to_owned(), |relative| {
            directory.join(relative).to_string_lossy().into()
        })
    };
    for argument in &mut config.command {
        let start = argument.find("=/").map_or(0, |position| position + 1);
        argument.replace_range(start.., &relocate_path(&argument[start..], false));
    }
    for (name, value) in &mut config.environment {
        let paths = value
            .split(':')
            .map(|path| relocate_path(path, name.ends_with("PATH")));
        *value = Vec::from_iter(paths).join(":");
    }
}

/// The directory itself may be meant for output, unless it is on a search path.
fn is_relocated(manifest: &Manifest, relative: &Path, is_search_path: bool) -> bool {
    contains_path(manifest, relative) || (is_search_path && relative == Path::new(""))
}

/// An interpreter such as `.venv/bin/python` works only where it is installed. Any other executable
/// in the function's directory must be pinned, unless it is a link that the manifest omits.
fn find_host_executable(config: &FunctionConfig, manifest: &Manifest) -> Option<PathBuf> {
    let executable = config.command.first().filter(|text| text.contains('/'))?;
    let path = config.directory.join(executable);
    let is_pinned = make_relative(&config.directory, &path)
        .is_some_and(|relative| contains_path(manifest, &relative));
    let is_virtual_python = path.file_name()?.to_string_lossy().starts_with("python")
        && is_in_virtual_environment(&path);
    (is_virtual_python || (!is_pinned && path.exists() && !has_own_executable(config)))
        .then_some(path)
}

pub(crate) fn is_in_virtual_environment(executable: &Path) -> bool {
    (executable.parent()).is_some_and(|parent| parent.with_file_name("pyvenv.cfg").exists())
}

/// Returns whether `relative` is a file of `manifest`, or a subdirectory that has one.
pub(crate) fn contains_path(manifest: &Manifest, relative: &Path) -> bool {
    relative != Path::new("")
        && (manifest.files.keys()).any(|file| Path::new(file).starts_with(relative))
}
