//! Engines, with the real agents and controller, on a simulated network and simulated disks.

mod catch_up;
mod claims;
mod cold_reads;
mod committed_results;
mod deletion;
mod full_disks;
mod harness;
mod history;
mod known_issues;
mod lagging_maps;
mod large_outcomes;
mod node;
mod random_faults;
mod removed_rules;
mod replaced_disks;
mod replica_loss;
mod retention;
mod scenario;
mod search;
mod stale_controllers;
mod stale_disks;
mod superseded_failures;
mod sync_wakeups;
mod unknown_attempts;
mod unseen_observers;
mod worker_failures;
