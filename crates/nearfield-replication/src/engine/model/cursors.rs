//! An exhaustive search over the polls, scans, imports, damage and deletions of one result on three disks,
//! with the production change log, cursors and bulk copy.
//!
//! Recovery relies on two invariants. A cursor that is past the first arrival of the result on a peer
//! implies that this disk has had it too. A disk that has lost it counts as damaged, and so does not vote.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashSet;
use nearfield_membership::{Incarnation, NodeId};
use nearfield_wire::{Key, Shard};

use crate::database::Database;
use crate::engine::repair::catch_up::sources::{Sources, is_lost};
use crate::listing::{ChangeExtent, LogPosition, SourceState};
use crate::message::ChangesRequest;
use crate::model::create_initial_map;
use crate::rule::{REMOVED_RULE, Rule};
use crate::topology::ShardSet;
use crate::{
    MemorySnapshot, MemoryStorage, ResultCopy, ResultExport, Storage, StoredResult, SyncId, Table,
};

const NODE_COUNT: usize = 3;
const SHARDS: Range<Shard> = 0..1;
const KEY: Key = Key([0; 32]);

/// How many more of each step a schedule may take.
#[derive(Clone, Copy, Debug, Hash)]
struct Budget {
    writes: u8,
    scans: u8,
    damages: u8,
    deletions: u8,
    /// Other steps may separate a poll's listing from its end.
    slow_polls: u8,
}

/// Each index is that of the acting node, and then that of its peer.
#[derive(Clone, Copy, Debug)]
enum Step {
    Write(usize),
    Poll(usize, usize),
    StartPoll(usize, usize),
    CompletePoll,
    /// With `true` the node first forgets its cursors, as after a long outage.
    StartScan(usize, usize, bool),
    AdvanceScan(usize),
    Damage(usize),
    RecordDamage(usize),
    DeleteShard(usize),
}

#[derive(Clone, Hash)]
enum ScanPhase {
    Listed,
    Pinned(MemorySnapshot, MemorySnapshot),
    Imported(Option<u64>),
}

#[derive(Clone)]
struct Node {
    database: Database<MemoryStorage>,
    sources: Sources,
    scan: Option<(usize, SourceState, ScanPhase)>,
    /// The end of the log when the result first arrived, since the shard's last deletion.
    arrival_sequence: Option<u64>,
    /// The calls of `record_damage` that can still change anything.
    remaining_checks: u8,
    /// A hash of all that later behaviour depends on.
    fingerprint: u64,
}

impl Hash for Node {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.fingerprint.hash(hasher);
    }
}

/// A listing whose outcome has yet to be fetched.
#[derive(Clone, Hash)]
struct Poll {
    nodes: (usize, usize),
    request: ChangesRequest,
    extent: ChangeExtent,
    is_missing: bool,
}

#[derive(Clone, Hash)]
struct State {
    nodes: [Rc<Node>; NODE_COUNT],
    poll: Option<Poll>,
    budget: Budget,
    /// That of the second node.
    initial_fingerprint: u64,
}

fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

fn get_incarnation(index: usize) -> Incarnation {
    Incarnation::new(NodeId(index as u16), 1)
}

fn create_result() -> StoredResult {
    StoredResult::create(KEY, &"/ocr".parse().unwrap(), &[], 0, &Bytes::new()).with_counter(1)
}

impl Node {
    fn new(index: usize) -> Self {
        let (map, local) = (create_initial_map(), get_incarnation(index));
        let database = Database::open(MemoryStorage::new(), &map, local).unwrap();
        let peers = (0..NODE_COUNT).filter(|peer| *peer != index);
        let shards = peers.map(|peer| (get_incarnation(peer), ShardSet::from([SHARDS])));
        let mut sources = Sources::new(local.node);
        (sources.set_shards(&database, BTreeMap::from_iter(shards))).unwrap();
        Self {
            database,
            sources,
            scan: None,
            arrival_sequence: None,
            remaining_checks: 0,
            fingerprint: 0,
        }
    }

    fn finish_step(&mut self) {
        if self.has_result() {
            (self.arrival_sequence).get_or_insert(self.database.get_log_end().sequence);
        }
        self.database.storage.request_sync(SyncId::default());
        self.database.storage.complete_sync(SyncId::default());
        let state = (&self.database.storage, &self.sources, &self.scan);
        self.fingerprint = compute_hash((state, self.arrival_sequence, self.remaining_checks));
    }

