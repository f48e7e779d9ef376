//! Workers and programs as real processes, written as shell scripts.

mod cluster;
mod fixture;
mod programs;
mod retention;
mod workers;
