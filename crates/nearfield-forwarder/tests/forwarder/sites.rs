//! Requests between sites: homes, site-scoped functions and failover.

use nearfield_wire::config::NodeConfig;
use nearfield_wire::link::{Announcement, CANNOT_SERVE, DeviceOrigin, LinkMessage, VersionScope};
use nearfield_wire::{ErrorCode, InterestFlags, Method, Outbox, Peer, Role};

use crate::network::{Network, parse_link_message};
use crate::peers::*;

const SITES: [&str; 2] = ["north", "south"];

/// Lists `OCR` with `scope`, and also `PLAN` if the site is its home, which is the first.
pub fn create_routes(site: &str, scope: VersionScope, version: &str, epoch: u64) -> Announcement {
    let mut announcement = create_announcement(version, epoch);
    announcement
        .functions
        .truncate(1 + usize::from(site == SITES[0]));
    for route in &mut announcement.functions {
        route.site = site.into();
    }
    announcement.functions[0].scopes = [(version.into(), scope)].into();
    announcement
}

/// Each site has one zone, with one zone router and one compute node.
pub fn create_sites(scope: VersionScope) -> (Network, [Zone; 2]) {
    let mut network =
        Network::new(|config| (config.site, config.zone_size) = (config.zone.clone(), 2));
    let nodes = SITES.map(|site| {
        let [ndn_address, http_address] = [7400, 7401].map(|port| format!("{site}:{port}"));
        NodeConfig {
            site: site.into(),
            ..NodeConfig::new(
                site.into(),
                Role::Edge,
                site.into(),
                ndn_address,
                http_address,
            )
        }
    });
    let zones = SITES.map(|site| {
        let zone = network.add_zone(site, 1, 1);
        for router in [zone.routers[0], zone.edges[0]] {
            network.run_handler(router, |forwarder, now, out| {
                forwarder.set_sites(now, &nodes, out)
            });
        }
        network.send_announcement(zone.computes[0], create_routes(site, scope, "1", 1));
        network.send_load_report(zone.computes[0], 0);
        zone
    });
    network.connect_nodes(zones[0].routers[0], zones[1].routers[0]);
    network.advance_ms(2000);
    (network, zones)
}

/// Sends `call` in the site `origin`, and asserts that the site `expected` gets it under `version`.
#[track_caller]
pub fn complete_call(
    network: &mut Network,
    origin: &Zone,
    call: &Call,
    expected: &Zone,
    version: &str,
) {
    network.send_call(origin.devices[0], call);
    let job = expect_one(network.take_jobs(&expected.computes));
    assert_eq!(str::from_utf8(job.identity.as_ref().version), Ok(version));
    network.send_result(&job);
    assert_eq!(
        network.take_replies(origin.devices[0]),
        [Ok(call.params.clone())]
    );
}

#[track_caller]
pub fn assert_refused(network: &mut Network, origin: &Zone, call: &Call, code: ErrorCode) {
    network.send_call(origin.devices[0], call);
    network.assert_failure(origin.devices[0], code);
}

pub fn create_named_call(id: usize, version: &'static str, method: Method) -> Call {
    let mut call = Call::new(id);
    (call.options.version, call.options.method) = (version.as_bytes(), method);
    call
}

pub fn stop_workers(network: &mut Network, zone: &Zone) {
    network.send_load_report(zone.computes[0], CANNOT_SERVE);
    network.advance_ms(500);
}

#[test]
fn home_serves_every_site_and_only_its_own_routers_cache() {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    for _ in 0..2 {
        complete_call(&mut network, &south, &Call::new_long(1), &north, "1");
    }
    complete_call(&mut network, &north, &Call::new_long(2), &north, "1");
    network.send_call(north.devices[0], &Call::new_long(2));
    network.assert_result(north.devices[0], 2);
    network.assert_tables_empty();
}

#[test]
fn call_that_crosses_the_withdrawal_of_a_silent_home_waits_for_no_route() {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    network.set_paused(north.routers[0], true);
    network.advance_ms(1400);
    network.set_paused(south.edges[0], true);
    network.send_call(south.devices[0], &Call::new_long(1));
    network.advance_ms(500);
    network.set_paused(south.edges[0], false);
    network.advance_ms(50);
    network.assert_failure(south.devices[0], ErrorCode::Unavailable);
}

#[test]
fn silent_home_gives_unavailable_until_it_answers() {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    network.set_paused(north.routers[0], true);
    network.send_call(south.devices[0], &Call::new_long(1));
    network.advance_ms(1400);
    assert_eq!(network.take_replies(south.devices[0]), []);
    network.advance_ms(500);
    network.assert_failure(south.devices[0], ErrorCode::Unavailable);
    assert_refused(
        &mut network,
        &south,
        &Call::new_long(2),
        ErrorCode::Unavailable,
    );
    complete_call(&mut network, &south, &Call::new(3), &south, "1,site@south");
    network.set_paused(north.routers[0], false);
    network.advance_ms(1000);
    network.take_jobs(&north.computes);
    complete_call(&mut network, &south, &Call::new_long(4), &north, "1");
}

