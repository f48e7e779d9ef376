//! `function activate` and `function retire`.

use anyhow::{Context, ensure};
use nearfield_daemon::controller::ActivationRequest;
use nearfield_daemon::monitor::functions::{FunctionsStatus, START_WORKERS_PATH, VersionPhase};
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{
    Canary, ClusterMap, FunctionChange, Precondition, Traffic, VersionState,
};
use nearfield_wire::FunctionName;
use nearfield_wire::config::NodeConfig;

use super::{ControllerClient, FULL_SHARE_PPM};

/// The part of its workers that a version needs ready to take all requests. It is below 1, so that
/// a few broken nodes cannot block a rollback.
const MIN_READY_FRACTION: f64 = 0.75;

impl ControllerClient {
    /// Gives `version` of `name` a share of the requests, and waits until every router does so.
    pub async fn activate_function(
        &self,
        name: &FunctionName,
        version: &str,
        share_ppm: u32,
        force: bool,
    ) -> anyhow::Result<()> {
        self.set_share(name, version, share_ppm, force, None)
            .await?;
        Ok(())
    }

    /// Like [`activate_function`](Self::activate_function), for a caller whose decision may depend on
    /// the traffic being `expected`. Returns the resulting traffic.
    pub(super) async fn set_share(
        &self,
        name: &FunctionName,
        version: &str,
        share_ppm: u32,
        force: bool,
        expected: Option<Traffic>,
    ) -> anyhow::Result<Traffic> {
        let function = name.to_string();
        let map = self.read_map().await?;
        let pinned = map
            .require_published(&function, version)
            .map_err(anyhow::Error::msg)?;
        let create_request = |is_start| ActivationRequest {
            function: function.clone(),
            version: version.into(),
            share_ppm,
            is_start,
        };
        let is_ordered = expected.is_none() && self.order_activation(&create_request(true)).await?;
        let order = is_ordered.then(|| create_request(false));
        if !force && share_ppm > 0 {
            let config = FunctionConfig::from_declaration(&pinned.declaration)?;
            self.wait_for_stopped_workers(&map, &function, version)
                .await?;
            self.wait_for_ready_workers(&map, &config, version, share_ppm)
                .await?;
        }
        let canary = map.get_functions()[&function].canary.as_ref();
        let traffic = match share_ppm {
            FULL_SHARE_PPM => {
                let change = FunctionChange::Activate {
                    version: version.into(),
                };
                (self.commit_ordered_traffic(&function, change, expected, order)).await?
            }
            0 if canary.is_some_and(|canary| canary.version == version) => {
                let expected = expected.or(Some(Traffic::from_map(&map, &function)));
                (self.commit_traffic(&function, FunctionChange::SetCanary(None), expected)).await?
            }
            0 => {
                ensure!(
                    !map.gets_requests(&function, version),
                    "version {version:?} of {name} is active; activate another"
                );
                Traffic::from_map(&map, &function)
            }
            _ => {
                let canary = Canary {
                    version: version.into(),
                    share_ppm,
                };
                let change = FunctionChange::SetCanary(Some(canary));
                (self.commit_ordered_traffic(&function, change, expected, order)).await?
            }
        };
        self.wait_for_propagation(name).await?;
        (traffic.check_unchanged(&self.read_map().await?, &function))
            .map_err(anyhow::Error::msg)?;
        Ok(traffic)
    }

    /// Starts the workers of `version` on the nodes that have stopped them. Returns those nodes.
    pub(super) async fn start_stopped_workers<'a>(
        &self,
        statuses: &[(&'a NodeConfig, FunctionsStatus)],
        function: &str,
        version: &str,
    ) -> Vec<&'a NodeConfig> {
        let nodes = statuses.iter().filter(|(_, status)| {
            (status.iter_installations(function, version)).any(|status| status.is_stopped)
        });
        let requests = nodes.map(async |(node, _)| {
            let reply: Result<(), _> = self
                .admin
                .post_json(node, START_WORKERS_PATH, &(function, version))
                .await;
            reply.ok().map(|()| *node)
        });
        Vec::from_iter(
            futures_util::future::join_all(requests)
                .await
                .into_iter()
                .flatten(),
        )
    }

