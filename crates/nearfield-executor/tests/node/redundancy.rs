//! Accepted jobs, cancellations and packages keep their copies through removals and new disks.

use std::sync::Arc;
use std::time::Duration;

use nearfield_executor::ComputeSettings;
use nearfield_membership::*;
use nearfield_replication::MemoryStorage;
use nearfield_wire::link::{LinkMessage, RequestState};
use nearfield_wire::{Endpoint, ErrorCode, IdentityRef, InterestFlags, Method, Peer, Role};

use crate::cluster::*;

impl Cluster {
    pub fn copy_map(&self) -> ClusterMap {
        let maps = (self.hosts.iter()).filter_map(|host| host.node.get_agent().get_map());
        ClusterMap::clone(maps.max_by_key(|map| map.get_version()).unwrap())
    }

    pub fn edit_map(&mut self, edit: impl FnOnce(&ClusterMap, &mut MapDelta)) {
        let map = self.copy_map();
        let mut delta = MapDelta {
            version: map.get_version() + 1,
            ..MapDelta::default()
        };
        edit(&map, &mut delta);
        for host in &mut self.hosts {
            host.push_control_message(&ControlMessage::Delta(delta.clone().into()));
        }
        self.advance_time(10);
    }

    /// Gives every shard these replicas, without a reconfiguration.
    pub fn move_shards(&mut self, node_indexes: [u16; 2]) {
        let map = self.copy_map();
        let members = node_indexes.map(|index| map[NodeId(index)].get_live_incarnation().unwrap());
        self.edit_copysets(|copyset, number| {
            let members = members.into_iter().collect();
            copyset.current = Configuration { number, members };
        });
    }

    fn edit_copysets(&mut self, edit: impl Fn(&mut Copyset, u64)) {
        self.edit_map(|map, delta| {
            delta.copysets = map.get_copysets().to_vec();
            for copyset in &mut delta.copysets {
                edit(Arc::make_mut(copyset), delta.version);
            }
        });
    }

    /// Starts to reconfigure every shard to nodes 1 and 2, and to merge its live missing disks.
    fn start_handover(&mut self, phase: Phase, recovery: Recovery) {
        let map = self.copy_map();
        let find_incarnation = |id: &NodeId| map[*id].get_live_incarnation();
        let receivers =
            Members::from_iter([NodeId(1), NodeId(2)].iter().filter_map(find_incarnation));
        self.edit_copysets(|copyset, number| {
            copyset.next = Some(Reconfiguration {
                configuration: Configuration {
                    number,
                    members: receivers.clone(),
                },
                phase,
                recovery,
                sources: copyset.current.members.clone(),
                returned_disks: copyset
                    .missing_disks
                    .iter()
                    .filter_map(find_incarnation)
                    .collect(),
                receivers: receivers.clone(),
                missing_disks: Vec::new(),
            });
        });
    }

    /// Returns whether the node has reported `kind` for the shard of job 0.
    fn has_reported_step(&self, node_index: usize, kind: StepKind) -> bool {
        let shard = create_plain_identity(0).compute_key().get_shard();
        let id = self.copy_map().get_shard_copyset(shard).id;
        (self.hosts[node_index].reported_steps.iter())
            .any(|step| (step.copyset, step.kind) == (id, kind))
    }

    /// Tells node 0 that it is removed, and that its shards have moved.
    fn remove_first_node(&mut self) {
        self.move_shards([1, 2]);
        self.edit_map(|map, delta| {
            let mut node = map[NodeId(0)].clone();
            (node.state, node.records[0].liveness) = (NodeState::Removed, Liveness::Drained);
            delta.nodes.push(node.into());
        });
    }

    pub fn get_disk(&mut self, node_index: usize) -> &mut MemoryStorage {
        self.hosts[node_index].node.get_storage_mut().unwrap()
    }

    fn restart_node(&mut self, index: usize, disk: MemoryStorage) {
        self.start_next_incarnation(index, disk);
        self.advance_time(2500);
    }

    /// Restarts every node before any two of them exchange a replica message.
    pub fn restart_with_disks(&mut self, disks: [MemoryStorage; NODE_COUNT]) {
        self.delivers_replica_messages = false;
        for (index, disk) in disks.into_iter().enumerate() {
            self.start_next_incarnation(index, disk);
            self.advance_time(10);
        }
        self.delivers_replica_messages = true;
    }

