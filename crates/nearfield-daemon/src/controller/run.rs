//! Starts a controller: catches up, starts Raft and runs the state machine's jobs on it.

use std::cell::{Cell, OnceCell, RefCell};
use std::process::ExitCode;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Context;
use futures_util::{StreamExt, stream};
use nearfield_transport::{Reactor, http, read_clock};
use nearfield_wire::{Channel, Outbox, Role};
use openraft::async_runtime::WatchReceiver;
use openraft::{ReadPolicy, ServerState};
use tokio::sync::mpsc;

use super::handover::hand_over_leadership;
use super::process::Process;
use super::raft::{
    self, ControllerEndpoint, Job, Network, Raft, RaftAdapter, Rpc, StateFile, StateMachine,
};
use super::replacement::{ReplacementCheck, admit_request};
use super::resignation::resign_at_witness;
use super::rpc_server::serve_rpc;
use super::{api, group};
use crate::monitor::Dashboard;
use crate::node::REFUSED_EXIT_CODE;
use crate::process::NodeContext;

/// The limit on queued jobs, and on running ones.
const MAX_JOBS: usize = 256;
const RAFT_STOPPED: &str = "Raft has stopped; the log has its error";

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
        replacement_check: ReplacementCheck::new(read_clock()),
        initial_log_end: RefCell::new(None),
        leader_vote: RefCell::new(None),
        is_handing_over: Cell::new(false),
        context,
    });
    let api_process = Rc::clone(&process);
    http::serve(&process.context.local, move |request, _| {
        api::handle_request(Rc::clone(&api_process), request)
    })?;

    let jobs = stream::poll_fn(|task_context| job_receiver.poll_recv(task_context));
    let run_until_termination = async {
        tokio::select! {
            outcome = run_raft(&process, trust_disk) => return outcome,
            () = termination => {}
        }
        // Without `run_raft`, nothing makes the state machine a leader again.
        hand_over_leadership(&process).await;
        Ok(ExitCode::SUCCESS)
    };
    tokio::select! {
        outcome = run_until_termination => outcome,
        () = jobs.for_each_concurrent(MAX_JOBS, |job| run_job(&process, job)) => Ok(ExitCode::SUCCESS),
        () = process.replacement_check.replaced.notified() => Ok(REFUSED_EXIT_CODE.into()),
    }
}

/// Returns only if Raft fails, or another process has this controller's name.
async fn run_raft(process: &Process, trust_disk: bool) -> anyhow::Result<ExitCode> {
    let node = &process.context.node;
    let name = &node.name;
    // Each controller has dialed those that were installed before it, so every pair has a link.
    let controllers = process.context.config.list_nodes(Role::Controller);
    for peer in controllers.filter(|node| node.name != *name) {
        process
            .reactor
            .with(|_, _, links| links.connect(&peer.name, &peer.ndn_address));
    }
    let (network, configured) = (Network(process.reactor.clone()), process.list_controllers());
    tracing::info!(?configured, trust_disk, "catching up before voting");
    if let Err(conflict) =
        raft::catch_up_with_peers(&process.file, &network, node, &configured, trust_disk).await
    {
        tracing::error!("{conflict}");
        return Ok(REFUSED_EXIT_CODE.into());
    }
    tracing::info!("caught up");
    process
        .initial_log_end
        .replace(process.file.get_state().get_last_log_id().cloned());

    let state_machine = StateMachine::new(process.reactor.clone(), process.file.clone());
    let raft = Raft::new(
        name.clone(),
        Arc::new(raft::create_config()),
        network,
        process.file.clone(),
        state_machine,
    )
    .await
    .map_err(|error| anyhow::anyhow!("cannot start Raft: {error}"))?;
    let raft = process.raft.get_or_init(|| raft);
    tokio::select! {
        outcome = follow_leadership(process, raft) => outcome?,
        outcome = raft::compact_log(raft, &process.file) => outcome?,
        () = group::publish_controllers(process, raft) => {}
        () = resign_at_witness(process, raft) => {}
    }
    Ok(ExitCode::SUCCESS)
}

async fn follow_leadership(process: &Process, raft: &Raft) -> anyhow::Result<()> {
    let mut metrics = raft.server_metrics();
    loop {
        let current = metrics.borrow_watched().clone();
        let leader_vote = (current.state == ServerState::Leader).then_some(current.vote);
        let is_leader = leader_vote.is_some();
        if process.leader_vote.replace(leader_vote.clone()) != leader_vote {
            tracing::info!(is_leader, "leadership changed");
            process
                .reactor
                .with(|endpoint, now, _| endpoint.controller.handle_leadership(now, is_leader));
        }
        metrics.changed().await.ok().context(RAFT_STOPPED)?;
    }
}

async fn run_job(process: &Process, job: Job) {
    match (job, process.raft.get()) {
        (Job::ServeRpc { face, id, request }, _) => {
            let response = match admit_request(process, face, &request).await {
                true => serve_rpc(*request, process).await,
                false => None,
            };
            let response = Rpc::Response(id, response);
            process
                .reactor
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
                && *process.leader_vote.borrow() == Some(vote)
            {
                process
                    .reactor
                    .with(|endpoint, now, _| endpoint.controller.handle_quorum_confirmed(now, id));
            }
        }
        (_, None) => {}
    }
}
