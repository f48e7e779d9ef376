//! Sends one request to many nodes.

use std::time::Instant;

use futures_util::{StreamExt, stream};
use nearfield_transport::{AdminClient, AdminError};
use nearfield_wire::config::NodeConfig;
use serde::de::DeserializeOwned;

/// Below the usual limit of 1,024 open files, and enough that a silent zone costs one timeout.
pub(super) const MAX_CONCURRENT_REQUESTS: usize = 256;

/// Gets the JSON at `path` from each of `nodes` concurrently. The responses keep the nodes' order.
pub async fn poll_nodes<'a, T: DeserializeOwned>(
    client: &AdminClient,
    nodes: impl IntoIterator<Item = &'a NodeConfig>,
    path: &str,
) -> Vec<(&'a NodeConfig, Result<T, AdminError>)> {
    poll_nodes_with_time(client, nodes, path).await.0
}

/// Like [`poll_nodes`], and also returns the median time of the responses. Unlike the start or the
/// end of the poll, it follows slow nodes and ignores a few timeouts.
pub(crate) async fn poll_nodes_with_time<'a, T: DeserializeOwned>(
    client: &AdminClient,
    nodes: impl IntoIterator<Item = &'a NodeConfig>,
    path: &str,
) -> (Vec<(&'a NodeConfig, Result<T, AdminError>)>, Instant) {
    let mut times = vec![Instant::now()];
    let mut responses: Vec<_> = stream::iter(nodes.into_iter().enumerate())
        .map(async |(index, node)| (index, (node, client.get_json(node, path).await)))
        .buffer_unordered(MAX_CONCURRENT_REQUESTS)
        .inspect(|_| times.push(Instant::now()))
        .collect()
        .await;
    responses.sort_by_key(|(index, _)| *index);
    let responses = responses.into_iter().map(|(_, response)| response);
    (responses.collect(), times[times.len() / 2])
}
