//! Large parameters, blobs and large results.

use nearfield_executor::ComputeSettings;
use nearfield_wire::limits::MAX_BLOB_BYTES;
use nearfield_wire::link::{RangeRequest, TransferMessage};
use nearfield_wire::{
    BlobReference, ErrorCode, Identity, InterestFlags, Sha256Digest, compute_sha256,
};

use crate::cluster::*;
use crate::host::list_blobs;

fn offer_blob(cluster: &mut Cluster, content: &[u8]) -> Sha256Digest {
    let digest = compute_sha256(content);
    cluster.hosts[0].blobs.insert(digest, Some(content.into()));
    digest
}

pub fn create_blob_identity(digests: &[Sha256Digest]) -> Identity {
    let digests = Vec::from_iter(digests.iter().map(hex::encode));
    create_json_identity(WITH_BLOBS, &format!(r#"{{"images": {digests:?}}}"#))
}

pub fn create_large_params() -> Vec<u8> {
    let json = format!(r#"{{"manifest": "{}"}}"#, "x".repeat(2 << 20));
    nearfield_wire::canonical::canonicalize_json(json.as_bytes()).unwrap()
}

#[test]
fn large_parameters_are_uploaded_for_the_run_and_not_for_the_saved_result() {
    let mut cluster = Cluster::new();
    let params = create_large_params();
    offer_blob(&mut cluster, &params);
    let identity = create_identity(PLAIN, &BlobReference::from_content(&params).encode());
    cluster.send_interest(0, &identity);
    assert!(cluster.hosts[0].executions[0].params == params);
    cluster.finish_execution(0, Ok(b"plan"));

    let token = cluster.send_interest(0, &identity);
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"plan".into()))
    );
    assert_eq!(cluster.hosts[0].upload_count, 1);
    cluster.assert_idle();
}

#[test]
fn second_spellings_of_large_parameters_never_run() {
    let params = create_large_params();
    let indefinite_length_map = [&[0xbf], &params[1..], &[0xff]].concat();
    let empty_map = vec![0xa0];
    for (content, length_error) in [(params, 1), (indefinite_length_map, 0), (empty_map, 0)] {
        let mut cluster = Cluster::new();
        let reference = BlobReference {
            sha256: offer_blob(&mut cluster, &content),
            length: content.len() as u32 + length_error,
        };
        let token = cluster.send_interest(0, &create_identity(PLAIN, &reference.encode()));
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Failure(ErrorCode::InvalidParams))
        );
        assert_eq!(cluster.count_executions(), 0);
        cluster.assert_idle();
    }
}

#[test]
fn only_blobs_that_the_node_lacks_are_uploaded() {
    let mut cluster = Cluster::new();
    let digests = Vec::from_iter((0..20).map(|byte| offer_blob(&mut cluster, &[byte; 100_000])));
    for blob_count in [15, 20] {
        cluster.send_interest(0, &create_blob_identity(&digests[..blob_count]));
        let blobs = list_blobs(cluster.hosts[0].executions.last().unwrap());
        assert_eq!(blobs.len(), blob_count);
        assert!(
            blobs
                .iter()
                .all(|(digest, content)| compute_sha256(content) == *digest)
        );
        assert_eq!(cluster.hosts[0].upload_count, blob_count);
        cluster.finish_execution(0, Ok(b""));
    }
    cluster.assert_idle();
}

#[test]
fn missing_or_corrupt_blob_is_not_saved_and_uses_no_attempt() {
    let mut cluster = Cluster::new();
    let digest = compute_sha256(b"image");
    let identity = create_blob_identity(&[digest, offer_blob(&mut cluster, b"mask")]);
    let missing = cluster.send_interest(0, &identity);
    cluster.hosts[0].blobs.insert(digest, Some(b"other".into()));
    for token in [missing, cluster.send_interest(0, &identity)] {
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Failure(ErrorCode::MissingBlob))
        );
    }
    cluster.assert_idle();

    offer_blob(&mut cluster, b"image");
    cluster.send_interest(0, &identity);
    assert_eq!(cluster.hosts[0].executions[0].attempt, 1);
}

