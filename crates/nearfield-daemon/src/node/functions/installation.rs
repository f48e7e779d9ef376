//! The life of one version on this node: files, workers, service and drain.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nearfield_membership::function::{FunctionConfig, FunctionKind};
use nearfield_package::{
    Assignment, Manifest, Origin, Package, PackageError, list_redirections, relocate_function,
};
use nearfield_wire::limits::DEFAULT_DEADLINE;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::redirections::save_redirections;
use super::standby::update_workers;
use super::{FunctionHost, run_blocking};
use crate::monitor::functions::{VersionPhase, VersionStatus};
use crate::node::worker_pools::{preload_workers, report_workers};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(8);
/// Covers the Interests that routers sent before they lost the route to a retired version.
const ROUTING_DELAY: Duration = Duration::from_millis(500);

impl FunctionHost {
    pub(super) async fn run_installation(
        self: Rc<Self>,
        id: u64,
        assignment: Assignment,
        stopped: oneshot::Receiver<()>,
    ) {
        let serve = async {
            let mut retry_interval = MIN_RETRY_INTERVAL;
            if let Some(refusal) = &assignment.refusal {
                self.serve_saved_outcomes(id, &assignment, refusal).await
            }
            while let Err(error) = self.install_version(id, &assignment).await {
                if let Some(PackageError::ExternalScript(_)) = error.downcast_ref() {
                    (self.serve_saved_outcomes(id, &assignment, &error.to_string())).await
                }
                let FunctionConfig { name, version, .. } = &assignment.config;
                tracing::error!(function = %name, version, "cannot install the function: {error:#}");
                self.update_status(id, |status| status.error = Some(format!("{error:#}")));
                sleep(retry_interval).await;
                retry_interval = MAX_RETRY_INTERVAL.min(retry_interval * 2);
            }
            self.manage_workers(id).await
        };
        tokio::select! {
            // Settings that have been taken back must not be offered.
            biased;
            _ = stopped => self.drain_version(id).await,
            () = serve => {}
        }
    }

    async fn install_version(
        self: &Rc<Self>,
        id: u64,
        assignment: &Assignment,
    ) -> anyhow::Result<()> {
        let mut config = assignment.config.clone();
        if matches!(config.kind, FunctionKind::Worker | FunctionKind::Program) {
            let package = self.prepare_package(assignment).await?;
            let copy = package.clone();
            let mut redirections;
            (config, redirections) = run_blocking(move || {
                let directory = copy.get_files_directory();
                let redirections = list_redirections(&config, &directory, &copy.manifest);
                relocate_function(&mut config, directory, &copy.manifest)
                    .map(|()| (config, redirections))
            })
            .await?;
            (self.reactor).with(|driver, _, _| {
                driver.functions.edit_entry(id).package = Some(package.clone())
            });
            if config.requirements.is_some() {
                self.update_status(id, |status| status.phase = VersionPhase::Installing);
                redirections = self
                    .install_requirements(&mut config, package.clone(), redirections)
                    .await?;
            }
            let declaration = assignment.config.clone();
            let path =
                run_blocking(move || save_redirections(redirections, &declaration, &package));
            config.redirections_file = Some(path.await?);
        }
        let index = self.reactor.with(|driver, _, _| {
            let index = driver
                .node
                .install_version(config.clone(), assignment.digest);
            driver.runner.add_function(index, config.clone())?;
            report_workers(driver, index, driver.runner.get_status(index));
            preload_workers(driver, index);
            let entry = driver.functions.edit_entry(id);
            (entry.function_index, entry.status.phase) = (Some(index), VersionPhase::Running);
            (entry.config, entry.status.error) = (config, None);
            anyhow::Ok(index)
        })?;
        while !self.reactor.with(|driver, now, _| {
            // A version that nothing uses stops before its first worker has started.
            update_workers(driver, now, id);
            driver.functions.may_offer(id, &driver.runner)
        }) {
            sleep(POLL_INTERVAL).await;
        }
        self.set_offered(id, index, true);
        Ok(())
    }

