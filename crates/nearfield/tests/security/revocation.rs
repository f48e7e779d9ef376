use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{Kill, Pause, Restart, RestartEmpty, Resume};
use nearfield_testkit::local::harness::wait_until;
use nearfield_transport::security::{Access, CredentialsDirectory, Rights};
use nearfield_wire::limits::WIRE_VERSION;
use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Channel, ErrorCode, Role, encode_message};

use crate::support::*;

const REVOKE: [&str; 3] = ["credentials", "revoke", "crane-17"];
/// With direct links, an edge router would also get the revocations from the compute nodes.
const ONE_NEXT_HOP: [&str; 2] = ["--zone-routers=1", "--set=router.max_direct_links=0"];

fn assert_revoked(cluster: &SecureCluster, token: &str) -> Result<()> {
    assert_failure(
        &cluster.send_request(EDGE, CALL, token)?,
        401,
        "unauthenticated",
        "is revoked",
    );
    assert_eq!(
        cluster.connect_device(EDGE, token)?.err(),
        Some(ErrorCode::Unauthenticated)
    );
    Ok(())
}

fn wait_until_listening(cluster: &SecureCluster, node: &str) -> Result<()> {
    wait_until("the node listens", TIMEOUT, || {
        Ok(cluster.send_request(node, "GET /healthz", "")?.status == 200)
    })
}

#[test]
fn revocation_closes_idle_connections_of_one_name_and_a_new_token_works() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let open_connections = |token: &str| -> Result<[TlsStream; 2]> {
        let mut ndn = cluster.connect_device(EDGE, token)?.unwrap();
        assert_eq!(exchange_interest(&mut ndn, FAULT_FUNCTION, "{}")?, None);
        let mut http = cluster.connect_http(EDGE)?;
        exchange_http(&mut http, CALL, &format_bearer(token))?.into_result()?;
        Ok([ndn, http])
    };
    let token = cluster.issue_token("crane-17", "--prefix=/test")?;
    let mut connections = open_connections(&token)?;
    let [mut other_device, _] =
        open_connections(&cluster.issue_token("crane-1", "--prefix=/test")?)?;

    let start = Instant::now();
    cluster.local.run_command(&REVOKE)?;
    connections.iter_mut().for_each(assert_closed);
    println!("the connections closed after {:?}", start.elapsed());
    assert!(start.elapsed() < Duration::from_secs(10));
    assert_revoked(&cluster, &token)?;
    cluster.wait_for_logged_failures("crane-17", "unauthenticated", 2)?;
    assert_eq!(
        exchange_interest(&mut other_device, FAULT_FUNCTION, "{}")?,
        None
    );

    let mut connections = open_connections(&cluster.issue_token("crane-17", "--prefix=/test")?)?;
    assert_revoked(&cluster, &token)?;
    let path = cluster.local.get_directory().join("tokens.csv");
    std::fs::write(&path, format!("crane-17,{token}\n"))?;
    let option = format!("--names-file={}", path.display());
    cluster
        .local
        .run_command(&["credentials", "revoke", &option])?;
    connections.iter_mut().for_each(assert_closed);
    Ok(())
}

#[test]
fn revocation_reaches_an_edge_that_was_down_or_emptied_and_survives_a_restart() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let local = &cluster.local;
    let token = cluster.issue_token("crane-17", "--prefix=/test")?;
    local.apply_fault(Kill, EDGE)?;
    assert!(local.run_command(&REVOKE)?.contains("when they reconnect"));
    for action in [Restart, RestartEmpty] {
        local.apply_fault(action, EDGE)?;
        local.wait_until_ready(EDGE)?;
        assert_revoked(&cluster, &token)?;
    }

    // With every other node down, the edge has only its own disk.
    let path = local
        .load_config()?
        .get_node_directory(EDGE)
        .join("revocations-v1.txt");
    wait_until("the edge has saved the revocation", TIMEOUT, || {
        Ok(path.exists())
    })?;
    for node in local.load_inventory()?.nodes {
        local.apply_fault(Kill, &node.name)?;
    }
    local.apply_fault(Restart, EDGE)?;
    wait_until_listening(&cluster, EDGE)?;
    assert_revoked(&cluster, &token)
}

#[test]
fn revoke_fails_while_an_edge_is_unreachable_and_reaches_it_when_it_returns() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let token = cluster.issue_token("crane-17", "--prefix=/test")?;
    cluster.local.apply_fault(Pause, EDGE)?;
    let message = format!("{:#}", cluster.local.run_command(&REVOKE).unwrap_err());
    assert!(message.contains(EDGE), "{message}");
    assert!(
        message.contains("may be running without the revocation"),
        "{message}"
    );
    cluster.local.apply_fault(Resume, EDGE)?;
    wait_until("the edge refuses the token", TIMEOUT, || {
        Ok(cluster.send_request(EDGE, CALL, &token)?.status == 401)
    })
}

