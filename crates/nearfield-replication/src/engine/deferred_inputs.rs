//! Holds back each input whose data is not in memory, so that the event loop never waits for a disk,
//! each request that has overtaken the map which opens its configuration, and each catch-up request
//! that would exceed the copy rate.
//!
//! This only delays inputs. An input that goes ahead without its data reads the disk itself.

use std::collections::VecDeque;

use nearfield_membership::Incarnation;
use nearfield_wire::{Identity, Key, Time};

use super::acceptor::Acceptor;
use super::coordinator::Coordinator;
use super::downloads::{select_read_ahead, select_segments};
use super::reads::prefetch_range;
use super::repair::catch_up::Pacer;
use super::shared::Shared;
use crate::database::{StorageResult, get_first_key};
use crate::limits::{
    LISTING_SIZE, MAX_DEFERRAL_TIME, MAX_DEFERRED_INPUTS, MAX_PACING_DELAY, PREFETCH_WINDOW,
};
use crate::message::{
    CatchUpMessage, ClaimMessage, ListRequest, Message, ReadMessage, SegmentMessage,
};
use crate::operation::OperationKind;
use crate::replica::Replica;
use crate::topology::Topology;
use crate::{KeyMap, Storage};

pub(super) struct DeferredMessage {
    pub sender: Incarnation,
    pub message: Message,
    arrival_time: Time,
    /// The keys of a catch-up message that have not been found in memory yet.
    unloaded_keys: Vec<Key>,
}

impl DeferredMessage {
    pub fn new(arrival_time: Time, sender: Incarnation, message: Message) -> Self {
        Self {
            sender,
            message,
            arrival_time,
            unloaded_keys: Vec::new(),
        }
    }
}

pub(super) struct DeferredOperation {
    pub identity: Identity,
    pub kind: OperationKind,
    pub deadline: Time,
}

#[derive(Default)]
pub(super) struct DeferredInputs {
    messages: VecDeque<DeferredMessage>,
    /// The identities that have deferred messages. Later ones queue behind them.
    message_keys: KeyMap<()>,
    operations: KeyMap<DeferredOperation>,
}

impl DeferredInputs {
    pub fn has_operation(&self, key: Key) -> bool {
        self.operations.contains_key(&key)
    }

    pub fn cancel_operation(&mut self, key: Key) {
        self.operations.swap_remove(&key);
    }

    /// Removes all inputs, for the engine to offer them again in this order.
    pub fn take_inputs(
        &mut self,
    ) -> Option<(VecDeque<DeferredMessage>, KeyMap<DeferredOperation>)> {
        if self.messages.is_empty() && self.operations.is_empty() {
            return None;
        }
        let inputs = std::mem::take(self);
        Some((inputs.messages, inputs.operations))
    }

    /// Returns `deferred` if it should be dispatched now, and keeps it otherwise.
    pub fn offer_message(
        &mut self,
        mut deferred: DeferredMessage,
        shared: &mut Shared,
        replica: &mut Replica<impl Storage>,
        coordinator: &Coordinator,
        pacer: &Pacer,
    ) -> Option<DeferredMessage> {
        let key = match &deferred.message {
            // A download drops a segment that overtakes an earlier one.
            Message::Segment(key, _, SegmentMessage::Fetch(_)) => Some(*key),
            message => get_outcome_key(message),
        };
        let deadline = deferred.arrival_time + MAX_DEFERRAL_TIME;
        let is_ready = key.is_none_or(|key| !self.message_keys.contains_key(&key))
            && check_copy_rate(&deferred, shared, replica, pacer)
            && !has_overtaken_map(&deferred.message, &shared.topology)
            && prefetch_message(
                &deferred.message,
                &mut deferred.unloaded_keys,
                replica,
                coordinator,
                pacer,
            );
        if is_ready || deadline <= shared.now || self.messages.len() >= MAX_DEFERRED_INPUTS {
            return Some(deferred);
        }
        self.message_keys.extend(key.map(|key| (key, ())));
        shared.wakeup.schedule(deadline);
        self.messages.push_back(deferred);
        None
    }

    /// If the local disk is slow, the operation asks the replicas as if this node had no copy.
    pub fn offer_operation(
        &mut self,
        key: Key,
        deferred: DeferredOperation,
        shared: &mut Shared,
        acceptor: &mut Acceptor<impl Storage>,
        coordinator: &mut Coordinator,
    ) -> StorageResult {
        let is_ready = !shared.topology.is_replica(key.get_shard())
            || acceptor.replica.database.prefetch_outcome(key);
        let local_answer = if is_ready {
            acceptor.find_local_answer(shared, key)?
        } else if shared.now < deferred.deadline {
            shared.wakeup.schedule(deferred.deadline);
            self.operations.insert(key, deferred);
            return Ok(());
        } else {
            None
        };
        coordinator.start_operation(shared, key, deferred.identity, deferred.kind, local_answer);
        Ok(())
    }
}

