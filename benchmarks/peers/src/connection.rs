//! A buffered TCP connection that alternates between writing and reading.

use anyhow::{Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub struct Connection {
    stream: TcpStream,
    input: Vec<u8>,
    pub output: Vec<u8>,
}

impl Connection {
    pub fn new(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self {
            stream,
            input: Vec::with_capacity(128 << 10),
            output: Vec::new(),
        })
    }

    /// Writes the output, reads once, and calls `consume` with the unread input and the output
    /// until it finds no complete message. `consume` returns each message's length.
    pub async fn exchange_messages(
        &mut self,
        mut consume: impl FnMut(&[u8], &mut Vec<u8>) -> Result<Option<usize>>,
    ) -> Result<()> {
        self.stream.write_all(&self.output).await?;
        self.output.clear();
        ensure!(
            self.stream.read_buf(&mut self.input).await? > 0,
            "the peer closed the connection"
        );
        let mut offset = 0;
        while let Some(length) = consume(&self.input[offset..], &mut self.output)? {
            offset += length;
        }
        self.input.drain(..offset);
        Ok(())
    }
}
