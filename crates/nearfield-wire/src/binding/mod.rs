//! Bound versions: a version, followed by the versions of the functions that it calls.
//!
//! `3,/port/detect@1,/port/ocr@7` is version 3 of a function that reaches those two through its
//! `calls`. The callees are in name order, without the function itself. The text is complete, so no
//! node keeps a table of bindings. Between nodes, each label also has [its digest](qualify_label). A
//! function with `scope = "site"` is also bound to [a site](get_site).

mod qualification;
mod site;

use std::collections::BTreeMap;

use self::qualification::{DIGEST_SEPARATOR, get_label, matches_part};
pub use self::qualification::{
    create_exact_pattern, is_within_size_limit, qualify_label, qualify_version, strip_digests,
};
use self::site::SITE_PREFIX;
pub use self::site::{get_site, replace_site};
use crate::limits::MAX_BOUND_VERSION_BYTES;
use crate::link::{FunctionRoute, VersionScope};
use crate::{ErrorCode, Failure, FunctionName, Sha256Digest};

/// Neither occurs in a function's name or in a version.
const CALLEE_SEPARATOR: u8 = b',';
const VERSION_SEPARATOR: char = '@';

const FULL_SHARE_PPM: u64 = 1_000_000;

/// Returns the function's own label, without its digest and its callees.
#[inline]
pub fn strip_binding(version: &[u8]) -> &[u8] {
    let is_separator = |byte: &u8| matches!(*byte, CALLEE_SEPARATOR | DIGEST_SEPARATOR);
    let end = version.iter().position(is_separator);
    &version[..end.unwrap_or(version.len())]
}

/// Returns the function's own label with its digest.
#[inline]
pub fn strip_callees(version: &[u8]) -> &[u8] {
    let end = version.iter().position(|byte| *byte == CALLEE_SEPARATOR);
    &version[..end.unwrap_or(version.len())]
}

/// Returns what [`strip_callees`] removes, which is empty for a function without callees or a site.
#[inline]
pub fn get_binding(version: &[u8]) -> &[u8] {
    &version[strip_callees(version).len()..]
}

/// Like [`strip_binding`], for text.
#[inline]
pub fn get_own_version(version: &str) -> &str {
    &version[..strip_binding(version.as_bytes()).len()]
}

/// Returns the text that binds a version to `version` of the function `name`.
pub fn format_callee(name: &str, version: &str) -> String {
    format!(
        "{}{name}{VERSION_SEPARATOR}{version}",
        char::from(CALLEE_SEPARATOR)
    )
}

/// Lists the name and label of each callee in `version`.
pub fn list_callees(version: &str) -> impl Iterator<Item = (&str, &str)> {
    list_qualified_callees(version).map(|(name, version)| (name, get_label(version)))
}

/// Like [`list_callees`], with the digests.
pub fn list_qualified_callees(version: &str) -> impl Iterator<Item = (&str, &str)> {
    let callees = version.split(char::from(CALLEE_SEPARATOR)).skip(1);
    (callees.filter(|part| part.starts_with('/')))
        .filter_map(|callee| callee.split_once(VERSION_SEPARATOR))
}

/// Returns whether `version` has the own version of `pattern`, and each callee that it lists. A
/// label in `pattern` covers every digest.
pub fn covers_version(pattern: &[u8], version: &[u8]) -> bool {
    let is_separator = |byte: &u8| *byte == CALLEE_SEPARATOR;
    matches_part(strip_callees(pattern), strip_callees(version))
        && (pattern.split(is_separator).skip(1)).all(|callee| {
            (version.split(is_separator).skip(1)).any(|other| matches_part(callee, other))
        })
}

/// Returns whether a canary with `share_ppm` gets the request. It compares the first 32 bits of
/// `params_sha256`, as a fraction, with the share.
pub fn is_in_share(params_sha256: &Sha256Digest, share_ppm: u32) -> bool {
    let [a, b, c, d, ..] = *params_sha256;
    (u64::from(u32::from_be_bytes([a, b, c, d])) * FULL_SHARE_PPM) >> 32 < u64::from(share_ppm)
}

impl FunctionRoute {
    /// Returns the version for a request that names none.
    pub fn select_version(&self, params_sha256: &Sha256Digest) -> &str {
        let mut others = self.other_versions.iter();
        let canary = others.find(|other| is_in_share(params_sha256, other.share_ppm));
        canary.map_or(&self.version, |canary| &canary.version)
    }

    /// Returns the version that identities have for `label`.
    pub fn get_qualified_version<'a>(&'a self, label: &'a str) -> &'a str {
        (self.qualified_versions.get(label)).map_or(label, |qualified| qualified)
    }

    /// Returns where the version `label` runs.
    #[inline]
    pub fn get_scope(&self, label: &str) -> VersionScope {
        self.scopes.get(label).copied().unwrap_or_default()
    }

    /// Returns whether `label` is deployed, and runs only in this route's site.
    pub fn is_home_of(&self, label: &str) -> bool {
        self.get_scope(label) == VersionScope::Home && self.list_labels().any(|own| own == label)
    }

    /// Lists the label of each deployed version, the active one first.
    pub fn list_labels(&self) -> impl Iterator<Item = &str> {
        let other_labels = self.other_versions.iter().map(|other| &*other.version);
        std::iter::once(&*self.version).chain(other_labels)
    }

