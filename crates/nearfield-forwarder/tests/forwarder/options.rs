//! Deadlines, priorities, withdrawal, lookups and cancellations.

use nearfield_wire::link::{
    CallCutoff, InterestUpdate, LinkMessage, PendingCall, RequestState, StatusReply,
};
use nearfield_wire::{
    ErrorCode, InterestFlags, InterestOptions, Method, Packet, Peer, Priority, Source,
};

use crate::network::{Network, NodeId, parse_link_message};
use crate::peers::*;

fn take_updates(network: &mut Network, node: NodeId) -> Vec<InterestUpdate> {
    network.take_frames(node, |_, frame| match parse_link_message(frame)? {
        LinkMessage::Update(update) => Some(update),
        _ => None,
    })
}

fn create_call(options: InterestOptions<'static>) -> Call {
    Call {
        options,
        ..Call::new(1)
    }
}

fn create_query(method: Method) -> Call {
    Call {
        token: vec![9; 8],
        ..create_call(InterestOptions {
            method,
            ..Default::default()
        })
    }
}

#[test]
fn merged_entry_takes_the_latest_deadline_and_the_highest_priority() {
    let (mut network, zone) = create_zone(1, 1);
    let low = create_call(InterestOptions {
        priority: Priority::Low,
        ..Default::default()
    });
    let job = network.start_job(
        &zone,
        &Call {
            lifetime_ms: 2000,
            ..low.clone()
        },
    );
    assert_eq!((job.priority, job.lifetime_ms), (Priority::Low, 1950));

    network.send_call(
        zone.devices[1],
        &Call {
            lifetime_ms: 9000,
            ..Call::new(1)
        },
    );
    let update = expect_one(take_updates(&mut network, job.node));
    let expected = InterestUpdate {
        token: job.token,
        lifetime_ms: 8950,
        priority: Priority::Normal,
        flags: InterestFlags::SHARED,
    };
    assert_eq!(update, expected);

    network.send_call(
        zone.devices[1],
        &Call {
            lifetime_ms: 500,
            token: vec![2; 8],
            ..low
        },
    );
    assert_eq!(take_updates(&mut network, job.node), []);
}

#[test]
fn device_cannot_claim_rights_that_its_credential_lacks() {
    let (mut network, zone) = create_zone(1, 1);
    let high = create_call(InterestOptions {
        priority: Priority::High,
        caller: 7,
        depth: 1,
        ..Default::default()
    });
    network.send_call(zone.devices[0], &high);
    network.assert_failure(zone.devices[0], ErrorCode::Forbidden);

    let forged_flags = InterestFlags::CHILD | InterestFlags::MAY_CANCEL_RUNNING;
    let crane = Peer {
        may_use_high_priority: true,
        ..Peer::new_device("crane")
    };
    let crane = network.add_peer(crane, &[zone.edges[0]]);
    network.send_call(
        crane,
        &Call {
            flags: high.flags | forged_flags,
            ..high
        },
    );
    let job = expect_one(network.take_jobs(&zone.computes));
    assert_eq!(
        (job.priority, job.caller),
        (Priority::High, nearfield_wire::compute_caller_id("crane"))
    );
    assert!(!job.flags.contains(InterestFlags::MAY_CANCEL_RUNNING));
    let job = network.start_job(
        &zone,
        &Call {
            flags: InterestFlags::NATIVE | forged_flags,
            ..Call::new(2)
        },
    );
    assert!(!job.flags.intersects(forged_flags));
}

#[test]
fn executor_learns_when_the_last_waiter_leaves_unless_the_call_is_detached() {
    for (flags, expected_count) in [(InterestFlags::empty(), 1), (InterestFlags::DETACH, 0)] {
        let (mut network, zone) = create_zone(1, 1);
        let call = Call {
            flags: InterestFlags::NATIVE | flags,
            lifetime_ms: 1000,
            ..Call::new(1)
        };
        let job = network.start_job(&zone, &call);
        network.send_call(zone.devices[1], &Call::new(1));
        let count_abandonments = |network: &mut Network| {
            let updates = take_updates(network, job.node).into_iter();
            updates
                .filter(|update| update.flags.contains(InterestFlags::ABANDONED))
                .count()
        };
        network.advance_ms(1000);
        assert_eq!(count_abandonments(&mut network), 0);
        network.disconnect_node(zone.devices[1]);
        assert_eq!(count_abandonments(&mut network), expected_count);
    }
}

