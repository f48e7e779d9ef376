//! `function deploy`: upload, stage, wait for the workers, publish.
//!
//! A staged version gets no request, and only `activate` moves traffic. So a crash of this command
//! or of a node, at any step, leaves the active version serving, and the command can be repeated.
//! Each write of a version expects the entry that the command has read or written last.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{Context, bail, ensure};
use nearfield_daemon::config::load_functions_file;
use nearfield_daemon::monitor::functions::{FunctionsStatus, VersionPhase};
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{
    ClusterMap, FunctionChange, FunctionVersion, Precondition, QUORUM, Traffic, VersionState,
};
use nearfield_package::{ChunkLocation, FileScanner, Manifest};
use nearfield_wire::FunctionName;
use nearfield_wire::config::NodeConfig;
use tokio::time::{sleep, timeout};

use super::retention::RetentionChange;
use super::scanning::scan_package;
use super::{ControllerClient, FULL_SHARE_PPM};
use crate::control::client::POLL_INTERVAL;

/// Nodes retry a published version, so their errors may predate this command's upload.
const STALE_ERROR_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the nodes may take to replace the previous workers with the ready ones.
const SWITCH_TIMEOUT: Duration = Duration::from_secs(30);

struct Deployment {
    name: String,
    manifest: Manifest,
    /// Includes every chunk of `manifest`.
    chunks: Vec<ChunkLocation>,
    /// The entry that is staged.
    version: FunctionVersion,
    /// The map's entry before this command.
    previous: Option<FunctionVersion>,
    /// The entry once the workers have started. No retention is shorter than before.
    confirmed: FunctionVersion,
    /// If there is one, `version` still has the previous retentions.
    retention_change: Option<RetentionChange>,
}

impl Deployment {
    fn new(
        name: String,
        previous: Option<&FunctionVersion>,
        mut target: FunctionVersion,
        manifest: Manifest,
        chunks: Vec<ChunkLocation>,
    ) -> Self {
        target.state = VersionState::Published;
        let retention_change =
            previous.and_then(|previous| RetentionChange::find(&name, previous, &target));
        // Even a change of only a retention is marked. The new map version reveals cut-off nodes.
        let changes_settings =
            previous.is_some_and(|old| old.state == VersionState::Published && *old != target);
        let (mut version, confirmed) = match &retention_change {
            Some(RetentionChange { previous, .. }) => (
                target.with_retentions_of(previous),
                target.with_longer_retentions(previous),
            ),
            None => (target.clone(), target),
        };
        if changes_settings {
            version.mark_settings_unconfirmed();
        }
        version.state = VersionState::Staged;
        Self {
            name,
            manifest,
            chunks,
            version,
            previous: previous.cloned(),
            confirmed,
            retention_change,
        }
    }

    fn prepare(
        config: FunctionConfig,
        scanner: &FileScanner,
        map: &ClusterMap,
    ) -> anyhow::Result<Self> {
        let name = config.name.to_string();
        let local = scan_package(config, scanner, map)?;
        let manifest = local.manifest.clone().map_err(anyhow::Error::msg)?;
        let mut version = local.to_package_version().map_err(anyhow::Error::msg)?;
        (FunctionChange::Deploy(version.clone().into()).apply_to(map, &name))
            .map_err(anyhow::Error::msg)?;
        if let Ok(published) = map.require_published(&name, &version.version) {
            version.declaration = local.config.to_redeclaration(&published.declaration);
        }
        let previous = map.find_version(&name, &version.version);
        let chunks = manifest.locate_chunks(&local.config.directory);
        Ok(Self::new(name, previous, version, manifest, chunks))
    }

    /// Returns the same version, if it was published before this command.
    fn find_published(&self) -> Option<&FunctionVersion> {
        (self.previous.as_ref()).filter(|previous| previous.state == VersionState::Published)
    }

    /// Whether the nodes run the version from their own functions files, which this command leaves.
    fn is_installed(&self) -> bool {
        self.find_published()
            .is_some_and(|previous| !previous.is_package())
    }

    /// Returns a change from the settings that this command has staged to those of `new`.
    fn create_replacement(&self, new: &FunctionVersion) -> FunctionChange {
        let expected = FunctionVersion {
            state: VersionState::Published,
            ..self.version.clone()
        };
        FunctionChange::replace_version(Some(&expected), new)
    }

    /// Returns whether `entry` is what this command leaves once it has succeeded.
    fn is_completed_by(&self, entry: &FunctionVersion) -> bool {
        *entry == self.confirmed
            || (self.retention_change.iter()).any(|change| change.new == *entry)
    }