    /// Returns the qualified deployed version that the own version of `pattern` matches.
    pub fn find_deployed_version(&self, pattern: &str) -> Option<&str> {
        let own_label = get_own_version(pattern);
        let label = self.list_labels().find(|label| *label == own_label)?;
        let qualified = self.get_qualified_version(label);
        matches_part(strip_callees(pattern.as_bytes()), qualified.as_bytes()).then_some(qualified)
    }

    /// Returns whether `other` is from a fork: by its lineage, or because it gives a label other code.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.is_forked_from(other)
            || self.list_labels().any(|label| {
                (other.find_deployed_version(label))
                    .is_some_and(|qualified| qualified != self.get_qualified_version(label))
            })
    }
}

/// Finds the announced versions of a function.
pub trait RouteTable {
    /// Returns `None` if `function` has no active version.
    fn find_route(&self, function: &FunctionName) -> Option<&FunctionRoute>;

    /// Binds and qualifies `version` of `function` for a device's request. Each callee that `version`
    /// does not name gets the version that it would give a direct request with `params_sha256`.
    fn bind_request(
        &self,
        function: &FunctionName,
        version: &str,
        params_sha256: &Sha256Digest,
    ) -> Result<String, Failure> {
        let bound = bind_closure(self, function, version, |callee| {
            find_callee(version, &callee.function)
                .or_else(|| Some(callee.select_version(params_sha256)))
        })?;
        if covers_version(version.as_bytes(), bound.as_bytes()) {
            return Ok(bound);
        }
        let message = format!(
            "version {:.MAX_BOUND_VERSION_BYTES$} is no binding of {function}; {} is one",
            strip_digests(version),
            strip_digests(&bound)
        );
        Err(Failure::new(ErrorCode::UnknownFunction, message))
    }

    /// Binds `callee` for a call from a run of `parent` under the qualified `parent_version`.
    fn bind_child(
        &self,
        callee: &FunctionName,
        parent: &FunctionName,
        parent_version: &str,
    ) -> Result<String, Failure> {
        let pattern = &*create_exact_pattern(parent_version);
        let find_version = |function: &FunctionName| match function == parent {
            true => Some(pattern),
            false => find_callee(pattern, function),
        };
        let version = find_version(callee).ok_or_else(|| refuse_unbound(callee))?;
        bind_closure(self, callee, version, |other| find_version(&other.function))
    }
}

impl RouteTable for [FunctionRoute] {
    fn find_route(&self, function: &FunctionName) -> Option<&FunctionRoute> {
        self.iter().find(|route| route.function == *function)
    }
}

fn find_callee<'a>(version: &'a str, callee: &FunctionName) -> Option<&'a str> {
    let callee = callee.to_string();
    list_qualified_callees(version).find_map(|(name, version)| (name == callee).then_some(version))
}

fn refuse_unbound(callee: &FunctionName) -> Failure {
    let message = format!("the request is not bound to a version of {callee}");
    Failure::new(ErrorCode::Unavailable, message)
}

/// Follows `calls` from `version` of `root`, and gives each function that it reaches one qualified
/// version. Of `version` and of each selected one, only the own version counts. The site is that of
/// `routes`.
fn bind_closure<'a>(
    routes: &'a (impl RouteTable + ?Sized),
    root: &FunctionName,
    version: &'a str,
    select_version: impl Fn(&'a FunctionRoute) -> Option<&'a str>,
) -> Result<String, Failure> {
    let require_route = |function: &FunctionName| {
        routes.find_route(function).ok_or_else(|| {
            let message = format!("{function}, which is listed in `calls`, has no active version");
            Failure::new(ErrorCode::Unavailable, message)
        })
    };
    let require_version = |route: &'a FunctionRoute, pattern: &str| {
        route.find_deployed_version(pattern).ok_or_else(|| {
            let message = format!(
                "{} has no deployed version {:.MAX_BOUND_VERSION_BYTES$}",
                route.function,
                get_own_version(pattern)
            );
            Failure::new(ErrorCode::UnknownFunction, message)
        })
    };
    let root_route = require_route(root)?;
    let version = require_version(root_route, version)?;
    let mut callees = BTreeMap::new();
    let mut unvisited = vec![(root_route, version)];
    while let Some((route, version)) = unvisited.pop() {
        for callee in route.calls.get(get_label(version)).into_iter().flatten() {
            let name = callee.to_string();
            if callee != root && !callees.contains_key(&name) {
                let route = require_route(callee)?;
                let version = select_version(route).ok_or_else(|| refuse_unbound(callee))?;
                let version = require_version(route, version)?;
                callees.insert(name, version);
                unvisited.push((route, version));
            }
        }
    }
    let mut bound = version.to_owned();
    for (name, version) in callees {
        bound += &format_callee(&name, version);
    }
    if root_route.get_scope(get_label(version)) != VersionScope::Home {
        bound.extend([SITE_PREFIX, &root_route.site]);
    }
    if !is_within_size_limit(&bound) {
        let message = format!(
            "the names and versions that {root} reaches through `calls` exceed {MAX_BOUND_VERSION_BYTES} bytes"
        );
        return Err(Failure::new(ErrorCode::TooLarge, message));
    }
    Ok(bound)
}
