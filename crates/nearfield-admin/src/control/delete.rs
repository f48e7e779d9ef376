//! `delete`, which commits a deletion to the map and waits until no node serves the old outcomes.

use std::io::{self, ErrorKind};
use std::time::Duration;

use anstream::{eprint, eprintln};
use anyhow::{Context, bail, ensure};
use futures_util::future::join_all;
use nearfield_daemon::config::ClusterConfig;
use nearfield_daemon::monitor::search::{
    MAP_VERSION_PATH, SearchKind, TargetArguments, search_node,
};
use nearfield_membership::{
    ClusterMap, DeletionRecord, Incarnation, NodeState, Operation, RolloutPlan,
};
use nearfield_wire::binding::get_own_version;
use nearfield_wire::config::NodeConfig;
use nearfield_wire::{Role, Selector};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

use super::client::Progress::{Done, Waiting};
use super::functions::bindings::CallGraph;
use super::pending_deletion::PendingDeletion;
use super::{ControllerClient, DatedDeletion, LogEntry, RestoreLog};
use crate::sites::{AbsentError, run_in_sites, visit_sites};

const CLEAR_CACHE_PATH: &str = "/v1/admin/clear-cache";
/// With `--yes` nobody reads the count first, so a large store is counted for this long only.
const NONINTERACTIVE_COUNT_TIMEOUT: Duration = Duration::from_secs(10);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("target").required(true).multiple(true)))]
pub struct Arguments {
    #[command(flatten)]
    target: TargetArguments,
    /// Only the outcomes of this version under any binding, or of this binding [default: all]
    #[arg(long, value_name = "VERSION", group = "target")]
    function_version: Option<String>,
    /// Only the outcomes that were saved at least this long ago, such as 30d
    #[arg(long, value_name = "DURATION", group = "target", value_parser = humantime::parse_duration)]
    older_than: Option<Duration>,
    /// With --older-than, also those that release 0.3.0 saved, which have no time
    #[arg(long, requires = "older_than")]
    include_undated: bool,
    /// Confirm that this node's machine is off, so that it need not answer (repeatable)
    #[arg(long, value_name = "NODE")]
    pub(super) offline: Vec<String>,
    /// Do not ask
    #[arg(long)]
    yes: bool,
}

#[derive(Default)]
struct Counts {
    dated: u64,
    undated: u64,
    is_partial: bool,
}

/// What the command would delete in one site.
struct SiteDeletion<'a> {
    client: &'a ControllerClient,
    selector: Selector,
    summary: String,
}

impl AsRef<ClusterConfig> for SiteDeletion<'_> {
    fn as_ref(&self) -> &ClusterConfig {
        &self.client.config
    }
}

impl Arguments {
    /// Asks once, and then deletes in the sites that have answered.
    pub(super) async fn run(self, clients: &[ControllerClient]) -> anyhow::Result<()> {
        let (_, selector) = self.target.parse_target(self.function_version.clone())?;
        let (deletions, count_outcome) = visit_sites(clients, async |client| {
            self.prepare_deletion(client, selector.clone()).await
        })
        .await;
        if deletions.is_empty() {
            return count_outcome;
        }
        if !self.yes {
            let summaries = deletions.iter().map(|deletion| match deletion.as_ref() {
                site if site.has_several_sites() => {
                    format!("{} in site {}", deletion.summary, site.get_site())
                }
                _ => deletion.summary.clone(),
            });
            eprint!(
                "Delete {}? [y/N] ",
                Vec::from_iter(summaries).join(", and ")
            );
            let mut answer = String::new();
            io::stdin().read_line(&mut answer)?;
            ensure!(
                matches!(answer.trim(), "y" | "Y" | "yes"),
                "nothing was deleted; answer y, or pass --yes"
            );
        }
        let outcome = run_in_sites(&deletions, async |deletion| {
            let SiteDeletion {
                client,
                selector,
                summary,
            } = deletion;
            let callers = CallGraph::new(&client.read_map().await?).describe_callers(selector);
            client.delete_outcomes(selector).await?;
            client.invalidate_remote_replies(selector).await?;
            Ok(format!("deleted {summary}{callers}"))
        });
        match (count_outcome, outcome.await) {
            (Err(first), Err(second)) => bail!("{first:#}\n{second:#}"),
            (first, second) => first.and(second),
        }
    }

