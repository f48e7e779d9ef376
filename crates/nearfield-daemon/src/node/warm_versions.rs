//! Which versions keep their workers without being called.

use std::collections::BTreeMap;

use nearfield_membership::{ClusterMap, VersionState};

#[derive(Default)]
struct History {
    active: Option<String>,
    /// The version that a rollback would activate.
    previous: Option<String>,
    /// The version that was deployed last, until it becomes active.
    candidate: Option<String>,
    version_count: usize,
}

/// The map does not record the order of activations, so each node follows it. One that has just
/// started assumes the order of deployment.
#[derive(Default)]
pub(super) struct WarmVersions(BTreeMap<String, History>);

impl WarmVersions {
    pub fn observe_map(&mut self, map: &ClusterMap) {
        for (name, function) in map.get_functions() {
            let history = self.0.entry(name.clone()).or_default();
            let active = map
                .find_active_version(name)
                .map(|active| active.version.clone());
            let live = function
                .versions
                .iter()
                .filter(|pinned| pinned.state != VersionState::Retired);
            if history.active != active {
                let earlier = live
                    .clone()
                    .take_while(|pinned| Some(&pinned.version) != active.as_ref());
                history.previous = std::mem::replace(&mut history.active, active.clone())
                    .or_else(|| Some(earlier.last()?.version.clone()));
            }
            let has_new_version = function.versions.len() > history.version_count;
            history.version_count = function.versions.len();
            let staged = live
                .clone()
                .rfind(|pinned| pinned.state != VersionState::Published);
            if let Some(newest) = staged.or(live.clone().next_back().filter(|_| has_new_version)) {
                history.candidate = Some(newest.version.clone());
            }
            history
                .candidate
                .take_if(|candidate| Some(&*candidate) == active.as_ref());
        }
    }

    pub fn contains_version(&self, map: &ClusterMap, function: &str, version: &str) -> bool {
        map.gets_requests(function, version)
            // It is being deployed, or is draining.
            || map.require_published(function, version).is_err()
            || self.0.get(function).is_some_and(|history| {
                [history.previous.as_deref(), history.candidate.as_deref()].contains(&Some(version))
            })
    }
}
