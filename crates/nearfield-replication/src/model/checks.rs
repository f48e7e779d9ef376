//! The properties that every reachable state must have.

use hashbrown::HashSet;
use nearfield_membership::REPLICA_COUNT;

use super::maps::get_copyset;
use super::process::{Status, get_executor};
use super::scenarios::{Budget, Step};
use super::system::{State, System};
use crate::MAX_ATTEMPTS;
use crate::operation::OperationKind;

/// The timeouts per coordinator within which a cluster without further faults must finish.
const RECOVERY_TIMEOUTS: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    DifferentResults,
    OverlappingRuns,
    RunAfterSave,
    TooManyRuns,
    /// Fewer than two members of the open configuration have a reported result.
    TooFewCopies,
    ExhaustedWithoutRuns,
    BlockedForever,
    /// An accepted job is not pending, although no completion or cancel has read its generation.
    LostJob,
    /// A job is pending after a coordinator was told that it is not.
    EndedJobIsPending,
    /// A cancel has left its job pending, although no device has confirmed a submit since its lock.
    FailedCancel,
}

impl System {
    pub fn check_safety(&self, state: &State) -> Result<(), Violation> {
        if matches!(self.scenario.goals[0].0, OperationKind::Job(_)) {
            return self.check_job(state);
        }
        let (mut run_count, mut live_run_count, mut is_running, mut is_exhausted) =
            (0, 0, false, false);
        let (mut attempt_count, mut reported_executor) = (0, None);
        for node in self.scenario.get_coordinators() {
            let process = self.get_process(state, node);
            run_count += u8::from(process.has_run);
            attempt_count += u8::from(process.has_run || process.has_awaited_third_replica);
            live_run_count +=
                u8::from(process.has_run && !process.is_worker_dead && self.is_alive(state, node));
            match process.status {
                Status::Reported(executor)
                    if *reported_executor.get_or_insert(executor) != executor =>
                {
                    return Err(Violation::DifferentResults);
                }
                Status::Running => is_running = true,
                Status::Exhausted => is_exhausted = true,
                _ => {}
            }
        }
        let copyset = get_copyset(self.get_map(state));
        let outcomes = copyset.current.members.iter().filter_map(|member| {
            self.get_process(state, member.node.to_index())
                .outcome
                .as_ref()
        });
        let count_copies = || {
            outcomes
                .filter(|outcome| get_executor(outcome) == reported_executor)
                .count()
        };
        // A dead holder's grants count as a run unless every replica is heard and says otherwise.
        let budget = self.scenario.budget;
        let receives_every_reply = budget.timeouts == 0
            && budget.lost_replies == 0
            && copyset.current.members.len() == REPLICA_COUNT;
        let violations = [
            (live_run_count > 1, Violation::OverlappingRuns),
            // A granted execution may start arbitrarily late.
            (
                is_running && reported_executor.is_some(),
                Violation::RunAfterSave,
            ),
            (run_count > MAX_ATTEMPTS, Violation::TooManyRuns),
            (
                reported_executor.is_some()
                    && copyset.missing_disks.is_empty()
                    && count_copies() < 2,
                Violation::TooFewCopies,
            ),
            (
                is_exhausted && receives_every_reply && attempt_count < MAX_ATTEMPTS,
                Violation::ExhaustedWithoutRuns,
            ),
        ];
        violations
            .into_iter()
            .find(|(is_violated, _)| *is_violated)
            .map_or(Ok(()), |(_, violation)| Err(violation))
    }

    /// Checks that every operation ends if all messages in flight are lost, all later ones are
    /// delivered, and the timers fire in turn. `live_states` are those known to pass.
    pub fn check_liveness(
        &mut self,
        mut state: State,
        live_states: &mut HashSet<State>,
    ) -> Result<(), Violation> {
        state.network.clear();
        state.budget = Budget::default();
        let coordinators = self.scenario.get_coordinators();
        let mut timeouts = coordinators
            .clone()
            .cycle()
            .take(RECOVERY_TIMEOUTS * coordinators.len())
            .map(Step::Timeout);
        let is_progress = |step: &Step| {
            matches!(
                step,
                Step::Deliver(_)
                    | Step::FinishExecution(_)
                    | Step::InstallMap(_)
                    | Step::Merge { .. }
                    | Step::Decide
            )
        };
        let mut path = Vec::new();
        while coordinators
            .clone()
            .any(|node| self.get_process(&state, node).is_active())
            && !live_states.contains(&state)
        {
            path.extend(state.network.is_empty().then(|| state.clone()));
            let step = self
                .list_steps(&state)
                .into_iter()
                .find(is_progress)
                .or_else(|| timeouts.next());
            self.apply_step(&mut state, step.ok_or(Violation::BlockedForever)?);
        }
        live_states.extend(path);
        Ok(())
    }
}
