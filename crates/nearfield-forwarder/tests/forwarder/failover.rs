//! Closed, silent and draining next hops.

use nearfield_wire::link::{Announcement, LinkMessage};
use nearfield_wire::{ErrorCode, InterestFlags};

use crate::network::{Network, NodeId, parse_link_message};
use crate::peers::*;

fn find_active_router(network: &Network, zone: &Zone) -> NodeId {
    *zone
        .routers
        .iter()
        .find(|&&router| network.get_statistics(router).pit_entries > 0)
        .unwrap()
}

/// Starts request 1, pauses its compute node, and returns the first job and its replacement.
fn fail_over_compute(network: &mut Network, zone: &Zone) -> (Job, Job) {
    let job = network.start_job(zone, &Call::new(1));
    network.set_paused(job.node, true);
    network.advance_ms(DETECTION_MS);
    (job, expect_one(network.take_jobs(&zone.computes)))
}

#[test]
fn closed_next_hop_is_replaced_at_once() {
    for is_router_lost in [false, true] {
        let (mut network, zone) = create_zone(2, 2);
        let job = network.start_job(&zone, &Call::new(1));
        network.disconnect_node(if is_router_lost {
            find_active_router(&network, &zone)
        } else {
            job.node
        });
        let retry = expect_one(network.take_jobs(&zone.computes));
        network.send_result(&retry);
        network.assert_result(zone.devices[0], 1);
    }
}

#[test]
fn silent_node_gets_no_new_interest_until_it_answers() {
    let (mut network, zone) = create_zone(1, 2);
    let (job, retry) = fail_over_compute(&mut network, &zone);
    assert!((2..20).all(|id| network.start_job(&zone, &Call::new(id)).node == retry.node));
    network.set_paused(job.node, false);
    assert!((20..40).any(|id| network.start_job(&zone, &Call::new(id)).node == job.node));
}

#[test]
fn silent_zone_router_is_replaced_at_any_age_of_the_entry() {
    for age_ms in [0, 250, 30_000] {
        let (mut network, zone) = create_zone(2, 1);
        let job = network.start_job(&zone, &Call::new(1));
        network.run_with_progress(&job, age_ms);
        let router = find_active_router(&network, &zone);
        network.set_paused(router, true);
        network.advance_ms(DETECTION_MS);
        let retry = expect_one(network.take_jobs(&zone.computes));
        network.run_with_progress(&retry, 10_000);
        network.send_result(&job);
        network.send_result(&retry);
        network.set_paused(router, false);
        network.assert_result(zone.devices[0], 1);
        network.assert_tables_empty();
    }
}

#[test]
fn false_suspicion_of_the_only_next_hop_fails_no_request() {
    for is_router_slow in [false, true] {
        let (mut network, zone) = create_zone(1, 1);
        let slow_node = if is_router_slow {
            zone.routers[0]
        } else {
            zone.computes[0]
        };
        network.set_paused(slow_node, true);
        for id in 0..2 {
            network.send_call(zone.devices[0], &Call::new(id));
            network.advance_ms(1400);
        }
        network.set_paused(slow_node, false);
        for job in network.take_jobs(&zone.computes) {
            network.send_result(&job);
        }
        assert_eq!(
            network.take_replies(zone.devices[0]),
            [0, 1].map(|id| Ok(encode_params(id)))
        );
    }
}

#[test]
fn refusal_by_the_replacement_keeps_waiting_for_the_suspected_node() {
    for code in [ErrorCode::Busy, ErrorCode::Unavailable] {
        let (mut network, zone) = create_zone(1, 2);
        let (job, retry) = fail_over_compute(&mut network, &zone);
        network.send_failure(&retry, code);
        for queued_job in network.take_jobs(&zone.computes) {
            network.send_failure(&queued_job, code);
        }
        network.advance_ms(2000);
        network.set_paused(job.node, false);
        network.send_result(&job);
        network.assert_result(zone.devices[0], 1);
    }
}

#[test]
fn suspected_node_still_supplies_progress_and_the_result() {
    let (mut network, zone) = create_zone(1, 2);
    let (job, _) = fail_over_compute(&mut network, &zone);
    network.run_with_progress(&job, 10_000);
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
}

