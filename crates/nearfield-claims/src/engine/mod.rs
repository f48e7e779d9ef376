//! The engine that a compute node embeds: its inputs, its timers and the dispatch of messages.

mod calls;
mod catch_up;
mod claim_messages;
mod downloads;
mod gaps;
mod hedging;
mod latencies;
mod links;
mod maintenance;
mod membership;
mod notices;
mod operations;
mod reconfiguration;
mod report;

mod search;
mod uploads;
mod wakeup;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use nearfield_control::{ClusterMap, CopysetId, Incarnation, NodeId};
use nearfield_wire::{FaceId, Outbox, Time, decode_message};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use report::{GrantReport, KeyReport, OutcomeReport, Statistics};

pub use search::{Match, SearchPage};
use wakeup::Wakeup;

use crate::ballot::BallotClock;
use crate::database::{Database, StorageResult};
use crate::limits::{MAINTENANCE_INTERVAL, MAX_SYNC_DELAY, TIMER_GRANULARITY};
use crate::message::Message;
use crate::operation::Action;
use crate::replica::Replica;
use crate::topology::Topology;
use crate::{Event, KeyMap, OpenError, Settings, Storage, StorageError, SyncId};

/// The pause between two windows of segments that a node transfers to or from its own disk.
const BULK_LOOPBACK_PAUSE: Duration = Duration::from_micros(50);

/// The coordinator and the replica of one incarnation.
///
/// After any input, drain [`poll_event`](Self::poll_event). Nothing is sent until
/// [`handle_batch_end`](Self::handle_batch_end).
pub struct Engine<S> {
    settings: Settings,
    topology: Topology,
    replica: Replica<S>,
    links: links::Links,
    latencies: latencies::Latencies,
    clock: BallotClock,
    operations: KeyMap<operations::Entry>,
    /// The number of operations that hold a claim or may still send one.
    claiming_count: usize,
    claim_deadline: Time,
    /// Reused by every operation, and empty between calls.
    actions: Vec<Action>,
    /// Those of claims, then those of stores.
    hedges: [hedging::HedgeQueue; 2],
    /// Messages that wait for a sync.
    unsynced_messages: Vec<(SyncId, NodeId, Message)>,
    /// When to sync the writes that nothing waits for.
    sync_deadline: Time,
    downloads: downloads::Downloads,
    uploads: uploads::Uploads,
    transient_errors: notices::TransientErrors,
    catch_up: catch_up::CatchUp,
    gaps: gaps::Gaps,
    /// Since when each copyset has had no quorum of voters in the map.
    outage_starts: BTreeMap<CopysetId, Time>,
    steps: reconfiguration::Steps,
    maintenance: maintenance::Maintenance,
    events: VecDeque<Event>,
    counters: Statistics,
    random: SmallRng,
    now: Time,
    wakeup: Wakeup,
    storage_error: Option<StorageError>,
}

impl<S: Storage> Engine<S> {
    /// Opens `storage` for `incarnation`, which must be later than any that has used it.
    pub fn new(
        now: Time,
        storage: S,
        incarnation: Incarnation,
        map: Arc<ClusterMap>,
        settings: Settings,
        seed: u64,
    ) -> Result<Self, OpenError> {
        let mut database = Database::open(storage, &map, incarnation)?;
        database.store_map(&map, None)?;
        let mut random = SmallRng::seed_from_u64(seed);
        // A random phase keeps the nodes of one host from polling at the same instant.
        let maintenance_time = now + MAINTENANCE_INTERVAL.mul_f64(random.random());
        let mut engine = Self {
            settings,
            gaps: gaps::Gaps::load(now, incarnation, &map, &database)?,
            topology: Topology::new(incarnation, map),
            replica: Replica::load(database)?,
            links: links::Links::new(incarnation.node),
            latencies: latencies::Latencies::default(),
            clock: BallotClock::new(incarnation),
            operations: KeyMap::default(),
            claiming_count: 0,
            claim_deadline: Time::ZERO,
            actions: Vec::new(),
            hedges: Default::default(),
            unsynced_messages: Vec::new(),
            sync_deadline: Time::MAX,
            downloads: downloads::Downloads::new(),
            uploads: uploads::Uploads::default(),
            transient_errors: notices::TransientErrors::default(),
            catch_up: catch_up::CatchUp::new(incarnation),
            outage_starts: BTreeMap::new(),
            steps: reconfiguration::Steps::default(),
            maintenance: maintenance::Maintenance::new(maintenance_time),
            events: VecDeque::new(),
            counters: Statistics::default(),
            random,
            now,
            wakeup: Wakeup(now),
            storage_error: None,
        };
        engine.apply_map(None)?;
        Ok(engine)
    }

    /// Allows new claims before `deadline` only. It is [`Time::ZERO`] at first, and for a drain.
    pub fn set_claim_deadline(&mut self, deadline: Time) {
        self.claim_deadline = deadline;
    }

    /// Returns whether the node holds a claim or is about to send one. The kill timer must then be
    /// armed before [`handle_batch_end`](Self::handle_batch_end).
    pub fn holds_claims(&self) -> bool {
        self.claiming_count > 0
    }

