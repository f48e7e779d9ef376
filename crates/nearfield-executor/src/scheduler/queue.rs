//! One function's waiting jobs, ordered by rank and then by fair queueing among callers.
//!
//! Each rank is served in rounds, in which every caller gets the worker time of one average job.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nearfield_wire::{Key, Priority, Time};

use crate::HashMap;

/// A caller dominates the queue if it has at least this many jobs there, and 3/4 of them all.
const MIN_DOMINANT_BACKLOG: u64 = 6;

/// Rounds vary in size, and an underestimate makes admitted jobs late.
const ROUND_SIZE_MARGIN: f64 = 1.5;

/// The weight of one served job in each rank's share of the service.
const SERVICE_SHARE_WEIGHT: f64 = 1.0 / 32.0;

/// A greater rank is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Rank {
    pub priority: Priority,
    /// A running function has made the call, and occupies a worker until the reply.
    pub is_child: bool,
}

impl Rank {
    /// Returns whether a job that is queued at this rank has all the rights of `other`.
    pub fn covers(self, other: Self) -> bool {
        self >= other && (self.is_child || !other.is_child)
    }
}

/// A job of greater precedence takes a worker even from one that has claimed before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Precedence {
    pub rank: Rank,
    /// The job's caller had little queued, and only a dominant caller's jobs were waiting.
    pub is_expedited: bool,
}

impl Precedence {
    pub const fn get_lowest(rank: Rank) -> Self {
        Self {
            rank,
            is_expedited: false,
        }
    }
}

/// The jobs of one caller at one rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Flow {
    pub rank: Rank,
    pub caller: u64,
}

/// A position in the queue. A job that returns with it resumes there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct QueuePosition {
    pub flow: Flow,
    round: u64,
    /// The caller dominated the queue when the job arrived.
    is_dominant: bool,
    is_expedited: bool,
    sequence: u64,
    /// How many later jobs of its rank may be inserted ahead of the job without making it late.
    max_overtaken_count: usize,
}

impl QueuePosition {
    pub fn get_precedence(&self) -> Precedence {
        Precedence {
            rank: self.flow.rank,
            is_expedited: self.is_expedited,
        }
    }

    fn get_order(&self) -> impl Ord + use<> {
        (
            Reverse(self.flow.rank),
            self.round,
            self.is_dominant,
            self.sequence,
        )
    }
}

/// Where a new job would enter the queue.
#[derive(Clone, Copy, Debug)]
pub(super) struct Position {
    pub precedence: Precedence,
    pub ahead_count: usize,
    /// Includes the jobs that are expected to arrive later and be served earlier.
    pub predicted_ahead_count: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct RankState {
    round: u64,
    /// The jobs served in this round. One caller's consecutive jobs count once, since they are
    /// short ones that share its turn.
    served_count: usize,
    last_caller: u64,
    /// The number of jobs that a round has recently had.
    round_size: f64,
    /// This rank's share of the recently served jobs.
    service_share: f64,
}

#[derive(Debug, Default)]
pub(super) struct FairQueue {
    /// In service order.
    entries: VecDeque<(QueuePosition, Key)>,
    /// The round of each flow's last job. The fraction is worker time not yet charged in whole rounds.
    flow_rounds: HashMap<Flow, f64>,
    ranks: BTreeMap<Rank, RankState>,
    last_sequence: u64,
    /// When the queue was last empty, if it is not now.
    backlog_started_at: Option<Time>,
}

impl FairQueue {
    pub fn count_jobs(&self) -> usize {
        self.entries.len()
    }

