//! Blobs pulled along the reverse path.

use bytes::Bytes;
use nearfield_wire::link::{LinkMessage, RangeRequest, TransferMessage};
use nearfield_wire::transfer::{
    FetchError, FetchEvent, Fetcher, WINDOW_BYTES, send_to, serve_range,
};
use nearfield_wire::{ErrorCode, FaceId, Peer, Role, compute_sha256};

use crate::network::{Network, NodeId, parse_link_message};
use crate::peers::*;

pub fn create_content(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

/// A scripted peer's fetch of one content.
pub struct Download {
    node: NodeId,
    fetcher: Fetcher<FaceId, ()>,
}

impl Download {
    pub fn start(
        network: &mut Network,
        node: NodeId,
        source: (FaceId, u64),
        content: &[u8],
    ) -> Self {
        let mut fetcher = Fetcher::new(u64::MAX, None);
        fetcher.start(
            network.now,
            (),
            compute_sha256(content),
            u64::MAX,
            [source],
            &mut send_to(&mut network.out),
        );
        network.deliver_frames();
        Self { node, fetcher }
    }

    /// Handles the frames that have arrived, and lets 5 ms pass.
    pub fn poll_result(&mut self, network: &mut Network) -> Option<Result<Bytes, FetchError>> {
        for (face, frame) in network.take_frames(self.node, |face, frame| {
            parse_link_message(frame).map(|_| (face, frame.to_vec()))
        }) {
            if let Some(LinkMessage::Transfer(message)) = parse_link_message(&frame) {
                self.fetcher.handle_message(
                    network.now,
                    face,
                    &message,
                    &mut send_to(&mut network.out),
                );
            }
        }
        self.fetcher
            .handle_timeout(network.now, &mut send_to(&mut network.out));
        network.deliver_frames();
        network.advance_ms(5);
        std::iter::from_fn(|| self.fetcher.poll_event()).find_map(|event| match event {
            FetchEvent::Finished { result, .. } => {
                Some(result.map(|content| content.to_contiguous()))
            }
            FetchEvent::Advanced { .. } => None,
        })
    }

    pub fn wait_for_result(
        &mut self,
        network: &mut Network,
        mut serve: impl FnMut(&mut Network),
    ) -> Result<Bytes, FetchError> {
        loop {
            serve(network);
            if let Some(result) = self.poll_result(network) {
                return result;
            }
        }
    }
}

impl Network {
    pub fn take_range_requests(&mut self, node: NodeId) -> Vec<(FaceId, RangeRequest)> {
        self.take_frames(node, |face, frame| match parse_link_message(frame)? {
            LinkMessage::Transfer(TransferMessage::Request(request)) => Some((face, request)),
            _ => None,
        })
    }

    /// Answers the requests that `node` has received, and returns how many bytes they asked for.
    pub fn serve_content(&mut self, node: NodeId, content: Option<&[u8]>) -> usize {
        let requests = self.take_range_requests(node);
        for (face, request) in &requests {
            serve_range(*face, request, content, &mut send_to(&mut self.out));
        }
        self.deliver_frames();
        requests
            .iter()
            .map(|(_, request)| request.length as usize)
            .sum()
    }
}

/// Lets `device_count` devices send one request, and starts the compute node's fetch of `blob`.
pub fn start_upload(device_count: usize, blob: &[u8]) -> (Network, Vec<NodeId>, Job, Download) {
    let (mut network, zone) = create_zone(2, 1);
    let devices = network.add_devices(&zone, device_count);
    devices
        .iter()
        .for_each(|&device| network.send_call(device, &Call::new(1)));
    let job = expect_one(network.take_jobs(&zone.computes));
    let download = Download::start(&mut network, job.node, (job.face, job.token), blob);
    (network, devices, job, download)
}

#[test]
fn fifty_devices_cause_one_transfer() {
    let blob = create_content(3_000_000);
    let (mut network, devices, job, mut download) = start_upload(50, &blob);
    let mut sent_bytes = [0; 50];
    let result = download.wait_for_result(&mut network, |network| {
        for (count, &device) in sent_bytes.iter_mut().zip(&devices) {
            *count += network.serve_content(device, Some(&blob));
        }
    });
    assert!(result == Ok(blob.clone()));
    assert_eq!(
        (sent_bytes[0], sent_bytes.iter().sum()),
        (blob.len(), blob.len())
    );
    network.send_result(&job);
    network.assert_tables_empty();
}

#[test]
fn another_device_resumes_when_the_first_leaves_or_stalls() {
    let blob = create_content(3_000_000);
    for (is_closed, max_duration_ms) in [(true, 100), (false, 1300)] {
        let (mut network, devices, _, mut download) = start_upload(4, &blob);
        let start = network.now;
        let mut sent_bytes = network.serve_content(devices[0], Some(&blob));
        assert!(download.poll_result(&mut network).is_none());
        if is_closed {
            network.disconnect_node(devices[0]);
        }
        let result = download.wait_for_result(&mut network, |network| {
            sent_bytes += devices[1..]
                .iter()
                .map(|&device| network.serve_content(device, Some(&blob)))
                .sum::<usize>();
        });
        assert!(result == Ok(blob.clone()));
        assert_eq!(sent_bytes, blob.len());
        assert!((network.now - start).as_millis() < max_duration_ms);
    }
}

#[test]
fn one_valid_copy_among_corrupt_and_missing_ones_suffices() {
    let blob = create_content(700_000);
    let mut corrupt = blob.to_vec();
    corrupt[600_000] ^= 1;
    for (last_copy, expected) in [
        (Some(&blob[..]), Ok(blob.clone())),
        (None, Err(FetchError::Corrupt)),
    ] {
        let copies = [
            Some(&corrupt[..]),
            None,
            Some(&blob[..1000]),
            Some(&[][..]),
            None,
            last_copy,
        ];
        let (mut network, devices, _, mut download) = start_upload(copies.len(), &blob);
        let result = download.wait_for_result(&mut network, |network| {
            for (&device, copy) in devices.iter().zip(copies) {
                network.serve_content(device, copy);
            }
        });
        assert!(result == expected);
    }
}

#[test]
fn device_that_joins_after_a_failed_search_is_asked_before_it_fails() {
    let blob = create_content(1000);
    for edge_index in 0..2 {
        let (mut network, zone) = create_zone(1, 1);
        let job = network.start_job(&zone, &Call::new_stock(encode_params(1)));
        let mut download = Download::start(&mut network, job.node, (job.face, job.token), &blob);
        assert_eq!(
            download.wait_for_result(&mut network, |_| {}),
            Err(FetchError::Missing)
        );
        network.submit_local(
            zone.edges[edge_index],
            &encode_params(1),
            std::slice::from_ref(&blob),
        );
        network.send_failure(&job, ErrorCode::MissingBlob);
        let retry = expect_one(network.take_jobs(&zone.computes));
        let mut download =
            Download::start(&mut network, retry.node, (retry.face, retry.token), &blob);
        assert_eq!(
            download.wait_for_result(&mut network, |_| {}),
            Ok(blob.clone())
        );
        network.send_failure(&retry, ErrorCode::MissingBlob);
        network.assert_failure(zone.devices[0], ErrorCode::MissingBlob);
        network.assert_tables_empty();
    }
}

#[test]
fn edge_serves_the_large_parameters_of_a_stock_client() {
    let (mut network, zone) = create_zone(1, 1);
    let json = format!(r#"{{"manifest": "{}"}}"#, "x".repeat(2_000_000));
    let canonical =
        Bytes::from(nearfield_wire::canonical::canonicalize_json(json.as_bytes()).unwrap());
    let job = network.start_job(&zone, &Call::new_stock(json));
    assert_eq!(network.get_statistics(zone.routers[0]).pending_bytes, 40);
    network.send_call(
        zone.devices[1],
        &Call {
            params: job.identity.as_ref().params.into(),
            ..Call::new(1)
        },
    );
    assert_eq!(network.get_statistics(zone.routers[0]).merged, 1);
    let mut download = Download::start(&mut network, job.node, (job.face, job.token), &canonical);
    assert!(download.wait_for_result(&mut network, |_| {}) == Ok(canonical));
}

#[test]
fn unrequested_segments_are_not_relayed() {
    let blob = create_content(3_000_000);
    let (mut network, devices, job, _) = start_upload(1, &blob);
    let (face, request) = expect_one(network.take_range_requests(devices[0]));
    for _ in 0..4 {
        serve_range(face, &request, Some(&blob), &mut send_to(&mut network.out));
    }
    network.deliver_frames();
    let relayed_bytes: usize = network
        .take_frames(job.node, |_, frame| Some(frame.len()))
        .iter()
        .sum();
    assert!(relayed_bytes < WINDOW_BYTES as usize + 1000);
}

#[test]
fn ending_an_entry_frees_its_relays() {
    let (mut network, ..) = start_upload(2, b"never sent");
    network.advance_ms(3100);
    network.assert_tables_empty();
}

#[test]
fn device_that_stalled_on_one_blob_is_asked_last_for_the_next() {
    let blob = create_content(1000);
    let (mut network, devices, job, mut download) = start_upload(2, &blob);
    let result = download.wait_for_result(&mut network, |network| {
        network.serve_content(devices[1], Some(&blob));
    });
    assert!(result == Ok(blob));
    network.take_range_requests(devices[0]);

    let blob = create_content(2000);
    let mut download = Download::start(&mut network, job.node, (job.face, job.token), &blob);
    assert!(network.take_range_requests(devices[0]).is_empty());
    let result = download.wait_for_result(&mut network, |network| {
        network.serve_content(devices[1], None);
        network.serve_content(devices[0], Some(&blob));
    });
    assert!(result == Ok(blob));
}

/// Sends one call from a device at each of `edges`. Only the fourth probes, once per second, and
/// serves the blob.
fn assert_prompt_takeover(mut network: Network, zone: &Zone, edges: [NodeId; 5], max_ms: u128) {
    let blob = create_content(1000);
    let mut devices = Vec::new();
    for (index, edge) in edges.into_iter().enumerate() {
        devices.push(network.add_peer(Peer::new_device(format!("crane-{index}")), &[edge]));
        network.send_call(devices[index], &Call::new(1));
    }
    let job = expect_one(network.take_jobs(&zone.computes));
    let mut download = Download::start(&mut network, job.node, (job.face, job.token), &blob);
    let (start, face) = (network.now, network.list_faces(devices[3])[0]);
    network.advance_ms(500);
    let result = download.wait_for_result(&mut network, |network| {
        let elapsed_ms = (network.now - start).as_millis();
        if elapsed_ms % 1000 == 500 {
            LinkMessage::Probe(0).send(face, &mut network.out);
        }
        assert!(elapsed_ms < max_ms, "the healthy device was not asked");
        network.serve_content(devices[3], Some(&blob));
    });
    assert!(result == Ok(blob));
}

#[test]
fn device_that_has_probed_during_a_stall_is_asked_before_silent_ones() {
    let (network, zone) = create_zone(2, 1);
    assert_prompt_takeover(network, &zone, [zone.edges[0]; 5], 1_500);
}

#[test]
fn upload_skips_three_edge_routers_whose_devices_are_silent() {
    let (mut network, zone) = create_zone(2, 1);
    let edges = std::array::from_fn(|index| {
        let peer = Peer::new_node(format!("edge-{index}"), Role::Edge, "quay");
        network.add_peer(peer, &zone.routers)
    });
    assert_prompt_takeover(network, &zone, edges, 2_500);
}

#[test]
fn only_device_is_asked_without_delay_although_it_has_been_silent() {
    let blob = create_content(1000);
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new(1));
    network.advance_ms(2000);
    let mut download = Download::start(&mut network, job.node, (job.face, job.token), &blob);
    let start = network.now;
    let result = download.wait_for_result(&mut network, |network| {
        network.serve_content(zone.devices[0], Some(&blob));
    });
    assert!(result == Ok(blob));
    assert!((network.now - start).as_millis() < 50);
}

/// Like [`start_upload`] for devices that ask for `upload_window`, once the first has its requests.
fn start_wide_upload(
    device_count: usize,
    blob: &[u8],
    upload_window: u32,
) -> (Network, Vec<NodeId>, Job, Download) {
    let (mut network, zone) = create_zone(2, 1);
    let devices = network.add_devices(&zone, device_count);
    let mut call = Call::new(1);
    call.options.upload_window = upload_window;
    for &device in &devices {
        network.send_call(device, &call);
    }
    let job = expect_one(network.take_jobs(&zone.computes));
    let mut download = Download::start(&mut network, job.node, (job.face, job.token), blob);
    assert!(download.poll_result(&mut network).is_none());
    (network, devices, job, download)
}

#[test]
fn device_that_asks_for_a_window_uploads_a_frame_in_one_round_trip() {
    let blob = create_content(2 << 20);
    let (mut network, devices, job, mut download) = start_wide_upload(3, &blob, 2 << 20);
    assert!(network.serve_content(devices[0], Some(&blob)) >= blob.len());
    assert!(download.poll_result(&mut network) == Some(Ok(blob)));
    assert!(
        devices
            .iter()
            .all(|&device| network.take_range_requests(device).is_empty())
    );
    network.send_result(&job);
    network.assert_tables_empty();
}

#[test]
fn window_that_a_device_asks_for_is_limited() {
    let blob = create_content(9 << 20);
    let (mut network, devices, job, mut download) = start_wide_upload(1, &blob, u32::MAX);
    let result = download.wait_for_result(&mut network, |network| {
        assert!(network.serve_content(devices[0], Some(&blob)) < 4_500_000);
    });
    assert!(result == Ok(blob));
    network.send_result(&job);
    network.assert_tables_empty();
}
