//! The part of a compute node that serves requests. It exists once the node has an incarnation.

mod admission;
mod execution;
mod fetching;
mod replies;
mod routers;
mod sweep;
mod tasks;
mod uploads;

use std::collections::VecDeque;

use nearfield_claims::{Engine, Event, Storage, SyncId};
use nearfield_config::{ComputeSettings, FunctionClass};
use nearfield_control::Step;
use nearfield_transfer::{Fetcher, Offers, send_to};
use nearfield_wire::link::Announcement;
use nearfield_wire::{FaceId, Key, Outbox, Time};

use self::admission::Lookup;
use crate::catalog::Catalog;
use crate::inputs::{BlobCache, create_blob_cache};
use crate::job::{Job, Phase};
use crate::overload::OverloadDetector;
use crate::rerun_gate::RerunGate;
use crate::scheduler::Scheduler;
use crate::{Action, ComputeConfig, Counters, HashMap, RunningExecution, Statistics};

/// Answers zone routers' Interests, and runs the functions whose claims it wins.
pub struct Executor<S> {
    pub(crate) engine: Engine<S>,
    pub(crate) actions: VecDeque<Action>,
    /// Reconfiguration steps that the membership agent has not yet taken.
    pub(crate) steps: Vec<Step>,
    pub(crate) catalog: Catalog,
    name: String,
    settings: ComputeSettings,
    scheduler: Scheduler,
    overload: OverloadDetector,
    rerun_gate: RerunGate,
    jobs: HashMap<Key, Job>,
    /// The job of each running execution.
    executions: HashMap<u64, Key>,
    claim_deadline: Time,
    next_sweep: Option<Time>,
    routers: Vec<FaceId>,
    announcement: Announcement,
    fetcher: Fetcher<FaceId, Key>,
    offers: Offers<FaceId>,
    blob_cache: BlobCache,
    /// The total size of all jobs' inputs.
    input_bytes: u64,
    /// The total size of the results of jobs in [`Phase::Hashing`].
    unhashed_result_bytes: u64,
    name_buffer: Vec<u8>,
    counters: Counters,
}

impl<S: Storage> Executor<S> {
    pub(crate) fn new(config: &ComputeConfig, catalog: Catalog, engine: Engine<S>) -> Self {
        let settings = config.settings.clone();
        let limits = config
            .list_installed_functions()
            .into_iter()
            .map(|function| (function.class, function.concurrency));
        Self {
            engine,
            actions: VecDeque::new(),
            steps: Vec::new(),
            name: config.descriptor.name.clone(),
            catalog,
            scheduler: Scheduler::new(&settings, limits),
            overload: OverloadDetector::default(),
            rerun_gate: RerunGate::default(),
            jobs: HashMap::default(),
            executions: HashMap::default(),
            claim_deadline: Time::ZERO,
            next_sweep: None,
            routers: Vec::new(),
            announcement: Announcement {
                short_slots: settings.slots,
                long_slots: settings.long_slots,
                ..Announcement::default()
            },
            fetcher: Fetcher::new(settings.input_memory_bytes, config.work_spawner.clone()),
            offers: Offers::new(settings.result_memory_bytes),
            blob_cache: create_blob_cache(settings.blob_cache_bytes),
            input_bytes: 0,
            unhashed_result_bytes: 0,
            name_buffer: Vec::new(),
            counters: Counters::default(),
            settings,
        }
    }

    pub fn get_engine(&self) -> &Engine<S> {
        &self.engine
    }

    /// The sync `id`, and so every earlier one, has completed.
    pub fn handle_sync_completed(&mut self, now: Time, id: SyncId) {
        self.engine.handle_sync_completed(now, id);
    }

    /// Sets how many of an installed function's workers have started. The node accepts more
    /// executions than that only from a router that has no other node to try.
    pub fn set_ready_workers(&mut self, function_index: usize, ready_count: u32) {
        self.scheduler
            .set_ready_workers(function_index, ready_count);
    }

    pub fn count_jobs(&self) -> usize {
        self.jobs.len()
    }

    /// Takes time in proportion to the number of jobs.
    pub fn get_statistics(&self) -> Statistics {
        let executions = self.jobs.values().filter_map(|job| match job.phase {
            Phase::Running { attempt } => Some(RunningExecution {
                identity: job.identity.clone(),
                attempt,
                started_at: job.phase_started_at,
                fraction: job.fraction,
            }),
            _ => None,
        });
        Statistics {
            short_slots: self.scheduler.get_usage(FunctionClass::Short),
            long_slots: self.scheduler.get_usage(FunctionClass::Long),
            job_count: self.jobs.len(),
            transfer_bytes: self.input_bytes
                + self.fetcher.get_reserved_bytes()
                + self.get_result_bytes(),
            counters: self.counters,
            executions: executions.collect(),
        }
    }

    /// Returns whether an exit now would lose neither an execution nor a result in transfer.
    pub(crate) fn may_exit(&self) -> bool {
        !self.engine.holds_claims() && self.get_result_bytes() == 0
    }

    fn get_result_bytes(&self) -> u64 {
        self.unhashed_result_bytes + self.offers.get_held_bytes()
    }

    pub(crate) fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        self.engine.handle_timeout(now);
        self.fetcher.handle_timeout(now, &mut send_to(out));
        self.offers.handle_timeout(now);
        if self.next_sweep.is_some_and(|time| time <= now) {
            self.sweep_jobs(now, out);
        }
    }

    pub(crate) fn poll_timeout(&self) -> Time {
        [
            self.next_sweep,
            self.rerun_gate.poll_timeout(),
            self.fetcher.poll_timeout(),
            self.offers.poll_timeout(),
        ]
        .into_iter()
        .flatten()
        .fold(self.engine.poll_timeout(), Time::min)
    }

    /// Advances jobs until none can advance without another input.
    pub(crate) fn process_events(&mut self, now: Time, out: &mut impl Outbox) {
        loop {
            // Queued jobs come first, so that a newer job cannot take a slot that has become free.
            if let Some((key, slot)) = self.scheduler.dequeue_runnable_job() {
                get_job(&mut self.jobs, key).slot = Some(slot);
                self.resume_queued_job(now, key, out);
            } else if let Some(event) = self.engine.poll_event() {
                if let Event::NotFound { key } | Event::Saved { key, .. } = &event
                    && let job = &self.jobs[key]
                    && job.phase == Phase::LookingUp
                {
                    self.overload.record_lookup(now, job.phase_started_at);
                }
                self.handle_engine_event(now, event, out);
            } else if let Some(event) = self.fetcher.poll_event() {
                self.handle_fetch_event(now, event, out);
            } else if let Some(key) = self.rerun_gate.pop_due_rerun(now) {
                self.advance_job(now, key, Lookup::Needed, out);
            } else {
                return;
            }
        }
    }
}

/// Takes the table alone, so that the executor's other fields stay usable.
fn get_job(jobs: &mut HashMap<Key, Job>, key: Key) -> &mut Job {
    jobs.get_mut(&key)
        .expect("events and queue entries end with their job")
}