    pub fn get_head(&self) -> Option<&(QueuePosition, Key)> {
        self.entries.front()
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = Key> {
        self.entries.iter().map(|(_, key)| *key)
    }

    pub fn get_backlog_start(&self) -> Option<Time> {
        self.backlog_started_at
    }

    pub fn count_jobs_above(&self, rank: Rank) -> usize {
        self.entries
            .partition_point(|(queue_position, _)| queue_position.flow.rank > rank)
    }

    pub fn find_position(&self, flow: Flow) -> Position {
        let (queue_position, state) = (
            self.create_queue_position(flow).0,
            self.get_rank_state(flow.rank),
        );
        let count_before = |round| {
            let order = (Reverse(flow.rank), round);
            (self.entries)
                .partition_point(|(other, _)| (Reverse(other.flow.rank), other.round) < order)
        };
        // Callers can still add jobs to the rounds between the present one and the new job's.
        let round_count = (queue_position.round - state.round - 1) as f64;
        let queued_count = count_before(queue_position.round) - count_before(state.round + 1);
        let round_size = 1.0 + (state.round_size - 1.0) * ROUND_SIZE_MARGIN;
        let future_count = round_count * round_size - round_count.max(queued_count as f64);
        let ahead_count = self.find_index(&queue_position);
        let same_rank_count = ahead_count as f64 + future_count.max(0.0);
        let higher_ranks = self.ranks.iter().filter(|(rank, _)| **rank > flow.rank);
        let higher_share: f64 = higher_ranks.map(|(_, state)| state.service_share).sum();
        Position {
            precedence: queue_position.get_precedence(),
            ahead_count,
            predicted_ahead_count: (same_rank_count / (1.0 - higher_share).max(0.125)) as usize,
        }
    }

    /// Charges the flow for one job, and returns that job's queue position.
    pub fn issue_queue_position(
        &mut self,
        flow: Flow,
        max_overtaken_count: usize,
    ) -> QueuePosition {
        let (mut queue_position, flow_round) = self.create_queue_position(flow);
        queue_position.max_overtaken_count = max_overtaken_count;
        for (other, _) in self.entries.range_mut(self.find_index(&queue_position)..) {
            let count = usize::from(other.flow.rank == flow.rank);
            other.max_overtaken_count = other.max_overtaken_count.saturating_sub(count);
        }
        self.last_sequence = queue_position.sequence;
        self.flow_rounds.insert(flow, flow_round);
        queue_position
    }

    pub fn insert_job(&mut self, now: Time, queue_position: QueuePosition, key: Key) {
        self.backlog_started_at.get_or_insert(now);
        self.entries
            .insert(self.find_index(&queue_position), (queue_position, key));
    }

    pub fn remove_job(&mut self, queue_position: &QueuePosition) {
        let index = self.find_index(queue_position);
        let removed = self.entries.remove(index);
        assert_eq!(
            removed.map(|entry| entry.0.sequence),
            Some(queue_position.sequence)
        );
        if index == 0 {
            self.record_service(queue_position);
        }
        if self.entries.is_empty() {
            self.backlog_started_at = None;
            // Without contention nobody is charged. Later positions still follow every earlier one.
            for (flow, round) in self.flow_rounds.drain() {
                let state = self.ranks.entry(flow.rank).or_default();
                state.round = state.round.max(round.round() as u64);
            }
        }
    }

    /// Replaces the expected cost of a finished job with its measured cost, for the flow's next jobs.
    pub fn correct_charge(&mut self, flow: Flow, expected: Duration, measured: Duration) {
        if let Some(round) = self.flow_rounds.get_mut(&flow) {
            *round += measured.div_duration_f64(expected) - 1.0;
        }
    }

    /// Forgets the flows that are not ahead of their share.
    pub fn remove_idle_flows(&mut self) {
        let ranks = &self.ranks;
        self.flow_rounds.retain(|flow, round| {
            (ranks.get(&flow.rank)).is_none_or(|state| *round > state.round as f64)
        });
    }

    fn record_service(&mut self, queue_position: &QueuePosition) {
        for state in self.ranks.values_mut() {
            state.service_share *= 1.0 - SERVICE_SHARE_WEIGHT;
        }
        let state = self.ranks.entry(queue_position.flow.rank).or_default();
        state.service_share += SERVICE_SHARE_WEIGHT;
        if queue_position.round > state.round {
            let size = std::mem::take(&mut state.served_count) as f64;
            state.round_size = size.max((3.0 * state.round_size + size) / 4.0);
            state.round = queue_position.round;
        }
        let last_caller = std::mem::replace(&mut state.last_caller, queue_position.flow.caller);
        state.served_count +=
            usize::from(state.served_count == 0 || last_caller != queue_position.flow.caller);
    }

    /// Returns the queue position of the flow's next job, and the flow's round after it.
    fn create_queue_position(&self, flow: Flow) -> (QueuePosition, f64) {
        let current_round = self.get_rank_state(flow.rank).round;
        let flow_round = self.flow_rounds.get(&flow).copied().unwrap_or_default();
        let flow_round = flow_round.max(current_round as f64) + 1.0;
        let round = flow_round.round() as u64;
        let backlog = round - current_round - 1;
        let mut queue_position = QueuePosition {
            flow,
            round,
            is_expedited: false,
            is_dominant: backlog >= MIN_DOMINANT_BACKLOG.max(self.entries.len() as u64 * 3 / 4),
            sequence: self.last_sequence + 1,
            max_overtaken_count: 0,
        };
        // An admitted job is made late only if its caller dominates and this one has little queued.
        let is_light = backlog <= self.entries.len() as u64 / 8;
        let overtaken = self
            .entries
            .range(self.find_index(&queue_position)..)
            .map(|(other, _)| other);
        let blocker = overtaken
            .take_while(|other| other.flow.rank == flow.rank)
            .filter(|other| !(other.is_dominant && is_light) && other.max_overtaken_count == 0)
            .last();
        queue_position.round = blocker.map_or(round, |blocker| blocker.round);
        let mut waiting = self.entries.iter().map(|(other, _)| other);
        queue_position.is_expedited = is_light
            && blocker.is_none()
            && waiting
                .find(|other| !other.is_expedited)
                .is_some_and(|other| other.is_dominant);
        (queue_position, flow_round)
    }

    fn get_rank_state(&self, rank: Rank) -> RankState {
        self.ranks.get(&rank).copied().unwrap_or_default()
    }

    fn find_index(&self, queue_position: &QueuePosition) -> usize {
        self.entries
            .partition_point(|(queued, _)| queued.get_order() < queue_position.get_order())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_of_a_light_caller_is_expedited_beside_a_dominant_one() {
        let mut queue = FairQueue::default();
        let enqueue_job = |queue: &mut FairQueue, caller| {
            let rank = Rank {
                is_child: false,
                priority: Priority::Normal,
            };
            let queue_position = queue.issue_queue_position(Flow { rank, caller }, usize::MAX);
            queue.insert_job(Time::ZERO, queue_position, Key([0; 32]));
            queue_position
        };
        let flood = Vec::from_iter((0..60).map(|_| enqueue_job(&mut queue, 1)));
        flood[..10]
            .iter()
            .for_each(|queue_position| queue.remove_job(queue_position));
        assert!((0..3).all(|_| enqueue_job(&mut queue, 2).is_expedited));
        assert!(!enqueue_job(&mut queue, 1).is_expedited);
    }
}