#[test]
fn progress_timeout_of_a_stalled_path_is_not_relayed_early() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new(1));
    network.advance_ms(500);
    network.send_progress(&job, 0);
    network.advance_ms(2790);
    network.send_failure(&job, ErrorCode::ProgressTimeout);
    let retry = expect_one(network.take_jobs(&zone.computes));
    network.send_result(&retry);
    network.assert_result(zone.devices[0], 1);
}

#[test]
fn failover_does_not_reset_the_progress_timeout() {
    let (mut network, zone) = create_zone(1, 2);
    fail_over_compute(&mut network, &zone);
    network.advance_ms(3002 - DETECTION_MS);
    network.assert_failure(zone.devices[0], ErrorCode::ProgressTimeout);
}

#[test]
fn progress_timeout_is_recorded_after_its_device_has_disconnected() {
    let (mut network, zone) = create_zone(1, 1);
    network.start_job(&zone, &Call::new(1));
    network.advance_ms(2990);
    network.disconnect_node(zone.devices[0]);
    network.advance_ms(100);
    let records = &network.get_forwarder(zone.edges[0]).get_observer().0;
    let codes = Vec::from_iter(records.iter().map(|(.., failure)| failure.code));
    assert_eq!(codes, [ErrorCode::ProgressTimeout]);
    assert_eq!(network.get_statistics(zone.edges[0]).failures, 1);
}

#[test]
fn entry_waits_for_its_only_compute_node_to_restart() {
    let (mut network, zone) = create_zone(1, 1);
    network.start_job(&zone, &Call::new(1));
    network.disconnect_node(zone.computes[0]);
    network.advance_ms(2000);
    network.send_call(zone.devices[1], &Call::new(2));
    network.assert_failure(zone.devices[1], ErrorCode::Unavailable);
    network.connect_nodes(zone.computes[0], zone.routers[0]);
    network.send_announcement(zone.computes[0], create_announcement("1", 2));
    let retry = expect_one(network.take_jobs(&zone.computes));
    network.send_result(&retry);
    network.assert_result(zone.devices[0], 1);

    network.start_job(&zone, &Call::new(3));
    network.disconnect_node(zone.computes[0]);
    network.advance_ms(3100);
    network.assert_failure(zone.devices[0], ErrorCode::Unavailable);
}

#[test]
fn router_without_compute_links_uses_its_sibling() {
    let (mut network, zone) = create_zone(2, 1);
    let job = network.start_job(&zone, &Call::new(1));
    network.close_link(job.face);
    network.deliver_frames();
    let retry = expect_one(network.take_jobs(&zone.computes));
    network.send_result(&retry);
    network.assert_result(zone.devices[0], 1);
}

#[test]
fn draining_nodes_finish_their_entries_and_get_no_new_ones() {
    let (mut network, zone) = create_zone(2, 2);
    let job = network.start_job(&zone, &Call::new(1));
    let router = find_active_router(&network, &zone);
    network.run_handler(router, |forwarder, now, out| {
        forwarder.start_drain(now, out)
    });
    network.send_announcement(
        job.node,
        Announcement {
            draining: true,
            ..create_announcement("1", 1)
        },
    );
    assert!((2..30).all(|id| network.start_job(&zone, &Call::new(id)).node != job.node));
    assert!(!network.get_forwarder(router).is_drained(network.now));
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
    assert!(network.get_forwarder(router).is_drained(network.now));
}

#[test]
fn request_that_a_draining_node_has_admitted_moves_as_admitted() {
    let (mut network, zone) = create_zone(1, 2);
    let job = network.start_job(&zone, &Call::new_long(1));
    assert!(!job.flags.contains(InterestFlags::ADMITTED));
    network.run_with_progress(&job, 1000);
    let announcement = Announcement {
        draining: true,
        ..create_announcement("1", 1)
    };
    network.send_announcement(job.node, announcement);
    network.send_failure(&job, ErrorCode::Busy);
    let moved_job = expect_one(network.take_jobs(&zone.computes));
    assert!(moved_job.flags.contains(InterestFlags::ADMITTED));
}