    /// Returns once the stopped workers of `version` are ready, or have failed to start.
    async fn wait_for_stopped_workers(
        &self,
        map: &ClusterMap,
        function: &str,
        version: &str,
    ) -> anyhow::Result<()> {
        let statuses = self.poll_functions(map).await?;
        let mut nodes = self
            .start_stopped_workers(&statuses, function, version)
            .await;
        while !nodes.is_empty() {
            self.report_starting_nodes(nodes.len()).await;
            let statuses = self.poll_functions(map).await?;
            let loading = statuses.iter().filter(|(node, status)| {
                nodes.contains(node) && has_starting_workers(status, function, version)
            });
            nodes = loading.map(|(node, _)| *node).collect();
        }
        Ok(())
    }

    /// Retires `version` of `name`, and waits until its workers have stopped. With `force` it may be
    /// the active version. With `keeps_jobs`, it fails if an accepted job needs the version.
    pub async fn retire_function(
        &self,
        name: &FunctionName,
        version: &str,
        force: bool,
        keeps_jobs: bool,
    ) -> anyhow::Result<()> {
        let function = name.to_string();
        let map = self.read_map().await?;
        let pinned = (map.get_functions().get(&function))
            .and_then(|function| function.find_version(version))
            .with_context(|| format!("{name} has no version {version:?}"))?;
        // Without `force`, the controllers refuse to retire the active version.
        let checks_jobs = keeps_jobs
            && pinned.state == VersionState::Published
            && (force
                || (map.find_active_version(&function))
                    .is_none_or(|active| active.version != version));
        if checks_jobs {
            self.require_no_jobs(&function, version).await?;
        }
        // Routers stop choosing a canary before its nodes stop serving it.
        if map.get_functions()[&function]
            .canary
            .as_ref()
            .is_some_and(|canary| canary.version == version)
        {
            let expected = Traffic::from_map(&map, &function);
            self.set_share(name, version, 0, force, Some(expected))
                .await?;
        }
        let change = match pinned.state {
            VersionState::Staged => FunctionChange::Discard {
                version: version.into(),
                digest: pinned.digest,
            },
            _ => FunctionChange::Retire {
                version: version.into(),
                force,
            },
        };
        if checks_jobs {
            let was_active = (map.find_active_version(&function))
                .is_some_and(|active| active.version == version);
            let check_map = |map: &ClusterMap| {
                ensure!(
                    was_active || !map.gets_requests(&function, version),
                    "a later command has superseded this one; version {version:?} of {name} gets requests"
                );
                ensure!(
                    !pinned.is_package()
                        || (map.require_published(&function, version).ok())
                            .is_none_or(|current| current == pinned),
                    "a later command has superseded this one; version {version:?} of {name} has other settings"
                );
                Ok(())
            };
            self.wait_for_callers(&function, version, check_map).await?;
            let map = self.read_map().await?;
            check_map(&map)?;
            let traffic = Traffic::from_map(&map, &function);
            ensure!(
                (traffic.canary.as_ref()).is_none_or(|canary| canary.version != version),
                "a later command has superseded this one; version {version:?} of {name} is a canary"
            );
            let change = change.with_precondition(Precondition::Traffic(traffic));
            self.retire_without_jobs(&function, version, change).await?;
        } else {
            self.change_function(&function, change).await?;
        }
        self.wait_for_propagation(name).await?;
        loop {
            let map = self.read_map().await?;
            ensure!(
                (map.find_version(&function, version))
                    .is_none_or(|current| current.state == VersionState::Retired),
                "a later command has deployed version {version:?} of {name} again"
            );
            let statuses = self.poll_functions(&map).await?;
            let statuses = statuses
                .iter()
                .filter_map(|(_, status)| status.find_version(&function, version));
            match statuses.count() {
                0 => return Ok(()),
                node_count => {
                    self.report_and_wait(format!("draining on {node_count} nodes"))
                        .await
                }
            }
        }
    }

