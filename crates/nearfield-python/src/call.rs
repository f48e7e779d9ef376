//! Waits for a call's updates, by blocking a thread or through an asyncio event loop.

use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use nearfield_client::{Operation, RequestStatus, Stage, Update, VersionedStatus};
use nearfield_wire::Sha256Digest;
use nix::sys::eventfd::{EfdFlags, EventFd};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{IntoPyDict, PyType};

use crate::convert_failure;

/// How often a blocked thread lets Python run its signal handlers.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// A pending call.
#[pyclass(module = "nearfield._native")]
pub struct Call {
    /// `None` after the reply or a cancellation.
    pending: Option<Operation>,
    parameters_digest: Sha256Digest,
}

impl Call {
    pub fn new(parameters_digest: Sha256Digest, call: Operation) -> Self {
        Self {
            pending: Some(call),
            parameters_digest,
        }
    }

    fn poll_with_waker<'py>(
        &mut self,
        python: Python<'py>,
        waker: &Waker,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        static PROGRESS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
        static RESULT: PyOnceLock<Py<PyType>> = PyOnceLock::new();
        static STATUS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
        let call = self
            .pending
            .as_mut()
            .ok_or_else(|| PyRuntimeError::new_err("the call has ended"))?;
        let reply = match call.poll_update(&mut Context::from_waker(waker)) {
            Poll::Pending => return Ok(None),
            Poll::Ready(Update::Reply(reply)) => reply,
            Poll::Ready(Update::Progress(progress)) => {
                let class = PROGRESS.import(python, "nearfield._replies", "Progress")?;
                return class.call1((progress.fraction,)).map(Some);
            }
        };
        self.pending = None;
        let VersionedStatus { status, version } = reply.map_err(convert_failure)?;
        let (state, fraction) = match status {
            RequestStatus::Queued => ("queued", None),
            RequestStatus::Running { fraction } => ("running", fraction),
            RequestStatus::Cancelled => ("cancelled", None),
            RequestStatus::Finished(result) => {
                let stage_times = (Stage::ALL
                    .into_iter()
                    .filter(|_| result.source.is_execution()))
                .map(|stage| (stage.as_str(), result.stage_times.get_duration(stage)))
                .map(|(name, duration)| (name, duration.as_secs_f64()));
                let site = result.get_site().map(str::to_owned);
                let fields = (
                    &result.content[..],
                    result.function.to_string(),
                    result.version,
                    hex::encode(result.params_sha256),
                    result.source.as_str(),
                    result.node,
                    stage_times.into_py_dict(python)?,
                    &self.parameters_digest[..],
                    site,
                );
                let class = RESULT.import(python, "nearfield._replies", "Result")?;
                return class.call1(fields).map(Some);
            }
        };
        STATUS
            .import(python, "nearfield._replies", "Status")?
            .call1((state, fraction, version))
            .map(Some)
    }
}

#[pymethods]
impl Call {
    /// Blocks until the next `Progress`, or the final `Result` or `Status`.
    fn wait_for_update<'py>(&mut self, python: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let waker = Arc::new(ThreadWaker(thread::current())).into();
        loop {
            if let Some(update) = self.poll_with_waker(python, &waker)? {
                return Ok(update);
            }
            python.detach(|| thread::park_timeout(SIGNAL_CHECK_INTERVAL));
            python.check_signals()?;
        }
    }

    /// Returns the next update. If there is none yet, `notifier` will report `key` when there is.
    fn poll_update<'py>(
        &mut self,
        notifier: &Bound<'py, Notifier>,
        key: u64,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let waker = Arc::new(KeyWaker {
            queue: notifier.get().0.clone(),
            key,
        })
        .into();
        self.poll_with_waker(notifier.py(), &waker)
    }

    fn cancel(&mut self) {
        self.pending = None;
    }
}

/// A file descriptor that becomes readable when calls have updates. One serves a whole event loop.
#[pyclass(frozen, module = "nearfield._native")]
pub struct Notifier(Arc<KeyQueue>);

struct KeyQueue {
    keys: Mutex<Vec<u64>>,
    /// Readable exactly while `keys` is not empty.
    event: EventFd,
}

#[pymethods]
impl Notifier {
    #[new]
    fn new() -> std::io::Result<Self> {
        let event = EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?;
        Ok(Self(Arc::new(KeyQueue {
            keys: Mutex::default(),
            event,
        })))
    }

    fn fileno(&self) -> RawFd {
        self.0.event.as_raw_fd()
    }

    fn take_keys(&self) -> Vec<u64> {
        let mut keys = self.0.keys.lock().expect("no holder of the lock panics");
        // The read fails only if there is no key.
        let _ = self.0.event.read();
        std::mem::take(&mut keys)
    }
}

struct KeyWaker {
    queue: Arc<KeyQueue>,
    key: u64,
}

impl Wake for KeyWaker {
    fn wake(self: Arc<Self>) {
        let mut keys = self
            .queue
            .keys
            .lock()
            .expect("no holder of the lock panics");
        if keys.is_empty() {
            self.queue
                .event
                .write(1)
                .expect("the counter is zero, so it cannot overflow");
        }
        keys.push(self.key);
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
