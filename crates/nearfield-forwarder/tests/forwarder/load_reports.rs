//! Selection from the delays that compute nodes report, and the readiness of a zone.

use nearfield_wire::ErrorCode;
use nearfield_wire::link::{CANNOT_SERVE, LinkMessage, STARTS_ON_DEMAND};

use crate::direct::create_direct_zone;
use crate::network::{Network, NodeId, parse_link_message};
use crate::peers::*;

const CALL_COUNT: usize = 400;

/// Sends distinct calls through both edge routers, and returns how many each node got.
fn count_jobs(network: &mut Network, zone: &Zone, create_call: fn(usize) -> Call) -> Vec<usize> {
    let mut counts = vec![0; zone.computes.len()];
    let first_id = network.get_statistics(zone.edges[0]).requests as usize;
    for id in first_id..first_id + CALL_COUNT {
        for device in zone.devices {
            network.send_call(device, &create_call(id));
        }
        let jobs = network.take_jobs(&zone.computes);
        assert!(jobs.iter().all(|job| job.node == jobs[0].node));
        counts[jobs[0].node - zone.computes[0]] += 1;
        jobs.iter().for_each(|job| network.send_result(job));
        for device in zone.devices {
            network.assert_result(device, id);
        }
    }
    counts
}

fn report_delays(network: &mut Network, zone: &Zone, delays_ms: &[u32]) {
    for (&node, &delay_ms) in zone.computes.iter().zip(delays_ms) {
        network.send_load_report(node, delay_ms);
    }
    network.advance_ms(200);
}

fn create_serving_zone(has_direct_links: bool) -> (Network, Zone) {
    let (mut network, zone) = match has_direct_links {
        true => create_direct_zone(4, |config| config.zone_node_count = 4),
        false => create_configured_zone(2, 4, |config| config.zone_node_count = 4),
    };
    report_delays(&mut network, &zone, &[10; 4]);
    network.advance_ms(2100);
    (network, zone)
}

fn is_ready(network: &mut Network, device: NodeId) -> bool {
    let face = network.list_faces(device)[0];
    network.send_frame(face, |buffer| LinkMessage::Probe(1).encode(buffer));
    let messages = network.take_frames(device, |_, frame| {
        Some(parse_link_message(frame)? == LinkMessage::NotReady)
    });
    assert!(messages == [false] || messages == [true, false]);
    messages.len() == 1
}

#[test]
fn slow_node_loses_its_share_by_degrees_until_it_recovers() {
    for has_direct_links in [false, true] {
        let (mut network, zone) = create_serving_zone(has_direct_links);
        let steps = [
            (25, 2000, 75..125),
            (60, 0, 45..85),
            (60, 200, 5..40),
            (60, 500, 0..5),
            (10, 800, 30..70),
            (10, 1000, 75..125),
        ];
        for (delay_ms, duration_ms, expected_counts) in steps {
            report_delays(&mut network, &zone, &[delay_ms]);
            network.advance_ms(duration_ms);
            let counts = count_jobs(&mut network, &zone, Call::new);
            assert!(expected_counts.contains(&counts[0]), "{counts:?}");
            assert!(counts.iter().all(|count| *count < 165), "{counts:?}");
        }
    }
}

#[test]
fn shared_delay_moves_no_request_and_sends_no_message() {
    let (mut network, zone) = create_serving_zone(true);
    report_delays(&mut network, &zone, &[900, 1000, 1100, 1200]);
    network.advance_ms(2000);
    for id in 0..100 {
        let job = network.start_job(&zone, &Call::new(id));
        assert_eq!(job.node, zone.get_replica(&job));
        network.send_result(&job);
    }
    network.advance_ms(4000);
    // Only the refresh of the versions remains, once a second.
    let get_timeout = |network: &Network| {
        nearfield_wire::Endpoint::poll_timeout(network.get_forwarder(zone.routers[0])).unwrap()
    };
    let mut timeout = get_timeout(&network);
    for _ in 0..3 {
        network.advance_ms((timeout - network.now).as_millis() as u64 + 100);
        let interval =
            get_timeout(&network) - std::mem::replace(&mut timeout, get_timeout(&network));
        assert_eq!(interval.as_millis(), 1000);
    }
}

