//! The request and reply formats of each server.

use std::io::Write;

use anyhow::{Context, Result, bail, ensure};
use nearfield_wire::link::decode_token;
use nearfield_wire::{
    Content, Data, FunctionName, IdentityRef, InterestFlags, OutgoingInterest, Packet,
    compute_parameters_digest, tlv,
};

use crate::workload::{FUNCTION, Template};

pub const NATS_CONNECT: &str = "CONNECT {\"verbose\":false}\r\n";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Protocol {
    /// NDN with canonical CBOR, as Nearfield's client library sends it
    Native,
    /// NDN with JSON and signed Data, as an unmodified client uses it
    Stock,
    Nats,
    /// HTTP with the parameters as a JSON body
    Post,
    /// HTTP with the parameters as a query string
    Get,
}

pub enum Message<'a> {
    /// `id` is absent in HTTP, where replies come in order. `content` is absent in a failure.
    Reply {
        id: Option<u64>,
        content: Option<&'a [u8]>,
    },
    Other,
}

/// The client side of one connection.
pub struct Codec {
    protocol: Protocol,
    connection: u64,
    function: FunctionName,
    template: Template,
}

impl Codec {
    pub fn new(protocol: Protocol, connection: u64, output: &mut Vec<u8>) -> Result<Self> {
        if protocol == Protocol::Nats {
            write!(output, "{NATS_CONNECT}SUB r{connection}.* 1\r\n")?;
        }
        let template = match protocol {
            Protocol::Native | Protocol::Nats => Template::new_cbor(),
            Protocol::Stock | Protocol::Post => Template::new_json(),
            Protocol::Get => Template::new_query(),
        };
        Ok(Self {
            protocol,
            connection,
            function: FUNCTION.parse()?,
            template,
        })
    }

    pub fn encode_request(&mut self, id: u64, output: &mut Vec<u8>) -> Result<()> {
        let params = self.template.render_params(id);
        let length = params.len();
        let trailer = match self.protocol {
            Protocol::Native | Protocol::Stock => {
                let mut flags = InterestFlags::empty();
                flags.set(InterestFlags::NATIVE, self.protocol == Protocol::Native);
                let identity = IdentityRef {
                    function: self.function.as_bytes(),
                    version: &[],
                    params,
                };
                let digest = &compute_parameters_digest(params);
                OutgoingInterest {
                    token: &id.to_be_bytes(),
                    flags,
                    options: Default::default(),
                    identity,
                    digest,
                    lifetime_ms: Some(120_000),
                }
                .encode(output);
                return Ok(());
            }
            Protocol::Nats => {
                write!(output, "PUB ocr r{}.{id:x} {length}\r\n", self.connection)?;
                "\r\n"
            }
            Protocol::Post => {
                write!(
                    output,
                    "POST /v1/call{FUNCTION} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: {length}\r\n\r\n"
                )?;
                ""
            }
            Protocol::Get => {
                write!(output, "GET /v1/call{FUNCTION}?")?;
                " HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
            }
        };
        output.extend_from_slice(params);
        output.extend_from_slice(trailer.as_bytes());
        Ok(())
    }

    /// Returns the first message of `input` and its length, once it is complete.
    pub fn parse_message<'a>(
        &self,
        input: &'a [u8],
        output: &mut Vec<u8>,
    ) -> Result<Option<(Message<'a>, usize)>> {
        match self.protocol {
            Protocol::Native | Protocol::Stock => parse_ndn_reply(input),
            Protocol::Post | Protocol::Get => parse_http_reply(input),
            Protocol::Nats => Ok(parse_nats_message(input, output)?.map(|message| {
                let id = message
                    .subject
                    .split_once('.')
                    .and_then(|(_, id)| u64::from_str_radix(id, 16).ok());
                (
                    id.map_or(Message::Other, |_| Message::Reply {
                        id,
                        content: Some(message.payload),
                    }),
                    message.length,
                )
            })),
        }
    }
}

fn parse_ndn_reply(input: &[u8]) -> Result<Option<(Message<'_>, usize)>> {
    let Some(frame) = tlv::get_frame_length(input).and_then(|length| input.get(..length)) else {
        return Ok(None);
    };
    let message = match Packet::parse(frame)? {
        Packet::Data(Data {
            token,
            content: Content::Inline(content),
            ..
        }) => Message::Reply {
            id: decode_token(token),
            content: Some(content),
        },
        Packet::Nack(nack) => Message::Reply {
            id: decode_token(nack.token),
            content: None,
        },
        _ => Message::Other,
    };
    Ok(Some((message, frame.len())))
}

fn parse_http_reply(input: &[u8]) -> Result<Option<(Message<'_>, usize)>> {
    let mut headers = [httparse::EMPTY_HEADER; 24];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_length) = response.parse(input)? else {
        return Ok(None);
    };
    ensure!(
        response.code == Some(200),
        "unexpected response: {}",
        input.escape_ascii()
    );
    let length = head_length + parse_content_length(response.headers)?;
    Ok(input.get(head_length..length).map(|content| {
        (
            Message::Reply {
                id: None,
                content: Some(content),
            },
            length,
        )
    }))
}

pub fn parse_content_length(headers: &[httparse::Header<'_>]) -> Result<usize> {
    match headers
        .iter()
        .find(|header| header.name.eq_ignore_ascii_case("content-length"))
    {
        Some(header) => Ok(str::from_utf8(header.value)?.parse()?),
        None => Ok(0),
    }
}

/// A NATS protocol line. Only `MSG` has a subject.
#[derive(Default)]
pub struct NatsMessage<'a> {
    pub subject: &'a str,
    pub reply_subject: Option<&'a str>,
    pub payload: &'a [u8],
    pub length: usize,
}

/// Parses the first message of `input`, and answers it in `output` if it is a ping.
pub fn parse_nats_message<'a>(
    input: &'a [u8],
    output: &mut Vec<u8>,
) -> Result<Option<NatsMessage<'a>>> {
    let Some(line_length) = memchr::memchr(b'\n', input).map(|index| index + 1) else {
        return Ok(None);
    };
    let line = str::from_utf8(&input[..line_length])?;
    let mut words = line.split_ascii_whitespace();
    match words.next() {
        Some("MSG") => {
            let payload_end = line_length
                + words
                    .next_back()
                    .context("MSG lacks a length")?
                    .parse::<usize>()?;
            let subject = words.next().context("MSG lacks a subject")?;
            return Ok(input.get(..payload_end + 2).map(|message| NatsMessage {
                subject,
                reply_subject: words.nth(1),
                payload: &message[line_length..payload_end],
                length: message.len(),
            }));
        }
        Some("PING") => output.extend_from_slice(b"PONG\r\n"),
        Some("-ERR") => bail!("the NATS server sent {line}"),
        _ => {}
    }
    Ok(Some(NatsMessage {
        length: line_length,
        ..NatsMessage::default()
    }))
}
