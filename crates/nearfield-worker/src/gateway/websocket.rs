//! NDN through an edge router's HTTP listener. Each binary message is one packet.

use std::io;

use futures_util::{SinkExt, StreamExt};
use hyper::header;
use nearfield_transport::{BoxedStream, YieldingStream, read_frame, spawn_task};
use tokio::io::{AsyncWriteExt, BufReader, DuplexStream};
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

use crate::gateway::ndn::MAX_RELAYED_FRAME_BYTES;

const PIPE_BYTES: usize = 128 << 10;

/// Upgrades `stream`, and returns a stream of its packets. Dropping that closes the connection.
pub(crate) async fn open_websocket(
    stream: BoxedStream,
    address: &str,
    token: &str,
) -> io::Result<BoxedStream> {
    let request = format!("wss://{address}/v1/ndn").into_client_request();
    let mut request = request.map_err(io::Error::other)?;
    let authorization = format!("Bearer {token}")
        .parse()
        .map_err(io::Error::other)?;
    (request.headers_mut()).insert(header::AUTHORIZATION, authorization);
    let config = WebSocketConfig::default().max_message_size(Some(MAX_RELAYED_FRAME_BYTES));
    let upgrade = client_async_with_config(request, YieldingStream::new(stream), Some(config));
    let (socket, _) = upgrade.await.map_err(io::Error::other)?;
    let (packets, pipe) = tokio::io::duplex(PIPE_BYTES);
    spawn_task(relay_packets(socket, pipe));
    Ok(Box::new(packets))
}

async fn relay_packets(
    socket: WebSocketStream<YieldingStream<BoxedStream>>,
    pipe: DuplexStream,
) -> Result<(), Error> {
    let (mut sink, mut messages) = socket.split();
    let (reader, mut writer) = tokio::io::split(pipe);
    let sending = async {
        let mut reader = BufReader::new(reader);
        loop {
            let frame = read_frame(&mut reader, MAX_RELAYED_FRAME_BYTES).await?;
            sink.send(Message::binary(frame)).await?;
        }
    };
    let receiving = async {
        while let Some(message) = messages.next().await {
            if let Message::Binary(frame) = message? {
                writer.write_all(&frame).await?;
            }
        }
        Ok(())
    };
    tokio::select! {
        result = sending => result,
        result = receiving => result,
    }
}
