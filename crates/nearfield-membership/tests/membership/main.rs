//! Tests the controllers' decisions against agents on a virtual clock.

mod bare_labels;
mod churn;
mod cluster;
mod fencing;
mod functions;
mod known_issues;
mod lineage;
mod placement;
mod recovery;
mod registration;
mod resizing;
mod restarts;
mod rollouts;
mod upgrade;
