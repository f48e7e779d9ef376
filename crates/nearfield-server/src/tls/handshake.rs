//! Drives a rustls handshake, and hands its keys to a [`TlsStream`].

use std::io;
use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedConnectionCommon, UnbufferedStatus};
use rustls::{ClientConfig, Error, InvalidMessage, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::records::{HEADER_BYTES, KeySchedule, MAX_RECORD_BYTES, RecordLayer, get_record_length};
use super::{TlsStream, to_io_error};
use crate::Stream;

/// The most that an unauthenticated peer can have buffered of an incomplete handshake message.
const MAX_INPUT_BYTES: usize = 64 << 10;
/// rustls parses all rejected early data again on each call, so its cost is quadratic in this count.
pub(super) const MAX_HANDSHAKE_RECORDS: usize = 128;

/// A stream, and its peer's certificates.
pub(crate) type TlsConnection<S> = (TlsStream<S>, Option<Vec<CertificateDer<'static>>>);

/// `process_tls_records`, which rustls defines separately for clients and servers.
type RecordProcessor<Data> = for<'c, 'i> fn(
    &'c mut UnbufferedConnectionCommon<Data>,
    &'i mut [u8],
) -> UnbufferedStatus<'c, 'i, Data>;

pub(crate) async fn connect_tls<S: Stream>(
    config: Arc<ClientConfig>,
    server_name: ServerName<'static>,
    mut socket: S,
) -> io::Result<TlsConnection<S>> {
    let mut connection =
        UnbufferedClientConnection::new(config, server_name).map_err(to_io_error)?;
    run_handshake(&mut socket, &mut connection, |connection, input| {
        connection.process_tls_records(input)
    })
    .await?;
    let certificates = connection.peer_certificates().map(<[_]>::to_vec);
    let (secrets, schedule) = connection
        .dangerous_into_kernel_connection()
        .map_err(to_io_error)?;
    let records = RecordLayer::new(secrets, KeySchedule::Client(schedule)).map_err(to_io_error)?;
    Ok((TlsStream::new(socket, records), certificates))
}

pub(crate) async fn accept_tls<S: Stream>(
    config: Arc<ServerConfig>,
    mut socket: S,
) -> io::Result<TlsConnection<S>> {
    let mut connection = UnbufferedServerConnection::new(config).map_err(to_io_error)?;
    run_handshake(&mut socket, &mut connection, |connection, input| {
        connection.process_tls_records(input)
    })
    .await?;
    let certificates = connection.peer_certificates().map(<[_]>::to_vec);
    let (secrets, schedule) = connection
        .dangerous_into_kernel_connection()
        .map_err(to_io_error)?;
    let records = RecordLayer::new(secrets, KeySchedule::Server(schedule)).map_err(to_io_error)?;
    Ok((TlsStream::new(socket, records), certificates))
}

/// Reads no byte beyond the handshake's last record.
async fn run_handshake<Data>(
    socket: &mut impl Stream,
    connection: &mut UnbufferedConnectionCommon<Data>,
    process_records: RecordProcessor<Data>,
) -> io::Result<()> {
    let (mut input, mut output) = (Vec::new(), Vec::new());
    // rustls sees each header before its body is read, so a peer without TLS is refused at once.
    let mut body_bytes = None;
    let mut record_count = 0;
    loop {
        let status = process_records(connection, &mut input);
        let consumed_count = status.discard;
        let step = handle_status(status, &mut output);
        input.drain(..consumed_count);
        match step {
            Ok(Step::Continues) => {}
            Ok(Step::Finished) => return socket.write_all(&output).await,
            Ok(Step::NeedsInput)
                if input.len() > MAX_INPUT_BYTES || record_count > MAX_HANDSHAKE_RECORDS =>
            {
                return Err(to_io_error(InvalidMessage::HandshakePayloadTooLarge.into()));
            }
            Ok(Step::NeedsInput) => {
                socket.write_all(&std::mem::take(&mut output)).await?;
                let start = input.len();
                input.resize(start + body_bytes.unwrap_or(HEADER_BYTES), 0);
                socket.read_exact(&mut input[start..]).await?;
                if body_bytes.take().is_none() {
                    record_count += 1;
                    body_bytes =
                        get_record_length(&input[start..]).map(|length| length - HEADER_BYTES);
                }
            }
            Err(error) => {
                // The alert tells the peer the cause, if it is still connected.
                while connection.wants_write() {
                    handle_status(process_records(connection, &mut []), &mut output)
                        .map_err(to_io_error)?;
                }
                let _ = socket.write_all(&output).await;
                return Err(to_io_error(error));
            }
        }
    }
}

enum Step {
    Continues,
    NeedsInput,
    Finished,
}

/// Appends to `output` what rustls has to send.
fn handle_status<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    output: &mut Vec<u8>,
) -> Result<Step, Error> {
    match status.state? {
        ConnectionState::EncodeTlsData(mut state) => {
            let record = &mut [0; MAX_RECORD_BYTES];
            let length = state.encode(record).map_err(|_| Error::EncryptError)?;
            output.extend_from_slice(&record[..length]);
        }
        ConnectionState::TransmitTlsData(state) => state.done(),
        ConnectionState::BlockedHandshake => return Ok(Step::NeedsInput),
        ConnectionState::WriteTraffic(_) => return Ok(Step::Finished),
        _ => return Err(Error::HandshakeNotComplete),
    }
    Ok(Step::Continues)
}
