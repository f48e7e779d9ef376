//! Edge routers that forward straight to compute nodes.

use nearfield_forwarder::ForwarderConfig;
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::link::Announcement;
use nearfield_wire::{ErrorCode, InterestFlags};

use crate::network::Network;
use crate::peers::*;

/// Every compute node announces an address, and the edge routers' dials succeed.
fn create_direct_zone(
    compute_count: usize,
    configure: fn(&mut ForwarderConfig),
) -> (Network, Zone) {
    let (mut network, zone) = create_configured_zone(1, compute_count, configure);
    let announce_nodes = |network: &mut Network| {
        for (index, &node) in zone.computes.iter().enumerate() {
            let shards = (index as u16..SHARD_COUNT as u16)
                .step_by(compute_count)
                .collect();
            let address = index.to_string();
            network.send_announcement(
                node,
                Announcement {
                    shards,
                    address,
                    ..create_announcement("1", 1)
                },
            );
        }
    };
    announce_nodes(&mut network);
    for (index, &node) in zone.computes.iter().enumerate() {
        let dial = (format!("quay-compute-{index}"), Some(index.to_string()));
        assert_eq!(
            network
                .out
                .dials
                .iter()
                .filter(|other| **other == dial)
                .count(),
            2
        );
        zone.edges
            .iter()
            .for_each(|&edge| network.connect_nodes(edge, node));
    }
    announce_nodes(&mut network);
    (network, zone)
}

#[test]
fn short_requests_bypass_the_zone_router_and_meet_at_the_replica() {
    let (mut network, zone) = create_direct_zone(4, |_| {});
    for id in 0..20 {
        network.advance_ms(1000);
        zone.devices
            .iter()
            .for_each(|&device| network.send_call(device, &Call::new(id)));
        let jobs = network.take_jobs(&zone.computes);
        assert!(jobs.len() == 2 && jobs[0].node == jobs[1].node);
        jobs.iter().for_each(|job| network.send_result(job));
        zone.devices
            .iter()
            .for_each(|&device| network.assert_result(device, id));
    }
    assert_eq!(network.get_statistics(zone.routers[0]).requests, 0);
    network.start_job(
        &zone,
        &Call {
            function: PLAN,
            ..Call::new(0)
        },
    );
    assert_eq!(network.get_statistics(zone.routers[0]).requests, 1);
}

#[test]
fn zone_router_continues_the_search_and_then_overload_costs_one_interest() {
    let (mut network, zone) = create_direct_zone(3, |_| {});
    let replica = network.start_job(&zone, &Call::new(1));
    network.send_failure(&replica, ErrorCode::Busy);
    let mut nodes = Vec::new();
    while let Some(job) = network.take_jobs(&zone.computes).pop() {
        nodes.push((job.node, job.flags.contains(InterestFlags::MAY_QUEUE)));
        network.send_failure(&job, ErrorCode::Busy);
    }
    assert_eq!(nodes.pop(), Some((replica.node, true)));
    assert!(
        nodes
            .iter()
            .all(|&(node, may_queue)| node != replica.node && !may_queue)
    );
    network.assert_failure(zone.devices[0], ErrorCode::Busy);

    network.advance_ms(50);
    let job = network.start_job(&zone, &Call::new(2));
    assert!(job.flags.contains(InterestFlags::MAY_QUEUE));
    network.send_failure(&job, ErrorCode::Busy);
    network.assert_failure(zone.devices[0], ErrorCode::Busy);
    assert_eq!(network.get_statistics(zone.routers[0]).requests, 1);
}

#[test]
fn request_leaves_a_silent_replica_after_one_detection() {
    for id in 0..10 {
        let (mut network, zone) = create_direct_zone(3, |_| {});
        let replica = network.start_job(&zone, &Call::new(id));
        network.set_paused(replica.node, true);
        network.advance_ms(DETECTION_MS);
        let job = expect_one(network.take_jobs(&zone.computes));
        network.send_result(&job);
        network.assert_result(zone.devices[0], id);
    }
}

#[test]
fn request_leaves_a_silent_zone_within_250_ms() {
    let (mut network, zone) = create_direct_zone(3, |_| {});
    let yard = network.add_zone("yard", 1, 1);
    network.connect_nodes(zone.routers[0], yard.routers[0]);
    zone.computes
        .iter()
        .for_each(|&node| network.set_paused(node, true));
    network.send_call(zone.devices[0], &Call::new(1));
    network.advance_ms(250);
    expect_one(network.take_jobs(&yard.computes));
}

