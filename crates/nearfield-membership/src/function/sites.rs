//! The keys `home`, `scope` and `failover`, which decide the sites that run a function.

use nearfield_wire::Role;
use nearfield_wire::config::{InvalidKey, NodeConfig, require};
use nearfield_wire::link::VersionScope;
use serde::{Deserialize, Serialize};

use super::FunctionConfig;
use crate::FunctionVersion;

/// The sites that run a function and store its outcomes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FunctionScope {
    /// Its home site, for the devices of every site.
    #[default]
    Home,
    /// Each site, for its own devices.
    Site,
}

impl FunctionScope {
    pub(super) fn is_home(&self) -> bool {
        *self == Self::Home
    }
}

impl FunctionConfig {
    /// Returns whether the version belongs in the map of `site`. `default_home` is the first site.
    pub fn runs_at_site(&self, site: &str, default_home: &str) -> bool {
        self.scope == FunctionScope::Site || self.home.as_deref().unwrap_or(default_home) == site
    }

    /// Spells `home` as the function's `versions` do, which are those in the map of that home. A digest covers
    /// the text, and all of them name one site, so another text is its name from before a renaming.
    pub fn with_pinned_home(mut self, versions: &[FunctionVersion]) -> Self {
        if self.home.is_some() {
            let same_label = (versions.iter()).filter(|pinned| pinned.version == self.version);
            let pinned_home = (same_label.chain(versions))
                .find_map(|pinned| Self::from_declaration(&pinned.declaration).ok()?.home);
            self.home = pinned_home.or(self.home);
        }
        self
    }

    pub fn get_version_scope(&self) -> VersionScope {
        match (self.scope, self.failover) {
            (FunctionScope::Home, _) => VersionScope::Home,
            (FunctionScope::Site, false) => VersionScope::Site,
            (FunctionScope::Site, true) => VersionScope::Failover,
        }
    }

    /// Checks the site keys against `nodes`, which are all nodes of the cluster file in their order.
    pub(super) fn validate_sites(&self, nodes: &[NodeConfig]) -> Result<(), InvalidKey> {
        require(
            self.home.is_none() || self.scope.is_home(),
            "home",
            "does not apply with `scope = \"site\"`, which runs the function in every site",
        )?;
        require(
            !self.failover || self.scope == FunctionScope::Site,
            "failover",
            "needs `scope = \"site\"`; a function with a home site runs nowhere else",
        )?;
        let sites = list_sites(nodes);
        if let Some(home) = &self.home {
            require(
                sites.contains(&&**home),
                "home",
                format!("the cluster has no site named {home:?}; it has {sites:?}"),
            )?;
        }
        if sites.len() < 2 {
            return Ok(());
        }
        let has_node = |site: &str| {
            let mut nodes = nodes.iter().filter(|node| node.site == site);
            nodes.any(|node| node.role == Role::Compute && self.is_placed_on(node))
        };
        let mut own_sites = sites
            .iter()
            .filter(|site| self.runs_at_site(site, sites[0]));
        own_sites.try_for_each(|site| {
            require(
                has_node(site),
                if self.scope.is_home() { "home" } else { "scope" },
                format!(
                    "the function runs in site {site:?}, where no compute node satisfies its `nodes`, `labels` and `gpus`"
                ),
            )
        })
    }

    /// Fails if `functions` declare a callee, but not for every site of this function. A site binds,
    /// retires and cancels only the versions in its own map.
    pub fn validate_callee_sites(
        &self,
        functions: &[Self],
        nodes: &[NodeConfig],
    ) -> Result<(), InvalidKey> {
        let sites = list_sites(nodes);
        for (index, callee) in self.calls.iter().enumerate() {
            let versions = Vec::from_iter(functions.iter().filter(|other| other.name == *callee));
            for site in sites
                .iter()
                .filter(|site| self.runs_at_site(site, sites[0]))
            {
                require(
                    versions.is_empty()
                        || versions
                            .iter()
                            .any(|other| other.runs_at_site(site, sites[0])),
                    format!("calls[{index}]"),
                    format!(
                        "{callee} does not run in site {site:?}, as {} does; give both the same `home`, or the callee `scope = \"site\"`",
                        self.name
                    ),
                )?;
            }
        }
        Ok(())
    }
}

/// Returns the sites of `nodes`, in the order of their first nodes.
pub fn list_sites(nodes: &[NodeConfig]) -> Vec<&str> {
    let mut sites = Vec::new();
    for node in nodes {
        if !sites.contains(&&*node.site) {
            sites.push(&*node.site);
        }
    }
    sites
}
