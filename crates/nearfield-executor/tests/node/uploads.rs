//! The election of the one node that pulls the inputs of a request that several zones have sent.

use nearfield_wire::link::{LinkMessage, TransferMessage};
use nearfield_wire::transfer::{SEGMENT_BYTES, WINDOW_BYTES};
use nearfield_wire::{BlobReference, ErrorCode, Identity, InterestFlags, Priority, compute_sha256};

use crate::cluster::*;
use crate::transfers::{create_blob_identity, create_large_params};

/// The size of the image, in transfer windows.
const WINDOW_COUNT: usize = 8;
const SEGMENTS_PER_WINDOW: usize = WINDOW_BYTES as usize / SEGMENT_BYTES;

/// Returns a cluster with paused uploads, whose zones all have the image that the identity names.
fn create_cluster() -> (Cluster, Identity) {
    let mut cluster = Cluster::new();
    let image = vec![1; WINDOW_COUNT * SEGMENTS_PER_WINDOW * SEGMENT_BYTES];
    let identity = offer_image(&mut cluster, &image);
    for host in &mut cluster.hosts {
        host.are_uploads_paused = true;
    }
    (cluster, identity)
}

fn offer_image(cluster: &mut Cluster, image: &[u8]) -> Identity {
    let digest = compute_sha256(image);
    for host in &mut cluster.hosts {
        host.blobs.insert(digest, Some(image.into()));
    }
    create_blob_identity(&[digest])
}

/// Sends an Interest to each node in turn, so that node 0 pulls.
fn send_interests(cluster: &mut Cluster, identity: &Identity) -> [u64; 3] {
    [0, 1, 2].map(|node_index| cluster.send_interest(node_index, identity))
}

/// Every node receives its Interest before any message from another node.
fn send_simultaneous_interests(cluster: &mut Cluster, identity: &Identity) -> [u64; 3] {
    cluster
        .hosts
        .iter_mut()
        .for_each(|host| host.is_paused = true);
    let tokens = send_interests(cluster, identity);
    cluster
        .hosts
        .iter_mut()
        .for_each(|host| host.is_paused = false);
    cluster.advance_time(0);
    tokens
}

/// Lets the devices behind `node_indexes` upload `window_count` windows, with no time passing.
fn serve_windows(cluster: &mut Cluster, node_indexes: &[usize], window_count: usize) {
    for _ in 0..window_count {
        for &index in node_indexes {
            cluster.hosts[index].serve_range_requests();
        }
        cluster.advance_time(0);
    }
}

fn list_pullers(cluster: &Cluster) -> Vec<usize> {
    Vec::from_iter((0..3).filter(|&index| cluster.hosts[index].upload_count > 0))
}

/// Ends the only execution, which must be a first attempt and answer all `tokens`.
#[track_caller]
fn assert_single_run(cluster: &mut Cluster, tokens: &[u64]) {
    assert_eq!(cluster.count_executions(), 1);
    let index = cluster
        .hosts
        .iter()
        .position(|host| !host.executions.is_empty())
        .unwrap();
    assert_eq!(cluster.hosts[index].executions[0].attempt, 1);
    cluster.finish_execution(index, Ok(b"label"));
    for &token in tokens {
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Result(b"label".into()))
        );
    }
    cluster.assert_idle();
}

#[test]
fn simultaneous_requests_upload_once_and_no_node_wins_every_tie() {
    let mut win_counts = [0; 3];
    for byte in 0..20 {
        let mut cluster = Cluster::new();
        let identity = offer_image(&mut cluster, &[byte; 100_000]);
        let tokens = send_simultaneous_interests(&mut cluster, &identity);
        assert_single_run(&mut cluster, &tokens);
        let [puller] = list_pullers(&cluster).try_into().unwrap();
        assert_eq!(cluster.hosts[puller].upload_count, 1);
        win_counts[puller] += 1;
    }
    assert!(!win_counts.contains(&0), "{win_counts:?}");
}

#[test]
fn simultaneous_requests_upload_large_parameters_once() {
    let mut cluster = Cluster::new();
    let params = create_large_params();
    offer_image(&mut cluster, &params);
    let identity = create_identity(PLAIN, &BlobReference::from_content(&params).encode());
    let tokens = send_simultaneous_interests(&mut cluster, &identity);
    assert_single_run(&mut cluster, &tokens);
    assert_eq!(list_pullers(&cluster).len(), 1);
}

#[test]
fn other_nodes_relay_a_slow_upload_without_holding_a_slot() {
    let (mut cluster, identity) = create_cluster();
    let mut tokens = vec![
        cluster.send_interest(0, &identity),
        cluster.send_interest(1, &identity),
    ];
    for window_count in 1..WINDOW_COUNT {
        // Only a renewed announcement is still known after 4 s.
        if window_count == 6 {
            tokens.push(cluster.send_interest(2, &identity));
        }
        serve_windows(&mut cluster, &[0], 1);
        cluster.advance_time(800);
        assert_eq!(cluster.hosts[1].progress.len(), window_count);
        assert_eq!(cluster.hosts[1].get_statistics().short_slots.used, 0);
    }
    assert_eq!(cluster.hosts[2].progress.len(), 2);
    assert!(cluster.hosts.iter().all(|host| host.kill_timer.is_none()));

    serve_windows(&mut cluster, &[0], 1);
    assert_single_run(&mut cluster, &tokens);
    assert_eq!(list_pullers(&cluster), [0]);
}

