//! Keeps copies of one function's secrets in a directory that only its own sandbox exposes.
//!
//! Mounts and Landlock rules belong to files, not to names, so a rule for an original would be lost
//! when a rotation replaces it. The directory of copies is never replaced. See `journal/secrets.md`.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use nearfield_membership::function::FunctionConfig;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::context::{FunctionContext, RunnerOptions};

/// A change is copied once two consecutive checks have read the same, so that a file which is being
/// rewritten in place never appears empty or missing.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_SECRET_BYTES: u64 = 1 << 20;
/// No secret's name starts with a dot.
const TEMPORARY_FILE_NAME: &str = ".new";

/// The directory of a function's copies, or why it is incomplete. It is `None` before the first check.
#[derive(Default)]
pub(crate) struct SecretsStatus(watch::Sender<Option<Result<PathBuf, String>>>);

/// Returns the directory that has all of the function's secrets, if it declares any.
pub(super) async fn wait_for_secrets(
    function: &FunctionContext,
) -> Result<Option<PathBuf>, String> {
    if function.config.secrets.is_empty() {
        return Ok(None);
    }
    let mut receiver = function.secrets.0.subscribe();
    let status = receiver.wait_for(Option::is_some).await;
    let status = status.expect("the function owns the sender");
    status.clone().transpose()
}

/// Keeps the copies current. Dropping the future deletes them.
pub(crate) async fn maintain_secrets(function: Rc<FunctionContext>) {
    let mut copies = match SecretCopies::new(&function.runner.options, &function.config) {
        Ok(copies) => copies,
        Err(error) => return drop(function.secrets.0.send_replace(Some(Err(error)))),
    };
    loop {
        let status;
        (status, copies) = (spawn_blocking(|| (copies.update_copies(), copies)).await)
            .expect("`update_copies` does not panic");
        function.secrets.0.send_replace(Some(status));
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// What one check has read from `compute.secrets_directory`.
#[derive(PartialEq)]
enum Original {
    Content(Vec<u8>),
    Missing,
    /// The reason. An existing copy stays, since the failure may pass.
    Unreadable(String),
}

struct Secret {
    name: String,
    last_original: Option<Original>,
    /// The result of copying `last_original`, or an earlier one while that awaits its second check.
    status: Result<(), String>,
    is_copied: bool,
}

struct SecretCopies {
    source_directory: PathBuf,
    directory: PathBuf,
    secrets: Vec<Secret>,
}

impl SecretCopies {
    fn new(options: &RunnerOptions, config: &FunctionConfig) -> Result<Self, String> {
        let sandbox = options.sandbox.as_ref().ok_or(
            "`secrets` needs compute.sandbox = true, which keeps other functions from reading them",
        )?;
        let source_directory = sandbox.secrets_directory.clone().ok_or(
            "`secrets` needs compute.secrets_directory: set it in the cluster file, and restart \
             the compute nodes",
        )?;
        let name = format!("secrets-{:016x}", rand::random::<u64>());
        let directory = std::path::absolute(options.scratch_directory.join(name))
            .map_err(|error| format!("cannot find the directory for `secrets`: {error}"))?;
        let secrets = config.secrets.iter().map(|name| Secret {
            name: name.clone(),
            last_original: None,
            status: Ok(()),
            is_copied: false,
        });
        Ok(Self {
            source_directory,
            directory,
            secrets: secrets.collect(),
        })
    }

    fn update_copies(&mut self) -> Result<PathBuf, String> {
        for secret in &mut self.secrets {
            let original = match read_original(&self.source_directory, &secret.name) {
                Ok(content) => Original::Content(content),
                Err(error) if error.kind() == io::ErrorKind::NotFound => Original::Missing,
                Err(error) => Original::Unreadable(error.to_string()),
            };
            if (secret.last_original.as_ref()).is_some_and(|last| *last != original) {
                secret.is_copied = false;
            } else if !secret.is_copied {
                secret.status = update_copy(&self.directory, &secret.name, &original);
                secret.is_copied = secret.status.is_ok();
            }
            secret.last_original = Some(original);
        }
        for (index, Secret { name, status, .. }) in self.secrets.iter().enumerate() {
            if let Err(reason) = status {
                let path = self.source_directory.join(name);
                return Err(format!("secrets[{index}]: {}: {reason}", path.display()));
            }
        }
        Ok(self.directory.clone())
    }
}

impl Drop for SecretCopies {
    fn drop(&mut self) {
        // A hung disk must not block the event loop. The node's next start deletes what remains.
        let directory = std::mem::take(&mut self.directory);
        let _ = std::thread::Builder::new().spawn(|| fs::remove_dir_all(directory));
    }
}

fn read_original(source_directory: &Path, name: &str) -> io::Result<Vec<u8>> {
    let path = source_directory.join(name).canonicalize()?;
    if !path.starts_with(source_directory.canonicalize()?) {
        return Err(io::Error::other(format!(
            "it links to {}, which every function can read; move that file into \
             compute.secrets_directory",
            path.display()
        )));
    }
    // Opening a FIFO would block.
    if !fs::metadata(&path)?.is_file() {
        return Err(io::Error::other("it must be a regular file"));
    }
    let mut content = Vec::new();
    (File::open(path)?.take(MAX_SECRET_BYTES + 1)).read_to_end(&mut content)?;
    match content.len() as u64 {
        0..=MAX_SECRET_BYTES => Ok(content),
        _ => Err(io::Error::other(format!(
            "it exceeds {MAX_SECRET_BYTES} bytes"
        ))),
    }
}

fn update_copy(directory: &Path, name: &str, original: &Original) -> Result<(), String> {
    match original {
        Original::Content(content) => replace_file(directory, name, content)
            .map_err(|error| format!("cannot copy it to {}: {error}", directory.display())),
        Original::Missing => {
            let _ = fs::remove_file(directory.join(name));
            Err("there is no such file; create it on every node that runs the function".into())
        }
        Original::Unreadable(reason) => Err(reason.clone()),
    }
}

fn replace_file(directory: &Path, name: &str, content: &[u8]) -> io::Result<()> {
    (DirBuilder::new().recursive(true).mode(0o700)).create(directory)?;
    let temporary_path = directory.join(TEMPORARY_FILE_NAME);
    let mut options = File::options();
    options.write(true).create(true).truncate(true).mode(0o600);
    options.open(&temporary_path)?.write_all(content)?;
    fs::rename(temporary_path, directory.join(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_that_only_one_check_reads_is_not_copied() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let original_path = root.path().join("password");
        let mut copies = SecretCopies {
            source_directory: root.path().into(),
            directory: root.path().join("copies"),
            secrets: vec![Secret {
                name: "password".into(),
                last_original: None,
                status: Ok(()),
                is_copied: false,
            }],
        };
        let mut read_copy = || {
            let directory = copies.update_copies().ok()?;
            fs::read_to_string(directory.join("password")).ok()
        };
        for (content, expected) in [
            (Some("old"), Some("old")),
            (Some(""), Some("old")),
            (None, Some("old")),
            (Some("new"), Some("old")),
            (Some("new"), Some("new")),
            (None, Some("new")),
            (None, None),
        ] {
            match content {
                Some(content) => fs::write(&original_path, content)?,
                None => drop(fs::remove_file(&original_path)),
            }
            assert_eq!(read_copy().as_deref(), expected, "{content:?}");
        }
        assert!(!root.path().join("copies/password").exists());
        Ok(())
    }
}
