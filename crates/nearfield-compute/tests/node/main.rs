//! Drives three compute nodes in simulated time. The tests act as their routers and functions.

mod admission;
mod cluster;
mod host;
mod lease;
mod progress;
mod transfers;
mod uploads;