    pub fn start_next_incarnation(&mut self, index: usize, disk: MemoryStorage) {
        self.start_with_settings(index, disk, create_settings());
    }

    fn start_with_settings(
        &mut self,
        index: usize,
        disk: MemoryStorage,
        settings: ComputeSettings,
    ) {
        self.close_faces_to_node(index);
        let mut map = self.copy_map();
        let delta = create_restart_delta(&map, NodeId(index as u16));
        map.apply_delta(&delta).unwrap();
        let (name, map) = (get_name(index), Arc::new(map));
        let peer = Peer::new_node(name.clone(), Role::Compute, "");
        let descriptor = NodeDescriptor {
            zone: name.clone(),
            address: name.clone(),
            name,
            is_witness: false,
        };
        let network = &mut self.network;
        self.hosts[index] = Host::new(self.now, index, descriptor, &map, settings, disk, network);
        for host in self.hosts.iter_mut().filter(|host| host.index != index) {
            let face = network.ensure_face(host.index, index);
            host.node.handle_open(self.now, face, &peer, &mut host.out);
            host.push_control_message(&ControlMessage::Delta(delta.clone().into()));
        }
    }

    fn send_method(
        &mut self,
        node_index: usize,
        method: Method,
        caller: u64,
        number: u32,
    ) -> Reply {
        let call = Call {
            method,
            caller,
            ..Call::new()
        };
        let token = self.send_call(node_index, &create_plain_identity(number), call);
        self.advance_time(50);
        self.get_reply(token).unwrap()
    }

    fn submit_job(&mut self, node_index: usize, caller: u64, number: u32) {
        let reply = self.send_method(node_index, Method::Submit, caller, number);
        assert!(matches!(reply, Reply::Status(..)), "{reply:?}");
    }

    /// Submits job 0 while every node's only slot is in use.
    fn submit_queued_job(&mut self) {
        for index in 0..NODE_COUNT {
            self.send_interest(index, &create_plain_identity(100 + index as u32));
        }
        self.submit_job(1, 1, 0);
    }

    fn cancel_queued_job(&mut self) {
        let reply = self.send_method(1, Method::Cancel, 1, 0);
        assert_eq!(reply, Reply::Status(RequestState::Cancelled, None));
        (0..NODE_COUNT).for_each(|index| self.finish_execution(index, Ok(b"")));
    }

    pub fn count_job_copies(&self) -> [usize; NODE_COUNT] {
        std::array::from_fn(|index| self.hosts[index].get_statistics().submission_count)
    }
}

/// Replaces the incarnation of the node `id` with its next, also in every configuration.
fn create_restart_delta(map: &ClusterMap, id: NodeId) -> MapDelta {
    let (version, mut node) = (map.get_version() + 1, map[id].clone());
    node.generation += 1;
    node.records[0].incarnation.generation += 1;
    let mut copysets = map.get_copysets().to_vec();
    for Copyset { current, .. } in copysets.iter_mut().map(Arc::make_mut) {
        current.number = version;
        (current.members.iter_mut())
            .for_each(|member| member.generation += u32::from(member.node == id));
    }
    MapDelta {
        version,
        nodes: vec![node.into()],
        copysets,
        ..MapDelta::default()
    }
}

/// A node has one slot, and admits eight jobs without inputs.
fn create_settings() -> ComputeSettings {
    ComputeSettings {
        slots: 1,
        queue_per_slot: 16,
        submission_memory_bytes: 8 * (64 << 10),
        ..ComputeSettings::default()
    }
}

#[test]
fn new_disk_takes_the_accepted_jobs_in_any_order() {
    for [first_index, second_index] in [[0, 1], [1, 0]] {
        let mut cluster = Cluster::with_settings(create_settings());
        (0..4).for_each(|number| cluster.submit_job(first_index, 1, number));
        (4..6).for_each(|number| cluster.submit_job(second_index, 2, number));
        cluster.restart_node(2, MemoryStorage::new());
        assert_eq!(cluster.count_job_copies(), [6; 3]);
        assert_eq!(Some(cluster.send_method(2, Method::Submit, 1, 6)), BUSY);
    }
}

