//! What each version of a function is. The map is the only authority on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nearfield_wire::Sha256Digest;
use nearfield_wire::binding::{qualify_label, qualify_version};
use serde::{Deserialize, Serialize};

use super::ClusterMap;

/// Every version that a function has had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Function {
    /// Oldest first. A version that has been published is never removed, so its name never gets
    /// another meaning.
    pub versions: Vec<FunctionVersion>,
    pub canary: Option<Canary>,
    /// The digests of the versions whose outcomes releases up to 0.6.0 saved under the bare label.
    #[serde(default)]
    pub bare_digests: BTreeSet<Sha256Digest>,
    /// By version: the map version of its latest retirement, which ends the jobs that were accepted before.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub retirements: BTreeMap<String, u64>,
}

/// A version besides the active one that gets some of the requests.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Canary {
    pub version: String,
    /// In parts per million.
    pub share_ppm: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FunctionVersion {
    pub version: String,
    /// Covers the files and the keys of the declaration that affect results.
    pub digest: Sha256Digest,
    /// The functions file's table, in JSON.
    pub declaration: String,
    /// The digest of the files' manifest, or `None` if the version pins no file.
    pub files_digest: Option<Sha256Digest>,
    /// How long results are stored, or `None` for ever. It repeats the declaration's value.
    pub retention: Option<Duration>,
    /// Likewise for errors, with the default applied.
    pub error_retention: Option<Duration>,
    /// Likewise for crashed attempts, the errors with which jobs ended, and errors that releases up to
    /// 0.6.0 saved. It is at least `error_retention`.
    pub attempt_retention: Option<Duration>,
    pub source: CodeSource,
    pub state: VersionState,
}

/// Where a node gets a version's files.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CodeSource {
    /// From the directory that its own functions file names. A node never runs such a version from
    /// the map's declaration, which any compute node may have proposed.
    Installed {
        /// The digests of the first files, by path, with which a node names a difference.
        file_digests: BTreeMap<String, Sha256Digest>,
    },
    /// From other nodes, as the package named `files_digest`. Only an administrator adds one.
    Package,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum VersionState {
    /// Its workers start, but it gets no request. It has no result, so it may still be replaced.
    Staged,
    Published,
    /// It has no workers. Its results remain.
    Retired,
    /// Staged again after a retirement. It may have results.
    Restaged,
}

impl Function {
    pub fn find_version(&self, version: &str) -> Option<&FunctionVersion> {
        self.versions.iter().find(|other| other.version == version)
    }

    pub fn find_published(&self, version: &str) -> Option<&FunctionVersion> {
        self.find_version(version)
            .filter(|found| found.state == VersionState::Published)
    }

    /// Returns the form that `version` has in identities, and therefore in keys and caches.
    pub fn qualify_version(&self, version: &FunctionVersion) -> String {
        match self.bare_digests.contains(&version.digest) {
            true => version.version.clone(),
            false => qualify_label(&version.version, &version.digest),
        }
    }

    /// Returns the share, in parts per million, that `version` gets as the canary.
    pub fn get_canary_share(&self, version: &str) -> u32 {
        let canary = self
            .canary
            .as_ref()
            .filter(|canary| canary.version == version);
        canary.map_or(0, |canary| canary.share_ppm)
    }

    /// Replaces the version of the same name, or appends `version`.
    pub(crate) fn set_version(&mut self, version: FunctionVersion) {
        let mut versions = self.versions.iter_mut();
        match versions.find(|other| other.version == version.version) {
            Some(existing) => *existing = version,
            None => self.versions.push(version),
        }
    }
}

impl FunctionVersion {
    pub fn is_package(&self) -> bool {
        self.source == CodeSource::Package
    }
}

impl ClusterMap {
    /// Returns every function that has had a version, by name.
    pub fn get_functions(&self) -> &BTreeMap<String, Arc<Function>> {
        &self.functions
    }

    /// Returns `version` of the function `name`, in any state.
    pub fn find_version(&self, name: &str, version: &str) -> Option<&FunctionVersion> {
        self.functions.get(name)?.find_version(version)
    }

    /// Returns whether `version` of the function `name` has been retired after `map_version`, even if it
    /// has been deployed again.
    pub fn was_retired_since(&self, name: &str, version: &str, map_version: u64) -> bool {
        (self.functions.get(name))
            .and_then(|function| function.retirements.get(version))
            .is_some_and(|retired_at| *retired_at > map_version)
    }

    /// Qualifies each label in the bound `version` of the function `name` that this map has, in any state.
    pub fn qualify_version(&self, name: &str, version: &str) -> String {
        qualify_version(name, version, |name, label| {
            let function = self.functions.get(name)?;
            Some(function.qualify_version(function.find_version(label)?))
        })
    }

    /// Returns `None` if the function's active version is retired, or is not pinned yet.
    pub fn find_active_version(&self, name: &str) -> Option<&FunctionVersion> {
        self.functions
            .get(name)?
            .find_published(self.active_versions.get(name)?)
    }

    /// Returns whether `version` is the active version or the canary of the function `name`.
    pub fn gets_requests(&self, name: &str, version: &str) -> bool {
        self.find_active_version(name).is_some_and(|active| {
            active.version == version || self.functions[name].get_canary_share(version) > 0
        })
    }

    /// Returns `version` of the function `name`, or why it cannot take requests.
    pub fn require_published(&self, name: &str, version: &str) -> Result<&FunctionVersion, String> {
        let function = self
            .functions
            .get(name)
            .ok_or_else(|| format!("the cluster has no function {name}"))?;
        let found = function.find_version(version).ok_or_else(|| {
            format!(
                "{name} has no version {version:?}; `nearfield function list` shows its versions"
            )
        })?;
        match found.state {
            VersionState::Published => Ok(found),
            VersionState::Retired => Err(format!(
                "version {version:?} of {name} is retired; deploy it again"
            )),
            VersionState::Staged | VersionState::Restaged => Err(format!(
                "the deployment of version {version:?} of {name} has not finished"
            )),
        }
    }
}
