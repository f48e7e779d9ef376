//! The record protocol of RFC 8446 section 5 after the handshake, for `TLS_AES_128_GCM_SHA256`.

use std::time::{Duration, Instant};

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{AlertDescription, ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage};
use smallvec::SmallVec;

pub(super) const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_CONTENT_BYTES: usize = 1 << 14;
pub(super) const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_CONTENT_BYTES + 256;
/// Below the 2^24.5 records that section 5.5 allows for AES-GCM.
pub(super) const RECORDS_PER_KEY: u64 = if cfg!(test) { 100 } else { 1 << 23 };
/// Limits the records without application data. Readers yield after a number of data bytes, so such
/// records would occupy the event loop, and each key update also costs a key derivation.
pub(super) const MAX_CONTROL_RECORDS_PER_SECOND: u32 = 256;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const NEW_SESSION_TICKET: u8 = 4;
const KEY_UPDATE: u8 = 24;
const WARNING: u8 = 1;
const FATAL: u8 = 2;

/// Encrypted records. A few small ones stay on the stack, which is always in the cache.
pub(super) type Ciphertext = SmallVec<[u8; 1024]>;

/// Returns the length, with its header, of the record that starts `input`.
#[inline]
pub(super) fn get_record_length(input: &[u8]) -> Option<usize> {
    let [_, _, _, high, low] = *input.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

/// The key of one direction.
#[repr(C)]
pub(super) struct TrafficKey {
    sequence: u64,
    iv: [u8; 12],
    /// ring stores the expanded key inline, where aws-lc would allocate it.
    cipher: LessSafeKey,
}

impl TrafficKey {
    pub fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(Error::General("the cipher is not AES-128-GCM".into()));
        };
        Ok(Self::from_parts(sequence, key.as_ref(), iv.as_ref()))
    }

    pub fn from_parts(sequence: u64, key: &[u8], iv: &[u8]) -> Self {
        Self {
            sequence,
            iv: iv.try_into().expect("an IV has 12 bytes"),
            cipher: LessSafeKey::new(
                UnboundKey::new(&AES_128_GCM, key).expect("the key has 16 bytes"),
            ),
        }
    }

    #[inline]
    fn take_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        for (byte, sequence_byte) in nonce[4..].iter_mut().zip(self.sequence.to_be_bytes()) {
            *byte ^= sequence_byte;
        }
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    #[inline]
    pub fn encrypt_record(&mut self, content_type: u8, content: &[u8], output: &mut Ciphertext) {
        let [high, low] = ((content.len() + 1 + TAG_BYTES) as u16).to_be_bytes();
        let header = [APPLICATION_DATA, 3, 3, high, low];
        output.extend_from_slice(&header);
        let start = output.len();
        output.extend_from_slice(content);
        output.push(content_type);
        let nonce = self.take_nonce();
        let tag =
            self.cipher
                .seal_in_place_separate_tag(nonce, Aad::from(header), &mut output[start..]);
        output.extend_from_slice(
            tag.expect("a record is shorter than AES-GCM's limit")
                .as_ref(),
        );
    }

    /// Decrypts one whole record in place. Returns its content type and content.
    #[inline]
    fn decrypt_record<'a>(&mut self, record: &'a mut [u8]) -> Result<(u8, &'a [u8]), Error> {
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.take_nonce();
        let body = self
            .cipher
            .open_in_place(nonce, Aad::from(header), body)
            .map_err(|_| Error::DecryptError)?;
        if body.len() > MAX_CONTENT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let type_index = body.iter().rposition(|&byte| byte != 0);
        let type_index = type_index.ok_or(InvalidMessage::InvalidContentType)?;
        Ok((body[type_index], &body[..type_index]))
    }
}

/// The part of rustls that derives the next keys.
pub(super) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

/// The state that records with application data never access.
struct ControlState {
    schedule: KeySchedule,
    window_start: Instant,
    /// The control records received since `window_start`.
    record_count: u32,
}

impl ControlState {
    fn count_record(&mut self) -> Result<(), Error> {
        if self.window_start.elapsed() >= Duration::from_secs(1) {
            (self.window_start, self.record_count) = (Instant::now(), 0);
        }
        self.record_count += 1;
        if self.record_count > MAX_CONTROL_RECORDS_PER_SECOND {
            return Err(Error::General(format!(
                "over {MAX_CONTROL_RECORDS_PER_SECOND} records without application data in 1 s"
            )));
        }
        Ok(())
    }
}

#[repr(C)]
pub(super) struct RecordLayer {
    /// The peer has asked for a new sending key.
    is_update_requested: bool,
    /// The peer has sent `close_notify`.
    is_input_closed: bool,
    control: Box<ControlState>,
    receive_key: TrafficKey,
    send_key: TrafficKey,
}

