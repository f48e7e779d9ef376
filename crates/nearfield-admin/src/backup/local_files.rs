//! Restores the files on the operator's machine. No usable file is overwritten.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anstream::println;
use anyhow::{Context, ensure};
use nearfield_daemon::config::ClusterConfig;
use nearfield_transport::security::{
    CredentialsDirectory, RevocationList, merge_recorded_revocations, record_revocations,
    write_private_file,
};

use super::archive::{Files, Index};
use crate::control::{LogEntry, RestoreLog};

/// Writes the cluster file unless it exists, and returns whether it did.
pub fn restore_cluster_file(index: &Index, config_path: &Path) -> anyhow::Result<bool> {
    let is_missing = !config_path.try_exists()?;
    if is_missing {
        write_missing_files(&config_path.with_file_name(""), &index.functions_files)?;
        write_private_file(config_path, &index.cluster_file)?;
    }
    Ok(is_missing)
}

pub fn write_missing_files(directory: &Path, files: &Files) -> anyhow::Result<()> {
    for (name, content) in files {
        if !directory.join(name).try_exists()? {
            write_private_file(&directory.join(name), content)?;
        }
    }
    Ok(())
}

/// Fails if the credentials at `path`, which have other keys than the backup, have revoked anything.
pub fn check_replaceable(path: &Path) -> anyhow::Result<()> {
    let revocations = merge_recorded_revocations(&CredentialsDirectory::new(path), [])?;
    ensure!(
        revocations.list_signed().next().is_none(),
        "{} has other keys than the backup and its own revocations, so it is not a new cluster's; nothing was changed\n\
         To replace these credentials, move the directory away and repeat the command",
        path.display()
    );
    Ok(())
}

/// Renames the credentials directory at `path`, and returns its new path.
pub fn rename_credentials(path: &Path) -> anyhow::Result<PathBuf> {
    let mut name = path.file_name().unwrap_or_default().to_owned();
    name.push(format!(".replaced-{}", UNIX_EPOCH.elapsed()?.as_secs()));
    let new_path = path.with_file_name(name);
    std::fs::rename(path, &new_path)
        .with_context(|| format!("cannot rename {}", path.display()))?;
    Ok(new_path)
}

/// Copies the history of restorations from the replaced credentials in `directory`, if they have one.
pub fn copy_restore_history(directory: &Path, config: &ClusterConfig) -> anyhow::Result<()> {
    let path = RestoreLog::get_history_path(config);
    let source = directory.join(path.file_name().unwrap_or_default());
    if source.try_exists()? {
        write_private_file(&path, &std::fs::read_to_string(source)?)?;
    }
    Ok(())
}

/// Records the revocations of `log_entries` and `node_revocations` in `directory`, and returns
/// them with those that it had.
pub fn restore_revocation_files(
    directory: &CredentialsDirectory,
    log_entries: &[LogEntry],
    node_revocations: &[String],
) -> anyhow::Result<RevocationList> {
    let _lock = directory.lock_revocations()?;
    let logged = log_entries.iter().filter_map(LogEntry::as_revocation);
    let revocations = merge_recorded_revocations(directory, logged.chain(node_revocations))
        .context("cannot verify the revocations of the backup and the log")?;
    record_revocations(directory, &revocations)?;
    if directory.replace_revoked_admin_certificate(&revocations)? {
        println!("admin.pem was revoked, so a new certificate has replaced it.");
    }
    Ok(revocations)
}

/// Appends those of `log_entries` that the log lacks, so that later backups have them too.
pub fn complete_log(config: &ClusterConfig, log_entries: &[LogEntry]) -> anyhow::Result<()> {
    let mut logged = HashSet::<_>::from_iter(RestoreLog::read_entries(config)?);
    let mut missing = log_entries.to_vec();
    missing.retain(|entry| logged.insert(entry.clone()));
    RestoreLog::open(config)?.append_entries(&missing)
}