#[test]
fn repeated_submit_after_a_restart_adds_no_copy() {
    let mut cluster = Cluster::with_settings(create_settings());
    (0..4).for_each(|number| cluster.submit_job(1, 1, number));
    assert_eq!(Some(cluster.send_method(1, Method::Submit, 1, 4)), BUSY);
    let disk = cluster.get_disk(2).clone();
    cluster.restart_node(2, disk);
    (0..4).for_each(|number| cluster.submit_job(1, 1, number));
    assert_eq!(cluster.count_job_copies(), [4; 3]);
}

#[test]
fn running_requests_are_cancelled_alike_at_protocol_version_1() {
    run_at_protocol_version_1(&[
        draining_node_finishes_its_cancellation_and_starts_no_other,
        run_that_ends_during_its_cancellation_is_not_found_beside_a_silent_replica,
    ]);
}

#[test]
fn draining_node_finishes_its_cancellation_and_starts_no_other() {
    let mut cluster = Cluster::with_settings(create_settings());
    cluster.move_shards([1, 2]);
    let identity = create_plain_identity(0);
    cluster.send_interest(1, &identity);
    let call = Call {
        method: Method::Cancel,
        ..Call::new().with_flags(InterestFlags::MAY_CANCEL_RUNNING)
    };
    let cancel = cluster.send_call(0, &identity, call);
    cluster.remove_first_node();
    cluster.advance_time(1200);
    assert!(!cluster.hosts[0].has_left);
    assert_eq!(Some(cluster.send_method(0, Method::Cancel, 1, 1)), BUSY);

    cluster.end_execution(1, &identity, ExecutionResult::Cancelled);
    let expected = Reply::Status(RequestState::Cancelled, None);
    assert_eq!(cluster.get_reply(cancel), Some(expected));
    cluster.advance_time(200);
    assert!(
        !cluster.hosts[0].has_left,
        "the reply may still be in flight"
    );
    cluster.advance_time(1000);
    assert!(cluster.hosts[0].has_left);
}

/// Node 0 exits during the first round, or before it. No map shows that yet.
#[test]
fn drained_replica_that_has_exited_does_not_fail_a_cancellation() {
    for exits_first in [false, true] {
        let mut cluster = Cluster::with_settings(create_settings());
        cluster.edit_map(|map, delta| {
            let mut node = map[NodeId(0)].clone();
            node.records[0].liveness = Liveness::Drained;
            delta.nodes.push(node.into());
        });
        cluster.hosts[0].is_paused = true;
        if exits_first {
            cluster.close_faces_to_node(0);
        }
        let call = Call {
            method: Method::Cancel,
            ..Call::new()
        };
        let token = cluster.send_call(1, &create_plain_identity(0), call);
        if !exits_first {
            cluster.close_faces_to_node(0);
        }
        cluster.advance_time(10);
        let expected = Reply::Failure(ErrorCode::NotFound);
        assert_eq!(cluster.get_reply(token), Some(expected));
    }
}

#[test]
fn run_that_ends_during_its_cancellation_is_not_found_beside_a_silent_replica() {
    let (mut cluster, identity) = (Cluster::new(), create_plain_identity(0));
    cluster.hosts[0].is_paused = true;
    cluster.close_faces_to_node(0);
    cluster.send_interest(1, &identity);
    cluster.advance_time(500);
    cluster.hosts[2].confirms_cancellations = false;
    let call = Call {
        method: Method::Cancel,
        ..Call::new().with_flags(InterestFlags::MAY_CANCEL_RUNNING)
    };
    let token = cluster.send_call(2, &identity, call);
    cluster.finish_execution(1, Ok(b""));
    cluster.advance_time(500);
    let confirmation = LinkMessage::ConfirmWaiter(token);
    cluster.hosts[2].push_frame(ROUTER, |buffer| confirmation.encode(buffer));
    cluster.advance_time(10);
    let expected = Reply::Failure(ErrorCode::NotFound);
    assert_eq!(cluster.get_reply(token), Some(expected));
}

