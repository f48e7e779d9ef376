//! The settings that a published version keeps until a deployment has confirmed their replacement.

use std::collections::BTreeMap;

use super::{ClusterMap, Function, FunctionVersion};

impl ClusterMap {
    /// Returns `version` of the function `name` with its last confirmed settings, if its own are
    /// unconfirmed.
    pub fn find_confirmed_settings(
        &self,
        name: &str,
        version: &FunctionVersion,
    ) -> Option<FunctionVersion> {
        let declaration = self
            .confirmed_declarations
            .get(name)?
            .get(&version.version)?;
        version.has_unconfirmed_settings().then(|| FunctionVersion {
            declaration: declaration.clone(),
            ..version.clone()
        })
    }

    /// Must be called before `function` replaces the entry `name`.
    pub(super) fn record_confirmed_settings(&mut self, name: &str, function: &Function) {
        let unconfirmed = (function.versions.iter()).filter(|new| new.has_unconfirmed_settings());
        let declarations = BTreeMap::from_iter(unconfirmed.filter_map(|new| {
            let old = self.functions.get(name)?.find_published(&new.version)?;
            let confirmed = match old.has_unconfirmed_settings() {
                true => self.find_confirmed_settings(name, old)?,
                false => old.clone(),
            };
            Some((confirmed.version, confirmed.declaration))
        }));
        match declarations.is_empty() {
            true => self.confirmed_declarations.remove(name),
            false => self
                .confirmed_declarations
                .insert(name.into(), declarations),
        };
    }
}
