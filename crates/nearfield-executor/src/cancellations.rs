//! What a node knows of each identity's cancellations: those in progress, and the latest committed.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_replication::{Engine, Storage, StorageError};
use nearfield_wire::link::convert_cutoff;
use nearfield_wire::{FaceId, Key, Outbox, Time};

use crate::peer_message::{
    Answer, Cancellation, Fence, JobQuery, LockedJob, PeerMessage, QueryKind, QueryResult,
};
use crate::recent_map::{MAX_ENTRY_COUNT, RecentMap};

/// A lock ends this long after its last renewal, in case its coordinator has failed. If the rounds take longer and a run
/// starts, the commit finds it and the cancellation fails.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// Bounds the memory of an identity that many devices cancel.
const MAX_EARLIER_CUTOFF_COUNT: usize = 8;

/// A time on this node's clock at which the cancellation of a fence had not yet been answered.
/// The calls that started before it are cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cutoff {
    Unknown,
    /// This node is asking the replicas.
    Requested,
    /// The cancellation fails no call.
    Absent,
    /// No replica knows its time, which precedes this one. An earlier call may have followed it.
    Bounded(Time),
    Known(Time),
}

#[derive(Debug)]
struct Lock {
    expiry: Time,
    /// A released lock stays until its expiry, so that the search for other versions omits its identity.
    is_held: bool,
    /// This node relays the cancellation's commit or abort to the nodes that have registered a job.
    includes_directory: bool,
}

#[derive(Debug)]
struct FenceEntry {
    /// It accompanies its fence, so each node that it names knows the cutoff ahead of the commit.
    cancellation: Cancellation,
    cutoff: Cutoff,
    /// When this node learned of the fence. Every node's cutoff is earlier.
    recorded_at: Time,
    /// Moves `cutoff` back, to before the call that has restarted the work.
    cutoff_margin: Duration,
    /// The known cutoffs of the earlier and the concurrent fences, by their callers, each with its margin.
    earlier_cutoffs: BTreeMap<Option<u64>, (Time, Duration)>,
    /// This cancellation or an earlier one may have ended work.
    may_have_ended_work: bool,
}

impl FenceEntry {
    /// Returns whether `time` has advanced the cutoff of `caller`. A repeated fence keeps its margin.
    fn add_earlier_cutoff(&mut self, caller: Option<u64>, time: Time, margin: Duration) -> bool {
        let cutoffs = &mut self.earlier_cutoffs;
        if (cutoffs.get(&caller)).is_some_and(|(known_time, _)| *known_time >= time) {
            return false;
        }
        cutoffs.insert(caller, (time, margin));
        if cutoffs.len() > MAX_EARLIER_CUTOFF_COUNT {
            cutoffs.pop_last();
        }
        cutoffs.contains_key(&caller)
    }
}

#[derive(Debug, Default)]
pub(crate) struct CancellationTable {
    fences: RecentMap<Key, FenceEntry>,
    /// The lock of each identity and cancellation.
    locks: BTreeMap<(Key, u64), Lock>,
    next_purge: Time,
}

impl CancellationTable {
    /// Restores a fence for each recent cancellation on the disk, since a router may still repeat
    /// its call. They have the epoch 0, so any other one replaces them.
    pub fn load(now: Time, engine: &Engine<impl Storage>) -> Result<Self, StorageError> {
        let mut table = Self::default();
        let cancellation = Cancellation {
            is_for_orphan: true,
            ..Cancellation::default()
        };
        for key in engine
            .list_cancelled_keys(MAX_ENTRY_COUNT)?
            .into_iter()
            .rev()
        {
            table.record_fence(now, key, &cancellation, 0);
        }
        Ok(table)
    }

    pub fn find_fence(&self, key: Key) -> Option<Fence> {
        (self.find_cancellation(key)).map(|cancellation| cancellation.fence)
    }

    pub fn find_cancellation(&self, key: Key) -> Option<&Cancellation> {
        self.fences.get(key).map(|entry| &entry.cancellation)
    }

    pub fn find_cutoff(&self, key: Key) -> Option<(Fence, Cutoff)> {
        let entry = self.fences.get(key)?;
        let cutoff = match entry.cutoff {
            Cutoff::Known(time) => Cutoff::Known(time - entry.cutoff_margin),
            cutoff => cutoff,
        };
        Some((entry.cancellation.fence, cutoff))
    }

    /// Returns the latest cutoff of `key` if none of its cancellations has found work.
    pub fn find_cutoff_of_absent_work(&self, key: Key) -> Option<Time> {
        let entry = self.fences.get(key)?;
        match entry.cutoff {
            Cutoff::Known(time) | Cutoff::Bounded(time) if !entry.may_have_ended_work => {
                let earlier_times = entry.earlier_cutoffs.values().map(|(time, _)| *time);
                earlier_times.chain([time]).max()
            }
            _ => None,
        }
    }

