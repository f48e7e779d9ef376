//! The set of saved outcomes that an operator's command applies to.

use std::cell::OnceCell;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::binding::covers_version;
use crate::limits::SHARD_COUNT;
use crate::{FunctionName, IdentityRef, Sha256Digest, Shard};

/// The outcomes that share a retention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum OutcomeClass {
    Results,
    Errors,
    /// Crashed attempts, and the errors that live as long.
    Attempts,
}

/// Selects the outcomes of one function that satisfy every condition. Times are seconds of
/// the age counter.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Selector {
    pub function: FunctionName,
    /// Selects every binding that it [covers](covers_version).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub class: Option<OutcomeClass>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub params_sha256: Option<Sha256Digest>,
    /// The shard of those parameters, if it is known. It only shortens a search.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shard: Option<Shard>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub saved_since: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub saved_before: Option<u64>,
    /// Whether the outcomes of release 0.3.0, which have no time, satisfy the conditions on it.
    pub includes_undated: bool,
}

impl Selector {
    /// Selects every outcome of `function`.
    pub fn new(function: FunctionName) -> Self {
        Self {
            function,
            version: None,
            class: None,
            params_sha256: None,
            shard: None,
            saved_since: None,
            saved_before: None,
            includes_undated: false,
        }
    }

    /// Selects the outcomes of `version` of `function`, or only those of `class`.
    pub fn for_version(function: FunctionName, version: &str, class: Option<OutcomeClass>) -> Self {
        Self {
            version: Some(version.into()),
            class,
            ..Self::new(function)
        }
    }

    pub fn get_shards(&self) -> Range<Shard> {
        let shard = self.shard.filter(|shard| usize::from(*shard) < SHARD_COUNT);
        shard.map_or(0..SHARD_COUNT as Shard, |shard| shard..shard + 1)
    }

    /// Returns false if this selector has an [`OutcomeClass`].
    pub fn matches(&self, identity: IdentityRef, saved_at: Option<u64>) -> bool {
        self.matches_with_digest(identity, None, saved_at, &OnceCell::new())
    }

    /// Like [`Self::matches`], for an outcome of `class`. `params_sha256` caches the digest of
    /// `identity` between selectors.
    #[inline]
    pub fn matches_with_digest(
        &self,
        identity: IdentityRef,
        class: Option<OutcomeClass>,
        saved_at: Option<u64>,
        params_sha256: &OnceCell<Sha256Digest>,
    ) -> bool {
        let matches_time = match saved_at {
            Some(time) => self.get_times().contains(&time),
            None => self.matches_undated(),
        };
        matches_time
            && identity.function == self.function.as_bytes()
            && (self.class.is_none() || self.class == class)
            && self
                .version
                .as_ref()
                .is_none_or(|version| covers_version(version.as_bytes(), identity.version))
            && self.params_sha256.is_none_or(|digest| {
                digest == *params_sha256.get_or_init(|| identity.compute_params_sha256())
            })
    }

    /// Returns whether every outcome that `other` selects is selected by this one.
    pub fn covers(&self, other: &Self) -> bool {
        let (times, other_times) = (self.get_times(), other.get_times());
        self.function == other.function
            && self.version.as_ref().is_none_or(|version| {
                (other.version.as_ref())
                    .is_some_and(|other| covers_version(version.as_bytes(), other.as_bytes()))
            })
            && (self.class.is_none() || self.class == other.class)
            && (self.params_sha256.is_none() || self.params_sha256 == other.params_sha256)
            && times.start <= other_times.start
            && other_times.end <= times.end
            && (self.matches_undated() || !other.matches_undated())
    }

    /// Returns the selector of those selected outcomes that are undated or were saved before `end`.
    pub fn restrict_to_saved_before(&self, end: u64) -> Self {
        Self {
            saved_before: Some(end.min(self.get_times().end)),
            includes_undated: self.matches_undated(),
            ..self.clone()
        }
    }

    fn get_times(&self) -> Range<u64> {
        self.saved_since.unwrap_or(0)..self.saved_before.unwrap_or(u64::MAX)
    }

    fn matches_undated(&self) -> bool {
        self.includes_undated || self.saved_since.or(self.saved_before).is_none()
    }
}