    /// Returns the precondition that the entry stays as in `map`, if it has this command's settings.
    fn create_precondition(&self, map: &ClusterMap) -> anyhow::Result<Precondition> {
        let entry = (map.find_version(&self.name, &self.version.version)).filter(|entry| {
            let staged = FunctionVersion {
                state: VersionState::Staged,
                ..(*entry).clone()
            };
            self.is_installed() || staged == self.version || self.is_completed_by(entry)
        });
        let entry = entry.with_context(|| {
            format!(
                "another command has replaced or retired version {:?} of {}",
                self.version.version, self.name
            )
        })?;
        Ok(Precondition::Version {
            version: entry.version.clone(),
            expected: Some(entry.clone().into()),
        })
    }

    /// Fails if another command has replaced or retired the version in `map`.
    fn create_publication(&self, map: &ClusterMap) -> anyhow::Result<FunctionChange> {
        let change = FunctionChange::Publish {
            version: self.version.version.clone(),
            digest: self.version.digest,
        };
        (change.apply_to(map, &self.name)).map_err(anyhow::Error::msg)?;
        Ok(change.with_precondition(self.create_precondition(map)?))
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
            let Some(version) =
                version.filter(|version| !version.is_fallback && status.map_version >= map_version)
            else {
                fetching_count += usize::from(status.map_version < map_version);
                continue;
            };
            if let Some(error) = version
                .error
                .as_ref()
                .filter(|_| version.ready_workers < version.expected_workers)
                && (self.find_published().is_none() || elapsed > STALE_ERROR_TIMEOUT)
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
        let progress = if fetching_count > 0 || ready_workers < expected_workers {
            format!(
                "{fetching_count} nodes installing, {ready_workers} of {expected_workers} workers ready"
            )
        } else if !is_stored_by_quorum(statuses, &self.version) {
            format!("waiting for {QUORUM} nodes to sync the package")
        } else {
            return Ok(None);
        };
        Ok(Some(format!("{}: {progress}", self.describe())))
    }
}

fn is_stored_by_quorum(
    statuses: &[(&NodeConfig, FunctionsStatus)],
    version: &FunctionVersion,
) -> bool {
    version.files_digest.map(hex::encode).is_none_or(|digest| {
        let holders = statuses
            .iter()
            .filter(|(_, status)| status.stored_packages.contains(&digest));
        holders.count() >= QUORUM
    })
}

impl ControllerClient {
    /// Deploys every version in the functions file at `path`, or none of them. Returns a summary.
    pub async fn deploy_functions(&self, path: &Path, activate: bool) -> anyhow::Result<String> {
        let mut configs = load_functions_file(&std::path::absolute(path)?, &self.config.nodes)?;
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
        let (map, scanner) = (
            self.read_map().await?,
            FileScanner::new(self.config.credentials.as_deref()),
        );
        // A caller fails while one of its callees has no active version, so those come first.
        let callees = Vec::from_iter(configs.iter().flat_map(|config| config.calls.clone()));
        configs.sort_by_key(|config| {
            !callees.contains(&config.name)
                || map.find_active_version(&config.name.to_string()).is_some()
        });
        let deployments = configs
            .into_iter()
            .map(|config| Deployment::prepare(config, &scanner, &map));
        let deployments = deployments.collect::<anyhow::Result<Vec<_>>>()?;
        let packages = Vec::from_iter(
            deployments
                .iter()
                .filter(|deployment| !deployment.is_installed()),
        );
        self.stage_or_revert_versions(&map, &packages).await?;
        let mut lines = Vec::new();
        for deployment in &deployments {
            lines.push(self.publish_version(deployment, activate).await?);
        }
        for deployment in &packages {
            (self.confirm_settings(deployment).await).with_context(|| lines.join("\n"))?;
        }
        let changes = packages
            .iter()
            .flat_map(|deployment| &deployment.retention_change);
        lines.extend(self.change_retentions(&Vec::from_iter(changes)).await?);
        Ok(lines.join("\n"))
    }

    /// Deploys `version` of the function `name` from a backup in place of the entry `previous`, and
    /// moves no traffic. It does not wait for the routers.
    pub(super) async fn deploy_saved_version(
        &self,
        name: &FunctionName,
        previous: Option<&FunctionVersion>,
        version: &FunctionVersion,
        manifest: Manifest,
        chunks: Vec<ChunkLocation>,
    ) -> anyhow::Result<()> {
        let map = self.read_map().await?;
        let deployment = Deployment::new(
            name.to_string(),
            previous,
            version.clone(),
            manifest,
            chunks,
        );
        self.stage_or_revert_versions(&map, &[&deployment]).await?;
        self.commit_publication(&deployment).await?;
        self.confirm_settings(&deployment).await
    }

    async fn commit_publication(&self, deployment: &Deployment) -> anyhow::Result<ClusterMap> {
        let change = deployment.create_publication(&self.read_map().await?)?;
        let map = self.change_function(&deployment.name, change).await?;
        // The change also counts as applied if another command has published its own settings.
        deployment.create_precondition(&map)?;
        Ok(map)
    }