#[test]
fn stalled_upload_reports_no_progress_and_gives_up_its_slot() {
    let mut cluster = Cluster::new();
    cluster.hosts[0].blobs.insert([7; 32], None);
    cluster.send_interest(0, &create_blob_identity(&[[7; 32]]));
    cluster.advance_time(750);

    let token = cluster.send_interest(0, &create_plain_identity(1));
    cluster.finish_execution(0, Ok(b"answer"));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"answer".into()))
    );
    cluster.advance_time(4000);
    assert_eq!(cluster.hosts[0].progress, []);
    cluster.assert_idle();
}

#[test]
fn update_from_a_router_allows_one_more_sample_during_a_slow_upload() {
    let mut cluster = Cluster::new();
    cluster.hosts[0].are_uploads_paused = true;
    let identity = create_blob_identity(&[[7; 32]]);
    let [_, token] = [(); 2].map(|()| cluster.send_interest(0, &identity));
    let transfer = cluster.hosts[0].range_requests[0].transfer;
    for expected_count in [1, 2] {
        for _ in 0..400 {
            cluster.hosts[0].push_transfer_message(TransferMessage::Queued { transfer });
            cluster.advance_time(250);
        }
        let samples = &cluster.hosts[0].range_requests[1..];
        assert_eq!(samples.len(), expected_count);
        assert!((samples.iter()).all(|sample| sample.is_sample() && sample.token == token));
        cluster.send_update(0, token, InterestFlags::empty());
    }
}

#[test]
fn large_result_is_served_in_segments_to_its_waiter_only() {
    let mut cluster = Cluster::new();
    let result = Vec::from_iter((0..300_000).map(|index| (index % 251) as u8));
    let reference = BlobReference::from_content(&result);
    let token = cluster.send_interest(0, &create_plain_identity(1));
    cluster.finish_execution(0, Ok(&result));
    assert_eq!(cluster.get_reply(token), Some(Reply::Reference(reference)));

    for (token, expected) in [(token + 1, &[][..]), (token, &result)] {
        let request = RangeRequest {
            transfer: token,
            token,
            digest: reference.sha256,
            offset: 0,
            length: reference.length,
        };
        cluster.hosts[0].push_transfer_message(TransferMessage::Request(request));
        cluster.advance_time(0);
        assert!(cluster.hosts[0].segments == expected);
    }
    cluster.assert_idle();
}

#[test]
fn requests_merge_and_other_jobs_finish_while_a_large_result_is_hashed() {
    let mut cluster = Cluster::new();
    cluster.hosts[0].are_tasks_paused = true;
    let result = vec![7; 300_000];
    let first_token = cluster.send_interest(0, &create_plain_identity(1));
    cluster.finish_execution(0, Ok(&result));
    let second_token = cluster.send_interest(0, &create_plain_identity(1));
    let other_token = cluster.send_interest(0, &create_plain_identity(2));
    cluster.finish_execution(0, Ok(b"small"));
    assert_eq!(
        cluster.get_reply(other_token),
        Some(Reply::Result(b"small".into()))
    );
    assert_eq!(cluster.get_reply(first_token), None);
    assert_eq!(cluster.hosts[0].get_statistics().transfer_bytes, 300_000);

    let [task] = std::mem::take(&mut cluster.hosts[0].tasks)
        .try_into()
        .unwrap();
    cluster.hosts[0].run_task(cluster.now, task);
    cluster.advance_time(0);
    for token in [first_token, second_token] {
        let reference = BlobReference::from_content(&result);
        assert_eq!(cluster.get_reply(token), Some(Reply::Reference(reference)));
    }
    assert_eq!(cluster.count_executions(), 2);
}

