//! A TLS 1.3 connection after its handshake.
//!
//! rustls copies each received byte three times and each sent byte once. Here the cipher reads the
//! socket's bytes and writes the caller's buffer, or the reverse. See `journal/tls-records.md`.

use std::cell::{Cell, RefCell};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use rustls::pki_types::CertificateDer;
use rustls::{AlertDescription, ContentType, Error, InvalidMessage, PeerMisbehaved};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::handshake::{Handshake, KeySchedule, complete_handshake};
use super::record::{
    MAX_CONTENT_BYTES, MAX_RECORD_BYTES, OVERHEAD_BYTES, TrafficKey, convert_error,
    get_record_length,
};
use crate::yielding_stream::BYTES_PER_TURN;
use crate::{Socket, Stream};

/// Shorter slices of one write share a record, since copying them costs less than a record each.
const MIN_UNCOPIED_BYTES: usize = 2 << 10;
/// A session ticket is the only long message after the handshake.
const MAX_MESSAGE_BYTES: usize = 64 << 10;
const NEW_SESSION_TICKET: u8 = 4;
const KEY_UPDATE: u8 = 24;
/// The type, the length, and `update_not_requested`.
const KEY_UPDATE_MESSAGE: [u8; 5] = [KEY_UPDATE, 0, 0, 1, 0];

// A thread's streams share these, so that they stay in the CPU's cache and an idle stream holds none.
thread_local! {
    static RECEIVE_BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; BYTES_PER_TURN + MAX_RECORD_BYTES].into());
    static SPARE_SEND_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(crate) struct TlsStream<S> {
    socket: S,
    peer_certificates: Option<Vec<CertificateDer<'static>>>,
    key_schedule: Box<dyn KeySchedule>,
    receive_key: TrafficKey,
    partial_record: Vec<u8>,
    partial_message: Vec<u8>,
    /// Content that the last read had no room for.
    unread_content: Bytes,
    /// Follows `unread_content`. `Ok` is the peer's `close_notify`.
    read_end: Option<Result<(), Error>>,
    send_key: TrafficKey,
    /// `send_key` is replaced once it has protected this many records.
    max_record_count: u64,
    is_key_update_requested: bool,
    /// Records of which the socket has accepted `sent_count` bytes.
    unsent_records: Vec<u8>,
    sent_count: usize,
    has_sent_alert: bool,
}

impl<S: Stream> TlsStream<S> {
    /// `handshake` must allow secret extraction, and only TLS 1.3 with AES-128-GCM.
    pub(super) async fn establish(
        mut handshake: impl Handshake,
        mut socket: S,
    ) -> io::Result<Self> {
        complete_handshake(&mut handshake, &mut socket).await?;
        let peer_certificates = handshake.peer_certificates().map(<[_]>::to_vec);
        let (secrets, key_schedule) = handshake.extract_keys().map_err(convert_error)?;
        let suite = key_schedule.negotiated_cipher_suite().tls13();
        Ok(Self {
            socket,
            peer_certificates,
            max_record_count: suite
                .expect("the version is 1.3")
                .common
                .confidentiality_limit,
            key_schedule: Box::new(key_schedule),
            receive_key: TrafficKey::new(secrets.rx).map_err(convert_error)?,
            partial_record: Vec::new(),
            partial_message: Vec::new(),
            unread_content: Bytes::new(),
            read_end: None,
            send_key: TrafficKey::new(secrets.tx).map_err(convert_error)?,
            is_key_update_requested: false,
            unsent_records: Vec::new(),
            sent_count: 0,
            has_sent_alert: false,
        })
    }

    pub fn get_peer_certificates(&self) -> Option<&[CertificateDer<'static>]> {
        self.peer_certificates.as_deref()
    }

