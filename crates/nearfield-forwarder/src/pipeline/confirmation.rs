//! Tells a compute node whether a device still waits for an Interest.
//!
//! A router may deliver a copy of an Interest long after the device has had its reply. The copy of a
//! cancellation would then end the work of a later call, and that of a call run the work again.
//! Only one copy of a cancellation is ever confirmed, because a second could kill a second run.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_wire::link::{CallCutoff, InterestUpdate, LinkMessage, PendingCall};
use nearfield_wire::{Failure, InterestFlags, Method, Outbox, Time};

use super::Forwarder;
use crate::Observer;
use crate::table::entry_id::EntryId;
use crate::table::face::Face;
use crate::table::next_hop::HopIndex;
use crate::table::waiter::Waiter;

impl<O: Observer> Forwarder<O> {
    /// Passes the query on to the senders of the Interest, and answers for those that cannot.
    pub(super) fn check_waiter(
        &mut self,
        now: Time,
        hop: HopIndex,
        token: u64,
        check_id: u64,
        out: &mut impl Outbox,
    ) {
        // The next hop is not told when an entry ends, and its progress reports would keep its own copy pending.
        if check_id != 0 && self.pit.find_token(token).is_none() {
            let withdrawal = InterestUpdate::new_withdrawal(token);
            return LinkMessage::Update(withdrawal).send(self.fib.get_hop(hop).face, out);
        }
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
        retries.checking_face = Some(self.fib.get_hop(hop).face);
        // The reply of an earlier next hop could contradict what this one does once it is confirmed.
        retries.out_records.retain(|record| record.is_refused);
        let mut oldest_by_caller = BTreeMap::new();
        for waiter in (self.pit.get(id).iter_waiters()).filter(|waiter| waiter.is_interested()) {
            // A device that has moved to another edge router may have had its reply there.
            let can_ask =
                !waiter.face.is_device() || waiter.flags.contains(InterestFlags::CONFIRMS_CALL);
            match waiter.get_link().filter(|_| can_ask) {
                Some((face, token)) if check_id != 0 => {
                    LinkMessage::CheckCall(token, check_id).send(face, out)
                }
                Some((face, token)) => LinkMessage::CheckWaiter(token).send(face, out),
                None => {
                    let oldest = oldest_by_caller.entry(waiter.caller).or_insert(waiter);
                    *oldest = std::cmp::min_by_key(*oldest, waiter, |call| call.get_start_time());
                }
            }
        }
        for waiter in oldest_by_caller.into_values() {
            let call = describe_call(now, &self.config.name, waiter, check_id);
            self.send_confirmation(id, call, out);
        }
    }

    /// Passes the answer from `face` on to the current next hop.
    pub(super) fn confirm_waiter(
        &mut self,
        now: Time,
        face: &Face,
        token: u64,
        call: Option<PendingCall<'_>>,
        out: &mut impl Outbox,
    ) {
        let Some(id) = face.find_request(token) else {
            return;
        };
        face.clock.borrow_mut().record_answer(now);
        if !face.is_device() {
            return self.send_confirmation(id, call, out);
        }
        let is_sender =
            |waiter: &&mut Waiter| waiter.face.id == face.id && waiter.get_key(id) == token;
        let Some(waiter) = self.pit.get_mut(id).iter_waiters_mut().find(is_sender) else {
            return;
        };
        if let Some(call) = call {
            // A device may send no probe before its call ends.
            (face.clock.borrow_mut()).record_probe(now, call.confirmed_at_ns);
            waiter.lower_start_time(call.compute_latest_start(now));
        }
        let check_id = call.map_or(0, |call| call.check_id);
        let call = describe_call(now, &self.config.name, waiter, check_id);
        self.send_confirmation(id, call, out);
    }

    fn send_confirmation(&self, id: EntryId, call: Option<PendingCall<'_>>, out: &mut impl Outbox) {
        let Some(hop) = self.pit.get_hop(id).map(|hop| self.fib.get_hop(hop)) else {
            return;
        };
        // A compute node takes a confirmation's time to be later than its own check.
        if self.pit.get(id).get_checking_face() != Some(hop.face) {
            return;
        }
        let message = match call {
            Some(call) => LinkMessage::ConfirmCall(id.to_token(), call),
            None => LinkMessage::ConfirmWaiter(id.to_token()),
        };
        message.send(hop.face, out);
    }

    /// Returns the failure for `waiter`, or `None` if `failure` is limited to other calls. The
    /// entry sent its Interest at or after `created_at`.
    #[cold]
    pub(super) fn limit_cancellation(
        &self,
        created_at: Time,
        waiter: &Waiter,
        failure: &Failure,
    ) -> Option<Failure> {
        if (failure.cancelled_caller).is_some_and(|caller| caller != waiter.caller) {
            return None;
        }
        let (is_device, started_at) = (waiter.face.is_device(), waiter.get_start_time());
        let call_cutoff = match failure.call_cutoff.as_deref() {
            None => return Some(failure.clone()),
            Some(CallCutoff::InterestAge { age_ns }) => CallCutoff::from_interest_age(
                started_at,
                created_at + Duration::from_nanos(*age_ns),
            )?,
            Some(cutoff @ CallCutoff::EdgeTime { edge, time_ns }) => {
                // A router selects among its own waiters.
                let is_selected =
                    !is_device || *edge == self.config.name && started_at.as_nanos() < *time_ns;
                is_selected.then(|| cutoff.clone())?
            }
        };
        Some(Failure {
            call_cutoff: (!is_device).then(|| call_cutoff.into()),
            ..failure.clone()
        })
    }
}

fn describe_call<'a>(
    now: Time,
    edge: &'a str,
    waiter: &Waiter,
    check_id: u64,
) -> Option<PendingCall<'a>> {
    (waiter.face.is_device() && waiter.method.may_start_work()).then(|| PendingCall {
        started_at_ns: waiter.get_start_time().as_nanos(),
        confirmed_at_ns: now.as_nanos(),
        edge,
        caller: waiter.caller,
        check_id,
    })
}
