//! One node's view of who votes on each shard.

use std::collections::BTreeMap;
use std::sync::Arc;

use nearfield_membership::{
    ClusterMap, Configuration, ConfigurationNumber, Copyset, Incarnation, Phase, QUORUM,
    REPLICA_COUNT, Reconfiguration, Recovery,
};
use nearfield_wire::Shard;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::map_index::MapIndex;
use crate::rule::Rule;

/// A set of indexes into the members of a configuration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct VoterSet(u8);

impl VoterSet {
    pub const ALL: Self = Self(u8::MAX);

    pub fn select(members: &[Incarnation], predicate: impl Fn(Incarnation) -> bool) -> Self {
        let bits = members
            .iter()
            .enumerate()
            .map(|(index, member)| u8::from(predicate(*member)) << index);
        Self(bits.sum())
    }

    pub fn contains(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    pub fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn is_quorum(self) -> bool {
        self.0.count_ones() as usize >= QUORUM
    }
}

pub(crate) type ShardSet = RangeSet<Shard>;

/// The cluster map, plus configurations that peers have seen open before this node's map did.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Topology {
    pub local: Incarnation,
    pub map: Arc<ClusterMap>,
    pub index: MapIndex,
    /// The version of this incarnation's first map with the current observer candidates.
    pub observers_version: u64,
    newer_configurations: BTreeMap<Shard, Configuration>,
}

impl Topology {
    pub fn new(local: Incarnation, map: Arc<ClusterMap>) -> Self {
        Self {
            local,
            index: MapIndex::new(&map),
            observers_version: map.get_version(),
            map,
            newer_configurations: BTreeMap::new(),
        }
    }

    /// Installs `map` and returns the previous one.
    pub fn replace_map(&mut self, map: Arc<ClusterMap>) -> Arc<ClusterMap> {
        self.newer_configurations
            .retain(|shard, newer| newer.number > map.get_shard_copyset(*shard).current.number);
        self.index = MapIndex::new(&map);
        if map.get_holder_change_count() != self.map.get_holder_change_count() {
            self.observers_version = map.get_version();
        }
        std::mem::replace(&mut self.map, map)
    }

    /// Returns the newest configuration of `shard` that is known to have opened.
    pub fn get_configuration(&self, shard: Shard) -> &Configuration {
        self.newer_configurations
            .get(&shard)
            .or_else(|| self.index.get_stable_configuration(shard))
            .unwrap_or_else(|| &self.map.get_shard_copyset(shard).current)
    }

    /// Returns the shard's copyset, unless the index has all that there is to know about it.
    fn get_unstable_copyset(&self, shard: Shard) -> Option<&Copyset> {
        let is_unstable = self.index.get_stable_configuration(shard).is_none();
        is_unstable.then(|| self.map.get_shard_copyset(shard))
    }

    pub fn get_reconfiguration(&self, shard: Shard) -> Option<&Reconfiguration> {
        self.get_unstable_copyset(shard)?.next.as_ref()
    }

    /// Records that `configuration` has opened.
    pub fn learn_configuration(&mut self, shard: Shard, configuration: Configuration) {
        if configuration.number > self.get_configuration(shard).number
            && configuration.members.len() <= REPLICA_COUNT
        {
            self.newer_configurations.insert(shard, configuration);
        }
    }

    /// Returns whether the map has configuration `number` of `shard` as pending, not yet as open.
    pub fn is_pending(&self, shard: Shard, number: ConfigurationNumber) -> bool {
        self.get_reconfiguration(shard)
            .is_some_and(|next| next.configuration.number == number)
    }

    /// Returns the members of the shard's configuration that may form a quorum.
    ///
    /// A seal leaves the members that continue into the next configuration. Two of them are a
    /// quorum of both configurations, so their votes need not reach the receivers.
    pub fn get_voters(&self, shard: Shard) -> VoterSet {
        let configuration = self.get_configuration(shard);
        let seal = self.get_reconfiguration(shard).filter(|next| {
            next.phase == Phase::Sealing
                && next.configuration.number > configuration.number
                && Rule::SealRestrictsQuorum.is_enforced()
        });
        VoterSet::select(&configuration.members, |member| {
            !self.is_dead(member)
                && seal.is_none_or(|next| {
                    next.recovery == Recovery::Quorum
                        && next.configuration.members.contains(&member)
                })
        })
    }

