//! The engine that a compute node embeds.
//!
//! The coordinator, the acceptor, repair, downloads and upload elections each own their state. The
//! engine routes inputs and timers to them, and their results to each other.

mod acceptor;
mod calls;
mod completions;
mod coordinator;
mod deferred_inputs;
mod dispatch;
mod downloads;
mod drain;
mod gaps;
mod jobs;
mod links;
mod membership;
#[cfg(test)]
mod model;
mod reads;
mod repair;
mod report;
mod result_copies;
mod search;
mod shared;
mod uploads;
mod wakeup;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use nearfield_membership::{ClusterMap, Incarnation, NodeId};
use nearfield_wire::{FaceId, Key, Outbox, Time, decode_message};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::acceptor::Acceptor;
use self::coordinator::Coordinator;
use self::deferred_inputs::DeferredInputs;
use self::downloads::Downloads;
use self::drain::ReplicaDrain;
use self::gaps::Polls;
use self::links::Links;
use self::reads::Reads;
use self::repair::Repair;
pub use self::repair::RepairProgress;
pub use self::report::{GrantReport, KeyReport, OutcomeReport, Statistics};
pub use self::search::{Match, OutcomeSearch, ResultSample, SearchPage};
use self::shared::Shared;
use self::uploads::Uploads;
use self::wakeup::Wakeup;
use crate::database::{Database, StorageResult};
use crate::limits::{BACKGROUND_PAUSE, MAINTENANCE_INTERVAL};
use crate::message::{Header, Message};
use crate::topology::Topology;
use crate::{Event, OpenError, Settings, Storage, StorageError, SyncId};

/// The pause between two windows of segments that a node transfers to or from its own disk. It only
/// yields the event loop: a pause that outlasts the batch would last until the next millisecond.
const BULK_LOOPBACK_PAUSE: Duration = Duration::from_micros(1);

