//! `function activate`.

use std::time::Duration;

use anyhow::ensure;
use nearfield_control::Operation;
use nearfield_monitor::poll_nodes;
use nearfield_monitor::status::{NodeStatus, RoleStatus, STATUS_PATH};
use nearfield_wire::link::VERSION_LEASE;
use nearfield_wire::{FunctionName, Role};
use tokio::time::Instant;

use super::ControllerClient;

/// How long a router that answers may take to learn the new version.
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
        self.wait_for_routers(name, version).await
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

    async fn wait_for_routers(&self, function: &FunctionName, version: &str) -> anyhow::Result<()> {
        let mut routers: Vec<_> = self
            .config
            .list_nodes(Role::Edge)
            .chain(self.config.list_nodes(Role::ZoneRouter))
            .collect();
        let started_at = Instant::now();
        let mut last_stale_at = started_at;
        loop {
            let (mut stale, mut silent) = (Vec::new(), Vec::new());
            for (router, status) in
                poll_nodes::<NodeStatus>(&self.admin, routers, STATUS_PATH).await
            {
                match status.map(|status| status.detail) {
                    Ok(RoleStatus::Router(status)) => {
                        let mut routes = status
                            .functions
                            .iter()
                            .filter(|route| route.function == *function);
                        stale.extend(
                            routes
                                .any(|route| route.version != version)
                                .then_some(router),
                        );
                    }
                    _ => silent.push(router),
                }
            }
            if let Some(router) = stale.first() {
                ensure!(
                    started_at.elapsed() < PROPAGATION_TIMEOUT,
                    "version {version} is active in the cluster map, but after {PROPAGATION_TIMEOUT:?} {} routers, such as {}, \
                     still have another; check their links, and that the compute nodes have loaded this version",
                    stale.len(),
                    router.name
                );
                last_stale_at = Instant::now();
            // The version leases of a silent edge router and of its zone router run out in turn.
            } else if silent.is_empty() || last_stale_at.elapsed() >= 2 * VERSION_LEASE {
                return Ok(());
            }
            routers = [stale, silent].concat();
            self.report_and_wait(format!("waiting for {} routers", routers.len()))
                .await;
        }
    }
}
