//! Chooses each incarnation's witnesses.
//!
//! A holder's witnesses come from its own zone and the next two, at fixed offsets from its own
//! index in its zone. Duties are therefore even, and no small set of nodes witnesses only itself.
//! The offsets differ for each pair of zones, so that two holders rarely share two witnesses.

use std::collections::BTreeMap;

use crate::lease::Grantor;
use crate::map::*;

const WITNESS_COUNT: usize = 3;

pub(super) fn assign_witnesses(grantor: &Grantor, draft: &mut Draft) {
    // Nodes that are down keep their index, so that a failure changes only the sets that named it.
    let mut zones: BTreeMap<&str, Vec<Option<Incarnation>>> = BTreeMap::new();
    for node in draft.get_nodes() {
        if node.state == NodeState::Member || node.get_live_incarnation().is_some() {
            zones
                .entry(&node.zone)
                .or_default()
                .push(node.get_live_incarnation());
        }
    }
    let may_witness_itself = zones.values().map(Vec::len).sum::<usize>() <= WITNESS_COUNT;
    let zones: Vec<_> = zones
        .into_values()
        .filter(|zone| zone.iter().any(Option::is_some))
        .collect();

    for (zone_index, zone) in zones.iter().enumerate() {
        for (node_index, holder) in zone.iter().enumerate() {
            let Some(record) = holder.and_then(|holder| draft.get_record(holder)) else {
                continue;
            };
            let holder = record.incarnation;
            let mut members = choose_witnesses(&zones, zone_index, node_index, holder);
            if may_witness_itself {
                members.push(holder);
            }
            members.sort_unstable();
            let sets = grantor.compute_witness_sets(record, members, draft.get_version());
            if sets != record.witness_sets
                && let Some(record) = draft.edit_record(holder)
            {
                record.witness_sets = sets;
            }
        }
    }
}

fn choose_witnesses(
    zones: &[Vec<Option<Incarnation>>],
    zone_index: usize,
    node_index: usize,
    holder: Incarnation,
) -> Members {
    // With two zones the other one supplies two witnesses, so that it can fence this one alone.
    let preferred_distances = [1, if zones.len() == 2 { 1 } else { 2 }, 0];
    let fallback_distances = (1..=zones.len()).cycle().take(WITNESS_COUNT * zones.len());
    let mut members = Members::new();
    for distance in preferred_distances.into_iter().chain(fallback_distances) {
        let witness_zone_index = (zone_index + distance) % zones.len();
        let zone = &zones[witness_zone_index];
        let offset = 1 + zone_index * witness_zone_index;
        let start_index = (node_index * zone.len() / zones[zone_index].len() + offset) % zone.len();
        let mut candidates = zone[start_index..]
            .iter()
            .chain(&zone[..start_index])
            .flatten()
            .copied();
        let witness =
            candidates.find(|candidate| *candidate != holder && !members.contains(candidate));
        members.extend(witness);
        if members.len() == WITNESS_COUNT {
            break;
        }
    }
    members
}
