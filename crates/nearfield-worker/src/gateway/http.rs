//! Relays one HTTP connection.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream;
use http_body_util::{BodyExt, Either, StreamBody};
use hyper::body::{Body, Frame, Incoming};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{self, HeaderValue};
use hyper::service::service_fn;
use hyper::{StatusCode, Uri};
use hyper_util::rt::TokioIo;
use nearfield_transport::http::{
    Request, Response, create_failure_response, discard_body, find_token, find_traceparent,
};
use nearfield_transport::{BoxedStream, Task, YieldingStream, spawn_scoped_task};
use nearfield_wire::limits::DEFAULT_DEADLINE;
use nearfield_wire::{ErrorCode, Failure, FunctionName, Lineage, Reference, Traceparent};
use percent_encoding::percent_decode_str;

use super::session::Session;
use crate::gateway::event_stream::EventFilter;
use crate::gateway::http_body::{
    BufferedBody, BufferedRequest, attach_parent_blobs, build_request, create_body,
};
use crate::gateway::parent::{CallRequest, ChildCall, ParentRun};

/// A call can be sent again for this long. Its body keeps its reservation meanwhile.
const FAILOVER_PERIOD: Duration = Duration::from_millis(500);

struct Connection {
    session: Rc<Session>,
    /// Kept for the function's next request.
    upstream: Cell<Option<Upstream>>,
    /// The parent of the latest call, until that call has its whole reply.
    latest_call: RefCell<Weak<Weak<ParentRun>>>,
}

struct Upstream {
    sender: SendRequest<BufferedBody>,
    edge_index: usize,
    host: HeaderValue,
    _task: Task<hyper::Result<()>>,
}

pub(crate) async fn relay_connection(
    session: Rc<Session>,
    mut stream: BoxedStream,
) -> io::Result<()> {
    if let Some((tls, _)) = session.get_credentials() {
        stream = tls.accept_https(stream).await?;
    }
    let connection = &Connection {
        session,
        upstream: Cell::default(),
        latest_call: RefCell::default(),
    };
    let service = service_fn(|request| async move {
        let response = connection.relay_request(request).await;
        Ok::<_, Infallible>(response.unwrap_or_else(|failure| create_failure_response(&failure)))
    });
    let serving = hyper::server::conn::http1::Builder::new()
        .serve_connection(TokioIo::new(YieldingStream::new(stream)), service);
    tokio::select! {
        result = serving => result.map_err(io::Error::other),
        // Only closing its connection abandons an HTTP call.
        () = connection.wait_until_orphaned() => Ok(()),
    }
}

impl Connection {
    async fn wait_until_orphaned(&self) {
        let mut run_ends = self.session.run_ends.subscribe();
        while run_ends.changed().await.is_ok()
            && (self.latest_call.borrow().upgrade()).is_none_or(|parent| parent.strong_count() > 0)
        {
        }
    }

    async fn relay_request(&self, mut request: Request) -> Result<Response, Failure> {
        if matches!(request.uri().path(), "/healthz" | "/readyz") {
            let request = build_request(request.into_parts().0, Vec::new());
            let upstream = self.take_upstream(0).await?;
            return Ok(relay_body(
                self.send_request(upstream, request).await?,
                Some,
            ));
        }
        let call = match self.begin_call(&mut request) {
            Ok(call) => call,
            Err(failure) => {
                discard_body(request.into_body());
                return Err(failure);
            }
        };
        self.latest_call.replace(Rc::downgrade(&call.parent));
        let response = match self.send_call(&call, request).await {
            Ok(response) => response,
            Err(failure) => return Err(call.fail(failure)),
        };
        let content_type = response.headers().get(header::CONTENT_TYPE);
        Ok(match response.status() {
            StatusCode::OK if content_type.is_some_and(|value| value == "text/event-stream") => {
                let mut filter = EventFilter::new(call);
                relay_body(response, move |chunk| filter.filter_chunk(chunk))
            }
            StatusCode::OK => relay_result(response, call),
            // The state of pending work is no outcome, so the call stays unsettled.
            status if status.is_success() => relay_body(response, Some),
            _ => {
                let body = response.collect().await.map(|body| body.to_bytes());
                let failure =
                    body.map_or_else(refuse_unreachable, |body| Failure::from_json(&body));
                return Err(call.fail(failure));
            }
        })
    }