#[test]
fn large_parameters_are_not_claimed_until_a_task_has_parsed_them() {
    let mut cluster = Cluster::new();
    cluster.hosts[0].are_tasks_paused = true;
    let params = create_large_params();
    offer_blob(&mut cluster, &params);
    let identity = create_identity(PLAIN, &BlobReference::from_content(&params).encode());
    for _ in 0..2 {
        cluster.send_interest(0, &identity);
        cluster.advance_time(1000);
    }
    assert_eq!(cluster.hosts[0].kill_timer, None);

    let [task] = std::mem::take(&mut cluster.hosts[0].tasks)
        .try_into()
        .unwrap();
    cluster.hosts[0].run_task(cluster.now, task);
    cluster.advance_time(10);
    assert_eq!(cluster.count_executions(), 1);
    assert_eq!(cluster.hosts[0].upload_count, 1);
}

#[test]
fn parsing_and_hashing_count_as_progress() {
    let mut cluster = Cluster::new();
    cluster.hosts[0].are_tasks_paused = true;
    let params = create_large_params();
    offer_blob(&mut cluster, &params);
    let identity = create_identity(PLAIN, &BlobReference::from_content(&params).encode());
    let token = cluster.send_interest(0, &identity);
    let run_slow_task = |cluster: &mut Cluster| {
        cluster.advance_time(4000);
        cluster.hosts[0].progress.clear();
        cluster.advance_time(1000);
        let report = cluster.hosts[0].progress.last().expect("no progress");
        assert!(report.token == token && report.age_ms < 1000, "{report:?}");
        let task = cluster.hosts[0].tasks.pop().unwrap();
        cluster.hosts[0].run_task(cluster.now, task);
        cluster.advance_time(10);
    };
    run_slow_task(&mut cluster);
    let result = [7; 300_000];
    cluster.finish_execution(0, Ok(&result));
    run_slow_task(&mut cluster);
    let reference = BlobReference::from_content(&result);
    assert_eq!(cluster.get_reply(token), Some(Reply::Reference(reference)));
}

#[test]
fn uploads_of_a_slow_device_leave_memory_for_another_device() {
    let mut cluster = Cluster::with_slots(16);
    cluster.hosts[0].are_uploads_paused = true;
    for digest in (0..8).map(|byte| [byte; 32]) {
        cluster.hosts[0]
            .blobs
            .insert(digest, Some(vec![0; MAX_BLOB_BYTES]));
        cluster.send_call(0, &create_blob_identity(&[digest]), Call::new());
    }
    cluster.hosts[0].serve_range_requests();
    cluster.advance_time(100);

    let identity = create_blob_identity(&[offer_blob(&mut cluster, &[1; 300_000])]);
    let token = cluster.send_call(
        0,
        &identity,
        Call {
            caller: 2,
            ..Call::new()
        },
    );
    assert_eq!(cluster.get_reply(token), None);
    cluster.hosts[0].serve_range_requests();
    cluster.advance_time(100);
    assert_ne!(cluster.get_reply(token), BUSY, "another device got busy");
}

#[test]
fn complete_blobs_of_incomplete_uploads_leave_memory_for_another_device() {
    let mut cluster = Cluster::with_settings(ComputeSettings {
        slots: 16,
        input_memory_bytes: 1_050_000,
        ..ComputeSettings::default()
    });
    cluster.hosts[0].blobs.insert([7; 32], None);
    for byte in 0..10 {
        let digests = [[7; 32], offer_blob(&mut cluster, &[byte; 100_000])];
        cluster.send_call(0, &create_blob_identity(&digests), Call::new());
    }
    let identity = create_blob_identity(&[offer_blob(&mut cluster, &[10; 300_000])]);
    let token = cluster.send_call(
        0,
        &identity,
        Call {
            caller: 2,
            ..Call::new()
        },
    );
    assert_eq!(
        (cluster.get_reply(token), cluster.count_executions()),
        (None, 1)
    );
}
