//! Progress, deadlines and timers.

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{ErrorCode, InterestFlags};

use crate::network::parse_link_message;
use crate::peers::*;

#[test]
fn retries_every_four_seconds_join_one_ninety_second_job() {
    let (mut network, zone) = create_zone(2, 3);
    let devices = network.add_devices(&zone, 100);
    let call = Call {
        lifetime_ms: 4000,
        ..Call::new(1)
    };
    let job = network.start_job(&zone, &call);
    for round in 0..23 {
        devices
            .iter()
            .for_each(|&device| network.send_call(device, &call));
        if round < 22 {
            network.run_with_progress(&job, 4000);
            devices
                .iter()
                .for_each(|&device| network.assert_failure(device, ErrorCode::DeadlineExceeded));
        }
    }
    network.run_with_progress(&job, 2000);
    network.send_result(&job);
    devices
        .iter()
        .for_each(|&device| network.assert_result(device, 1));
    assert!(network.take_jobs(&zone.computes).is_empty());
    network.assert_tables_empty();
}

#[test]
fn failure_comes_three_seconds_after_the_last_advance_and_names_the_node() {
    let (mut network, zone) = create_zone(2, 1);
    let job = network.start_job(&zone, &Call::new(1));
    network.run_with_progress(&job, 5000);
    network.advance_ms(2000);
    network.send_progress(&job, 2000);
    network.advance_ms(999);
    assert_eq!(network.take_replies(zone.devices[0]), []);
    network.advance_ms(3);
    network.assert_failure(zone.devices[0], ErrorCode::ProgressTimeout);
    let (.., failure) = &network.get_forwarder(zone.edges[0]).get_observer().0[0];
    assert_eq!(failure.node.as_deref(), Some("quay-compute-0"));
    network.assert_tables_empty();
}

#[test]
fn each_waiter_has_its_own_deadline() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(
        &zone,
        &Call {
            lifetime_ms: u64::MAX,
            ..Call::new(1)
        },
    );
    let device = network.add_devices(&zone, 1)[0];
    for lifetime_ms in [30, 100, 2000] {
        network.send_call(
            device,
            &Call {
                lifetime_ms,
                ..Call::new(1)
            },
        );
        network.advance_ms(lifetime_ms * 9 / 10);
        assert_eq!(network.take_replies(device), []);
        network.advance_ms(lifetime_ms / 10);
        network.assert_failure(device, ErrorCode::DeadlineExceeded);
    }
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
    assert_eq!(network.take_replies(device), []);
}

#[test]
fn entry_outlives_all_its_waiters() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new(1));
    network.disconnect_node(zone.devices[0]);
    network.run_with_progress(&job, 10_000);
    network.connect_nodes(zone.devices[0], zone.edges[0]);
    network.send_call(zone.devices[0], &Call::new(1));
    assert!(network.take_jobs(&zone.computes).is_empty());
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
    network.assert_tables_empty();
}

#[test]
fn timers_and_messages_of_an_earlier_entry_do_not_affect_a_later_one() {
    let (mut network, zone) = create_zone(1, 1);
    let old_job = network.start_job(
        &zone,
        &Call {
            lifetime_ms: 2500,
            ..Call::new(1)
        },
    );
    network.advance_ms(2000);
    network.send_failure(&old_job, ErrorCode::FunctionError);
    network.assert_failure(zone.devices[0], ErrorCode::FunctionError);
    let job = network.start_job(&zone, &Call::new(1));
    network.send_failure(&old_job, ErrorCode::FunctionError);
    network.advance_ms(2900);
    network.send_result(&job);
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
}

#[test]
fn paused_router_reads_queued_progress_before_it_expires_an_entry() {
    let (mut network, zone) = create_zone(2, 1);
    let job = network.start_job(&zone, &Call::new(1));
    network.set_paused(zone.edges[0], true);
    network.run_with_progress(&job, 8000);
    network.set_paused(zone.edges[0], false);
    network.run_with_progress(&job, 1000);
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
    assert_eq!(network.get_statistics(zone.edges[0]).suspicions, 0);
}

