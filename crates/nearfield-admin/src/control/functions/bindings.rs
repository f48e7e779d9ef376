//! Explains which versions of its callees a version is bound to.

use std::collections::BTreeSet;

use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{ClusterMap, FunctionVersion};
use nearfield_wire::binding::{RouteTable, format_callee, get_own_version};
use nearfield_wire::link::{FunctionRoute, VersionRoute};
use nearfield_wire::{FunctionName, Selector};

use super::FULL_SHARE_PPM;

/// The published versions of the functions that have an active one, as an edge router knows them.
pub(in crate::control) struct CallGraph(Vec<FunctionRoute>);

impl CallGraph {
    pub fn new(map: &ClusterMap) -> Self {
        let routes = map.get_functions().iter().filter_map(|(name, function)| {
            let active = map.find_active_version(name)?;
            let mut route = FunctionRoute::new(name.parse().ok()?, &active.version);
            for FunctionVersion {
                version,
                declaration,
                ..
            } in &function.versions
            {
                let Some(config) = (function.find_published(version))
                    .and_then(|_| FunctionConfig::from_declaration(declaration).ok())
                else {
                    continue;
                };
                route.calls.insert(version.clone(), config.calls);
                route.other_versions.push(VersionRoute {
                    version: version.clone(),
                    class: route.class,
                    cost: None,
                    share_ppm: function.get_canary_share(version),
                });
            }
            Some(route)
        });
        Self(routes.collect())
    }

    pub fn get_calls(&self, function: &FunctionName, version: &str) -> &[FunctionName] {
        let calls = (self.0.find_route(function)).and_then(|route| route.calls.get(version));
        calls.map_or(&[], |calls| calls)
    }

    /// Lists the bindings that requests for `version` get, or why some get none.
    pub fn list_bindings(
        &self,
        function: &FunctionName,
        version: &str,
    ) -> Vec<Result<String, String>> {
        // The binding changes only where a digest leaves a canary's share.
        let versions = self.0.iter().flat_map(|route| &route.other_versions);
        let shares = BTreeSet::from_iter(versions.map(|other| other.share_ppm));
        let mut bindings = Vec::from_iter(shares.into_iter().map(|share_ppm| {
            let prefix = (u64::from(share_ppm) << 32).div_ceil(FULL_SHARE_PPM.into()) as u32;
            let mut digest = [0; 32];
            digest[..4].copy_from_slice(&prefix.to_be_bytes());
            (self.0.bind_request(function, version, &digest)).map_err(|failure| failure.message)
        }));
        bindings.dedup();
        bindings
    }

    /// Returns a note for each version that may have outcomes which were computed from those that
    /// `selector` selects. Which ones is not recorded, so a deletion does not reach them.
    pub fn describe_callers(&self, selector: &Selector) -> String {
        let callee = &selector.function;
        let binding = (selector.version.as_ref())
            .map(|version| format_callee(&callee.to_string(), get_own_version(version)));
        let mut notes = String::new();
        for route in self.0.iter().filter(|route| route.function != *callee) {
            for (version, calls) in &route.calls {
                if self.reaches_function(calls, callee) {
                    notes += &format!(
                        "\noutcomes that were computed from them stay; to delete those too: nearfield delete {} --function-version {version}{}",
                        route.function,
                        binding.as_deref().unwrap_or_default()
                    );
                }
            }
        }
        notes
    }

    fn reaches_function(&self, calls: &[FunctionName], callee: &FunctionName) -> bool {
        let (mut unvisited, mut visited) = (Vec::from_iter(calls), BTreeSet::new());
        while let Some(function) = unvisited.pop() {
            if visited.insert(function.as_bytes())
                && let Some(route) = self.0.find_route(function)
            {
                unvisited.extend(route.calls.values().flatten());
            }
        }
        visited.contains(callee.as_bytes())
    }
}
