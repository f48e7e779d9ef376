//! Tells other nodes why an execution has ended without an outcome.
//!
//! Notices are in memory only and never decide who runs. Losing one lets the request run again early.

use nearfield_control::NodeId;
use nearfield_wire::{Key, Time};

use super::Engine;
use crate::database::StorageResult;
use crate::message::{Message, Request};
use crate::{Event, KeyMap, Notice, Storage};

/// The message of each recent transient error, and the time until which it is repeated.
#[derive(Default)]
pub(super) struct TransientErrors(KeyMap<(String, Time)>);

impl TransientErrors {
    /// Returns the notice that answers `request` in place of a vote.
    pub fn find_notice(&self, now: Time, key: Key, request: &Request) -> Option<Notice> {
        let (message, deadline) = self.0.get(&key)?;
        (now < *deadline && matches!(request, Request::Lookup(_) | Request::Claim { .. })).then(
            || Notice::TransientError {
                message: message.clone(),
                retry_after: *deadline - now,
            },
        )
    }

    pub fn remove_expired(&mut self, now: Time) {
        self.0.retain(|_, (_, deadline)| now < *deadline);
    }
}

impl<S: Storage> Engine<S> {
    /// Like [`cancel_operation`](Self::cancel_operation) for a granted claim whose execution has
    /// ended, but the operations of other nodes end with [`Event::Released`] instead of claiming.
    pub fn release_claim(&mut self, now: Time, key: Key, notice: Notice) {
        self.process_input(now, |engine| {
            let followers = engine
                .operations
                .get(&key)
                .map(|entry| entry.operation.get_followers());
            let mut receivers = followers.unwrap_or_default().to_vec();
            if notice != Notice::Cancelled {
                let replicas = &engine.topology.get_configuration(key.get_shard()).members;
                receivers.extend(replicas.iter().map(|replica| replica.node));
            }
            receivers.sort_unstable();
            receivers.dedup();
            for node in receivers {
                engine
                    .links
                    .send(node, Message::Notice(key, notice.clone()));
            }
            engine.remove_operation(key)
        });
    }

    pub(super) fn handle_notice(&mut self, key: Key, notice: Notice) -> StorageResult {
        if let Notice::TransientError {
            message,
            retry_after,
        } = &notice
        {
            // Replicas that repeat a notice to each other must not extend it by the message delay.
            let errors = &mut self.transient_errors.0;
            if errors
                .get(&key)
                .is_none_or(|(_, deadline)| *deadline <= self.now)
            {
                errors.insert(key, (message.clone(), self.now + *retry_after));
            }
        }
        if self
            .operations
            .get(&key)
            .is_some_and(|entry| entry.operation.awaits_other_node())
        {
            self.remove_operation(key)?;
            self.events.push_back(Event::Released { key, notice });
        }
        Ok(())
    }

    /// Returns whether a notice has answered `request`.
    pub(super) fn send_notice(&mut self, receiver: NodeId, key: Key, request: &Request) -> bool {
        let notice = self.transient_errors.find_notice(self.now, key, request);
        notice
            .map(|notice| self.links.send(receiver, Message::Notice(key, notice)))
            .is_some()
    }
}
