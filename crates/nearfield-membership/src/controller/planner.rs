//! A leader's decisions about copysets, without leases, timers or a log, for model checks.

use std::sync::Arc;
use std::time::Duration;

use nearfield_wire::Time;

use super::observations::Observations;
use super::reconfiguration::Reconfigurator;
use super::recovery::Context;
use super::registrations::add_incarnation;
use super::verification::Verification;
use crate::disk_position::DiskPosition;
use crate::map::*;
use crate::{ControlSettings, Heartbeat, LeaseRequest, LifecycleState, Operation, Registration};

/// The seconds at which responsive nodes have sent heartbeats. By the last, every delay has passed.
const HEARTBEAT_SECONDS: [u64; 3] = [2, 4, 6];

/// One controller process. Each change commits at once, as one map version.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Planner {
    map: Arc<ClusterMap>,
    branch: BranchId,
    verification: Verification,
    reconfigurator: Reconfigurator,
}

impl Planner {
    /// Creates a process that has just generated the first version, `map`.
    pub fn bootstrap(map: Arc<ClusterMap>) -> Self {
        let mut planner = Self::restart(map, BranchId(1));
        planner.verification.created_cluster_id = Some(planner.map.get_cluster_id());
        planner
    }

    /// Creates a process whose disk holds `map`, and whose versions are on `branch`.
    pub fn restart(map: Arc<ClusterMap>, branch: BranchId) -> Self {
        Self {
            map,
            branch,
            verification: Verification::default(),
            reconfigurator: Reconfigurator::default(),
        }
    }

    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// Records the `position` in a heartbeat, or with `is_from_disk` in a registration.
    pub fn record_position(
        &mut self,
        name: &str,
        position: Option<MapPosition>,
        is_from_disk: bool,
    ) {
        let position = position.map(|map| DiskPosition {
            map,
            outcomes: None,
        });
        self.verification
            .record_position(name, position, is_from_disk);
    }

    /// Returns whether the process may renew leases and change the map.
    pub fn is_map_confirmed(&self) -> bool {
        self.verification.find_problem(Some(&self.map)).is_none()
    }

    pub fn register_nodes(&mut self, registrations: &[Registration]) {
        self.commit_draft(|_, draft| {
            (registrations.iter()).for_each(|registration| add_incarnation(registration, draft))
        });
    }

    pub fn declare_dead(&mut self, incarnations: &[Incarnation]) {
        self.commit_draft(|_, draft| {
            (incarnations.iter()).for_each(|incarnation| draft.declare_dead(*incarnation))
        });
    }

    pub fn apply_operation(&mut self, operation: &Operation) {
        self.commit_draft(|_, draft| operation.apply_to(draft));
    }

    /// Runs one planning pass, in which only the incarnations in `reports` are responsive.
    /// The disk of `full_node` is too full to receive shards.
    pub fn plan_copysets(
        &mut self,
        reports: &[(Incarnation, Vec<Step>)],
        full_node: Option<NodeId>,
    ) {
        let mut observations = Observations::new(Time::ZERO);
        observations.refresh(Time::ZERO, &self.map);
        let mut now = Time::ZERO;
        for seconds in HEARTBEAT_SECONDS {
            now = Time::ZERO + Duration::from_secs(seconds);
            observations.record_quorum(now);
            for (holder, _) in reports {
                let heartbeat = self.create_heartbeat(*holder, full_node == Some(holder.node));
                observations.record_heartbeat(now, &heartbeat);
            }
        }
        for (reporter, steps) in reports {
            self.reconfigurator
                .record_steps(*reporter, steps, &self.map);
        }
        self.commit_draft(|planner, draft| {
            let context = Context {
                now,
                settings: &ControlSettings {
                    repair_delay: now - Time::ZERO,
                    ..ControlSettings::default()
                },
                observations: &observations,
                verification: &planner.verification,
            };
            planner.reconfigurator.plan_copysets(&context, draft)
        });
    }

    fn create_heartbeat(&self, holder: Incarnation, is_copy_stalled: bool) -> Heartbeat {
        Heartbeat {
            request: LeaseRequest {
                holder,
                sent_at_nanos: 0,
            },
            has_lease: true,
            map_position: self.map.get_position(),
            outcome_position: None,
            needs_snapshot: false,
            intent: LifecycleState::Serve,
            has_work: false,
            has_runs: false,
            refusals: Vec::new(),
            steps: Vec::new(),
            is_copy_stalled,
            age_report: None,
        }
    }

    fn commit_draft(&mut self, edit: impl FnOnce(&mut Self, &mut Draft)) {
        let base = Arc::clone(&self.map);
        let mut draft = Draft::new(&base);
        edit(self, &mut draft);
        if let Some(delta) = draft.into_delta(self.branch) {
            Arc::make_mut(&mut self.map)
                .apply_delta(&delta)
                .expect("a draft's delta follows its base");
        }
    }
}
