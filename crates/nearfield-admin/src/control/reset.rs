//! `reset`, which any compute node can carry out.

use std::collections::HashMap;

use anyhow::{Context, anyhow, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use jiff::Timestamp;
use nearfield_daemon::monitor::inspection::{HAS_RESULT_MESSAGE, InspectRequest, RESET_PATH};
use nearfield_daemon::monitor::search::{AGE_PATH, SearchKind, TargetArguments, search_node};
use nearfield_transport::AdminError;
use nearfield_wire::config::NodeConfig;
use nearfield_wire::limits::{PROGRESS_INTERVAL, PROGRESS_TIMEOUT};
use nearfield_wire::{ErrorCode, Failure, Role, Selector};
use tokio::time::timeout;

use super::client::Progress::{Done, Waiting};
use super::delete::{check_selector_names, is_removed};
use super::functions::pending_jobs::check_job_holders;
use super::{ControllerClient, create_clients};
use crate::monitor::parse_time;
use crate::sites::{AbsentError, run_in_sites};

const RESET_CONCURRENCY: usize = 32;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("target").required(true)))]
pub struct Arguments {
    #[command(flatten)]
    target: TargetArguments,
    /// Every failure since this time, such as 03:12, 2027-01-08T03:12Z or 10m
    #[arg(long, value_name = "TIME", group = "target", value_parser = validate_time)]
    since: Option<String>,
    /// Every failure of the function
    #[arg(long, group = "target")]
    all: bool,
    /// Version of the function [default: with --params the one that a call gets, otherwise all]
    #[arg(long, value_name = "VERSION")]
    function_version: Option<String>,
}

fn validate_time(text: &str) -> anyhow::Result<String> {
    parse_time(text, Timestamp::now()).map(|_| text.into())
}

/// Returns a value of the age counter that no failure since the time `text` precedes.
async fn convert_to_age(client: &ControllerClient, text: &str) -> anyhow::Result<u64> {
    let nodes = client.config.list_nodes(Role::Compute);
    let ages =
        join_all(nodes.map(|node| client.admin.get_json::<Option<u64>>(node, AGE_PATH))).await;
    let age_seconds = (ages.into_iter().flatten().flatten().max())
        .context("nothing was cleared: no compute node answered")?;
    let now = Timestamp::now();
    let elapsed = now.duration_since(parse_time(text, now)?);
    Ok(age_seconds.saturating_add_signed(-elapsed.as_secs_f64().ceil() as i64))
}

impl Arguments {
    pub(super) async fn run(self, clients: &[ControllerClient]) -> anyhow::Result<()> {
        let (request, selector) = self.target.parse_target(self.function_version.clone())?;
        run_in_sites(clients, async |client| {
            self.reset_site(client, request.as_ref(), &selector).await
        })
        .await
    }

    async fn reset_site(
        &self,
        client: &ControllerClient,
        request: Option<&nearfield_client::Request>,
        selector: &Selector,
    ) -> anyhow::Result<String> {
        // A reset needs no controller, so the names stay unchecked without one.
        let check_names = async || match client.read_map().await {
            Ok(map) => check_selector_names(&map, selector),
            Err(_) => Ok(()),
        };
        let Some(request) = request else {
            let saved_since = match &self.since {
                Some(text) => Some(convert_to_age(client, text).await?),
                None => None,
            };
            let count = client
                .reset_failures(&Selector {
                    saved_since,
                    ..selector.clone()
                })
                .await?;
            if count == 0 {
                check_names().await?;
            }
            client.invalidate_pending_replies(selector).await?;
            return Ok(format!(
                "cleared {count} {}",
                if count == 1 { "request" } else { "requests" }
            ));
        };
        let was_cleared = client
            .reset_request(request, selector.version.clone())
            .await?;
        if !was_cleared {
            check_names().await?;
        }
        client.invalidate_pending_replies(selector).await?;
        Ok(if was_cleared {
            "cleared; the next request runs the function"
        } else {
            "nothing to clear"
        }
        .into())
    }
}

impl ControllerClient {
    /// Keeps later calls from merging into an entry whose reply is a cleared failure in transit. The
    /// entries of a router that is cut off end within [`PROGRESS_TIMEOUT`].
    async fn invalidate_pending_replies(&self, selector: &Selector) -> anyhow::Result<()> {
        let function = selector.function.to_string();
        self.wait_until(async |elapsed| {
            let is_done = self.clear_routers(&function, true).await.is_empty()
                || elapsed >= PROGRESS_TIMEOUT + PROGRESS_INTERVAL;
            Ok(if is_done {
                Done(())
            } else {
                Waiting(String::new())
            })
        })
        .await?;
        self.invalidate_remote_replies(selector).await
    }

