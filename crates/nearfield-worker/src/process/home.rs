//! A function's own `HOME`. Programs that the node runs outside the sandbox read settings and code
//! from the node's, and under Landlock the node's may be an ancestor of a protected path.

use std::env;
use std::path::PathBuf;

use sha2::{Digest, Sha256};
use tokio::process::Command;

use crate::context::FunctionContext;

/// Python finds the packages of `pip install --user` there, and by default in `~/.local`.
const PYTHON_USER_BASE_VARIABLE: &str = "PYTHONUSERBASE";
const MAX_LABEL_BYTES: usize = 32;

/// The directory's name is the end of the function's name, for operators, and its digest.
pub(super) fn get_directory(function: &FunctionContext) -> PathBuf {
    let name = function.config.name.to_string();
    let label = name.rsplit('/').next().unwrap_or_default();
    let label = &label[..label.floor_char_boundary(MAX_LABEL_BYTES)];
    let digest = hex::encode(&Sha256::digest(&name)[..8]);
    (function.runner.options.homes_directory).join(format!("{label}-{digest}"))
}

pub(super) async fn create_directory(function: &FunctionContext) -> Result<PathBuf, String> {
    let directory = get_directory(function);
    let creation = tokio::task::spawn_blocking(|| match std::fs::create_dir_all(&directory) {
        Ok(()) => Ok(directory),
        Err(error) => Err(format!("cannot create {}: {error}", directory.display())),
    });
    creation.await.expect("the creation does not panic")
}

/// Gives `command` the Python user base of the node's user, and returns it. All functions import
/// code from there, so it is shared only if it exists, which lets the sandbox make it read-only.
pub(super) async fn share_python_user_base(
    function: &FunctionContext,
    command: &mut Command,
) -> Option<PathBuf> {
    let creation = tokio::task::spawn_blocking(|| {
        let directory = (env::var_os(PYTHON_USER_BASE_VARIABLE).map(PathBuf::from))
            .or_else(|| Some(env::home_dir()?.join(".local")))?;
        let directory = std::path::absolute(directory).ok()?;
        std::fs::create_dir_all(&directory).ok()?;
        Some(directory)
    });
    let directory = creation.await.expect("the creation does not panic");
    if !(function.config.environment).contains_key(PYTHON_USER_BASE_VARIABLE) {
        match &directory {
            Some(directory) => command.env(PYTHON_USER_BASE_VARIABLE, directory),
            None => command.env_remove(PYTHON_USER_BASE_VARIABLE),
        };
    }
    directory
}
