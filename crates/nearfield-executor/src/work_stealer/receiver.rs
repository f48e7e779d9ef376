//! The side of a node that may run other nodes' jobs of one function.

use std::collections::VecDeque;
use std::time::Duration;

use nearfield_wire::{FaceId, Time};

/// Capacity that was offered to one donor, and is withheld from the others until it can have answered.
#[derive(Debug)]
struct Reservation {
    face: FaceId,
    job_count: usize,
    expires_at: Time,
}

#[derive(Debug, Default)]
pub(crate) struct Receiver {
    /// The donors that this node owes an offer, in order of their notifications.
    donors: VecDeque<FaceId>,
    reservations: Vec<Reservation>,
}

impl Receiver {
    pub fn has_donors(&self) -> bool {
        !self.donors.is_empty()
    }

    pub fn add_donor(&mut self, face: FaceId) {
        if !self.donors.contains(&face) {
            self.donors.push_back(face);
        }
    }

    pub fn remove_donor(&mut self, face: FaceId) {
        self.donors.retain(|donor| *donor != face);
    }

    /// The jobs that `face` hands off now count against the capacity, in place of its reservation.
    pub fn end_reservation(&mut self, face: FaceId) {
        (self.reservations).retain(|reservation| reservation.face != face);
    }

    /// Divides `spare_count` jobs among the donors, and calls `send_offer` with each share. Returns
    /// when a reservation frees capacity that a donor waits for.
    pub fn make_offers(
        &mut self,
        now: Time,
        round_trip: Duration,
        spare_count: usize,
        mut send_offer: impl FnMut(FaceId, usize),
    ) -> Option<Time> {
        (self.reservations).retain(|reservation| now < reservation.expires_at);
        let reserved_counts = self.reservations.iter().map(|entry| entry.job_count);
        let mut free_count = spare_count.saturating_sub(reserved_counts.sum());
        while free_count > 0 {
            let face = self.donors.pop_front()?;
            let job_count = free_count.div_ceil(self.donors.len() + 1);
            free_count -= job_count;
            self.reservations.push(Reservation {
                face,
                job_count,
                expires_at: now + round_trip,
            });
            send_offer(face, job_count);
        }
        let expiry = self.reservations.first()?.expires_at;
        (spare_count > 0 && self.has_donors()).then_some(expiry)
    }
}