    /// Returns once enough workers of `version` are ready for `share_ppm`, or fails once no more are
    /// starting. A call by name or an interrupted activation may have started them.
    async fn wait_for_ready_workers(
        &self,
        map: &ClusterMap,
        config: &FunctionConfig,
        version: &str,
        share_ppm: u32,
    ) -> anyhow::Result<()> {
        let function = config.name.to_string();
        let confirmed = (map.find_version(&function, version))
            .and_then(|pinned| map.find_confirmed_settings(&function, pinned))
            .and_then(|confirmed| FunctionConfig::from_declaration(&confirmed.declaration).ok());
        loop {
            let statuses = self.poll_functions(map).await?;
            let starting_count = (statuses.iter())
                .filter(|(_, status)| has_starting_workers(status, &function, version))
                .count();
            // The nodes of the confirmed placement serve even if those of a new one cannot.
            if let Some(confirmed) = &confirmed {
                let mut statuses = statuses.clone();
                statuses.retain(|(node, _)| confirmed.is_placed_on(node));
                if check_ready_workers(statuses, confirmed, version, share_ppm).is_ok() {
                    return Ok(());
                }
            }
            match check_ready_workers(statuses, config, version, share_ppm) {
                Err(_) if starting_count > 0 => self.report_starting_nodes(starting_count).await,
                result => return result,
            }
        }
    }

    async fn report_starting_nodes(&self, node_count: usize) {
        self.report_and_wait(format!("starting the workers on {node_count} nodes"))
            .await
    }
}

fn has_starting_workers(status: &FunctionsStatus, function: &str, version: &str) -> bool {
    status.iter_installations(function, version).any(|status| {
        status.phase == VersionPhase::Running
            && status.ready_workers < status.expected_workers
            && status.error.is_none()
            && !status.is_stopped
    })
}

/// Each node that should run the version counts with the fraction of its workers that is ready.
fn check_ready_workers(
    statuses: Vec<(&NodeConfig, FunctionsStatus)>,
    config: &FunctionConfig,
    version: &str,
    share_ppm: u32,
) -> anyhow::Result<()> {
    let function = config.name.to_string();
    let (mut node_count, mut ready_nodes, mut cause) = (0, 0.0, None);
    for (node, status) in statuses {
        let problem = match status.find_usable_version(&function, version) {
                Some(status) => {
                    ready_nodes += f64::from(status.ready_workers) / f64::from(status.expected_workers);
                    (status.ready_workers < status.expected_workers)
                        .then(|| status.error.clone().unwrap_or_else(|| "its workers are starting".into()))
                }
                None if config.is_placed_on(node) => Some(status.differences.into_iter().next().unwrap_or_else(|| {
                    "it has not loaded the version; nodes read their functions file when they start".into()
                })),
                None => continue,
            };
        node_count += 1;
        cause = cause.or(problem.map(|problem| format!("{}: {problem}", node.name)));
    }
    let ready_fraction = ready_nodes / f64::from(node_count.max(1));
    let required_fraction = MIN_READY_FRACTION * f64::from(share_ppm) / f64::from(FULL_SHARE_PPM);
    ensure!(
        ready_fraction >= required_fraction,
        "only {:.0}% of the workers of version {version:?} of {function} are ready, and it needs {:.0}%; --force overrides this\n{}",
        (100.0 * ready_fraction).floor(),
        (100.0 * required_fraction).ceil(),
        cause
            .as_deref()
            .unwrap_or("no running compute node satisfies its `nodes`, `labels` and `gpus`")
    );
    Ok(())
}