    fn has_result(&self) -> bool {
        self.database.storage.has_outcome(KEY)
    }

    fn get_cursor(&self, peer: usize) -> Option<LogPosition> {
        let source = self.sources.get_source(get_incarnation(peer))?;
        source.cursors.get(&SHARDS.start).copied()
    }

    fn write_result(&mut self) {
        (self
            .database
            .write_outcome(KEY, &create_result().record, None))
        .unwrap();
    }

    fn describe_shards(&self) -> SourceState {
        self.sources.describe_shards(&self.database, &SHARDS)
    }
}

impl State {
    /// Each node has a cursor into the others' logs.
    fn new(budget: Budget) -> Self {
        let mut nodes: [Node; NODE_COUNT] = std::array::from_fn(Node::new);
        for (index, peer) in iter_pairs() {
            let (state, id) = (nodes[peer].describe_shards(), NodeId(peer as u16));
            let Node {
                sources, database, ..
            } = &mut nodes[index];
            (sources.complete_scan(database, id, &SHARDS, [&state; 2], None, false)).unwrap();
        }
        nodes.iter_mut().for_each(Node::finish_step);
        Self {
            initial_fingerprint: nodes[1].fingerprint,
            nodes: nodes.map(Rc::new),
            poll: None,
            budget,
        }
    }

    fn list_steps(&self) -> Vec<Step> {
        let (budget, mut steps) = (self.budget, Vec::new());
        let mut add_step = |is_enabled: bool, step| steps.extend(is_enabled.then_some(step));
        add_step(self.poll.is_some(), Step::CompletePoll);
        for (index, node) in self.nodes.iter().enumerate() {
            // The first node saves the result, and only its disk loses it.
            let may_lose = index == 0 && node.has_result();
            add_step(budget.writes > 0 && index == 0, Step::Write(index));
            add_step(node.scan.is_some(), Step::AdvanceScan(index));
            add_step(budget.damages > 0 && may_lose, Step::Damage(index));
            add_step(node.remaining_checks > 0, Step::RecordDamage(index));
            add_step(budget.deletions > 0 && may_lose, Step::DeleteShard(index));
        }
        for (index, peer) in iter_pairs() {
            let node = &self.nodes[index];
            let has_cursor = node.get_cursor(peer).is_some();
            let needs_scan = !has_cursor || node.database.is_damaged(SHARDS.start);
            // The other two nodes are symmetric until one of them acts.
            let is_distinct = index != 2 || self.nodes[1].fingerprint != self.initial_fingerprint;
            let may_scan = is_distinct && budget.scans > 0 && node.scan.is_none();
            let is_behind = node.get_cursor(peer) < Some(self.nodes[peer].database.get_log_end());
            let may_poll = is_distinct && has_cursor && is_behind;
            add_step(may_poll, Step::Poll(index, peer));
            add_step(
                may_poll && budget.slow_polls > 0,
                Step::StartPoll(index, peer),
            );
            add_step(may_scan, Step::StartScan(index, peer, !needs_scan));
        }
        steps
    }

