//! Takes one replica through every order of a job's store, an outcome's store and that outcome's removal.
//!
//! Replicas end a job independently, so the only input from the others is the horizon of its submit.
//! Another test combines the votes of three.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::{
    AgeBounds, AgeCounter, ClusterMap, CodeSource, Deletion, Function, FunctionVersion, MapDelta,
    NodeId, QUORUM, VersionState,
};
use nearfield_wire::{Key, Selector, Time};

use super::maps::{IDENTITY, KEY, create_initial_map, declare_dead, get_copyset, get_incarnation};
use crate::database::Database;
use crate::job::{JobEvidence, JobOperation, convert_job_key};
use crate::message::{ClaimOrigin, JobReport, Reply, Request, Vote};
use crate::outcome::{OutcomeHeader, OutcomeRecord, OutcomeTimes};
use crate::replica::{CrashDetails, Replica};
use crate::rule::{REMOVED_RULE, Rule};
use crate::topology::Topology;
use crate::{Ballot, JobInputs, JobRequest, JobUpdate, MemoryStorage, OutcomeKind};

const EXPIRY_SECONDS: u64 = 60;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Removal {
    Reset,
    Deletion,
    Expiry,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    StoreJob,
    /// A reader stores the pending record again, under a higher ballot.
    RewriteJob,
    StoreOutcome,
    RemoveOutcome,
    /// Drops the outcome if it has ended, without telling the replica.
    DropOutcome,
    Restart,
}

struct Node {
    topology: Topology,
    replica: Replica<MemoryStorage>,
    age_seconds: u64,
}

fn get_job_key() -> Key {
    convert_job_key(KEY)
}

fn edit_map(map: &ClusterMap, edit: impl FnOnce(&mut MapDelta)) -> Arc<ClusterMap> {
    let mut delta = MapDelta {
        version: map.get_version() + 1,
        ..MapDelta::default()
    };
    edit(&mut delta);
    let mut map = map.clone();
    map.apply_delta(&delta).unwrap();
    Arc::new(map)
}

impl Node {
    fn new() -> Self {
        let map = create_initial_map();
        let epoch = map.get_position();
        let map = edit_map(&map, |delta| {
            delta.age = Some(AgeCounter {
                epoch,
                seconds: 0,
                doubtful_seconds: 0,
                reading_seconds: 0,
            })
        });
        let database = Database::open(MemoryStorage::new(), &map, get_incarnation(0)).unwrap();
        let mut node = Self {
            topology: Topology::new(get_incarnation(0), map),
            replica: Replica::load(database).unwrap(),
            age_seconds: 0,
        };
        node.update_lifetimes();
        node
    }

    fn update_lifetimes(&mut self) {
        let lifetimes = &mut self.replica.lifetimes;
        lifetimes.set_map(&self.topology.map);
        let mut notice = lifetimes.age.get_notice().unwrap();
        notice.counter.seconds = self.age_seconds;
        lifetimes.age.merge_notice(notice);
    }

    fn create_ballot(&self, counter: u64) -> Ballot {
        Ballot {
            configuration: get_copyset(&self.topology.map).current.number,
            counter,
            owner: get_incarnation(1),
        }
    }

    fn send_request(&mut self, key: Key, request: Request) -> Reply {
        let reply = self.replica.handle_request(&self.topology, key, &request);
        reply.unwrap().unwrap().0
    }

    fn store_record(&mut self, key: Key, record: OutcomeRecord) -> Vote {
        let (record, source) = (Arc::new(record), NodeId(1));
        self.send_request(key, Request::Store { record, source })
            .vote
    }

    fn store_outcome(&mut self, counter: u64, kind: OutcomeKind, attempt: u8, times: OutcomeTimes) {
        let header = OutcomeHeader::new(self.create_ballot(counter), kind, attempt, times);
        self.store_record(
            KEY,
            OutcomeRecord::new(header, IDENTITY.clone(), &Bytes::new()),
        );
    }

    fn store_error(&mut self) {
        let times = OutcomeTimes {
            expires_at: Some(EXPIRY_SECONDS),
            ..OutcomeTimes::default()
        };
        self.store_outcome(1, OutcomeKind::Error, 1, times);
    }

