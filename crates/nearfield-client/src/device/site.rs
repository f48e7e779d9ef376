//! Keeps a device in its site, which is that of its first edge router.
//!
//! The device tells every other edge router where it comes from. One of another site then refuses the
//! functions that must not cross sites, so the device uses it only when its own site has none left.

use std::time::Duration;

use nearfield_wire::link::{DeviceOrigin, EdgeSite, LinkMessage};
use nearfield_wire::{FaceId, Outbox, Time};

use super::connection::Connection;
use super::pool::Pool;

/// The time that the edge routers of the device's site get to answer, once all are dialed.
const DEPARTURE_DELAY: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct SiteAffinity {
    /// What the first edge router has last stated.
    site: Option<String>,
    /// It has answered a probe, so without `site` the cluster has only one.
    pub has_first_edge_answered: bool,
    /// When the device may use another site, while its own has no usable edge router.
    departure_time: Option<Time>,
    has_departed: bool,
}

impl SiteAffinity {
    /// Call it before anything else is sent to an edge router other than the first.
    pub fn send_origin(&self, pool: &Pool, face: FaceId, out: &mut impl Outbox) {
        if self.site.is_none() && self.has_first_edge_answered {
            return;
        }
        let origin = DeviceOrigin {
            site: self.site.as_deref(),
            first_edge_address: &pool.edges[0].address,
        };
        LinkMessage::DeviceOrigin(origin).send(face, out);
    }

    pub fn handle_notice(
        &mut self,
        pool: &mut Pool,
        edge: usize,
        notice: EdgeSite<'_>,
        out: &mut impl Outbox,
    ) {
        if let Some(open) = pool.get_connection_mut(edge) {
            (open.is_remote, open.is_isolated) = (notice.is_remote, notice.is_isolated);
            open.is_deferred = notice.is_remote && !self.has_departed;
        }
        if edge == 0 && self.site.as_deref() != Some(notice.site) {
            self.site = Some(notice.site.into());
            for (_, open) in pool.iter_connections().filter(|(edge, _)| *edge > 0) {
                self.send_origin(pool, open.face, out);
            }
        }
    }

    /// Whether only edge routers of other sites are usable, so that the rest should be dialed soon.
    pub fn is_searching(&self) -> bool {
        self.departure_time.is_some()
    }

    pub fn poll_timeout(&self, pool: &Pool) -> Time {
        (self.departure_time.filter(|_| !pool.has_undialed_edge())).unwrap_or(Time::MAX)
    }

    pub fn record_dial(&mut self, now: Time) {
        self.departure_time = self.departure_time.map(|_| now + DEPARTURE_DELAY);
    }

    /// Decides whether the connections to other sites may take calls. A return has no delay, unlike one within a
    /// site, because the other site refuses some functions meanwhile.
    pub fn update_connections(&mut self, now: Time, pool: &mut Pool) {
        let is_usable = |(_, open): (usize, &Connection)| {
            !(open.is_remote || open.is_isolated || open.is_draining || open.silence.is_suspected())
                && open.last_sample.is_some()
                && (!self.has_departed || open.is_ready)
        };
        let has_remote_edge = pool.iter_connections().any(|(_, open)| open.is_remote);
        if !has_remote_edge || pool.iter_connections().any(is_usable) {
            (self.departure_time, self.has_departed) = (None, false);
        } else if !self.has_departed {
            self.departure_time.get_or_insert(now + DEPARTURE_DELAY);
            if now >= self.poll_timeout(pool) {
                (self.departure_time, self.has_departed) = (None, true);
            }
        }
        for open in pool.connections.iter_mut().flatten() {
            open.is_deferred = open.is_remote && !self.has_departed;
        }
    }
}
