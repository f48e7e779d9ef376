//! One term of leadership: answers the compute nodes and schedules proposals.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nearfield_wire::Time;

use super::age_clock::{AgeClock, AgeReports};
use super::observations::Observations;
use super::proposals::Proposals;
use super::protocol_versions::ProtocolVersions;
use super::reconfiguration::Reconfigurator;
use super::recovery::Context;
use super::registrations::Registrations;
use super::rollouts::{ReadinessReports, advance_rollouts};
use super::verification::Verification;
use super::{Actions, Command, ControllerAction, Operation, incarnations, witnesses};
use crate::lease::Grantor;
use crate::map::Draft;
use crate::*;

/// The longest time between two quorum confirmations, and between two planning passes.
const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// How long a renewal waits to share a quorum confirmation, unless its holder has no lease.
const RENEWAL_BATCH_DELAY: Duration = Duration::from_millis(100);
/// How long an event waits to share a planning pass.
const PLAN_BATCH_DELAY: Duration = Duration::from_millis(1);
/// The same for the reports about rollouts, which every node sends.
const REPORT_BATCH_DELAY: Duration = Duration::from_millis(20);
/// Each node applies and syncs every map version, at a cost that grows with the map. So versions
/// are on average this far apart per compute node, up to `TICK_INTERVAL`, and changes share them.
/// See `journal/zone-loss.md`.
const VERSION_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);
/// The number of versions that need no interval after a quiet period, as for one node's restart.
const VERSION_BURST_COUNT: u32 = 8;
/// When a proposal or a quorum confirmation is considered lost.
const LOG_TIMEOUT: Duration = Duration::from_secs(2);
/// The shortest election timeout of the log. No other leader is elected this soon after a confirmation.
const MIN_ELECTION_DELAY: Duration = Duration::from_millis(600);

/// What the process has heard from its peers, also before this term.
pub(super) struct PeerReports<'a> {
    pub verification: &'a Verification,
    pub protocol_versions: &'a ProtocolVersions,
    pub ages: &'a AgeReports,
}

#[derive(Clone, Debug)]
pub(super) struct Leader {
    branch: BranchId,
    grantor: Grantor,
    observations: Observations,
    reconfigurator: Reconfigurator,
    /// The names of the nodes that receive every delta.
    subscribers: BTreeSet<String>,
    registrations: Registrations,
    operations: Vec<Operation>,
    proposals: Proposals,
    readiness: ReadinessReports,
    age_clock: AgeClock,
    unpublished_controllers: Option<BTreeMap<String, String>>,
    /// The start of the latest successful quorum confirmation.
    confirmed_at: Option<Time>,
    /// The start of the running quorum confirmation, which is also its identifier.
    confirming_since: Option<Time>,
    next_confirmation_at: Time,
    proposed_at: Option<Time>,
    next_plan_at: Time,
    /// The earliest proposal that the rate of versions allows.
    next_version_at: Time,
}

impl Leader {
    pub fn new(now: Time, branch: BranchId) -> Self {
        Self {
            branch,
            grantor: Grantor::new(now),
            observations: Observations::new(now),
            reconfigurator: Reconfigurator::default(),
            subscribers: BTreeSet::new(),
            registrations: Registrations::default(),
            operations: Vec::new(),
            proposals: Proposals::default(),
            readiness: ReadinessReports::default(),
            age_clock: AgeClock::new(branch),
            unpublished_controllers: None,
            confirmed_at: None,
            confirming_since: None,
            next_confirmation_at: now,
            proposed_at: None,
            next_plan_at: now,
            next_version_at: Time::ZERO,
        }
    }

    /// Returns whether the map includes every earlier term.
    pub fn is_map_current(&self) -> bool {
        self.confirmed_at.is_some()
    }

    /// Returns whether no later term can have committed a version.
    pub fn has_recent_quorum(&self, now: Time) -> bool {
        self.confirmed_at
            .is_some_and(|confirmed_at| now < confirmed_at + MIN_ELECTION_DELAY)
    }

    pub fn get_observations(&self) -> &Observations {
        &self.observations
    }

    pub fn get_readiness(&self) -> &ReadinessReports {
        &self.readiness
    }

    pub fn handle_peer_down(&mut self, name: &str) {
        self.subscribers.remove(name);
        self.registrations.handle_peer_down(name);
    }

    pub fn submit_operation(&mut self, now: Time, operation: Operation) {
        self.operations.retain(|queued| *queued != operation);
        self.operations.push(operation);
        self.schedule_plan(now);
    }

