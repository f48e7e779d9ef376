//! Answers the requests of peers' reconfiguration steps, and applies the replies to this node's.

use nearfield_membership::{Incarnation, NodeId, Step, StepKind};

use super::{Work, find_reconfiguration};
use crate::Storage;
use crate::database::StorageResult;
use crate::engine::repair::{Context, Repair};
use crate::message::{Message, StepMessage};

impl Repair {
    pub fn handle_step_reply(
        &mut self,
        context: &mut Context<impl Storage>,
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
                check.record_history(context.shared.now, &self.polls, sender, history)
            }
            (Work::Reassert(_), StepMessage::Reasserted) => {}
            (
                Work::Merge {
                    positions,
                    stale_records,
                    ..
                },
                StepMessage::Snapshot {
                    records,
                    position,
                    origins,
                },
            ) => {
                context.replica.merge_records(&records)?;
                context.replica.merge_origins(origins)?;
                for (key, _) in &records {
                    stale_records.remove(key);
                }
                positions.insert(sender, position);
                self.catch_up.request_polls(|node| node == sender.node);
            }
            _ => {
                context.shared.counters.malformed_messages += 1;
                return Ok(());
            }
        }
        task.awaited_peers.remove(&sender);
        self.advance_pulls(context);
        self.advance_steps(context)
    }

    pub fn send_snapshot(
        &mut self,
        context: &mut Context<impl Storage>,
        receiver: NodeId,
        step: Step,
    ) {
        let map = &context.shared.topology.map;
        if let Some((copyset, _)) = find_reconfiguration(map, step) {
            let records: Vec<_> = context
                .replica
                .iter_records(&copyset.shards)
                .map(|(key, record)| (key, record.clone()))
                .collect();
            let origins = (context.replica).list_origins(&copyset.shards, records.len());
            let position = context.replica.database.get_log_end();
            context.shared.links.send(
                receiver,
                Message::Step(
                    step,
                    StepMessage::Snapshot {
                        records,
                        position,
                        origins,
                    },
                ),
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