#[test]
fn only_devices_that_ask_receive_progress() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new(1));
    network.send_call(
        zone.devices[1],
        &Call {
            flags: InterestFlags::NATIVE | InterestFlags::PROGRESS,
            ..Call::new(1)
        },
    );
    network.run_with_progress(&job, 500);
    network.advance_ms(2000);
    let reports = zone.devices.map(|device| {
        network.take_frames(device, |_, frame| match parse_link_message(frame)? {
            LinkMessage::Progress(reports) => Some((reports[0].token, reports[0].fraction)),
            _ => None,
        })
    });
    assert_eq!(reports, [vec![], vec![(1, Some(0.5)); 2]]);
}

#[test]
fn ten_thousand_waiters_fail_together_and_their_retries_merge() {
    let (mut network, zone) = create_zone(1, 1);
    for _ in 0..2 {
        for token in 0..10_000u64 {
            network.send_call(
                zone.devices[0],
                &Call {
                    token: token.to_be_bytes().into(),
                    ..Call::new(1)
                },
            );
        }
        let job = expect_one(network.take_jobs(&zone.computes));
        network.send_failure(&job, ErrorCode::FunctionError);
        assert_eq!(
            network.take_replies(zone.devices[0]),
            vec![Err(ErrorCode::FunctionError); 10_000]
        );
    }
    network.assert_tables_empty();
}

#[test]
fn orphaned_entries_are_all_freed() {
    let (mut network, zone) = create_configured_zone(1, 1, |config| {
        config.limits.max_device_requests = usize::MAX
    });
    for id in 0..70_000 {
        network.send_call(zone.devices[0], &Call::new(id));
    }
    network.take_jobs(&zone.computes);
    for node in [zone.devices[0], zone.edges[0]] {
        network.disconnect_node(node);
    }
    network.advance_ms(3100);
    network.assert_tables_empty();
    // The zone router's table has returned its memory, and must still work.
    network.send_call(zone.devices[1], &Call::new(1));
    let job = expect_one(network.take_jobs(&zone.computes));
    network.send_result(&job);
    network.assert_result(zone.devices[1], 1);
}

#[test]
fn failure_matches_the_entry_after_a_waiter_with_a_wrong_digest_has_left() {
    let (mut network, zone) = create_zone(1, 1);
    let mut frame = Call {
        lifetime_ms: 100,
        ..Call::new(1)
    }
    .encode();
    let digest = nearfield_wire::compute_parameters_digest(&encode_params(1));
    let offset = frame.windows(32).position(|bytes| bytes == digest).unwrap();
    frame[offset] ^= 1;
    network.send_frame(network.list_faces(zone.devices[0])[0], |buffer| {
        buffer.extend(frame)
    });
    let job = expect_one(network.take_jobs(&zone.computes));
    network.advance_ms(100);
    network.assert_failure(zone.devices[0], ErrorCode::DeadlineExceeded);
    network.send_call(zone.devices[0], &Call::new(1));
    network.send_failure(&job, ErrorCode::FunctionError);
    network.assert_failure(zone.devices[0], ErrorCode::FunctionError);
}

#[test]
fn identities_merge_again_after_their_entries_have_expired() {
    let (mut network, zone) = create_zone(1, 1);
    for _ in 0..3 {
        for id in (0..100).chain(0..100) {
            network.send_call(zone.devices[0], &Call::new(id));
        }
        assert_eq!(network.take_jobs(&zone.computes).len(), 100);
        assert_eq!(network.get_statistics(zone.edges[0]).pit_entries, 100);
        network.set_paused(zone.routers[0], true);
        network.advance_ms(3100);
        network.set_paused(zone.routers[0], false);
        network.advance_ms(100);
        assert_eq!(
            network.take_replies(zone.devices[0]),
            vec![Err(ErrorCode::ProgressTimeout); 200]
        );
        network.assert_tables_empty();
    }
}
