//! Deletes the shards that have moved to other nodes.

use std::ops::Range;

use nearfield_membership::Copyset;
use nearfield_wire::{Key, Shard, Time};

use super::{Context, Repair};
use crate::Storage;
use crate::database::{StorageResult, get_first_key};
use crate::limits::SHARD_REMOVAL_DELAY;
use crate::message::covers_range;
use crate::topology::ShardSet;

#[derive(Default)]
pub(super) struct Removal {
    /// The shards that this node has had no use for since the last removal check.
    unused_shards: ShardSet,
    next_removal_check: Time,
    /// The shards that were unused for a whole `SHARD_REMOVAL_DELAY`, and are yet to be deleted.
    removable_shards: ShardSet,
    /// The shards that are being deleted, and the key at which to continue.
    current: Option<(Range<Shard>, Key)>,
}

impl Repair {
    /// Stops the removal of shards for which a new map has a use.
    pub(super) fn update_unused_shards(&mut self, context: &mut Context<impl Storage>) {
        let unused_shards = Self::find_unused_shards(context);
        let removal = &mut self.removal;
        for shards in [&mut removal.unused_shards, &mut removal.removable_shards] {
            *shards = shards.intersection(&unused_shards).collect();
        }
        removal
            .current
            .take_if(|(shards, _)| !covers_range(&unused_shards, shards));
    }

    /// Returns the shards that are fully replicated on other nodes.
    fn find_unused_shards(context: &Context<impl Storage>) -> ShardSet {
        let (map, local) = (
            &context.shared.topology.map,
            context.shared.topology.local.node,
        );
        let is_unused = |copyset: &Copyset| {
            copyset.next.is_none()
                && copyset.missing_disks.is_empty()
                && copyset
                    .current
                    .members
                    .iter()
                    .all(|member| member.node != local && map.is_live(*member))
        };
        let copysets = map
            .get_copysets()
            .iter()
            .filter(|copyset| !copyset.shards.is_empty() && is_unused(copyset));
        copysets.map(|copyset| copyset.shards.clone()).collect()
    }

    /// Deletes one batch of outcomes of removable shards, and returns whether more may remain.
    pub fn remove_unused_shards(
        &mut self,
        context: &mut Context<impl Storage>,
    ) -> StorageResult<bool> {
        if self.removal.next_removal_check <= context.shared.now {
            self.removal.next_removal_check = context.shared.now + SHARD_REMOVAL_DELAY;
            let unused_shards = Self::find_unused_shards(context);
            self.removal.removable_shards =
                std::mem::replace(&mut self.removal.unused_shards, unused_shards);
        }
        if self.removal.current.is_none()
            && let Some(shards) = self.removal.removable_shards.first().cloned()
        {
            self.removal.removable_shards.remove(shards.clone());
            self.discard_cursors(context, &shards)?;
            self.removal.current = Some((shards.clone(), get_first_key(shards.start)));
        }
        let Some((shards, start)) = self.removal.current.take() else {
            return Ok(false);
        };
        self.removal.current = context
            .replica
            .delete_shards(&shards, start)?
            .map(|next_key| (shards, next_key));
        Ok(true)
    }
}