#[test]
fn requests_are_served_without_a_zone_router_until_the_version_lease_ends() {
    let (mut network, zone) = create_direct_zone(2, |_| {});
    network.disconnect_node(zone.routers[0]);
    assert!(
        network
            .out
            .dials
            .iter()
            .all(|(_, address)| address.is_some())
    );
    for function in [OCR, PLAN] {
        let job = network.start_job(
            &zone,
            &Call {
                function,
                ..Call::new(1)
            },
        );
        network.send_result(&job);
        network.assert_result(zone.devices[0], 1);
    }
    for id in 2..10 {
        network.advance_ms(1000);
        network.send_call(zone.devices[0], &Call::new(id));
        let jobs = network.take_jobs(&zone.computes);
        assert!(id < 6 || jobs.is_empty());
        jobs.iter().for_each(|job| network.send_result(job));
    }
}

#[test]
fn links_are_dropped_when_the_zone_outgrows_the_limit_or_a_node_leaves() {
    let (mut network, zone) = create_direct_zone(2, |config| config.max_direct_links = 2);
    network.out.dials.clear();
    network.disconnect_node(zone.computes[0]);
    assert_eq!(
        network.out.dials,
        [
            ("quay-compute-0".into(), None),
            ("quay-compute-0".into(), None)
        ]
    );
    for name in ["a", "b"] {
        let peer = nearfield_wire::Peer::new_node(name, nearfield_wire::Role::Compute, "quay");
        let node = network.add_peer(peer, &zone.routers);
        network.send_announcement(
            node,
            Announcement {
                address: name.into(),
                ..create_announcement("1", 1)
            },
        );
    }
    assert!(network.out.dials.contains(&("quay-compute-1".into(), None)));
}

#[test]
fn images_queue_at_the_replica_while_the_zone_router_is_congested() {
    let (mut network, zone) = create_direct_zone(1, |_| {});
    network.disconnect_node(zone.routers[0]);
    let peer = nearfield_wire::Peer::new_node("slow", nearfield_wire::Role::ZoneRouter, "quay");
    let router = network.add_peer(peer, &zone.edges[..1]);
    network.remove_forwarder(router);
    network.send_announcement(router, create_announcement("1", 1));
    let image = crate::blobs::create_content(64 << 10);
    let mut calls = (0..).map(|id| Call {
        attachments: vec![(nearfield_wire::compute_sha256(&image), image.clone())],
        ..Call::new(id)
    });
    // Returns whether the edge router asks the full replica to queue the next call.
    let mut send_image = |network: &mut Network| {
        network.advance_ms(10);
        let job = network.start_job(&zone, &calls.next().unwrap());
        network.send_failure(&job, ErrorCode::Busy);
        let retry = network.take_jobs(&zone.computes).pop();
        retry.is_some_and(|job| job.flags.contains(InterestFlags::MAY_QUEUE))
    };
    assert!((0..30).all(|_| !send_image(&mut network)));
    let mut old_jobs = network.take_jobs(&[router]);
    // The zone router answers old Interests, but reads new ones only every 400 ms.
    let queued_counts = [(); 3].map(|()| {
        network.set_paused(router, true);
        let is_queued = |_: &u32| {
            network.advance_ms(30);
            network.send_result(&old_jobs.pop().unwrap());
            send_image(&mut network)
        };
        let queued_count = (0..10).filter(is_queued).count();
        network.set_paused(router, false);
        queued_count
    });
    assert!(
        queued_counts[0] == 0 && queued_counts[2] >= 5,
        "{queued_counts:?}"
    );
}

#[test]
fn replica_is_avoided_for_2_s_after_an_outage() {
    let (mut network, zone) = create_direct_zone(2, |_| {});
    let node = network.start_job(&zone, &Call::new(0)).node;
    network.set_paused(node, true);
    network.advance_ms(DETECTION_MS);
    let job = expect_one(network.take_jobs(&zone.computes));
    network.send_result(&job);
    network.advance_ms(2500);
    network.set_paused(node, false);
    network.take_jobs(&zone.computes);
    let is_used = [1, 21].map(|first_id| {
        let nodes = Vec::from_iter((first_id..first_id + 20).map(|id| {
            let job = network.start_job(&zone, &Call::new(id));
            network.send_result(&job);
            job.node
        }));
        network.advance_ms(2000);
        nodes.contains(&node)
    });
    assert_eq!(is_used, [false, true]);
}
