//! Answers the requests of peers' reconfiguration steps, and applies the replies to this node's.

use nearfield_control::{Incarnation, NodeId, Step, StepKind};

use super::{Work, find_reconfiguration};
use crate::database::StorageResult;
use crate::message::{Message, StepMessage};
use crate::{Engine, Storage};

impl<S: Storage> Engine<S> {
    pub(in crate::engine) fn handle_step_message(
        &mut self,
        sender: Incarnation,
        step: Step,
        message: StepMessage,
    ) -> StorageResult {
        match message {
            StepMessage::FetchSnapshot => self.send_snapshot(sender.node, step),
            StepMessage::Reassert(claims) => {
                for (key, claim) in claims {
                    self.replica
                        .update_record(key, |record| record.reassert_claim(claim, step.number))?;
                }
                let sync = self.replica.database.schedule_sync();
                self.send_after_sync(
                    sync,
                    sender.node,
                    Message::Step(step, StepMessage::Reasserted),
                );
            }
            StepMessage::QueryGaps(member, shards) => {
                let history = self.gaps.reports.get_history(self.now, member, &shards);
                self.links.send(
                    sender.node,
                    Message::Step(step, StepMessage::GapHistory(history)),
                );
            }
            reply => self.handle_step_reply(sender, step, reply)?,
        }
        Ok(())
    }

    fn handle_step_reply(
        &mut self,
        sender: Incarnation,
        step: Step,
        reply: StepMessage,
    ) -> StorageResult {
        let Some(task) = self
            .steps
            .tasks
            .get_mut(&step)
            .filter(|task| task.awaited_peers.contains(&sender))
        else {
            return Ok(());
        };
        match (&mut task.work, reply) {
            (Work::Copy(Some(check)), StepMessage::GapHistory(history)) => {
                check.record_history(self.now, &self.gaps.polls, sender, history)
            }
            (Work::Reassert(_), StepMessage::Reasserted) => {}
            (Work::Merge { positions, .. }, StepMessage::Snapshot { records, position }) => {
                self.replica.merge_records(&records)?;
                positions.insert(sender, position);
                self.catch_up.request_polls(|node| node == sender.node);
            }
            _ => {
                self.counters.malformed_messages += 1;
                return Ok(());
            }
        }
        task.awaited_peers.remove(&sender);
        self.advance_pulls();
        self.advance_steps()
    }

    pub(super) fn send_snapshot(&mut self, receiver: NodeId, step: Step) {
        let map = &self.topology.map;
        if let Some((copyset, _)) = find_reconfiguration(map, step) {
            let records = self
                .replica
                .iter_records(&copyset.shards)
                .map(|(key, record)| (key, record.clone()))
                .collect();
            let position = self.replica.database.get_log_end();
            self.links.send(
                receiver,
                Message::Step(step, StepMessage::Snapshot { records, position }),
            );
        } else if step.number > map.get_version()
            || find_reconfiguration(
                map,
                Step {
                    kind: StepKind::Copied,
                    ..step
                },
            )
            .is_some()
        {
            self.steps.early_requests.insert((step, receiver));
        }
    }
}