    /// Offers a version without starting it. A request that has no saved outcome gets `unavailable` with `refusal`.
    async fn serve_saved_outcomes(&self, id: u64, assignment: &Assignment, refusal: &str) -> ! {
        let FunctionConfig { name, version, .. } = &assignment.config;
        tracing::error!(function = %name, version, "cannot run the function: {refusal}");
        let index = self.reactor.with(|driver, _, _| {
            let index = (driver.node).install_version(assignment.config.clone(), assignment.digest);
            driver.node.set_start_error(index, Some(refusal.into()));
            driver.node.set_ready_workers(index, 0, false);
            let entry = driver.functions.edit_entry(id);
            (entry.function_index, entry.status.phase) = (Some(index), VersionPhase::Running);
            entry.status.error = Some(refusal.into());
            index
        });
        while !(self.reactor).inspect(|driver| driver.functions.may_offer(id, &driver.runner)) {
            sleep(POLL_INTERVAL).await;
        }
        self.set_offered(id, index, true);
        loop {
            std::future::pending().await
        }
    }

    /// Returns the node's complete copy of the files that the version pins.
    async fn prepare_package(&self, assignment: &Assignment) -> anyhow::Result<Arc<Package>> {
        let encoded_manifest = match &assignment.origin {
            Origin::Package(Some(digest)) => return self.acquire_package(*digest).await,
            Origin::Package(None) => Manifest::default().encode(),
            Origin::Installed(manifest) => manifest.encode(),
        };
        let package = self.open_package(encoded_manifest).await?;
        let directory = assignment.config.directory.clone();
        run_blocking(move || {
            package.copy_chunks(&package.manifest.locate_chunks(&directory))?;
            package.seal_files()?;
            Ok(package)
        })
        .await
    }

    async fn drain_version(&self, id: u64) {
        self.update_status(id, |status| status.phase = VersionPhase::Draining);
        if let Some(index) = self.get_function_index(id) {
            sleep(ROUTING_DELAY).await;
            if !self.is_published(id) {
                // Callers that keep naming the version cannot delay its end for longer than this.
                let _ = timeout(DEFAULT_DEADLINE, self.wait_for_jobs(index)).await;
            }
        }
        self.stop_workers(id).await;
        self.reactor
            .with(|driver, _, _| driver.functions.entries.remove(&id));
    }

    /// Takes no more requests, and stops the workers once their executions have ended.
    async fn stop_workers(&self, id: u64) {
        let Some(index) = self.get_function_index(id) else {
            return;
        };
        self.set_offered(id, index, false);
        self.wait_for_jobs(index).await;
        self.reactor.with(|driver, _, _| {
            driver.runner.remove_function(index);
            driver.functions.edit_entry(id).function_index = None;
        });
    }

    /// Returns whether the version of `id` is still published, so that other installations serve it.
    fn is_published(&self, id: u64) -> bool {
        self.reactor.inspect(|driver| {
            let status = &driver.functions.entries[&id].status;
            (driver.node.get_agent().get_map()).is_some_and(|map| {
                map.require_published(&status.function, &status.version)
                    .is_ok()
            })
        })
    }

    fn get_function_index(&self, id: u64) -> Option<usize> {
        self.reactor
            .inspect(|driver| driver.functions.entries[&id].function_index)
    }

    async fn wait_for_jobs(&self, function_index: usize) {
        while self.reactor.inspect(|driver| {
            (driver.node.get_executor())
                .is_some_and(|executor| executor.has_jobs_for_function(function_index))
        }) {
            sleep(POLL_INTERVAL).await;
        }
    }

    fn set_offered(&self, id: u64, function_index: usize, is_offered: bool) {
        self.reactor.with(|driver, _, links| {
            driver.node.set_offered(function_index, is_offered, links);
            driver.functions.edit_entry(id).is_offered = is_offered;
            driver.functions.changed.notify_one();
        });
    }

    fn update_status(&self, id: u64, update: impl FnOnce(&mut VersionStatus)) {
        self.reactor
            .with(|driver, _, _| update(&mut driver.functions.edit_entry(id).status));
    }
}
