//! `nearfield restore`. Every step only adds what is missing, so the command can be repeated.

use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anstream::{eprintln, println};
use anyhow::{Context, bail};
use futures_util::future::join_all;
use nearfield_daemon::cancelled_jobs::CancelledJobs;
use nearfield_daemon::config::ClusterConfig;
use nearfield_package::ChunkLocation;
use nearfield_transport::security::{Access, CredentialsDirectory, RevocationList, Rights};
use nearfield_transport::{AdminClient, AdminError};
use nearfield_wire::Role;

use super::archive::{Files, Index, SiteBackup, read_archive};
use super::local_files::{
    check_replaceable, complete_log, copy_restore_history, rename_credentials,
    restore_cluster_file, restore_revocation_files, write_missing_files,
};
use crate::control::{ControllerClient, LogEntry, PendingDeletion, RestoreLog, create_clients};
use crate::revocations::{fetch_revocations, send_revocations};
use crate::sites::{SiteArguments, visit_sites};

const START_INSTRUCTION: &str = "The cluster is not running, so its functions and deletions are not restored yet.\n\
    Start it with these files (`nearfield init` and `bootstrap`, or `nearfield up`), and repeat this command.";

const TEMPORARY_CERTIFICATE_NAME: &str = "nearfield-restore";
/// Allows for a difference between this machine's clock and the controllers'.
const TEMPORARY_CERTIFICATE_LIFETIME: Duration = Duration::from_secs(3600);

struct Restoration<'a> {
    index: Index,
    chunks: Vec<ChunkLocation>,
    config: ClusterConfig,
    /// The views of the sites to restore.
    sites: Vec<ClusterConfig>,
    /// The entries of the backup and of the log.
    log_entries: Vec<LogEntry>,
    pending_deletions: Vec<PendingDeletion>,
    offline_nodes: &'a [String],
}

pub async fn restore_backup(
    path: &Path,
    selection: &SiteArguments,
    offline_nodes: &[String],
) -> anyhow::Result<()> {
    let cluster = &selection.cluster;
    let (mut index, chunks) =
        read_archive(path).with_context(|| format!("cannot restore {}", path.display()))?;
    let has_new_cluster_file = restore_cluster_file(&index, &cluster.get_config_path())?;
    let config = cluster.load_config()?;
    let sites = selection.load_sites()?;
    if selection.site.is_none()
        && let Some(site) =
            (index.sites.keys()).find(|site| !config.list_sites().contains(&&***site))
    {
        bail!(
            "the backup has the site {site:?}, and the cluster file does not; add it, or restore each other site with --site"
        );
    }
    let mut log_entries = std::mem::take(&mut index.log_entries);
    log_entries.extend(RestoreLog::read_entries(&config)?);
    println!("The backup is from {}.", format_time(index.unix_seconds));
    // The backup has an earlier one if it has committed.
    let mut pending_deletions = RestoreLog::read_pending_deletions(&config)?;
    pending_deletions.retain(|pending| pending.deletion.unix_seconds >= index.unix_seconds);
    for pending in pending_deletions.extract_if(.., |pending| !pending.is_bounded()) {
        println!(
            "{} is not restored, since release 0.7.0 did not record which results preceded it; repeat it.",
            describe_interruption(&pending)
        );
    }
    let log_path = RestoreLog::get_path(&config);
    if !log_path.exists() {
        println!(
            "There is no {}, so repeat any `revoke` or `delete` since then.",
            log_path.display()
        );
    }
    let restoration = Restoration {
        index,
        chunks,
        config,
        sites,
        log_entries,
        pending_deletions,
        offline_nodes,
    };
    restoration.restore_cluster(has_new_cluster_file).await
}

