//! The life of one version on this node: files, workers, service and drain.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nearfield_config::{FunctionConfig, FunctionKind};
use nearfield_function::StartCheck;
use nearfield_monitor::functions::{VersionPhase, VersionStatus};
use nearfield_package::{Assignment, Manifest, Origin};
use nearfield_wire::limits::DEFAULT_DEADLINE;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::reply_check::{ReplyCheck, select_data_files};
use super::requirements::install_requirements;
use super::{FunctionHost, run_blocking};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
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
            loop {
                match self.install_version(id, &assignment).await {
                    Ok(Some(reply_check)) => {
                        reply_check.failed.notified().await;
                        self.stop_workers(id).await;
                    }
                    Ok(None) => std::future::pending().await,
                    Err(error) => {
                        let FunctionConfig { name, version, .. } = &assignment.config;
                        tracing::error!(function = %name, version, "cannot install the function: {error:#}");
                        self.update_status(id, |status| status.error = Some(format!("{error:#}")));
                        sleep(RETRY_INTERVAL).await;
                    }
                }
            }
        };
        tokio::select! {
            _ = stopped => self.drain_version(id).await,
            () = serve => {}
        }
    }

    async fn install_version(
        &self,
        id: u64,
        assignment: &Assignment,
    ) -> anyhow::Result<Option<Rc<ReplyCheck>>> {
        let mut config = assignment.config.clone();
        let (directory, manifest) = self.prepare_files(assignment).await?;
        relocate_command(&mut config, directory, &manifest);
        if config.requirements.is_some() {
            self.update_status(id, |status| status.phase = VersionPhase::Installing);
            install_requirements(&mut config).await?;
        }
        let data_files = select_data_files(&manifest);
        let may_read_edits = config.kind == FunctionKind::Worker
            && config.directory == assignment.config.directory
            && !data_files.files.is_empty();
        let reply_check =
            may_read_edits.then(|| ReplyCheck::new(self.create_file_check(&config, data_files)));
        let check_files = self.create_file_check(&config, manifest);
        let index = self.reactor.with(|driver, _, _| {
            let index = driver
                .node
                .install_version(config.clone(), assignment.digest);
            driver
                .runner
                .add_function(index, config, Some(check_files))?;
            let workers = driver.runner.get_status(index);
            (driver.node).set_ready_workers(index, workers.count_usable(), workers.accepts_batches);
            let entry = driver.functions.edit_entry(id);
            (entry.function_index, entry.status.phase) = (Some(index), VersionPhase::Running);
            entry.reply_check.clone_from(&reply_check);
            anyhow::Ok(index)
        })?;
        // While earlier workers serve the version, the new ones take over only once they are ready.
        while self.reactor.inspect(|driver| {
            let workers = driver.runner.get_status(index);
            driver.functions.find_newest_offer(id).is_some()
                && (workers.ready == 0 || workers.starting > 0)
        }) {
            sleep(POLL_INTERVAL).await;
        }
        self.set_offered(id, index, true);
        Ok(reply_check)
    }

    fn create_file_check(&self, config: &FunctionConfig, manifest: Manifest) -> StartCheck {
        let (scanner, directory) = (self.scanner.clone(), config.directory.clone());
        let version = format!("version {} of {}", config.version, config.name);
        Arc::new(move || {
            scanner.verify_files(&directory, &manifest).map_err(|error| {
                format!("{error}, so it is no longer {version}; restore it, deploy a new version, or restart `nearfield up`")
            })
        })
    }

    /// Returns the directory in which the version runs, and the files that it must hold.
    async fn prepare_files(&self, assignment: &Assignment) -> anyhow::Result<(PathBuf, Manifest)> {
        let source = assignment.config.directory.clone();
        let manifest = match &assignment.origin {
            Origin::Installed(manifest) if !assignment.config.runs_from_copy() => {
                return Ok((source, manifest.clone()));
            }
            Origin::Package(Some(digest)) => {
                let package = self.acquire_package(*digest).await?;
                return Ok((package.get_files_directory(), package.manifest.clone()));
            }
            Origin::Installed(manifest) => manifest.clone(),
            Origin::Package(None) => Manifest::default(),
        };
        let store = self.packages.store.clone();
        run_blocking(move || {
            let package = store.open_package(&manifest.encode())?;
            package.copy_files(&source)?;
            package.seal_files()?;
            Ok((package.get_files_directory(), manifest))
        })
        .await
    }

    async fn drain_version(&self, id: u64) {
        self.update_status(id, |status| status.phase = VersionPhase::Draining);
        if let Some(index) = self.get_function_index(id) {
            sleep(ROUTING_DELAY).await;
            // Callers that keep naming the version cannot delay its end for longer than this.
            let _ = timeout(DEFAULT_DEADLINE, self.wait_for_jobs(index)).await;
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

/// Moves the function to `directory`, with the arguments that name its files by absolute path.
fn relocate_command(config: &mut FunctionConfig, directory: PathBuf, manifest: &Manifest) {
    let source = std::mem::replace(&mut config.directory, directory);
    let is_pinned = |path: &Path| {
        let relative = path.strip_prefix(&source).unwrap_or(path);
        let relative = relative.strip_prefix(".").unwrap_or(relative);
        manifest
            .files
            .keys()
            .any(|file| Path::new(file).starts_with(relative))
    };
    for (index, argument) in config.command.iter_mut().enumerate() {
        let start = argument.find("=/").map_or(0, |position| position + 1);
        let path = Path::new(&argument[start..]);
        let target = match path.strip_prefix(&source) {
            Ok(relative) if is_pinned(path) && relative != Path::new("") => {
                config.directory.join(relative)
            }
            // An interpreter such as `.venv/bin/python` stays where it is installed.
            _ if index == 0 && argument.contains('/') && !is_pinned(path) => source.join(path),
            _ => continue,
        };
        argument.replace_range(start.., &target.to_string_lossy());
    }
}
