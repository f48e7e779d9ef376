//! The part of a compute node that serves requests. It exists once the node has an incarnation.
//!
//! Its parts own their state, and borrow others only as parameters. The methods here move each job
//! from one [`Phase`] to the next, and are the only code that connects the parts.

mod acceptance;
mod admission;
mod cancellation;
mod cancellation_rounds;
mod claims;
mod cutoffs;
mod delayed_calls;
mod execution;
mod fencing;
mod handoff;
mod load;
mod orphans;
mod phases;
mod queries;
mod query_routing;
mod queueing;
mod references;
mod reruns;
mod routers;
mod stealing;
mod submitted_jobs;
mod sweep;
mod uploads;

use std::collections::{BTreeSet, VecDeque};

use nearfield_membership::Step;
use nearfield_membership::function::{FunctionClass, FunctionConfig};
use nearfield_replication::{Engine, Storage, SyncId};
use nearfield_wire::transfer::send_to;
use nearfield_wire::{Key, Outbox, Sha256Digest, Time};

use crate::announcer::Announcer;
use crate::cancellations::CancellationTable;
use crate::catalog::Catalog;
use crate::checkpoints::CheckpointTable;
use crate::inputs::{InputStore, SharedReads};
use crate::interest_ages::InterestAges;
use crate::isolated_reruns::IsolatedReruns;
use crate::job::Phase;
use crate::job_table::JobTable;
use crate::load::LoadMonitor;
use crate::lookup_batches::LookupBatches;
use crate::package_directory::PackageDirectory;
use crate::queries::Queries;
use crate::replier::Replier;
use crate::rerun_gate::RerunGate;
use crate::scaler::{PoolState, Scaler, SurveyContext};
use crate::scheduler::Scheduler;
use crate::submissions::Submissions;
use crate::work_stealer::WorkStealer;
use crate::{Action, ComputeConfig, RedundancyStatus, RunningExecution, Statistics};

/// Answers routers' Interests, and runs the functions whose claims it wins.
pub struct Executor<S> {
    pub(crate) engine: Engine<S>,
    pub(crate) actions: VecDeque<Action>,
    /// Reconfiguration steps that the membership agent has not yet taken.
    pub(crate) steps: Vec<Step>,
    pub(crate) catalog: Catalog,
    pub(crate) scheduler: Scheduler,
    jobs: JobTable,
    inputs: InputStore,
    interest_ages: InterestAges,
    reads: SharedReads,
    pub(crate) replier: Replier,
    work_stealer: WorkStealer,
    scaler: Scaler,
    queries: Queries,
    cancellations: CancellationTable,
    submissions: Submissions,
    /// The jobs that may have a waiter with `Method::Submit`.
    unanswered_submit_keys: BTreeSet<Key>,
    packages: PackageDirectory,
    pub(crate) load: LoadMonitor,
    rerun_gate: RerunGate,
    checkpoints: CheckpointTable,
    isolated_reruns: IsolatedReruns,
    claim_deadline: Time,
    last_batch_at: Time,
    lookup_batches: LookupBatches,
    next_sweep: Option<Time>,
    pub(crate) announcer: Announcer,
}

impl<S: Storage> Executor<S> {
    pub(crate) fn new(
        config: &ComputeConfig,
        catalog: Catalog,
        scheduler: Scheduler,
        mut engine: Engine<S>,
        cancellations: CancellationTable,
    ) -> Self {
        engine.set_work_spawner(config.work_spawner.clone());
        let (settings, descriptor) = (&config.settings, &config.descriptor);
        Self {
            engine,
            actions: VecDeque::new(),
            steps: Vec::new(),
            catalog,
            scheduler,
            jobs: JobTable::new(
                &descriptor.name,
                config.seed,
                settings.max_pending_identities,
            ),
            inputs: InputStore::new(settings, config.work_spawner.clone()),
            replier: Replier::new(descriptor.name.clone(), settings.result_memory_bytes),
            work_stealer: WorkStealer::new(descriptor.name.clone(), descriptor.zone.clone()),
            scaler: Scaler::default(),
            interest_ages: InterestAges::default(),
            reads: SharedReads::default(),
            queries: Queries::default(),
            cancellations,
            submissions: Submissions::new(settings.submission_memory_bytes),
            unanswered_submit_keys: BTreeSet::new(),
            packages: PackageDirectory::default(),
            load: LoadMonitor::default(),
            rerun_gate: RerunGate::default(),
            checkpoints: CheckpointTable::default(),
            isolated_reruns: IsolatedReruns::default(),
            claim_deadline: Time::ZERO,
            lookup_batches: LookupBatches::default(),
            last_batch_at: Time::ZERO,
            next_sweep: None,
            announcer: Announcer::new(config),
        }
    }

