//! Interests.
//!
//! A device names `<function>/<parameters digest>`. Between nodes the name is
//! `<function>/<version>/<parameters digest>`.

use std::time::Duration;

use bytes::Bytes;

use super::{Envelope, InterestFlags, InterestOptions, reject_critical_type};
use crate::packet_error::PacketError;
use crate::tlv::{self, types};
use crate::{FaceId, IdentityRef, MIN_SHARED_BYTES, Outbox, Payload, Sha256Digest, compute_sha256};

/// The InterestLifetime that the packet format assumes when the field is absent.
const DEFAULT_LIFETIME_MS: u64 = 4000;

/// The elements that may follow the name, in the order that the packet format requires.
const FIELD_ORDER: [u64; 7] = [
    types::CAN_BE_PREFIX,
    types::MUST_BE_FRESH,
    types::FORWARDING_HINT,
    types::NONCE,
    types::INTEREST_LIFETIME,
    types::HOP_LIMIT,
    types::APPLICATION_PARAMETERS,
];

/// A received Interest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interest<'a> {
    /// Empty when absent.
    pub token: &'a [u8],
    pub flags: InterestFlags,
    pub options: InterestOptions<'a>,
    /// Every name component. The reply carries exactly this name.
    pub name: &'a [u8],
    /// The components before the parameters digest: from a device, the function name.
    pub prefix: &'a [u8],
    /// The digest as the sender stated it. See [`has_valid_digest`](Self::has_valid_digest).
    pub digest: Option<&'a Sha256Digest>,
    /// The value of ApplicationParameters, or empty when absent.
    pub params: &'a [u8],
    pub lifetime_ms: u64,
    /// The offset in `prefix` of its last component.
    last_component_offset: usize,
    /// The bytes from ApplicationParameters to the end of the Interest.
    digest_input: &'a [u8],
}

impl<'a> Interest<'a> {
    #[inline]
    pub(super) fn parse(envelope: Envelope<'a>, mut fields: &'a [u8]) -> Result<Self, PacketError> {
        let (types::NAME, name) = tlv::read_element(&mut fields)? else {
            return Err(PacketError::MissingField("Name"));
        };
        let mut interest = Self {
            token: envelope.token,
            flags: envelope.flags,
            options: envelope.options,
            name,
            prefix: name,
            digest: None,
            params: &[],
            lifetime_ms: DEFAULT_LIFETIME_MS,
            last_component_offset: 0,
            digest_input: &[],
        };
        let mut components = name;
        while !components.is_empty() {
            let offset = name.len() - components.len();
            match tlv::read_element(&mut components)? {
                (types::PARAMETERS_DIGEST, digest)
                    if components.is_empty() && digest.len() == 32 =>
                {
                    interest.prefix = &name[..offset];
                    interest.digest = digest.first_chunk();
                }
                _ => interest.last_component_offset = offset,
            }
        }
        let mut allowed_types = &FIELD_ORDER[..];
        while !fields.is_empty() {
            let remainder = fields;
            let (tlv_type, value) = tlv::read_element(&mut fields)?;
            // A repeated or misplaced element counts as an unrecognized one.
            let Some(index) = allowed_types
                .iter()
                .position(|&allowed| allowed == tlv_type)
            else {
                if tlv_type == types::APPLICATION_PARAMETERS {
                    return Err(PacketError::UnexpectedType(tlv_type));
                }
                reject_critical_type(tlv_type)?;
                continue;
            };
            allowed_types = &allowed_types[index + 1..];
            match tlv_type {
                types::APPLICATION_PARAMETERS => {
                    (interest.params, interest.digest_input) = (value, remainder)
                }
                types::INTEREST_LIFETIME => interest.lifetime_ms = tlv::read_integer(value)?,
                types::HOP_LIMIT if value == [0] => return Err(PacketError::HopLimitReached),
                _ => {}
            }
        }
        Ok(interest)
    }

