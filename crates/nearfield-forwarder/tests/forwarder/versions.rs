//! Announcements and version switches.

use nearfield_wire::link::{
    Announcement, FunctionClass, LinkMessage, RequestState, StatusReply, VERSION_TTL, VersionRoute,
};
use nearfield_wire::{ErrorCode, Method, compute_sha256};

use crate::network::{Network, parse_link_message};
use crate::peers::*;

/// Runs request 1 on a compute node, and returns the version that the routers asked for.
fn run_uncached_request(network: &mut Network, zone: &Zone) -> Vec<u8> {
    let job = network.start_job(zone, &Call::new(1));
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
    job.identity.as_ref().version.into()
}

/// Sends `call` once the edge router's versions have expired, and then lets its zone router, which
/// the test plays, resume with `announcement`. Returns the job that the call has caused.
fn call_during_missed_switch(
    network: &mut Network,
    zone: &mut Zone,
    call: &Call,
    announcement: Announcement,
) -> Job {
    network.remove_forwarder(zone.routers[0]);
    zone.computes = zone.routers.clone();
    network.set_paused(zone.routers[0], true);
    network.advance_ms(VERSION_TTL.as_millis() as u64 + 1);
    network.send_call(zone.devices[0], call);
    network.send_announcement(zone.routers[0], announcement);
    network.set_paused(zone.routers[0], false);
    expect_one(network.take_jobs(&zone.routers))
}

#[test]
fn highest_epoch_wins_and_old_results_are_neither_served_nor_joined() {
    let (mut network, zone) = create_zone(2, 2);
    assert_eq!(run_uncached_request(&mut network, &zone), b"1");
    let old_job = network.start_job(&zone, &Call::new(2));
    network.send_announcement(zone.computes[0], create_announcement("2", 5));
    network.send_announcement(zone.computes[1], create_announcement("1", 4));
    assert_eq!(run_uncached_request(&mut network, &zone), b"2");
    assert_eq!(
        network
            .start_job(&zone, &Call::new(2))
            .identity
            .as_ref()
            .version,
        b"2"
    );
    network.send_result(&old_job);
    network.assert_result(zone.devices[0], 2);
}

#[test]
fn epoch_outlives_the_last_announcement() {
    let (mut network, zone) = create_zone(1, 1);
    network.send_announcement(zone.computes[0], create_announcement("2", 5));
    network.send_announcement(zone.computes[0], Default::default());
    network.send_announcement(zone.computes[0], create_announcement("1", 4));
    assert_eq!(run_uncached_request(&mut network, &zone), b"2");
}

#[test]
fn long_job_from_before_the_switch_keeps_its_version() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new(1));
    network.run_with_progress(&job, 20_000);
    network.send_announcement(zone.computes[0], create_announcement("2", 2));
    network.run_with_progress(&job, 20_000);
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
}

#[test]
fn edge_that_missed_the_switch_never_returns_the_old_version() {
    let (mut network, mut zone) = create_zone(1, 1);
    run_uncached_request(&mut network, &zone);
    let old_job = call_during_missed_switch(
        &mut network,
        &mut zone,
        &Call::new(1),
        create_announcement("2", 2),
    );
    network.send_result(&old_job);
    assert_eq!(network.take_replies(zone.devices[0]), []);
    let job = expect_one(network.take_jobs(&zone.routers));
    assert_eq!(job.identity.as_ref().version, b"2");
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
    network.assert_tables_empty();
}

#[test]
fn edge_that_missed_a_callees_switch_never_returns_the_old_binding() {
    let create_bound_announcement = |callee_version: &str, epoch| {
        let mut announcement = create_announcement("1", epoch);
        announcement.functions[0].calls = [("1".into(), vec![PLAN.parse().unwrap()])].into();
        announcement.functions[1].version = callee_version.into();
        announcement
    };
    let (mut network, mut zone) = create_zone(1, 1);
    network.send_announcement(zone.computes[0], create_bound_announcement("1", 2));
    assert_eq!(run_uncached_request(&mut network, &zone), b"1,/port/plan@1");
    let old_job = call_during_missed_switch(
        &mut network,
        &mut zone,
        &Call::new(1),
        create_bound_announcement("2", 3),
    );
    network.send_result(&old_job);
    assert_eq!(network.take_replies(zone.devices[0]), []);
    let job = expect_one(network.take_jobs(&zone.routers));
    assert_eq!(job.identity.as_ref().version, b"1,/port/plan@2");
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
    network.assert_tables_empty();
}

#[test]
fn device_cannot_announce() {
    let (mut network, zone) = create_zone(1, 1);
    network.send_announcement(zone.devices[0], create_announcement("2", 99));
    assert_eq!(run_uncached_request(&mut network, &zone), b"1");
    assert_eq!(network.get_statistics(zone.edges[0]).invalid_frames, 1);
}

