//! Makes a controller safe to vote although its disk may be old or empty.
//!
//! Raft assumes that a voter never forgets. So before Raft starts, a controller reads the whole
//! state of a majority counted without itself. That majority overlaps every quorum that the
//! controller was ever part of, so the highest vote and the newest log in it cover every vote that
//! elected a leader and every entry that committed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use nearfield_membership::{ClusterMap, ControllerSet};
use nearfield_wire::Outbox;
use nearfield_wire::config::NodeConfig;
use tokio::time::{Instant, sleep};

use super::network::RPC_TIMEOUT;
use super::state_file::RaftState;
use super::{Network, RpcRequest, RpcResponse, StateFile, Vote};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The timeout for a peer's state doubles up to this value, so a large state crosses a slow link.
const MAX_READ_TIMEOUT: Duration = Duration::from_secs(32);
/// A leader that does not answer may still count an acknowledgement that this controller has
/// forgotten. Within this time the others either receive that entry or elect another leader.
const SILENT_PEER_DELAY: Duration = Duration::from_secs(5);
/// How long a controller at a new address dials its published one, where another process may run.
const PUBLISHED_ADDRESS_TIMEOUT: Duration = Duration::from_secs(1);

/// Another process has this controller's name. The two would be one voter with two disks.
#[derive(Debug, thiserror::Error)]
pub enum NameConflict {
    #[error(
        "this controller has been replaced by the one at {0}; disable its unit, or to move it back here, \
         stop that one and erase this one's data directory"
    )]
    Replaced(String),
    #[error("a controller of this name is running at {0}; stop it before starting its replacement")]
    Running(String),
}

