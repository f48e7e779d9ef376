//! The heap of routers that have served many devices and requests.

use nearfield_wire::Peer;

use crate::blobs::{Download, create_content};
use crate::large_results::send_large_result;
use crate::peers::*;

/// Returns the heap bytes of an edge router and its zone router after `device_count` devices have
/// connected in turn. Each uploads a blob and requests a large result, and half leave before reading it.
fn measure_heap_bytes(device_count: usize) -> i64 {
    let (mut network, zone) = create_configured_zone(1, 1, |config| {
        config.limits.content_store_bytes = 0;
        config.limits.blob_store_bytes = 0;
    });
    let (edge, content) = (zone.edges[0], create_content(100_000));
    for id in 0..device_count {
        let device = network.add_peer(Peer::new_device(format!("camera-{id}")), &[edge]);
        network.send_call(device, &Call::new(id));
        let job = expect_one(network.take_jobs(&zone.computes));
        let blob = id.to_be_bytes();
        let mut upload = Download::start(&mut network, job.node, (job.face, job.token), &blob);
        let uploaded = upload.wait_for_result(&mut network, |network| {
            network.serve_content(device, Some(&blob));
        });
        assert_eq!(uploaded.as_deref(), Ok(&blob[..]));
        let result = [&blob, &content[..]].concat();
        send_large_result(&mut network, &job, &result);
        network.set_paused(device, id % 2 == 0);
        let source = (network.list_faces(device)[0], id as u64);
        Download::start(&mut network, device, source, &result);
        network.disconnect_node(device);
        network.take_frames(device, |_, _| Some(()));
        network.advance_ms(200);
    }
    network.advance_ms(10_000);
    network.assert_tables_empty();
    let freed = allocation_counter::measure(|| {
        network.remove_forwarder(edge);
        network.remove_forwarder(zone.routers[0]);
    });
    -freed.bytes_current
}

#[test]
fn routers_keep_nothing_for_devices_and_requests_that_have_ended() {
    // The limit is 4 bytes per device. It exceeds the 4.7 kB by which randomly seeded hash tables vary.
    let [early_bytes, late_bytes] = [300, 4300].map(measure_heap_bytes);
    assert!(
        early_bytes > 0 && late_bytes - early_bytes < 16_000,
        "4,000 more devices have grown the heap from {early_bytes} to {late_bytes} bytes"
    );
}
