//! Requests between sites that have deployed different versions or keys of one function.

use nearfield_wire::config::NodeConfig;
use nearfield_wire::link::{
    Announcement, DeviceOrigin, LinkMessage, RequestState, StatusReply, VERSION_TTL, VersionRoute,
    VersionScope,
};
use nearfield_wire::{ErrorCode, InterestFlags, Method, Peer, Role};

use crate::network::{Network, parse_link_message};
use crate::peers::*;
use crate::sites::*;

fn set_scope(network: &mut Network, zone: &Zone, site: &str, scope: VersionScope) {
    network.send_announcement(zone.computes[0], create_routes(site, scope, "1", 2));
}

fn send_origin(network: &mut Network, zone: &Zone, site: Option<&str>, first_edge_address: &str) {
    let origin = DeviceOrigin {
        site,
        first_edge_address,
    };
    let face = network.list_faces(zone.devices[0])[0];
    network.send_frame(face, |buffer| {
        LinkMessage::DeviceOrigin(origin).encode(buffer)
    });
}

#[test]
fn the_devices_site_decides_whether_its_requests_leave() {
    for north_scope in [VersionScope::Failover, VersionScope::Home] {
        let (mut network, [north, south]) = create_sites(VersionScope::Site);
        let mut announcement = create_routes("north", north_scope, "2", 2);
        (announcement.functions[0].scopes).retain(|_, scope| *scope != VersionScope::Home);
        network.send_announcement(north.computes[0], announcement);
        if north_scope == VersionScope::Failover {
            let named_call = create_named_call(1, "2,site@north", Method::Call);
            assert_refused(&mut network, &south, &named_call, ErrorCode::Forbidden);
        }
        network.disconnect_node(south.computes[0]);
        assert_refused(&mut network, &south, &Call::new(2), ErrorCode::Unavailable);
        send_origin(&mut network, &north, Some("south"), "south:7400");
        assert_refused(&mut network, &north, &Call::new(3), ErrorCode::Unavailable);
        assert!(network.take_jobs(&north.computes).is_empty());
    }
}

#[test]
fn a_job_of_a_site_with_failover_does_not_move_to_a_home() {
    let (mut network, [north, south]) = create_sites(VersionScope::Failover);
    network.send_announcement(north.computes[0], create_home_routes(&["0"], "0"));
    network.disconnect_node(south.computes[0]);
    let submit = create_named_call(1, "", Method::Submit);
    assert_refused(&mut network, &south, &submit, ErrorCode::Unavailable);
    complete_call(&mut network, &south, &Call::new(1), &north, "0");
}

#[test]
fn a_device_of_an_unknown_edge_router_gets_only_what_every_site_allows() {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    send_origin(&mut network, &north, None, "new-edge:7400");
    assert_refused(&mut network, &north, &Call::new(1), ErrorCode::Unavailable);
    complete_call(&mut network, &north, &Call::new_long(1), &north, "1");
    set_scope(&mut network, &north, "north", VersionScope::Failover);
    assert_refused(&mut network, &north, &Call::new(1), ErrorCode::Unavailable);
    set_scope(&mut network, &south, "south", VersionScope::Failover);
    complete_call(&mut network, &north, &Call::new(1), &north, "1,site@north");
    let submit = create_named_call(2, "", Method::Submit);
    assert_refused(&mut network, &north, &submit, ErrorCode::Unavailable);
    for (id, site, address) in [(3, None, "north:7400"), (4, Some("north"), "new-edge:7400")] {
        send_origin(&mut network, &north, site, address);
        let submit = create_named_call(id, "", Method::Submit);
        complete_call(&mut network, &north, &submit, &north, "1,site@north");
    }
}

#[test]
fn routers_learn_the_site_of_an_edge_router_that_their_cluster_file_lacks() {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    let nodes = [("north", "north"), ("new-edge", "south")].map(|(name, site)| {
        let [ndn_address, http_address] = [7400, 7401].map(|port| format!("{name}:{port}"));
        NodeConfig {
            site: site.into(),
            ..NodeConfig::new(
                name.into(),
                Role::Edge,
                site.into(),
                ndn_address,
                http_address,
            )
        }
    });
    let edge = network.add_peer(Peer::new_node("new-edge", Role::Edge, "south"), &[]);
    network.run_handler(edge, |forwarder, now, out| {
        forwarder.set_sites(now, &nodes, out)
    });
    network.connect_nodes(edge, south.routers[0]);
    network.disconnect_node(edge);
    for zone in [&north, &south] {
        send_origin(&mut network, zone, None, "new-edge:7400");
    }
    assert_refused(&mut network, &north, &Call::new(1), ErrorCode::Unavailable);
    complete_call(&mut network, &south, &Call::new(1), &south, "1,site@south");
}

