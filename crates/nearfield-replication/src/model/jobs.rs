//! The scenarios and the properties of a job's register.
//!
//! A coordinator's goal is a submit, a read, or another update. The generation that an update names
//! comes from a read or a lock that precedes it, as in the executor.

use nearfield_membership::{QUORUM, Recovery};

use super::checks::Violation;
use super::maps::{Decision, FIRST_COORDINATOR, get_copyset};
use super::scenarios::{Prefix, Scenario, Step};
use super::search::explore_scenario;
use super::system::{State, System};
use crate::job::JobOperation;
use crate::operation::OperationKind;
use crate::outcome::{OutcomeRecord, OutcomeTimes};
use crate::rule::Rule;
use crate::{Ballot, JobInputs, JobRecord, JobRequest, JobUpdate};

/// The `id` of the jobs that a submit creates without a preceding read.
const FIRST_JOB_ID: u64 = 1;

/// What one coordinator has been told.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct JobHistory {
    /// The update that follows the read in progress.
    next_update: Option<JobUpdate>,
    /// The ballot of the pending record whose generation the coordinator may end.
    ended_ballot: Option<Ballot>,
    /// The ballot of the record with which its submit was accepted.
    accepted_ballot: Option<Ballot>,
    /// It has been told that no job is pending. With `true`, a record has shown that.
    denial: Option<bool>,
    has_failed_cancel: bool,
}

fn create_kind(update: Option<JobUpdate>) -> OperationKind {
    let request = update.map_or(JobRequest::Read, |update| {
        JobRequest::Update(update, JobInputs::default())
    });
    OperationKind::Job(Box::new(
        JobOperation::new(request, OutcomeTimes::default()).0,
    ))
}

impl JobHistory {
    /// Returns the first operation of `goal`.
    pub fn start_goal(&mut self, goal: OperationKind) -> OperationKind {
        match goal {
            OperationKind::Job(job)
                if !matches!(
                    job.update,
                    Some(JobUpdate::Submit {
                        id: FIRST_JOB_ID,
                        ..
                    })
                ) =>
            {
                let is_cancel = matches!(job.update, Some(JobUpdate::Cancel { .. }));
                self.next_update = job.update;
                create_kind(is_cancel.then_some(JobUpdate::Lock))
            }
            goal => goal,
        }
    }

    /// `operation` has ended with `record`. Returns the next one.
    pub fn record_result(
        &mut self,
        operation: &JobOperation,
        record: Option<&OutcomeRecord>,
    ) -> Option<OperationKind> {
        let job = record.and_then(OutcomeRecord::get_job);
        let pending_ballot = (record.map(|record| record.header.ballot))
            .filter(|_| job.is_some_and(JobRecord::is_pending));
        let required_ballot = job.and_then(JobRecord::get_required_ballot);
        match (pending_ballot, &operation.update) {
            (None, _) => self.denial = Some(job.is_some()),
            (_, Some(JobUpdate::Submit { .. })) if required_ballot.is_none() => {
                self.accepted_ballot = pending_ballot
            }
            (_, Some(JobUpdate::Cancel { .. })) => self.has_failed_cancel = true,
            _ => {}
        }
        let (mut update, current) = (self.next_update.take()?, job.map(|job| job.generation));
        match &mut update {
            JobUpdate::Submit {
                confirmed_ballot, ..
            } => *confirmed_ballot = required_ballot,
            JobUpdate::Finish { generation, .. } | JobUpdate::Cancel { generation } => {
                (*generation, self.ended_ballot) = (current?, pending_ballot)
            }
            JobUpdate::Lock => unreachable!("a lock is no goal"),
        }
        Some(create_kind(Some(update)))
    }
}

