//! Functions that call functions, as shell scripts on a running cluster.

mod bindings;
mod blobs;
mod failures;
mod lifetime;
mod lineage;
mod scheduling;
mod support;
mod tracing;
