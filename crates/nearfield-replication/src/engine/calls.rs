//! The calls that start, continue and cancel this node's operations and reads, and the relay of progress.

use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::transfer::WorkSpawner;
use nearfield_wire::{Identity, Key, Time};

use super::Engine;
use super::reads::Reads;
use crate::message::Message;
use crate::operation::{Operation, OperationKind};
use crate::{Notice, Outcome, OutcomeKind, ReadId, Storage};

impl<S: Storage> Engine<S> {
    /// Looks for a saved outcome or a running holder. It never claims.
    ///
    /// Like every `start_` method, it does nothing and returns false if `key` has an operation.
    pub fn start_lookup(&mut self, now: Time, key: Key, identity: Identity) -> bool {
        self.start_operation(now, key, identity, OperationKind::Lookup)
    }

    /// Claims the right to run `identity`, unless it has a saved outcome or a running holder.
    pub fn start_claim(&mut self, now: Time, key: Key, identity: Identity, is_long: bool) -> bool {
        self.start_attempt(now, key, identity, 1, is_long, Duration::ZERO)
    }

    /// Like [`start_claim`](Self::start_claim), from `attempt` on. If the run crashes, its attempt
    /// lasts at least `wait_duration`, which is how long its callers may still wait.
    pub fn start_attempt(
        &mut self,
        now: Time,
        key: Key,
        identity: Identity,
        attempt: u8,
        is_long: bool,
        wait_duration: Duration,
    ) -> bool {
        let wait_seconds = wait_duration.as_millis().div_ceil(1000);
        let kind = OperationKind::Claim {
            attempt,
            is_long,
            wait_seconds: wait_seconds.try_into().unwrap_or(u32::MAX),
        };
        self.start_operation(now, key, identity, kind)
    }

    /// Clears a saved error or exhausted attempts.
    pub fn start_reset(&mut self, now: Time, key: Key, identity: Identity) -> bool {
        self.start_operation(now, key, identity, OperationKind::RESET)
    }

    /// Settles the grants of dead holders, so that an outcome on one of their disks can no longer be
    /// saved later. The operation finds the outcome, or replaces the grants with a tombstone that
    /// keeps their attempts. It also returns false while missing disks may hold further attempts.
    pub fn start_settlement(&mut self, now: Time, key: Key, identity: Identity) -> bool {
        let times = Box::new(self.acceptor.replica.lifetimes.create_times(None));
        !(self.shared.topology).may_have_unknown_attempts(key.get_shard())
            && self.start_operation(now, key, identity, OperationKind::RecordAttempts(times))
    }

    /// Saves the outcome of the execution that [`Granted`](crate::Event::Granted) allowed, retrying until it is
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
    /// operation ends with [`NotFound`](crate::Event::NotFound) once two replicas have synced that. The count of
    /// attempts expires after `retention`, if there is one.
    pub fn report_crash(&mut self, now: Time, key: Key, retention: Option<Duration>) {
        self.store_record(now, key, OutcomeKind::Tombstone, Bytes::new(), retention);
    }

    /// Ends the operation on `key` without an event, unless it is saving an outcome. A granted claim
    /// may be cancelled only if no process is running it; it then uses no attempt.
    pub fn cancel_operation(&mut self, now: Time, key: Key) {
        self.process_input(now, |engine| {
            engine.abort_operation(key);
            Ok(())
        });
    }

    /// Like [`cancel_operation`](Self::cancel_operation) for a granted claim whose execution has
    /// ended, but the operations of other nodes end with [`Released`](crate::Event::Released) instead of claiming.
    pub fn release_claim(&mut self, now: Time, key: Key, notice: Notice) {
        let followers = self
            .coordinator
            .get_operation(key)
            .map(Operation::get_followers);
        let mut receivers = followers.unwrap_or_default().to_vec();

        let replicas = &self
            .shared
            .topology
            .get_configuration(key.get_shard())
            .members;
        receivers.extend(replicas.iter().map(|replica| replica.node));
        receivers.sort_unstable();
        receivers.dedup();
        for node in receivers {
            self.shared
                .links
                .send(node, Message::Notice(key, notice.clone()));
        }
        self.cancel_operation(now, key);
    }

    /// Records that the execution of `key` may call a function that this node does not run. It could
    /// then wait for a replica's restart, while the replica waits for it.
    pub fn record_remote_callee(&mut self, key: Key) {
        self.coordinator.record_remote_callee(key);
    }

    /// Relays the progress of this node's execution to the nodes that are attached to it.
    pub fn report_progress(&mut self, key: Key, fraction: Option<f32>) {
        self.coordinator
            .relay_progress(&mut self.shared, key, fraction);
    }

    /// Makes reads and downloads assemble and hash large content on other threads. Call it before the first read.
    pub fn set_work_spawner(&mut self, spawner: Option<WorkSpawner>) {
        self.downloads.spawner = spawner.clone();
        self.reads = Reads::new(spawner);
    }

    /// Starts a read, which ends with [`ReadEvent::Finished`], and returns its token. The caller
    /// bounds the total length of its reads.
    pub fn start_read(&mut self, now: Time, id: ReadId) -> u64 {
        let token = self.reads.allocate_token();
        self.process_input(now, |engine| {
            engine.reads.start_fetch(&mut engine.shared, token, id);
            Ok(())
        });
        token
    }

    pub fn cancel_read(&mut self, token: u64) {
        self.reads.remove_read(token);
    }

    pub(super) fn abort_operation(&mut self, key: Key) {
        self.deferred_inputs.cancel_operation(key);
        if self.coordinator.cancel_operation(&mut self.shared, key) {
            self.downloads.cancel_delivery(key);
        }
    }

    fn start_operation(
        &mut self,
        now: Time,
        key: Key,
        identity: Identity,
        kind: OperationKind,
    ) -> bool {
        // A failed engine ignores every input, cancellations included, so no key counts as busy.
        let is_busy = self.coordinator.get_operation(key).is_some()
            || self.deferred_inputs.has_operation(key);
        if self.storage_error.is_none() && is_busy {
            return false;
        }
        self.process_input(now, |engine| engine.start_or_defer(key, identity, kind));
        true
    }

    fn store_record(
        &mut self,
        now: Time,
        key: Key,
        kind: OutcomeKind,
        content: Bytes,
        retention: Option<Duration>,
    ) {
        self.process_input(now, |engine| {
            let times = engine.acceptor.replica.lifetimes.create_times(retention);
            engine
                .coordinator
                .save_outcome(&mut engine.shared, key, kind, &content, times);
            Ok(())
        });
    }
}
