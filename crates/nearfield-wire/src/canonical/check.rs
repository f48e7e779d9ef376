//! Allocation-free test for canonical form. Edge routers run it on every request.

use crate::canonical::head::{self, Head};
use crate::canonical::number::{Fraction, decode_float, encode_float};
use crate::canonical::scan::is_ascii;
use crate::canonical::{MAX_DEPTH, MAX_PARAMS_BYTES};

/// Whether `input` is valid parameters in canonical form.
pub fn is_canonical(input: &[u8]) -> bool {
    input.len() <= MAX_PARAMS_BYTES
        && input
            .first()
            .is_some_and(|initial| initial & head::MAJOR_MASK == head::MAP)
        && skip_value(input, 0).is_some_and(<[u8]>::is_empty)
}

/// Returns the bytes after one canonical value that `depth` containers enclose.
#[inline(always)]
pub fn skip_value(input: &[u8], depth: usize) -> Option<&[u8]> {
    if let Some((_, rest)) = split_short_text(input) {
        return Some(rest);
    }
    let (head, rest) = Head::split(input)?;
    match head.get_major_type() {
        head::TAG => Fraction::split_canonical(input),
        head::SIMPLE => is_canonical_simple(head).then_some(rest),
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
    str::from_utf8(text).is_ok().then_some((text, rest))
}

/// Splits the commonest item from `input`: canonical ASCII text of under 256 bytes.
#[inline(always)]
fn split_short_text(input: &[u8]) -> Option<(&[u8], &[u8])> {
    const ONE_BYTE_LENGTH: u8 = head::TEXT | 24;
    let (length, rest) = match *input {
        [initial @ head::TEXT..ONE_BYTE_LENGTH, ref rest @ ..] => (initial - head::TEXT, rest),
        [ONE_BYTE_LENGTH, length @ 24..=u8::MAX, ref rest @ ..] => (length, rest),
        _ => return None,
    };
    rest.split_at_checked(length.into())
        .filter(|(text, _)| is_ascii(text))
}

#[cold]
fn split_key(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let (head, rest) = Head::split(input)?;
    split_text(head, rest).filter(|_| head.get_major_type() == head::TEXT && head.is_shortest())
}

#[inline(never)]
fn skip_elements(input: &[u8], count: u64, depth: usize) -> Option<&[u8]> {
    (0..count).try_fold(input, |rest, _| skip_value(rest, depth))
}

#[inline(never)]
fn skip_entries(mut input: &[u8], count: u64, depth: usize) -> Option<&[u8]> {
    let mut previous_key = None;
    for _ in 0..count {
        let (text, rest) = split_short_text(input).or_else(|| split_key(input))?;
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