#[test]
fn retry_that_races_with_the_drop_of_abandoned_work_is_sent_again() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(
        &zone,
        &Call {
            lifetime_ms: 100,
            ..Call::new(1)
        },
    );
    network.advance_ms(100);
    network.assert_failure(zone.devices[0], ErrorCode::DeadlineExceeded);
    network.send_call(zone.devices[0], &Call::new(1));
    network.send_failure(&job, ErrorCode::DeadlineExceeded);
    let job = expect_one(network.take_jobs(&zone.computes));
    assert!(!job.flags.contains(InterestFlags::ABANDONED));
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
    network.assert_tables_empty();
}

#[test]
fn lookup_and_call_never_share_an_entry() {
    let (mut network, zone) = create_zone(1, 1);
    let lookup = network.start_job(&zone, &create_query(Method::Lookup));
    let call = network.start_job(&zone, &Call::new(1));
    assert_eq!((lookup.method, call.method), (Method::Lookup, Method::Call));
    let status = StatusReply {
        token: lookup.token,
        state: RequestState::Running,
        fraction: Some(0.5),
        version: "1",
    };
    network.send_frame(lookup.face, |buffer| {
        LinkMessage::Status(status).encode(buffer)
    });
    let received = network.take_frames(zone.devices[0], |_, frame| {
        match parse_link_message(frame)? {
            LinkMessage::Status(status) => Some((
                status.token,
                status.state,
                status.fraction,
                status.version.to_owned(),
            )),
            _ => None,
        }
    });
    assert_eq!(
        received,
        [(
            u64::from_be_bytes([9; 8]),
            status.state,
            status.fraction,
            "1".into()
        )]
    );
    network.send_result(&call);
    network.assert_result(zone.devices[0], 1);
    network.assert_tables_empty();
}

#[test]
fn device_may_cancel_only_what_it_alone_requested() {
    let (mut network, zone) = create_zone(1, 1);
    network.start_job(&zone, &Call::new(1));
    assert_eq!(
        network
            .start_job(&zone, &create_query(Method::Cancel))
            .method,
        Method::Cancel
    );
    let other_device = network.add_devices(&zone, 1)[0];
    network.send_call(other_device, &create_query(Method::Cancel));
    network.assert_failure(other_device, ErrorCode::Forbidden);
    assert!(network.take_jobs(&zone.computes).is_empty());
}

fn count_confirmations(network: &mut Network, job: &Job) -> usize {
    network.send_frame(job.face, |buffer| {
        LinkMessage::CheckWaiter(job.token).encode(buffer)
    });
    let expected = LinkMessage::ConfirmWaiter(job.token);
    let select = |_, frame: &[u8]| (parse_link_message(frame)? == expected).then_some(());
    network.take_frames(job.node, select).len()
}

#[test]
fn cancellation_is_confirmed_once_and_only_while_its_device_waits() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &create_query(Method::Cancel));
    assert_eq!(count_confirmations(&mut network, &job), 1);
    assert_eq!(count_confirmations(&mut network, &job), 0);
    network.send_failure(&job, ErrorCode::NotFound);
    let job = network.start_job(&zone, &create_query(Method::Cancel));
    network.set_paused(zone.edges[0], true);
    assert_eq!(count_confirmations(&mut network, &job), 0);
}

#[test]
fn compute_node_learns_whether_the_device_itself_confirms_a_cancellation() {
    for flag in [InterestFlags::CONFIRMS_CALL, InterestFlags::empty()] {
        let (mut network, zone) = create_zone(1, 1);
        let mut cancel = create_query(Method::Cancel);
        cancel.flags |= flag;
        let job = network.start_job(&zone, &cancel);
        assert_eq!(job.flags & InterestFlags::CONFIRMS_CALL, flag);
    }
}

#[test]
fn confirmed_cancellation_moves_to_no_other_node() {
    let faults: [fn(&mut Network, &Job); 3] = [
        |network, job| network.send_failure(job, ErrorCode::Unavailable),
        |network, job| network.disconnect_node(job.node),
        |network, job| network.set_paused(job.node, true),
    ];
    let codes = [
        ErrorCode::Unavailable,
        ErrorCode::Unavailable,
        ErrorCode::ProgressTimeout,
    ];
    for (apply_fault, code) in faults.into_iter().zip(codes) {
        let (mut network, zone) = create_zone(2, 2);
        let job = network.start_job(&zone, &create_query(Method::Cancel));
        assert_eq!(count_confirmations(&mut network, &job), 1);
        apply_fault(&mut network, &job);
        network.advance_ms(4000);
        assert!(network.take_jobs(&zone.computes).is_empty());
        network.assert_failure(zone.devices[0], code);
    }
}

