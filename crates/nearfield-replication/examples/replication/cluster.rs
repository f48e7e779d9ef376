//! Three engines, and the map updates that the controllers would make for a restart.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use nearfield_membership::*;
use nearfield_replication::{Engine, Event, Outcome, Settings, StorageError, SyncId};
use nearfield_store::DiskStorage;
use nearfield_wire::{FaceId, Identity, IdentityRef, Key, MemoryOutbox, Packet, Peer, Role, Time};
use slotmap::SlotMap;

const LAST_NODE: usize = REPLICA_COUNT - 1;
/// The simulated time of one exchange of messages while nothing else advances the clock.
const IDLE_STEP: Duration = Duration::from_micros(1);
const MAX_PENDING_REQUESTS: u64 = 2000;
const FUNCTION_RUNTIME: Duration = Duration::from_millis(20);
/// The defaults of a compute node.
const SETTINGS: Settings = Settings {
    hedge_delay: Duration::from_millis(4),
};

struct Process {
    engine: Engine<DiskStorage>,
    syncs: mpsc::Receiver<Result<SyncId, StorageError>>,
    /// Frames, each with the index of its sender.
    inbox: VecDeque<(usize, Vec<u8>)>,
    /// The running functions, each with its end time.
    executions: VecDeque<(Time, Key)>,
}

pub struct Cluster {
    pub message_count: u64,
    pub message_bytes: usize,
    /// The wall time of each node's event batches.
    pub busy_times: [Duration; REPLICA_COUNT],
    directory: PathBuf,
    now: Time,
    map: Arc<ClusterMap>,
    processes: Vec<Process>,
    /// Every node reaches node `i` through `faces[i]`.
    faces: [FaceId; REPLICA_COUNT],
    saved_count: u64,
    step_count: usize,
}

/// Creates an identity with the size of an OCR request.
fn create_identity(request: u64) -> Identity {
    IdentityRef {
        function: b"\x08\x04port\x08\x10ocr-container-id",
        version: b"1",
        params: &request.to_be_bytes().repeat(40),
    }
    .to_identity()
}

fn create_outcome(key: Key) -> Outcome {
    Outcome::Result(key.0.repeat(6).into())
}

impl Cluster {
    pub fn start(directory: &Path) -> Result<Self> {
        let descriptors = (0..REPLICA_COUNT).map(|index| NodeDescriptor {
            name: index.to_string(),
            zone: index.to_string(),
            address: String::new(),
        });
        let mut faces = SlotMap::with_key();
        let mut cluster = Self {
            message_count: 0,
            message_bytes: 0,
            busy_times: Default::default(),
            directory: directory.into(),
            now: Time::ZERO,
            map: Arc::new(ClusterMap::new_running(
                descriptors.collect(),
                DEFAULT_COPYSET_WIDTH,
            )?),
            processes: Vec::new(),
            faces: std::array::from_fn(|_| faces.insert(())),
            saved_count: 0,
            step_count: 0,
        };
        (0..REPLICA_COUNT).try_for_each(|_| cluster.start_next_node())?;
        Ok(cluster)
    }

    /// Starts `count` new requests, one per `interval`, and returns them once all are saved.
    pub fn save_results(&mut self, count: u64, interval: Duration) -> Result<Range<u64>> {
        let requests = self.saved_count..self.saved_count + count;
        for request in requests.clone() {
            let identity = create_identity(request);
            let executor = request as usize % self.processes.len();
            self.processes[executor].engine.start_claim(
                self.now,
                identity.compute_key(),
                identity,
                false,
            );
            self.exchange_messages(interval)?;
            // A store delays its syncs while its flushes lag.
            self.wait_until(|cluster| cluster.saved_count + MAX_PENDING_REQUESTS > request)?;
        }
        self.wait_until(|cluster| cluster.saved_count == requests.end)?;
        Ok(requests)
    }

    pub fn stop_last_node(&mut self) -> Result<()> {
        self.processes.pop();
        self.processes
            .iter_mut()
            .for_each(|process| process.engine.handle_close(self.faces[LAST_NODE]));
        let mut node = Node::clone(&self.map.get_nodes()[LAST_NODE]);
        node.generation += 1;
        node.records[0].incarnation = node.get_latest_incarnation();
        self.update_map(vec![Arc::new(node)], |_| ())
    }

    /// Opens the node's store, and returns once the node votes on every shard again.
    pub fn restart_last_node(&mut self) -> Result<()> {
        self.start_next_node()?;
        let members: Members = self
            .map
            .iter_records()
            .map(|record| record.incarnation)
            .collect();
        let configuration = Configuration {
            number: self.map.get_version() + 1,
            members: members.clone(),
        };
        for phase in [Phase::Copying, Phase::Sealing] {
            self.step_count = 0;
            self.update_map(Vec::new(), |copyset| {
                copyset.next = Some(Reconfiguration {
                    configuration: configuration.clone(),
                    phase,
                    recovery: Recovery::Quorum,
                    sources: members[..LAST_NODE].into(),
                    returned_disks: Members::new(),
                    receivers: members.clone(),
                    missing_disks: Vec::new(),
                });
            })?;
            self.wait_until(|cluster| {
                cluster.step_count == REPLICA_COUNT * cluster.map.get_copysets().len()
            })?;
        }
        self.update_map(Vec::new(), |copyset| {
            (copyset.current, copyset.next) = (configuration.clone(), None)
        })
    }