    pub fn publish_controllers(&mut self, now: Time, addresses: BTreeMap<String, String>) {
        self.unpublished_controllers = Some(addresses);
        self.schedule_plan(now);
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        from: &str,
        message: ControlMessage,
        map: &Arc<ClusterMap>,
        out: &mut Actions,
    ) {
        let is_sender = |incarnation: Incarnation| {
            map.is_named(incarnation.node, from) && map.is_live(incarnation)
        };
        match message {
            ControlMessage::Register(registration) if registration.descriptor.name == from => {
                if self
                    .registrations
                    .handle_registration(now, *registration, map, out)
                {
                    self.subscribers.insert(from.to_owned());
                } else {
                    self.schedule_plan(now);
                }
            }
            ControlMessage::Heartbeat(heartbeat) if is_sender(heartbeat.request.holder) => {
                let is_new_subscriber =
                    !self.subscribers.contains(from) && self.subscribers.insert(from.to_owned());
                if heartbeat.needs_snapshot
                    || is_new_subscriber && heartbeat.map_position.version != map.get_version()
                {
                    out.send(from, ControlMessage::Snapshot(Arc::clone(map)));
                }
                self.handle_heartbeat(now, &heartbeat, map);
            }
            ControlMessage::Proposals(proposals)
                if map.find_node(from).is_some_and(|node| !node.is_witness) =>
            {
                let have_changed = self.proposals.record_proposals(now, from, proposals);
                if have_changed {
                    self.schedule_plan(now);
                }
            }
            ControlMessage::RolloutReports {
                reporter,
                reports,
                first_map_version,
            } if is_sender(reporter) => {
                self.readiness
                    .record_reports(now, reporter, first_map_version, reports);
                self.schedule_plan(now + REPORT_BATCH_DELAY);
            }
            ControlMessage::Steps { reporter, steps } if is_sender(reporter) => {
                self.reconfigurator.record_steps(reporter, &steps, map);
                self.schedule_plan(now);
            }
            ControlMessage::AgeSynced { reporter, counter } if is_sender(reporter) => {
                self.age_clock.record_sync(now, reporter.node, counter, map);
            }
            _ => {}
        }
    }

    fn handle_heartbeat(&mut self, now: Time, heartbeat: &Heartbeat, map: &ClusterMap) {
        let sender = heartbeat.request.holder;
        self.grantor
            .handle_request(now, heartbeat.request, heartbeat.map_position.version, map);
        for holder in &heartbeat.refusals {
            self.grantor.handle_refusal(*holder, sender, map);
        }
        self.reconfigurator
            .record_steps(sender, &heartbeat.steps, map);
        if self.observations.record_heartbeat(now, heartbeat) {
            self.schedule_plan(now);
        }
        let confirm_at = if heartbeat.has_lease {
            now + RENEWAL_BATCH_DELAY
        } else {
            now
        };
        self.next_confirmation_at = self.next_confirmation_at.min(confirm_at);
    }

    pub fn handle_quorum_confirmed(
        &mut self,
        now: Time,
        id: u64,
        map: &ClusterMap,
        is_map_verified: bool,
        out: &mut Actions,
    ) {
        if self.confirming_since == Some(Time::from_nanos(id)) {
            self.confirmed_at = self.confirming_since;
            // The silence of nodes that this leader does not answer must not count against them.
            if is_map_verified {
                self.observations.record_quorum(now);
                self.registrations
                    .send_refusals(Time::from_nanos(id), map, out);
            }
            self.end_confirmation(now, is_map_verified, map, out);
        }
    }

    fn end_confirmation(
        &mut self,
        now: Time,
        is_confirmed: bool,
        map: &ClusterMap,
        out: &mut Actions,
    ) {
        self.confirming_since = None;
        for request in self.grantor.end_confirmation(is_confirmed, map) {
            let renewal = ControlMessage::Renewal {
                request,
                map_version: map.get_version(),
                age_reading: self.age_clock.read_clock(now, map),
            };
            out.send(&map[request.holder.node].name, renewal);
        }
    }

    pub fn handle_commit(
        &mut self,
        now: Time,
        delta: &Arc<MapDelta>,
        previous_map: &ClusterMap,
        map: &Arc<ClusterMap>,
        out: &mut Actions,
    ) {
        let previous_nodes = delta
            .nodes
            .iter()
            .filter_map(|node| previous_map.get_node(node.id));
        for record in previous_nodes.flat_map(|node| &node.records) {
            if map.is_dead(record.incarnation) {
                self.grantor.handle_death(now, record.incarnation);
            }
        }
        for name in &self.subscribers {
            out.send(name, ControlMessage::Delta(Arc::clone(delta)));
        }
        self.subscribers
            .extend(self.registrations.handle_commit(map, out));
        self.proposed_at = None;
        self.age_clock.handle_commit(now);
        let interval = TICK_INTERVAL.min(VERSION_INTERVAL_PER_NODE * map.get_nodes().len() as u32);
        self.next_version_at =
            (self.next_version_at).max(now - interval * VERSION_BURST_COUNT) + interval;
        self.schedule_plan(now);
    }

