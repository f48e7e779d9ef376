//! Allocation-free test for canonical form. Edge routers run it on every request.

use std::borrow::Cow;

use crate::head::{self, Head};
use crate::number::{decode_float, encode_float};
use crate::{Error, MAX_DEPTH, MAX_PARAMS_BYTES, Reason, canonicalize_cbor};

/// Whether `input` is valid parameters in canonical form.
pub fn is_canonical(input: &[u8]) -> bool {
    input.len() <= MAX_PARAMS_BYTES
        && input
            .first()
            .is_some_and(|initial| initial & head::MAJOR_MASK == head::MAP)
        && skip_value(input, 0).is_some_and(<[u8]>::is_empty)
}

/// Like [`is_canonical`], and reports the first broken rule.
pub fn validate_canonical(input: &[u8]) -> Result<(), Error> {
    let Cow::Owned(canonical) = canonicalize_cbor(input)? else {
        return Ok(());
    };
    let offset = canonical
        .iter()
        .zip(input)
        .take_while(|(left, right)| left == right)
        .count();
    Err(Error::at_offset(Reason::NotCanonical, offset))
}

/// Returns the bytes after one canonical value that `depth` containers enclose.
#[inline(always)]
pub fn skip_value(input: &[u8], depth: usize) -> Option<&[u8]> {
    let (head, rest) = Head::split(input)?;
    match head.get_major_type() {
        head::TAG.. => is_canonical_simple(head).then_some(rest),
        _ if !head.is_shortest() => None,
        head::TEXT => split_text(head, rest).map(|(_, rest)| rest),
        head::UNSIGNED => Some(rest),
        head::NEGATIVE => i64::try_from(head.argument).is_ok().then_some(rest),
        head::BYTES => rest.get(head.argument.try_into().ok()?..),
        _ if depth == MAX_DEPTH => None,
        head::ARRAY => skip_elements(rest, head.argument, depth + 1),
        _ => skip_entries(rest, head.argument, depth + 1),
    }
}

fn is_canonical_simple(head: Head) -> bool {
    match decode_float(head) {
        Some(value) => encode_float(value) == Ok(head),
        None => (head::FALSE..=head::NULL).contains(&head.initial),
    }
}

#[inline(always)]
fn split_text(head: Head, input: &[u8]) -> Option<(&[u8], &[u8])> {
    let (text, rest) = input.split_at_checked(head.argument.try_into().ok()?)?;
    (text.is_ascii() || str::from_utf8(text).is_ok()).then_some((text, rest))
}

#[inline(never)]
fn skip_elements(input: &[u8], count: u64, depth: usize) -> Option<&[u8]> {
    (0..count).try_fold(input, |rest, _| skip_value(rest, depth))
}

#[inline(never)]
fn skip_entries(mut input: &[u8], count: u64, depth: usize) -> Option<&[u8]> {
    let mut previous_key = None;
    for _ in 0..count {
        let (head, rest) = Head::split(input)?;
        if head.get_major_type() != head::TEXT || !head.is_shortest() {
            return None;
        }
        let (text, rest) = split_text(head, rest)?;
        // The order of encoded text keys is by length, then by content.
        let key = Some((text.len(), text));
        if key <= previous_key {
            return None;
        }
        previous_key = key;
        input = skip_value(rest, depth)?;
    }
    Some(input)
}
