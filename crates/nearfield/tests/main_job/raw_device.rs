//! A device without the client library, which would hide duplicate replies and refuse bad requests.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Result, bail};
use nearfield_testkit::local::harness::LocalCluster;
use nearfield_wire::{
    Content, Failure, FunctionName, IdentityRef, InterestFlags, OutgoingInterest, Packet,
    compute_parameters_digest, tlv,
};

use crate::TIMEOUT;

pub struct RawDevice(pub TcpStream);

impl RawDevice {
    pub fn connect(cluster: &LocalCluster, edge: &str) -> Result<Self> {
        let stream = TcpStream::connect(cluster.get_node(edge)?.ndn_address)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        Ok(Self(stream))
    }

    pub fn send_interest(&mut self, function: &str, params: &[u8]) -> Result<()> {
        Ok(self.0.write_all(&encode_interest(function, params))?)
    }

    pub fn read_reply(&mut self) -> Result<Result<Vec<u8>, Failure>> {
        match Packet::parse(&read_frame(&mut self.0)?)? {
            Packet::Nack(nack) => Ok(Err(nack.parse_failure())),
            Packet::Data(nearfield_wire::Data {
                content: Content::Inline(content),
                ..
            }) => Ok(Ok(content.into())),
            packet => bail!("expected a reply, got {packet:?}"),
        }
    }

    /// Call it once the PITs are empty, when any further reply has already been sent.
    pub fn has_unread_reply(&mut self) -> Result<bool> {
        self.0.set_read_timeout(Some(Duration::from_millis(20)))?;
        Ok(!matches!(self.0.peek(&mut [0]), Err(error) if error.kind() == ErrorKind::WouldBlock))
    }
}

pub fn encode_interest(function: &str, params: &[u8]) -> Vec<u8> {
    encode_interest_with_lifetime(function, params, TIMEOUT / 2)
}

pub fn encode_interest_with_lifetime(function: &str, params: &[u8], lifetime: Duration) -> Vec<u8> {
    let function: FunctionName = function.parse().unwrap();
    let interest = OutgoingInterest {
        token: b"test",
        flags: InterestFlags::empty(),
        options: Default::default(),
        identity: IdentityRef {
            function: function.as_bytes(),
            version: b"",
            params,
        },
        digest: &compute_parameters_digest(params),
        lifetime_ms: Some(lifetime.as_millis() as u64),
    };
    let mut frame = Vec::new();
    interest.encode(&mut frame);
    frame
}

pub fn read_frame(stream: &mut impl Read) -> std::io::Result<Vec<u8>> {
    let mut frame = Vec::new();
    loop {
        let received_length = frame.len();
        match tlv::get_frame_length(&frame) {
            Some(length) if length == received_length => return Ok(frame),
            length => frame.resize(length.unwrap_or(received_length + 1), 0),
        }
        stream.read_exact(&mut frame[received_length..])?;
    }
}
