//! The threads that take over a node's connections while its protocol thread is busy.
//!
//! A connection starts on the protocol thread, where it costs no wake-up. Its owner reports the time
//! of each turn, and moves it to the thread that its [`Placement`] names. See `journal/io-threads.md`.

mod balancer;
mod core_shortage;
mod cpu_meter;
#[cfg(feature = "server")]
mod movable_stream;
mod pacer;
mod thread;

use std::cell::Cell;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use futures_util::future::join_all;
use nearfield_wire::{Role, Time};
use tokio::runtime::{Builder, Handle};

use self::balancer::{Balancer, ConnectionLoad};
use self::core_shortage::CoreShortage;
use self::cpu_meter::CpuMeter;
#[cfg(feature = "server")]
pub(crate) use self::movable_stream::MovableStream;
use self::pacer::Pacer;
pub(crate) use self::thread::IoThread;
use crate::{Runtime, lock_mutex, read_clock};

/// The protocol thread and the functions need a core each, so a node with two has no I/O thread.
const RESERVED_CORE_COUNT: usize = 2;
/// The protocol thread saturates before this many do.
const MAX_THREAD_COUNT: usize = 16;
/// These can complete as many handshakes as the protocol thread can check tokens.
const HANDSHAKE_THREAD_COUNT: usize = 3;
/// Loads are averages over this interval.
const BALANCE_INTERVAL: Duration = Duration::from_millis(25);
/// Fault tests set it to `random`, because their load would move no connection.
const PLACEMENT_VARIABLE: &str = "NEARFIELD_IO_PLACEMENT";
const RANDOM_THREAD_COUNT: usize = 2;
/// The thread index of the protocol thread.
const NO_THREAD: usize = usize::MAX;

/// A thread starts when it gets its first connection.
pub struct IoThreads {
    /// `None` is a thread that has failed to start.
    threads: Box<[OnceLock<Option<Arc<IoThread>>>]>,
    /// A runtime of which only the blocking pool runs.
    hash_threads: OnceLock<Handle>,
    is_random: bool,
    is_in_use: AtomicBool,
    /// The connections that have had a turn in this interval.
    active_placements: Mutex<Vec<Arc<PlacementState>>>,
    interval: Mutex<Interval>,
}

struct Interval {
    /// [`Time::MAX`] after a stop.
    start: Time,
    protocol_thread: CpuMeter,
    balancer: Balancer,
    pacer: Pacer,
    core_shortage: CoreShortage,
}

impl IoThreads {
    /// Sizes the pool by the cores that this process may use. The caller is the protocol thread.
    pub fn from_available_cores() -> Arc<Self> {
        if std::env::var_os(PLACEMENT_VARIABLE).is_some_and(|value| value == "random") {
            return Self::with_random_placement();
        }
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count = core_count.saturating_sub(RESERVED_CORE_COUNT);
        Self::new(thread_count.min(MAX_THREAD_COUNT), false)
    }

    /// Creates a pool that moves each active connection to a random thread in every interval.
    pub fn with_random_placement() -> Arc<Self> {
        Self::new(RANDOM_THREAD_COUNT, true)
    }

    pub(crate) fn new(thread_count: usize, is_random: bool) -> Arc<Self> {
        Arc::new(Self {
            threads: (0..thread_count).map(|_| OnceLock::new()).collect(),
            hash_threads: OnceLock::new(),
            is_random,
            is_in_use: AtomicBool::new(is_random),
            active_placements: Mutex::default(),
            interval: Mutex::new(Interval {
                start: read_clock(),
                protocol_thread: CpuMeter::for_current_thread(),
                balancer: Balancer::default(),
                pacer: Pacer::default(),
                core_shortage: CoreShortage::default(),
            }),
        })
    }

