//! A byte stream over TLS records. It holds a buffer only while a record is partly transferred.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::records::{Ciphertext, MAX_RECORD_BYTES, RecordLayer};
use super::to_io_error;
use crate::Stream;
use crate::yielding_stream::BYTES_PER_TURN;

// The declared order keeps the fields that every call reads in adjacent cache lines.
#[repr(C)]
pub(crate) struct TlsStream<S> {
    socket: S,
    /// An invalid record or a fatal alert has ended both directions.
    has_failed: bool,
    is_output_closed: bool,
    /// The start of a record whose end has not arrived.
    partial_record: Vec<u8>,
    /// Decrypted data that did not fit in the reader's buffer.
    unread: Bytes,
    /// Encrypted records that the socket has not accepted.
    unsent: Vec<u8>,
    records: RecordLayer,
}

impl<S: Stream> TlsStream<S> {
    pub(super) fn new(socket: S, records: RecordLayer) -> Self {
        Self {
            socket,
            has_failed: false,
            is_output_closed: false,
            partial_record: Vec::new(),
            unread: Bytes::new(),
            unsent: Vec::new(),
            records,
        }
    }

    /// Receives and decrypts in `buffer`, which holds any record. Returns 0 at the end of input.
    #[inline]
    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        if self.has_failed {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        while !self.records.is_input_closed() {
            let (head, tail) = buffer.split_at_mut(self.partial_record.len());
            let mut input = ReadBuf::new(tail);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut input))?;
            if input.filled().is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            head.copy_from_slice(&self.partial_record);
            let length = head.len() + input.filled().len();
            match self.records.decrypt_data(&mut buffer[..length]) {
                Ok((data_length, partial_record)) => {
                    self.partial_record = partial_record.to_vec();
                    if data_length > 0 {
                        return Poll::Ready(Ok(data_length));
                    }
                }
                Err(error) => {
                    self.has_failed = true;
                    // The alert is lost if the socket does not accept it at once.
                    let _ = self.poll_close_output(context, Some(&error));
                    return Poll::Ready(Err(to_io_error(error)));
                }
            }
        }
        Poll::Ready(Ok(0))
    }

    #[inline]
    fn poll_send_unsent(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.unsent = self.unsent.split_off(count),
            }
        }
        Poll::Ready(Ok(()))
    }

    #[cold]
    fn poll_close_output(
        &mut self,
        context: &mut Context<'_>,
        error: Option<&rustls::Error>,
    ) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.is_output_closed, true) {
            self.unsent.extend(self.records.encrypt_alert(error));
        }
        self.poll_send_unsent(context)
    }
}

impl<S: Stream> AsyncRead for TlsStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        if stream.unread.is_empty() {
            if buffer.remaining() >= MAX_RECORD_BYTES {
                let count = ready!(stream.poll_receive(context, buffer.initialize_unfilled()))?;
                buffer.advance(count);
                return Poll::Ready(Ok(()));
            }
            let mut data = vec![0; MAX_RECORD_BYTES];
            let count = ready!(stream.poll_receive(context, &mut data))?;
            stream.unread = Bytes::copy_from_slice(&data[..count]);
        }
        let count = stream.unread.len().min(buffer.remaining());
        buffer.put_slice(&stream.unread[..count]);
        stream.unread.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl<S: Stream> AsyncWrite for TlsStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        let stream = self.get_mut();
        if stream.is_output_closed {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        ready!(stream.poll_send_unsent(context))?;
        let data = &data[..data.len().min(BYTES_PER_TURN)];
        let mut output = Ciphertext::new();
        let outcome = stream.records.encrypt_data(data, &mut output);
        outcome.map_err(to_io_error)?;
        let sent_count = match Pin::new(&mut stream.socket).poll_write(context, &output)? {
            Poll::Ready(count) => count,
            Poll::Pending => 0,
        };
        if sent_count < output.len() {
            stream.unsent = output[sent_count..].to_vec();
        }
        Poll::Ready(Ok(data.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send_unsent(context))?;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_close_output(context, None))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
