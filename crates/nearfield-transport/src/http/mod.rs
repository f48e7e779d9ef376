//! The HTTP server of a node.

mod access;
mod body;
mod body_format;
mod half_close;
mod multipart;
pub(crate) mod release;

use std::cell::{OnceCell, RefCell};
use std::convert::Infallible;
use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;

pub use crate::refusal::Refusal;
pub use access::find_token;
pub use body::{
    Body, Request, Response, check_size, create_failure_response, create_json_response,
    create_not_found_response, create_response, discard_body, read_json,
};
pub use body_format::{BodyFormat, parse_query, refuse_query};
use hyper::header::{self, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, StatusCode};
use hyper_util::rt::TokioIo;
pub use multipart::{Blobs, MAX_MULTIPART_BYTES};
use nearfield_wire::config::Listener;
use nearfield_wire::limits::MAX_REFERENCE_COUNT;
use nearfield_wire::{ErrorCode, Failure, Traceparent};

use self::half_close::{HalfCloseStream, RequestState};
use crate::handshake::HANDSHAKE_TIMEOUT;
use crate::security::{Grant, read_client_grant};
use crate::socket::FlushTracker;
use crate::tls::{accept_https, get_peer_certificates};
use crate::{BoxedStream, Caller, LocalNode, spawn_task};

/// `POST` takes a JSON array of signed revocations, and `GET` returns those that the node has.
pub const REVOCATIONS_PATH: &str = "/v1/admin/revocations";

/// Each reference may have a header line of its own.
const MAX_HEADER_COUNT: usize = 100 + MAX_REFERENCE_COUNT;

/// Returns the settings of every HTTP server that accepts calls.
pub fn create_server_builder() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder.max_headers(MAX_HEADER_COUNT);
    builder
}

/// Serves `handler` on the node's `http_address`, in background tasks.
///
/// `handler` sees only permitted requests: `/healthz` and `/readyz` from anyone, `/v1/call/` and
/// `/v1/ndn` from devices, other reads from monitors, and the rest from administrators. Each has
/// its connection's [`LastArrival`](crate::LastArrival) as an extension.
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
            let handler = handler.clone();
            spawn_task(async move {
                if let Err(error) = connection.serve(stream, &*handler).await {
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
        }
    }

    async fn serve<F: Future<Output = Response>>(
        &self,
        stream: BoxedStream,
        handler: &impl Fn(Request, Rc<Caller>) -> F,
    ) -> anyhow::Result<()> {
        let socket = stream.get_socket().expect("the stream was accepted");
        let last_arrival = &socket.last_arrival.clone();
        let output = socket.output.clone();
        let stream: BoxedStream = match &self.context.authenticator {
            None => stream,
            Some(authenticator) => {
                let accept = accept_https(&authenticator.tls, stream);
                let stream = Box::pin(tokio::time::timeout(HANDSHAKE_TIMEOUT, accept)).await??;
                let certificate = get_peer_certificates(&stream).and_then(<[_]>::first);
                if let Some(grant) = certificate.and_then(read_client_grant) {
                    self.certificate_grant.get_or_init(|| grant.into());
                }
                Box::new(stream)
            }
        };
        let request_state = &Arc::new(RequestState::default());
        let service = service_fn(|mut request: Request| {
            request_state.begin_request(&request);
            async move {
                request_state.wait_until_running().await;
                request.extensions_mut().insert(last_arrival.clone());
                let response = self.respond(request, handler).await;
                request_state.begin_response(&response);
                Ok::<_, Infallible>(response)
            }
        });
        let stream = HalfCloseStream::new(stream, request_state.clone());
        let stream = FlushTracker::new(crate::YieldingStream::new(stream), output);
        let mut builder = create_server_builder();
        builder.half_close(true);
        let mut connection = pin!(
            builder
                .serve_connection(TokioIo::new(stream), service)
                .with_upgrades()
        );

        // The caller changes only while the connection is polled, so it is watched after each poll.
        let watch_caller = |caller: Rc<Caller>| async move { caller.wait_until_revoked().await };
        let mut watched = self.anonymous.clone();
        let mut revocation = pin!(watch_caller(watched.clone()));
        // No limit counts a connection until it presents a token, so it must do that in time.
        let mut token_timeout = self
            .context
            .authenticator
            .as_ref()
            .map(|_| Box::pin(tokio::time::sleep(HANDSHAKE_TIMEOUT)));
        poll_fn(|context| {
            if let Poll::Ready(outcome) = connection.as_mut().poll(context) {
                return Poll::Ready(Ok(outcome?));
            }
            if let Some((_, caller)) = &*self.authenticated.borrow()
                && !Rc::ptr_eq(caller, &watched)
            {
                watched = caller.clone();
                revocation.set(watch_caller(watched.clone()));
                token_timeout = None;
            }
            if let Some(timeout) = &mut token_timeout
                && timeout.as_mut().poll(context).is_ready()
            {
                return Poll::Ready(Err(anyhow::anyhow!(
                    "no valid token within {HANDSHAKE_TIMEOUT:?}"
                )));
            }
            revocation.as_mut().poll(context).map(Ok)
        })
        .await
    }

    async fn respond<F: Future<Output = Response>>(
        &self,
        request: Request,
        handler: &impl Fn(Request, Rc<Caller>) -> F,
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
            match self.admit_request(&request).await {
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

    async fn admit_request(&self, request: &Request) -> Result<Rc<Caller>, Refusal> {
        let caller = self.authorize(request)?;
        match (request.uri().path(), &self.context.authenticator) {
            ("/readyz", Some(authenticator)) => (authenticator.sync.check_complete())
                .map_err(|failure| Refusal::new_anonymous(self.ip, failure))?,
            // Each revocation has its own signature, so a revoked sender gains nothing.
            (REVOCATIONS_PATH, _) if request.method() == Method::POST => {}
            _ => caller.confirm_credential().await?,
        }
        release::check_command_release(request, &self.context.node.name)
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
