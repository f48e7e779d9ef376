//! Makes the map follow the functions file of a local cluster, whose nodes all read the same file.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use nearfield_membership::{ClusterMap, FunctionChange, VersionState};
use nearfield_package::{FileScanner, LocalDeclaration};

use super::ControllerClient;
use super::scanning::scan_declaration;
use crate::control::client::Progress::{Done, Waiting};

/// By function, the versions that the functions file declares.
type DeclaredVersions = BTreeMap<String, Vec<String>>;

impl ControllerClient {
    /// Pins the cluster file's functions as they are on disk now, and retires the installed versions
    /// that it no longer declares and no accepted job needs. Deployed packages stay, and an active
    /// one is replaced only after an edit. Returns notes for the user.
    ///
    /// It waits up to `timeout` for controllers that can change the map. The file at `record_path` keeps
    /// the declared versions, so that the next call can recognize an edit.
    pub async fn apply_functions_file(
        &self,
        record_path: &Path,
        timeout: Duration,
    ) -> anyhow::Result<Vec<String>> {
        let deadline = Instant::now() + timeout;
        let map = self.retry_until(deadline, || self.read_map()).await?;
        let scanner = FileScanner::new(self.config.credentials.as_deref())
            .with_secrets_directory(self.config.compute.secrets_directory.clone());
        let configs = self.config.functions.iter().cloned();
        let declarations = configs.map(|config| scan_declaration(config, &scanner, &map));
        let declarations = declarations.collect::<anyhow::Result<Vec<_>>>()?;
        let record = fs::read(record_path).ok();
        let previous = (record.as_ref()).and_then(|json| serde_json::from_slice(json).ok());
        let previous = previous.unwrap_or_else(|| list_all_versions(&map));
        let (declared, mut notes) = self
            .retry_until(deadline, || {
                self.apply_declarations(&declarations, &previous)
            })
            .await?;
        let json = serde_json::to_vec(&declared)?;
        if record != Some(json.clone())
            && let Err(error) = fs::write(record_path, json)
        {
            notes.push(format!("cannot write {}: {error}", record_path.display()));
        }
        Ok(notes)
    }

    async fn retry_until<T, F: Future<Output = anyhow::Result<T>>>(
        &self,
        deadline: Instant,
        operation: impl Fn() -> F,
    ) -> anyhow::Result<T> {
        self.wait_until(async |_| match operation().await {
            Err(_) if Instant::now() < deadline => Ok(Waiting(String::new())),
            result => result.map(Done),
        })
        .await
    }

    async fn apply_declarations(
        &self,
        declarations: &[LocalDeclaration],
        previous: &DeclaredVersions,
    ) -> anyhow::Result<(DeclaredVersions, Vec<String>)> {
        let mut notes = Vec::new();
        let mut declared = DeclaredVersions::new();
        let mut map = self.read_map().await?;
        for local @ LocalDeclaration { config, .. } in declarations {
            let name = config.name.to_string();
            let version = local
                .to_development_version(&map)
                .map_err(|error| anyhow!("{name}: {error}"))?;
            ensure!(
                !map.may_have_unpinned_outcomes(&name),
                "no compute node has pinned {name}"
            );
            if !config.version.is_empty() && version.version != config.version {
                notes.push(format!(
                    "{name} has changed since version {}, so it runs as {}",
                    config.version, version.version
                ));
            }
            declared
                .entry(name.clone())
                .or_default()
                .push(version.version.clone());
            map = self
                .change_function(&name, FunctionChange::Deploy(version.into()))
                .await?;
        }
        for (name, function) in map.get_functions() {
            let declared = declared.get(name).cloned().unwrap_or_default();
            let active = map.find_active_version(name);
            let undeclared = Vec::from_iter(function.versions.iter().filter(|old| {
                !old.is_package()
                    && old.state == VersionState::Published
                    && !declared.contains(&old.version)
            }));
            if let Some(first) = declared.first()
                && active.is_none_or(|active| {
                    let is_edited = previous
                        .get(name)
                        .is_none_or(|versions| !versions.contains(first));
                    (is_edited || !active.is_package()) && !declared.contains(&active.version)
                })
            {
                let version = first.clone();
                (self.change_function(name, FunctionChange::Activate { version })).await?;
            }
            for old in undeclared {
                let change = FunctionChange::Retire {
                    version: old.version.clone(),
                    force: true,
                };
                if let Err(error) = self.retire_without_jobs(name, &old.version, change).await {
                    notes.push(format!(
                            "version {} of {name} is not retired, and its jobs wait for a start with its previous files: {error:#}",
                            old.version
                        ));
                } else if declared.is_empty() && self.config.has_several_sites() {
                    notes.push(format!(
                        "{name} no longer runs in site {}, whose saved results no other site serves",
                        self.config.get_site()
                    ));
                }
            }
        }
        Ok((declared, notes))
    }
}

/// Without a record, only a version that `map` lacks is known to be an edit.
fn list_all_versions(map: &ClusterMap) -> DeclaredVersions {
    let functions = map.get_functions().iter();
    BTreeMap::from_iter(functions.map(|(name, function)| {
        let versions = function.versions.iter().map(|entry| entry.version.clone());
        (name.clone(), versions.collect())
    }))
}
