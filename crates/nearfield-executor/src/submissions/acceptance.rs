//! The submits that this node has admitted and not yet answered.
//!
//! Two replicas reserve capacity, and then sync the pending record. If the register has an ended one,
//! or one that a cancel has locked, the submit may be a delayed copy that predates the end. It then
//! changes that record only once its device has confirmed that it still waits, and no cancel is in progress.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_membership::{NodeId, QUORUM};
use nearfield_replication::{Ballot, JobDescription, JobInputs, JobRequest, JobUpdate};
use nearfield_wire::{ErrorCode, FaceId, Identity, Key, Time};

use crate::peer_message::{Rejection, SubmissionMessage};
use crate::reply::{Refusal, Reply};
use crate::waiters::Waiter;

/// How long a submit waits for its reservations, and for its device's confirmation.
const STEP_TIMEOUT: Duration = Duration::from_secs(2);

impl From<Rejection> for Reply {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::NoCapacity => Refusal::NoSubmissionMemory.into(),
            _ => Reply::new_failure(ErrorCode::Unavailable, rejection.to_string()),
        }
    }
}

/// The faces and tokens of waiters.
pub(crate) type Submitters = Vec<(FaceId, u64)>;

/// One update of a register, for all the submitters that a job has at its start.
pub(crate) struct Submit {
    pub identity: Identity,
    pub id: u64,
    pub description: JobDescription,
    pub inputs: JobInputs,
    pub submitters: Submitters,
}

enum Step {
    Reserving {
        submit: Box<Submit>,
        confirmed_ballot: Option<Ballot>,
        answers: BTreeMap<NodeId, Result<(), Rejection>>,
    },
    /// Has the submitters of a job that has had an outcome meanwhile. If they got it now, they could
    /// delete it before the replicas have the record, which would then start the job again.
    Storing(Vec<Waiter>),
    /// Waits until a device confirms, and then until its job may continue.
    Confirming {
        required_ballot: Ballot,
        confirmed_submitters: Submitters,
    },
}

struct Acceptance {
    submitters: Submitters,
    step: Step,
    deadline: Time,
}

#[derive(Default)]
pub(crate) struct Acceptances {
    entries: BTreeMap<Key, Acceptance>,
    rejections: Vec<(Key, Submitters, Rejection)>,
}

impl Acceptances {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = Key> {
        self.entries.keys().copied()
    }

    /// Returns whether a further submit of `key` has to wait for the one in progress.
    pub fn is_busy(&self, key: Key) -> bool {
        self.entries.get(&key).is_some_and(|entry| {
            !matches!(&entry.step, Step::Confirming { confirmed_submitters, .. }
                if !confirmed_submitters.is_empty())
        })
    }

    pub(super) fn start_acceptance(&mut self, now: Time, key: Key, submit: Submit) {
        let confirmed_ballot = match self.entries.remove(&key).map(|entry| entry.step) {
            Some(Step::Confirming {
                required_ballot,
                confirmed_submitters,
            }) if (confirmed_submitters.iter()).any(|id| submit.submitters.contains(id)) => {
                Some(required_ballot)
            }
            _ => None,
        };
        let acceptance = Acceptance {
            submitters: submit.submitters.clone(),
            step: Step::Reserving {
                submit: Box::new(submit),
                confirmed_ballot,
                answers: BTreeMap::new(),
            },
            deadline: now + STEP_TIMEOUT,
        };
        self.entries.insert(key, acceptance);
    }

    /// Returns whether there was a submit of `key` whose store had not started.
    pub(super) fn abort_acceptance(&mut self, key: Key) -> bool {
        (self.entries.get(&key)).is_some_and(|entry| !matches!(entry.step, Step::Storing(_)))
            && self.entries.remove(&key).is_some()
    }

