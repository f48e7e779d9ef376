//! Announces routes downstream, and drains the router.

use nearfield_wire::link::{Announcement, FunctionRoute, LinkMessage};
use nearfield_wire::{ErrorCode, Outbox, Role, Time};

use super::Forwarder;
use crate::Observer;
use crate::replier::Reply;
use crate::table::entry_id::EntryId;
use crate::table::face::Face;
use crate::timing::{DRAIN_PERIOD, ROUTE_TIMEOUT};

/// What the router last announced.
#[derive(Debug, Default, PartialEq)]
pub struct Announcer {
    downstream: Announcement,
    to_zone_routers: Announcement,
}

impl<O: Observer> Forwarder<O> {
    /// Lists the known functions with their active versions and their costs through this router.
    pub fn list_functions(&self) -> Vec<FunctionRoute> {
        self.fib.list_functions(false)
    }

    /// Whether any function is reachable.
    pub fn has_routes(&self) -> bool {
        self.list_functions()
            .iter()
            .any(|route| route.cost.is_some())
    }

    /// Returns why the router cannot yet stand in for another node that is about to be restarted.
    pub fn find_not_ready_reason(&self, now: Time) -> Option<&'static str> {
        let is_neighbour = |face: &&std::rc::Rc<Face>| {
            !face.is_device() && (self.config.role, face.peer.role) != (Role::Edge, Role::Compute)
        };
        let count_neighbours = || self.faces.iter().filter(is_neighbour).count();
        // A neighbour that has not redialed within `ROUTE_TIMEOUT` is down.
        let is_starting = self
            .first_route_change_at
            .is_some_and(|time| now < time + ROUTE_TIMEOUT);
        if self.drain_started_at.is_some() {
            Some("draining")
        } else if !self.has_routes() {
            Some(nearfield_wire::NO_ROUTE_REASON)
        } else if is_starting && count_neighbours() < self.config.neighbour_count {
            Some("waiting for neighbours to connect")
        } else {
            None
        }
    }

    /// Asks downstream routers and native devices to use another router. Requests are still served.
    pub fn start_drain(&mut self, now: Time, out: &mut impl Outbox) {
        self.drain_started_at.get_or_insert(now);
        self.update_announcements(out);
    }

    /// Whether a draining router can exit without failing a request.
    ///
    /// Routers move their entries when a link closes. HTTP callers and unmodified NDN clients
    /// cannot, so an edge router waits for every connected waiter.
    pub fn is_drained(&self, now: Time) -> bool {
        let Some(started_at) = self.drain_started_at else {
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

    pub(super) fn record_route_change(&mut self, now: Time) {
        self.has_route_change = true;
        self.routes_changed_at = Some(now);
        self.first_route_change_at.get_or_insert(now);
    }

    /// Whether a missing route may be about to arrive, because the router has just started or a
    /// next hop has just closed or announced.
    pub(super) fn expects_routes(&mut self, now: Time) -> bool {
        now < *self.routes_changed_at.get_or_insert(now) + ROUTE_TIMEOUT
    }

    pub(super) fn update_announcements(&mut self, out: &mut impl Outbox) {
        let create_announcement = |is_direct_only| Announcement {
            // A device learns only that its edge router is draining.
            functions: if self.config.role == Role::Edge {
                Vec::new()
            } else {
                self.fib.list_functions(is_direct_only)
            },
            draining: self.drain_started_at.is_some(),
            ..Announcement::default()
        };
        let current = Announcer {
            downstream: Announcement {
                next_hops: self.list_compute_nodes(),
                ..create_announcement(false)
            },
            to_zone_routers: create_announcement(true),
        };
        let previous = std::mem::replace(&mut self.announcer, current);
        if previous == self.announcer {
            return;
        }
        for face in self.faces.iter() {
            if self.select_announcement(&previous, face)
                != self.select_announcement(&self.announcer, face)
            {
                self.send_announcement(face, out);
            }
        }
    }

    pub(super) fn send_announcement(&self, face: &Face, out: &mut impl Outbox) {
        if let (Some(id), Some(announcement)) =
            (face.id, self.select_announcement(&self.announcer, face))
        {
            LinkMessage::Announcement(announcement.clone()).send(id, out);
        }
    }

    fn select_announcement<'a>(
        &self,
        announcer: &'a Announcer,
        face: &Face,
    ) -> Option<&'a Announcement> {
        match (self.config.role, face.peer.role) {
            (Role::ZoneRouter, Role::ZoneRouter) => Some(&announcer.to_zone_routers),
            (Role::ZoneRouter, Role::Edge) => Some(&announcer.downstream),
            (Role::Edge, _) if face.is_device() && face.is_native.get() => {
                Some(&announcer.downstream)
            }
            _ => None,
        }
    }

    pub(super) fn list_all_entries(&self) -> Vec<EntryId> {
        let hops = self.fib.iter_hops().map(|(index, _)| Some(index));
        hops.chain([None])
            .flat_map(|hop| self.pit.list_entries(hop))
            .collect()
    }
}
