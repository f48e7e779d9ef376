//! Chooses the edge router of an HTTP request. A function has only one HTTP address, so it cannot
//! fail over by itself.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::{StatusCode, header};
use nearfield_transport::{Task, spawn_scoped_task};
use nearfield_wire::Failure;

use crate::gateway::Gateway;
use crate::gateway::edges::Edge;
use crate::gateway::http_body::BufferedRequest;
use crate::gateway::http_pool::{EdgeResponse, refuse_unreachable};

/// Every request can be sent again for this long. Its body keeps its reservation meanwhile.
const MIN_FAILOVER_PERIOD: Duration = Duration::from_millis(500);

type RequestFactory = Box<dyn Fn() -> Result<BufferedRequest, Failure>>;

/// One request, and the edge routers that it has been sent to.
pub(crate) struct Failover {
    gateway: Rc<Gateway>,
    /// `None` once the request cannot be sent again.
    create_request: Rc<RefCell<Option<RequestFactory>>>,
    used_edges: Vec<Rc<Edge>>,
    _expiry: Option<Task<()>>,
}

impl Failover {
    pub fn new(
        gateway: Rc<Gateway>,
        create_request: impl Fn() -> Result<BufferedRequest, Failure> + 'static,
    ) -> Self {
        Self {
            gateway,
            create_request: Rc::new(RefCell::new(Some(Box::new(create_request)))),
            used_edges: Vec::new(),
            _expiry: None,
        }
    }

    /// Drops the request once [`MIN_FAILOVER_PERIOD`] has passed, and then `expiry` has completed.
    pub fn with_expiry(mut self, expiry: impl Future<Output = ()> + 'static) -> Self {
        let create_request = self.create_request.clone();
        self._expiry = Some(spawn_scoped_task(async move {
            tokio::time::sleep(MIN_FAILOVER_PERIOD).await;
            expiry.await;
            create_request.take();
        }));
        self
    }

    /// Adds an unused edge router if one fails, is silent, or refuses because it is draining. A silent
    /// one may only be slow, so its attempt continues, even after another's retryable refusal.
    pub async fn send_request(&mut self) -> Result<EdgeResponse, Failure> {
        let mut attempts = FuturesUnordered::new();
        let mut outcome = Err(refuse_unreachable("the cluster file has none"));
        let mut next_edge = self.select_edge();
        loop {
            if let Some((edge, create_request)) =
                next_edge.zip(self.create_request.borrow().as_ref())
            {
                attempts.push(send_attempt(edge.clone(), create_request()?));
                self.used_edges.push(edge);
            }
            if attempts.is_empty() {
                return outcome;
            }
            next_edge = tokio::select! {
                Some(attempt_outcome) = attempts.next() => {
                    outcome = attempt_outcome;
                    match &outcome {
                        Ok(response) if is_drain_refusal(response) => self.select_edge(),
                        Ok(response) if is_retryable(response) && !attempts.is_empty() => None,
                        Ok(_) => return outcome,
                        Err(_) => self.select_edge(),
                    }
                }
                edge = self.wait_for_better_edge() => Some(edge),
            };
        }
    }

    fn select_edge(&self) -> Option<Rc<Edge>> {
        let mut edges = self.gateway.edges.list_edges();
        edges.retain(|edge| !self.used_edges.iter().any(|used| Rc::ptr_eq(used, edge)));
        (edges.into_iter()).min_by_key(|edge| (edge.is_suspected(), edge.call_pool.is_near_limit()))
    }

    /// Returns another edge router once the latest is suspected. One that is near the node's connection
    /// limit could refuse a call that the latest would still answer.
    async fn wait_for_better_edge(&self) -> Rc<Edge> {
        let latest_edge = self.used_edges.last().expect("an attempt is pending");
        loop {
            latest_edge.wait_until_suspected().await;
            if let Some(edge) = self
                .select_edge()
                .filter(|edge| !edge.call_pool.is_near_limit())
            {
                return edge;
            }
        }
    }
}

async fn send_attempt(edge: Rc<Edge>, request: BufferedRequest) -> Result<EdgeResponse, Failure> {
    (edge.fail_on_silence(edge.call_pool.send_request(&edge, request))).await
}

/// Whether `response` has the status of a [retryable](nearfield_wire::ErrorCode::is_retryable) code.
fn is_retryable(response: &EdgeResponse) -> bool {
    matches!(response.status().as_u16(), 424 | 429 | 503 | 504)
}

fn is_drain_refusal(response: &EdgeResponse) -> bool {
    let connection = response.headers().get(header::CONNECTION);
    response.status() == StatusCode::SERVICE_UNAVAILABLE
        && connection.is_some_and(|value| value == "close")
}
