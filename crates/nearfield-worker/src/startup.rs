//! Paces model loads, so that they do not share the cores until all of them time out.

use std::sync::LazyLock;
use std::time::Duration;

use nearfield_membership::function::FunctionClass;
use nix::unistd::Pid;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::activity;

pub(super) static CORE_COUNT: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A load that is idle in this many consecutive samples is waiting for something else.
const IDLE_SAMPLE_COUNT: u32 = 3;

/// Each class has its own permits, because a long function's load may get no CPU time for a while.
pub(crate) struct StartupLimiter([Semaphore; 2]);

impl StartupLimiter {
    /// Half of the cores stay free for the node and for the workers that are serving.
    pub fn new() -> Self {
        Self([(); 2].map(|()| Semaphore::new((*CORE_COUNT / 2).max(1))))
    }

    pub(crate) async fn acquire_permit(&self, class: FunctionClass) -> SemaphorePermit<'_> {
        self.0[class as usize]
            .acquire()
            .await
            .expect("the semaphore stays open")
    }
}

/// Holds `permit` while `load` is pending and its process uses a core or a disk. A load that waits
/// for the network, or hangs, therefore delays no other.
pub(crate) async fn hold_permit_while_busy<T>(
    permit: SemaphorePermit<'_>,
    reaper_pid: Pid,
    load: impl Future<Output = T>,
) -> T {
    let release_when_idle = async move {
        let mut idle_count = 0;
        while idle_count < IDLE_SAMPLE_COUNT {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let is_busy = activity::is_busy(reaper_pid).await;
            idle_count = if is_busy { 0 } else { idle_count + 1 };
        }
        drop(permit);
        std::future::pending().await
    };
    tokio::select! {
        output = load => output,
        output = release_when_idle => output,
    }
}
