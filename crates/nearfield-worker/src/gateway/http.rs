//! Relays one HTTP connection.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream;
use http_body_util::{Either, StreamBody};
use hyper::body::Frame;
use hyper::header::{self, HeaderValue};
use hyper::service::service_fn;
use hyper::{StatusCode, Uri};
use hyper_util::rt::TokioIo;
use nearfield_transport::http::{
    BodyFormat, Request, Response, create_failure_response, create_server_builder, discard_body,
    find_token, find_traceparent, parse_query, refuse_query,
};
use nearfield_transport::{BoxedStream, YieldingStream, spawn_task};
use nearfield_wire::limits::DEFAULT_DEADLINE;
use nearfield_wire::{ErrorCode, Failure, FunctionName, Lineage, Reference, Traceparent};
use percent_encoding::percent_decode_str;
use tokio::io::AsyncWriteExt;
use tokio::sync::Notify;

use super::session::Session;
use crate::gateway::error_delay::delay_error;
use crate::gateway::event_stream::EventFilter;
use crate::gateway::http_body::{BufferedRequest, attach_parent_blobs, build_request};
use crate::gateway::http_failover::Failover;
use crate::gateway::http_pool::{EdgeBody, EdgeResponse};
use crate::gateway::parent::{CallRequest, ChildCall, ParentRun};
use crate::gateway::reply_receipt::ReplyReceipt;

/// An edge router's own reply to an expired call has this long to arrive.
const DEADLINE_GRACE: Duration = Duration::from_millis(100);

struct Connection {
    session: Rc<Session>,
    /// The parent of the latest call, until that call has its whole reply.
    latest_call: RefCell<Weak<Weak<ParentRun>>>,
    receipt: Rc<ReplyReceipt>,
    /// Signals that a response cannot be completed. Only a closed connection shows that.
    truncation: Notify,
}

/// Records the connection at once, because its run may end before the future is polled.
pub(crate) fn relay_connection(
    session: Rc<Session>,
    stream: BoxedStream,
) -> impl Future<Output = io::Result<()>> {
    let run = session.run.borrow().clone();
    let is_unused = Cell::new(run.upgrade().is_some_and(|run| run.expect_call()));
    serve_connection(session, stream, run, is_unused)
}

