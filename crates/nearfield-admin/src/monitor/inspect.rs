//! `nearfield inspect`.

use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use nearfield_daemon::config::ClusterConfig;
use nearfield_daemon::monitor::inspection::{
    CONTENT_PATH, ContentRequest, GrantSummary, INSPECT_PATH, InspectRequest, Inspection,
    OutcomeSummary, ReplicaRecord,
};
use nearfield_daemon::monitor::search::{SearchKind, TargetArguments, search_node};
use nearfield_transport::{AdminClient, AdminError};
use nearfield_wire::{ErrorCode, Role, Selector};
use serde::Serialize;

use super::{CommonArguments, format_table};
use crate::output::write_result;
use crate::sites::{AbsentError, print_reports, visit_sites};

/// The number of compute nodes asked at once for an identity's replicas.
const LOCATE_CONCURRENCY: usize = 64;
/// The least timeout for reading a result, which the node paces.
const CONTENT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("target").required(true)))]
pub struct Arguments {
    #[command(flatten)]
    target: TargetArguments,
    /// Version of the function [default: the one that a call gets]
    #[arg(long, value_name = "VERSION")]
    function_version: Option<String>,
    /// Print only the saved result's bytes
    #[arg(long, conflicts_with = "json")]
    content: bool,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(Serialize)]
struct Report {
    function: String,
    version: String,
    params_sha256: String,
    shard: u16,
    /// The live node that has a grant on two replicas.
    holder: Option<String>,
    attempts: u32,
    /// The outcome that two replicas stored under one ballot.
    outcome: Option<OutcomeSummary>,
    replicas: Vec<Replica>,
}

#[derive(Serialize)]
struct Replica {
    node: String,
    /// Why `record` is empty, if the replica could not be read.
    error: Option<String>,
    #[serde(flatten)]
    record: ReplicaRecord,
}

pub(super) async fn print_report(arguments: Arguments) -> anyhow::Result<()> {
    let (sites, client) = arguments.common.load_sites()?;
    let (identity, selector) = arguments.target.parse_target(arguments.function_version)?;
    let inspect_site = async |site: &ClusterConfig| {
        let mut request = match &identity {
            Some(identity) => InspectRequest::new(identity, selector.version.clone()),
            None => find_identity(site, &client, &selector).await?,
        };
        let report = create_report(site, &client, &mut request, &selector).await?;
        anyhow::Ok((request, report))
    };
    if !arguments.content {
        return print_reports(&sites, arguments.common.json, async |site| {
            let (_, report) = inspect_site(site).await?;
            arguments.common.format_report(&report, format_identity)
        })
        .await;
    }
    let client = (client.clone()).with_timeout(CONTENT_TIMEOUT.max(arguments.common.timeout));
    let (results, outcome) = visit_sites(&sites, async |site| {
        let (request, report) = inspect_site(site).await?;
        Ok((
            site.get_site(),
            read_content(site, &client, request, &report).await?,
        ))
    })
    .await;
    // A site that was missed may have another result.
    outcome?;
    let names = Vec::from_iter(results.iter().map(|(site, _)| *site)).join(", ");
    ensure!(
        results.len() == 1,
        "the sites {names} each have a result; select one with --site"
    );
    write_result(&results[0].1).context("cannot write the result")
}

/// Reads the result in `report` from the first replica that can supply it.
async fn read_content(
    config: &ClusterConfig,
    client: &AdminClient,
    identity: InspectRequest,
    report: &Report,
) -> anyhow::Result<Bytes> {
    let Some(outcome) = (report.outcome.as_ref()).filter(|outcome| outcome.kind == "result") else {
        return Err(create_no_result_error(report));
    };
    let request = ContentRequest {
        identity,
        ballot: outcome.ballot.clone(),
    };
    let holders =
        (report.replicas.iter()).filter(|replica| replica.record.outcome == report.outcome);
    let mut errors = Vec::new();
    for node in holders.filter_map(|replica| config.find_node(&replica.node)) {
        match client.post_for_bytes(node, CONTENT_PATH, &request).await {
            Ok(content) => return Ok(content),
            Err(error) => errors.push(error.to_string()),
        }
    }
    bail!("cannot read the result: {}", errors.join("; "))
}

/// Reports a result as absent only if every replica was read, since an unread one may have it.
fn create_no_result_error(report: &Report) -> anyhow::Error {
    let (version, outcome) = (&report.version, describe_outcome(report));
    let errors = Vec::from_iter((report.replicas.iter()).filter_map(|replica| {
        let error = replica.error.as_ref()?;
        Some(format!("cannot read replica {} ({error})", replica.node))
    }));
    if errors.is_empty() {
        AbsentError::create(format!(
            "version {version} has no saved result; its outcome is: {outcome}"
        ))
    } else {
        anyhow!(
            "cannot confirm a result of version {version}; its outcome is: {outcome}; {}",
            errors.join("; ")
        )
    }
}

/// Sets the version of `request`, and reads its replicas in the site that `config` is the view of.
async fn create_report(
    config: &ClusterConfig,
    client: &AdminClient,
    request: &mut InspectRequest,
    selector: &Selector,
) -> anyhow::Result<Report> {
    let location = locate_identity(config, client, request).await?;
    request.version = Some(location.version.clone());
    let replicas = join_all(location.replicas.into_iter().map(async |node| {
        let record = read_replica(config, client, &node, request).await;
        Replica {
            node,
            error: record.as_ref().err().map(ToString::to_string),
            record: record.unwrap_or_default(),
        }
    }))
    .await;

    let records = || replicas.iter().map(|replica| &replica.record);
    let live_grants = records()
        .flat_map(|record| &record.grants)
        .filter(|grant| grant.holder_is_alive);
    Ok(Report {
        function: request.function.clone(),
        version: location.version,
        params_sha256: selector.params_sha256.map(hex::encode).unwrap_or_default(),
        shard: location.shard,
        holder: find_repeated(live_grants.map(|grant| &grant.holder)).cloned(),
        attempts: records().map(|record| record.attempts).max().unwrap_or(0),
        outcome: find_repeated(records().filter_map(|record| record.outcome.as_ref())).cloned(),
        replicas,
    })
}

