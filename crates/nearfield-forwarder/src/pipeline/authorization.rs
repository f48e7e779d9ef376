//! Checks a device's request against its credential, and finds the version that it names.

use std::rc::Rc;

use nearfield_wire::binding::{is_within_size_limit, strip_digests};
use nearfield_wire::limits::MAX_VERSION_BYTES;
use nearfield_wire::{
    ErrorCode, FunctionName, InterestFlags, Method, Peer, Priority, Reference, Time,
    UNCONFIRMED_REASON, format_name,
};

use super::Forwarder;
use super::refusal::{refuse_unknown_function, refuse_without_routes};
use crate::params::Refusal;
use crate::table::face::Face;
use crate::table::sites::SiteRequest;
use crate::table::target::Target;
use crate::table::waiter::{Requester, Waiter};
use crate::{CallOptions, Observer};

impl<O: Observer> Forwarder<O> {
    /// Runs before any lookup, so that a device's prefixes also restrict cache hits and merges.
    #[inline]
    pub(super) fn authorize_request(
        &mut self,
        now: Time,
        face: &Face,
        function: &[u8],
        options: CallOptions<'_>,
    ) -> Result<Rc<Target>, Refusal> {
        if !face.peer.may_request(function) {
            return Err((
                ErrorCode::Forbidden,
                format!(
                    "the device's credential does not cover {}",
                    format_name(function)
                ),
            ));
        }
        authorize_references(&face.peer, options.references)?;
        let is_inherited = find_lineage(&face.peer, options).is_some();
        if options.priority == Priority::High && !face.peer.may_use_high_priority && !is_inherited {
            let message = "the device's credential does not allow priority high";
            return Err((ErrorCode::Forbidden, message.into()));
        }
        let device_site = face.device_site.borrow();
        let request = SiteRequest {
            pattern: options.version,
            device_site: device_site.as_deref(),
            method: options.method,
            has_failed: false,
            has_fresh_versions: self.fib.has_fresh_versions(now),
        };
        let target = (self.fib.find_device_target(function, request))
            .map_err(|failure| (failure.code, failure.message))?;
        match (target, options.version) {
            (Some(target), _) => Ok(target),
            // A deployment does not wait for a router that is cut off.
            (None, _) if !request.has_fresh_versions && self.fib.has_own_functions() => {
                Err((ErrorCode::Unavailable, UNCONFIRMED_REASON.into()))
            }
            (None, Some(version)) if self.fib.is_listed(function) => {
                let message = format!(
                    "{} has no deployed version {:.MAX_VERSION_BYTES$}",
                    format_name(function),
                    strip_digests(version)
                );
                Err((ErrorCode::UnknownFunction, message))
            }
            (None, version) => {
                self.admit_unlisted_function(now, function, version.unwrap_or_default())
            }
        }
    }

    /// An edge router that knows no function cannot tell whether `function` exists, or its version.
    #[cold]
    fn admit_unlisted_function(
        &mut self,
        now: Time,
        function: &[u8],
        named_version: &str,
    ) -> Result<Rc<Target>, Refusal> {
        match format_name(function).parse::<FunctionName>() {
            Ok(name)
                if name.as_bytes() == function
                    && is_within_size_limit(named_version)
                    && !self.fib.has_functions() =>
            {
                let last_version = self.find_last_announced_version(function, named_version);
                self.route_changes
                    .expects_routes(now)
                    .then(|| Target::without_route(name, named_version, last_version))
                    .ok_or_else(refuse_without_routes)
            }
            _ => Err(refuse_unknown_function(function)),
        }
    }
}

/// A result is an input only for a device that may call its function.
#[inline]
fn authorize_references(peer: &Peer, encoded: &[u8]) -> Result<(), Refusal> {
    let references =
        Reference::decode_list(encoded).map_err(|failure| (failure.code, failure.message))?;
    let mut functions = references.iter().map(|reference| &reference.function);
    match functions.find(|function| !peer.may_request(function.as_bytes())) {
        Some(function) => {
            let message = format!(
                "the device's credential does not cover {function}, which a reference names"
            );
            Err((ErrorCode::Forbidden, message))
        }
        None => Ok(()),
    }
}

/// Another device's `caller` confers its share and its right to cancel. So it is believed only from a
/// compute node, or from a device that has every right, as in a cluster without credentials.
fn find_lineage(peer: &Peer, options: CallOptions<'_>) -> Option<(u64, u8)> {
    let is_trusted = peer.is_worker || peer.may_use_high_priority && peer.may_cancel_running;
    options.lineage.filter(|_| is_trusted)
}

/// Gives a device's `waiter` its authorized `options`, and the flags that its credential implies.
pub(super) fn apply_options(mut waiter: Waiter, options: CallOptions<'_>) -> Waiter {
    let peer = &waiter.face.peer;
    let may_cancel_running = options.method == Method::Cancel && peer.may_cancel_running;
    waiter
        .flags
        .set(InterestFlags::MAY_CANCEL_RUNNING, may_cancel_running);
    waiter.flags.set(
        InterestFlags::CHILD,
        peer.is_worker || (options.is_child && peer.may_use_high_priority),
    );
    if let Some(lineage) = find_lineage(peer, options) {
        (waiter.caller, waiter.depth) = lineage;
    }
    waiter.set_traceparent(options.traceparent);
    waiter.flags.set(InterestFlags::DETACH, options.is_detached);
    (waiter.flags).set(InterestFlags::NO_CONTENT, options.omits_content);
    (waiter.flags).set(InterestFlags::PRIVATE_INPUTS, options.has_private_inputs);
    if options.version.is_some() {
        waiter.requester = Requester::DeviceWithVersion;
    } else if !options.method.may_start_work() {
        waiter.flags |= InterestFlags::ANY_VERSION;
    }
    (waiter.method, waiter.priority) = (options.method, options.priority);
    waiter
}
