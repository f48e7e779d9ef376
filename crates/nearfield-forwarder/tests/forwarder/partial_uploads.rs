//! Blobs that are pulled while a local caller still receives them.

use bytes::Bytes;
use nearfield_forwarder::{LocalEvent, PartialUploadId};
use nearfield_transfer::FetchError;
use nearfield_wire::{BlobReference, ErrorCode, Peer};

use crate::blobs::{Download, create_content};
use crate::network::{Network, NodeId};
use crate::peers::*;

const BLOB_BYTES: usize = 3_000_000;

struct Upload {
    network: Network,
    zone: Zone,
    edge: NodeId,
    id: PartialUploadId,
    job: Job,
    download: Download,
    blob: Bytes,
}

fn start_partial_upload(
    network: &mut Network,
    edge: NodeId,
    function: &str,
    blob: BlobReference,
) -> Option<PartialUploadId> {
    let id = network.run_handler(edge, |forwarder, now, out| {
        let peer = Peer::new_device("tablet");
        forwarder.start_partial_upload(now, &peer, function, &encode_params(1), blob, out)
    });
    network.deliver_frames();
    id?
}

impl Upload {
    /// Lets the compute node pull `prefix` of a blob that is announced with `stated_length`.
    fn start(stated_length: usize, prefix: Bytes) -> Self {
        let (mut network, zone) = create_zone(2, 1);
        let (edge, blob) = (zone.edges[0], create_content(BLOB_BYTES));
        let reference = BlobReference {
            length: stated_length as u32,
            ..BlobReference::from_content(&blob)
        };
        assert!(start_partial_upload(&mut network, edge, "/port/absent", reference).is_none());
        let id = start_partial_upload(&mut network, edge, OCR, reference).unwrap();
        assert!(start_partial_upload(&mut network, edge, OCR, reference).is_none());
        let job = expect_one(network.take_jobs(&zone.computes));
        let mut download = Download::start(&mut network, job.node, (job.face, job.token), &blob);
        network.run_handler(edge, |forwarder, _, out| {
            forwarder.extend_partial_upload(id, prefix, out)
        });
        for _ in 0..20 {
            assert_eq!(download.poll_result(&mut network), None);
        }
        Self {
            network,
            zone,
            edge,
            id,
            job,
            download,
            blob,
        }
    }

    fn end_upload(&mut self) {
        self.network.run_handler(self.edge, |forwarder, _, out| {
            forwarder.end_partial_upload(self.id, out)
        });
    }

    /// Lets a device with the blob join, and returns how many bytes it is asked for.
    fn finish_from_device(&mut self, device: NodeId) -> usize {
        self.network.send_call(device, &Call::new(1));
        let mut byte_count = 0;
        let result = self.download.wait_for_result(&mut self.network, |network| {
            byte_count += network.serve_content(device, Some(&self.blob))
        });
        assert!(result.unwrap() == self.blob);
        self.network.send_result(&self.job);
        self.network.assert_result(device, 1);
        self.network.assert_tables_empty();
        byte_count
    }
}

#[test]
fn complete_request_gets_one_reply_whatever_prefix_was_served() {
    for (stated_length, prefix) in [
        (BLOB_BYTES, create_content(1_000_001)),
        (BLOB_BYTES, create_content(BLOB_BYTES)),
        (BLOB_BYTES, vec![0; BLOB_BYTES].into()),
        (BLOB_BYTES - 2, create_content(BLOB_BYTES)),
        (2 * BLOB_BYTES, create_content(BLOB_BYTES + 100)),
    ] {
        let mut upload = Upload::start(stated_length, prefix);
        let blobs = [upload.blob.clone()];
        assert_eq!(
            upload
                .network
                .submit_local(upload.edge, &encode_params(1), &blobs),
            None
        );
        upload.end_upload();
        let Upload {
            mut network,
            mut download,
            edge,
            job,
            blob,
            ..
        } = upload;
        assert!(download.wait_for_result(&mut network, |_| {}).unwrap() == blob);
        network.send_result(&job);
        let event = expect_one(network.take_local_events(edge));
        assert!(matches!(event, LocalEvent::Reply { reply: Ok(_), .. }));
        let statistics = network.get_statistics(edge);
        assert_eq!(
            (statistics.requests, statistics.forwarded, statistics.merged),
            (1, 1, 0)
        );
        network.assert_tables_empty();
    }
}

#[test]
fn another_device_continues_an_abandoned_or_stalled_upload() {
    for (device_index, is_abandoned) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut upload = Upload::start(BLOB_BYTES, create_content(1_000_000));
        if is_abandoned {
            upload.end_upload();
        }
        let device = upload.zone.devices[device_index];
        assert_eq!(upload.finish_from_device(device), BLOB_BYTES - 1_000_000);
    }
}

#[test]
fn failure_of_a_stalled_upload_never_reaches_its_caller() {
    for is_submitted_first in [false, true] {
        let Upload {
            mut network,
            mut download,
            zone,
            edge,
            job,
            blob,
            ..
        } = Upload::start(BLOB_BYTES, create_content(1_000_000));
        assert_eq!(
            download.wait_for_result(&mut network, |_| {}),
            Err(FetchError::Missing)
        );
        if !is_submitted_first {
            network.send_failure(&job, ErrorCode::MissingBlob);
            network.assert_tables_empty();
        }
        assert_eq!(network.submit_local(edge, &encode_params(1), &[blob]), None);
        if is_submitted_first {
            network.send_failure(&job, ErrorCode::MissingBlob);
        }
        network.deliver_frames();
        expect_one(network.take_jobs(&zone.computes));
        assert_eq!(network.take_local_events(edge), []);
        assert_eq!(network.get_statistics(edge).failures, 0);
    }
}
