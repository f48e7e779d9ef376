//! Keeps draining nodes from ending the lease of a running execution while no controller answers.
//!
//! A draining node tells its witness group, and stays while a member replies that it is needed. A holder
//! replies that if it has runs, and the witnesses that keep serving are no quorum. It also claims nothing then.

use std::time::Duration;

use nearfield_wire::Time;

use super::heartbeat::RETRY_INTERVAL;
use super::{Agent, get_witnesses};
use crate::HEARTBEAT_INTERVAL;
use crate::lease::get_witness_quorum;
use crate::map::{Incarnation, Liveness};
use crate::message::ControlMessage;

/// How long a draining node waits for a holder's reply. It asks again with each heartbeat.
const REPLY_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);

impl Agent {
    /// Keeps a drain from ending without a controller until the holders have had the time to reply.
    pub(super) fn wait_for_holders(&mut self, now: Time) {
        self.needed_until = now + REPLY_TIMEOUT;
    }

    pub(super) fn announce_drain(&mut self, now: Time) {
        let Some((local, map)) = self.membership.clone() else {
            return;
        };
        if self.is_draining() && self.lacks_controller() && map.get_protocol_version() >= 2 {
            for holder in get_witnesses(&map, local)
                .iter()
                .filter(|holder| **holder != local)
            {
                let message = ControlMessage::WitnessDraining(local);
                self.send_to_peer(now, &map[holder.node].name, message);
            }
        }
    }

    pub(super) fn handle_draining_witness(&mut self, now: Time, from: &str, witness: Incarnation) {
        let Some((local, map)) = &self.membership else {
            return;
        };
        let witnesses = get_witnesses(map, *local);
        if map.is_named(witness.node, from) && witnesses.contains(&witness) {
            (self.draining_witnesses).retain(|other| witnesses.contains(other));
            self.draining_witnesses.insert(witness);
            if self.has_runs && self.needs_draining_witnesses() {
                self.send_to_peer(now, from, ControlMessage::WitnessNeeded);
            }
        }
    }

    /// Returns whether this node's lease would end with the exit of its draining witnesses.
    pub(super) fn needs_draining_witnesses(&self) -> bool {
        let Some((local, map)) = self.membership.as_ref().filter(|_| self.lacks_controller())
        else {
            return false;
        };
        let witnesses = get_witnesses(map, *local);
        let is_leaving = |witness: &&Incarnation| {
            *witness != local
                && (self.draining_witnesses.contains(witness)
                    || (map.get_record(**witness))
                        .is_some_and(|record| record.liveness == Liveness::Drained))
        };
        let leaving_count = witnesses.iter().filter(is_leaving).count();
        leaving_count > 0 && witnesses.len() - leaving_count < get_witness_quorum(witnesses.len())
    }

    /// Returns whether a heartbeat had gone unanswered when the latest one was sent.
    fn lacks_controller(&self) -> bool {
        (self.unanswered_since).is_some_and(|time| self.last_heartbeat_at >= time + RETRY_INTERVAL)
    }
}
