//! NDN over WebSocket. Each binary message is one packet; an in-process pipe joins the connection
//! to an ordinary device face.

use std::cell::Cell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use http_body_util::{Either, Full};
use hyper::header::SEC_WEBSOCKET_VERSION;
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use nearfield_transport::http::{Request, Response, create_failure_response};
use nearfield_transport::{Caller, LastArrival, spawn_task};
use nearfield_wire::{ErrorCode, Failure, tlv};
use nearfield_wire::{Peer, limits::MAX_FRAME_BYTES};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::task::coop::unconstrained;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_util::io::InspectReader;

use super::fragmenter::fragment_frames;
use crate::router::process::Router;
use crate::router::upload_budget::Reservation;

const PIPE_BYTES: usize = 128 << 10;
const READ_BUFFER_BYTES: usize = 16 << 10;
/// Replies fill about half of it at most. Once unread Pongs fill it, only the latest Ping is
/// answered, and a reply closes the connection.
const MAX_WRITE_BUFFER_BYTES: usize = 4 * PIPE_BYTES;
/// With the masking key.
const CONTROL_HEADER_BYTES: usize = 6;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn accept_upgrade(router: Rc<Router>, request: Request, caller: Rc<Caller>) -> Response {
    let response = match create_response_with_body(&request, || Either::Left(Full::default())) {
        Ok(response) => response,
        Err(error) => {
            let message = format!("invalid WebSocket handshake: {error}");
            let mut response =
                create_failure_response(&Failure::new(ErrorCode::InvalidParams, message));
            response
                .headers_mut()
                .insert(SEC_WEBSOCKET_VERSION, 13.into());
            return response;
        }
    };
    let last_arrival = request.extensions().get().cloned();
    spawn_task(async move {
        if let Ok(upgraded) = hyper::upgrade::on(request).await {
            serve_connection(&router, upgraded, &caller, last_arrival).await;
        }
    });
    response
}

async fn serve_connection(
    router: &Router,
    upgraded: Upgraded,
    caller: &Caller,
    last_arrival: Option<LastArrival>,
) {
    let buffered_bytes = Cell::new(0);
    let mut socket = InspectReader::new(TokioIo::new(upgraded), |bytes| {
        buffered_bytes.update(|count| count + bytes.len())
    });
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_write_buffer_size(MAX_WRITE_BUFFER_BYTES)
        .max_frame_size(Some(MAX_FRAME_BYTES))
        .max_message_size(Some(MAX_FRAME_BYTES));
    let (reader, writer) = tokio::io::split(&mut socket);
    let fragmented_socket = tokio::io::join(fragment_frames(reader), writer);
    let (mut sink, messages) =
        WebSocketStream::from_raw_socket(fragmented_socket, Role::Server, Some(config))
            .await
            .split();
    let (face_stream, pipe) = tokio::io::duplex(PIPE_BYTES);
    let (pipe_reader, pipe_writer) = tokio::io::split(pipe);
    let create_reservation = || router.upload_budget.create_reservation(&caller.peer.name);
    let peer = Peer {
        is_websocket: true,
        ..caller.peer.clone()
    };
    let close_frame = tokio::select! {
        biased;
        () = caller.wait_until_revoked() => create_close_frame(CloseCode::Policy, "the credential is revoked"),
        close_frame = receive_packets(messages, pipe_writer, &buffered_bytes, create_reservation) => close_frame,
        () = router.reactor.attach_relayed(face_stream, &peer, last_arrival) => None,
        _ = send_packets(pipe_reader, &mut sink) => None,
    };

    // Unread input would turn the close into a reset, which can discard the close frame.
    let _ = tokio::time::timeout(CLOSE_TIMEOUT, async {
        let _ = sink.send(Message::Close(close_frame)).await;
        sink.flush().await
    })
    .await;
    drop(sink);
    let _ = tokio::time::timeout(CLOSE_TIMEOUT, async {
        socket.shutdown().await?;
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
    })
    .await;
}

fn create_close_frame(code: CloseCode, reason: &str) -> Option<CloseFrame> {
    Some(CloseFrame {
        code,
        reason: reason.into(),
    })
}

/// Writes each message to `pipe`, until the peer closes or there is a reason to close.
///
/// `buffered_bytes` grows as the socket is read, which counts a partial message against the budget.
async fn receive_packets<'a>(
    mut messages: impl Stream<Item = Result<Message, Error>> + Unpin,
    mut pipe: impl AsyncWrite + Unpin,
    buffered_bytes: &Cell<usize>,
    create_reservation: impl Fn() -> Reservation<'a>,
) -> Option<CloseFrame> {
    let mut reservation = create_reservation();
    loop {
        let message = poll_fn(|context| match messages.poll_next_unpin(context) {
            Poll::Ready(message) => Poll::Ready(Ok::<_, Failure>(message)),
            Poll::Pending => {
                reservation.grow_to(buffered_bytes.get())?;
                Poll::Pending
            }
        });
        match message.await.transpose()? {
            Ok(Ok(Message::Binary(packet)))
                if tlv::get_frame_length(&packet) == Some(packet.len()) =>
            {
                pipe.write_all(&packet).await.ok()?;
                reservation = create_reservation();
                buffered_bytes.set(0);
            }
            // These may arrive between the fragments of a message, which must stay counted.
            Ok(Ok(Message::Ping(payload) | Message::Pong(payload))) => {
                let frame_bytes = CONTROL_HEADER_BYTES + payload.len();
                buffered_bytes.update(|count| count.saturating_sub(frame_bytes));
            }
            Ok(Ok(Message::Close(_))) => {}
            Ok(Ok(_)) => {
                return create_close_frame(
                    CloseCode::Unsupported,
                    "each message must be binary and hold exactly one NDN packet",
                );
            }
            Ok(Err(Error::Capacity(_))) => {
                return create_close_frame(
                    CloseCode::Size,
                    &format!("too-large: the limit is {MAX_FRAME_BYTES} bytes"),
                );
            }
            Ok(Err(_)) => {
                return create_close_frame(CloseCode::Protocol, "invalid WebSocket frame");
            }
            Err(_) => {
                return create_close_frame(
                    CloseCode::Again,
                    "busy: too many uploads are in progress",
                );
            }
        }
    }
}

/// Sends each packet in `pipe` as one message. A large packet goes in fragments, without a copy of it.
async fn send_packets(
    mut pipe: impl AsyncRead + Unpin,
    mut sink: impl Sink<Message, Error = Error> + Unpin,
) -> Result<(), Error> {
    let mut buffer = BytesMut::new();
    let mut remaining_bytes = 0;
    loop {
        buffer.reserve(remaining_bytes.clamp(READ_BUFFER_BYTES, PIPE_BYTES));
        // A drain takes a flushed connection for an empty pipe, so the task must not yield here.
        if unconstrained(pipe.read_buf(&mut buffer)).await? == 0 {
            return Ok(());
        }
        while !buffer.is_empty() {
            let mut data_type = Data::Continue;
            if remaining_bytes == 0 {
                let Some(packet_bytes) = tlv::get_frame_length(&buffer) else {
                    break;
                };
                (data_type, remaining_bytes) = (Data::Binary, packet_bytes);
            }
            let fragment = buffer.split_to(remaining_bytes.min(buffer.len()));
            remaining_bytes -= fragment.len();
            sink.feed(Message::Frame(Frame::message(
                fragment,
                OpCode::Data(data_type),
                remaining_bytes == 0,
            )))
            .await?;
        }
        sink.flush().await?;
    }
}
