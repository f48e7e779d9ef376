//! The function versions in the cluster map, and those of them that this node runs.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use nearfield_membership::function::{FunctionClass, FunctionConfig, FunctionScope};
use nearfield_membership::{
    ClusterMap, CodeSource, Function, FunctionVersion, VersionProposal, VersionState,
};
use nearfield_wire::binding::{
    get_binding, get_own_version, get_site, list_qualified_callees, strip_callees,
};
use nearfield_wire::link::{self, FunctionRoute, RouteLineage, VersionRoute};
use nearfield_wire::{FunctionName, IdentityRef, Sha256Digest, format_name};

use crate::ComputeConfig;
use crate::peer_message::VersionName;

/// A version that the driver can run. Its index is never reused.
struct Installed {
    config: FunctionConfig,
    digest: Sha256Digest,
    /// Its form in identities. It is empty until a map has pinned `digest`.
    qualified_version: String,
    is_offered: bool,
    /// Why its command cannot start.
    start_error: Option<String>,
}

#[derive(Default)]
pub(crate) struct Catalog {
    site: String,
    functions: BTreeMap<String, Arc<Function>>,
    active_versions: BTreeMap<String, String>,
    /// The number of the latest deletion of each function that has one.
    deletion_numbers: HashMap<FunctionName, u64>,
    installed: Vec<Installed>,
    /// The indexes of the offered versions that the map pins with the same digest.
    served: Vec<usize>,
    /// Each has epoch 0.
    routes: Vec<FunctionRoute>,
}

/// Returns the proposals that pin `functions`, which have no files.
pub fn propose_versions(functions: &[FunctionConfig]) -> Vec<VersionProposal> {
    let proposals = functions
        .iter()
        .enumerate()
        .map(|(index, config)| VersionProposal {
            function: config.name.to_string(),
            version: FunctionVersion {
                version: config.version.clone(),
                digest: config.compute_digest(None),
                declaration: config.without_node_settings().to_declaration(),
                files_digest: None,
                retention: config.retention,
                error_retention: config.get_error_retention(),
                attempt_retention: config.get_attempt_retention(),
                source: CodeSource::Installed {
                    file_digests: BTreeMap::new(),
                },
                state: VersionState::Published,
            },
            is_default: functions[..index]
                .iter()
                .all(|other| other.name != config.name),
        });
    proposals.collect()
}

impl Catalog {
    /// Installs and offers those of the functions in `node` that run on it.
    pub fn new(node: &ComputeConfig) -> Self {
        let mut catalog = Self {
            site: node.site.clone(),
            ..Self::default()
        };
        for config in node
            .functions
            .iter()
            .filter(|config| config.runs_on_node(&node.descriptor.name))
        {
            let index = catalog.install_version(config.clone(), config.compute_digest(None));
            catalog.set_offered(index, true);
        }
        catalog
    }

    /// Returns the index of the served function and code that `identity` names. Its site may be an earlier
    /// name of this one, under which a job was accepted.
    pub fn find_installed(&self, identity: IdentityRef<'_>) -> Option<usize> {
        let index = self.find_served(identity.function, strip_callees(identity.version))?;
        let is_site_scoped = self.installed[index].config.scope == FunctionScope::Site;
        let site = get_site(str::from_utf8(identity.version).ok()?);
        (site.is_some() == is_site_scoped).then_some(index)
    }

    /// Returns whether `identity` names another site. New work under it would give it a second result.
    #[inline]
    pub fn is_of_other_site(&self, identity: IdentityRef<'_>) -> bool {
        !get_binding(identity.version).is_empty()
            && (str::from_utf8(identity.version).ok().and_then(get_site))
                .is_some_and(|site| site != self.site)
    }

    /// Returns whether the map lets some node run the code that `identity` names.
    pub fn is_published(&self, identity: IdentityRef<'_>) -> bool {
        let version = String::from_utf8_lossy(strip_callees(identity.version));
        self.has_published_version(&format_name(identity.function), &version)
    }

    /// Returns whether `identity` is bound to a version of a callee that no node may run.
    pub fn has_retired_callee(&self, identity: IdentityRef<'_>) -> bool {
        list_qualified_callees(&String::from_utf8_lossy(identity.version))
            .any(|(name, version)| !self.has_published_version(name, version))
    }

    fn has_published_version(&self, name: &str, qualified_version: &str) -> bool {
        self.functions.get(name).is_some_and(|function| {
            (function.find_published(get_own_version(qualified_version)))
                .is_some_and(|pinned| function.qualify_version(pinned) == qualified_version)
        })
    }

