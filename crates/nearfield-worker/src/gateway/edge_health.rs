//! Probes the edge routers at which HTTP calls wait, since a healthy call is silent too, and those that drain.
//!
//! All calls of the node share one probe for each edge router.

use std::rc::Rc;
use std::time::Duration;

use nearfield_transport::spawn_task;
use nearfield_wire::Failure;
use nearfield_wire::limits::PROGRESS_TIMEOUT;
use tokio::time::{sleep, timeout};

use crate::gateway::edges::Edge;
use crate::gateway::http_pool::refuse_unreachable;

/// Silence is counted in these intervals, so that a pause of this node costs only one.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// Calls prefer other edge routers to one that has not answered a probe for this long.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(200);
const REDIAL_INTERVAL: Duration = Duration::from_millis(100);
const READINESS_INTERVAL: Duration = Duration::from_millis(500);

impl Edge {
    /// Marks the edge router as draining until it is ready again, or has left the list.
    pub fn record_drain(self: &Rc<Self>) {
        if self.is_draining.replace(true) {
            return;
        }
        let weak_edge = Rc::downgrade(self);
        spawn_task(async move {
            loop {
                sleep(READINESS_INTERVAL).await;
                let Some(edge) = weak_edge.upgrade() else {
                    return;
                };
                if let Ok(Ok(true)) = timeout(PROGRESS_TIMEOUT, edge.send_probe("/readyz")).await {
                    return edge.is_draining.set(false);
                }
            }
        });
    }

    pub fn is_suspected(&self) -> bool {
        self.silence.get() >= Some(SUSPICION_TIMEOUT)
    }

    /// Waits for at least one probe interval.
    pub async fn wait_until_suspected(self: &Rc<Self>) {
        while self.measure_silence().await < SUSPICION_TIMEOUT {}
    }

    /// Awaits `operation`, unless the edge router is silent for `PROGRESS_TIMEOUT` meanwhile.
    pub async fn fail_on_silence<T>(
        self: &Rc<Self>,
        operation: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let wait_for_silence = async {
            let mut silence = Duration::ZERO;
            while silence < PROGRESS_TIMEOUT {
                silence = (silence + PROBE_INTERVAL).min(self.measure_silence().await);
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
    async fn measure_silence(self: &Rc<Self>) -> Duration {
        sleep(PROBE_INTERVAL).await;
        self.silence.get().unwrap_or_else(|| {
            self.silence.set(Some(Duration::ZERO));
            spawn_task(self.clone().probe_edge());
            Duration::ZERO
        })
    }

    /// Continues until a reply, which also ends a suspicion after every call has left.
    async fn probe_edge(self: Rc<Self>) {
        let mut probing = std::pin::pin!(async {
            // The last reference is this task's once the edge router has left the list.
            while Rc::strong_count(&self) > 1
                && !matches!(
                    timeout(PROGRESS_TIMEOUT, self.send_probe("/healthz")).await,
                    Ok(Ok(_))
                )
            {
                sleep(REDIAL_INTERVAL).await;
            }
        });
        while timeout(PROBE_INTERVAL, &mut probing).await.is_err() {
            self.silence
                .update(|silence| Some(silence? + PROBE_INTERVAL));
        }
        // Calls start no further probe within the interval.
        self.silence.set(Some(Duration::ZERO));
        sleep(PROBE_INTERVAL).await;
        self.silence.set(None);
    }

    /// Returns whether the reply has a success status.
    async fn send_probe(self: &Rc<Self>, path: &str) -> Result<bool, Failure> {
        let request = hyper::Request::get(path).body(Vec::new());
        let response = (self.probe_pool).send_request(self, request.expect("the request is valid"));
        let (parts, mut body) = response.await?.into_parts();
        while body.read_chunk().await?.is_some() {}
        Ok(parts.status.is_success())
    }
}
