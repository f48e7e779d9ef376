//! Cached results end with their retention or a deletion, and saved ones need no worker.

use std::time::Duration;

use nearfield_wire::link::Announcement;
use nearfield_wire::{Content, Data, ErrorCode, Signature, Trace};

use crate::network::{Network, NodeId};
use crate::peers::*;

fn announce_retention(network: &mut Network, zone: &Zone, epoch: u64, seconds: u64) {
    let mut announcement = create_announcement("1", epoch);
    announcement.functions[0].retention = Some(Duration::from_secs(seconds));
    network.send_announcement(zone.computes[0], announcement);
}

/// Sends request 1 from `device`, and returns whether a router had its result. Otherwise a compute
/// node answers with a result of `age_seconds`.
fn is_cached(network: &mut Network, zone: &Zone, device: NodeId, age_seconds: Option<u32>) -> bool {
    // Another request refreshes the versions.
    network.send_call(device, &Call::new(device + network.now.as_nanos() as usize));
    let job = expect_one(network.take_jobs(&zone.computes));
    network.send_result(&job);
    network.take_replies(device);

    network.send_call(device, &Call::new(1));
    let jobs = network.take_jobs(&zone.computes);
    for job in &jobs {
        let data = Data {
            token: &job.token.to_be_bytes(),
            load: Some(8),
            trace: Some(Trace {
                age_seconds,
                ..Trace::default()
            }),
            name: &job.name,
            identity: job.identity.as_ref(),
            content: Content::Inline(job.identity.as_ref().params),
        };
        network.send_frame(job.face, |buffer| data.encode(buffer, Signature::Null));
    }
    network.assert_result(device, 1);
    jobs.is_empty()
}

#[test]
fn chain_of_caches_ends_a_result_no_later_than_its_retention() {
    let (mut network, zone) = create_zone(2, 1);
    announce_retention(&mut network, &zone, 1, 3600);
    assert!(!is_cached(&mut network, &zone, zone.devices[0], Some(3570)));
    network.advance_ms(20_000);
    assert!(is_cached(&mut network, &zone, zone.devices[1], None));
    network.advance_ms(10_000);
    for &device in &zone.devices {
        assert!(!is_cached(&mut network, &zone, device, None));
    }
}

#[test]
fn result_without_an_age_is_cached_only_without_a_retention() {
    for (retention, age_seconds, is_expected) in [
        (None, None, true),
        (None, Some(u32::MAX), false),
        (Some(3600), None, false),
    ] {
        let (mut network, zone) = create_zone(1, 1);
        if let Some(seconds) = retention {
            announce_retention(&mut network, &zone, 1, seconds);
        }
        is_cached(&mut network, &zone, zone.devices[0], age_seconds);
        network.advance_ms(1);
        assert_eq!(
            is_cached(&mut network, &zone, zone.devices[0], None),
            is_expected
        );
    }
}

#[test]
fn function_that_returns_with_a_retention_loses_its_cached_results() {
    let (mut network, zone) = create_zone(1, 1);
    is_cached(&mut network, &zone, zone.devices[0], Some(100));
    network.send_announcement(zone.computes[0], Announcement::default());
    announce_retention(&mut network, &zone, 2, 5);
    network.advance_ms(1);
    assert!(!is_cached(&mut network, &zone, zone.devices[0], None));
}

fn announce_deletion(network: &mut Network, compute: NodeId) {
    let mut announcement = create_announcement("1", 2);
    announcement.functions[0].deletion_number = 2;
    network.send_announcement(compute, announcement);
}

#[test]
fn announced_deletion_clears_every_cache_once() {
    let (mut network, zone) = create_zone(1, 1);
    is_cached(&mut network, &zone, zone.devices[0], None);
    for is_expected in [false, true] {
        announce_deletion(&mut network, zone.computes[0]);
        network.advance_ms(1);
        assert_eq!(
            is_cached(&mut network, &zone, zone.devices[0], None),
            is_expected
        );
    }
}

#[test]
fn no_router_caches_a_result_from_a_node_that_lacks_a_deletion() {
    let (mut network, zone) = create_zone(1, 2);
    announce_deletion(&mut network, zone.computes[0]);
    network.disconnect_node(zone.computes[0]);
    for _ in 0..2 {
        network.advance_ms(1);
        assert!(!is_cached(&mut network, &zone, zone.devices[0], None));
    }
}

fn withdraw_workers(network: &mut Network, compute: NodeId) {
    let mut announcement = create_announcement("1", 2);
    announcement.functions[0].cost = None;
    network.send_announcement(compute, announcement);
}

#[test]
fn saved_result_is_served_without_a_worker() {
    let (mut network, zone) = create_zone(1, 1);
    withdraw_workers(&mut network, zone.computes[0]);
    let lookup = network.start_job(&zone, &Call::new(1));
    network.send_result(&lookup);
    network.assert_result(zone.devices[0], 1);
    network.assert_tables_empty();
}

#[test]
fn request_without_a_saved_result_still_waits_for_a_starting_worker() {
    let (mut network, zone) = create_zone(1, 1);
    withdraw_workers(&mut network, zone.computes[0]);
    let lookup = network.start_job(&zone, &Call::new(1));
    network.send_failure(&lookup, ErrorCode::UnknownFunction);
    network.advance_ms(500);
    network.send_announcement(zone.computes[0], create_announcement("1", 3));
    let job = expect_one(network.take_jobs(&zone.computes));
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
    network.assert_tables_empty();
}
