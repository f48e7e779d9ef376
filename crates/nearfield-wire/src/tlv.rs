//! The type-length-value encoding of NDN packet format 0.3.

use std::hint::cold_path;

use crate::packet_error::PacketError;

/// Splits a variable-length number from the front of `input`.
#[inline]
fn split_number(input: &[u8]) -> Option<(u64, &[u8])> {
    let (&first, rest) = input.split_first()?;
    match first {
        0..=252 => Some((first.into(), rest)),
        253 => rest
            .split_first_chunk()
            .map(|(bytes, rest)| (u16::from_be_bytes(*bytes).into(), rest)),
        254 => rest
            .split_first_chunk()
            .map(|(bytes, rest)| (u32::from_be_bytes(*bytes).into(), rest)),
        255 => rest
            .split_first_chunk()
            .map(|(bytes, rest)| (u64::from_be_bytes(*bytes), rest)),
    }
}

/// Returns the type, the declared length and the bytes after the header, if the header is whole.
#[inline(always)]
pub fn split_header(input: &[u8]) -> Option<(u64, usize, &[u8])> {
    // Nearly every element has a one-byte type and a length below 65,536.
    match *input {
        [tlv_type @ 0..=252, length @ 0..=252, ref rest @ ..] => {
            return Some((tlv_type.into(), length.into(), rest));
        }
        [tlv_type @ 0..=252, 253, high, low, ref rest @ ..] => {
            return Some((
                tlv_type.into(),
                u16::from_be_bytes([high, low]).into(),
                rest,
            ));
        }
        _ => cold_path(),
    }
    let (tlv_type, rest) = split_number(input)?;
    let (length, rest) = split_number(rest)?;
    Some((
        tlv_type,
        usize::try_from(length).unwrap_or(usize::MAX),
        rest,
    ))
}

/// Returns the total size of the TLV that starts `input`, once its header has arrived.
#[inline]
pub fn get_frame_length(input: &[u8]) -> Option<usize> {
    let (_, length, rest) = split_header(input)?;
    Some(length.saturating_add(input.len() - rest.len()))
}

/// Removes one TLV from the front of `input` and returns its type and value.
#[inline(always)]
pub fn read_element<'a>(input: &mut &'a [u8]) -> Result<(u64, &'a [u8]), PacketError> {
    let (tlv_type, length, rest) = split_header(input).ok_or(PacketError::Truncated)?;
    let (value, rest) = rest
        .split_at_checked(length)
        .ok_or(PacketError::Truncated)?;
    *input = rest;
    Ok((tlv_type, value))
}

/// Decodes a NonNegativeInteger value.
#[inline]
pub fn read_integer(value: &[u8]) -> Result<u64, PacketError> {
    match value.len() {
        1 | 2 | 4 | 8 => Ok(value
            .iter()
            .fold(0, |sum, &byte| sum << 8 | u64::from(byte))),
        length => Err(PacketError::IntegerLength(length)),
    }
}

#[inline]
const fn get_number_size(number: u64) -> usize {
    match number {
        0..=252 => 1,
        253..=0xffff => 3,
        _ => {
            cold_path();
            if number <= 0xffff_ffff { 5 } else { 9 }
        }
    }
}

#[inline]
const fn get_integer_width(integer: u64) -> usize {
    match integer {
        0..=0xff => 1,
        _ => get_number_size(integer) - 1,
    }
}

/// Returns the encoded size of a TLV whose value has `length` bytes.
#[inline]
pub const fn get_element_size(tlv_type: u64, length: usize) -> usize {
    get_number_size(tlv_type) + get_number_size(length as u64) + length
}

/// Returns the encoded size of a TLV whose value is `integer`.
#[inline]
pub const fn get_integer_size(tlv_type: u64, integer: u64) -> usize {
    get_element_size(tlv_type, get_integer_width(integer))
}

#[inline(always)]
fn emit_number(number: u64, emit: &mut impl FnMut(&[u8])) {
    let bytes = number.to_be_bytes();
    match get_number_size(number) {
        1 => emit(&[bytes[7]]),
        3 => emit(&[253, bytes[6], bytes[7]]),
        size => {
            emit(&[if size == 5 { 254 } else { 255 }]);
            emit(&bytes[9 - size..]);
        }
    }
}

