//! Backends that answer at once, so that the server in front of them is the bottleneck.

use std::io::Write;
use std::process::ExitCode;

use anyhow::Result;
use nearfield_config::NodeArguments;
use nearfield_server::{Reactor, run_node, spawn_task};
use nearfield_wire::limits::PROGRESS_INTERVAL;
use nearfield_wire::link::{
    Announcement, FunctionClass, FunctionRoute, LinkMessage, ProgressReport, decode_token,
};
use nearfield_wire::{
    Content, Data, Endpoint, FaceId, Outbox, Packet, Peer, Role, Signature, Time,
};
use tokio::net::{TcpListener, TcpStream};

use crate::connection::Connection;
use crate::protocol::{NATS_CONNECT, parse_content_length, parse_nats_message};
use crate::workload::{FUNCTION, compute_result};

/// The only next hop of the edge router under test.
#[derive(Default)]
struct NdnBackend {
    face: FaceId,
    is_holding: bool,
    held: Vec<ProgressReport>,
    next_progress: Time,
}

impl Endpoint for NdnBackend {
    fn handle_open(&mut self, _now: Time, face: FaceId, _peer: &Peer, out: &mut impl Outbox) {
        self.face = face;
        let route = FunctionRoute {
            calls: Default::default(),
            function: FUNCTION.parse().expect("the name is valid"),
            version: "1".into(),
            epoch: 1,
            class: FunctionClass::Short,
            cost: Some(1),
            retention: None,
            other_versions: Vec::new(),
        };
        LinkMessage::Announcement(Announcement {
            functions: vec![route],
            ..Announcement::default()
        })
        .send(face, out);
    }

    fn handle_frame(&mut self, _now: Time, face: FaceId, frame: &[u8], out: &mut impl Outbox) {
        match Packet::parse(frame).expect("the router sends valid packets") {
            Packet::Interest(interest) if self.is_holding => {
                self.held
                    .extend(decode_token(interest.token).map(|token| ProgressReport {
                        token,
                        age_ms: 0,
                        fraction: None,
                    }));
            }
            Packet::Interest(interest) => {
                let identity = interest
                    .get_identity()
                    .expect("the router sends full names");
                let content = Content::Inline(&compute_result(identity.params));
                let data = Data {
                    token: interest.token,
                    load: None,
                    trace: None,
                    name: interest.name,
                    identity,
                    content,
                };
                out.send(face, |buffer| data.encode(buffer, Signature::Null));
            }
            Packet::Message(_, payload) => {
                if let Ok(LinkMessage::Probe(value)) = LinkMessage::decode(payload) {
                    LinkMessage::ProbeReply(value).send(face, out);
                }
            }
            _ => {}
        }
    }

    fn handle_close(&mut self, _now: Time, _face: FaceId, _out: &mut impl Outbox) {
        self.held.clear();
    }

    fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        self.next_progress = now + PROGRESS_INTERVAL;
        if out.get_queued_bytes(self.face) == 0 {
            for reports in self.held.chunks(2048) {
                LinkMessage::Progress(reports.to_vec()).send(self.face, out);
            }
        }
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.is_holding.then_some(self.next_progress)
    }
}

pub fn serve_ndn(node: &NodeArguments, is_holding: bool) -> Result<ExitCode> {
    run_node(node, &[Role::ZoneRouter], async |context| {
        let _reactor = Reactor::listen(
            &context,
            NdnBackend {
                is_holding,
                ..NdnBackend::default()
            },
        )?;
        std::future::pending().await
    })
}

pub async fn serve_nats(address: &str) -> Result<()> {
    let mut connection = Connection::new(TcpStream::connect(address).await?)?;
    write!(connection.output, "{NATS_CONNECT}SUB ocr 1\r\n")?;
    loop {
        connection.exchange_messages(answer_nats_request).await?;
    }
}

fn answer_nats_request(input: &[u8], output: &mut Vec<u8>) -> Result<Option<usize>> {
    let Some(message) = parse_nats_message(input, output)? else {
        return Ok(None);
    };
    if let Some(subject) = message.reply_subject {
        let result = compute_result(message.payload);
        write!(output, "PUB {subject} {}\r\n", result.len())?;
        output.extend_from_slice(&result);
        output.extend_from_slice(b"\r\n");
    }
    Ok(Some(message.length))
}

pub async fn serve_http(address: &str) -> Result<()> {
    let listener = TcpListener::bind(address).await?;
    loop {
        let mut connection = Connection::new(listener.accept().await?.0)?;
        spawn_task(async move {
            while connection
                .exchange_messages(answer_http_request)
                .await
                .is_ok()
            {}
        });
    }
}

fn answer_http_request(input: &[u8], output: &mut Vec<u8>) -> Result<Option<usize>> {
    let mut headers = [httparse::EMPTY_HEADER; 24];
    let mut request = httparse::Request::new(&mut headers);
    let httparse::Status::Complete(head_length) = request.parse(input)? else {
        return Ok(None);
    };
    let Some(message) = input.get(..head_length + parse_content_length(request.headers)?) else {
        return Ok(None);
    };
    let result = compute_result(message);
    write!(
        output,
        "HTTP/1.1 200 OK\r\nCache-Control: max-age=3600\r\nContent-Length: {}\r\n\r\n",
        result.len()
    )?;
    output.extend_from_slice(&result);
    Ok(Some(message.len()))
}
