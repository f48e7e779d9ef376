//! When a device uses an edge router of another site. Of its edge routers, `b` is in one.

use nearfield_wire::link::{DeviceOrigin, EdgeSite};

use crate::*;

impl Harness {
    fn send_site(&mut self, face: FaceId, is_remote: bool, is_isolated: bool) {
        let notice = EdgeSite {
            site: if is_remote { "south" } else { "north" },
            is_remote,
            is_isolated,
        };
        self.send_message(face, LinkMessage::EdgeSite(notice));
    }

    /// Opens the connection to `b`, which must first get the origin with `site`.
    fn accept_remote_dial(&mut self, site: Option<&str>) -> FaceId {
        let face = self.open_face("b");
        let origin = DeviceOrigin {
            site,
            first_edge_address: "a",
        };
        let mut expected = Vec::new();
        LinkMessage::DeviceOrigin(origin).encode(&mut expected);
        let first_frame = self.out.frames.iter().find(|(target, _)| *target == face);
        assert_eq!(first_frame.unwrap().1, expected);
        self.send_site(face, true, false);
        self.answer_probes(face);
        face
    }
}

/// Returns a device whose first edge router has closed, and its connection to `b`.
fn close_first_edge() -> (Harness, FaceId) {
    let (mut harness, first) = Harness::start();
    harness.send_site(first, false, false);
    harness.submit(1, build_request());
    harness.close_face(first);
    let remote = harness.accept_remote_dial(Some("north"));
    (harness, remote)
}

#[test]
fn refusal_in_another_site_moves_the_call_to_a_later_edge_of_its_own() {
    let (mut harness, remote) = close_first_edge();
    let interest = harness.take_interest(remote);
    harness.send_nack(remote, &interest, ErrorCode::Unavailable);
    harness.advance_responsively_to(remote, 60);
    let local = harness.accept_dial("c");
    let interest = harness.take_interest(local);
    harness.send_data(local, build_data(&interest));
    assert_eq!(harness.take_content(), b"answer");
    harness.advance_with_delays(&[(remote, 0), (local, 50)], 9_000);
    assert_eq!(harness.complete_call(), local);
}

#[test]
fn leaves_a_lost_site_and_returns_to_any_of_its_edges() {
    let (mut harness, remote) = close_first_edge();
    harness.device.cancel(1, &mut harness.out);
    harness.advance_responsively_to(remote, 300);
    assert!(!harness.device.is_connected());
    for second in 1..30 {
        harness.advance_responsively_to(remote, 1000 * second);
        assert_eq!(harness.complete_call(), remote);
    }
    assert!(
        harness
            .out
            .dials
            .iter()
            .all(|(_, address)| address.is_some())
    );
    let local = harness.accept_dial("c");
    assert_eq!(harness.complete_call(), local);
}

#[test]
fn returns_from_another_site_as_soon_as_its_first_edge_is_ready() {
    let (mut harness, remote) = close_first_edge();
    harness.device.cancel(1, &mut harness.out);
    harness.advance_responsively_to(remote, 1_000);
    assert_eq!(harness.complete_call(), remote);
    let first = harness.accept_dial("a");
    assert_eq!(harness.complete_call(), first);
}

#[test]
fn leaves_a_site_whose_edge_is_isolated_but_not_one_that_is_only_not_ready() {
    for is_isolated in [false, true] {
        let (mut harness, first) = Harness::start_with_edges(&["a", "b"]);
        harness.complete_call();
        let mut remote = None;
        for millis in (10..3_000).step_by(10) {
            harness.advance_to(millis);
            harness.send_site(first, false, is_isolated);
            harness.send_message(first, LinkMessage::NotReady);
            harness.answer_probes(first);
            match remote {
                Some(face) => harness.answer_probes(face),
                None if harness.out.dials.len() > 1 => {
                    remote = Some(harness.accept_remote_dial(Some("north")))
                }
                None => {}
            }
        }
        let expected = if is_isolated { remote.unwrap() } else { first };
        assert_eq!(harness.complete_call(), expected);
    }
}

#[test]
fn names_its_first_edge_until_that_has_stated_the_site() {
    let (mut harness, _) = Harness::start();
    let edges = harness.device.get_dial_targets().to_vec();
    harness.device = Device::new(DeviceConfig::new(edges));
    harness.device.start(harness.now, &mut harness.out);
    harness.submit(1, build_request());
    harness.advance_to(60);
    harness.accept_remote_dial(None);
}