fn assert_not_served(cluster: &SecureCluster, node: &str, token: &str) -> Result<()> {
    for request in ["GET /v1/status", "GET /v1/admin/revocations", "GET /readyz"] {
        let reply = cluster.send_request(node, request, token)?;
        assert_eq!(reply.status, 503, "{request} on {node}");
    }
    Ok(())
}

fn wait_until_refused(cluster: &SecureCluster, node: &str, token: &str) -> Result<()> {
    wait_until("the node refuses the token", TIMEOUT, || {
        let status = cluster.send_request(node, "GET /v1/status", token)?.status;
        assert_ne!(status, 200, "{node}");
        Ok(status == 401)
    })
}

#[test]
fn a_restarted_edge_admits_no_device_before_it_has_the_revocations() -> Result<()> {
    let cluster = SecureCluster::start(&ONE_NEXT_HOP)?;
    let local = &cluster.local;
    let token = cluster.issue_token("crane-17", "--prefix=/test")?;
    local.apply_fault(Kill, EDGE)?;
    local.run_command(&REVOKE)?;
    local.apply_fault(Pause, "zone-router-0")?;
    local.apply_fault(Restart, EDGE)?;
    wait_until_listening(&cluster, EDGE)?;
    assert_eq!(
        cluster.connect_device(EDGE, &token)?.err(),
        Some(ErrorCode::Unavailable)
    );
    let reply = cluster.send_request(EDGE, CALL, &token)?;
    assert_failure(&reply, 503, "unavailable", "revocations");

    local.apply_fault(Resume, "zone-router-0")?;
    wait_until_refused(&cluster, EDGE, &token)?;
    assert_revoked(&cluster, &token)
}

#[test]
fn an_edge_without_the_revocations_does_not_block_a_deletion() -> Result<()> {
    let cluster = SecureCluster::start(&ONE_NEXT_HOP)?;
    let local = &cluster.local;
    local.apply_fault(Kill, EDGE)?;
    local.apply_fault(Kill, "zone-router-0")?;
    local.apply_fault(Restart, EDGE)?;
    wait_until_listening(&cluster, EDGE)?;
    local.run_command(&["delete", FAULT_FUNCTION, "--older-than=0s", "--yes"])?;
    Ok(())
}

#[test]
fn nodes_that_missed_a_revocation_do_not_confirm_each_other() -> Result<()> {
    let cluster = SecureCluster::start(&["--zone-routers=1"])?;
    let local = &cluster.local;
    let token = cluster.issue_token("crane-17", "--admin")?;
    let stale_nodes = [EDGE, "zone-router-0", "compute-0", "controller-0"];
    for node in stale_nodes {
        local.apply_fault(Kill, node)?;
    }
    local.run_command(&REVOKE)?;
    for node in local.load_inventory()?.nodes {
        if !stale_nodes.contains(&&*node.name) {
            local.apply_fault(Kill, &node.name)?;
        }
    }
    for node in stale_nodes {
        local.apply_fault(Restart, node)?;
        wait_until_listening(&cluster, node)?;
    }
    std::thread::scope(|scope| {
        let checks =
            stale_nodes.map(|node| scope.spawn(|| assert_not_served(&cluster, node, &token)));
        checks
            .into_iter()
            .try_for_each(|check| check.join().unwrap())
    })?;

    local.apply_fault(Restart, "controller-1")?;
    let admin_token = cluster.credentials.read_admin_token()?;
    for node in stale_nodes {
        wait_until_refused(&cluster, node, &token)?;
        wait_until("the node serves a valid token", TIMEOUT, || {
            Ok(cluster
                .send_request(node, "GET /v1/status", &admin_token)?
                .status
                == 200)
        })?;
    }

    // The two stopped controllers could later start alone, and form a majority without it.
    local.apply_fault(Kill, "controller-1")?;
    let error = local.run_command(&REVOKE).unwrap_err().to_string();
    assert!(error.contains("majority of the controllers"), "{error}");
    Ok(())
}

/// Otherwise a restarted zone router could give an edge router routes before revocations.
#[test]
fn a_revocation_is_relayed_before_the_effect_of_any_later_frame() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    cluster.local.apply_fault(Kill, EDGE)?;
    let router = cluster.local.list_nodes(Role::ZoneRouter)?.remove(0);
    let tls = cluster.credentials.load_node_tls(EDGE)?.node_client;
    let mut link = connect_as_node(&router, &tls, EDGE, Role::Edge)?;

    let mut issuer = cluster.credentials.load_token_issuer()?;
    let hello = Hello::Revocation(issuer.issue_revocation("crane-17")?);
    let [mut revocation, mut probe, mut probe_reply] = [const { Vec::new() }; 3];
    encode_message(&mut revocation, Channel::Hello, &(WIRE_VERSION, hello));
    LinkMessage::Probe(7).encode(&mut probe);
    LinkMessage::ProbeReply(7).encode(&mut probe_reply);
    link.write_all(&[&revocation[..], &probe].concat())?;
    loop {
        let frame = read_frame(&mut link)?;
        assert_ne!(
            frame, probe_reply,
            "the probe's reply preceded the revocation"
        );
        if frame == revocation {
            return Ok(());
        }
    }
}

