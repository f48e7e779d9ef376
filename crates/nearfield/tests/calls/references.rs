//! A saved result supplies a blob of another call, from a device or from a function.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result};
use nearfield_client::{Blob, Client, ClientConfig, Reference, Request};
use nearfield_testkit::local::harness::{HttpReply, send_post, wait_until};
use nearfield_wire::Role;
use nearfield_wire::limits::MAX_REFERENCE_COUNT;

use crate::http_support::read_reply;
use crate::support::*;

/// Prints as many random bytes as the number in its parameters.
const SOURCE: &str = r#"head -c $(echo "$params" | tr -dc 0-9) /dev/urandom"#;

/// `/hash` prints the SHA-256 of each of its blobs.
fn start_project(arguments: &[&str]) -> Result<Project> {
    let project = Project::start(arguments)?;
    project.deploy_program("/source", "1", "", SOURCE)?;
    let script = "sha256sum $NEARFIELD_BLOB_DIRECTORY/* | cut -c-64";
    project.deploy_program("/hash", "1", "blobs = ['inputs']", script)?;
    Ok(project)
}

fn create_result(project: &Project, function: &str, length: usize) -> Result<Reference> {
    let path = format!("call{function}?content=false");
    let reply = project.send_request(&path, &format!(r#"{{"length":{length}}}"#))?;
    let text = reply.get_header("Nearfield-Reference");
    let reference: Reference = text.with_context(|| reply.get_text())?.parse()?;
    assert_eq!(
        reply.get_header("Nearfield-Content-Sha256"),
        Some(&*reference.to_hex_digest())
    );
    assert_eq!(
        reply.get_header("Nearfield-Content-Length"),
        Some(&*length.to_string())
    );
    assert_eq!(reply.body, b"");
    Ok(reference)
}

/// Returns parameters of `/hash` that no earlier request has had.
fn build_hash_params(digests: impl IntoIterator<Item = String>) -> String {
    static NEXT_SERIAL_NUMBER: AtomicUsize = AtomicUsize::new(0);
    let serial_number = NEXT_SERIAL_NUMBER.fetch_add(1, Ordering::Relaxed);
    serde_json::json!({"inputs": Vec::from_iter(digests), "serial": serial_number}).to_string()
}

/// Calls `/hash` through another edge router than [`create_result`] uses.
fn call_hash(project: &Project, references: &[Reference]) -> Result<HttpReply> {
    let params = build_hash_params(references.iter().map(Reference::to_hex_digest));
    let headers = String::from_iter(references.chunks(8).map(|chunk| {
        let texts = Vec::from_iter(chunk.iter().map(Reference::to_string));
        format!("Nearfield-Input: {}\r\n", texts.join(", "))
    }));
    let length = params.len();
    let request =
        format!("POST /v1/call/hash HTTP/1.0\r\n{headers}Content-Length: {length}\r\n\r\n{params}");
    let mut stream = TcpStream::connect(project.cluster.get_node("edge-1")?.http_address)?;
    stream.write_all(request.as_bytes())?;
    read_reply(stream)
}

fn format_digests(mut digests: Vec<String>) -> String {
    digests.sort();
    digests.join("\n") + "\n"
}

#[test]
fn results_of_every_size_are_inputs_through_http_and_rust() -> Result<()> {
    let project = start_project(&[])?;
    let lengths = [0, 32 << 10, (32 << 10) + 1, 64 << 10, 600_000, 5 << 20];
    let references = (lengths.into_iter().chain(8..).take(MAX_REFERENCE_COUNT + 1))
        .map(|length| create_result(&project, "/source", length))
        .collect::<Result<Vec<_>>>()?;
    assert_failure(&call_hash(&project, &references)?, "too-large", "256");
    let references = &references[..MAX_REFERENCE_COUNT];
    let mut digests = Vec::from_iter(references.iter().map(Reference::to_hex_digest));
    assert_eq!(
        call_hash(&project, references)?.get_text(),
        format_digests(digests.clone())
    );

    let address = project.cluster.get_node("edge-1")?.ndn_address;
    let client = Client::new(ClientConfig::from_addresses([address]))?;
    let blob = Blob::new(vec![7; 300_000])?;
    digests.push(blob.to_hex_digest());
    let request = Request::new("/hash", build_hash_params(digests.clone()))?.with_blob(blob)?;
    let request = references
        .iter()
        .cloned()
        .try_fold(request, Request::with_reference)?;
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    let reference = runtime.block_on(client.call_for_reference(request.clone()))?;
    let result = runtime.block_on(client.call(request.clone()))?;
    assert_eq!(result.content, format_digests(digests));
    assert_eq!(result.to_reference(&request), reference);
    Ok(())
}

#[test]
fn forged_deleted_and_expired_references_supply_no_bytes() -> Result<()> {
    let project = start_project(&[])?;
    project.deploy_program("/brief", "1", "retention = '1s'", SOURCE)?;
    let expiring = [create_result(&project, "/brief", 100)?];
    for length in [100, 700_000] {
        let valid = [create_result(&project, "/source", length)?];
        for _ in 0..6 {
            assert_eq!(call_hash(&project, &valid)?.status, 200);
        }
        let forgeries: [(fn(&mut Reference), _); 5] = [
            (
                |forged| forged.function = "/hash".parse().unwrap(),
                "never saved",
            ),
            (|forged| forged.parameters_digest[9] ^= 1, "never saved"),
            (|forged| forged.content.sha256[0] ^= 1, "another SHA-256"),
            (|forged| forged.content.length += 1, "or length"),
            (|forged| forged.content.length -= 1, "or length"),
        ];
        for (modify_reference, expected_text) in forgeries {
            let mut forged = valid.clone();
            modify_reference(&mut forged[0]);
            assert_failure(
                &call_hash(&project, &forged)?,
                "missing-blob",
                expected_text,
            );
        }
        project.run_command(&format!(
            r#"delete /source --params {{"length":{length}}} --yes"#
        ))?;
        assert_failure(&call_hash(&project, &valid)?, "missing-blob", "deleted");
    }
    wait_until("the result has expired", TIMEOUT, || {
        Ok(call_hash(&project, &expiring)?
            .get_text()
            .contains("expired"))
    })
}

#[test]
fn a_device_references_only_functions_that_it_may_call() -> Result<()> {
    let project = start_project(&["--secure"])?;
    let output = project.run_command(r#"call /source --params {"length":50000} --no-content"#)?;
    let output: serde_json::Value = serde_json::from_str(&output)?;
    let [reference, digest] = ["reference", "sha256"].map(|key| output[key].as_str().unwrap());
    for (prefix, is_allowed) in [("/", true), ("/hash", false)] {
        let line = project.run_command(&format!(
            "credentials issue --prefix={prefix} crane-{is_allowed}"
        ))?;
        let token_path = project.get_shared_path("token");
        std::fs::write(&token_path, line.split_once(',').context("no token")?.1)?;
        let params = build_hash_params([digest.into()]);
        let command = format!(
            "call /hash --params {params} --token-file {}",
            token_path.display()
        );
        let result = project.run_command(&format!("{command} --input {reference}"));
        if is_allowed {
            assert_eq!(result?.trim(), digest);
        } else {
            let error = result.unwrap_err().to_string();
            assert!(error.contains("does not cover /source"), "{error}");
            let error = project.run_command(&command).unwrap_err().to_string();
            assert!(error.contains("missing-blob"), "{error}");
        }
    }
    Ok(())
}

#[test]
fn a_parent_references_only_functions_in_its_calls() -> Result<()> {
    let project = start_project(&[])?;
    let reference = create_result(&project, "/source", 100_000)?;
    let digest = reference.to_hex_digest();
    let [ndn_params, http_params] = [0, 1].map(|_| build_hash_params([digest.clone()]));
    let script = format!(
        r#"edge="--edge ${{NEARFIELD_EDGES%%,*}}"
        $BINARY call /hash --params '{ndn_params}' --input {reference} $edge 2>&1
        post /hash '{http_params}' 'Nearfield-Input: {reference}'"#
    );
    project.deploy_program("/unlisted", "1", "calls = ['/hash']", &script)?;
    let (_, output) = project.get_result("call/unlisted", "{}")?;
    assert_eq!(
        output.matches("does not list /source").count(),
        2,
        "{output}"
    );
    project.deploy_program("/listed", "1", "calls = ['/hash', '/source']", &script)?;
    let (_, output) = project.get_result("call/listed", "{}")?;
    assert_eq!(output, format_digests(vec![digest; 2]));

    // The call has its outcome without a download, so the parent's error is saved.
    let script = r#"$BINARY call /source --params "$params" --no-content --edge ${NEARFIELD_EDGES%%,*}; exit 3"#;
    project.deploy_program("/failing", "1", "calls = ['/source']", script)?;
    let reply = project.send_request("call/failing", r#"{"length":9}"#)?;
    assert_failure(&reply, "function-error", "3");
    Ok(())
}

#[test]
fn a_referenced_input_that_a_parent_passes_on_does_not_outlive_its_result() -> Result<()> {
    let project = start_project(&[])?;
    let script = "sha256sum $NEARFIELD_BLOB_DIRECTORY/* | cut -c-64 | tr -d '\\n'";
    project.deploy_program("/child", "1", "blobs = ['inputs']", script)?;
    // With "upload", the function attaches the bytes itself.
    let script = format!(
        r#"case $params in *upload*)
            exec $BINARY call /child --params "$params" --blob $NEARFIELD_BLOB_DIRECTORY/* \
                --edge ${{NEARFIELD_EDGES%%,*}};;
        esac {CALL_CHILD}"#
    );
    let keys = "blobs = ['inputs']\ncalls = ['/child']";
    project.deploy_program("/parent", "1", keys, &script)?;
    let keys = "blobs = ['inputs']\ncalls = ['/parent']";
    project.deploy_program("/root", "1", keys, &CALL_CHILD.replace("/child", "/parent"))?;
    let mut leaks = Vec::new();
    for (index, transport) in TRANSPORTS.into_iter().chain(["upload"]).enumerate() {
        for length in [1000 + index, 700_000 + index] {
            let reference = create_result(&project, "/source", length)?;
            let digest = reference.to_hex_digest();
            let params = format!(r#"{{"{transport}":0,"inputs":["{digest}"]}}"#);
            let command = format!("call /root --params {params} --input {reference}");
            assert_eq!(project.run_command(&command)?, digest);
            project.run_command(&format!(
                r#"delete /source --params {{"length":{length}}} --yes"#
            ))?;
            for node in project.cluster.list_nodes(Role::Edge)? {
                for _ in 0..6 {
                    let params = build_hash_params([digest.clone()]);
                    let reply = send_post(&node.http_address, "/v1/call/hash", params.as_bytes())?;
                    if reply.get_error_code().as_deref() != Some("missing-blob") {
                        leaks.push((transport, length, reply.status));
                    }
                }
            }
        }
    }
    assert_eq!(leaks, []);
    Ok(())
}
