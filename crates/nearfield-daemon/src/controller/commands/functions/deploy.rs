//! `function deploy`: upload, stage, wait for the workers, publish.
//!
//! A staged version gets no request, and only `activate` moves traffic. So a crash of this command
//! or of a node, at any step, leaves the active version serving, and the command can be repeated.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{bail, ensure};
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{ClusterMap, FunctionChange, FunctionVersion, QUORUM};
use nearfield_wire::config::NodeConfig;
use nearfield_worker::package::{FileScanner, Manifest};

use super::retention::RetentionChange;
use super::scanning::scan_declaration;
use super::{ControllerClient, FULL_SHARE_PPM};
use crate::config::load_functions_file;
use crate::monitor::functions::{FunctionsStatus, VersionPhase};

/// Nodes retry a published version, so their errors may predate this command's upload.
const STALE_ERROR_TIMEOUT: Duration = Duration::from_secs(10);

struct Deployment {
    name: String,
    config: FunctionConfig,
    manifest: Manifest,
    version: FunctionVersion,
    /// The same version, if it was published before this command.
    previous: Option<FunctionVersion>,
    /// If there is one, `version` still has the previous retentions.
    retention_change: Option<RetentionChange>,
}

impl Deployment {
    fn prepare(
        config: FunctionConfig,
        scanner: &FileScanner,
        map: &ClusterMap,
    ) -> anyhow::Result<Self> {
        let name = config.name.to_string();
        let mut local = scan_declaration(config, scanner, map)?;
        let manifest = local.manifest.clone().map_err(anyhow::Error::msg)?;
        let mut version = local.to_package_version().map_err(anyhow::Error::msg)?;
        let retention_change = RetentionChange::find(map, &name, &version);
        if let Some(RetentionChange { previous, .. }) = &retention_change {
            local.config.retention = previous.retention;
            local.config.error_retention = previous.error_retention;
            version = local.to_package_version().map_err(anyhow::Error::msg)?;
        }
        (FunctionChange::Deploy(version.clone().into()).apply_to(map, &name))
            .map_err(anyhow::Error::msg)?;
        let previous = map.require_published(&name, &version.version).ok().cloned();
        if let Some(previous) = &previous {
            version.declaration = local.config.to_redeclaration(&previous.declaration);
        }
        Ok(Self {
            name,
            config: local.config,
            manifest,
            version,
            previous,
            retention_change,
        })
    }

    /// Whether the nodes run the version from their own functions files, which this command leaves.
    fn is_installed(&self) -> bool {
        self.previous
            .as_ref()
            .is_some_and(|previous| !previous.is_package())
    }

    fn describe(&self) -> String {
        format!("version {} of {}", self.version.version, self.name)
    }

    /// Returns what the version still waits for, or fails with a node's error.
    fn describe_progress(
        &self,
        statuses: &[(&NodeConfig, FunctionsStatus)],
        map_version: u64,
        elapsed: Duration,
    ) -> anyhow::Result<Option<String>> {
        let (mut fetching_count, mut ready_workers, mut expected_workers) = (0, 0, 0);
        for (node, status) in statuses {
            let version = status.find_version(&self.name, &self.version.version);
            let Some(version) = version.filter(|_| status.map_version >= map_version) else {
                fetching_count += usize::from(status.map_version < map_version);
                continue;
            };
            if let Some(error) = version
                .error
                .as_ref()
                .filter(|_| version.ready_workers < version.expected_workers)
                && (self.previous.is_none() || elapsed > STALE_ERROR_TIMEOUT)
            {
                bail!("{} failed on {}: {error}", self.describe(), node.name);
            }
            fetching_count += usize::from(version.phase != VersionPhase::Running);
            ready_workers += version.ready_workers;
            expected_workers += version.expected_workers;
        }
        ensure!(
            fetching_count > 0 || expected_workers > 0,
            "no running compute node satisfies the `nodes`, `labels` and `gpus` of {}; nodes read their labels and GPUs when they start",
            self.describe()
        );
        let is_stored = self
            .version
            .files_digest
            .map(hex::encode)
            .is_none_or(|digest| {
                statuses
                    .iter()
                    .filter(|(_, status)| status.stored_packages.contains(&digest))
                    .count()
                    >= QUORUM
            });
        let progress = if fetching_count > 0 || ready_workers < expected_workers {
            format!(
                "{fetching_count} nodes installing, {ready_workers} of {expected_workers} workers ready"
            )
        } else if !is_stored {
            format!("waiting for {QUORUM} nodes to sync the package")
        } else {
            return Ok(None);
        };
        Ok(Some(format!("{}: {progress}", self.describe())))
    }
}