    pub fn check_last_node(&self, mut requests: Range<u64>) -> Result<()> {
        let engine = &self.processes[LAST_NODE].engine;
        ensure!(engine.is_ready(), "the restarted node does not vote");
        ensure!(
            requests
                .all(|request| engine.has_local_outcome(create_identity(request).compute_key())),
            "the restarted node lacks a result"
        );
        Ok(())
    }

    fn start_next_node(&mut self) -> Result<()> {
        let index = self.processes.len();
        let (sender, syncs) = mpsc::channel();
        let storage = DiskStorage::open(
            &self.directory.join(index.to_string()),
            Default::default(),
            move |sync| _ = sender.send(sync),
            || {},
        )?;
        let incarnation = self.map.get_nodes()[index].get_latest_incarnation();
        let mut engine = Engine::new(
            self.now,
            storage,
            incarnation,
            Arc::clone(&self.map),
            SETTINGS,
            index as u64,
        )?;
        engine.set_claim_deadline(Time::MAX);
        let create_peer = |index: usize| Peer::new_node(index.to_string(), Role::Compute, "");
        for (peer_index, peer) in self.processes.iter_mut().enumerate() {
            engine.handle_open(self.now, self.faces[peer_index], &create_peer(peer_index));
            peer.engine
                .handle_open(self.now, self.faces[index], &create_peer(index));
        }
        self.processes.push(Process {
            engine,
            syncs,
            inbox: VecDeque::new(),
            executions: VecDeque::new(),
        });
        Ok(())
    }

    fn update_map(&mut self, nodes: Vec<Arc<Node>>, update: impl Fn(&mut Copyset)) -> Result<()> {
        let mut copysets = self.map.get_copysets().to_vec();
        copysets
            .iter_mut()
            .for_each(|copyset| update(Arc::make_mut(copyset)));
        let delta = MapDelta {
            version: self.map.get_version() + 1,
            nodes,
            copysets,
            ..MapDelta::default()
        };
        Arc::make_mut(&mut self.map).apply_delta(&delta)?;
        self.processes
            .iter_mut()
            .for_each(|process| process.engine.set_map(self.now, Arc::clone(&self.map)));
        Ok(())
    }

    fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Result<()> {
        while !condition(self) {
            self.exchange_messages(IDLE_STEP)?;
            if self
                .processes
                .iter()
                .all(|process| process.inbox.is_empty())
            {
                std::thread::sleep(IDLE_STEP);
            }
        }
        Ok(())
    }

    /// Advances the clock by `step`, and runs one event batch on each node.
    fn exchange_messages(&mut self, step: Duration) -> Result<()> {
        self.now += step;
        for index in 0..self.processes.len() {
            let start = Instant::now();
            let out = self.run_batch(index)?;
            self.busy_times[index] += start.elapsed();
            for (face, frame) in out.frames {
                self.message_count += 1;
                self.message_bytes += frame.len();
                if let Some((receiver, _)) = self
                    .processes
                    .iter_mut()
                    .zip(self.faces)
                    .find(|(_, own_face)| *own_face == face)
                {
                    receiver.inbox.push_back((index, frame));
                }
            }
        }
        Ok(())
    }

    fn run_batch(&mut self, index: usize) -> Result<MemoryOutbox> {
        let Process {
            engine,
            syncs,
            inbox,
            executions,
        } = &mut self.processes[index];
        for sync in syncs.try_iter() {
            engine.handle_sync_completed(self.now, sync?);
        }
        for (sender, frame) in inbox.drain(..) {
            if let Packet::Message(_, payload) = Packet::parse(&frame)? {
                engine.handle_message(self.now, self.faces[sender], payload);
            }
        }
        engine.handle_timeout(self.now);
        while let Some((_, key)) = executions.pop_front_if(|(end_time, _)| *end_time <= self.now) {
            engine.save_outcome(self.now, key, create_outcome(key), None);
        }
        while let Some(event) = engine.poll_event() {
            match event {
                Event::Granted { key, .. } => {
                    executions.push_back((self.now + FUNCTION_RUNTIME, key))
                }
                Event::Saved { key, outcome, .. } if outcome == create_outcome(key) => {
                    self.saved_count += 1
                }
                Event::Step(_) => self.step_count += 1,
                event => bail!("node {index} reported {event:?}"),
            }
        }
        let mut out = MemoryOutbox::default();
        engine.handle_batch_end(self.now, &mut out);
        engine
            .get_storage_error()
            .cloned()
            .map_or(Ok(out), |error| Err(error.into()))
    }
}
