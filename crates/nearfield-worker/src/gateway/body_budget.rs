//! Bounds the memory of the HTTP request bodies that a node's functions send.
//!
//! A body that is kept only for a failover is dropped when another waits for the memory. So a parent
//! that waits for a child cannot block that child's calls.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use nearfield_transport::grow_buffer;
use nearfield_transport::http::{MAX_MULTIPART_BYTES, check_size};
use nearfield_wire::limits::{MAX_ATTACHED_BYTES, PROGRESS_TIMEOUT};
use nearfield_wire::{ErrorCode, Failure};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const CAPACITY_BYTES: usize = 2 * MAX_MULTIPART_BYTES;
/// A body needs no reservation until it exceeds this size, so small calls never wait for large ones,
/// and a body that is piped from a child's result reserves nothing while that child runs.
const UNCOUNTED_BYTES: usize = MAX_ATTACHED_BYTES;

pub(crate) struct BodyBudget {
    permits: Arc<Semaphore>,
    /// Each body that waits for its reservation holds a reference.
    waiter_counter: Arc<()>,
    contention: Notify,
}

/// Returns its bytes to the budget when its last clone is dropped.
#[derive(Clone)]
pub(crate) struct Reservation {
    permit: Option<Arc<OwnedSemaphorePermit>>,
}

struct ReservedBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Reservation {
    pub fn is_empty(&self) -> bool {
        self.permit.is_none()
    }

    /// Makes the reservation last until `bytes` have been sent and dropped.
    pub fn attach_to(&self, bytes: Bytes) -> Bytes {
        let _reservation = self.clone();
        Bytes::from_owner(ReservedBytes {
            bytes,
            _reservation,
        })
    }
}

impl BodyBudget {
    pub fn new() -> Self {
        Self {
            permits: Arc::new(Semaphore::new(CAPACITY_BYTES)),
            waiter_counter: Arc::default(),
            contention: Notify::new(),
        }
    }

    /// Returns once a body waits for its reservation.
    pub async fn wait_for_contention(&self) {
        if Arc::strong_count(&self.waiter_counter) == 1 {
            self.contention.notified().await;
        }
    }

    /// Reads `body`. A large one waits for its reservation in order of arrival, for up to `max_wait`.
    pub async fn read_body(
        &self,
        body: impl Body<Data = Bytes, Error: std::fmt::Display>,
        max_wait: Duration,
    ) -> Result<(Bytes, Reservation), Failure> {
        let declared_bytes = body.size_hint().exact().map(|length| length as usize);
        let max_bytes = declared_bytes.unwrap_or(MAX_MULTIPART_BYTES);
        check_size("the request body", max_bytes, MAX_MULTIPART_BYTES)?;
        let (mut body, mut buffer) = (pin!(body), Vec::new());
        let mut permit: Option<OwnedSemaphorePermit> = None;
        loop {
            let frame = match permit {
                None => body.frame().await,
                Some(_) => timeout(PROGRESS_TIMEOUT, body.frame()).await.map_err(|_| {
                    refuse_body(format_args!("no bytes arrived for {PROGRESS_TIMEOUT:?}"))
                })?,
            };
            let Some(frame) = frame else {
                // A body of unknown length has reserved the maximum.
                buffer.shrink_to_fit();
                let permit = permit.and_then(|mut permit| permit.split(buffer.len()));
                let permit = permit.map(Arc::new);
                return Ok((buffer.into(), Reservation { permit }));
            };
            let chunk = frame.map_err(refuse_body)?.into_data().unwrap_or_default();
            let length = buffer.len() + chunk.len();
            check_size("the request body", length, max_bytes)?;
            if permit.is_none() && length > UNCOUNTED_BYTES {
                permit = Some(self.reserve_bytes(max_bytes, max_wait).await?);
            }
            let capacity = permit.as_ref().map_or(UNCOUNTED_BYTES, |_| max_bytes);
            grow_buffer(&mut buffer, chunk.len(), capacity);
            buffer.extend_from_slice(&chunk);
        }
    }

