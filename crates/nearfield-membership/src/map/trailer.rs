//! Sends the fields of a map that releases up to 0.5.0 lack after the message that contains the map.
//!
//! postcard is positional, and a map can be in the middle of a message, so the map's own encoding must
//! never change. A receiver ignores the bytes that follow what it knows.
//!
//! Put `#[serde(with = "trailer")]` on the last field of each message that can contain maps.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{ClusterMap, Lineage};
use crate::message::deserialize_appended_field;

/// A part of a message that can contain maps.
pub trait MapContainer: Clone {
    /// Returns the maps, in an order that depends only on the encoded value.
    fn list_maps(&mut self) -> Vec<&mut Arc<ClusterMap>>;
}

impl MapContainer for Arc<ClusterMap> {
    fn list_maps(&mut self) -> Vec<&mut Arc<ClusterMap>> {
        vec![self]
    }
}

impl<T: MapContainer> MapContainer for Option<T> {
    fn list_maps(&mut self) -> Vec<&mut Arc<ClusterMap>> {
        self.as_mut().map(T::list_maps).unwrap_or_default()
    }
}

/// The fields of one map that use [`self_describing_only`].
#[derive(Serialize, Deserialize)]
struct Trailer {
    recovery_bases: Vec<(u64, Lineage)>,
    confirmed_declarations: BTreeMap<String, BTreeMap<String, String>>,
    merged_forks: Vec<(u64, Lineage)>,
}

#[derive(Deserialize)]
struct WithTrailers<T> {
    value: T,
    #[serde(deserialize_with = "deserialize_appended_field")]
    trailers: Vec<Trailer>,
    /// That field of each map. A new field of [`Trailer`] would shift those of the next map.
    #[serde(deserialize_with = "deserialize_appended_field")]
    stable_base_versions: Vec<Vec<u64>>,
}

pub fn serialize<T: MapContainer + Serialize, S: Serializer>(
    value: &T,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut copy = value.clone();
    let maps = copy.list_maps();
    let trailers = Vec::from_iter(maps.iter().map(|map| Trailer {
        recovery_bases: map.recovery_bases.clone(),
        confirmed_declarations: map.confirmed_declarations.clone(),
        merged_forks: map.merged_forks.clone(),
    }));
    let stable_base_versions = Vec::from_iter(maps.iter().map(|map| &map.stable_base_versions));
    (value, trailers, stable_base_versions).serialize(serializer)
}

pub fn deserialize<'de, T: MapContainer + Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let mut decoded = WithTrailers::<T>::deserialize(deserializer)?;
    for (map, trailer) in decoded.value.list_maps().into_iter().zip(decoded.trailers) {
        let map = Arc::make_mut(map);
        map.recovery_bases = trailer.recovery_bases;
        map.confirmed_declarations = trailer.confirmed_declarations;
        map.merged_forks = trailer.merged_forks;
    }
    let maps = decoded.value.list_maps();
    for (map, versions) in maps.into_iter().zip(decoded.stable_base_versions) {
        Arc::make_mut(map).stable_base_versions = versions;
    }
    Ok(decoded.value)
}

/// Encodes a field in JSON, and as no bytes in postcard.
pub(super) mod self_describing_only {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => value.serialize(serializer),
            false => serializer.serialize_unit(),
        }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        match deserializer.is_human_readable() {
            true => T::deserialize(deserializer),
            false => <()>::deserialize(deserializer).map(|()| T::default()),
        }
    }
}