#[test]
fn named_version_must_be_deployed() {
    let (mut network, zone) = create_zone(1, 1);
    let call_version = |version| {
        create_call(InterestOptions {
            version,
            ..Default::default()
        })
    };
    assert_eq!(
        network
            .start_job(&zone, &call_version(b"1"))
            .identity
            .as_ref()
            .version,
        b"1"
    );
    network.send_call(zone.devices[1], &call_version(b"2"));
    network.assert_failure(zone.devices[1], ErrorCode::UnknownFunction);
}

#[test]
fn trace_tells_each_waiter_how_it_got_the_result() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new(1));
    network.send_call(zone.devices[1], &Call::new(1));
    network.send_result(&job);
    network.send_call(zone.devices[0], &Call::new(1));
    let sources = zone.devices.map(|device| {
        network.take_frames(device, |_, frame| match Packet::parse(frame).unwrap() {
            Packet::Data(data) => data.trace.map(|trace| trace.source),
            _ => None,
        })
    });
    assert_eq!(
        sources,
        [vec![Source::Run, Source::Cached], vec![Source::Merged]]
    );
}

#[test]
fn cancellation_by_one_caller_spares_callers_that_the_executor_did_not_know() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new(1));
    let neighbour = network.add_peer(
        nearfield_wire::Peer::new_device("neighbour"),
        &zone.edges[..1],
    );
    // One merges at the edge router, and one at the zone router.
    let others = [neighbour, zone.devices[1]];
    for device in others {
        network.send_call(device, &Call::new(1));
    }
    let failure = nearfield_wire::Failure {
        cancelled_caller: Some(job.caller),
        ..nearfield_wire::Failure::new(ErrorCode::Cancelled, "scripted")
    };
    network.send_nack(&job, &failure, None);
    network.assert_failure(zone.devices[0], ErrorCode::Cancelled);
    let job = expect_one(network.take_jobs(&zone.computes));
    network.send_result(&job);
    for device in others {
        assert_eq!(network.take_replies(device), [Ok(encode_params(1))]);
    }
    network.assert_tables_empty();
}

/// Returns the cutoff that selects only the first confirmed call of `job`.
fn take_earliest_cutoff(network: &mut Network, job: &Job) -> CallCutoff {
    let calls = network.take_frames(job.node, |_, frame| match parse_link_message(frame)? {
        LinkMessage::ConfirmCall(_, call) => Some((call.started_at_ns + 1, call.edge.to_owned())),
        _ => None,
    });
    let (time_ns, edge) = calls.into_iter().min().unwrap();
    CallCutoff::EdgeTime { edge, time_ns }
}

#[test]
fn delayed_cancellation_spares_calls_that_have_merged_since() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new(1));
    let devices = network.add_devices(&zone, 4);
    for device in &devices {
        network.advance_ms(10);
        network.send_call(*device, &Call::new(1));
    }
    let failure = nearfield_wire::Failure {
        call_cutoff: Some(CallCutoff::InterestAge { age_ns: 25_000_000 }.into()),
        ..nearfield_wire::Failure::new(ErrorCode::Cancelled, "scripted")
    };
    network.send_nack(&job, &failure, None);
    for device in [zone.devices[0], devices[0], devices[1]] {
        network.assert_failure(device, ErrorCode::Cancelled);
    }
    let job = expect_one(network.take_jobs(&zone.computes));
    network.send_result(&job);
    for device in &devices[2..] {
        assert_eq!(network.take_replies(*device), [Ok(encode_params(1))]);
    }
    network.assert_tables_empty();
}

