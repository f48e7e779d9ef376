//! The driver's part in bulk copies of results.

use nearfield_wire::Time;

use super::Engine;
use super::repair::RepairProgress;
use crate::{CopyError, Import, ImportFiles, ResultCopy, ResultExport, Storage};

impl<S: Storage> Engine<S> {
    /// Returns a copy for the driver to run. It must be drained after each event batch.
    pub fn poll_result_copy(&mut self) -> Option<ResultCopy<S>> {
        let request = self.repair.poll_copy_request()?;
        let storage = self.get_storage_mut();
        Some(ResultCopy {
            id: request.id,
            source: request.source,
            shards: request.shards,
            snapshot: storage.may_have_results().then(|| storage.pin_results()),
            importer: storage.create_importer(),
            progress: request.progress,
        })
    }

    pub fn handle_copy_end(
        &mut self,
        now: Time,
        id: u64,
        result: Result<Import<ImportFiles<S>>, CopyError>,
    ) {
        self.process_input(now, |engine| {
            engine.run_repair(|repair, context| repair.handle_copy_end(context, id, result))
        });
    }

    /// Returns the source of a copy that another node has just begun.
    pub fn export_results(&mut self) -> ResultExport<S::Snapshot> {
        ResultExport::new(self.get_storage_mut().pin_results())
    }

    /// Returns `None` unless this node is copying results in bulk.
    pub fn estimate_repair_progress(&self, now: Time) -> Option<RepairProgress> {
        self.repair.estimate_progress(now)
    }
}
