//! Where a request goes, within and across zones.

use std::collections::BTreeMap;

use nearfield_wire::{ErrorCode, InterestFlags};

use crate::network::{Network, NodeId};
use crate::peers::*;

fn create_two_zones(compute_count: usize) -> (Network, [Zone; 2], Vec<NodeId>) {
    let (mut network, quay) = create_zone(1, compute_count);
    let yard = network.add_zone("yard", 1, compute_count);
    network.connect_nodes(quay.routers[0], yard.routers[0]);
    let computes = [&quay.computes[..], &yard.computes].concat();
    (network, [quay, yard], computes)
}

#[test]
fn requests_spread_over_zone_routers_and_reach_the_in_zone_replica() {
    let (mut network, zone) = create_zone(3, 5);
    for id in 0..900 {
        let job = network.start_job(&zone, &Call::new(id));
        assert_eq!(job.node, zone.get_replica(&job));
    }
    for &router in &zone.routers {
        assert!((240..360).contains(&network.get_statistics(router).requests));
    }
}

#[test]
fn zone_without_a_replica_sends_each_shard_to_one_node() {
    let (mut network, zone) = create_zone(1, 5);
    for &node in &zone.computes {
        network.send_announcement(node, create_announcement("1", 1));
    }
    let (mut executors, mut repeat_count) = (BTreeMap::new(), 0);
    for id in 0..900 {
        let job = network.start_job(&zone, &Call::new(id));
        if let Some(previous) = executors.insert(job.identity.compute_key().get_shard(), job.node) {
            assert_eq!(previous, job.node);
            repeat_count += 1;
        }
    }
    assert!(repeat_count > 50);
    for node in zone.computes {
        assert!(executors.values().filter(|other| **other == node).count() > 120);
    }
}

#[test]
fn busy_reply_from_a_queue_is_final() {
    let (mut network, [quay, _], computes) = create_two_zones(2);
    for call in [Call::new(1), Call::new_long(2)] {
        let job = network.start_job(&quay, &call);
        assert!(job.flags.contains(InterestFlags::MAY_QUEUE));
        network.send_refusal(&job, ErrorCode::Busy, Some(2000));
        network.assert_failure(quay.devices[0], ErrorCode::Busy);
        assert!(network.take_jobs(&computes).is_empty());
    }
    network.assert_tables_empty();
}

#[test]
fn zones_that_send_one_identity_to_each_other_do_not_wait_in_a_cycle() {
    let (mut network, zones, computes) = create_two_zones(1);
    for job in zones
        .each_ref()
        .map(|zone| network.start_job(zone, &Call::new(1)))
    {
        network.send_failure(&job, ErrorCode::Unavailable);
    }
    let crossed_jobs = network.take_jobs(&computes);
    assert_eq!(crossed_jobs.len(), 2);
    for job in crossed_jobs {
        assert!(job.flags.contains(InterestFlags::CROSSED_ZONE));
        network.send_result(&job);
    }
    for zone in zones {
        network.assert_result(zone.devices[0], 1);
    }
    network.assert_tables_empty();
}

#[test]
fn cleared_router_is_not_refilled_from_the_cache_of_another_zone() {
    let (mut network, [quay, yard], _) = create_two_zones(1);
    let deleted_job = network.start_job(&yard, &Call::new(1));
    network.send_result(&deleted_job);
    let job = network.start_job(&quay, &Call::new(1));
    network.send_failure(&job, ErrorCode::Unavailable);
    expect_one(network.take_jobs(&yard.computes));
}

#[test]
fn zone_without_responsive_compute_nodes_uses_another_zone() {
    let (mut network, [quay, yard], _) = create_two_zones(1);
    network.set_paused(quay.computes[0], true);
    network.send_call(quay.devices[0], &Call::new(1));
    network.advance_ms(DETECTION_MS);
    let job = expect_one(network.take_jobs(&yard.computes));
    network.run_with_progress(&job, 5000);
    network.send_result(&job);
    network.assert_result(quay.devices[0], 1);
}

#[test]
fn many_nodes_that_fall_silent_together_cost_one_detection_and_one_interest() {
    let (mut network, [quay, yard], _) = create_two_zones(20);
    quay.computes
        .iter()
        .for_each(|&node| network.set_paused(node, true));
    network.send_call(quay.devices[0], &Call::new(1));
    network.advance_ms(DETECTION_MS);
    expect_one(network.take_jobs(&yard.computes));
    assert_eq!(network.get_statistics(quay.routers[0]).forwarded, 2);
}

#[test]
fn unavailable_nodes_cost_a_bounded_number_of_interests() {
    let (mut network, [quay, _], computes) = create_two_zones(10);
    network.send_call(quay.devices[0], &Call::new(1));
    let mut job_count = 0;
    while let Some(job) = network.take_jobs(&computes).pop() {
        job_count += 1;
        network.send_failure(&job, ErrorCode::Unavailable);
    }
    assert_eq!(job_count, 4);
    network.assert_failure(quay.devices[0], ErrorCode::Unavailable);
}