/// Returns once `file` holds the merged state of enough voters. Until there are any, those are the
/// `configured` controllers. With `trust_disk`, the operator vouches for the disk of this controller,
/// `node`, which then counts toward the majority.
pub async fn catch_up_with_peers(
    file: &StateFile,
    network: &Network,
    node: &NodeConfig,
    configured: &BTreeSet<String>,
    trust_disk: bool,
) -> Result<(), NameConflict> {
    let name = node.name.as_str();
    let (mut majority_since, mut dialed_at) = (None, None);
    let mut read_timeout = RPC_TIMEOUT;
    loop {
        let started_at = Instant::now();
        // The group may have changed since the cluster file and the disk were written.
        let mut peers = network.list_connected_controllers();
        peers.remove(name);
        let responses = peers.iter().map(async |peer| {
            let call = network.call_peer_with_timeout(peer, RpcRequest::ReadState, read_timeout);
            match call.await? {
                RpcResponse::State(state) => Some((peer.as_str(), *state)),
                _ => None,
            }
        });
        let mut states = BTreeMap::from_iter(join_all(responses).await.into_iter().flatten());
        let has_timed_out = started_at.elapsed() >= read_timeout;
        let own = file.get_state().clone();
        let mut merged = merge_states(&own, &Vec::from_iter(states.values()));
        let (own_controllers, controllers) = (get_controllers(&own), get_controllers(&merged));
        if let Some(address) = controllers.addresses.get(name)
            && *address != node.ndn_address
            && own_controllers.addresses.get(name) != Some(address)
        {
            check_replacement(&own, &merged, node)?;
            network.0.with(|_, _, links| links.connect(name, address));
            dialed_at.get_or_insert_with(Instant::now);
            if let Some(RpcResponse::Address(address)) =
                network.call_peer(name, RpcRequest::ReadAddress).await
            {
                return Err(NameConflict::Running(address));
            }
        }
        for (peer, address) in &controllers.addresses {
            if !configured.contains(peer) {
                network.0.with(|_, _, links| links.connect(peer, address));
            }
        }
        let voter_sets = match merged.list_voter_sets() {
            [] => std::slice::from_ref(configured),
            voter_sets => voter_sets,
        };
        let is_complete = (voter_sets.iter().flatten())
            .all(|voter| voter == name || states.contains_key(voter.as_str()));
        let may_resume_term = is_complete && own.vote == merged.vote;
        states.extend(trust_disk.then_some((name, own)));
        majority_since = (voter_sets.iter())
            .all(|voters| {
                has_majority(
                    voters.iter().filter_map(|voter| states.get(voter.as_str())),
                    voters.len(),
                )
            })
            .then(|| majority_since.unwrap_or_else(Instant::now));
        if (is_complete || majority_since.is_some_and(|since| since.elapsed() >= SILENT_PEER_DELAY))
            && dialed_at.is_none_or(|time| time.elapsed() >= PUBLISHED_ADDRESS_TIMEOUT)
        {
            network.0.with(|_, _, links| links.disconnect(name));
            // A former leader would otherwise lead at once, and could reuse a log position of its term.
            if let Some(vote) = merged
                .vote
                .as_mut()
                .filter(|vote| vote.leader_id.node_id == name)
            {
                vote.committed &= may_resume_term;
            }
            file.update_state(|state| *state = merged).await;
            return Ok(());
        }
        if has_timed_out && majority_since.is_none() {
            read_timeout = MAX_READ_TIMEOUT.min(2 * read_timeout);
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Fails if the log of `own` has published the address of `node`, and a newer one, that of `other`,
/// has replaced it.
pub fn check_replacement(
    own: &RaftState,
    other: &RaftState,
    node: &NodeConfig,
) -> Result<(), NameConflict> {
    let (earlier, later) = (get_controllers(own), get_controllers(other));
    match later.addresses.get(&node.name) {
        Some(address)
            if *address != node.ndn_address
                && earlier.addresses.get(&node.name) == Some(&node.ndn_address)
                && earlier.since_version < later.since_version =>
        {
            Err(NameConflict::Replaced(address.clone()))
        }
        _ => Ok(()),
    }
}

fn get_controllers(state: &RaftState) -> ControllerSet {
    let map = state.compute_latest_map();
    map.map_or_else(ControllerSet::default, |map| map.get_controllers().clone())
}

/// An empty disk has evidently forgotten whatever it held, so it does not count.
fn has_majority<'a>(states: impl Iterator<Item = &'a RaftState>, controller_count: usize) -> bool {
    states
        .filter(|state| state.get_last_log_id().is_some())
        .count()
        > controller_count / 2
}

/// Returns the highest vote and the newest log of `own` and `peers`.
///
/// A recovery on empty disks restarts terms and indexes, so an earlier log may have the highest
/// position. A log is therefore ignored if its map precedes a recovery that a majority holds.
fn merge_states(own: &RaftState, peers: &[&RaftState]) -> RaftState {
    let states = [own].into_iter().chain(peers.iter().copied());
    let states = Vec::from_iter(states.map(|state| (state, state.compute_latest_map())));
    let is_superseded = |old_map: &ClusterMap| {
        let successors = states.iter().enumerate().filter(|(index, (_, map))| {
            map.as_ref().is_some_and(|map| {
                // `own` may be an old disk with a recovery that never committed, unless a version follows it.
                let is_reliable = *index > 0 || map.find_position(map.get_version() - 1).is_some();
                is_reliable
                    && map.get_cluster_id() == old_map.get_cluster_id()
                    && map.find_position(old_map.get_version()).is_none()
            })
        });
        let successors = successors.map(|(_, (state, _))| *state);
        successors.clone().any(|state| {
            let voter_count = state.list_voter_sets().iter().map(BTreeSet::len).max();
            voter_count.is_some_and(|count| has_majority(successors.clone(), count))
        })
    };
    let mut merged = RaftState::default();
    for (state, map) in &states {
        let mut state = RaftState::clone(state);
        if map.as_deref().is_some_and(is_superseded) {
            // The vote stays binding, but the quorum that granted it may be that of the earlier group.
            state = RaftState {
                vote: state.vote.map(|vote| Vote {
                    committed: false,
                    ..vote
                }),
                ..RaftState::default()
            };
        }
        merge_state(&mut merged, state);
    }
    merged
}

fn merge_state(own: &mut RaftState, other: RaftState) {
    let vote = if other.vote > own.vote {
        other.vote.clone()
    } else {
        own.vote.take()
    };
    // An installed snapshot is ahead of the log until the purge that follows it.
    let get_position = |state: &RaftState| {
        let snapshot_position = state
            .snapshot
            .as_ref()
            .and_then(|(meta, _)| meta.last_log_id.as_ref());
        state.get_last_log_id().max(snapshot_position).cloned()
    };
    if get_position(&other) > get_position(own) {
        *own = other;
    }
    own.vote = vote;
}

#[cfg(test)]
mod tests {
    use openraft::entry::RaftEntry;

    use super::*;
    use crate::controller::raft::{Entry, LogId};

    /// Creates a state with one log entry for each of `entry_terms`.
    fn create_state(vote_term: u64, entry_terms: &[u64]) -> RaftState {
        let create_vote = |term| Vote::new(term, "controller-0".to_owned());
        let create_entry = |(index, term): (u64, &u64)| {
            (
                index,
                Entry::new_blank(LogId::new(create_vote(*term).leader_id, index)),
            )
        };
        RaftState {
            vote: Some(create_vote(vote_term)),
            entries: (0..).zip(entry_terms).map(create_entry).collect(),
            ..RaftState::default()
        }
    }

    #[test]
    fn a_merge_keeps_the_highest_vote_and_the_newest_log_in_any_order() {
        let states = [
            create_state(1, &[1, 1, 1, 1]),
            create_state(2, &[1, 2]),
            create_state(5, &[1]),
            RaftState::default(),
        ];
        for first_index in 0..states.len() {
            let mut merged = states[first_index].clone();
            states
                .iter()
                .cycle()
                .skip(first_index + 1)
                .take(3)
                .for_each(|state| merge_state(&mut merged, state.clone()));
            assert_eq!(merged.vote, states[2].vote);
            assert_eq!(merged.get_last_log_id(), states[1].get_last_log_id());
        }
    }

    #[test]
    fn empty_disks_do_not_count_toward_a_majority() {
        let (full, empty) = (&create_state(1, &[1]), &RaftState::default());
        assert!(has_majority([full, full, full].into_iter(), 5));
        assert!(!has_majority([full, full, empty].into_iter(), 5));
        assert!(!has_majority([full].into_iter(), 3));
    }
}
