//! The async client: a handle to a [`Device`](crate::Device) that a tokio task drives.
//!
//! By default the task runs on a background thread. That keeps deadlines and failover on time while
//! the caller's executor is busy, and lets the futures here run on any executor.

mod driver;
mod operation;
mod settings;
mod threads;

use std::future::poll_fn;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use nearfield_wire::config::{NodeConfig, split_address};
use nearfield_wire::{ErrorCode, Failure, Method, Reference, Role};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::task::coop::unconstrained;

use self::driver::{DriverHandle, Waiter};
pub use self::operation::Operation;
pub use self::settings::ClientSettings;
use self::threads::BackgroundThread;
use crate::{
    CallResult, DeviceConfig, DeviceCredentials, Edge, EdgeLocation, MAX_EDGE_COUNT, Progress,
    Request, RequestStatus, VersionedStatus, select_spread_edges,
};

/// A caller that falls this many progress reports behind loses the later ones.
const PROGRESS_QUEUE_LENGTH: usize = 8;

/// Where a [`Client`] connects, and as whom.
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// In order of preference.
    pub edges: Vec<Edge>,
    /// With credentials the client uses TLS. A loopback cluster needs none.
    pub credentials: Option<DeviceCredentials>,
    /// See [`DeviceConfig::silence_timeout`]. It should exceed two round trips to the edge router.
    pub silence_timeout: Duration,
}

impl ClientConfig {
    /// Takes the `HOST:PORT` of each edge router's NDN listener, in order of preference.
    pub fn from_addresses(addresses: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let addresses = addresses.into_iter().map(Into::into);
        Self::from_edges(
            addresses
                .map(|address| Edge {
                    name: address.clone(),
                    address,
                })
                .collect(),
        )
    }

    /// Uses the cluster's edge router number `preferred_edge`, and up to four others for failover,
    /// which [`select_spread_edges`] draws at random from all zones.
    pub fn from_cluster(cluster: &impl AsRef<[NodeConfig]>, preferred_edge: usize) -> Self {
        let nodes: Vec<_> = (cluster.as_ref().iter())
            .filter(|node| node.role == Role::Edge)
            .collect();
        let locations: Vec<_> = (nodes.iter())
            .map(|node| EdgeLocation::new(&node.zone, &node.ndn_address))
            .collect();
        let seed = RandomState::new().hash_one(preferred_edge);
        let edges = select_spread_edges(preferred_edge, &locations, seed)
            .into_iter()
            .map(|index| Edge {
                name: nodes[index].name.clone(),
                address: nodes[index].ndn_address.clone(),
            });
        Self::from_edges(edges.collect())
    }

    /// Connects with TLS, and authenticates with `credentials`.
    pub fn with_credentials(self, credentials: DeviceCredentials) -> Self {
        Self {
            credentials: Some(credentials),
            ..self
        }
    }

    fn from_edges(edges: Vec<Edge>) -> Self {
        Self {
            edges,
            credentials: None,
            silence_timeout: DeviceConfig::DEFAULT_SILENCE_TIMEOUT,
        }
    }

    fn validate(&self) -> Result<(), String> {
        let edge_count = self.edges.len();
        if !(1..=MAX_EDGE_COUNT).contains(&edge_count) {
            return Err(format!(
                "a client needs 1 to {MAX_EDGE_COUNT} edge routers, not {edge_count}"
            ));
        }
        if self.silence_timeout < Duration::from_millis(1) {
            return Err("silence_timeout must be at least 1 ms".to_owned());
        }
        match self
            .edges
            .iter()
            .find(|edge| split_address(&edge.address).is_none())
        {
            Some(edge) => Err(format!("edge address {:?} is not HOST:PORT", edge.address)),
            None => Ok(()),
        }
    }
}

/// One device's connection to the network. Clones share it, and any number of calls may be pending.
#[derive(Clone, Debug)]
pub struct Client {
    driver: DriverHandle,
    /// A compute node started this process, so its calls run ahead of their parents.
    is_in_function: bool,
}

impl Client {
    /// Starts connecting in the background. The connection closes when the last clone and the last
    /// [`Call`] are dropped.
    pub fn new(config: ClientConfig) -> io::Result<Self> {
        let thread = threads::select_thread()?;
        Self::start(config, &thread.runtime.clone(), Some(thread))
    }

    /// Like [`new`](Self::new), but runs the connection on `runtime`, which needs I/O and time
    /// enabled. A reply then wakes one thread instead of two; see `journal/client-runtime.md`. Use it
    /// if the calls are awaited on `runtime`, and no task blocks it: that would delay deadlines and
    /// failover. Calls fail with `unavailable` once `runtime` has shut down.
    pub fn new_on_runtime(config: ClientConfig, runtime: &Handle) -> io::Result<Self> {
        Self::start(config, runtime, None)
    }

    fn start(
        config: ClientConfig,
        runtime: &Handle,
        thread: Option<Arc<BackgroundThread>>,
    ) -> io::Result<Self> {
        config
            .validate()
            .map_err(|message| io::Error::new(io::ErrorKind::InvalidInput, message))?;
        Ok(Self {
            driver: DriverHandle::spawn(config, runtime, thread),
            is_in_function: std::env::var_os("NEARFIELD_FUNCTION").is_some(),
        })
    }