    /// Creates the runtime of the calling thread, which is the protocol thread. While that serves every
    /// connection and the host is short of cores, it pauses before it waits for input.
    pub(crate) fn create_protocol_runtime(self: &Arc<Self>) -> io::Result<Runtime> {
        thread_local! {
            static WAKEUP_TIME: Cell<Time> = const { Cell::new(Time::ZERO) };
        }
        lock_mutex(&self.interval).core_shortage = CoreShortage::for_current_thread();
        let pool = self.clone();
        let pause_thread = move || {
            let interval = (lock_mutex(&pool.interval).core_shortage).compute_wakeup_interval();
            if !interval.is_zero() && !pool.is_in_use() {
                std::thread::sleep(WAKEUP_TIME.get() + interval - read_clock());
            }
        };
        Builder::new_current_thread()
            .enable_all()
            .on_thread_park(pause_thread)
            .on_thread_unpark(|| WAKEUP_TIME.set(read_clock()))
            .build_local(Default::default())
    }

    /// Returns `None` if there is no thread to move to.
    pub(crate) fn create_placement(self: &Arc<Self>) -> Option<Placement> {
        (!self.threads.is_empty()).then(|| Placement {
            pool: self.clone(),
            state: Arc::new(PlacementState {
                busy_nanos: AtomicU64::new(0),
                thread_index: AtomicUsize::new(self.draw_thread_index().unwrap_or(NO_THREAD)),
            }),
        })
    }

    /// Returns `None`, for the protocol thread, unless the placement is random.
    fn draw_thread_index(&self) -> Option<usize> {
        let index = self
            .is_random
            .then(|| rand::random_range(0..=self.threads.len()))?;
        index.checked_sub(1)
    }

    /// Updates the placements once in each interval. The protocol thread calls it after every batch.
    pub(crate) fn balance_load(&self, now: Time) {
        let mut interval = lock_mutex(&self.interval);
        let elapsed = now - interval.start;
        if elapsed < BALANCE_INTERVAL {
            return;
        }
        interval.start = now;
        interval.core_shortage.sample_wait(elapsed);
        if self.threads.is_empty() {
            return;
        }
        let protocol_load = (interval.protocol_thread.take_cpu_time()).div_duration_f32(elapsed);
        let placements = std::mem::take(&mut *lock_mutex(&self.active_placements));
        let mut connections = Vec::from_iter(placements.iter().map(|state| ConnectionLoad {
            thread_index: state.get_thread_index(),
            load: Duration::from_nanos(state.busy_nanos.swap(0, Relaxed)).div_duration_f32(elapsed),
        }));
        self.limit_to_cpu_time(&mut connections, elapsed);
        let io_loads = (connections.iter())
            .filter_map(|connection| connection.thread_index.map(|_| connection.load));
        interval.pacer.record_loads(protocol_load, io_loads.sum());
        let thread_count = self.threads.len();
        let is_in_use = if self.is_random {
            for connection in &mut connections {
                connection.thread_index = self.draw_thread_index();
            }
            true
        } else {
            interval.balancer.lacks_cores = interval.core_shortage.is_active();
            (interval.balancer).assign_threads(now, protocol_load, thread_count, &mut connections)
        };
        for (state, connection) in placements.iter().zip(connections) {
            (state.thread_index).store(connection.thread_index.unwrap_or(NO_THREAD), Relaxed);
        }
        self.is_in_use.store(is_in_use, Relaxed);
    }

    /// A turn's duration includes any wait for a core, which further threads would only lengthen.
    fn limit_to_cpu_time(&self, connections: &mut [ConnectionLoad], elapsed: Duration) {
        for (index, thread) in self.threads.iter().enumerate() {
            let Some(Some(thread)) = thread.get().filter(|_| self.is_in_use()) else {
                continue;
            };
            let is_on_thread = |connection: &ConnectionLoad| connection.thread_index == Some(index);
            let loads = connections
                .iter()
                .filter(|&connection| is_on_thread(connection));
            let turn_load: f32 = loads.map(|connection| connection.load).sum();
            let factor = (thread.take_cpu_time().div_duration_f32(elapsed) / turn_load).min(1.0);
            for connection in connections
                .iter_mut()
                .filter(|connection| is_on_thread(connection))
            {
                connection.load *= factor;
            }
        }
    }

    pub(crate) fn is_in_use(&self) -> bool {
        self.is_in_use.load(Relaxed)
    }