    /// Reads the socket once, about as much as fits in `output`, and decrypts the complete records.
    fn poll_records(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (start, end) = (
            self.partial_record.len(),
            output.remaining().clamp(MAX_RECORD_BYTES, buffer.len()),
        );
        let mut input = ReadBuf::new(&mut buffer[start..end]);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut input))?;
        let end = start + input.filled().len();
        if end == start {
            let message = "the peer closed the connection without a TLS close_notify";
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, message)));
        }
        buffer[..start].copy_from_slice(&self.partial_record);
        let (mut records, mut surplus) = (&buffer[..end], Vec::new());
        if let Err(error) = self.open_records(&mut records, output, &mut surplus) {
            if let Some(description) = select_alert(&error) {
                let _ = self.poll_send_alert(context, description);
            }
            self.read_end = Some(Err(error));
        }
        (self.partial_record, self.unread_content) = (records.to_vec(), surplus.into());
        Poll::Ready(Ok(()))
    }

    /// Leaves an incomplete record in `records`. `surplus` takes the content once `output` is too small.
    fn open_records(
        &mut self,
        records: &mut &[u8],
        output: &mut ReadBuf<'_>,
        surplus: &mut Vec<u8>,
    ) -> Result<(), Error> {
        while self.read_end.is_none()
            && let Some(header) = records.first_chunk()
            && let Some(record) = records.split_off(..get_record_length(header)?)
        {
            let max_length = record.len().saturating_sub(OVERHEAD_BYTES);
            if surplus.is_empty() && max_length <= output.remaining() {
                let length = self.open_record(record, output.initialize_unfilled_to(max_length))?;
                output.advance(length);
            } else {
                let mut plaintext = vec![0; max_length];
                let length = self.open_record(record, &mut plaintext)?;
                surplus.extend_from_slice(&plaintext[..length]);
            }
        }
        Ok(())
    }

    /// Returns the length of the application's content at the start of `plaintext`.
    fn open_record(&mut self, record: &[u8], plaintext: &mut [u8]) -> Result<usize, Error> {
        let (content_type, length) = self.receive_key.open_record(record, plaintext)?;
        match (content_type, &plaintext[..length]) {
            (ContentType::Handshake, fragment @ [_, ..]) => self.handle_fragment(fragment)?,
            _ if !self.partial_message.is_empty() => {
                return Err(PeerMisbehaved::MessageInterleavedWithHandshakeMessage.into());
            }
            (ContentType::ApplicationData, _) => return Ok(length),
            (ContentType::Alert, &[_, description]) => match description.into() {
                AlertDescription::CloseNotify => self.read_end = Some(Ok(())),
                AlertDescription::UserCanceled => {}
                description => return Err(Error::AlertReceived(description)),
            },
            _ => return Err(InvalidMessage::InvalidContentType.into()),
        }
        Ok(0)
    }

    /// Handles the handshake messages that `fragment` completes.
    fn handle_fragment(&mut self, fragment: &[u8]) -> Result<(), Error> {
        let mut buffer = std::mem::take(&mut self.partial_message);
        buffer.extend_from_slice(fragment);
        let mut messages = &buffer[..];
        while let Some(&[_, high, middle, low]) = messages.first_chunk()
            && let Some(message) =
                messages.split_off(..4 + u32::from_be_bytes([0, high, middle, low]) as usize)
        {
            match *message {
                // No connection is resumed.
                [NEW_SESSION_TICKET, ..] => {}
                // A change of keys ends its record.
                [KEY_UPDATE, 0, 0, 1, is_requested @ (0 | 1)] if messages.is_empty() => {
                    self.receive_key = TrafficKey::new(self.key_schedule.update_receive_key()?)?;
                    self.is_key_update_requested |= is_requested == 1;
                }
                _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
            }
        }
        if messages.len() > MAX_MESSAGE_BYTES {
            return Err(InvalidMessage::HandshakePayloadTooLarge.into());
        }
        self.partial_message = messages.to_vec();
        Ok(())
    }

    /// Appends one record to `unsent_records`, under a new key if one is due.
    fn seal_record(&mut self, content_type: ContentType, content: &[u8]) -> Result<(), Error> {
        let output = &mut self.unsent_records;
        if std::mem::take(&mut self.is_key_update_requested)
            || self.send_key.get_record_count() + 1 >= self.max_record_count
        {
            (self.send_key).seal_record(ContentType::Handshake, &KEY_UPDATE_MESSAGE, output)?;
            self.send_key = TrafficKey::new(self.key_schedule.update_send_key()?)?;
        }
        self.send_key.seal_record(content_type, content, output)
    }

    /// Seals about one turn's bytes of `slices`, and returns their count.
    fn seal_slices(&mut self, slices: &[IoSlice<'_>]) -> Result<usize, Error> {
        let mut pieces = slices
            .iter()
            .flat_map(|slice| slice.chunks(MAX_CONTENT_BYTES))
            .peekable();
        let (mut byte_count, mut joined) = (0, Vec::new());
        while byte_count < BYTES_PER_TURN
            && let Some(mut content) = pieces.next()
        {
            let is_short = |piece: &&[u8]| piece.len() < MIN_UNCOPIED_BYTES;
            if is_short(&content) && pieces.peek().is_some_and(is_short) {
                content.clone_into(&mut joined);
                while joined.len() + MIN_UNCOPIED_BYTES <= MAX_CONTENT_BYTES
                    && let Some(piece) = pieces.next_if(is_short)
                {
                    joined.extend_from_slice(piece);
                }
                content = &joined;
            }
            self.seal_record(ContentType::ApplicationData, content)?;
            byte_count += content.len();
        }
        Ok(byte_count)
    }

    /// Ends the output with an alert, unless it has ended.
    fn poll_send_alert(
        &mut self,
        context: &mut Context<'_>,
        description: AlertDescription,
    ) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.has_sent_alert, true) {
            // The levels are `warning` and `fatal`.
            let level = if description == AlertDescription::CloseNotify {
                1
            } else {
                2
            };
            (self.seal_record(ContentType::Alert, &[level, description.into()]))
                .map_err(convert_error)?;
        }
        self.poll_send(context)
    }

    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.unsent_records.is_empty() {
            return Poll::Ready(Ok(()));
        }
        while self.sent_count < self.unsent_records.len() {
            let unsent_bytes = &self.unsent_records[self.sent_count..];
            match ready!(Pin::new(&mut self.socket).poll_write(context, unsent_bytes))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.sent_count += count,
            }
        }
        self.sent_count = 0;
        self.unsent_records.clear();
        let buffer = std::mem::take(&mut self.unsent_records);
        // A thread that is exiting has no spare buffer.
        let _ = SPARE_SEND_BUFFER.try_with(|spare_buffer| spare_buffer.set(buffer));
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
impl<S> TlsStream<S> {
    pub(super) fn set_max_record_count(&mut self, max_record_count: u64) {
        self.max_record_count = max_record_count;
    }