    /// Returns the latest cutoff that applies to the calls of `caller`, with the caller of its fence.
    pub fn find_caller_cutoff(&self, key: Key, caller: u64) -> Option<(Option<u64>, Cutoff)> {
        let (fence, cutoff) = self.find_cutoff(key)?;
        let earlier = self.fences.get(key)?.earlier_cutoffs.iter();
        (earlier.map(|(caller, (time, margin))| (*caller, Cutoff::Known(*time - *margin))))
            .chain([(fence.caller, cutoff)])
            .filter(|(other, _)| other.is_none_or(|other| other == caller))
            .max_by_key(|(_, cutoff)| *cutoff)
    }

    /// The query can precede the commit. The answer is then this node's lock time in `cancellation`.
    /// Without either, `jobs` has the time since which this node has had the fence.
    pub fn answer_cutoff_query(
        &self,
        now: Time,
        key: Key,
        cancellation: &Cancellation,
        sent_at_ns: u64,
        process_id: u64,
    ) -> QueryResult {
        let cutoff = match self.find_cutoff(key) {
            Some((fence, Cutoff::Known(cutoff))) if fence == cancellation.fence => Some(cutoff),
            _ => cancellation.find_lock_time(process_id),
        };
        if let Some(cutoff) = cutoff {
            let time_ns = convert_cutoff(now, cutoff, sent_at_ns);
            return Answer::Cutoff { time_ns }.into();
        }
        let bound = self.fences.get(key).map(|entry| LockedJob {
            id: process_id,
            locked_at_ns: convert_cutoff(now, entry.recorded_at, sent_at_ns),
        });
        QueryResult {
            jobs: Vec::from_iter(bound),
            ..QueryResult::default()
        }
    }

    /// Moves the cutoff of `key` to `time` or earlier, on this node and on `peers`.
    pub fn move_cutoff_back(
        &mut self,
        key: Key,
        fence: Fence,
        time: Time,
        peers: impl Iterator<Item = FaceId>,
        out: &mut impl Outbox,
    ) {
        let margin =
            (self.fences.get(key)).map_or(Duration::ZERO, |entry| entry.recorded_at - time);
        if !margin.is_zero() {
            self.record_cutoff_margin(key, fence, margin);
            peers.for_each(|face| PeerMessage::CutoffMargin(key, fence, margin).send(face, out));
        }
    }

    /// Does nothing unless `fence` is the latest of `key`. A margin only grows.
    pub fn record_cutoff_margin(&mut self, key: Key, fence: Fence, margin: Duration) {
        if let Some(entry) = self.find_entry(key, fence) {
            entry.cutoff_margin = entry.cutoff_margin.max(margin);
        }
    }

    fn find_entry(&mut self, key: Key, fence: Fence) -> Option<&mut FenceEntry> {
        (self.fences.get_mut(key)).filter(|entry| entry.cancellation.fence == fence)
    }

    /// Does nothing unless `fence` is the latest of `key`. A known cutoff only advances.
    pub fn record_cutoff(&mut self, key: Key, fence: Fence, cutoff: Cutoff) {
        if let Some(entry) = self.find_entry(key, fence)
            && (entry.cutoff < cutoff || entry.cutoff == Cutoff::Requested)
        {
            entry.cutoff = cutoff;
        }
    }

    /// Returns `fence` for every caller if this node has missed an earlier one, which may have been.
    pub fn widen_fence(&self, key: Key, fence: Fence) -> Fence {
        let has_missed_fence = fence.epoch > self.get_epoch(key) + 1;
        Fence {
            caller: fence.caller.filter(|_| !has_missed_fence),
            ..fence
        }
    }

    /// Returns 0 if this node knows of no cancellation of `key`.
    pub fn get_epoch(&self, key: Key) -> u64 {
        self.find_fence(key).map_or(0, |fence| fence.epoch)
    }