impl Restoration<'_> {
    fn create_clients(&self) -> anyhow::Result<Vec<ControllerClient>> {
        create_clients(self.sites.clone(), self.offline_nodes)
    }

    async fn restore_cluster(mut self, mut has_new_files: bool) -> anyhow::Result<()> {
        let no_files = Files::new();
        let (mut files, mut revocations) = (&self.index.credentials, None);
        match &self.config.credentials {
            _ if files.is_empty() => {}
            None => println!("The cluster file has no `credentials`, so none are restored."),
            Some(path) => {
                let directory = CredentialsDirectory::new(path);
                let has_other_keys = directory.has_other_keys(files)?;
                if has_other_keys && self.has_replaced_keys(path).await? {
                    println!(
                        "The cluster keeps its keys, which have replaced the backup's. To return to those, move {} away and repeat the command.",
                        path.display()
                    );
                    // The current keys cannot verify the backup's revocations.
                    self.log_entries
                        .retain(|entry| entry.as_revocation().is_none());
                    self.log_entries
                        .extend(RestoreLog::read_entries(&self.config)?);
                    files = &no_files;
                } else if has_other_keys {
                    check_replaceable(path)?;
                    if !self.is_running_with_backup_keys(path).await? {
                        return self.replace_credentials(path).await;
                    }
                    println!(
                        "The running cluster has the backup's keys, so the others are now in {}.\n\
                         Run `nearfield init` again before any `install.sh`.",
                        self.swap_credentials(path)?.display()
                    );
                }
                has_new_files |= !directory.get_authority_path().exists();
                write_missing_files(path, files)?;
                // The log may revoke the certificate that the next request would present.
                restore_revocation_files(&directory, &self.log_entries, &[])?;
                // The nodes may know revocations whose log is lost. They need not be running yet.
                let node_revocations = match fetch_revocations(&self.config).await {
                    Ok(revocations) => revocations,
                    Err(_) => (self.fetch_revocations_without_admin_certificate(path).await)
                        .unwrap_or_default(),
                };
                revocations = Some(self.record_revocations(&directory, &node_revocations)?);
            }
        }
        complete_log(&self.config, &self.log_entries)?;
        for site in &self.sites {
            if let Some(backup) = self.index.sites.get_mut(site.get_site()) {
                has_new_files |= backup.cancelled_jobs.merge_with_file(site)?;
            }
        }
        let clients = self.create_clients()?;
        if has_new_files && !is_any_site_running(&clients).await {
            println!("{START_INSTRUCTION}");
            return Ok(());
        }
        let signed = revocations.iter().flat_map(RevocationList::list_signed);
        let signed = Vec::from_iter(signed.map(String::from));
        self.print_last_deletion();
        let restore_site = async |client: &ControllerClient| {
            if !signed.is_empty() {
                send_revocations(client.as_ref(), &signed, self.offline_nodes).await?;
            }
            self.restore_cancellations(client).await?;
            self.restore_map(client).await
        };
        visit_sites(&clients, restore_site).await.1
    }

    /// Precedes the map, since a cancelled job may start at any time, and keeps its version from retiring.
    async fn restore_cancellations(&self, client: &ControllerClient) -> anyhow::Result<()> {
        let site = client.as_ref();
        if let Some(SiteBackup {
            cancelled_jobs: jobs,
            ..
        }) = self.index.sites.get(site.get_site())
            && jobs.count_jobs() > 0
        {
            let map = client.read_map().await?;
            for error in (jobs.send_to_nodes(site, &map, self.offline_nodes)).await? {
                eprintln!("A node has not confirmed the cancelled jobs: {error}");
            }
            client.print_line(format_args!(
                "Sent {} cancelled job(s), which {} lists too. A job that has started continues.",
                jobs.count_jobs(),
                CancelledJobs::get_path(site).display()
            ));
        }
        Ok(())
    }

    /// Presents a temporary certificate, since the nodes may have revoked the one in the credentials
    /// directory at `path`.
    async fn fetch_revocations_without_admin_certificate(
        &self,
        path: &Path,
    ) -> anyhow::Result<Vec<String>> {
        let credentials = CredentialsDirectory::new(path);
        let grant = credentials.load_token_issuer()?.create_grant(
            TEMPORARY_CERTIFICATE_NAME,
            Access::Admin,
            Rights::default(),
            Some(TEMPORARY_CERTIFICATE_LIFETIME),
        )?;
        let files = Files::from([
            ("authority.pem".into(), credentials.read_authority()?),
            ("admin.pem".into(), credentials.issue_certificate(&grant)?),
        ]);
        let directory = tempfile::tempdir_in(path)?;
        write_missing_files(directory.path(), &files)?;
        let mut config = self.config.clone();
        config.credentials = Some(directory.path().into());
        fetch_revocations(&config).await
    }

    /// Returns whether a controller has a certificate of the backup's authority. `path` is the current
    /// credentials directory.
    async fn is_running_with_backup_keys(&self, path: &Path) -> anyhow::Result<bool> {
        let directory = tempfile::tempdir_in(path)?;
        write_missing_files(directory.path(), &self.index.credentials)?;
        let client = AdminClient::new(Some(directory.path()))?;
        directory.close()?;
        let requests = (self.config.list_nodes(Role::Controller))
            .map(|node| client.get_json::<()>(node, "/healthz"));
        let responses = join_all(requests).await;
        Ok((responses.iter())
            .any(|response| !matches!(response, Err(AdminError::Unreachable { .. }))))
    }

    /// Returns whether the credentials at `path` serve the cluster of the backup, and not a new one. While
    /// no controller runs, only their issued tokens show that.
    async fn has_replaced_keys(&self, path: &Path) -> anyhow::Result<bool> {
        if self.is_running_with_backup_keys(path).await? {
            return Ok(false);
        }
        let clients = self.create_clients()?;
        if !is_any_site_running(&clients).await {
            return Ok(!CredentialsDirectory::new(path)
                .read_issued_names()?
                .has_only_default_names());
        }
        let (maps, outcome) = visit_sites(&clients, ControllerClient::read_map).await;
        outcome?;
        let mut cluster_ids = self
            .index
            .sites
            .values()
            .map(|site| site.catalog.get_cluster_id());
        Ok(cluster_ids.any(|id| maps.iter().any(|map| map.get_cluster_id() == id)))
    }

    /// Puts the backup's credentials at `path`, and returns the new path of those that were there.
    fn swap_credentials(&self, path: &Path) -> anyhow::Result<PathBuf> {
        let renamed_path = rename_credentials(path)?;
        write_missing_files(path, &self.index.credentials)?;
        copy_restore_history(&renamed_path, &self.config)?;
        Ok(renamed_path)
    }

    /// Restores a new cluster that has created its own keys. Its nodes trust those until they restart.
    async fn replace_credentials(&self, path: &Path) -> anyhow::Result<()> {
        let clients = self.create_clients()?;
        let is_running = is_any_site_running(&clients).await;
        if is_running {
            self.print_last_deletion();
            (visit_sites(&clients, async |client| self.restore_map(client).await).await).1?;
        }
        let renamed_path = self.swap_credentials(path)?;
        complete_log(&self.config, &self.log_entries)?;
        self.record_revocations(&CredentialsDirectory::new(path), &[])?;
        println!(
            "The backup's credentials have replaced the cluster's own, which are now in {}.",
            renamed_path.display()
        );
        match is_running {
            true => println!(
                "Restart all nodes together with them (`nearfield init` and each `install.sh`, or `nearfield up`)."
            ),
            false => println!("{START_INSTRUCTION}"),
        }
        Ok(())
    }

    fn record_revocations(
        &self,
        directory: &CredentialsDirectory,
        node_revocations: &[String],
    ) -> anyhow::Result<RevocationList> {
        let revocations = restore_revocation_files(directory, &self.log_entries, node_revocations)?;
        match (revocations.list_epochs_and_times()).max_by_key(|(.., unix_us)| *unix_us) {
            None => println!("No revocation is known."),
            Some((name, _, unix_us)) => println!(
                "The last known revocation, of {name}, is from {}.",
                format_time(unix_us / 1_000_000)
            ),
        }
        Ok(revocations)
    }

    fn print_last_deletion(&self) {
        let deletions = self.log_entries.iter().filter_map(LogEntry::as_deletion);
        match deletions.max_by_key(|dated| dated.unix_seconds) {
            None => println!("No deletion is known."),
            Some(last) => println!(
                "The last known deletion, in {}, is from {}{}.",
                last.record.selector.function,
                if last.is_time_upper_bound {
                    "before "
                } else {
                    ""
                },
                format_time(last.unix_seconds)
            ),
        }
    }

    /// Deletions come first, so that no restored version serves a deleted result. Each names its map,
    /// so a site ignores those of the others.
    async fn restore_map(&self, client: &ControllerClient) -> anyhow::Result<()> {
        client.clear_router_caches().await?;
        let mut deletions =
            Vec::from_iter(self.log_entries.iter().filter_map(LogEntry::as_deletion));
        let map = client.read_confirmed_map().await?;
        for pending in &self.pending_deletions {
            if pending.deletion.record.history.cluster_id == map.get_cluster_id()
                && pending.is_newer_than(&map)
            {
                let description = describe_interruption(pending);
                client.print_line(format_args!("{description} counts as committed."));
                deletions.push(&pending.deletion);
            }
        }
        let restored_count = (client.restore_deletions(deletions)).await?;
        client.print_line(format_args!(
            "Restored {restored_count} deletion(s) that the cluster lacked."
        ));
        let Index {
            sites,
            unix_seconds,
            manifests,
            ..
        } = &self.index;
        let Some(SiteBackup { catalog, .. }) = sites.get(client.as_ref().get_site()) else {
            client.print_line("The backup lacks this site, so deploy its functions again.");
            return Ok(());
        };
        (client.restore_catalog(catalog, *unix_seconds, manifests, &self.chunks)).await
    }
}

async fn is_any_site_running(clients: &[ControllerClient]) -> bool {
    let checks = clients
        .iter()
        .map(ControllerClient::has_listening_controller);
    join_all(checks).await.contains(&true)
}

fn describe_interruption(pending: &PendingDeletion) -> String {
    format!(
        "The interrupted `delete` in {} from {}",
        pending.deletion.record.selector.function,
        format_time(pending.deletion.unix_seconds)
    )
}

fn format_time(unix_seconds: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(unix_seconds))
}
