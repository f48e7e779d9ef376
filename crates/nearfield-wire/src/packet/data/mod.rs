//! Data packets: results, and refusals with ContentType Nack.

mod chunked;

pub use self::chunked::ChunkedData;
use super::{Envelope, Packet, Trace, reject_critical_type};
use crate::packet_error::PacketError;
use crate::tlv::{self, types};
use crate::{BlobReference, Failure, IdentityRef, Sha256Digest, compute_sha256};

const CONTENT_TYPE_NACK: u64 = 3;
const SIGNATURE_TYPE_DIGEST_SHA256: u8 = 0;
const SIGNATURE_TYPE_NULL: u8 = 200;

/// How a Data packet is signed. Links are authenticated, so only stock clients need a digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signature {
    Null,
    DigestSha256,
}

impl Signature {
    /// Returns the size of SignatureInfo and SignatureValue together.
    #[inline]
    fn get_encoded_size(self) -> usize {
        let value_length = match self {
            Self::Null => 0,
            Self::DigestSha256 => size_of::<Sha256Digest>(),
        };
        tlv::get_element_size(types::SIGNATURE_INFO, self.to_info().len())
            + tlv::get_element_size(types::SIGNATURE_VALUE, value_length)
    }

    #[inline]
    fn to_info(self) -> [u8; 3] {
        let signature_type = match self {
            Self::Null => SIGNATURE_TYPE_NULL,
            Self::DigestSha256 => SIGNATURE_TYPE_DIGEST_SHA256,
        };
        [types::SIGNATURE_TYPE as u8, 1, signature_type]
    }

    #[inline]
    fn encode_info(self, buffer: &mut Vec<u8>) {
        tlv::write_element(buffer, types::SIGNATURE_INFO, &self.to_info());
    }

    /// Ends the packet whose signed part starts at `signed_start`.
    #[inline]
    fn sign_packet(self, buffer: &mut Vec<u8>, signed_start: usize) {
        self.encode_info(buffer);
        match self {
            Self::Null => tlv::write_header(buffer, types::SIGNATURE_VALUE, 0),
            Self::DigestSha256 => {
                let digest = compute_sha256(&buffer[signed_start..]);
                tlv::write_element(buffer, types::SIGNATURE_VALUE, &digest);
            }
        }
    }
}

/// The function's bytes, or a reference under which they can be pulled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content<'a> {
    Inline(&'a [u8]),
    Reference(BlobReference),
}

/// A result, with the full identity that it was computed from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Data<'a> {
    pub token: &'a [u8],
    /// A compute node's [`delay_ms`](crate::link::FunctionLoad::delay_ms) for the function.
    pub load: Option<u32>,
    pub trace: Option<Trace<'a>>,
    /// The name components of the Interest that this answers.
    pub name: &'a [u8],
    pub identity: IdentityRef<'a>,
    pub content: Content<'a>,
}

/// A busy refusal or a failure notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Nack<'a> {
    pub token: &'a [u8],
    /// As [`Data::load`].
    pub load: Option<u32>,
    /// The name components of the Interest that this answers.
    pub name: &'a [u8],
    /// The output of [`Failure::to_json`].
    pub body: &'a [u8],
}

impl Data<'_> {
    #[inline]
    pub fn encode(&self, buffer: &mut Vec<u8>, signature: Signature) {
        let content = match self.content {
            Content::Inline(bytes) => bytes,
            Content::Reference(reference) => &reference.encode(),
        };
        let signed_start = self.encode_head(buffer, content.len(), signature);
        buffer.extend_from_slice(content);
        signature.sign_packet(buffer, signed_start);
    }

    /// Appends everything before the content's bytes, and returns where the signed part starts.
    #[inline]
    fn encode_head(
        &self,
        buffer: &mut Vec<u8>,
        content_length: usize,
        signature: Signature,
    ) -> usize {
        let identity_fields = [
            (types::NAME, self.identity.function),
            (types::FUNCTION_VERSION, self.identity.version),
            (types::APPLICATION_PARAMETERS, self.identity.params),
        ];
        let identity_length = identity_fields
            .iter()
            .map(|(tlv_type, value)| tlv::get_element_size(*tlv_type, value.len()))
            .sum();
        let marker: &[u8] = match self.content {
            Content::Inline(_) => &[],
            Content::Reference(_) => &[types::CONTENT_IS_REFERENCE as u8, 0],
        };
        let meta_info_length =
            tlv::get_element_size(types::INPUT_IDENTITY, identity_length) + marker.len();
        let layout = Layout {
            token: self.token,
            load: self.load,
            trace: self.trace,
            name: self.name,
            meta_info_length,
            content_length,
        };
        layout.encode_head(buffer, signature, |buffer| {
            tlv::write_header(buffer, types::INPUT_IDENTITY, identity_length);
            for (tlv_type, value) in identity_fields {
                tlv::write_element(buffer, tlv_type, value);
            }
            buffer.extend_from_slice(marker);
        })
    }
}

