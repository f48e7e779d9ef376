//! The transient errors that a replica repeats in place of its votes.
//!
//! They are in memory only and never decide who runs. Losing one lets the request run again early.

use nearfield_wire::{Key, Time};

use crate::message::Request;
use crate::{KeyMap, Notice};

/// The message of each recent transient error, and the time until which it is repeated.
#[derive(Default)]
pub(in crate::engine) struct TransientErrors(KeyMap<(String, Time)>);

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

    pub fn record_notice(&mut self, now: Time, key: Key, notice: &Notice) {
        // Replicas that repeat a notice to each other must not extend it by the message delay.
        if let Notice::TransientError {
            message,
            retry_after,
        } = notice
            && self
                .0
                .get(&key)
                .is_none_or(|(_, deadline)| *deadline <= now)
        {
            self.0.insert(key, (message.clone(), now + *retry_after));
        }
    }

    pub fn remove_expired(&mut self, now: Time) {
        self.0.retain(|_, (_, deadline)| now < *deadline);
    }
}
