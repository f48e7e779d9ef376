//! Binding the versions of a function's callees.

use nearfield_wire::binding::{
    RouteTable, covers_version, create_exact_pattern, get_site, is_within_size_limit, list_callees,
    qualify_label, qualify_version, strip_digests,
};
use nearfield_wire::limits::MAX_BOUND_VERSION_BYTES;
use nearfield_wire::link::{Announcement, FunctionRoute, LinkMessage, VersionRoute, VersionScope};
use nearfield_wire::{ErrorCode, Failure, FunctionName, Packet};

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

/// Only version 1 of `/b` is bare.
fn create_qualified_routes() -> [FunctionRoute; 3] {
    let mut routes = create_routes();
    for (route, (label, digest)) in routes
        .iter_mut()
        .zip([("1", "aa"), ("2", "bb"), ("1", "cc")])
    {
        (route.qualified_versions).insert(label.into(), format!("{label}#{digest}"));
    }
    routes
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
fn a_label_is_qualified_unless_it_is_the_digest() {
    let digest = std::array::from_fn(|index| index as u8);
    assert_eq!(qualify_label("2", &digest), "2#000102030405");
    assert_eq!(qualify_label("000102030405", &digest), "000102030405");
}

#[test]
fn a_binding_has_the_digest_of_each_function_and_refuses_another() {
    let routes = create_qualified_routes();
    let bind = |version| routes.bind_request(&parse_name("/a"), version, &CANARY_DIGEST);
    let expected = "1#aa,/b@2#bb,/c@1#cc";
    for version in ["1", "1#aa", "1,/b@2", "1,/c@1#cc", expected] {
        assert_eq!(bind(version).unwrap(), expected);
    }
    assert_eq!(strip_digests(expected), "1,/b@2,/c@1");
    assert_eq!(bind("1,/b@1#").unwrap(), "1#aa,/b@1");
    for version in [
        "1#",
        "1#a",
        "1#ab",
        "1,/b@2#",
        "1,/b@1#bb",
        "1,/c@1#dd",
        "1,/d@1#aa",
    ] {
        let failure = bind(version).unwrap_err();
        assert_eq!(failure.code, ErrorCode::UnknownFunction, "{version}");
        assert!(!failure.message.contains('#'), "{failure}");
    }
}

#[test]
fn a_child_gets_only_the_code_that_its_parent_is_bound_to() {
    let routes = create_qualified_routes();
    let bind_b = |version| routes.bind_child(&parse_name("/b"), &parse_name("/a"), version);
    assert_eq!(
        bind_b("1#aa,/b@2#bb,/c@1#cc").unwrap(),
        "2#bb,/a@1#aa,/c@1#cc"
    );
    assert_eq!(bind_b("1#aa,/b@1").unwrap(), "1");
    for version in ["1#aa,/b@1#bb", "1#aa,/b@2,/c@1#cc", "1#aa,/b@2#bb,/c@1#dd"] {
        assert_eq!(
            bind_b(version).unwrap_err().code,
            ErrorCode::UnknownFunction
        );
    }
}

#[test]
fn a_label_covers_every_digest_and_an_exact_pattern_only_its_own() {
    let versions = [
        "1,/b@2",
        "1#aa,/b@2",
        "1,/b@2#aa",
        "1#aa,/b@2#aa",
        "1#ab,/b@2#aa",
    ];
    for version in versions {
        assert!(covers_version(b"1,/b@2", version.as_bytes()));
        let pattern = create_exact_pattern(version);
        for other in versions {
            assert_eq!(
                covers_version(pattern.as_bytes(), other.as_bytes()),
                other == version
            );
        }
    }
}

#[test]
fn qualifying_a_version_keeps_its_digests_and_unknown_labels() {
    let qualify = |name: &str, label: &str| (label == "1").then(|| format!("1#{}", &name[1..]));
    assert_eq!(
        qualify_version("/a", "1,/b@1,/c@2,/d@1#e", qualify),
        "1#a,/b@1#b,/c@2,/d@1#e"
    );
}

#[test]
fn digests_do_not_count_against_the_size_of_a_binding() {
    let callee_count = (MAX_BOUND_VERSION_BYTES - 1) / ",/f@1".len();
    let labels = format!("1{}", ",/f@1".repeat(callee_count));
    let version = qualify_version("/a", &labels, |_, label| {
        Some(qualify_label(label, &[0; 32]))
    });
    assert!(is_within_size_limit(&version));
    assert!(!is_within_size_limit(&format!("1{labels}")));
    assert!(!is_within_size_limit(&format!("1#{}", "0".repeat(1 << 20))));
}

#[test]
fn an_announcement_carries_calls_digests_and_lineages() {
    let create_message = |functions: &[FunctionRoute]| {
        LinkMessage::Announcement(Announcement {
            functions: functions.to_vec(),
            ..Announcement::default()
        })
    };
    let (mut routes, mut frame) = (create_qualified_routes(), Vec::new());
    (routes[0].deletion_number, routes[0].is_unconfirmed) = (7, true);
    for route in &mut routes[1..] {
        route.lineage = vec![(1, u64::MAX), (8, 5)].into();
    }
    create_message(&routes).encode(&mut frame);
    let Ok(Packet::Message(_, payload)) = Packet::parse(&frame) else {
        panic!("the frame is not a message");
    };
    assert_eq!(LinkMessage::decode(payload), Ok(create_message(&routes)));
}

#[test]
fn site_follows_the_callees_of_a_site_scoped_version_only() {
    let mut routes = create_qualified_routes();
    for route in &mut routes[..2] {
        route.site = "north".into();
        route.scopes.insert("1".into(), VersionScope::Site);
    }
    let bind = |pattern| routes.bind_request(&parse_name("/a"), pattern, &[255; 32]);
    let version = bind("1").unwrap();
    assert_eq!(version, "1#aa,/b@1,site@north");
    assert_eq!(get_site(&version), Some("north"));
    assert_eq!(Vec::from_iter(list_callees(&version)), [("/b", "1")]);
    assert_eq!(bind("1,site@north").as_ref(), Ok(&version));
    assert!(bind("1,site@south").is_err() && bind("1,site@nort").is_err());
    assert_eq!(create_exact_pattern(&version), "1#aa,/b@1#,site@north");
    let child = routes.bind_child(&parse_name("/b"), &parse_name("/a"), &version);
    assert_eq!(child.unwrap(), "1,site@north");
    let home_version = routes.bind_request(&parse_name("/c"), "1", &[255; 32]);
    assert_eq!(get_site(&home_version.unwrap()), None);
}