    /// Returns whether the fence of `cancellation` is later than any that this node knew, or is a
    /// concurrent one that advances its caller's cutoff. Within an epoch an orphan's is the earlier,
    /// since it fails no call. `process_id` names this node.
    pub fn record_fence(
        &mut self,
        now: Time,
        key: Key,
        cancellation: &Cancellation,
        process_id: u64,
    ) -> bool {
        let get_rank = |other: &Cancellation| (other.fence.epoch, !other.is_for_orphan);
        let is_new = Some(get_rank(cancellation)) > self.find_cancellation(key).map(get_rank);
        if is_new {
            let may_have_ended_work = cancellation.may_have_found_work()
                || cancellation.fence.epoch > self.get_epoch(key) + 1
                || (self.fences.get(key)).is_some_and(|entry| entry.may_have_ended_work);
            let mut entry = FenceEntry {
                cancellation: cancellation.clone(),
                cutoff: Cutoff::Unknown,
                recorded_at: now,
                cutoff_margin: Duration::ZERO,
                earlier_cutoffs: BTreeMap::new(),
                may_have_ended_work,
            };
            if let Some(previous) = self.fences.get_mut(key) {
                entry.earlier_cutoffs = std::mem::take(&mut previous.earlier_cutoffs);
                if let Cutoff::Known(time) = previous.cutoff {
                    let caller = previous.cancellation.fence.caller;
                    entry.add_earlier_cutoff(caller, time, previous.cutoff_margin);
                }
            }
            self.fences.insert(key, entry);
        } else if let Some(entry) = self.fences.get_mut(key)
            && entry.cancellation.fence != cancellation.fence
            && !cancellation.is_for_orphan
            && let Some(time) = cancellation.find_lock_time(process_id)
        {
            // Its first round has preceded the commit of the latest fence.
            entry.may_have_ended_work |= cancellation.may_have_found_work();
            return entry.add_earlier_cutoff(cancellation.fence.caller, time, Duration::ZERO);
        }
        let cutoff = match cancellation.is_for_orphan {
            true => (is_new && cancellation.fence.epoch > 0).then_some(Cutoff::Absent),
            false => cancellation.find_lock_time(process_id).map(Cutoff::Known),
        };
        if let Some(cutoff) = cutoff {
            self.record_cutoff(key, cancellation.fence, cutoff);
        }
        is_new
    }

    pub fn is_locked(&self, now: Time, key: Key) -> bool {
        let mut locks = self.locks.range((key, 0)..=(key, u64::MAX));
        locks.any(|(_, lock)| lock.is_held && now < lock.expiry)
    }

    pub fn is_prepared_by(&self, now: Time, key: Key, cancellation_id: u64) -> bool {
        (self.locks.get(&(key, cancellation_id))).is_some_and(|lock| now < lock.expiry)
    }

    pub fn send_fence(&self, key: Key, face: FaceId, out: &mut impl Outbox) {
        if let Some(cancellation) = self.find_cancellation(key) {
            PeerMessage::Fence(key, cancellation.clone()).send(face, out);
        }
    }

    /// Relays the first round of each cancellation in progress to the node behind `face`, which has
    /// just registered a job or asked for a vote. It precedes this replica's vote, so that job cannot start a run.
    pub fn relay_locks(&self, now: Time, key: Key, face: FaceId, out: &mut impl Outbox) {
        let locks = (self.locks.range((key, 0)..=(key, u64::MAX)))
            .filter(|(_, lock)| lock.is_held && lock.includes_directory && now < lock.expiry);
        for (&(_, id), _) in locks {
            let query = JobQuery {
                key,
                // The receiver searches no directory.
                directory_key: key,
                kind: QueryKind::Prepare,
                includes_other_versions: false,
                // Without a caller, no node refuses the lock. Only the commit ends any work.
                cancellation: Cancellation {
                    id,
                    ..Cancellation::default()
                },
                includes_directory: false,
            };
            // No pending query has the identifier 0, so the answer is ignored.
            PeerMessage::JobQuery { id: 0, query }.send(face, out);
        }
    }

    pub fn acquire_lock(
        &mut self,
        now: Time,
        key: Key,
        cancellation_id: u64,
        includes_directory: bool,
    ) {
        if now >= self.next_purge {
            self.next_purge = now + LOCK_TIMEOUT;
            self.locks.retain(|_, lock| now < lock.expiry);
        }
        // A relayed first round renews nothing, since it may follow the commit or the coordinator's crash.
        let lock = self.locks.entry((key, cancellation_id)).or_insert(Lock {
            expiry: now + LOCK_TIMEOUT,
            is_held: true,
            includes_directory,
        });
        lock.includes_directory |= includes_directory;
    }

    pub fn release_lock(&mut self, key: Key, cancellation_id: u64) {
        (self.locks.entry((key, cancellation_id))).and_modify(|lock| lock.is_held = false);
    }

    /// Renews those of every version, which wait for each other's rounds.
    pub fn renew_locks(&mut self, now: Time, cancellation_id: u64) {
        for ((_, id), lock) in &mut self.locks {
            if *id == cancellation_id && now < lock.expiry {
                lock.expiry = now + LOCK_TIMEOUT;
            }
        }
    }
}
