//! Searches for a seed that fails once a rule is removed.

use rayon::prelude::*;

use crate::mutation::Mutation;
use crate::report::{Suite, run_mutated_seed};

/// The first seed that fails with a mutation, and passes without it.
#[derive(Debug)]
pub struct Detection {
    pub suite: Suite,
    pub seed: u64,
    pub failure: String,
}

impl Mutation {
    /// Runs the seeds below `seed_count` of each of `suites`, until one detects the mutation with a
    /// failure that contains `expected_text`.
    pub fn find_detection(
        self,
        suites: &[Suite],
        seed_count: u64,
        expected_text: &str,
    ) -> Option<Detection> {
        let runs = (0..seed_count).flat_map(|seed| suites.iter().map(move |&suite| (suite, seed)));
        let runs = Vec::from_iter(runs)
            .into_par_iter()
            .with_max_len(1)
            .by_exponential_blocks();
        runs.find_map_first(|(suite, seed)| {
            let failure = run_mutated_seed(suite, seed, Some(self), false).failure?;
            (failure.contains(expected_text)
                && run_mutated_seed(suite, seed, None, false).failure.is_none())
            .then_some(Detection {
                suite,
                seed,
                failure,
            })
        })
    }
}