    /// Records one crashed attempt, whose retention ends at `EXPIRY_SECONDS`.
    fn store_crash(&mut self, is_node_crash: bool, wait_seconds: u32) {
        let version = FunctionVersion {
            version: String::from_utf8_lossy(IDENTITY.as_ref().version).into(),
            digest: [0; 32],
            declaration: String::new(),
            files_digest: None,
            retention: None,
            error_retention: None,
            attempt_retention: Some(Duration::from_secs(EXPIRY_SECONDS - 1)),
            source: CodeSource::Package,
            state: VersionState::Published,
        };
        let function = Function {
            versions: vec![version],
            ..Function::default()
        };
        let map = edit_map(&self.topology.map, |delta| {
            delta.functions = [("/f".into(), function.into())].into()
        });
        self.topology.replace_map(map);
        self.update_lifetimes();
        let age = &mut self.replica.lifetimes.age;
        let counter = age.get_notice().unwrap().counter;
        age.set_bounds(AgeBounds::new(counter, Time::ZERO, Duration::ZERO));
        if !is_node_crash {
            let times = self.replica.lifetimes.create_times(None);
            let header =
                OutcomeHeader::new(self.create_ballot(1), OutcomeKind::Tombstone, 1, times);
            let details = CrashDetails {
                wait_seconds,
                ..CrashDetails::default()
            };
            self.store_record(
                KEY,
                OutcomeRecord::new(header, IDENTITY.clone(), &details.encode()),
            );
            return;
        }
        let claim = Request::Claim {
            ballot: self.create_ballot(1),
            attempt: 1,
            is_tracked: false,
            origin: Some(ClaimOrigin {
                identity: IDENTITY.clone(),
                wait_seconds,
            }),
        };
        self.send_request(KEY, claim);
        (self.topology).replace_map(declare_dead(&self.topology.map, &[1]));
        (self.replica.update_crashed_grants(&self.topology.map)).unwrap();
    }

    fn remove_outcome(&mut self, removal: Removal) {
        match removal {
            Removal::Reset => {
                let times = OutcomeTimes {
                    map_version: self.topology.map.get_version(),
                    ..OutcomeTimes::default()
                };
                self.store_outcome(2, OutcomeKind::Tombstone, 0, times)
            }
            Removal::Deletion => {
                let map = edit_map(&self.topology.map, |delta| {
                    let selector = Selector::new("/f".parse().unwrap());
                    delta.deletions = vec![Deletion::new(delta.version, selector)];
                });
                self.topology.replace_map(map);
            }
            Removal::Expiry => self.age_seconds = EXPIRY_SECONDS,
        }
        self.update_lifetimes();
    }

    /// Returns the record of a submit whose prepare this node answers.
    fn prepare_submit(&mut self, ballot: Ballot) -> OutcomeRecord {
        let update = JobUpdate::Submit {
            id: 1,
            description: Default::default(),
            confirmed_ballot: None,
        };
        let request = JobRequest::Update(update, JobInputs::default());
        let (mut operation, _) = JobOperation::new(request, OutcomeTimes::default());
        let prepare = Request::Prepare {
            ballot,
            held_claim: None,
            passes_doubt: true,
            is_job: true,
        };
        let reply = self.send_request(get_job_key(), prepare);
        let Some(JobReport::Horizon(horizon)) = reply.job_report else {
            panic!("the prepare of a job has the reply {reply:?}");
        };
        operation.horizon.merge(horizon);
        let proposal = operation.propose_record(ballot, &IDENTITY, NodeId(1), None);
        Arc::unwrap_or_clone(proposal.record)
    }

    fn take_step(&mut self, step: Step, removal: Removal, job: &OutcomeRecord) {
        match step {
            Step::StoreJob => _ = self.store_record(get_job_key(), job.clone()),
            Step::RewriteJob => {
                let mut job = job.clone();
                job.header.ballot.counter += 1;
                self.store_record(get_job_key(), job);
            }
            Step::StoreOutcome => self.store_error(),
            Step::RemoveOutcome => self.remove_outcome(removal),
            Step::DropOutcome => {
                if let Some(record) = self.replica.database.read_outcome(KEY).unwrap()
                    && self.replica.lifetimes.has_ended(&record)
                {
                    self.replica.database.delete_outcome(KEY, &record).unwrap();
                }
            }
            Step::Restart => {
                let mut incarnation = get_incarnation(0);
                incarnation.generation += 1;
                let storage = self.replica.database.storage.clone();
                let database = Database::open(storage, &self.topology.map, incarnation).unwrap();
                self.replica = Replica::load(database).unwrap();
                self.update_lifetimes();
            }
        }
    }

    fn expire_attempts(&mut self) {
        self.replica.expire_outcomes().unwrap();
        (self.replica.update_crashed_grants(&self.topology.map)).unwrap();
    }

    fn has_crashed_attempt(&mut self) -> bool {
        let reply = self.send_request(KEY, Request::Lookup(self.create_ballot(9)));
        matches!(
            reply.vote,
            Vote::Empty {
                dead_attempt: 1,
                ..
            }
        )
    }

