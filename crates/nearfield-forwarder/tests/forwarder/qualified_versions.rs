//! Routers separate the code that forks of the map give one label, and devices see only the label.

use nearfield_forwarder::LocalEvent;
use nearfield_wire::link::{Announcement, LinkMessage, RequestState, StatusReply};
use nearfield_wire::{Content, ErrorCode, Method, Packet};

use crate::network::{Network, NodeId, parse_link_message};
use crate::peers::*;

/// Version 1 of both functions has `digest`.
pub fn create_qualified_announcement(digest: &str, epoch: u64) -> Announcement {
    let mut announcement = create_announcement("1", epoch);
    for route in &mut announcement.functions {
        route.qualified_versions = [("1".into(), format!("1#{digest}"))].into();
    }
    announcement
}

pub fn create_named_call(id: usize, version: &'static str) -> Call {
    let mut call = Call::new(id);
    call.options.version = version.as_bytes();
    call
}

/// Returns the version and the content of each result.
fn take_results(network: &mut Network, device: NodeId) -> Vec<[String; 2]> {
    network.take_frames(device, |_, frame| match Packet::parse(frame).unwrap() {
        Packet::Data(data) if let Content::Inline(content) = data.content => {
            Some([data.identity.version, content].map(|bytes| bytes.escape_ascii().to_string()))
        }
        _ => None,
    })
}

/// Answers `job` with its qualified version.
fn send_version(network: &mut Network, job: &Job) {
    network.send_content(job, Content::Inline(job.identity.as_ref().version));
}

#[test]
fn results_of_other_code_are_neither_served_nor_joined() {
    let (mut network, zone) = create_zone(1, 1);
    network.send_announcement(zone.computes[0], create_qualified_announcement("aa", 2));
    let [cached_job, pending_job] = [1, 2].map(|id| network.start_job(&zone, &Call::new(id)));
    send_version(&mut network, &cached_job);
    assert_eq!(take_results(&mut network, zone.devices[0]), [["1", "1#aa"]]);

    network.send_announcement(zone.computes[0], create_qualified_announcement("bb", 3));
    for call in [Call::new(1), create_named_call(2, "1")] {
        let job = network.start_job(&zone, &call);
        send_version(&mut network, &job);
        assert_eq!(take_results(&mut network, zone.devices[0]), [["1", "1#bb"]]);
    }
    send_version(&mut network, &pending_job);
    network.assert_tables_empty();
}

#[test]
fn every_kind_of_reply_has_the_labels_of_a_binding() {
    let (mut network, zone) = create_zone(1, 1);
    let mut announcement = create_qualified_announcement("aa", 2);
    announcement.functions[0].calls = [("1".into(), vec![PLAN.parse().unwrap()])].into();
    network.send_announcement(zone.computes[0], announcement);
    let (labels, qualified) = ("1,/port/plan@1", "1#aa,/port/plan@1#aa");
    for call in [
        Call::new(1),
        Call::new_stock(encode_params(2)),
        create_named_call(3, "1"),
        create_named_call(4, labels),
        create_named_call(5, qualified),
    ] {
        let job = network.start_job(&zone, &call);
        send_version(&mut network, &job);
        assert_eq!(
            take_results(&mut network, zone.devices[0]),
            [[labels, qualified]]
        );
    }

    network.submit_local(zone.edges[0], &encode_params(6), &[]);
    let job = expect_one(network.take_jobs(&zone.computes));
    send_version(&mut network, &job);
    let LocalEvent::Reply { reply, .. } = expect_one(network.take_local_events(zone.edges[0]))
    else {
        panic!("the local event is no reply");
    };
    assert_eq!(&*reply.unwrap().version, labels);

    for (version, expected) in [("", labels), ("2#bb,/port/plan@1#aa", "2,/port/plan@1")] {
        let mut lookup = Call::new(7);
        lookup.options.method = Method::Lookup;
        let job = network.start_job(&zone, &lookup);
        let status = LinkMessage::Status(StatusReply {
            token: job.token,
            state: RequestState::Queued,
            fraction: None,
            version,
        });
        network.send_frame(job.face, |buffer| status.encode(buffer));
        let versions = network.take_frames(zone.devices[0], |_, frame| {
            match parse_link_message(frame)? {
                LinkMessage::Status(status) => Some(status.version.to_owned()),
                _ => None,
            }
        });
        assert_eq!(versions, [expected]);
    }
}

#[test]
fn a_call_that_is_bound_to_other_code_is_refused() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &create_named_call(1, "1#"));
    send_version(&mut network, &job);
    assert_eq!(take_results(&mut network, zone.devices[0]), [["1", "1"]]);

    network.send_announcement(zone.computes[0], create_qualified_announcement("aa", 2));
    for version in ["1#", "1#bb"] {
        network.send_call(zone.devices[0], &create_named_call(1, version));
        network.assert_failure(zone.devices[0], ErrorCode::UnknownFunction);
    }
}

#[test]
fn a_node_without_a_lease_does_not_give_a_label_other_code() {
    let (mut network, zone) = create_zone(1, 2);
    network.send_announcement(zone.computes[0], create_qualified_announcement("aa", 2));
    let mut forked = create_qualified_announcement("bb", 9);
    for route in &mut forked.functions {
        route.is_unconfirmed = true;
    }
    network.send_announcement(zone.computes[1], forked);
    for id in 0..20 {
        let job = network.start_job(&zone, &Call::new(id));
        assert_eq!(job.node, zone.computes[0]);
        send_version(&mut network, &job);
        assert_eq!(take_results(&mut network, zone.devices[0]), [["1", "1#aa"]]);
    }
}
