//! When next hops have announced or closed.

use nearfield_wire::Time;

use crate::timing::ROUTE_TIMEOUT;

#[derive(Debug, Default)]
pub struct RouteChanges {
    /// The current batch of events has a change.
    has_change: bool,
    first_change_at: Option<Time>,
    /// Before any change, when the first request arrived.
    last_change_at: Option<Time>,
}

impl RouteChanges {
    pub fn record_change(&mut self, now: Time) {
        self.has_change = true;
        self.last_change_at = Some(now);
        self.first_change_at.get_or_insert(now);
    }

    /// Whether a missing route may be about to arrive, because the router has just started or a
    /// next hop has just closed or announced.
    pub fn expects_routes(&mut self, now: Time) -> bool {
        now < *self.last_change_at.get_or_insert(now) + ROUTE_TIMEOUT
    }

    pub fn has_change(&self) -> bool {
        self.has_change
    }

    #[inline]
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_change)
    }

    /// A neighbour that has not redialed within `ROUTE_TIMEOUT` of the first change is down.
    pub fn expects_neighbours(&self, now: Time) -> bool {
        (self.first_change_at).is_some_and(|time| now < time + ROUTE_TIMEOUT)
    }
}
