//! Changes the members of the Raft group, and publishes their addresses in the map.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{anyhow, ensure};
use futures_util::future::join_all;
use openraft::EmptyNode;

use crate::controller::process::Process;
use crate::controller::raft::{Network, Raft, RpcRequest, RpcResponse};

const PUBLICATION_INTERVAL: Duration = Duration::from_millis(500);

/// While this controller leads, keeps the map's controllers equal to the voters.
pub async fn publish_controllers(process: &Process, raft: &Raft) {
    loop {
        if let Some(map) = process.get_map().filter(|_| raft.is_leader()) {
            let voters = BTreeSet::from_iter(raft.voter_ids());
            let mut addresses = map.get_controllers().addresses.clone();
            addresses.retain(|name, _| voters.contains(name));
            addresses.extend(read_addresses(process, &voters).await);
            process
                .reactor
                .with(|endpoint, now, _| endpoint.controller.publish_controllers(now, addresses));
        }
        tokio::time::sleep(PUBLICATION_INTERVAL).await;
    }
}

/// Returns the address of each of `names` that answers. Only its own cluster file is sure to have it.
pub async fn read_addresses(
    process: &Process,
    names: &BTreeSet<String>,
) -> BTreeMap<String, String> {
    let (own, network) = (&process.context.node, Network(process.reactor.clone()));
    let addresses = names.iter().map(async |name| {
        if *name == own.name {
            return Some((name.clone(), own.ndn_address.clone()));
        }
        match network.call_peer(name, RpcRequest::ReadAddress).await? {
            RpcResponse::Address(address) => Some((name.clone(), address)),
            _ => None,
        }
    });
    join_all(addresses).await.into_iter().flatten().collect()
}

/// Makes `names` the voters. Every new one must be running, and so must most of them.
pub async fn change_voters(
    process: &Process,
    raft: &Raft,
    names: BTreeSet<String>,
) -> anyhow::Result<()> {
    let running = read_addresses(process, &names).await;
    let voters = BTreeSet::from_iter(raft.voter_ids());
    for name in names.difference(&voters) {
        ensure!(
            running.contains_key(name),
            "the new controller {name} is not running, or has not caught up"
        );
    }
    ensure!(
        2 * running.len() > names.len(),
        "only {} of the {} controllers are running, which is no majority",
        running.len(),
        names.len()
    );
    for name in names.difference(&voters) {
        raft.add_learner(name.clone(), EmptyNode::default(), true)
            .await
            .map_err(|error| anyhow!("cannot add {name}: {error}"))?;
    }
    raft.change_membership(names, false)
        .await
        .map_err(|error| anyhow!("cannot change the voters: {error}"))?;
    Ok(())
}
