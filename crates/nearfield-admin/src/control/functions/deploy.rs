//! `function deploy`: uploads the packages, commits a rollout, and waits until the nodes follow it.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use anstream::eprintln;
use anyhow::{Context, ensure};
use nearfield_daemon::monitor::functions::{FunctionsStatus, VersionPhase};
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{
    Activation, ClusterMap, Deployment, FULL_SHARE_PPM, FunctionChange, FunctionVersion, QUORUM,
    RolloutPlan, Traffic, VersionState, describe_retention_refusal,
};
use nearfield_package::{ChunkLocation, FileScanner, Manifest};

use super::ControllerClient;
use super::rollout::check_share;
use super::scanning::scan_package;
use crate::control::client::Progress::{Done, Waiting};

/// How long the nodes may take to replace the previous workers with the ready ones.
const SWITCH_TIMEOUT: Duration = Duration::from_secs(30);

/// A deployment, with the files on this machine.
pub(super) struct LocalPackage {
    pub deployment: Deployment,
    manifest: Manifest,
    chunks: Vec<ChunkLocation>,
    is_uploaded: Cell<bool>,
}

impl LocalPackage {
    pub fn scan(
        config: FunctionConfig,
        scanner: &FileScanner,
        map: &ClusterMap,
    ) -> anyhow::Result<Self> {
        let function = config.name.to_string();
        let local = scan_package(config, scanner, map)?;
        let manifest = local.manifest.clone().map_err(anyhow::Error::msg)?;
        let mut target = local.to_package_version().map_err(anyhow::Error::msg)?;
        (FunctionChange::Deploy(target.clone().into()).apply_to(map, &function))
            .map_err(anyhow::Error::msg)?;
        if let Ok(published) = map.require_published(&function, &target.version) {
            target.declaration = local.config.to_redeclaration(&published.declaration);
        }
        target.state = VersionState::Published;
        Ok(Self {
            deployment: Deployment {
                previous: map.find_version(&function, &target.version).cloned(),
                function,
                target,
                is_default: true,
            },
            chunks: manifest.locate_chunks(&local.config.directory),
            manifest,
            is_uploaded: Cell::new(false),
        })
    }

    /// Whether the nodes run the version from their own functions files, which this command leaves.
    fn is_installed(&self) -> bool {
        self.deployment.was_published()
            && (self.deployment.previous.iter()).any(|previous| !previous.is_package())
    }

    fn describe_state(&self, map: &ClusterMap) -> String {
        let (name, version) = (&self.deployment.function, &self.deployment.target.version);
        let state = match Traffic::from_map(map, name).active.as_ref() == Some(version) {
            true => "active".into(),
            false => {
                format!("ready; switch to it with `nearfield function activate {name} {version}`")
            }
        };
        let note = match self.is_installed() {
            true => " (it runs from the nodes' own functions file, which also sets its settings)",
            false => "",
        };
        format!("version {version} of {name} is {state}{note}")
    }
}

impl ControllerClient {
    /// Deploys all `packages`, which were scanned against `map`, or none of them. Returns a summary.
    pub(super) async fn deploy_packages(
        &self,
        map: &ClusterMap,
        packages: &[&LocalPackage],
        activate: bool,
    ) -> anyhow::Result<String> {
        let names = (packages.iter()).map(|package| package.deployment.function.clone());
        let names = BTreeSet::from_iter(names);
        let mut plan = RolloutPlan::default();
        let mut new_names = BTreeSet::new();
        for package in packages {
            let (name, target) = (&package.deployment.function, &package.deployment.target);
            let is_first = map.find_active_version(name).is_none() && new_names.insert(name);
            if activate || is_first && package.is_installed() {
                plan.activations.push(Activation {
                    expected_traffic: (!activate).then(|| Traffic::from_map(map, name)),
                    ..Activation::new(name, &target.version, FULL_SHARE_PPM)
                });
            }
            if !package.is_installed() {
                self.upload_once(map, package).await?;
                plan.deployments.push(package.deployment.clone());
            }
        }
        self.prepare_shorter_retentions(&mut plan).await?;
        let changes = (plan.deployments.iter()).filter(|deployment| deployment.changes_retention());
        let retention_lines = Vec::from_iter(changes.map(describe_retention));
        let map = self.run_rollout(plan.clone()).await?;
        let states = packages.iter().map(|package| package.describe_state(&map));
        let summary = Vec::from_iter(states.chain(retention_lines)).join("\n");
        (self.confirm_rollout(&plan, &names).await).with_context(|| summary.clone())?;
        Ok(summary)
    }

    /// Starts the workers of `packages` and waits until they are ready, but leaves the versions staged.
    pub(super) async fn stage_packages(
        &self,
        map: &ClusterMap,
        packages: &[&LocalPackage],
    ) -> anyhow::Result<()> {
        let mut plan = RolloutPlan::default();
        for package in packages {
            self.upload_once(map, package).await?;
            plan.deployments.push(Deployment {
                target: package.deployment.create_staged_entry(),
                is_default: false,
                ..package.deployment.clone()
            });
        }
        self.run_rollout(plan).await.map(drop)
    }

