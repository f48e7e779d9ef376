//! The HTTP server of a node.

mod access;
mod body;
mod body_format;
mod half_close;
mod http2;
mod multipart;
pub(crate) mod release;

use std::cell::{OnceCell, RefCell};
use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::rc::Rc;
use std::sync::{Arc, Weak};

pub use crate::refusal::Refusal;
pub use access::find_token;
use anyhow::Context;
pub use body::{
    Body, Request, Response, check_size, create_failure_response, create_json_response,
    create_not_found_response, create_response, discard_body, read_json,
};
pub use body_format::{BodyFormat, parse_query, refuse_query};
use hyper::header::{self, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, StatusCode, Version};
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto;
pub use multipart::{Blobs, MAX_MULTIPART_BYTES};
use nearfield_wire::config::Listener;
use nearfield_wire::limits::MAX_REFERENCE_COUNT;
use nearfield_wire::{ErrorCode, Failure, Traceparent};
pub use release::check_command_protocol;
use tokio::sync::Notify;

use self::half_close::{HalfCloseStream, RequestState};
use self::http2::{LocalExecutor, OutgoingBody, StreamAdmission};
use crate::handshake::HANDSHAKE_TIMEOUT;
use crate::io_threads::MovableStream;
use crate::security::{Grant, read_client_grant};
use crate::socket::{FlushTracker, OutputState, QueuedOutput};
use crate::tls::{accept_https, get_peer_certificates};
use crate::{BoxedStream, Caller, LastArrival, LocalNode, spawn_scoped_task, spawn_task};

/// `POST` takes a JSON array of signed revocations, and `GET` returns those that the node has.
pub const REVOCATIONS_PATH: &str = "/v1/admin/revocations";

/// Each reference may have a header line of its own.
const MAX_HEADER_COUNT: usize = 100 + MAX_REFERENCE_COUNT;

/// Returns the settings of a server that accepts calls over HTTP/1 only.
pub fn create_server_builder() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder.max_headers(MAX_HEADER_COUNT);
    builder
}

/// Serves `handler` on the node's `http_address`, in background tasks.
///
/// `handler` sees only permitted requests: `/healthz` and `/readyz` from anyone, `/v1/call/` and
/// `/v1/ndn` from devices, other reads from monitors, and the rest from administrators. Each has
/// a [`LastArrival`] as an extension. A response with `Connection: close` ends an HTTP/2 connection
/// too, after its other streams.
pub fn serve<F>(
    context: &Rc<LocalNode>,
    handler: impl Fn(Request, Rc<Caller>) -> F + 'static,
) -> anyhow::Result<()>
where
    F: Future<Output = Response> + 'static,
{
    serve_with_observer(context, handler, |_, _| {})
}

/// Like [`serve`], and calls `refusal_observer` for each call or WebSocket request that is refused
/// for its token or origin.
pub fn serve_with_observer<F>(
    context: &Rc<LocalNode>,
    handler: impl Fn(Request, Rc<Caller>) -> F + 'static,
    refusal_observer: impl Fn(&Request, &Refusal) + 'static,
) -> anyhow::Result<()>
where
    F: Future<Output = Response> + 'static,
{
    let refusal_observer: RefusalObserver = Rc::new(refusal_observer);
    let listener = context.bind_listener(Listener::Http)?;
    let (context, handler) = (context.clone(), Rc::new(handler));
    spawn_task(async move {
        loop {
            let (stream, address) = listener.accept_stream().await;
            let connection = Connection::new(context.clone(), address, refusal_observer.clone());
            let connection = Rc::new(connection);
            let handler = handler.clone();
            spawn_task(async move {
                if let Err(error) = connection.serve(stream, handler).await {
                    tracing::debug!(%address, %error, "HTTP connection failed");
                }
            });
        }
    });
    Ok(())
}

type RefusalObserver = Rc<dyn Fn(&Request, &Refusal)>;

