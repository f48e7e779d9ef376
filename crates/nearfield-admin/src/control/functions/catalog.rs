//! The functions of a cluster as a backup holds them, and their restoration.

use std::cell::Cell;
use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use nearfield_daemon::config::ClusterConfig;
use nearfield_membership::{
    Activation, ClusterId, ClusterMap, Deployment, FULL_SHARE_PPM, Function, FunctionChange,
    FunctionVersion, MapPosition, Precondition, Traffic, VersionState,
};
use nearfield_package::{ChunkLocation, Manifest};
use nearfield_wire::{FunctionName, Sha256Digest};
use serde::{Deserialize, Serialize};

use super::restore_history::{BackupPosition, RestoreRecord};
use super::{ControllerClient, format_share};

#[derive(Serialize, Deserialize)]
pub struct Catalog {
    map_position: MapPosition,
    /// Has only published and retired versions.
    functions: BTreeMap<String, Function>,
    active_versions: BTreeMap<String, String>,
    /// The backups that had been restored into the map, which does not descend from theirs.
    #[serde(default)]
    earlier_backups: Vec<BackupPosition>,
}

impl Catalog {
    /// Omits unfinished deployments.
    pub fn from_map(config: &ClusterConfig, map: &ClusterMap) -> anyhow::Result<Self> {
        let (mut functions, mut active_versions) = (BTreeMap::new(), BTreeMap::new());
        for (name, function) in map.get_functions() {
            let mut function = Function::clone(function);
            (function.versions).retain(|version| version.state != VersionState::Staged);
            for version in &mut function.versions {
                if let Some(confirmed) = map.find_confirmed_settings(name, version) {
                    *version = confirmed;
                }
                if version.state == VersionState::Restaged {
                    version.state = VersionState::Retired;
                }
            }
            functions.insert(name.clone(), function);
            let active = map.find_active_version(name);
            active_versions.extend(active.map(|active| (name.clone(), active.version.clone())));
        }
        Ok(Self {
            map_position: map.get_position(),
            functions,
            active_versions,
            earlier_backups: RestoreRecord::list_restored_backups(config, map)?,
        })
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.map_position.cluster_id
    }

    /// Describes a published package whose version `map` does not know in any state.
    pub fn find_lost_package(&self, map: &ClusterMap) -> Option<String> {
        self.functions.iter().find_map(|(name, function)| {
            let lost = function.versions.iter().find(|version| {
                version.is_package()
                    && version.state == VersionState::Published
                    && map.find_version(name, &version.version).is_none()
            });
            lost.map(|version| describe_version(name, version))
        })
    }

    /// Maps the digest of each package to a description of a published version that has it.
    pub(super) fn list_packages(&self) -> BTreeMap<Sha256Digest, String> {
        let packages = self.functions.iter().flat_map(|(name, function)| {
            (function.versions.iter())
                .filter(|version| version.is_package() && version.state == VersionState::Published)
                .filter_map(|version| {
                    Some((version.files_digest?, describe_version(name, version)))
                })
        });
        packages.collect()
    }
}

/// The restoration of one function.
struct FunctionRestoration<'a> {
    client: &'a ControllerClient,
    name: &'a String,
    parsed_name: FunctionName,
    saved: &'a Function,
    saved_active_version: Option<&'a String>,
    manifests: &'a [Manifest],
    chunks: &'a [ChunkLocation],
    /// The map before the restoration.
    map: &'a ClusterMap,
    backup: BackupPosition,
    earlier_backups: &'a [BackupPosition],
    /// The earlier restorations of the backup that `map` descends from.
    records: &'a [RestoreRecord],
    has_deployed_version: Cell<bool>,
}

