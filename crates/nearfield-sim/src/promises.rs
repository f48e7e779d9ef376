//! Checks the history against P1 to P5. Every exception that the simulator allows is in this file.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::time::Duration;

use nearfield_checker::{
    ExecutionRecord, History, IdentityId, RequestRecord, Tolerances, ViolationKind, check_history,
};
use nearfield_compute::{ComputeNode, Execution};
use nearfield_control::{Copyset, Operation, Recovery};
use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Channel, Key, Packet, Role, Shard};

use crate::function::{FUNCTION_NAMES, SHORT_FUNCTION_INDEX};
use crate::host::HostId;
use crate::simulation::Simulation;

#[derive(Default)]
pub struct Exceptions {
    /// The longest time for which a fault has delayed a progress report. A report's age leaves that
    /// time out, so a device can believe that progress is more recent than it is.
    max_progress_delay: Duration,
    /// The first attempts of short functions, by execution ID.
    unsynced_attempts: BTreeMap<u64, UnsyncedAttempt>,
    /// Identities that three overlapping faults may have erased. They may be computed again.
    erasable_identities: BTreeSet<IdentityId>,
}

/// An execution that began before its grants were synced. It may not count towards the limit of two
/// attempts if a power loss has erased a grant and no disk with another one remains.
struct UnsyncedAttempt {
    key: Key,
    recording_hosts: BTreeSet<HostId>,
    has_lost_power: bool,
}

impl Exceptions {
    /// Notes that the claim records of `shards` on the disk of `host` are destroyed or given up.
    pub fn record_disk_loss(&mut self, host: HostId, shards: impl RangeBounds<Shard>) {
        for attempt in self.unsynced_attempts.values_mut() {
            if shards.contains(&attempt.key.get_shard()) {
                attempt.recording_hosts.remove(&host);
            }
        }
    }

    pub fn record_delay(&mut self, frame: &[u8], delay: Duration) {
        if delay > self.max_progress_delay
            && let Ok(Packet::Message(Channel::Link, payload)) = Packet::parse(frame)
            && let Ok(LinkMessage::Progress(_)) = LinkMessage::decode(payload)
        {
            self.max_progress_delay = delay;
        }
    }

    /// A forgotten attempt must still have crashed, without a delivered result, before the next.
    fn is_forgotten_attempt(&self, history: &History, execution: &ExecutionRecord) -> bool {
        let id = execution.execution_id;
        let find_next = || {
            history
                .executions
                .iter()
                .flatten()
                .find(|next| next.identity == execution.identity && next.execution_id > id)
        };
        let exit = history
            .exits
            .iter()
            .find(|exit| exit.process == execution.process);
        self.unsynced_attempts
            .get(&id)
            .is_some_and(|attempt| attempt.has_lost_power && attempt.recording_hosts.is_empty())
            && find_next()
                .zip(exit)
                .is_some_and(|(next, exit)| exit.last_alive_us <= next.started_us)
            && history
                .requests
                .iter()
                .filter_map(RequestRecord::get_result)
                .all(|(result, _)| result.execution_id != id)
    }
}

impl Simulation {
    pub fn record_unsynced_attempt(
        &mut self,
        executor: HostId,
        execution_id: u64,
        execution: &Execution,
    ) {
        if execution.attempt > 1
            || execution.function_index != usize::from(SHORT_FUNCTION_INDEX)
            || self.scenario.compute.sync_grants_first
        {
            return;
        }
        let key = execution.identity.compute_key();
        let get_node = |host: HostId| Some(&self.hosts[host].get_compute_process()?.node);
        let holder = get_node(executor).and_then(|node| node.get_agent().get_incarnation());
        let has_grant = |host: &HostId| match get_node(*host).and_then(ComputeNode::get_executor) {
            Some(replica) => {
                let report = replica
                    .get_engine()
                    .inspect_key(key)
                    .expect("reads do not fail");
                report
                    .grants
                    .iter()
                    .any(|grant| Some(grant.holder) == holder)
            }
            None => self.hosts[*host].disk.read_claim_record(&key).is_some(),
        };
        let recording_hosts = self.list_hosts(Role::Compute).filter(has_grant).collect();
        let attempt = UnsyncedAttempt {
            key,
            recording_hosts,
            has_lost_power: false,
        };
        self.recorder
            .exceptions
            .unsynced_attempts
            .insert(execution_id, attempt);
    }

    pub fn lose_unsynced_writes(&mut self, host: HostId) {
        let disk = &self.hosts[host].disk;
        let attempts = self.recorder.exceptions.unsynced_attempts.values_mut();
        let claim_records =
            Vec::from_iter(attempts.map(|attempt| (disk.read_claim_record(&attempt.key), attempt)));
        disk.lose_power(&mut self.timeline.rng);
        for (record, attempt) in claim_records {
            if disk.read_claim_record(&attempt.key) != record {
                attempt.has_lost_power |= attempt.recording_hosts.remove(&host);
            }
        }
    }