    fn apply_step(&mut self, step: Step) {
        match step {
            Step::Write(index) => {
                self.budget.writes -= 1;
                self.get_node_mut(index).write_result();
            }
            Step::Poll(index, peer) => {
                let poll = self.list_changes(index, peer);
                self.complete_poll(poll);
            }
            Step::StartPoll(index, peer) => {
                self.budget.slow_polls -= 1;
                self.poll = Some(self.list_changes(index, peer));
            }
            Step::CompletePoll => {
                let poll = self.poll.take().unwrap();
                self.complete_poll(poll);
            }
            Step::StartScan(index, peer, forgets_cursors) => {
                self.budget.scans -= 1;
                for (_, other) in iter_pairs().filter(|pair| pair.0 == index && forgets_cursors) {
                    if self.nodes[index].get_cursor(other).is_some() {
                        let request = self.create_request(index, other);
                        let sources = &mut self.get_node_mut(index).sources;
                        let source = sources.get_source_mut(NodeId(other as u16));
                        source.unwrap().discard_position(&request);
                    }
                }
                let state = self.nodes[peer].describe_shards();
                self.get_node_mut(index).scan = Some((peer, state, ScanPhase::Listed));
            }
            Step::AdvanceScan(index) => self.advance_scan(index),
            Step::Damage(index) => {
                self.budget.damages -= 1;
                self.get_node_mut(index)
                    .database
                    .storage
                    .damage_results(KEY);
                self.get_node_mut(index).remaining_checks = 2;
            }
            Step::RecordDamage(index) => {
                self.get_node_mut(index).remaining_checks -= 1;
                self.get_node_mut(index).database.record_damage().unwrap();
            }
            Step::DeleteShard(index) => {
                self.budget.deletions -= 1;
                self.poll.take_if(|poll| poll.nodes.0 == index);
                let node = self.get_node_mut(index);
                let ids = (0..NODE_COUNT as u16).map(NodeId);
                (node
                    .sources
                    .discard_shards(&mut node.database, ids, &SHARDS))
                .unwrap();
                let key = create_result().encode_entry_key();
                node.database.delete(Table::Results, &key).unwrap();
                (node.scan, node.arrival_sequence) = (None, None);
            }
        }
        // The acting node is the only one that has been copied.
        (self.nodes.iter_mut().filter_map(Rc::get_mut)).for_each(Node::finish_step);
    }

    fn get_node_mut(&mut self, index: usize) -> &mut Node {
        Rc::make_mut(&mut self.nodes[index])
    }

    fn create_request(&self, index: usize, peer: usize) -> ChangesRequest {
        let source = self.nodes[index].sources.get_source(get_incarnation(peer));
        let create_request = |is_backlog| source?.create_changes_request(is_backlog);
        (create_request(false).or_else(|| create_request(true))).unwrap()
    }

    fn list_changes(&mut self, index: usize, peer: usize) -> Poll {
        let mut request = self.create_request(index, peer);
        let listing = (self.nodes[peer].database).list_changes(&request.shards, request.position);
        let (entries, extent) = listing.unwrap().unwrap();
        let node = self.get_node_mut(index);
        let (id, imports) = (NodeId(peer as u16), &extent.imports);
        (node
            .sources
            .check_imports(&node.database, id, &mut request, imports, u64::MAX))
        .unwrap();
        Poll {
            nodes: (index, peer),
            request,
            extent,
            is_missing: !entries.is_empty() && !node.has_result(),
        }
    }

    fn complete_poll(&mut self, poll: Poll) {
        let (index, peer) = poll.nodes;
        if poll.is_missing {
            let database = &self.nodes[peer].database;
            let (record, listed) = (database.read_outcome(KEY).unwrap(), create_result().record);
            let entry = (KEY, listed.header.ballot);
            if is_lost(&database.list_damaged_shards(), entry, record.as_ref()) {
                return;
            } else if record.is_some() && !self.nodes[index].has_result() {
                self.get_node_mut(index).write_result();
            }
        }
        let (node, id) = (self.get_node_mut(index), NodeId(peer as u16));
        (node
            .sources
            .complete_changes(&mut node.database, id, &poll.request, &poll.extent))
        .unwrap();
    }

    fn advance_scan(&mut self, index: usize) {
        let (peer, start, phase) = self.get_node_mut(index).scan.take().unwrap();
        let (id, end) = (NodeId(peer as u16), self.nodes[peer].describe_shards());
        let exported = self.nodes[peer].database.storage.clone().pin_results();
        let node = self.get_node_mut(index);
        let phase = match phase {
            ScanPhase::Listed => ScanPhase::Pinned(node.database.storage.pin_results(), exported),
            ScanPhase::Pinned(own, exported) => {
                let progress = Arc::default();
                let copy = ResultCopy::<MemoryStorage> {
                    id: 0,
                    source: id,
                    shards: SHARDS,
                    snapshot: Some(own),
                    importer: node.database.storage.create_importer(),
                    progress: Arc::downgrade(&progress),
                };
                let import = copy.run(&mut ResultExport::new(exported)).unwrap();
                let has_results = import.summary.result_count > 0;
                ScanPhase::Imported(
                    has_results.then(|| node.database.commit_import(import).unwrap()),
                )
            }
            ScanPhase::Imported(sequence) => {
                let (database, states) = (&mut node.database, [&start, &end]);
                return (node
                    .sources
                    .complete_scan(database, id, &SHARDS, states, sequence, true))
                .unwrap();
            }
        };
        node.scan = Some((peer, start, phase));
    }

