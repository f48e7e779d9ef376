//! Runs one seed and reports what happened.

use std::collections::BTreeMap;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use nearfield_wire::Time;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::scenario::Scenario;
use crate::simulation::Simulation;

#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    /// The violated property, or the panic of a state machine.
    pub failure: Option<String>,
    pub simulated_time: Duration,
    /// A hash of every delivered frame and its time.
    pub fingerprint: u64,
    pub coverage: Coverage,
}

/// How often each kind of event occurred, by category and name.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<(&'static str, &'static str), u64>);

impl Coverage {
    pub(crate) fn increment(&mut self, category: &'static str, name: &'static str) {
        *self.0.entry((category, name)).or_default() += 1;
    }

    pub fn iter_names(&self, category: &str) -> impl Iterator<Item = &'static str> {
        let keys = self.0.keys().filter(move |key| key.0 == category);
        keys.map(|(_, name)| *name)
    }

    pub fn get_count(&self, category: &'static str, name: &'static str) -> u64 {
        self.0.get(&(category, name)).copied().unwrap_or(0)
    }
}

impl<'a> std::iter::Sum<&'a Self> for Coverage {
    fn sum<I: Iterator<Item = &'a Self>>(coverages: I) -> Self {
        let mut total = Self::default();
        for (key, count) in coverages.flat_map(|coverage| &coverage.0) {
            *total.0.entry(*key).or_default() += count;
        }
        total
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|((category, name), count)| {
            writeln!(formatter, "{count:>12}  {category}: {name}")
        })
    }
}

/// Runs the scenario that `seed` selects. With `is_tracing`, prints every event to standard output.
pub fn run_seed(seed: u64, is_tracing: bool) -> Report {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut simulation = Simulation::new(Scenario::generate_random(&mut rng), rng, is_tracing);
    let failure = catch_unwind(AssertUnwindSafe(|| simulation.run_scenario()))
        .err()
        .map(|payload| {
            let literal = payload
                .downcast_ref::<&str>()
                .map(|message| message.to_string());
            literal
                .or_else(|| payload.downcast_ref().cloned())
                .unwrap_or_default()
        });
    Report {
        failure,
        simulated_time: simulation.timeline.now - Time::ZERO,
        fingerprint: simulation.recorder.fingerprint,
        coverage: simulation.recorder.coverage,
    }
}