async fn serve_connection(
    session: Rc<Session>,
    mut stream: BoxedStream,
    run: Weak<ParentRun>,
    is_unused: Cell<bool>,
) -> io::Result<()> {
    let receipt = ReplyReceipt::new(stream.get_socket().expect("the stream was accepted"))?;
    if let Some((tls, _)) = session.get_credentials() {
        stream = tls.accept_https(stream).await?;
    }
    let connection = &Rc::new(Connection {
        session,
        latest_call: RefCell::default(),
        receipt,
        truncation: Notify::new(),
    });
    let service = service_fn(|request| {
        if is_unused.take()
            && let Some(run) = run.upgrade()
        {
            (run.calls.unused_connection_count).update(|count| count - 1);
        }
        Box::pin(async move {
            let response = connection.relay_request(request).await;
            Ok::<_, Infallible>(
                response.unwrap_or_else(|failure| create_failure_response(&failure)),
            )
        })
    });
    let serving = async {
        let serving = create_server_builder()
            .serve_connection(TokioIo::new(YieldingStream::new(stream)), service);
        let parts = serving.without_shutdown().await.map_err(io::Error::other)?;
        // The shutdown writes a TLS alert, which a client need not read.
        connection.receipt.wait_until_read().await;
        parts.io.into_inner().shutdown().await
    };
    tokio::select! {
        result = serving => result,
        () = connection.truncation.notified() => Err(io::ErrorKind::UnexpectedEof.into()),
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

    async fn relay_request(self: &Rc<Self>, mut request: Request) -> Result<Response, Failure> {
        if matches!(request.uri().path(), "/healthz" | "/readyz") {
            let request = build_request(request.into_parts().0, Vec::new());
            let mut failover =
                Failover::new(self.session.gateway.clone(), move || Ok(request.clone()));
            return Ok(self.relay_body(failover.send_request().await?, Filter::None));
        }
        let (call, format) = match self.begin_call(&mut request) {
            Ok(outcome) => outcome,
            Err(failure) => {
                discard_body(request.into_body());
                return Err(failure);
            }
        };
        self.latest_call.replace(Rc::downgrade(&call.parent));
        self.receipt.expect_reply(&call);
        let (response, failover) = match self.send_call(&call, request, format).await {
            Ok(outcome) => outcome,
            Err(failure) => return Err(call.fail(failure)),
        };
        Ok(match response.status() {
            StatusCode::OK if is_event_stream(&response) => {
                self.relay_body(response, Filter::Events(EventFilter::new(call), failover))
            }
            StatusCode::OK => self.relay_result(response, call),
            // The state of pending work is no outcome, so the call stays unsettled.
            status if status.is_success() => self.relay_body(response, Filter::None),
            _ => {
                let failure = read_failure(response.into_body()).await;
                drop(failover);
                if let Some(delay) = delay_error(&call, &failure) {
                    delay.await;
                }
                return Err(call.fail(failure));
            }
        })
    }

    /// Rewrites `request` for the edge router.
    fn begin_call(&self, request: &mut Request) -> Result<(ChildCall, BodyFormat), Failure> {
        if let Some((_, token)) = self.session.get_credentials()
            && !nearfield_transport::is_same_token(&find_token(request)?, token)
        {
            let message = "the token is not this process's NEARFIELD_TOKEN";
            return Err(Failure::new(ErrorCode::Unauthenticated, message));
        }
        let (path, function) = parse_path(request.uri())?;
        let mut query: Vec<(String, String)> = parse_query(request.uri())?;
        let mut take_option = |name| Some(query.extract_if(.., |(key, _)| key == name).last()?.1);
        let timeout = match take_option("deadline_ms") {
            Some(text) => Duration::from_millis(text.parse().map_err(|_| {
                refuse_query(format_args!(
                    "deadline_ms is {text:?}; it must be an integer"
                ))
            })?),
            None => DEFAULT_DEADLINE,
        };
        let [version, _, _] = ["version", "priority", "access_token"].map(&mut take_option);
        let [blob_key, params] = ["blob", "params"].map(take_option);
        let format = BodyFormat::new(request.headers(), blob_key.as_deref(), params.as_deref())?;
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
            ("version".into(), call.create_version_pattern()),
        ]);
        let query = serde_urlencoded::to_string(query).expect("the query consists of text");
        *request.uri_mut() = (format!("{path}?{query}").parse()).map_err(refuse_query)?;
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
        Ok((call, format))
    }

    async fn send_call(
        &self,
        call: &ChildCall,
        request: Request,
        format: BodyFormat,
    ) -> Result<(EdgeResponse, Failover), Failure> {
        let (head, mut body) = request.into_parts();
        let budget = &self.session.gateway.body_budget;
        let content = budget.read_body(&mut body, call.timeout).await;
        discard_body(body);
        let content = content?;
        let has_reservation = !content.1.is_empty();
        let blobs = call.get_parent().map(|parent| parent.blobs.clone());
        let (request, params) =
            attach_parent_blobs(head, format, content, blobs.unwrap_or_default()).await?;
        if let Some(params) = params.filter(|_| request.uri().path().starts_with("/v1/call/")) {
            call.record_work(params.into());
        }
        let is_cancellation = request.uri().path().starts_with("/v1/cancel/");
        let (gateway, started_at, timeout) =
            (self.session.gateway.clone(), call.started_at, call.timeout);
        let create_request = move || add_times(request.clone(), started_at, timeout);
        let mut failover = Failover::new(gateway.clone(), create_request);
        if is_cancellation {
            // A late second copy could end the work of a later call.
            failover = failover.with_expiry(async {});
        } else if has_reservation {
            failover = failover
                .with_expiry(async move { gateway.body_budget.wait_for_contention().await });
        }
        let outcome = tokio::time::timeout(
            call.get_remaining_time() + DEADLINE_GRACE,
            failover.send_request(),
        );
        let response = outcome.await.map_err(|_| {
            let message = format!("no edge router has answered within {timeout:?}");
            Failure::new(ErrorCode::DeadlineExceeded, message)
        })??;
        Ok((response, failover))
    }

    /// Settles `call` with the last byte, since the edge router may fail in the middle of a result.
    fn relay_result(self: &Rc<Self>, response: EdgeResponse, call: ChildCall) -> Response {
        let filter = match response.body().get_length() {
            Some(0) => {
                call.settle();
                Filter::None
            }
            length => Filter::Result(Some(call), length.unwrap_or(u64::MAX)),
        };
        self.relay_body(response, filter)
    }

    fn relay_body(self: &Rc<Self>, response: EdgeResponse, filter: Filter) -> Response {
        response.map(|body| {
            let relay = BodyRelay {
                connection: self.clone(),
                body: Some(body),
                filter,
                last_part: None,
            };
            let frames = stream::unfold(relay, async |mut relay| {
                Some((Ok(Frame::data(relay.read_chunk().await?)), relay))
            });
            Either::Right(Box::pin(StreamBody::new(frames)) as _)
        })
    }
}

