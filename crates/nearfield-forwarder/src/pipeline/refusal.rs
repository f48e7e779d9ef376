//! Refuses a request that has no canonical identity, and so no waiter.

use std::rc::Rc;

use nearfield_wire::binding::get_own_version;
use nearfield_wire::{
    ErrorCode, Failure, Nack, Outbox, Packet, PacketError, Signature, Time, Traceparent,
    format_name,
};

use super::Forwarder;
use crate::Observer;
use crate::params::Refusal;
use crate::table::face::Face;

impl<O: Observer> Forwarder<O> {
    pub(super) fn handle_malformed_frame(
        &mut self,
        now: Time,
        face: &Face,
        frame: &[u8],
        error: PacketError,
        out: &mut impl Outbox,
    ) {
        self.replier.statistics.invalid_frames += 1;
        if face.is_device() {
            self.replier.statistics.requests += 1;
            let (token, name) = Packet::recover_token_and_name(frame);
            let failure = self.record_refusal(
                now,
                face,
                name,
                "",
                None,
                (
                    ErrorCode::InvalidParams,
                    format!("malformed packet: {error}"),
                ),
            );
            self.send_refusal(face, token, name, &failure, out);
        }
    }

    #[cold]
    pub(super) fn record_refusal(
        &mut self,
        now: Time,
        face: &Face,
        function: &[u8],
        named_version: &str,
        traceparent: Option<Traceparent>,
        (code, message): Refusal,
    ) -> Failure {
        let failure = self.replier.create_failure(code, message);
        let version = (code == ErrorCode::Unavailable && !self.fib.has_functions())
            .then(|| self.find_last_announced_version(function, named_version))
            .flatten();
        self.replier.record_refusal(
            now,
            face,
            function,
            version.as_deref(),
            traceparent,
            &failure,
        );
        failure
    }

    /// Returns the active version in the last description of `function`, or `named_version` if that
    /// is not empty and the description has it.
    pub(super) fn find_last_announced_version(
        &self,
        function: &[u8],
        named_version: &str,
    ) -> Option<Rc<str>> {
        let description = self
            .fib
            .find_description((&self.config.site, &format_name(function).parse().ok()?))?;
        description
            .list_labels()
            .find(|version| named_version.is_empty() || *version == get_own_version(named_version))
            .map(Rc::from)
    }

    pub(super) fn send_refusal(
        &self,
        face: &Face,
        token: &[u8],
        name: &[u8],
        failure: &Failure,
        out: &mut impl Outbox,
    ) {
        let nack = Nack {
            token,
            load: None,
            name,
            body: &self
                .replier
                .encode_limited_failure(face, token, name, failure),
        };
        out.send(face.id.expect("frames arrive on connections"), |buffer| {
            nack.encode(buffer, Signature::DigestSha256)
        });
    }
}

pub(super) fn refuse_unknown_function(function: &[u8]) -> Refusal {
    let message = format!("no function is named {}", format_name(function));
    (ErrorCode::UnknownFunction, message)
}

pub(super) fn refuse_without_routes() -> Refusal {
    let message = "the edge router has no route to any compute node";
    (ErrorCode::Unavailable, message.into())
}
