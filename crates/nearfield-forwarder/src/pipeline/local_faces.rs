//! Requests from callers inside the router's process.

use std::rc::Rc;

use nearfield_wire::{ErrorCode, FunctionName, InterestFlags, Outbox, Peer, Time};

use super::Forwarder;
use super::authorization::apply_options;
use super::lookup::IncomingRequest;
use crate::params::{Refusal, canonicalize};
use crate::table::face::Face;
use crate::table::waiter::{NameDigest, Waiter};
use crate::{LocalEvent, LocalFace, LocalReply, LocalRequest, Observer, Params};

impl<O: Observer> Forwarder<O> {
    /// Opens a face for [`submit`](Self::submit).
    pub fn open_local(&mut self, peer: &Peer) -> LocalFace {
        self.faces.open_local(peer)
    }

    /// Discards the replies to the face's pending requests. Work that has started continues.
    pub fn close_local(&mut self, face: LocalFace) {
        if let Some(face) = self.faces.close_local(face) {
            self.orphans.add_entries(face.take_requests());
        }
    }

    /// Returns the next progress report or reply for a local face.
    pub fn poll_local_event(&mut self) -> Option<LocalEvent> {
        self.replier.local_events.pop_front()
    }

    /// Handles a request from a local face. Returns the reply if it is known at once; otherwise the
    /// reply follows as a [`LocalEvent`].
    ///
    /// # Panics
    ///
    /// If `face` has been closed.
    pub fn submit(
        &mut self,
        now: Time,
        face: LocalFace,
        request: LocalRequest<'_>,
        out: &mut impl Outbox,
    ) -> Option<LocalReply> {
        let face = self
            .faces
            .get_local(face)
            .expect("the local face is open")
            .clone();
        self.replier.statistics.requests += 1;
        let event_count = self.replier.local_events.len();
        let function = self.fib.parse_function_name(request.function);
        let traceparent = request.options.traceparent;
        let named_version = request.options.version.unwrap_or_default();
        let admission = match &function {
            Ok(function) => self.admit_local_request(now, &face, function, request, out),
            Err(error) => Err((ErrorCode::UnknownFunction, error.to_string())),
        };
        if let Err(refusal) = admission {
            let function = function.as_ref().map_or(&[][..], FunctionName::as_bytes);
            return Some(Err(self.record_refusal(
                now,
                &face,
                function,
                named_version,
                traceparent,
                refusal,
            )));
        }
        // Admission produces no event other than this request's reply.
        match self.replier.local_events.remove(event_count)? {
            LocalEvent::Reply { reply, .. } => Some(reply),
            _ => unreachable!("progress and status come only from next hops"),
        }
    }

    fn admit_local_request(
        &mut self,
        now: Time,
        face: &Rc<Face>,
        function: &FunctionName,
        request: LocalRequest<'_>,
        out: &mut impl Outbox,
    ) -> Result<(), Refusal> {
        let target = self.authorize_request(now, face, function.as_bytes(), request.options)?;
        let mut flags = InterestFlags::NATIVE;
        flags.set(InterestFlags::PROGRESS, request.reports_progress);
        let mut waiter = Waiter::new(
            now,
            face.clone(),
            flags,
            &request.token.to_be_bytes(),
            NameDigest::Absent,
        )
        .with_timeout(request.timeout);
        waiter.lower_start_time(request.started_at);
        let incoming = IncomingRequest {
            uploads: request.blobs,
            references: request.options.references,
            ..IncomingRequest::new(now, apply_options(waiter, request.options))
        };
        match request.params {
            Params::Encoded(input) => {
                self.admit_params(now, incoming, &target, canonicalize(input)?, out)
            }
            Params::Hashed(params, sha256) => {
                self.admit_hashed_params(now, incoming, &target, (sha256, params), out)
            }
        }
        Ok(())
    }
}
