//! A replica's view of the pending jobs of its shards: their use of capacity, and when to start each.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_replication::{Engine, JobDescription, Storage};
use nearfield_wire::{Identity, Key, Time};

use super::{HEARTBEAT_INTERVAL, RegisterClient};
use crate::peer_message::{Rejection, VersionName};

/// A replica starts a job, or forgets a reservation, after this long without a heartbeat.
const TAKEOVER_DELAY: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);

/// The delay between a replica's starts of one job doubles from 1 s, this many times.
const MAX_BACKOFF_EXPONENT: u32 = 5;

/// What a job is charged besides its inputs. It bounds the number of jobs.
const OVERHEAD_BYTES: u64 = 64 << 10;

/// The store's free space lags its writes by about a second, and ended jobs return theirs later. A
/// full disk grants no claim, so the jobs that had filled it could never end.
const FREE_BYTES_PER_INPUT_BYTE: u64 = 4;

struct Entry {
    identity: Identity,
    description: JobDescription,
    /// That of the pending record on this node's disk. A reservation has none.
    id: Option<u64>,
    /// Until then, another node is assumed to work on the job.
    heartbeat_deadline: Time,
    earliest_start: Time,
    start_count: u32,
    /// This node cannot run the function, and has asked the others for an offer.
    awaits_offer: bool,
}

impl Entry {
    fn new(now: Time, identity: Identity, description: JobDescription) -> Self {
        Self {
            identity,
            description,
            id: None,
            heartbeat_deadline: now + TAKEOVER_DELAY,
            earliest_start: now,
            start_count: 0,
            awaits_offer: false,
        }
    }

    fn delay_start(&mut self, now: Time) {
        let exponent = self.start_count.min(MAX_BACKOFF_EXPONENT);
        self.earliest_start = now + Duration::from_secs(1 << exponent);
    }
}

pub(crate) struct SubmissionTable {
    entries: BTreeMap<Key, Entry>,
    capacity_bytes: u64,
}

impl SubmissionTable {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            entries: BTreeMap::new(),
            capacity_bytes,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Lists the reserved and the pending jobs. A former replica keeps its records for a while, but
    /// learns of no end.
    pub fn iter_jobs(
        &self,
        engine: &Engine<impl Storage>,
    ) -> impl Iterator<Item = (Key, &Identity, &JobDescription)> {
        let entries = (self.entries.iter()).filter(|(key, _)| engine.is_replica(**key));
        entries.map(|(key, entry)| (*key, &entry.identity, &entry.description))
    }

    /// Lists the keys and the identifiers of the pending jobs.
    pub fn iter_ids(&self, engine: &Engine<impl Storage>) -> impl Iterator<Item = (Key, u64)> {
        let entries = (self.entries.iter()).filter(|(key, _)| engine.is_replica(**key));
        entries.filter_map(|(key, entry)| Some((*key, entry.id?)))
    }

    /// Only a read of the register shows that the job has not ended since.
    pub fn find_pending(&self, key: Key, engine: &Engine<impl Storage>) -> Option<&JobDescription> {
        let entry = self.entries.get(&key)?;
        (entry.id.is_some() && engine.is_replica(key)).then_some(&entry.description)
    }

    pub fn is_pending(&self, key: Key, engine: &Engine<impl Storage>) -> bool {
        self.find_pending(key, engine).is_some()
    }

    /// Returns whether `caller` may add a job with inputs of `byte_count`. A caller that already
    /// holds as much as is free may not, so that it cannot fill the table against the others.
    pub fn has_capacity(
        &self,
        caller: u64,
        byte_count: u64,
        engine: &Engine<impl Storage>,
    ) -> bool {
        let (mut free_bytes, mut caller_bytes) = (self.capacity_bytes, 0);
        for (.., description) in self.iter_jobs(engine) {
            let charge = OVERHEAD_BYTES + description.byte_count;
            free_bytes = free_bytes.saturating_sub(charge);
            caller_bytes += charge * u64::from(description.caller == caller);
        }
        OVERHEAD_BYTES + byte_count <= free_bytes && caller_bytes < free_bytes
    }