    /// Handles the payload of a message on the Replica channel.
    pub fn handle_message(&mut self, now: Time, face: FaceId, payload: &[u8]) {
        let Some(node) = self.links.record_arrival(face) else {
            return;
        };
        let Ok((generation, message)) = decode_message(payload) else {
            self.counters.malformed_messages += 1;
            return;
        };
        let sender = Incarnation::new(node, generation);
        if !self.topology.is_dead(sender) {
            self.process_input(now, |engine| engine.dispatch_message(sender, message));
        }
    }

    /// Reports that the sync `id`, and so every earlier one, has completed.
    pub fn handle_sync_completed(&mut self, now: Time, id: SyncId) {
        self.process_input(now, |engine| {
            engine.replica.database.complete_sync(id);
            for (_, node, message) in engine
                .unsynced_messages
                .extract_if(.., |(sync, ..)| *sync <= id)
            {
                engine.links.send(node, message);
            }
            engine.advance_steps()
        });
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if now < self.wakeup.0 {
            return;
        }
        self.wakeup = Wakeup(Time::MAX);
        self.process_input(now, |engine| {
            engine.links.release_bulk_loopback();
            if engine.wakeup.check_deadline(now, engine.sync_deadline) {
                engine.replica.database.schedule_sync();
            }
            // Maintenance drives operations, which would reschedule their expired deadlines.
            engine.expire_operation_timers()?;
            engine.run_maintenance()?;
            engine.expire_download_timers()?;
            engine.expire_upload_timers();
            engine
                .gaps
                .permits
                .end_unneeded_permits(now, &engine.topology, &mut engine.links);
            engine.gaps.permits.schedule_check(now, &mut engine.wakeup);
            engine.advance_pulls();
            engine.advance_steps()
        });
    }

    /// Writes the log, then sends the messages of the batch.
    pub fn handle_batch_end(&mut self, now: Time, out: &mut impl Outbox) {
        self.process_input(now, |engine| {
            engine.send_overdue_requests();
            engine.replica.database.flush()?;
            engine.sync_deadline = if engine.replica.database.has_uncovered_writes {
                let deadline = (now + MAX_SYNC_DELAY).round_up(TIMER_GRANULARITY);
                engine.wakeup.schedule(engine.sync_deadline.min(deadline))
            } else {
                Time::MAX
            };
            engine.counters.messages_sent += engine.links.flush(&engine.topology, out);
            Ok(())
        });
    }

    pub fn poll_timeout(&self) -> Time {
        self.wakeup.0
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Returns the failure that has stopped the engine. The process must then exit.
    pub fn get_storage_error(&self) -> Option<&StorageError> {
        self.storage_error.as_ref()
    }

    pub fn get_storage(&self) -> &S {
        &self.replica.database.storage
    }

    pub fn get_storage_mut(&mut self) -> &mut S {
        &mut self.replica.database.storage
    }

    pub fn into_storage(self) -> S {
        self.replica.database.storage
    }

    /// Runs `handle` and the messages that it makes this node send to itself.
    fn process_input(&mut self, now: Time, handle: impl FnOnce(&mut Self) -> StorageResult) {
        if self.storage_error.is_some() {
            return;
        }

        (self.now, self.replica.lifetimes.now) = (now, now);
        let mut result = handle(self);
        while result.is_ok()
            && let Some(message) = self.links.pop_loopback()
        {
            result = self.dispatch_message(self.topology.local, message);
        }
        if self.links.has_bulk_loopback() {
            self.wakeup.schedule(now + BULK_LOOPBACK_PAUSE);
        }
        self.storage_error = result.err();
    }

    fn dispatch_message(&mut self, sender: Incarnation, message: Message) -> StorageResult {
        match message {
            Message::Claim(key, message) => self.handle_claim_message(sender, key, message),
            Message::ThirdCopy(key, request) => {
                self.replica
                    .store_third_copy(&mut self.topology, key, &request)
            }
            Message::Progress { key, fraction } => {
                self.handle_progress(sender.node, key, fraction);
                Ok(())
            }
            Message::Segment(key, body, message) => {
                self.handle_segment_message(sender.node, key, body, message)
            }
            Message::CatchUp(id, message) => self.handle_catch_up_message(sender, id, message),
            Message::Step(step, message) => self.handle_step_message(sender, step, message),
            Message::Gap(gap, number, message) => {
                self.handle_gap_message(sender.node, gap, number, message)
            }
            Message::Notice(key, notice) => self.handle_notice(key, notice),
            Message::Upload(key, message) => {
                self.handle_upload_message(sender.node, key, message);
                Ok(())
            }
        }
    }

    fn send_after_sync(&mut self, sync: SyncId, node: NodeId, message: Message) {
        if self.replica.database.is_synced(sync) {
            self.links.send(node, message);
        } else {
            self.replica.database.require_sync(sync);
            self.unsynced_messages.push((sync, node, message));
        }
    }
}
