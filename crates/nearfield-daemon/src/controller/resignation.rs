//! Keeps the leadership away from a witness host.
//!
//! If only the link between two rooms is cut, a leader in one room evicts the other. A leader at the
//! witness hears both, and would evict neither. It must still be able to win an election, since its log may
//! be the longest after a room's loss. See `journal/two-rooms.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use nearfield_wire::Role;
use tokio::time::{Instant, sleep};

use super::group::read_addresses;
use super::process::Process;
use super::raft::{Raft, Types};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Covers the first start of a cluster, which needs the process that has bootstrapped it.
const MIN_LEADERSHIP_DURATION: Duration = Duration::from_secs(8);
/// Covers two elections.
const RESIGNATION_TIMEOUT: Duration = Duration::from_secs(4);

/// Never returns. It does not resign while a room is down, because a new leader restarts the lease timers.
pub async fn resign_at_witness(process: &Process, raft: &Raft) {
    let (config, own_zone) = (&process.context.config, &process.context.node.zone);
    if !(config.list_nodes(Role::Witness)).any(|node| node.zone == *own_zone) {
        return std::future::pending().await;
    }
    let mut leading_since = Instant::now();
    loop {
        sleep(POLL_INTERVAL).await;
        if !raft.is_leader() {
            leading_since = Instant::now();
        } else if leading_since.elapsed() >= MIN_LEADERSHIP_DURATION {
            let running = read_addresses(process, &BTreeSet::from_iter(raft.voter_ids())).await;
            let nodes = running.keys().filter_map(|name| config.find_node(name));
            let zones = BTreeSet::from_iter(nodes.map(|node| &node.zone));
            if zones.iter().filter(|zone| **zone != own_zone).count() > 1 {
                resign_leadership(process, raft).await;
                leading_since = Instant::now();
            }
        }
    }
}

/// Falls silent until another controller is elected. openraft's transfer would end the followers' leader
/// leases early, on which `Controller` relies after each quorum confirmation.
async fn resign_leadership(process: &Process, raft: &Raft) {
    let Some(vote) = process.leader_vote.borrow().clone() else {
        return;
    };
    tracing::info!("leaving the leadership to a controller outside the witness's zone");
    let set_active = |is_active| {
        raft.runtime_config().heartbeat(is_active);
        raft.runtime_config().elect(is_active);
        if process.leader_vote.borrow().as_ref() == Some(&vote) {
            (process.reactor)
                .with(|endpoint, now, _| endpoint.controller.handle_leadership(now, is_active));
        }
    };
    set_active(false);
    let has_successor = |metrics: &openraft::RaftMetrics<Types>| {
        (metrics.current_leader.as_ref()).is_some_and(|leader| *leader != process.context.node.name)
    };
    let wait = raft.wait(Some(RESIGNATION_TIMEOUT));
    if wait.metrics(has_successor, "a successor").await.is_err() {
        tracing::warn!("no other controller has been elected");
    }
    set_active(true);
}
