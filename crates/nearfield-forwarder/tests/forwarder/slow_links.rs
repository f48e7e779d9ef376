//! Transfers of a device whose link is slow.

use std::collections::VecDeque;

use bytes::Bytes;
use nearfield_wire::link::{InterestUpdate, LinkMessage};
use nearfield_wire::transfer::{SEGMENT_BYTES, send_to, serve_range};
use nearfield_wire::{Endpoint, ErrorCode, FaceId, InterestFlags, MemoryOutbox, Peer, Priority};

use crate::blobs::{create_content, start_upload};
use crate::large_results::send_large_result;
use crate::network::{Network, NodeId};
use crate::peers::*;

/// Tells the edge router of `device` that part of a frame has arrived.
pub fn report_slow_frame(network: &mut Network, device: NodeId) {
    let edge = network.out.get_peer(network.list_faces(device)[0]);
    let face = network.out.ensure_face(edge, device);
    network.run_handler(edge, |forwarder, now, out| {
        forwarder.handle_slow_frame(now, face, out)
    });
    network.deliver_frames();
}

#[test]
fn upload_stays_with_a_slow_device_and_moves_1_s_into_its_silence() {
    let blob = create_content(300_000);
    let (mut network, devices, _, mut download) = start_upload(2, &blob);
    for _ in 0..300 {
        report_slow_frame(&mut network, devices[0]);
        assert!(download.poll_result(&mut network).is_none());
    }
    let (_, sample) = expect_one(network.take_range_requests(devices[1]));
    assert_eq!(sample.length as usize, SEGMENT_BYTES);

    let silence_start = network.now;
    let result = download.wait_for_result(&mut network, |network| {
        report_slow_frame(network, devices[1]);
        network.serve_content(devices[1], Some(&blob));
    });
    assert!(result == Ok(blob));
    assert!((network.now - silence_start).as_millis() < 1300);
}

#[test]
fn only_device_is_not_asked_twice_for_the_bytes_that_it_owes_after_an_outage() {
    let blob = create_content(3_000_000);
    for window_count in [0, 1] {
        let (mut network, devices, _, mut download) = start_upload(1, &blob);
        let mut sent_bytes = 0;
        for _ in 0..window_count {
            sent_bytes += network.serve_content(devices[0], Some(&blob));
        }
        for _ in 0..500 {
            assert!(download.poll_result(&mut network).is_none());
        }
        let result = download.wait_for_result(&mut network, |network| {
            sent_bytes += network.serve_content(devices[0], Some(&blob));
        });
        assert!(result == Ok(blob.clone()));
        assert_eq!(sent_bytes, blob.len());
    }
}

#[test]
fn result_is_held_for_a_device_that_is_receiving_until_its_deadline() {
    let (mut network, zone) = create_zone(1, 1);
    let call = Call {
        lifetime_ms: 10_000,
        ..Call::new(1)
    };
    let job = network.start_job(&zone, &call);
    send_large_result(&mut network, &job, &create_content(100_000));
    let face = network.list_faces(zone.devices[0])[0];
    for expected_bytes in [100_000, 0] {
        for _ in 0..9 {
            LinkMessage::Receiving.send(face, &mut network.out);
            network.deliver_frames();
            network.advance_ms(1000);
        }
        assert_eq!(
            network.get_statistics(zone.edges[0]).transfer_bytes,
            expected_bytes
        );
    }
}

#[test]
fn downloads_of_a_slow_device_leave_memory_for_another_device() {
    let (mut network, zone) = create_configured_zone(1, 1, |config| {
        config.limits.max_transfer_bytes = 1_000_000;
        config.limits.max_device_bytes = 500_000;
    });
    let other_device = network.add_devices(&zone, 1)[0];
    let devices = [zone.devices[0]; 4].into_iter().chain([other_device]);
    for (id, device) in devices.enumerate() {
        network.send_call(device, &Call::new(id));
        for job in network.take_jobs(&zone.computes) {
            send_large_result(&mut network, &job, &create_content(240_000 + id));
        }
        network.advance_ms(200);
    }
    let reply = expect_one(network.take_replies(other_device));
    assert_ne!(reply, Err(ErrorCode::Busy), "another device got busy");
}

