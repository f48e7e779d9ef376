//! Establishes who is at the other end of an NDN connection.

mod device;
#[cfg(feature = "server")]
mod edge;
#[cfg(feature = "server")]
mod loopback;
#[cfg(feature = "server")]
mod node;

use std::io;
use std::time::Duration;

use nearfield_wire::limits::{DEVICE_WIRE_VERSION, RELEASE, WIRE_VERSION};
use nearfield_wire::{Channel, Packet, Role, Sha256Digest, decode_message, encode_message, tlv};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

pub use self::device::{DeviceCredentials, connect_device, connect_device_http};
#[cfg(feature = "server")]
pub(crate) use self::edge::accept_device;
#[cfg(feature = "server")]
pub use self::loopback::{LoopbackListener, LoopbackTls, is_same_token};
#[cfg(feature = "server")]
pub(crate) use self::node::{
    NodeConnection, accept_node, connect_node, create_node_hello, dial_node,
};
use crate::Stream;

/// The time that a peer has for TLS and its Hello.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HELLO_BYTES: usize = 16 << 10;
/// The variant index of [`Hello::Node`].
const NODE_HELLO_INDEX: u8 = 0;

/// A message on the Hello channel. On the wire it follows the sender's wire version.
#[derive(Serialize, Deserialize)]
pub(crate) enum Hello {
    /// After the handshake it is a keepalive, which the receiver ignores. `name` and `release` stay
    /// first in every later wire version, so that a refusal can name them. New fields go last.
    Node {
        name: String,
        release: String,
        role: Role,
        zone: String,
        revocations_digest: Sha256Digest,
        protocol_version: u32,
    },
    Device {
        token: String,
    },
    DeviceAccepted,
    DeviceRefused {
        error_body: Vec<u8>,
    },
    /// A signed revocation, which nodes send at any time after the handshake.
    Revocation(String),
    /// Follows the sender's revocations on a new link, and again when the sender becomes synchronized.
    RevocationsEnd {
        is_synchronized: bool,
    },
    /// Precedes the dialer's [`Hello::Node`] on a connection for bulk data.
    Bulk,
}

impl Hello {
    fn get_wire_version(&self) -> u32 {
        match self {
            Self::Node { .. } | Self::Revocation(_) | Self::RevocationsEnd { .. } | Self::Bulk => {
                WIRE_VERSION
            }
            Self::Device { .. } | Self::DeviceAccepted | Self::DeviceRefused { .. } => {
                DEVICE_WIRE_VERSION
            }
        }
    }

    pub fn encode(&self, buffer: &mut Vec<u8>) {
        encode_message(buffer, Channel::Hello, &(self.get_wire_version(), self));
    }

    pub fn parse(frame: &[u8]) -> io::Result<Self> {
        let Ok(Packet::Message(Channel::Hello, payload)) = Packet::parse(frame) else {
            return Err(io::Error::other("the peer's first frame is not a Hello"));
        };
        let version = decode_message::<u32>(payload).map_err(io::Error::other)?;
        check_node_release(payload)?;
        match decode_message::<(u32, Self)>(payload) {
            Ok((_, hello)) if version == hello.get_wire_version() => Ok(hello),
            _ => Err(io::Error::other(format!(
                "cannot read a Hello of wire version {version}; this release has {WIRE_VERSION} \
                 between nodes and {DEVICE_WIRE_VERSION} for devices"
            ))),
        }
    }

    async fn write(&self, stream: &mut impl Stream) -> io::Result<()> {
        let mut frame = Vec::new();
        self.encode(&mut frame);
        stream.write_all(&frame).await?;
        stream.flush().await
    }

    /// Reads no byte beyond the Hello.
    async fn read(stream: &mut impl Stream) -> io::Result<Self> {
        Self::parse(&read_frame(stream, MAX_HELLO_BYTES).await?)
    }
}

/// Fails with [`io::ErrorKind::Unsupported`] if `payload` is a [`Hello::Node`] of another wire version.
fn check_node_release(payload: &[u8]) -> io::Result<()> {
    let Ok((version, NODE_HELLO_INDEX, name)) = decode_message::<(u32, u8, &str)>(payload) else {
        return Ok(());
    };
    let release = match version {
        WIRE_VERSION => return Ok(()),
        // These wire versions name no release.
        1 => "0.3.0",
        2 => "0.4.0 to 0.6.0",
        _ => (decode_message::<(u32, u8, &str, &str)>(payload).map_err(io::Error::other)?).3,
    };
    let message = format!(
        "node {name:?} runs release {} (wire version {version}), and this node runs release {RELEASE} \
         (wire version {WIRE_VERSION}); they cannot form one cluster, so restart every node with the \
         newer release",
        release.escape_debug()
    );
    Err(io::Error::new(io::ErrorKind::Unsupported, message))
}

/// Reads one TLV of at most `max_length` bytes, and no byte beyond it.
pub async fn read_frame(
    reader: &mut (impl AsyncRead + Unpin),
    max_length: usize,
) -> io::Result<Vec<u8>> {
    let mut frame = Vec::new();
    let length = loop {
        frame.push(reader.read_u8().await?);
        if let Some(length) = tlv::get_frame_length(&frame) {
            break length;
        }
    };
    if length > max_length {
        let message = format!("a frame has {length} bytes; the limit is {max_length}");
        return Err(io::Error::other(message));
    }
    let header_size = frame.len();
    frame.resize(length, 0);
    reader.read_exact(&mut frame[header_size..]).await?;
    Ok(frame)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_hello(message: &impl Serialize) -> io::Result<Hello> {
        let mut frame = Vec::new();
        encode_message(&mut frame, Channel::Hello, message);
        Hello::parse(&frame)
    }

    #[test]
    fn a_later_release_may_raise_the_protocol_version_and_add_fields() {
        let node = (0u8, "edge-0", "9.0.0", Role::Edge, "quay", [0u8; 32]);
        let hello = parse_hello(&(WIRE_VERSION, node, 7u32, "new"));
        assert!(matches!(
            hello,
            Ok(Hello::Node {
                protocol_version: 7,
                ..
            })
        ));
    }

    #[test]
    fn refusal_of_another_wire_version_names_both_releases() {
        let earlier = parse_hello(&(2u32, 0u8, "edge-0", Role::Edge, "quay", [0u8; 32], 1u64));
        let later = parse_hello(&(WIRE_VERSION + 1, 0u8, "edge-0", "9.0.0"));
        for (hello, release) in [(earlier, "0.6.0"), (later, "9.0.0")] {
            let error = hello.err().unwrap();
            assert_eq!(error.kind(), io::ErrorKind::Unsupported);
            for expected in ["edge-0", release, RELEASE] {
                assert!(error.to_string().contains(expected), "{error}");
            }
        }
    }

    #[test]
    fn wire_version_1_is_accepted_from_devices_only() {
        assert!(matches!(
            parse_hello(&(1u32, 1u8, "token")),
            Ok(Hello::Device { .. })
        ));
        let error = parse_hello(&(1u32, 0u8, "edge-0", Role::Edge, "quay", [0u8; 32])).err();
        assert!(error.unwrap().to_string().contains("wire version 1"));
    }
}