    pub(super) fn reserve_capacity(
        &mut self,
        now: Time,
        key: Key,
        identity: Identity,
        description: JobDescription,
        engine: &Engine<impl Storage>,
    ) -> Result<(), Rejection> {
        if !self.entries.contains_key(&key) {
            let jobs = self.iter_jobs(engine);
            let input_bytes: u64 = jobs.map(|(.., other)| other.byte_count).sum();
            let disk_limit = engine.get_storage().get_free_bytes() / FREE_BYTES_PER_INPUT_BYTE;
            if !self.has_capacity(description.caller, description.byte_count, engine)
                || input_bytes + description.byte_count >= disk_limit
            {
                return Err(Rejection::NoCapacity);
            }
            (self.entries).insert(key, Entry::new(now, identity, description));
        }
        self.record_heartbeat(now, key);
        Ok(())
    }

    pub(super) fn release_reservation(&mut self, key: Key) {
        if (self.entries.get(&key)).is_some_and(|entry| entry.id.is_none()) {
            self.entries.remove(&key);
        }
    }

    /// This node's disk has a pending record.
    pub fn add_job(
        &mut self,
        now: Time,
        key: Key,
        identity: Identity,
        id: u64,
        description: JobDescription,
    ) {
        let entry = (self.entries.entry(key))
            .or_insert_with(|| Entry::new(now, identity, description.clone()));
        (entry.id, entry.description) = (Some(id), description);
    }

    pub fn remove_job(&mut self, key: Key) {
        self.entries.remove(&key);
    }

    pub(super) fn record_heartbeat(&mut self, now: Time, key: Key) {
        if let Some(entry) = self.entries.get_mut(&key) {
            (entry.heartbeat_deadline, entry.awaits_offer) = (now + TAKEOVER_DELAY, false);
        }
    }

    /// This node's job of `key` has ended without an outcome.
    pub fn record_failure(&mut self, now: Time, key: Key) {
        if let Some(entry) = (self.entries.get_mut(&key)).filter(|entry| entry.id.is_some()) {
            entry.heartbeat_deadline = now;
            entry.delay_start(now);
        }
    }

    /// Returns whether this node has the job, and so must find another that can run it.
    pub fn await_offer(&mut self, key: Key) -> bool {
        let entry = self.entries.get_mut(&key);
        entry.map(|entry| entry.awaits_offer = true).is_some()
    }

    /// Returns the jobs to assign to a node that has offered to run the version `name`.
    pub fn take_offer(&mut self, now: Time, name: VersionName<'_>) -> Vec<Identity> {
        let waiting = self.entries.values_mut().filter(|entry| {
            entry.awaits_offer && VersionName::from_identity(entry.identity.as_ref()) == name
        });
        let assign = |entry: &mut Entry| {
            (entry.heartbeat_deadline, entry.awaits_offer) = (now + TAKEOVER_DELAY, false);
            entry.identity.clone()
        };
        waiting.map(assign).collect()
    }

    /// Forgets the abandoned reservations, and returns the jobs to start. With `checks_outcomes`, they
    /// include those for which a call has saved an outcome, since that may expire during their delay.
    pub(super) fn select_due_jobs(
        &mut self,
        now: Time,
        engine: &Engine<impl Storage>,
        register: &RegisterClient,
        checks_outcomes: bool,
    ) -> Vec<Identity> {
        let mut identities = Vec::new();
        self.entries.retain(|key, entry| {
            let is_idle = entry.heartbeat_deadline <= now;
            let Some(id) = entry.id else {
                return !is_idle;
            };
            let is_due = register.is_cancelled(id)
                || is_idle
                    && (entry.earliest_start <= now
                        || checks_outcomes && engine.has_local_outcome(*key));
            if is_due && engine.is_replica(*key) && !register.has_request(*key) {
                entry.delay_start(now);
                entry.start_count += 1;
                identities.push(entry.identity.clone());
            }
            true
        });
        identities
    }
}
