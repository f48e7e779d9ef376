//! The HTTP client of status and administration commands.

use std::io;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use nearfield_wire::Failure;
use nearfield_wire::config::NodeConfig;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::http::release::{add_release_headers, check_node_release, depends_on_release};
use crate::security::{
    CredentialsDirectory, RevokedNodes, SecurityError, create_operator_config, get_server_name,
};
use crate::socket::{DEVICE_TCP_SETTINGS, connect_stream, resolve_address};
use crate::tls::ClientTls;
use crate::{BoxedStream, LocalNode, LocalToken, spawn_task};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const UNSYNCHRONIZED_MESSAGE: &str = "the node has not received the cluster's revocations since it \
    started; it needs a link to a node that has them, or a running majority of the controllers";

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("no answer from {node} at {address}: {reason}")]
    Unreachable {
        node: String,
        address: String,
        reason: String,
        /// The host refused the connection, so the node is not running.
        is_stopped: bool,
    },
    #[error("{node} answered {failure}")]
    Refused {
        node: String,
        status: StatusCode,
        failure: Failure,
    },
    #[error("{node} sent an unexpected response: {error}")]
    InvalidResponse {
        node: String,
        error: serde_json::Error,
    },
}

impl AdminError {
    /// Returns whether the node lacks the cluster's revocations, and so has admitted no caller since it
    /// started.
    pub fn is_unsynchronized(&self) -> bool {
        matches!(self, Self::Refused { failure, .. } if failure.message == UNSYNCHRONIZED_MESSAGE)
    }

    /// Returns whether the error shows that the node is not running.
    pub fn is_stopped(&self) -> bool {
        matches!(
            self,
            Self::Unreachable {
                is_stopped: true,
                ..
            }
        )
    }
}

/// Sends JSON requests to the `http_address` of nodes, one connection per request.
///
/// In a cluster with credentials it sends no token, which the node could replay to another.
#[derive(Clone)]
pub struct AdminClient {
    tls: Option<ClientTls>,
    local_token: Option<String>,
    timeout: Duration,
}

impl AdminClient {
    /// Creates the operator's client, which presents `admin.pem` if the cluster has credentials.
    pub fn new(credentials_directory: Option<&Path>) -> Result<Self, SecurityError> {
        let load_tls = |path| {
            let credentials = CredentialsDirectory::new(path);
            let authority = credentials.read_authority()?;
            Ok::<_, SecurityError>(ClientTls {
                config: create_operator_config(&authority, &credentials.read_admin_certificate()?)?,
                revoked_nodes: RevokedNodes::from_authority_pem(&authority)?.into(),
            })
        };
        Ok(Self {
            tls: credentials_directory.map(load_tls).transpose()?,
            local_token: None,
            timeout: DEFAULT_TIMEOUT,
        })
    }

    /// Creates a client that presents the node's certificate. A controller's has a monitor's rights.
    pub fn for_node(context: &LocalNode) -> Self {
        Self {
            tls: context
                .authenticator
                .as_ref()
                .map(|authenticator| ClientTls {
                    config: authenticator.tls.node_client.clone(),
                    revoked_nodes: authenticator.get_revoked_nodes().clone().into(),
                }),
            local_token: None,
            timeout: DEFAULT_TIMEOUT,
        }
    }

    /// Presents `token` to the nodes of a cluster without credentials, if this process can read it.
    pub fn with_local_token(self, token: &LocalToken) -> Self {
        let local_token = token.read().ok().filter(|_| self.tls.is_none());
        Self {
            local_token,
            ..self
        }
    }

    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub async fn get_json<T: DeserializeOwned>(
        &self,
        node: &NodeConfig,
        path: &str,
    ) -> Result<T, AdminError> {
        let response = self
            .send_request(node, Method::GET, path, Vec::new())
            .await?;
        parse_json(node, &check_status(node, response)?)
    }

