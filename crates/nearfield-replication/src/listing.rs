//! A page of the outcomes that a node has stored, and positions in its change log.

use nearfield_wire::Key;
use serde::{Deserialize, Serialize};

use crate::Ballot;

/// A position in one node's change log.
///
/// A crash or an old disk makes the node reuse sequence numbers, so a position names the generation
/// that issued it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub generation: u32,
    pub sequence: u64,
}

impl LogPosition {
    pub fn has_reached(self, target: Self) -> bool {
        self.generation == target.generation && self.sequence >= target.sequence
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub entries: Vec<(Key, Ballot)>,
    /// For changes, where the listing ends. For outcomes, the end of the change log.
    pub position: LogPosition,
    pub is_complete: bool,
}

impl Listing {
    /// Returns the key at which an incomplete listing of outcomes continues.
    pub fn get_resume_key(&self) -> Option<Key> {
        self.entries
            .last()
            .filter(|_| !self.is_complete)
            .map(|(key, _)| *key)
    }
}
