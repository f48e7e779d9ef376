//! A compute node that returns with a function that was removed while it was cut off.

use nearfield_wire::link::Announcement;
use nearfield_wire::{ErrorCode, Peer, Role};

use crate::network::{Network, NodeId};
use crate::peers::*;

/// Removes `OCR`, and `PLAN` unless `keeps_plan`. Then it connects a node without a lease that lists both.
fn add_outdated_node(keeps_plan: bool) -> (Network, Zone, NodeId) {
    let (mut network, zone) = create_configured_zone(2, 2, |config| config.zone_size = 5);
    let mut current = create_announcement("1", 2);
    (current.functions).retain(|route| keeps_plan && route.function.to_string() == PLAN);
    for &node in &zone.computes {
        network.connect_nodes(zone.edges[0], node);
        network.send_announcement(node, current.clone());
    }
    network.advance_ms(10_000);
    let peer = Peer::new_node("outdated", Role::Compute, "quay");
    let node = network.add_peer(peer, &[&zone.routers[..], &zone.edges[..1]].concat());
    let mut outdated = create_announcement("1", 1);
    (outdated.functions.iter_mut()).for_each(|route| route.is_unconfirmed = true);
    network.send_announcement(node, outdated);
    (network, zone, node)
}

#[test]
fn a_later_epoch_without_the_function_overrules_it() {
    let (mut network, zone, _) = add_outdated_node(true);
    for device in zone.devices {
        network.send_call(device, &Call::new(1));
        network.assert_failure(device, ErrorCode::UnknownFunction);
    }
}

#[test]
fn no_router_confirms_the_last_function_of_a_site() {
    let (mut network, zone, node) = add_outdated_node(false);
    for id in 0..20 {
        for device in zone.devices {
            network.send_call(device, &Call::new(id));
            let job = expect_one(network.take_jobs(&[node]));
            network.send_result(&job);
            network.assert_failure(device, ErrorCode::Unavailable);
        }
        network.advance_ms(500);
    }
}

#[test]
fn an_edge_router_follows_a_zone_router_that_has_seen_the_removal() {
    let (mut network, zone) = create_zone(1, 1);
    let node = network.add_peer(
        Peer::new_node("outdated", Role::Compute, "quay"),
        &zone.edges[..1],
    );
    let mut outdated = create_announcement("1", 1);
    (outdated.functions.iter_mut()).for_each(|route| route.is_unconfirmed = true);
    network.send_announcement(node, outdated);
    let mut current = create_announcement("1", 2);
    current.functions.remove(0);
    network.send_announcement(zone.computes[0], current);
    network.send_call(zone.devices[0], &Call::new(1));
    network.assert_failure(zone.devices[0], ErrorCode::UnknownFunction);
}

#[test]
fn a_node_with_a_lease_and_no_function_overrules_the_last_function() {
    let (mut network, zone, node) = add_outdated_node(false);
    let mut current = Announcement::default();
    current.unlisted.has_lease = true;
    for &node in &zone.computes {
        network.send_announcement(node, current.clone());
    }
    for id in 0..20 {
        network.advance_ms(500);
        for device in zone.devices {
            network.send_call(device, &Call::new(id));
        }
        assert!(network.take_jobs(&[node]).is_empty());
    }
}
