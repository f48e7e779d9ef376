//! Reports the router's readiness, drains it and shuts it down.

use nearfield_wire::config::NodeConfig;
use nearfield_wire::link::{EdgeSite, FunctionRoute, LinkMessage};
use nearfield_wire::{ErrorCode, Failure, Outbox, Role, Time};

use super::Forwarder;
use crate::Observer;
use crate::replier::Reply;
use crate::routing::can_zone_serve;
use crate::table::entry_id::EntryId;
use crate::table::face::Face;
use crate::table::next_hop::{Locality, NextHop};
use crate::timing::{DRAIN_GRACE_PERIOD, DRAIN_PERIOD};

impl<O: Observer> Forwarder<O> {
    /// Lists the functions of this router's site, with their active versions and their costs through it.
    pub fn list_functions(&self) -> Vec<FunctionRoute> {
        let mut routes = self.fib.list_functions(false);
        routes.retain(|route| route.site == self.config.site);
        routes
    }

    /// Takes the sites and the zone's members from `nodes`, which are all those of the cluster file. It may
    /// change while the router runs.
    pub fn set_sites(&mut self, now: Time, nodes: &[NodeConfig], out: &mut impl Outbox) {
        self.fib.set_nodes(nodes);
        let list_zone = |role| {
            let (site, zone) = (&self.config.site, &self.config.zone);
            (nodes.iter())
                .filter(move |node| (node.role, &node.site, &node.zone) == (role, site, zone))
        };
        let members = list_zone(Role::Compute).chain(list_zone(Role::ZoneRouter));
        (self.freshness).set_members(members, &self.fib);
        if self.config.role == Role::Edge {
            self.own_addresses = (nodes.iter().filter(|node| node.name == self.config.name))
                .flat_map(|node| [node.ndn_address.clone(), node.http_address.clone()])
                .collect();
            self.direct_links.configured_addresses = list_zone(Role::Compute)
                .map(|node| (node.name.clone(), node.ndn_address.clone()))
                .collect();
            self.direct_links.update_links(&self.fib, &self.faces, out);
        }
        if self.fib.has_sites() && self.config.role == Role::ZoneRouter {
            self.site_monitor.start_checks(now);
        }
        (self.announcer).update_announcements(&self.fib, &self.faces, out);
    }

    /// Whether any function is reachable.
    pub fn has_routes(&self) -> bool {
        self.fib
            .list_functions(false)
            .iter()
            .any(|route| route.cost.is_some())
    }

    /// Returns why the router cannot yet stand in for another node that is about to be restarted.
    pub fn find_not_ready_reason(&self, now: Time) -> Option<&'static str> {
        let is_neighbour = |face: &&std::rc::Rc<Face>| {
            !face.is_device() && (self.config.role, face.peer.role) != (Role::Edge, Role::Compute)
        };
        let count_neighbours = || self.faces.iter().filter(is_neighbour).count();
        let is_starting = self.route_changes.expects_neighbours(now);
        if self.announcer.get_drain_start().is_some() {
            Some("draining")
        } else if !self.has_routes() {
            Some(nearfield_wire::NO_ROUTE_REASON)
        } else if !self.fib.has_fresh_versions(now) && self.fib.has_own_functions() {
            Some(nearfield_wire::UNCONFIRMED_REASON)
        } else if is_starting && count_neighbours() < self.config.neighbour_count {
            Some("waiting for neighbours to connect")
        } else {
            None
        }
    }

    pub(super) fn answer_probe(&self, now: Time, face: &Face, value: u64, out: &mut impl Outbox) {
        let id = face.id.expect("frames arrive on connections");
        if face.is_device() && self.fib.has_sites() {
            let is_responsive_parent =
                |hop: &NextHop| hop.locality == Locality::Parent && !hop.silence.is_suspected();
            let notice = EdgeSite {
                site: &self.config.site,
                is_remote: face.device_site.borrow().is_some(),
                is_isolated: !(self.fib.iter_hops()).any(|(_, hop)| is_responsive_parent(hop))
                    && !can_zone_serve(now, &self.fib),
            };
            LinkMessage::EdgeSite(notice).send(id, out);
        }
        if face.is_device() && self.announcer.get_drain_start().is_some() {
            // The device may have connected after the announcement.
            self.announcer.send_announcement(face, out);
        } else if face.is_device() && !can_zone_serve(now, &self.fib) {
            LinkMessage::NotReady.send(id, out);
        }
        LinkMessage::ProbeReply(value).send(id, out);
    }

    /// Asks downstream routers and native devices to use another router. An edge router accepts new
    /// requests for another 5 s.
    pub fn start_drain(&mut self, now: Time, out: &mut impl Outbox) {
        self.announcer.start_drain(now, &self.fib, &self.faces, out);
        if self.config.role == Role::Edge {
            self.admission_deadline = self.admission_deadline.min(now + DRAIN_GRACE_PERIOD);
        }
    }

    /// Fails if a drain excludes a new request that arrives at `arrived_at`. The driver of a local
    /// face calls this before it reads a request's body.
    #[inline]
    pub fn check_admission(&self, arrived_at: Time) -> Result<(), Failure> {
        if arrived_at <= self.admission_deadline {
            return Ok(());
        }
        let message = "this edge router is shutting down; use another";
        Err(self.replier.create_failure(ErrorCode::Unavailable, message))
    }

    /// Whether a draining router can exit without failing a request.
    ///
    /// Routers move their entries when a link closes. HTTP callers and unmodified NDN clients
    /// cannot, so an edge router waits for every connected waiter.
    pub fn is_drained(&self, now: Time) -> bool {
        let Some(started_at) = self.announcer.get_drain_start() else {
            return false;
        };
        if self.config.role == Role::ZoneRouter && started_at + DRAIN_PERIOD <= now {
            return true;
        }
        let has_connected_waiter = |id| {
            self.pit
                .get(id)
                .iter_waiters()
                .any(|waiter| waiter.face.is_open.get())
        };
        self.replier.get_held_bytes() == 0
            && !self
                .list_all_entries()
                .into_iter()
                .any(has_connected_waiter)
    }

    /// Answers every device with `unavailable`, before the process exits.
    pub fn shut_down(&mut self, now: Time, out: &mut impl Outbox) {
        // Routers treat a closed link better than a failure: their entries move or wait for a
        // route.
        if self.config.role == Role::ZoneRouter {
            return;
        }
        self.admission_deadline = Time::ZERO;
        let failure = self
            .replier
            .create_failure(ErrorCode::Unavailable, "the router is shutting down");
        // Ending an entry of a superseded version can create another.
        while self.pit.get_entry_count() > 0 {
            for id in self.list_all_entries() {
                self.finish_entry(now, id, Reply::Failure(&failure), out);
            }
        }
        self.replier.fail_paced_replies(now, &failure, out);
        self.replier.fail_queued_downloads(now, &failure, out);
    }

    pub(super) fn list_all_entries(&self) -> Vec<EntryId> {
        let hops = self.fib.iter_hops().map(|(index, _)| Some(index));
        hops.chain([None])
            .flat_map(|hop| self.pit.list_entries(hop))
            .collect()
    }
}
