//! Continues a lookup or a cancellation in the function's home.
//!
//! Without a version it covers the pending work of every version. If the active one has `scope = "site"`,
//! the device's jobs of earlier versions are in another site. The edge router names each of that home's
//! versions in turn, since the home's own devices may have jobs with the same parameters.
//! For that reason a cancellation there always names one binding, which a lookup has found.

use std::rc::Rc;

use nearfield_wire::binding::{get_binding, get_own_version, get_site};
use nearfield_wire::link::{RequestState, StatusReply};
use nearfield_wire::{ErrorCode, InterestFlags, Method, Outbox, Time};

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
        let target = request.target;
        let mut search = match waiter.take_home_search() {
            Some(search) => search,
            None if waiter.requester == Requester::Device => Box::new(HomeSearch {
                first_site: get_site(&target.version)?.into(),
                ..HomeSearch::default()
            }),
            None => return None,
        };
        let was_looking_up = std::mem::take(&mut search.is_looking_up);
        if was_looking_up {
            waiter.method = Method::Cancel;
        }
        let found_version = match reply {
            Reply::Status(status) if status.version.is_empty() => Some(&*target.qualified_version),
            Reply::Status(status) => Some(status.version),
            _ => None,
        };
        let is_cancelled =
            matches!(reply, Reply::Status(status) if status.state == RequestState::Cancelled);
        if is_cancelled && search.cancelled_version.is_none() {
            search.cancelled_version = found_version.map(String::from);
        }
        let is_unfinished = match (&search.label, reply) {
            (_, Reply::Status(_)) if is_cancelled || was_looking_up => true,
            (Some(_), _) => lacks_pending_work(reply),
            (None, Reply::Failure(failure)) => failure.code == ErrorCode::NotFound,
            (None, _) => false,
        };
        if !is_unfinished {
            return None;
        }
        let next = if was_looking_up {
            let is_new = |version: &&str| {
                get_site(version).is_none()
                    && !search.found_versions.iter().any(|found| found == version)
            };
            found_version.filter(is_new).and_then(|version| {
                search.found_versions.push(version.into());
                self.fib
                    .find_target(target.function.as_bytes(), version.as_bytes())
            })
        } else {
            search.is_looking_up = search.lookup_target.is_some();
            search.lookup_target.clone()
        };
        let (next, includes_other_versions) = match next {
            Some(next) => (next, search.is_looking_up),
            None => {
                let Some((next, has_callees)) = self.advance_home_search(&mut search, request)
                else {
                    if search.label.is_none() {
                        search.silent_home =
                            Some(self.fib.find_silent_home(&target.function)?.into());
                    }
                    waiter.set_home_search(search);
                    return None;
                };
                let is_cancellation = waiter.method == Method::Cancel;
                search.lookup_target = (has_callees && is_cancellation).then(|| next.clone());
                (next, has_callees && !is_cancellation)
            }
        };
        if search.is_looking_up {
            waiter.method = Method::Lookup;
        }
        (waiter.flags).set(InterestFlags::ANY_VERSION, includes_other_versions);
        waiter.requester = Requester::DeviceWithVersion;
        waiter.set_home_search(search);
        Some(next)
    }

    /// Moves `search` to the home's next version. Returns its target, and whether it has callees: only the nodes
    /// know under which of their versions a job was accepted.
    fn advance_home_search(
        &mut self,
        search: &mut HomeSearch,
        Request { target, params }: Request<'_>,
    ) -> Option<(Rc<Target>, bool)> {
        let next =
            (self.fib).find_home_target(target, &search.first_site, search.label.as_deref())?;
        search.label = Some(get_own_version(&next.version).into());
        let bound = self.fib.select_target(&next, params, true);
        let has_callees = (bound.as_ref()).map_or(true, |bound| {
            !get_binding(bound.version.as_bytes()).is_empty()
        });
        Some((bound.unwrap_or(next), has_callees))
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
        if let Some(site) = &search.silent_home {
            let message =
                format!("the request may be pending in site {site}, which is unreachable");
            let failure = self.replier.create_failure(ErrorCode::Unavailable, message);
            return (self.replier).send_reply(now, waiter, request, Reply::Failure(&failure), out);
        }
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
