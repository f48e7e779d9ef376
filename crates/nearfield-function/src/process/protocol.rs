//! The worker protocol: lines of JSON, some followed by raw bytes. `docs/functions.md` specifies it.

use std::io;

use bytes::Bytes;
use nearfield_server::YieldingStream;
use nearfield_wire::limits::MAX_BLOB_BYTES;
use serde::Deserialize;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;

pub(super) const PROTOCOL_VERSION: u32 = 1;
const MAX_LINE_BYTES: u64 = 1 << 20;
/// Larger parameters are not copied to join them with the rest of their line.
const MAX_JOINED_PARAMS_BYTES: usize = 256 << 10;

#[derive(Debug, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
pub(super) enum WorkerMessage {
    Ready {
        protocol: u32,
    },
    Progress {
        fraction: Option<f32>,
    },
    /// `length` bytes follow the line.
    Result {
        id: u64,
        length: usize,
    },
    Error {
        id: u64,
        message: String,
    },
}

pub(super) enum ProtocolError {
    /// The socket closed, normally because the worker exited.
    Disconnected,
    Violation(String),
}

impl From<io::Error> for ProtocolError {
    fn from(_: io::Error) -> Self {
        Self::Disconnected
    }
}

pub(super) struct Connection {
    socket: BufReader<YieldingStream<UnixStream>>,
}

impl Connection {
    pub fn new(socket: UnixStream) -> Self {
        Self {
            socket: BufReader::new(YieldingStream::new(socket)),
        }
    }

    pub async fn write_request(
        &mut self,
        id: u64,
        params_json: &str,
        blobs: &[([u8; 32], Bytes)],
    ) -> Result<(), ProtocolError> {
        let blob_list: serde_json::Value = (blobs.iter())
            .map(
                |(digest, content)| json!({"length": content.len(), "sha256": hex::encode(digest)}),
            )
            .collect();
        let parts = [
            &format!(r#"{{"id":{id},"blobs":{blob_list},"params":"#),
            params_json,
            "}\n",
        ];
        if params_json.len() <= MAX_JOINED_PARAMS_BYTES {
            // One write wakes the worker once.
            self.socket.write_all(parts.concat().as_bytes()).await?;
        } else {
            for part in parts {
                self.socket.write_all(part.as_bytes()).await?;
            }
        }
        for (_, content) in blobs {
            self.socket.write_all(content).await?;
        }
        Ok(())
    }

    pub async fn read_message(&mut self) -> Result<WorkerMessage, ProtocolError> {
        nearfield_server::consume_budget().await;
        let mut line = Vec::new();
        let mut reader = (&mut self.socket).take(MAX_LINE_BYTES);
        reader.read_until(b'\n', &mut line).await?;
        match line.last() {
            Some(b'\n') => serde_json::from_slice(&line)
                .map_err(|error| ProtocolError::Violation(format!("invalid message: {error}"))),
            _ if reader.limit() == 0 => Err(ProtocolError::Violation(format!(
                "a line exceeds {MAX_LINE_BYTES} bytes"
            ))),
            _ => Err(ProtocolError::Disconnected),
        }
    }

    pub async fn read_result(&mut self, length: usize) -> Result<Bytes, ProtocolError> {
        if length > MAX_BLOB_BYTES {
            return Err(ProtocolError::Violation(format!(
                "the result of {length} bytes exceeds the limit of {MAX_BLOB_BYTES} bytes"
            )));
        }
        // Zeroing the buffer first would touch all of it at once.
        let mut result = Vec::with_capacity(length);
        let mut reader = (&mut self.socket).take(length as u64);
        while result.len() < length {
            if reader.read_buf(&mut result).await? == 0 {
                return Err(ProtocolError::Disconnected);
            }
        }
        Ok(result.into())
    }

    /// Completes when an idle worker disconnects or sends anything. It may be cancelled.
    pub async fn wait_for_idle_failure(&mut self) -> ProtocolError {
        match self.socket.fill_buf().await {
            Ok([]) | Err(_) => ProtocolError::Disconnected,
            Ok(_) => ProtocolError::Violation("it sent data without a request".into()),
        }
    }
}