struct Connection {
    ip: IpAddr,
    refusal_observer: RefusalObserver,
    context: Rc<LocalNode>,
    anonymous: Rc<Caller>,
    /// What the client's certificate permits.
    certificate_grant: OnceCell<Box<Grant>>,
    /// The last token, or an empty one for a certificate, and its holder, so that a connection costs
    /// one signature check.
    authenticated: RefCell<Option<(String, Rc<Caller>)>>,
    /// Signals a change of `authenticated`.
    authentication: Notify,
    /// Signals that the credential of an HTTP/2 stream is revoked.
    stream_revocation: Notify,
    /// Signals that the HTTP/2 client must open no more streams.
    shutdown: Notify,
}

impl Connection {
    fn new(context: Rc<LocalNode>, address: SocketAddr, refusal_observer: RefusalObserver) -> Self {
        Self {
            ip: address.ip(),
            refusal_observer,
            anonymous: Rc::new(Caller::new_anonymous(&context.node, address)),
            context,
            certificate_grant: OnceCell::new(),
            authenticated: RefCell::default(),
            authentication: Notify::new(),
            stream_revocation: Notify::new(),
            shutdown: Notify::new(),
        }
    }

    async fn serve<F: Future<Output = Response> + 'static>(
        self: Rc<Self>,
        stream: BoxedStream,
        handler: Rc<impl Fn(Request, Rc<Caller>) -> F + 'static>,
    ) -> anyhow::Result<()> {
        let socket = stream.get_socket().expect("the stream was accepted");
        let last_arrival = socket.last_arrival.clone();
        let output = socket.output.clone();
        let stream: BoxedStream = match &self.context.authenticator {
            None => stream,
            Some(authenticator) => {
                let accept = accept_https(authenticator, &self.context.io_threads, stream);
                let stream = Box::pin(tokio::time::timeout(HANDSHAKE_TIMEOUT, accept)).await??;
                let certificate = get_peer_certificates(&stream).and_then(<[_]>::first);
                if let Some(grant) = certificate.and_then(read_client_grant) {
                    self.certificate_grant.get_or_init(|| grant.into());
                }
                Box::new(stream)
            }
        };
        let request_state = Arc::new(RequestState::default());
        let weak_output = Arc::downgrade(&output);
        let stream = MovableStream::new(stream, self.context.io_threads.create_placement());
        let stream = HalfCloseStream::new(Box::new(stream), request_state.clone());
        let stream = FlushTracker::new(crate::YieldingStream::new(stream), output);
        let service = service_fn(|mut request: Request| {
            let is_http2 = request.version() == Version::HTTP_2;
            let arrival = if is_http2 {
                // The connection's value advances with the input of other streams.
                LastArrival::new(last_arrival.get_time())
            } else {
                request_state.begin_request(&request);
                last_arrival.clone()
            };
            request.extensions_mut().insert(arrival);
            let (connection, handler) = (self.clone(), handler.clone());
            let (request_state, output) = (request_state.clone(), weak_output.clone());
            async move {
                Ok::<_, Infallible>(match is_http2 {
                    true => connection.serve_stream(request, &*handler, output).await,
                    false => (connection.serve_request(request, &*handler, &request_state)).await,
                })
            }
        });
        let mut builder = auto::Builder::new(LocalExecutor);
        (builder.http1().max_headers(MAX_HEADER_COUNT)).half_close(true);
        http2::set_limits(builder.http2());
        let mut connection =
            pin!(builder.serve_connection_with_upgrades(TokioIo::new(stream), service));
        let mut credential_end = pin!(self.watch_credential());
        loop {
            tokio::select! {
                biased;
                outcome = &mut connection => return outcome.map_err(anyhow::Error::from_boxed),
                outcome = &mut credential_end => return outcome,
                () = self.stream_revocation.notified() => return Ok(()),
                () = self.shutdown.notified() => connection.as_mut().graceful_shutdown(),
            }
        }
    }

    /// Returns when the connection's latest credential is revoked.
    async fn watch_credential(&self) -> anyhow::Result<()> {
        if self.context.authenticator.is_none() {
            return std::future::pending().await;
        }
        // No limit counts a connection until it presents a token, so it must do that in time.
        let first_token = tokio::time::timeout(HANDSHAKE_TIMEOUT, self.authentication.notified());
        (Box::pin(first_token).await)
            .with_context(|| format!("no valid token within {HANDSHAKE_TIMEOUT:?}"))?;
        loop {
            let (_, caller) = (self.authenticated.borrow().clone()).expect("it has been signalled");
            tokio::select! {
                biased;
                () = self.authentication.notified() => {}
                () = caller.wait_until_revoked() => return Ok(()),
            }
        }
    }

    /// Serves a request of HTTP/1.
    async fn serve_request<F: Future<Output = Response>>(
        self: &Rc<Self>,
        request: Request,
        handler: &impl Fn(Request, Rc<Caller>) -> F,
        request_state: &RequestState,
    ) -> hyper::Response<OutgoingBody> {
        request_state.wait_until_running().await;
        let response = self.respond(request, handler, &mut None).await;
        request_state.begin_response(&response);
        OutgoingBody::wrap_for_http1(response)
    }

    /// Serves a stream of HTTP/2.
    async fn serve_stream<F: Future<Output = Response>>(
        self: &Rc<Self>,
        request: Request,
        handler: &impl Fn(Request, Rc<Caller>) -> F,
        output: Weak<OutputState>,
    ) -> hyper::Response<OutgoingBody> {
        // The server looks for a reset only while this is pending, and a request whose client has
        // left must have no effect.
        tokio::task::yield_now().await;
        let mut admission = None;
        let mut response = self.respond(request, handler, &mut admission).await;
        if response.headers_mut().remove(header::CONNECTION).is_some() {
            self.shutdown.notify_one();
        }
        OutgoingBody::wrap_for_http2(response, QueuedOutput::new(output), admission)
    }

    /// Sets `admission` for an HTTP/2 stream that has a credential.
    async fn respond<F: Future<Output = Response>>(
        self: &Rc<Self>,
        request: Request,
        handler: &impl Fn(Request, Rc<Caller>) -> F,
        admission: &mut Option<StreamAdmission>,
    ) -> Response {
        let cors_origin = match access::check_origin(&self.context, &request) {
            Ok(cors_origin) => cors_origin,
            Err(failure) => {
                return self.refuse_request(request, &Refusal::new_anonymous(self.ip, failure));
            }
        };
        let is_from_command = release::has_release_headers(request.headers());
        let mut response = if cors_origin.is_some() && request.method() == Method::OPTIONS {
            access::create_preflight_response()
        } else {
            match self.admit_request(&request, admission).await {
                Ok(_) if request.uri().path() == REVOCATIONS_PATH => {
                    Box::pin(self.serve_revocations(request))
                        .await
                        .unwrap_or_else(|failure| create_failure_response(&failure))
                }
                Ok(caller) => handler(request, caller).await,
                Err(refusal) => self.refuse_request(request, &refusal),
            }
        };
        if let Some(origin) = cors_origin {
            access::allow_origin(&mut response, origin);
        }
        if is_from_command {
            release::add_release_headers(response.headers_mut());
        }
        response
    }

    fn refuse_request(&self, request: Request, refusal: &Refusal) -> Response {
        let challenge = if access::is_device_path(request.uri().path()) {
            (self.refusal_observer)(&request, refusal);
            "Bearer"
        } else {
            // The Basic challenge makes a browser ask for the token, as the password.
            "Basic realm=\"Nearfield\""
        };
        discard_body(request.into_body());
        let mut response = create_failure_response(&refusal.failure);
        if refusal.failure.code == ErrorCode::Unauthenticated {
            response.headers_mut().insert(
                header::WWW_AUTHENTICATE,
                HeaderValue::from_static(challenge),
            );
        }
        response
    }

    async fn admit_request(
        self: &Rc<Self>,
        request: &Request,
        admission: &mut Option<StreamAdmission>,
    ) -> Result<Rc<Caller>, Refusal> {
        let caller = self.authorize(request)?;
        if request.version() == Version::HTTP_2
            && let Some(permit) = caller.acquire_stream_permit()?
        {
            // A later stream may present another token, which the connection then watches instead.
            let (connection, caller) = (self.clone(), caller.clone());
            let revocation_watcher = spawn_scoped_task(async move {
                caller.wait_until_revoked().await;
                connection.stream_revocation.notify_one();
            });
            *admission = Some(StreamAdmission {
                permit,
                revocation_watcher,
            });
        }
        match (request.uri().path(), &self.context.authenticator) {
            ("/readyz", Some(authenticator)) => (authenticator.sync.check_complete())
                .map_err(|failure| Refusal::new_anonymous(self.ip, failure))?,
            // Each revocation has its own signature, so a revoked sender gains nothing.
            (REVOCATIONS_PATH, _) if request.method() == Method::POST => {}
            _ => caller.confirm_credential().await?,
        }
        release::check_command_release(request, &self.context.node.name)
            .and_then(|()| match self.context.authenticator {
                None => self.context.local_token.check_request(request),
                Some(_) => Ok(()),
            })
            .map_err(|failure| Refusal::new_anonymous(self.ip, failure))?;
        Ok(caller)
    }

    fn authorize(&self, request: &Request) -> Result<Rc<Caller>, Refusal> {
        let is_public = matches!(request.uri().path(), "/healthz" | "/readyz");
        let Some(authenticator) = self.context.authenticator.as_ref().filter(|_| !is_public) else {
            return Ok(self.anonymous.clone());
        };
        let token = match self.certificate_grant.get() {
            Some(_) => String::new(),
            None => access::find_token(request)
                .map_err(|failure| Refusal::new_anonymous(self.ip, failure))?,
        };
        let mut authenticated = self.authenticated.borrow_mut();
        let (_, caller) = match &*authenticated {
            Some(known) if known.0 == token && !known.1.is_revoked() => known,
            _ => {
                let caller = Rc::new(match self.certificate_grant.get() {
                    Some(grant) => authenticator.admit_grant(Grant::clone(grant))?,
                    None => authenticator.authenticate_token(&token, self.ip)?,
                });
                self.authentication.notify_one();
                &*authenticated.insert((token, caller))
            }
        };
        access::check_access(caller, request).map_err(|failure| Refusal {
            device: caller.peer.name.clone(),
            failure,
        })?;
        Ok(caller.clone())
    }

    async fn serve_revocations(&self, request: Request) -> Result<Response, Failure> {
        let authenticator = self.context.authenticator.as_ref().ok_or_else(|| {
            Failure::new(ErrorCode::InvalidParams, "this node has no credentials")
        })?;
        if request.method() == Method::GET {
            let revocations = authenticator.revocations.borrow();
            let signed = Vec::from_iter(revocations.list_signed());
            return Ok(create_json_response(hyper::StatusCode::OK, &signed));
        }
        for signed in read_json::<Vec<String>>(request).await? {
            authenticator
                .add_revocation(&signed)
                .map_err(|error| Failure::new(ErrorCode::InvalidParams, error.to_string()))?;
            tokio::task::yield_now().await;
        }
        authenticator
            .save_revocations()
            .await
            .map_err(|error| Failure::new(ErrorCode::Unavailable, error.to_string()))?;
        Ok(create_json_response(StatusCode::OK, &()))
    }
}

/// Returns the `traceparent` in `headers`, if it is valid.
pub fn find_traceparent(headers: &hyper::HeaderMap) -> Option<Traceparent> {
    Traceparent::parse_header(headers.get(Traceparent::HEADER_NAME)?)
}
