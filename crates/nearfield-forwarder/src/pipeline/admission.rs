//! Authorizes an incoming request and converts it to its canonical identity.

use std::borrow::Cow;
use std::rc::Rc;
use std::time::Duration;

use nearfield_wire::limits::MAX_INLINE_PARAMS_BYTES;
use nearfield_wire::link::decode_token;
use nearfield_wire::{
    BlobReference, ErrorCode, FunctionName, Interest, InterestFlags, Outbox, Role, Time,
    compute_sha256, format_name,
};

use super::Forwarder;
use super::lookup::Arrival;
use super::refusal::{refuse_unknown_function, send_refusal};
use crate::Observer;
use crate::params::{
    HashedParams, PreparedFrame, Refusal, canonicalize, validate_reference, verify_digest,
};
use crate::replier::Request;
use crate::table::entry::Scope;
use crate::table::face::Face;
use crate::table::target::Target;
use crate::table::waiter::{NameDigest, Waiter};

impl<O: Observer> Forwarder<O> {
    #[inline]
    pub(super) fn handle_interest(
        &mut self,
        now: Time,
        face: &Rc<Face>,
        interest: &Interest<'_>,
        prepared: Option<&PreparedFrame>,
        out: &mut impl Outbox,
    ) {
        self.replier.statistics.requests += 1;
        let admission = match (self.config.role, face.peer.role) {
            (Role::Edge, _) if face.is_device() => {
                self.admit_device_interest(now, face, interest, prepared, out)
            }
            (Role::ZoneRouter, Role::Edge | Role::ZoneRouter) => {
                self.admit_router_interest(now, face, interest, out)
            }
            (role, peer_role) => Err((
                ErrorCode::Forbidden,
                format!(
                    "role {role} accepts no Interests from role {peer_role}; devices connect to an edge router"
                ),
            )),
        };
        if let Err(refusal) = admission {
            let failure = self.record_refusal(now, face, interest.prefix, refusal);
            send_refusal(face, interest.token, interest.name, &failure, out);
        }
    }

    #[inline]
    fn admit_device_interest(
        &mut self,
        now: Time,
        face: &Rc<Face>,
        interest: &Interest<'_>,
        prepared: Option<&PreparedFrame>,
        out: &mut impl Outbox,
    ) -> Result<(), Refusal> {
        let target = self.authorize_function(now, face, interest.prefix)?;
        let native_token =
            decode_token(interest.token).filter(|_| interest.flags.contains(InterestFlags::NATIVE));
        face.is_native
            .update(|is_native| is_native || native_token.is_some());
        let create_arrival = |received_at, name_digest| {
            let waiter = Waiter::new(
                received_at,
                face.clone(),
                interest.flags,
                interest.token,
                name_digest,
            );
            Arrival::new(
                now,
                waiter.with_timeout(Duration::from_millis(interest.lifetime_ms)),
            )
        };
        if let Some(prepared) = prepared
            && let Some(params) = prepared.params.clone().transpose()?
        {
            let name_digest = *interest.digest.expect("the digest has been verified");
            let arrival = create_arrival(prepared.received_at, NameDigest::Other(name_digest));
            self.admit_hashed_params(now, arrival, &target, params, out);
            return Ok(());
        }
        // A native device's parameters are nearly always canonical, and checking that takes as long as
        // the lookup's cache miss.
        let short_hash = (native_token.is_some()
            && interest.params.len() <= MAX_INLINE_PARAMS_BYTES)
            .then(|| self.prepare_lookup(target.to_identity(interest.params)));
        let params = match BlobReference::decode(interest.params).filter(|_| native_token.is_some())
        {
            Some(reference) => {
                validate_reference(reference).map(|()| Cow::Borrowed(interest.params))?
            }
            None => canonicalize(interest.params)?,
        };
        // The digest selects only the route, so a wrong one from a native device costs time but no
        // right answer. An NDN forwarder in front of this router would cache by it, so others are
        // verified.
        let name_digest = match interest.digest.filter(|_| native_token.is_some()) {
            Some(digest) => digest,
            None => verify_digest(interest)?,
        };
        let is_canonical_name = interest.is_unsigned()
            && std::ptr::eq(&*params, interest.params)
            && params.len() <= MAX_INLINE_PARAMS_BYTES;
        let name_digest = match is_canonical_name {
            true => NameDigest::Canonical(*name_digest),
            false => NameDigest::Other(*name_digest),
        };
        let arrival = Arrival {
            short_hash: short_hash.filter(|_| is_canonical_name),
            ..create_arrival(now, name_digest)
        };
        self.admit_params(now, arrival, &target, params, out);
        Ok(())
    }