    /// Notes a recovery that gives up on one member's disk. If it also trusts another member's backup,
    /// whatever the third member had missed is on no disk.
    pub fn record_recovery_from_disks(&mut self, copyset: &Copyset) {
        let Some(next) = copyset
            .next
            .as_ref()
            .filter(|next| next.recovery == Recovery::Disks)
        else {
            return;
        };
        let map = self.consensus.get_map();
        let voters = copyset
            .current
            .members
            .iter()
            .filter(|member| !member.is_placeholder());
        let (present, missing): (Vec<_>, Vec<_>) = voters
            .copied()
            .partition(|voter| next.sources.iter().any(|source| source.node == voter.node));
        for voter in &missing {
            let host = self.network.resolve_address(&map[voter.node].address);
            self.recorder
                .exceptions
                .record_disk_loss(host, copyset.shards.clone());
        }
        let trusts_backup = present.iter().any(|voter| {
            let node = &map[voter.node];
            node.disk_generations.contains(&voter.generation)
                && self
                    .faults
                    .lost_disks
                    .contains(&self.network.resolve_address(&node.address))
        });
        if trusts_backup && !missing.is_empty() {
            let subjects = self
                .workload
                .subjects
                .iter()
                .filter(|subject| copyset.shards.contains(&subject.key.get_shard()));
            self.recorder
                .exceptions
                .erasable_identities
                .extend(subjects.map(|subject| subject.identity));
        }
    }

    /// Stops requiring copies of outcomes that such a recovery has lost, and that were not computed
    /// again because a router still had them.
    pub fn exclude_erased_outcomes(&mut self) {
        for index in 0..self.workload.subjects.len() {
            let subject = &self.workload.subjects[index];
            let mut replicas = self.list_replicas(subject.key.get_shard()).into_iter();
            if subject.is_saved
                && subject.final_reply == Some(Ok(()))
                && self
                    .recorder
                    .exceptions
                    .erasable_identities
                    .contains(&subject.identity)
                && !replicas.any(|host| self.hosts[host].disk.has_outcome(&subject.key))
            {
                self.workload.subjects[index].is_saved = false;
                self.recorder
                    .coverage
                    .increment("exception", "undetected rollback");
            }
        }
    }

    /// In a cluster so small that nodes witness their own leases, two lost nodes could be renewing
    /// each other's. Only an operator can declare them dead.
    pub fn confirm_unprovable_deaths(&mut self) {
        let map = self.consensus.get_map();
        let unprovable = map.iter_records().filter(|record| {
            !map.is_live(record.incarnation)
                && record
                    .witness_sets
                    .iter()
                    .any(|set| set.members.contains(&record.incarnation))
        });
        let nodes =
            Vec::from_iter(unprovable.map(|record| map[record.incarnation.node].name.clone()));
        if nodes.len() >= 2 {
            self.recorder
                .coverage
                .increment("exception", "death confirmed by an operator");
            for node in nodes {
                self.submit_operation(Operation::ConfirmDead { node });
            }
        }
    }

    pub fn check_promises(&mut self) {
        let (history, exceptions) = (&mut self.recorder.history, &self.recorder.exceptions);
        history.functions = FUNCTION_NAMES.map(String::from).into();
        history.executions.get_or_insert_default();
        let mut tolerances = Tolerances::default();
        tolerances.early_notice_us += exceptions.max_progress_delay.as_micros() as u64;
        let verdict = check_history(history, &tolerances);
        if verdict.is_clean() {
            return;
        }

        let recomputation_kinds = [
            ViolationKind::DuplicateExecution,
            ViolationKind::ExecutionAfterSave,
            ViolationKind::ChangedResult,
        ];
        for kind in ViolationKind::ALL {
            assert!(
                verdict.get_count(kind) == 0 || recomputation_kinds.contains(&kind),
                "{verdict}"
            );
        }
        let counted = history
            .executions
            .iter()
            .flatten()
            .filter(|execution| !exceptions.is_forgotten_attempt(history, execution));
        history.executions = Some(counted.copied().collect());
        if check_history(history, &tolerances).is_clean() {
            return self
                .recorder
                .coverage
                .increment("exception", "forgotten attempt");
        }
        history
            .requests
            .retain(|request| !exceptions.erasable_identities.contains(&request.identity));
        let verdict = check_history(history, &tolerances);
        assert!(verdict.is_clean(), "{verdict}");
        self.recorder
            .coverage
            .increment("exception", "undetected rollback");
    }
}