#[test]
fn cancellation_outlasts_the_disks_that_committed_it() {
    let mut cluster = Cluster::with_settings(create_settings());
    cluster.submit_queued_job();
    let stale_disk = cluster.get_disk(0).clone();
    cluster.cancel_queued_job();
    for index in [1, 2] {
        cluster.restart_node(index, MemoryStorage::new());
    }
    // Only the new disks have the record from here on.
    cluster.delivers_replica_messages = false;
    for index in [1, 2] {
        let mut disk = cluster.get_disk(index).clone();
        disk.lose_power(0);
        cluster.restart_node(index, disk);
    }
    cluster.start_next_incarnation(0, stale_disk);
    cluster.delivers_replica_messages = true;
    cluster.advance_time(8000);
    assert_eq!(cluster.count_job_copies(), [0; 3]);
    assert_eq!(cluster.count_executions(), 0);
}

#[test]
fn cancellation_that_a_later_job_has_replaced_outlasts_the_disks_that_committed_it() {
    let mut cluster = Cluster::with_settings(create_settings());
    cluster.submit_queued_job();
    cluster.send_method(1, Method::Cancel, 1, 0);
    cluster.submit_job(1, 1, 0);
    cluster.cancel_queued_job();
    let list_cancellations = |cluster: &Cluster, index: usize| {
        let executor = cluster.hosts[index].node.get_executor().unwrap();
        executor.get_engine().list_cancellations(10).unwrap()
    };
    cluster.advance_time(3000);
    let expected = list_cancellations(&cluster, 1);
    assert_eq!(expected.len(), 2);
    for index in 0..NODE_COUNT {
        cluster.restart_node(index, MemoryStorage::new());
        cluster.advance_time(3000);
    }
    for index in 0..NODE_COUNT {
        assert_eq!(list_cancellations(&cluster, index), expected);
    }
}

#[test]
fn former_replica_ends_a_copy_from_a_disk() {
    let mut cluster = Cluster::with_settings(create_settings());
    cluster.move_shards([0, 1]);
    cluster.submit_job(1, 1, 0);
    let stale_disk = cluster.get_disk(0).clone();
    cluster.finish_execution(1, Ok(b""));
    cluster.move_shards([0, 2]);
    cluster.restart_node(0, stale_disk);
    assert_eq!(cluster.count_job_copies(), [0; 3]);
}

#[test]
fn removed_node_stays_until_two_others_have_each_package() {
    let mut cluster = Cluster::new();
    let digest = [7; 32];
    cluster.edit_map(|map, delta| {
        let mut function = Function::clone(&map.get_functions()[PLAIN]);
        function.versions[0].source = CodeSource::Package;
        function.versions[0].files_digest = Some(digest);
        delta.functions.insert(PLAIN.into(), function.into());
    });
    cluster.remove_first_node();
    for index in 0..NODE_COUNT {
        assert!(!cluster.hosts[0].has_left);
        let host = &mut cluster.hosts[index];
        let executor = host.node.get_executor_mut().unwrap();
        executor.set_package_stored(digest, true, &mut host.out);
        cluster.advance_time(2000);
    }
    assert!(cluster.hosts[0].has_left);
}

/// `status --wait` requires that every replica has caught up with a time after the last problem.
#[test]
fn replica_has_not_caught_up_until_it_has_synced_a_job() {
    for is_full in [false, true] {
        let mut cluster = Cluster::with_settings(create_settings());
        cluster.get_disk(2).set_full(is_full);
        cluster.hosts[2].are_syncs_paused = true;
        let call = Call {
            method: Method::Submit,
            ..Call::new()
        };
        let token = cluster.send_call(0, &create_plain_identity(0), call);
        cluster.advance_time(1000);
        assert!(matches!(cluster.get_reply(token), Some(Reply::Status(..))));
        let accepted_at = cluster.now;
        for is_expected in [false, true] {
            cluster.advance_time(5000);
            let engine = cluster.hosts[2].node.get_executor().unwrap().get_engine();
            let age = engine.get_catch_up_age(cluster.now);
            let has_caught_up = age.is_some_and(|age| cluster.now - age >= accepted_at);
            assert_eq!(has_caught_up, is_expected, "is_full: {is_full}");
            cluster.hosts[2].are_syncs_paused = false;
        }
        let mut disk = cluster.get_disk(2).clone();
        disk.lose_power(0);
        disk.set_full(false);
        cluster.restart_with_disks([MemoryStorage::new(), MemoryStorage::new(), disk]);
        cluster.advance_time(15_000);
        assert_eq!(cluster.count_executions(), 1, "is_full: {is_full}");
    }
}

