//! Finds the sandbox mechanism that the host allows.

use tokio::process::Command;

use super::reaper::PROBE_SUBCOMMAND;
use crate::context::RunnerContext;
use crate::sandbox::{SANDBOX_VARIABLE, Sandbox, SandboxMechanism, can_restrict_signals};

/// Returns `None` if the sandbox is off. Only a success is remembered.
pub(super) async fn choose_mechanism(
    runner: &RunnerContext,
) -> Result<Option<SandboxMechanism>, String> {
    let Some(sandbox) = &runner.options.sandbox else {
        return Ok(None);
    };
    let probe_mechanisms = || async {
        let mechanism = match sandbox.mechanism {
            Some(mechanism) => mechanism,
            None => find_mechanism(runner, sandbox).await?,
        };
        if !can_restrict_signals() {
            tracing::warn!(
                "functions can signal their node; the sandbox needs Linux 6.12 with Landlock to prevent that"
            );
        }
        Ok(mechanism)
    };
    let mechanism = runner
        .sandbox_mechanism
        .get_or_try_init(probe_mechanisms)
        .await;
    mechanism.copied().map(Some)
}

async fn find_mechanism(
    runner: &RunnerContext,
    sandbox: &Sandbox,
) -> Result<SandboxMechanism, String> {
    let Err(error) = probe_mechanism(runner, sandbox, SandboxMechanism::Namespace).await? else {
        return Ok(SandboxMechanism::Namespace);
    };
    if let Err(landlock_error) =
        probe_mechanism(runner, sandbox, SandboxMechanism::Landlock).await?
    {
        return Err(format!(
            "the sandbox works neither with a user namespace ({error}) nor with Landlock \
             ({landlock_error}); allow one of them on this host, or set compute.sandbox = false in \
             the cluster file and restart the node"
        ));
    }
    tracing::info!(error, "functions use Landlock instead of a user namespace");
    Ok(SandboxMechanism::Landlock)
}

/// A process cannot leave a sandbox, so another one tries. The inner error is that process's.
async fn probe_mechanism(
    runner: &RunnerContext,
    sandbox: &Sandbox,
    mechanism: SandboxMechanism,
) -> Result<Result<(), String>, String> {
    let sandbox = Sandbox {
        mechanism: Some(mechanism),
        ..sandbox.clone()
    };
    let output = Command::new(&runner.options.reaper_executable)
        .arg(PROBE_SUBCOMMAND)
        .env(SANDBOX_VARIABLE, sandbox.to_json()?)
        .current_dir("/")
        .output()
        .await
        .map_err(|error| format!("cannot test the sandbox: {error}"))?;
    if !output.status.success() {
        return Ok(Err(String::from_utf8_lossy(&output.stderr).trim().into()));
    }
    for limitation in String::from_utf8_lossy(&output.stdout).lines() {
        tracing::warn!("{limitation}");
    }
    Ok(Ok(()))
}
