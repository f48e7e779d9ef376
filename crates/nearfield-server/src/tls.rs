//! TLS 1.3 for NDN links. rustls performs the handshake and derives every key. This module then
//! protects the records, in place and with keys beside the socket, because rustls's own record
//! path misses the cache many times on a link that is mostly idle (`journal/tls-records.md`).

mod client;
mod handshake;
mod records;
mod stream;
#[cfg(test)]
mod tests;

pub(crate) use client::ClientTls;
pub(crate) use handshake::{TlsConnection, accept_tls, connect_tls};
pub(crate) use stream::TlsStream;

fn to_io_error(error: rustls::Error) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, error)
}
