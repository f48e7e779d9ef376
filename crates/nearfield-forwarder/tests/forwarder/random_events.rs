//! Random requests, replies and faults across two zones.

use nearfield_wire::link::decode_token;
use nearfield_wire::{ErrorCode, IdentityRef, InterestFlags, Packet};
use proptest::prelude::*;

use crate::blobs::Download;
use crate::peers::*;

proptest! {
    #[test]
    fn every_request_gets_one_right_reply_and_the_tables_empty(events in prop::collection::vec((0..16u8, 0..1000usize), 1..300)) {
        check_events(events);
    }
}

/// Each event is a kind and a value that selects its node and arguments.
fn check_events(events: Vec<(u8, usize)>) {
    let (mut network, quay) = create_configured_zone(2, 2, |config| {
        config.short_hash_mask = 1;
        config.limits.content_store_bytes = 600;
    });
    let yard = network.add_zone("yard", 2, 2);
    for (&first, &second) in quay.routers.iter().zip(&yard.routers) {
        network.connect_nodes(first, second);
    }
    let zones = [quay, yard];
    let (mut request_ids, mut jobs) = (Vec::new(), Vec::<Job>::new());
    // The parameters that a node has refused as busy after a lookup.
    let mut missed_params = Vec::new();
    for (epoch, (kind, value)) in (2..).zip(events) {
        let (zone, index, argument) = (&zones[value % 2], value / 2 % 2, value / 4);
        let job = jobs.iter_mut().rev().nth(argument % 4);
        match (kind, job) {
            (0..4, _) => {
                let token = (request_ids.len() as u64).to_be_bytes().into();
                request_ids.push(argument % 10);
                network.send_call(
                    zone.devices[index],
                    &Call {
                        token,
                        lifetime_ms: 20 * argument as u64,
                        ..Call::new(argument % 10)
                    },
                );
            }
            (4, Some(job)) => network.send_result(job),
            (5..8, Some(job)) => {
                let code = match kind {
                    7 => ErrorCode::ALL[value % ErrorCode::ALL.len()],
                    _ => ErrorCode::Busy,
                };
                if code == ErrorCode::Busy && job.flags.contains(InterestFlags::MAY_QUEUE) {
                    missed_params.push(job.identity.as_ref().params.to_vec());
                }
                network.send_failure(job, code);
                // A second reply with this token would answer the entry's next Interest.
                job.flags |= InterestFlags::MAY_QUEUE;
            }
            (8, Some(job)) => network.send_progress(job, value as u32),
            (9, Some(job)) => {
                let identity = IdentityRef {
                    params: &encode_params(99),
                    ..job.identity.as_ref()
                }
                .to_identity();
                network.send_result(&Job {
                    identity,
                    ..job.clone()
                });
            }
            (10, Some(job)) => drop(Download::start(
                &mut network,
                job.node,
                (job.face, job.token),
                b"blob",
            )),
            (11, _) => network.set_paused(zone.routers[index], argument % 3 == 0),
            (12, _) => network.set_paused(zone.computes[index], argument % 3 == 0),
            (13, _) => {
                let (node, neighbours) = match argument % 2 {
                    0 => (zone.computes[index], zone.routers.clone()),
                    _ => {
                        let routers =
                            [zone.routers[1 - index], zones[1 - value % 2].routers[index]];
                        (
                            zone.routers[index],
                            [&routers, &zone.edges, &zone.computes[..]].concat(),
                        )
                    }
                };
                network.disconnect_node(node);
                neighbours
                    .iter()
                    .for_each(|&neighbour| network.connect_nodes(node, neighbour));
                network.send_announcement(
                    zone.computes[index],
                    create_announcement(["1", "2"][argument / 2 % 2], epoch),
                );
            }
            _ => network.advance_ms((value * value / 1000) as u64),
        }
        for zone in &zones {
            jobs.extend(network.take_jobs(&zone.computes));
        }
    }
    for zone in &zones {
        zone.routers
            .iter()
            .chain(&zone.computes)
            .for_each(|&node| network.set_paused(node, false));
    }
    network.advance_ms(15_000);
    network.assert_tables_empty();
    let mut reply_counts = vec![0; request_ids.len()];
    for device in zones.iter().flat_map(|zone| zone.devices) {
        for frame in network.take_frames(device, |_, frame| Some(frame.to_vec())) {
            let (token, reply) = match Packet::parse(&frame).unwrap() {
                Packet::Data(data) => (data.token, Ok(data.content)),
                Packet::Nack(nack) => (nack.token, Err(nack.parse_failure().code)),
                _ => continue,
            };
            let index = decode_token(token).unwrap() as usize;
            let expected = encode_params(request_ids[index]);
            match reply {
                Ok(content) => assert_eq!(content, nearfield_wire::Content::Inline(&expected)),
                Err(code) => assert!(code != ErrorCode::Busy || missed_params.contains(&expected)),
            }
            reply_counts[index] += 1;
        }
    }
    assert_eq!(reply_counts, vec![1; request_ids.len()]);
}
