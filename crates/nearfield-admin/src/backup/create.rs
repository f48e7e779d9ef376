//! `nearfield backup`.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anstream::{eprintln, println};
use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use nearfield_daemon::cancelled_jobs::CancelledJobs;
use nearfield_daemon::config::ClusterConfig;
use nearfield_membership::migration::TimeMark;
use nearfield_membership::{ClusterMap, Deletion};
use nearfield_transport::security::{CredentialsDirectory, merge_recorded_revocations};

use super::archive::{ArchiveWriter, Files, Index, SiteBackup, is_inside_directory, read_index};
use crate::control::{
    Catalog, ControllerClient, DatedDeletion, LogEntry, PackageDownloader, RestoreLog,
    create_clients,
};
use crate::revocations::fetch_revocations;
use crate::sites::{SiteArguments, label_error, visit_sites};

const CONCURRENT_DOWNLOADS: usize = 8;
/// Covers the restart of compute nodes.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Writes nothing unless every selected site answers, since the file replaces a complete backup.
pub async fn create_backup(path: &Path, selection: &SiteArguments) -> anyhow::Result<()> {
    let config = selection.cluster.load_config()?;
    let mut writer = ArchiveWriter::create(path)?;
    let clients = create_clients(selection.load_sites()?, &[])?;
    let (maps, outcome) = visit_sites(&clients, ControllerClient::read_confirmed_map).await;
    outcome?;
    check_previous_backup(path, &clients, &maps)?;
    let unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let mut log_entries = RestoreLog::read_entries(&config)?;
    for map in &maps {
        log_entries.extend(list_unlogged_deletions(map, &log_entries, unix_seconds));
    }
    let mut credentials = Files::new();
    if let Some(directory) = config.credentials.as_ref().map(CredentialsDirectory::new) {
        credentials = directory.read_files()?;
        log_entries.extend(list_unlogged_revocations(&config, &directory, &log_entries).await?);
    }
    let (mut sites, mut downloaders, mut manifests) = (BTreeMap::new(), Vec::new(), Vec::new());
    for (client, map) in clients.iter().zip(&maps) {
        let site = client.as_ref();
        let mut cancelled_jobs =
            (fetch_cancelled_jobs(client).await).map_err(|error| label_error(site, error))?;
        // `restore` writes the file too.
        if let Err(error) = cancelled_jobs.merge_with_file(site) {
            eprintln!("{error:#}");
        }
        let catalog = Catalog::from_map(site, map)?;
        let (downloader, site_manifests) =
            (PackageDownloader::fetch_manifests(client, map, &catalog).await)
                .map_err(|error| label_error(site, error))?;
        downloaders.push(downloader);
        manifests.extend(site_manifests);
        sites.insert(
            site.get_site().to_owned(),
            SiteBackup {
                cancelled_jobs,
                catalog,
            },
        );
    }
    let downloader = (downloaders
        .into_iter()
        .reduce(PackageDownloader::merge_sources))
    .expect("a cluster file has a site");
    let mut digests = HashSet::new();
    manifests.retain(|manifest| digests.insert(manifest.compute_digest()));
    let config_path = std::path::absolute(selection.cluster.get_config_path())?;
    let index = Index {
        unix_seconds,
        cluster_file: read_text(&config_path)?,
        functions_files: read_functions_file(&config, &config_path)?,
        credentials,
        log_entries,
        sites,
        manifests,
    };
    writer.write_index(&index)?;
    let mut chunks = stream::iter(index.locate_chunks(path, 0))
        .map(|chunk| downloader.download_chunk(chunk.digest))
        .buffered(CONCURRENT_DOWNLOADS);
    while let Some(content) = chunks.try_next().await? {
        writer.write_bytes(&content)?;
    }
    let length = writer.persist_file()?;
    let deletions = index.log_entries.iter().filter_map(LogEntry::as_deletion);
    let deletion_count = deletions.count();
    println!(
        "{} ({:.1} MB) holds {} function(s), {} package(s), {} cancelled job(s), {} revocation(s) and {deletion_count} deletion(s)",
        path.display(),
        length as f64 / 1e6,
        HashSet::<_>::from_iter(maps.iter().flat_map(|map| map.get_functions().keys())).len(),
        index.manifests.len(),
        (index
            .sites
            .values()
            .map(|site| site.cancelled_jobs.count_jobs()))
        .sum::<usize>(),
        index.log_entries.len() - deletion_count,
    );
    if !index.credentials.is_empty() {
        println!("It contains the cluster's private keys.");
    }
    Ok(())
}