    /// Returns the identity of an Interest from a node, whose prefix ends in the version.
    #[inline]
    pub fn get_identity(&self) -> Option<IdentityRef<'a>> {
        self.digest?;
        let (function, mut last_component) =
            self.prefix.split_at_checked(self.last_component_offset)?;
        let (_, version) = tlv::read_element(&mut last_component).ok()?;
        Some(IdentityRef {
            function,
            version,
            params: self.params,
        })
    }

    /// Returns whether the Interest must start no work, after it has waited `input_delay` in a socket.
    #[inline]
    pub fn is_stale(&self, input_delay: Duration) -> bool {
        crate::limits::is_stale(Duration::from_millis(self.lifetime_ms), input_delay)
            && !self.flags.contains(InterestFlags::DETACH)
    }

    /// Shortens the lifetime of a node's Interest by the `input_delay` that it waited in a socket. A
    /// stale one still gets a saved or pending result, as later waiters may have merged behind it.
    #[inline]
    pub fn subtract_delay(&mut self, input_delay: Duration) {
        if self.is_stale(input_delay) {
            self.flags |= InterestFlags::NO_NEW_WORK;
        }
        self.lifetime_ms = (self.lifetime_ms).saturating_sub(input_delay.as_millis() as u64);
    }

    /// Encodes the Interest with another envelope and lifetime, which its digest does not cover.
    pub fn encode_with(&self, envelope: &Envelope<'_>, lifetime_ms: u64) -> Vec<u8> {
        let length = tlv::get_element_size(types::NAME, self.name.len())
            + tlv::get_integer_size(types::INTEREST_LIFETIME, lifetime_ms)
            + self.digest_input.len();
        let mut frame = Vec::new();
        envelope.encode_headers(&mut frame, types::INTEREST, length);
        tlv::write_element(&mut frame, types::NAME, self.name);
        tlv::write_integer(&mut frame, types::INTEREST_LIFETIME, lifetime_ms);
        frame.extend_from_slice(self.digest_input);
        frame
    }

    /// Hashes the parameters and any signature, and compares the result with the name's digest.
    pub fn has_valid_digest(&self) -> bool {
        match self.digest {
            Some(digest) => *digest == compute_sha256(self.digest_input),
            None => self.digest_input.is_empty(),
        }
    }

    /// Returns whether the digest covers only minimally encoded ApplicationParameters, so that a
    /// valid one equals [`compute_parameters_digest`](crate::compute_parameters_digest) of `params`.
    #[inline]
    pub fn is_unsigned(&self) -> bool {
        self.digest_input.len()
            == tlv::get_element_size(types::APPLICATION_PARAMETERS, self.params.len())
    }
}

/// An Interest to send.
#[derive(Clone, Copy, Debug)]
pub struct OutgoingInterest<'a> {
    pub token: &'a [u8],
    pub flags: InterestFlags,
    pub options: InterestOptions<'a>,
    /// A device leaves the version empty, which omits that name component.
    pub identity: IdentityRef<'a>,
    /// [`compute_parameters_digest`](crate::compute_parameters_digest) of the parameters.
    pub digest: &'a Sha256Digest,
    /// The time left until the latest deadline of the sender's waiters. Between nodes it informs
    /// scheduling only: progress keeps their entries alive.
    pub lifetime_ms: Option<u64>,
}

impl OutgoingInterest<'_> {
    #[inline]
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        self.encode_with(buffer, |buffer, content| buffer.extend_from_slice(&content));
    }

    /// Returns the parts of the frame, which share the attachments' contents.
    pub fn encode_parts(&self) -> Vec<Bytes> {
        let (mut headers, mut contents) = (Vec::new(), Vec::new());
        self.encode_with(&mut headers, |headers, content| match content.try_share() {
            Some(content) => contents.push((headers.len(), content)),
            None => headers.extend_from_slice(&content),
        });
        let (headers, mut start) = (Bytes::from(headers), 0);
        let mut parts = Vec::with_capacity(2 * contents.len() + 1);
        for (offset, content) in contents {
            parts.extend([headers.slice(start..offset), content]);
            start = offset;
        }
        parts.push(headers.slice(start..));
        parts
    }

    /// Queues the Interest on `face`, without a copy of its attachments.
    #[inline]
    pub fn send(&self, face: FaceId, out: &mut impl Outbox) {
        match self.options.attachments.count_bytes() {
            ..MIN_SHARED_BYTES => out.send(face, |buffer| self.encode(buffer)),
            _ => out.send_parts(face, self.encode_parts()),
        }
    }

    #[inline]
    fn encode_with(
        &self,
        buffer: &mut Vec<u8>,
        append_content: impl FnMut(&mut Vec<u8>, Payload<'_>),
    ) {
        let name_length = get_name_length(self.identity);
        let length = tlv::get_element_size(types::NAME, name_length)
            + self.lifetime_ms.map_or(0, |lifetime| {
                tlv::get_integer_size(types::INTEREST_LIFETIME, lifetime)
            })
            + tlv::get_element_size(types::APPLICATION_PARAMETERS, self.identity.params.len());
        Envelope {
            token: self.token,
            flags: self.flags,
            options: self.options,
            ..Envelope::default()
        }
        .encode_headers_with(buffer, types::INTEREST, length, append_content);
        tlv::write_header(buffer, types::NAME, name_length);
        encode_name(buffer, self.identity, self.digest);
        if let Some(lifetime) = self.lifetime_ms {
            tlv::write_integer(buffer, types::INTEREST_LIFETIME, lifetime);
        }
        tlv::write_element(buffer, types::APPLICATION_PARAMETERS, self.identity.params);
    }
}

#[inline]
fn get_name_length(identity: IdentityRef<'_>) -> usize {
    let version_size = match identity.version.len() {
        0 => 0,
        length => tlv::get_element_size(types::GENERIC_COMPONENT, length),
    };
    identity.function.len() + version_size + tlv::get_element_size(types::PARAMETERS_DIGEST, 32)
}

/// Appends the name components under which an [`OutgoingInterest`] for `identity` travels.
#[inline]
pub fn encode_name(buffer: &mut Vec<u8>, identity: IdentityRef<'_>, digest: &Sha256Digest) {
    buffer.extend_from_slice(identity.function);
    if !identity.version.is_empty() {
        tlv::write_element(buffer, types::GENERIC_COMPONENT, identity.version);
    }
    tlv::write_element(buffer, types::PARAMETERS_DIGEST, digest);
}
