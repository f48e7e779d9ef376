//! An Interest tells its compute node when a caller was last known to wait, whichever hop has delayed it.

use nearfield_wire::link::{LinkMessage, ProgressReport};
use nearfield_wire::{ErrorCode, InterestFlags, Time};

use crate::network::{Network, parse_link_message};
use crate::peers::*;
use crate::slow_links::report_slow_frame;

/// The device's clock is an hour ahead of the routers'.
fn read_device_clock(network: &Network) -> u64 {
    network.now.as_nanos() + 3_600_000_000_000
}

fn create_timed_call(network: &mut Network, zone: &Zone) -> Call {
    let mut call = Call::new(1);
    call.options.timestamp_ns = read_device_clock(network);
    let probe = LinkMessage::Probe(call.options.timestamp_ns);
    let face = network.list_faces(zone.devices[0])[0];
    network.send_frame(face, |buffer| probe.encode(buffer));
    call
}

/// Returns the age of the one Interest that the compute nodes have, to the nearest second.
fn take_age_seconds(network: &mut Network, zone: &Zone) -> u128 {
    let job = expect_one(network.take_jobs(&zone.computes));
    ((network.now - Time::from_nanos(job.timestamp_ns)).as_millis() + 500) / 1000
}

#[test]
fn timestamp_includes_the_delay_on_the_link_of_a_device() {
    for delay_seconds in [0, 2, 65] {
        let (mut network, zone) = create_zone(1, 1);
        let call = create_timed_call(&mut network, &zone);
        network.advance_ms(1000 * delay_seconds);
        network.send_call(zone.devices[0], &call);
        assert_eq!(take_age_seconds(&mut network, &zone), delay_seconds.into());
    }
}

#[test]
fn timestamp_omits_the_time_of_an_upload_unless_its_link_was_cut() {
    for (cut_ms, expected_seconds) in [(0, 0), (1000, 3)] {
        let (mut network, zone) = create_zone(1, 1);
        let call = create_timed_call(&mut network, &zone);
        for index in 0..20 {
            network.advance_ms(100 + if index == 10 { cut_ms } else { 0 });
            report_slow_frame(&mut network, zone.devices[0]);
        }
        network.send_call(zone.devices[0], &call);
        assert_eq!(take_age_seconds(&mut network, &zone), expected_seconds);
    }
}

#[test]
fn timestamp_includes_the_pause_of_either_router_although_the_device_sends_none() {
    for is_edge_paused in [true, false] {
        let (mut network, zone) = create_zone(1, 1);
        let router = [zone.routers[0], zone.edges[0]][usize::from(is_edge_paused)];
        network.set_paused(router, true);
        network.send_call(zone.devices[0], &Call::new(1));
        network.advance_ms(2000);
        network.set_paused(router, false);
        assert_eq!(take_age_seconds(&mut network, &zone), 2);
        network.advance_ms(100);
        network.send_call(zone.devices[0], &Call::new(2));
        assert_eq!(take_age_seconds(&mut network, &zone), 0);
    }
}

#[test]
fn moved_entry_keeps_its_timestamp_unless_it_is_detached_and_advancing() {
    for (flags, expected_seconds) in [(InterestFlags::empty(), 2), (InterestFlags::DETACH, 0)] {
        let (mut network, zone) = create_zone(1, 2);
        let mut call = create_timed_call(&mut network, &zone);
        call.flags |= flags;
        let job = network.start_job(&zone, &call);
        network.advance_ms(2000);
        let progress = LinkMessage::Progress(vec![ProgressReport {
            token: job.token,
            age_ms: 0,
            fraction: None,
        }]);
        network.send_frame(job.face, |buffer| progress.encode(buffer));
        network.disconnect_node(job.node);
        assert_eq!(take_age_seconds(&mut network, &zone), expected_seconds);
    }
}

/// The edge router has ended its entry, after the failure of a copy that it sent to another zone router.
#[test]
fn router_withdraws_a_checked_interest_whose_entry_has_ended() {
    let (mut network, zone) = create_zone(2, 1);
    let first = network.start_job(&zone, &Call::new(1));
    let is_used = |router: &&_| network.get_statistics(**router).pit_entries > 0;
    let router = *zone.routers.iter().find(is_used).unwrap();
    network.set_paused(router, true);
    network.advance_ms(1000);
    let second = expect_one(network.take_jobs(&zone.computes));
    network.send_failure(&second, ErrorCode::FunctionError);
    network.assert_failure(zone.devices[0], ErrorCode::FunctionError);
    network.set_paused(router, false);

    network.send_frame(first.face, |buffer| {
        LinkMessage::CheckCall(first.token, 7).encode(buffer)
    });
    network.advance_ms(100);
    let updates = network.take_frames(first.node, |_, frame| match parse_link_message(frame)? {
        LinkMessage::Update(update) => Some((update.token, update.flags)),
        _ => None,
    });
    assert_eq!(updates, [(first.token, InterestFlags::ABANDONED)]);
}

mod known_issues {
    use super::*;

    /// The device sends its Interest, which has no timestamp, 65 s before it arrives.
    #[test]
    #[should_panic(expected = "the delayed request seems recent")]
    fn delay_on_the_link_of_a_device_without_timestamps_is_measured() {
        let (mut network, zone) = create_zone(1, 1);
        network.advance_ms(65_000);
        network.send_call(zone.devices[0], &Call::new(1));
        let age_seconds = take_age_seconds(&mut network, &zone);
        assert_eq!(age_seconds, 65, "the delayed request seems recent");
    }
}
