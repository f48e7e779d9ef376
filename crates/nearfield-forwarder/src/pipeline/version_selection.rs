//! Chooses the version of a device's request, once its canonical parameters are known.

use std::rc::Rc;

use nearfield_wire::{ErrorCode, Outbox, Time};

use super::Forwarder;
use super::lookup::IncomingRequest;
use crate::Observer;
use crate::replier::{Reply, Request};
use crate::table::target::Target;
use crate::table::waiter::{Requester, Waiter};

impl<O: Observer> Forwarder<O> {
    /// Returns the version under which `waiter` continues, in spite of `reply`.
    #[inline]
    pub(super) fn find_successor_target(
        &mut self,
        waiter: &Waiter,
        request: Request<'_>,
        reply: Reply<'_>,
    ) -> Option<Rc<Target>> {
        let arrived_at = match reply {
            Reply::Failure(failure)
                if failure.code == ErrorCode::UnknownFunction
                    && waiter.requester == Requester::DeviceWithVersion
                    && !request.target.has_route() =>
            {
                let Target {
                    function,
                    qualified_version,
                    ..
                } = &**request.target;
                let target = self
                    .fib
                    .find_deployed_target(function.as_bytes(), qualified_version)?;
                return self.fib.select_target(&target, request.params, true).ok();
            }
            _ if waiter.requester != Requester::Device => return None,
            // A status names its version, and its cancellation or submission has taken effect.
            Reply::Status(_) => return None,
            // No node runs a retired version any more, whenever the request has arrived.
            Reply::Failure(failure) if failure.code == ErrorCode::UnknownFunction => Time::MAX,
            _ => waiter.arrived_at,
        };
        (self.fib).find_successor(request.target, request.params, arrived_at)
    }

    /// Moves a request that names no version to the canary if `params` fall in its share, and binds
    /// the versions of its callees.
    #[inline]
    pub(super) fn select_version(
        &mut self,
        now: Time,
        mut incoming: IncomingRequest,
        target: &Rc<Target>,
        params: &[u8],
        out: &mut impl Outbox,
    ) {
        let is_named = incoming.waiter.requester != Requester::Device;
        match self.fib.select_target(target, params, is_named) {
            Ok(selected) => {
                incoming.short_hash = incoming
                    .short_hash
                    .filter(|_| Rc::ptr_eq(&selected, target));
                let target = &selected;
                self.look_up_request(now, incoming, Request { target, params }, out);
            }
            Err(failure) => {
                let failure = self.replier.create_failure(failure.code, failure.message);
                let (request, reply) = (Request { target, params }, Reply::Failure(&failure));
                (self.replier).send_reply(now, incoming.waiter, request, reply, out);
            }
        }
    }
}
