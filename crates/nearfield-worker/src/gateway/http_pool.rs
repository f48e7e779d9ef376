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

use crate::gateway::edges::Edge;
use crate::gateway::http_body::{BufferedBody, BufferedRequest, create_body};

/// For each edge router. Idle connections count against the limit of the node's token.
const MAX_IDLE_CONNECTIONS: usize = MAX_CONNECTIONS_PER_CREDENTIAL / 8;
/// For each edge router, while another has room. The rest of the limit is left for NDN connections.
const MAX_PREFERRED_CONNECTIONS: usize = MAX_CONNECTIONS_PER_CREDENTIAL / 2;
/// An older idle connection is not reused, since the edge router's host may have restarted.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(5);

pub(crate) type EdgeResponse = hyper::Response<EdgeBody>;

/// Connections to one edge router. Each pending request holds a reference.
#[derive(Default)]
pub(crate) struct HttpPool {
    /// Each has the time at which it became idle, the latest last.
    idle_connections: RefCell<Vec<(Upstream, Instant)>>,
}

struct Upstream {
    sender: SendRequest<BufferedBody>,
    _task: Task<hyper::Result<()>>,
}

/// Dropping it before its end closes the connection, which abandons the call.
pub(crate) struct EdgeBody {
    pub edge: Rc<Edge>,
    body: Incoming,
    upstream: Option<Upstream>,
    pool: Rc<HttpPool>,
}

impl HttpPool {
    pub fn is_near_limit(self: &Rc<Self>) -> bool {
        Rc::strong_count(self) > MAX_PREFERRED_CONNECTIONS
    }

    pub async fn send_request(
        self: &Rc<Self>,
        edge: &Rc<Edge>,
        mut request: BufferedRequest,
    ) -> Result<EdgeResponse, Failure> {
        let (headers, address) = (request.headers_mut(), &edge.node.http_address);
        headers.insert(header::HOST, address.parse().map_err(refuse_unreachable)?);
        if let Some(credentials) = &edge.credentials {
            let authorization = format!("Bearer {}", credentials.get_token()).parse();
            headers.insert(
                header::AUTHORIZATION,
                authorization.map_err(refuse_unreachable)?,
            );
        }
        let pool = self.clone();
        let mut upstream = self.take_upstream(edge).await?;
        let response = upstream.sender.send_request(request.map(create_body)).await;
        Ok(response.map_err(refuse_unreachable)?.map(|body| EdgeBody {
            edge: edge.clone(),
            body,
            upstream: Some(upstream),
            pool,
        }))
    }

    async fn take_upstream(&self, edge: &Edge) -> Result<Upstream, Failure> {
        let pop_connection = || self.idle_connections.borrow_mut().pop();
        while let Some((mut upstream, idle_since)) = pop_connection() {
            if idle_since.elapsed() < MAX_IDLE_DURATION && upstream.sender.ready().await.is_ok() {
                return Ok(upstream);
            }
        }
        let stream = edge.connect_http().await;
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

    /// Like [`Self::read_chunk`], but fails if the edge router is silent.
    pub async fn read_chunk_unless_silent(&mut self) -> Result<Option<Bytes>, Failure> {
        let edge = self.edge.clone();
        edge.fail_on_silence(self.read_chunk()).await
    }

    fn release_upstream(&mut self) {
        let mut connections = self.pool.idle_connections.borrow_mut();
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
