//! Nodes and commands of two releases meet.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use anyhow::Result;
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{send_get, wait_until};
use nearfield_wire::limits::{RELEASE, WIRE_VERSION};
use nearfield_wire::{Channel, Role, encode_message};

use crate::support::*;

#[test]
fn node_of_another_release_is_refused_with_one_warning() -> Result<()> {
    let cluster = start_cluster(&[])?;
    // The Hello of release 0.6.0: wire version, variant, name, role, zone, revocations, capabilities.
    let hello = (
        2u32,
        0u8,
        "compute-1",
        Role::Compute,
        "zone-1",
        [0u8; 32],
        u64::MAX,
    );
    let mut frame = Vec::new();
    encode_message(&mut frame, Channel::Hello, &hello);
    for name in ["controller-0", "compute-0", "zone-router-0"] {
        for _ in 0..20 {
            let mut stream = TcpStream::connect(cluster.get_node(name)?.ndn_address)?;
            stream.set_read_timeout(Some(TIMEOUT))?;
            stream.write_all(&frame)?;
            stream.read_to_end(&mut Vec::new())?;
        }
        let list_warnings = || {
            let log = cluster.read_log(name);
            let lines = log
                .lines()
                .filter(|line| line.contains("refused a connection"));
            Vec::from_iter(lines.map(String::from))
        };
        wait_until("a warning", TIMEOUT, || Ok(!list_warnings().is_empty()))?;
        let warnings = list_warnings();
        assert_eq!(warnings.len(), 1, "{warnings:?}");
        for expected in ["compute-1", "0.6.0", RELEASE] {
            assert!(warnings[0].contains(expected), "{warnings:?}");
        }
    }
    // The refused connections have not replaced those of the real `compute-1`.
    cluster.run_command(&["status", "--wait", "60s"]).map(drop)
}

#[test]
fn command_of_another_release_is_refused() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let body = r#"{"remove":{"node":"compute-0","force":true}}"#;
    let later_headers = "Nearfield-Release: 9.0.0\r\nNearfield-Wire-Version: 99\r\n";
    for controller in cluster.list_nodes(Role::Controller)? {
        for (headers, release) in [("", "0.6.0"), (later_headers, "9.0.0")] {
            let mut stream = TcpStream::connect(&controller.http_address)?;
            write!(
                stream,
                "POST /v1/admin/operations HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n{headers}\
                 Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            )?;
            let mut reply = String::new();
            stream.read_to_string(&mut reply)?;
            for expected in ["HTTP/1.1 400", &controller.name, release, RELEASE] {
                assert!(reply.contains(expected), "{reply}");
            }
        }
        let map = send_get(&controller.http_address, "/v1/admin/map")?.get_text();
        assert!(!map.contains("force-removed"));
    }
    Ok(())
}

#[test]
fn command_sends_no_change_to_a_controller_of_another_release() -> Result<()> {
    let cluster = start_cluster(&[])?;
    cluster.apply_fault(FaultAction::Kill, "controller-0")?;
    let listener = TcpListener::bind(cluster.get_node("controller-0")?.http_address)?;
    let (sender, requests) = std::sync::mpsc::channel();
    // Like release 0.6.0, it names no release in its replies.
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let reader = BufReader::new(stream.try_clone().unwrap());
            for line in reader.lines().map_while(Result::ok) {
                if line.is_empty() {
                    _ = stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nnull");
                }
                _ = sender.send(line);
            }
        }
    });
    for command in [&["bootstrap", "--recover"][..], &["function", "list"]] {
        let error = cluster.run_command(command).unwrap_err().to_string();
        for expected in ["controller-0", "0.6.0", RELEASE] {
            assert!(error.contains(expected), "{error}");
        }
    }
    assert!(requests.try_iter().all(|line| !line.starts_with("POST")));
    Ok(())
}

#[test]
fn command_of_an_earlier_protocol_version_gets_no_map() -> Result<()> {
    let cluster = start_cluster(&[])?;
    for controller in cluster.list_nodes(Role::Controller)? {
        wait_until("the controller refuses the command", TIMEOUT, || {
            let mut stream = TcpStream::connect(&controller.http_address)?;
            write!(
                stream,
                "GET /v1/admin/map HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
                 Nearfield-Release: 0.7.0\r\nNearfield-Wire-Version: {WIRE_VERSION}\r\n\r\n"
            )?;
            let mut reply = String::new();
            stream.read_to_string(&mut reply)?;
            Ok(reply.contains("this command supports protocol version 1"))
        })?;
    }
    cluster.run_command(&["function", "list"]).map(drop)
}
