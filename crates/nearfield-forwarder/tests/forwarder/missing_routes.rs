//! Requests at a router that has just started or lost its next hops.

use nearfield_forwarder::LocalEvent;
use nearfield_wire::{ErrorCode, Peer, Role};

use crate::network::{Network, NodeId};
use crate::peers::*;

/// Returns an edge router without a next hop, and its device.
fn start_edge(network: &mut Network) -> (NodeId, NodeId) {
    let edge = network.add_peer(Peer::new_node("new-edge", Role::Edge, "quay"), &[]);
    (edge, network.add_peer(Peer::new_device("crane"), &[edge]))
}

#[test]
fn starting_edge_forwards_its_first_requests_when_it_has_routes() {
    let (mut network, zone) = create_zone(1, 1);
    let (edge, device) = start_edge(&mut network);
    let unknown_call = Call {
        function: "/port/unknown",
        ..Call::new(2)
    };
    for call in [Call::new(1), Call::new_stock(r#"{"id": 1}"#), unknown_call] {
        network.send_call(device, &call);
    }
    assert_eq!(network.submit_local(edge, &encode_params(1), &[]), None);
    network.advance_ms(1400);
    assert_eq!(network.take_replies(device), []);

    network.connect_nodes(edge, zone.routers[0]);
    network.assert_failure(device, ErrorCode::UnknownFunction);
    let job = expect_one(network.take_jobs(&zone.computes));
    assert_eq!(job.identity.as_ref().version, b"1");
    assert!(job.has_valid_digest);
    network.send_result(&job);
    assert_eq!(
        network.take_replies(device),
        [1, 1].map(|id| Ok(encode_params(id)))
    );
    let event = expect_one(network.take_local_events(edge));
    assert!(matches!(event, LocalEvent::Reply { reply: Ok(_), .. }));
    network.assert_tables_empty();
}

#[test]
fn edge_that_gets_no_route_keeps_deadlines_and_then_refuses_at_once() {
    let (mut network, _) = create_zone(1, 1);
    let (_, device) = start_edge(&mut network);
    network.send_call(device, &Call::new(1));
    network.send_call(
        device,
        &Call {
            lifetime_ms: 100,
            ..Call::new(2)
        },
    );
    network.advance_ms(100);
    network.assert_failure(device, ErrorCode::DeadlineExceeded);
    network.advance_ms(1402);
    network.assert_failure(device, ErrorCode::Unavailable);
    network.send_call(device, &Call::new(3));
    network.assert_failure(device, ErrorCode::Unavailable);
    network.assert_tables_empty();
}

#[test]
fn wait_for_a_route_counts_towards_the_progress_timeout() {
    let (mut network, zone) = create_zone(1, 1);
    let (edge, device) = start_edge(&mut network);
    network.send_call(device, &Call::new(1));
    network.advance_ms(1000);
    network.connect_nodes(edge, zone.routers[0]);
    network.advance_ms(2050);
    network.assert_failure(device, ErrorCode::ProgressTimeout);
}

#[test]
fn new_request_outlasts_the_restart_of_the_only_router_or_compute_node() {
    for is_router_lost in [false, true] {
        let (mut network, zone) = create_zone(1, 1);
        network.advance_ms(60_000);
        let (router, compute) = (zone.routers[0], zone.computes[0]);
        network.disconnect_node(if is_router_lost { router } else { compute });
        network.send_call(zone.devices[0], &Call::new(1));
        network.advance_ms(500);
        if is_router_lost {
            network.connect_nodes(zone.edges[0], router);
        }
        network.advance_ms(500);
        network.connect_nodes(compute, router);
        network.send_announcement(compute, create_announcement("2", 2));
        let job = expect_one(network.take_jobs(&zone.computes));
        assert_eq!(job.identity.as_ref().version, b"2");
        network.send_result(&job);
        network.assert_result(zone.devices[0], 1);
    }
}

#[test]
fn zone_router_keeps_an_interest_that_crossed_its_withdrawal() {
    let (mut network, zone) = create_zone(1, 1);
    network.set_paused(zone.routers[0], true);
    network.send_call(zone.devices[0], &Call::new(1));
    network.disconnect_node(zone.computes[0]);
    network.set_paused(zone.routers[0], false);
    network.connect_nodes(zone.computes[0], zone.routers[0]);
    network.send_announcement(zone.computes[0], create_announcement("1", 1));
    let job = expect_one(network.take_jobs(&zone.computes));
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
}

#[test]
fn edge_leaves_a_zone_router_that_withdraws_its_routes() {
    let (mut network, quay) = create_zone(1, 1);
    let job = network.start_job(&quay, &Call::new(1));
    let other = network.add_zone("yard", 1, 1);
    network.connect_nodes(quay.edges[0], other.routers[0]);
    network.disconnect_node(job.node);
    let retry = expect_one(network.take_jobs(&other.computes));
    network.send_result(&retry);
    network.assert_result(quay.devices[0], 1);
}

#[test]
fn zone_router_leaves_another_zone_that_withdraws_its_routes() {
    let (mut network, quay) = create_zone(1, 0);
    let computes = ["yard", "gate"].map(|name| {
        let zone = network.add_zone(name, 1, 1);
        network.connect_nodes(quay.routers[0], zone.routers[0]);
        zone.computes[0]
    });
    network.advance_ms(2000);
    network.send_call(quay.devices[0], &Call::new(1));
    let job = expect_one(network.take_jobs(&computes));
    network.disconnect_node(job.node);
    let retry = expect_one(network.take_jobs(&computes));
    network.send_result(&retry);
    network.assert_result(quay.devices[0], 1);
}

#[test]
fn backlog_of_images_is_forwarded_over_several_turns_without_delay() {
    let (mut network, zone) = create_zone(1, 1);
    let (edge, device) = start_edge(&mut network);
    for id in 0..100 {
        let content = bytes::Bytes::from(vec![id as u8; 64 << 10]);
        let attachments = vec![(nearfield_wire::compute_sha256(&content), content)];
        network.send_call(
            device,
            &Call {
                attachments,
                ..Call::new(id)
            },
        );
    }
    network.connect_nodes(edge, zone.routers[0]);
    let first_count = network.take_jobs(&zone.computes).len();
    assert!((1..50).contains(&first_count), "{first_count}");
    network.advance_ms(0);
    assert_eq!(first_count + network.take_jobs(&zone.computes).len(), 100);
}

#[test]
fn starting_edge_keeps_the_version_that_a_waiting_request_names() {
    let (mut network, zone) = create_zone(1, 1);
    let (edge, device) = start_edge(&mut network);
    for (id, version) in [(1, b"1"), (2, b"2")] {
        let mut call = Call::new(id);
        call.options.version = version;
        network.send_call(device, &call);
    }
    network.advance_ms(500);
    assert_eq!(network.take_replies(device), []);

    network.connect_nodes(edge, zone.routers[0]);
    network.assert_failure(device, ErrorCode::UnknownFunction);
    let job = expect_one(network.take_jobs(&zone.computes));
    assert_eq!(job.identity.as_ref().version, b"1");
    network.send_result(&job);
    network.assert_result(device, 1);
    network.assert_tables_empty();
}

#[test]
fn function_removal_completes_while_a_zone_router_is_paused() {
    let (mut network, zone) = create_zone(2, 1);
    network.advance_ms(1000);
    network.set_paused(zone.routers[0], true);
    let mut announcement = create_announcement("1", 2);
    (announcement.functions).retain(|route| route.function.to_string() != OCR);
    network.send_announcement(zone.computes[0], announcement);
    network.advance_ms(30_000);

    network.send_call(zone.devices[0], &Call::new(1));
    network.advance_ms(30_000);
    assert_eq!(
        expect_one(network.take_replies(zone.devices[0])),
        Err(ErrorCode::UnknownFunction),
        "the removed function is still listed"
    );
}

#[test]
fn a_function_that_one_node_withdraws_is_served_by_another_before_and_after_its_pause() {
    let (mut network, zone) = create_zone(1, 2);
    let mut announcement = create_announcement("1", 2);
    (announcement.functions).retain(|route| route.function.to_string() != OCR);
    network.send_announcement(zone.computes[0], announcement);
    for seed in [1, 2] {
        network.advance_ms(30_000);
        let job = network.start_job(&zone, &Call::new(seed));
        network.send_result(&job);
        network.assert_result(zone.devices[0], seed);
        network.set_paused(zone.computes[1], true);
        network.advance_ms(30_000);
        network.set_paused(zone.computes[1], false);
    }
}
