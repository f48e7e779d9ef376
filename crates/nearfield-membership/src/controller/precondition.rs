//! The state that a command has read, and on which its change to a function depends.

use serde::{Deserialize, Serialize};

use crate::map::{Canary, ClusterMap, FULL_SHARE_PPM, FunctionVersion};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Precondition {
    /// The map's entry for `version` is `expected`.
    Version {
        version: String,
        expected: Option<Box<FunctionVersion>>,
    },
    Traffic(Traffic),
}

/// The versions that get a function's requests.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Traffic {
    pub active: Option<String>,
    pub canary: Option<Canary>,
}

impl Precondition {
    pub(super) fn check_map(&self, map: &ClusterMap, function: &str) -> Result<(), String> {
        match self {
            Self::Traffic(expected) => expected.check_unchanged(map, function),
            Self::Version { version, expected }
                if map.find_version(function, version) != expected.as_deref() =>
            {
                Err(format!(
                    "another command has changed version {version:?} of {function} since this one started"
                ))
            }
            Self::Version { .. } => Ok(()),
        }
    }
}

impl Traffic {
    pub fn from_map(map: &ClusterMap, function: &str) -> Self {
        Self {
            active: (map.find_active_version(function)).map(|active| active.version.clone()),
            canary: (map.get_functions().get(function)).and_then(|found| found.canary.clone()),
        }
    }

    /// Returns the share of `version` in parts per million, which is all for the active one.
    pub fn get_share(&self, version: &str) -> u32 {
        match &self.canary {
            _ if self.active.as_deref() == Some(version) => FULL_SHARE_PPM,
            Some(canary) if canary.version == version => canary.share_ppm,
            _ => 0,
        }
    }

    /// Fails if the traffic of `function` in `map` is not this.
    pub fn check_unchanged(&self, map: &ClusterMap, function: &str) -> Result<(), String> {
        let current = Self::from_map(map, function);
        if current == *self {
            return Ok(());
        }
        Err(format!(
            "a later command has superseded this one; the active version of {function} is {}{}",
            current.active.as_deref().unwrap_or("none"),
            (current.canary).map_or(String::new(), |canary| format!(
                ", and its canary {}",
                canary.version
            ))
        ))
    }
}
