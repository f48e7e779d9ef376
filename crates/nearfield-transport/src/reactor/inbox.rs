//! The bounded queue from the I/O threads to the protocol thread.

use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use nearfield_wire::FaceId;
use tokio::sync::oneshot;

use super::frame_reader::{Input, InputBatch};
use super::remote::ReturnedConnection;
use crate::io_threads::IoThread;
use crate::lock_mutex;

/// No face is read while the inbox holds this much. TCP then holds the senders back.
const MAX_TOTAL_BYTES: usize = 16 << 20;
/// The share of one face. A link at 4 Gbit/s is still read through 16 ms of other work.
const MAX_FACE_BYTES: usize = MAX_TOTAL_BYTES / 2;
/// Bounds how long one face can make the others wait.
const MAX_FACE_INPUTS: usize = 512;
/// No face is read either while this much is being hashed on its way to the inbox.
const MAX_RESERVED_BYTES: usize = 32 << 20;
/// Each input counts as at least this, since a small one takes as long to handle as a large one.
const MIN_INPUT_BYTES: usize = 2 << 10;

pub(super) enum InboxEvent {
    Input(FaceId, InputBatch),
    /// Follows the last input that the face's I/O thread has read.
    Return(FaceId, Box<ReturnedConnection>),
    /// It is dropped once the earlier events have been handled.
    Marker(#[expect(dead_code, reason = "the receiver awaits the drop")] oneshot::Sender<()>),
}

#[derive(Default)]
pub(super) struct Inbox(Mutex<State>);

#[derive(Default)]
struct State {
    events: Vec<InboxEvent>,
    byte_count: usize,
    reserved_bytes: usize,
    /// How often the protocol thread has taken the events.
    generation: u64,
    /// `None` while the protocol thread's task is scheduled.
    receiver: Option<Waker>,
    /// The tasks that wait for the next generation.
    senders: Vec<(Arc<IoThread>, Waker)>,
}

/// What one face has put into the inbox in one generation.
#[derive(Default)]
pub(super) struct InboxShare {
    generation: u64,
    byte_count: usize,
    input_count: usize,
    is_waiting: bool,
}

impl InboxShare {
    fn update_generation(&mut self, generation: u64) {
        if self.generation != generation {
            *self = Self {
                generation,
                ..Self::default()
            };
        }
    }
}

fn count_bytes(batch: &InputBatch) -> usize {
    let get_cost = |input: &Input| match input {
        Input::Frame(frame, _) => frame.len().max(MIN_INPUT_BYTES),
        _ => MIN_INPUT_BYTES,
    };
    batch.inputs.iter().map(get_cost).sum()
}

impl Inbox {
    /// Becomes ready when the face with `share`, whose task runs on `thread`, may read another turn.
    pub fn poll_capacity(
        &self,
        context: &mut Context<'_>,
        thread: &Arc<IoThread>,
        share: &mut InboxShare,
    ) -> Poll<()> {
        let mut state = lock_mutex(&self.0);
        share.update_generation(state.generation);
        if state.byte_count < MAX_TOTAL_BYTES
            && state.reserved_bytes < MAX_RESERVED_BYTES
            && share.byte_count < MAX_FACE_BYTES
            && share.input_count < MAX_FACE_INPUTS
        {
            return Poll::Ready(());
        }
        if !std::mem::replace(&mut share.is_waiting, true) {
            (state.senders).push((thread.clone(), context.waker().clone()));
        }
        Poll::Pending
    }

    pub fn push_input(&self, face: FaceId, batch: InputBatch, share: &mut InboxShare) {
        let (byte_count, input_count) = (count_bytes(&batch), batch.inputs.len());
        share.update_generation(self.push_event(InboxEvent::Input(face, batch), byte_count));
        share.byte_count += byte_count;
        share.input_count += input_count;
    }

    /// Counts a frame of `length` that [`push_reserved_input`](Self::push_reserved_input) will deliver.
    pub fn reserve_bytes(&self, length: usize) {
        lock_mutex(&self.0).reserved_bytes += length.max(MIN_INPUT_BYTES);
    }

    pub fn push_reserved_input(&self, face: FaceId, batch: InputBatch) {
        let byte_count = count_bytes(&batch);
        lock_mutex(&self.0).reserved_bytes -= byte_count;
        self.push_event(InboxEvent::Input(face, batch), byte_count);
    }

    /// Returns the generation that `event` belongs to.
    pub fn push_event(&self, event: InboxEvent, byte_count: usize) -> u64 {
        let mut state = lock_mutex(&self.0);
        state.events.push(event);
        state.byte_count += byte_count;
        let (receiver, generation) = (state.receiver.take(), state.generation);
        drop(state);
        receiver.into_iter().for_each(Waker::wake);
        generation
    }

    /// Moves the events into `events`, which must be empty, once there are any.
    pub fn poll_events(&self, context: &mut Context<'_>, events: &mut Vec<InboxEvent>) -> Poll<()> {
        let mut state = lock_mutex(&self.0);
        if state.events.is_empty() {
            state.receiver = Some(context.waker().clone());
            return Poll::Pending;
        }
        std::mem::swap(events, &mut state.events);
        (state.byte_count, state.generation) = (0, state.generation + 1);
        let senders = std::mem::take(&mut state.senders);
        drop(state);
        for (thread, task) in senders {
            thread.wake_task(task);
        }
        Poll::Ready(())
    }

    /// Returns once the present events have been handled.
    pub async fn wait_until_handled(&self) {
        // A task that awaits events has handled all earlier ones.
        if lock_mutex(&self.0).receiver.is_none() {
            let (sender, receiver) = oneshot::channel();
            self.push_event(InboxEvent::Marker(sender), 0);
            let _ = receiver.await;
        }
    }
}