#[test]
fn the_admin_token_can_be_revoked_only_after_its_replacement() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let old_token = cluster.credentials.read_admin_token()?;
    let revoke_admin = || {
        cluster
            .local
            .run_command(&["credentials", "revoke", "admin"])
    };
    assert!(
        revoke_admin()
            .unwrap_err()
            .to_string()
            .contains("is the name in admin.token")
    );
    cluster
        .send_request(EDGE, CALL, &old_token)?
        .into_result()?;

    let path = cluster
        .local
        .get_directory()
        .join("credentials/admin.token");
    std::fs::write(path, cluster.issue_token("admin-2", "--admin")?)?;
    revoke_admin()?;
    cluster.local.run_command(&["status"])?;
    assert_revoked(&cluster, &old_token)
}

#[test]
fn revoke_ends_tokens_that_were_signed_elsewhere() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let directory = CredentialsDirectory::new(cluster.local.get_directory().join("credentials"));
    let issuer = directory.load_token_issuer()?;
    let sign_token = |name| {
        let access = Access::Device(vec!["/test".parse()?]);
        anyhow::Ok(issuer.sign_grant(&issuer.create_grant(name, access, Rights::ALL, None)?)?)
    };
    let run_revoke = |name| (cluster.local).run_command(&["credentials", "revoke", name]);
    let token = sign_token("crane-17")?;
    let output = run_revoke("crane-17")?;
    assert_revoked(&cluster, &token)?;
    assert!(output.contains("spelling is not checked"), "{output}");

    cluster.issue_token("crane-18", "--prefix=/test")?;
    let token = sign_token("crane-19")?;
    cluster.send_request(EDGE, CALL, &token)?.into_result()?;
    wait_until("the request is logged", TIMEOUT, || {
        Ok((cluster.local.run_command(&["requests"])?).contains("crane-19"))
    })?;
    run_revoke("crane-19")?;
    assert_revoked(&cluster, &token)
}

#[test]
fn revoke_refuses_a_misspelled_name() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let directory = cluster.local.get_directory().join("credentials");
    let run_revoke = |arguments: &[&str]| cluster.local.run_command(&[&REVOKE, arguments].concat());
    let token = cluster.issue_token("crane-17", "--prefix=/test")?;
    let error = run_revoke(&["crane18"]).unwrap_err().to_string();
    assert!(error.contains("\"crane18\" may be misspelled"), "{error}");
    assert_revoked(&cluster, &token)?;
    run_revoke(&["crane18", "--force"])?;

    // A directory of release 0.5.0 has no list, and a later token must not start an incomplete one.
    let token = cluster.issue_token("crane-19", "--prefix=/test")?;
    std::fs::remove_file(directory.join("issued-names.txt"))?;
    cluster.issue_token("crane-20", "--prefix=/test")?;
    let error = run_revoke(&["crane-19"]).unwrap_err().to_string();
    assert!(error.contains("the names are revoked, but"), "{error}");
    assert_revoked(&cluster, &token)
}

#[test]
fn revoke_reports_a_misspelled_name_in_a_directory_of_an_earlier_release() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let directory = cluster.local.get_directory();
    let run_revoke = |argument| (cluster.local).run_command(&["credentials", "revoke", argument]);
    let token = cluster.issue_token("crane-17", "--prefix=/test")?;
    let line = format!(
        "crane-18,{}",
        cluster.issue_token("crane-18", "--prefix=/test")?
    );
    std::fs::remove_file(directory.join("credentials/issued-names.txt"))?;
    cluster.issue_token("crane-19", "--prefix=/test")?;
    cluster.send_request(EDGE, CALL, &token)?.into_result()?;
    wait_until("the request is logged", TIMEOUT, || {
        Ok(cluster
            .local
            .run_command(&["requests"])?
            .contains("crane-17"))
    })?;
    for _ in 0..2 {
        let error = run_revoke("crane17").unwrap_err().to_string();
        assert!(error.contains("\"crane17\" may be misspelled"), "{error}");
    }
    let option = format!("--names-file={}", directory.join("tokens.csv").display());
    std::fs::write(
        directory.join("tokens.csv"),
        line.replace("crane-18,", "crane18,"),
    )?;
    let error = run_revoke(&option).unwrap_err().to_string();
    assert!(error.contains("\"crane18\" may be misspelled"), "{error}");
    std::fs::write(directory.join("tokens.csv"), line)?;
    for argument in ["crane-17", &option, "crane-19", "monitor"] {
        run_revoke(argument)?;
    }
    assert_revoked(&cluster, &token)
}
