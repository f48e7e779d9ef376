//! The demand for one function on this node, and its surveys.

use std::time::Duration;

use nearfield_wire::{FaceId, Key, Time};

use super::plan::{compute_horizon, plan_workers, select_node};
use crate::peer_message::PoolReport;

/// Work stealing has had time to remove a backlog of this age.
const MIN_BACKLOG_AGE: Duration = Duration::from_millis(50);

const SURVEY_INTERVAL: Duration = Duration::from_millis(250);

/// Other nodes' surveys postpone a node's own up to this interval. Its answers may not reach them.
const MAX_SURVEY_INTERVAL: Duration = Duration::from_secs(2);

/// A survey leaves out the peers that have not answered by then.
const SURVEY_TIMEOUT: Duration = Duration::from_millis(250);

/// A queue that has not moved for this long gets another worker, although the plan has enough. The
/// others may hang, wait for this queue, or be unable to take its jobs.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// For this many horizons after growth has ended, the queue may still hold what has arrived during it.
const DRAIN_HORIZON_COUNT: u32 = 4;

/// The workers of one function on this node that are not ready.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PoolState {
    pub starting_count: u32,
    /// How many more [`Action::StartWorkers`](crate::Action::StartWorkers) can start.
    pub startable_count: u32,
    /// How long the last start took.
    pub startup_duration: Duration,
    /// The node then starts only a function's first worker, and only if no other node can.
    pub is_memory_short: bool,
}

#[derive(Debug)]
struct Survey {
    deadline: Time,
    pending_faces: Vec<FaceId>,
    reports: Vec<(FaceId, PoolReport)>,
}

/// What a survey concludes.
pub(super) struct Plan {
    pub own_count: u32,
    pub peer_counts: Vec<(FaceId, u32)>,
    /// Some node is starting a worker, or could.
    pub can_grow: bool,
}

/// The demand for one function on this node.
#[derive(Debug, Default)]
pub(super) struct Pool {
    pub state: PoolState,
    pub rank: u64,
    jobs_per_second: f64,
    last_arrival_at: Time,
    /// The jobs that have found no worker in time since the last report.
    missed_count: u32,
    survey: Option<Survey>,
    last_survey_at: Time,
    next_survey_at: Time,
    /// The last plan could not add a worker, and is valid until then.
    exhausted_until: Time,
    /// The backlog of the last growth may last until then.
    draining_until: Time,
    /// The head of the queue, and since when surveys have found it there while no worker was starting.
    stall: Option<(Key, Time)>,
}

impl Pool {
    pub fn record_arrival(&mut self, now: Time) {
        let horizon = compute_horizon(self.state.startup_duration);
        self.jobs_per_second = self.compute_arrival_rate(now) + horizon.as_secs_f64().recip();
        self.last_arrival_at = now;
    }

    pub fn compute_arrival_rate(&self, now: Time) -> f64 {
        let horizon = compute_horizon(self.state.startup_duration);
        self.jobs_per_second * (-(now - self.last_arrival_at).div_duration_f64(horizon)).exp()
    }

    pub fn record_miss(&mut self) {
        self.missed_count += 1;
    }

    pub fn take_missed_count(&mut self) -> u32 {
        std::mem::take(&mut self.missed_count)
    }

    /// Returns whether a longer queue would get more workers on some node, or recently would have.
    pub fn has_extended_queue(&self, now: Time) -> bool {
        now >= self.exhausted_until || now < self.draining_until
    }

    /// Adopts the conclusion of a survey by any node.
    pub fn record_plan(&mut self, now: Time, can_grow: bool) {
        self.exhausted_until = now + MAX_SURVEY_INTERVAL * u32::from(!can_grow);
        if can_grow {
            let horizon = compute_horizon(self.state.startup_duration);
            self.draining_until = now + horizon * DRAIN_HORIZON_COUNT;
        }
        let latest_time = self.last_survey_at + MAX_SURVEY_INTERVAL;
        self.next_survey_at = latest_time.min(now + SURVEY_INTERVAL);
    }

    /// Returns when the open survey ends, or else when the next one is due.
    pub fn find_due_time(&self, backlog_start: Option<Time>) -> Option<Time> {
        match &self.survey {
            Some(survey) if survey.pending_faces.is_empty() => Some(Time::ZERO),
            Some(survey) => Some(survey.deadline),
            None if self.missed_count > 0 => Some(self.next_survey_at),
            None => Some(self.next_survey_at.max(backlog_start? + MIN_BACKLOG_AGE)),
        }
    }

    pub fn has_survey(&self) -> bool {
        self.survey.is_some()
    }

    pub fn begin_survey(&mut self, now: Time, peers: Vec<FaceId>) {
        self.last_survey_at = now;
        self.survey = Some(Survey {
            deadline: now + SURVEY_TIMEOUT,
            pending_faces: peers,
            reports: Vec::new(),
        });
    }

    /// `report` is `None` if the peer does not serve the version.
    pub fn record_answer(&mut self, face: FaceId, report: Option<PoolReport>) {
        if let Some(survey) = &mut self.survey
            && let Some(position) = survey.pending_faces.iter().position(|other| *other == face)
        {
            survey.pending_faces.swap_remove(position);
            survey.reports.extend(report.map(|report| (face, report)));
        }
    }

    /// `queue_head` is the function's next job on this node.
    pub fn end_survey(
        &mut self,
        now: Time,
        own_report: PoolReport,
        queue_head: Option<Key>,
    ) -> Plan {
        let survey = self.survey.take().expect("the pool has a survey");
        let (faces, mut reports): (Vec<_>, Vec<_>) = survey.reports.into_iter().unzip();
        reports.push(own_report);
        let mut counts = plan_workers(&reports);
        let is_starting = |counts: &[u32]| {
            (reports.iter().zip(counts)).any(|(report, count)| *count > report.ready_count)
        };
        let stalled_head = queue_head.filter(|_| !is_starting(&counts));
        self.stall = (self.stall.filter(|(key, _)| Some(*key) == stalled_head))
            .or(stalled_head.map(|key| (key, now)));
        if (self.stall).is_some_and(|(_, since)| now - since >= STALL_TIMEOUT) {
            let own_index = (own_report.ready_count < own_report.max_count).then_some(faces.len());
            if let Some(index) = own_index.or_else(|| select_node(&reports, &counts)) {
                counts[index] += 1;
            }
        }
        let can_grow = is_starting(&counts) || select_node(&reports, &counts).is_some();
        self.record_plan(now, can_grow);
        Plan {
            own_count: counts[faces.len()],
            peer_counts: faces.into_iter().zip(counts).collect(),
            can_grow,
        }
    }
}