#[test]
fn a_former_name_of_the_site_finds_its_jobs_but_starts_no_work() {
    let (mut network, [_, south]) = create_sites(VersionScope::Site);
    let request = |method| create_named_call(1, "1,site@former", method);
    complete_call(
        &mut network,
        &south,
        &request(Method::Lookup),
        &south,
        "1,site@former",
    );
    for method in [Method::Call, Method::Submit] {
        assert_refused(&mut network, &south, &request(method), ErrorCode::Forbidden);
    }
}

#[test]
fn a_single_site_serves_a_device_of_an_unknown_edge_router() {
    let (mut network, zone) = create_zone(1, 1);
    let mut announcement = create_announcement("1", 2);
    announcement.functions[0].scopes = [("1".into(), VersionScope::Site)].into();
    network.send_announcement(zone.computes[0], announcement);
    send_origin(&mut network, &zone, None, "proxy:443");
    complete_call(&mut network, &zone, &Call::new(1), &zone, "1,site@main");
}

/// Lists `OCR` in north with the versions `home_labels`, and version 1 with `scope = "site"`, which is retired
/// unless it is `active`.
fn create_home_routes(home_labels: &[&str], active: &str) -> Announcement {
    let mut announcement = create_routes("north", VersionScope::Site, active, 2);
    announcement.functions[1].version = "1".into();
    let route = &mut announcement.functions[0];
    route.scopes = [("1".into(), VersionScope::Site)].into();
    let others = home_labels.iter().filter(|label| **label != active);
    route.other_versions = Vec::from_iter(others.map(|label| VersionRoute {
        version: (*label).into(),
        class: route.class,
        cost: Some(0),
        share_ppm: 0,
    }));
    announcement
}

#[test]
fn an_isolated_router_follows_only_a_home_that_no_site_can_have_left() {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    network.send_announcement(north.computes[0], create_home_routes(&["0"], "0"));
    network.send_announcement(south.computes[0], Announcement::default());
    for id in 0..10 {
        network.advance_ms(2000);
        complete_call(&mut network, &south, &Call::new(id), &north, "0");
    }
    network.set_paused(south.computes[0], true);
    network.advance_ms(VERSION_TTL.as_millis() as u64);
    assert_refused(&mut network, &south, &Call::new(10), ErrorCode::Unavailable);
    complete_call(&mut network, &south, &Call::new_long(1), &north, "1");
    let named_call = create_named_call(10, "0", Method::Call);
    complete_call(&mut network, &south, &named_call, &north, "0");
}

#[test]
fn a_version_whose_home_is_cut_off_is_unavailable() {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    network.send_announcement(north.computes[0], create_home_routes(&["0"], "1"));
    let call = |version| create_named_call(1, version, Method::Lookup);
    assert_refused(&mut network, &south, &call("9"), ErrorCode::UnknownFunction);
    network.disconnect_node(north.routers[0]);
    assert_refused(&mut network, &south, &call("0"), ErrorCode::Unavailable);
    assert_refused(
        &mut network,
        &south,
        &call("9,site@south"),
        ErrorCode::UnknownFunction,
    );
}

#[track_caller]
fn take_query(network: &mut Network, zone: &Zone, expected_version: &str) -> Job {
    let job = expect_one(network.take_jobs(&zone.computes));
    assert_eq!(job.identity.as_ref().version, expected_version.as_bytes());
    let is_site_scoped = expected_version.contains("site@");
    assert_eq!(
        job.flags.contains(InterestFlags::ANY_VERSION),
        is_site_scoped
    );
    job
}

fn send_status(network: &mut Network, job: &Job, state: RequestState) {
    let status = StatusReply {
        token: job.token,
        state,
        fraction: None,
        version: str::from_utf8(job.identity.as_ref().version).unwrap(),
    };
    network.send_frame(job.face, |buffer| {
        LinkMessage::Status(status).encode(buffer)
    });
}

fn take_status(network: &mut Network, zone: &Zone) -> (RequestState, String) {
    expect_one(network.take_frames(zone.devices[0], |_, frame| {
        match parse_link_message(frame)? {
            LinkMessage::Status(status) => Some((status.state, status.version.to_owned())),
            _ => None,
        }
    }))
}

fn create_sites_after_a_home() -> (Network, [Zone; 2]) {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    network.send_announcement(north.computes[0], create_home_routes(&["a", "b"], "1"));
    (network, [north, south])
}

