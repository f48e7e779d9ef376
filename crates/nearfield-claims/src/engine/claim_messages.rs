//! Routes the messages of the claim protocol to the replica and to this node's operations.

use nearfield_control::{Incarnation, NodeId};
use nearfield_wire::{Key, Time};

use super::Engine;
use super::downloads::Consumer;
use crate::Storage;
use crate::database::StorageResult;
use crate::message::{ClaimMessage, HolderStatus, Message, Reply, Request, Vote};
use crate::operation::LocatedOutcome;

impl<S: Storage> Engine<S> {
    pub(super) fn handle_claim_message(
        &mut self,
        sender: Incarnation,
        key: Key,
        message: ClaimMessage,
    ) -> StorageResult {
        match message {
            ClaimMessage::Request(request) => self.handle_request(sender.node, key, request),
            ClaimMessage::Reply(reply) => {
                self.latencies.record_reply(self.now, sender.node, &reply);
                if reply.vote != Vote::Accepted {
                    self.send_withheld_request(key, Time::MAX);
                }
                self.drive_operation(key, |operation, context| {
                    operation.handle_reply(context, sender, reply)
                })
            }
            ClaimMessage::Withdraw(ballot) => self
                .replica
                .update_record(key, |record| record.withdraw_claim(ballot)),
            ClaimMessage::Release(ballot) => self
                .replica
                .update_record(key, |record| record.release_claim(ballot)),
            ClaimMessage::Commit(ballot) => self.replica.commit_result(key, ballot),
            ClaimMessage::QueryHolder(ballot) => {
                if ballot.owner == self.topology.local {
                    let entry = self.operations.get_mut(&key);
                    let status = entry.map_or(HolderStatus::Left, |entry| {
                        entry.operation.handle_query(sender.node, ballot)
                    });
                    self.links.send(
                        sender.node,
                        Message::Claim(key, ClaimMessage::HolderStatus(ballot, status)),
                    );
                }
                Ok(())
            }
            ClaimMessage::HolderStatus(ballot, status) => {
                if status == HolderStatus::Left && self.replica.get_record(key).is_some() {
                    self.replica
                        .update_record(key, |record| record.release_claim(ballot))?;
                }
                self.drive_operation(key, |operation, context| {
                    operation.handle_holder_status(context, ballot, status)
                })
            }
        }
    }

    pub(super) fn handle_request(
        &mut self,
        sender: NodeId,
        key: Key,
        request: Request,
    ) -> StorageResult {
        self.clock.observe_ballot(request.get_ballot());
        if self.send_notice(sender, key, &request) {
            return Ok(());
        }
        match (
            self.replica
                .handle_request(&mut self.topology, key, &request)?,
            request,
        ) {
            (Some((reply, sync)), request) => {
                let create_message = |reply| Message::Claim(key, ClaimMessage::Reply(reply));
                // A repeated claim tells a slow disk from a silent node.
                if matches!(request, Request::Claim { .. })
                    && self.replica.database.is_syncing(sync)
                {
                    let abstention = Reply {
                        vote: Vote::Abstained,
                        ..reply
                    };
                    self.links.send(sender, create_message(abstention));
                }
                self.send_after_sync(sync, sender, create_message(reply));
            }
            (None, Request::Store { record, source }) => {
                self.start_download(
                    key,
                    LocatedOutcome { record, source },
                    Consumer::Store {
                        coordinator: sender,
                    },
                )?;
            }
            (None, _) => unreachable!("only a store has segments"),
        }
        Ok(())
    }
}