#[test]
fn one_zone_takes_over_a_missing_or_corrupt_image_for_every_waiter() {
    for is_corrupt in [false, true] {
        let (mut cluster, identity) = create_cluster();
        let tokens = send_interests(&mut cluster, &identity);
        serve_windows(&mut cluster, &[0], 2);
        let (digest, mut image) = cluster.hosts[0].blobs.pop_first().unwrap();
        if is_corrupt {
            image.as_mut().unwrap().fill(2);
            cluster.hosts[0].blobs.insert(digest, image);
        }
        serve_windows(&mut cluster, &[0], WINDOW_COUNT - 2);
        // A router excludes the device that has sent wrong bytes.
        cluster.hosts[0].blobs.clear();
        serve_windows(&mut cluster, &[0, 1, 2], WINDOW_COUNT + 1);
        assert_single_run(&mut cluster, &tokens);
        assert_eq!(list_pullers(&cluster).len(), 2);
    }
}

#[test]
fn missing_blob_is_withheld_until_every_zone_has_been_asked() {
    let (mut cluster, _) = create_cluster();
    let tokens = send_interests(&mut cluster, &create_blob_identity(&[[7; 32]]));
    for expected_puller_count in 1..=3 {
        assert_eq!(list_pullers(&cluster).len(), expected_puller_count);
        assert!(cluster.hosts.iter().all(|host| host.replies.is_empty()));
        serve_windows(&mut cluster, &[0, 1, 2], 1);
    }
    for token in tokens {
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Failure(ErrorCode::MissingBlob))
        );
    }
    cluster.assert_idle();
}

#[test]
fn waiter_that_joins_after_a_failed_pull_is_asked_too() {
    let (mut cluster, _) = create_cluster();
    let digest = compute_sha256(b"image");
    let identity = create_blob_identity(&[digest]);
    let mut tokens = send_interests(&mut cluster, &identity).to_vec();
    serve_windows(&mut cluster, &[0], 1);
    cluster.hosts[0].blobs.insert(digest, Some(b"image".into()));
    tokens.push(cluster.send_interest(0, &identity));
    serve_windows(&mut cluster, &[0, 1, 2], 3);
    assert_single_run(&mut cluster, &tokens);
}

#[test]
fn one_zone_takes_over_a_stalled_upload_for_every_waiter() {
    let (mut cluster, identity) = create_cluster();
    let tokens = send_interests(&mut cluster, &identity);
    cluster.advance_time(1400);
    assert_eq!(list_pullers(&cluster), [0]);
    cluster.advance_time(300);
    assert!(cluster.hosts.iter().all(|host| host.progress.is_empty()));

    serve_windows(&mut cluster, &[1, 2], 1);
    cluster.advance_time(800);
    assert!(cluster.hosts.iter().all(|host| host.progress.len() == 1));
    serve_windows(&mut cluster, &[1, 2], WINDOW_COUNT - 1);
    assert_single_run(&mut cluster, &tokens);
    assert_eq!(list_pullers(&cluster).len(), 2);
}

#[test]
fn one_zone_takes_over_an_upload_that_is_queued_on_a_slow_link() {
    let (mut cluster, identity) = create_cluster();
    let tokens = send_interests(&mut cluster, &identity);
    let transfer = cluster.hosts[0].range_requests[0].transfer;
    for _ in 0..7 {
        cluster.hosts[0].push_frame(ROUTER, |buffer| {
            LinkMessage::Transfer(TransferMessage::Queued { transfer }).encode(buffer)
        });
        cluster.advance_time(250);
    }
    assert_eq!(list_pullers(&cluster).len(), 2);
    serve_windows(&mut cluster, &[1, 2], WINDOW_COUNT);
    assert_single_run(&mut cluster, &tokens);
}

#[test]
fn last_zone_pulls_within_the_progress_timeout_after_two_stalls() {
    let (mut cluster, identity) = create_cluster();
    send_interests(&mut cluster, &identity);
    cluster.advance_time(1900);
    assert_eq!(list_pullers(&cluster).len(), 2);
    cluster.advance_time(250);
    assert_eq!(list_pullers(&cluster).len(), 3);
}