/// Searches the indexed failures and then all outcomes for the parameters that have a digest.
async fn find_identity(
    config: &ClusterConfig,
    client: &AdminClient,
    selector: &Selector,
) -> anyhow::Result<InspectRequest> {
    let mut last_error = None;
    for kind in [SearchKind::ListFailures, SearchKind::ListOutcomes] {
        let searches = config.list_nodes(Role::Compute).map(async |node| {
            let mut found = None;
            search_node(client, node, selector, kind, |mut page| {
                found = page.identities.pop();
                found.is_none()
            })
            .await
            .map(|()| found)
        });
        let mut results = FuturesUnordered::from_iter(searches);
        while let Some(result) = results.next().await {
            match result {
                Ok(Some(found)) => {
                    return Ok(InspectRequest {
                        version: selector.version.clone(),
                        ..found
                    });
                }
                Ok(None) => {}
                Err(error) => last_error = Some(error),
            }
        }
    }
    let message = format!(
        "no node has an outcome of {} with that digest; a request that is running needs --params",
        selector.function
    );
    match last_error {
        Some(error) => bail!("{message} ({error})"),
        None => Err(AbsentError::create(message)),
    }
}

/// Returns the first answer of any compute node, since each of them has the cluster map.
async fn locate_identity(
    config: &ClusterConfig,
    client: &AdminClient,
    request: &InspectRequest,
) -> anyhow::Result<Inspection> {
    let mut responses = stream::iter(config.list_nodes(Role::Compute))
        .map(|node| client.post_json(node, INSPECT_PATH, request))
        .buffer_unordered(LOCATE_CONCURRENCY);
    let mut errors = Vec::new();
    while let Some(response) = responses.next().await {
        match response {
            Ok(inspection) => return Ok(inspection),
            Err(error) => errors.push(error),
        }
    }
    let error = errors
        .into_iter()
        .min_by_key(|error| matches!(error, AdminError::Unreachable { .. }));
    let error = error.context("the cluster has no compute node")?;
    match &error {
        AdminError::Refused { failure, .. } if failure.code == ErrorCode::UnknownFunction => {
            Err(AbsentError::create(error.to_string()))
        }
        _ => Err(error.into()),
    }
}

async fn read_replica(
    config: &ClusterConfig,
    client: &AdminClient,
    name: &str,
    request: &InspectRequest,
) -> anyhow::Result<ReplicaRecord> {
    let node = config
        .find_node(name)
        .context("not in this copy of the cluster file")?;
    let inspection: Inspection = client.post_json(node, INSPECT_PATH, request).await?;
    inspection.record.context("catching up")
}

fn find_repeated<T: PartialEq>(mut items: impl Iterator<Item = T> + Clone) -> Option<T> {
    while let Some(item) = items.next() {
        if items.clone().any(|other| other == item) {
            return Some(item);
        }
    }
    None
}

fn describe_outcome(report: &Report) -> String {
    let is_partial = (report.replicas.iter())
        .any(|replica| replica.error.is_some() || replica.record.outcome.is_some());
    match &report.outcome {
        Some(outcome) => format!("saved {}", format_outcome(outcome)),
        None if is_partial => "none confirmed by two replicas".into(),
        None => "none".into(),
    }
}

fn format_identity(report: &Report) -> String {
    let Report {
        function,
        version,
        params_sha256,
        shard,
        attempts,
        replicas,
        ..
    } = report;
    let outcome = describe_outcome(report);
    let retention_seconds = (report.outcome.as_ref()).and_then(|outcome| outcome.retention_seconds);
    let retention = retention_seconds.map_or(String::new(), |seconds| {
        let duration = humantime::format_duration(Duration::from_secs(seconds));
        format!("Expires: {duration} after it was saved\n")
    });
    let rows = replicas.iter().map(
        |Replica {
             node,
             error,
             record,
         }| {
            let grants = Vec::from_iter(record.grants.iter().map(format_grant)).join(", ");
            match error {
                Some(error) => [node.clone(), "?".into(), format!("unknown: {error}")],
                None => [
                    node.clone(),
                    if grants.is_empty() {
                        "none".into()
                    } else {
                        grants
                    },
                    record
                        .outcome
                        .as_ref()
                        .map_or("none".into(), format_outcome),
                ],
            }
        },
    );
    format!(
        "Function: {function} (version {version})\n\
         Parameters SHA-256: {params_sha256}\n\
         Shard: {shard}\n\
         Holder: {}\n\
         Attempts: {attempts}\n\
         Outcome: {outcome}\n{retention}\n{}",
        report.holder.as_deref().unwrap_or("none"),
        format_table(["REPLICA", "GRANTS", "OUTCOME"], rows),
    )
}

fn format_grant(grant: &GrantSummary) -> String {
    let state = if grant.holder_is_alive {
        "alive"
    } else {
        "dead"
    };
    format!("{} (attempt {}, {state})", grant.holder, grant.attempt)
}

fn format_outcome(outcome: &OutcomeSummary) -> String {
    match &outcome.message {
        Some(message) => format!("{} {message:?}", outcome.kind),
        None if outcome.kind == "result" => format!("result of {} bytes", outcome.size_bytes),
        None => outcome.kind.clone(),
    }
}