    pub fn handle_age_commit(&mut self, now: Time, counter: AgeCounter, out: &mut Actions) {
        self.age_clock.handle_commit(now);
        self.broadcast_age(counter, out);
    }

    fn broadcast_age(&self, counter: AgeCounter, out: &mut Actions) {
        for name in &self.subscribers {
            out.send(name, ControlMessage::Age(counter));
        }
    }

    pub fn handle_timeout(
        &mut self,
        now: Time,
        map: &ClusterMap,
        settings: &ControlSettings,
        reports: PeerReports,
        out: &mut Actions,
    ) {
        let verification = reports.verification;
        if now >= self.get_confirmation_deadline() {
            self.end_confirmation(now, false, map, out);
            self.grantor.begin_confirmation();
            self.confirming_since = Some(now);
            self.next_confirmation_at = now + TICK_INTERVAL;
            out.0
                .push_back(ControllerAction::ConfirmQuorum(now.as_nanos()));
        }
        let may_advance_age = || {
            self.confirmed_at
                .is_some_and(|time| now < time + LOG_TIMEOUT)
                && verification.find_problem(Some(map)).is_none()
        };
        let reading = (self.age_clock.take_reading(now, map)).filter(|_| may_advance_age());
        let command = self.age_clock.take_proposal(now, map, may_advance_age);
        if let Some(counter) = reading {
            self.broadcast_age(counter, out);
        }
        out.0.extend(command.map(ControllerAction::Propose));
        if now >= self.get_plan_deadline() {
            self.next_plan_at = now + TICK_INTERVAL;
            let mut draft = Draft::new(map);
            match verification.find_problem(Some(map)) {
                None => {
                    draft.skip_versions_after_upgrade();
                    self.plan_changes(now, settings, verification, &mut draft);
                    reports.protocol_versions.plan_version(&mut draft);
                    self.age_clock.plan_age(now, reports.ages, &mut draft);
                }
                // The nodes may not know this controller's address yet, or be lost for good.
                Some(MapProblem::Unconfirmed { .. }) => {
                    (self.operations)
                        .retain(|operation| matches!(operation, Operation::Remove { .. }));
                    self.apply_operations(&mut draft)
                }
                Some(_) => self.operations.clear(),
            }
            let delta = draft.into_delta(self.branch);
            self.proposed_at = delta.is_some().then_some(now);
            out.0.extend(
                delta.map(|delta| ControllerAction::Propose(Command::Update(Arc::new(delta)))),
            );
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.get_confirmation_deadline()
            .min(self.get_plan_deadline())
            .min(self.age_clock.poll_timeout())
    }

    fn get_confirmation_deadline(&self) -> Time {
        self.confirming_since
            .map_or(self.next_confirmation_at, |started_at| {
                started_at + LOG_TIMEOUT
            })
    }

    fn get_plan_deadline(&self) -> Time {
        match self.proposed_at {
            _ if !self.is_map_current() => Time::MAX,
            Some(proposed_at) => proposed_at + LOG_TIMEOUT,
            None => self.next_plan_at.max(self.next_version_at),
        }
    }

    fn schedule_plan(&mut self, earliest: Time) {
        self.next_plan_at = self.next_plan_at.min(earliest + PLAN_BATCH_DELAY);
    }

    fn apply_operations(&mut self, draft: &mut Draft) {
        if let Some(addresses) = self.unpublished_controllers.take() {
            draft.set_controllers(addresses);
        }
        self.operations
            .drain(..)
            .for_each(|operation| operation.apply_to(draft));
    }

    /// Computes the next version of the map.
    fn plan_changes(
        &mut self,
        now: Time,
        settings: &ControlSettings,
        verification: &Verification,
        draft: &mut Draft,
    ) {
        let map = draft.get_base();
        self.registrations.plan_incarnations(draft);
        let confirmed_dead =
            Vec::from_iter(
                self.operations
                    .iter()
                    .filter_map(|operation| match operation {
                        Operation::ConfirmDead { node } => Some(map.find_node(node)?.id),
                        _ => None,
                    }),
            );
        self.proposals.plan_versions(now, draft);
        self.apply_operations(draft);
        advance_rollouts(now, &mut self.readiness, draft);
        self.observations.refresh(now, map);
        incarnations::update_liveness(
            now,
            &self.observations,
            &self.grantor,
            &confirmed_dead,
            draft,
        );
        witnesses::assign_witnesses(&self.grantor, draft);
        self.reconfigurator.plan_copysets(
            &Context {
                now,
                settings,
                observations: &self.observations,
                verification,
            },
            draft,
        );
    }
}
