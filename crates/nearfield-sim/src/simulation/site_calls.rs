//! Calls of the functions with `scope = "site"`. Only its reply tells a call's identity, so they have
//! their own history.

use std::time::Duration;

use nearfield_checker::{
    ExecutionRecord, History, IdentityId, Outcome, RequestRecord, Tolerances, check_history,
};
use nearfield_client::{CallResult, Event, ReplyOrigin, Request};
use nearfield_membership::function::{FunctionConfig, FunctionScope};
use nearfield_wire::binding::get_own_version;
use nearfield_wire::{FunctionName, IdentityRef};

use super::Simulation;
use crate::function::{RunningFunction, VERSIONS, build_request, list_functions, parse_result};
use crate::host::{HostId, Input};
use crate::trace::trace;

pub const FIRST_SITE_CALL_ID: u64 = 3 << 32;
pub const LOCAL_FUNCTION: &str = "/simulated/local";
pub const FAILOVER_FUNCTION: &str = "/simulated/failover";
const RUNTIME: Duration = Duration::from_millis(20);

pub struct SiteCall {
    pub request: Request,
    pub has_failover: bool,
    pub device_site: usize,
    /// The index of the result's site, and that of its version in `VERSIONS`.
    pub origin: Option<(usize, usize)>,
    /// The replies that other edge routers still owe.
    resend_count: u32,
}

#[derive(Default)]
pub struct SiteCalls {
    /// Indexed like the requests of `history`, until the check sorts those.
    pub calls: Vec<SiteCall>,
    pub history: History,
}

pub fn list_site_functions() -> Vec<FunctionConfig> {
    let declare_function = |name: &str, version: &str| FunctionConfig {
        name: name.parse().expect("the name is valid"),
        version: version.into(),
        scope: FunctionScope::Site,
        failover: name == FAILOVER_FUNCTION,
        ..list_functions(None).swap_remove(0)
    };
    let versions = VERSIONS.map(|version| declare_function(FAILOVER_FUNCTION, version));
    let local_function = declare_function(LOCAL_FUNCTION, VERSIONS[0]);
    versions.into_iter().chain([local_function]).collect()
}

fn find_version_index(version: &str) -> usize {
    let index = (VERSIONS.iter()).position(|label| *label == get_own_version(version));
    index.expect("the version is declared")
}

impl Simulation {
    pub fn start_site_call(
        &mut self,
        device: HostId,
        has_failover: bool,
        serial_number: usize,
        deadline: Duration,
    ) {
        let function = [LOCAL_FUNCTION, FAILOVER_FUNCTION][usize::from(has_failover)];
        let request = build_request(function, serial_number, RUNTIME).with_deadline(deadline);
        let id = FIRST_SITE_CALL_ID + self.site_calls.calls.len() as u64;
        trace!(
            self,
            "call {id} of {function} from {}", self.peers[device].name
        );
        let device_site = self.network.host_sites[device];
        let identity = IdentityId {
            params_sha256: request.get_params_sha256(),
            function: self.number_identity(request.get_function(), (device_site, 0)),
        };
        let sent_us = self.timeline.get_microseconds();
        let deadline_us = sent_us + deadline.as_micros() as u64;
        let record = RequestRecord::new(identity, device as u32, sent_us, deadline_us);
        self.site_calls.history.requests.push(record);
        self.site_calls.calls.push(SiteCall {
            request: request.clone(),
            has_failover,
            device_site,
            origin: None,
            resend_count: 0,
        });
        self.workload.unfinished_count += 1;
        let request = request.into();
        self.push_input(device, Input::Call { id, request });
    }

    /// Returns the number under which the checker knows one version of `function` in one site.
    fn number_identity(&self, function: &FunctionName, (site, version): (usize, usize)) -> u16 {
        let site = if self.scenario.drops_sites { 0 } else { site };
        let has_failover = function.to_string() == FAILOVER_FUNCTION;
        ((site * VERSIONS.len() + version) * 2 + usize::from(has_failover)) as u16
    }