impl System {
    /// Checks the record that a prepare would find, on each quorum of the open configuration.
    pub fn check_job(&self, state: &State) -> Result<(), Violation> {
        let coordinators = self.scenario.get_coordinators();
        let histories = coordinators.map(|node| &self.get_process(state, node).job_history);
        let accepted_ballot = (histories.clone().map(|history| history.accepted_ballot)).max();
        let ended_ballot = (histories.clone().map(|history| history.ended_ballot)).max();
        if histories.clone().any(|history| history.has_failed_cancel)
            && (self.scenario.goals.iter()).all(|(goal, _)| *goal != resubmit())
        {
            return Err(Violation::FailedCancel);
        }
        // Without a record, a submit that is still running may yet succeed.
        let has_live_submitter = (self.scenario.get_coordinators().zip(&self.scenario.goals))
            .any(|(node, (goal, _))| *goal == submit() && self.is_alive(state, node));
        let has_ended = (histories.filter_map(|history| history.denial))
            .any(|has_record| has_record || !has_live_submitter);

        let members = &get_copyset(self.get_map(state)).current.members;
        let records = Vec::from_iter(
            (members.iter()).map(|member| &self.get_process(state, member.node.to_index()).outcome),
        );
        // The lowest record is the highest of no quorum.
        let mut records = Vec::from_iter(records.into_iter().map(Option::as_deref));
        records.sort_by_key(|record| record.map(|record| record.header.ballot));
        for record in &records[QUORUM - 1..] {
            match (record.and_then(OutcomeRecord::get_job)).filter(|job| job.is_pending()) {
                None if accepted_ballot > ended_ballot => return Err(Violation::LostJob),
                Some(job) if has_ended && job.id == FIRST_JOB_ID => {
                    return Err(Violation::EndedJobIsPending);
                }
                _ => {}
            }
        }
        Ok(())
    }
}

const FIRST: usize = FIRST_COORDINATOR;
const SECOND: usize = FIRST + 1;

fn create_submit(id: u64) -> OperationKind {
    create_kind(Some(JobUpdate::Submit {
        id,
        description: Default::default(),
        confirmed_ballot: None,
    }))
}

fn submit() -> OperationKind {
    create_submit(FIRST_JOB_ID)
}

/// A submit whose device has confirmed it after the read.
fn resubmit() -> OperationKind {
    create_submit(FIRST_JOB_ID + 1)
}

fn finish() -> OperationKind {
    create_kind(Some(JobUpdate::Finish {
        generation: Ballot::ZERO,
        error: None,
    }))
}

fn cancel() -> OperationKind {
    create_kind(Some(JobUpdate::Cancel {
        generation: Ballot::ZERO,
    }))
}

/// The first coordinator's job is accepted, and only `replicas` have it.
fn start_with_accepted_job(replicas: &'static [usize], goals: &[(OperationKind, u8)]) -> Scenario {
    let mut scenario = Scenario::new(&[&[(submit(), 1)], goals].concat());
    scenario = scenario.start_round(FIRST, &[0, 1, 2]);
    scenario.prefix.push(Prefix::DeliverOnlyTo(replicas));
    scenario
}

#[test]
fn submit_and_cancel() {
    Scenario::new(&[(submit(), 2), (cancel(), 3)]).check(&[
        Rule::SubmitNamesEndedGeneration,
        Rule::CancelLocksJob,
        Rule::RefuseBelowPromise,
    ]);
}

#[test]
fn cancel_and_confirmed_submit() {
    start_with_accepted_job(&[0, 1], &[(cancel(), 3), (resubmit(), 2)])
        .start_round(SECOND, &[0, 1])
        .take_steps(&[Step::Crash(FIRST)])
        .check(&[Rule::SubmitRenewsGeneration, Rule::EndOnlyNamedGeneration]);
}

#[test]
fn completion_and_repeated_submit() {
    start_with_accepted_job(&[0, 1], &[(finish(), 3), (resubmit(), 2)])
        .start_round(SECOND, &[0, 1])
        .take_steps(&[Step::Crash(FIRST)])
        .check(&[Rule::SubmitRenewsGeneration, Rule::EndOnlyNamedGeneration]);
}

#[test]
fn cancel_beside_a_replica_that_keeps_the_pending_record() {
    let mut scenario =
        start_with_accepted_job(&[0, 1, 2], &[(cancel(), 2), (create_kind(None), 2)])
            .start_round(SECOND, &[0, 1]);
    scenario.prefix.push(Prefix::DeliverOnlyTo(&[0, 1]));
    (scenario.budget.copies, scenario.budget.timeouts) = (2, 1);
    scenario.check(&[Rule::KeepHighestOutcome]);
}

