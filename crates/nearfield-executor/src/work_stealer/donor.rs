//! The side of a node that has too many jobs of one function.

use std::collections::VecDeque;
use std::time::Duration;

use nearfield_wire::{FaceId, Key, Time};

use crate::HashMap;

/// An unused offer stays valid for this long, so that the next excess job needs no round trip.
const OFFER_LIFETIME: Duration = Duration::from_millis(20);

/// A node that has made no offer is notified again after this long, because it may have installed
/// the function since.
const NOTIFICATION_LIFETIME: Duration = Duration::from_secs(2);

const FIRST_ROUND_SIZE: usize = 2;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Offer {
    pub face: FaceId,
    pub job_count: usize,
    pub received_at: Time,
    /// What a claim and a store take on the node that made the offer.
    pub overhead: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Notification {
    expires_at: Time,
    /// The node has failed a job. It would otherwise offer again at once, and fail the next.
    ignores_offers: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Donor {
    /// The jobs that this node must refuse unless another takes them, oldest first.
    pub overflow: VecDeque<Key>,
    /// The jobs that other nodes have taken, and not yet answered.
    pub handoff_count: usize,
    /// Oldest first.
    offers: Vec<Offer>,
    /// The nodes that owe an offer.
    notifications: HashMap<FaceId, Notification>,
    last_round_at: Time,
    last_round_size: usize,
    /// Since when every node has owed an offer, and when the first notification expires.
    saturation: Option<(Time, Time)>,
}

impl Donor {
    /// Replaces the earlier offer of the same node.
    pub fn record_offer(&mut self, offer: Offer) {
        let notification = self.notifications.get(&offer.face);
        if notification.is_some_and(|old| old.ignores_offers && offer.received_at < old.expires_at)
        {
            return;
        }
        self.remove_peer(offer.face);
        self.offers.extend((offer.job_count > 0).then_some(offer));
        self.reopen_rounds();
    }

    /// Uses the newest offer that `is_usable` for one job.
    pub fn take_offer(&mut self, now: Time, is_usable: impl Fn(&Offer) -> bool) -> Option<FaceId> {
        (self.offers).retain(|offer| now - offer.received_at <= OFFER_LIFETIME);
        let position = (self.offers.iter()).rposition(is_usable)?;
        let offer = &mut self.offers[position];
        let face = offer.face;
        offer.job_count -= 1;
        if offer.job_count == 0 {
            self.offers.remove(position);
        }
        Some(face)
    }

    /// Returns whether `face` neither has an offer nor owes one. The caller must then notify it.
    pub fn begin_notification(&mut self, now: Time, face: FaceId) -> bool {
        let is_due = (self.notifications.get(&face)).is_none_or(|old| old.expires_at <= now)
            && self.offers.iter().all(|offer| offer.face != face);
        if is_due {
            let notification = Notification {
                expires_at: now + NOTIFICATION_LIFETIME,
                ignores_offers: false,
            };
            self.notifications.insert(face, notification);
        }
        is_due
    }

    /// Calls `notify` for the next of `peers` if a round is due, and returns the time of the next
    /// round. Consecutive rounds double in size, and a job in overflow reaches every node at once.
    pub fn notify_peers(
        &mut self,
        now: Time,
        round_trip: Duration,
        peers: impl Iterator<Item = FaceId>,
        notify: impl FnMut(FaceId),
    ) -> Time {
        let elapsed = now - self.last_round_at;
        self.last_round_size = match self.saturation {
            Some((_, expiry)) if now < expiry => return expiry,
            Some(_) => usize::MAX,
            None if !self.overflow.is_empty() => usize::MAX,
            None if elapsed < round_trip => return self.last_round_at + round_trip,
            None if elapsed < 2 * round_trip => self.last_round_size.saturating_mul(2),
            None => FIRST_ROUND_SIZE,
        };
        self.last_round_at = now;
        let mut peers = peers.peekable();
        let round_size = self.last_round_size;
        let due_peers = (peers.by_ref()).filter(|face| self.begin_notification(now, *face));
        due_peers.take(round_size).for_each(notify);
        if peers.peek().is_some() {
            return now + round_trip;
        }
        // An offer that remains is from a slow node, which is notified again once it has expired.
        let notifications = self.notifications.values();
        let expiry = (notifications.map(|notification| notification.expires_at))
            .chain(self.offers.first().map(|_| now + OFFER_LIFETIME))
            .fold(now + NOTIFICATION_LIFETIME, Time::min);
        self.saturation = Some((self.saturation.map_or(now, |(since, _)| since), expiry));
        expiry
    }

    /// Returns whether every other node has owed an offer for `duration`.
    pub fn is_saturated(&self, now: Time, duration: Duration) -> bool {
        (self.saturation).is_some_and(|(since, expiry)| now - since >= duration && now < expiry)
    }

    /// There is a node to notify.
    pub fn reopen_rounds(&mut self) {
        self.saturation = None;
    }

    /// Uses no offer of `face` for `retry_after`, or for a default period.
    pub fn record_failure(&mut self, now: Time, face: FaceId, retry_after: Option<Duration>) {
        self.remove_peer(face);
        let period = retry_after.unwrap_or(Duration::MAX);
        let notification = Notification {
            expires_at: now + period.min(NOTIFICATION_LIFETIME),
            ignores_offers: true,
        };
        self.notifications.insert(face, notification);
        self.reopen_rounds();
    }

    pub fn remove_peer(&mut self, face: FaceId) {
        self.notifications.remove(&face);
        self.offers.retain(|offer| offer.face != face);
    }
}