#[test]
fn loaded_job_runs_beside_a_live_node_with_a_placeholder() {
    let mut cluster = Cluster::with_settings(create_settings());
    cluster.move_shards([0, 1]);
    cluster.submit_job(1, 1, 0);
    cluster.get_disk(2).set_full(true);
    cluster.delivers_executor_messages = false;
    for index in [0, 1] {
        let disk = cluster.get_disk(index).clone();
        cluster.restart_node(index, disk);
    }
    cluster.edit_map(|map, delta| {
        delta.copysets = map.get_copysets().to_vec();
        for Copyset { current, .. } in delta.copysets.iter_mut().map(Arc::make_mut) {
            current.number = delta.version;
            (current.members).push(Incarnation::new_placeholder(NodeId(2)));
        }
    });
    cluster.delivers_executor_messages = true;
    cluster.advance_time(10_000);
    assert_eq!(cluster.count_executions(), 1);
}

#[test]
fn no_job_is_accepted_during_a_retirement_lease() {
    let mut cluster = Cluster::with_slots(8);
    cluster.submit_job(0, 1, 0);
    // Node 0 stands for one that has restarted since it got the lease.
    for host in &mut cluster.hosts[1..] {
        let lease = nearfield_executor::RetirementLease {
            command_id: 1,
            function: PLAIN.into(),
            version: "1".into(),
            duration_ms: 1000,
            lists_callers: false,
        };
        let executor = host.node.get_executor_mut().unwrap();
        let keys = executor.set_retirement_lease(cluster.now, lease);
        assert_eq!(keys, [create_plain_identity(0).compute_key()]);
    }
    for index in 0..NODE_COUNT {
        let reply = cluster.send_method(index, Method::Submit, 1, 1 + index as u32);
        assert!(matches!(reply, Reply::Failure(_)), "{reply:?}");
    }
    cluster.advance_time(1000);
    cluster.submit_job(1, 1, 4);
}

#[test]
fn no_job_is_accepted_with_a_callee_that_the_map_does_not_publish() {
    let mut cluster = Cluster::with_slots(8);
    let plain = create_plain_identity(0);
    let mut submit_job = |callee_version| {
        let version = format!("1,{PLAIN}@{callee_version}");
        let identity = IdentityRef {
            version: version.as_bytes(),
            ..plain.as_ref()
        };
        let call = Call {
            method: Method::Submit,
            ..Call::new()
        };
        let token = cluster.send_call(0, &identity.to_identity(), call);
        cluster.advance_time(50);
        cluster.get_reply(token).unwrap()
    };
    assert_eq!(submit_job(2), Reply::Failure(ErrorCode::Unavailable));
    assert!(matches!(submit_job(1), Reply::Status(..)));
}

#[test]
fn admitted_request_runs_after_its_version_has_left_the_node_and_is_retired() {
    let mut cluster = Cluster::without_handoffs();
    let tokens = [0, 1].map(|number| cluster.send_interest(0, &create_plain_identity(number)));
    cluster.advance_time(100);
    let host = &mut cluster.hosts[0];
    host.node.set_offered(0, false, &mut host.out);
    cluster.edit_map(|map, delta| {
        let mut function = map.get_functions()[PLAIN].clone();
        Arc::make_mut(&mut function).versions[0].state = VersionState::Retired;
        delta.functions.insert(PLAIN.into(), function);
    });
    for execution_count in 1..=2 {
        cluster.advance_time(500);
        assert_eq!(cluster.count_executions(), execution_count);
        cluster.finish_execution(0, Ok(b"result"));
    }
    cluster.advance_time(100);
    assert_eq!(cluster.get_reply(tokens[1]), cluster.get_reply(tokens[0]));
}

