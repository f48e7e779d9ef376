//! Keeps the node's cluster map in the store.
//!
//! A store holds a prefix of its writes, and each map is written before the node acts on it. So no
//! disk has data from a map that is newer than its stored one, except for
//! [other nodes' outcomes](super::outcome_position).

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use nearfield_membership::migration::migrate_records;
use nearfield_membership::{ClusterMap, MapRecord};
use serde::de::DeserializeOwned;

use super::{Database, MetadataTag, StorageResult};
use crate::{OpenError, Storage, Table};

const TAG: u8 = MetadataTag::ClusterMap as u8;
/// Precedes the JSON of a record. Releases up to 0.6.0 wrote only the JSON.
const FORMAT_VERSION: u8 = 2;
const CHUNK_BYTES: usize = 64 << 10;
/// A whole map is written at least once in this many versions, and replaces the earlier records.
const WHOLE_MAP_INTERVAL: u64 = 64;

/// The key of one chunk of the JSON [`MapRecord`] of map `version`.
fn create_key(version: u64, chunk_index: u16) -> Vec<u8> {
    [
        &[TAG][..],
        &version.to_be_bytes(),
        &chunk_index.to_be_bytes(),
    ]
    .concat()
}

/// Returns the newest map in `storage`. A new store has none, and neither has one of release 0.3.0.
pub fn read_stored_map(storage: &impl Storage) -> Result<Option<Arc<ClusterMap>>, OpenError> {
    let mut records = BTreeMap::<_, Vec<u8>>::new();
    storage.scan(Table::Metadata, &[TAG], &[TAG + 1], &mut |key, chunk| {
        let version = key.get(1..=size_of::<u64>()).map(<[u8]>::to_vec);
        records.entry(version).or_default().extend(chunk);
        ControlFlow::Continue(())
    })?;
    let (current, released): (Vec<_>, Vec<_>) =
        (records.values()).partition(|record| record.first() == Some(&FORMAT_VERSION));
    // The first record that a process writes is whole, so none has a base in the other format.
    let mut map = migrate_records(released.iter().filter_map(|json| decode_record(json)));
    for record in current {
        if let Some(record) = decode_record::<MapRecord>(&record[1..]) {
            record.apply_to(&mut map);
        }
    }
    Ok(map)
}

fn decode_record<T: DeserializeOwned>(json: &[u8]) -> Option<T> {
    let record = serde_json::from_slice(json).inspect_err(|error| {
        // A crash during its writing or its deletion truncates a record.
        if !error.is_eof() {
            tracing::warn!(%error, "skipping a damaged record of the stored map");
        }
    });
    record.ok()
}

impl<S: Storage> Database<S> {
    /// Stores `map`, and syncs it soon. `previous` is the map of the last call, if there was one.
    pub fn store_map(&mut self, map: &ClusterMap, previous: Option<&ClusterMap>) -> StorageResult {
        let version = map.get_version();
        let base = previous.filter(|previous| {
            previous.get_version() / WHOLE_MAP_INTERVAL == version / WHOLE_MAP_INTERVAL
        });
        let record = MapRecord::new(map, base);
        let mut bytes = vec![FORMAT_VERSION];
        serde_json::to_writer(&mut bytes, &record).expect("a map has only text and integer keys");
        let mut keys = Vec::new();
        self.record_write();
        for (chunk_index, chunk) in (0..).zip(bytes.chunks(CHUNK_BYTES)) {
            let key = create_key(version, chunk_index);
            self.storage.put(Table::Metadata, &key, chunk)?;
            keys.push(key);
        }
        if record.is_whole() {
            let mut obsolete_keys = Vec::new();
            self.storage
                .scan(Table::Metadata, &[TAG], &[TAG + 1], &mut |key, _| {
                    if !keys.iter().any(|current| current == key) {
                        obsolete_keys.push(key.to_vec());
                    }
                    ControlFlow::Continue(())
                })?;
            // In descending order, so that a crash leaves only truncated records.
            for key in obsolete_keys.iter().rev() {
                self.delete(Table::Metadata, key)?;
            }
        }
        self.map_positions.record_stored_map(map.get_position());
        self.schedule_sync();
        Ok(())
    }
}
