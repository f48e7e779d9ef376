//! Loses and delays single messages of the Replica channel, whose protocol must tolerate both.
//!
//! Each identity has its own filter, so one run tries many interleavings against the same crashes.
//! A filter treats a retransmission like the original, which holds its identity in a partial state
//! until the filter changes.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_replication::{MessageKind, classify_message};
use nearfield_wire::{Channel, Key, Packet, Role};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::fault_kind::Trigger;
use crate::host::Input;
use crate::scenario::choose_value;
use crate::simulation::frames::Link;
use crate::simulation::replies::parse_reply_id;
use crate::simulation::{Simulation, compute_hash};
use crate::trace::{describe_frame, trace};

/// The filter of each identity. That of `None` applies to messages about whole shards.
pub type MessageFilters = BTreeMap<Option<Key>, Vec<MessageRule>>;

/// Loses or delays the messages of one kind on a random subset of the links.
#[derive(Clone, Copy)]
pub struct MessageRule {
    kind: MessageKind,
    salt: u64,
    link_percentage: u64,
    /// Whether the subset depends on the sender, and on the receiver.
    is_selected_by: [bool; 2],
    /// Zero loses the messages.
    delay: Duration,
}

impl MessageRule {
    pub fn generate_random(
        rng: &mut SmallRng,
        kind: MessageKind,
        link_percentages: &[u64],
    ) -> Self {
        let max_delay_ms = choose_value(rng, &[0, 0, 0, 0, 0, 0, 0, 20, 400, 3_000]);
        Self {
            kind,
            salt: rng.random(),
            link_percentage: choose_value(rng, link_percentages),
            is_selected_by: choose_value(
                rng,
                &[
                    [true, true],
                    [true, true],
                    [true, true],
                    [false, true],
                    [true, false],
                ],
            ),
            delay: rng.random_range(Duration::ZERO..=Duration::from_millis(max_delay_ms)),
        }
    }

    fn matches(&self, kind: MessageKind, link: Link) -> bool {
        let [by_sender, by_receiver] = self.is_selected_by;
        let ends = (
            by_sender.then_some(link.sender),
            by_receiver.then_some(link.receiver),
        );
        kind == self.kind && compute_hash((self.salt, ends)) % 100 < self.link_percentage
    }
}

impl Simulation {
    /// Fires the triggers of an arriving frame. Returns whether a fault has lost or delayed it.
    pub fn intercept_frame(&mut self, link: Link, frame: &[u8]) -> bool {
        if self.peers[link.receiver].role == Role::Device {
            return self.scenario.drops_replies
                && parse_reply_id(frame).is_some()
                && self.timeline.rng.random_ratio(1, 20);
        }
        if self.faults.armed.is_empty() && self.faults.message_filters.is_empty() {
            return false;
        }
        let Ok(Packet::Message(Channel::Replica, payload)) = Packet::parse(frame) else {
            return false;
        };
        let (kind, key) = classify_message(payload);
        let host = choose_value(&mut self.timeline.rng, &[link.sender, link.receiver]);
        self.fire_trigger(
            Trigger::Message(kind),
            key.map(|key| key.get_shard()),
            Some(host),
        );
        match key {
            Some(key) => self.react_to_message(key, kind),
            None if kind == MessageKind::CatchUp && self.is_copyset_reconfiguring() => {
                return false;
            }
            None => {}
        }

        let mut rules = self.faults.message_filters.get(&key).into_iter().flatten();
        let Some(&MessageRule { delay, .. }) = rules.find(|rule| rule.matches(kind, link)) else {
            return false;
        };
        let effect = if delay.is_zero() { "lost" } else { "delayed" };
        self.recorder.coverage.increment("message", effect);
        trace!(
            self,
            "{effect} {} -> {}: {}",
            self.peers[link.sender].name,
            self.peers[link.receiver].name,
            describe_frame(frame)
        );
        if !delay.is_zero() {
            let input = Input::DelayedFrame(link.face, frame.into());
            self.schedule_fault_step(delay, |_| {});
            self.schedule_for_process(link.receiver, delay, move |simulation| {
                simulation.push_input(link.receiver, input)
            });
        }
        true
    }
}
