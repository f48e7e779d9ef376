//! Continues a lookup or a cancellation in the function's home.
//!
//! Without a version it covers the pending work of every version. If the active one has `scope = "site"`,
//! the device's jobs of earlier versions are in another site. The edge router names each of that home's
//! versions in turn, since the home's own devices may have jobs with the same parameters.

use std::rc::Rc;

use nearfield_wire::binding::{get_binding, get_own_version, get_site};
use nearfield_wire::link::{RequestState, StatusReply};
use nearfield_wire::{ErrorCode, InterestFlags, Outbox, Time};

use super::Forwarder;
use crate::Observer;
use crate::replier::{Reply, Request};
use crate::table::target::Target;
use crate::table::waiter::{HomeSearch, Requester, Waiter};

impl<O: Observer> Forwarder<O> {
    /// Returns the version under which `waiter` continues its search after `reply`.
    #[inline]
    pub(super) fn continue_home_search(
        &mut self,
        waiter: &mut Waiter,
        request: Request<'_>,
        reply: Reply<'_>,
    ) -> Option<Rc<Target>> {
        if waiter.method.may_start_work() || waiter.requester == Requester::Router {
            return None;
        }
        let Request { target, params } = request;
        let previous = waiter.take_home_search();
        let label = previous.as_ref().map(|_| get_own_version(&target.version));
        let mut search = match previous {
            Some(search) => search,
            None if waiter.requester == Requester::Device => Box::new(HomeSearch {
                first_site: get_site(&target.version)?.into(),
                cancelled_version: None,
            }),
            None => return None,
        };
        let is_cancelled =
            matches!(reply, Reply::Status(status) if status.state == RequestState::Cancelled);
        if let (Reply::Status(StatusReply { version, .. }), true) = (reply, is_cancelled) {
            let version = Some(version).filter(|version| !version.is_empty());
            (search.cancelled_version)
                .get_or_insert_with(|| version.unwrap_or(&target.qualified_version).into());
        }
        let is_unfinished = is_cancelled
            || match label {
                Some(_) => lacks_pending_work(reply),
                None => {
                    matches!(reply, Reply::Failure(failure) if failure.code == ErrorCode::NotFound)
                }
            };
        if !is_unfinished {
            return None;
        }
        let Some(next) = self.fib.find_home_target(target, &search.first_site, label) else {
            if label.is_some() {
                waiter.set_home_search(search);
            }
            return None;
        };
        let bound = self.fib.select_target(&next, params, true);
        // Only the nodes know under which versions of its callees a job was accepted.
        let has_callees = (bound.as_ref()).map_or(true, |bound| {
            !get_binding(bound.version.as_bytes()).is_empty()
        });
        waiter.flags.set(InterestFlags::ANY_VERSION, has_callees);
        waiter.requester = Requester::DeviceWithVersion;
        waiter.set_home_search(search);
        Some(bound.unwrap_or(next))
    }

    /// Answers `waiter`, whose `search` has found no more pending work.
    #[cold]
    pub(super) fn finish_home_search(
        &mut self,
        now: Time,
        waiter: Waiter,
        search: &HomeSearch,
        request: Request<'_>,
        out: &mut impl Outbox,
    ) {
        let message = "the request has no saved outcome, and is neither queued nor running";
        let failure = self.replier.create_failure(ErrorCode::NotFound, message);
        let reply =
            (search.cancelled_version.as_deref()).map_or(Reply::Failure(&failure), |version| {
                Reply::Status(StatusReply {
                    token: 0,
                    state: RequestState::Cancelled,
                    fraction: None,
                    version,
                })
            });
        self.replier.send_reply(now, waiter, request, reply, out);
    }
}

/// For a reply of the home. The outcome of a superseded version answers no request without a version, and
/// site-scoped work there belongs to the home's own devices.
fn lacks_pending_work(reply: Reply<'_>) -> bool {
    match reply {
        Reply::Result(..) => true,
        Reply::Status(status) => get_site(status.version).is_some(),
        Reply::Failure(failure) => matches!(
            failure.code,
            ErrorCode::NotFound
                | ErrorCode::UnknownFunction
                | ErrorCode::FunctionError
                | ErrorCode::AttemptsExhausted
        ),
    }
}