#[test]
fn results_of_a_slow_stock_client_leave_memory_for_another() {
    let (mut network, zone) =
        create_configured_zone(1, 1, |config| config.limits.max_transfer_bytes = 2_000_000);
    let other_device = network.add_devices(&zone, 1)[0];
    network.set_paused(zone.devices[0], true);
    let devices = [zone.devices[0]; 4].into_iter().chain([other_device]);
    for (id, device) in devices.enumerate() {
        network.send_call(device, &Call::new_stock(encode_params(id)));
        let job = expect_one(network.take_jobs(&zone.computes));
        send_large_result(&mut network, &job, &create_content(600_000 + id));
        network.advance_ms(10);
    }
    assert!(network.take_replies(other_device) == [Ok(create_content(600_004).to_vec())]);

    network.set_paused(zone.devices[0], false);
    network.advance_ms(10);
    let replies = network.take_replies(zone.devices[0]);
    assert!(matches!(
        replies[..],
        [Ok(_), Err(ErrorCode::Busy), Ok(_), Ok(_)]
    ));
    network.assert_tables_empty();
}

/// A device that sends one segment in every `segment_ms`.
struct Uplink {
    device: NodeId,
    segment_ms: u64,
    frames: VecDeque<(FaceId, Vec<u8>)>,
    elapsed_ms: u64,
    requested_bytes: usize,
}

impl Uplink {
    fn new(device: NodeId, segment_ms: u64) -> Self {
        Self {
            device,
            segment_ms,
            frames: VecDeque::new(),
            elapsed_ms: 0,
            requested_bytes: 0,
        }
    }

    /// Sends what the link carries in the 5 ms between two polls of a download.
    fn send_segments(&mut self, network: &mut Network, blob: &Bytes) {
        for (face, request) in network.take_range_requests(self.device) {
            let mut out = MemoryOutbox::default();
            serve_range(face, &request, Some(blob), &mut send_to(&mut out));
            self.frames.extend(out.frames);
            self.requested_bytes += request.length as usize;
        }
        if self.frames.is_empty() {
            return;
        }
        self.elapsed_ms = (self.elapsed_ms + 5) % self.segment_ms;
        if let Some((face, frame)) = self.frames.pop_front_if(|_| self.elapsed_ms == 0) {
            network.send_frame(face, |buffer| buffer.extend(frame));
        } else {
            report_slow_frame(network, self.device);
        }
    }
}

/// Returns the duration of an upload in milliseconds, and the bytes that each device was asked for.
/// Devices with even indexes share one edge router, and the rest another.
fn run_upload(blob: &Bytes, segment_times_ms: &[u64]) -> (u128, Vec<usize>) {
    let (mut network, devices, job, mut download) = start_upload(segment_times_ms.len(), blob);
    let uplinks = devices.iter().zip(segment_times_ms);
    let mut uplinks = Vec::from_iter(uplinks.map(|(&device, &time)| Uplink::new(device, time)));
    let start = network.now;
    let result = download.wait_for_result(&mut network, |network| {
        network.send_progress(&job, 0);
        (uplinks.iter_mut()).for_each(|uplink| uplink.send_segments(network, blob));
    });
    assert!(result.as_ref() == Ok(blob));
    let duration_ms = (network.now - start).as_millis();
    network.send_result(&job);
    network.assert_tables_empty();
    let byte_counts = uplinks.iter().map(|uplink| uplink.requested_bytes);
    (duration_ms, byte_counts.collect())
}

#[test]
fn upload_moves_from_a_slow_device_to_a_fast_one_at_either_edge_router() {
    let blob = create_content(3_000_000);
    for slow_ms in [200, 2000] {
        for segment_times_ms in [&[slow_ms, 5][..], &[slow_ms, slow_ms, 5]] {
            let (duration_ms, _) = run_upload(&blob, segment_times_ms);
            assert!(duration_ms < 1600, "{segment_times_ms:?}: {duration_ms} ms");
        }
    }
}

#[test]
fn upload_moves_to_a_fast_device_behind_a_slow_one_at_another_edge_router() {
    let blob = create_content(3_000_000);
    let (duration_ms, byte_counts) = run_upload(&blob, &[200, 200, 200, 5]);
    assert!(duration_ms < 2600, "{duration_ms} ms");
    assert_eq!(byte_counts[1], SEGMENT_BYTES);
}

#[test]
fn upload_moves_to_a_fast_device_that_joins_after_its_edge_router_was_sampled() {
    let blob = create_content(3_000_000);
    let (mut network, devices, job, mut download) = start_upload(2, &blob);
    let edge = network.out.get_peer(network.list_faces(devices[1])[0]);
    let fast_device = network.add_peer(Peer::new_device("fast"), &[edge]);
    let mut uplinks = [(devices[0], 200), (devices[1], 200), (fast_device, 5)]
        .map(|(device, segment_ms)| Uplink::new(device, segment_ms));
    let start = network.now;
    let result = download.wait_for_result(&mut network, |network| {
        if (network.now - start).as_millis() == 2500 {
            network.send_call(fast_device, &Call::new(1));
        }
        network.send_progress(&job, 0);
        (uplinks.iter_mut()).for_each(|uplink| uplink.send_segments(network, &blob));
    });
    assert!(result == Ok(blob));
    assert!((network.now - start).as_millis() < 3200);
    assert_eq!(uplinks[1].requested_bytes, SEGMENT_BYTES);
}

