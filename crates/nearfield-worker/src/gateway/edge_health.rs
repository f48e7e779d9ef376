//! Probes the edge routers at which HTTP calls wait, since a healthy call is silent too.
//!
//! All calls of the node share one probe for each edge router.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use nearfield_transport::spawn_task;
use nearfield_wire::Failure;
use nearfield_wire::limits::PROGRESS_TIMEOUT;
use tokio::time::{sleep, timeout};

use crate::gateway::edges::{MAX_EDGE_COUNT, SharedEdges};
use crate::gateway::http_pool::{HttpPool, refuse_unreachable};

/// Silence is counted in these intervals, so that a pause of this node costs only one.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// Calls prefer other edge routers to one that has not answered a probe for this long.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(200);
const REDIAL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct EdgeHealth {
    edges: Rc<SharedEdges>,
    /// Apart from that of calls: an edge router soon closes a connection that has made none.
    pool: Rc<HttpPool>,
    /// By edge index: for how long its probe has had no reply, while it has a probe.
    silences: Vec<Cell<Option<Duration>>>,
}

impl EdgeHealth {
    pub fn new(edges: Rc<SharedEdges>) -> Rc<Self> {
        Rc::new(Self {
            silences: vec![Cell::default(); MAX_EDGE_COUNT],
            pool: HttpPool::new(edges.clone()),
            edges,
        })
    }

    pub fn is_suspected(&self, index: usize) -> bool {
        self.silences[index].get() >= Some(SUSPICION_TIMEOUT)
    }

    /// Lists every edge index, starting at `first_index`, with those of suspected routers last.
    pub fn rank_edges(&self, first_index: usize) -> Vec<usize> {
        let edge_count = self.edges.count_nodes();
        let mut indexes =
            Vec::from_iter((0..edge_count).map(|index| (first_index + index) % edge_count));
        indexes.sort_by_key(|&index| self.is_suspected(index));
        indexes
    }

    /// Returns false as soon as the edge router is suspected, or else true after `duration`.
    pub async fn stays_responsive(self: &Rc<Self>, index: usize, duration: Duration) -> bool {
        for _ in 0..duration.as_millis() / PROBE_INTERVAL.as_millis() {
            if self.measure_silence(index).await >= SUSPICION_TIMEOUT {
                return false;
            }
        }
        true
    }

    /// Awaits `operation`, unless the edge router is silent for `PROGRESS_TIMEOUT` meanwhile.
    pub async fn fail_on_silence<T>(
        self: &Rc<Self>,
        index: usize,
        operation: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let wait_for_silence = async {
            let mut silence = Duration::ZERO;
            while silence < PROGRESS_TIMEOUT {
                silence = (silence + PROBE_INTERVAL).min(self.measure_silence(index).await);
            }
        };
        tokio::select! {
            biased;
            result = operation => result,
            () = wait_for_silence => {
                Err(refuse_unreachable(format_args!("a probe had no reply for {PROGRESS_TIMEOUT:?}")))
            }
        }
    }

    /// Waits for one interval, so that a fast call causes no probe.
    async fn measure_silence(self: &Rc<Self>, index: usize) -> Duration {
        sleep(PROBE_INTERVAL).await;
        self.silences[index].get().unwrap_or_else(|| {
            self.silences[index].set(Some(Duration::ZERO));
            spawn_task(self.clone().probe_edge(index));
            Duration::ZERO
        })
    }

    /// Continues until a reply, which also ends a suspicion after every call has left.
    async fn probe_edge(self: Rc<Self>, index: usize) {
        let mut probing = std::pin::pin!(async {
            while !matches!(
                timeout(PROGRESS_TIMEOUT, self.send_probe(index)).await,
                Ok(Ok(()))
            ) {
                sleep(REDIAL_INTERVAL).await;
            }
        });
        while timeout(PROBE_INTERVAL, &mut probing).await.is_err() {
            self.silences[index].update(|silence| Some(silence? + PROBE_INTERVAL));
        }
        // Calls start no further probe within the interval.
        self.silences[index].set(Some(Duration::ZERO));
        sleep(PROBE_INTERVAL).await;
        self.silences[index].set(None);
    }

    async fn send_probe(&self, index: usize) -> Result<(), Failure> {
        let request = hyper::Request::get("/healthz").body(Vec::new());
        let response = (self.pool).send_request(index, request.expect("the request is valid"));
        let mut body = response.await?.into_body();
        while body.read_chunk().await?.is_some() {}
        Ok(())
    }
}
