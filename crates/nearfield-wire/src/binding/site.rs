//! The site in the version of a function with `scope = "site"`, as in `3,/port/ocr@7,site@north`.
//!
//! It is the last part, and has the form of a callee, so [`covers_version`](super::covers_version)
//! lets a caller name it or omit it. No function is named `site`, because names start with a slash.

/// Storage keys cover it, so it must never change.
pub(super) const SITE_PREFIX: &str = ",site@";

/// Returns the site that `version` names.
#[inline]
pub fn get_site(version: &str) -> Option<&str> {
    let mut parts = version.split(char::from(super::CALLEE_SEPARATOR)).skip(1);
    parts.find_map(|part| part.strip_prefix(&SITE_PREFIX[1..]))
}

/// Returns `version` with `site` in place of the site that it names.
pub fn replace_site(version: &str, site: &str) -> String {
    match get_site(version) {
        Some(named) => version.replacen(
            &format!("{SITE_PREFIX}{named}"),
            &format!("{SITE_PREFIX}{site}"),
            1,
        ),
        None => version.into(),
    }
}

pub(super) fn is_site(part: &str) -> bool {
    part.starts_with(&SITE_PREFIX[1..])
}
