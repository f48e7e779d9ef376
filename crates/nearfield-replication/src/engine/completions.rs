//! Hands ended operations and downloads to what waits for them.

use nearfield_wire::Key;

use super::Engine;
use super::downloads::{Consumer, Download, DownloadId};
use super::jobs::create_job_event;
use crate::database::StorageResult;
use crate::message::{Message, Request};
use crate::operation::{LocatedOutcome, Operation, OperationKind, OperationResult};
use crate::{Event, FailureReason, MAX_ATTEMPTS, Outcome, ResetResult, Storage};

impl<S: Storage> Engine<S> {
    pub(super) fn handle_operation_result(
        &mut self,
        key: Key,
        operation_result: OperationResult,
    ) -> StorageResult {
        let replica = &mut self.acceptor.replica;
        let job = (self.coordinator.get_operation(key)).and_then(Operation::get_job_operation);
        let loads_inputs = job.is_some_and(|job| job.loads_inputs);
        let event = match operation_result {
            OperationResult::Saved { outcome, .. } if job.is_some() => {
                let content = outcome.record.body.get_inline_content();
                if loads_inputs && content.is_none() {
                    return self.start_download(key, outcome, Consumer::Operation);
                }
                let content = content.filter(|_| loads_inputs);
                create_job_event(replica, key, Ok(Some(&outcome.record)), content)
            }
            OperationResult::NotFound if job.is_some() => {
                create_job_event(replica, key, Ok(None), None)
            }
            OperationResult::Failed(reason) if job.is_some() => {
                create_job_event(replica, key, Err(reason), None)
            }
            OperationResult::NotFound => Event::NotFound { key },
            OperationResult::Failed(reason) => {
                if reason == FailureReason::Exhausted
                    && let Some(operation) = self.coordinator.get_operation(key)
                {
                    let identity = operation.get_identity().clone();
                    let times = replica.lifetimes.create_times(None);
                    (replica.database)
                        .add_failure(key, Some((identity.clone(), times.saved_at)))?;
                    let header = replica.database.read_outcome_header(key)?;
                    if header.is_none_or(|header| {
                        header.attempt < MAX_ATTEMPTS || header.times.saved_at.is_none()
                    }) {
                        self.coordinator.remove_operation(key);
                        return self.start_or_defer(
                            key,
                            identity,
                            OperationKind::RecordAttempts(Box::new(times)),
                        );
                    }
                }
                Event::Failed { key, reason }
            }
            OperationResult::ExhaustionRecorded => Event::Failed {
                key,
                reason: FailureReason::Exhausted,
            },
            OperationResult::Reset(ResetResult::Running) => Event::Reset {
                key,
                result: ResetResult::Running,
            },
            OperationResult::Reset(result) => {
                self.remove_exhaustion(key)?;
                if result == ResetResult::Cleared {
                    for node in self.shared.topology.map.get_nodes() {
                        if self.shared.links.find_face(node.id).is_some() {
                            self.shared.links.send(node.id, Message::Reset(key));
                        }
                    }
                }
                Event::Reset { key, result }
            }
            // Requests may have joined the operation after the deletion was confirmed.
            OperationResult::Saved { outcome, .. }
                if replica.lifetimes.is_deleted(&outcome.record) =>
            {
                Event::NotFound { key }
            }
            // A replica has sent the age counter with its acknowledgement of this outcome.
            OperationResult::Saved {
                outcome,
                is_own: false,
            } if replica.lifetimes.has_ended(&outcome.record) => Event::NotFound { key },
            OperationResult::Saved {
                outcome,
                is_own: false,
            } if replica.lifetimes.is_expiry_undecidable(&outcome.record) => Event::Failed {
                key,
                reason: FailureReason::Unavailable,
            },
            OperationResult::Saved { outcome, is_own } => {
                if is_own && outcome.record.header.attempt == MAX_ATTEMPTS {
                    self.remove_exhaustion(key)?;
                }
                let content = (outcome.record.body.get_inline_content())
                    .or_else(|| self.coordinator.get_content(key).filter(|_| is_own));
                let Some(content) = content.cloned() else {
                    return self.start_download(key, outcome, Consumer::Operation);
                };
                Event::Saved {
                    key,
                    outcome: Outcome::from_parts(outcome.record.header.kind, content),
                    sha256: None,
                    age_seconds: self.acceptor.replica.lifetimes.compute_age(&outcome.record),
                }
            }
        };
        self.end_operation(key, event);
        Ok(())
    }

