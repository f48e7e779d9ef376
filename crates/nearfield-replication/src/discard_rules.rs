//! Decides which entries of [`Table::Results`](crate::Table::Results) a store may discard, one by one
//! or by whole files.

use std::sync::Arc;

use nearfield_membership::Deletion;
use nearfield_wire::{IdentityRef, Key, OutcomeClass, Selector, Sha256Digest, Shard};
use serde::{Deserialize, Serialize};

use crate::age::Age;
use crate::lifetimes::Lifetimes;
use crate::outcome::{OutcomeRecord, OutcomeTimes};
use crate::stored_result::{compute_digest, get_window};
use crate::topology::ShardSet;
use crate::{Ballot, OutcomeKind, StoredResult, Window};

/// A file of results spans about this fraction of their retention, and is not rewritten for results
/// that have expired more recently, since the rest of it soon follows.
const RETENTION_DIVISOR: u64 = 8;

/// The bounds of what [`DiscardRules`] examines, for some results of one function version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultGroup {
    pub function: Box<[u8]>,
    pub version: Box<[u8]>,
    pub min_saved_at: u64,
    pub max_saved_at: u64,
    min_map_version: u64,
    max_map_version: u64,
    /// A result that was saved without a retention counts as `u64::MAX`.
    min_expires_at: u64,
    max_expires_at: u64,
    /// The highest counter of any ballot.
    pub max_counter: u64,
}

impl ResultGroup {
    /// Returns an empty group for the same version.
    pub fn to_empty(&self) -> Self {
        Self::new(&self.function, &self.version)
    }

    /// Returns an empty group.
    pub fn new(function: &[u8], version: &[u8]) -> Self {
        Self {
            function: function.into(),
            version: version.into(),
            min_saved_at: u64::MAX,
            max_saved_at: 0,
            min_map_version: u64::MAX,
            max_map_version: 0,
            min_expires_at: u64::MAX,
            max_expires_at: 0,
            max_counter: 0,
        }
    }

    pub fn add_result(&mut self, result: &ResultFacts) {
        self.min_saved_at = self.min_saved_at.min(result.saved_at);
        self.max_saved_at = self.max_saved_at.max(result.saved_at);
        self.min_map_version = self.min_map_version.min(result.map_version);
        self.max_map_version = self.max_map_version.max(result.map_version);
        let expires_at = result.expires_at.unwrap_or(u64::MAX);
        self.min_expires_at = self.min_expires_at.min(expires_at);
        self.max_expires_at = self.max_expires_at.max(expires_at);
        self.max_counter = self.max_counter.max(result.ballot.counter);
    }

    fn get_last_expiry(&self) -> Option<u64> {
        Some(self.max_expires_at).filter(|expires_at| *expires_at < u64::MAX)
    }

    fn get_identity(&self) -> IdentityRef<'_> {
        IdentityRef {
            function: &self.function,
            version: &self.version,
            params: &[],
        }
    }

    /// Returns the share of the group's dates that are in `start..end`.
    fn compute_share(&self, start: u64, end: u64) -> f64 {
        let count = (end.min(self.max_saved_at.saturating_add(1)))
            .saturating_sub(start.max(self.min_saved_at));
        count as f64 / ((self.max_saved_at - self.min_saved_at) as f64 + 1.0)
    }

    /// Returns the share of the group's dates that `selector`, which names no parameters, selects.
    pub(crate) fn compute_selected_share(&self, selector: &Selector) -> f64 {
        let start = selector.saved_since.unwrap_or(0);
        let (identity, class) = (self.get_identity(), Some(OutcomeClass::Results));
        match selector.matches_with_digest(identity, class, Some(start), &Default::default()) {
            true => self.compute_share(start, selector.saved_before.unwrap_or(u64::MAX)),
            false => 0.0,
        }
    }
}

