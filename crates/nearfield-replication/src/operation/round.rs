//! One request to the replicas of a shard, and what their votes decide.

use std::sync::Arc;

use nearfield_membership::{Incarnation, Members, NodeId, QUORUM, REPLICA_COUNT};
use smallvec::SmallVec;

use super::retransmission::STALLED_ROUND_TIMEOUTS;
use crate::job::JobEvidence;
use crate::message::{JobReport, Reply, Request, Vote};
use crate::outcome::OutcomeRecord;
use crate::rule::Rule;
use crate::topology::VoterSet;
use crate::{Ballot, FailureReason, MAX_ATTEMPTS};

pub(crate) type Holders = SmallVec<[Ballot; REPLICA_COUNT]>;
type Votes<'a> = SmallVec<[(NodeId, &'a Vote); REPLICA_COUNT]>;

/// An outcome, and a node that has its segments.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LocatedOutcome {
    pub record: Arc<OutcomeRecord>,
    pub source: NodeId,
}

pub(super) enum Decision {
    /// A quorum has granted the claim.
    Granted,
    Saved(LocatedOutcome),
    /// One replica knows that a result has been reported.
    Committed(LocatedOutcome),
    /// A quorum has neither an outcome nor a live holder.
    NotFound,
    /// A quorum has promised. `highest` is the outcome with the highest ballot among them.
    Prepared {
        highest: Option<LocatedOutcome>,
        /// The highest attempt of a dead holder with a ballot above that outcome's.
        dead_attempt: u8,
    },
    /// An outcome exists that is not known to be saved.
    Unconfirmed,
    Held(Holders),
    /// A higher ballot may succeed, with an attempt above `dead_attempt`.
    Refused {
        dead_attempt: u8,
    },
    Failed(FailureReason),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Round {
    pub request: Request,
    pub members: Members,
    /// The latest vote of each member, and the voters that it may be combined with.
    votes: [Option<(Vote, VoterSet)>; REPLICA_COUNT],
    /// That of each member's latest vote, once any vote has had some.
    job_evidence: Option<Box<[Option<JobEvidence>; REPLICA_COUNT]>>,
    pub timeout_count: u8,
}

impl Round {
    pub fn new(request: Request, members: Members) -> Self {
        Self {
            request,
            members,
            votes: Default::default(),
            job_evidence: None,
            timeout_count: 0,
        }
    }

    pub fn is_answered_by(&self, reply: &Reply) -> bool {
        reply.ballot == self.request.get_ballot() && reply.is_store == self.request.is_store()
    }

    pub fn record_reply(&mut self, sender: Incarnation, reply: Reply) {
        // A member's successor may have a committed result on the same disk.
        let is_committed = matches!(reply.vote, Vote::Committed(_));
        let is_sender =
            |member: &Incarnation| *member == sender || is_committed && member.node == sender.node;
        if let Some(index) = self.members.iter().position(is_sender) {
            self.votes[index] = Some((reply.vote, reply.voters));
            if let Some(JobReport::Evidence(evidence)) = reply.job_report {
                self.job_evidence.get_or_insert_default()[index] = Some(evidence);
            } else if let Some(evidence) = &mut self.job_evidence {
                evidence[index] = None;
            }
        }
    }

    /// Records that the owner of `ballot` has answered as the holder, which grants nothing.
    pub fn record_holder(&mut self, ballot: Ballot) {
        if let Some(index) = self
            .members
            .iter()
            .position(|member| *member == ballot.owner)
        {
            self.votes[index].get_or_insert((Vote::Held(ballot), VoterSet::ALL));
        }
    }

    pub fn iter_members(&self) -> impl Iterator<Item = (Incarnation, Option<&Vote>)> {
        let votes = self
            .votes
            .iter()
            .map(|vote| vote.as_ref().map(|(vote, _)| vote));
        self.members.iter().copied().zip(votes)
    }

    /// Returns whether some replica has answered a lookup with a promise or an outcome.
    pub fn has_trace_of_store(&self) -> bool {
        self.iter_members().any(|(_, vote)| {
            matches!(
                vote,
                Some(
                    Vote::Empty {
                        has_promise: true,
                        ..
                    } | Vote::Outcome { .. }
                )
            )
        })
    }

    /// Returns whether two replicas with the record under `ballot` have equal [`JobEvidence`].
    pub fn has_equal_job_evidence(&self, ballot: Ballot) -> bool {
        let votes = (self.votes.iter().enumerate()).filter(|(_, vote)| match vote {
            Some((Vote::Accepted, _)) => self.request.is_store(),
            Some((Vote::Outcome { record, .. }, _)) => record.header.ballot == ballot,
            _ => false,
        });
        JobEvidence::has_quorum(votes.map(|(index, _)| self.job_evidence.as_ref()?[index]))
    }