    pub(super) fn get_record_count(&self) -> u64 {
        self.send_key.get_record_count()
    }
}

/// Returns the alert that tells the peer about `error` in its records.
fn select_alert(error: &Error) -> Option<AlertDescription> {
    match error {
        Error::AlertReceived(_) => None,
        Error::DecryptError => Some(AlertDescription::BadRecordMac),
        Error::PeerSentOversizedRecord => Some(AlertDescription::RecordOverflow),
        _ => Some(AlertDescription::UnexpectedMessage),
    }
}

impl<S: Stream> Stream for TlsStream<S> {
    fn get_socket(&self) -> Option<&Socket> {
        self.socket.get_socket()
    }

    fn move_to_current_runtime(&mut self) {
        self.socket.move_to_current_runtime()
    }
}

impl<S: Stream> AsyncRead for TlsStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_count = output.filled().len();
        loop {
            let count = self.unread_content.len().min(output.remaining());
            output.put_slice(&self.unread_content[..count]);
            self.unread_content.advance(count);
            if self.unread_content.is_empty() {
                self.unread_content = Bytes::new();
            }
            if output.filled().len() > initial_count || output.remaining() == 0 {
                return Poll::Ready(Ok(()));
            } else if let Some(end) = &self.read_end {
                return Poll::Ready(end.clone().map_err(convert_error));
            }
            ready!(
                RECEIVE_BUFFER.with_borrow_mut(|buffer| self.poll_records(context, buffer, output))
            )?;
        }
    }
}

impl<S: Stream> AsyncWrite for TlsStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_send(context))?;
        if self.has_sent_alert {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        self.unsent_records = SPARE_SEND_BUFFER.try_with(Cell::take).unwrap_or_default();
        let byte_count = self.seal_slices(slices).map_err(convert_error)?;
        let _ = self.poll_send(context)?;
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send_alert(context, AlertDescription::CloseNotify))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