    /// Returns the result, a busy refusal or a failure, before the request's deadline.
    pub async fn call(&self, request: Request) -> Result<CallResult, Failure> {
        self.call_with_progress(request, |_| {}).await
    }

    /// Like [`call`](Self::call), but leaves the result in the cluster, for [`Request::with_reference`].
    pub async fn call_for_reference(&self, request: Request) -> Result<Reference, Failure> {
        let request = request.with_content(false);
        Ok(self.call(request.clone()).await?.to_reference(&request))
    }

    /// Like [`call`](Self::call), and passes each progress report to `on_progress`.
    pub async fn call_with_progress(
        &self,
        request: Request,
        mut on_progress: impl FnMut(Progress),
    ) -> Result<CallResult, Failure> {
        let mut call = self.start_call(request);
        loop {
            match poll_fn(|context| call.poll_update(context)).await {
                Update::Progress(progress) => on_progress(progress),
                Update::Reply(reply) => return reply,
            }
        }
    }

    /// Starts the work of `request`, and resolves to [`RequestStatus::Queued`] or
    /// [`RequestStatus::Running`] once two replicas hold the request and its inputs, or else to its
    /// outcome. The work then survives a node's crash, and [`lookup`](Self::lookup) returns its result.
    pub fn submit(&self, request: Request) -> VersionedQuery {
        VersionedQuery(self.send_request(request.with_method(Method::Submit)))
    }

    /// Asks for the outcome of `request` or the state of its work, and never starts it. Fails with
    /// the saved error, or with `not-found`.
    pub fn lookup(&self, request: Request) -> Query {
        Query(self.send_request(request.with_method(Method::Lookup)))
    }

    /// Cancels the work of `request`, and resolves to [`RequestStatus::Cancelled`]. Fails with
    /// `not-found` if none is pending, and with `forbidden` if the work is running or has another
    /// caller, unless the token has that right.
    pub fn cancel(&self, request: Request) -> Query {
        Query(self.send_request(request.with_method(Method::Cancel)))
    }

    /// Sends `request` now and returns a handle to poll.
    pub fn start_call(&self, request: Request) -> Call {
        self.send_request(request.with_method(Method::Call))
    }

    fn send_request(&self, mut request: Request) -> Call {
        request.is_child = self.is_in_function;
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        let (reply_sender, reply) = oneshot::channel();
        let (progress_sender, progress) = mpsc::channel(PROGRESS_QUEUE_LENGTH);
        let waiter = Waiter {
            reply: reply_sender,
            progress: progress_sender,
        };
        // If the driver has stopped, dropping `waiter` gives the call its failure.
        self.driver.submit(id, request, waiter);
        Call {
            id,
            reply,
            progress,
            client: self.clone(),
        }
    }
}

/// A pending call. Dropping it stops the wait, but no execution that has started.
#[derive(Debug)]
pub struct Call {
    id: u64,
    reply: oneshot::Receiver<Result<VersionedStatus, Failure>>,
    progress: mpsc::Receiver<Progress>,
    client: Client,
}

/// What a [`Call`] reports.
#[derive(Clone, Debug, PartialEq)]
pub enum Update<Reply = CallResult> {
    /// The execution has advanced.
    Progress(Progress),
    /// The last update of a call.
    Reply(Result<Reply, Failure>),
}

impl Call {
    /// Returns the next update. It must not be called again after [`Update::Reply`].
    pub fn poll_update(&mut self, context: &mut Context<'_>) -> Poll<Update> {
        if let Poll::Ready(Some(progress)) = poll_unconstrained(self.progress.recv(), context) {
            return Poll::Ready(Update::Progress(progress));
        }
        self.poll_reply(context).map(|reply| {
            Update::Reply(reply.map(|reply| match reply.status {
                RequestStatus::Finished(result) => result,
                _ => unreachable!("the device accepts a status only for a query"),
            }))
        })
    }

    fn poll_reply(&mut self, context: &mut Context<'_>) -> Poll<Result<VersionedStatus, Failure>> {
        poll_unconstrained(&mut self.reply, context).map(|reply| {
            reply.unwrap_or_else(|_| {
                Err(Failure::new(
                    ErrorCode::Unavailable,
                    "the client's runtime has stopped",
                ))
            })
        })
    }
}

/// tokio's channels otherwise stop at the budget of the calling thread's task, which another executor's
/// `block_on` inside that task never renews.
fn poll_unconstrained<F: Future>(future: F, context: &mut Context<'_>) -> Poll<F::Output> {
    pin!(unconstrained(future)).poll(context)
}

/// A pending lookup or cancellation.
#[derive(Debug)]
#[must_use = "dropping a query discards its reply"]
pub struct Query(Call);

impl Query {
    /// Also returns the version of the work, which may be another than the active one.
    pub fn include_version(self) -> VersionedQuery {
        VersionedQuery(self.0)
    }
}

impl Future for Query {
    type Output = Result<RequestStatus, Failure>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_reply(context).map_ok(|reply| reply.status)
    }
}

/// A pending submission, or a [`Query`] whose reply names the version.
#[derive(Debug)]
#[must_use = "dropping a query discards its reply"]
pub struct VersionedQuery(Call);

impl Future for VersionedQuery {
    type Output = Result<VersionedStatus, Failure>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_reply(context)
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        if !self.reply.is_terminated() {
            self.client.driver.cancel(self.id);
        }
    }
}