impl ControllerClient {
    /// Gives the cluster the versions and traffic of `catalog`, and prints each change. `chunks`
    /// locates the files of `manifests`, and `unix_seconds` is the backup's time. One function's
    /// failure does not stop the others.
    pub async fn restore_catalog(
        &self,
        catalog: &Catalog,
        unix_seconds: u64,
        manifests: &[Manifest],
        chunks: &[ChunkLocation],
    ) -> anyhow::Result<()> {
        let map = &self.read_map().await?;
        let backup = BackupPosition {
            map_position: catalog.map_position,
            unix_seconds,
        };
        let records = &RestoreRecord::read_records(&self.config, backup, map)?;
        let restorations = catalog.functions.iter().map(async |(name, saved)| {
            let restoration = FunctionRestoration {
                client: self,
                name,
                parsed_name: name.parse()?,
                saved,
                saved_active_version: catalog.active_versions.get(name),
                manifests,
                chunks,
                map,
                backup,
                earlier_backups: &catalog.earlier_backups,
                records,
                has_deployed_version: Cell::new(false),
            };
            restoration.restore_function().await
        });
        combine_errors(join_all(restorations).await)
            .context("these versions are not restored; correct the cause and repeat the command")?;
        self.print_line(format_args!(
            "The cluster has the backup's {} function(s).",
            catalog.functions.len()
        ));
        Ok(())
    }
}