/// Node 0 crashes when it has admitted the submit, and before any replica has heard of it.
#[test]
fn unaccepted_submit_does_not_run_after_a_restart_and_a_cancellation() {
    for delay_ms in (0..3000).step_by(100) {
        let mut cluster = Cluster::with_settings(create_settings());
        cluster.move_shards([1, 2]);
        cluster.delivers_executor_messages = false;
        let call = Call {
            method: Method::Submit,
            ..Call::new()
        };
        cluster.send_interest(0, &create_plain_identity(100));
        cluster.send_call(0, &create_plain_identity(0), call);
        cluster.advance_time(50);
        let disk = cluster.get_disk(0).clone();
        cluster.restart_node(0, disk);
        assert_eq!(cluster.count_job_copies(), [0; 3]);
        for index in 0..NODE_COUNT {
            cluster.send_interest(index, &create_plain_identity(200 + index as u32));
        }
        cluster.send_interest(1, &create_plain_identity(0));
        cluster.delivers_executor_messages = true;
        cluster.advance_time(delay_ms);

        cluster.cancel_queued_job();
        cluster.advance_time(5000);
        assert_eq!(cluster.count_job_copies(), [0; 3], "after {delay_ms} ms");
        assert_eq!(cluster.count_executions(), 3, "after {delay_ms} ms");
    }
}

/// Nodes 0 and 1 are the replicas of job 0, which node 0 runs.
fn create_cluster_with_job() -> Cluster {
    let mut cluster = Cluster::with_settings(create_settings());
    cluster.move_shards([0, 1]);
    cluster.submit_job(0, 1, 0);
    cluster
}

#[track_caller]
fn assert_step_awaits_copies(
    cluster: &mut Cluster,
    phase: Phase,
    recovery: Recovery,
    kind: StepKind,
) {
    cluster.delivers_replica_messages = false;
    cluster.start_handover(phase, recovery);
    cluster.advance_time(15_000);
    assert!(!cluster.has_reported_step(2, kind));
    cluster.delivers_replica_messages = true;
    let deadline = cluster.now + Duration::from_secs(5);
    while !cluster.has_reported_step(2, kind) {
        assert!(cluster.now < deadline);
        cluster.advance_time(1);
    }
}

/// Cuts the power of node 2, and ends the handover with `disk` in node 1 and an empty one in node 0.
/// Returns the number of later runs.
fn count_runs_after_handover(cluster: &mut Cluster, disk: MemoryStorage) -> usize {
    cluster.delivers_replica_messages = false;
    let mut receiver_disk = cluster.get_disk(2).clone();
    receiver_disk.lose_power(0);
    cluster.edit_copysets(|copyset, _| (copyset.next, copyset.missing_disks) = (None, Vec::new()));
    cluster.move_shards([1, 2]);
    cluster.restart_with_disks([MemoryStorage::new(), disk, receiver_disk]);
    cluster.advance_time(15_000);
    cluster.count_executions()
}

#[test]
fn receiver_has_synced_a_job_when_it_reports_its_copy() {
    for recovery in [Recovery::Quorum, Recovery::Disks] {
        let mut cluster = create_cluster_with_job();
        assert_step_awaits_copies(&mut cluster, Phase::Copying, recovery, StepKind::Copied);
        let run_count = count_runs_after_handover(&mut cluster, MemoryStorage::new());
        assert_eq!(run_count, 1);
    }
}

/// The controllers release a removed node's disk only after this report.
#[test]
fn receiver_with_a_full_disk_has_synced_a_job_when_it_reports_its_copy() {
    for recovery in [Recovery::Quorum, Recovery::Disks] {
        let mut cluster = create_cluster_with_job();
        cluster.get_disk(2).set_full(true);
        assert_step_awaits_copies(&mut cluster, Phase::Copying, recovery, StepKind::Copied);
        cluster.get_disk(2).set_full(false);
        let run_count = count_runs_after_handover(&mut cluster, MemoryStorage::new());
        assert_eq!(run_count, 1);
    }
}

#[test]
fn receiver_has_synced_a_cancellation_when_it_reports_its_copy() {
    let mut cluster = Cluster::with_settings(create_settings());
    cluster.move_shards([0, 1]);
    cluster.submit_queued_job();
    let stale_disk = cluster.get_disk(1).clone();
    cluster.cancel_queued_job();
    let (phase, recovery) = (Phase::Copying, Recovery::Quorum);
    assert_step_awaits_copies(&mut cluster, phase, recovery, StepKind::Copied);
    assert_eq!(count_runs_after_handover(&mut cluster, stale_disk), 0);
}