impl RecordLayer {
    pub fn new(secrets: ExtractedSecrets, schedule: KeySchedule) -> Result<Self, Error> {
        Ok(Self {
            is_update_requested: false,
            is_input_closed: false,
            control: Box::new(ControlState {
                schedule,
                window_start: Instant::now(),
                record_count: 0,
            }),
            receive_key: TrafficKey::new(secrets.rx)?,
            send_key: TrafficKey::new(secrets.tx)?,
        })
    }

    pub fn is_input_closed(&self) -> bool {
        self.is_input_closed
    }

    #[inline]
    pub fn encrypt_data(&mut self, data: &[u8], output: &mut Ciphertext) -> Result<(), Error> {
        let chunks = data.chunks(MAX_CONTENT_BYTES);
        output.reserve_exact(data.len() + chunks.len() * (HEADER_BYTES + 1 + TAG_BYTES));
        for content in chunks {
            if self.is_update_requested || self.send_key.sequence >= RECORDS_PER_KEY {
                self.update_send_key(output)?;
            }
            self.send_key
                .encrypt_record(APPLICATION_DATA, content, output);
        }
        Ok(())
    }

    /// Encrypts the alert that reports `error`, or `close_notify` without one.
    pub fn encrypt_alert(&mut self, error: Option<&Error>) -> Ciphertext {
        let mut output = Ciphertext::new();
        let (level, description) = match error {
            None => (WARNING, AlertDescription::CloseNotify),
            Some(Error::AlertReceived(_)) => return output,
            Some(Error::DecryptError) => (FATAL, AlertDescription::BadRecordMac),
            Some(Error::PeerSentOversizedRecord) => (FATAL, AlertDescription::RecordOverflow),
            Some(_) => (FATAL, AlertDescription::UnexpectedMessage),
        };
        self.send_key
            .encrypt_record(ALERT, &[level, description.into()], &mut output);
        output
    }

    #[cold]
    fn update_send_key(&mut self, output: &mut Ciphertext) -> Result<(), Error> {
        let next_key = TrafficKey::new(match &mut self.control.schedule {
            KeySchedule::Client(schedule) => schedule.update_tx_secret()?,
            KeySchedule::Server(schedule) => schedule.update_tx_secret()?,
        })?;
        self.send_key
            .encrypt_record(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 0], output);
        (self.send_key, self.is_update_requested) = (next_key, false);
        Ok(())
    }

    /// Decrypts the whole records in `buffer`, and moves their data to its start. Returns the
    /// length of that data, and the incomplete record that ends `buffer`. The input must be open.
    #[inline]
    pub fn decrypt_data<'a>(&mut self, buffer: &'a mut [u8]) -> Result<(usize, &'a [u8]), Error> {
        let (mut start, mut data_length) = (0, 0);
        while let Some(length) = get_record_length(&buffer[start..]) {
            if length > MAX_RECORD_BYTES {
                return Err(Error::PeerSentOversizedRecord);
            }
            let Some(record) = buffer.get_mut(start..start + length) else {
                break;
            };
            match self.receive_key.decrypt_record(record)? {
                (APPLICATION_DATA, content @ [_, ..]) => {
                    let (content_start, count) = (start + HEADER_BYTES, content.len());
                    buffer.copy_within(content_start..content_start + count, data_length);
                    data_length += count;
                }
                (content_type, content) => {
                    self.handle_control_record(content_type, content)?;
                    if self.is_input_closed {
                        return Ok((data_length, &[]));
                    }
                }
            }
            start += length;
        }
        Ok((data_length, &buffer[start..]))
    }

    #[cold]
    fn handle_control_record(&mut self, content_type: u8, content: &[u8]) -> Result<(), Error> {
        self.control.count_record()?;
        match (content_type, content, &mut self.control.schedule) {
            (APPLICATION_DATA, [], _) => {}
            (HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, request @ (0 | 1)], schedule) => {
                self.receive_key = TrafficKey::new(match schedule {
                    KeySchedule::Client(schedule) => schedule.update_rx_secret()?,
                    KeySchedule::Server(schedule) => schedule.update_rx_secret()?,
                })?;
                self.is_update_requested |= request == 1;
            }
            // Links do not resume sessions.
            (HANDSHAKE, [NEW_SESSION_TICKET, ..], KeySchedule::Client(_)) => {}
            (ALERT, &[_, description], _) => match description.into() {
                AlertDescription::CloseNotify => self.is_input_closed = true,
                AlertDescription::UserCanceled => {}
                description => return Err(Error::AlertReceived(description)),
            },
            _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
        }
        Ok(())
    }
}
