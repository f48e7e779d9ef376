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
use nearfield_transport::http::{Response, create_response};
use nearfield_transport::offload_if_large;
use nearfield_wire::Failure;
use nearfield_wire::binding::get_site;
use serde_json::json;

use super::exchange::Exchange;
use crate::router::call::Call;
use crate::router::downloads::Download;

pub(super) const EVENT_STREAM_TYPE: &str = "text/event-stream";

/// The text of one event, in pieces. Its data is one line of JSON, so no content can start another.
type EventText = Box<dyn Iterator<Item = String>>;

pub(super) fn create_event_stream(
    exchange: Exchange,
    call: Call,
    drain_guard: Arc<()>,
) -> Response {
    let events = stream::unfold(Some((exchange, call)), async |state| {
        let (exchange, call) = state?;
        match call.receive_event().await {
            LocalEvent::Progress { fraction, .. } => {
                let fraction = serde_json::to_string(&fraction).expect("a number is valid JSON");
                let text = encode_event("progress", &format!("{{\"fraction\":{fraction}}}"));
                Some((text, Some((exchange, call))))
            }
            LocalEvent::Reply { reply, .. } => {
                let text = encode_reply(&exchange, reply)
                    .await
                    .unwrap_or_else(|failure| {
                        encode_event("error", &String::from_utf8_lossy(&failure.to_json()))
                    });
                Some((text, None))
            }
            LocalEvent::Status { .. } => unreachable!("only a call is streamed"),
        }
    });
    let frames = events.flat_map(stream::iter).map(move |text| {
        let _held_by_stream = &drain_guard;
        Ok(Frame::data(Bytes::from(text)))
    });
    let mut response = create_response(StatusCode::OK, EVENT_STREAM_TYPE, "");
    let headers = response.headers_mut();
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    // Without it, nginx holds the progress events back until the response ends.
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    *response.body_mut() = Either::Right(Box::pin(StreamBody::new(frames)));
    response
}

fn encode_event(name: &str, data: &str) -> EventText {
    Box::new(once(format!("event: {name}\ndata: {data}\n\n")))
}

async fn encode_reply(exchange: &Exchange, reply: LocalReply) -> Result<EventText, Failure> {
    let mut result = reply?;
    let download = exchange.start_download(&mut result)?;
    let content = download.get_remainder().unwrap_or_default();
    let is_text = offload_if_large(content.len(), move || str::from_utf8(&content).is_ok()).await;
    Ok(encode_result(
        &exchange.function,
        &result,
        download,
        is_text,
    ))
}

/// Encodes one chunk at a time, so that the readers of a large result share one copy of it.
fn encode_result(
    function: &str,
    result: &LocalResult,
    download: Download,
    is_text: bool,
) -> EventText {
    let mut identity = format!(
        "\"function\":{},\"version\":{},\"params_sha256\":\"{}\"",
        json!(function),
        json!(result.version),
        hex::encode(result.params_sha256)
    );
    if let Some(site) = get_site(&result.version) {
        identity += &format!(",\"site\":{}", json!(site));
    }
    if let Some(reference) = &result.reference {
        let (sha256, length) = (reference.to_hex_digest(), reference.content.length);
        let data = format!(
            r#"{{{identity},"content_sha256":"{sha256}","content_length":{length},"reference":"{reference}"}}"#
        );
        return encode_event("result", &data);
    }
    let content_key = if is_text { "text" } else { "base64" };
    let head = format!("event: result\ndata: {{{identity},\"{content_key}\":\"");
    let encode_chunk = move |chunk: &[u8]| {
        if !is_text {
            return (chunk.len(), BASE64_STANDARD.encode(chunk));
        }
        let text = chunk.utf8_chunks().next().map_or("", |part| part.valid());
        let quoted = json!(text).to_string();
        (text.len(), quoted[1..quoted.len() - 1].to_owned())
    };
    let mut download = Some(download);
    let chunks = from_fn(move || {
        // After an eviction the event stays unterminated, so no reader takes a part for the whole.
        (download.as_mut()?.read_chunk(encode_chunk))
            .or_else(|| download.take()?.get_remainder().map(|_| "\"}\n\n".into()))
    });
    Box::new(once(head).chain(chunks))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::router::downloads::DownloadTable;
    use crate::router::downloads::tests::create_result;

    fn encode_and_parse(content: Vec<u8>) -> serde_json::Value {
        let is_text = str::from_utf8(&content).is_ok();
        let (table, mut result) = (DownloadTable::new(1 << 20), create_result(content));
        let download =
            table.start_download(std::time::Instant::now(), "", &mut result, Arc::default());
        let event = String::from_iter(encode_result("/f", &result, download.unwrap(), is_text));
        assert_eq!(event.matches(['\n', '\r']).count(), 3);
        serde_json::from_str(event.strip_prefix("event: result\ndata: ").unwrap()).unwrap()
    }

    #[test]
    fn text_survives_chunk_boundaries_and_cannot_start_an_event() {
        for text in [
            String::new(),
            format!("\"\r\n\nevent: error\n{}", "€".repeat(50_000)),
        ] {
            assert_eq!(encode_and_parse(text.clone().into())["text"], text);
        }
    }

    #[test]
    fn binary_content_is_base64() {
        let content = Vec::from_iter((0..=255).cycle().take((96 << 10) + 1));
        assert_eq!(
            encode_and_parse(content.clone())["base64"],
            BASE64_STANDARD.encode(content)
        );
    }
}
