//! The calls that read and update the registers of jobs, and the events with which they end.

use bytes::Bytes;
use nearfield_wire::{Identity, Key, Time};

use super::Engine;
use crate::job::{JobOperation, convert_job_key};
use crate::operation::OperationKind;
use crate::outcome::OutcomeRecord;
use crate::replica::Replica;
use crate::{
    CancellationRecord, Event, FailureReason, JobEvent, JobInputs, JobRequest, Storage,
    StorageError,
};

impl<S: Storage> Engine<S> {
    /// Starts `request` on the job of `identity`, which must have no other in progress on this node.
    /// [`JobEvent::Concluded`] follows.
    pub fn start_job_request(&mut self, now: Time, identity: Identity, request: JobRequest) {
        self.process_input(now, |engine| {
            let job_key = convert_job_key(identity.compute_key());
            assert!(engine.coordinator.get_operation(job_key).is_none());
            let times = engine.acceptor.replica.lifetimes.create_times(None);
            let (operation, parts) = JobOperation::new(request, times);
            let kind = OperationKind::Job(Box::new(operation));
            (engine.coordinator).start_operation(&mut engine.shared, job_key, identity, kind, None);
            engine.coordinator.set_content(job_key, parts);
            Ok(())
        });
    }

    /// Lists the latest `limit` cancelled jobs of this node's shards. It waits for the disk.
    pub fn list_cancellations(
        &self,
        limit: usize,
    ) -> Result<Vec<CancellationRecord>, StorageError> {
        (self.acceptor.replica.database).list_cancellations(limit, |key| self.is_replica(key))
    }

    /// Lists up to `limit` recently cancelled keys on this disk. It waits for the disk.
    pub fn list_cancelled_keys(&self, limit: usize) -> Result<Vec<Key>, StorageError> {
        self.acceptor.replica.database.list_cancelled_keys(limit)
    }
}

/// Returns the event that ends an operation on `job_key`. `content` has the loaded inputs.
pub(super) fn create_job_event(
    replica: &Replica<impl Storage>,
    job_key: Key,
    result: Result<Option<&OutcomeRecord>, FailureReason>,
    content: Option<&Bytes>,
) -> Event {
    let extract_job = |record: &OutcomeRecord| match replica.lifetimes.has_ended(record) {
        true => record.without_job_error()?.get_job().cloned(),
        false => record.get_job().cloned(),
    };
    Event::Job(JobEvent::Concluded {
        key: convert_job_key(job_key),
        result: result.map(|record| record.and_then(extract_job)),
        inputs: content.and_then(JobInputs::decode),
    })
}
