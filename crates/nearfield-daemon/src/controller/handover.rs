//! Transfers the leadership before the process exits, so that the others need no election timeout.

use std::time::Duration;

use nearfield_wire::Role;
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep};

use super::process::Process;
use super::raft::{Network, Raft};

/// After this long, the others would have held an election anyway.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns once another leader has committed an entry, or the transfer has failed.
///
/// A transfer ends the followers' leader leases, on which `Controller` relies after each quorum
/// confirmation. So its leadership ends first, and the caller must not start it again.
pub async fn hand_over_leadership(process: &Process) {
    let (Some(raft), Some(vote)) = (process.raft.get(), process.leader_vote.take()) else {
        return;
    };
    (process.reactor).with(|endpoint, now, _| endpoint.controller.handle_leadership(now, false));
    let Some(successor) = select_successor(process, raft) else {
        return;
    };
    tracing::info!(successor, "handing over the leadership");
    process.is_handing_over.set(true);
    if raft
        .trigger()
        .transfer_leader(successor.clone())
        .await
        .is_err()
    {
        return;
    }
    let (network, started_at) = (Network(process.reactor.clone()), Instant::now());
    // The successor disconnects if the whole cluster is stopping.
    while started_at.elapsed() < HANDOVER_TIMEOUT
        && network.list_connected_controllers().contains(&successor)
    {
        let last_applied = raft.metrics().borrow_watched().last_applied.clone();
        if last_applied.is_some_and(|log_id| log_id.leader_id.term > vote.leader_id.term) {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
    tracing::info!(successor, "the handover has not completed");
}

/// Returns the connected voter that has answered last, preferring one outside a witness's zone.
fn select_successor(process: &Process, raft: &Raft) -> Option<String> {
    let config = &process.context.config;
    let connected_names = Network(process.reactor.clone()).list_connected_controllers();
    let heartbeats = raft.metrics().borrow_watched().heartbeat.clone()?;
    let candidates = (raft.voter_ids())
        .filter(|name| *name != process.context.node.name && connected_names.contains(name))
        .filter_map(|name| {
            let silence = heartbeats.get(&name)?.as_ref()?.elapsed();
            let zone = config.find_node(&name).map(|node| &node.zone);
            let is_at_witness =
                (config.list_nodes(Role::Witness)).any(|witness| Some(&witness.zone) == zone);
            (silence < HANDOVER_TIMEOUT).then_some((is_at_witness, silence, name))
        });
    candidates.min().map(|(.., name)| name)
}