#[test]
fn read_beside_an_unfinished_submit() {
    let mut scenario =
        Scenario::new(&[(submit(), 1), (create_kind(None), 3)]).start_round(FIRST, &[0, 1, 2]);
    scenario.prefix.push(Prefix::DeliverOnlyTo(&[2]));
    scenario = scenario.take_steps(&[Step::Crash(FIRST)]);
    (scenario.budget.copies, scenario.budget.timeouts) = (1, 1);
    scenario.check(&[Rule::ReadSettlesPromise]);
}

#[test]
fn cancel_during_replacement() {
    let mut scenario =
        start_with_accepted_job(&[0, 1, 2], &[(cancel(), 3)]).start_round(SECOND, &[0, 1]);
    scenario.decisions = vec![Decision::Seal(Recovery::Quorum, [0, 3, 2]), Decision::Open];
    scenario.check(&[Rule::SealRestrictsQuorum]);
}

#[test]
fn submit_and_cancel_before_the_loss_of_two_replicas() {
    let mut submitting = Scenario::new(&[(submit(), 2)]).start_round(FIRST, &[0, 1, 2]);
    submitting.budget.crashes = 1;
    let cancelling =
        start_with_accepted_job(&[0, 1, 2], &[(cancel(), 3)]).start_round(SECOND, &[0, 1, 2]);
    for mut scenario in [submitting, cancelling] {
        scenario.decisions = vec![
            Decision::DeclareDead(&[1, 2]),
            Decision::Seal(Recovery::Survivor, [0, 3, 4]),
            Decision::Open,
        ];
        scenario.check(&[Rule::AwaitThirdReplica]);
    }
}

#[test]
fn read_after_the_loss_of_two_replicas_during_a_cancel() {
    let mut scenario =
        start_with_accepted_job(&[0, 1, 2], &[(cancel(), 2), (create_kind(None), 3)])
            .start_round(SECOND, &[0, 1, 2]);
    (scenario.prefix).extend([&[0, 1, 2][..], &[1, 2]].map(Prefix::DeliverOnlyTo));
    let scenario = (scenario.take_steps(&[Step::Crash(SECOND)])).complete_decisions(&[
        Decision::DeclareDead(&[1, 2]),
        Decision::Seal(Recovery::Survivor, [0, 3, 4]),
        Decision::Open,
    ]);
    scenario.check(&[]);
}

/// Every replica restarts at some point, and only the synced writes of `disks` remain.
fn add_restart(mut scenario: Scenario, disks: &'static [usize]) -> Scenario {
    scenario.decisions = vec![
        Decision::DeclareDead(&[0, 1, 2]),
        Decision::MergeDisks(disks),
        Decision::Open,
    ];
    scenario
}

#[test]
fn restart_of_every_replica_during_a_submit() {
    let scenario = Scenario::new(&[(submit(), 3)]);
    for disks in [&[0, 1, 2][..], &[1, 2]] {
        add_restart(scenario.clone(), disks).check(&[]);
    }
    let counterexample = explore_scenario(add_restart(scenario, &[2])).unwrap_err();
    assert_eq!(counterexample.violation, Violation::LostJob);
}

#[test]
fn restart_of_every_replica_during_a_cancel_or_a_completion() {
    for goal in [cancel(), finish()] {
        let scenario = start_with_accepted_job(&[0, 1], &[(goal, 3)]);
        for disks in [&[0, 1, 2][..], &[1, 2]] {
            add_restart(scenario.clone(), disks).check(&[]);
        }
    }
}

#[test]
fn return_of_restarted_replicas_that_have_missed_a_cancel() {
    let mut scenario = start_with_accepted_job(&[0, 1, 2], &[(cancel(), 2)]).complete_decisions(&[
        Decision::DeclareDead(&[1, 2]),
        Decision::Seal(Recovery::Survivor, [0, 3, 4]),
        Decision::Open,
    ]);
    // The lock is stored, and the end prepared.
    scenario = scenario.start_round(SECOND, &[0, 3, 4]);
    (scenario.prefix).extend([Prefix::DeliverOnlyTo(&[0, 3, 4]); 2]);
    (scenario.decisions).extend([Decision::ReturnDisks, Decision::Open]);
    scenario.check(&[]);
}