#[test]
fn one_zone_takes_over_from_a_paused_or_disconnected_puller() {
    for (is_disconnected, takeover_ms) in [(false, 625), (true, 125)] {
        let (mut cluster, identity) = create_cluster();
        let tokens = send_interests(&mut cluster, &identity);
        serve_windows(&mut cluster, &[0], 2);
        cluster.hosts[0].is_paused = true;
        if is_disconnected {
            cluster.close_faces_to_node(0);
        }
        cluster.advance_time(takeover_ms);
        assert_eq!(list_pullers(&cluster).len(), 2);
        serve_windows(&mut cluster, &[1, 2], WINDOW_COUNT);
        cluster.advance_time(100);

        let [_, successor] = list_pullers(&cluster).try_into().unwrap();
        assert_eq!(cluster.hosts[successor].executions[0].attempt, 1);
        cluster.finish_execution(successor, Ok(b"label"));
        cluster.advance_time(300);
        for &token in &tokens[1..] {
            assert_eq!(
                cluster.get_reply(token),
                Some(Reply::Result(b"label".into()))
            );
        }
    }
}

#[test]
fn frame_that_a_busy_node_has_pulled_runs_on_an_idle_one_without_another_upload() {
    let (mut cluster, identity) = create_cluster();
    cluster.send_interest(0, &create_plain_identity(1));
    let tokens = [
        cluster.send_flagged_interest(0, &identity, InterestFlags::MAY_QUEUE),
        cluster.send_interest(1, &identity),
        cluster.send_interest(2, &identity),
    ];
    serve_windows(&mut cluster, &[0], WINDOW_COUNT);
    cluster.advance_time(30);
    assert_eq!(
        (cluster.count_executions(), list_pullers(&cluster)),
        (2, vec![0])
    );

    let index = 1 + cluster.hosts[2].executions.len();
    cluster.finish_execution(index, Ok(b"label"));
    for token in tokens {
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Result(b"label".into()))
        );
    }
}

#[test]
fn only_a_child_or_a_higher_priority_pulls_beside_a_queued_puller() {
    let with_priority = |priority| Call {
        priority,
        ..Call::new()
    };
    for (call, expected_pullers) in [
        (with_priority(Priority::Normal), vec![0]),
        (with_priority(Priority::Low), vec![0]),
        (with_priority(Priority::High), vec![0, 1]),
        (
            with_priority(Priority::Low).with_flags(InterestFlags::CHILD),
            vec![0, 1],
        ),
    ] {
        let (mut cluster, identity) = create_cluster();
        cluster.delivers_executor_messages = false;
        cluster.send_interest(0, &create_plain_identity(1));
        let tokens = [
            cluster.send_call(0, &identity, Call::new()),
            cluster.send_call(1, &identity, call),
        ];
        cluster.advance_time(400);
        assert_eq!(list_pullers(&cluster), [0]);
        serve_windows(&mut cluster, &[0], WINDOW_COUNT);
        cluster.advance_time(2500);
        assert_eq!(list_pullers(&cluster), expected_pullers);

        let executor_index = expected_pullers.len() - 1;
        serve_windows(&mut cluster, &[1], WINDOW_COUNT);
        cluster.finish_execution(0, Ok(b""));
        cluster.advance_time(300);
        cluster.end_execution(
            executor_index,
            &identity,
            ExecutionResult::Result("label".into()),
        );
        for token in tokens {
            assert_eq!(
                cluster.get_reply(token),
                Some(Reply::Result(b"label".into()))
            );
        }
    }
}

#[test]
fn stale_announcement_delays_only_the_upload_that_it_names() {
    let (mut cluster, identity) = create_cluster();
    cluster.hosts[0].blobs.clear();
    cluster.send_interest(0, &identity);
    serve_windows(&mut cluster, &[0], 1);

    cluster.hosts[0].is_paused = true;
    cluster.send_interest(1, &identity);
    cluster.send_interest(1, &create_plain_identity(1));
    assert_eq!(list_pullers(&cluster), [0]);
    cluster.hosts[0].is_paused = false;
    cluster.advance_time(0);
    cluster.finish_execution(1, Ok(b""));
    serve_windows(&mut cluster, &[1], WINDOW_COUNT + 1);
    assert_eq!(cluster.hosts[1].executions[1].identity, identity);
}

#[test]
fn only_a_request_that_needs_an_upload_sends_election_messages() {
    let mut cluster = Cluster::new();
    let digests = [&b"image"[..], b"mask"].map(|image| {
        offer_image(&mut cluster, image);
        compute_sha256(image)
    });
    // One announcement for each other replica, and no reply.
    for (identity, expected_message_count) in [
        (create_plain_identity(1), 0),
        (create_blob_identity(&[]), 0),
        (create_blob_identity(&digests), 2),
        (create_blob_identity(&digests[..1]), 0),
    ] {
        cluster.election_message_count = 0;
        cluster.send_interest(0, &identity);
        assert_eq!(
            cluster.hosts[0].executions.last().unwrap().identity,
            identity
        );
        cluster.advance_time(1500);
        cluster.finish_execution(0, Ok(b"label"));
        assert_eq!(cluster.election_message_count, expected_message_count);
    }
}