    /// Returns the name by which other nodes find the code of entry `index`.
    pub fn get_version_name(&self, index: usize) -> VersionName<'_> {
        let entry = &self.installed[index];
        VersionName::new(&entry.config.name, &entry.qualified_version)
    }

    /// An index stays valid after its version is no longer offered.
    pub fn get_installed(&self, index: usize) -> &FunctionConfig {
        &self.installed[index].config
    }

    pub fn iter_served(&self) -> impl Iterator<Item = usize> {
        self.served.iter().copied()
    }

    /// Returns whether the node serves the version, and its command can start.
    pub fn is_runnable(&self, index: usize) -> bool {
        self.served.contains(&index) && self.get_start_error(index).is_none()
    }

    /// Returns whether the map publishes or has retired the code of entry `index` and its command can start, offered or not.
    pub fn can_run_admitted_work(&self, index: usize) -> bool {
        let Installed {
            config,
            digest,
            start_error,
            ..
        } = &self.installed[index];
        start_error.is_none()
            && (self.functions.get(&config.name.to_string()))
                .and_then(|function| function.find_version(&config.version))
                .is_some_and(|pinned| {
                    pinned.digest == *digest && pinned.state != VersionState::Staged
                })
    }

    pub fn get_start_error(&self, index: usize) -> Option<&str> {
        self.installed[index].start_error.as_deref()
    }

    pub fn set_start_error(&mut self, index: usize, error: Option<String>) {
        self.installed[index].start_error = error;
    }

    /// Returns the index of a new entry, which is not offered yet.
    pub fn install_version(&mut self, config: FunctionConfig, digest: Sha256Digest) -> usize {
        self.installed.push(Installed {
            config,
            digest,
            qualified_version: String::new(),
            is_offered: false,
            start_error: None,
        });
        self.installed.len() - 1
    }

    pub fn set_offered(&mut self, index: usize, is_offered: bool) {
        self.installed[index].is_offered = is_offered;
        self.rebuild();
    }

    /// Returns whether `map` changes a function, or deletes outcomes.
    pub fn set_map(&mut self, map: &ClusterMap) -> bool {
        let deletion_numbers = (map.get_deletions().iter())
            .map(|deletion| (deletion.selector.function.clone(), deletion.number))
            .collect();
        let has_changed = (
            &self.functions,
            &self.active_versions,
            &self.deletion_numbers,
        ) != (
            map.get_functions(),
            map.get_active_versions(),
            &deletion_numbers,
        );
        if has_changed {
            self.deletion_numbers = deletion_numbers;
            self.functions.clone_from(map.get_functions());
            self.active_versions.clone_from(map.get_active_versions());
            self.rebuild();
        }
        has_changed
    }

    /// Lists one route per function that has an active version, whether or not this node runs it.
    pub fn list_routes(&self, epoch: u64, lineage: &RouteLineage) -> Vec<FunctionRoute> {
        let routes = self.routes.iter().cloned();
        routes
            .map(|route| FunctionRoute {
                epoch,
                lineage: lineage.clone(),
                ..route
            })
            .collect()
    }

    fn find_served(&self, name: &[u8], qualified_version: &[u8]) -> Option<usize> {
        self.served.iter().copied().find(|index| {
            let entry = &self.installed[*index];
            entry.config.name.as_bytes() == name
                && entry.qualified_version.as_bytes() == qualified_version
        })
    }

    fn rebuild(&mut self) {
        self.served.clear();
        // After a change of settings, a version has two entries for a moment. The newer one serves.
        for (index, entry) in self.installed.iter_mut().enumerate().rev() {
            // A retired version has no route, but finishes the requests that are on their way.
            if let Some(function) = self.functions.get(&entry.config.name.to_string())
                && let Some(pinned) = function.find_version(&entry.config.version)
                && pinned.digest == entry.digest
                && pinned.state != VersionState::Staged
            {
                entry.qualified_version = function.qualify_version(pinned);
                self.served.extend(entry.is_offered.then_some(index));
            }
        }
        self.routes = (self.active_versions.iter())
            .filter_map(|(name, version)| self.build_route(self.functions.get(name)?, version))
            .collect();
    }

    fn build_route(&self, function: &Function, active_version: &str) -> Option<FunctionRoute> {
        let mut qualified_versions = BTreeMap::new();
        let mut describe_version = |version: &str| {
            let pinned = function.find_published(version)?;
            let config = FunctionConfig::from_declaration(&pinned.declaration).ok()?;
            let qualified_version = function.qualify_version(pinned);
            let route = VersionRoute {
                version: version.into(),
                class: match config.class {
                    FunctionClass::Short => link::FunctionClass::Short,
                    FunctionClass::Long => link::FunctionClass::Long,
                },
                cost: self
                    .find_served(config.name.as_bytes(), qualified_version.as_bytes())
                    .map(|_| 0),
                share_ppm: function.get_canary_share(version),
            };
            if qualified_version != version {
                qualified_versions.insert(version.into(), qualified_version);
            }
            Some((config, route))
        };
        let (config, active) = describe_version(active_version)?;
        let others = function
            .versions
            .iter()
            .filter(|other| other.version != active_version);
        let (other_configs, other_versions): (Vec<_>, Vec<_>) = others
            .filter_map(|other| describe_version(&other.version))
            .unzip();
        // Routers have one cache lifetime per function, so the shortest retention sets it.
        let retentions = other_configs
            .iter()
            .chain([&config])
            .filter_map(|config| config.retention);
        let versions = other_versions.iter().chain([&active]);
        let versions = versions.zip(other_configs.iter().chain([&config]));
        let mut scopes: BTreeMap<_, _> = (versions.clone())
            .filter(|(_, config)| config.scope == FunctionScope::Site)
            .map(|(route, config)| (route.version.clone(), config.get_version_scope()))
            .collect();
        // Other sites may still serve a retired one, so their routers must confirm that they follow this site.
        let retired = (function.versions.iter().filter(|_| scopes.is_empty()))
            .find(|pinned| pinned.state != VersionState::Staged && pinned.is_site_scoped());
        scopes.extend(retired.map(|pinned| (pinned.version.clone(), link::VersionScope::Site)));
        let calls = versions
            .filter(|(_, config)| !config.calls.is_empty())
            .map(|(route, config)| (route.version.clone(), config.calls.clone()))
            .collect();
        Some(FunctionRoute {
            site: self.site.clone(),
            calls,
            scopes,
            qualified_versions,
            deletion_number: self
                .deletion_numbers
                .get(&config.name)
                .copied()
                .unwrap_or(0),
            epoch: 0,
            class: active.class,
            cost: active.cost,
            retention: retentions.min(),
            other_versions,
            ..FunctionRoute::new(config.name, active.version)
        })
    }
}
