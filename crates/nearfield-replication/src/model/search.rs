//! Breadth-first search, which finds a shortest counterexample.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashSet};

use super::checks::Violation;
use super::maps::FIRST_COORDINATOR;
use super::scenarios::{Prefix, Scenario, Step};
use super::system::{State, System};
use crate::rule::{REMOVED_RULE, Rule};

#[derive(Debug)]
pub struct Counterexample {
    pub violation: Violation,
    pub steps: Vec<String>,
}

/// Returns the number of reachable states, if none has a violation.
pub fn explore_scenario(scenario: Scenario) -> Result<usize, Counterexample> {
    let (mut system, mut initial) = System::new(scenario);
    apply_prefix(&mut system, &mut initial);
    let hasher = DefaultHashBuilder::default();
    let mut fingerprints = HashSet::new();
    let mut live_states = HashSet::new();
    // For each state, its predecessor and the index of the step that led from there.
    let mut parents = vec![(0_u32, 0_u8)];
    let mut queue = VecDeque::from([(0, initial.clone())]);
    while let Some((index, state)) = queue.pop_front() {
        let result = system
            .check_safety(&state)
            .and_then(|()| system.check_liveness(state.clone(), &mut live_states));
        if let Err(violation) = result {
            return Err(Counterexample {
                violation,
                steps: describe_path(&mut system, initial, &parents, index),
            });
        }
        for (step_index, step) in (0..).zip(system.list_steps(&state)) {
            let is_explored = match step {
                Step::FinishExecution(_) => system.scenario.finishes_executions,
                Step::Decide => system.scenario.explores_decisions,
                _ => true,
            };
            if !is_explored {
                continue;
            }
            let mut next = state.clone();
            system.apply_step(&mut next, step);
            let is_in_bounds = system.scenario.get_coordinators().all(|node| {
                system.get_process(&next, node).round_count
                    <= system.scenario.goals[node - FIRST_COORDINATOR].1
            });
            if is_in_bounds
                && !next.is_subsumed_by(&state)
                && fingerprints.insert(hasher.hash_one(&next))
            {
                queue.push_back((parents.len() as u32, next));
                parents.push((index, step_index));
            }
        }
    }
    Ok(parents.len())
}

fn apply_prefix(system: &mut System, state: &mut State) {
    for prefix in system.scenario.prefix.clone() {
        match prefix {
            Prefix::Step(step) => system.apply_step(state, step),
            Prefix::CompleteDecisions(count) => {
                while let Some(step) =
                    system
                        .list_steps(state)
                        .into_iter()
                        .find(|step| match step {
                            Step::Decide => usize::from(state.decision_count) < count,
                            _ => matches!(step, Step::InstallMap(_) | Step::Merge { .. }),
                        })
                {
                    system.apply_step(state, step);
                }
            }
            Prefix::DeliverOnlyTo(receivers) | Prefix::DeliverWithoutReplies(receivers) => {
                let create_step = match prefix {
                    Prefix::DeliverOnlyTo(_) => Step::Deliver,
                    _ => Step::DeliverAndLoseReply,
                };
                for id in std::mem::take(&mut state.network) {
                    if receivers.contains(&system.get_envelope(id).receiver) {
                        system.apply_step(state, create_step(id));
                    }
                }
            }
        }
    }
    state.budget = system.scenario.budget;
}

fn describe_path(
    system: &mut System,
    mut state: State,
    parents: &[(u32, u8)],
    last_index: u32,
) -> Vec<String> {
    let indexes = std::iter::successors(Some(last_index), |index| Some(parents[*index as usize].0));
    let step_indexes: Vec<u8> = indexes
        .take_while(|index| *index != 0)
        .map(|index| parents[index as usize].1)
        .collect();
    let describe_step = |step_index: u8| {
        let step = system.list_steps(&state)[usize::from(step_index)];
        system.apply_step(&mut state, step);
        match step {
            Step::Deliver(id) | Step::DeliverAndLoseReply(id) => {
                format!("{step:?}: {:?}", system.get_envelope(id))
            }
            _ => format!("{step:?}"),
        }
    };
    step_indexes.into_iter().rev().map(describe_step).collect()
}

impl Scenario {
    /// Expects no violation at any protocol version, and then one with each rule removed in turn.
    #[track_caller]
    pub fn check(self, rules: &[Rule]) {
        let name = std::thread::current().name().unwrap_or_default().to_owned();
        for protocol_version in self.min_protocol_version..=self.protocol_version {
            match explore_scenario(Self {
                protocol_version,
                ..self.clone()
            }) {
                Ok(state_count) => {
                    println!("{name}: {state_count} states at protocol version {protocol_version}")
                }
                Err(counterexample) => {
                    panic!("at protocol version {protocol_version}: {counterexample:#?}")
                }
            }
        }
        for &rule in rules {
            REMOVED_RULE.set(Some(rule));
            let Err(counterexample) = explore_scenario(self.clone()) else {
                panic!("the check passes without {rule:?}");
            };
            REMOVED_RULE.set(None);
            println!(
                "{name}: without {rule:?}, {:?} after {} steps",
                counterexample.violation,
                counterexample.steps.len()
            );
        }
    }
}
