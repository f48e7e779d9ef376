//! A cluster with credentials, and TLS peers that send exactly what a test specifies.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use nearfield_testkit::local::LocalNode;
use nearfield_testkit::local::harness::{HttpReply, LocalCluster, wait_until};
use nearfield_transport::security::{Access, CredentialsDirectory, create_client_config};
use nearfield_wire::limits::{DEVICE_WIRE_VERSION, PROTOCOL_VERSION, RELEASE, WIRE_VERSION};
use nearfield_wire::{Channel, ErrorCode, Failure, Packet, Role, decode_message, encode_message};
use serde::{Deserialize, Serialize};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, StreamOwned};

pub use crate::http_support::{
    EDGE, FAULT_FUNCTION, TIMEOUT, assert_failure, read_reply, start_cluster,
};
pub use crate::raw_device::{encode_interest, read_frame};

pub const CALL: &str = "POST /v1/call/test/fault";

pub type TlsStream = StreamOwned<ClientConnection, TcpStream>;

/// The wire form of the handshake.
#[derive(Serialize, Deserialize)]
pub enum Hello {
    Node {
        name: String,
        release: String,
        role: Role,
        zone: String,
        revocations_digest: [u8; 32],
        protocol_version: u32,
    },
    Device {
        token: String,
    },
    DeviceAccepted,
    DeviceRefused {
        error_body: Vec<u8>,
    },
    Revocation(String),
}

pub struct SecureCluster {
    pub local: LocalCluster,
    pub credentials: CredentialsDirectory,
    pub device_tls: Arc<ClientConfig>,
}

impl SecureCluster {
    pub fn start(options: &[&str]) -> Result<Self> {
        let local = start_cluster(&[&["--secure"], options].concat())?;
        let credentials = CredentialsDirectory::new(local.get_directory().join("credentials"));
        let device_tls = create_client_config(&credentials.read_authority()?)?;
        Ok(Self {
            local,
            credentials,
            device_tls,
        })
    }

    /// Creates the credentials of another cluster with the same nodes. They trust this cluster's
    /// authority, so that only this cluster can refuse a handshake.
    pub fn create_foreign_credentials(&self) -> Result<CredentialsDirectory> {
        let path = self.local.get_directory().join("foreign");
        let foreign = CredentialsDirectory::new(&path);
        foreign.create(&self.local.load_config()?.nodes, false)?;
        std::fs::write(
            path.join("authority.pem"),
            self.credentials.read_authority()?,
        )?;
        Ok(foreign)
    }

    pub fn issue_token(&self, name: &str, access_option: &str) -> Result<String> {
        let line = self
            .local
            .run_command(&["credentials", "issue", access_option, name])?;
        Ok(line.trim().split_once(',').context("no token")?.1.into())
    }

    pub fn issue_foreign_token(&self) -> Result<String> {
        let issuer = self.create_foreign_credentials()?.load_token_issuer()?;
        Ok(issuer.issue_token("admin", Access::Admin)?)
    }

    pub fn connect_http(&self, node: &str) -> Result<TlsStream> {
        connect_tls(&self.local.get_node(node)?.http_address, &self.device_tls)
    }

    pub fn send_request(&self, node: &str, request: &str, token: &str) -> Result<HttpReply> {
        exchange_http(
            &mut self.connect_http(node)?,
            request,
            &format_bearer(token),
        )
    }

    /// Returns the connection, or the code with which `edge` refused `token`.
    pub fn connect_device(&self, edge: &str, token: &str) -> Result<Result<TlsStream, ErrorCode>> {
        let mut stream = connect_tls(&self.local.get_node(edge)?.ndn_address, &self.device_tls)?;
        Ok(
            match exchange_hellos(
                &mut stream,
                Hello::Device {
                    token: token.into(),
                },
            )? {
                Hello::DeviceRefused { error_body } => Err(Failure::from_json(&error_body).code),
                _ => Ok(stream),
            },
        )
    }

    pub fn wait_for_logged_failures(
        &self,
        device: &str,
        code: &str,
        expected_count: usize,
    ) -> Result<()> {
        let request = format!("GET /v1/failures?device={device}&code={code}");
        let token = self.credentials.read_admin_token()?;
        wait_until(
            &format!("{request} lists {expected_count} records"),
            TIMEOUT,
            || {
                let records = self.send_request(EDGE, &request, &token)?.into_result()?;
                Ok(records.as_array().map(Vec::len) == Some(expected_count))
            },
        )
    }
}

pub fn connect_tls(address: &str, config: &Arc<ClientConfig>) -> Result<TlsStream> {
    let socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.set_nodelay(true)?;
    let connection = ClientConnection::new(config.clone(), socket.peer_addr()?.ip().into())?;
    Ok(StreamOwned::new(connection, socket))
}

pub fn connect_as_node(
    target: &LocalNode,
    tls: &Arc<ClientConfig>,
    name: &str,
    role: Role,
) -> Result<TlsStream> {
    let mut stream = connect_tls(&target.ndn_address, tls)?;
    let hello = Hello::Node {
        name: name.into(),
        release: RELEASE.into(),
        role,
        zone: target.zone.clone(),
        revocations_digest: [0; 32],
        protocol_version: PROTOCOL_VERSION,
    };
    exchange_hellos(&mut stream, hello)?;
    Ok(stream)
}

pub fn exchange_hellos(stream: &mut TlsStream, hello: Hello) -> Result<Hello> {
    let mut frame = Vec::new();
    let version = match hello {
        Hello::Device { .. } => DEVICE_WIRE_VERSION,
        _ => WIRE_VERSION,
    };
    encode_message(&mut frame, Channel::Hello, &(version, hello));
    stream.write_all(&frame)?;
    match Packet::parse(&read_frame(stream)?)? {
        Packet::Message(Channel::Hello, payload) => Ok(decode_message::<(u32, Hello)>(payload)?.1),
        packet => bail!("expected a Hello, got {packet:?}"),
    }
}

/// Returns no header for an empty `token`.
pub fn format_bearer(token: &str) -> String {
    match token {
        "" => String::new(),
        _ => format!("Authorization: Bearer {token}\r\n"),
    }
}

/// Sends `request`, a method and a target, with the body `{}`. Each of `headers` ends in CRLF.
pub fn exchange_http(
    stream: &mut (impl Read + Write),
    request: &str,
    headers: &str,
) -> Result<HttpReply> {
    let host = if headers.contains("Host:") {
        ""
    } else {
        "Host: localhost\r\n"
    };
    let text = format!("{request} HTTP/1.1\r\n{host}{headers}Content-Length: 2\r\n\r\n{{}}");
    stream.write_all(text.as_bytes())?;
    read_reply(stream)
}

/// Returns the error code of the reply, or `None` for Data.
pub fn exchange_interest(
    stream: &mut (impl Read + Write),
    function: &str,
    params: &str,
) -> Result<Option<ErrorCode>> {
    stream.write_all(&encode_interest(function, params.as_bytes()))?;
    loop {
        match Packet::parse(&read_frame(stream)?)? {
            Packet::Data(_) => return Ok(None),
            Packet::Nack(nack) => return Ok(Some(nack.parse_failure().code)),
            _ => {}
        }
    }
}

/// Asserts that the peer closes `stream` before its read timeout, and sends nothing.
#[track_caller]
pub fn assert_closed(stream: &mut impl Read) {
    let outcome = stream.read(&mut [0]).map_err(|error| error.kind());
    assert!(
        matches!(
            outcome,
            Ok(0) | Err(ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset)
        ),
        "expected a closed connection, got {outcome:?}"
    );
}
