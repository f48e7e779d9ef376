//! The endpoint that joins the membership agent to the executor, and dispatches frames by role.

use std::collections::VecDeque;

use nearfield_membership::function::FunctionConfig;
use nearfield_membership::{Agent, AgentAction, AgentConfig, RolloutReport, VersionProposal};
use nearfield_replication::{
    Engine, OpenError, Storage, is_salvaged, read_age_report, read_disk_label,
    read_left_generation, read_outcome_position, read_stored_map,
};
use nearfield_wire::{
    Channel, Endpoint, FaceId, Frame, Outbox, Packet, Peer, Role, Sha256Digest, Time,
};

use crate::cancellations::CancellationTable;
use crate::catalog::{Catalog, propose_versions};
use crate::peers::Peers;
use crate::scheduler::Scheduler;
use crate::settings::ComputeConfig;
use crate::{Action, Executor, ExitReason};

/// The parts of the executor that exist before the node has an incarnation.
struct Startup<S> {
    storage: S,
    catalog: Catalog,
    scheduler: Scheduler,
}

/// One incarnation of a compute node.
pub struct ComputeNode<S> {
    config: ComputeConfig,
    agent: Agent,
    /// `None` once the executor has taken it.
    startup: Option<Startup<S>>,
    executor: Option<Executor<S>>,
    peers: Peers,
    kill_timer: Option<Time>,
    /// When to kill the claims' workers, unless that time has passed or the node has no claim.
    stop_timer: Option<Time>,
    has_moved_shards: bool,
    has_exited: bool,
    actions: VecDeque<Action>,
}

impl<S: Storage> ComputeNode<S> {
    pub fn new(now: Time, config: ComputeConfig, storage: S) -> Result<Self, ExitReason> {
        let disk_label = read_disk_label(&storage).map_err(convert_open_error)?;
        let agent_config = AgentConfig {
            descriptor: config.descriptor.clone(),
            controllers: config.controllers.clone(),
            launch: config.launch,
            dead_host_locks: config.dead_host_locks.clone(),
            is_salvaged: disk_label.is_none() && is_salvaged(&storage)?,
            left_generation: read_left_generation(&storage).map_err(convert_open_error)?,
            disk_label,
            stored_age: read_age_report(&storage).map_err(convert_open_error)?,
            stored_map: read_stored_map(&storage).map_err(convert_open_error)?,
        };
        let mut agent = Agent::new(agent_config, now);
        agent.record_outcome_position(read_outcome_position(&storage).map_err(convert_open_error)?);
        Ok(Self {
            startup: Some(Startup {
                storage,
                catalog: Catalog::new(&config),
                scheduler: Scheduler::new(&config.settings),
            }),
            config,
            agent,
            executor: None,
            peers: Peers::default(),
            kill_timer: None,
            stop_timer: None,
            has_moved_shards: false,
            has_exited: false,
            actions: VecDeque::new(),
        })
    }

