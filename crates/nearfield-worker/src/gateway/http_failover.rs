//! Chooses the edge router of an HTTP request. A function has only one HTTP address, so it cannot
//! fail over by itself.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::{StatusCode, header};
use nearfield_wire::Failure;

use crate::gateway::Gateway;
use crate::gateway::http_body::BufferedRequest;
use crate::gateway::http_pool::{EdgeResponse, refuse_unreachable};

/// A request can be sent again for this long. Its body keeps its reservation meanwhile.
const FAILOVER_PERIOD: Duration = Duration::from_millis(500);

/// Adds the next edge router if one fails, is silent, or refuses because it is draining. A silent
/// one may only be slow, so its attempt continues.
pub(crate) async fn send_with_failover(
    gateway: &Gateway,
    create_request: impl Fn() -> Result<BufferedRequest, Failure>,
) -> Result<EdgeResponse, Failure> {
    let (health, mut attempts) = (&gateway.edge_health, FuturesUnordered::new());
    let mut outcome = Err(refuse_unreachable("the cluster file has none"));
    let mut indexes = Vec::from_iter(0..gateway.edges.count_nodes());
    indexes.sort_by_key(|&index| {
        (
            health.is_suspected(index),
            gateway.http_pool.is_near_limit(index),
        )
    });
    for edge_index in indexes {
        let sending = (gateway.http_pool).send_request(edge_index, create_request()?);
        attempts.push(health.fail_on_silence(edge_index, sending));
        let has_selected_edge = tokio::select! {
            Some(attempt_outcome) = attempts.next() => {
                outcome = attempt_outcome;
                is_final(&outcome)
            }
            is_responsive = health.stays_responsive(edge_index, FAILOVER_PERIOD) => is_responsive,
        };
        if has_selected_edge {
            break;
        }
    }
    drop(create_request);
    while !is_final(&outcome)
        && let Some(attempt_outcome) = attempts.next().await
    {
        outcome = attempt_outcome;
    }
    outcome
}

fn is_final(outcome: &Result<EdgeResponse, Failure>) -> bool {
    (outcome.as_ref()).is_ok_and(|response| !is_drain_refusal(response))
}

fn is_drain_refusal(response: &EdgeResponse) -> bool {
    let connection = response.headers().get(header::CONNECTION);
    response.status() == StatusCode::SERVICE_UNAVAILABLE
        && connection.is_some_and(|value| value == "close")
}
