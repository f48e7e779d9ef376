//! One compute node: its disk, and the production state of its gaps while it runs.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use nearfield_membership::*;
use nearfield_wire::Time;

use crate::database::Database;
use crate::engine::gaps::{Polls, Reports};
use crate::message::Gap;
use crate::topology::Topology;
use crate::{MemoryStorage, Storage, SyncId, read_disk_label};

#[derive(Clone)]
pub struct Process {
    pub topology: Topology,
    pub polls: Polls,
    pub reports: Reports,
    /// Cleared once the controller declares the incarnation dead. It then votes, but cannot claim.
    pub has_lease: bool,
    database: Database<MemoryStorage>,
}

#[derive(Clone, Default)]
pub struct Node {
    pub process: Option<Process>,
    pub has_outcome: bool,
    /// Of the map on the disk.
    pub position: Option<MapPosition>,
    /// The disk, while no process owns it.
    disk: MemoryStorage,
}

/// A map that is compared by its address, which is much faster than by its content.
#[derive(Clone)]
pub struct SharedMap(pub Arc<ClusterMap>);

impl PartialEq for SharedMap {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for SharedMap {}

impl Hash for SharedMap {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        Arc::as_ptr(&self.0).hash(hasher);
    }
}

/// A change of one node.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Input {
    Stop,
    Start(NodeId, SharedMap, Time),
    /// Installs the map and renews the lease.
    InstallMap(SharedMap, Time),
    LoseLease,
    StoreOutcome,
    /// Completes a poll of a peer with the same map, which began after the listed gaps had ended.
    Poll(Incarnation, Vec<(Gap, u64)>, Time),
    RecordGap(Gap, u64, Time),
    DeleteGap(Gap, u64),
    /// Answers the query of a checked source in the recovery with this number.
    AnswerQuery(ConfigurationNumber),
}

impl Node {
    pub fn create_registration(&self, descriptor: NodeDescriptor) -> Registration {
        Registration {
            descriptor,
            launch: Launch::default(),
            dead_host_locks: Vec::new(),
            disk_label: read_disk_label(&self.disk).unwrap(),
            map_position: self.position,
            outcome_position: None,
            is_salvaged: false,
            age_report: None,
            left_generation: None,
        }
    }

    pub fn apply_input(&mut self, input: &Input) {
        match *input {
            Input::Stop => {
                self.disk = self
                    .process
                    .take()
                    .map_or(self.disk.clone(), |process| process.database.storage)
            }
            Input::Start(id, SharedMap(ref map), now) => {
                self.start_process(map[id].get_latest_incarnation(), map, now)
            }
            Input::StoreOutcome => self.has_outcome = true,
            _ => self.process.as_mut().unwrap().apply_input(input),
        }
        if let Some(process) = &mut self.process {
            self.position = Some(process.topology.map.get_position());
            process.database.storage.request_sync(SyncId::default());
            process.database.storage.complete_sync(SyncId::default());
        }
    }

    fn start_process(&mut self, local: Incarnation, map: &Arc<ClusterMap>, now: Time) {
        let database = Database::open(std::mem::take(&mut self.disk), map, local).unwrap();
        self.process = Some(Process {
            topology: Topology::new(local, Arc::clone(map)),
            polls: Polls::load(now, local, map, &database).unwrap(),
            reports: Reports::load(now, &database).unwrap(),
            has_lease: false,
            database,
        });
    }

    /// Returns all that later behaviour depends on. A topology's index follows from its map.
    fn get_state(&self) -> impl Eq + Hash {
        let process = self.process.as_ref().map(|process| {
            let Process {
                topology,
                polls,
                reports,
                has_lease,
                database,
            } = process;
            let view = (topology.local, &topology.map, topology.observers_version);
            (view, polls, reports, has_lease, &database.storage)
        });
        (process, self.has_outcome, self.position, &self.disk)
    }
}

impl Process {
    fn apply_input(&mut self, input: &Input) {
        let Self {
            topology,
            polls,
            reports,
            has_lease,
            database,
        } = self;
        match *input {
            Input::InstallMap(SharedMap(ref map), now) => {
                *has_lease = true;
                if *map != topology.map {
                    let previous = topology.replace_map(Arc::clone(map));
                    reports.handle_map_change(map, database).unwrap();
                    polls.handle_map_change(now, &previous, map);
                    polls.store_polled_shards(map, database).unwrap();
                }
            }
            Input::LoseLease => *has_lease = false,
            Input::Poll(peer, ref ended_gaps, now) => {
                for (gap, number) in ended_gaps {
                    polls.end_gap(now, *gap, *number);
                }
                let copysets = topology.map.get_copysets().iter();
                let copied = copysets.filter(|copyset| !copyset.has_deferred_copy());
                let shards = Vec::from_iter(copied.map(|copyset| copyset.shards.clone()));
                polls.record_poll(&topology.map, peer, &shards, now);
                polls.store_polled_shards(&topology.map, database).unwrap();
                polls.drain_announcements().for_each(drop);
            }
            Input::RecordGap(gap, number, now) => {
                reports.record_report(now, gap, number, database).unwrap()
            }
            Input::DeleteGap(gap, number) => {
                reports.handle_gap_closed(gap, number, database).unwrap()
            }
            Input::AnswerQuery(number) => {
                _ = reports.report_history(Time::ZERO, number, topology.local, &(0..0))
            }
            Input::Stop | Input::Start(..) | Input::StoreOutcome => {
                unreachable!("the node handles it")
            }
        }
    }
}

impl PartialEq for Node {
    fn eq(&self, other: &Self) -> bool {
        self.get_state() == other.get_state()
    }
}

impl Eq for Node {}

impl Hash for Node {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_state().hash(hasher);
    }
}
