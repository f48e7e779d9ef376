//! The entries of the replicated log.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{AgeCounter, ClusterMap, MapDelta, MapPosition};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Creates the map, unless there is one.
    Bootstrap(Arc<ClusterMap>),
    /// Advances the map, unless another proposal has taken this version.
    Update(Arc<MapDelta>),
    /// Raises the age counter without a new map version, unless the map is past `map_version`.
    AdvanceAge {
        map_version: u64,
        counter: AgeCounter,
    },
    /// Installs a map that was rebuilt from the compute nodes, if the current one is `replaced`.
    Recover {
        replaced: Option<MapPosition>,
        map: Arc<ClusterMap>,
    },
}

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bootstrap(map) => {
                write!(formatter, "bootstrap of cluster {}", map.get_cluster_id())
            }
            Self::Update(delta) => write!(formatter, "map version {}", delta.version),
            Self::AdvanceAge { counter, .. } => write!(formatter, "age {} s", counter.seconds),
            Self::Recover { map, .. } => write!(formatter, "recovered map {}", map.get_position()),
        }
    }
}

impl Command {
    /// Applies a committed entry to the replicated state, and returns whether that changed.
    pub fn apply_to(&self, state: &mut Option<Arc<ClusterMap>>) -> bool {
        match (self, state) {
            (Self::Bootstrap(map), state @ None) => state.replace(Arc::clone(map)).is_none(),
            (Self::Update(delta), Some(map)) => {
                !delta.age.is_some_and(|counter| map.is_past_age(counter))
                    && Arc::make_mut(map).apply_delta(delta).is_ok()
            }
            (
                &Self::AdvanceAge {
                    map_version,
                    counter,
                },
                Some(map),
            ) if map_version == map.get_version() && !map.is_past_age(counter) => {
                Arc::make_mut(map).set_age(counter);
                true
            }
            (Self::Recover { replaced, map }, state)
                if *replaced == state.as_ref().map(|map| map.get_position()) =>
            {
                *state = Some(Arc::clone(map));
                true
            }
            _ => false,
        }
    }
}