    async fn confirm_settings(&self, deployment: &Deployment) -> anyhow::Result<()> {
        if deployment.confirmed.declaration != deployment.version.declaration {
            let change = deployment.create_replacement(&deployment.confirmed);
            let map = (self.advance_deployment(deployment, change).await).with_context(|| {
                format!("cannot confirm the settings of {}", deployment.describe())
            })?;
            if timeout(SWITCH_TIMEOUT, self.wait_for_switch(deployment, &map))
                .await
                .is_err()
            {
                eprintln!(
                    "warning: some nodes may still use the previous settings of {}",
                    deployment.describe()
                );
            }
        }
        Ok(())
    }

    /// Returns once every running node serves the settings that `map` has confirmed.
    async fn wait_for_switch(&self, deployment: &Deployment, map: &ClusterMap) {
        let has_switched = |(_, status): &(&NodeConfig, FunctionsStatus)| {
            let installations =
                status.iter_installations(&deployment.name, &deployment.version.version);
            let offers_old_settings = status.versions.iter().any(|old| {
                (&old.function, &old.version) == (&deployment.name, &deployment.version.version)
                    && old.phase == VersionPhase::Draining
                    && old.is_offered
            });
            status.map_version >= map.get_version()
                && installations.count() <= 1
                && !offers_old_settings
        };
        while !(self.poll_functions(map).await)
            .is_ok_and(|statuses| statuses.iter().all(has_switched))
        {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Commits `change`, unless a concurrent command has completed the same deployment.
    async fn advance_deployment(
        &self,
        deployment: &Deployment,
        change: FunctionChange,
    ) -> anyhow::Result<ClusterMap> {
        let error = match self.change_function(&deployment.name, change).await {
            Ok(map) => return Ok(map),
            Err(error) => error,
        };
        let map = self.read_map().await?;
        let current = map.find_version(&deployment.name, &deployment.version.version);
        let is_complete = current.is_some_and(|current| deployment.is_completed_by(current));
        is_complete.then_some(map).ok_or(error)
    }

    /// Returns whether enough running nodes have synced the package of `version`.
    pub(super) async fn is_package_stored(
        &self,
        map: &ClusterMap,
        version: &FunctionVersion,
    ) -> anyhow::Result<bool> {
        Ok(is_stored_by_quorum(
            &self.poll_functions(map).await?,
            version,
        ))
    }

    async fn stage_or_revert_versions(
        &self,
        map: &ClusterMap,
        deployments: &[&Deployment],
    ) -> anyhow::Result<()> {
        let Err(error) = self.stage_versions(map, deployments).await else {
            return Ok(());
        };
        for deployment in deployments {
            if let Err(error) = self.revert_version(deployment).await {
                eprintln!("cannot take back {}: {error:#}", deployment.describe());
            }
        }
        Err(error)
    }

    async fn revert_version(&self, deployment: &Deployment) -> anyhow::Result<()> {
        let FunctionVersion {
            version, digest, ..
        } = deployment.version.clone();
        let change = match deployment.find_published() {
            Some(previous) if previous.declaration == deployment.version.declaration => {
                return Ok(());
            }
            Some(previous) => deployment.create_replacement(previous),
            None => match deployment.create_precondition(&self.read_map().await?) {
                Ok(precondition) => {
                    FunctionChange::Discard { version, digest }.with_precondition(precondition)
                }
                // The entry is another command's, or was never staged.
                Err(_) => return Ok(()),
            },
        };
        self.change_function(&deployment.name, change).await?;
        Ok(())
    }

    async fn stage_versions(
        &self,
        map: &ClusterMap,
        deployments: &[&Deployment],
    ) -> anyhow::Result<()> {
        let mut map_version = 0;
        for deployment in deployments {
            (self.upload_package(map, &deployment.manifest, &deployment.chunks)).await?;
            let change =
                FunctionChange::replace_version(deployment.previous.as_ref(), &deployment.version);
            map_version = (self.advance_deployment(deployment, change).await?).get_version();
        }
        let started_at = Instant::now();
        loop {
            let map = self.read_map().await?;
            let statuses = self.poll_functions(&map).await?;
            let mut lines = Vec::new();
            for deployment in deployments {
                // This fails if another command has replaced the version.
                deployment.create_publication(&map)?;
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
        let (name, version) = (&deployment.name, &deployment.version.version);
        let map = self.commit_publication(deployment).await?;
        let active = map.find_active_version(name).map(|active| &active.version);
        let state = if activate || active.is_none() {
            let expected = (!activate).then(|| Traffic::from_map(&map, name));
            self.set_share(&name.parse()?, version, FULL_SHARE_PPM, false, expected)
                .await?;
            "active".into()
        } else {
            self.wait_for_propagation(&name.parse()?).await?;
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
