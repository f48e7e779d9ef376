//! A node's part in submitted jobs, whose state is in their [registers](nearfield_replication::JobRecord).
//!
//! The replicas of a pending job stand in for a device that retries: one starts it whenever no node
//! works on it. Claims still decide who runs. See `journal/job-register.md`.

mod acceptance;
mod register;
mod retirement;
mod table;

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_membership::NodeId;
use nearfield_replication::{Engine, JobDescription, Storage};
use nearfield_wire::{FaceId, Identity, Key, Outbox, Time};

pub(crate) use self::acceptance::{Acceptances, Submit, Submitters};
pub(crate) use self::register::{Conclusion, Continuation, RegisterClient};
pub use self::retirement::RetirementLease;
use self::retirement::RetirementLeases;
use self::table::SubmissionTable;
use crate::peer_message::{Rejection, SubmissionMessage};

/// A node that works on a job tells its replicas this often.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Submissions {
    pub table: SubmissionTable,
    pub register: RegisterClient,
    pub acceptances: Acceptances,
    pub retirement_leases: RetirementLeases,
    next_heartbeat: Time,
}

impl Submissions {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            table: SubmissionTable::new(capacity_bytes),
            register: RegisterClient::default(),
            acceptances: Acceptances::default(),
            retirement_leases: RetirementLeases::default(),
            next_heartbeat: Time::ZERO,
        }
    }

    pub fn needs_sweep(&self) -> bool {
        !self.table.is_empty() || !self.acceptances.is_empty() || !self.register.is_idle()
    }

    /// Starts to accept `submit` by asking its replicas for capacity.
    pub fn start_acceptance(
        &mut self,
        now: Time,
        submit: Submit,
        engine: &mut Engine<impl Storage>,
        out: &mut impl Outbox,
    ) {
        let (identity, description) = (submit.identity.clone(), submit.description.clone());
        let key = identity.compute_key();
        self.acceptances.start_acceptance(now, key, submit);
        SubmissionMessage::Reserve(identity.clone(), description.clone())
            .send_to_replicas(key, engine, out);
        if engine.is_replica(key) {
            let result = self.reserve_capacity(now, identity, description, engine);
            self.record_reservation(now, key, engine.get_incarnation().node, result, engine);
        }
    }

    /// The job of `key` has no submitter left.
    pub fn abort_acceptance(
        &mut self,
        key: Key,
        engine: &mut Engine<impl Storage>,
        out: &mut impl Outbox,
    ) {
        if self.acceptances.abort_acceptance(key) {
            self.release_reservations(key, engine, out);
        }
    }

    pub fn release_reservations(
        &mut self,
        key: Key,
        engine: &mut Engine<impl Storage>,
        out: &mut impl Outbox,
    ) {
        self.table.release_reservation(key);
        SubmissionMessage::Release(key).send_to_replicas(key, engine, out);
    }

    /// Returns the identity of a job that this node should start.
    pub fn handle_message(
        &mut self,
        now: Time,
        face: FaceId,
        message: SubmissionMessage,
        engine: &mut Engine<impl Storage>,
        out: &mut impl Outbox,
    ) -> Option<Identity> {
        match message {
            SubmissionMessage::Reserve(identity, description) => {
                let key = identity.compute_key();
                let result = self.reserve_capacity(now, identity, description, engine);
                SubmissionMessage::Reservation(key, result).send(face, out);
            }
            SubmissionMessage::Reservation(key, result) => {
                self.record_reservation(now, key, engine.find_node(face)?, result, engine)
            }
            SubmissionMessage::Release(key) => self.table.release_reservation(key),
            SubmissionMessage::Heartbeat(keys) => {
                (keys.into_iter()).for_each(|key| self.table.record_heartbeat(now, key))
            }
            SubmissionMessage::Assignment(identity) => return Some(identity),
        }
        None
    }

    /// Tells the replicas that this node works on the job of `key`, so that none starts it too.
    pub fn send_heartbeat(
        &mut self,
        now: Time,
        key: Key,
        engine: &mut Engine<impl Storage>,
        out: &mut impl Outbox,
    ) {
        self.table.record_heartbeat(now, key);
        SubmissionMessage::Heartbeat(vec![key]).send_to_replicas(key, engine, out);
    }

    /// Repeats what is unanswered, and returns the identities of the jobs that this node should start.
    /// `active_keys` are those of the submitted jobs that it queues or runs.
    pub fn sweep(
        &mut self,
        now: Time,
        active_keys: Vec<Key>,
        engine: &mut Engine<impl Storage>,
        out: &mut impl Outbox,
    ) -> Vec<Identity> {
        self.register.retry_completions(now, engine);
        for (key, request) in self.acceptances.expire_steps(now) {
            request.send_to_replicas(key, engine, out);
        }
        let is_heartbeat_due = self.next_heartbeat <= now;
        if is_heartbeat_due {
            self.next_heartbeat = now + HEARTBEAT_INTERVAL;
            let mut keys_by_node = BTreeMap::<NodeId, Vec<Key>>::new();
            for key in (active_keys.into_iter().chain(self.acceptances.iter_keys()))
                .chain(self.register.iter_loading_keys())
            {
                self.table.record_heartbeat(now, key);
                for node in engine.iter_other_replicas(key) {
                    keys_by_node.entry(node).or_default().push(key);
                }
            }
            for (node, keys) in keys_by_node {
                match engine.find_face(node) {
                    Some(face) => SubmissionMessage::Heartbeat(keys).send(face, out),
                    None => engine.connect_node(node, out),
                }
            }
        }
        (self.table).select_due_jobs(now, engine, &self.register, is_heartbeat_due)
    }

    /// A job that is pending already needs no further capacity, and delays a retirement anyway.
    fn reserve_capacity(
        &mut self,
        now: Time,
        identity: Identity,
        description: JobDescription,
        engine: &Engine<impl Storage>,
    ) -> Result<(), Rejection> {
        let key = identity.compute_key();
        if !self.table.is_pending(key, engine) && self.retirement_leases.is_retiring(now, &identity)
        {
            return Err(Rejection::Retiring);
        }
        (self.table).reserve_capacity(now, key, identity, description, engine)
    }

    fn record_reservation(
        &mut self,
        now: Time,
        key: Key,
        replica: NodeId,
        result: Result<(), Rejection>,
        engine: &mut Engine<impl Storage>,
    ) {
        let replica_count =
            engine.iter_other_replicas(key).count() + usize::from(engine.is_replica(key));
        if let Some((identity, request)) =
            (self.acceptances).record_reservation(key, replica, result, replica_count)
        {
            (self.register).start_request(now, identity, request, Continuation::Acceptance, engine);
        }
    }
}