#[test]
fn unknown_and_unreachable_functions_have_different_codes() {
    let (mut network, zone) = create_zone(2, 1);
    let mut announcement = create_announcement("1", 2);
    announcement.functions.pop();
    announcement.functions[0].cost = None;
    network.send_announcement(zone.computes[0], announcement);
    assert!(!network.get_forwarder(zone.edges[0]).has_routes());
    network.advance_ms(1500);
    let lookup = network.start_job(&zone, &Call::new(1));
    network.send_failure(&lookup, ErrorCode::UnknownFunction);
    network.assert_failure(zone.devices[0], ErrorCode::Unavailable);
    for (function, code) in [
        (PLAN, ErrorCode::UnknownFunction),
        ("/port/ocr/1", ErrorCode::UnknownFunction),
    ] {
        network.send_call(
            zone.devices[0],
            &Call {
                function,
                ..Call::new(1)
            },
        );
        network.assert_failure(zone.devices[0], code);
    }
}

#[test]
fn cleared_results_are_neither_cached_nor_merged() {
    let (mut network, zone) = create_zone(1, 1);
    let cached_job = network.start_job(&zone, &Call::new(1));
    network.send_result(&cached_job);
    let pending_jobs = [2, 3].map(|id| network.start_job(&zone, &Call::new(id)));
    for router in [zone.routers[0], zone.edges[0]] {
        network.run_handler(router, |forwarder, _, _| {
            forwarder.clear_cached_results(&OCR.parse().unwrap())
        });
    }
    network.send_result(&pending_jobs[0]);
    for id in 1..=3 {
        network.start_job(
            &zone,
            &Call {
                token: vec![id as u8; 8],
                ..Call::new(id)
            },
        );
    }
}

/// Announces version 1 as active, and version 2 with `share_ppm`. The sender runs only `own_version`.
fn announce_canary(share_ppm: u32, epoch: u64, own_version: &str) -> Announcement {
    let mut announcement = create_announcement("1", epoch);
    announcement.functions[0].cost = (own_version == "1").then_some(0);
    announcement.functions[0].other_versions.push(VersionRoute {
        version: "2".into(),
        class: FunctionClass::Short,
        cost: (own_version == "2").then_some(0),
        share_ppm,
    });
    announcement
}

#[test]
fn a_canary_gets_the_digests_below_its_share_on_the_nodes_that_run_it() {
    let (mut network, zone) = create_zone(1, 2);
    for (epoch, share_ppm, first_canary_miss) in [(2, 250_000, 64), (3, 500_000, 128), (4, 0, 0)] {
        for (node, own_version) in zone.computes.iter().zip(["1", "2"]) {
            network.send_announcement(*node, announce_canary(share_ppm, epoch, own_version));
        }
        for id in (0..60).map(|index| 100 * epoch as usize + index) {
            let job = network.start_job(&zone, &Call::new(id));
            let is_canary = compute_sha256(&encode_params(id))[0] < first_canary_miss;
            assert_eq!(
                job.identity.as_ref().version,
                if is_canary { b"2" } else { b"1" }
            );
            assert_eq!(job.node, zone.computes[usize::from(is_canary)]);
            network.send_result(&job);
            network.assert_result(zone.devices[0], id);
        }
    }
}

#[test]
fn a_named_version_survives_a_switch_that_the_edge_missed() {
    let (mut network, mut zone) = create_zone(1, 1);
    let mut call = Call::new(1);
    call.options.version = b"1";
    let job =
        call_during_missed_switch(&mut network, &mut zone, &call, create_announcement("2", 2));
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
    network.assert_tables_empty();
}

#[test]
fn request_whose_retired_version_no_node_runs_continues_under_the_active_one() {
    let (mut network, zone) = create_zone(1, 1);
    let old_job = network.start_job(&zone, &Call::new(1));
    network.send_announcement(zone.computes[0], create_announcement("2", 2));
    network.send_failure(&old_job, ErrorCode::UnknownFunction);
    let job = expect_one(network.take_jobs(&zone.computes));
    assert_eq!(job.identity.as_ref().version, b"2");
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
}

#[test]
fn lookup_without_a_version_asks_for_any_and_its_status_names_one() {
    for (named_version, replied_version, expected_version) in [("", "2", "2"), ("1", "", "1")] {
        let (mut network, zone) = create_zone(1, 1);
        let mut lookup = Call::new(1);
        lookup.options.method = Method::Lookup;
        lookup.options.version = named_version.as_bytes();
        let job = network.start_job(&zone, &lookup);
        assert_eq!(
            job.flags
                .contains(nearfield_wire::InterestFlags::ANY_VERSION),
            named_version.is_empty()
        );
        let status = LinkMessage::Status(StatusReply {
            token: job.token,
            state: RequestState::Running,
            fraction: None,
            version: replied_version,
        });
        network.send_frame(job.face, |buffer| status.encode(buffer));
        let versions = network.take_frames(zone.devices[0], |_, frame| {
            match parse_link_message(frame)? {
                LinkMessage::Status(status) => Some(status.version.to_owned()),
                _ => None,
            }
        });
        assert_eq!(versions, [expected_version]);
        network.assert_tables_empty();
    }
}
