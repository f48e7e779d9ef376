//! Qualified versions: each label is followed by a digest of its code, as in `3#5f0c1a2b3c4d`.
//!
//! Two forks of the cluster map can give one label different code. Identities between nodes are
//! therefore qualified, which separates the two in every store, cache and PIT. Devices and operators
//! see only labels. A *bare* label has no digest: it is derived from the digest, or a release up to
//! 0.6.0 has saved outcomes under it.
//!
//! A *pattern* is a version that a caller names. In it, `3` matches any code of that label,
//! `3#5f0c1a2b3c4d` only that code, and `3#` only the bare label.

use std::borrow::Cow;

use super::site::is_site;
use super::{CALLEE_SEPARATOR, VERSION_SEPARATOR};
use crate::Sha256Digest;
use crate::limits::MAX_BOUND_VERSION_BYTES;

/// It occurs neither in a function's name nor in a label.
pub(super) const DIGEST_SEPARATOR: u8 = b'#';
const SHORT_DIGEST_BYTES: usize = 6;
const MIN_CALLEE_BYTES: usize = ",/f@1".len();

/// The largest qualified version whose labels fit in [`MAX_BOUND_VERSION_BYTES`].
const MAX_QUALIFIED_VERSION_BYTES: usize = MAX_BOUND_VERSION_BYTES
    + (1 + MAX_BOUND_VERSION_BYTES / MIN_CALLEE_BYTES) * (1 + 2 * SHORT_DIGEST_BYTES);

/// Returns the qualified version of the code with `digest`. Storage keys cover it, so the format must
/// never change.
pub fn qualify_label(label: &str, digest: &Sha256Digest) -> String {
    let short_digest = hex::encode(&digest[..SHORT_DIGEST_BYTES]);
    match label == short_digest {
        true => short_digest,
        false => format!("{label}{}{short_digest}", char::from(DIGEST_SEPARATOR)),
    }
}

/// Returns `version` as devices and operators see it.
pub fn strip_digests(version: &str) -> Cow<'_, str> {
    match version.contains(char::from(CALLEE_SEPARATOR)) {
        true => map_parts(version, |part| get_label(part).into()).into(),
        false => get_label(version).into(),
    }
}

/// Returns whether `version` is short enough for an identity. Its digests do not count against
/// [`MAX_BOUND_VERSION_BYTES`].
pub fn is_within_size_limit(version: &str) -> bool {
    version.len() <= MAX_BOUND_VERSION_BYTES
        || version.len() <= MAX_QUALIFIED_VERSION_BYTES
            && strip_digests(version).len() <= MAX_BOUND_VERSION_BYTES
}

/// Returns the pattern that matches no other code than that of the qualified `version`.
pub fn create_exact_pattern(version: &str) -> String {
    map_parts(version, |part| {
        match get_label(part) == part && !is_site(part) {
            true => format!("{part}{}", char::from(DIGEST_SEPARATOR)),
            false => part.into(),
        }
    })
}

/// Replaces each label in `version` of `function` by `qualify(function_name, label)`. A label that has a
/// digest, or for which the result is `None`, stays.
pub fn qualify_version(
    function: &str,
    version: &str,
    qualify: impl Fn(&str, &str) -> Option<String>,
) -> String {
    map_parts(version, |part| {
        let (name, label) = part
            .split_once(VERSION_SEPARATOR)
            .unwrap_or((function, part));
        match qualify(name, label) {
            Some(qualified) => format!("{}{qualified}", &part[..part.len() - label.len()]),
            None => part.into(),
        }
    })
}

/// Returns whether `pattern` matches `part`. Each is one function's version, with or without its name.
#[inline]
pub(super) fn matches_part(pattern: &[u8], part: &[u8]) -> bool {
    match pattern.strip_suffix(&[DIGEST_SEPARATOR]) {
        Some(bare_label) => part == bare_label,
        None => part
            .strip_prefix(pattern)
            .is_some_and(|rest| rest.first().is_none_or(|byte| *byte == DIGEST_SEPARATOR)),
    }
}

pub(super) fn get_label(part: &str) -> &str {
    part.split_once(char::from(DIGEST_SEPARATOR))
        .map_or(part, |(label, _)| label)
}

fn map_parts(version: &str, convert: impl Fn(&str) -> String) -> String {
    let separator = char::from(CALLEE_SEPARATOR);
    Vec::from_iter(version.split(separator).map(convert)).join(&separator.to_string())
}
