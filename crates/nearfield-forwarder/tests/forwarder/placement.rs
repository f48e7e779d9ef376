//! The search for a long function's free slot, within and across zones.

use nearfield_forwarder::Placement;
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

fn get_replica(zone: &Zone, job: &Job) -> NodeId {
    zone.computes[usize::from(job.identity.compute_key().get_shard()) % zone.computes.len()]
}

#[test]
fn requests_spread_over_zone_routers_and_reach_the_in_zone_replica() {
    let (mut network, zone) = create_zone(3, 5);
    for id in 0..900 {
        let job = network.start_job(&zone, &Call::new(id));
        assert_eq!(job.node, get_replica(&zone, &job));
    }
    for &router in &zone.routers {
        assert!((240..360).contains(&network.get_statistics(router).requests));
    }
}

#[test]
fn least_loaded_placement_fills_nodes_evenly() {
    let (mut network, zone) =
        create_configured_zone(1, 4, |config| config.placement = Placement::LeastLoaded);
    for id in 0..20 {
        network.send_call(zone.devices[0], &Call::new_long(id));
    }
    for &node in &zone.computes {
        assert_eq!(network.take_jobs(&[node]).len(), 5);
    }
}

#[test]
fn search_covers_the_zone_then_another_zone_then_one_queue() {
    let (mut network, [quay, _], computes) = create_two_zones(2);
    let mut list_attempts = |id| {
        network.send_call(quay.devices[0], &Call::new_long(id));
        let mut attempts = Vec::new();
        while let Some(job) = network.take_jobs(&computes).pop() {
            attempts.push((
                quay.computes.contains(&job.node),
                job.flags.contains(InterestFlags::MAY_QUEUE),
            ));
            network.send_failure(&job, ErrorCode::Busy);
        }
        network.assert_failure(quay.devices[0], ErrorCode::Busy);
        attempts
    };
    assert_eq!(
        list_attempts(1),
        [
            (true, false),
            (true, false),
            (false, false),
            (false, false),
            (true, true)
        ]
    );
    // While every next hop is known to be full, a request costs one Interest.
    assert_eq!(list_attempts(2), [(true, true)]);
    network.assert_tables_empty();
}

#[test]
fn zones_that_spill_one_identity_to_each_other_do_not_wait_in_a_cycle() {
    let (mut network, zones, computes) = create_two_zones(1);
    for job in zones
        .each_ref()
        .map(|zone| network.start_job(zone, &Call::new_long(1)))
    {
        network.send_failure(&job, ErrorCode::Busy);
        network.advance_ms(210);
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
    let deleted_job = network.start_job(&yard, &Call::new_long(1));
    network.send_result(&deleted_job);
    let job = network.start_job(&quay, &Call::new_long(1));
    network.send_failure(&job, ErrorCode::Busy);
    expect_one(network.take_jobs(&yard.computes));
}

#[test]
fn zone_without_responsive_compute_nodes_uses_another_zone() {
    let (mut network, [quay, yard], _) = create_two_zones(1);
    network.set_paused(quay.computes[0], true);
    network.send_call(quay.devices[0], &Call::new_long(1));
    network.advance_ms(DETECTION_MS);
    let job = expect_one(network.take_jobs(&yard.computes));
    network.send_failure(&job, ErrorCode::Busy);
    let queued_job = expect_one(network.take_jobs(&yard.computes));
    assert!(queued_job.flags.contains(InterestFlags::MAY_QUEUE));
    network.run_with_progress(&queued_job, 5000);
    network.send_result(&queued_job);
    network.assert_result(quay.devices[0], 1);
}

#[test]
fn many_nodes_that_fall_silent_together_cost_one_extra_probe_timeout() {
    let (mut network, [quay, yard], _) = create_two_zones(20);
    quay.computes
        .iter()
        .for_each(|&node| network.set_paused(node, true));
    network.send_call(quay.devices[0], &Call::new_long(1));
    network.advance_ms(245);
    expect_one(network.take_jobs(&yard.computes));
}

#[test]
fn spill_to_a_silent_node_of_another_zone_returns_to_the_local_queue() {
    let (mut network, [quay, yard], _) = create_two_zones(1);
    network.set_paused(yard.computes[0], true);
    let job = network.start_job(&quay, &Call::new_long(1));
    network.send_failure(&job, ErrorCode::Busy);
    network.advance_ms(DETECTION_MS);
    assert!(
        expect_one(network.take_jobs(&quay.computes))
            .flags
            .contains(InterestFlags::MAY_QUEUE)
    );
}

#[test]
fn spill_does_not_wait_for_a_silent_node_when_its_neighbour_is_busy() {
    let (mut network, [quay, yard], _) = create_two_zones(2);
    let job = network.start_job(&quay, &Call::new_long(1));
    network.send_failure(&job, ErrorCode::Busy);
    let job = expect_one(network.take_jobs(&quay.computes));
    network.send_failure(&job, ErrorCode::Busy);
    let spilled_job = expect_one(network.take_jobs(&yard.computes));
    network.set_paused(spilled_job.node, true);
    network.advance_ms(DETECTION_MS);
    let retry = expect_one(network.take_jobs(&yard.computes));
    network.send_failure(&retry, ErrorCode::Busy);
    let queued_job = expect_one(network.take_jobs(&quay.computes));
    assert!(queued_job.flags.contains(InterestFlags::MAY_QUEUE));
}

#[test]
fn spill_is_not_retried_after_unavailable() {
    let (mut network, [quay, _], computes) = create_two_zones(3);
    network.send_call(quay.devices[0], &Call::new_long(1));
    for _ in 0..4 {
        let job = expect_one(network.take_jobs(&computes));
        network.send_failure(&job, ErrorCode::Unavailable);
    }
    network.assert_failure(quay.devices[0], ErrorCode::Unavailable);
}

#[test]
fn busy_without_a_lookup_is_not_final_after_the_last_allowed_failure() {
    let (mut network, zone) = create_zone(1, 5);
    let slow_job = network.start_job(&zone, &Call::new_long(1));
    assert!(!slow_job.flags.contains(InterestFlags::MAY_QUEUE));
    network.set_paused(slow_job.node, true);
    network.advance_ms(DETECTION_MS);
    for _ in 0..4 {
        let job = expect_one(network.take_jobs(&zone.computes));
        network.send_failure(&job, ErrorCode::Unavailable);
    }
    network.set_paused(slow_job.node, false);
    network.send_failure(&slow_job, ErrorCode::Busy);
    network.assert_failure(zone.devices[0], ErrorCode::Unavailable);
}

#[test]
fn busy_without_a_lookup_is_not_final_after_the_next_hops_close() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new_long(1));
    network.send_failure(&job, ErrorCode::Busy);
    network.disconnect_node(job.node);
    network.advance_ms(3100);
    network.assert_failure(zone.devices[0], ErrorCode::Unavailable);
}