    /// If this node crashes during the execution, only grants remain, and those name no identity.
    pub(super) fn index_last_attempt(&mut self, key: Key) -> StorageResult {
        if let Some(operation) = self.coordinator.get_operation(key) {
            let replica = &mut self.acceptor.replica;
            let time = replica.lifetimes.create_times(None).saved_at;
            (replica.database).add_failure(key, Some((operation.get_identity().clone(), time)))?;
            replica.database.schedule_sync();
        }
        Ok(())
    }

    /// The entry of an execution that has started since the reset remains.
    pub(super) fn handle_reset_notice(&mut self, key: Key) -> StorageResult {
        let claim = (self.coordinator.get_operation(key)).and_then(Operation::get_held_claim);
        if claim.is_some() || self.acceptor.replica.database.is_full() {
            return Ok(());
        }
        self.remove_exhaustion(key)
    }

    /// Removes `key` from the index of failures, unless this replica stores one.
    fn remove_exhaustion(&mut self, key: Key) -> StorageResult {
        let database = &mut self.acceptor.replica.database;
        match database.read_outcome_header(key)? {
            Some(header) if header.is_failure() => Ok(()),
            _ => database.remove_failure(key),
        }
    }

    pub(super) fn start_download(
        &mut self,
        key: Key,
        outcome: LocatedOutcome,
        consumer: Consumer,
    ) -> StorageResult {
        let database = &mut self.acceptor.replica.database;
        // The coordinator of a store retransmits it until there is space.
        if consumer != Consumer::Operation
            && !self
                .downloads
                .has_disk_space(database, key, &outcome.record)
        {
            self.drain.handle_refused_store(key);
            return Ok(());
        }
        if !self
            .downloads
            .start_download(&mut self.shared, database, key, outcome, consumer)?
        {
            self.coordinator
                .drive_operation(&mut self.shared, key, Operation::back_off);
        }
        Ok(())
    }

    pub(super) fn handle_finished_download(
        &mut self,
        id: DownloadId,
        download: Download,
    ) -> StorageResult {
        let (key, source, is_complete) = (id.key, download.source, download.is_complete(id));
        if id.is_to_disk {
            let replica = &mut self.acceptor.replica;
            for record in download.consumers.values().filter(|_| is_complete) {
                replica.merge_outcome(key, record)?;
            }
            replica.database.collect_body(key, id.body)?;
        }
        for (consumer, record) in download.consumers {
            match (consumer, download.content.clone()) {
                (Consumer::Operation, Some((content, _))) if record.is_pending_job() => {
                    let replica = &self.acceptor.replica;
                    let event = create_job_event(replica, key, Ok(Some(&record)), Some(&content));
                    self.end_operation(key, event);
                }
                (Consumer::Operation, Some((content, sha256)))
                    if !self.acceptor.replica.lifetimes.is_deleted(&record) =>
                {
                    let outcome = Outcome::from_parts(record.header.kind, content);
                    let age_seconds = self.acceptor.replica.lifetimes.compute_age(&record);
                    self.end_operation(
                        key,
                        Event::Saved {
                            key,
                            outcome,
                            sha256: Some(sha256),
                            age_seconds,
                        },
                    );
                }
                (Consumer::Operation, _) => {
                    self.coordinator
                        .drive_operation(&mut self.shared, key, Operation::back_off)
                }
                (Consumer::Store { coordinator }, _) if is_complete => {
                    self.dispatch_request(coordinator, key, Request::Store { record, source })?
                }
                // The coordinator retransmits its store for as long as it needs this replica.
                (Consumer::Store { .. }, _) => {}
                (Consumer::CatchUp { source }, _) => self.run_repair(|repair, context| {
                    repair.handle_copied_body(context, source, key, is_complete)
                })?,
            }
        }
        Ok(())
    }

    fn end_operation(&mut self, key: Key, event: Event) {
        self.coordinator.remove_operation(key);
        self.shared.events.push_back(event);
    }
}
