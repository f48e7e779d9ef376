//! A function's own `HOME`. Programs that the node runs outside the sandbox read settings and code
//! from the node's, and under Landlock the node's may be an ancestor of a protected path.

use std::env;
use std::path::{Path, PathBuf};

use sha2::{Digest, Sha256};
use tokio::process::Command;

use crate::context::FunctionContext;
use crate::sandbox::{Sandbox, SandboxMechanism};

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

/// Gives `command` the Python user base of the node's user. All functions import code from there,
/// so it is shared only if its `lib` exists and `sandbox`, if there is one, can protect it.
pub(super) async fn share_python_user_base(
    function: &FunctionContext,
    command: &mut Command,
    sandbox: Option<&mut Sandbox>,
) {
    let creation = tokio::task::spawn_blocking(|| {
        let directory = (env::var_os(PYTHON_USER_BASE_VARIABLE).map(PathBuf::from))
            .or_else(|| Some(env::home_dir()?.join(".local")))?;
        let directory = std::path::absolute(directory).ok()?;
        std::fs::create_dir_all(directory.join("lib")).ok()?;
        let _ = std::fs::create_dir(directory.join("bin"));
        Some(directory)
    });
    let directory = creation.await.expect("the creation does not panic");
    let directory = directory.filter(|directory| {
        sandbox.is_none_or(|sandbox| {
            protect_python_user_base(sandbox, directory.clone(), &env::temp_dir())
        })
    });
    if !(function.config.environment).contains_key(PYTHON_USER_BASE_VARIABLE) {
        match &directory {
            Some(directory) => command.env(PYTHON_USER_BASE_VARIABLE, directory),
            None => command.env_remove(PYTHON_USER_BASE_VARIABLE),
        };
    }
}

/// Makes the modules and scripts in the Python user base `directory` read-only. Returns false if
/// that would deny new files in `temporary_directory`.
fn protect_python_user_base(
    sandbox: &mut Sandbox,
    directory: PathBuf,
    temporary_directory: &Path,
) -> bool {
    let code_paths = ["lib", "bin"].map(|name| directory.join(name));
    if sandbox.mechanism == Some(SandboxMechanism::Landlock) {
        // Landlock denies new files in each ancestor of a protected path.
        let resolve_path = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.into());
        let temporary_directory = resolve_path(temporary_directory);
        let is_temporary = |path: &PathBuf| path.starts_with(&temporary_directory);
        if is_temporary(&resolve_path(&directory))
            && !sandbox.list_protected_paths().iter().any(is_temporary)
        {
            return false;
        }
    } else {
        // A mount point cannot be renamed and replaced.
        sandbox.writable_directories.push(directory);
    }
    sandbox.read_only_paths.extend(code_paths);
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_code_in_the_user_base_is_read_only() {
        let mut sandbox = Sandbox::default();
        protect_python_user_base(&mut sandbox, "/base".into(), Path::new("/tmp"));
        assert_eq!(
            sandbox.read_only_paths,
            ["/base/lib", "/base/bin"].map(PathBuf::from)
        );
        assert_eq!(sandbox.writable_directories, [Path::new("/base")]);
    }

    #[test]
    fn protecting_the_user_base_does_not_deny_temporary_files() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let root = temporary_directory.path().canonicalize().unwrap();
        for (directory, hidden_paths, is_protected) in [
            (root.join("home/.local"), vec![], false),
            (root.join("home/.local"), vec![root.clone()], true),
            ("/home/user/.local".into(), vec![], true),
        ] {
            let mut sandbox = Sandbox {
                mechanism: Some(SandboxMechanism::Landlock),
                hidden_paths,
                ..Sandbox::default()
            };
            protect_python_user_base(&mut sandbox, directory, &root);
            assert_eq!(!sandbox.read_only_paths.is_empty(), is_protected);
        }
    }
}
