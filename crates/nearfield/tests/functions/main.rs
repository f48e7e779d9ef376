//! Workers and programs as real processes, written as shell scripts.

mod batches;
mod checkpoints;
mod cluster;
mod fixture;
mod gpus;
mod guard_process;
mod hosts;
mod multiplexing;
mod originals;
mod programs;
mod recovery;
mod replaced_files;
mod resources;
mod retention;
mod sandbox;
mod scheduling;
mod secrets;
mod shared_memory;
mod successors;
mod workers;