#[test]
fn request_from_another_zone_stays_admitted_after_a_drain() {
    let (mut network, zone) = create_zone(1, 0);
    let other_zones = ["yard", "gate"].map(|name| network.add_zone(name, 1, 1));
    for other_zone in &other_zones {
        network.connect_nodes(zone.routers[0], other_zone.routers[0]);
    }
    network.connect_nodes(other_zones[0].routers[0], other_zones[1].routers[0]);
    network.advance_ms(1000);
    let compute_nodes = other_zones.map(|other_zone| other_zone.computes[0]);
    network.send_call(zone.devices[0], &Call::new_long(1));
    let job = expect_one(network.take_jobs(&compute_nodes));
    network.run_with_progress(&job, 1000);

    let mut announcement = create_announcement("1", 1);
    announcement.draining = true;
    network.send_announcement(job.node, announcement);
    network.send_failure(&job, ErrorCode::Busy);
    let moved_job = expect_one(network.take_jobs(&compute_nodes));
    assert_ne!(moved_job.node, job.node);
    assert!(
        moved_job.flags.contains(InterestFlags::ADMITTED),
        "the moved request lacks ADMITTED"
    );
}

#[test]
fn draining_edge_tells_native_devices_and_answers_everyone_at_shutdown() {
    let (mut network, zone) = create_zone(1, 1);
    let devices = [zone.devices[0], network.add_devices(&zone, 1)[0]];
    let job = network.start_job(&zone, &Call::new(1));
    network.send_call(devices[1], &Call::new_stock(encode_params(1)));
    network.run_handler(zone.edges[0], |forwarder, now, out| {
        forwarder.start_drain(now, out)
    });
    network.run_with_progress(&job, 5000);
    assert!(!network.get_forwarder(zone.edges[0]).is_drained(network.now));
    let expected = LinkMessage::Announcement(Announcement {
        draining: true,
        ..Announcement::default()
    });
    let notices = devices.map(|device| {
        network.take_frames(device, |_, frame| {
            Some(parse_link_message(frame)? == expected)
        })
    });
    assert_eq!(notices, [vec![true], vec![]]);
    network.run_handler(zone.edges[0], |forwarder, now, out| {
        forwarder.shut_down(now, out)
    });
    network.deliver_frames();
    for device in devices {
        network.assert_failure(device, ErrorCode::Unavailable);
    }
}

#[test]
fn draining_edge_admits_only_interests_for_pending_work_after_the_grace_period() {
    let (mut network, zone) = create_zone(1, 1);
    let (device, edge) = (zone.devices[0], zone.edges[0]);
    let create_call = |id| Call {
        lifetime_ms: 60_000,
        ..Call::new_stock(encode_params(id))
    };
    network.run_handler(edge, |forwarder, now, out| forwarder.start_drain(now, out));
    let cached_job = network.start_job(&zone, &create_call(1));
    network.send_result(&cached_job);
    network.assert_result(device, 1);
    let job = network.start_job(&zone, &create_call(2));
    network.run_with_progress(&job, 6000);

    for call in [create_call(1), create_call(3), Call::new(4)] {
        network.send_call(device, &call);
        network.assert_failure(device, ErrorCode::Unavailable);
    }
    network.send_call(device, &create_call(2));
    assert_eq!(network.take_replies(device), []);
    network.send_result(&job);
    assert!(network.take_replies(device)[0].is_ok());
    assert!(network.get_forwarder(edge).is_drained(network.now));
}

#[test]
fn timeout_after_unavailable_reports_it_only_if_the_work_never_began() {
    for (running_ms, code) in [
        (0, ErrorCode::Unavailable),
        (500, ErrorCode::ProgressTimeout),
    ] {
        let (mut network, zone) = create_zone(1, 2);
        let job = network.start_job(&zone, &Call::new(1));
        network.run_with_progress(&job, running_ms);
        network.advance_ms(2000);
        network.send_failure(&job, ErrorCode::Unavailable);
        network.advance_ms(1100);
        network.assert_failure(zone.devices[0], code);
    }
}

#[test]
fn timeout_on_one_path_is_ignored_while_another_reports_progress() {
    let (mut network, zone) = create_zone(1, 2);
    let (job, retry) = fail_over_compute(&mut network, &zone);
    network.run_with_progress(&job, 3000);
    network.send_failure(&retry, ErrorCode::ProgressTimeout);
    network.run_with_progress(&job, 3000);
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
}
