//! Drives three compute nodes in simulated time. The tests act as their routers and functions.

mod admission;
mod attachments;
mod children;
mod cluster;
mod cutoffs;
mod deletion;
mod execution_results;
mod forked_code;
mod handoffs;
mod host;
mod imported_jobs;
mod job_records;
mod late_outcomes;
mod lease;
mod load;
mod progress;
mod queries;
mod redundancy;
mod references;
mod returning_holders;
mod saved_outcomes;
mod scaling;
mod scheduling;
mod successors;
mod transfers;
mod uploads;