    fn is_job_pending(&mut self) -> bool {
        let lookup = Request::Lookup(self.create_ballot(9));
        match self.send_request(get_job_key(), lookup).vote {
            Vote::Outcome { record, .. } => record.is_pending_job(),
            vote => panic!("the lookup of a stored job has the vote {vote:?}"),
        }
    }
}

fn list_permutations(steps: &[Step]) -> Vec<Vec<Step>> {
    if steps.is_empty() {
        return vec![Vec::new()];
    }
    let permutations = (0..steps.len()).flat_map(|index| {
        let rests = list_permutations(&[&steps[..index], &steps[index + 1..]].concat());
        (rests.into_iter()).map(move |rest| [&steps[index..=index], &rest].concat())
    });
    permutations.collect()
}

/// Returns an order after which the job's state is wrong. It must have ended exactly if the replica has
/// had it beside the live outcome, and the submit has not followed the removal.
fn find_violation(removal: Removal, follows_removal: bool) -> Option<Vec<Step>> {
    let mut voter = Node::new();
    voter.store_error();
    if follows_removal {
        voter.remove_outcome(removal);
    }
    let job = voter.prepare_submit(voter.create_ballot(3));
    let steps = [
        Step::StoreJob,
        Step::RewriteJob,
        Step::StoreOutcome,
        Step::RemoveOutcome,
        Step::DropOutcome,
        Step::Restart,
    ];
    list_permutations(&steps).into_iter().find(|steps| {
        let mut node = Node::new();
        (steps.iter()).for_each(|step| node.take_step(*step, removal, &job));
        let earlier_steps = steps.split(|step| *step == Step::RemoveOutcome).next();
        let precedes_removal = |step| earlier_steps.unwrap().contains(&step);
        let has_had_both = precedes_removal(Step::StoreOutcome)
            && (precedes_removal(Step::StoreJob) || precedes_removal(Step::RewriteJob));
        node.is_job_pending() == (has_had_both && !follows_removal)
    })
}

/// Returns an order after which a job that precedes the removal of its crashed attempt counts it wrongly.
fn find_wrong_attempt_count(removal: Removal, is_node_crash: bool) -> Option<Vec<Step>> {
    let job = Node::new().prepare_submit(Node::new().create_ballot(3));
    let steps = [
        Step::StoreJob,
        Step::RewriteJob,
        Step::RemoveOutcome,
        Step::DropOutcome,
        Step::Restart,
    ];
    list_permutations(&steps).into_iter().find(|steps| {
        let mut node = Node::new();
        node.store_crash(is_node_crash, 0);
        for step in steps {
            match step {
                Step::DropOutcome => node.expire_attempts(),
                _ => node.take_step(*step, removal, &job),
            }
        }
        let earlier_steps = steps.split(|step| *step == Step::RemoveOutcome).next();
        let has_attempt = node.has_crashed_attempt();
        match removal {
            Removal::Expiry => earlier_steps.unwrap().contains(&Step::StoreJob) && !has_attempt,
            _ => has_attempt,
        }
    })
}

#[test]
fn pending_job_keeps_its_crashed_attempt_until_that_is_deleted() {
    for is_node_crash in [false, true] {
        REMOVED_RULE.set(None);
        for removal in [Removal::Deletion, Removal::Expiry] {
            assert_eq!(find_wrong_attempt_count(removal, is_node_crash), None);
        }
        REMOVED_RULE.set(Some(Rule::PendingJobKeepsAttempts));
        assert!(find_wrong_attempt_count(Removal::Expiry, is_node_crash).is_some());
    }
}

/// Returns an order after which the attempt of a call that outlasts the retention has a wrong lifetime.
fn find_wrong_lifetime_beside_call(removal: Removal, is_node_crash: bool) -> Option<Vec<Step>> {
    let unused_job = Node::new().prepare_submit(Node::new().create_ballot(3));
    let steps = [Step::RemoveOutcome, Step::DropOutcome, Step::Restart];
    list_permutations(&steps).into_iter().find(|steps| {
        let mut node = Node::new();
        let wait_seconds = 2 * EXPIRY_SECONDS;
        node.store_crash(is_node_crash, wait_seconds as u32);
        for step in steps {
            match step {
                Step::DropOutcome => node.expire_attempts(),
                _ => node.take_step(*step, removal, &unused_job),
            }
        }
        let presences = [wait_seconds, wait_seconds + 1].map(|age_seconds| {
            node.age_seconds = age_seconds;
            node.update_lifetimes();
            node.has_crashed_attempt()
        });
        presences != [removal == Removal::Expiry, false]
    })
}

