//! Splits the large frames that a WebSocket client sends into fragments.
//!
//! tungstenite's read buffer grows to the largest frame and never shrinks. It assembles a fragmented
//! message in another buffer, which is freed with the message.

use std::io::{self, Cursor};

use bytes::{Buf, Bytes, BytesMut};
use nearfield_wire::limits::MAX_FRAME_BYTES;
use tokio::io::AsyncRead;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};
use tokio_util::codec::{Decoder, FramedRead};
use tokio_util::io::StreamReader;

/// A multiple of 4, so that a frame's masking key also applies to each of its fragments.
const MAX_FRAGMENT_BYTES: u64 = 16 << 10;

pub(super) fn fragment_frames(reader: impl AsyncRead + Unpin) -> impl AsyncRead + Unpin {
    StreamReader::new(FramedRead::new(reader, Fragmenter::default()))
}

#[derive(Default)]
struct Fragmenter {
    /// The header and the payload length of the frame's part after the current fragment.
    remainder: Option<(FrameHeader, u64)>,
    /// The unread payload of the current fragment.
    fragment_bytes: u64,
}

impl Decoder for Fragmenter {
    /// A fragment's header, or a part of its payload.
    type Item = Bytes;
    type Error = io::Error;

    fn decode(&mut self, input: &mut BytesMut) -> io::Result<Option<Bytes>> {
        if self.fragment_bytes > 0 {
            let byte_count = self.fragment_bytes.min(input.len() as u64);
            self.fragment_bytes -= byte_count;
            return Ok((byte_count > 0).then(|| input.split_to(byte_count as usize).freeze()));
        }
        if self.remainder.is_none() {
            let mut cursor = Cursor::new(&input[..]);
            self.remainder = FrameHeader::parse(&mut cursor).map_err(io::Error::other)?;
            input.advance(cursor.position() as usize);
        }
        let Some((mut header, length)) = self.remainder.take() else {
            return Ok(None);
        };
        self.fragment_bytes = length;
        // tungstenite refuses a frame above `MAX_FRAME_BYTES` by its header.
        if length > MAX_FRAGMENT_BYTES && length <= MAX_FRAME_BYTES as u64 {
            let continuation = FrameHeader {
                opcode: OpCode::Data(Data::Continue),
                ..header
            };
            self.remainder = Some((continuation, length - MAX_FRAGMENT_BYTES));
            (header.is_final, self.fragment_bytes) = (false, MAX_FRAGMENT_BYTES);
        }
        let mut encoded = Vec::with_capacity(header.len(self.fragment_bytes));
        (header.format(self.fragment_bytes, &mut encoded)).map_err(io::Error::other)?;
        Ok(Some(encoded.into()))
    }
}