/// Returns the identity whose outcome the acceptor reads for `message`.
fn get_outcome_key(message: &Message) -> Option<Key> {
    match message {
        Message::Claim(
            key,
            ClaimMessage::Request(_)
            | ClaimMessage::Withdraw(_)
            | ClaimMessage::Release(_)
            | ClaimMessage::Commit(_)
            | ClaimMessage::ThirdCopy(_),
        )
        | Message::Reset(key)
        | Message::Read(key, ReadMessage::Request(_)) => Some(*key),
        _ => None,
    }
}

/// Removes the `keys` that `prefetch_key` finds in memory, and returns whether none remains. It stops
/// once `PREFETCH_WINDOW` reads are in flight.
fn prefetch_keys(keys: &mut Vec<Key>, mut prefetch_key: impl FnMut(Key) -> bool) -> bool {
    let mut kept_count = 0;
    keys.retain(|key| {
        let is_kept = kept_count >= PREFETCH_WINDOW || !prefetch_key(*key);
        kept_count += usize::from(is_kept);
        is_kept
    });
    keys.is_empty()
}

/// Returns whether the copy rate allows `deferred`, and schedules a retry otherwise.
fn check_copy_rate(
    deferred: &DeferredMessage,
    shared: &mut Shared,
    replica: &Replica<impl Storage>,
    pacer: &Pacer,
) -> bool {
    let Message::CatchUp(_, message) = &deferred.message else {
        return true;
    };
    let resume_time = pacer
        .get_resume_time(&replica.database, message)
        .min(deferred.arrival_time + MAX_PACING_DELAY);
    shared.wakeup.check_deadline(shared.now, resume_time)
}

fn has_overtaken_map(message: &Message, topology: &Topology) -> bool {
    match message {
        Message::Claim(key, ClaimMessage::Request(request) | ClaimMessage::ThirdCopy(request)) => {
            topology.is_pending(key.get_shard(), request.get_ballot().configuration)
        }
        _ => false,
    }
}

/// Returns whether the data that `message` needs is in memory, and starts loading it otherwise.
fn prefetch_message(
    message: &Message,
    unloaded_keys: &mut Vec<Key>,
    replica: &mut Replica<impl Storage>,
    coordinator: &Coordinator,
    pacer: &Pacer,
) -> bool {
    // Every completed read retries the message, so only its first and last try check all its keys.
    // The last one finds those that the store's cache has dropped meanwhile.
    if !prefetch_keys(unloaded_keys, |key| replica.database.prefetch_outcome(key)) {
        return false;
    }
    if let Message::Read(key, ReadMessage::Request(request)) = message {
        return prefetch_range(replica, *key, request);
    }
    if let Some(key) = get_outcome_key(message) {
        return replica.get_record(key).is_some() || replica.database.prefetch_outcome(key);
    }
    let database = &mut replica.database;
    match message {
        Message::Segment(key, body, SegmentMessage::Fetch(indexes)) => {
            if coordinator.find_stored_content(*key, *body).is_some() {
                return true;
            }
            let indexes = select_segments(*body, indexes);
            let is_loaded = database.prefetch_segments(*key, *body, indexes.clone());
            database.prefetch_segments(*key, *body, select_read_ahead(*body, &indexes));
            is_loaded
        }
        Message::CatchUp(_, CatchUpMessage::List(request)) => match request {
            ListRequest::Changes(request) => database.prefetch_changes(request.position),
            ListRequest::Outcomes { shards, start } => {
                *start >= get_first_key(shards.end)
                    || database.prefetch_mutable_outcomes(*start, shards.end, LISTING_SIZE)
            }
        },
        Message::CatchUp(_, CatchUpMessage::Fetch(keys)) => {
            let batch_size = pacer.get_batch_size(database);
            unloaded_keys.extend(keys.iter().take(batch_size));
            prefetch_keys(unloaded_keys, |key| database.prefetch_outcome(key))
        }
        Message::CatchUp(_, CatchUpMessage::Listing { listing, .. }) => {
            let entries = (listing.entries.iter())
                .filter(|(key, ballot)| !database.recent_writes.contains(*key, *ballot));
            unloaded_keys.extend(entries.map(|(key, _)| *key));
            prefetch_keys(unloaded_keys, |key| database.prefetch_outcome(key))
        }
        _ => true,
    }
}

#[test]
fn prefetch_keys_checks_only_one_window_after_each_completed_read() {
    let mut keys = Vec::from_iter((0..=u8::MAX).map(|index| Key([index; 32])));
    for loaded_count in 0..=keys.len() {
        let mut checked_count = 0;
        let is_complete = prefetch_keys(&mut keys, |key| {
            checked_count += 1;
            usize::from(key.0[0]) < loaded_count
        });
        assert!(checked_count <= PREFETCH_WINDOW + 1, "{checked_count}");
        assert_eq!(keys.len(), 256 - loaded_count);
        assert_eq!(is_complete, keys.is_empty());
    }
}
