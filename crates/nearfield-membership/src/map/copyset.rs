//! Shard configurations and the steps that replace them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Incarnation, Members, NodeId, QUORUM};

/// The index of a copyset in the map. Indexes are dense and never reused.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CopysetId(pub u16);

/// Numbers a shard's configurations in increasing order, with gaps: it is the map version that
/// proposed the configuration. The number of an abandoned proposal is never opened or reused.
pub type ConfigurationNumber = u64;

/// The replicas of a shard. Any two of them are a quorum.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Configuration {
    pub number: ConfigurationNumber,
    /// Three incarnations, or two in a two-node cluster. Some may be dead.
    pub members: Members,
}

/// Where the state of a new configuration comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Recovery {
    /// The sources are live members of the current configuration. Merge any two of them.
    Quorum,
    /// A member's disk is missing, and at most one member is alive. Merge every source: that member
    /// if there is one, then later incarnations of the dead members. Those in
    /// [`Copyset::list_checked_sources`] first exclude a gap. Live executors reassert their claims.
    Survivor,
    /// Too few members are alive, but their disks hold every saved outcome, or an operator has given
    /// up the rest. Merge every source. Live executors reassert their claims.
    Disks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// The current configuration serves while the receivers copy outcomes in bulk.
    Copying,
    /// The current configuration is sealed while the receivers merge the rest.
    Sealing,
}

/// A pending replacement of a copyset's configuration.
///
/// Only the controllers open a configuration. They abandon or replace a reconfiguration, in either
/// phase, when a participant is lost, so a replica is sealed exactly while its map says `Sealing`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reconfiguration {
    pub configuration: Configuration,
    pub phase: Phase,
    pub recovery: Recovery,
    /// Live incarnations to copy and merge from; `recovery` says how many are needed.
    pub sources: Members,
    /// Live incarnations of nodes in `Copyset::missing_disks`. Merge every one of them as well.
    pub returned_disks: Members,
    /// The live members of `configuration`. Each reports `Copied`, then `Merged`.
    pub receivers: Members,
    /// The value of `Copyset::missing_disks` once `configuration` opens.
    pub missing_disks: Vec<NodeId>,
}

/// A contiguous range of shards that share their replicas and are reconfigured together.
///
/// A copyset without a pending reconfiguration may be split: its range shrinks, and a new copyset
/// with the same configuration takes the rest.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Copyset {
    pub id: CopysetId,
    pub shards: Range<u16>,
    pub current: Configuration,
    pub next: Option<Reconfiguration>,
    /// Lost nodes that may hold the only copies of saved outcomes. While there are any, identities
    /// that had a dead holder's grant and no outcome in a `Survivor` recovery stay unavailable.
    pub missing_disks: Vec<NodeId>,
    /// Incarnations that no recovery with a missing disk can rely on: sources that reported
    /// `StepKind::SurvivorIncomplete`, evicted members that the other two have served without, and a
    /// receiver or member whose copy is deferred.
    pub incomplete_members: Members,
}

impl Copyset {
    pub fn is_sealed(&self) -> bool {
        self.next
            .as_ref()
            .is_some_and(|next| next.phase == Phase::Sealing)
    }

    /// Returns whether the copyset is sealed, and opens only once half of the nodes have synced that.
    /// After a first opening, or a recovery that omits a voter, the former members' disks may not show it.
    pub fn needs_stored_seal(&self) -> bool {
        self.is_sealed() && (self.iter_omitted_voters().next().is_some() || !self.has_opened())
    }

    /// Iterates over the voters whose disks a pending recovery without a quorum does not merge.
    pub fn iter_omitted_voters(&self) -> impl Iterator<Item = Incarnation> {
        self.iter_voters().filter(|voter| {
            self.next.as_ref().is_some_and(|next| {
                next.recovery != Recovery::Quorum
                    && next.sources.iter().all(|source| source.node != voter.node)
            })
        })
    }

