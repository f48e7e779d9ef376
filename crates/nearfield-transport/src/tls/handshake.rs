//! Runs rustls's handshake on a socket, up to the point where rustls hands out the traffic keys.

use std::io;
use std::ops::Deref;

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::kernel::KernelConnection;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, UnbufferedConnectionCommon, UnbufferedStatus,
};
use rustls::{ConnectionTrafficSecrets, ExtractedSecrets};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::record::{HEADER_BYTES, convert_error, get_record_length};
use crate::Stream;

/// rustls's limit on one handshake message, with room for the headers of its records.
const MAX_INPUT_BYTES: usize = 80 << 10;

/// Derives each direction's next key.
pub(super) trait KeySchedule: Send {
    fn update_send_key(&mut self) -> Result<(u64, ConnectionTrafficSecrets), rustls::Error>;
    fn update_receive_key(&mut self) -> Result<(u64, ConnectionTrafficSecrets), rustls::Error>;
}

impl<D: Send> KeySchedule for KernelConnection<D> {
    fn update_send_key(&mut self) -> Result<(u64, ConnectionTrafficSecrets), rustls::Error> {
        self.update_tx_secret()
    }

    fn update_receive_key(&mut self) -> Result<(u64, ConnectionTrafficSecrets), rustls::Error> {
        self.update_rx_secret()
    }
}

/// What rustls's client and server have in common, although no trait of its own says so.
pub(super) trait Handshake: Deref<Target = UnbufferedConnectionCommon<Self::Data>> {
    type Data: Send + 'static;

    fn process_records<'c, 'i>(
        &'c mut self,
        input: &'i mut [u8],
    ) -> UnbufferedStatus<'c, 'i, Self::Data>;

    fn extract_keys(
        self,
    ) -> Result<(ExtractedSecrets, KernelConnection<Self::Data>), rustls::Error>;
}

impl Handshake for UnbufferedClientConnection {
    type Data = ClientConnectionData;

    fn process_records<'c, 'i>(
        &'c mut self,
        input: &'i mut [u8],
    ) -> UnbufferedStatus<'c, 'i, Self::Data> {
        self.process_tls_records(input)
    }

    fn extract_keys(
        self,
    ) -> Result<(ExtractedSecrets, KernelConnection<Self::Data>), rustls::Error> {
        self.dangerous_into_kernel_connection()
    }
}

impl Handshake for UnbufferedServerConnection {
    type Data = ServerConnectionData;

    fn process_records<'c, 'i>(
        &'c mut self,
        input: &'i mut [u8],
    ) -> UnbufferedStatus<'c, 'i, Self::Data> {
        self.process_tls_records(input)
    }

    fn extract_keys(
        self,
    ) -> Result<(ExtractedSecrets, KernelConnection<Self::Data>), rustls::Error> {
        self.dangerous_into_kernel_connection()
    }
}

/// Reads no byte beyond the handshake's last record.
pub(super) async fn complete_handshake(
    handshake: &mut impl Handshake,
    socket: &mut impl Stream,
) -> io::Result<()> {
    let (mut input, mut output) = (Vec::new(), Vec::new());
    loop {
        let needs_input = match advance_handshake(handshake, &mut input, &mut output) {
            Ok(needs_input) => needs_input,
            Err(error) => {
                // rustls has queued an alert that tells the peer the reason.
                while handshake.wants_write()
                    && let Ok(ConnectionState::EncodeTlsData(record)) =
                        handshake.process_records(&mut input).state
                {
                    encode_record(record, &mut output);
                }
                let _ = socket.write_all(&output).await;
                return Err(error);
            }
        };
        socket.write_all(&std::mem::take(&mut output)).await?;
        if !needs_input {
            return Ok(());
        }
        read_record(socket, &mut input).await?;
    }
}

/// Consumes `input` and appends to `output`. Returns whether the handshake needs another record.
fn advance_handshake(
    handshake: &mut impl Handshake,
    input: &mut Vec<u8>,
    output: &mut Vec<u8>,
) -> io::Result<bool> {
    loop {
        let UnbufferedStatus { discard, state } = handshake.process_records(input);
        let is_blocked = match state.map_err(convert_error)? {
            ConnectionState::EncodeTlsData(record) => {
                encode_record(record, output);
                false
            }
            ConnectionState::TransmitTlsData(transmission) => {
                transmission.done();
                false
            }
            ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => true,
            _ => return Err(io::ErrorKind::UnexpectedEof.into()),
        };
        input.drain(..discard);
        if is_blocked {
            return Ok(handshake.is_handshaking());
        }
    }
}

fn encode_record<D>(mut record: EncodeTlsData<'_, D>, output: &mut Vec<u8>) {
    let start = output.len();
    while let Err(EncodeError::InsufficientSize(size)) = record.encode(&mut output[start..]) {
        output.resize(start + size.required_size, 0);
    }
}

async fn read_record(socket: &mut impl Stream, input: &mut Vec<u8>) -> io::Result<()> {
    let (start, mut header) = (input.len(), [0; HEADER_BYTES]);
    socket.read_exact(&mut header).await?;
    input.extend(header);
    // In another protocol the length field means nothing, and its bytes may never come.
    if rustls::ContentType::from(header[0]).as_str().is_none() {
        return Err(convert_error(
            rustls::InvalidMessage::InvalidContentType.into(),
        ));
    }
    let end = start + get_record_length(&header).map_err(convert_error)?;
    if end > MAX_INPUT_BYTES {
        return Err(convert_error(
            rustls::InvalidMessage::HandshakePayloadTooLarge.into(),
        ));
    }
    input.resize(end, 0);
    socket
        .read_exact(&mut input[start + HEADER_BYTES..])
        .await?;
    Ok(())
}