    /// Returns whether this node has caught up as a member of the shard's configuration.
    ///
    /// A peer's word that a configuration has opened is not enough. Controllers that have lost the
    /// opening abandon the configuration, unless a voter's stored map shows it.
    pub fn is_replica(&self, shard: Shard) -> bool {
        let is_member = !self.newer_configurations.contains_key(&shard)
            && self.get_configuration(shard).members.contains(&self.local);
        is_member && (self.index.is_current(self.local) || self.map.is_live(self.local))
    }

    /// Returns whether `shard` has no quorum, and this node has restarted on the disk of one of its
    /// members. Like a replica that is cut off, it may then answer for the committed results on that disk.
    pub fn has_disk_of_lost_member(&self, shard: Shard) -> bool {
        let node = &self.map[self.local.node];
        let is_predecessor = |member: &Incarnation| {
            member.node == node.id && node.disk_generations.contains(&member.generation)
        };
        self.map.is_live(self.local)
            && !self.newer_configurations.contains_key(&shard)
            && !self.get_voters(shard).is_quorum()
            && self
                .get_configuration(shard)
                .members
                .iter()
                .any(is_predecessor)
    }

    pub fn is_dead(&self, incarnation: Incarnation) -> bool {
        !self.index.is_current(incarnation) && self.map.is_dead(incarnation)
    }

    /// Returns whether `member` is evicting or dead. One that is newer than the map is neither.
    pub fn is_evicted(&self, member: Incarnation) -> bool {
        self.map.is_dead(member)
            || (self.map.get_record(member).is_some() && !self.map.is_live(member))
    }

    /// Returns whether no recovery can rely on `member` any more, so that it is bypassed without a
    /// gap report. Eviction is not enough, since the member's disk may return.
    pub fn is_excluded_from_recovery(&self, shard: Shard, member: Incarnation) -> bool {
        let incomplete_members = &self.map.get_shard_copyset(shard).incomplete_members;
        member.is_placeholder()
            || (self.is_evicted(member)
                && (incomplete_members.contains(&member)
                    || !Rule::ReportEvictedReplica.is_enforced()))
    }

    /// Returns whether the map describes the shard's newest known configuration.
    pub fn is_configuration_mapped(&self, shard: Shard) -> bool {
        self.newer_configurations
            .get(&shard)
            .is_none_or(|newer| self.is_pending(shard, newer.number))
    }

    /// Returns whether an attempt in `shard` may be recorded on missing disks only.
    pub fn may_have_unknown_attempts(&self, shard: Shard) -> bool {
        self.has_missing_disks(shard) || !self.is_configuration_mapped(shard)
    }

    /// Returns whether the shard's outcomes may have one copy left, so that a reader must add one.
    pub fn has_deferred_copy(&self, shard: Shard) -> bool {
        self.get_unstable_copyset(shard)
            .is_some_and(Copyset::has_deferred_copy)
    }

    pub fn has_missing_disks(&self, shard: Shard) -> bool {
        let Some(copyset) = self.get_unstable_copyset(shard) else {
            return false;
        };
        !copyset.missing_disks.is_empty()
            || copyset
                .next
                .as_ref()
                .is_some_and(|next| !next.missing_disks.is_empty())
    }
}

/// Returns whether the incarnations that satisfy `is_merged` hold all state that `next` needs.
pub(crate) fn has_enough_sources(
    next: &Reconfiguration,
    is_merged: impl Fn(Incarnation) -> bool,
) -> bool {
    let required_count = if next.recovery == Recovery::Quorum {
        QUORUM
    } else {
        next.sources.len()
    };
    next.sources
        .iter()
        .filter(|source| is_merged(**source))
        .count()
        >= required_count
        && next.returned_disks.iter().all(|disk| is_merged(*disk))
}
