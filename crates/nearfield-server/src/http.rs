//! The HTTP server of a node.

mod access;
mod body;

use std::cell::RefCell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use hyper::header::{self, HeaderValue};
use hyper::service::service_fn;
use hyper::{Method, StatusCode};
use hyper_util::rt::TokioIo;
use nearfield_config::Listener;
use nearfield_wire::{ErrorCode, Failure};
use tokio::net::TcpStream;
use tokio::task::spawn_local;
use tokio_rustls::TlsAcceptor;

pub use body::{
    Body, Request, Response, create_failure_response, create_json_response,
    create_not_found_response, create_response, read_json,
};

use crate::handshake::HANDSHAKE_TIMEOUT;
use crate::socket::{DEVICE_SILENCE_TIMEOUT, accept_stream};
use crate::{BoxedStream, Caller, NodeContext};

/// Takes a JSON array of signed revocations.
pub const REVOCATIONS_PATH: &str = "/v1/admin/revocations";

/// Serves `handler` on the node's `http_address`, in background tasks.
///
/// `handler` sees only permitted requests: `/healthz` and `/readyz` from anyone, `/v1/call/` and
/// `/v1/ndn` from devices, other reads from monitors, and the rest from administrators.
pub fn serve<F>(
    context: &Rc<NodeContext>,
    handler: impl Fn(Request, Rc<Caller>) -> F + 'static,
) -> anyhow::Result<()>
where
    F: Future<Output = Response> + 'static,
{
    let listener = context.bind_listener(Listener::Http)?;
    let (context, handler) = (context.clone(), Rc::new(handler));
    spawn_local(async move {
        loop {
            let (stream, address) = accept_stream(&listener, DEVICE_SILENCE_TIMEOUT).await;
            let (context, handler) = (context.clone(), handler.clone());
            spawn_local(async move {
                if let Err(error) = Connection::new(context, address)
                    .serve(stream, &*handler)
                    .await
                {
                    tracing::debug!(%address, %error, "HTTP connection failed");
                }
            });
        }
    });
    Ok(())
}

struct Connection {
    context: Rc<NodeContext>,
    anonymous: Rc<Caller>,
    /// The last token and its holder, so that a connection costs one signature check.
    authenticated: RefCell<Option<(String, Rc<Caller>)>>,
}

impl Connection {
    fn new(context: Rc<NodeContext>, address: SocketAddr) -> Self {
        Self {
            anonymous: Rc::new(Caller::new_anonymous(&context.node, address)),
            context,
            authenticated: RefCell::default(),
        }
    }

    async fn serve<F: Future<Output = Response>>(
        &self,
        stream: TcpStream,
        handler: &impl Fn(Request, Rc<Caller>) -> F,
    ) -> anyhow::Result<()> {
        let stream: BoxedStream = match &self.context.authenticator {
            None => Box::new(stream),
            Some(authenticator) => {
                let accept =
                    TlsAcceptor::from(authenticator.tls.token_server.clone()).accept(stream);
                Box::new(Box::pin(tokio::time::timeout(HANDSHAKE_TIMEOUT, accept)).await??)
            }
        };
        let service = service_fn(|request| async move {
            Ok::<_, Infallible>(self.respond(request, handler).await)
        });
        let builder = hyper::server::conn::http1::Builder::new();
        let mut connection = pin!(
            builder
                .serve_connection(TokioIo::new(stream), service)
                .with_upgrades()
        );

        // The caller changes only while the connection is polled, so it is watched after each poll.
        let watch_caller = |caller: Rc<Caller>| async move { caller.wait_until_revoked().await };
        let mut watched = self.anonymous.clone();
        let mut revocation = pin!(watch_caller(watched.clone()));
        poll_fn(|context| {
            if let Poll::Ready(outcome) = connection.as_mut().poll(context) {
                return Poll::Ready(Ok(outcome?));
            }
            if let Some((_, caller)) = &*self.authenticated.borrow()
                && !Rc::ptr_eq(caller, &watched)
            {
                watched = caller.clone();
                revocation.set(watch_caller(watched.clone()));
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
            Err(failure) => return create_failure_response(&failure),
        };
        let mut response = if cors_origin.is_some() && request.method() == Method::OPTIONS {
            access::create_preflight_response()
        } else {
            match self.authorize(&request) {
                Ok(_) if request.uri().path() == REVOCATIONS_PATH => {
                    Box::pin(self.add_revocations(request))
                        .await
                        .unwrap_or_else(|failure| create_failure_response(&failure))
                }
                Ok(caller) => handler(request, caller).await,
                Err(failure) => {
                    let mut response = create_failure_response(&failure);
                    // The Basic challenge makes a browser ask for the token, as the password.
                    let challenge = if access::is_device_path(request.uri().path()) {
                        "Bearer"
                    } else {
                        "Basic realm=\"Nearfield\""
                    };
                    response.headers_mut().insert(
                        header::WWW_AUTHENTICATE,
                        HeaderValue::from_static(challenge),
                    );
                    response
                }
            }
        };
        if let Some(origin) = cors_origin {
            access::allow_origin(&mut response, origin);
        }
        response
    }

    fn authorize(&self, request: &Request) -> Result<Rc<Caller>, Failure> {
        let is_public = matches!(request.uri().path(), "/healthz" | "/readyz");
        let Some(authenticator) = self.context.authenticator.as_ref().filter(|_| !is_public) else {
            return Ok(self.anonymous.clone());
        };
        let token = access::find_token(request)?;
        let mut authenticated = self.authenticated.borrow_mut();
        let (_, caller) = match &*authenticated {
            Some(known) if known.0 == token => known,
            _ => {
                let caller = Rc::new(authenticator.authenticate_token(&token)?);
                &*authenticated.insert((token, caller))
            }
        };
        access::check_access(caller, request)?;
        Ok(caller.clone())
    }

    async fn add_revocations(&self, request: Request) -> Result<Response, Failure> {
        let authenticator = self.context.authenticator.as_ref().ok_or_else(|| {
            Failure::new(ErrorCode::InvalidParams, "this node has no credentials")
        })?;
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