    pub fn has_opened(&self) -> bool {
        self.iter_voters().next().is_some()
    }

    pub fn has_member(&self, incarnation: Incarnation) -> bool {
        self.current.members.contains(&incarnation)
    }

    /// Returns whether `receiver` may complete the pending reconfiguration with the sources' claim
    /// records alone. The survivor merges every source and is in every quorum of the next configuration,
    /// so no quorum misses an outcome. The following reconfiguration copies them, while the shards serve.
    pub fn may_defer_copy(&self, receiver: Incarnation) -> bool {
        self.next.as_ref().is_some_and(|next| {
            let others = next.receivers.iter().filter(|other| **other != receiver);
            let survivors = (next.sources.iter()).filter(|source| self.has_member(**source));
            next.recovery == Recovery::Survivor
                && next.returned_disks.is_empty()
                && others.eq(survivors)
                && self.incomplete_members.contains(&receiver)
        })
    }

    /// Returns the sources of a pending `Survivor` recovery that must show that they have missed no
    /// outcome: the member that is alive, or else both disks, since either may be stale.
    pub fn list_checked_sources(&self) -> Members {
        let next = self
            .next
            .iter()
            .filter(|next| next.recovery == Recovery::Survivor);
        let sources = next.flat_map(|next| &next.sources).copied();
        let survivor = sources.clone().find(|source| self.has_member(*source));
        sources
            .filter(|source| survivor.is_none_or(|survivor| survivor == *source))
            .collect()
    }

    /// Iterates over the current members that are not placeholders.
    pub fn iter_voters(&self) -> impl Iterator<Item = Incarnation> + Clone {
        self.current
            .members
            .iter()
            .copied()
            .filter(|member| !member.is_placeholder())
    }

    /// Iterates over the distinct nodes whose disks may hold confirmed state of the shards.
    pub fn iter_disks(&self) -> impl Iterator<Item = NodeId> {
        (self.iter_voters().map(|voter| voter.node))
            .filter(|id| !self.missing_disks.contains(id))
            .chain(self.missing_disks.iter().copied())
    }

    /// Returns whether a member of the current configuration has yet to copy the outcomes.
    pub fn has_deferred_copy(&self) -> bool {
        // The other reasons for being incomplete arise only among three voters.
        !self.incomplete_members.is_empty() && self.iter_voters().count() == QUORUM
    }

    /// Returns whether node `id` is a current or next member, or has a disk that is missing.
    pub fn depends_on(&self, id: NodeId) -> bool {
        let mut members = self.current.members.iter().chain(self.get_target_members());
        self.missing_disks.contains(&id) || members.any(|member| member.node == id)
    }

    /// Returns the members that the copyset has once its pending reconfiguration opens.
    pub fn get_target_members(&self) -> &Members {
        self.next
            .as_ref()
            .map_or(&self.current.members, |next| &next.configuration.members)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum StepKind {
    /// A receiver has finished its bulk copy.
    Copied,
    /// A receiver has merged and synced the state of the sealed sources.
    Merged,
    /// An executor has seen `Sealing` with a recovery other than `Quorum`, and the receivers have
    /// recorded every claim that it holds in these shards. Every incarnation reports this.
    Reasserted,
    /// A source may have missed claims or expired live outcomes, so the shards must wait for another disk.
    SurvivorIncomplete,
    /// A node has synced the map in which [`Copyset::needs_stored_seal`] holds. Every incarnation
    /// reports this.
    SealStored,
    /// A node has synced the map that replaced a set of [`FormerMembers`](super::FormerMembers). Every
    /// incarnation reports this. `Step::number` is that map's version, and `Step::copyset` is unused.
    MembersStored,
}

/// A node's report on the reconfiguration of `copyset` to configuration `number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Step {
    pub copyset: CopysetId,
    pub number: ConfigurationNumber,
    pub kind: StepKind,
}
