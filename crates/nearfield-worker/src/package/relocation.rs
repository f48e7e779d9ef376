//! Moves a declaration from its own directory to the copy of its files.

use std::path::{Path, PathBuf};

use nearfield_membership::function::FunctionConfig;

use crate::package::Manifest;
use crate::package::selection::{has_own_executable, make_relative};

/// Makes `config` run in `directory`, which holds the files of `manifest`. An absolute path to one of
/// them, in `command` or `environment`, then names the copy.
pub fn relocate_function(config: &mut FunctionConfig, directory: PathBuf, manifest: &Manifest) {
    let host_executable = find_host_executable(config, manifest);
    let source = std::mem::replace(&mut config.directory, directory);
    // The directory itself may be meant for output, unless it is on a search path.
    let relocate_path = |text: &str, is_search_path: bool| {
        let relative = make_relative(&source, Path::new(text)).filter(|relative| {
            Path::new(text).is_absolute()
                && match relative == Path::new("") {
                    true => is_search_path,
                    false => contains_path(manifest, relative),
                }
        });
        relative.map_or(text.to_owned(), |relative| {
            config.directory.join(relative).to_string_lossy().into()
        })
    };
    for argument in &mut config.command {
        let start = argument.find("=/").map_or(0, |position| position + 1);
        argument.replace_range(start.., &relocate_path(&argument[start..], false));
    }
    for (name, value) in &mut config.environment {
        let paths = value.split(':');
        *value =
            Vec::from_iter(paths.map(|path| relocate_path(path, name.ends_with("PATH")))).join(":");
    }
    if let Some(path) = host_executable {
        config.command[0] = path.to_string_lossy().into();
    }
}

/// An interpreter such as `.venv/bin/python` works only where it is installed. Any other executable
/// in the function's directory must be pinned.
fn find_host_executable(config: &FunctionConfig, manifest: &Manifest) -> Option<PathBuf> {
    let executable = config.command.first().filter(|text| text.contains('/'))?;
    let path = config.directory.join(executable);
    let is_pinned = make_relative(&config.directory, &path)
        .is_some_and(|relative| contains_path(manifest, &relative));
    let is_virtual_python = path.file_name()?.to_string_lossy().starts_with("python")
        && path.parent()?.with_file_name("pyvenv.cfg").exists();
    (is_virtual_python || (!is_pinned && path.exists() && !has_own_executable(config)))
        .then_some(path)
}

/// Returns whether `relative` is a file of `manifest`, or a directory that has one.
fn contains_path(manifest: &Manifest, relative: &Path) -> bool {
    (manifest.files.keys()).any(|file| Path::new(file).starts_with(relative))
}
