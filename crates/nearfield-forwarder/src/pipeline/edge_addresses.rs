//! Tells every router the site of an edge router that was added after its cluster file was written.
//!
//! A device names its site by the address of its first edge router. Each edge router states its addresses to its
//! zone routers, which pass on those that their own file lacks.

use nearfield_wire::link::{DeviceOrigin, LinkMessage};
use nearfield_wire::{Outbox, Role};

use super::Forwarder;
use crate::Observer;
use crate::table::face::Face;

impl<O: Observer> Forwarder<O> {
    /// Sends what the router behind the new `face` may lack.
    pub(super) fn send_edge_addresses(&self, face: &Face, out: &mut impl Outbox) {
        match self.config.role {
            Role::ZoneRouter => {
                for (address, site) in self.fib.sites.iter_stated_addresses() {
                    send_address(face, address, site, out);
                }
            }
            _ if self.fib.has_sites() => {
                for address in &self.own_addresses {
                    send_address(face, address, &self.config.site, out);
                }
            }
            _ => {}
        }
    }

    pub(super) fn handle_edge_address(&mut self, origin: DeviceOrigin<'_>, out: &mut impl Outbox) {
        let address = origin.first_edge_address;
        if let Some(site) = origin.site
            && self.fib.sites.add_stated_address(address, site)
            && self.config.role == Role::ZoneRouter
        {
            (self.faces.iter()).for_each(|face| send_address(face, address, site, out));
        }
    }
}

pub(super) fn is_router(face: &Face) -> bool {
    matches!(face.peer.role, Role::Edge | Role::ZoneRouter)
}

fn send_address(face: &Face, first_edge_address: &str, site: &str, out: &mut impl Outbox) {
    if let Some(id) = face.id.filter(|_| is_router(face)) {
        let origin = DeviceOrigin {
            site: Some(site),
            first_edge_address,
        };
        LinkMessage::DeviceOrigin(origin).send(id, out);
    }
}