/// What a [`ResultGroup`] needs of one result.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ResultFacts {
    pub is_repeated: bool,
    pub saved_at: u64,
    pub content_length: u32,
    pub map_version: u64,
    expires_at: Option<u64>,
    ballot: Ballot,
    is_committed: bool,
}

impl ResultFacts {
    pub fn new(result: &StoredResult) -> Self {
        let header = &result.record.header;
        Self {
            is_repeated: result.is_repeated,
            saved_at: result.get_saved_at(),
            content_length: result.record.get_content_length() as u32,
            map_version: header.times.map_version,
            expires_at: header.times.expires_at,
            ballot: header.ballot,
            is_committed: header.is_committed,
        }
    }

    pub fn get_window(&self) -> Window {
        get_window(self.saved_at)
    }

    /// Equals [`StoredResult::compute_digest`].
    pub fn compute_digest(&self, key: Key) -> u64 {
        compute_digest(key, self.ballot)
    }

    /// Of two copies of an identity's result, a read prefers the one with the higher rank.
    pub fn get_rank(&self) -> impl Ord + use<> {
        (self.ballot, self.is_committed)
    }

    /// Takes over the role of `lower`, a copy with the same key and no higher rank, if the two end
    /// together. Returns whether `lower` is then redundant.
    pub fn absorb_copy(&mut self, lower: &Self) -> bool {
        let get_times = |facts: &Self| (facts.saved_at, facts.map_version, facts.expires_at);
        let is_redundant = get_times(self) == get_times(lower)
            && (self.ballot == lower.ballot || !self.is_repeated);
        self.is_repeated &= !is_redundant || lower.is_repeated;
        is_redundant
    }
}

/// The default discards nothing.
#[derive(Clone, Debug, Default)]
pub struct DiscardRules {
    lifetimes: Arc<Lifetimes>,
    /// It replaces that of `lifetimes`, which are copied only for a new map.
    pub(crate) age: Age,
    /// The deletions that ignore parameters. The others may be many, and each selects few results.
    group_deletions: Arc<[Deletion]>,
    pub(crate) unused_shards: ShardSet,
    /// Rules discard all that earlier ones with the same generation did.
    pub generation: u64,
}

impl DiscardRules {
    /// Starts another generation, without unused shards.
    pub(crate) fn reset(&mut self, lifetimes: &Lifetimes) {
        let deletions = lifetimes.deletions.iter();
        *self = Self {
            lifetimes: Arc::new(lifetimes.clone()),
            age: lifetimes.age,
            group_deletions: deletions
                .filter(|deletion| deletion.selector.params_sha256.is_none())
                .cloned()
                .collect(),
            unused_shards: ShardSet::new(),
            generation: self.generation + 1,
        };
    }

    /// Returns rules of the same generation that discard nothing.
    pub(crate) fn to_empty(&self) -> Self {
        Self {
            generation: self.generation,
            ..Self::default()
        }
    }

    /// Returns whether time or an operator can end any result.
    pub fn can_end_results(&self) -> bool {
        let mut versions =
            (self.lifetimes.retentions.values()).flat_map(|function| function.values());
        !self.lifetimes.deletions.is_empty()
            || versions.any(|retention| retention.results.is_some())
    }

    pub fn can_discard_results(&self) -> bool {
        self.can_end_results() || self.has_unused_shards()
    }

    pub fn is_discarded(&self, result: &StoredResult) -> bool {
        self.is_shard_unused(result.key.get_shard()) || self.has_ended(&result.record)
    }

    pub(crate) fn has_ended(&self, record: &OutcomeRecord) -> bool {
        self.lifetimes.has_ended_by(&self.age, record)
    }

    pub fn is_shard_unused(&self, shard: Shard) -> bool {
        self.unused_shards.contains(&shard)
    }

    pub fn has_unused_shards(&self) -> bool {
        !self.unused_shards.is_empty()
    }

    pub fn get_deletion_number(&self) -> u64 {
        (self.lifetimes.deletions.last()).map_or(0, |deletion| deletion.number)
    }

