//! Functions that call functions, as shell scripts on a running cluster.

mod bindings;
mod failures;
mod lineage;
mod scheduling;
mod support;
mod tracing;