    pub fn get_engine(&self) -> &Engine<S> {
        &self.engine
    }

    pub fn get_engine_mut(&mut self) -> &mut Engine<S> {
        &mut self.engine
    }

    /// The sync `id`, and so every earlier one, has completed.
    pub fn handle_sync_completed(&mut self, now: Time, id: SyncId) {
        self.engine.handle_sync_completed(now, id);
    }

    /// Returns the declaration of an [`Execution`](crate::Execution)'s function.
    pub fn get_installed(&self, function_index: usize) -> &FunctionConfig {
        self.catalog.get_installed(function_index)
    }

    /// Describes the workers of an installed function that are not ready. From the first call on, the
    /// node asks for workers with [`Action::StartWorkers`].
    pub fn set_pool_state(&mut self, function_index: usize, state: PoolState) {
        let config = self.catalog.get_installed(function_index);
        self.scheduler.register_function(function_index, config);
        (self.scaler).set_pool_state(
            function_index,
            state,
            &self.replier.node_name,
            &self.catalog,
        );
        self.load.request_check();
    }

    /// Tells the other compute nodes whether this one has synced the package `digest`.
    pub fn set_package_stored(
        &mut self,
        digest: Sha256Digest,
        is_stored: bool,
        out: &mut impl Outbox,
    ) {
        self.packages.set_stored(digest, is_stored, out);
    }

    /// Lists the names of the connected nodes that have synced the package `digest`.
    pub fn list_package_holders(&self, digest: &Sha256Digest) -> Vec<String> {
        self.packages.list_holders(&self.engine, digest)
    }

    pub fn get_redundancy_status(&self) -> RedundancyStatus {
        RedundancyStatus::new(self.engine.get_map())
    }

    pub(crate) fn is_witness(&self) -> bool {
        self.engine.get_map()[self.engine.get_incarnation().node].is_witness
    }

    pub fn count_jobs(&self) -> usize {
        self.jobs.count_jobs()
    }

    /// Returns whether a job may still start, or has not finished, an execution of the function.
    pub fn has_jobs_for_function(&self, function_index: usize) -> bool {
        let mut jobs = self.jobs.iter_jobs();
        jobs.any(|(_, job)| job.phase.get_function_index() == Some(function_index))
    }

    /// Takes time in proportion to the number of jobs.
    pub fn get_statistics(&self) -> Statistics {
        let executions = self
            .jobs
            .iter_jobs()
            .filter_map(|(_, job)| match &job.phase {
                Phase::Running(running) => Some(RunningExecution {
                    identity: job.identity.clone(),
                    attempt: running.attempt,
                    started_at: job.phase_started_at,
                    fraction: job.fraction,
                }),
                _ => None,
            });
        Statistics {
            short_slots: self.scheduler.get_usage(FunctionClass::Short),
            long_slots: self.scheduler.get_usage(FunctionClass::Long),
            job_count: self.jobs.count_jobs(),
            submission_count: self.submissions.table.iter_jobs(&self.engine).count(),
            transfer_bytes: self.inputs.get_used_bytes() + self.replier.get_held_bytes(),
            checkpoint_bytes: self.checkpoints.count_bytes() as u64,
            counters: self.replier.counters,
            executions: executions.collect(),
        }
    }

    /// Counts the jobs that wait for a worker of one function, in linear time.
    pub fn count_queued_jobs(&self, function_index: usize) -> usize {
        let is_queued = |phase: &Phase| matches!(phase, Phase::Queued(work) if work.function_index == function_index);
        self.jobs
            .iter_jobs()
            .filter(|(_, job)| is_queued(&job.phase))
            .count()
    }

    /// No router moves a confirmed cancellation to another node, so its coordinator must stay.
    pub(crate) fn may_exit(&self) -> bool {
        self.has_finished_work()
            && !self.queries.has_cancellation()
            && !self.submissions.register.has_update()
    }