    /// Returns the next action. Kill timer changes precede the executions that depend on them.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions
            .pop_front()
            .or_else(|| self.get_executor_mut()?.actions.pop_front())
    }

    /// Stops claiming, finishes the running work and moves the shards; [`ExitReason::Drained`] follows.
    pub fn start_drain(&mut self, now: Time, out: &mut impl Outbox) {
        self.agent.start_drain(now);
        self.process_agent_actions(now, out);
    }

    /// Returns the function index of a version that the driver can run. The node must be registered.
    pub fn install_version(&mut self, config: FunctionConfig, digest: Sha256Digest) -> usize {
        let executor = self
            .executor
            .as_mut()
            .expect("the version comes from a map");
        executor.catalog.install_version(config, digest)
    }

    /// Sets whether the node serves an installed version whenever the map pins its digest.
    pub fn set_offered(&mut self, function_index: usize, is_offered: bool, out: &mut impl Outbox) {
        if let (Some(executor), Some(map)) = (&mut self.executor, self.agent.get_map()) {
            executor.set_offered(function_index, is_offered, map, out);
        }
    }

    /// Sets the versions that the node asks the controllers to pin.
    pub fn set_proposals(&mut self, proposals: Vec<VersionProposal>) {
        self.agent.set_proposals(proposals);
    }

    /// Sets the node's progress with the running rollouts.
    pub fn set_rollout_reports(&mut self, reports: Vec<RolloutReport>) {
        self.agent.set_rollout_reports(reports);
    }

    /// Records why an installed function's command cannot start, or with `None` that it can.
    /// Meanwhile the node claims none of its requests, because their failures would be saved.
    pub fn set_start_error(&mut self, function_index: usize, error: Option<String>) {
        if let Some(startup) = &mut self.startup {
            startup.catalog.set_start_error(function_index, error);
        } else if let Some(executor) = &mut self.executor {
            executor.catalog.set_start_error(function_index, error);
        }
    }

    /// Sets how many of an installed function's workers can take work. The node runs no more of
    /// its executions at once. Without this call only `concurrency` and the slots limit them.
    pub fn set_ready_workers(
        &mut self,
        function_index: usize,
        ready_count: u32,
        accepts_batches: bool,
    ) {
        let (catalog, scheduler) = match (&mut self.startup, &mut self.executor) {
            (Some(startup), _) => (&startup.catalog, &mut startup.scheduler),
            (None, Some(executor)) => {
                executor.load.request_check();
                (&executor.catalog, &mut executor.scheduler)
            }
            (None, None) => return,
        };
        let config = catalog.get_installed(function_index);
        scheduler.set_ready_workers(function_index, config, ready_count, accepts_batches);
    }

    pub fn get_agent(&self) -> &Agent {
        &self.agent
    }

    /// Returns `None` until the controllers have assigned an incarnation.
    pub fn get_executor(&self) -> Option<&Executor<S>> {
        self.executor.as_ref()
    }

    /// Also returns `None` after the node has exited.
    pub fn get_executor_mut(&mut self) -> Option<&mut Executor<S>> {
        self.executor.as_mut().filter(|_| !self.has_exited)
    }

    /// Returns `None` only if the claims engine refused the store.
    pub fn get_storage(&self) -> Option<&S> {
        self.startup
            .as_ref()
            .map(|startup| &startup.storage)
            .or_else(|| Some(self.executor.as_ref()?.engine.get_storage()))
    }

    pub fn get_storage_mut(&mut self) -> Option<&mut S> {
        self.startup
            .as_mut()
            .map(|startup| &mut startup.storage)
            .or_else(|| Some(self.executor.as_mut()?.engine.get_storage_mut()))
    }

    /// Returns why the node does not yet take its full part in the cluster.
    pub fn find_not_ready_reason(&self, now: Time) -> Option<&str> {
        let Some(executor) = &self.executor else {
            let problem = self.agent.get_map_problem();
            return problem.or(Some("the node has not registered with the controllers"));
        };
        [
            (self.agent.is_draining(), "the node is draining"),
            (!self.agent.may_claim(now), "the node has no valid lease"),
            (
                executor.engine.has_overdue_sync()
                    && executor.engine.get_storage().get_free_bytes() > 0,
                "a write to the node's disk hangs",
            ),
            (
                // The shards do not wait for a full disk, which the node's status reports.
                !executor.engine.is_ready() && !executor.engine.is_copy_stalled(),
                "the node is catching up on its shards",
            ),
            (
                !executor.announcer.has_router() && !executor.is_witness(),
                "the node has no connection to a zone router",
            ),
        ]
        .into_iter()
        .find_map(|(applies, reason)| applies.then_some(reason))
    }

    fn process_agent_actions(&mut self, now: Time, out: &mut impl Outbox) {
        while let Some(action) = self.agent.poll_action() {
            match action {
                AgentAction::Send { to, message } => {
                    if let Some(face) = self.peers.get_control_face(&to) {
                        out.send_message(face, Channel::Control, &message);
                    }
                }
                AgentAction::Connect { name, address } => out.connect(&name, &address),
                AgentAction::Registered { .. } | AgentAction::MapChanged => {
                    if let Err(error) = self.apply_map(now, out) {
                        self.exit(convert_open_error(error));
                    }
                }
                AgentAction::Drained => {
                    self.has_moved_shards = true;
                    if let Some(executor) = self.get_executor_mut() {
                        executor.engine.finish_drain(now);
                    }
                }
                AgentAction::DrainResumed => {
                    self.has_moved_shards = false;
                    if let Some(executor) = self.get_executor_mut() {
                        executor.engine.resume_drain();
                    }
                }
                AgentAction::Exit(reason) => self.exit(reason.into()),
            }
        }
        self.announce_lease_expiry(now, out);
        let (claim_deadline, is_draining) =
            (self.agent.get_claim_deadline(), self.agent.is_draining());
        let (age_bounds, stop_time) = (self.agent.get_age_bounds(), self.agent.get_stop_time());
        if let Some(executor) = self.get_executor_mut() {
            executor.engine.set_stop_time(stop_time);
            if let Some(bounds) = age_bounds {
                executor.engine.set_age_bounds(now, bounds);
            }
            executor.set_lease(now, claim_deadline, is_draining, out);
        }
    }

    fn announce_lease_expiry(&mut self, now: Time, out: &mut impl Outbox) {
        let expiry = self.agent.get_lease_expiry().unwrap_or(Time::ZERO);
        if let Some(executor) = self.get_executor_mut() {
            executor.replier.lease_expiry = expiry;
            executor.announcer.set_lease_expired(expiry <= now, out);
        }
    }

    /// Passes the agent's map to the executor, which the first map creates.
    fn apply_map(&mut self, now: Time, out: &mut impl Outbox) -> Result<(), OpenError> {
        let Some((incarnation, map)) = self.agent.get_incarnation().zip(self.agent.get_map())
        else {
            return Ok(());
        };
        if let Some(Startup {
            storage,
            catalog,
            scheduler,
        }) = self.startup.take()
        {
            let settings = nearfield_replication::Settings {
                hedge_delay: self.config.settings.hedge_delay,
            };
            let engine = Engine::new(
                now,
                storage,
                incarnation,
                map.clone(),
                settings,
                self.config.seed,
            )?;
            let cancellations = CancellationTable::load(now, &engine)?;
            let executor = Executor::new(&self.config, catalog, scheduler, engine, cancellations);
            let executor = self.executor.insert(executor);
            executor.set_map(now, incarnation, map, out);
            self.peers
                .iter_faces()
                .for_each(|(face, peer)| executor.handle_open(now, face, peer, out));
        } else if let Some(executor) = &mut self.executor {
            executor.set_map(now, incarnation, map, out);
        }
        if !self.config.functions.is_empty() {
            let mut proposals = propose_versions(&self.config.functions);
            proposals.retain(
                |VersionProposal {
                     function, version, ..
                 }| { map.require_published(function, &version.version).is_err() },
            );
            self.agent.set_proposals(proposals);
        }
        Ok(())
    }

    fn exit(&mut self, reason: ExitReason) {
        if !std::mem::replace(&mut self.has_exited, true) {
            self.actions.push_back(Action::Exit(reason));
        }
    }
}

