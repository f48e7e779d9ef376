//! Merging, caching and the identity check.

use nearfield_forwarder::LocalEvent;
use nearfield_wire::{Content, ErrorCode, FunctionName, IdentityRef, Packet, Peer, compute_sha256};

use crate::peers::*;

#[test]
fn fifty_spellings_through_two_edges_merge() {
    let (mut network, zone) = create_zone(2, 4);
    let devices = network.add_devices(&zone, 50);
    for (index, &device) in devices.iter().enumerate() {
        network.send_call(
            device,
            &Call::new_stock(format!(r#"{{"id":{}0.7e1}}"#, " ".repeat(index))),
        );
    }
    assert_eq!(
        network.submit_local(zone.edges[0], br#"{"id": 7.0}"#, &[]),
        None
    );
    let job = network.start_job(&zone, &Call::new(7));
    assert!(job.has_valid_digest);
    network.send_result(&job);
    for device in devices.into_iter().chain([zone.devices[0]]) {
        network.assert_result(device, 7);
    }
    let mut cached = network
        .submit_local(zone.edges[0], &encode_params(7), &[])
        .unwrap()
        .unwrap();
    assert_eq!(cached.params_sha256, compute_sha256(&encode_params(7)));
    cached.trace.source = nearfield_wire::Source::Merged;
    cached.trace.age_seconds = None;
    assert_eq!(
        network.take_local_events(zone.edges[0]),
        [LocalEvent::Reply {
            token: 7,
            reply: Ok(cached)
        }]
    );
    network.assert_tables_empty();
}

#[test]
fn constant_short_hash_never_merges_or_serves_another_identity() {
    let (mut network, zone) = create_configured_zone(1, 1, |config| config.short_hash_mask = 0);
    for id in 0..300 {
        network.send_call(zone.devices[0], &Call::new(id));
    }
    let jobs = network.take_jobs(&zone.computes);
    assert_eq!(jobs.len(), 300);
    for (id, job) in jobs.iter().enumerate().rev() {
        network.send_result(job);
        network.assert_result(zone.devices[0], id);
        for device in zone.devices {
            network.send_call(device, &Call::new(id));
            network.assert_result(device, id);
        }
        network.start_job(
            &zone,
            &Call {
                function: PLAN,
                ..Call::new(id)
            },
        );
    }
}

#[test]
fn small_content_store_evicts_and_keeps_a_popular_result() {
    let (mut network, zone) =
        create_configured_zone(1, 1, |config| config.limits.content_store_bytes = 64 << 10);
    let create_content = |id: usize| vec![id as u8; 300 + id * 37 % 700];
    let mut popular_job_count = 0;
    for step in 0..5000 {
        let id = if step % 5 == 0 { 0 } else { step * step % 251 };
        network.send_call(zone.devices[0], &Call::new(id));
        for job in network.take_jobs(&zone.computes) {
            popular_job_count += usize::from(id == 0);
            network.send_content(&job, Content::Inline(&create_content(id)));
        }
        assert_eq!(
            network.take_replies(zone.devices[0]),
            [Ok(create_content(id))]
        );
    }
    let statistics = network.get_statistics(zone.edges[0]);
    assert_eq!(popular_job_count, 1);
    assert!(statistics.forwarded > 1000 && statistics.content_store_bytes <= 64 << 10);
}

#[test]
fn wrong_identity_is_rejected_and_counted_at_each_hop() {
    let (other_function, other_params) = (PLAN.parse::<FunctionName>().unwrap(), encode_params(2));
    for (is_edge_check, field) in [false, true]
        .into_iter()
        .flat_map(|flag| (0..3).map(move |field| (flag, field)))
    {
        let (mut network, mut zone) = create_zone(1, 1);
        if is_edge_check {
            network.remove_forwarder(zone.routers[0]);
            zone.computes = zone.routers.clone();
        }
        let job = network.start_job(&zone, &Call::new(1));
        let right = job.identity.as_ref();
        let wrong = [
            IdentityRef {
                function: other_function.as_bytes(),
                ..right
            },
            IdentityRef {
                version: b"2",
                ..right
            },
            IdentityRef {
                params: &other_params,
                ..right
            },
        ][field];
        network.send_result(&Job {
            identity: wrong.to_identity(),
            ..job.clone()
        });
        network.assert_failure(zone.devices[0], ErrorCode::Unavailable);
        let checking_router = if is_edge_check {
            zone.edges[0]
        } else {
            zone.routers[0]
        };
        assert_eq!(
            network.get_statistics(checking_router).identity_mismatches,
            1
        );
        network.assert_tables_empty();
        // Neither identity was cached.
        network.start_job(&zone, &Call::new(1));
        network.start_job(&zone, &Call::new(2));
    }
}

#[test]
fn failure_of_another_request_is_rejected_and_another_node_answers() {
    let (mut network, zone) = create_zone(1, 2);
    let [job, other_job] = [1, 2].map(|id| network.start_job(&zone, &Call::new(id)));
    network.send_failure(
        &Job {
            name: other_job.name,
            ..job.clone()
        },
        ErrorCode::FunctionError,
    );
    let retry = expect_one(network.take_jobs(&zone.computes));
    assert_ne!(retry.node, job.node);
    network.send_result(&retry);
    network.assert_result(zone.devices[0], 1);
}

#[test]
fn only_a_face_that_was_asked_supplies_a_result() {
    let (mut network, zone) = create_zone(1, 2);
    let job = network.start_job(&zone, &Call::new(1));
    // Both routers hold their first entry, so the token is the same on both hops.
    for &node in zone
        .computes
        .iter()
        .chain(&zone.devices)
        .filter(|&&node| node != job.node)
    {
        network.send_content(
            &Job {
                face: network.list_faces(node)[0],
                ..job.clone()
            },
            Content::Inline(b"unsolicited"),
        );
    }
    assert_eq!(network.get_statistics(zone.edges[0]).invalid_frames, 1);
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
}

#[test]
fn prefixes_also_restrict_cache_hits() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new(1));
    network.send_result(&job);
    for (prefix, expected) in [
        ("/port", Ok(encode_params(1))),
        ("/port/oc", Err(ErrorCode::Forbidden)),
        (PLAN, Err(ErrorCode::Forbidden)),
    ] {
        let peer = Peer {
            prefixes: Some(vec![prefix.parse().unwrap()]),
            ..Peer::new_device("scanner")
        };
        let device = network.add_peer(peer, &zone.edges[..1]);
        network.send_call(device, &Call::new(1));
        assert_eq!(network.take_replies(device), [expected]);
    }
}

#[test]
fn failures_are_logged_and_never_cached() {
    let (mut network, zone) = create_zone(1, 1);
    for _ in 0..2 {
        let job = network.start_job(&zone, &Call::new(1));
        network.send_failure(&job, ErrorCode::FunctionError);
        network.assert_failure(zone.devices[0], ErrorCode::FunctionError);
    }
    let (device, function, params_sha256, _) =
        &network.get_forwarder(zone.edges[0]).get_observer().0[1];
    assert_eq!((&**device, &**function), ("quay-device-0", OCR));
    assert_eq!(*params_sha256, Some(compute_sha256(&encode_params(1))));
}

#[test]
fn wrong_digest_from_a_native_device_affects_no_other_reply() {
    for is_result in [false, true] {
        let (mut network, zone) = create_zone(1, 1);
        // The name is that of request 1, and the parameters are those of request 3.
        let mut frame = Call::new(1).encode();
        *frame.last_mut().unwrap() ^= 2;
        network.send_frame(network.list_faces(zone.devices[0])[0], |buffer| {
            buffer.extend(frame)
        });
        let devices = network.add_devices(&zone, 2);
        devices
            .iter()
            .for_each(|&device| network.send_call(device, &Call::new(3)));
        let job = expect_one(network.take_jobs(&zone.computes));
        if is_result {
            network.send_result(&job);
        } else {
            network.send_failure(&job, ErrorCode::FunctionError);
        }

        let frame = Call::new(3).encode();
        let (_, expected_name) = Packet::recover_token_and_name(&frame);
        for device in devices {
            let names =
                network.take_frames(device, |_, frame| match Packet::parse(frame).ok()? {
                    Packet::Data(data) if data.content == Content::Inline(&encode_params(3)) => {
                        Some(data.name.to_vec())
                    }
                    Packet::Nack(nack) if nack.parse_failure().code == ErrorCode::FunctionError => {
                        Some(nack.name.to_vec())
                    }
                    _ => None,
                });
            assert_eq!(names, [expected_name]);
        }
        network.start_job(&zone, &Call::new(1));
    }
}
