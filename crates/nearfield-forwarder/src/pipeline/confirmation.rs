//! Tells a compute node whether the edge router still has an Interest.
//!
//! A router may deliver a copy of an Interest long after the device has had its reply. The copy of a
//! cancellation would then end the work of a later call, and that of a call restart cancelled work.

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Capabilities, Outbox, Role};

use super::Forwarder;
use crate::Observer;
use crate::table::face::Face;
use crate::table::next_hop::HopIndex;

impl<O: Observer> Forwarder<O> {
    /// Answers for a device, or passes the query on to the router that sent the Interest.
    pub(super) fn check_waiter(&self, hop: HopIndex, token: u64, out: &mut impl Outbox) {
        let Some(id) = self.find_awaiting_entry(hop, token) else {
            return;
        };
        let entry = self.pit.get(id);
        // A call may start work after its deadline.
        let mut is_confirmed =
            self.config.role == Role::Edge && entry.get_method().may_start_work();
        for waiter in entry.iter_waiters() {
            let can_ask = !waiter.face.is_device()
                && (waiter.face.peer.capabilities).contains(Capabilities::REPLICA_QUERIES);
            match waiter.get_link().filter(|_| can_ask) {
                Some((face, token)) => LinkMessage::CheckWaiter(token).send(face, out),
                None => is_confirmed = true,
            }
        }
        if is_confirmed {
            LinkMessage::ConfirmWaiter(token).send(self.fib.get_hop(hop).face, out);
        }
    }

    /// Passes the answer of the router behind `face` on to the next hops that may have asked.
    pub(super) fn confirm_waiter(&self, face: &Face, token: u64, out: &mut impl Outbox) {
        let Some(id) = face.find_request(token) else {
            return;
        };
        let current_face = self.pit.get_hop(id).map(|hop| self.fib.get_hop(hop).face);
        for face in self.pit.get(id).iter_unanswered_faces().chain(current_face) {
            LinkMessage::ConfirmWaiter(id.to_token()).send(face, out);
        }
    }
}
