//! An operator's changes to the functions in the map.

use nearfield_wire::Sha256Digest;
use serde::{Deserialize, Serialize};

use super::Precondition;
use crate::map::*;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FunctionChange {
    /// Adds a version, brings a retired one back, or changes the settings of a published one.
    Deploy(Box<FunctionVersion>),
    /// Takes back a staged version.
    Discard {
        version: String,
        digest: Sha256Digest,
    },
    SetCanary(Option<Canary>),
    /// With `force`, the version may be the active one, and the function then has none.
    Retire {
        version: String,
        force: bool,
    },
    /// Sends all requests to `version`.
    Activate {
        version: String,
    },
    /// Refused unless `precondition` holds, or `change` has been made already.
    Conditional {
        precondition: Precondition,
        change: Box<Self>,
    },
    /// Leaves the function without an active version, as if `retired_version` had been retired while
    /// it was active. The other versions stay published.
    Deactivate {
        retired_version: String,
    },
}

impl FunctionChange {
    /// Returns a change that deploys `new` only while the entry of its version is `expected`.
    pub fn replace_version(expected: Option<&FunctionVersion>, new: &FunctionVersion) -> Self {
        Self::Deploy(new.clone().into()).with_precondition(Precondition::Version {
            version: new.version.clone(),
            expected: expected.cloned().map(Box::new),
        })
    }

    /// Returns a change that gives the name of `new` to its code without running it, only while the entry
    /// of that name is `expected`.
    pub fn reserve_version(expected: Option<&FunctionVersion>, new: &FunctionVersion) -> Self {
        let mut retired = new.clone();
        retire_version(&mut retired, true);
        Self::replace_version(expected, &retired)
    }

    pub fn with_precondition(self, precondition: Precondition) -> Self {
        Self::Conditional {
            precondition,
            change: self.into(),
        }
    }

    /// Returns whether the function `name` of `map` has the change, or why the change is refused.
    pub fn is_applied(&self, map: &ClusterMap, name: &str) -> Result<bool, String> {
        let changed = self.apply_to(map, name)?;
        let current = map.get_functions().get(name).cloned().unwrap_or_default();
        Ok(changed == *current
            && (self.get_activated_version())
                .is_none_or(|version| map.get_active_versions().get(name) == Some(version)))
    }

    fn get_activated_version(&self) -> Option<&String> {
        match self {
            Self::Activate { version } => Some(version),
            Self::Deactivate { retired_version } => Some(retired_version),
            Self::Conditional { change, .. } => change.get_activated_version(),
            _ => None,
        }
    }

    /// Returns the function `name` of `map` after the change, or why the change is refused. A change
    /// that has been made already leaves the function as it is.
    pub fn apply_to(&self, map: &ClusterMap, name: &str) -> Result<Function, String> {
        let function = map.get_functions().get(name);
        let mut function = function.map_or_else(Function::default, |found| Function::clone(found));
        let active_version = map.find_active_version(name).map(|active| &active.version);
        match self {
            Self::Deploy(version) => deploy_version(&mut function, name, version)?,
            Self::Discard { version, digest } => function.versions.retain(|other| {
                (&other.version, &other.digest, other.state)
                    != (version, digest, VersionState::Staged)
            }),
            Self::SetCanary(canary) => {
                if let Some(Canary { version, .. }) = canary {
                    map.require_published(name, version)?;
                    if active_version.is_none_or(|active| active == version) {
                        return Err(format!(
                            "a share of {name} needs another version than {version:?} to be active"
                        ));
                    }
                }
                function.canary.clone_from(canary);
            }
            Self::Retire { version, force } => {
                let is_active = active_version == Some(version);
                if is_active && !force {
                    return Err(format!(
                        "version {version:?} of {name} is active; activate another first, or pass --force to remove the function"
                    ));
                }
                function
                    .canary
                    .take_if(|canary| is_active || canary.version == *version);
                if map.get_protocol_version() >= 2 && function.find_published(version).is_some() {
                    (function.retirements).insert(version.clone(), map.get_version());
                }
                let keeps_scope = map.get_protocol_version() >= 2;
                retire_version(edit_version(&mut function, name, version)?, keeps_scope);
            }
            Self::Activate { version } => {
                map.require_published(name, version)?;
                function.canary = None;
            }
            Self::Deactivate { retired_version } => {
                if edit_version(&mut function, name, retired_version)?.state
                    != VersionState::Retired
                {
                    return Err(format!(
                        "version {retired_version:?} of {name} is not retired"
                    ));
                }
                function.canary = None;
            }
            Self::Conditional {
                precondition,
                change,
            } => {
                if matches!(**change, Self::Conditional { .. }) {
                    return Err("a change can have only one precondition".into());
                }
                if !change.is_applied(map, name)? {
                    precondition.check_map(map, name)?;
                }
                return change.apply_to(map, name);
            }
        }
        map.check_function_size(name, &function)?;
        Ok(function)
    }

    /// Does nothing if the change is refused, or would leave a new function without a version.
    pub(super) fn apply_to_draft(&self, draft: &mut Draft, name: &str) -> Result<(), String> {
        let function = self.apply_to(draft, name)?;
        if !function.versions.is_empty() || draft.get_functions().contains_key(name) {
            draft.set_function(name, function);
            if let Some(version) = self.get_activated_version() {
                draft.set_active_version(name, version);
            }
        }
        Ok(())
    }
}

fn edit_version<'a>(
    function: &'a mut Function,
    name: &str,
    version: &str,
) -> Result<&'a mut FunctionVersion, String> {
    (function.versions.iter_mut())
        .find(|other| other.version == version)
        .ok_or_else(|| format!("{name} has no version {version:?}"))
}

fn deploy_version(
    function: &mut Function,
    name: &str,
    new: &FunctionVersion,
) -> Result<(), String> {
    let mut new = new.clone();
    match function.find_version(&new.version) {
        None => {}
        Some(existing) if existing.state == VersionState::Staged => {}
        Some(existing) if existing.digest != new.digest => {
            return Err(format!(
                "version {:?} of {name} exists with another declaration or other files; change `version`, or omit it",
                new.version
            ));
        }
        Some(existing) if existing.state == VersionState::Published => {
            // The files of a version that is serving keep their source.
            if new.is_package() != existing.is_package() {
                return Ok(());
            }
            new.state = VersionState::Published;
        }
        Some(_) if new.state == VersionState::Staged => new.state = VersionState::Restaged,
        Some(_) => {}
    }
    function.set_version(new);
    Ok(())
}

/// Keeps only what reserves the version's name, since the map holds it for ever.
fn retire_version(version: &mut FunctionVersion, keeps_scope: bool) {
    version.state = VersionState::Retired;
    version.discard_declaration(keeps_scope);
    if let CodeSource::Installed { file_digests } = &mut version.source {
        file_digests.clear();
    }
}
