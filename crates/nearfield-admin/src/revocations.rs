//! Exchanges signed revocations with the nodes.

use std::time::Duration;

use anstream::eprintln;
use anyhow::{Context, ensure};
use futures_util::future::join_all;
use nearfield_daemon::config::ClusterConfig;
use nearfield_daemon::process::raise_file_limit;
use nearfield_transport::http::REVOCATIONS_PATH;
use nearfield_transport::security::{
    CredentialsDirectory, RevokedNodes, merge_recorded_revocations,
};
use nearfield_transport::{AdminError, create_runtime};
use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;

use crate::control::{LogEntry, RestoreLog};
use crate::sites::run_in_sites;

const REVOCATION_TIMEOUT: Duration = Duration::from_secs(10);
/// At up to 350 bytes each, they stay below a node's limit of 16 MiB for a request body.
const REVOCATIONS_PER_REQUEST: usize = 30_000;

/// Logs new `revocations` for `restore`, and sends them to the nodes.
pub fn publish_revocations(config: &ClusterConfig, revocations: &[String]) -> anyhow::Result<()> {
    let entries = Vec::from_iter(revocations.iter().cloned().map(LogEntry::Revocation));
    let log_result = RestoreLog::open(config).and_then(|log| log.append_entries(&entries));
    // A failure of the log must not keep a stolen credential valid.
    create_runtime()?.block_on(send_revocations(config, revocations, &[]))?;
    log_result.context("the revocation is in force, but not logged; repeat the command")
}

/// Succeeds only if every running node has saved `revocations`, and no majority of a site's controllers
/// lacks them. A stopped node, and each of `offline_nodes`, gets them before it admits a caller.
pub async fn send_revocations(
    config: &ClusterConfig,
    revocations: &[String],
    offline_nodes: &[String],
) -> anyhow::Result<()> {
    raise_file_limit()?;
    let path = config.credentials.as_ref();
    let directory = CredentialsDirectory::new(path.context("the cluster has no credentials")?);
    let client = config
        .create_admin_client()?
        .with_timeout(REVOCATION_TIMEOUT);
    let revoked_nodes = RevokedNodes::from_authority_pem(&directory.read_authority()?)?;
    let unrevoked_nodes = config.nodes.iter().filter(|node| {
        let certificate = directory.load_certificate(&node.name);
        !certificate.is_ok_and(|certificate| revoked_nodes.check_certificate(&certificate).is_err())
    });
    let (skipped_nodes, nodes): (Vec<_>, Vec<_>) =
        unrevoked_nodes.partition(|node| offline_nodes.contains(&node.name));
    let send_to_node = async |node| {
        for batch in revocations.chunks(REVOCATIONS_PER_REQUEST) {
            client
                .post_json::<()>(node, REVOCATIONS_PATH, &batch)
                .await?;
        }
        Ok(())
    };
    let mut outcomes = join_all(nodes.iter().map(|node| send_to_node(node))).await;
    // A stopped node may have started since, and synchronized with one that did not have them yet.
    let retries = (nodes.iter().zip(&mut outcomes))
        .filter(|(_, outcome)| outcome.as_ref().is_err_and(AdminError::is_stopped))
        .map(async |(node, outcome)| *outcome = send_to_node(node).await);
    join_all(retries).await;
    // The retries follow the first requests to all sites, since zone routers synchronize across sites.
    let outcomes = Vec::from_iter(nodes.into_iter().zip(outcomes));
    let mut sites = config.split_sites();
    sites.retain(|site| config.nodes.iter().any(|node| node.site == site.get_site()));
    run_in_sites(&sites, async |site| {
        check_confirmations(site, &outcomes, &skipped_nodes, revocations.len())
    })
    .await
}

/// Returns a summary if the nodes of `config`, which is a site's view, cannot lose the revocations.
fn check_confirmations(
    config: &ClusterConfig,
    outcomes: &[(&NodeConfig, Result<(), AdminError>)],
    skipped_nodes: &[&NodeConfig],
    revocation_count: usize,
) -> anyhow::Result<String> {
    let site = config.get_site();
    let outcomes = Vec::from_iter(outcomes.iter().filter(|(node, _)| node.site == site));
    let errors =
        Vec::from_iter((outcomes.iter()).filter_map(|(_, outcome)| outcome.as_ref().err()));
    errors.iter().for_each(|error| eprintln!("{error}"));
    let confirmed_count = outcomes.len() - errors.len();
    ensure!(confirmed_count > 0, "no node confirmed the revocation");
    let unconfirmed_count = errors.iter().filter(|error| !error.is_stopped()).count();
    ensure!(
        unconfirmed_count == 0,
        "{unconfirmed_count} node(s) may be running without the revocation; {confirmed_count} saved it and relay it when the others reconnect"
    );
    let stopped_nodes =
        (outcomes.iter()).filter_map(|(node, outcome)| outcome.is_err().then_some(node));
    let stopped_controllers = Vec::from_iter(
        (stopped_nodes.chain(skipped_nodes))
            .filter(|node| node.role == Role::Controller && node.site == site)
            .map(|node| node.name.as_str()),
    );
    ensure!(
        2 * stopped_controllers.len() <= config.list_nodes(Role::Controller).count(),
        "every running node has saved the revocation, but a majority of the controllers is stopped and could start without it: {}; \
         repeat the command when they run",
        stopped_controllers.join(", ")
    );
    Ok(format!(
        "{confirmed_count} of {} nodes saved {revocation_count} revocation(s){}",
        outcomes.len(),
        match errors.is_empty() {
            true => "",
            false => "\nThe others receive them from a neighbour when they reconnect.",
        }
    ))
}

/// Sends the revocations that the credentials directory has recorded, if it has any.
pub async fn send_recorded_revocations(config: &ClusterConfig) -> anyhow::Result<()> {
    let Some(path) = &config.credentials else {
        return Ok(());
    };
    let revocations = merge_recorded_revocations(&CredentialsDirectory::new(path), [])?;
    let signed = Vec::from_iter(revocations.list_signed().map(String::from));
    if !signed.is_empty() {
        send_revocations(config, &signed, &[]).await?;
    }
    Ok(())
}

/// Returns the revocations of every controller that answers, and fails if none does.
pub async fn fetch_revocations(config: &ClusterConfig) -> anyhow::Result<Vec<String>> {
    let client = config
        .create_admin_client()?
        .with_timeout(REVOCATION_TIMEOUT);
    let requests = (config.list_nodes(Role::Controller))
        .map(|node| client.get_json::<Vec<String>>(node, REVOCATIONS_PATH));
    let mut outcomes = join_all(requests).await;
    if outcomes.iter().all(Result::is_err) {
        (outcomes.pop().transpose()).context("no controller listed its revocations")?;
    }
    Ok(outcomes.into_iter().flatten().flatten().collect())
}
