//! Establishes who is at the other end of an NDN connection.

mod device;
mod node;

use std::io;
use std::time::Duration;

use nearfield_wire::limits::WIRE_VERSION;
use nearfield_wire::{Channel, Packet, Role, Sha256Digest, decode_message, encode_message, tlv};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

pub(crate) use self::device::accept_device;
pub use self::device::{DeviceCredentials, connect_device};
pub(crate) use self::node::{NodeConnection, accept_node, connect_node};
use crate::Stream;

/// The time that a peer has for TLS and its Hello.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HELLO_BYTES: usize = 16 << 10;

/// A message on the Hello channel. On the wire it follows the sender's wire version.
#[derive(Serialize, Deserialize)]
pub(crate) enum Hello {
    Node {
        name: String,
        role: Role,
        zone: String,
        revocations_digest: Sha256Digest,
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
}

impl Hello {
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        encode_message(buffer, Channel::Hello, &(WIRE_VERSION, self));
    }

    pub fn parse(frame: &[u8]) -> io::Result<Self> {
        let Ok(Packet::Message(Channel::Hello, payload)) = Packet::parse(frame) else {
            return Err(io::Error::other("the peer's first frame is not a Hello"));
        };
        match decode_message::<u32>(payload).map_err(io::Error::other)? {
            WIRE_VERSION => Ok(decode_message::<(u32, Self)>(payload)
                .map_err(io::Error::other)?
                .1),
            version => Err(io::Error::other(format!(
                "the peer has wire version {version}; this release has {WIRE_VERSION}"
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
        let mut frame = Vec::new();
        let length = loop {
            frame.push(stream.read_u8().await?);
            if let Some(length) = tlv::get_frame_length(&frame) {
                break length.min(MAX_HELLO_BYTES);
            }
        };
        let header_size = frame.len();
        frame.resize(length, 0);
        stream.read_exact(&mut frame[header_size..]).await?;
        Self::parse(&frame)
    }
}