    /// Makes the result of a site-scoped function tell the site of `host`, whatever `identity` names.
    pub fn record_site_execution(
        &mut self,
        host: HostId,
        identity: IdentityRef<'_>,
        function: &mut RunningFunction,
    ) {
        let name = nearfield_wire::format_name(identity.function);
        if ![LOCAL_FUNCTION, FAILOVER_FUNCTION].contains(&&*name) {
            return;
        }
        let version = find_version_index(&String::from_utf8_lossy(identity.version));
        let name = name.parse().expect("the name is valid");
        function.identity.function =
            self.number_identity(&name, (self.network.host_sites[host], version));
        let record = ExecutionRecord {
            identity: function.identity,
            execution_id: function.execution_id,
            process: self.get_process_id(host),
            started_us: self.timeline.get_microseconds(),
        };
        (self.site_calls.history.executions.get_or_insert_default()).push(record);
    }

    /// Returns `event` unless it belongs to one of these calls.
    pub fn record_site_event(&mut self, event: Event) -> Option<Event> {
        let (Event::Progress { id, .. }
        | Event::Reply { id, .. }
        | Event::Overdue { id, .. }
        | Event::Resent { id }
        | Event::ExtraReply { id }
        | Event::RejectedResult { id }) = event;
        let Some(index) = id
            .checked_sub(FIRST_SITE_CALL_ID)
            .map(|index| index as usize)
        else {
            return Some(event);
        };
        let call = &mut self.site_calls.calls[index];
        let record = &mut self.site_calls.history.requests[index];
        match event {
            Event::Progress { progress, .. } => {
                record.record_progress((self.timeline.now - progress.age).as_nanos() / 1_000)
            }
            Event::Overdue { .. } => unreachable!("simulated devices have no deadline_grace"),
            Event::Resent { .. } => call.resend_count += 1,
            Event::ExtraReply { .. } if call.resend_count > 0 => call.resend_count -= 1,
            Event::ExtraReply { .. } => record.duplicate_reply_count += 1,
            Event::RejectedResult { .. } => record.rejected_result_count += 1,
            Event::Reply { reply, origin, .. } => {
                call.resend_count += u32::from(origin != ReplyOrigin::Network);
                trace!(
                    self,
                    "call {id} ends: {:?}",
                    reply.as_ref().map(|result| &result.version)
                );
                let outcome = match reply {
                    Ok(result) => self.record_site_result(index, &result),
                    Err(failure) => Outcome::Failure(failure.code),
                };
                let now_us = self.timeline.get_microseconds();
                self.site_calls.history.requests[index].record_reply(now_us, outcome);
                self.workload.unfinished_count -= 1;
            }
        }
        None
    }

    fn record_site_result(&mut self, index: usize, result: &CallResult) -> Outcome {
        let site = (0..self.scenario.site_count)
            .find(|site| result.get_site() == Some(&self.scenario.format_site(*site)))
            .unwrap_or_else(|| panic!("P1: version {} names no site", result.version));
        let origin = (site, find_version_index(&result.version));
        let function = self.number_identity(&result.function, origin);
        let call = &mut self.site_calls.calls[index];
        assert!(
            call.has_failover || site == call.device_site,
            "a device of site {} got {} without `failover`",
            call.device_site,
            result.version
        );
        call.origin = Some(origin);
        let identity = &mut self.site_calls.history.requests[index].identity;
        identity.function = function;
        Outcome::Result(parse_result(*identity, &call.request, &result.content))
    }

    /// Checks P1 to P5 for each identity, which includes the site.
    pub fn check_site_promises(&mut self) {
        let history = &mut self.site_calls.history;
        history.exits.clone_from(&self.recorder.history.exits);
        let mut tolerances = Tolerances::default();
        tolerances.early_notice_us += self.recorder.max_progress_delay.as_micros() as u64;
        let verdict = check_history(history, &tolerances);
        assert!(verdict.is_clean(), "{verdict}");
    }
}
