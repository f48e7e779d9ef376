//! Who confirms a router's versions.

use nearfield_wire::link::{Announcement, NodeAddress, VERSION_TTL};
use nearfield_wire::{ErrorCode, Peer, Role};

use crate::network::{Network, NodeId};
use crate::peers::*;

const TTL_MS: u64 = VERSION_TTL.as_millis() as u64;

fn create_unconfirmed_announcement(version: &str, epoch: u64) -> Announcement {
    let mut announcement = create_announcement(version, epoch);
    (announcement.functions.iter_mut()).for_each(|route| route.is_unconfirmed = true);
    announcement
}

/// Creates a zone of two zone routers and three compute nodes, to which the edge router has links too.
fn create_linked_zone(has_leases: bool) -> (Network, Zone) {
    let (mut network, zone) = create_configured_zone(2, 3, |config| config.zone_size = 5);
    for &node in &zone.computes {
        network.connect_nodes(zone.edges[0], node);
        let announcement = match has_leases {
            true => create_announcement("1", 1),
            false => create_unconfirmed_announcement("1", 1),
        };
        network.send_announcement(node, announcement);
    }
    (network, zone)
}

/// Returns whether the device gets the result that a compute node sends for a new request.
fn is_served(network: &mut Network, zone: &Zone) -> bool {
    network.send_call(
        zone.devices[0],
        &Call::new(network.now.as_millis() as usize),
    );
    for job in network.take_jobs(&zone.computes) {
        network.send_result(&job);
    }
    match expect_one(network.take_replies(zone.devices[0])) {
        Ok(_) => true,
        Err(ErrorCode::Unavailable) => false,
        Err(code) => panic!("the call has failed with {code:?}"),
    }
}

fn is_ready(network: &Network, router: NodeId) -> bool {
    (network
        .get_forwarder(router)
        .find_not_ready_reason(network.now))
    .is_none()
}

fn pause_nodes(network: &mut Network, nodes: &[NodeId]) {
    nodes
        .iter()
        .for_each(|node| network.set_paused(*node, true));
}

/// Starts a router whose `neighbours` include the scripted `nodes`, which announce version 1.
fn start_router(
    network: &mut Network,
    role: Role,
    name: &str,
    neighbours: &[NodeId],
    nodes: &[NodeId],
) -> NodeId {
    let router = network.add_peer(
        Peer::new_node(name, role, "quay"),
        &[neighbours, nodes].concat(),
    );
    for &node in nodes {
        network.send_announcement(node, create_unconfirmed_announcement("1", 1));
    }
    router
}

#[test]
fn one_node_with_a_lease_confirms_the_versions_without_any_zone_router() {
    let (mut network, zone) = create_linked_zone(true);
    pause_nodes(
        &mut network,
        &[&zone.routers[..], &zone.computes[1..]].concat(),
    );
    for _ in 0..30 {
        network.advance_ms(1000);
        assert!(is_ready(&network, zone.edges[0]));
    }
    assert!(is_served(&mut network, &zone));
}

#[test]
fn most_of_a_zone_confirms_the_versions_without_a_lease() {
    for lost_router_count in 0..=2 {
        let (mut network, zone) = create_linked_zone(false);
        let lost_nodes = [
            &zone.routers[..lost_router_count],
            &zone.computes[lost_router_count + 1..],
        ];
        pause_nodes(&mut network, &lost_nodes.concat());
        for _ in 0..30 {
            network.advance_ms(1000);
            assert!(is_ready(&network, zone.edges[0]));
        }
        assert!(is_served(&mut network, &zone));
    }
}

#[test]
fn a_host_that_is_cut_off_from_its_zone_stops_serving_within_the_ttl() {
    let (mut network, zone) = create_linked_zone(false);
    pause_nodes(
        &mut network,
        &[&zone.routers[1..], &zone.computes[1..]].concat(),
    );
    network.advance_ms(TTL_MS);
    for _ in 0..30 {
        assert!(!is_ready(&network, zone.edges[0]) && !is_ready(&network, zone.routers[0]));
        assert!(!is_served(&mut network, &zone));
        network.advance_ms(1000);
    }
    network.set_paused(zone.computes[1], false);
    network.advance_ms(2000);
    assert!(is_served(&mut network, &zone));
}

#[test]
fn the_majority_counts_the_members_that_the_cluster_file_lacks() {
    let (mut network, zone) = create_configured_zone(1, 6, |config| config.zone_size = 3);
    for &node in &zone.computes {
        network.send_announcement(node, create_unconfirmed_announcement("1", 1));
    }
    pause_nodes(&mut network, &zone.computes[2..]);
    network.advance_ms(TTL_MS);
    assert!(!is_ready(&network, zone.edges[0]) && !is_ready(&network, zone.routers[0]));
    network.set_paused(zone.computes[2], false);
    network.advance_ms(2000);
    assert!(is_ready(&network, zone.edges[0]));
}