    /// Rewrites `request` for the edge router.
    fn begin_call(&self, request: &mut Request) -> Result<ChildCall, Failure> {
        if let Some((_, token)) = self.session.get_credentials()
            && !nearfield_transport::is_same_token(&find_token(request)?, token)
        {
            let message = "the token is not this process's NEARFIELD_TOKEN";
            return Err(Failure::new(ErrorCode::Unauthenticated, message));
        }
        let (path, function) = parse_path(request.uri())?;
        let mut query: Vec<(String, String)> =
            serde_urlencoded::from_str(request.uri().query().unwrap_or_default())
                .map_err(|error| refuse_query(&error))?;
        let mut take_option = |name| Some(query.extract_if(.., |(key, _)| key == name).last()?.1);
        let timeout = match take_option("deadline_ms") {
            Some(text) => Duration::from_millis(text.parse().map_err(|_| {
                refuse_query(&format_args!(
                    "deadline_ms is {text:?}; it must be an integer"
                ))
            })?),
            None => DEFAULT_DEADLINE,
        };
        let [version, _, _] = ["version", "priority", "access_token"].map(take_option);
        let references =
            Reference::convert_headers(request.headers().get_all(Reference::HEADER_NAME))?;
        let call = self.session.begin_call(CallRequest {
            // The gateway does not parse the body, so it recognizes no retry.
            key: rand::random::<[u8; 16]>().into(),
            function: function.as_bytes(),
            version: version.unwrap_or_default().as_bytes(),
            references: Reference::decode_list(&references)?,
            timeout,
        })?;
        query.extend([
            ("priority".into(), call.lineage.priority.as_str().into()),
            ("version".into(), call.version.clone()),
        ]);
        let query = serde_urlencoded::to_string(query).expect("the query consists of text");
        *request.uri_mut() =
            (format!("{path}?{query}").parse()).map_err(|error| refuse_query(&error))?;
        let lineage = call
            .lineage
            .to_header()
            .parse()
            .expect("the header is ASCII");
        let headers = request.headers_mut();
        headers.insert(Lineage::HEADER_NAME, lineage);
        if call.lineage.has_private_inputs {
            let value = HeaderValue::from_static("true");
            headers.insert(Lineage::PRIVATE_INPUTS_HEADER_NAME, value);
        }
        if let Some(traceparent) = find_traceparent(headers).or(call.lineage.traceparent) {
            let value = traceparent
                .to_string()
                .parse()
                .expect("the header is ASCII");
            headers.insert(Traceparent::HEADER_NAME, value);
        }
        Ok(call)
    }

    async fn send_call(
        &self,
        call: &ChildCall,
        request: Request,
    ) -> Result<hyper::Response<Incoming>, Failure> {
        let (head, mut body) = request.into_parts();
        let budget = &self.session.gateway.body_budget;
        let content = budget.read_body(&mut body, call.timeout).await;
        discard_body(body);
        let blobs = call.get_parent().map(|parent| parent.blobs.clone());
        let (request, params) =
            attach_parent_blobs(head, content?, blobs.unwrap_or_default()).await?;
        if let Some(params) = params.filter(|_| request.uri().path().starts_with("/v1/call/")) {
            call.record_work(params.into());
        }
        self.send_with_failover(call, request).await
    }

    /// Moves to the next edge router if one fails or refuses because it is draining. A function has only
    /// one HTTP address, so it cannot fail over by itself.
    async fn send_with_failover(
        &self,
        call: &ChildCall,
        request: BufferedRequest,
    ) -> Result<hyper::Response<Incoming>, Failure> {
        let mut remaining_attempts = self.session.gateway.edges.nodes.len();
        let mut edge_index = 0;
        loop {
            let upstream = self.take_upstream(edge_index).await?;
            (edge_index, remaining_attempts) = (upstream.edge_index + 1, remaining_attempts - 1);
            let attempt = add_deadline(request.clone(), call.get_remaining_time())?;
            let mut sending = pin!(self.send_request(upstream, attempt));
            match tokio::time::timeout(FAILOVER_PERIOD, &mut sending).await {
                Ok(Ok(response)) if !is_drain_refusal(&response) => return Ok(response),
                Ok(outcome) if remaining_attempts == 0 => return outcome,
                Ok(_) => self.upstream.set(None),
                Err(_) => {
                    drop(request);
                    return sending.await;
                }
            }
        }
    }

