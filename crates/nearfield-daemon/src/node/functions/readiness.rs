//! Tells the leading controller how far this node is with the versions that rollouts wait for.

use std::collections::BTreeSet;
use std::time::Duration;

use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{ClusterMap, Rollout, RolloutReport, VersionReadiness};
use nearfield_wire::Time;
use nearfield_wire::config::NodeConfig;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::FunctionHost;
use crate::monitor::functions::{FunctionsStatus, VersionPhase, VersionStatus};
use crate::node::driver::{Driver, demand_workers};
use crate::node::worker_pools::preload_workers;

const REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// The error of a failed rollout is stored in the map.
const MAX_ERROR_BYTES: usize = 8192;

#[derive(Default)]
pub(super) struct ReadinessReporter {
    /// The function and version of the stopped workers that running rollouts have started.
    resumed_versions: BTreeSet<(String, String)>,
    /// The identifier and `since_version` of the rollouts' phases whose workers have been preloaded.
    preloaded_phases: BTreeSet<(u64, u64)>,
}

impl ReadinessReporter {
    /// Keeps the reports current until `changed` is signalled.
    pub async fn report_until_change(&mut self, host: &FunctionHost, changed: &Notify) {
        while (host.reactor)
            .with(|driver, now, _| self.send_reports(driver, now, &host.context.node))
        {
            if timeout(REPORT_INTERVAL, changed.notified()).await.is_ok() {
                return;
            }
        }
        changed.notified().await
    }

    /// Returns whether any rollout is running.
    fn send_reports(&mut self, driver: &mut Driver, now: Time, node: &NodeConfig) -> bool {
        let map = driver.node.get_agent().get_map().cloned();
        let Some(map) = map.filter(|map| map.iter_running_rollouts().next().is_some()) else {
            *self = Self::default();
            driver.node.set_rollout_reports(Vec::new());
            return false;
        };
        for (function, version) in
            (map.iter_running_rollouts()).flat_map(Rollout::list_awaited_versions)
        {
            let stopped = driver.functions.entries.values().filter(|entry| {
                let status = &entry.status;
                status.is_stopped && status.function == function && status.version == version
            });
            for index in Vec::from_iter(stopped.filter_map(|entry| entry.function_index)) {
                demand_workers(driver, now, index);
                (self.resumed_versions).insert((function.into(), version.into()));
            }
        }
        for rollout in map.iter_running_rollouts() {
            if (self.preloaded_phases).insert((rollout.get_id(), rollout.since_version)) {
                let versions = rollout.list_awaited_versions();
                let entries = driver.functions.entries.values().filter(|entry| {
                    versions.contains(&(&entry.status.function, &entry.status.version))
                });
                for index in entries.filter_map(|entry| entry.function_index) {
                    preload_workers(driver, index);
                }
            }
        }
        let status = driver.get_functions_status();
        let rollouts = (map.iter_running_rollouts())
            .filter(|rollout| rollout.since_version <= status.map_version);
        let reports = Vec::from_iter(rollouts.map(|rollout| {
            let versions =
                rollout
                    .list_awaited_versions()
                    .into_iter()
                    .map(|(function, version)| {
                        let mut readiness = match rollout.is_deploying() {
                            true => describe_new_installation(&status, &map, function, version),
                            false => describe_serving_installation(
                                driver, &status, &map, node, function, version,
                            ),
                        };
                        readiness.was_stopped =
                            (self.resumed_versions).contains(&(function.into(), version.into()));
                        readiness
                    });
            RolloutReport {
                rollout_id: rollout.get_id(),
                since_version: rollout.since_version,
                versions: versions.collect(),
            }
        }));
        driver.node.set_rollout_reports(reports);
        true
    }
}

/// Describes the installation that has the staged settings, if those place the version on this node.
fn describe_new_installation(
    status: &FunctionsStatus,
    map: &ClusterMap,
    function: &str,
    version: &str,
) -> VersionReadiness {
    let installation = status.iter_installations(function, version).last();
    let digest = map
        .find_version(function, version)
        .and_then(|entry| entry.files_digest);
    let mut readiness = (installation.filter(|status| !status.is_fallback))
        .map(describe_workers)
        .unwrap_or_default();
    readiness.has_package =
        digest.is_some_and(|digest| status.stored_packages.contains(&hex::encode(digest)));
    // The publication would give requests to the settings of a superseded deployment.
    readiness.is_installing |= map.require_published(function, version).is_err()
        && status.versions.iter().any(|other| {
            (&*other.function, &*other.version) == (function, version)
                && other.is_offered
                && Some(other) != installation
        });
    readiness
}

/// Describes the installation that an activation would give requests.
fn describe_serving_installation(
    driver: &Driver,
    status: &FunctionsStatus,
    map: &ClusterMap,
    node: &NodeConfig,
    function: &str,
    version: &str,
) -> VersionReadiness {
    let awaits_confirmation = driver.functions.entries.values().any(|entry| {
        entry.awaits_confirmation
            && entry.status.function == function
            && entry.status.version == version
    });
    let is_placed = || {
        (map.find_version(function, version))
            .and_then(|entry| FunctionConfig::from_declaration(&entry.declaration).ok())
            .is_some_and(|config| config.is_placed_on(node))
    };
    match status.find_usable_version(function, version) {
        Some(usable) if usable.phase != VersionPhase::Draining && !awaits_confirmation => describe_workers(usable),
        None if is_placed() => VersionReadiness {
            expected_workers: 1,
            error: Some(status.differences.first().cloned().unwrap_or(
                "it has not loaded the version; nodes read their functions file when they start".into(),
            )),
            ..VersionReadiness::default()
        },
        _ => VersionReadiness::default(),
    }
}

fn describe_workers(status: &VersionStatus) -> VersionReadiness {
    let error = (status.error.as_ref()).filter(|_| status.ready_workers < status.expected_workers);
    // A pool that has shrunk to nothing has had a worker ready, and counts as one.
    let unloaded_count = u32::from(status.expected_workers == 0);
    VersionReadiness {
        is_installing: status.phase != VersionPhase::Running,
        ready_workers: status.ready_workers + unloaded_count,
        expected_workers: status.expected_workers + unloaded_count,
        error: error.map(|error| error[..error.floor_char_boundary(MAX_ERROR_BYTES)].into()),
        ..VersionReadiness::default()
    }
}