#[test]
fn a_lookup_finds_pending_work_in_the_home_but_no_superseded_result() {
    let (mut network, [north, south]) = create_sites_after_a_home();
    for is_queued in [true, false] {
        network.send_call(south.devices[0], &create_named_call(1, "", Method::Lookup));
        let job = take_query(&mut network, &south, "1,site@south");
        network.send_failure(&job, ErrorCode::NotFound);
        let job = take_query(&mut network, &north, "a");
        network.send_result(&job);
        let job = take_query(&mut network, &north, "b");
        if is_queued {
            send_status(&mut network, &job, RequestState::Queued);
            assert_eq!(
                take_status(&mut network, &south),
                (RequestState::Queued, "b".into())
            );
        } else {
            network.send_result(&job);
            network.assert_failure(south.devices[0], ErrorCode::NotFound);
        }
    }
    network.assert_tables_empty();
}

#[test]
fn a_cancellation_covers_the_devices_site_and_every_version_of_the_home() {
    let (mut network, [north, south]) = create_sites_after_a_home();
    network.send_call(south.devices[0], &create_named_call(1, "", Method::Cancel));
    for (zone, version) in [(&south, "1,site@south"), (&north, "a")] {
        let job = take_query(&mut network, zone, version);
        network.send_frame(job.face, |buffer| {
            LinkMessage::CheckWaiter(job.token).encode(buffer)
        });
        send_status(&mut network, &job, RequestState::Cancelled);
    }
    let job = take_query(&mut network, &north, "b");
    network.send_failure(&job, ErrorCode::NotFound);
    let expected = (RequestState::Cancelled, "1,site@south".into());
    assert_eq!(take_status(&mut network, &south), expected);
    network.assert_tables_empty();
}

#[test]
fn a_cancellation_that_cannot_reach_the_home_is_unavailable() {
    let (mut network, [north, south]) = create_sites_after_a_home();
    network.disconnect_node(north.routers[0]);
    network.advance_ms(5000);
    network.send_call(south.devices[0], &create_named_call(1, "", Method::Cancel));
    let job = take_query(&mut network, &south, "1,site@south");
    network.send_failure(&job, ErrorCode::NotFound);
    network.advance_ms(2000);
    network.assert_failure(south.devices[0], ErrorCode::Unavailable);
}

/// Sends a cancellation from south, which continues under north's version `a` with the callee `PLAN`.
fn start_cancellation_with_callees() -> (Network, [Zone; 2]) {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    let mut routes = create_home_routes(&["a"], "1");
    routes.functions[0].calls = [("a".into(), vec![PLAN.parse().unwrap()])].into();
    network.send_announcement(north.computes[0], routes);
    network.send_call(south.devices[0], &create_named_call(1, "", Method::Cancel));
    let job = take_query(&mut network, &south, "1,site@south");
    network.send_failure(&job, ErrorCode::NotFound);
    (network, [north, south])
}

#[test]
fn a_cancellation_ends_a_homes_bindings_but_not_its_site_scoped_job() {
    let (mut network, [north, south]) = start_cancellation_with_callees();
    let [current, earlier] = ["1", "0"].map(|label| format!("a,{PLAN}@{label}"));
    for (method, version, state, found_version) in [
        (Method::Cancel, &current, RequestState::Cancelled, &*current),
        (Method::Lookup, &current, RequestState::Queued, &*earlier),
        (Method::Cancel, &earlier, RequestState::Cancelled, &*earlier),
        (
            Method::Lookup,
            &current,
            RequestState::Queued,
            "1,site@north",
        ),
    ] {
        let job = expect_one(network.take_jobs(&north.computes));
        assert_eq!(
            str::from_utf8(job.identity.as_ref().version),
            Ok(&**version)
        );
        assert_eq!(
            job.flags.contains(InterestFlags::ANY_VERSION),
            method == Method::Lookup
        );
        assert_eq!(job.method, method);
        let status = StatusReply {
            token: job.token,
            state,
            fraction: None,
            version: found_version,
        };
        network.send_frame(job.face, |buffer| {
            LinkMessage::Status(status).encode(buffer)
        });
    }
    assert_eq!(
        take_status(&mut network, &south),
        (RequestState::Cancelled, current)
    );
    network.assert_tables_empty();
}

/// Describes one edge router for each `(name, site)`.
fn create_edge_configs(edges: &[(&str, &str)]) -> Vec<NodeConfig> {
    Vec::from_iter(edges.iter().map(|&(name, site)| {
        let [ndn_address, http_address] = [7400, 7401].map(|port| format!("{name}:{port}"));
        NodeConfig {
            site: site.into(),
            ..NodeConfig::new(
                name.into(),
                Role::Edge,
                site.into(),
                ndn_address,
                http_address,
            )
        }
    }))
}

const EDGES: [(&str, &str); 3] = [("north", "north"), ("south", "south"), ("retired", "south")];

