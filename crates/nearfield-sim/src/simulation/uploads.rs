//! Records which compute nodes pull each input, and checks that one does unless something fails.

use std::collections::{BTreeMap, BTreeSet};

use nearfield_client::Blob;
use nearfield_replication::find_queued_upload;
use nearfield_wire::link::{LinkMessage, TransferMessage, decode_token};
use nearfield_wire::{Channel, Key, Packet, Priority, Role};
use rand::rngs::SmallRng;

use super::Simulation;
use crate::fault_kind::Trigger;
use crate::host::HostId;
use crate::scenario::{Scenario, choose_value};
use crate::test_request::LONG_DEADLINE;

#[derive(Default)]
pub struct Uploads {
    /// The identity of each Interest, by router, compute node and PIT token.
    interests: BTreeMap<(HostId, HostId, u64), Key>,
    /// The highest priority of an identity's Interests at each compute node.
    priorities: BTreeMap<(Key, HostId), Priority>,
    /// The lowest priority with which a peer has told each compute node that it is queued.
    queued_priorities: BTreeMap<(Key, HostId), Priority>,
    pullers: BTreeMap<Key, BTreeSet<HostId>>,
    /// The identities with a second puller that did not overtake a queued one of a lower priority.
    duplicate_pulls: BTreeSet<Key>,
    /// The pulls that have not fired [`Trigger::UploadStart`] yet.
    new_pulls: Vec<(Key, HostId)>,
}

impl Uploads {
    /// Notes a delivered frame. `roles` are those of its sender and its receiver.
    pub fn record_frame(
        &mut self,
        sender: HostId,
        receiver: HostId,
        roles: [Role; 2],
        frame: &[u8],
    ) {
        if matches!(roles, [Role::ZoneRouter | Role::Edge, Role::Compute])
            && let Ok(Packet::Interest(interest)) = Packet::parse(frame)
            && let Some((identity, token)) =
                interest.get_identity().zip(decode_token(interest.token))
        {
            let key = identity.compute_key();
            self.interests.insert((sender, receiver, token), key);
            let priority = self
                .priorities
                .entry((key, receiver))
                .or_insert(Priority::Low);
            *priority = interest.options.priority.max(*priority);
        } else if matches!(roles, [Role::Compute, Role::ZoneRouter | Role::Edge])
            && let Ok(Packet::Message(Channel::Link, payload)) = Packet::parse(frame)
            && let Ok(LinkMessage::Transfer(TransferMessage::Request(request))) =
                LinkMessage::decode(payload)
        {
            let key = self.interests[&(receiver, sender, request.token)];
            self.record_pull(key, sender);
        } else if roles == [Role::Compute; 2]
            && let Ok(Packet::Message(Channel::Replica, payload)) = Packet::parse(frame)
            && let Some((key, priority)) = find_queued_upload(payload)
        {
            let lowest = (self.queued_priorities.entry((key, receiver))).or_insert(priority);
            *lowest = priority.min(*lowest);
        }
    }

    /// A node with a higher priority does not wait for a puller that is queued. Any other must.
    fn record_pull(&mut self, key: Key, puller: HostId) {
        let pullers = self.pullers.entry(key).or_default();
        if !pullers.insert(puller) {
            return;
        }
        let priority = self.priorities[&(key, puller)];
        let has_queued_peer =
            (self.queued_priorities.get(&(key, puller))).is_some_and(|queued| *queued < priority);
        let mut earlier_pullers = pullers.iter().filter(|host| **host != puller);
        if earlier_pullers
            .any(|host| !has_queued_peer || self.priorities[&(key, *host)] >= priority)
        {
            self.duplicate_pulls.insert(key);
        }
        self.new_pulls.push((key, puller));
    }
}

impl Scenario {
    /// Gives every request its own blob, and makes several zones call it at once.
    pub fn generate_with_contended_uploads(rng: &mut SmallRng) -> Self {
        let mut scenario = Self::generate_random(rng);
        scenario.topology.zone_count = choose_value(rng, &[2, 3, 3, 4]);
        scenario.topology.edge_count = 4;
        scenario.topology.device_count = 6;
        scenario.has_contended_uploads = true;
        scenario
    }
}

/// Returns a blob that is attached, or pulled in one window or two, which no other request names.
pub fn generate_unique_blob(rng: &mut SmallRng, serial_number: usize) -> Blob {
    let length = choose_value(rng, &[400, 270_000, 270_000, 270_000, 600_000]);
    let pattern = (serial_number as u64).to_le_bytes();
    Blob::new(pattern.repeat(length / pattern.len())).expect("the blob is small")
}

impl Simulation {
    pub fn fire_upload_triggers(&mut self) {
        while let Some((key, puller)) = self.recorder.uploads.new_pulls.pop() {
            self.fire_trigger(Trigger::UploadStart, Some(key.get_shard()), Some(puller));
        }
    }

    pub fn check_uploads(&mut self) {
        for (key, pullers) in &self.recorder.uploads.pullers {
            let name = if pullers.len() == 1 {
                "to one node"
            } else {
                "to several nodes"
            };
            self.recorder.coverage.increment("upload", name);
            // A device stops serving its inputs at its call's deadline.
            let mut calls =
                self.workload.calls.iter().filter(|call| {
                    self.workload.test_requests[call.test_request_index].key == *key
                });
            let was_interrupted = calls.any(|call| {
                let attempts = &self.workload.test_requests[call.test_request_index].attempts;
                call.deadline < LONG_DEADLINE
// Its node needs the inputs even if another runs the work.
|| call.method == nearfield_wire::Method::Submit
                    || attempts.has_cancellation
                    || attempts.was_refused
                    || attempts.worker_crash_count > 0
            });
            assert!(
                !self.recorder.uploads.duplicate_pulls.contains(key)
                    || self.scenario.fault_count > 0
                    || was_interrupted,
                "{} nodes pulled the inputs of {key:?} without a fault",
                pullers.len()
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_pull_is_a_duplicate_unless_it_overtakes_a_queued_puller() {
        let key = Key([0; 32]);
        for (priority, queued_priority, is_duplicate) in [
            (Priority::High, Some(Priority::Normal), false),
            (Priority::High, None, true),
            (Priority::Normal, Some(Priority::Normal), true),
        ] {
            let mut uploads = Uploads::default();
            uploads
                .priorities
                .extend([((key, 0), Priority::Normal), ((key, 1), priority)]);
            uploads
                .queued_priorities
                .extend(queued_priority.map(|queued| ((key, 1), queued)));
            (0..2).for_each(|host| uploads.record_pull(key, host));
            assert_eq!(
                uploads.duplicate_pulls.contains(&key),
                is_duplicate,
                "{priority:?} after {queued_priority:?}"
            );
        }
    }
}
