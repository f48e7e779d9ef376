//! One function's waiting jobs, ordered by rank and then by self-clocked fair queueing of callers.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use nearfield_wire::{Key, Priority, Time};

use crate::HashMap;

/// A greater rank is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Rank {
    /// A running function has made the call, and occupies a worker until the reply.
    pub is_child: bool,
    pub priority: Priority,
}

/// The jobs of one caller at one rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Flow {
    pub rank: Rank,
    pub caller: u64,
}

/// A position in the queue. A job that returns with its ticket regains that position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ticket {
    pub flow: Flow,
    /// The worker time that the flow will have had once the job has run.
    finish_tag: Duration,
    sequence: u64,
}

impl Ticket {
    fn get_order(&self) -> impl Ord + use<> {
        (Reverse(self.flow.rank), self.finish_tag, self.sequence)
    }
}

/// Where a new job would enter the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Position {
    pub ahead_count: usize,
    /// Other callers are waiting, and their later jobs may be inserted ahead of this one.
    pub may_be_overtaken: bool,
}

#[derive(Debug, Default)]
pub(super) struct FairQueue {
    /// In service order.
    entries: VecDeque<(Ticket, Key)>,
    /// The finish tag of each flow's last job.
    flow_tags: HashMap<Flow, Duration>,
    /// The finish tag of each rank's last served job.
    virtual_times: HashMap<Rank, Duration>,
    last_sequence: u64,
    /// When the queue was last empty, if it is not now.
    backlog_started_at: Option<Time>,
}

impl FairQueue {
    pub fn count_jobs(&self) -> usize {
        self.entries.len()
    }

    pub fn get_head(&self) -> Option<&(Ticket, Key)> {
        self.entries.front()
    }

    pub fn get_backlog_start(&self) -> Option<Time> {
        self.backlog_started_at
    }

    pub fn count_jobs_above(&self, rank: Rank) -> usize {
        self.entries
            .partition_point(|(ticket, _)| ticket.flow.rank > rank)
    }

    /// `cost` is the worker time that a job is expected to take.
    pub fn find_position(&self, flow: Flow, cost: Duration) -> Position {
        let ticket = self.create_ticket(flow, cost);
        let has_other_flow = || self.flow_tags.keys().any(|other| *other != flow);
        Position {
            ahead_count: self.find_index(&ticket),
            may_be_overtaken: ticket.finish_tag > self.get_virtual_time(flow.rank) + cost
                && has_other_flow(),
        }
    }

    /// Charges `cost` to the flow, and returns the ticket of its next job.
    pub fn issue_ticket(&mut self, flow: Flow, cost: Duration) -> Ticket {
        let ticket = self.create_ticket(flow, cost);
        self.last_sequence = ticket.sequence;
        self.flow_tags.insert(flow, ticket.finish_tag);
        ticket
    }

    pub fn insert_job(&mut self, now: Time, ticket: Ticket, key: Key) {
        self.backlog_started_at.get_or_insert(now);
        self.entries.insert(self.find_index(&ticket), (ticket, key));
    }

    pub fn remove_job(&mut self, ticket: &Ticket) {
        let index = self.find_index(ticket);
        let removed = self.entries.remove(index);
        assert_eq!(removed.map(|entry| entry.0), Some(*ticket));
        if index == 0 {
            let virtual_time = self.virtual_times.entry(ticket.flow.rank).or_default();
            *virtual_time = ticket.finish_tag.max(*virtual_time);
        }
        if self.entries.is_empty() {
            self.backlog_started_at = None;
            // Without contention nobody is charged. Later tickets still follow every earlier one.
            for (flow, tag) in self.flow_tags.drain() {
                let virtual_time = self.virtual_times.entry(flow.rank).or_default();
                *virtual_time = tag.max(*virtual_time);
            }
        }
    }

    /// Replaces the expected cost of a finished job with its measured cost, for the flow's next jobs.
    pub fn correct_charge(&mut self, flow: Flow, expected: Duration, measured: Duration) {
        if let Some(tag) = self.flow_tags.get_mut(&flow) {
            *tag = (*tag + measured).saturating_sub(expected);
        }
    }

    /// Forgets the flows that are not ahead of their share.
    pub fn remove_idle_flows(&mut self) {
        let virtual_times = &self.virtual_times;
        self.flow_tags.retain(|flow, tag| {
            virtual_times
                .get(&flow.rank)
                .is_none_or(|time| *tag > *time)
        });
    }

    fn create_ticket(&self, flow: Flow, cost: Duration) -> Ticket {
        let flow_tag = self.flow_tags.get(&flow).copied().unwrap_or_default();
        Ticket {
            flow,
            finish_tag: flow_tag.max(self.get_virtual_time(flow.rank)) + cost,
            sequence: self.last_sequence + 1,
        }
    }

    fn get_virtual_time(&self, rank: Rank) -> Duration {
        self.virtual_times.get(&rank).copied().unwrap_or_default()
    }

    fn find_index(&self, ticket: &Ticket) -> usize {
        self.entries
            .partition_point(|(queued, _)| queued.get_order() < ticket.get_order())
    }
}
