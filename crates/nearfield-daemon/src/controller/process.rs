//! The controller process: catches up, starts Raft and runs the state machine's jobs on it.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::process::ExitCode;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Context;
use futures_util::{StreamExt, stream};
use nearfield_membership::ClusterMap;
use nearfield_transport::{Reactor, http};
use nearfield_wire::{Channel, Outbox, Role};
use openraft::async_runtime::WatchReceiver;
use openraft::{ReadPolicy, ServerState};
use tokio::sync::mpsc;

use crate::controller::endpoint::{ControllerEndpoint, Job, RaftAdapter};
use crate::controller::raft::{self, LogId, Network, Raft, Rpc, StateFile, StateMachine, Vote};
use crate::controller::{api, group};
use crate::monitor::Dashboard;
use crate::process::NodeContext;

/// The limit on queued jobs, and on running ones.
const MAX_JOBS: usize = 256;
const RAFT_STOPPED: &str = "Raft has stopped; the log has its error";

pub struct Process {
    pub context: Rc<NodeContext>,
    pub reactor: Reactor<ControllerEndpoint>,
    pub dashboard: Dashboard,
    /// Empty until the controller has caught up.
    pub raft: OnceCell<Raft>,
    pub file: StateFile,
    /// The end of the log after the catch-up. The map is outdated until Raft has applied that far.
    initial_log_end: RefCell<Option<LogId>>,
    /// The vote that made the state machine a leader.
    leader_vote: RefCell<Option<Vote>>,
}

pub async fn run_controller(
    context: Rc<NodeContext>,
    trust_disk: bool,
) -> anyhow::Result<ExitCode> {
    let termination = context.watch_termination()?;
    let (job_sender, mut job_receiver) = mpsc::channel(MAX_JOBS);
    let endpoint = ControllerEndpoint::new(
        context.config.control.0.clone(),
        RaftAdapter::new(job_sender),
        rand::random(),
    );
    let process = Rc::new(Process {
        reactor: Reactor::listen(&context.local, endpoint)?,
        dashboard: Dashboard::default(),
        raft: OnceCell::new(),
        file: StateFile::open(&context.directory)?,
        initial_log_end: RefCell::new(None),
        leader_vote: RefCell::new(None),
        context,
    });
    let api_process = Rc::clone(&process);
    http::serve(&process.context.local, move |request, _| {
        api::handle_request(Rc::clone(&api_process), request)
    })?;

    let jobs = stream::poll_fn(|task_context| job_receiver.poll_recv(task_context));
    tokio::select! {
        outcome = process.run_raft(trust_disk) => outcome?,
        () = jobs.for_each_concurrent(MAX_JOBS, |job| process.run_job(job)) => {}
        () = termination => {}
    }
    Ok(ExitCode::SUCCESS)
}

impl Process {
    pub fn get_map(&self) -> Option<Arc<ClusterMap>> {
        self.reactor
            .inspect(|endpoint| endpoint.controller.get_map().cloned())
    }

    /// Returns whether the map includes whatever had committed before this process started.
    pub fn has_applied_initial_log(&self, raft: &Raft) -> bool {
        raft.metrics().borrow_watched().last_applied >= *self.initial_log_end.borrow()
    }

    /// Returns the names of the controllers in the cluster file.
    pub fn list_controllers(&self) -> BTreeSet<String> {
        self.context
            .config
            .list_nodes(Role::Controller)
            .map(|node| node.name.clone())
            .collect()
    }

    /// Returns only if Raft fails.
    async fn run_raft(&self, trust_disk: bool) -> anyhow::Result<()> {
        let name = &self.context.node.name;
        // Each controller has dialed those that were installed before it, so every pair has a link.
        let controllers = self.context.config.list_nodes(Role::Controller);
        for peer in controllers.filter(|node| node.name != *name) {
            self.reactor
                .with(|_, _, links| links.connect(&peer.name, &peer.ndn_address));
        }
        let (network, configured) = (Network(self.reactor.clone()), self.list_controllers());
        tracing::info!(?configured, trust_disk, "catching up before voting");
        raft::catch_up_with_peers(&self.file, &network, name, &configured, trust_disk).await;
        tracing::info!("caught up");
        self.initial_log_end
            .replace(self.file.get_state().get_last_log_id().cloned());

        let state_machine = StateMachine::new(self.reactor.clone(), self.file.clone());
        let raft = Raft::new(
            name.clone(),
            Arc::new(raft::create_config()),
            network,
            self.file.clone(),
            state_machine,
        )
        .await
        .map_err(|error| anyhow::anyhow!("cannot start Raft: {error}"))?;
        let raft = self.raft.get_or_init(|| raft);
        tokio::select! {
            outcome = self.follow_leadership(raft) => outcome,
            () = group::publish_controllers(self, raft) => Ok(()),
        }
    }

    async fn follow_leadership(&self, raft: &Raft) -> anyhow::Result<()> {
        let mut metrics = raft.server_metrics();
        loop {
            let current = metrics.borrow_watched().clone();
            let leader_vote = (current.state == ServerState::Leader).then_some(current.vote);
            let is_leader = leader_vote.is_some();
            if self.leader_vote.replace(leader_vote.clone()) != leader_vote {
                tracing::info!(is_leader, "leadership changed");
                self.reactor
                    .with(|endpoint, now, _| endpoint.controller.handle_leadership(now, is_leader));
            }
            metrics.changed().await.ok().context(RAFT_STOPPED)?;
        }
    }

    async fn run_job(&self, job: Job) {
        match (job, self.raft.get()) {
            (Job::ServeRpc { face, id, request }, _) => {
                let response = Rpc::Response(id, raft::serve_rpc(*request, self).await);
                self.reactor
                    .with(|_, _, links| links.send_message(face, Channel::Control, &response));
            }
            (Job::Propose(command), Some(raft)) => {
                if let Err(error) = raft.client_write(command).await {
                    tracing::debug!(%error, "a proposal did not commit");
                }
            }
            (Job::ConfirmQuorum(id), Some(raft)) => {
                // A read in a later term, which the state machine has not started yet, does not count.
                if raft
                    .ensure_linearizable(ReadPolicy::ReadIndex)
                    .await
                    .is_ok()
                    && let Ok(vote) = raft.with_raft_state(|state| state.vote_ref().clone()).await
                    && *self.leader_vote.borrow() == Some(vote)
                {
                    self.reactor.with(|endpoint, now, _| {
                        endpoint.controller.handle_quorum_confirmed(now, id)
                    });
                }
            }
            (_, None) => {}
        }
    }
}
