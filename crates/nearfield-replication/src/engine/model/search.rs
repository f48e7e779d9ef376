//! Breadth-first search, which finds a shortest counterexample.

use std::cell::Cell;
use std::fmt::Debug;
use std::thread::LocalKey;

use indexmap::IndexMap;

use super::scenario::Scenario;
use super::system::{SHARD, State, Step, System};

/// Each state, with the index of its predecessor and the step that led from there.
type Predecessors = IndexMap<State, Option<(usize, Step)>, hashbrown::DefaultHashBuilder>;

impl Scenario {
    /// Expects that no quorum ever lacks a reported outcome, and that no recovery waits for a copy.
    #[track_caller]
    pub fn check(self) -> Self {
        match self.explore_states() {
            Ok(state_count) => println!("{self:?}: {state_count} states"),
            Err(path) => panic!("{path:#?}"),
        }
        self
    }

    /// Expects such a quorum with each of `rules` in turn in `removed_rule`.
    #[track_caller]
    pub fn check_without<R: Copy + Debug>(
        self,
        removed_rule: &'static LocalKey<Cell<Option<R>>>,
        rules: &[R],
    ) -> Self {
        for &rule in rules {
            removed_rule.set(Some(rule));
            let Err(path) = self.explore_states() else {
                panic!("the check passes without {rule:?}");
            };
            removed_rule.set(None);
            println!(
                "{self:?}: without {rule:?}, a second run after {} steps",
                path.len() - 1
            );
        }
        self
    }

    /// Returns the number of reachable states, or else the path to a violation.
    fn explore_states(self) -> Result<usize, Vec<String>> {
        let mut system = System::new(self);
        let mut states = Predecessors::from_iter([(system.initial, None)]);
        let mut index = 0;
        while let Some((&state, _)) = states.get_index(index) {
            let violation = match system.find_uninformed_quorum(&state) {
                Some(quorum) => Some(format!("{quorum:?} lack the outcome")),
                None => (system.is_blocked_by_copy(&state))
                    .then(|| "the shard waits for a full copy".into()),
            };
            if let Some(violation) = violation {
                let mut path = describe_path(&system, &states, index);
                path.push(violation);
                return Err(path);
            }
            for step in system.list_steps(&state) {
                let mut next = state;
                system.apply_step(&mut next, step);
                states.entry(next).or_insert(Some((index, step)));
            }
            index += 1;
        }
        Ok(states.len())
    }
}

fn describe_path(system: &System, states: &Predecessors, mut index: usize) -> Vec<String> {
    let mut path = Vec::new();
    while let Some((state, &Some((predecessor, step)))) = states.get_index(index) {
        let map = system.get_map(state);
        path.push(format!(
            "{step:?}: version {}, {:?}",
            map.get_version(),
            map.get_shard_copyset(SHARD)
        ));
        index = predecessor;
    }
    path.reverse();
    path
}
