//! Selects the live entries of [`Table::Results`](crate::Table::Results) for an operator's search or count.

use std::ops::Range;

use nearfield_wire::{Selector, Sha256Digest, Shard};

use crate::topology::ShardSet;
use crate::{DiscardRules, ResultGroup, StoredResult};

/// How many of a group's results a query selects, whatever their shards and parameters are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coverage {
    None,
    /// Each result must be examined.
    Partial,
    Full,
}

#[derive(Clone, Debug)]
pub struct ResultQuery {
    pub(crate) rules: DiscardRules,
    /// `None` selects every function.
    pub(crate) selector: Option<Selector>,
    pub(crate) shards: ShardSet,
}

impl ResultQuery {
    pub fn has_shard(&self, shard: Shard) -> bool {
        self.shards.contains(&shard)
    }

    /// Returns the smallest range with all selected shards of `shards`.
    pub fn restrict_shards(&self, shards: &Range<Shard>) -> Range<Shard> {
        let mut ranges = self.shards.overlapping(shards);
        let Some(first) = ranges.next() else {
            return 0..0;
        };
        first.start.max(shards.start)..ranges.next_back().unwrap_or(first).end.min(shards.end)
    }

    /// Iterates over the ranges of selected shards within `shards`.
    pub fn iter_shard_ranges(&self, shards: &Range<Shard>) -> impl Iterator<Item = Range<Shard>> {
        let Range { start, end } = *shards;
        (self.shards.overlapping(start..end))
            .map(move |range| range.start.max(start)..range.end.min(end))
    }

    /// Returns the digest that the parameters of every selected result have.
    pub fn get_params_sha256(&self) -> Option<Sha256Digest> {
        self.selector.as_ref()?.params_sha256
    }

    pub fn matches(&self, result: &StoredResult) -> bool {
        let (identity, saved_at) = (result.get_identity(), Some(result.get_saved_at()));
        !result.is_repeated
            && self.has_shard(result.key.get_shard())
            && (self.selector.as_ref()).is_none_or(|selector| selector.matches(identity, saved_at))
            && !self.rules.has_ended(&result.record)
    }

    /// It ignores the deletions up to `applied_number`, and those of [`Self::iter_deleted_params`].
    pub fn compute_coverage(&self, group: &ResultGroup, applied_number: u64) -> Coverage {
        let selected_share = self.selector.as_ref().map_or(1.0, |selector| {
            group.compute_selected_share(&Selector {
                params_sha256: None,
                ..selector.clone()
            })
        });
        if selected_share == 0.0 || self.rules.has_group_ended(group) {
            Coverage::None
        } else if selected_share < 1.0
            || self.get_params_sha256().is_some()
            || self.rules.may_have_ended_results(group, applied_number)
        {
            Coverage::Partial
        } else {
            Coverage::Full
        }
    }

    /// Iterates over the parameters whose results in `group` a deletion after `applied_number` may select.
    pub fn iter_deleted_params<'a>(
        &'a self,
        group: &'a ResultGroup,
        applied_number: u64,
    ) -> impl Iterator<Item = Sha256Digest> {
        self.rules.iter_deleted_params(group, applied_number)
    }
}
