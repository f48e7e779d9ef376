//! Distributes the compute nodes' load reports, and tells devices whether the zone can serve.

use std::cmp::Reverse;
use std::rc::Rc;

use nearfield_wire::link::{LinkMessage, LoadReport, ZoneLoad};
use nearfield_wire::{Capabilities, Outbox, Role, Time};

use super::Forwarder;
use crate::Observer;
use crate::table::face::Face;
use crate::table::next_hop::{Health, HopIndex, Locality, NextHop, compute_name_hash};
use crate::table::shares::{advance_shares, record_load_report, summarize_zone_load};
use crate::timing::ZONE_LOAD_INTERVAL;

/// When a zone router describes its zone.
#[derive(Debug, Default)]
pub struct LoadSchedule {
    is_outdated: bool,
    /// A node can serve other versions than before, which must not wait for the interval.
    is_urgent: bool,
    updated_at: Time,
}

impl LoadSchedule {
    pub fn get_update_time(&self) -> Time {
        match (self.is_urgent, self.is_outdated) {
            (true, _) => self.updated_at,
            (false, true) => self.updated_at + ZONE_LOAD_INTERVAL,
            (false, false) => Time::MAX,
        }
    }
}

impl<O: Observer> Forwarder<O> {
    pub(super) fn handle_load_report(&mut self, hop: HopIndex, report: LoadReport) {
        if self.config.role == Role::ZoneRouter {
            self.load_schedule.is_outdated = true;
            self.load_schedule.is_urgent |= record_load_report(self.fib.get_hop_mut(hop), report);
        }
    }

    pub(super) fn handle_zone_load(&mut self, hop: HopIndex, zone_load: ZoneLoad) {
        self.fib.get_hop_mut(hop).zone_load = Some(zone_load);
        self.refresh_shares();
    }

    /// Follows a change of the next hops or of their reports.
    pub(super) fn refresh_shares(&mut self) {
        if self.config.role == Role::ZoneRouter {
            self.load_schedule.is_outdated = true;
            return self.fib.update_shares();
        }
        let zone_load = (self.select_reporting_parent()).and_then(|hop| hop.zone_load.clone());
        self.fib.set_zone_load(zone_load.unwrap_or_default());
    }

    /// The edge routers of a zone follow the same zone router, so that they agree on where an
    /// identity goes.
    pub(super) fn select_reporting_parent(&self) -> Option<&NextHop> {
        let hops = self.fib.iter_hops().map(|(_, hop)| hop);
        hops.filter(|hop| hop.locality == Locality::Parent)
            .min_by_key(|hop| {
                let can_serve = hop.zone_load.as_ref().map(|load| load.can_serve);
                (hop.get_health(), Reverse(can_serve), hop.name_hash)
            })
    }

    /// Describes a zone router's zone to its neighbours, if that is due and has changed.
    pub(super) fn update_zone_load(&mut self, now: Time, out: &mut impl Outbox) {
        if now < self.load_schedule.get_update_time() {
            return;
        }
        let elapsed = (now - self.load_schedule.updated_at).min(ZONE_LOAD_INTERVAL);
        let (zone_load, is_changing) =
            advance_shares(&mut self.fib, elapsed, self.config.zone_node_count);
        self.load_schedule = LoadSchedule {
            is_outdated: is_changing,
            is_urgent: false,
            updated_at: now,
        };
        let reports = [
            summarize_zone_load(&zone_load),
            self.describe_zone_to_edges(&zone_load),
        ];
        self.fib.set_zone_load(zone_load);
        let previous = std::mem::replace(&mut self.zone_load_reports, reports);
        let has_changed = [0, 1].map(|index| previous[index] != self.zone_load_reports[index]);
        if has_changed.contains(&true) {
            let is_outdated =
                |face: &&Rc<Face>| has_changed[usize::from(face.peer.role == Role::Edge)];
            for face in self.faces.iter().filter(is_outdated) {
                self.send_zone_load(face, out);
            }
        }
    }

    /// Edge routers follow one zone router, so the others spare them the frequent changes.
    fn describe_zone_to_edges(&self, zone_load: &ZoneLoad) -> ZoneLoad {
        let own_hash = compute_name_hash(&self.config.name);
        let is_followed = |hop: &NextHop| {
            hop.locality == Locality::Sibling
                && hop.get_health() == Health::Healthy
                && hop.zone_load.as_ref().is_some_and(|load| load.can_serve)
                && hop.name_hash < own_hash
        };
        match self.fib.iter_hops().any(|(_, hop)| is_followed(hop)) {
            true => summarize_zone_load(zone_load),
            false => zone_load.clone(),
        }
    }

    pub(super) fn send_zone_load(&self, face: &Face, out: &mut impl Outbox) {
        let report = match (self.config.role, face.peer.role) {
            (Role::ZoneRouter, Role::ZoneRouter) => &self.zone_load_reports[0],
            (Role::ZoneRouter, Role::Edge) => &self.zone_load_reports[1],
            _ => return,
        };
        if face.peer.capabilities.contains(Capabilities::LOAD_REPORTS)
            && let Some(id) = face.id
        {
            LinkMessage::ZoneLoad(report.clone()).send(id, out);
        }
    }

    /// Whether an edge router's requests can run in its zone. Otherwise each image would cross two
    /// zone routers, which cannot carry the load of a zone.
    pub(super) fn can_zone_serve(&self, now: Time) -> bool {
        self.fib.get_zone_load().can_serve
            && self.fib.iter_hops().any(|(_, hop)| {
                hop.get_health() == Health::Healthy
                    && (hop.locality == Locality::Parent || self.fib.has_fresh_versions(now))
                    && (hop.announcement.functions.iter()).any(|route| route.cost.is_some())
            })
    }

    pub(super) fn answer_probe(&self, now: Time, face: &Face, value: u64, out: &mut impl Outbox) {
        let id = face.id.expect("frames arrive on connections");
        if face.is_device() && self.drain_started_at.is_some() {
            // The device may have connected after the announcement.
            self.send_announcement(face, out);
        } else if face.is_device() && !self.can_zone_serve(now) {
            LinkMessage::NotReady.send(id, out);
        }
        LinkMessage::ProbeReply(value).send(id, out);
    }
}
