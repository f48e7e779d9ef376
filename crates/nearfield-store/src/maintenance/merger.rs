//! The two threads that merge result files and their index.

use std::sync::Arc;

use nearfield_replication::DiscardRules;

use super::Maintenance;
use crate::error::Result;
use crate::results::{Merger, maintain_index};
use crate::space::Job;

pub(super) fn run_merges(maintenance: &Maintenance) -> Result<()> {
    let Maintenance { results, space, .. } = maintenance;
    let (mut merger, mut rules) = (Merger::new(results), Arc::<DiscardRules>::default());
    maintenance.run_steps(Job::Merge, || {
        results.delete_unused_files(space.get_usage().free_bytes > 0)?;
        if let Some(synced_rules) = maintenance.take_synced_rules() {
            rules = synced_rules;
        }
        let has_worked = merger.run_step(
            rules.clone(),
            maintenance.syncer.get_synced_position(),
            space.get_usage().free_bytes,
            space.get_available_bytes(),
        )?;
        if has_worked {
            // The flush thread commits the change of the catalog.
            maintenance.update_state(|_| {});
        }
        Ok(has_worked)
    })
}

pub(super) fn run_index_merges(maintenance: &Maintenance) -> Result<()> {
    let Maintenance { results, space, .. } = maintenance;
    maintenance.run_steps(Job::IndexMerge, || {
        maintain_index(results, space.get_available_bytes())
    })
}
