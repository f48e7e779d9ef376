//! Edge routers that forward straight to compute nodes.

use nearfield_forwarder::ForwarderConfig;
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::link::Announcement;
use nearfield_wire::{ErrorCode, InterestFlags};

use crate::network::Network;
use crate::peers::*;

/// Every compute node announces an address, and the edge routers' dials succeed.
pub fn create_direct_zone(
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
fn short_request_queues_at_its_replica_and_costs_one_interest() {
    let (mut network, zone) = create_direct_zone(3, |_| {});
    for id in 0..100 {
        let job = network.start_job(&zone, &Call::new(id));
        assert!(job.flags.contains(InterestFlags::MAY_QUEUE));
        assert_eq!(job.node, zone.get_replica(&job));
        network.send_failure(&job, ErrorCode::Busy);
        network.assert_failure(zone.devices[0], ErrorCode::Busy);
    }
    assert_eq!(network.get_statistics(zone.routers[0]).requests, 0);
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
fn requests_are_served_without_a_zone_router() {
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
        let job = network.start_job(&zone, &Call::new(id));
        network.send_result(&job);
        network.assert_result(zone.devices[0], id);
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
