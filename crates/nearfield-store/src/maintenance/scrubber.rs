//! The thread that reads all stored files from the disk itself, so that damage is found while the other copies are intact.

use std::time::{Duration, Instant};

use nearfield_replication::Table;

use super::Maintenance;
use crate::error::Result;
use crate::key::get_prefix;
use crate::results::ResultScrub;
use crate::tree::TreeScrub;

/// A pass over a billion results takes 11 hours.
const BYTES_PER_SECOND: u64 = 8_000_000;
/// The shortest time between the starts of two passes, which leaves a small store idle.
const PASS_INTERVAL: Duration = Duration::from_secs(3600);
/// The first pass leaves the disk to the start.
const START_DELAY: Duration = Duration::from_secs(2);
const TREE_BATCH_SIZE: usize = 16;
/// The tree's values are scattered, so each costs at least a page.
const TREE_ENTRY_BYTES: u64 = 4096;

pub(super) fn run_scrubs(maintenance: &Maintenance) -> Result<()> {
    let mut due_time = Instant::now() + START_DELAY;
    while wait_until(maintenance, due_time) {
        let start_time = Instant::now();
        let mut result_scrub = ResultScrub::new(&maintenance.results);
        let mut tree_scrub = TreeScrub::new(&maintenance.tree)?;
        maintenance.tree.dictionaries.repair_copies()?;
        let mut next_key = Some(vec![get_prefix(Table::Outcomes)]);
        loop {
            let step_time = Instant::now();
            let lengths = [
                result_scrub.run_step(&maintenance.results)?,
                tree_scrub.run_step(&maintenance.tree)?,
                scrub_outcomes(maintenance, &mut next_key)?,
            ];
            let Some(byte_count) = lengths
                .into_iter()
                .flatten()
                .reduce(|left, right| left + right)
            else {
                break;
            };
            let duration = Duration::from_nanos(byte_count * 1_000_000_000 / BYTES_PER_SECOND);
            if !wait_until(maintenance, step_time + duration) {
                return Ok(());
            }
        }
        due_time = start_time + PASS_INTERVAL;
    }
    Ok(())
}

/// Decodes the next mutable outcomes, which needs their dictionaries, and returns their cost in bytes.
fn scrub_outcomes(
    maintenance: &Maintenance,
    next_key: &mut Option<Vec<u8>>,
) -> Result<Option<u64>> {
    let (Some(start), end) = (next_key.take(), [get_prefix(Table::Outcomes) + 1]) else {
        return Ok(None);
    };
    let batch = maintenance.tree.read_range(&start, &end, TREE_BATCH_SIZE)?;
    let byte_count = batch.byte_count as u64 + batch.entries.len() as u64 * TREE_ENTRY_BYTES;
    *next_key = (batch.end != end).then_some(batch.end);
    Ok(Some(byte_count))
}

/// Returns false if the store has stopped.
fn wait_until(maintenance: &Maintenance, time: Instant) -> bool {
    maintenance.wait_while(time.saturating_duration_since(Instant::now()), |_| true);
    !maintenance.lock_state().is_stopped
}