    /// Returns whether an exit now would lose no execution, result in transfer or package.
    fn has_finished_work(&self) -> bool {
        !self.engine.has_unfinished_claims()
            && self.replier.get_held_bytes() == 0
            && !self.packages.is_handover_pending(&self.engine)
    }

    pub(crate) fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        self.engine.handle_timeout(now);
        self.inputs.fetcher.handle_timeout(now, &mut send_to(out));
        self.replier.offers.handle_timeout(now);
        if !self.announcer.is_draining() {
            self.queries.prolong_confirmations(now, out);
        }
        self.queries.handle_timeout(now);
        if self
            .checkpoints
            .poll_timeout()
            .is_some_and(|time| time <= now)
        {
            (self.checkpoints).purge_checkpoints(now, self.engine.get_map());
        }
        if self.next_sweep.is_some_and(|time| time <= now) {
            self.sweep_jobs(now, out);
        }
    }

    pub(crate) fn poll_timeout(&self) -> Time {
        [
            self.next_sweep,
            self.checkpoints.poll_timeout(),
            self.scheduler.poll_timeout(self.last_batch_at),
            Some(self.work_stealer.get_balancing_time()),
            self.scaler.poll_timeout(),
            self.queries.poll_timeout(),
            self.lookup_batches.poll_timeout(),
            self.rerun_gate.poll_timeout(),
            self.inputs.fetcher.poll_timeout(),
            self.replier.offers.poll_timeout(),
        ]
        .into_iter()
        .flatten()
        .fold(self.engine.poll_timeout(), Time::min)
    }

    /// Advances jobs as far as their grants, until none can advance without another input.
    pub(crate) fn process_events(&mut self, now: Time, out: &mut impl Outbox) {
        self.detect_pause(now, out);
        loop {
            if let Some(event) = self.engine.poll_event() {
                self.handle_engine_event(now, event, out);
            } else if let Some(event) = self.inputs.fetcher.poll_event() {
                self.handle_fetch_event(now, event, out);
            } else if let Some(conclusion) = self.submissions.register.poll_conclusion() {
                self.handle_conclusion(now, conclusion, out);
            } else if let Some(query) = self.queries.poll_finished_query() {
                self.finish_query(now, query, out);
            } else if let Some(key) = self.rerun_gate.pop_due_rerun(now) {
                self.readmit_job(now, key, out);
            } else if let Some(key) = self.scheduler.select_job_to_claim(now) {
                self.start_claim(now, key, out);
            } else if !self.resume_isolated_rerun(now) {
                return;
            }
        }
    }

    /// Starts runs only now, so that all the grants of one batch of events can share a worker.
    pub(crate) fn handle_batch_end(&mut self, now: Time, out: &mut impl Outbox) {
        self.detect_pause(now, out);
        self.last_batch_at = now;
        while let Some(id) = self.lookup_batches.find_expired_batch(now) {
            self.finish_lookup_batch(now, id, &[], out);
        }
        self.lookup_batches.send_due_batches(now, out);
        loop {
            self.process_events(now, out);
            if let Some((run_id, members)) = self.scheduler.start_run(now) {
                self.start_executions(now, run_id, &members, out);
            } else if let Some(succession) = self.scheduler.add_successor(now) {
                self.start_successor(now, succession, out);
            } else if let Some(key) = self.scheduler.find_expired_grant(now) {
                self.readmit_job(now, key, out);
            } else if !self.end_expired_overflow(now, out) {
                break;
            }
        }
        self.balance_load(now, out);
        self.answer_submitters(now, out);
        self.process_events(now, out);
        while let Some(key) = self.scheduler.select_remaining_job(now) {
            self.start_claim(now, key, out);
            self.process_events(now, out);
        }
        let mut context = SurveyContext {
            can_claim: self.can_claim(now),
            catalog: &self.catalog,
            scheduler: &self.scheduler,
            work_stealer: &self.work_stealer,
            actions: &mut self.actions,
        };
        self.scaler.advance_surveys(now, &mut context, out);
        self.report_load(now, out);
        self.inform_requesters(now, out);
        self.engine.handle_batch_end(now, out);
    }
}
