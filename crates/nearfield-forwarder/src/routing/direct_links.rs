//! Keeps an edge router connected to the compute nodes that its zone routers list, or without any zone
//! router to those of its cluster file.

use std::collections::BTreeMap;

use nearfield_wire::Outbox;

use crate::table::face::FaceTable;
use crate::table::fib::Fib;
use crate::table::next_hop::{Locality, NextHop};

#[derive(Debug)]
pub struct DirectLinks {
    /// The address of each dialed compute node, by name.
    addresses: BTreeMap<String, String>,
    max_count: usize,
    /// The same for the zone's compute nodes in the cluster file.
    pub configured_addresses: BTreeMap<String, String>,
}

impl DirectLinks {
    pub fn new(max_count: usize) -> Self {
        Self {
            addresses: BTreeMap::new(),
            max_count,
            configured_addresses: BTreeMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.addresses.is_empty()
    }

    /// Dials the listed nodes. An open link outlives its listing, so that a zone router's restart
    /// does not close it.
    pub fn update_links(&mut self, fib: &Fib, faces: &FaceTable, out: &mut impl Outbox) {
        let is_parent = |(_, hop): &(_, &NextHop)| hop.locality == Locality::Parent;
        let mut addresses: BTreeMap<&str, &str> = (fib.iter_hops().filter(is_parent))
            .flat_map(|(_, hop)| &hop.announcement.next_hops)
            .map(|node| (&*node.name, &*node.address))
            .collect();
        if !fib.iter_hops().any(|hop| is_parent(&hop)) {
            let configured = self.configured_addresses.iter();
            addresses.extend(configured.map(|(name, address)| (&**name, &**address)));
        }
        if addresses.len() > self.max_count {
            addresses.clear();
        } else {
            for (_, hop) in fib.iter_hops() {
                if let Some((name, address)) = self
                    .addresses
                    .get_key_value(&faces.get_hop_face(hop).peer.name)
                {
                    addresses.entry(name).or_insert(address);
                }
            }
        }
        for name in self
            .addresses
            .keys()
            .filter(|name| !addresses.contains_key(name.as_str()))
        {
            out.disconnect(name);
        }
        for (&name, &address) in &addresses {
            if self
                .addresses
                .get(name)
                .is_none_or(|dialed| dialed != address)
            {
                out.connect(name, address);
            }
        }
        self.addresses = (addresses.into_iter())
            .map(|(name, address)| (name.into(), address.into()))
            .collect();
    }
}