#[test]
fn function_is_unknown_only_if_every_site_has_answered() {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    let call = Call {
        function: "/port/other",
        ..Call::new(1)
    };
    assert_refused(&mut network, &south, &call, ErrorCode::UnknownFunction);
    network.disconnect_node(north.computes[0]);
    assert_refused(&mut network, &south, &call, ErrorCode::Unavailable);
    assert_refused(
        &mut network,
        &south,
        &Call::new_long(2),
        ErrorCode::Unavailable,
    );
}

#[test]
fn activation_and_deletion_affect_only_their_site() {
    let (mut network, [north, south]) = create_sites(VersionScope::Failover);
    complete_call(&mut network, &south, &Call::new(1), &south, "1,site@south");
    let mut announcement = create_routes("north", VersionScope::Failover, "2", 90);
    announcement.functions[0].deletion_number = 89;
    network.send_announcement(north.computes[0], announcement);
    complete_call(&mut network, &north, &Call::new(1), &north, "2,site@north");
    network.send_call(south.devices[0], &Call::new(1));
    network.assert_result(south.devices[0], 1);
    complete_call(&mut network, &south, &Call::new(2), &south, "1,site@south");
    // The other site's higher numbers do not hide this site's.
    let mut announcement = create_routes("south", VersionScope::Failover, "1", 3);
    announcement.functions[0].deletion_number = 3;
    network.send_announcement(south.computes[0], announcement);
    complete_call(&mut network, &south, &Call::new(1), &south, "1,site@south");
    let announcement = create_routes("south", VersionScope::Failover, "3", 4);
    network.send_announcement(south.computes[0], announcement);
    complete_call(&mut network, &south, &Call::new(1), &south, "3,site@south");
}

#[test]
fn call_fails_over_under_the_other_sites_identity_and_returns() {
    let (mut network, [north, south]) = create_sites(VersionScope::Failover);
    stop_workers(&mut network, &south);
    complete_call(&mut network, &south, &Call::new(1), &north, "1,site@north");
    network.send_load_report(south.computes[0], 0);
    network.advance_ms(500);
    complete_call(&mut network, &south, &Call::new(1), &south, "1,site@south");
    network.disconnect_node(south.computes[0]);
    complete_call(&mut network, &south, &Call::new(2), &north, "1,site@north");
}

#[test]
fn unavailable_reply_moves_a_call_once() {
    let (mut network, [north, south]) = create_sites(VersionScope::Failover);
    let job = network.start_job(&south, &Call::new(1));
    network.send_failure(&job, ErrorCode::Unavailable);
    let job = expect_one(network.take_jobs(&north.computes));
    assert_eq!(job.identity.as_ref().version, b"1,site@north");
    network.send_failure(&job, ErrorCode::Unavailable);
    network.assert_failure(south.devices[0], ErrorCode::Unavailable);
    network.assert_tables_empty();
}

#[test]
fn nothing_crosses_sites_without_failover() {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    let named_call = create_named_call(1, "1,site@north", Method::Call);
    assert_refused(&mut network, &south, &named_call, ErrorCode::Forbidden);
    stop_workers(&mut network, &south);
    let job = network.start_job(&south, &Call::new(2));
    network.send_failure(&job, ErrorCode::Unavailable);
    network.assert_failure(south.devices[0], ErrorCode::Unavailable);
    network.disconnect_node(south.computes[0]);
    assert_refused(&mut network, &south, &Call::new(3), ErrorCode::Unavailable);
    assert!(network.take_jobs(&north.computes).is_empty());
}

#[test]
fn jobs_and_named_sites_do_not_fail_over() {
    let (mut network, [north, south]) = create_sites(VersionScope::Failover);
    let lookup = create_named_call(1, "1,site@north", Method::Lookup);
    complete_call(&mut network, &south, &lookup, &north, "1,site@north");
    network.disconnect_node(south.computes[0]);
    for (version, method) in [
        ("1,site@south", Method::Call),
        ("", Method::Submit),
        ("", Method::Lookup),
        ("", Method::Cancel),
    ] {
        let call = create_named_call(2, version, method);
        assert_refused(&mut network, &south, &call, ErrorCode::Unavailable);
    }
    assert!(network.take_jobs(&north.computes).is_empty());
}

