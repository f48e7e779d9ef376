//! Holds back each input whose data is not in memory, so that the event loop never waits for a disk,
//! each request that has overtaken the map which opens its configuration, and each catch-up request
//! that would exceed the copy rate.
//!
//! This only delays inputs. An input that goes ahead without its data reads the disk itself.

use std::collections::VecDeque;

use nearfield_membership::Incarnation;
use nearfield_wire::{Identity, Key, Time};

use super::Engine;
use super::downloads::{select_read_ahead, select_segments};
use super::reads::prefetch_range;
use crate::database::{StorageResult, get_first_key};
use crate::limits::{
    LISTING_SIZE, MAX_PACING_DELAY, MAX_PARKED_INPUTS, MAX_PARKING_TIME, PREFETCH_WINDOW,
    PROBE_TIMEOUT,
};
use crate::message::{
    CatchUpMessage, ClaimMessage, ListRequest, Message, ReadMessage, SegmentMessage,
};
use crate::operation::OperationKind;
use crate::{KeyMap, Storage};

struct ParkedMessage {
    sender: Incarnation,
    message: Message,
    arrival_time: Time,
    /// The keys of a catch-up message that have not been found in memory yet.
    unloaded_keys: Vec<Key>,
}

struct ParkedOperation {
    identity: Identity,
    kind: OperationKind,
    deadline: Time,
}

#[derive(Default)]
pub(super) struct Parking {
    messages: VecDeque<ParkedMessage>,
    /// The identities that have parked messages. Later ones queue behind them.
    message_keys: KeyMap<()>,
    operations: KeyMap<ParkedOperation>,
}

impl Parking {
    pub fn has_operation(&self, key: Key) -> bool {
        self.operations.contains_key(&key)
    }

    pub fn cancel_operation(&mut self, key: Key) {
        self.operations.swap_remove(&key);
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

impl<S: Storage> Engine<S> {
    pub(super) fn dispatch_or_park(
        &mut self,
        sender: Incarnation,
        message: Message,
    ) -> StorageResult {
        self.offer_message(ParkedMessage {
            sender,
            message,
            arrival_time: self.shared.now,
            unloaded_keys: Vec::new(),
        })
    }

    pub(super) fn start_or_park(
        &mut self,
        key: Key,
        identity: Identity,
        kind: OperationKind,
    ) -> StorageResult {
        let deadline = self.shared.now + PROBE_TIMEOUT;
        self.offer_operation(
            key,
            ParkedOperation {
                identity,
                kind,
                deadline,
            },
        )
    }

    pub(super) fn retry_parked_inputs(&mut self) -> StorageResult {
        if self.parking.messages.is_empty() && self.parking.operations.is_empty() {
            return Ok(());
        }
        let Parking {
            messages,
            operations,
            ..
        } = std::mem::take(&mut self.parking);
        for parked in messages {
            if !self.shared.topology.is_dead(parked.sender) {
                self.offer_message(parked)?;
            }
        }
        (operations.into_iter()).try_for_each(|(key, parked)| self.offer_operation(key, parked))
    }

    fn offer_message(&mut self, mut parked: ParkedMessage) -> StorageResult {
        let key = match &parked.message {
            // A download drops a segment that overtakes an earlier one.
            Message::Segment(key, _, SegmentMessage::Fetch(_)) => Some(*key),
            message => get_outcome_key(message),
        };
        let deadline = parked.arrival_time + MAX_PARKING_TIME;
        let is_ready = key.is_none_or(|key| !self.parking.message_keys.contains_key(&key))
            && self.check_copy_rate(&parked)
            && !self.has_overtaken_map(&parked.message)
            && self.prefetch_message(&parked.message, &mut parked.unloaded_keys);
        if is_ready
            || deadline <= self.shared.now
            || self.parking.messages.len() >= MAX_PARKED_INPUTS
        {
            return self.dispatch_message(parked.sender, parked.message);
        }
        self.parking.message_keys.extend(key.map(|key| (key, ())));
        self.shared.wakeup.schedule(deadline);
        self.parking.messages.push_back(parked);
        Ok(())
    }

    /// Returns whether the copy rate allows `parked`, and schedules a retry otherwise.
    fn check_copy_rate(&mut self, parked: &ParkedMessage) -> bool {
        let Message::CatchUp(_, message) = &parked.message else {
            return true;
        };
        let resume_time = (self.repair.pacer)
            .get_resume_time(&self.acceptor.replica.database, message)
            .min(parked.arrival_time + MAX_PACING_DELAY);
        (self.shared.wakeup).check_deadline(self.shared.now, resume_time)
    }

    fn has_overtaken_map(&self, message: &Message) -> bool {
        match message {
            Message::Claim(
                key,
                ClaimMessage::Request(request) | ClaimMessage::ThirdCopy(request),
            ) => (self.shared.topology)
                .is_pending(key.get_shard(), request.get_ballot().configuration),
            _ => false,
        }
    }

    /// If the local disk is slow, the operation asks the replicas as if this node had no copy.
    fn offer_operation(&mut self, key: Key, parked: ParkedOperation) -> StorageResult {
        let is_ready = !self.shared.topology.is_replica(key.get_shard())
            || self.acceptor.replica.database.prefetch_outcome(key);
        let local_answer = if is_ready {
            self.acceptor.find_local_answer(&self.shared, key)?
        } else if self.shared.now < parked.deadline {
            self.shared.wakeup.schedule(parked.deadline);
            self.parking.operations.insert(key, parked);
            return Ok(());
        } else {
            None
        };
        (self.coordinator).start_operation(
            &mut self.shared,
            key,
            parked.identity,
            parked.kind,
            local_answer,
        );
        Ok(())
    }

    /// Returns whether the data that `message` needs is in memory, and starts loading it otherwise.
    fn prefetch_message(&mut self, message: &Message, unloaded_keys: &mut Vec<Key>) -> bool {
        let replica = &mut self.acceptor.replica;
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
                if self.coordinator.find_stored_content(*key, *body).is_some() {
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
                let batch_size = self.repair.pacer.get_batch_size(database);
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