    /// Returns the request to the register, once a quorum of the `replica_count` has reserved capacity.
    pub(super) fn record_reservation(
        &mut self,
        key: Key,
        replica: NodeId,
        result: Result<(), Rejection>,
        replica_count: usize,
    ) -> Option<(Identity, JobRequest)> {
        let entry = self.entries.get_mut(&key)?;
        let Step::Reserving { answers, .. } = &mut entry.step else {
            return None;
        };
        answers.insert(replica, result);
        let reserved_count = answers.values().filter(|answer| answer.is_ok()).count();
        if reserved_count < QUORUM {
            let silent_count = replica_count.saturating_sub(answers.len());
            if reserved_count + silent_count < QUORUM {
                self.reject_submitters(key);
            }
            return None;
        }
        let Step::Reserving {
            submit,
            confirmed_ballot,
            ..
        } = std::mem::replace(&mut entry.step, Step::Storing(Vec::new()))
        else {
            unreachable!("the step is matched above");
        };
        entry.deadline = Time::MAX;
        let update = JobUpdate::Submit {
            id: submit.id,
            description: submit.description,
            confirmed_ballot,
        };
        Some((submit.identity, JobRequest::Update(update, submit.inputs)))
    }

    /// Returns the submitters that wait for the end of the store of `key`, if one is in progress.
    pub fn find_deferred_submitters(&mut self, key: Key) -> Option<&mut Vec<Waiter>> {
        match &mut self.entries.get_mut(&key)?.step {
            Step::Storing(waiters) => Some(waiters),
            _ => None,
        }
    }

    pub fn iter_deferred_submitters(&self) -> impl Iterator<Item = &Waiter> {
        self.entries.values().flat_map(|entry| match &entry.step {
            Step::Storing(waiters) => &waiters[..],
            _ => &[],
        })
    }

    /// The store of `key` has ended. Returns its submitters, and the deferred ones.
    pub fn finish_store(&mut self, key: Key) -> (Submitters, Vec<Waiter>) {
        match self.entries.remove(&key) {
            Some(Acceptance {
                submitters,
                step: Step::Storing(waiters),
                ..
            }) => (submitters, waiters),
            _ => unreachable!("a store ends only here"),
        }
    }

    /// The register has `required_ballot`, and `submitters` have been asked for a confirmation.
    pub fn await_confirmation(
        &mut self,
        now: Time,
        key: Key,
        required_ballot: Ballot,
        submitters: Submitters,
    ) {
        let acceptance = Acceptance {
            submitters,
            step: Step::Confirming {
                required_ballot,
                confirmed_submitters: Vec::new(),
            },
            deadline: now + STEP_TIMEOUT,
        };
        self.entries.insert(key, acceptance);
    }

    pub fn record_confirmation(&mut self, key: Key, face: FaceId, token: u64) {
        if let Some(entry) = self.entries.get_mut(&key)
            && let Step::Confirming {
                confirmed_submitters,
                ..
            } = &mut entry.step
        {
            confirmed_submitters.push((face, token));
            entry.deadline = Time::MAX;
        }
    }

    /// Rejects the submits whose step is overdue, and returns the requests for reservations to repeat.
    pub(super) fn expire_steps(&mut self, now: Time) -> Vec<(Key, SubmissionMessage)> {
        let overdue = (self.entries.iter()).filter(|(_, entry)| entry.deadline <= now);
        for key in Vec::from_iter(overdue.map(|(key, _)| *key)) {
            self.reject_submitters(key);
        }
        let requests = self.entries.iter().filter_map(|(key, entry)| {
            let Step::Reserving { submit, .. } = &entry.step else {
                return None;
            };
            let (identity, description) = (submit.identity.clone(), submit.description.clone());
            Some((*key, SubmissionMessage::Reserve(identity, description)))
        });
        requests.collect()
    }

    pub fn poll_rejection(&mut self) -> Option<(Key, Submitters, Rejection)> {
        self.rejections.pop()
    }

    fn reject_submitters(&mut self, key: Key) {
        if let Some(entry) = self.entries.remove(&key) {
            let rejection = match entry.step {
                Step::Reserving { answers, .. } => {
                    (answers.into_values().find_map(Result::err)).unwrap_or(Rejection::NoQuorum)
                }
                _ => Rejection::Unconfirmed,
            };
            self.rejections.push((key, entry.submitters, rejection));
        }
    }
}
