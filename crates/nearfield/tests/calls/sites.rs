//! Calls, jobs, nested calls and references in a cluster of two sites. Edge router `i` is in site `i`.

use anyhow::{Context, Result, ensure};
use nearfield_client::{Blob, Client, ClientConfig, ErrorCode, Request};
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{HttpReply, send_post, wait_for_value, wait_until};
use nearfield_wire::Role;

use crate::support::*;

const SITE_SCOPE: &str = "scope = 'site'";
const FAILOVER: &str = "scope = 'site'\nfailover = true";
/// No two runs print the same.
const PRINT_RUN: &str = r#"printf '%s %s' "$NEARFIELD_NODE" "$(date +%s%N)""#;

fn start_sites() -> Result<Project> {
    Project::start(&["--sites=2", "--zones=1"])
}

fn send_in_site(project: &Project, site: usize, path: &str, params: &str) -> Result<HttpReply> {
    let edge = project.cluster.get_node(&format!("edge-{site}"))?;
    send_post(
        &edge.http_address,
        &format!("/v1/{path}"),
        params.as_bytes(),
    )
}

/// Repeats a request until it has `status`. A deployment does not wait for the other sites' routers.
fn wait_for_status(project: &Project, site: usize, path: &str, status: u16) -> Result<HttpReply> {
    wait_for_value(path, TIMEOUT, || {
        let reply = send_in_site(project, site, path, "{}")?;
        ensure!(reply.status == status, "{}", reply.get_text());
        Ok(Some(reply))
    })
}

/// Returns the site of the node that has printed `content`.
fn find_executing_site(project: &Project, content: &str) -> Result<String> {
    let node = content.split(' ').next().context("the content is empty")?;
    Ok(project.cluster.get_node(node)?.site)
}

fn apply_to_nodes(
    project: &Project,
    action: FaultAction,
    site: &str,
    roles: &[Role],
) -> Result<()> {
    let nodes = project.cluster.load_config()?.select_site(site).nodes;
    (nodes.iter().filter(|node| roles.contains(&node.role)))
        .try_for_each(|node| project.cluster.apply_fault(action, &node.name))
}

fn create_client(project: &Project, edges: &[&str]) -> Result<Client> {
    let addresses = edges
        .iter()
        .map(|edge| Ok(project.cluster.get_node(edge)?.ndn_address));
    let addresses = addresses.collect::<Result<Vec<_>>>()?;
    Ok(Client::new(ClientConfig::from_addresses(addresses))?)
}

#[test]
fn a_home_runs_a_request_once_for_all_sites_and_is_unavailable_when_cut_off() -> Result<()> {
    let project = start_sites()?;
    project.deploy_program("/plan", "1", "home = 'site-1'", PRINT_RUN)?;
    project.deploy_program("/ocr", "1", SITE_SCOPE, PRINT_RUN)?;
    let first = wait_for_status(&project, 0, "call/plan", 200)?;
    assert_eq!(find_executing_site(&project, &first.get_text())?, "site-1");
    assert_eq!(first.get_header("Nearfield-Version"), Some("1"));
    assert_eq!(first.get_header("Nearfield-Site"), None);
    assert_eq!(
        wait_for_status(&project, 1, "call/plan", 200)?.body,
        first.body
    );

    apply_to_nodes(&project, FaultAction::Pause, "site-1", &[Role::ZoneRouter])?;
    for _ in 0..2 {
        let reply = send_in_site(&project, 0, "call/plan", "{}")?;
        assert_failure(&reply, "unavailable", "site-1");
    }
    let local = wait_for_status(&project, 0, "call/ocr", 200)?;
    assert_eq!(local.get_header("Nearfield-Site"), Some("site-0"));
    apply_to_nodes(&project, FaultAction::Resume, "site-1", &[Role::ZoneRouter])?;
    assert_eq!(
        wait_for_status(&project, 0, "call/plan", 200)?.body,
        first.body
    );
    Ok(())
}