impl Nack<'_> {
    pub fn encode(&self, buffer: &mut Vec<u8>, signature: Signature) {
        let meta_info_length = tlv::get_integer_size(types::CONTENT_TYPE, CONTENT_TYPE_NACK);
        let layout = Layout {
            token: self.token,
            load: self.load,
            trace: None,
            name: self.name,
            meta_info_length,
            content_length: self.body.len(),
        };
        let signed_start = layout.encode_head(buffer, signature, |buffer| {
            tlv::write_integer(buffer, types::CONTENT_TYPE, CONTENT_TYPE_NACK)
        });
        buffer.extend_from_slice(self.body);
        signature.sign_packet(buffer, signed_start);
    }

    pub fn parse_failure(&self) -> Failure {
        Failure::from_json(self.body)
    }
}

/// The parts that results and Nacks encode alike.
struct Layout<'a> {
    token: &'a [u8],
    load: Option<u32>,
    trace: Option<Trace<'a>>,
    name: &'a [u8],
    meta_info_length: usize,
    content_length: usize,
}

impl Layout<'_> {
    #[inline]
    fn encode_head(
        &self,
        buffer: &mut Vec<u8>,
        signature: Signature,
        write_meta_info: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let length = tlv::get_element_size(types::NAME, self.name.len())
            + tlv::get_element_size(types::META_INFO, self.meta_info_length)
            + tlv::get_element_size(types::CONTENT, self.content_length)
            + signature.get_encoded_size();
        Envelope {
            token: self.token,
            load: self.load,
            trace: self.trace,
            ..Envelope::default()
        }
        .encode_headers(buffer, types::DATA, length);
        let signed_start = buffer.len();
        tlv::write_element(buffer, types::NAME, self.name);
        tlv::write_header(buffer, types::META_INFO, self.meta_info_length);
        write_meta_info(buffer);
        tlv::write_header(buffer, types::CONTENT, self.content_length);
        signed_start
    }
}

#[inline]
pub(super) fn parse_data<'a>(
    envelope: Envelope<'a>,
    mut fields: &'a [u8],
) -> Result<Packet<'a>, PacketError> {
    let Envelope {
        token, load, trace, ..
    } = envelope;
    let name = read_field(&mut fields, types::NAME, "Name")?;
    let mut meta_info = read_field(&mut fields, types::META_INFO, "MetaInfo")?;
    let content = read_field(&mut fields, types::CONTENT, "Content")?;
    read_field(&mut fields, types::SIGNATURE_INFO, "SignatureInfo")?;
    read_field(&mut fields, types::SIGNATURE_VALUE, "SignatureValue")?;

    let mut identity = None;
    let mut is_reference = false;
    while !meta_info.is_empty() {
        match tlv::read_element(&mut meta_info)? {
            (types::CONTENT_TYPE, value) if tlv::read_integer(value)? == CONTENT_TYPE_NACK => {
                return Ok(Packet::Nack(Nack {
                    token,
                    load,
                    name,
                    body: content,
                }));
            }
            (types::INPUT_IDENTITY, mut value) => {
                identity = Some(IdentityRef {
                    function: read_field(&mut value, types::NAME, "function name")?,
                    version: read_field(&mut value, types::FUNCTION_VERSION, "function version")?,
                    params: read_field(&mut value, types::APPLICATION_PARAMETERS, "parameters")?,
                });
            }
            (types::CONTENT_IS_REFERENCE, _) => is_reference = true,
            (types::CONTENT_TYPE | types::FRESHNESS_PERIOD | types::FINAL_BLOCK_ID, _) => {}
            (tlv_type, _) => reject_critical_type(tlv_type)?,
        }
    }
    let identity = identity.ok_or(PacketError::MissingField("input identity"))?;
    let content = if is_reference {
        Content::Reference(
            BlobReference::decode(content).ok_or(PacketError::MissingField("result reference"))?,
        )
    } else {
        Content::Inline(content)
    };
    Ok(Packet::Data(Data {
        token,
        load,
        trace,
        name,
        identity,
        content,
    }))
}

#[inline]
fn read_field<'a>(
    fields: &mut &'a [u8],
    expected_type: u64,
    field_name: &'static str,
) -> Result<&'a [u8], PacketError> {
    match tlv::read_element(fields) {
        Ok((tlv_type, value)) if tlv_type == expected_type => Ok(value),
        _ => Err(PacketError::MissingField(field_name)),
    }
}
