//! The form in which a compute node stores its map: a whole map, followed by changes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::draft::select_changed;
use super::{ClusterMap, MapPosition, replace_or_push};

/// Its encoding must be self-describing, so that the map can gain fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapRecord {
    /// The map that has the nodes and copysets which `changes` leaves out.
    base: Option<MapPosition>,
    changes: ClusterMap,
    /// The number of first deletions of the base that precede those of `changes`.
    inherited_deletion_count: usize,
}

impl MapRecord {
    /// Describes `map` by its differences from `base`, or whole.
    pub fn new(map: &ClusterMap, base: Option<&ClusterMap>) -> Self {
        // Only a recovery from another branch can shorten the lists.
        let base = base.filter(|base| {
            base.nodes.len() <= map.nodes.len() && base.copysets.len() <= map.copysets.len()
        });
        let mut changes = map.clone();
        changes.shard_index.clear();
        if let Some(base) = base {
            changes.nodes = select_changed(&base.nodes, changes.nodes);
            changes.copysets = select_changed(&base.copysets, changes.copysets);
        }
        let inherited_deletion_count = base.map_or(0, |base| {
            let pairs = base.deletions.iter().zip(&map.deletions);
            pairs.take_while(|(old, new)| old == new).count()
        });
        changes.deletions.drain(..inherited_deletion_count);
        Self {
            inherited_deletion_count,
            base: base.map(ClusterMap::get_position),
            changes,
        }
    }

    pub fn is_whole(&self) -> bool {
        self.base.is_none()
    }

    /// Replaces `state` with the recorded map, unless the record has another base.
    pub fn apply_to(self, state: &mut Option<Arc<ClusterMap>>) {
        let mut map = self.changes;
        if let Some(position) = self.base {
            let Some(base) = state
                .as_ref()
                .filter(|base| base.get_position() == position)
            else {
                return;
            };
            let inherited = base.deletions.iter().take(self.inherited_deletion_count);
            map.deletions.splice(..0, inherited.cloned());
            for node in std::mem::replace(&mut map.nodes, base.nodes.clone()) {
                replace_or_push(&mut map.nodes, node.id.0, &node);
            }
            for copyset in std::mem::replace(&mut map.copysets, base.copysets.clone()) {
                replace_or_push(&mut map.copysets, copyset.id.0, &copyset);
            }
        }
        map.rebuild_shard_index();
        *state = Some(Arc::new(map));
    }
}