    /// Iterates over the members whose votes do not show that they know of the outcome or the claim
    /// under `ballot`. With each comes whether its first vote is still within the probe timeout.
    pub fn iter_uninformed_members(
        &self,
        ballot: Ballot,
    ) -> impl Iterator<Item = (Incarnation, bool)> {
        let is_own_ballot = ballot == self.request.get_ballot();
        self.iter_members()
            .filter_map(move |(member, vote)| match vote {
                Some(Vote::Accepted) if is_own_ballot => None,
                Some(Vote::Refused { .. }) if self.request.is_store() => None,
                // The replica counts this attempt already, for a dead holder that never ran.
                Some(Vote::Refused { dead_attempt, .. })
                    if is_own_ballot
                        && matches!(self.request, Request::Claim { attempt, .. } if attempt <= *dead_attempt) => None,
                Some(Vote::Outcome { record, .. }) if record.header.ballot >= ballot => None,
                Some(Vote::Held(holder)) if *holder == ballot => None,
                _ => Some((member, vote.is_none() && self.timeout_count == 0)),
            })
    }

    /// Returns what the votes of `voters` decide, or `None` to wait for more.
    ///
    /// `is_awaited` tells whether the vote of a member is worth waiting for although a quorum has
    /// answered. `local` is preferred as the source of an outcome.
    pub fn evaluate_votes(
        &self,
        voters: VoterSet,
        local: NodeId,
        is_awaited: impl Fn(Incarnation) -> bool,
    ) -> Option<Decision> {
        let committed_votes = self.iter_members().filter_map(|(member, vote)| match vote {
            Some(Vote::Committed(record)) => Some(LocatedOutcome {
                record: Arc::clone(record),
                source: member.node,
            }),
            _ => None,
        });
        if let Some(outcome) = committed_votes.min_by_key(|outcome| outcome.source != local) {
            return Some(Decision::Committed(outcome));
        }
        if matches!(self.request, Request::Lookup(_)) && !voters.is_quorum() {
            return None;
        }
        let voters = self
            .votes
            .iter()
            .flatten()
            .fold(voters, |voters, (_, allowed)| voters.intersect(*allowed));
        let mut votes = Votes::new();
        let mut is_complete = true;
        for (index, (member, vote)) in self.iter_members().enumerate() {
            match vote {
                Some(vote) if voters.contains(index) => votes.push((member.node, vote)),
                None if self.timeout_count == 0 && is_awaited(member) => is_complete = false,
                _ => {}
            }
        }
        votes.sort_by_key(|(node, _)| *node != local);
        let accepted_count = count_votes(&votes, |vote| *vote == Vote::Accepted);
        let is_exhausted = |vote: &Vote| {
            matches!(
                vote,
                Vote::Empty {
                    dead_attempt: MAX_ATTEMPTS..,
                    ..
                }
            )
        };
        let success = match &self.request {
            Request::Lookup(_) if count_votes(&votes, is_exhausted) >= QUORUM => {
                Some(Decision::Failed(FailureReason::Exhausted))
            }
            Request::Claim { .. } if accepted_count >= QUORUM => Some(Decision::Granted),
            Request::Lookup(_)
                if count_votes(&votes, |vote| matches!(vote, Vote::Empty { .. })) >= QUORUM =>
            {
                Some(Decision::NotFound)
            }
            Request::Lookup(_) | Request::Claim { .. } => {
                find_saved_outcome(&votes).map(Decision::Saved)
            }
            Request::Prepare { .. } => decide_prepare(&votes, is_complete),
            Request::Store { record, .. } if accepted_count >= QUORUM => {
                let (source, _) = *votes.iter().find(|(_, vote)| **vote == Vote::Accepted)?;
                Some(Decision::Saved(LocatedOutcome {
                    record: Arc::clone(record),
                    source,
                }))
            }
            Request::Store { .. } => None,
        };
        success.or_else(|| {
            if is_complete {
                self.decide_conflict(&votes, voters)
            } else {
                None
            }
        })
    }

    /// Counts the `voters` that may still accept. One with a slow disk is silent at first, and
    /// then abstains until its sync ends.
    fn count_undecided_voters(&self, voters: VoterSet) -> usize {
        let is_undecided = |vote: Option<&Vote>| match vote {
            Some(vote) => *vote == Vote::Abstained,
            None => self.timeout_count < STALLED_ROUND_TIMEOUTS,
        };
        (self.iter_members().enumerate())
            .filter(|(index, (_, vote))| voters.contains(*index) && is_undecided(*vote))
            .count()
    }

