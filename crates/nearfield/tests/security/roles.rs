//! Devices and edge routers cannot act as compute nodes or controllers.

use std::io::Write;

use anyhow::Result;
use nearfield_testkit::local::LocalNode;
use nearfield_testkit::local::harness::wait_until;
use nearfield_wire::link::{Announcement, FunctionRoute, LinkMessage};
use nearfield_wire::{Channel, Content, Data, FunctionName, IdentityRef, Packet, Role, Signature};

use crate::support::*;

const ANNOUNCED_FUNCTION: &str = "/announced";

/// Returns once the router has processed `frames`.
fn deliver_frames(stream: &mut TlsStream, mut frames: Vec<u8>) -> Result<()> {
    LinkMessage::Probe(7).encode(&mut frames);
    stream.write_all(&frames)?;
    loop {
        if let Packet::Message(Channel::Link, payload) = Packet::parse(&read_frame(stream)?)?
            && LinkMessage::decode(payload)? == LinkMessage::ProbeReply(7)
        {
            return Ok(());
        }
    }
}

fn encode_announcement() -> Result<Vec<u8>> {
    let route = FunctionRoute::new(ANNOUNCED_FUNCTION.parse()?, "1");
    let announcement = Announcement {
        functions: vec![route],
        short_slots: 1,
        ..Announcement::default()
    };
    let mut frame = Vec::new();
    LinkMessage::Announcement(announcement).encode(&mut frame);
    Ok(frame)
}

/// Claims, stores, Raft votes and cluster maps all need a link that this test shows to be refused.
#[test]
fn a_link_needs_a_certificate_of_the_stated_name_and_a_permitted_role() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let foreign = cluster.create_foreign_credentials()?;
    let edge_tls = cluster.credentials.load_node_tls(EDGE)?.node_client;
    let admin = cluster.credentials.read_admin_token()?;
    let nodes = [Role::ZoneRouter, Role::Compute, Role::Controller]
        .map(|role| cluster.local.list_nodes(role).unwrap().remove(0));
    for target in &nodes {
        for LocalNode { name, role, .. } in &nodes {
            for tls in [
                &cluster.device_tls,
                &foreign.load_node_tls(name)?.node_client,
            ] {
                assert!(
                    connect_as_node(target, tls, name, *role).is_err(),
                    "{}",
                    target.name
                );
            }
            for stated_name in [name, EDGE] {
                assert_closed(&mut connect_as_node(target, &edge_tls, stated_name, *role)?);
            }
        }
        assert!(cluster.connect_device(&target.name, &admin).is_err());
        assert_closed(&mut connect_as_node(
            target,
            &edge_tls,
            "edge-1",
            Role::Edge,
        )?);
        if target.role == Role::Controller {
            assert_closed(&mut connect_as_node(target, &edge_tls, EDGE, Role::Edge)?);
        }

        // An edge router accepts no node, and a certificate is no credential for HTTP.
        let tls = cluster.credentials.load_node_tls(&target.name)?.node_client;
        assert!(
            connect_as_node(
                &cluster.local.get_node(EDGE)?,
                &tls,
                &target.name,
                target.role
            )
            .is_err()
        );
        let mut http = connect_tls(&target.http_address, &edge_tls)?;
        assert_eq!(
            exchange_http(&mut http, "POST /v1/admin/operations", "")?.status,
            401
        );
    }
    Ok(())
}

#[test]
fn only_a_compute_node_can_announce_a_function_and_supply_its_result() -> Result<()> {
    let cluster = SecureCluster::start(&["--zone-routers=1"])?;
    let admin = cluster.credentials.read_admin_token()?;
    let router = cluster.local.list_nodes(Role::ZoneRouter)?.remove(0);
    let connect_new_node = |name: &str, role| {
        let mut node = cluster.local.load_config()?.nodes.remove(0);
        (node.name, node.role) = (name.into(), role);
        cluster.credentials.create(&[node], false)?;
        connect_as_node(
            &router,
            &cluster.credentials.load_node_tls(name)?.node_client,
            name,
            role,
        )
    };
    let has_route = |node| -> Result<bool> {
        let status = cluster
            .send_request(node, "GET /v1/status", &admin)?
            .into_result()?;
        Ok(status.to_string().contains(ANNOUNCED_FUNCTION))
    };
    let mut unprivileged = [
        cluster.connect_device(EDGE, &admin)?.unwrap(),
        connect_new_node("new-edge", Role::Edge)?,
    ];
    for stream in &mut unprivileged {
        deliver_frames(stream, encode_announcement()?)?;
    }
    assert!(!has_route(&router.name)? && !has_route(EDGE)?);

    let mut compute = connect_new_node("new-compute", Role::Compute)?;
    compute.write_all(&encode_announcement()?)?;
    std::thread::scope(|scope| {
        let call = scope.spawn(|| {
            wait_until("the edge has the route", TIMEOUT, || has_route(EDGE))?;
            cluster.send_request(EDGE, &format!("POST /v1/call{ANNOUNCED_FUNCTION}"), &admin)
        });
        let frame = receive_interest(&mut compute)?;
        let Packet::Interest(interest) = Packet::parse(&frame)? else {
            unreachable!()
        };
        let function: FunctionName = ANNOUNCED_FUNCTION.parse()?;
        let encode_data = |content| {
            let identity = IdentityRef {
                function: function.as_bytes(),
                version: b"1",
                params: interest.params,
            };
            let data = Data {
                token: interest.token,
                load: None,
                trace: None,
                name: interest.name,
                identity,
                content: Content::Inline(content),
            };
            let mut frame = Vec::new();
            data.encode(&mut frame, Signature::Null);
            frame
        };
        for stream in &mut unprivileged {
            deliver_frames(stream, encode_data(b"unprivileged"))?;
        }
        compute.write_all(&encode_data(b"compute"))?;
        assert_eq!(call.join().unwrap()?.get_text(), "compute");
        Ok(())
    })
}

/// Answers probes until an Interest arrives.
fn receive_interest(stream: &mut TlsStream) -> Result<Vec<u8>> {
    loop {
        let frame = read_frame(stream)?;
        match Packet::parse(&frame)? {
            Packet::Interest(_) => return Ok(frame),
            Packet::Message(Channel::Link, payload) => {
                if let LinkMessage::Probe(value) = LinkMessage::decode(payload)? {
                    let mut reply = Vec::new();
                    LinkMessage::ProbeReply(value).encode(&mut reply);
                    stream.write_all(&reply)?;
                }
            }
            _ => {}
        }
    }
}