    fn find_violation(&self) -> Option<String> {
        let has_lost = |node: &Node| node.arrival_sequence.is_some() && !node.has_result();
        if let Some(index) = (self.nodes.iter())
            .position(|node| has_lost(node) && !node.database.is_damaged(SHARDS.start))
        {
            return Some(format!("node {index} votes without the result"));
        }
        iter_pairs().find_map(|(index, peer)| {
            let (node, arrival_sequence) = (&self.nodes[index], self.nodes[peer].arrival_sequence?);
            (node.get_cursor(peer)?.sequence >= arrival_sequence && node.arrival_sequence.is_none())
                .then(|| {
                    format!("the cursor of node {index} has skipped the result on node {peer}")
                })
        })
    }

    /// Searches depth first, and returns the steps to a violation in reverse order.
    fn explore_states(&self, fingerprints: &mut HashSet<u64>) -> Result<(), Vec<String>> {
        if !fingerprints.insert(compute_hash(self)) {
            return Ok(());
        } else if let Some(violation) = self.find_violation() {
            return Err(vec![violation]);
        }
        self.list_steps().into_iter().try_for_each(|step| {
            let mut next = self.clone();
            next.apply_step(step);
            next.explore_states(fingerprints).map_err(|mut path| {
                path.push(format!("{step:?}"));
                path
            })
        })
    }
}

fn iter_pairs() -> impl Iterator<Item = (usize, usize)> {
    let pairs = (0..NODE_COUNT).flat_map(|index| (0..NODE_COUNT).map(move |peer| (index, peer)));
    pairs.filter(|(index, peer)| index != peer)
}

/// Expects no violation within `budget` after `prefix`, and one without each of `rules`.
#[track_caller]
fn check_budget(budget: Budget, prefix: &[Step], rules: &[Rule]) {
    let state = prefix.iter().fold(State::new(budget), |state, step| {
        let mut next = state.clone();
        next.apply_step(*step);
        next
    });
    let mut fingerprints = HashSet::new();
    if let Err(path) = state.explore_states(&mut fingerprints) {
        panic!("{:#?}", Vec::from_iter(path.iter().rev()));
    }
    println!("{budget:?}: {} states", fingerprints.len());
    for rule in rules {
        REMOVED_RULE.set(Some(*rule));
        let result = state.explore_states(&mut HashSet::new());
        assert!(result.is_err(), "the check passes without {rule:?}");
    }
    REMOVED_RULE.set(None);
}

const ONE_WRITE: Budget = Budget {
    writes: 1,
    scans: 0,
    damages: 0,
    deletions: 0,
    slow_polls: 0,
};

#[test]
fn cursors_survive_an_import() {
    let budget = Budget {
        scans: 1,
        slow_polls: 1,
        ..ONE_WRITE
    };
    check_budget(budget, &[], &[Rule::CheckImports]);
}

#[test]
fn cursors_survive_concurrent_imports() {
    let budget = Budget {
        scans: 2,
        ..ONE_WRITE
    };
    check_budget(budget, &[], &[]);
}

#[test]
fn cursors_survive_a_refetch_during_a_scan() {
    let budget = Budget {
        scans: 2,
        damages: 1,
        ..ONE_WRITE
    };
    let prefix = [
        Step::Write(0),
        Step::Poll(1, 0),
        Step::Poll(0, 1),
        Step::StartScan(2, 0, true),
    ];
    check_budget(budget, &prefix, &[]);
}

#[test]
#[ignore = "over 100,000 states"]
fn cursors_survive_damage() {
    let budget = Budget {
        scans: 1,
        damages: 1,
        ..ONE_WRITE
    };
    let rules = [
        Rule::ScanNeedsIntactSource,
        Rule::CursorStopsAtDamage,
        Rule::RefetchFromInformedPeer,
    ];
    check_budget(budget, &[], &rules);
}

#[test]
#[ignore = "over 100,000 states"]
fn cursors_survive_the_deletion_of_a_shard() {
    let budget = Budget {
        scans: 2,
        deletions: 1,
        ..ONE_WRITE
    };
    check_budget(budget, &[], &[Rule::OriginHasRetained]);
}
