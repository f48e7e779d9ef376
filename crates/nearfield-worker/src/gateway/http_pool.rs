//! HTTP connections to the edge routers, which all functions of the node share.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header;
use hyper_util::rt::TokioIo;
use nearfield_transport::{
    MAX_CONNECTIONS_PER_CREDENTIAL, Task, YieldingStream, spawn_scoped_task,
};
use nearfield_wire::{ErrorCode, Failure};

use crate::gateway::edges::{MAX_EDGE_COUNT, SharedEdges};
use crate::gateway::http_body::{BufferedBody, BufferedRequest, create_body};

/// For each edge router. Idle connections count against the limit of the node's token.
const MAX_IDLE_CONNECTIONS: usize = MAX_CONNECTIONS_PER_CREDENTIAL / 8;
/// For each edge router, while another has room. The rest of the limit is left for NDN connections.
const MAX_PREFERRED_CONNECTIONS: usize = MAX_CONNECTIONS_PER_CREDENTIAL / 2;
/// An older idle connection is not reused, since the edge router's host may have restarted.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(5);

pub(crate) type EdgeResponse = hyper::Response<EdgeBody>;

pub(crate) struct HttpPool {
    edges: Rc<SharedEdges>,
    /// By edge index. Each has the time at which it became idle, the latest last.
    idle_connections: Vec<RefCell<Vec<(Upstream, Instant)>>>,
    /// By edge index. Each pending request holds a reference.
    request_counters: Vec<Rc<()>>,
}

struct Upstream {
    sender: SendRequest<BufferedBody>,
    _task: Task<hyper::Result<()>>,
}

/// Dropping it before its end closes the connection, which abandons the call.
pub(crate) struct EdgeBody {
    pub edge_index: usize,
    body: Incoming,
    upstream: Option<Upstream>,
    pool: Rc<HttpPool>,
    _request_counter: Rc<()>,
}

impl HttpPool {
    pub fn new(edges: Rc<SharedEdges>) -> Rc<Self> {
        let idle_connections = (0..MAX_EDGE_COUNT).map(|_| RefCell::default()).collect();
        Rc::new(Self {
            request_counters: (0..MAX_EDGE_COUNT).map(|_| Rc::default()).collect(),
            edges,
            idle_connections,
        })
    }

    pub fn is_near_limit(&self, edge_index: usize) -> bool {
        Rc::strong_count(&self.request_counters[edge_index]) > MAX_PREFERRED_CONNECTIONS
    }

    pub async fn send_request(
        self: &Rc<Self>,
        edge_index: usize,
        mut request: BufferedRequest,
    ) -> Result<EdgeResponse, Failure> {
        let edges = self.edges.get_current();
        let (headers, address) = (
            request.headers_mut(),
            &edges
                .get_node(edge_index)
                .map_err(refuse_unreachable)?
                .http_address,
        );
        headers.insert(header::HOST, address.parse().map_err(refuse_unreachable)?);
        if let Some(credentials) = &edges.credentials {
            let authorization = format!("Bearer {}", credentials.get_token()).parse();
            headers.insert(
                header::AUTHORIZATION,
                authorization.map_err(refuse_unreachable)?,
            );
        }
        let _request_counter = self.request_counters[edge_index].clone();
        let mut upstream = self.take_upstream(edge_index).await?;
        let response = upstream.sender.send_request(request.map(create_body)).await;
        Ok(response.map_err(refuse_unreachable)?.map(|body| EdgeBody {
            edge_index,
            body,
            upstream: Some(upstream),
            pool: self.clone(),
            _request_counter,
        }))
    }

    async fn take_upstream(&self, edge_index: usize) -> Result<Upstream, Failure> {
        let pop_connection = || self.idle_connections[edge_index].borrow_mut().pop();
        while let Some((mut upstream, idle_since)) = pop_connection() {
            if idle_since.elapsed() < MAX_IDLE_DURATION && upstream.sender.ready().await.is_ok() {
                return Ok(upstream);
            }
        }
        let stream = self.edges.get_current().connect_http(edge_index).await;
        let stream = TokioIo::new(YieldingStream::new(stream.map_err(refuse_unreachable)?));
        let (sender, connection) = handshake(stream).await.map_err(refuse_unreachable)?;
        let _task = spawn_scoped_task(connection);
        Ok(Upstream { sender, _task })
    }
}

impl EdgeBody {
    pub fn get_length(&self) -> Option<u64> {
        self.body.size_hint().exact()
    }

    /// Returns `None` at the end of the body.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, Failure> {
        let Some(frame) = self.body.frame().await else {
            self.release_upstream();
            return Ok(None);
        };
        let frame = frame.map_err(refuse_unreachable)?;
        Ok(Some(frame.into_data().unwrap_or_default()))
    }

    fn release_upstream(&mut self) {
        let mut connections = self.pool.idle_connections[self.edge_index].borrow_mut();
        if connections.len() < MAX_IDLE_CONNECTIONS
            && let Some(upstream) = self.upstream.take()
        {
            connections.push((upstream, Instant::now()));
        }
    }
}

impl Drop for EdgeBody {
    /// A reader that knows the length stops at the last byte.
    fn drop(&mut self) {
        if self.body.is_end_stream() {
            self.release_upstream();
        }
    }
}

pub(crate) fn refuse_unreachable(error: impl std::fmt::Display) -> Failure {
    Failure::new(
        ErrorCode::Unavailable,
        format!("no edge router has answered: {error}"),
    )
}