    /// Returns the least time between the ends of two batches while the threads are in use.
    pub(crate) fn compute_batch_interval(&self, role: Role) -> Duration {
        lock_mutex(&self.interval).pacer.compute_interval(role)
    }

    /// Assigns every connection to the protocol thread, permanently.
    pub(crate) fn stop_balancing(&self) {
        let mut interval = lock_mutex(&self.interval);
        (interval.start, interval.core_shortage) = (Time::MAX, CoreShortage::default());
        self.is_in_use.store(false, Relaxed);
    }

    /// Returns `None` while the threads are not in use.
    fn get_thread(&self, index: usize) -> Option<&Arc<IoThread>> {
        let start_thread = || {
            IoThread::start(index)
                .inspect_err(|error| tracing::warn!(index, %error, "cannot start an I/O thread"))
                .ok()
        };
        let thread = self.threads.get(index).filter(|_| self.is_in_use())?;
        thread.get_or_init(start_thread).as_ref()
    }

    /// Runs a TLS `handshake`, which takes as long as tens of requests. While the protocol thread is busy,
    /// one of the threads that connections fill last runs it.
    pub(crate) async fn run_handshake<F: Future<Output: Send> + Send + 'static>(
        &self,
        handshake: F,
    ) -> F::Output {
        let offset = rand::random_range(1..=HANDSHAKE_THREAD_COUNT);
        match self.get_thread(self.threads.len().saturating_sub(offset)) {
            Some(thread) => thread
                .spawn_task(handshake)
                .await
                .expect("the thread outlives its tasks"),
            None => handshake.await,
        }
    }

    fn list_busy_threads(&self) -> impl Iterator<Item = &Arc<IoThread>> {
        let threads = (self.threads.iter()).filter_map(|thread| thread.get()?.as_ref());
        threads.filter(|thread| thread.has_connections())
    }

    /// Returns once each connection on an I/O thread that has input now has had a turn.
    pub(crate) async fn poll_sockets(&self) {
        join_all(self.list_busy_threads().map(|thread| thread.poll_sockets())).await;
    }
}

/// One connection's load, and the thread that should serve it.
#[derive(Clone)]
pub(crate) struct Placement {
    pool: Arc<IoThreads>,
    state: Arc<PlacementState>,
}

struct PlacementState {
    /// The time of the turns in this interval. It is positive while the pool lists the connection.
    busy_nanos: AtomicU64,
    thread_index: AtomicUsize,
}

impl PlacementState {
    fn get_thread_index(&self) -> Option<usize> {
        Some(self.thread_index.load(Relaxed)).filter(|&index| index != NO_THREAD)
    }
}

impl Placement {
    /// Runs one turn of the connection's I/O, on any thread, and counts its time.
    pub fn measure_turn<R>(&self, turn: impl FnOnce() -> R) -> R {
        let start = read_clock();
        let result = turn();
        let nanos = (read_clock() - start).as_nanos() as u64;
        if self.state.busy_nanos.fetch_add(nanos.max(1), Relaxed) == 0 {
            lock_mutex(&self.pool.active_placements).push(self.state.clone());
        }
        result
    }

    /// Returns the I/O thread that should serve the connection, or `None` for the protocol thread.
    pub fn get_thread(&self) -> Option<&Arc<IoThread>> {
        self.pool.get_thread(self.state.get_thread_index()?)
    }

    /// Returns a pool with as many blocking threads as there are I/O threads, which outlives its users.
    pub fn get_hash_threads(&self) -> Handle {
        let create_pool = || {
            let runtime = Builder::new_current_thread()
                .max_blocking_threads(self.pool.threads.len())
                .thread_name("hash")
                .build();
            let runtime = runtime.expect("a runtime without drivers needs no resource");
            Box::leak(Box::new(runtime)).handle().clone()
        };
        self.pool.hash_threads.get_or_init(create_pool).clone()
    }

    pub fn is_assigned_to(&self, thread: &Arc<IoThread>) -> bool {
        (self.get_thread()).is_some_and(|assigned| Arc::ptr_eq(assigned, thread))
    }
}
