//! An exhaustive search over the real coordinator, replica and topology, for one identity.
//!
//! A scenario fixes a prefix of steps, the controllers' decisions and a budget of faults. From there
//! the search takes every order of deliveries, timeouts, crashes, map updates and merges. A message
//! may stay in the network for ever. A reply arrives at once or is lost, and syncs are instant.

mod checks;
mod job_outcomes;
mod jobs;
mod maps;
mod process;
mod scenarios;
mod search;
mod steps;
mod system;
mod tests;

pub(crate) use maps::create_initial_map;