impl<S: Storage> Endpoint for ComputeNode<S> {
    const VERIFIES_INPUTS: bool = true;

    fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer, out: &mut impl Outbox) {
        if !matches!(
            peer.role,
            Role::Edge | Role::ZoneRouter | Role::Compute | Role::Witness | Role::Controller
        ) {
            return out.close(face);
        }
        self.peers.add_face(face, peer);
        self.agent.handle_peer_up(now, &peer.name);
        // After a pause of the process, this event can precede every timer.
        self.announce_lease_expiry(now, out);
        if let Some(executor) = self.get_executor_mut() {
            executor.handle_open(now, face, peer, out);
        }
    }

    fn handle_frame(&mut self, now: Time, face: FaceId, frame: &Frame, out: &mut impl Outbox) {
        let Some(role) = self.peers.get_role(face).filter(|_| !self.has_exited) else {
            return;
        };
        let Ok(mut packet) = Packet::parse_frame(frame) else {
            return out.close(face);
        };
        if let Packet::Interest(interest) = &mut packet {
            interest.subtract_delay(out.get_input_delay());
        }
        // A router takes the reply to its probe as proof of the lease that the node has announced.
        if matches!(packet, Packet::Message(Channel::Link, _)) {
            self.announce_lease_expiry(now, out);
        }
        match (role, packet, &mut self.executor) {
            (Role::Edge | Role::ZoneRouter, _, Some(executor)) => {
                executor.handle_router_packet(now, face, frame, &packet, out)
            }
            (
                Role::Compute | Role::Witness,
                Packet::Message(Channel::Replica, payload),
                Some(executor),
            ) => {
                executor.engine.handle_message(now, face, payload);
            }
            (
                Role::Compute | Role::Witness | Role::Controller,
                Packet::Message(Channel::Control, payload),
                _,
            ) => {
                if let Ok(message) = Channel::Control.decode_message(payload) {
                    let name = self.peers.select_control_face(face);
                    self.agent.handle_message(now, name, message);
                    self.process_agent_actions(now, out);
                }
            }
            (Role::Compute, _, Some(executor)) => {
                executor.handle_peer_packet(now, face, frame, &packet, out);
            }
            _ => {}
        }
        // A slot that this frame has freed is then available to the next frame of the batch.
        if let Some(executor) = self.get_executor_mut() {
            executor.process_events(now, out);
        }
    }

    fn handle_close(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        if self.peers.get_role(face).is_none() {
            return;
        }
        if let Some(name) = self.peers.remove_face(face) {
            self.agent.handle_peer_down(now, &name);
        }
        if let Some(executor) = self.get_executor_mut() {
            executor.handle_close(now, face, out);
        }
    }

    fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        self.agent.handle_timeout(now);
        if let Some(executor) = self.get_executor_mut() {
            executor.handle_timeout(now, out);
        }
    }

    fn handle_batch_end(&mut self, now: Time, out: &mut impl Outbox) {
        if self.has_exited {
            return;
        }
        if let Some(executor) = &mut self.executor {
            let stop_time = self.agent.get_stop_time();
            if now >= stop_time && self.kill_timer.is_some() {
                // Another node may run these requests again, also those whose workers have replied.
                for function_index in executor.take_unsaved_functions() {
                    (self.actions).push_back(Action::KillWorkers { function_index });
                }
            }
            executor.handle_batch_end(now, out);
            if let Some(error) = executor.engine.get_storage_error().cloned() {
                return self.exit(error.into());
            }
            let holds_claims = executor.engine.holds_claims();
            // A drain would wait for its claims for as long as the node has no lease.
            let has_runs = executor.has_executions() || holds_claims && self.agent.is_draining();
            let kill_timer = self.agent.get_kill_time(now, holds_claims, has_runs);
            self.stop_timer = kill_timer.and(Some(stop_time)).filter(|time| now < *time);
            if kill_timer != self.kill_timer {
                self.kill_timer = kill_timer;
                self.actions.push_back(Action::SetKillTimer(kill_timer));
            }
            executor
                .steps
                .drain(..)
                .for_each(|step| self.agent.report_step(step));
            self.agent
                .set_copy_stalled(executor.engine.is_copy_stalled());
            self.agent
                .record_outcome_position(executor.engine.get_outcome_position());
            self.agent
                .report_synced_age(executor.engine.get_synced_age());
            self.agent.set_has_work(!executor.may_exit());
            self.agent.set_has_runs(executor.has_executions());
            if self.has_moved_shards
                && executor.may_exit()
                && !executor.engine.has_dependent_holder()
                && executor.engine.prepare_leave(now)
            {
                self.agent.leave();
            }
        }
        self.process_agent_actions(now, out);
    }

    fn poll_timeout(&self) -> Option<Time> {
        let executor_timeout = self.executor.as_ref().map(Executor::poll_timeout);
        self.agent
            .poll_timeout()
            .into_iter()
            .chain(executor_timeout)
            .chain(self.stop_timer)
            .min()
            .filter(|_| !self.has_exited)
    }
}

fn convert_open_error(error: OpenError) -> ExitReason {
    match error {
        OpenError::Storage(error) => error.into(),
        error => ExitReason::Refused(error.to_string()),
    }
}
