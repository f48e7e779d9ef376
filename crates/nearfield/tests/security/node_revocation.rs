//! A node whose certificate is revoked is refused by nodes, operators and devices.

use std::io::ErrorKind;

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{Kill, Restart, RestartEmpty};
use nearfield_testkit::local::harness::wait_until;
use nearfield_transport::{DeviceCredentials, connect_device, create_runtime};
use nearfield_wire::Role;

use crate::support::*;

fn revoke_node(cluster: &SecureCluster, name: &str) -> Result<String> {
    cluster
        .local
        .run_command(&["credentials", "revoke-node", name])
}

#[test]
fn a_revoked_edge_loses_its_links_and_its_clients_until_it_has_a_new_certificate() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let local = &cluster.local;
    let token = cluster.issue_token("crane-17", "--prefix=/test")?;
    let connect_library = || -> Result<()> {
        let credentials = DeviceCredentials::new(&cluster.credentials.read_authority()?, &token)?;
        let address = local.get_node(EDGE)?.ndn_address;
        create_runtime()?.block_on(connect_device(&address, Some(&credentials)))?;
        Ok(())
    };
    // The edge keeps running with a certificate that the operator no longer has.
    local.run_command(&["credentials", "create", "--renew"])?;
    connect_library()?;

    revoke_node(&cluster, EDGE)?;
    wait_until("the edge has no route", TIMEOUT, || {
        Ok(cluster.send_request(EDGE, "GET /readyz", "")?.status == 503)
    })?;
    let expected = format!("the certificate of node {EDGE:?} is revoked");
    assert_eq!(connect_library().unwrap_err().to_string(), expected);
    let status = String::from_utf8(local.build_command(&["status"]).output()?.stdout)?;
    assert!(status.contains(&expected), "{status}");

    local.run_command(&["credentials", "create"])?;
    local.apply_fault(Restart, EDGE)?;
    local.wait_until_ready(EDGE)?;
    connect_library()?;
    cluster.send_request(EDGE, CALL, &token)?.into_result()?;
    Ok(())
}

#[test]
fn every_role_refuses_a_revoked_certificate_even_if_it_missed_the_command() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let local = &cluster.local;
    let mut revoked = local.load_config()?.nodes.remove(0);
    (revoked.name, revoked.role) = ("compute-99".into(), Role::Compute);
    cluster.credentials.create(&[revoked.clone()], false)?;
    let tls = cluster
        .credentials
        .load_node_tls(&revoked.name)?
        .node_client;
    let targets = [Role::ZoneRouter, Role::Compute, Role::Controller]
        .map(|role| local.list_nodes(role).unwrap().remove(0));
    let connect = |target| connect_as_node(target, &tls, &revoked.name, revoked.role);
    let links = targets.iter().map(connect).collect::<Result<Vec<_>>>()?;

    let router = &targets[0].name;
    local.apply_fault(Kill, router)?;
    revoke_node(&cluster, &revoked.name)?;
    for mut link in links {
        let outcome = std::io::copy(&mut link, &mut std::io::sink());
        assert_ne!(
            outcome.err().map(|error| error.kind()),
            Some(ErrorKind::WouldBlock)
        );
    }
    local.apply_fault(RestartEmpty, router)?;
    local.wait_until_ready(router)?;
    for target in &targets {
        assert!(connect(target).is_err(), "{}", target.name);
    }
    Ok(())
}

#[test]
fn an_edge_leaves_a_revoked_zone_router() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let admin = cluster.credentials.read_admin_token()?;
    let wait_for_next_hops = |expected_count: u64| {
        wait_until("the edge has the expected next hops", TIMEOUT, || {
            let status = cluster.send_request(EDGE, "GET /v1/status", &admin)?;
            Ok(status.into_result()?["router"]["next_hops"] == expected_count)
        })
    };
    wait_for_next_hops(2)?;
    revoke_node(&cluster, "zone-router-0")?;
    wait_for_next_hops(1)?;
    cluster.send_request(EDGE, CALL, &admin)?.into_result()?;

    let error = revoke_node(&cluster, "zone-router-77").unwrap_err();
    assert!(error.to_string().contains("no certificate was issued"));
    let outcome = cluster.local.run_command(&["credentials", "revoke", EDGE]);
    assert!(outcome.unwrap_err().to_string().contains("revoke-node"));
    Ok(())
}
