//! One compute process: an agent, an engine, and executions that end after a set time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::{Agent, ControlMessage, Incarnation, NodeDescriptor};
use nearfield_replication::{Engine, MemoryStorage, Outcome};
use nearfield_wire::{Identity, IdentityRef, Key, Time};

pub const CONTROLLER_NAME: &str = "controller";

pub fn create_descriptor(index: usize) -> NodeDescriptor {
    NodeDescriptor {
        name: index.to_string(),
        zone: format!("zone-{}", index % 3),
        address: format!("host-{index}:1"),
        is_witness: false,
    }
}

pub fn create_identity(request: u32) -> Identity {
    IdentityRef {
        function: b"\x08\x03ocr",
        version: b"1",
        params: &request.to_be_bytes(),
    }
    .to_identity()
}

pub fn compute_key(request: u32) -> Key {
    create_identity(request).compute_key()
}

/// How the executions that start from now on behave.
#[derive(Clone, Copy)]
pub struct Function {
    pub runtime: Duration,
    /// `None` makes the function fail.
    pub result_bytes: Option<usize>,
    pub retention: Option<Duration>,
}

impl Default for Function {
    fn default() -> Self {
        Self {
            runtime: Duration::from_millis(20),
            result_bytes: Some(64),
            retention: None,
        }
    }
}

impl Function {
    /// Creates an outcome that differs from that of every other execution.
    pub fn create_outcome(&self, executor: Incarnation, now: Time) -> Outcome {
        let label = format!("{executor} at {} ms;", now.as_millis());
        match self.result_bytes {
            Some(size) => {
                Outcome::Result(Bytes::from(label.repeat(size / label.len() + 1)).slice(..size))
            }
            None => Outcome::Error(label),
        }
    }
}

pub struct Process {
    pub agent: Agent,
    /// Present once the process has registered. It then owns the disk.
    pub engine: Option<Engine<MemoryStorage>>,
    pub dialed_nodes: BTreeSet<usize>,
    pub is_drained: bool,
    pub control_messages: Vec<(String, ControlMessage)>,
    pub requests: BTreeMap<Key, u32>,
    /// The end time and function of each execution.
    pub executions: BTreeMap<Key, (Time, Function)>,
}

#[derive(Default)]
pub struct Node {
    pub process: Option<Process>,
    /// The disk, while no engine owns it.
    pub disk: MemoryStorage,
    pub launch_count: u64,
    pub is_paused: bool,
    pub is_isolated: bool,
    pub is_sync_stalled: bool,
    pub are_copies_paused: bool,
    /// If set, syncs complete only at multiples of this many milliseconds.
    pub sync_interval_ms: Option<u64>,
}

impl Node {
    pub fn get_engine(&mut self) -> Option<&mut Engine<MemoryStorage>> {
        self.process.as_mut()?.engine.as_mut()
    }
}
