//! A node of another release dials a running cluster.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::Result;
use nearfield_testkit::local::harness::wait_until;
use nearfield_wire::limits::RELEASE;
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
