//! Converts an incoming request to its canonical identity.

use std::borrow::Cow;
use std::rc::Rc;
use std::time::Duration;

use nearfield_wire::limits::MAX_INLINE_PARAMS_BYTES;
use nearfield_wire::link::decode_token;
use nearfield_wire::{
    BlobReference, ErrorCode, Interest, InterestFlags, Method, Outbox, Role, Time, compute_sha256,
    format_name,
};

use super::Forwarder;
use super::authorization::apply_options;
use super::lookup::IncomingRequest;
use crate::params::{
    HashedParams, PreparedFrame, Refusal, canonicalize, validate_reference, verify_digest,
};
use crate::replier::{Request, STANDARD_PACKET_BYTES};
use crate::table::entry::Scope;
use crate::table::face::Face;
use crate::table::scheduling::SCHEDULING_FLAGS;
use crate::table::target::Target;
use crate::table::waiter::{NameDigest, Waiter};
use crate::{CallOptions, Observer};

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
                let mut interest = *interest;
                interest.subtract_delay(out.get_input_delay());
                self.admit_router_interest(now, face, &interest, out)
            }
            (role, peer_role) => Err((
                ErrorCode::Forbidden,
                format!(
                    "role {role} accepts no Interests from role {peer_role}; devices connect to an edge router"
                ),
            )),
        };
        if let Err(refusal) = admission {
            let failure = self.record_refusal(
                now,
                face,
                interest.prefix,
                &String::from_utf8_lossy(interest.options.version),
                interest.options.traceparent,
                refusal,
            );
            self.send_refusal(face, interest.token, interest.name, &failure, out);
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
        let version = String::from_utf8_lossy(interest.options.version);
        let options = CallOptions {
            method: interest.options.method,
            priority: interest.options.priority,
            is_child: interest.flags.contains(InterestFlags::CHILD),
            lineage: Some((interest.options.caller, interest.options.depth))
                .filter(|(_, depth)| *depth > 0),
            traceparent: interest.options.traceparent,
            is_detached: interest.flags.contains(InterestFlags::DETACH),
            version: Some(&*version).filter(|version| !version.is_empty()),
            omits_content: interest.flags.contains(InterestFlags::NO_CONTENT),
            references: interest.options.references,
            has_private_inputs: interest.flags.contains(InterestFlags::PRIVATE_INPUTS),
        };
        let target = self.authorize_request(now, face, interest.prefix, options)?;
        let native_token =
            decode_token(interest.token).filter(|_| interest.flags.contains(InterestFlags::NATIVE));
        face.is_native
            .update(|is_native| is_native || native_token.is_some());
        if interest.params.len() > STANDARD_PACKET_BYTES {
            face.has_sent_large_packet.set(true);
        }
        if native_token.is_none() && options.method != Method::Call {
            let message = "a method other than call needs the NATIVE flag and an 8-byte PIT token";
            return Err((ErrorCode::InvalidParams, message.into()));
        }
        let received_at = prepared.map_or(now - out.get_input_delay(), |frame| frame.received_at);
        if interest.is_stale(now - received_at) {
            let message = "the request was not read by its deadline";
            return Err((ErrorCode::DeadlineExceeded, message.into()));
        }
        // The deadline counts the device's upload, but the latency that detects an overload does not.
        let uploaded_at = now - out.get_read_delay();
        let create_incoming_request = |name_digest| {
            let waiter = Waiter::new(
                received_at,
                face.clone(),
                interest.flags
                    & (InterestFlags::NATIVE
                        | InterestFlags::PROGRESS
                        | InterestFlags::CONFIRMS_CALL),
                interest.token,
                name_digest,
            );
            let lifetime = Duration::from_millis(interest.lifetime_ms);
            let mut waiter = apply_options(waiter, options).with_timeout(lifetime);
            waiter.arrived_at = uploaded_at;
            waiter.set_upload_window(interest.options.upload_window);
            waiter.set_timestamp(now, interest.options.timestamp_ns);
            IncomingRequest {
                references: options.references,
                ..IncomingRequest::new(now, waiter)
            }
        };
        if let Some(prepared) = prepared
            && let Some(params) = prepared.params.clone().transpose()?
        {
            let name_digest = *interest.digest.expect("the digest has been verified");
            let incoming = create_incoming_request(NameDigest::Other(name_digest));
            self.admit_hashed_params(now, incoming, &target, params, out);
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
        let incoming = IncomingRequest {
            attachments: interest.options.attachments,
            short_hash: short_hash.filter(|_| is_canonical_name),
            ..create_incoming_request(name_digest)
        };
        self.admit_params(now, incoming, &target, params, out);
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
            Role::ZoneRouter => Scope::Crossed,
            _ if interest.flags.contains(InterestFlags::NO_NEW_WORK) => Scope::Shed,
            _ => Scope::Origin,
        };
        let mut waiter = Waiter::new(
            now,
            face.clone(),
            InterestFlags::NATIVE
                | InterestFlags::PROGRESS
                | (interest.flags
                    & (SCHEDULING_FLAGS
                        | InterestFlags::SUSPECTED
                        | InterestFlags::CONFIRMS_CALL
                        | InterestFlags::NO_CONTENT
                        | InterestFlags::PRIVATE_INPUTS)),
            interest.token,
            NameDigest::Canonical(digest),
        );
        if !face.is_device() {
            waiter.flags |= interest.flags & InterestFlags::ADMITTED;
        }
        waiter.deadline = now + Duration::from_millis(interest.lifetime_ms);
        waiter.method = interest.options.method;
        waiter.priority = interest.options.priority;
        waiter.caller = interest.options.caller;
        waiter.depth = interest.options.depth;
        waiter.set_traceparent(interest.options.traceparent);
        waiter.set_timestamp(now, interest.options.timestamp_ns);
        let request = Request {
            target: &target,
            params: identity.params,
        };
        self.look_up_request(
            now,
            IncomingRequest {
                scope,
                attachments: interest.options.attachments,
                references: interest.options.references,
                ..IncomingRequest::new(now, waiter)
            },
            request,
            out,
        );
        Ok(())
    }

    #[inline]
    pub(super) fn admit_params(
        &mut self,
        now: Time,
        incoming: IncomingRequest<'_>,
        target: &Rc<Target>,
        params: Cow<'_, [u8]>,
        out: &mut impl Outbox,
    ) {
        if params.len() > MAX_INLINE_PARAMS_BYTES {
            self.admit_hashed_params(
                now,
                incoming,
                target,
                (compute_sha256(&params), params.into_owned().into()),
                out,
            );
        } else {
            self.select_version(now, incoming, target, &params, out);
        }
    }

    /// Replaces large `params` by a reference, which this router serves.
    pub(super) fn admit_hashed_params(
        &mut self,
        now: Time,
        mut incoming: IncomingRequest<'_>,
        target: &Rc<Target>,
        (sha256, params): HashedParams,
        out: &mut impl Outbox,
    ) {
        if params.len() <= MAX_INLINE_PARAMS_BYTES {
            return self.admit_params(now, incoming, target, Cow::Borrowed(&params), out);
        }
        let reference = BlobReference {
            sha256,
            length: params.len() as u32,
        };
        incoming.uploads.push((sha256, params));
        self.select_version(now, incoming, target, &reference.encode(), out);
    }
}