    async fn send_request(
        &self,
        mut upstream: Upstream,
        mut request: BufferedRequest,
    ) -> Result<hyper::Response<Incoming>, Failure> {
        let headers = request.headers_mut();
        headers.insert(header::HOST, upstream.host.clone());
        if let Some(credentials) = &self.session.gateway.edges.credentials {
            let authorization = format!("Bearer {}", credentials.get_token());
            headers.insert(
                header::AUTHORIZATION,
                authorization.parse().map_err(refuse_unreachable)?,
            );
        }
        let response = upstream.sender.send_request(request.map(create_body)).await;
        self.upstream.set(Some(upstream));
        response.map_err(refuse_unreachable)
    }

    async fn take_upstream(&self, first_index: usize) -> Result<Upstream, Failure> {
        if let Some(mut upstream) = self.upstream.take()
            && upstream.sender.ready().await.is_ok()
        {
            return Ok(upstream);
        }
        let edges = &self.session.gateway.edges;
        let (stream, edge_index) = edges
            .connect_http(first_index)
            .await
            .map_err(refuse_unreachable)?;
        let stream = TokioIo::new(YieldingStream::new(stream));
        let (sender, connection) = handshake(stream).await.map_err(refuse_unreachable)?;
        let address = &edges.nodes[edge_index].http_address;
        Ok(Upstream {
            sender,
            edge_index,
            host: address.parse().map_err(refuse_unreachable)?,
            _task: spawn_scoped_task(connection),
        })
    }
}

fn add_deadline(
    mut request: BufferedRequest,
    timeout: Duration,
) -> Result<BufferedRequest, Failure> {
    let timeout_ms = timeout.as_millis().clamp(1, u32::MAX.into());
    let uri = format!("{}&deadline_ms={timeout_ms}", request.uri());
    *request.uri_mut() = uri.parse().map_err(|error| refuse_query(&error))?;
    Ok(request)
}

fn is_drain_refusal(response: &hyper::Response<Incoming>) -> bool {
    let connection = response.headers().get(header::CONNECTION);
    response.status() == StatusCode::SERVICE_UNAVAILABLE
        && connection.is_some_and(|value| value == "close")
}

/// Returns the path of `/v1/METHOD/NAME`, and the function that it names.
fn parse_path(uri: &Uri) -> Result<(&str, FunctionName), Failure> {
    let refuse = |message| Failure::new(ErrorCode::UnknownFunction, message);
    let path = uri.path();
    let name = (path.strip_prefix("/v1/"))
        .and_then(|rest| Some(&rest[rest.find('/')?..]))
        .ok_or_else(|| {
            refuse(format!(
                "a function may request /v1/METHOD/NAME, but not {path}"
            ))
        })?;
    let name = percent_decode_str(name).decode_utf8_lossy();
    Ok((
        path,
        name.parse().map_err(|error| refuse(format!("{error}")))?,
    ))
}

fn refuse_query(error: &dyn std::fmt::Display) -> Failure {
    Failure::new(
        ErrorCode::InvalidParams,
        format!("invalid query string: {error}"),
    )
}

fn refuse_unreachable(error: impl std::fmt::Display) -> Failure {
    Failure::new(
        ErrorCode::Unavailable,
        format!("no edge router has answered: {error}"),
    )
}

/// Settles `call` with the last byte, since the edge router may fail in the middle of a result.
fn relay_result(response: hyper::Response<Incoming>, call: ChildCall) -> Response {
    let length = response.body().size_hint().exact();
    let (mut remaining_bytes, mut call) = (length.unwrap_or(u64::MAX), Some(call));
    let mut count_chunk = move |chunk: Bytes| {
        remaining_bytes -= chunk.len() as u64;
        if let Some(call) = call.take_if(|_| remaining_bytes == 0) {
            call.settle();
        }
        Some(chunk)
    };
    count_chunk(Bytes::new());
    relay_body(response, count_chunk)
}

/// Passes each chunk of the body through `filter`, which may hold it back.
fn relay_body(
    response: hyper::Response<Incoming>,
    filter: impl FnMut(Bytes) -> Option<Bytes> + 'static,
) -> Response {
    response.map(|body| {
        let frames = stream::unfold((body, filter), async |(mut body, mut filter)| {
            loop {
                let frame = body.frame().await?.ok()?;
                if let Some(chunk) = frame.into_data().ok().and_then(&mut filter) {
                    return Some((Ok(Frame::data(chunk)), (body, filter)));
                }
            }
        });
        Either::Right(Box::pin(StreamBody::new(frames)) as _)
    })
}