/// Passes the encoded type and length to `emit`.
#[inline(always)]
pub(crate) fn emit_header(tlv_type: u64, length: usize, mut emit: impl FnMut(&[u8])) {
    match (tlv_type, length) {
        (0..=252, 0..=252) => emit(&[tlv_type as u8, length as u8]),
        (0..=252, 253..=0xffff) => emit(&[tlv_type as u8, 253, (length >> 8) as u8, length as u8]),
        _ => {
            emit_number(tlv_type, &mut emit);
            emit_number(length as u64, &mut emit);
        }
    }
}

#[inline(always)]
pub fn write_header(buffer: &mut Vec<u8>, tlv_type: u64, length: usize) {
    emit_header(
        tlv_type,
        length,
        #[inline(always)]
        |bytes| buffer.extend_from_slice(bytes),
    );
}

#[inline(always)]
pub fn write_element(buffer: &mut Vec<u8>, tlv_type: u64, value: &[u8]) {
    write_header(buffer, tlv_type, value.len());
    buffer.extend_from_slice(value);
}

#[inline(always)]
pub fn write_integer(buffer: &mut Vec<u8>, tlv_type: u64, integer: u64) {
    // A length that is constant in its branch makes the copy one instruction.
    match u8::try_from(integer) {
        Ok(byte) => write_element(buffer, tlv_type, &[byte]),
        Err(_) => write_element(
            buffer,
            tlv_type,
            &integer.to_be_bytes()[8 - get_integer_width(integer)..],
        ),
    }
}

/// TLV type numbers. Those from 128 to 252 and from 900 are Nearfield's own.
pub mod types {
    pub const PARAMETERS_DIGEST: u64 = 2;
    pub const INTEREST: u64 = 5;
    pub const DATA: u64 = 6;
    pub const NAME: u64 = 7;
    pub const GENERIC_COMPONENT: u64 = 8;
    pub const NONCE: u64 = 10;
    pub const INTEREST_LIFETIME: u64 = 12;
    pub const MUST_BE_FRESH: u64 = 18;
    pub const META_INFO: u64 = 20;
    pub const CONTENT: u64 = 21;
    pub const SIGNATURE_INFO: u64 = 22;
    pub const SIGNATURE_VALUE: u64 = 23;
    pub const CONTENT_TYPE: u64 = 24;
    pub const FRESHNESS_PERIOD: u64 = 25;
    pub const FINAL_BLOCK_ID: u64 = 26;
    pub const SIGNATURE_TYPE: u64 = 27;
    pub const FORWARDING_HINT: u64 = 30;
    pub const CAN_BE_PREFIX: u64 = 33;
    pub const HOP_LIMIT: u64 = 34;
    pub const APPLICATION_PARAMETERS: u64 = 36;
    pub const FRAGMENT: u64 = 80;
    pub const SEQUENCE: u64 = 81;
    pub const FRAGMENT_INDEX: u64 = 82;
    pub const FRAGMENT_COUNT: u64 = 83;
    pub const NETWORK_NACK: u64 = 800;
    pub const PIT_TOKEN: u64 = 98;
    pub const LP_PACKET: u64 = 100;

    pub const INPUT_IDENTITY: u64 = 128;
    pub const FUNCTION_VERSION: u64 = 130;
    pub const CONTENT_IS_REFERENCE: u64 = 132;
    pub const HELLO_MESSAGE: u64 = 200;
    pub const LINK_MESSAGE: u64 = 202;
    pub const REPLICA_MESSAGE: u64 = 204;
    pub const CONTROL_MESSAGE: u64 = 206;
    pub const EXECUTOR_MESSAGE: u64 = 208;
    pub const INTEREST_FLAGS: u64 = 900;
    pub const LOAD: u64 = 904;
    pub const PRIORITY: u64 = 908;
    pub const CALLER: u64 = 912;
    pub const ATTACHMENTS: u64 = 916;
    pub const TRACE: u64 = 920;
    pub const TIMESTAMP: u64 = 940;
    pub const UPLOAD_WINDOW: u64 = 944;
    pub const TRACEPARENT: u64 = 948;
    pub const CALL_DEPTH: u64 = 952;
    pub const RESULT_AGE: u64 = 956;
    // NDNLPv2 ignores an unknown header only if its type is a multiple of 4. A router that does not
    // know these two therefore refuses the Interest instead of calling the active version.
    pub const METHOD: u64 = 925;
    pub const NAMED_VERSION: u64 = 929;
    pub const INPUT_REFERENCES: u64 = 937;
}
