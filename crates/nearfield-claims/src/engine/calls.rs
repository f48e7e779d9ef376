//! The calls that start, continue and cancel this node's operations, and the relay of progress.

use std::time::Duration;

use bytes::Bytes;
use nearfield_control::NodeId;
use nearfield_wire::limits::PROGRESS_INTERVAL;
use nearfield_wire::{Identity, Key, Time};

use super::Engine;
use super::hedging::Hedge;
use crate::database::StorageResult;
use crate::limits::MAX_INLINE_BYTES;
use crate::message::Message;
use crate::operation::Goal;
use crate::{Event, Outcome, OutcomeKind, Storage};

impl<S: Storage> Engine<S> {
    /// Looks for a saved outcome or a running holder. It never claims.
    ///
    /// Like every `start_` method, it does nothing and returns false if `key` has an operation.
    pub fn start_lookup(&mut self, now: Time, key: Key, identity: Identity) -> bool {
        self.start_operation(now, key, identity, Goal::Lookup)
    }

    /// Claims the right to run `identity`, unless it has a saved outcome or a running holder.
    pub fn start_claim(&mut self, now: Time, key: Key, identity: Identity, is_long: bool) -> bool {
        self.start_operation(
            now,
            key,
            identity,
            Goal::Claim {
                attempt: 1,
                is_long,
            },
        )
    }

    /// Clears a saved error or exhausted attempts.
    pub fn start_reset(&mut self, now: Time, key: Key, identity: Identity) -> bool {
        self.start_operation(now, key, identity, Goal::Reset { has_cleared: false })
    }

    /// Saves the outcome of the execution that [`Event::Granted`] allowed, retrying until it is
    /// saved. It expires after `retention`, if there is one.
    pub fn save_outcome(
        &mut self,
        now: Time,
        key: Key,
        outcome: Outcome,
        retention: Option<Duration>,
    ) {
        let (kind, content) = outcome.into_parts();
        self.store_record(now, key, kind, content, retention);
    }

    /// Records that the granted execution has used its attempt, and that its process is dead. The
    /// operation ends with [`Event::NotFound`] once two replicas have synced that. The count of
    /// attempts expires after `retention`, if there is one.
    pub fn report_crash(&mut self, now: Time, key: Key, retention: Option<Duration>) {
        self.store_record(now, key, OutcomeKind::Tombstone, Bytes::new(), retention);
    }

    fn store_record(
        &mut self,
        now: Time,
        key: Key,
        kind: OutcomeKind,
        content: Bytes,
        retention: Option<Duration>,
    ) {
        self.replica.lifetimes.now = now;
        let stamp = self.replica.lifetimes.create_stamp(retention);
        self.process_input(now, |engine| {
            let Some(entry) = engine.operations.get_mut(&key) else {
                return Ok(());
            };
            entry.content.get_or_insert_with(|| content.clone());
            let spare = match entry.hedge {
                Hedge::Withheld { node, .. } if content.len() <= MAX_INLINE_BYTES => {
                    engine.select_spare_replica(key, Some(node))
                }
                _ => {
                    engine.bypass_slow_replica(key);
                    None
                }
            };
            engine.drive_hedged_operation(key, spare, |operation, context| {
                operation.save_outcome(context, kind, &content, stamp)
            })
        });
    }

    /// Ends the operation on `key` without an event, unless it is saving an outcome. A granted claim
    /// may be cancelled only if no process is running it; it then uses no attempt.
    pub fn cancel_operation(&mut self, now: Time, key: Key) {
        self.process_input(now, |engine| engine.remove_operation(key));
    }

    pub(super) fn remove_operation(&mut self, key: Key) -> StorageResult {
        let mut is_cancelled = true;
        self.drive_operation(key, |operation, context| {
            is_cancelled = operation.cancel(context)
        })?;
        if is_cancelled {
            self.operations.swap_remove(&key);
            self.cancel_delivery(key);
            self.events.retain(|event| event.get_key() != Some(key));
        }
        Ok(())
    }

    /// Relays the progress of this node's execution to the nodes that are attached to it.
    pub fn report_progress(&mut self, key: Key, fraction: Option<f32>) {
        let followers = self
            .operations
            .get(&key)
            .map_or(&[][..], |entry| entry.operation.get_followers());
        for follower in followers
            .iter()
            .filter(|follower| **follower != self.topology.local.node)
        {
            self.links
                .send(*follower, Message::Progress { key, fraction });
        }
    }

    pub(super) fn handle_progress(&mut self, sender: NodeId, key: Key, fraction: Option<f32>) {
        if self
            .operations
            .get_mut(&key)
            .is_some_and(|entry| entry.operation.handle_progress(sender))
        {
            self.events.push_back(Event::Progress { key, fraction });
        }
    }

    /// Reports that segments of the outcome of `key` have been transferred.
    pub(super) fn report_transfer_progress(&mut self, key: Key) {
        if let Some(entry) = self.operations.get_mut(&key)
            && entry.next_transfer_report <= self.now
        {
            entry.next_transfer_report = self.now + PROGRESS_INTERVAL;
            entry.quorum_wait = Duration::ZERO;
            self.events.push_back(Event::Progress {
                key,
                fraction: None,
            });
            self.report_progress(key, None);
        }
    }
}
