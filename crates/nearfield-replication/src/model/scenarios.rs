//! The starting point and the bounds of one search.

use std::ops::Range;

use super::maps::{Decision, FIRST_COORDINATOR};
use crate::Ballot;
use crate::operation::OperationKind;

#[derive(Clone, Copy)]
pub enum Prefix {
    Step(Step),
    /// Delivers the messages in flight to these nodes, and loses the others.
    DeliverOnlyTo(&'static [usize]),
    /// Like `DeliverOnlyTo`, but the replies are lost too.
    DeliverWithoutReplies(&'static [usize]),
    /// Takes map updates and merges until every node has seen this many decisions.
    CompleteDecisions(usize),
}

#[derive(Clone)]
pub struct Scenario {
    /// The kind of each coordinator, and how many lookups, claims and prepares it may start.
    pub goals: Vec<(OperationKind, u8)>,
    pub prefix: Vec<Prefix>,
    pub decisions: Vec<Decision>,
    pub budget: Budget,
    /// If false, executions outlast the search, and end only in the liveness check.
    pub finishes_executions: bool,
    /// If false, every commit is lost, which saves most states.
    pub delivers_commits: bool,
    /// If set, first claims omit replica 2 and their stores replica 1, until a `Hedge` step.
    pub is_hedging: bool,
    /// If false, the decisions after the prefix are taken only in the liveness check.
    pub explores_decisions: bool,
    /// That of the map. [`Scenario::check`] also searches the earlier ones, down to `min_protocol_version`.
    pub protocol_version: u32,
    pub min_protocol_version: u32,
}

impl Scenario {
    pub fn new(goals: &[(OperationKind, u8)]) -> Self {
        Self {
            goals: goals.into(),
            prefix: Vec::new(),
            decisions: Vec::new(),
            budget: Budget::default(),
            finishes_executions: true,
            delivers_commits: false,
            is_hedging: false,
            explores_decisions: true,
            protocol_version: nearfield_wire::limits::PROTOCOL_VERSION,
            min_protocol_version: 1,
        }
    }

    pub fn get_coordinators(&self) -> Range<usize> {
        FIRST_COORDINATOR..FIRST_COORDINATOR + self.goals.len()
    }

    /// Starts the operation of `coordinator`, whose first request reaches only `replicas`.
    pub fn start_round(mut self, coordinator: usize, replicas: &'static [usize]) -> Self {
        self.prefix.extend([
            Prefix::Step(Step::Start(coordinator)),
            Prefix::DeliverOnlyTo(replicas),
        ]);
        self
    }

    /// Lets `coordinator` crash when its store has reached only `replicas`.
    pub fn crash_during_store(mut self, coordinator: usize, replicas: &'static [usize]) -> Self {
        self.prefix.extend([
            Prefix::Step(Step::FinishExecution(coordinator)),
            Prefix::DeliverOnlyTo(replicas),
            Prefix::Step(Step::Crash(coordinator)),
        ]);
        self
    }

    /// Lets the store of `coordinator` reach only `replicas`, whose acknowledgements are lost.
    pub fn store_without_acknowledgements(
        mut self,
        coordinator: usize,
        replicas: &'static [usize],
    ) -> Self {
        self.prefix.extend([
            Prefix::Step(Step::FinishExecution(coordinator)),
            Prefix::DeliverWithoutReplies(replicas),
        ]);
        self
    }

    pub fn complete_decisions(mut self, decisions: &[Decision]) -> Self {
        self.decisions.extend(decisions);
        self.prefix
            .push(Prefix::CompleteDecisions(self.decisions.len()));
        self
    }

    pub fn take_steps(mut self, steps: &[Step]) -> Self {
        self.prefix.extend(steps.iter().copied().map(Prefix::Step));
        self
    }
}

/// How many more faults of each kind may occur.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub timeouts: u8,
    pub lost_replies: u8,
    pub crashes: u8,
    /// Copies of an outcome by background repair.
    pub copies: u8,
    pub worker_crashes: u8,
    pub leaves: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Start(usize),
    Deliver(Id),
    DeliverAndLoseReply(Id),
    FinishExecution(usize),
    CrashWorker(usize),
    /// A granted claim is given up before its execution starts. Only prefixes use it.
    Cancel(usize),
    /// A round or a run has lasted long enough to ask the omitted replica.
    Hedge(usize),
    EndBackoff(usize),
    Timeout(usize),
    Crash(usize),
    /// A coordinator whose operation has ended exits after a drain. Its messages in flight are lost.
    Leave(usize),
    InstallMap(usize),
    Copy {
        source: usize,
        receiver: usize,
    },
    Merge {
        source: usize,
        receiver: usize,
    },
    /// A replica learns from the holder that it has left its claim.
    ReleaseGrant(usize, Ballot),
    /// The controllers commit the scenario's next decision.
    Decide,
}

pub type Id = u32;