#[test]
fn returned_disk_stays_missing_until_the_replicas_have_its_job() {
    let mut cluster = create_cluster_with_job();
    cluster.delivers_replica_messages = false;
    cluster.move_shards([1, 2]);
    cluster.restart_node(1, MemoryStorage::new());
    cluster.edit_copysets(|copyset, _| copyset.missing_disks = vec![NodeId(0)]);
    let disk = cluster.get_disk(0).clone();
    cluster.restart_node(0, disk);
    let (phase, recovery) = (Phase::Sealing, Recovery::Quorum);
    assert_step_awaits_copies(&mut cluster, phase, recovery, StepKind::Merged);
    let run_count = count_runs_after_handover(&mut cluster, MemoryStorage::new());
    assert_eq!(run_count, 1);
}

#[test]
fn draining_receiver_takes_the_job_that_a_handover_awaits() {
    let mut cluster = create_cluster_with_job();
    cluster.edit_map(|map, delta| {
        let mut node = map[NodeId(2)].clone();
        node.records[0].liveness = Liveness::Draining;
        delta.nodes.push(node.into());
    });
    let (phase, recovery) = (Phase::Copying, Recovery::Quorum);
    assert_step_awaits_copies(&mut cluster, phase, recovery, StepKind::Copied);
    let run_count = count_runs_after_handover(&mut cluster, MemoryStorage::new());
    assert_eq!(run_count, 1);
}

#[test]
fn shard_without_a_quorum_takes_its_job_from_a_source_that_leaves() {
    let mut cluster = create_cluster_with_job();
    cluster.delivers_replica_messages = false;
    cluster.restart_node(1, MemoryStorage::new());
    let (phase, recovery) = (Phase::Sealing, Recovery::Disks);
    assert_step_awaits_copies(&mut cluster, phase, recovery, StepKind::Merged);
    let run_count = count_runs_after_handover(&mut cluster, MemoryStorage::new());
    assert_eq!(run_count, 1);
}

/// No job of a closed shard can end, so the receiver would never gain capacity.
#[test]
fn receiver_copies_a_job_beyond_its_capacity() {
    for recovery in [Recovery::Quorum, Recovery::Disks] {
        let mut cluster = create_cluster_with_job();
        let settings = ComputeSettings {
            submission_memory_bytes: 1024,
            ..create_settings()
        };
        cluster.start_with_settings(2, MemoryStorage::new(), settings);
        cluster.advance_time(2500);
        assert_step_awaits_copies(&mut cluster, Phase::Copying, recovery, StepKind::Copied);
        let run_count = count_runs_after_handover(&mut cluster, MemoryStorage::new());
        assert_eq!(run_count, 1);
    }
}

#[test]
fn job_that_is_accepted_during_a_handover_reaches_the_receiver() {
    let mut cluster = Cluster::with_settings(create_settings());
    cluster.move_shards([0, 1]);
    let recovery = Recovery::Quorum;
    assert_step_awaits_copies(&mut cluster, Phase::Copying, recovery, StepKind::Copied);
    cluster.submit_job(0, 1, 0);
    assert_step_awaits_copies(&mut cluster, Phase::Sealing, recovery, StepKind::Merged);
    let run_count = count_runs_after_handover(&mut cluster, MemoryStorage::new());
    assert_eq!(run_count, 1);
}

/// A cluster of over 256 nodes dials only on demand. Node 0 does so too, as it has the lowest index.
#[test]
fn executor_dials_the_replicas_of_its_job() {
    let mut cluster = Cluster::with_settings(create_settings());
    cluster.move_shards([1, 2]);
    cluster.submit_job(0, 1, 0);
    cluster.close_faces_to_node(2);
    cluster.advance_time(2000);
    let expected = (get_name(2), Some(get_name(2)));
    assert!(cluster.hosts[0].out.dials.contains(&expected));
}