/// Fails if the backup at `path` has a package that the map of its site lacks. No command removes a
/// published version from a map, so the cluster has not been restored yet.
fn check_previous_backup(
    path: &Path,
    clients: &[ControllerClient],
    maps: &[ClusterMap],
) -> anyhow::Result<()> {
    let Ok((previous, _)) = read_index(path) else {
        return Ok(());
    };
    for (client, map) in clients.iter().zip(maps) {
        if let Some(site) = previous.sites.get(client.as_ref().get_site())
            && let Some(version) = site.catalog.find_lost_package(map)
        {
            bail!(
                "{} has {version}, which the cluster lacks; run `nearfield restore` first, or back up to another path",
                path.display()
            );
        }
    }
    Ok(())
}

/// Fails unless the answers of the compute nodes cover every shard within `REPLICA_TIMEOUT`.
async fn fetch_cancelled_jobs(client: &ControllerClient) -> anyhow::Result<CancelledJobs> {
    let deadline = Instant::now() + REPLICA_TIMEOUT;
    loop {
        let map = client.read_confirmed_map().await?;
        let (jobs, unread_count) = CancelledJobs::fetch_from_nodes(client.as_ref(), &map).await?;
        if unread_count == 0 {
            return Ok(jobs);
        }
        ensure!(
            Instant::now() < deadline,
            "cannot list the cancelled jobs of {unread_count} shards, of which two replicas do not answer; see `nearfield status`"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Lists the deletions that were made on another machine, or by a release without the log.
fn list_unlogged_deletions(
    map: &ClusterMap,
    log_entries: &[LogEntry],
    unix_seconds: u64,
) -> Vec<LogEntry> {
    let logged = log_entries.iter().filter_map(LogEntry::as_deletion);
    (map.list_unrecorded_deletions(logged.map(|dated| &dated.record)))
        .into_iter()
        .filter(|record| {
            TimeMark::from_deletion(&Deletion::new(0, record.selector.clone())).is_none()
        })
        .map(|record| {
            LogEntry::Deletion(DatedDeletion {
                record,
                unix_seconds,
                is_time_upper_bound: true,
            })
        })
        .collect()
}

async fn list_unlogged_revocations(
    config: &ClusterConfig,
    directory: &CredentialsDirectory,
    log_entries: &[LogEntry],
) -> anyhow::Result<Vec<LogEntry>> {
    let logged: HashSet<_> = (log_entries.iter())
        .filter_map(|entry| Some(entry.as_revocation()?.as_str()))
        .collect();
    let revocations = merge_recorded_revocations(directory, &fetch_revocations(config).await?)?;
    Ok((revocations.list_signed())
        .filter(|signed| !logged.contains(signed))
        .map(|signed| LogEntry::Revocation(signed.into()))
        .collect())
}

/// `init` copies the functions file beside the cluster file, which cannot be loaded without it.
fn read_functions_file(config: &ClusterConfig, config_path: &Path) -> anyhow::Result<Files> {
    let mut files = Files::new();
    if let Some((path, directory)) = config.functions_file.as_ref().zip(config_path.parent())
        && let Ok(name) = path.strip_prefix(directory)
        && is_inside_directory(name)
    {
        files.insert(name.into(), read_text(path)?);
    }
    Ok(files)
}

fn read_text(path: &Path) -> anyhow::Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
