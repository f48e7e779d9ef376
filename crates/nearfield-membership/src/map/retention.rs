//! Changes of retentions, and the record of those that have been lengthened.
//!
//! A replica that has yet to hear of a longer retention, or that has already applied the shorter one,
//! lets requests run again whose results other replicas still hold.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{ClusterMap, Function, FunctionVersion};
use crate::function::FunctionConfig;

/// A retention of results that has applied to those whose executors had a map version below `number`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FormerRetention {
    /// The map version that replaced `retention` with a longer one.
    pub number: u64,
    pub function: String,
    pub version: String,
    pub retention: Duration,
}

impl FunctionVersion {
    /// Returns the retentions of results, errors and attempts, with `Duration::MAX` for no limit.
    pub fn get_retentions(&self) -> [Duration; 3] {
        [self.retention, self.error_retention, self.attempt_retention]
            .map(|value| value.unwrap_or(Duration::MAX))
    }

    /// Returns this version with the values of [`get_retentions`](Self::get_retentions) replaced.
    pub(crate) fn with_retentions(&self, retentions: [Duration; 3]) -> Self {
        let mut version = self.clone();
        if retentions == self.get_retentions() {
            return version;
        }
        // A tombstone must outlive the error that it supersedes.
        let [results, errors, attempts] = retentions;
        let attempts = attempts.max(errors);
        [
            version.retention,
            version.error_retention,
            version.attempt_retention,
        ] = [results, errors, attempts].map(|value| (value < Duration::MAX).then_some(value));
        // A retired version has no declaration.
        if let Ok(mut config) = FunctionConfig::from_declaration(&self.declaration) {
            config.retention = version.retention;
            // Between two declarations, the values can be a mixture that neither expresses.
            let default = FunctionConfig::compute_default_error_retention(config.retention);
            config.error_retention = ((errors, attempts) != (default, results)).then_some(errors);
            version.declaration = config.to_declaration();
        }
        version
    }

    pub fn with_retentions_of(&self, other: &Self) -> Self {
        self.with_retentions(other.get_retentions())
    }

    /// Returns this version with each retention of `other` that is longer than its own.
    pub fn with_longer_retentions(&self, other: &Self) -> Self {
        let (own, other) = (self.get_retentions(), other.get_retentions());
        self.with_retentions(std::array::from_fn(|index| own[index].max(other[index])))
    }

    /// Returns whether this version keeps results or errors for less time than `previous`.
    pub fn shortens_retention(&self, previous: &Self) -> bool {
        std::iter::zip(self.get_retentions(), previous.get_retentions()).any(|(new, old)| new < old)
    }
}

impl Function {
    /// Iterates over the versions of `previous` whose results or errors this function keeps for longer.
    pub(crate) fn iter_lengthened_versions<'a>(
        &'a self,
        previous: &'a Self,
    ) -> impl Iterator<Item = &'a FunctionVersion> {
        previous.versions.iter().filter(|old| {
            (self.find_version(&old.version)).is_some_and(|new| old.shortens_retention(new))
        })
    }
}

impl ClusterMap {
    /// Returns the entries in ascending order, without those that a later, shorter one covers.
    pub fn get_former_retentions(&self) -> &[FormerRetention] {
        &self.former_retentions
    }

    /// Replaces the function `name`, and records each retention that `function` lengthens.
    pub(super) fn replace_function(&mut self, name: &str, function: &Arc<Function>) {
        let previous = self.functions.insert(name.to_owned(), function.clone());
        for old in function.iter_lengthened_versions(&previous.unwrap_or_default()) {
            if let Some(retention) = old.retention
                && (function.find_version(&old.version))
                    .is_some_and(|new| new.get_retentions()[0] > retention)
            {
                self.former_retentions.retain(|earlier| {
                    earlier.function != name
                        || earlier.version != old.version
                        || earlier.retention < retention
                });
                self.former_retentions.push(FormerRetention {
                    number: self.version,
                    function: name.to_owned(),
                    version: old.version.clone(),
                    retention,
                });
            }
        }
    }
}