#[test]
fn lookup_and_cancel_are_unavailable_while_two_disks_are_missing() {
    let mut cluster = Cluster::with_absent_node();
    cluster.move_shards([1, 2]);
    for (missing_disks, expected_code) in [
        (vec![NodeId(0), NodeId(3)], ErrorCode::Unavailable),
        (vec![NodeId(3)], ErrorCode::NotFound),
    ] {
        cluster.edit_copysets(|copyset, _| copyset.missing_disks = missing_disks.clone());
        for method in [Method::Lookup, Method::Cancel] {
            assert_eq!(
                cluster.send_method(1, method, 1, 0),
                Reply::Failure(expected_code)
            );
        }
    }
}

#[test]
fn lookup_repeats_a_query_that_the_holders_have_not_answered() {
    let mut cluster = Cluster::with_settings(create_settings());
    cluster.move_shards([1, 2]);
    cluster.submit_queued_job();
    cluster.delivers_executor_messages = false;
    let call = Call {
        method: Method::Lookup,
        ..Call::new()
    };
    let token = cluster.send_call(0, &create_plain_identity(0), call);
    cluster.advance_time(400);
    cluster.delivers_executor_messages = true;
    cluster.advance_time(400);
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Status(RequestState::Queued, None))
    );
}

mod known_issues {
    use super::*;

    /// An open bug: see `journal/restored-cancelled-job.md`.
    #[test]
    #[should_panic(expected = "the cancelled job has returned")]
    fn cancelled_job_stays_cancelled_when_every_disk_is_rolled_back() {
        let mut cluster = Cluster::with_settings(create_settings());
        cluster.submit_queued_job();
        let disks = [0, 1, 2].map(|index| cluster.get_disk(index).clone());
        cluster.cancel_queued_job();
        // No record passes from a current disk to a restored one.
        cluster.delivers_replica_messages = false;
        for (index, disk) in disks.into_iter().enumerate() {
            cluster.restart_node(index, disk);
        }
        cluster.delivers_replica_messages = true;
        cluster.advance_time(15_000);
        assert_eq!(
            cluster.count_executions(),
            0,
            "the cancelled job has returned"
        );
    }
}

#[test]
fn second_submitter_is_accepted_only_after_the_sharing_is_synced() {
    let mut cluster = Cluster::with_settings(create_settings());
    cluster.submit_queued_job();
    cluster.hosts[0].are_syncs_paused = true;
    cluster.hosts[2].are_syncs_paused = true;
    let call = Call {
        method: Method::Submit,
        caller: 2,
        ..Call::new()
    };
    let token = cluster.send_call(1, &create_plain_identity(0), call);
    cluster.advance_time(500);
    assert_eq!(cluster.get_reply(token), None);
    cluster.hosts[2].are_syncs_paused = false;
    cluster.advance_time(100);
    let expected = Reply::Status(RequestState::Queued, None);
    assert_eq!(cluster.get_reply(token), Some(expected));
}

/// A power loss would bring the job back until then.
#[test]
fn job_is_not_reported_as_gone_until_its_cancellation_is_synced() {
    let mut cluster = Cluster::with_settings(create_settings());
    cluster.submit_queued_job();
    let mut send_request = |stalled_count, method| {
        (cluster.hosts.iter_mut())
            .for_each(|host| host.are_syncs_paused = host.index < stalled_count);
        let call = Call {
            method,
            ..Call::new()
        };
        let token = cluster.send_call(1, &create_plain_identity(0), call);
        // A cancel waits 10 s for disks that have stalled.
        cluster.advance_time(match (stalled_count, method) {
            (1, _) => 400,
            (_, Method::Cancel) => 10_500,
            _ => 2500,
        });
        cluster.get_reply(token).unwrap()
    };
    for stalled_count in [3, 2] {
        for _ in 0..2 {
            let reply = send_request(stalled_count, Method::Cancel);
            assert_eq!(reply, Reply::Failure(ErrorCode::Unavailable));
        }
        let reply = send_request(stalled_count, Method::Lookup);
        assert_eq!(reply, Reply::Status(RequestState::Queued, None));
    }
    let reply = send_request(1, Method::Cancel);
    assert_eq!(reply, Reply::Status(RequestState::Cancelled, None));
    for method in [Method::Cancel, Method::Lookup] {
        assert_eq!(send_request(1, method), Reply::Failure(ErrorCode::NotFound));
    }
}
