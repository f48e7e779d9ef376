//! Routers that have outlived a fork of the map, whose epoch is higher than the current one.

use nearfield_wire::link::{Announcement, VersionRoute};
use nearfield_wire::{ErrorCode, Peer, Role};

use crate::network::{Network, NodeId};
use crate::peers::*;
use crate::qualified_versions::{create_named_call, create_qualified_announcement};

fn create_forked_announcement() -> Announcement {
    create_qualified_announcement("aa", 9)
}

fn create_current_announcement() -> Announcement {
    create_qualified_announcement("bb", 5)
}

fn mark_unconfirmed(mut announcement: Announcement) -> Announcement {
    (announcement.functions.iter_mut()).for_each(|route| route.is_unconfirmed = true);
    announcement
}

/// Creates a zone whose routers have adopted `announcement`, and have cached its result of request 1.
fn create_forked_zone(router_count: usize, announcement: Announcement) -> (Network, Zone) {
    let (mut network, zone) = create_zone(router_count, 1);
    network.send_announcement(zone.computes[0], announcement);
    let job = network.start_job(&zone, &Call::new(1));
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
    (network, zone)
}

fn add_compute_node(network: &mut Network, zone: &Zone, announcement: Announcement) -> NodeId {
    let peer = Peer::new_node("restored", Role::Compute, "quay");
    let node = network.add_peer(peer, &zone.routers);
    network.send_announcement(node, announcement);
    node
}

/// Adds a zone of the current history, and links its zone router to those of `forked_zone`.
fn add_current_zone(network: &mut Network, forked_zone: &Zone, has_lease: bool) -> Zone {
    let zone = network.add_zone("yard", 1, 1);
    network.send_announcement(zone.computes[0], create_current_announcement());
    if !has_lease {
        let announcement = mark_unconfirmed(create_current_announcement());
        network.send_announcement(zone.computes[0], announcement);
    }
    for &router in &forked_zone.routers {
        network.connect_nodes(zone.routers[0], router);
    }
    zone
}

#[track_caller]
fn assert_unavailable(network: &mut Network, zone: &Zone) {
    for call in [Call::new(1), create_named_call(1, "1")] {
        network.send_call(zone.devices[0], &call);
        network.assert_failure(zone.devices[0], ErrorCode::Unavailable);
    }
}

/// Asserts that a request from `zone` runs the current code on one of `nodes`.
#[track_caller]
fn assert_current_code(network: &mut Network, zone: &Zone, nodes: &[NodeId], id: usize) {
    network.send_call(zone.devices[0], &Call::new(id));
    assert_eq!(network.take_replies(zone.devices[0]), []);
    let job = expect_one(network.take_jobs(nodes));
    assert_eq!(job.identity.as_ref().version, b"1#bb");
    network.send_result(&job);
    network.assert_result(zone.devices[0], id);
}

#[test]
fn surviving_routers_follow_a_node_with_a_lease_and_a_lower_epoch() {
    let (mut network, forked_zone) = create_forked_zone(2, create_forked_announcement());
    network.disconnect_node(forked_zone.computes[0]);
    let node = add_compute_node(&mut network, &forked_zone, create_current_announcement());
    let zone = add_current_zone(&mut network, &forked_zone, true);
    assert_current_code(&mut network, &forked_zone, &[node], 1);
    assert_current_code(&mut network, &zone, &zone.computes, 2);
}

#[test]
fn surviving_routers_ignore_a_forked_node_beside_a_node_with_a_lease() {
    let (mut network, zone) = create_forked_zone(2, create_forked_announcement());
    let announcement = mark_unconfirmed(create_forked_announcement());
    network.send_announcement(zone.computes[0], announcement);
    let node = add_compute_node(&mut network, &zone, create_current_announcement());
    assert_current_code(&mut network, &zone, &[node], 1);
}

#[test]
fn surviving_routers_refuse_a_function_until_the_current_nodes_have_leases() {
    let (mut network, forked_zone) = create_forked_zone(2, create_forked_announcement());
    network.disconnect_node(forked_zone.computes[0]);
    let announcement = mark_unconfirmed(create_current_announcement());
    let node = add_compute_node(&mut network, &forked_zone, announcement);
    let zone = add_current_zone(&mut network, &forked_zone, false);
    assert_unavailable(&mut network, &forked_zone);
    assert_current_code(&mut network, &zone, &zone.computes, 2);

    network.send_announcement(node, create_current_announcement());
    assert_current_code(&mut network, &forked_zone, &[node], 1);
}