#[test]
fn cancellation_with_a_cutoff_spares_later_calls() {
    for (has_moved, code) in [
        (false, ErrorCode::Cancelled),
        (true, ErrorCode::Cancelled),
        (false, ErrorCode::Unavailable),
    ] {
        let (mut network, zone) = create_zone(1, 1);
        network.advance_ms(100);
        let job = network.start_job(&zone, &Call::new(1));
        network.advance_ms(10);
        // One merges at the edge router, and one at the zone router.
        let mut devices = network.add_devices(&zone, 2);
        for device in &devices {
            network.send_call(*device, &Call::new(1));
        }
        devices.insert(usize::from(has_moved), zone.devices[0]);
        network.send_frame(job.face, |buffer| {
            LinkMessage::CheckWaiter(job.token).encode(buffer)
        });
        if has_moved {
            // This call started 50 ms ago, at another edge router.
            let call = PendingCall {
                confirmed_at_ns: 50_000_000,
                ..PendingCall::default()
            };
            let token = nearfield_wire::link::decode_token(&Call::new(1).token).unwrap();
            network.send_frame(network.list_faces(devices[0])[0], |buffer| {
                LinkMessage::ConfirmCall(token, call).encode(buffer)
            });
        }
        let failure = nearfield_wire::Failure {
            call_cutoff: Some(take_earliest_cutoff(&mut network, &job).into()),
            ..nearfield_wire::Failure::new(code, "scripted")
        };
        network.send_nack(&job, &failure, None);
        network.assert_failure(devices[0], code);
        let job = expect_one(network.take_jobs(&zone.computes));
        network.send_result(&job);
        for device in &devices[1..] {
            assert_eq!(network.take_replies(*device), [Ok(encode_params(1))]);
        }
        network.assert_tables_empty();
    }
}

#[test]
fn confirmation_names_the_check_that_it_answers() {
    for flag in [InterestFlags::empty(), InterestFlags::CONFIRMS_CALL] {
        let (mut network, zone) = create_zone(1, 1);
        let mut call = Call::new(1);
        call.flags |= flag;
        let job = network.start_job(&zone, &call);
        network.send_frame(job.face, |buffer| {
            LinkMessage::CheckCall(job.token, 7).encode(buffer)
        });
        let checks =
            network.take_frames(zone.devices[0], |face, frame| {
                match parse_link_message(frame)? {
                    LinkMessage::CheckCall(token, check_id) => Some((face, token, check_id)),
                    _ => None,
                }
            });
        for (face, token, check_id) in checks {
            let call = PendingCall {
                check_id,
                ..PendingCall::default()
            };
            network.send_frame(face, |buffer| {
                LinkMessage::ConfirmCall(token, call).encode(buffer)
            });
        }
        let check_ids =
            network.take_frames(job.node, |_, frame| match parse_link_message(frame)? {
                LinkMessage::ConfirmCall(_, call) => Some(call.check_id),
                _ => None,
            });
        assert_eq!(check_ids, [7]);
    }
}

#[test]
fn confirmation_goes_only_to_the_next_hop_that_requested_it() {
    let (mut network, zone) = create_zone(1, 2);
    let first_job = network.start_job(&zone, &Call::new(1));
    let send_check = |network: &mut Network, job: &Job| {
        network.send_frame(job.face, |buffer| {
            LinkMessage::CheckWaiter(job.token).encode(buffer)
        });
    };
    let count_confirmed_calls = |network: &mut Network, job: &Job| {
        let select = |_, frame: &[u8]| {
            matches!(parse_link_message(frame)?, LinkMessage::ConfirmCall(..)).then_some(())
        };
        network.take_frames(job.node, select).len()
    };
    network.set_paused(zone.edges[0], true);
    send_check(&mut network, &first_job);
    network.send_failure(&first_job, ErrorCode::Unavailable);
    let second_job = expect_one(network.take_jobs(&zone.computes));
    assert_ne!(first_job.node, second_job.node);
    network.set_paused(zone.edges[0], false);
    network.advance_ms(1);
    assert_eq!(count_confirmed_calls(&mut network, &second_job), 0);
    send_check(&mut network, &second_job);
    assert_eq!(count_confirmed_calls(&mut network, &second_job), 1);
}

#[test]
fn call_that_a_cancellation_spares_keeps_its_progress_timeout() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new(1));
    network.advance_ms(2000);
    let failure = nearfield_wire::Failure {
        call_cutoff: Some(
            CallCutoff::EdgeTime {
                edge: "other".into(),
                time_ns: 0,
            }
            .into(),
        ),
        ..nearfield_wire::Failure::new(ErrorCode::Cancelled, "scripted")
    };
    network.send_nack(&job, &failure, None);
    network.advance_ms(1100);
    network.assert_failure(zone.devices[0], ErrorCode::ProgressTimeout);
}
