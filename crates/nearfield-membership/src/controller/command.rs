//! The entries of the replicated log.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, MapDelta, MapPosition};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Creates the map, unless there is one.
    Bootstrap(Arc<ClusterMap>),
    /// Advances the map, unless another proposal has taken this version.
    Update(Arc<MapDelta>),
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
            Self::Recover { map, .. } => write!(formatter, "recovered map {}", map.get_position()),
        }
    }
}

impl Command {
    /// Applies a committed entry to the replicated state, and returns whether that changed.
    pub fn apply_to(&self, state: &mut Option<Arc<ClusterMap>>) -> bool {
        match (self, state) {
            (Self::Bootstrap(map), state @ None) => state.replace(Arc::clone(map)).is_none(),
            (Self::Update(delta), Some(map)) => Arc::make_mut(map).apply_delta(delta).is_ok(),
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
