//! Tells a compute node whether a device still waits for a cancellation.
//!
//! The node asks once it has named the work to end. So a copy of the Interest that was delayed until
//! after the device's reply cannot end the work of a later call.

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Capabilities, Outbox};

use super::Forwarder;
use crate::Observer;
use crate::table::face::Face;
use crate::table::next_hop::HopIndex;

impl<O: Observer> Forwarder<O> {
    /// Answers for a device, or passes the question on to the router that sent the Interest.
    pub(super) fn check_cancellation(&self, hop: HopIndex, token: u64, out: &mut impl Outbox) {
        let entry = self.find_awaiting_entry(hop, token);
        let Some(waiter) = entry.and_then(|id| self.pit.get(id).first_waiter.as_ref()) else {
            return;
        };
        let can_ask = !waiter.face.is_device()
            && (waiter.face.peer.capabilities).contains(Capabilities::REPLICA_QUERIES);
        match waiter.get_link().filter(|_| can_ask) {
            Some((face, token)) => LinkMessage::CheckCancellation(token).send(face, out),
            None => LinkMessage::ConfirmCancellation(token).send(self.fib.get_hop(hop).face, out),
        }
    }

    /// Passes the answer of the router behind `face` on to the next hops that may have asked.
    pub(super) fn confirm_cancellation(&self, face: &Face, token: u64, out: &mut impl Outbox) {
        let Some(id) = face.find_request(token) else {
            return;
        };
        let current_face = self.pit.get_hop(id).map(|hop| self.fib.get_hop(hop).face);
        for face in self.pit.get(id).iter_unanswered_faces().chain(current_face) {
            LinkMessage::ConfirmCancellation(id.to_token()).send(face, out);
        }
    }
}
