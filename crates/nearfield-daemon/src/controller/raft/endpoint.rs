//! Passes the endpoint's requests to the asynchronous Raft tasks, and matches responses to calls.

use std::collections::HashMap;

use nearfield_membership::{Command, ReplicatedLog};
use nearfield_wire::{Channel, FaceId, Outbox, PacketError};
use tokio::sync::{mpsc, oneshot};

use super::rpc::{Rpc, RpcRequest, RpcResponse};

pub type ControllerEndpoint = nearfield_membership::ControllerEndpoint<RaftAdapter>;

/// Work that awaits Raft. Its requester retries, so a job is dropped if the queue is full.
pub enum Job {
    Propose(Command),
    ConfirmQuorum(u64),
    ServeRpc {
        face: FaceId,
        id: u64,
        request: Box<RpcRequest>,
    },
}

pub struct RaftAdapter {
    pending_calls: HashMap<(FaceId, u64), oneshot::Sender<RpcResponse>>,
    call_count: u64,
    jobs: mpsc::Sender<Job>,
}

impl RaftAdapter {
    pub fn new(jobs: mpsc::Sender<Job>) -> Self {
        Self {
            pending_calls: HashMap::new(),
            call_count: 0,
            jobs,
        }
    }

    /// Sends `request` to the controller on `face`.
    pub fn start_call(
        &mut self,
        face: FaceId,
        request: RpcRequest,
        out: &mut impl Outbox,
    ) -> oneshot::Receiver<RpcResponse> {
        let (sender, receiver) = oneshot::channel();
        self.call_count += 1;
        self.pending_calls.retain(|_, sender| !sender.is_closed());
        self.pending_calls.insert((face, self.call_count), sender);
        out.send_message(
            face,
            Channel::Control,
            &Rpc::Request(self.call_count, request),
        );
        receiver
    }

    fn submit_job(&self, job: Job) {
        let _ = self.jobs.try_send(job);
    }
}

impl ReplicatedLog for RaftAdapter {
    fn propose_command(&mut self, command: Command) {
        self.submit_job(Job::Propose(command));
    }

    fn confirm_quorum(&mut self, id: u64) {
        self.submit_job(Job::ConfirmQuorum(id));
    }

    fn handle_message(&mut self, face: FaceId, payload: &[u8]) -> Result<(), PacketError> {
        match Channel::Control.decode_message(payload)? {
            Rpc::Request(id, request) => self.submit_job(Job::ServeRpc {
                face,
                id,
                request: Box::new(request),
            }),
            Rpc::Response(id, response) => {
                if let Some((sender, response)) =
                    self.pending_calls.remove(&(face, id)).zip(response)
                {
                    // The caller may have timed out.
                    let _ = sender.send(response);
                }
            }
        }
        Ok(())
    }

    fn handle_close(&mut self, face: FaceId) {
        self.pending_calls
            .retain(|(call_face, _), _| *call_face != face);
    }
}