impl ControllerClient {
    /// Deploys every version in the functions file at `path`, or none of them. Returns a summary.
    pub async fn deploy_functions(&self, path: &Path, activate: bool) -> anyhow::Result<String> {
        let configs = load_functions_file(&std::path::absolute(path)?, &self.config)?;
        ensure!(
            !configs.is_empty(),
            "{} has no [[function]] table",
            path.display()
        );
        let name_count =
            BTreeSet::from_iter(configs.iter().map(|config| config.name.to_string())).len();
        ensure!(
            !activate || name_count == configs.len(),
            "--activate needs a file with one version of each function"
        );
        self.check_support_for_calls(&configs).await?;
        let (map, scanner) = (self.read_map().await?, FileScanner::default());
        let deployments = configs
            .into_iter()
            .map(|config| Deployment::prepare(config, &scanner, &map));
        let deployments = deployments.collect::<anyhow::Result<Vec<_>>>()?;
        let packages = Vec::from_iter(
            deployments
                .iter()
                .filter(|deployment| !deployment.is_installed()),
        );
        if let Err(error) = self.stage_versions(&map, &packages).await {
            for deployment in &packages {
                let FunctionVersion {
                    version, digest, ..
                } = deployment.version.clone();
                let change = match &deployment.previous {
                    Some(previous) => FunctionChange::Deploy(previous.clone().into()),
                    None => FunctionChange::Discard { version, digest },
                };
                if let Err(error) = self.change_function(&deployment.name, change).await {
                    eprintln!("cannot take back {}: {error:#}", deployment.describe());
                }
            }
            return Err(error);
        }
        let mut lines = Vec::new();
        for deployment in &deployments {
            lines.push(self.publish_version(deployment, activate).await?);
        }
        let changes = packages
            .iter()
            .flat_map(|deployment| &deployment.retention_change);
        lines.extend(self.change_retentions(&Vec::from_iter(changes)).await?);
        Ok(lines.join("\n"))
    }

    async fn stage_versions(
        &self,
        map: &ClusterMap,
        deployments: &[&Deployment],
    ) -> anyhow::Result<()> {
        let mut map_version = 0;
        for Deployment {
            name,
            config,
            manifest,
            version,
            ..
        } in deployments
        {
            self.upload_package(map, &config.directory, manifest)
                .await?;
            let change = FunctionChange::Deploy(version.clone().into());
            map_version = self.change_function(name, change).await?.get_version();
        }
        let started_at = Instant::now();
        loop {
            let map = self.read_map().await?;
            let statuses = self.poll_functions(&map).await?;
            let mut lines = Vec::new();
            for deployment in deployments {
                let FunctionVersion {
                    version, digest, ..
                } = deployment.version.clone();
                // This fails if another command has replaced the version.
                (FunctionChange::Publish { version, digest }.apply_to(&map, &deployment.name))
                    .map_err(anyhow::Error::msg)?;
                self.start_stopped_workers(
                    &statuses,
                    &deployment.name,
                    &deployment.version.version,
                )
                .await;
                lines.extend(deployment.describe_progress(
                    &statuses,
                    map_version,
                    started_at.elapsed(),
                )?);
            }
            if lines.is_empty() {
                return Ok(());
            }
            self.report_and_wait(lines.join("\n")).await;
        }
    }

    async fn publish_version(
        &self,
        deployment: &Deployment,
        activate: bool,
    ) -> anyhow::Result<String> {
        let Deployment {
            name,
            config,
            version: FunctionVersion {
                version, digest, ..
            },
            ..
        } = deployment;
        let change = FunctionChange::Publish {
            version: version.clone(),
            digest: *digest,
        };
        let map = self.change_function(name, change).await?;
        let active = map.find_active_version(name).map(|active| &active.version);
        let state = if activate || active.is_none() {
            self.activate_function(&config.name, version, FULL_SHARE_PPM, false)
                .await?;
            "active".into()
        } else {
            self.wait_for_propagation(&config.name).await?;
            match active == Some(version) {
                true => "active".into(),
                false => format!(
                    "ready; switch to it with `nearfield function activate {name} {version}`"
                ),
            }
        };
        let note = match deployment.is_installed() {
            true => " (it runs from the nodes' own functions file, which also sets its settings)",
            false => "",
        };
        Ok(format!("{} is {state}{note}", deployment.describe()))
    }
}
