//! The outcomes that an operator has deleted. A disk may return at any time, so entries never expire.

use std::num::NonZeroU64;

use nearfield_wire::Selector;
use serde::{Deserialize, Serialize};

use super::{ClusterMap, MapPosition, count_encoded_bytes};

/// The list's share of the map, which a node receives in one message. An entry has about 60 bytes.
pub const MAX_DELETIONS_BYTES: usize = 6 << 20;

/// Deletes the selected outcomes whose executors had a map version below [`Self::get_end_version`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deletion {
    /// The map version that added the entry.
    pub number: u64,
    pub selector: Selector,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restoration: Option<Restoration>,
    /// The number of versions below `number` that followed the command's request. Since protocol version 2.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spared_version_count: Option<NonZeroU64>,
}

/// Marks a deletion that repeats one from another history of the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Restoration {
    /// The first version of this map that did not precede the original.
    pub end_version: u64,
    /// Identifies the original even after the map has forgotten the terms that determined `end_version`.
    pub original: MapPosition,
}

impl Deletion {
    pub fn new(number: u64, selector: Selector) -> Self {
        Self {
            number,
            selector,
            restoration: None,
            spared_version_count: None,
        }
    }

    /// Returns the first map version whose outcomes this entry spares. It is at most `number`.
    pub fn get_end_version(&self) -> u64 {
        let end_version =
            (self.number).saturating_sub(self.spared_version_count.map_or(0, NonZeroU64::get));
        (self.restoration).map_or(end_version, |restoration| {
            restoration.end_version.min(end_version)
        })
    }

    /// Returns whether this entry deletes all that `selector` selects below `end_version`.
    fn covers(&self, selector: &Selector, end_version: u64) -> bool {
        self.get_end_version() >= end_version && self.selector.covers(selector)
    }
}

impl ClusterMap {
    /// Returns the deletions in ascending order, without those that a later one covers.
    pub fn get_deletions(&self) -> &[Deletion] {
        &self.deletions
    }

    /// Returns a deletion of all that `selector` selects up to and including `map_version`.
    pub fn find_deletion(&self, selector: &Selector, map_version: u64) -> Option<&Deletion> {
        (self.deletions.iter()).find(|deletion| deletion.covers(selector, map_version + 1))
    }

    /// Returns whether this map has the effect of the deletion of `selector` with `restoration`.
    pub fn has_restored_deletion(&self, selector: &Selector, restoration: Restoration) -> bool {
        self.deletions.iter().any(|deletion| {
            let has_same_original =
                (deletion.restoration).is_some_and(|own| own.original == restoration.original);
            deletion.covers(selector, restoration.end_version)
                || has_same_original && deletion.selector.covers(selector)
        })
    }

    pub(crate) fn has_capacity_for_deletion(&self, selector: &Selector) -> bool {
        let remaining =
            (self.deletions.iter()).filter(|deletion| !selector.covers(&deletion.selector));
        count_encoded_bytes(&Vec::from_iter(remaining)) < MAX_DELETIONS_BYTES
    }

    pub(super) fn append_deletion(&mut self, deletion: Deletion) {
        self.deletions
            .retain(|earlier| !deletion.covers(&earlier.selector, earlier.get_end_version()));
        self.deletions.push(deletion);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nearfield_wire::compute_sha256;

    use super::*;
    use crate::{MapRecord, NodeDescriptor};

    fn create_deletion(number: u64) -> Deletion {
        let selector = Selector {
            params_sha256: Some(compute_sha256(&number.to_be_bytes())),
            ..Selector::new("/ocr".parse().unwrap())
        };
        Deletion::new(number, selector)
    }

    fn create_map(deletion_count: u64) -> ClusterMap {
        let descriptors = ["a", "b", "c"].map(|name| NodeDescriptor {
            name: name.into(),
            zone: name.into(),
            address: name.into(),
            is_witness: false,
        });
        ClusterMap {
            deletions: (0..deletion_count).map(create_deletion).collect(),
            ..ClusterMap::new_running(descriptors.into(), 2).unwrap()
        }
    }

    #[test]
    fn only_the_size_of_the_map_limits_deletions() {
        let selector = create_deletion(u64::MAX).selector;
        assert!(create_map(100_000).has_capacity_for_deletion(&selector));
        let full_map = create_map(200_000);
        assert!(!full_map.has_capacity_for_deletion(&selector));
        assert!(full_map.has_capacity_for_deletion(&Selector::new(selector.function.clone())));
    }

    #[test]
    fn a_stored_record_omits_the_deletions_of_its_base() {
        let base = Arc::new(create_map(5_000));
        // The second selector replaces an earlier entry.
        for index in [5_000, 4_990] {
            let mut map = ClusterMap::clone(&base);
            map.append_deletion(Deletion {
                number: 5_000,
                ..create_deletion(index)
            });
            let json = serde_json::to_vec(&MapRecord::new(&map, Some(&base))).unwrap();
            assert!(json.len() < 10_000, "the record has {} bytes", json.len());
            let mut state = Some(Arc::clone(&base));
            serde_json::from_slice::<MapRecord>(&json)
                .unwrap()
                .apply_to(&mut state);
            assert!(*state.unwrap() == map);
        }
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic(expected = "the deletion is refused")]
        fn a_deletion_is_accepted_after_200_000_others() {
            let (map, selector) = (create_map(200_000), create_deletion(u64::MAX).selector);
            assert!(
                map.has_capacity_for_deletion(&selector),
                "the deletion is refused"
            );
        }
    }
}
