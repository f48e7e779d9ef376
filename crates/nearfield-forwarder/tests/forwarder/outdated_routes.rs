//! Routers whose list of functions has missed a change during a cut.

use nearfield_wire::link::{Announcement, VERSION_TTL};
use nearfield_wire::{ErrorCode, Peer, Role};

use crate::peers::*;

const TTL_MS: u64 = VERSION_TTL.as_millis() as u64;

/// Retires a site's last function while a host with a zone router and a compute node is cut off, and heals the
/// cut before that node has the current map. `has_lease` applies to the zone's other compute nodes.
fn assert_retired_function_is_not_served(has_lease: bool) {
    let mut current = Announcement::default();
    current.unlisted.has_lease = has_lease;
    let (mut network, zone) = create_configured_zone(1, 2, |config| config.zone_size = 5);
    let router = network.add_peer(Peer::new_node("cut-router", Role::ZoneRouter, "quay"), &[]);
    let node = network.add_peer(Peer::new_node("cut-node", Role::Compute, "quay"), &[router]);
    let mut outdated = create_announcement("1", 1);
    network.send_announcement(node, outdated.clone());
    network.advance_ms(1000);

    (outdated.functions.iter_mut()).for_each(|route| route.is_unconfirmed = true);
    network.send_announcement(node, outdated.clone());
    for &current_node in &zone.computes {
        network.send_announcement(current_node, current.clone());
    }
    network.advance_ms(2 * TTL_MS);

    for neighbour in [zone.routers[0], zone.edges[0], zone.edges[1]] {
        network.connect_nodes(router, neighbour);
    }
    network.connect_nodes(node, zone.routers[0]);
    network.send_announcement(node, outdated);
    for &current_node in &zone.computes {
        network.connect_nodes(router, current_node);
        network.send_announcement(current_node, current.clone());
    }
    for id in 0..20 {
        network.send_call(zone.devices[0], &Call::new(id));
        for job in network.take_jobs(&[node]) {
            network.send_result(&job);
        }
        network.advance_ms(500);
        let replies = network.take_replies(zone.devices[0]);
        assert!(
            replies.iter().all(Result::is_err),
            "an edge router has served the retired version"
        );
    }
}

#[test]
fn retired_last_function_of_a_site_is_not_served_after_a_cut_heals() {
    assert_retired_function_is_not_served(true);
}

#[test]
fn cut_off_edge_router_gives_a_retryable_error_for_a_new_function() {
    let (mut network, zone) = create_configured_zone(1, 2, |config| config.zone_size = 3);
    let mut earlier = create_announcement("1", 2);
    earlier
        .functions
        .retain(|route| route.function.to_string() == OCR);
    for &node in &zone.computes {
        network.send_announcement(node, earlier.clone());
    }
    // The compute node of the edge router's own host stays reachable, and loses its lease.
    let edge = network.add_peer(Peer::new_node("cut-edge", Role::Edge, "quay"), &[]);
    let node = network.add_peer(Peer::new_node("cut-node", Role::Compute, "quay"), &[edge]);
    let device = network.add_peer(Peer::new_device("crane"), &[edge]);
    network.send_announcement(node, earlier.clone());
    earlier.functions[0].is_unconfirmed = true;
    network.send_announcement(node, earlier);

    for &node in &zone.computes {
        network.send_announcement(node, create_announcement("1", 3));
    }
    network.advance_ms(2 * TTL_MS);
    let forwarder = network.get_forwarder(edge);
    assert!(forwarder.find_not_ready_reason(network.now).is_some());
    network.send_call(device, &Call::new_long(1));
    network.advance_ms(TTL_MS);
    let reply = expect_one(network.take_replies(device));
    assert_eq!(reply, Err(ErrorCode::Unavailable));
}

mod known_issues {
    /// Trigger: a site's last function is retired while a host is cut off. When the cut heals, no compute node
    /// of the zone has a lease, as during an outage of the controllers.
    ///
    /// Cause: the current nodes announce no route, so `remove_outdated_routes` has no epoch with which to
    /// overrule the returning host, and `remove_routes_of_empty_site` needs a lease. The other zone router
    /// adopts the route, and then passes `may_confirm_versions`. Both zone routers and the outdated node are a
    /// majority of five, although that node is the only source of the route.
    #[test]
    #[should_panic(expected = "an edge router has served the retired version")]
    fn retired_last_function_is_not_served_in_a_zone_without_leases() {
        super::assert_retired_function_is_not_served(false);
    }
}
