//! Removes results from the content store after a deletion or a change of retention.

use std::time::Duration;

use nearfield_wire::FunctionName;
use nearfield_wire::link::Announcement;

use super::Forwarder;
use crate::Observer;
use crate::table::content_store::ContentStore;

impl<O: Observer> Forwarder<O> {
    /// Ensures that no later request for `function` gets a result that this router holds or has
    /// already asked for. It empties the whole content store.
    pub fn clear_cached_results(&mut self, function: &FunctionName) {
        self.content_store = ContentStore::new(self.config.limits.content_store_bytes);
        for id in self.list_all_entries() {
            let entry = self.pit.get_mut(id);
            if entry.target.function == *function {
                entry.ensure_extension().is_invalidated = true;
            }
        }
    }

    /// Clears the results that were cached under a longer retention than `announcement` sets.
    pub(super) fn apply_retention_changes(&mut self, announcement: &Announcement) {
        for announced in &announcement.functions {
            if let Some(entry) = self.fib.find_function(announced.function.as_bytes())
                && announced.epoch >= entry.description.epoch
                && announced.retention.is_some_and(|retention| {
                    retention < entry.description.retention.unwrap_or(Duration::MAX)
                })
            {
                self.clear_cached_results(&announced.function);
            }
        }
    }
}
