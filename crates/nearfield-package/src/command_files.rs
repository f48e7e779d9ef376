//! Sorts the files that `command` names in the function's directory into scripts and data.

use std::path::{Path, PathBuf};

use nearfield_membership::function::FunctionConfig;

use crate::external_scripts::{follows_interpreter, has_script_extension, is_script_file};
use crate::path_references::{is_delimiter, make_relative};
use crate::selection::{find_pinned_executable, list_pinned_paths};

/// The paths are relative to the function's directory, and only `command` pins them.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct CommandFiles {
    pub script_paths: Vec<String>,
    pub data_paths: Vec<String>,
    /// The executable, or an interpreter's script, if it is not installed yet.
    pub missing_script: Option<PathBuf>,
}

impl CommandFiles {
    pub fn list(config: &FunctionConfig) -> Self {
        let mut files = Self::default();
        if config.files.as_ref().is_some_and(Vec::is_empty) {
            return files;
        }
        let without_command = FunctionConfig {
            command: Vec::new(),
            ..config.clone()
        };
        let listed_paths = list_pinned_paths(&without_command).unwrap_or_default();
        let executable = find_pinned_executable(config);
        for (index, path) in list_named_paths(config) {
            let full_path = config.directory.join(&path);
            let (prefix, text) = (config.command[..index].join(" "), path.to_string_lossy());
            let is_executable = executable.as_ref() == Some(&path);
            if !full_path.exists() {
                let is_operand = !config.command[index].contains(is_delimiter)
                    && has_script_extension(&path)
                    && follows_interpreter(config, &prefix);
                if is_executable || is_operand {
                    files.missing_script.get_or_insert(full_path);
                }
            } else if full_path.is_file() && !listed_paths.contains(&*text) {
                // Nothing runs the value of `--key=value`, whatever its name.
                let is_option = config.command[index].starts_with('-');
                match is_executable || !is_option && is_script_file(config, &prefix, &full_path) {
                    true => files.script_paths.push(text.into()),
                    false => files.data_paths.push(text.into()),
                }
            }
        }
        (files.data_paths).retain(|path| !files.script_paths.contains(path));
        files
    }
}

/// Lists the paths in the function's directory that are the executable, an argument, or the value of
/// `--key=value`, each with its index in `command`.
pub(crate) fn list_named_paths(config: &FunctionConfig) -> impl Iterator<Item = (usize, PathBuf)> {
    let arguments = config.command.iter().enumerate().skip(1);
    let values = arguments.flat_map(|(index, argument)| {
        let value = argument.split_once('=').map(|pair| pair.1);
        ([argument.as_str()].into_iter().chain(value)).map(move |text| (index, Path::new(text)))
    });
    values
        .filter_map(|(index, path)| Some((index, make_relative(&config.directory, path)?)))
        .chain(find_pinned_executable(config).map(|path| (0, path)))
}
