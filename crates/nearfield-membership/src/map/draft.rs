//! The next version of a map, while the leader edits it.

use std::num::NonZeroU64;
use std::ops::Deref;
use std::sync::Arc;

use nearfield_wire::Selector;

use super::*;

/// An edited copy of a map that already has the next version number.
#[derive(Clone)]
pub(crate) struct Draft<'a> {
    base: &'a ClusterMap,
    map: ClusterMap,
}

impl Deref for Draft<'_> {
    type Target = ClusterMap;

    fn deref(&self) -> &ClusterMap {
        &self.map
    }
}

impl<'a> Draft<'a> {
    pub fn new(base: &'a ClusterMap) -> Self {
        Self {
            base,
            map: ClusterMap {
                version: base.version + 1,
                ..base.clone()
            },
        }
    }

    /// Skips version numbers after a release up to 0.6.0. Its disks do not record that they have outcomes
    /// of a later map, and a deletion would take those for outcomes of the versions to come.
    pub fn skip_versions_after_upgrade(&mut self) {
        if self.base.awaits_upgrade() {
            self.map.version = self.base.version + lineage::VERSION_GAP;
        }
    }

    /// Returns the committed map that this draft started from.
    pub fn get_base(&self) -> &'a ClusterMap {
        self.base
    }

    /// Returns `None` if every node identifier is in use.
    pub fn add_node(&mut self, descriptor: NodeDescriptor) -> Option<NodeId> {
        let id = NodeId(u16::try_from(self.map.nodes.len()).ok()?);
        self.map.nodes.push(Arc::new(Node::new(id, descriptor)));
        Some(id)
    }

    pub fn edit_node(&mut self, id: NodeId) -> &mut Node {
        Arc::make_mut(&mut self.map.nodes[id.to_index()])
    }

    pub fn edit_record(&mut self, incarnation: Incarnation) -> Option<&mut IncarnationRecord> {
        let records = &mut self.edit_node(incarnation.node).records;
        records
            .iter_mut()
            .find(|record| record.incarnation == incarnation)
    }

    /// Sets the liveness of `incarnation`, unless it is already that far or dead.
    pub fn advance_liveness(&mut self, incarnation: Incarnation, liveness: Liveness) {
        if let Some(record) = self.edit_record(incarnation) {
            record.liveness = record.liveness.max(liveness);
        }
    }

    pub fn declare_dead(&mut self, incarnation: Incarnation) {
        self.edit_node(incarnation.node)
            .records
            .retain(|record| record.incarnation != incarnation);
    }

    pub fn edit_copyset(&mut self, id: CopysetId) -> &mut Copyset {
        Arc::make_mut(&mut self.map.copysets[usize::from(id.0)])
    }

    /// Moves the upper half of a copyset's shards to a new copyset with the same configuration.
    pub fn split_copyset(&mut self, id: CopysetId) {
        let new_id = CopysetId(self.map.copysets.len() as u16);
        let lower = self.edit_copyset(id);
        assert!(
            lower.next.is_none() && lower.shards.len() > 1,
            "{lower:?} cannot be split"
        );
        let middle = lower.shards.start.midpoint(lower.shards.end);
        let upper = Copyset {
            id: new_id,
            shards: middle..lower.shards.end,
            ..lower.clone()
        };
        lower.shards.end = middle;
        self.map.copysets.push(Arc::new(upper));
        self.map.rebuild_shard_index();
    }

    pub fn set_controllers(&mut self, addresses: BTreeMap<String, String>) {
        if addresses != self.map.controllers.addresses {
            self.map.controllers = ControllerSet {
                since_version: self.map.version,
                addresses,
            };
        }
    }

    pub fn raise_protocol_version(&mut self, version: u32) {
        self.map.protocol_version = self.map.protocol_version.max(version);
    }

    pub fn set_age(&mut self, counter: AgeCounter) {
        self.map.set_age(counter);
    }

    pub fn set_active_version(&mut self, function: &str, version: &str) {
        self.map
            .active_versions
            .insert(function.to_owned(), version.to_owned());
    }

    pub fn add_deletion(&mut self, selector: Selector) {
        let number = self.map.version;
        self.map.append_deletion(Deletion::new(number, selector));
    }

    /// Deletes only the outcomes of the versions up to `map_version`, once every node supports that.
    pub fn add_deletion_up_to(&mut self, selector: Selector, map_version: u64) {
        let later_count = NonZeroU64::new(self.base.version.saturating_sub(map_version));
        self.map.append_deletion(Deletion {
            spared_version_count: later_count.filter(|_| self.base.protocol_version >= 2),
            ..Deletion::new(self.map.version, selector)
        });
    }

    pub fn add_restored_deletion(&mut self, selector: Selector, restoration: Restoration) {
        self.map.append_deletion(Deletion {
            restoration: Some(restoration),
            ..Deletion::new(self.map.version, selector)
        });
    }

    pub fn set_function(&mut self, name: &str, function: Function) {
        self.map
            .functions
            .insert(name.to_owned(), Arc::new(function));
    }

    pub fn edit_rollouts(&mut self) -> &mut Vec<Rollout> {
        &mut self.map.rollouts
    }

    pub fn remove_former_members(&mut self, until_version: u64) {
        (self.map.former_members).retain(|former| former.until_version != until_version);
    }

    /// Returns whether a stale controller could count a majority of other members than this draft's.
    pub fn has_former_members(&self) -> bool {
        !self.map.former_members.is_empty() || self.has_changed_members()
    }

    fn has_changed_members(&self) -> bool {
        self.map.list_members() != self.base.list_members()
    }

    /// Returns the edits, or `None` if they changed nothing but the seconds of the age counter.
    pub fn into_delta(mut self, branch: BranchId) -> Option<MapDelta> {
        if self.has_changed_members() {
            self.map.former_members.push(FormerMembers {
                until_version: self.map.version,
                nodes: self.base.list_members(),
            });
        }
        self.map
            .active_versions
            .retain(|name, version| self.base.active_versions.get(name) != Some(version));
        (self.map.functions)
            .retain(|name, function| self.base.functions.get(name) != Some(function));
        self.map
            .deletions
            .retain(|deletion| deletion.number == self.map.version);
        let is_edited =
            self.map.nodes != self.base.nodes || self.map.copysets != self.base.copysets;
        let changes_shard_holders = is_edited
            && self.map.list_observer_candidates() != self.base.list_observer_candidates();
        let delta = MapDelta {
            changes_shard_holders,
            ends_unpinned_outcomes: false,
            former_members: Some(self.map.former_members)
                .filter(|sets| *sets != self.base.former_members),
            rollouts: Some(self.map.rollouts).filter(|rollouts| *rollouts != self.base.rollouts),
            version: self.map.version,
            parent_branch: self.base.get_position().branch,
            branch,
            protocol_version: Some(self.map.protocol_version)
                .filter(|version| *version != self.base.protocol_version),
            age: self.map.age,
            controllers: Some(self.map.controllers).filter(|set| *set != self.base.controllers),
            nodes: select_changed(&self.base.nodes, self.map.nodes),
            copysets: select_changed(&self.base.copysets, self.map.copysets),
            active_versions: self.map.active_versions,
            functions: self.map.functions,
            deletions: self.map.deletions,
        };
        let is_empty = delta.protocol_version.is_none()
            && delta.age.map(|age| age.epoch) == self.base.age.map(|age| age.epoch)
            && delta.controllers.is_none()
            && delta.former_members.is_none()
            && delta.rollouts.is_none()
            && delta.nodes.is_empty()
            && delta.copysets.is_empty()
            && delta.active_versions.is_empty()
            && delta.functions.is_empty()
            && delta.deletions.is_empty();
        (!is_empty).then_some(delta)
    }
}

pub(super) fn select_changed<T: Eq>(before: &[Arc<T>], after: Vec<Arc<T>>) -> Vec<Arc<T>> {
    let entries = after.into_iter().enumerate();
    entries
        .filter(|(index, entry)| before.get(*index) != Some(entry))
        .map(|(_, entry)| entry)
        .collect()
}
