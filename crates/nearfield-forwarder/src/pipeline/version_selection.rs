//! Chooses the version of a device's request, once its canonical parameters are known.

use std::rc::Rc;

use nearfield_wire::binding::get_own_version;
use nearfield_wire::{ErrorCode, Failure, Outbox, Time};

use super::Forwarder;
use super::lookup::Arrival;
use crate::Observer;
use crate::replier::{Reply, Request};
use crate::table::target::Target;
use crate::table::waiter::{Requester, Waiter};

/// What follows the reply to an entry, for one of its waiters.
pub(super) enum Continuation {
    Reply,
    /// The request continues under another version.
    Repeat(Rc<Target>),
    Fail(Box<Failure>),
}

impl<O: Observer> Forwarder<O> {
    /// Decides whether `reply` ends the request of a device that has named no version.
    #[inline]
    pub(super) fn select_continuation(
        &mut self,
        waiter: &mut Waiter,
        request: Request<'_>,
        reply: Reply<'_>,
    ) -> Continuation {
        let code = match reply {
            Reply::Failure(failure) => Some(failure.code),
            _ => None,
        };
        let is_absent = match waiter.requester {
            Requester::Device => {
                // No node runs a retired version any more, whenever the request has arrived.
                let arrived_at = match code {
                    Some(ErrorCode::UnknownFunction) => Time::MAX,
                    _ => waiter.arrived_at,
                };
                if let Some(target) =
                    (self.fib).find_successor(request.target, request.params, arrived_at)
                {
                    return Continuation::Repeat(target);
                }
                code == Some(ErrorCode::NotFound)
            }
            // Another version's outcome is never returned.
            Requester::DeviceInSearch => {
                let is_final = matches!(reply, Reply::Status(..))
                    || code.is_some_and(|code| code.is_retryable() || code == ErrorCode::Forbidden);
                !is_final
            }
            Requester::Router | Requester::DeviceWithVersion => false,
        };
        if !is_absent {
            return Continuation::Reply;
        }
        match self.find_next_version(request, waiter.requester == Requester::Device) {
            Some(target) => {
                waiter.requester = Requester::DeviceInSearch;
                Continuation::Repeat(target)
            }
            None if code == Some(ErrorCode::NotFound) => Continuation::Reply,
            None => {
                let message = "the request has no saved outcome, and is neither queued nor running";
                Continuation::Fail(
                    self.replier
                        .create_failure(ErrorCode::NotFound, message)
                        .into(),
                )
            }
        }
    }

    /// Among the listed versions that a call would not select, returns the first, or else the one
    /// after that of `request`.
    #[cold]
    fn find_next_version(
        &mut self,
        Request { target, params }: Request<'_>,
        is_first: bool,
    ) -> Option<Rc<Target>> {
        let function = target.function.as_bytes();
        let entry = self.fib.find_function(function)?;
        let other_versions = entry.description.other_versions.iter();
        let mut versions = other_versions
            .map(|other| &other.version)
            .chain([&entry.description.version]);
        if !is_first {
            versions.find(|version| *version == get_own_version(&target.version))?;
        }
        let selected_version = &*entry.select_target(params).version;
        let targets = (versions.filter(|version| *version != selected_version))
            .filter_map(|version| self.fib.find_deployed_target(function, version));
        Vec::from_iter(targets)
            .into_iter()
            .find_map(|target| self.fib.select_target(&target, params, true).ok())
    }

    /// Moves a request that names no version to the canary if `params` fall in its share, and binds
    /// the versions of its callees.
    #[inline]
    pub(super) fn select_version(
        &mut self,
        now: Time,
        mut arrival: Arrival,
        target: &Rc<Target>,
        params: &[u8],
        out: &mut impl Outbox,
    ) {
        let is_named = arrival.waiter.requester != Requester::Device;
        match self.fib.select_target(target, params, is_named) {
            Ok(selected) => {
                arrival.short_hash = arrival.short_hash.filter(|_| Rc::ptr_eq(&selected, target));
                let target = &selected;
                self.look_up_request(now, arrival, Request { target, params }, out);
            }
            Err(failure) => {
                let failure = self.replier.create_failure(failure.code, failure.message);
                let (request, reply) = (Request { target, params }, Reply::Failure(&failure));
                (self.replier).send_reply(now, arrival.waiter, request, reply, out);
            }
        }
    }
}
