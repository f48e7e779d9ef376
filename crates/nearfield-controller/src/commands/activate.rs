//! `function activate`.

use std::time::Duration;

use anyhow::ensure;
use nearfield_control::{ActivationStatus, ActivationTracker, Operation, VersionReport};
use nearfield_monitor::poll_nodes;
use nearfield_monitor::status::{NodeStatus, RoleStatus, STATUS_PATH};
use nearfield_server::read_clock;
use nearfield_wire::{FunctionName, Role};

use super::ControllerClient;

/// How long the nodes may take to confirm the new version.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(30);

impl ControllerClient {
    /// Makes `version` the active version of `name`, and waits until no router serves another.
    pub async fn activate_function(
        &self,
        name: &FunctionName,
        version: &str,
    ) -> anyhow::Result<()> {
        let declared = self
            .config
            .functions
            .iter()
            .filter(|function| function.name == *name);
        let versions: Vec<&str> = declared.map(|function| function.version.as_str()).collect();
        ensure!(
            !versions.is_empty(),
            "the functions file declares no function {name}"
        );
        ensure!(
            versions.contains(&version),
            "the functions file declares no version {version:?} of {name}, only {versions:?}"
        );

        let function = name.to_string();
        self.check_version_is_loaded(&function, version).await?;
        let operation = Operation::Activate {
            function: function.clone(),
            version: version.to_owned(),
        };
        self.commit_operation(&operation, |map| {
            map.get_active_versions()
                .get(&function)
                .is_some_and(|active| active == version)
        })
        .await?;
        self.wait_for_propagation(name, version).await
    }

    /// Activating a version that no compute node can run would take the function down.
    async fn check_version_is_loaded(&self, function: &str, version: &str) -> anyhow::Result<()> {
        let statuses = poll_nodes::<NodeStatus>(
            &self.admin,
            self.config.list_nodes(Role::Compute),
            STATUS_PATH,
        )
        .await;
        let is_loaded =
            statuses
                .into_iter()
                .any(|(_, status)| match status.map(|status| status.detail) {
                    Ok(RoleStatus::Compute(status)) => status
                        .installed_versions
                        .get(function)
                        .into_iter()
                        .flatten()
                        .any(|loaded| loaded == version),
                    _ => false,
                });
        ensure!(
            is_loaded,
            "no running compute node has loaded version {version:?} of {function}; nodes read the functions file when they start"
        );
        Ok(())
    }

    async fn wait_for_propagation(
        &self,
        function: &FunctionName,
        version: &str,
    ) -> anyhow::Result<()> {
        let started_at = read_clock();
        let mut tracker = ActivationTracker::new(started_at);
        loop {
            let reports = self.poll_versions(function).await;
            let problem = match tracker.handle_reports(read_clock(), version, &reports) {
                ActivationStatus::Complete => return Ok(()),
                ActivationStatus::AwaitingLeases => None,
                ActivationStatus::StaleNode(name) => Some(format!(
                    "{name} still has another; check its links, and that the compute nodes have loaded this version"
                )),
                ActivationStatus::Unprovable { edge, zone_router } => Some(format!(
                    "neither {edge} nor {zone_router} confirms it; if they are running behind a partition, \
                     they can serve the previous version until it heals"
                )),
            };
            if let Some(problem) = problem {
                ensure!(
                    read_clock() - started_at < PROPAGATION_TIMEOUT,
                    "version {version} is active in the cluster map, but after {PROPAGATION_TIMEOUT:?} {problem}"
                );
            }
            let unconfirmed_count = reports
                .iter()
                .filter(|report| report.version.as_deref() != Some(version))
                .count();
            self.report_and_wait(format!("waiting for {unconfirmed_count} nodes"))
                .await;
        }
    }

    async fn poll_versions(&self, function: &FunctionName) -> Vec<VersionReport<'_>> {
        let nodes = [Role::Edge, Role::ZoneRouter, Role::Compute]
            .into_iter()
            .flat_map(|role| self.config.list_nodes(role));
        poll_nodes::<NodeStatus>(&self.admin, nodes, STATUS_PATH)
            .await
            .into_iter()
            .map(|(node, status)| VersionReport {
                name: &node.name,
                role: node.role,
                zone: &node.zone,
                version: match status.map(|status| status.detail) {
                    Ok(RoleStatus::Router(status)) => status
                        .functions
                        .into_iter()
                        .find(|route| route.function == *function)
                        .map(|route| route.version),
                    Ok(RoleStatus::Compute(mut status)) => {
                        status.active_versions.remove(&function.to_string())
                    }
                    _ => None,
                },
            })
            .collect()
    }
}