#[test]
fn edge_router_knows_a_device_of_another_site_by_name_or_address() {
    for (site, first_edge_address) in [
        (Some("north"), "balancer:7400"),
        (None, "north:7400"),
        (None, "wss://north:7401/v1/ndn"),
    ] {
        for scope in [VersionScope::Site, VersionScope::Failover] {
            let (mut network, [north, south]) = create_sites(scope);
            let face = network.list_faces(south.devices[0])[0];
            let origin = DeviceOrigin {
                site,
                first_edge_address,
            };
            for message in [LinkMessage::DeviceOrigin(origin), LinkMessage::Probe(1)] {
                network.out.send(face, |buffer| message.encode(buffer));
            }
            network.deliver_frames();
            let notices =
                network.take_frames(south.devices[0], |_, frame| {
                    match parse_link_message(frame)? {
                        LinkMessage::EdgeSite(notice) => {
                            Some((notice.site.to_owned(), notice.is_remote))
                        }
                        _ => None,
                    }
                });
            assert_eq!(notices, [("south".into(), true)]);
            complete_call(&mut network, &south, &Call::new_long(1), &north, "1");
            if scope == VersionScope::Site {
                assert_refused(&mut network, &south, &Call::new(2), ErrorCode::Unavailable);
                continue;
            }
            complete_call(&mut network, &south, &Call::new(2), &south, "1,site@south");
            let lookup = create_named_call(2, "", Method::Lookup);
            complete_call(&mut network, &south, &lookup, &north, "1,site@north");
        }
    }
}

#[test]
fn result_with_another_site_in_its_identity_is_rejected() {
    let (mut network, [_, south]) = create_sites(VersionScope::Site);
    let mut job = network.start_job(&south, &Call::new(1));
    assert!(!job.flags.contains(InterestFlags::CROSSED_ZONE));
    job.identity = job.identity.with_version(b"1,site@north");
    network.send_result(&job);
    network.assert_failure(south.devices[0], ErrorCode::Unavailable);
}

#[test]
fn two_homes_of_one_version_give_unavailable() {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    let mut announcement = create_routes("north", VersionScope::Site, "1", 2);
    (announcement.functions.iter_mut()).for_each(|route| route.site = "south".into());
    network.send_announcement(south.computes[0], announcement);
    for zone in [&north, &south] {
        assert_refused(
            &mut network,
            zone,
            &Call::new_long(1),
            ErrorCode::Unavailable,
        );
    }
}

#[test]
fn call_fails_over_while_only_a_silent_direct_link_lists_the_function() {
    let (mut network, [north, south]) = create_sites(VersionScope::Failover);
    let router_face = network.list_faces(south.computes[0])[0];
    network.connect_nodes(south.computes[0], south.edges[0]);
    let announcement = create_routes("south", VersionScope::Failover, "1", 1);
    network.send_announcement(south.computes[0], announcement);
    // The first round trip confirms the versions, which lets the next call use the direct link.
    complete_call(&mut network, &south, &Call::new(0), &south, "1,site@south");
    network.set_paused(south.computes[0], true);
    network.send_call(south.devices[0], &Call::new(1));
    network.advance_ms(4000);
    network.take_replies(south.devices[0]);
    network.take_jobs(&north.computes);
    network.close_link(router_face);
    complete_call(&mut network, &south, &Call::new(2), &north, "1,site@north");
}

#[test]
fn site_without_functions_is_ready_and_refuses_at_once_without_the_home() {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    network.send_announcement(south.computes[0], Announcement::default());
    complete_call(&mut network, &south, &Call::new_long(1), &north, "1");
    let not_ready_reason =
        (network.get_forwarder(south.edges[0])).find_not_ready_reason(network.now);
    assert_eq!(not_ready_reason, None);
    network.disconnect_node(north.routers[0]);
    assert_refused(
        &mut network,
        &south,
        &Call::new_long(2),
        ErrorCode::Unavailable,
    );
}

#[test]
fn running_call_gets_unavailable_within_2_s_of_the_loss_of_its_home() {
    for is_closed in [false, true] {
        let (mut network, [north, south]) = create_sites(VersionScope::Site);
        network.send_call(south.devices[0], &Call::new_long(1));
        let job = expect_one(network.take_jobs(&north.computes));
        network.run_with_progress(&job, 4000);
        match is_closed {
            true => network.disconnect_node(north.routers[0]),
            false => network.set_paused(north.routers[0], true),
        }
        network.advance_ms(1400);
        assert_eq!(network.take_replies(south.devices[0]), []);
        network.advance_ms(600);
        network.assert_failure(south.devices[0], ErrorCode::Unavailable);
    }
}

#[test]
fn silent_zone_router_does_not_make_an_unreachable_function_unknown() {
    let (mut network, [north, south]) = create_sites(VersionScope::Site);
    let peer = Peer::new_node("second-router", Role::ZoneRouter, "south");
    let router = network.add_peer(peer, &[north.routers[0], south.edges[0]]);
    network.set_paused(router, true);
    let remote_face = *network.list_faces(south.routers[0]).last().unwrap();
    network.close_link(remote_face);
    network.advance_ms(10_000);
    assert_refused(
        &mut network,
        &south,
        &Call::new_long(1),
        ErrorCode::Unavailable,
    );
}
