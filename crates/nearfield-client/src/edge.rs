//! The edge routers that a device may use.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

/// The length of the failover list that [`select_spread_edges`] returns.
const FAILOVER_LIST_LENGTH: usize = 5;

/// The most edge routers in one device's failover list.
pub const MAX_EDGE_COUNT: usize = u64::BITS as usize;

/// An edge router's NDN listener.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edge {
    /// The edge router's node name.
    pub name: String,
    /// `HOST:PORT`.
    pub address: String,
}

/// The failure domains of an edge router.
#[derive(Clone, Copy, Debug)]
pub struct EdgeLocation<'a> {
    zone: &'a str,
    host: &'a str,
}

impl<'a> EdgeLocation<'a> {
    /// `address` is `HOST:PORT`.
    pub fn new(zone: &'a str, address: &'a str) -> Self {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        Self { zone, host }
    }
}

/// Returns the indexes into `locations` of a device's failover list: `preferred`, then one edge
/// router of each other zone, then further ones, on distinct hosts where possible.
///
/// `seed` must differ between devices. It spreads the devices of a lost zone evenly over the other
/// zones' edge routers. See `journal/zone-loss.md`.
pub fn select_spread_edges(preferred: usize, locations: &[EdgeLocation], seed: u64) -> Vec<usize> {
    let mut indexes = Vec::from_iter(preferred.checked_rem(locations.len()));
    while indexes.len() < locations.len().min(FAILOVER_LIST_LENGTH) {
        let compute_rank = |&index: &usize| {
            let EdgeLocation { zone, host } = locations[index];
            let listed = indexes.iter().map(|&index| locations[index]);
            (
                listed.clone().filter(|other| other.zone == zone).count(),
                zone != locations[indexes[0]].zone,
                listed.filter(|other| other.host == host).count(),
                FixedState::default().hash_one((seed, index)),
            )
        };
        let candidates = (0..locations.len()).filter(|index| !indexes.contains(index));
        indexes.extend(candidates.min_by_key(compute_rank));
    }
    indexes
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the zone and address of each edge router. Hosts are assigned to zones in rotation.
    fn create_edges(host_count: usize, zone_count: usize) -> Vec<(String, String)> {
        let create_edge = |index| {
            let host = index / 8;
            (
                format!("zone-{}", host % zone_count),
                format!("host-{host}:{}", 7400 + index % 8),
            )
        };
        (0..8 * host_count).map(create_edge).collect()
    }

    fn list_locations(edges: &[(String, String)]) -> Vec<EdgeLocation<'_>> {
        (edges.iter())
            .map(|(zone, address)| EdgeLocation::new(zone, address))
            .collect()
    }

    #[test]
    fn devices_of_a_lost_zone_spread_evenly_with_one_dial() {
        let edges = create_edges(48, 3);
        let locations = list_locations(&edges);
        let mut host_loads = [0; 48];
        for device in 0..14_400 {
            let preferred = device % edges.len();
            if locations[preferred].zone == "zone-0" {
                let indexes = select_spread_edges(preferred, &locations, device as u64);
                let zones: Vec<_> = indexes.iter().map(|&index| locations[index].zone).collect();
                assert_eq!((indexes[0], zones[3]), (preferred, "zone-0"));
                assert!(zones[1] != "zone-0" && zones[2] != "zone-0" && zones[1] != zones[2]);
                host_loads[indexes[1] / 8] += 1;
            }
        }
        for (host, load) in host_loads.into_iter().enumerate() {
            assert!(
                host % 3 == 0 || (110..190).contains(&load),
                "{host_loads:?}"
            );
        }
    }

    #[test]
    fn second_edge_of_a_single_zone_is_on_another_host() {
        let edges = create_edges(2, 1);
        let locations = list_locations(&edges);
        for seed in 0..100 {
            assert!(select_spread_edges(3, &locations, seed)[1] >= 8);
        }
        assert_eq!(select_spread_edges(3, &locations[..2], 0), [1, 0]);
        assert!(select_spread_edges(0, &[], 0).is_empty());
    }
}