    /// Returns whether a slow claim may still be granted by replicas that are syncing. Two contenders
    /// would otherwise both withdraw, and repeat their syncs in step. A fast round is cheaper to repeat,
    /// and a stalled one waits no longer.
    fn awaits_deciding_vote(&self, votes: &Votes) -> bool {
        matches!(self.request, Request::Claim { .. })
            && (1..STALLED_ROUND_TIMEOUTS).contains(&self.timeout_count)
            && count_votes(votes, |vote| {
                matches!(vote, Vote::Accepted | Vote::Abstained)
            }) >= QUORUM
    }

    /// Decides a round that has not succeeded with the votes that can be expected.
    fn decide_conflict(&self, votes: &Votes, voters: VoterSet) -> Option<Decision> {
        let mut holders = Holders::new();
        let mut dead_attempts = SmallVec::<[u8; REPLICA_COUNT]>::new();
        let (mut outcome_count, mut full_count) = (0, 0);
        for (_, vote) in votes {
            match vote {
                Vote::Accepted => dead_attempts.push(0),
                Vote::Empty { dead_attempt, .. } | Vote::Refused { dead_attempt, .. } => {
                    dead_attempts.push(*dead_attempt)
                }
                Vote::Outcome { .. } => outcome_count += 1,
                Vote::Held(holder) => holders.push(*holder),
                Vote::DiskFull => full_count += 1,
                Vote::InDoubt => return Some(Decision::Failed(FailureReason::InDoubt)),
                Vote::Committed(_) | Vote::Outdated(_) | Vote::Abstained => {}
            }
        }
        dead_attempts.sort_unstable();
        if !Rule::QuorumCountsAttempts.is_enforced()
            && let Some(&highest) = dead_attempts.last()
        {
            dead_attempts.fill(highest);
        }
        holders.sort_unstable();
        holders.dedup();
        if outcome_count > 0 && outcome_count + dead_attempts.len() + full_count >= QUORUM {
            Some(Decision::Unconfirmed)
        } else if let [lowest, dead_attempt, ..] = dead_attempts[..]
            && (holders.is_empty() || lowest == dead_attempt)
        {
            // A dead holder with one grant never ran, so the second lowest attempt is the last one
            // used. If the third replica has named a holder instead, its attempt may still be lower.
            Some(Decision::Refused { dead_attempt })
        } else if !holders.is_empty() {
            (!self.awaits_deciding_vote(votes)).then_some(Decision::Held(holders))
        } else if full_count > 0
            && votes.len() >= QUORUM
            && dead_attempts.len() + self.count_undecided_voters(voters) < QUORUM
        {
            Some(Decision::Failed(FailureReason::DiskFull))
        } else {
            None
        }
    }
}

fn count_votes(votes: &Votes, predicate: impl Fn(&Vote) -> bool) -> usize {
    votes.iter().filter(|(_, vote)| predicate(vote)).count()
}

/// Iterates over the reported outcomes, each with whether its replica has promised a higher ballot.
fn iter_outcomes(votes: &Votes) -> impl Iterator<Item = (LocatedOutcome, bool)> {
    votes.iter().filter_map(|&(source, vote)| match vote {
        Vote::Outcome {
            record,
            has_higher_promise,
            ..
        } => Some((
            LocatedOutcome {
                record: Arc::clone(record),
                source,
            },
            *has_higher_promise,
        )),
        _ => None,
    })
}

fn find_saved_outcome(votes: &Votes) -> Option<LocatedOutcome> {
    let iter_accepted = || {
        iter_outcomes(votes)
            .filter(|(_, has_higher_promise)| {
                !has_higher_promise || !Rule::ReadChecksPromise.is_enforced()
            })
            .map(|(outcome, _)| outcome)
    };
    iter_accepted().find(|outcome| {
        let ballot = outcome.record.header.ballot;
        iter_accepted()
            .filter(|other| other.record.header.ballot == ballot)
            .count()
            >= QUORUM
    })
}

fn decide_prepare(votes: &Votes, is_complete: bool) -> Option<Decision> {
    let promise_count = count_votes(votes, |vote| {
        matches!(vote, Vote::Empty { .. } | Vote::Outcome { .. })
    });
    let highest = iter_outcomes(votes)
        .map(|(outcome, _)| outcome)
        .max_by_key(|outcome| outcome.record.header.ballot);
    let highest_ballot = highest.as_ref().map(|outcome| outcome.record.header.ballot);
    let dead_attempts = votes.iter().filter_map(|(_, vote)| match vote {
        Vote::Empty {
            dead_attempt,
            dead_ballot,
            ..
        }
        | Vote::Outcome {
            dead_attempt,
            dead_ballot,
            ..
        } => (*dead_ballot > highest_ballot).then_some(*dead_attempt),
        _ => None,
    });
    // The outcome that has caused the prepare may be on the slowest replica only.
    (promise_count >= QUORUM && (highest.is_some() || is_complete)).then(|| Decision::Prepared {
        highest,
        dead_attempt: dead_attempts.max().unwrap_or(0),
    })
}
