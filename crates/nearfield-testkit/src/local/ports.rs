//! Allocation of listening ports.
//!
//! A node's ports must stay free while the node is down. They therefore lie outside the kernel's
//! ephemeral range, and clusters reserve them from each other in blocks. A reservation is an
//! abstract Unix socket, which has the same scope as a port and ends with its process.

use std::collections::HashMap;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::RangeInclusive;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anyhow::{Context, Result};

/// Above the ports that browsers block and that most development servers use.
const FIRST_PORT: u16 = 12_000;
const BLOCK_SIZE: u16 = 16;
const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// Takes the machine-wide lock `name` until the returned socket closes.
pub fn try_reserve_name(name: &str) -> Option<UnixDatagram> {
    let address = SocketAddr::from_abstract_name(format!("nearfield/{name}")).ok()?;
    UnixDatagram::bind_addr(&address).ok()
}

pub struct PortAllocator {
    reserved_blocks: HashMap<u16, UnixDatagram>,
    /// Untried ports, the most preferred last.
    candidates: Vec<u16>,
}

impl PortAllocator {
    pub fn new() -> Result<Self> {
        let ephemeral = read_ephemeral_range()
            .with_context(|| format!("cannot read {EPHEMERAL_RANGE_PATH}"))?;
        let (mut candidates, mut preferred): (Vec<_>, Vec<_>) = (FIRST_PORT..=u16::MAX)
            .rev()
            .partition(|port| ephemeral.contains(port));
        // A random start makes it unlikely that a new cluster takes the ports of a stopped one.
        let start_index = rand::random_range(0..=preferred.len());
        preferred.rotate_left(start_index);
        candidates.append(&mut preferred);
        Ok(Self {
            reserved_blocks: HashMap::new(),
            candidates,
        })
    }

    /// Reserves `port` unless another cluster or program has it.
    pub fn try_reserve_port(&mut self, port: u16) -> bool {
        if let Some(index) = self
            .candidates
            .iter()
            .rposition(|&candidate| candidate == port)
        {
            self.candidates.remove(index);
        }
        let block = port / BLOCK_SIZE;
        if let Some(reservation) = try_reserve_name(&format!("port-block/{block}")) {
            self.reserved_blocks.insert(block, reservation);
        }
        self.reserved_blocks.contains_key(&block)
            && TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
    }

    /// Reserves a new port and returns its loopback address.
    pub fn allocate_address(&mut self) -> Result<String> {
        loop {
            let port = *self
                .candidates
                .last()
                .context("no TCP port is free on 127.0.0.1")?;
            if self.try_reserve_port(port) {
                return Ok(format!("{}:{port}", Ipv4Addr::LOCALHOST));
            }
        }
    }
}

fn read_ephemeral_range() -> Result<RangeInclusive<u16>> {
    let text = std::fs::read_to_string(EPHEMERAL_RANGE_PATH)?;
    let (first, last) = text
        .split_once(char::is_whitespace)
        .context("expected two ports")?;
    Ok(first.parse()?..=last.trim().parse()?)
}

#[cfg(test)]
mod tests {
    use nearfield_wire::config::split_address;

    use super::*;

    #[test]
    fn a_port_without_a_listener_stays_reserved() -> Result<()> {
        let (mut first, mut second) = (PortAllocator::new()?, PortAllocator::new()?);
        let address = first.allocate_address()?;
        let (_, port) = split_address(&address).unwrap();
        assert_ne!(first.allocate_address()?, address);
        assert!(!second.try_reserve_port(port));
        drop(first);
        assert!(second.try_reserve_port(port));
        Ok(())
    }

    #[test]
    fn a_port_with_another_listener_is_refused() -> Result<()> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        assert!(!PortAllocator::new()?.try_reserve_port(listener.local_addr()?.port()));
        Ok(())
    }
}
