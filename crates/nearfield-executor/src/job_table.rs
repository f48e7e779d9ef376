//! The pending jobs, by storage key, by the PIT tokens of their waiters and by their executions.

use std::hash::BuildHasher;

use nearfield_wire::link::InterestUpdate;
use nearfield_wire::{FaceId, Identity, Key, Time};
use smallvec::SmallVec;

use crate::HashMap;
use crate::job::{Job, Phase, UploadStep};
use crate::waiters::Waiter;

pub(crate) struct JobTable {
    /// A new job then reuses the memory of one that has just ended, which is still in the CPU's cache.
    jobs: HashMap<Key, Box<Job>>,
    keys: HashMap<(FaceId, u64), Key>,
    /// The job of each running execution.
    executions: HashMap<u64, Key>,
    process_id: u64,
    last_job_id: u64,
    last_execution_id: u64,
    max_job_count: usize,
}

impl JobTable {
    /// Job identifiers start at a value that differs between processes.
    pub fn new(node_name: &str, seed: u64, max_job_count: usize) -> Self {
        let process_id = foldhash::quality::FixedState::with_seed(seed).hash_one(node_name);
        Self {
            jobs: HashMap::default(),
            keys: HashMap::default(),
            executions: HashMap::default(),
            process_id,
            last_job_id: process_id,
            last_execution_id: 0,
            max_job_count,
        }
    }

    /// Returns an identifier that differs between processes, and that no job has.
    pub fn get_process_id(&self) -> u64 {
        self.process_id
    }

    pub fn count_jobs(&self) -> usize {
        self.jobs.len()
    }

    pub fn is_full(&self) -> bool {
        self.jobs.len() >= self.max_job_count
    }

    /// Jobs that wait for a slot leave a quarter of the table to lookups of saved outcomes.
    pub fn is_full_for_queueing(&self) -> bool {
        self.jobs.len() > self.max_job_count - self.max_job_count / 4
    }

    pub fn find_job(&self, key: Key) -> Option<&Job> {
        self.jobs.get(&key).map(Box::as_ref)
    }

    pub fn find_job_mut(&mut self, key: Key) -> Option<&mut Job> {
        self.jobs.get_mut(&key).map(Box::as_mut)
    }

    pub fn find_upload_step(&mut self, key: Key) -> Option<&mut UploadStep> {
        match &mut self.jobs.get_mut(&key)?.phase {
            Phase::Uploading { step, .. } => Some(step),
            _ => None,
        }
    }

    pub fn get_job(&self, key: Key) -> &Job {
        &self.jobs[&key]
    }

    pub fn get_job_mut(&mut self, key: Key) -> &mut Job {
        (self.jobs.get_mut(&key)).expect("events and queue entries end with their job")
    }

    pub fn iter_jobs(&self) -> impl Iterator<Item = (Key, &Job)> + Clone {
        self.jobs.iter().map(|(key, job)| (*key, &**job))
    }

    pub fn iter_jobs_mut(&mut self) -> impl Iterator<Item = &mut Job> {
        self.jobs.values_mut().map(Box::as_mut)
    }

    pub fn list_keys(&self, is_selected: impl Fn(&Job) -> bool) -> Vec<Key> {
        let selected = self.iter_jobs().filter(|(_, job)| is_selected(job));
        selected.map(|(key, _)| key).collect()
    }

    pub fn insert_job(&mut self, now: Time, key: Key, identity: Identity) {
        let id = self.allocate_id();
        self.jobs.insert(key, Job::new(now, id, identity).into());
    }

    /// Returns a new identifier for a job, a claim or a submit.
    pub fn allocate_id(&mut self) -> u64 {
        self.last_job_id = self.last_job_id.wrapping_add(1);
        self.last_job_id
    }

    /// Returns the key of the job that has the waiter with `face` and `token`.
    pub fn find_key(&self, face: FaceId, token: u64) -> Option<Key> {
        self.keys.get(&(face, token)).copied()
    }

    /// Returns the job, and separately all its waiters.
    pub fn remove_job(&mut self, key: Key) -> (Box<Job>, SmallVec<[Waiter; 1]>) {
        let waiters = self.remove_waiters(key, |_| true);
        let job = self.jobs.remove(&key).expect("the job is pending");
        (job, waiters)
    }

    pub fn add_waiter(&mut self, key: Key, waiter: Waiter) {
        self.keys.insert((waiter.face, waiter.token), key);
        self.get_job_mut(key).waiters.add_waiter(waiter);
    }

    pub fn remove_waiters(
        &mut self,
        key: Key,
        is_removed: impl FnMut(&Waiter) -> bool,
    ) -> SmallVec<[Waiter; 1]> {
        let waiters = self.get_job_mut(key).waiters.remove_waiters(is_removed);
        for waiter in &waiters {
            self.keys.remove(&(waiter.face, waiter.token));
        }
        waiters
    }

    pub fn remove_face(&mut self, face: FaceId) {
        self.keys.retain(|(waiter_face, _), _| *waiter_face != face);
        for job in self.jobs.values_mut() {
            job.waiters.remove_waiters(|waiter| waiter.face == face);
        }
    }

    /// Returns the key of the job that the update has changed, if that is still pending.
    pub fn apply_update(
        &mut self,
        now: Time,
        face: FaceId,
        update: &InterestUpdate,
    ) -> Option<Key> {
        let key = self.find_key(face, update.token)?;
        (self.get_job_mut(key).waiters).apply_update(now, face, update);
        Some(key)
    }

    /// Returns the identifier of a new execution of the job `key`.
    #[inline]
    pub fn add_execution(&mut self, key: Key) -> u64 {
        self.last_execution_id += 1;
        self.executions.insert(self.last_execution_id, key);
        self.last_execution_id
    }

    pub fn has_executions(&self) -> bool {
        !self.executions.is_empty()
    }

    pub fn find_execution_key(&self, id: u64) -> Option<Key> {
        self.executions.get(&id).copied()
    }

    #[inline]
    pub fn remove_execution(&mut self, id: u64) -> Option<Key> {
        self.executions.remove(&id)
    }
}
