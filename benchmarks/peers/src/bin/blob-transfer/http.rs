//! A blocking HTTP client that neither copies a body nor allocates one per call.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result, ensure};

use crate::worker::FUNCTION;

const BOUNDARY: &str = "7c1f0b5e9a3d4c68b2e1";

pub struct HttpConnection {
    stream: BufReader<TcpStream>,
    response_body: Vec<u8>,
}

impl HttpConnection {
    pub fn connect(address: &str) -> Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        Ok(Self {
            stream: BufReader::new(stream),
            response_body: Vec::new(),
        })
    }

    /// Returns the function's result.
    pub fn call_function(&mut self, params: &[u8], blob: Option<&[u8]>) -> Result<&[u8]> {
        let Some(blob) = blob else {
            self.write_request("application/json", &[params])?;
            return self.read_response();
        };
        let format_part_header = |name| {
            format!("--{BOUNDARY}\r\nContent-Disposition: form-data; name=\"{name}\"\r\n\r\n")
        };
        self.write_request(
            &format!("multipart/form-data; boundary={BOUNDARY}"),
            &[
                format_part_header("params").as_bytes(),
                params,
                format!("\r\n{}", format_part_header("blob")).as_bytes(),
                blob,
                format!("\r\n--{BOUNDARY}--\r\n").as_bytes(),
            ],
        )?;
        self.read_response()
    }

    fn write_request(&mut self, content_type: &str, body_parts: &[&[u8]]) -> Result<()> {
        let length: usize = body_parts.iter().map(|part| part.len()).sum();
        let head = format!(
            "POST /v1/call{FUNCTION} HTTP/1.1\r\nHost: localhost\r\n\
             Content-Type: {content_type}\r\nContent-Length: {length}\r\n\r\n"
        );
        for part in [head.as_bytes()].iter().chain(body_parts) {
            self.stream.get_mut().write_all(part)?;
        }
        Ok(())
    }

    fn read_response(&mut self) -> Result<&[u8]> {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            let byte_count = self.stream.read_line(&mut head)?;
            ensure!(byte_count > 0, "the edge router closed the connection");
        }
        let length = head
            .lines()
            .find_map(|line| line.strip_prefix("content-length: "))
            .context("the response has no Content-Length")?;
        self.response_body.resize(length.parse()?, 0);
        self.stream.read_exact(&mut self.response_body)?;
        ensure!(
            head.starts_with("HTTP/1.1 200 "),
            "expected status 200, got {head}{}",
            String::from_utf8_lossy(&self.response_body)
        );
        Ok(&self.response_body)
    }
}