    /// Does the same in the other sites, whose routers have such entries but cache no outcome of this
    /// one. A site that does not answer delays it by no more than those entries can last.
    pub(super) async fn invalidate_remote_replies(
        &self,
        selector: &Selector,
    ) -> anyhow::Result<()> {
        let mut sites = self.config.split_sites();
        sites.retain(|site| site.get_site() != self.config.get_site());
        let (clients, function) = (create_clients(sites, &[])?, selector.function.to_string());
        let requests = (clients.iter()).map(|client| client.clear_routers(&function, true));
        _ = timeout(PROGRESS_TIMEOUT + PROGRESS_INTERVAL, join_all(requests)).await;
        Ok(())
    }

    /// Clears the saved failure or the exhausted attempts of `request` under `version`, or else the
    /// version that a call gets. Returns whether there was anything to clear.
    pub async fn reset_request(
        &self,
        request: &nearfield_client::Request,
        version: Option<String>,
    ) -> anyhow::Result<bool> {
        self.reset_identity(&InspectRequest::new(request, version), None)
            .await?
            .map_err(|failure| match failure.code {
                ErrorCode::UnknownFunction => AbsentError::create(failure.message),
                _ => anyhow!(failure.message),
            })
    }

    /// Clears the failures that `selector` selects, and returns how many there were. If any may
    /// remain, it clears the others and then fails.
    pub async fn reset_failures(&self, selector: &Selector) -> anyhow::Result<usize> {
        let searches = self.config.list_nodes(Role::Compute).map(async |node| {
            let mut found = Vec::new();
            search_node(
                &self.admin,
                node,
                selector,
                SearchKind::ListFailures,
                |page| {
                    found.extend(page.identities.into_iter().map(|identity| (identity, node)));
                    true
                },
            )
            .await
            .map(|()| found)
            .map_err(|error| (node, error))
        });
        let (mut identities, mut errors) = (HashMap::new(), Vec::new());
        let results = join_all(searches).await;
        let node_count = results.len();
        for result in results {
            match result {
                Ok(found) => identities.extend(found),
                Err(error) => errors.push(error),
            }
        }
        let has_answer = errors.len() < node_count;
        if has_answer
            && !errors.is_empty()
            && let Ok(map) = self.read_map().await
        {
            errors.retain(|(node, _)| !is_removed(&map, node));
        }
        let errors = Vec::from_iter(errors.iter().map(|(_, error)| error.to_string()));
        ensure!(
            has_answer,
            "no compute node answered:\n  {}",
            errors.join("\n  ")
        );

        let mut resets = stream::iter(&identities)
            .map(|(identity, node)| self.reset_identity(identity, Some(node)))
            .buffer_unordered(RESET_CONCURRENCY);
        let (mut cleared_count, mut refusals) = (0, Vec::new());
        while let Some(result) = resets.next().await {
            match result {
                Ok(Ok(was_cleared)) => cleared_count += usize::from(was_cleared),
                Ok(Err(failure)) if failure.message == HAS_RESULT_MESSAGE => {}
                Ok(Err(failure)) => refusals.push(failure.message),
                Err(error) => refusals.push(error.to_string()),
            }
        }
        if let Some(refusal) = refusals.first() {
            bail!(
                "cleared {cleared_count} requests, but not {} others, so repeat the command: {refusal}",
                refusals.len()
            );
        }
        ensure!(
            errors.is_empty(),
            "cleared {cleared_count} requests, but failures that only these nodes know of remain:\n  {}",
            errors.join("\n  ")
        );
        if let Ok(map) = self.read_map().await {
            check_job_holders(&map).with_context(|| {
                format!(
                    "cleared {cleared_count} requests, but others may remain, so repeat the command"
                )
            })?;
        }
        Ok(cleared_count)
    }

    /// Asks `first_node` and then the other compute nodes, until one resets the identity or refuses to.
    async fn reset_identity(
        &self,
        identity: &InspectRequest,
        first_node: Option<&NodeConfig>,
    ) -> anyhow::Result<Result<bool, Failure>> {
        let mut last_error = "the cluster file has none".to_owned();
        for node in first_node
            .into_iter()
            .chain(self.config.list_nodes(Role::Compute))
        {
            match self.admin.post_json(node, RESET_PATH, identity).await {
                Ok(was_cleared) => return Ok(Ok(was_cleared)),
                Err(AdminError::Refused { failure, .. })
                    if !matches!(failure.code, ErrorCode::Unavailable | ErrorCode::Busy) =>
                {
                    return Ok(Err(failure));
                }
                Err(error) => last_error = error.to_string(),
            }
        }
        bail!("no compute node could reset the request: {last_error}")
    }
}
