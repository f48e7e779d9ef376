//! Chooses the version of a device's request, once its canonical parameters are known.

use std::rc::Rc;

use nearfield_wire::binding::get_own_version;
use nearfield_wire::link::VersionScope;
use nearfield_wire::{ErrorCode, Failure, Method, Outbox, Time};

use super::Forwarder;
use super::lookup::IncomingRequest;
use crate::Observer;
use crate::replier::{Reply, Request};
use crate::table::sites::SiteRequest;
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
            _ if !request.target.has_route() => {
                let target = self.find_waiter_target(waiter, request.target).ok()??;
                let is_named = waiter.requester != Requester::Device;
                return self
                    .fib
                    .select_target(&target, request.params, is_named)
                    .ok();
            }
            _ if waiter.requester != Requester::Device => return None,
            // A status names its version, and its cancellation or submission has taken effect.
            Reply::Status(_) => return None,
            // No node runs a retired version any more, whenever the request has arrived.
            Reply::Failure(failure) if failure.code == ErrorCode::UnknownFunction => Time::MAX,
            // With `retry_after_ms`, the function itself has failed.
            Reply::Failure(failure)
                if failure.code == ErrorCode::Unavailable
                    && failure.retry_after_ms.is_none()
                    && let Some(target) = self.find_failover_target(waiter, request) =>
            {
                return Some(target);
            }
            _ => waiter.arrived_at,
        };
        (self.fib).find_successor(request.target, request.params, arrived_at)
    }

    /// Looks up `target` again, which had no route when `waiter` arrived.
    pub(super) fn find_waiter_target(
        &self,
        waiter: &Waiter,
        target: &Target,
    ) -> Result<Option<Rc<Target>>, Failure> {
        let device_site = waiter.face.device_site.borrow();
        let request = SiteRequest {
            pattern: Some(&*target.qualified_version).filter(|pattern| !pattern.is_empty()),
            device_site: device_site.as_deref(),
            method: waiter.method,
            has_failed: false,
            has_fresh_versions: self.fib.has_fresh_versions(waiter.arrived_at),
        };
        (self.fib).find_device_target(target.function.as_bytes(), request)
    }

    /// Returns the request's target in another site, if its function has `failover`. A call moves once.
    #[cold]
    fn find_failover_target(
        &mut self,
        waiter: &Waiter,
        request: Request<'_>,
    ) -> Option<Rc<Target>> {
        let Request { target, params } = request;
        let function = target.function.as_bytes();
        let description = self
            .fib
            .find_description((&self.config.site, &target.function))?;
        if target.remote_site.is_some()
            || waiter.method != Method::Call
            || description.get_scope(get_own_version(&target.version)) != VersionScope::Failover
        {
            return None;
        }
        let device_site = waiter.face.device_site.borrow();
        let request = SiteRequest {
            pattern: None,
            device_site: device_site.as_deref(),
            method: Method::Call,
            has_failed: true,
            has_fresh_versions: self.fib.has_fresh_versions(waiter.arrived_at),
        };
        let target = self.fib.find_device_target(function, request).ok()??;
        target.remote_site.as_ref()?;
        self.fib.select_target(&target, params, false).ok()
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
