//! Many devices that download one large result.

mod known_issues;

use bytes::Bytes;
use nearfield_wire::link::LinkMessage;
use nearfield_wire::{ErrorCode, InterestFlags};

use crate::blobs::{Download, create_content};
use crate::large_results::send_large_result;
use crate::network::{Network, NodeId, parse_link_message};
use crate::peers::*;

/// Returns `count` devices of one edge router, which has just received `content` for their `call`.
fn complete_call(count: usize, call: &Call, content: &Bytes) -> (Network, Vec<NodeId>) {
    let (mut network, zone) = create_zone(1, 1);
    let devices = Vec::from_iter(network.add_devices(&zone, 2 * count).into_iter().step_by(2));
    for &device in &devices {
        network.send_call(device, call);
    }
    let job = expect_one(network.take_jobs(&zone.computes));
    send_large_result(&mut network, &job, content);
    (network, devices)
}

/// Returns the devices that have received the result's Data since the last call.
fn take_answered_devices(network: &mut Network, devices: &[NodeId]) -> Vec<NodeId> {
    let has_reply = |device: &NodeId| match network.take_replies(*device)[..] {
        [] => false,
        [Ok(_)] => true,
        ref replies => panic!("unexpected replies {replies:?}"),
    };
    Vec::from_iter(devices.iter().copied().filter(has_reply))
}

#[test]
fn each_finished_download_starts_the_next() {
    let content = create_content(600_000);
    let (mut network, devices) = complete_call(10, &Call::new(1), &content);
    for &device in &devices {
        assert_eq!(take_answered_devices(&mut network, &devices), [device]);
        let source = (network.list_faces(device)[0], 1);
        let mut download = Download::start(&mut network, device, source, &content);
        assert!(download.wait_for_result(&mut network, |_| {}) == Ok(content.clone()));
    }
    network.assert_tables_empty();
}

#[test]
fn silent_devices_delay_the_others_by_one_turn_each_while_those_get_progress() {
    let call = Call {
        flags: InterestFlags::NATIVE | InterestFlags::PROGRESS,
        ..Call::new(1)
    };
    let (mut network, devices) = complete_call(25, &call, &create_content(600_000));
    network.advance_ms(2350);
    assert_eq!(take_answered_devices(&mut network, &devices), devices[..24]);
    let reports = network.take_frames(devices[24], |_, frame| {
        matches!(parse_link_message(frame), Some(LinkMessage::Progress(_))).then_some(())
    });
    assert_eq!(reports.len(), 2);
    network.advance_ms(100);
    assert_eq!(take_answered_devices(&mut network, &devices), devices[24..]);
    network.advance_ms(5000);
    network.assert_tables_empty();
}

#[test]
fn waiting_device_gets_its_deadline_s_failure() {
    let call = Call {
        lifetime_ms: 150,
        ..Call::new(1)
    };
    let (mut network, devices) = complete_call(3, &call, &create_content(600_000));
    network.advance_ms(149);
    network.assert_failure(devices[2], ErrorCode::DeadlineExceeded);
    assert_eq!(take_answered_devices(&mut network, &devices), devices[..2]);
    network.advance_ms(5000);
    network.assert_tables_empty();
}
