//! Installs a function's Python requirements beside its files, with uv.

use std::fs::File;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, ensure};
use nearfield_config::FunctionConfig;
use nearfield_package::format_short_digest;
use nearfield_wire::compute_sha256;
use tokio::process::Command;
use tokio::sync::Mutex;

use super::run_blocking;

const MAX_ERROR_BYTES: usize = 2048;

/// Versions that share a package share its installation.
static INSTALLATION_LOCK: Mutex<()> = Mutex::const_new(());

/// Installs `config.requirements` unless that was done before, and puts it first on `PYTHONPATH`.
pub(super) async fn install_requirements(config: &mut FunctionConfig) -> anyhow::Result<()> {
    let requirements = config.requirements.as_deref().unwrap_or_default();
    let executable = config.command[0].as_str();
    let is_python = executable
        .rsplit('/')
        .next()
        .is_some_and(|name| name.starts_with("python"));
    let python = if is_python { executable } else { "python3" };
    let key = format_short_digest(&compute_sha256(
        format!("{python}\0{requirements}").as_bytes(),
    ));
    let target = config.directory.join(format!(".site-packages-{key}"));
    let _guard = INSTALLATION_LOCK.lock().await;
    if !target.exists() {
        run_uv(python, requirements, &target).await?;
    }
    let inherited = (config.environment.get("PYTHONPATH").cloned())
        .or_else(|| std::env::var("PYTHONPATH").ok());
    let paths = Vec::from_iter(
        [target.to_string_lossy().into_owned()]
            .into_iter()
            .chain(inherited),
    );
    config
        .environment
        .insert("PYTHONPATH".into(), paths.join(":"));
    Ok(())
}

async fn run_uv(python: &str, requirements: &str, target: &Path) -> anyhow::Result<()> {
    let directory = target.parent().expect("the target is inside a package");
    let staging = tempfile::Builder::new()
        .prefix(".installing-")
        .tempdir_in(directory)?;
    // Only wheels are accepted, because building anything else would run code outside the sandbox.
    let output = Command::new("uv")
        .args([
            "pip",
            "install",
            "--quiet",
            "--no-deps",
            "--no-build",
            "--no-cache",
        ])
        .arg(format!("--python={python}"))
        .arg(format!("--requirements={requirements}"))
        .arg("--target")
        .arg(staging.path())
        .current_dir(directory)
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .output()
        .await
        .context("`requirements` needs `uv` on the node's PATH")?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "uv cannot install {requirements}: {}",
        message[..message.floor_char_boundary(MAX_ERROR_BYTES)].trim()
    );
    let target = target.to_owned();
    run_blocking(move || {
        // Nothing verifies these files later, so they are on disk before the directory has its name.
        nix::unistd::syncfs(File::open(staging.path())?)?;
        Ok(std::fs::rename(staging.keep(), target)?)
    })
    .await
}
