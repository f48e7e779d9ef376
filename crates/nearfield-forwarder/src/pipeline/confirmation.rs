//! Tells a compute node whether a device still waits for an Interest.
//!
//! A router may deliver a copy of an Interest long after the device has had its reply. The copy of a
//! cancellation would then end the work of a later call, and that of a call restart cancelled work.
//! Only one copy of a cancellation is ever confirmed, because a second could kill a second run.

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Capabilities, InterestFlags, Method, Outbox};

use super::Forwarder;
use crate::Observer;
use crate::table::face::Face;
use crate::table::next_hop::HopIndex;

impl<O: Observer> Forwarder<O> {
    /// Passes the query on to the senders of the Interest, and answers for those that cannot.
    pub(super) fn check_waiter(&mut self, hop: HopIndex, token: u64, out: &mut impl Outbox) {
        let Some(id) = self.find_awaiting_entry(hop, token) else {
            return;
        };
        if self.pit.get_hop(id) != Some(hop) || self.pit.get(id).is_pinned() {
            return;
        }
        let entry = self.pit.get_mut(id);
        let is_cancellation = entry.get_method() == Method::Cancel;
        let retries = entry.ensure_retries();
        retries.is_pinned = is_cancellation;
        // The reply of an earlier next hop could contradict what this one does once it is confirmed.
        retries.out_records.retain(|record| record.is_refused);
        let mut is_confirmed = false;
        for waiter in (self.pit.get(id).iter_waiters()).filter(|waiter| waiter.is_interested()) {
            // A device that has moved to another edge router may have had its reply there.
            let can_ask = match waiter.face.is_device() {
                true => waiter.flags.contains(InterestFlags::CONFIRMS_CALL),
                false => (waiter.face.peer.capabilities).contains(Capabilities::REPLICA_QUERIES),
            };
            match waiter.get_link().filter(|_| can_ask) {
                Some((face, token)) => LinkMessage::CheckWaiter(token).send(face, out),
                None => is_confirmed = true,
            }
        }
        if is_confirmed {
            LinkMessage::ConfirmWaiter(token).send(self.fib.get_hop(hop).face, out);
        }
    }

    /// Passes the answer from `face` on to the current next hop.
    pub(super) fn confirm_waiter(&self, face: &Face, token: u64, out: &mut impl Outbox) {
        let Some(id) = face.find_request(token) else {
            return;
        };
        if let Some(hop) = self.pit.get_hop(id) {
            LinkMessage::ConfirmWaiter(id.to_token()).send(self.fib.get_hop(hop).face, out);
        }
    }
}
