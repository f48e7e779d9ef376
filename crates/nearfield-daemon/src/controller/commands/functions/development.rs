//! Makes the map follow the functions file of a local cluster, whose nodes all read the same file.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use nearfield_membership::{ClusterMap, FunctionChange, VersionState};
use nearfield_worker::package::{FileScanner, LocalDeclaration};
use tokio::time::sleep;

use super::ControllerClient;
use super::scanning::scan_declaration;
use crate::controller::commands::client::POLL_INTERVAL;

impl ControllerClient {
    /// Pins the cluster file's functions as they are on disk now, and retires the installed versions
    /// that it no longer declares and no accepted job needs. Deployed packages stay, and an active
    /// one is replaced only after an edit. Returns notes for the user.
    ///
    /// It waits up to `timeout` for controllers that can change the map.
    pub async fn apply_functions_file(&self, timeout: Duration) -> anyhow::Result<Vec<String>> {
        let deadline = Instant::now() + timeout;
        let map = retry_until(deadline, || self.read_map()).await?;
        let scanner = FileScanner::new(self.config.credentials.as_deref());
        let configs = self.config.functions.iter().cloned();
        let declarations = configs.map(|config| scan_declaration(config, &scanner, &map));
        let declarations = declarations.collect::<anyhow::Result<Vec<_>>>()?;
        retry_until(deadline, || self.apply_declarations(&declarations, &map)).await
    }

    async fn apply_declarations(
        &self,
        declarations: &[LocalDeclaration],
        initial_map: &ClusterMap,
    ) -> anyhow::Result<Vec<String>> {
        let mut notes = Vec::new();
        let mut declared = BTreeMap::<String, Vec<String>>::new();
        let mut map = self.read_map().await?;
        for local @ LocalDeclaration { config, .. } in declarations {
            let name = config.name.to_string();
            let version = local
                .to_development_version(&map)
                .map_err(|error| anyhow!("{name}: {error}"))?;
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
            let declared = declared.remove(name).unwrap_or_default();
            let active = map.find_active_version(name);
            let undeclared = Vec::from_iter(function.versions.iter().filter(|old| {
                !old.is_package()
                    && old.state == VersionState::Published
                    && !declared.contains(&old.version)
            }));
            if let Some(first) = declared.first()
                && active.is_none_or(|active| {
                    let is_edited = !undeclared.is_empty()
                        || initial_map.require_published(name, first).is_err();
                    (is_edited || !active.is_package()) && !declared.contains(&active.version)
                })
            {
                let version = first.clone();
                (self.commit_traffic(name, FunctionChange::Activate { version }, None)).await?;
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
                }
            }
        }
        Ok(notes)
    }
}

async fn retry_until<T, F: Future<Output = anyhow::Result<T>>>(
    deadline: Instant,
    operation: impl Fn() -> F,
) -> anyhow::Result<T> {
    loop {
        match operation().await {
            Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}