    pub async fn post_json<T: DeserializeOwned>(
        &self,
        node: &NodeConfig,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, AdminError> {
        parse_json(node, &self.post_for_bytes(node, path, body).await?)
    }

    /// Posts `body` as JSON, and returns the body of a successful response.
    pub async fn post_for_bytes(
        &self,
        node: &NodeConfig,
        path: &str,
        body: &impl Serialize,
    ) -> Result<Bytes, AdminError> {
        let body = serde_json::to_vec(body).expect("request types have text keys");
        check_status(
            node,
            self.send_request(node, Method::POST, path, body).await?,
        )
    }

    /// Returns the status and body of the response, whatever the status.
    pub async fn send_request(
        &self,
        node: &NodeConfig,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<(StatusCode, Bytes), AdminError> {
        let exchange = async {
            let stream =
                connect_stream(&node.http_address, None, self.timeout, DEVICE_TCP_SETTINGS).await?;
            let stream: BoxedStream = match &self.tls {
                None => Box::new(stream),
                Some(tls) => {
                    let server_name = get_server_name(&node.name, node.role)?;
                    Box::new(tls.connect(server_name, stream).await?)
                }
            };
            let (mut sender, connection) =
                hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
            spawn_task(connection);
            let mut exchange_messages = async |method, path, body| {
                let mut request = Request::builder()
                    .method(method)
                    .uri(path)
                    .header(header::HOST, &node.http_address)
                    .header(header::CONTENT_TYPE, "application/json")
                    .body(Full::<Bytes>::from(body))?;
                add_release_headers(request.headers_mut());
                if let Some(token) = &self.local_token {
                    (request.headers_mut())
                        .insert(header::AUTHORIZATION, format!("Bearer {token}").parse()?);
                }
                sender.ready().await?;
                let (head, body) = sender.send_request(request).await?.into_parts();
                anyhow::Ok((head, body.collect().await?.to_bytes()))
            };
            let check_release = |headers: &_| match depends_on_release(path) {
                true => check_node_release(headers, &node.name),
                false => Ok(()),
            };
            // A node of release 0.6.0 or earlier would act on the request.
            if method != Method::GET && depends_on_release(path) {
                let (head, _) = exchange_messages(Method::GET, "/healthz", Vec::new()).await?;
                if let Err(failure) = check_release(&head.headers) {
                    return Ok(Err(failure));
                }
            }
            let (head, body) = exchange_messages(method, path, body).await?;
            anyhow::Ok(check_release(&head.headers).map(|()| (head.status, body)))
        };
        // The first lookup of a host may be slow, and does not count towards the timeout.
        let outcome = match resolve_address(&node.http_address).await {
            Ok(_) => tokio::time::timeout(self.timeout, exchange).await,
            Err(error) => Ok(Err(error.into())),
        };
        let error = match outcome {
            Ok(Ok(response)) => {
                return response.map_err(|failure| AdminError::Refused {
                    node: node.name.clone(),
                    status: StatusCode::BAD_REQUEST,
                    failure,
                });
            }
            Ok(Err(error)) => error,
            Err(_) => anyhow::anyhow!("timed out after {:?}", self.timeout),
        };
        Err(AdminError::Unreachable {
            node: node.name.clone(),
            address: node.http_address.clone(),
            reason: format!("{error:#}"),
            is_stopped: error.downcast_ref().map(io::Error::kind)
                == Some(io::ErrorKind::ConnectionRefused),
        })
    }
}

fn check_status(
    node: &NodeConfig,
    (status, body): (StatusCode, Bytes),
) -> Result<Bytes, AdminError> {
    if !status.is_success() {
        return Err(AdminError::Refused {
            node: node.name.clone(),
            status,
            failure: Failure::from_json(&body),
        });
    }
    Ok(body)
}

fn parse_json<T: DeserializeOwned>(node: &NodeConfig, body: &[u8]) -> Result<T, AdminError> {
    let node = node.name.clone();
    serde_json::from_slice(body).map_err(|error| AdminError::InvalidResponse { node, error })
}