    async fn prepare_deletion<'a>(
        &self,
        client: &'a ControllerClient,
        mut selector: Selector,
    ) -> anyhow::Result<SiteDeletion<'a>> {
        let map = client.read_map().await?;
        // Dates are whole seconds, so only an age of zero includes the current one.
        if let Some(age) = self.older_than.filter(|age| !age.is_zero()) {
            let counter =
                (map.get_age()).context("nothing was deleted: the cluster has not started")?;
            let end = Duration::from_secs(counter.seconds).saturating_sub(age);
            selector.saved_before = Some(end.as_secs());
        }
        selector.includes_undated = self.include_undated;

        let name_check = check_selector_names(&map, &selector);
        let deadline =
            (self.yes && name_check.is_ok()).then(|| Instant::now() + NONINTERACTIVE_COUNT_TIMEOUT);
        let mut counts = client.count_outcomes(&selector, deadline).await;
        // A restarted node serves the results of a shard without a quorum, but does not count them.
        counts.is_partial |= map.count_unavailable_shards() > 0;
        if counts.dated + counts.undated == 0 {
            name_check.context("nothing was deleted")?;
        }
        if counts.undated > 0 && selector.saved_before.is_some() && !self.include_undated {
            eprintln!(
                "{} outcomes of release 0.3.0 have no time; --include-undated deletes them too",
                counts.undated
            );
            counts.undated = 0;
        }
        let summary = format!(
            "{}{} saved outcome(s) of {}",
            if counts.is_partial { "at least " } else { "" },
            counts.dated + counts.undated,
            selector.function
        );
        Ok(SiteDeletion {
            client,
            selector,
            summary,
        })
    }
}

impl ControllerClient {
    /// Deletes what `selector` selects, and returns once every node has confirmed or is not running.
    pub async fn delete_outcomes(&self, selector: &Selector) -> anyhow::Result<()> {
        let log = RestoreLog::open(&self.config).context("nothing was deleted")?;
        let map = self.commit_barrier().await.context("nothing was deleted")?;
        let intent = PendingDeletion::new(selector.clone(), &map);
        let pending = (intent.create_file(&self.config)).context("nothing was deleted")?;
        // The operation may commit long after this command has failed, so it too ends at the barrier.
        let record = match self.commit_deletion(selector, map.get_version() - 1).await {
            Ok(Ok(record)) => record,
            Ok(Err(refusal)) => return pending.remove_file().and(Err(refusal)),
            Err(error) => {
                return Err(error.context("the deletion may have committed; repeat the command"));
            }
        };
        let entry = LogEntry::Deletion(DatedDeletion {
            record,
            ..intent.deletion
        });
        (log.append_entries(&[entry]))
            .context("the deletion is committed, but not logged; repeat the command")?;
        pending.remove_file()?;
        self.confirm_deletion(&selector.function.to_string()).await
    }

    /// Commits an empty rollout, and returns a map that has it. Its version separates the outcomes that
    /// precede this call from later ones, which an idle cluster would save under one version.
    async fn commit_barrier(&self) -> anyhow::Result<ClusterMap> {
        let (command_id, plan) = (rand::random(), RolloutPlan::default());
        let operation = Operation::StartRollout { command_id, plan };
        (self.commit_operation(&operation, |map| map.find_rollout(command_id).is_some())).await?;
        self.read_map().await
    }

    /// Returns the record of the map's entry for the deletion, or the leader's refusal. Fails if neither is known.
    async fn commit_deletion(
        &self,
        selector: &Selector,
        map_version: u64,
    ) -> anyhow::Result<anyhow::Result<DeletionRecord>> {
        let operation = Operation::Delete {
            selector: selector.clone(),
            map_version,
        };
        loop {
            let submission = self.submit_operation(&operation).await;
            let map = self.read_map().await?;
            if let Some(deletion) = map.find_deletion(selector, map_version) {
                let (selector, end_version) =
                    (deletion.selector.clone(), deletion.get_end_version());
                return Ok(Ok(DeletionRecord::new(
                    selector,
                    end_version,
                    &map.get_history(),
                )));
            }
            if let Err(refusal) = submission {
                return Ok(Err(refusal));
            }
        }
    }

    /// Fails unless every running node has stopped serving the deleted outcomes of `function`.
    pub(super) async fn confirm_deletion(&self, function: &str) -> anyhow::Result<()> {
        let names = self.wait_for_confirmations(function).await?;
        ensure!(
            names.is_empty(),
            "the deletion is committed, but these nodes have not confirmed it and may still serve the old bytes: {}\n\
             Repeat the command when they are reachable, or name those whose machines are off with --offline",
            names.join(", ")
        );
        Ok(())
    }

    /// Waits until every compute node has the current map, and every router has cleared its cache of
    /// `function`. Returns the nodes that have not confirmed within `CONFIRMATION_TIMEOUT`.
    pub(super) async fn wait_for_confirmations(
        &self,
        function: &str,
    ) -> anyhow::Result<Vec<String>> {
        let map = self.read_map().await?;
        self.wait_until(async |elapsed| {
            let mut names = self.list_unconfirmed_nodes(function, &map).await;
            names.retain(|name| !self.offline_nodes.contains(name));
            Ok(match names.is_empty() || elapsed >= CONFIRMATION_TIMEOUT {
                true => Done(names),
                false => Waiting(format!("waiting for {}", names.join(", "))),
            })
        })
        .await
    }

    /// Lists the latest incarnation of each compute node that is known not to run.
    pub(super) async fn list_stopped_incarnations(&self) -> anyhow::Result<Vec<Incarnation>> {
        let map = self.read_map().await?;
        let checks = map.iter_compute_nodes().map(async |node| {
            let is_stopped = match self.config.find_node(&node.name) {
                _ if self.offline_nodes.contains(&node.name) => true,
                Some(config) => is_removed(&map, config) || is_stopped(config).await,
                None => node.records.is_empty(),
            };
            is_stopped.then(|| node.get_latest_incarnation())
        });
        Ok(join_all(checks).await.into_iter().flatten().collect())
    }