/// What the gateway observes in a response's body.
enum Filter {
    None,
    /// The call until it is settled, and the remaining bytes of its result.
    Result(Option<ChildCall>, u64),
    Events(EventFilter, Failover),
}

impl Filter {
    /// Returns `None` if `chunk` is held back.
    async fn filter_chunk(&mut self, chunk: Bytes) -> Option<Bytes> {
        match self {
            Self::None => {}
            Self::Result(call, remaining_bytes) => {
                *remaining_bytes -= chunk.len() as u64;
                if let Some(call) = call.take_if(|_| *remaining_bytes == 0) {
                    call.settle();
                }
            }
            Self::Events(filter, _) => return filter.filter_chunk(chunk).await,
        }
        Some(chunk)
    }

    /// Continues an interrupted event stream at another edge router, unless its reply has begun.
    async fn resume_body(&mut self) -> Option<EdgeBody> {
        let Self::Events(filter, failover) = self else {
            return None;
        };
        let response = filter.try_restart().then(|| failover.send_request())?;
        let response = response.await.ok().filter(is_event_stream)?;
        Some(response.into_body())
    }
}

struct BodyRelay {
    connection: Rc<Connection>,
    /// `None` after an event stream's last event.
    body: Option<EdgeBody>,
    filter: Filter,
    /// The end of a reply, which gets a TLS record of its own. A client that has timed out reads one
    /// record while it closes the connection, and must not seem to have read the reply.
    last_part: Option<Bytes>,
}

impl BodyRelay {
    async fn read_chunk(&mut self) -> Option<Bytes> {
        if let Some(chunk) = self.last_part.take() {
            // The server flushes while the body is pending.
            tokio::task::yield_now().await;
            return Some(chunk);
        }
        let connection = &self.connection;
        loop {
            let Ok(chunk) = self.body.as_mut()?.read_chunk_unless_silent().await else {
                if let Some(body) = self.filter.resume_body().await {
                    self.body = Some(body);
                    continue;
                }
                connection.truncation.notify_one();
                return std::future::pending().await;
            };
            if let Some(mut chunk) = self.filter.filter_chunk(chunk?).await {
                let is_last = connection.latest_call.borrow().strong_count() == 0;
                if is_last && connection.session.get_credentials().is_some() {
                    self.last_part = Some(chunk.split_off(chunk.len() / 2));
                }
                // A client may stop at the last event, so the body's terminator shares its write.
                let is_event_stream = matches!(self.filter, Filter::Events(..));
                if let Some(body) = self.body.take_if(|_| is_last && is_event_stream) {
                    drain_body(body);
                }
                return Some(chunk);
            }
        }
    }
}

fn is_event_stream(response: &EdgeResponse) -> bool {
    (response.headers().get(header::CONTENT_TYPE)).is_some_and(|value| value == "text/event-stream")
}

/// Reads the rest of `body` in the background, which returns its connection to the pool.
fn drain_body(mut body: EdgeBody) {
    spawn_task(async move { while let Ok(Some(_)) = body.read_chunk_unless_silent().await {} });
}

async fn read_failure(mut body: EdgeBody) -> Failure {
    let mut content = Vec::new();
    loop {
        match body.read_chunk_unless_silent().await {
            Ok(Some(chunk)) => content.extend(chunk),
            Ok(None) => return Failure::from_json(&content),
            Err(failure) => return failure,
        }
    }
}

/// Adds the call's remaining time, and its age, which subjects it to cancellations since `started_at`.
fn add_times(
    mut request: BufferedRequest,
    started_at: Instant,
    timeout: Duration,
) -> Result<BufferedRequest, Failure> {
    let age = started_at.elapsed();
    (request.headers_mut()).insert(Lineage::AGE_HEADER_NAME, (age.as_millis() as u64).into());
    let timeout_ms = timeout
        .saturating_sub(age)
        .as_millis()
        .clamp(1, u32::MAX.into());
    let uri = format!("{}&deadline_ms={timeout_ms}", request.uri());
    *request.uri_mut() = uri.parse().map_err(refuse_query)?;
    Ok(request)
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