#[test]
fn waiting_call_keeps_its_crashed_attempt_until_its_deadline_or_a_deletion() {
    for is_node_crash in [false, true] {
        REMOVED_RULE.set(None);
        for removal in [Removal::Deletion, Removal::Expiry] {
            assert_eq!(
                find_wrong_lifetime_beside_call(removal, is_node_crash),
                None
            );
        }
        REMOVED_RULE.set(Some(Rule::WaitingCallKeepsAttempts));
        assert!(find_wrong_lifetime_beside_call(Removal::Expiry, is_node_crash).is_some());
    }
}

#[test]
fn removed_outcome_ends_exactly_the_job_whose_submit_precedes_the_removal() {
    for removal in [Removal::Reset, Removal::Deletion, Removal::Expiry] {
        for (rule, follows_removal) in [
            (Rule::RemovedOutcomeEndsJob, false),
            (Rule::EndOutlastsRewrite, false),
            (Rule::SubmitFollowsRemovals, true),
        ] {
            REMOVED_RULE.set(None);
            assert_eq!(
                find_violation(removal, follows_removal),
                None,
                "{removal:?}"
            );
            REMOVED_RULE.set(Some(rule));
            let violation = find_violation(removal, follows_removal);
            assert!(violation.is_some(), "{removal:?} does not need {rule:?}");
        }
    }
}

/// What one replica has answered to the stores of a job and of its outcome.
#[derive(Clone, Copy, Debug)]
struct Votes {
    /// `None` if the store has not arrived.
    evidence: [Option<Option<JobEvidence>>; 2],
    ends_job: bool,
}

/// With `has_earlier_map`, the map of the job's horizon arrives only together with `removal`.
fn collect_votes(steps: &[Step], removal: Removal, has_earlier_map: bool) -> Votes {
    let [mut voter, mut node] = [true, !has_earlier_map].map(|has_later_map| {
        let mut node = Node::new();
        if has_later_map {
            node.topology
                .replace_map(edit_map(&node.topology.map, |_| ()));
            node.update_lifetimes();
        }
        node
    });
    let job = voter.prepare_submit(voter.create_ballot(3));
    let mut evidence = [None; 2];
    for step in steps {
        node.take_step(*step, removal, &job);
        evidence[usize::from(*step == Step::StoreOutcome)] =
            Some(node.replica.find_job_evidence(KEY));
    }
    node.topology = voter.topology;
    node.remove_outcome(removal);
    let ends_job = steps.contains(&Step::StoreJob) && !node.is_job_pending();
    Votes { evidence, ends_job }
}

/// Returns the votes of three replicas that save a job and its outcome, although a quorum of them
/// keeps the job after `removal`.
fn find_uninformed_quorum(removal: Removal) -> Option<[Votes; 3]> {
    let (job, outcome) = (Step::StoreJob, Step::StoreOutcome);
    let orders: [&[Step]; 5] = [&[], &[job], &[outcome], &[job, outcome], &[outcome, job]];
    let replicas = Vec::from_iter(orders.into_iter().flat_map(|steps| {
        [false, true].map(|has_earlier_map| collect_votes(steps, removal, has_earlier_map))
    }));
    let count = replicas.len();
    let mut shards = (0..count.pow(3))
        .map(|number| [0, 1, 2].map(|index| replicas[number / count.pow(index) % count]));
    shards.find(|shard| {
        let is_saved = |index: usize| {
            let votes = shard.iter().filter_map(|votes| votes.evidence[index]);
            votes.clone().count() >= QUORUM && JobEvidence::has_quorum(votes)
        };
        is_saved(0) && is_saved(1) && shard.iter().filter(|votes| votes.ends_job).count() < QUORUM
    })
}

#[test]
fn every_quorum_ends_a_saved_job_whose_saved_outcome_is_removed() {
    for removal in [Removal::Reset, Removal::Deletion, Removal::Expiry] {
        REMOVED_RULE.set(None);
        let shard = find_uninformed_quorum(removal);
        assert!(shard.is_none(), "{removal:?}: {shard:?}");
        REMOVED_RULE.set(Some(Rule::QuorumRetainsOutcome));
        assert!(find_uninformed_quorum(removal).is_some(), "{removal:?}");
    }
}

#[test]
fn replica_refuses_a_submit_under_the_ballot_of_its_own_end() {
    let mut node = Node::new();
    let job = node.prepare_submit(node.create_ballot(3));
    for step in [Step::StoreJob, Step::StoreOutcome, Step::RemoveOutcome] {
        node.take_step(step, Removal::Reset, &job);
    }
    let later_job = node.prepare_submit(job.header.ballot.get_successor());
    let vote = node.store_record(get_job_key(), later_job);
    assert!(matches!(vote, Vote::Refused { .. }), "{vote:?}");
}