#[test]
fn zones_of_two_histories_refuse_a_function_until_the_forked_node_exits() {
    for has_lease in [false, true] {
        let (mut network, forked_zone) = create_forked_zone(2, create_forked_announcement());
        let announcement = mark_unconfirmed(create_forked_announcement());
        network.send_announcement(forked_zone.computes[0], announcement);
        let zone = add_current_zone(&mut network, &forked_zone, has_lease);
        assert_unavailable(&mut network, &forked_zone);
        match has_lease {
            true => assert_current_code(&mut network, &zone, &zone.computes, 2),
            false => assert_unavailable(&mut network, &zone),
        }

        network.disconnect_node(forked_zone.computes[0]);
        network.send_announcement(zone.computes[0], create_current_announcement());
        assert_current_code(&mut network, &forked_zone, &zone.computes, 1);
        assert_current_code(&mut network, &zone, &zone.computes, 3);
    }
}

#[test]
fn the_last_announcement_of_a_paused_forked_node_overrules_no_other() {
    let current = create_current_announcement();
    for announcement in [mark_unconfirmed(current.clone()), current] {
        let (mut network, zone) = create_forked_zone(1, create_forked_announcement());
        network.set_paused(zone.computes[0], true);
        add_compute_node(&mut network, &zone, announcement);
        assert_unavailable(&mut network, &zone);
        network.advance_ms(DETECTION_MS);
        assert_unavailable(&mut network, &zone);
    }
}

#[test]
fn a_function_is_refused_while_two_histories_give_its_callee_different_code() {
    let add_calls = |mut announcement: Announcement| {
        announcement.functions[0].calls = [("1".into(), vec![PLAN.parse().unwrap()])].into();
        announcement.functions[0].qualified_versions.clear();
        announcement
    };
    let (mut network, zone) = create_forked_zone(1, add_calls(create_forked_announcement()));
    add_compute_node(
        &mut network,
        &zone,
        add_calls(create_current_announcement()),
    );
    assert_unavailable(&mut network, &zone);
}

/// Both versions are deployed. `terms` has the first map version and the branch of each term.
fn create_activation(active: &str, other: &str, epoch: u64, terms: &[(u64, u64)]) -> Announcement {
    let mut announcement = create_announcement(active, epoch);
    for route in &mut announcement.functions {
        route.lineage = terms.to_vec().into();
        route.other_versions.push(VersionRoute {
            version: other.into(),
            class: route.class,
            cost: Some(0),
            share_ppm: 0,
        });
    }
    announcement
}

#[track_caller]
fn assert_active_version(
    network: &mut Network,
    zone: &Zone,
    node: NodeId,
    id: usize,
    expected: &str,
) {
    network.send_call(zone.devices[0], &Call::new(id));
    let job = expect_one(network.take_jobs(&[node]));
    assert_eq!(job.identity.as_ref().version, expected.as_bytes());
}

/// No label has two codes, so only the lineages tell the restored node from one that has missed an
/// activation. The fork has had no election since the disks were copied, or two.
#[test]
fn surviving_routers_forget_an_activation_that_only_a_fork_has() {
    for forked_terms in [&[(1, 10)][..], &[(1, 10), (4, 11), (8, 12)]] {
        let forked = create_activation("2", "1", 9, forked_terms);
        let (mut network, forked_zone) = create_forked_zone(2, forked);
        network.disconnect_node(forked_zone.computes[0]);
        let current = create_activation("1", "2", 5, &[(1, 10), (4, 20)]);
        let zone = network.add_zone("yard", 1, 1);
        network.send_announcement(zone.computes[0], current.clone());
        for &router in &forked_zone.routers {
            network.connect_nodes(zone.routers[0], router);
        }
        assert_active_version(&mut network, &zone, zone.computes[0], 2, "1");
        let node = add_compute_node(&mut network, &forked_zone, current);
        assert_active_version(&mut network, &forked_zone, node, 1, "1");
    }
}

#[test]
fn routers_keep_an_activation_that_a_node_of_an_earlier_term_has_missed() {
    let latest = create_activation("2", "1", 9, &[(1, 10), (4, 11), (8, 12)]);
    let (mut network, zone) = create_forked_zone(2, latest);
    network.disconnect_node(zone.computes[0]);
    let outdated = create_activation("1", "2", 5, &[(1, 10), (4, 11)]);
    let node = add_compute_node(&mut network, &zone, outdated);
    assert_active_version(&mut network, &zone, node, 2, "2");
}