#[test]
fn a_restarted_router_counts_the_members_in_its_nodes_maps() {
    for (member_count, expected) in [(3, true), (4, false)] {
        let (mut network, zone) = create_configured_zone(1, 2, |config| config.zone_size = 3);
        network.disconnect_node(zone.routers[0]);
        let peer = Peer::new_node("new-router", Role::ZoneRouter, "quay");
        let router = network.add_peer(peer, &zone.computes);
        let members = (0..member_count).map(|index| NodeAddress {
            name: format!("quay-{}-{index}", Role::Compute),
            address: String::new(),
        });
        let announcement = Announcement {
            next_hops: members.collect(),
            ..create_unconfirmed_announcement("1", 1)
        };
        for &node in &zone.computes {
            network.send_announcement(node, announcement.clone());
        }
        network.advance_ms(TTL_MS);
        assert_eq!(is_ready(&network, router), expected);
    }
}

#[test]
fn the_majority_does_not_count_removed_nodes() {
    let (mut network, zone) = create_configured_zone(1, 2, |config| config.zone_size = 3);
    for (member_count, has_lease, expected) in [
        (8, true, true),
        (2, true, true),
        (2, false, true),
        (8, false, false),
        (2, false, false),
    ] {
        let mut announcement = create_announcement("1", 1);
        (announcement.functions.iter_mut()).for_each(|route| route.is_unconfirmed = !has_lease);
        announcement.next_hops = Vec::from_iter((0..member_count).map(|index| NodeAddress {
            name: format!("quay-{}-{index}", Role::Compute),
            address: String::new(),
        }));
        for &node in &zone.computes {
            network.send_announcement(node, announcement.clone());
        }
        network.advance_ms(2 * TTL_MS);
        assert_eq!(
            is_ready(&network, zone.routers[0]),
            expected,
            "{member_count} members"
        );
    }
}

#[test]
fn an_unconfirmed_router_denies_no_function_or_version() {
    let (mut network, zone) = create_configured_zone(1, 2, |config| config.zone_size = 3);
    let mut announcement = create_announcement("1", 2);
    announcement.functions.truncate(1);
    for &node in &zone.computes {
        network.send_announcement(node, announcement.clone());
    }
    let mut named_call = Call::new(1);
    named_call.options.version = b"2";
    for expected in [ErrorCode::UnknownFunction, ErrorCode::Unavailable] {
        network.advance_ms(2 * TTL_MS);
        for call in [&Call::new_long(1), &named_call] {
            network.send_call(zone.devices[0], call);
            network.assert_failure(zone.devices[0], expected);
        }
        pause_nodes(&mut network, &zone.computes);
    }
}

#[test]
fn a_zone_router_passes_on_the_age_of_its_confirmation() {
    let (mut network, zone) = create_configured_zone(1, 2, |config| config.zone_size = 3);
    pause_nodes(&mut network, &zone.computes);
    network.advance_ms(TTL_MS);
    assert!(!is_ready(&network, zone.edges[0]));
    // The edge router does not wait for its next probe.
    network.set_paused(zone.computes[0], false);
    assert!(is_ready(&network, zone.edges[0]));
}

#[test]
fn a_partitioned_zone_keeps_its_routes_after_all_its_routers_restart() {
    let (mut network, zone) = create_linked_zone(false);
    for &router in zone.routers.iter().chain(&zone.edges) {
        network.disconnect_node(router);
    }
    let router = start_router(
        &mut network,
        Role::ZoneRouter,
        "new-router",
        &[],
        &zone.computes,
    );
    let edge = start_router(&mut network, Role::Edge, "new-edge", &[router], &[]);
    network.advance_ms(1);
    assert!(is_ready(&network, edge));
}

#[test]
fn restarted_zone_routers_have_no_vote_for_a_node_that_has_missed_an_activation() {
    let (mut network, zone) = create_linked_zone(false);
    let stale_nodes = &zone.computes[..1];
    for &router in zone.routers.iter().chain(&zone.edges) {
        network.disconnect_node(router);
    }
    let first = start_router(&mut network, Role::ZoneRouter, "first", &[], stale_nodes);
    let second = start_router(
        &mut network,
        Role::ZoneRouter,
        "second",
        &[first],
        stale_nodes,
    );
    let edge = start_router(
        &mut network,
        Role::Edge,
        "edge",
        &[first, second],
        stale_nodes,
    );
    for _ in 0..30 {
        network.advance_ms(500);
        assert!(
            ![first, second, edge]
                .iter()
                .any(|router| is_ready(&network, *router))
        );
    }
}

mod known_issues {
    use super::*;

    /// The compute nodes are only half of the zone, and an activation may have reached the other half.
    #[test]
    #[should_panic(expected = "the restarted edge router is unconfirmed")]
    fn a_partitioned_zone_of_two_hosts_serves_after_both_zone_routers_restart() {
        let (mut network, zone) = create_configured_zone(2, 2, |config| config.zone_size = 4);
        for &router in zone.routers.iter().chain(&zone.edges) {
            network.disconnect_node(router);
        }
        let nodes = &zone.computes;
        let first = start_router(&mut network, Role::ZoneRouter, "first", &[], nodes);
        let second = start_router(&mut network, Role::ZoneRouter, "second", &[first], nodes);
        let edge = start_router(&mut network, Role::Edge, "edge", &[first, second], nodes);
        network.advance_ms(TTL_MS);
        assert!(
            is_ready(&network, edge),
            "the restarted edge router is unconfirmed"
        );
    }
}