#[test]
fn only_a_call_with_failover_moves_and_its_reply_names_the_site() -> Result<()> {
    let project = start_sites()?;
    project.deploy_program("/ocr", "1", FAILOVER, PRINT_RUN)?;
    project.deploy_program("/local", "1", SITE_SCOPE, PRINT_RUN)?;
    let [own, other] = [0, 1].map(|site| wait_for_status(&project, site, "call/ocr", 200));
    let (own, other) = (own?, other?);
    assert_eq!(own.get_header("Nearfield-Version"), Some("1,site@site-0"));
    assert_eq!(find_executing_site(&project, &other.get_text())?, "site-1");
    let named = wait_for_status(&project, 0, "lookup/ocr?version=1,site@site-1", 200)?;
    assert_eq!(named.body, other.body);
    let refusal = wait_for_status(&project, 0, "call/local?version=1,site@site-1", 403)?;
    assert_failure(&refusal, "forbidden", "`failover`");

    apply_to_nodes(&project, FaultAction::Kill, "site-0", &[Role::Compute])?;
    wait_until("the call fails over", TIMEOUT, || {
        let reply = send_in_site(&project, 0, "call/ocr", "{}")?;
        let has_moved = reply.get_header("Nearfield-Site") == Some("site-1");
        assert!(reply.status != 200 || reply.body == [&own, &other][usize::from(has_moved)].body);
        Ok(has_moved)
    })?;
    for path in [
        "call/local",
        "submit/ocr",
        "lookup/ocr",
        "call/ocr?version=1,site@site-0",
    ] {
        let reply = send_in_site(&project, 0, path, r#"{"new": 1}"#)?;
        assert_failure(&reply, "unavailable", "");
    }
    apply_to_nodes(&project, FaultAction::Restart, "site-0", &[Role::Compute])?;
    wait_until("the site serves again", TIMEOUT, || {
        Ok(send_in_site(&project, 0, "call/ocr", "{}")?.body == own.body)
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_device_of_a_lost_site_gets_only_homes_and_failovers_elsewhere() -> Result<()> {
    let project = start_sites()?;
    for (name, keys) in [("/plan", ""), ("/ocr", FAILOVER), ("/local", SITE_SCOPE)] {
        project.deploy_program(name, "1", keys, PRINT_RUN)?;
    }
    let edges = ["edge-1", "edge-0"];
    let connected_client = create_client(&project, &edges)?;
    let result = connected_client.call(Request::new("/local", "{}")?).await?;
    assert_eq!(result.get_site(), Some("site-1"));

    let roles = [Role::Edge, Role::ZoneRouter, Role::Compute];
    apply_to_nodes(&project, FaultAction::Kill, "site-1", &roles)?;
    for client in [connected_client, create_client(&project, &edges)?] {
        let failure = client
            .call(Request::new("/local", "{}")?)
            .await
            .unwrap_err();
        assert_eq!(failure.code, ErrorCode::Unavailable, "{failure}");
        assert!(failure.message.contains("`failover`"), "{failure}");
        let result = client.call(Request::new("/ocr", "{}")?).await?;
        assert_eq!(result.get_site(), Some("site-0"));
        let result = client.call(Request::new("/plan", "{}")?).await?;
        assert_eq!(result.get_site(), None);
    }
    Ok(())
}

#[test]
fn jobs_are_shared_at_a_home_and_separate_in_each_site() -> Result<()> {
    let project = start_sites()?;
    let script = format!("wait_for_file finish\n{PRINT_RUN}");
    project.deploy_program("/plan", "1", "class = 'long'", &script)?;
    project.deploy_program(
        "/scan",
        "1",
        &format!("class = 'long'\n{FAILOVER}"),
        &script,
    )?;

    wait_for_status(&project, 1, "submit/plan", 202)?;
    assert_eq!(send_in_site(&project, 0, "lookup/plan", "{}")?.status, 202);
    wait_for_status(&project, 1, "cancel/plan", 200)?;
    assert_eq!(send_in_site(&project, 0, "lookup/plan", "{}")?.status, 404);
    wait_for_status(&project, 1, "submit/plan", 202)?;

    let submitted = wait_for_status(&project, 1, "submit/scan", 202)?;
    assert_eq!(submitted.get_header("Nearfield-Site"), Some("site-1"));
    for method in ["lookup", "cancel"] {
        assert_eq!(
            send_in_site(&project, 0, &format!("{method}/scan"), "{}")?.status,
            404
        );
    }
    wait_for_status(&project, 0, "submit/scan", 202)?;
    wait_for_status(&project, 0, "cancel/scan?version=1,site@site-1", 200)?;

    std::fs::write(project.get_shared_path("finish"), "")?;
    for (site, path) in [(1, "lookup/plan"), (0, "lookup/scan")] {
        let result = wait_for_status(&project, site, path, 200)?;
        assert_eq!(find_executing_site(&project, &result.get_text())?, "site-0");
    }
    assert_eq!(send_in_site(&project, 1, "lookup/scan", "{}")?.status, 404);
    Ok(())
}

#[test]
fn a_callee_runs_in_its_parents_site() -> Result<()> {
    let project = start_sites()?;
    project.deploy_program("/child", "1", FAILOVER, PRINT_RUN)?;
    for (name, keys) in [("/scoped", SITE_SCOPE), ("/homed", "home = 'site-1'")] {
        project.deploy_program(
            name,
            "1",
            &format!("calls = ['/child']\n{keys}"),
            CALL_CHILD,
        )?;
    }
    wait_for_status(&project, 0, "call/homed", 200)?;
    for transport in TRANSPORTS {
        let params = format!(r#"{{"transport":"{transport}"}}"#);
        for (site, path, version, expected_site) in [
            (0, "call/scoped", "1,/child@1,site@site-0", "site-0"),
            (1, "call/scoped", "1,/child@1,site@site-1", "site-1"),
            (0, "call/homed", "1,/child@1", "site-1"),
        ] {
            let reply = send_in_site(&project, site, path, &params)?;
            assert_eq!(
                reply.get_header("Nearfield-Version"),
                Some(version),
                "{}",
                reply.get_text()
            );
            assert_eq!(
                find_executing_site(&project, &reply.get_text())?,
                expected_site
            );
        }
    }
    for keys in [SITE_SCOPE, ""] {
        let keys = format!("calls = ['/homed']\n{keys}");
        let error = project
            .deploy_program("/refused", "1", &keys, "true")
            .unwrap_err();
        assert!(format!("{error:#}").contains("`calls`"), "{error:#}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn large_bytes_cross_sites_but_references_do_not() -> Result<()> {
    let project = start_sites()?;
    let source = "head -c 3000000 /dev/urandom";
    project.deploy_program("/remote-source", "1", "", source)?;
    project.deploy_program("/local-source", "1", SITE_SCOPE, source)?;
    let script = "sha256sum $NEARFIELD_BLOB_DIRECTORY/* | head -c 64";
    project.deploy_program("/remote-hash", "1", "blobs = ['input']", script)?;
    project.deploy_program(
        "/local-hash",
        "1",
        &format!("blobs = ['input']\n{SITE_SCOPE}"),
        script,
    )?;
    let client = create_client(&project, &["edge-1"])?;
    for (source, same_site, other_site) in [
        ("/remote-source", "/remote-hash", "/local-hash"),
        ("/local-source", "/local-hash", "/remote-hash"),
    ] {
        let request = Request::new(source, "{}")?;
        let result = client.call(request.clone()).await?;
        let reference = result.to_reference(&request);
        let digest = reference.to_hex_digest();
        let build_request = |function| Request::new(function, format!(r#"{{"input":"{digest}"}}"#));
        let request = build_request(same_site)?.with_reference(reference.clone())?;
        assert_eq!(client.call(request).await?.content, digest);

        let request = build_request(other_site)?.with_reference(reference)?;
        let failure = client.call(request).await.unwrap_err();
        assert_eq!(failure.code, ErrorCode::MissingBlob, "{failure}");
        assert!(failure.message.contains("only in the site"), "{failure}");
        let request = build_request(other_site)?.with_blob(Blob::new(result.content)?)?;
        assert_eq!(client.call(request).await?.content, digest);
    }
    Ok(())
}

#[test]
fn deploy_refuses_invalid_site_keys() -> Result<()> {
    let project = start_sites()?;
    project.deploy_program("/ocr", "1", SITE_SCOPE, "true")?;
    for (version, keys, expected_text) in [
        (
            "2",
            "home = 'west'",
            ".home: the cluster has no site named \"west\"",
        ),
        (
            "2",
            "home = 'site-0'\nscope = 'site'",
            ".home: does not apply",
        ),
        ("2", "failover = true", ".failover: needs `scope"),
        ("2", "scope = 'zone'", ".scope"),
        (
            "2",
            "home = 'site-1'\nnodes = ['compute-0']",
            ".home: the function runs in site \"site-1\"",
        ),
        (
            "2",
            "scope = 'site'\nnodes = ['compute-0']",
            ".scope: the function runs in site \"site-1\"",
        ),
        ("1", "", "`scope`"),
    ] {
        let error = project
            .deploy_program("/ocr", version, keys, "true")
            .unwrap_err();
        assert!(format!("{error:#}").contains(expected_text), "{error:#}");
    }
    project.deploy_program("/ocr", "1", FAILOVER, "true")?;
    wait_for_status(&project, 0, "call/ocr?version=1,site@site-1", 200).map(drop)
}
