//! The limits of HTTP/2, and what a stream holds until its response has been written.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use hyper::header::CONTENT_LENGTH;
use hyper_util::server::conn::auto::Http2Builder;
use tokio::sync::OwnedSemaphorePermit;

use super::{Body, Response};
use crate::socket::QueuedOutput;
use crate::{Task, spawn_task};

const MAX_STREAMS_PER_CONNECTION: u32 = 128;
/// A camera's frame fits, so its upload never waits for a window update. A handler takes each DATA
/// frame as it arrives, so the window itself holds no memory for long; the upload budget does.
const WINDOW_BYTES: u32 = 4 << 20;
/// Fits 256 references of 400 bytes each.
const MAX_HEADER_LIST_BYTES: u32 = 128 << 10;
/// A stream takes the next chunk of its response only while it has queued less than this.
const MAX_SEND_BUFFER_BYTES: usize = 64 << 10;

pub(super) fn set_limits(mut builder: Http2Builder<'_, LocalExecutor>) {
    builder
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_header_list_size(MAX_HEADER_LIST_BYTES)
        .max_send_buf_size(MAX_SEND_BUFFER_BYTES);
}

/// Runs each stream as a task of this thread.
#[derive(Clone)]
pub(super) struct LocalExecutor;

impl<F: Future + 'static> hyper::rt::Executor<F> for LocalExecutor {
    fn execute(&self, future: F) {
        spawn_task(future);
    }
}

/// An admitted stream's share of its credential's limit, and the task that watches that credential.
pub(super) struct StreamAdmission {
    pub permit: OwnedSemaphorePermit,
    pub revocation_watcher: Task<()>,
}

/// A response's body. Over HTTP/1 it adds nothing to [`Body`].
pub(super) struct OutgoingBody {
    body: Body,
    stream: Option<StreamState>,
}

struct StreamState {
    /// The part of the `Content-Length` that the body has not produced.
    remaining_bytes: u64,
    guard: Arc<StreamGuard>,
    _revocation_watcher: Option<Task<()>>,
}

/// Each chunk shares it, since a chunk can wait for the client's window after the body has ended.
struct StreamGuard {
    _output: QueuedOutput,
    _permit: Option<OwnedSemaphorePermit>,
}

struct GuardedChunk {
    bytes: Bytes,
    _guard: Arc<StreamGuard>,
}

impl AsRef<[u8]> for GuardedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl OutgoingBody {
    pub fn wrap_for_http1(response: Response) -> hyper::Response<Self> {
        response.map(|body| Self { body, stream: None })
    }

    pub fn wrap_for_http2(
        response: Response,
        output: QueuedOutput,
        admission: Option<StreamAdmission>,
    ) -> hyper::Response<Self> {
        let content_length = (response.headers().get(CONTENT_LENGTH))
            .and_then(|value| value.to_str().ok()?.parse().ok());
        let (permit, revocation_watcher) = admission
            .map(|admission| (admission.permit, admission.revocation_watcher))
            .unzip();
        let stream = Some(StreamState {
            remaining_bytes: content_length.unwrap_or(0),
            guard: Arc::new(StreamGuard {
                _output: output,
                _permit: permit,
            }),
            _revocation_watcher: revocation_watcher,
        });
        response.map(|body| Self { body, stream })
    }
}

impl hyper::body::Body for OutgoingBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let Self { body, stream } = self.get_mut();
        let frame = ready!(Pin::new(body).poll_frame(context));
        let frame = frame.transpose().map_err(io::Error::other)?;
        Poll::Ready(match (frame, stream) {
            (frame, None) => frame.map(Ok),
            // The error resets the stream. Some clients would take a short body for the whole.
            (None, Some(stream)) => {
                (stream.remaining_bytes > 0).then(|| Err(io::ErrorKind::UnexpectedEof.into()))
            }
            (Some(frame), Some(stream)) => Some(Ok(frame.map_data(|bytes| {
                stream.remaining_bytes = stream.remaining_bytes.saturating_sub(bytes.len() as u64);
                let _guard = stream.guard.clone();
                Bytes::from_owner(GuardedChunk { bytes, _guard })
            }))),
        })
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