impl FunctionRestoration<'_> {
    /// Returns whether the map has had the backup's state of `saved`, so that each difference is a
    /// later decision.
    fn is_map_newer(&self, saved: &FunctionVersion) -> bool {
        self.map.has_ancestor(self.backup.map_position)
            || (self.records.iter()).any(|record| {
                record.function == *self.name && record.versions.contains(&saved.version)
            })
    }

    /// Returns whether the active version was chosen after the backup. A version is never removed, so
    /// one that the backup lacks is later. But the nodes of a new cluster activate their installed code
    /// by themselves, and may derive another version for it than an earlier release did.
    fn has_newer_active_version(&self) -> bool {
        let is_new =
            |version: &&FunctionVersion| self.saved.find_version(&version.version).is_none();
        let Some(active) = self.map.find_active_version(self.name).filter(is_new) else {
            return false;
        };
        let mut versions = self.map.get_functions()[self.name].versions.iter();
        let is_default = !active.is_package()
            && self.map.get_cluster_id() != self.backup.map_position.cluster_id
            && versions.find(is_new) == Some(active);
        !is_default || self.saved_active_version.is_none()
    }

    async fn restore_function(&self) -> anyhow::Result<()> {
        let mut results = Vec::new();
        for saved in &self.saved.versions {
            results.push((saved, self.restore_version(saved).await));
        }
        // An activation ends the canary, and must precede the retirement of its predecessor. A
        // deactivation names a retired version.
        results.sort_by_key(|(saved, _)| {
            (
                Some(&saved.version) != self.saved_active_version,
                saved.state != VersionState::Retired,
            )
        });
        let restore_traffic = async {
            let mut traffic = Traffic::from_map(self.map, self.name);
            for (saved, result) in &mut results {
                let is_superseded = self.is_map_newer(saved)
                    || saved.state != VersionState::Retired && self.has_newer_active_version();
                if result.is_ok() && !is_superseded {
                    *result = self.restore_traffic(saved, &mut traffic).await;
                }
            }
        };
        // Each wait takes 10 s while an edge router is stopped, so all deployments share one.
        let wait_for_routers = async {
            match self.has_deployed_version.get() {
                true => self.client.wait_for_propagation(&[self.name]).await,
                false => Ok(()),
            }
        };
        let ((), propagation_result) = tokio::join!(restore_traffic, wait_for_routers);
        let propagation_result = propagation_result.with_context(|| self.name.to_owned());
        let record_result = self.record_results(&results).await;
        let results = (results.into_iter())
            .map(|(saved, result)| result.with_context(|| describe_version(self.name, saved)));
        combine_errors(results.chain([propagation_result, record_result]).collect())
    }

    /// Records the versions that a repetition must leave as it finds them.
    async fn record_results(
        &self,
        results: &[(&FunctionVersion, anyhow::Result<()>)],
    ) -> anyhow::Result<()> {
        let has_activation_failed = results.iter().any(|(saved, result)| {
            result.is_err() && Some(&saved.version) == self.saved_active_version
        });
        let finished = results.iter().filter(|(saved, result)| {
            let lacks_share =
                has_activation_failed && self.saved.get_canary_share(&saved.version) > 0;
            result.is_ok() && !lacks_share && !self.is_map_newer(saved)
        });
        let versions = Vec::from_iter(finished.map(|(saved, _)| saved.version.clone()));
        if versions.is_empty() {
            return Ok(());
        }
        let record = RestoreRecord {
            backup: self.backup,
            earlier_backups: self.earlier_backups.into(),
            function: self.name.into(),
            versions,
            map_position: self.client.read_map().await?.get_position(),
        };
        record.append_to_history(&self.client.config)
    }

    /// Restores the declaration and the package of `saved`. It retires nothing and moves no traffic.
    async fn restore_version(&self, saved: &FunctionVersion) -> anyhow::Result<()> {
        let description = describe_version(self.name, saved);
        let previous = self.lengthen_retentions(saved).await?;
        let previous = previous.as_ref();
        let current = previous.filter(|current| current.state != VersionState::Staged);
        ensure!(
            current.is_none_or(|current| current.digest == saved.digest),
            "the cluster has given this version another declaration or other files"
        );
        let target = &match current {
            None => saved.clone(),
            Some(current) if self.is_map_newer(saved) || saved.state == VersionState::Retired => {
                current.clone()
            }
            Some(current) if has_installed_settings(current, saved) => current.clone(),
            Some(current) => {
                let saved = &saved.with_relocation_of(current);
                let target = saved.with_longer_retentions(current);
                if target != *saved {
                    let outcome = match target == *current {
                        true => "is left as it is",
                        false => "keeps the longer of each retention",
                    };
                    self.client.print_line(format_args!(
                        "{description} {outcome}, because the backup's shorter retention would delete outcomes; to apply that, deploy it again"
                    ));
                }
                target
            }
        };
        let is_unchanged = current == Some(target);
        if target.is_package() && target.state == VersionState::Published {
            if is_unchanged && self.client.is_package_stored(self.map, target).await? {
                return Ok(());
            }
            let manifest = (self.manifests.iter())
                .find(|manifest| manifest.compute_digest() == target.files_digest);
            let manifest = manifest.cloned().unwrap_or_default();
            if manifest.compute_digest() != target.files_digest {
                // The backup has no package of a version that was retired at its time.
                return Ok(());
            }
            let deployment = Deployment {
                function: self.name.clone(),
                previous: previous.cloned(),
                target: target.clone(),
                is_default: false,
            };
            (self
                .client
                .deploy_saved_version(deployment, &manifest, self.chunks))
            .await?;
            self.has_deployed_version.set(true);
        } else if is_unchanged {
            return Ok(());
        } else {
            let change = FunctionChange::replace_version(previous, target);
            self.client.change_function(self.name, change).await?;
        }
        self.client
            .print_line(format_args!("{description} is restored"));
        Ok(())
    }

    /// Applies each longer retention of `saved` in a step of its own, which no failure reverts.
    /// Returns the version's entry.
    async fn lengthen_retentions(
        &self,
        saved: &FunctionVersion,
    ) -> anyhow::Result<Option<FunctionVersion>> {
        let current = self.map.find_version(self.name, &saved.version);
        let Some(outdated) = current.filter(|current| {
            !self.is_map_newer(saved)
                && current.digest == saved.digest
                && current.shortens_retention(saved)
                && !has_installed_settings(current, saved)
        }) else {
            return Ok(current.cloned());
        };
        let lengthened = outdated.with_longer_retentions(saved);
        let change = FunctionChange::replace_version(current, &lengthened);
        self.client.change_function(self.name, change).await?;
        self.client.print_line(format_args!(
            "{} has the backup's longer retention",
            describe_version(self.name, saved)
        ));
        Ok(Some(lengthened))
    }

    /// Gives `saved` the share that it has in the backup, or retires it. It fails if another
    /// command has changed `traffic`, which it updates.
    async fn restore_traffic(
        &self,
        saved: &FunctionVersion,
        traffic: &mut Traffic,
    ) -> anyhow::Result<()> {
        let (client, name, version) = (self.client, &self.parsed_name, &saved.version);
        let description = describe_version(self.name, saved);
        let map = client.read_map().await?;
        // Publishing a version that was retired while active reactivates it, and nodes activate a
        // function's first installed version.
        let current = Traffic::from_map(&map, self.name);
        if traffic.active.is_none()
            && map.find_active_version(self.name).is_some_and(|active| {
                !active.is_package()
                    || self.map.get_active_versions().get(self.name) == Some(&active.version)
            })
        {
            *traffic = current;
        }
        if saved.state == VersionState::Retired {
            if map.require_published(self.name, version).is_ok() {
                (traffic.check_unchanged(&map, self.name)).map_err(anyhow::Error::msg)?;
                let is_function_removed = self.saved_active_version.is_none();
                (client.retire_function(name, version, is_function_removed, true)).await?;
                *traffic = Traffic::from_map(&client.read_map().await?, self.name);
                client.print_line(format_args!("{description} is retired"));
            }
            return Ok(());
        }
        let active_version = (map.find_active_version(self.name)).map(|active| &active.version);
        if self.saved_active_version.is_none()
            && active_version == Some(version)
            && let Some(retired) =
                (self.saved.versions.iter()).rfind(|other| other.state == VersionState::Retired)
        {
            let change = FunctionChange::Deactivate {
                retired_version: retired.version.clone(),
            };
            let change = change.with_precondition(Precondition::Traffic(traffic.clone()));
            let map = (client.change_function(self.name, change).await)
                .context("cannot deactivate it")?;
            *traffic = Traffic::from_map(&map, self.name);
            client.wait_for_propagation(&[self.name]).await?;
            client.print_line(format_args!(
                "{description} is no longer active, because the backup has removed the function"
            ));
            return Ok(());
        }
        let get_share = |function: &Function, active_version| match active_version == Some(version)
        {
            true => FULL_SHARE_PPM,
            false => function.get_canary_share(version),
        };
        let share_ppm = get_share(self.saved, self.saved_active_version);
        let has_activation_failed =
            share_ppm < FULL_SHARE_PPM && active_version != self.saved_active_version;
        if has_activation_failed
            || share_ppm == get_share(&map.get_functions()[self.name], active_version)
        {
            return Ok(());
        }
        let result = client.activate_version(Activation {
            expected_traffic: Some(traffic.clone()),
            ..Activation::new(self.name, version, share_ppm)
        });
        match result.await.map(|committed| *traffic = committed) {
            Ok(()) if share_ppm == FULL_SHARE_PPM => client.print_line(format_args!("{description} is active")),
            Ok(()) => client.print_line(format_args!(
                "{description} gets {} of the requests",
                format_share(share_ppm)
            )),
            Err(error) if !saved.is_package() => client.print_line(format_args!(
                "{description} is an installed function, whose code a backup lacks; install and activate it ({})",
                error.to_string().lines().last().unwrap_or_default()
            )),
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

/// Returns whether the nodes' own functions files decide the settings of `current`, and still will.
fn has_installed_settings(current: &FunctionVersion, saved: &FunctionVersion) -> bool {
    !current.is_package() && [current.state, saved.state] == [VersionState::Published; 2]
}

fn describe_version(name: &str, version: &FunctionVersion) -> String {
    format!("version {} of {name}", version.version)
}

fn combine_errors(results: Vec<anyhow::Result<()>>) -> anyhow::Result<()> {
    let errors = results.into_iter().filter_map(Result::err);
    let messages = Vec::from_iter(errors.map(|error| format!("{error:#}")));
    ensure!(messages.is_empty(), messages.join("\n"));
    Ok(())
}
