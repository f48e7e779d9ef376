//! Binding the versions of a function's callees.

use nearfield_wire::binding::{RouteTable, covers_version};
use nearfield_wire::link::{Announcement, FunctionRoute, LinkMessage, VersionRoute};
use nearfield_wire::{ErrorCode, Failure, FunctionName, Packet, decode_message};

const CANARY_DIGEST: [u8; 32] = [0; 32];
const OTHER_DIGEST: [u8; 32] = [255; 32];

fn parse_name(name: &str) -> FunctionName {
    name.parse().unwrap()
}

/// Version 1 is active. Version 2, if there are calls for it, is a canary with half of the requests.
fn create_route(name: &str, calls_by_version: &[&[&str]]) -> FunctionRoute {
    let mut route = FunctionRoute::new(parse_name(name), "1");
    for (version, calls) in ["1", "2"].into_iter().zip(calls_by_version) {
        let calls = calls.iter().copied().map(parse_name).collect();
        route.calls.insert(version.into(), calls);
    }
    if calls_by_version.len() == 2 {
        route.other_versions.push(VersionRoute {
            version: "2".into(),
            class: route.class,
            cost: Some(0),
            share_ppm: 500_000,
        });
    }
    route
}

/// `/b` recurses, and its canary also calls `/c`, which closes a cycle.
fn create_routes() -> [FunctionRoute; 3] {
    [
        create_route("/a", &[&["/b"]]),
        create_route("/b", &[&["/b"], &["/c", "/b"]]),
        create_route("/c", &[&["/a"]]),
    ]
}

fn bind_request(version: &str, digest: &[u8; 32]) -> Result<String, Failure> {
    create_routes().bind_request(&parse_name("/a"), version, digest)
}

#[test]
fn the_request_digest_selects_the_canary_and_its_callees() {
    assert_eq!(bind_request("1", &OTHER_DIGEST).unwrap(), "1,/b@1");
    assert_eq!(bind_request("1", &CANARY_DIGEST).unwrap(), "1,/b@2,/c@1");
}

#[test]
fn a_named_binding_overrides_the_selection_and_is_completed() {
    assert_eq!(bind_request("1,/b@1", &CANARY_DIGEST).unwrap(), "1,/b@1");
    assert_eq!(
        bind_request("1,/b@2", &OTHER_DIGEST).unwrap(),
        "1,/b@2,/c@1"
    );
    for version in ["1,", "1,/b", "1,/b@3", "1,/b@1,/c@1", "1,/b@1,/b@2", "2"] {
        let failure = bind_request(version, &OTHER_DIGEST).unwrap_err();
        assert_eq!(failure.code, ErrorCode::UnknownFunction, "{version}");
    }
}

#[test]
fn children_inherit_the_binding_around_a_cycle() {
    let (routes, mut version) = (create_routes(), "1,/b@2,/c@1".to_owned());
    for (parent, callee, expected) in [
        ("/a", "/b", "2,/a@1,/c@1"),
        ("/b", "/b", "2,/a@1,/c@1"),
        ("/b", "/c", "1,/a@1,/b@2"),
        ("/c", "/a", "1,/b@2,/c@1"),
    ] {
        version = (routes.bind_child(&parse_name(callee), &parse_name(parent), &version)).unwrap();
        assert_eq!(version, expected);
    }
    let bind_b = |version| routes.bind_child(&parse_name("/b"), &parse_name("/a"), version);
    assert_eq!(bind_b("1,/b@1").unwrap(), "1");
    assert_eq!(bind_b("1").unwrap_err().code, ErrorCode::Unavailable);
}

#[test]
fn a_callee_without_an_active_version_is_unavailable() {
    let result = create_routes()[..1].bind_request(&parse_name("/a"), "1", &OTHER_DIGEST);
    let failure = result.unwrap_err();
    assert!(failure.retryable && failure.message.contains("/b"));
}

#[test]
fn a_pattern_covers_the_bindings_that_have_all_of_its_parts() {
    let covers = |pattern: &str| covers_version(pattern.as_bytes(), b"1,/b@2,/c@10");
    assert!(["1", "1,/c@10", "1,/c@10,/b@2"].into_iter().all(covers));
    assert!(
        !["", "2", "10", "1,", "1,/c@1", "1,/d@1"]
            .into_iter()
            .any(covers)
    );
}

#[test]
fn an_announcement_carries_calls_in_bytes_that_release_0_4_0_ignores() {
    let create_message = |functions: &[FunctionRoute]| {
        LinkMessage::Announcement(Announcement {
            functions: functions.to_vec(),
            ..Announcement::default()
        })
    };
    let (mut routes, mut frame) = (create_routes(), Vec::new());
    (routes[0].deletion_number, routes[0].is_unconfirmed) = (7, true);
    create_message(&routes).encode(&mut frame);
    let Ok(Packet::Message(_, payload)) = Packet::parse(&frame) else {
        panic!("the frame is not a message");
    };
    assert_eq!(LinkMessage::decode(payload), Ok(create_message(&routes)));
    (routes[0].deletion_number, routes[0].is_unconfirmed) = (0, false);
    routes.iter_mut().for_each(|route| route.calls.clear());
    assert_eq!(decode_message(payload), Ok(create_message(&routes)));
}
