//! A call's progress and reply as server-sent events.

use std::iter::{from_fn, once};
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::{Either, StreamBody};
use hyper::StatusCode;
use hyper::body::Frame;
use hyper::header::{self, HeaderValue};
use nearfield_forwarder::{LocalEvent, LocalReply, LocalResult};
use nearfield_server::http::{Response, create_response};
use nearfield_server::offload_if_large;
use serde_json::json;

use crate::call::Call;

pub(super) const EVENT_STREAM_TYPE: &str = "text/event-stream";
/// A multiple of 3, so that base64 chunks concatenate without padding.
const CHUNK_BYTES: usize = 48 << 10;

/// Streams the events of `call`, or only `reply` if that is already known.
pub(super) fn create_event_stream(
    function: &str,
    call: Call,
    reply: Option<LocalReply>,
    drain_guard: Arc<()>,
) -> Response {
    let events = stream::unfold(Some((call, reply)), async |state| {
        let (call, reply) = state?;
        let event = match reply {
            Some(reply) => LocalEvent::Reply { token: 0, reply },
            None => call.receive_event().await,
        };
        let state = matches!(event, LocalEvent::Progress { .. }).then_some((call, None));
        let is_text = match &event {
            LocalEvent::Reply {
                reply: Ok(result), ..
            } => is_utf8(result.content.clone()).await,
            _ => true,
        };
        Some(((event, is_text), state))
    });
    let function = function.to_owned();
    let frames = events
        .flat_map(move |(event, is_text)| stream::iter(encode_event(&function, event, is_text)))
        .map(move |text| {
            let _held_by_stream = &drain_guard;
            Ok(Frame::data(Bytes::from(text)))
        });
    let mut response = create_response(StatusCode::OK, EVENT_STREAM_TYPE, "");
    response
        .headers_mut()
        .insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    *response.body_mut() = Either::Right(Box::pin(StreamBody::new(frames)));
    response
}

async fn is_utf8(content: Bytes) -> bool {
    offload_if_large(content.len(), move || str::from_utf8(&content).is_ok()).await
}

/// The data of each event is one line of JSON, so no content can start another event.
fn encode_event(
    function: &str,
    event: LocalEvent,
    is_text: bool,
) -> Box<dyn Iterator<Item = String>> {
    let (name, data) = match event {
        LocalEvent::Progress { fraction, .. } => {
            let fraction = serde_json::to_string(&fraction).expect("a number is valid JSON");
            ("progress", format!("{{\"fraction\":{fraction}}}"))
        }
        LocalEvent::Reply {
            reply: Err(failure),
            ..
        } => ("error", String::from_utf8_lossy(&failure.to_json()).into()),
        LocalEvent::Reply {
            reply: Ok(result), ..
        } => return Box::new(encode_result(function, result, is_text)),
    };
    Box::new(once(format!("event: {name}\ndata: {data}\n\n")))
}

/// Encodes one chunk at a time, so that the readers of a large result share one copy of it.
fn encode_result(
    function: &str,
    result: LocalResult,
    is_text: bool,
) -> impl Iterator<Item = String> + use<> {
    let mut content = result.content;
    let head = format!(
        "event: result\ndata: {{\"function\":{},\"version\":{},\"params_sha256\":\"{}\",\"{}\":\"",
        json!(function),
        json!(result.version),
        hex::encode(result.params_sha256),
        if is_text { "text" } else { "base64" },
    );
    let chunks = from_fn(move || {
        let chunk = content.chunks(CHUNK_BYTES).next()?;
        let (byte_count, encoded) = if is_text {
            let text = chunk.utf8_chunks().next()?.valid();
            let quoted = json!(text).to_string();
            (text.len(), quoted[1..quoted.len() - 1].to_owned())
        } else {
            (chunk.len(), BASE64_STANDARD.encode(chunk))
        };
        content = content.slice(byte_count..);
        Some(encoded)
    });
    once(head).chain(chunks).chain(once("\"}\n\n".into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_and_parse(content: Vec<u8>) -> serde_json::Value {
        let is_text = str::from_utf8(&content).is_ok();
        let result = LocalResult {
            version: "1".into(),
            params_sha256: [0; 32],
            content: content.into(),
        };
        let event = String::from_iter(encode_result("/f", result, is_text));
        assert_eq!(event.matches(['\n', '\r']).count(), 3);
        serde_json::from_str(event.strip_prefix("event: result\ndata: ").unwrap()).unwrap()
    }

    #[test]
    fn text_survives_chunk_boundaries_and_cannot_start_an_event() {
        for text in [
            String::new(),
            format!("\"\r\n\nevent: error\n{}", "€".repeat(CHUNK_BYTES)),
        ] {
            assert_eq!(encode_and_parse(text.clone().into())["text"], text);
        }
    }

    #[test]
    fn binary_content_is_base64() {
        let content = Vec::from_iter((0..=255).cycle().take(2 * CHUNK_BYTES + 1));
        assert_eq!(
            encode_and_parse(content.clone())["base64"],
            BASE64_STANDARD.encode(content)
        );
    }
}