    #[inline]
    fn admit_router_interest(
        &mut self,
        now: Time,
        face: &Rc<Face>,
        interest: &Interest<'_>,
        out: &mut impl Outbox,
    ) -> Result<(), Refusal> {
        let identity = interest
            .get_identity()
            .filter(|identity| identity.params.len() <= MAX_INLINE_PARAMS_BYTES);
        let (Some(identity), Some(&digest), Some(_)) =
            (identity, interest.digest, decode_token(interest.token))
        else {
            let message = format!(
                "an Interest from a router needs a version, a digest, an 8-byte token and at most {MAX_INLINE_PARAMS_BYTES} bytes of parameters"
            );
            return Err((ErrorCode::InvalidParams, message));
        };
        // The sender knows the function, so this router's FIB is the incomplete one.
        let target = self
            .fib
            .find_target(identity.function, identity.version)
            .ok_or_else(|| {
                (
                    ErrorCode::Unavailable,
                    format!(
                        "no compute node announces {}",
                        format_name(identity.function)
                    ),
                )
            })?;
        let scope = match face.peer.role {
            Role::ZoneRouter if interest.flags.contains(InterestFlags::MAY_QUEUE) => {
                Scope::CrossedForQueue
            }
            Role::ZoneRouter => Scope::CrossedForSlot,
            _ => Scope::Origin,
        };
        let waiter = Waiter::new(
            now,
            face.clone(),
            InterestFlags::NATIVE | InterestFlags::PROGRESS,
            interest.token,
            NameDigest::Canonical(digest),
        );
        let request = Request {
            target: &target,
            params: identity.params,
        };
        self.look_up_request(
            now,
            Arrival {
                scope,
                ..Arrival::new(now, waiter)
            },
            request,
            out,
        );
        Ok(())
    }

    /// Runs before any lookup, so that a device's prefixes also restrict cache hits and merges.
    #[inline]
    pub(super) fn authorize_function(
        &mut self,
        now: Time,
        face: &Face,
        function: &[u8],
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
        match self.fib.find_route(function) {
            Some(route) => Ok(route.active.clone()),
            None => self.admit_unlisted_function(now, function),
        }
    }

    /// An edge router that knows no function cannot tell whether `function` exists, or its version.
    #[cold]
    fn admit_unlisted_function(
        &mut self,
        now: Time,
        function: &[u8],
    ) -> Result<Rc<Target>, Refusal> {
        match format_name(function).parse::<FunctionName>() {
            Ok(name) if name.as_bytes() == function && !self.fib.has_functions() => self
                .expects_routes(now)
                .then(|| Target::without_version(name))
                .ok_or_else(|| {
                    let message = "the edge router has no route to any compute node";
                    (ErrorCode::Unavailable, message.into())
                }),
            _ => Err(refuse_unknown_function(function)),
        }
    }

    #[inline]
    pub(super) fn admit_params(
        &mut self,
        now: Time,
        arrival: Arrival,
        target: &Rc<Target>,
        params: Cow<'_, [u8]>,
        out: &mut impl Outbox,
    ) {
        if params.len() > MAX_INLINE_PARAMS_BYTES {
            self.admit_hashed_params(
                now,
                arrival,
                target,
                (compute_sha256(&params), params.into_owned().into()),
                out,
            );
        } else {
            self.look_up_request(
                now,
                arrival,
                Request {
                    target,
                    params: &params,
                },
                out,
            );
        }
    }

    /// Replaces large `params` by a reference, which this router serves.
    pub(super) fn admit_hashed_params(
        &mut self,
        now: Time,
        mut arrival: Arrival,
        target: &Rc<Target>,
        (sha256, params): HashedParams,
        out: &mut impl Outbox,
    ) {
        if params.len() <= MAX_INLINE_PARAMS_BYTES {
            return self.admit_params(now, arrival, target, Cow::Borrowed(&params), out);
        }
        let reference = BlobReference {
            sha256,
            length: params.len() as u32,
        };
        arrival.uploads.push((sha256, params));
        self.look_up_request(
            now,
            arrival,
            Request {
                target,
                params: &reference.encode(),
            },
            out,
        );
    }
}
