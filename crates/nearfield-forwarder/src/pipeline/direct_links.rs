//! Keeps an edge router connected to the compute nodes that its zone routers list.

use std::collections::BTreeMap;

use nearfield_wire::link::NodeAddress;
use nearfield_wire::{Outbox, Role, Time};

use super::Forwarder;
use crate::Observer;
use crate::table::next_hop::{Locality, NextHop};

impl<O: Observer> Forwarder<O> {
    /// Lists the compute nodes that a zone router announces to its edge routers.
    pub(super) fn list_compute_nodes(&self) -> Vec<NodeAddress> {
        let mut nodes: Vec<_> = (self.fib.iter_hops())
            .filter(|(_, hop)| {
                self.config.role == Role::ZoneRouter
                    && hop.locality == Locality::Direct
                    && !hop.announcement.address.is_empty()
            })
            .map(|(index, hop)| NodeAddress {
                name: self.get_hop_name(index).into(),
                address: hop.announcement.address.clone(),
            })
            .collect();
        nodes.sort_unstable();
        nodes
    }

    /// Dials the listed nodes. An open link outlives its listing, so that a zone router's restart
    /// does not close it.
    pub(super) fn update_direct_links(&mut self, now: Time, out: &mut impl Outbox) {
        let is_parent = |(_, hop): &(_, &NextHop)| hop.locality == Locality::Parent;
        let mut addresses: BTreeMap<&str, &str> = (self.fib.iter_hops().filter(is_parent))
            .flat_map(|(_, hop)| &hop.announcement.next_hops)
            .map(|node| (&*node.name, &*node.address))
            .collect();
        if addresses.len() > self.config.max_direct_links {
            addresses.clear();
        } else {
            for (index, _) in self.fib.iter_hops() {
                if let Some((name, address)) =
                    self.direct_links.get_key_value(self.get_hop_name(index))
                {
                    addresses.entry(name).or_insert(address);
                }
            }
        }
        for name in self
            .direct_links
            .keys()
            .filter(|name| !addresses.contains_key(name.as_str()))
        {
            out.disconnect(name);
        }
        for (&name, &address) in &addresses {
            if self
                .direct_links
                .get(name)
                .is_none_or(|dialed| dialed != address)
            {
                out.connect(name, address);
            }
        }
        self.direct_links = (addresses.into_iter())
            .map(|(name, address)| (name.into(), address.into()))
            .collect();
        self.refresh_versions(now, out);
    }
}