#[test]
fn upload_continues_from_the_faster_sampled_device_after_its_source_disconnects() {
    let blob = create_content(9_000_000);
    for (second_ms, fourth_ms) in [(60, 600), (600, 60)] {
        let (mut network, devices, job, mut download) = start_upload(4, &blob);
        network.disconnect_node(devices[2]);
        let mut uplinks = Vec::from(
            [(1, second_ms), (3, fourth_ms), (0, 60)]
                .map(|(index, segment_ms)| Uplink::new(devices[index], segment_ms)),
        );
        let start = network.now;
        let result = download.wait_for_result(&mut network, |network| {
            if (network.now - start).as_millis() == 5000 {
                network.disconnect_node(uplinks.pop().unwrap().device);
            }
            network.send_progress(&job, 0);
            (uplinks.iter_mut()).for_each(|uplink| uplink.send_segments(network, &blob));
        });
        assert!(result.as_ref() == Ok(&blob));
        let duration_ms = (network.now - start).as_millis();
        assert!(duration_ms < 10_000, "{second_ms} ms: {duration_ms} ms");
    }
}

#[test]
fn slow_devices_behind_another_edge_router_upload_one_segment_each() {
    let blob = create_content(3_000_000);
    let (_, byte_counts) = run_upload(&blob, &[200; 8]);
    assert_eq!(byte_counts[1..], [SEGMENT_BYTES; 7]);
}

#[test]
fn slow_upload_costs_devices_that_are_no_faster_one_segment_each() {
    let blob = create_content(1_000_000);
    let (_, byte_counts) = run_upload(&blob, &[500, 500, 5000]);
    assert_eq!(byte_counts, [blob.len(), SEGMENT_BYTES, SEGMENT_BYTES]);
}

#[test]
fn slow_upload_ends_when_an_http_call_brings_its_blob() {
    let blob = create_content(3_000_000);
    let (mut network, devices, job, mut download) = start_upload(1, &blob);
    let mut uplink = Uplink::new(devices[0], 200);
    for _ in 0..100 {
        uplink.send_segments(&mut network, &blob);
        assert!(download.poll_result(&mut network).is_none());
    }
    let edge = network.out.get_peer(network.list_faces(devices[0])[0]);
    network.submit_local(edge, &encode_params(1), std::slice::from_ref(&blob));
    let start = network.now;
    let result = download.wait_for_result(&mut network, |network| {
        network.send_progress(&job, 0);
        uplink.send_segments(network, &blob)
    });
    assert!(result == Ok(blob));
    assert!((network.now - start).as_millis() < 400);
}

#[test]
fn valid_copy_of_a_fast_device_survives_the_corrupt_start_of_a_slow_one() {
    let blob = create_content(1_000_000);
    let corrupt_blob = Bytes::from(vec![0; blob.len()]);
    let (mut network, devices, job, mut download) = start_upload(3, &blob);
    let mut slow_uplink = Uplink::new(devices[0], 200);
    let result = download.wait_for_result(&mut network, |network| {
        network.send_progress(&job, 0);
        slow_uplink.send_segments(network, &corrupt_blob);
        network.serve_content(devices[1], None);
        network.serve_content(devices[2], Some(&blob));
    });
    assert!(result == Ok(blob));
}

#[test]
fn result_of_a_dropped_call_is_not_held() {
    for is_dropped_before_result in [false, true] {
        let (mut network, zone) = create_zone(1, 1);
        let job = network.start_job(&zone, &Call::new(1));
        let drop_call = |network: &mut Network| {
            let update = InterestUpdate {
                token: 1,
                lifetime_ms: 0,
                priority: Priority::Low,
                flags: InterestFlags::ABANDONED,
            };
            let face = network.list_faces(zone.devices[0])[0];
            network.send_frame(face, |frame| LinkMessage::Update(update).encode(frame));
        };
        if is_dropped_before_result {
            drop_call(&mut network);
        }
        send_large_result(&mut network, &job, &create_content(100_000));
        if !is_dropped_before_result {
            drop_call(&mut network);
        }
        assert_eq!(network.get_statistics(zone.edges[0]).transfer_bytes, 0);
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a merged request has uploaded")]
    fn merged_requests_upload_nothing_during_a_slow_upload() {
        let blob = create_content(1_000_000);
        let (_, byte_counts) = run_upload(&blob, &[200, 200, 5]);
        assert_eq!(byte_counts[1..], [0, 0], "a merged request has uploaded");
    }
}
