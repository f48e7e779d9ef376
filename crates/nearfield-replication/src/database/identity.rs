//! Which cluster, node and incarnations a disk belongs to.

use nearfield_membership::{ClusterId, ClusterMap, DiskLabel, Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use super::{Database, MapPositions, MetadataTag, RecentWrites, StorageResult, read_value};
use crate::listing::LogPosition;
use crate::{Storage, StorageError, SyncId, Table};

/// Version 2 adds variants of the outcome header, and version 3 a format of the stored map. Each reads
/// the earlier ones.
const FORMAT_VERSION: u32 = 3;
const FORMAT_VERSION_KEY: [u8; 1] = [MetadataTag::FormatVersion as u8];
const HEADER_KEY: [u8; 1] = [MetadataTag::DiskHeader as u8];
const LEFT_GENERATION_KEY: [u8; 1] = [MetadataTag::LeftGeneration as u8];
/// The number of latest incarnations that a disk remembers.
const MAX_LINEAGE_LENGTH: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "the store has format version {0}, but this release reads versions up to {FORMAT_VERSION}"
    )]
    UnsupportedFormat(u32),
    #[error("the store belongs to cluster {actual}, but the controllers run cluster {expected}")]
    WrongCluster {
        expected: ClusterId,
        actual: ClusterId,
    },
    #[error("the store was last used by incarnation {previous}, which {current} does not succeed")]
    WrongIncarnation {
        previous: Incarnation,
        current: Incarnation,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct DiskHeader {
    cluster_id: ClusterId,
    node: NodeId,
    node_name: String,
    /// Each generation that opened the disk, with the end of the change log at that time.
    pub lineage: Vec<LogPosition>,
}

/// Returns what a node tells the controllers about its disk, or `None` if the disk is new.
pub fn read_disk_label(storage: &impl Storage) -> Result<Option<DiskLabel>, OpenError> {
    Ok(read_header(storage)?.map(|header| DiskLabel {
        cluster_id: header.cluster_id,
        node_name: header.node_name,
        generations: header
            .lineage
            .iter()
            .map(|start| start.generation)
            .collect(),
    }))
}

/// Returns the generation of the disk's last incarnation, if that has exited after a drain.
pub fn read_left_generation(storage: &impl Storage) -> Result<Option<u32>, OpenError> {
    let last = read_header(storage)?.and_then(|header| header.lineage.last().copied());
    let left_generation = read_value(storage, Table::Metadata, &LEFT_GENERATION_KEY)?;
    Ok(
        left_generation
            .filter(|generation| last.is_some_and(|last| last.generation == *generation)),
    )
}

fn read_header(storage: &impl Storage) -> Result<Option<DiskHeader>, OpenError> {
    match read_value(storage, Table::Metadata, &FORMAT_VERSION_KEY)? {
        None | Some(1..=FORMAT_VERSION) => Ok(read_value(storage, Table::Metadata, &HEADER_KEY)?),
        Some(version) => Err(OpenError::UnsupportedFormat(version)),
    }
}

impl<S: Storage> Database<S> {
    /// Checks that `storage` belongs to this node, stores `map`, and appends `incarnation` to its lineage.
    pub fn open(storage: S, map: &ClusterMap, incarnation: Incarnation) -> Result<Self, OpenError> {
        let cluster_id = map.get_cluster_id();
        let mut header = read_header(&storage)?.unwrap_or(DiskHeader {
            cluster_id,
            node: incarnation.node,
            node_name: map[incarnation.node].name.clone(),
            lineage: Vec::new(),
        });
        if header.cluster_id != cluster_id {
            return Err(OpenError::WrongCluster {
                expected: cluster_id,
                actual: header.cluster_id,
            });
        }
        // A recovered map may lack the node's first join, and give its name another identifier.
        let is_same_node = header.node_name == map[incarnation.node].name;
        if let Some(last) = header.lineage.last()
            && (!is_same_node || last.generation >= incarnation.generation)
        {
            return Err(OpenError::WrongIncarnation {
                previous: Incarnation::new(header.node, last.generation),
                current: incarnation,
            });
        }
        header.node = incarnation.node;
        let mut database = Self {
            storage,
            header,
            next_sequence: 0,
            recent_writes: RecentWrites::default(),
            shard_history: Default::default(),
            map_positions: MapPositions::new(map.get_position()),
            pending_jobs: Default::default(),
            discard_rules: Default::default(),
            job_events: Vec::new(),
            buffer: Vec::new(),
            has_uncovered_writes: false,
            needs_sync: false,
            requested_sync: SyncId(0),
            completed_sync: SyncId(0),
        };
        database.next_sequence = database.find_log_end()?;
        database.load_shard_history()?;
        // The predecessor may have left outcomes in the log that it never synced.
        database.recent_writes =
            RecentWrites::new(database.next_sequence, database.schedule_sync());
        let lineage = &mut database.header.lineage;
        lineage.push(LogPosition {
            generation: incarnation.generation,
            sequence: database.next_sequence,
        });
        lineage.drain(..lineage.len().saturating_sub(MAX_LINEAGE_LENGTH));
        database.write(Table::Metadata, &FORMAT_VERSION_KEY, &FORMAT_VERSION)?;
        database.import_jobs(incarnation)?;
        // Controllers with an old map would assign the generation again if the disk lacked its map.
        database.store_map(map, None)?;
        database.write(Table::Metadata, &HEADER_KEY, &database.header.clone())?;
        database.delete_unreferenced_bodies()?;

        Ok(database)
    }

    /// Returns the sync after which [`read_left_generation`] finds `generation`.
    pub fn write_left_generation(&mut self, generation: u32) -> StorageResult<SyncId> {
        self.write(Table::Metadata, &LEFT_GENERATION_KEY, &generation)?;
        Ok(self.schedule_sync())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::create_initial_map;
    use crate::{MemoryStorage, read_stored_map};

    #[test]
    fn no_power_loss_leaves_a_label_without_its_map() {
        let incarnation = Incarnation::new(NodeId(0), 1);
        let mut storage = Database::open(MemoryStorage::new(), &create_initial_map(), incarnation)
            .unwrap()
            .storage;
        storage.write_log().unwrap();
        assert!(read_disk_label(&storage).unwrap().is_some());
        for surviving_count in 0..=storage.get_unsynced_count() {
            let mut storage = storage.clone();
            storage.lose_power(surviving_count);
            let has_label = read_disk_label(&storage).unwrap().is_some();
            assert!(
                !has_label || read_stored_map(&storage).unwrap().is_some(),
                "{surviving_count} writes survive"
            );
        }
    }

    #[test]
    fn a_disk_follows_its_node_name_to_another_identifier() {
        let create_map = |names: [&str; 3]| {
            let descriptors = names.map(|name| nearfield_membership::NodeDescriptor {
                name: name.into(),
                zone: name.into(),
                address: name.into(),
                is_witness: false,
            });
            ClusterMap::new_running(descriptors.into(), 2).unwrap()
        };
        let (lost_map, recovered_map) = (create_map(["a", "b", "c"]), create_map(["a", "c", "b"]));
        let database = Database::open(
            MemoryStorage::new(),
            &lost_map,
            Incarnation::new(NodeId(1), 1),
        )
        .unwrap();
        let open_as = |id, generation| {
            let incarnation = Incarnation::new(NodeId(id), generation);
            Database::open(database.storage.clone(), &recovered_map, incarnation)
                .map(|database| database.header.node)
        };
        assert_eq!(open_as(2, 2), Ok(NodeId(2)));
        assert!(open_as(1, 2).is_err() && open_as(2, 1).is_err());
    }
}