/// The coordinator and the replica of one incarnation.
///
/// After any input, drain [`poll_event`](Self::poll_event). Nothing is sent until
/// [`handle_batch_end`](Self::handle_batch_end).
pub struct Engine<S> {
    shared: Shared,
    coordinator: Coordinator,
    acceptor: Acceptor<S>,
    repair: Repair,
    downloads: Downloads,
    uploads: Uploads,
    reads: Reads,
    deferred_inputs: DeferredInputs,
    /// The other nodes whose lookups and claims the acceptor has answered in this batch.
    requesters: Vec<(Key, NodeId, bool)>,
    drain: ReplicaDrain,
    next_maintenance: Time,
    next_deletion: Time,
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
        let database = Database::open(storage, &map, incarnation)?;
        let mut random = SmallRng::seed_from_u64(seed);
        // A random phase keeps the nodes of one host from polling at the same instant.
        let maintenance_time = now + MAINTENANCE_INTERVAL.mul_f64(random.random());
        let mut engine = Self {
            coordinator: Coordinator::new(incarnation, settings, random),
            repair: Repair::new(incarnation, Polls::load(now, incarnation, &map, &database)?),
            acceptor: Acceptor::load(now, database)?,
            shared: Shared {
                now,
                topology: Topology::new(incarnation, map),
                links: Links::new(incarnation.node),
                wakeup: Wakeup(now),
                events: VecDeque::new(),
                counters: Statistics::default(),
            },
            downloads: Downloads::default(),
            uploads: Uploads::default(),
            reads: Reads::new(None),
            deferred_inputs: DeferredInputs::default(),
            requesters: Vec::new(),
            drain: ReplicaDrain::default(),
            next_maintenance: maintenance_time,
            next_deletion: maintenance_time,
            storage_error: None,
        };
        engine.apply_map(None)?;
        Ok(engine)
    }

    /// Allows new claims before `deadline` only. It is [`Time::ZERO`] at first, and for a drain.
    pub fn set_claim_deadline(&mut self, deadline: Time) {
        self.coordinator.claim_deadline = deadline;
    }

    /// From `time` on, the node sends nothing for its claims, since the map may declare it dead.
    pub fn set_stop_time(&mut self, time: Time) {
        self.coordinator.stop_time = time;
    }

    /// Returns whether the node holds a claim or is about to send one. Until the stop time, the kill
    /// timer must then be armed before [`handle_batch_end`](Self::handle_batch_end).
    pub fn holds_claims(&self) -> bool {
        self.coordinator.holds_claims()
    }

    /// Handles the payload of a message on the Replica channel.
    pub fn handle_message(&mut self, now: Time, face: FaceId, payload: &[u8]) {
        let Some(node) = self.shared.links.record_arrival(face) else {
            return;
        };
        let Ok((header, message)) = decode_message::<(Header, Message)>(payload) else {
            self.shared.counters.malformed_messages += 1;
            return;
        };
        let sender = Incarnation::new(node, header.generation);
        if !self.shared.topology.is_dead(sender) {
            let positions = &mut self.acceptor.replica.database.map_positions;
            positions.record_peer_position(header.map_version, header.branch);
            self.process_input(now, |engine| engine.dispatch_or_defer(sender, message));
        }
    }

    /// Reports that the sync `id`, and so every earlier one, has completed. After a
    /// [`Storage::prefetch`] has completed, the driver repeats the latest `id`.
    pub fn handle_sync_completed(&mut self, now: Time, id: SyncId) {
        self.process_input(now, |engine| {
            engine
                .acceptor
                .handle_sync_completed(&mut engine.shared, id);
            engine.retry_deferred_inputs()?;
            engine.run_repair(|repair, context| repair.advance_steps(context))
        });
    }

    /// Returns whether the next completed sync should be reported at once. If not, all that waits
    /// for it also waits for another node, and the driver may report it with the next input.
    pub fn needs_sync_wakeup(&self) -> bool {
        let local = self.shared.topology.local;
        let can_wait = |(node, message): (NodeId, &Message)| match message {
            Message::Claim(key, _) if node == local.node => (self.coordinator.get_operation(*key))
                .is_some_and(|operation| operation.awaits_first_remote_vote(local)),
            _ => false,
        };
        !self.drain.has_synced_leave(&self.acceptor.replica.database)
            || self.repair.has_steps()
            || !self.acceptor.iter_unsynced_messages().all(can_wait)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if now < self.shared.wakeup.0 {
            return;
        }
        self.shared.wakeup = Wakeup(Time::MAX);
        self.process_input(now, |engine| {
            engine.shared.links.release_bulk_loopback();
            engine.acceptor.handle_timeout(&mut engine.shared);
            // Maintenance drives operations, which would reschedule their expired deadlines.
            engine.coordinator.handle_timeout(&mut engine.shared);
            engine.retry_deferred_inputs()?;
            engine.run_maintenance()?;
            engine.reads.handle_timeout(&mut engine.shared);
            engine.downloads.expire_download_timers(&mut engine.shared);
            engine.uploads.expire_upload_timers(&mut engine.shared);
            engine.run_repair(|repair, context| {
                repair.advance_pulls(context);
                repair.advance_steps(context)
            })
        });
    }

    /// Writes the log, then sends the messages of the batch.
    pub fn handle_batch_end(&mut self, now: Time, out: &mut impl Outbox) {
        self.process_input(now, |engine| {
            engine.requesters.clear();
            engine.coordinator.send_overdue_requests(&mut engine.shared);
            for (observer, message) in engine.repair.polls.drain_announcements() {
                engine
                    .acceptor
                    .send_when_durable(&mut engine.shared, observer, message);
            }
            engine.acceptor.flush_writes(&mut engine.shared)?;
            let latest_position = engine.acceptor.replica.database.map_positions.latest;
            engine.shared.counters.messages_sent +=
                engine
                    .shared
                    .links
                    .flush(&engine.shared.topology, latest_position, out);
            Ok(())
        });
    }

    pub fn poll_timeout(&self) -> Time {
        self.shared.wakeup.0
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        let job_events = self.acceptor.replica.database.job_events.drain(..);
        self.shared.events.extend(job_events.map(Event::Job));
        self.shared.events.pop_front()
    }

    /// Returns another node that has looked up or claimed a key in this batch, and whether it claims a
    /// rerun. A message that is sent to it before the batch ends precedes this replica's vote.
    pub fn poll_requester(&mut self) -> Option<(Key, NodeId, bool)> {
        self.requesters.pop()
    }

    /// Returns the failure that has stopped the engine. The process must then exit.
    pub fn get_storage_error(&self) -> Option<&StorageError> {
        self.storage_error.as_ref()
    }

    pub fn get_storage(&self) -> &S {
        &self.acceptor.replica.database.storage
    }

    pub fn get_storage_mut(&mut self) -> &mut S {
        &mut self.acceptor.replica.database.storage
    }

    pub fn into_storage(self) -> S {
        self.acceptor.replica.database.storage
    }

    /// Runs `handle` and all that follows from it on this node.
    fn process_input(&mut self, now: Time, handle: impl FnOnce(&mut Self) -> StorageResult) {
        if self.storage_error.is_some() {
            return;
        }
        (self.shared.now, self.acceptor.replica.lifetimes.now) = (now, now);
        self.storage_error = handle(self).and_then(|()| self.drain_local_work()).err();
        if self.shared.links.has_bulk_loopback() {
            self.shared.wakeup.schedule(now + BULK_LOOPBACK_PAUSE);
        }
    }

    fn drain_local_work(&mut self) -> StorageResult {
        loop {
            if let Some((key, operation_result)) = self.coordinator.operation_results.pop_front() {
                self.handle_operation_result(key, operation_result)?;
            } else if let Some(key) = self.coordinator.last_attempts.pop() {
                self.index_last_attempt(key)?;
            } else if let Some((id, download)) = self.downloads.finished.pop() {
                self.handle_finished_download(id, download)?;
            } else if let Some(message) = self.shared.links.pop_loopback() {
                self.dispatch_or_defer(self.shared.topology.local, message)?;
            } else {
                return Ok(());
            }
        }
    }

    fn run_repair<T>(&mut self, run: impl FnOnce(&mut Repair, &mut repair::Context<S>) -> T) -> T {
        let mut context = repair::Context {
            shared: &mut self.shared,
            replica: &mut self.acceptor.replica,
            downloads: &mut self.downloads,
            coordinator: &self.coordinator,
        };
        run(&mut self.repair, &mut context)
    }

    fn run_maintenance(&mut self) -> StorageResult {
        let (now, shared) = (self.shared.now, &mut self.shared);
        if shared.wakeup.check_deadline(now, self.next_maintenance) {
            self.next_maintenance = shared.wakeup.schedule(now + MAINTENANCE_INTERVAL);
            shared.links.close_silent_faces();
            self.uploads.maintain_upload_announcements(shared);
            self.coordinator
                .drive_all_operations(shared, |operation, context| {
                    operation.repeat_held_claim(context)
                });
            self.acceptor.run_maintenance(shared);
            self.drain.query_dependent_holders(shared);
            self.run_repair(|repair, context| repair.run_maintenance(context))?;
            self.acceptor.replica.end_finished_jobs()?;
            (self.acceptor.replica).update_crashed_grants(&self.shared.topology.map)?;
        }
        if self.shared.wakeup.check_deadline(now, self.next_deletion) {
            let has_more = self
                .run_repair(|repair, context| repair.remove_unused_shards(context))?
                | self.acceptor.replica.expire_outcomes()?
                | self.acceptor.replica.sweep_outcomes()?;
            let next_deletion = if has_more {
                now + BACKGROUND_PAUSE
            } else {
                self.next_maintenance
            };
            self.next_deletion = self.shared.wakeup.schedule(next_deletion);
        }
        Ok(())
    }
}