    /// Asks each tier after the one that could refill its caches.
    async fn list_unconfirmed_nodes(&self, function: &str, map: &ClusterMap) -> Vec<String> {
        let unlisted_nodes = map
            .iter_compute_nodes()
            .filter(|node| self.config.find_node(&node.name).is_none() && !node.records.is_empty());
        let mut names = Vec::from_iter(unlisted_nodes.map(|node| node.name.clone()));
        let checks = self.config.list_nodes(Role::Compute).map(async |node| {
            let has_confirmed = is_removed(map, node)
                || (self.admin.get_json(node, MAP_VERSION_PATH).await)
                    .is_ok_and(|version: u64| version >= map.get_version());
            (!has_confirmed && !is_stopped(node).await).then(|| node.name.clone())
        });
        names.extend(join_all(checks).await.into_iter().flatten());
        names.extend(self.clear_routers(function, false).await);
        names.sort();
        names.dedup();
        names
    }

    /// Empties every router's cache, which can hold results that older disks have lost.
    pub async fn clear_router_caches(&self) -> anyhow::Result<()> {
        // A router empties its whole cache for any function.
        let mut names = self.clear_routers("/any", false).await;
        names.retain(|name| !self.offline_nodes.contains(name));
        names.sort();
        names.dedup();
        ensure!(
            names.is_empty(),
            "these routers have not emptied their caches, and may serve results that the disks have lost: {}\n\
             Repeat the command when they are reachable, or name those whose machines are off with --offline",
            names.join(", ")
        );
        Ok(())
    }

    /// Ends the merging into the routers' pending entries of `function`, and unless `keeps_results`
    /// clears their caches. Returns the running routers that have not confirmed.
    ///
    /// Zone routers are asked twice. One that has been cleared can still merge a request into an
    /// older entry of one that has not, and then cache the deleted result. After the first round
    /// no such entry accepts a request.
    pub(super) async fn clear_routers(&self, function: &str, keeps_results: bool) -> Vec<String> {
        let mut names = Vec::new();
        let body = serde_json::json!({"function": function, "keeps_results": keeps_results});
        for role in [Role::ZoneRouter, Role::ZoneRouter, Role::Edge] {
            let checks = self.config.list_nodes(role).map(async |node| {
                // An unsynchronized router has had no link to a serving node, so its cache is empty.
                let has_confirmed = (self.admin.post_json(node, CLEAR_CACHE_PATH, &body).await)
                    .unwrap_or_else(|error| error.is_unsynchronized());
                (!has_confirmed && !is_stopped(node).await).then(|| node.name.clone())
            });
            names.extend(join_all(checks).await.into_iter().flatten());
        }
        names
    }

    async fn count_outcomes(&self, selector: &Selector, deadline: Option<Instant>) -> Counts {
        let selector = &Selector {
            includes_undated: true,
            ..selector.clone()
        };
        let searches = self.config.list_nodes(Role::Compute).map(async |node| {
            let mut counts = Counts::default();
            let result = search_node(
                &self.admin,
                node,
                selector,
                SearchKind::CountOutcomes,
                |page| {
                    counts.dated += page.dated_count;
                    counts.undated += page.undated_count;
                    counts.is_partial = page.next_key.is_some();
                    deadline.is_none_or(|deadline| Instant::now() < deadline)
                },
            )
            .await;
            counts.is_partial |= result.is_err();
            counts
        });
        join_all(searches)
            .await
            .into_iter()
            .fold(Counts::default(), |total, counts| Counts {
                dated: total.dated + counts.dated,
                undated: total.undated + counts.undated,
                is_partial: total.is_partial || counts.is_partial,
            })
    }
}

/// Fails if `map` lacks the function or the version of `selector`. The stores can still have outcomes of
/// such a version, for example from release 0.3.0, which pinned none.
pub(super) fn check_selector_names(map: &ClusterMap, selector: &Selector) -> anyhow::Result<()> {
    let name = selector.function.to_string();
    ensure!(
        map.get_functions().contains_key(&name),
        AbsentError::create(format!(
            "the cluster has no function {name}; see `nearfield function list`"
        ))
    );
    if let Some(version) = selector.version.as_deref().map(get_own_version) {
        ensure!(
            map.find_version(&name, version).is_some(),
            AbsentError::create(format!(
                "{name} has no version {version:?}; see `nearfield function list`"
            ))
        );
    }
    Ok(())
}

/// Returns whether `node` has left the cluster. One that is merely dead in `map` may be running behind a
/// partition.
pub(super) fn is_removed(map: &ClusterMap, node: &NodeConfig) -> bool {
    (map.find_node(&node.name))
        .is_some_and(|node| node.state != NodeState::Member && node.records.is_empty())
}

/// Returns whether the node's host says that it is not running. It starts with the current map and
/// an empty cache.
async fn is_stopped(node: &NodeConfig) -> bool {
    let result = timeout(CONNECT_TIMEOUT, TcpStream::connect(&node.http_address)).await;
    matches!(result, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
}