/// Gives `zone` a new edge router, and a device of it.
fn replace_edge_router(network: &mut Network, zone: &mut Zone) {
    let edge = network.add_peer(Peer::new_node("restarted", Role::Edge, "south"), &[]);
    network.run_handler(edge, |forwarder, now, out| {
        forwarder.set_sites(now, &create_edge_configs(&EDGES[..2]), out)
    });
    network.connect_nodes(edge, zone.routers[0]);
    zone.edges[0] = edge;
    zone.devices[0] = network.add_peer(Peer::new_node("device", Role::Device, "south"), &[edge]);
    network.advance_ms(2000);
}

#[test]
fn routers_remember_the_site_of_a_retired_edge_router() {
    let (mut network, [_, mut south]) = create_sites(VersionScope::Site);
    for edges in [&EDGES[..], &EDGES[..2]] {
        for router in [south.routers[0], south.edges[0]] {
            network.run_handler(router, |forwarder, now, out| {
                forwarder.set_sites(now, &create_edge_configs(edges), out)
            });
        }
    }
    for id in 0..2 {
        send_origin(&mut network, &south, None, "retired:7400");
        complete_call(&mut network, &south, &Call::new(id), &south, "1,site@south");
        replace_edge_router(&mut network, &mut south);
    }
}

#[test]
fn an_edge_router_that_starts_during_a_cut_denies_no_job_of_the_home() {
    for (home_labels, expected) in [
        (&["a"][..], ErrorCode::Unavailable),
        (&[], ErrorCode::NotFound),
    ] {
        let (mut network, [north, mut south]) = create_sites(VersionScope::Site);
        network.send_announcement(north.computes[0], create_home_routes(home_labels, "1"));
        network.advance_ms(1000);
        network.disconnect_node(north.routers[0]);
        replace_edge_router(&mut network, &mut south);
        for method in [Method::Lookup, Method::Cancel] {
            network.send_call(south.devices[0], &create_named_call(1, "", method));
            let job = take_query(&mut network, &south, "1,site@south");
            network.send_failure(&job, ErrorCode::NotFound);
            network.assert_failure(south.devices[0], expected);
        }
    }
}

#[test]
fn a_node_with_a_lease_confirms_a_site_without_functions() {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    network.send_announcement(north.computes[0], create_home_routes(&["0"], "0"));
    for index in 0..4 {
        let peer = Peer::new_node(format!("silent-{index}"), Role::Compute, "south");
        let node = network.add_peer(peer, &south.routers);
        network.send_announcement(node, Announcement::default());
        network.set_paused(node, true);
    }
    let mut announcement = Announcement::default();
    network.send_announcement(south.computes[0], announcement.clone());
    network.advance_ms(2 * VERSION_TTL.as_millis() as u64);
    assert_refused(&mut network, &south, &Call::new(1), ErrorCode::Unavailable);
    announcement.unlisted.has_lease = true;
    network.send_announcement(south.computes[0], announcement);
    network.advance_ms(2000);
    complete_call(&mut network, &south, &Call::new(1), &north, "0");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "no router remembers the home")]
    fn a_zone_whose_routers_all_start_during_a_cut_denies_no_job_of_the_home() {
        let (mut network, [north, south]) = create_sites_after_a_home();
        network.disconnect_node(north.routers[0]);
        network.disconnect_node(south.routers[0]);
        let mut south = network.add_zone("south", 1, 1);
        network.run_handler(south.routers[0], |forwarder, now, out| {
            forwarder.set_sites(now, &create_edge_configs(&EDGES[..2]), out)
        });
        let routes = create_routes("south", VersionScope::Site, "1", 2);
        network.send_announcement(south.computes[0], routes);
        replace_edge_router(&mut network, &mut south);
        network.send_call(south.devices[0], &create_named_call(1, "", Method::Lookup));
        let job = take_query(&mut network, &south, "1,site@south");
        network.send_failure(&job, ErrorCode::NotFound);
        let replies = network.take_replies(south.devices[0]);
        assert_eq!(
            replies,
            [Err(ErrorCode::Unavailable)],
            "no router remembers the home"
        );
    }

    /// A node answers a lookup with the named binding's result, and reports no other binding.
    #[test]
    #[should_panic(expected = "the search has ended")]
    fn a_saved_result_hides_no_earlier_binding_from_a_cancellation() {
        let (mut network, [north, south]) = start_cancellation_with_callees();
        for _ in [Method::Cancel, Method::Lookup] {
            let job = expect_one(network.take_jobs(&north.computes));
            network.send_result(&job);
        }
        let replies = network.take_replies(south.devices[0]);
        assert_ne!(replies, [Err(ErrorCode::NotFound)], "the search has ended");
    }
}