    /// Returns whether every result of `group` has certainly ended.
    pub fn has_group_ended(&self, group: &ResultGroup) -> bool {
        let is_due = |expires_at| self.age.is_due(expires_at, group.max_map_version);
        self.compute_last_expiry(group, group.get_last_expiry())
            .is_some_and(is_due)
            || self
                .iter_deletions(group.max_map_version)
                .any(|deletion| group.compute_selected_share(&deletion.selector) == 1.0)
    }

    /// Estimates the share of `group` that is worth a rewrite. It ignores the deletions up to
    /// `applied_number`.
    pub fn estimate_ended_share(&self, group: &ResultGroup, applied_number: u64) -> f64 {
        let deleted_share = self.estimate_deleted_share(group, applied_number);
        // Without its version in the map, each result has its own retention.
        let expired_share = self.get_retention(group, None).and_then(|retention| {
            let delay = retention.saturating_add(retention / RETENTION_DIVISOR + 1);
            let end = self.age.get_seconds()?.checked_sub(delay)?;
            (self.age.is_due(0, group.max_map_version)).then(|| group.compute_share(0, end))
        });
        deleted_share.max(expired_share.unwrap_or(0.0))
    }

    /// It ignores the deletions up to `applied_number`, and those that name parameters.
    pub(crate) fn may_have_ended_results(&self, group: &ResultGroup, applied_number: u64) -> bool {
        let times = OutcomeTimes {
            saved_at: Some(group.min_saved_at),
            expires_at: Some(group.min_expires_at),
            ..OutcomeTimes::default()
        };
        let first_expiry = (self.lifetimes).compute_effective_expiry(
            group.get_identity(),
            OutcomeKind::Result,
            times,
        );
        first_expiry.is_some_and(|expires_at| self.age.is_due(expires_at, group.min_map_version))
            || self.estimate_deleted_share(group, applied_number) > 0.0
    }

    pub(crate) fn iter_deleted_params<'a>(
        &'a self,
        group: &'a ResultGroup,
        applied_number: u64,
    ) -> impl Iterator<Item = Sha256Digest> {
        (self.lifetimes.deletions.iter().rev())
            .take_while(move |deletion| deletion.number > group.min_map_version.max(applied_number))
            .filter(|deletion| deletion.selector.function.as_bytes() == &*group.function)
            .filter_map(|deletion| deletion.selector.params_sha256)
    }

    fn estimate_deleted_share(&self, group: &ResultGroup, applied_number: u64) -> f64 {
        (self.iter_deletions(group.min_map_version))
            .take_while(|deletion| deletion.number > applied_number)
            .map(|deletion| group.compute_selected_share(&deletion.selector))
            .fold(0.0, f64::max)
    }

    /// Returns the longest range of dates, in seconds, for a file with results of `group`.
    pub fn get_max_span(&self, group: &ResultGroup) -> Option<u64> {
        Some((self.get_retention(group, group.get_last_expiry())? / RETENTION_DIVISOR).max(1))
    }

    fn get_retention(&self, group: &ResultGroup, expires_at: Option<u64>) -> Option<u64> {
        Some((self.compute_last_expiry(group, expires_at)?).saturating_sub(group.max_saved_at))
    }

    /// `expires_at` applies if the map lacks the version.
    fn compute_last_expiry(&self, group: &ResultGroup, expires_at: Option<u64>) -> Option<u64> {
        let times = OutcomeTimes {
            saved_at: Some(group.max_saved_at),
            expires_at,
            ..OutcomeTimes::default()
        };
        (self.lifetimes).compute_effective_expiry(group.get_identity(), OutcomeKind::Result, times)
    }

    /// Iterates over the deletions that apply to a result with `map_version`, from the latest.
    fn iter_deletions(&self, map_version: u64) -> impl Iterator<Item = &Deletion> {
        (self.group_deletions.iter().rev())
            .take_while(move |deletion| deletion.number > map_version)
            .filter(move |deletion| deletion.get_end_version() > map_version)
    }
}
