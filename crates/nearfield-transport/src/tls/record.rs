//! TLS 1.3's record protection (RFC 8446, section 5), from one buffer into another.

use std::io;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::crypto::cipher::{self, Iv, make_tls13_aad};
use rustls::{ConnectionTrafficSecrets, ContentType, Error, InvalidMessage, PeerMisbehaved};

pub(super) const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
pub(super) const MAX_CONTENT_BYTES: usize = 1 << 14;
/// What protection adds to a record's content and padding, besides the content type.
pub(super) const OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;
pub(super) const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_CONTENT_BYTES + 256;

pub(super) fn convert_error(error: Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

/// Returns the length of the record that starts with `header`, including that header.
pub(super) fn get_record_length(header: &[u8; HEADER_BYTES]) -> Result<usize, Error> {
    let length = HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]]));
    match length <= MAX_RECORD_BYTES {
        true => Ok(length),
        false => Err(Error::PeerSentOversizedRecord),
    }
}

/// The key and the sequence number of one direction.
pub(super) struct TrafficKey {
    key: LessSafeKey,
    iv: Iv,
    sequence_number: u64,
}

impl TrafficKey {
    pub fn new((sequence_number, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(Error::General("the cipher is not AES-128-GCM".into()));
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).map_err(|_| Error::EncryptError)?;
        Ok(Self {
            key: LessSafeKey::new(key),
            iv,
            sequence_number,
        })
    }

    /// Returns how many records the key has protected.
    pub fn get_record_count(&self) -> u64 {
        self.sequence_number
    }

    fn take_nonce(&mut self) -> Nonce {
        let nonce = cipher::Nonce::new(&self.iv, self.sequence_number);
        self.sequence_number += 1;
        Nonce::assume_unique_for_key(nonce.0)
    }

    /// Appends one record with `content`, which has at most [`MAX_CONTENT_BYTES`], to `output`.
    pub fn seal_record(
        &mut self,
        content_type: ContentType,
        content: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let (header, nonce) = (
            make_tls13_aad(content.len() + 1 + TAG_BYTES),
            self.take_nonce(),
        );
        output.extend(header);
        (self.key)
            .seal_out_of_place_append(
                nonce,
                Aad::from(header),
                content,
                &[content_type.into()],
                output,
            )
            .map_err(|_| Error::EncryptError)
    }

    /// Decrypts a whole `record` into `output`, which is shorter by [`OVERHEAD_BYTES`]. Returns the
    /// type and the length of the content at the start of `output`.
    pub fn open_record(
        &mut self,
        record: &[u8],
        output: &mut [u8],
    ) -> Result<(ContentType, usize), Error> {
        let (header, payload) = record.split_at(HEADER_BYTES);
        let (ciphertext, tag) = payload
            .split_last_chunk::<TAG_BYTES>()
            .ok_or(Error::DecryptError)?;
        if ContentType::from(header[0]) != ContentType::ApplicationData {
            return Err(InvalidMessage::InvalidContentType.into());
        }
        let nonce = self.take_nonce();
        (self.key)
            .open_separate_gather(nonce, Aad::from(header), ciphertext, tag, output)
            .map_err(|_| Error::DecryptError)?;
        match output.iter().rposition(|&byte| byte != 0) {
            _ if output.len() > MAX_CONTENT_BYTES + 1 => Err(Error::PeerSentOversizedRecord),
            Some(length) => Ok((output[length].into(), length)),
            None => Err(PeerMisbehaved::IllegalTlsInnerPlaintext.into()),
        }
    }
}
