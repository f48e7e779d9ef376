//! An exhaustive search over the gaps that releases up to 0.6.0, which chose other observers, may have
//! recorded. The production check then runs on the replica's disk, under the migrated map.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nearfield_membership::migration::released;
use nearfield_membership::*;
use nearfield_wire::Time;
use serde_json::Value;

use super::polls::{PolledShards, Polls};
use super::survivor::SurvivorCheck;
use crate::MemoryStorage;
use crate::database::Database;
use crate::message::GapHistory;

/// The rule of releases 0.4.0 to 0.6.0, whose quorums were the same as today's.
fn select_released_observers(map: &ClusterMap, replica: NodeId) -> Observers {
    let (later, earlier): (Vec<_>, Vec<_>) = (map.get_nodes().iter())
        .filter(|node| node.id != replica)
        .partition(|node| node.id > replica);
    let mut zone_counts = BTreeMap::<&str, usize>::new();
    let mut ranking = Vec::from_iter(later.into_iter().chain(earlier).map(|node| {
        let count = zone_counts.entry(&node.zone).or_default();
        *count += 1;
        ((node.zone == map[replica].zone, *count), node.id)
    }));
    ranking.sort_by_key(|(rank, _)| *rank);
    Observers {
        nodes: ranking.iter().take(6).map(|(_, node)| *node).collect(),
    }
}

fn create_map(node_count: usize, zone_count: usize) -> ClusterMap {
    let descriptors = (0..node_count).map(|index| NodeDescriptor {
        name: index.to_string(),
        zone: (index % zone_count).to_string(),
        address: String::new(),
        is_witness: false,
    });
    ClusterMap::new_running(descriptors.collect(), DEFAULT_COPYSET_WIDTH).unwrap()
}

fn list_write_quorums(observers: &Observers) -> impl Iterator<Item = BTreeSet<NodeId>> {
    (0_u32..1 << observers.nodes.len())
        .filter(|bits| bits.count_ones() as usize == observers.get_write_quorum())
        .map(|bits| {
            let nodes = observers.nodes.iter().enumerate();
            let selected = nodes.filter(|(index, _)| bits >> index & 1 == 1);
            selected.map(|(_, node)| *node).collect()
        })
}

/// Returns whether the disk of `replica` excludes a gap when all but `silent_nodes` deny one.
fn is_gap_excluded(
    map: &ClusterMap,
    replica: NodeId,
    stored_observers: &Observers,
    silent_nodes: &BTreeSet<NodeId>,
) -> bool {
    let (member, local) = (Incarnation::new(replica, 1), Incarnation::new(replica, 2));
    let mut copysets = map.get_copysets().iter();
    let copyset = copysets.find(|copyset| copyset.has_member(member)).unwrap();
    let database = Database::open(MemoryStorage::new(), map, local).unwrap();
    let mut polls = Polls::load(Time::ZERO, local, map, &database).unwrap();
    let polled = PolledShards {
        shards: [copyset.shards.clone()].into_iter().collect(),
        observer_sets: vec![stored_observers.clone()],
        holder_change_count: 0,
    };
    polls.stored.insert(member.generation, polled);
    let next = Reconfiguration {
        configuration: copyset.current.clone(),
        phase: Phase::Copying,
        recovery: Recovery::Survivor,
        sources: Members::from_iter([local]),
        returned_disks: Members::new(),
        receivers: Members::new(),
        missing_disks: Vec::new(),
    };
    let (mut check, observers) = SurvivorCheck::start(&polls, map, copyset, &next, local);
    for observer in observers {
        if !silent_nodes.contains(&observer.node) {
            let history = GapHistory {
                uptime: Duration::ZERO,
                reports: Vec::new(),
            };
            check.record_history(Time::ZERO, &polls, observer, history);
        }
    }
    check.get_decision(false) == Some(true)
}

/// Describes a recorded gap that a disk excludes, if `read_map` decodes the earlier release's map. The
/// disk has missed no join, or one.
fn find_excluded_gap(read_map: fn(Value) -> ClusterMap) -> Option<String> {
    for (node_count, zone_count) in
        (3..=16).flat_map(|nodes| (1..=4).map(move |zones| (nodes, zones)))
    {
        let polled_map = create_map(node_count, zone_count);
        for join_count in [0, 1] {
            let last_map = create_map(node_count + join_count, zone_count);
            let mut json = serde_json::to_value(&last_map).unwrap();
            json["holder_change_count"] = join_count.into();
            let map = read_map(json);
            for replica in polled_map.get_nodes().iter().map(|node| node.id) {
                let stored = select_released_observers(&polled_map, replica);
                let is_excluded = |nodes: &_| is_gap_excluded(&map, replica, &stored, nodes);
                assert!(join_count > 0 || is_excluded(&BTreeSet::new()));
                let last = select_released_observers(&last_map, replica);
                let mut quorums = list_write_quorums(&stored).chain(list_write_quorums(&last));
                if let Some(quorum) = quorums.find(is_excluded) {
                    return Some(format!(
                        "{node_count} + {join_count} nodes in {zone_count} zones: {replica:?} misses {quorum:?}"
                    ));
                }
            }
        }
    }
    None
}

#[test]
fn no_disk_excludes_a_gap_that_an_earlier_release_has_recorded() {
    let migrate_map = |json| {
        serde_json::from_value::<released::ClusterMap>(json)
            .unwrap()
            .into()
    };
    assert_eq!(find_excluded_gap(migrate_map), None);
}

#[test]
fn a_disk_excludes_such_a_gap_unless_the_migration_counts_as_a_change_of_observers() {
    let gap = find_excluded_gap(|json| serde_json::from_value(json).unwrap());
    println!("{}", gap.expect("the search finds a counterexample"));
}