#[test]
fn long_function_goes_to_the_only_node_with_a_free_slot() {
    let (mut network, zone) = create_serving_zone(true);
    report_delays(&mut network, &zone, &[40_000, 40_000, 10, 40_000]);
    network.advance_ms(200);
    let counts = count_jobs(&mut network, &zone, Call::new_long);
    assert!(counts[2] >= CALL_COUNT - 10, "{counts:?}");
}

#[test]
fn node_without_workers_gets_requests_only_while_no_node_of_its_zone_has_one() {
    let (mut network, zone) = create_serving_zone(true);
    report_delays(&mut network, &zone, &[STARTS_ON_DEMAND; 4]);
    let counts = count_jobs(&mut network, &zone, Call::new);
    assert!(counts.iter().all(|count| *count >= 75), "{counts:?}");
    assert!(is_ready(&mut network, zone.devices[0]));
    report_delays(&mut network, &zone, &[10]);
    assert_eq!(count_jobs(&mut network, &zone, Call::new)[0], CALL_COUNT);
    assert!(is_ready(&mut network, zone.devices[0]));
}

#[test]
fn node_that_cannot_serve_gets_nothing_and_then_ramps_up() {
    let (mut network, zone) = create_serving_zone(true);
    report_delays(&mut network, &zone, &[CANNOT_SERVE]);
    assert_eq!(count_jobs(&mut network, &zone, Call::new)[0], 0);
    report_delays(&mut network, &zone, &[10]);
    for (delay_ms, expected_counts) in [(0, 0..30), (700, 30..70), (1000, 75..125)] {
        network.advance_ms(delay_ms);
        let counts = count_jobs(&mut network, &zone, Call::new);
        assert!(expected_counts.contains(&counts[0]), "{counts:?}");
    }
}

#[test]
fn refusal_that_precedes_the_report_moves_the_request() {
    let (mut network, zone) = create_serving_zone(true);
    let job = network.start_job(&zone, &Call::new(1));
    network.send_refusal(&job, ErrorCode::Busy, Some(CANNOT_SERVE));
    let retry = expect_one(network.take_jobs(&zone.computes));
    assert_ne!(retry.node, job.node);
    network.send_result(&retry);
    network.assert_result(zone.devices[0], 1);
}

#[test]
fn zone_that_cannot_serve_uses_one_that_can_or_else_its_own_storage() {
    let (mut network, quay) = create_serving_zone(true);
    let others = ["yard", "gate"].map(|name| network.add_zone(name, 1, 1));
    for zone in &others {
        network.connect_nodes(quay.routers[0], zone.routers[0]);
    }
    report_delays(&mut network, &quay, &[CANNOT_SERVE; 4]);
    report_delays(&mut network, &others[0], &[CANNOT_SERVE]);
    for id in 0..20 {
        network.send_call(quay.devices[0], &Call::new(id));
        let job = expect_one(network.take_jobs(&others[1].computes));
        network.send_result(&job);
    }
    report_delays(&mut network, &others[1], &[CANNOT_SERVE]);
    let job = network.start_job(&quay, &Call::new(20));
    assert_eq!(job.node, quay.get_replica(&job));
}

#[test]
fn edge_router_is_ready_while_half_of_its_zone_can_serve() {
    for has_direct_links in [false, true] {
        let (mut network, zone) = create_serving_zone(has_direct_links);
        let device = zone.devices[0];
        report_delays(&mut network, &zone, &[CANNOT_SERVE; 2]);
        assert!(is_ready(&mut network, device));
        network.disconnect_node(zone.computes[3]);
        network.advance_ms(200);
        assert!(!is_ready(&mut network, device));
        report_delays(&mut network, &zone, &[10]);
        assert!(is_ready(&mut network, device));
        for &router in &zone.routers {
            network.disconnect_node(router);
        }
        network.advance_ms(5000);
        assert_eq!(is_ready(&mut network, device), has_direct_links);
        for &node in &zone.computes {
            network.set_paused(node, true);
        }
        network.advance_ms(5000);
        assert!(!is_ready(&mut network, device));
    }
}
