//! The settings that a published version keeps until a deployment has confirmed their replacement.
//!
//! They follow from the deltas, since earlier releases cannot decode a new field of a [`Function`].

use std::collections::BTreeMap;

use super::{ClusterMap, Function, FunctionVersion};

impl FunctionVersion {
    /// Starts the declaration of a published version while a failing command may still revert it. A
    /// concurrent command that succeeds with the same settings removes it, and so prevents that. Nodes of
    /// earlier releases reject a new field or key, but not whitespace.
    pub const UNCONFIRMED_PREFIX: char = ' ';

    fn has_unconfirmed_settings(&self) -> bool {
        self.declaration.starts_with(Self::UNCONFIRMED_PREFIX)
    }
}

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