    async fn upload_once(&self, map: &ClusterMap, package: &LocalPackage) -> anyhow::Result<()> {
        if !package.is_uploaded.replace(true) {
            (self.upload_package(map, &package.manifest, &package.chunks)).await?;
        }
        Ok(())
    }

    /// Deploys a version from a backup, and moves no traffic. It does not wait for the routers.
    pub(super) async fn deploy_saved_version(
        &self,
        deployment: Deployment,
        manifest: &Manifest,
        chunks: &[ChunkLocation],
    ) -> anyhow::Result<()> {
        (self.upload_package(&self.read_map().await?, manifest, chunks)).await?;
        let plan = RolloutPlan {
            deployments: vec![deployment],
            ..RolloutPlan::default()
        };
        self.run_rollout(plan.clone()).await?;
        self.wait_for_switch(&plan.deployments).await
    }

    /// If `plan` shortens a retention, fails unless every running node answers. It reports the change
    /// first, because the cluster can complete it after this command has failed.
    async fn prepare_shorter_retentions(&self, plan: &mut RolloutPlan) -> anyhow::Result<()> {
        for deployment in (plan.deployments.iter()).filter(|other| other.shortens_retention()) {
            let names = self.wait_for_confirmations(&deployment.function).await?;
            ensure!(names.is_empty(), describe_retention_refusal(&names));
            plan.stopped_incarnations = self.list_stopped_incarnations().await?;
            eprintln!(
                "once it is deployed, version {} of {} deletes the outcomes that exceed its shorter retention",
                deployment.target.version, deployment.function
            );
        }
        Ok(())
    }

    /// Waits until the nodes and routers follow `plan`, which has succeeded for the functions `names`.
    async fn confirm_rollout(
        &self,
        plan: &RolloutPlan,
        names: &BTreeSet<String>,
    ) -> anyhow::Result<()> {
        self.wait_for_propagation(&Vec::from_iter(names)).await?;
        let map = self.read_map().await?;
        (plan.activations.iter()).try_for_each(|activation| check_share(&map, activation))?;
        self.wait_for_switch(&plan.deployments).await?;
        for deployment in (plan.deployments.iter()).filter(|other| other.changes_retention()) {
            let names = self.wait_for_confirmations(&deployment.function).await?;
            ensure!(
                names.is_empty(),
                "these nodes have not confirmed the retention of {}, and apply the previous one until they reconnect: {}",
                deployment.function,
                names.join(", ")
            );
        }
        Ok(())
    }

    /// Waits until no running node serves the settings that `deployments` have replaced.
    async fn wait_for_switch(&self, deployments: &[Deployment]) -> anyhow::Result<()> {
        let changes = Vec::from_iter(deployments.iter().filter(|deployment| {
            deployment.was_published() && deployment.previous.as_ref() != Some(&deployment.target)
        }));
        if changes.is_empty() {
            return Ok(());
        }
        let map = self.read_map().await?;
        self.wait_until(async |elapsed| {
            let has_switched = self.poll_functions(&map).await.is_ok_and(|statuses| {
                statuses.iter().all(|(_, status)| {
                    status.map_version >= map.get_version()
                        && !changes
                            .iter()
                            .any(|change| has_previous_settings(status, change))
                })
            });
            if !has_switched && elapsed < SWITCH_TIMEOUT {
                return Ok(Waiting("replacing the previous workers".into()));
            } else if !has_switched {
                eprintln!("warning: some nodes may still use the previous settings");
            }
            Ok(Done(()))
        })
        .await
    }

    /// Returns whether enough running nodes have synced the package of `version`.
    pub(super) async fn is_package_stored(
        &self,
        map: &ClusterMap,
        version: &FunctionVersion,
    ) -> anyhow::Result<bool> {
        let statuses = self.poll_functions(map).await?;
        Ok(version.files_digest.map(hex::encode).is_none_or(|digest| {
            let holders =
                (statuses.iter()).filter(|(_, status)| status.stored_packages.contains(&digest));
            holders.count() >= QUORUM
        }))
    }
}

fn has_previous_settings(status: &FunctionsStatus, deployment: &Deployment) -> bool {
    let (name, version) = (&deployment.function, &deployment.target.version);
    status.iter_installations(name, version).count() > 1
        || status.versions.iter().any(|old| {
            (&old.function, &old.version) == (name, version)
                && old.phase == VersionPhase::Draining
                && old.is_offered
        })
}

fn describe_retention(deployment: &Deployment) -> String {
    let format_retention = |retention: Option<Duration>| match retention {
        Some(retention) => format!("for {}", humantime::format_duration(retention)),
        None => "for ever".into(),
    };
    let target = &deployment.target;
    let attempts = (target.attempt_retention != target.error_retention).then(|| {
        format!(
            ", but crashed attempts {}",
            format_retention(target.attempt_retention)
        )
    });
    format!(
        "version {} of {} now keeps results {} and errors {}{}{}",
        target.version,
        deployment.function,
        format_retention(target.retention),
        format_retention(target.error_retention),
        attempts.unwrap_or_default(),
        match deployment.shortens_retention() {
            true => "; older ones are deleted",
            false => "",
        }
    )
}
