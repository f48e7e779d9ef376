//! Connects a controller's endpoint to the consensus model.

use nearfield_membership::{Command, ControllerEndpoint, RecoveryOptions, ReplicatedLog};
use nearfield_wire::{FaceId, PacketError, Time};

use crate::host::ConsensusInput;

pub type ControllerProcess = ControllerEndpoint<LogReplica>;

pub enum LogRequest {
    Propose(Command),
    ConfirmQuorum(u64),
}

/// One controller process's part of the consensus model.
#[derive(Default)]
pub struct LogReplica {
    /// The term in which this process believes that it leads.
    pub term: Option<u64>,
    /// The number of log entries that have been queued for this process.
    pub replicated_count: usize,
    /// The requests of this batch.
    pub requests: Vec<LogRequest>,
}

impl ReplicatedLog for LogReplica {
    fn propose_command(&mut self, command: Command) {
        self.requests.push(LogRequest::Propose(command));
    }

    fn confirm_quorum(&mut self, id: u64) {
        self.requests.push(LogRequest::ConfirmQuorum(id));
    }

    fn handle_message(&mut self, _face: FaceId, _payload: &[u8]) -> Result<(), PacketError> {
        unreachable!("simulated controllers have no faces to each other")
    }

    fn handle_close(&mut self, _face: FaceId) {}
}

pub fn handle_consensus_input(process: &mut ControllerProcess, now: Time, input: ConsensusInput) {
    let controller = &mut process.controller;
    match input {
        ConsensusInput::Leadership(term) => {
            process.log.term = term;
            controller.handle_leadership(now, term.is_some());
        }
        ConsensusInput::Commit(command) => controller.handle_commit(now, &command),
        ConsensusInput::QuorumConfirmed(id) => controller.handle_quorum_confirmed(now, id),
        // The operator repeats the command.
        ConsensusInput::RecoverMap { offline_nodes } => {
            let options = RecoveryOptions {
                offline_nodes,
                force: true,
            };
            _ = controller.recover_map(now, &options)
        }
        // A refused operation is a fault that did not happen.
        ConsensusInput::Operation(operation) => _ = controller.submit_operation(now, *operation),
    }
}