    async fn reserve_bytes(
        &self,
        byte_count: usize,
        max_wait: Duration,
    ) -> Result<OwnedSemaphorePermit, Failure> {
        let _waiter_counter = self.waiter_counter.clone();
        if self.permits.available_permits() < byte_count {
            self.contention.notify_waiters();
        }
        let permit = self.permits.clone().acquire_many_owned(byte_count as u32);
        let permit = timeout(max_wait, permit).await.map_err(|_| {
            let message = format!(
                "other calls' bodies filled the node's {CAPACITY_BYTES} bytes until the deadline"
            );
            Failure::new(ErrorCode::DeadlineExceeded, message)
        })?;
        Ok(permit.expect("the semaphore is never closed"))
    }
}

fn refuse_body(error: impl std::fmt::Display) -> Failure {
    let message = format!("cannot read the request body: {error}");
    Failure::new(ErrorCode::Unavailable, message)
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures_util::{FutureExt, StreamExt, stream};
    use http_body_util::{Full, StreamBody};
    use hyper::body::Frame;

    use super::*;

    const MAX_WAIT: Duration = Duration::from_millis(200);

    /// Returns a body without a declared length, which reserves the most that a body may have.
    fn create_chunked_body(
        length: usize,
        has_end: bool,
    ) -> impl Body<Data = Bytes, Error = Infallible> {
        let frame = Ok(Frame::data(vec![7; length].into()));
        let rest = stream::pending().take(usize::from(!has_end));
        StreamBody::new(stream::iter([frame]).chain(rest))
    }

    #[tokio::test]
    async fn large_body_waits_until_earlier_ones_have_been_sent() {
        let budget = BodyBudget::new();
        let read_body = |length| budget.read_body(Full::new(vec![7; length].into()), MAX_WAIT);
        let mut unsent_bodies = Vec::new();
        for _ in 0..2 {
            let body = create_chunked_body(MAX_MULTIPART_BYTES, true);
            let (content, reservation) = budget.read_body(body, MAX_WAIT).await.unwrap();
            unsent_bodies.push(reservation.attach_to(content));
        }
        assert!(read_body(UNCOUNTED_BYTES).await.is_ok());
        let failure = read_body(UNCOUNTED_BYTES + 1).await.err().unwrap();
        assert_eq!(failure.code, ErrorCode::DeadlineExceeded);
        let (result, _) = tokio::join!(read_body(1 << 20), async {
            unsent_bodies.pop();
        });
        assert!(result.unwrap().0 == vec![7; 1 << 20]);
    }

    #[tokio::test]
    async fn only_a_body_that_waits_causes_contention() {
        let budget = BodyBudget::new();
        let read_body = || budget.read_body(create_chunked_body(1 << 20, true), MAX_WAIT);
        let mut contention = pin!(budget.wait_for_contention());
        assert!(contention.as_mut().now_or_never().is_none());
        read_body().await.unwrap();
        assert!(contention.as_mut().now_or_never().is_none());

        let _permit = budget.reserve_bytes(CAPACITY_BYTES, MAX_WAIT).await;
        let mut reading = pin!(read_body());
        assert!(reading.as_mut().now_or_never().is_none());
        assert!(contention.now_or_never().is_some());
        assert!(budget.wait_for_contention().now_or_never().is_some());
    }

    #[tokio::test]
    async fn complete_body_keeps_only_its_own_length_reserved() {
        let (budget, length) = (BodyBudget::new(), UNCOUNTED_BYTES + 1);
        let _body = budget
            .read_body(create_chunked_body(length, true), MAX_WAIT)
            .await;
        assert_eq!(budget.permits.available_permits(), CAPACITY_BYTES - length);
    }

    #[tokio::test]
    async fn stalled_body_holds_no_reservation() {
        let budget = BodyBudget::new();
        let read_body = |length| budget.read_body(create_chunked_body(length, false), MAX_WAIT);
        let result = tokio::select! {
            result = read_body(UNCOUNTED_BYTES + 1) => result,
            _ = read_body(UNCOUNTED_BYTES) => panic!("a small body has timed out"),
        };
        assert_eq!(result.err().unwrap().code, ErrorCode::Unavailable);
        assert_eq!(budget.permits.available_permits(), CAPACITY_BYTES);
    }
}
