//! Nodes whose maps a recovery has left out.

use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed, TestRunner};
use serde_json::json;

use super::*;

fn is_refused(cluster: &Cluster, index: usize) -> bool {
    matches!(
        cluster.hosts[index].exit_reason,
        Some(ExitReason::Refused(_))
    )
}

/// Requires that node `index` is refused without stopping the others, and then gives it an empty disk.
#[track_caller]
pub fn rejoin_refused_host(cluster: &mut Cluster, index: usize) {
    restart_exited_hosts(cluster);
    cluster.run_for(seconds(2));
    let reasons = cluster.controller.describe_refused_nodes();
    let reason = &reasons[&index.to_string()];
    assert!(reason.contains("start with an empty one"), "{reason}");
    assert_eq!(
        cluster.hosts[index].exit_reason,
        Some(ExitReason::Refused(reason.clone()))
    );
    assert_eq!(cluster.controller.find_map_problem(), None);
    cluster.restart_without_label(index, false);
    cluster.run_until_healthy(seconds(20));
    assert!(cluster.controller.describe_refused_nodes().is_empty());
}

/// Returns a cluster that was recovered while node 0 was offline with a later version of its map.
fn recover_without_newer_map() -> Cluster {
    let mut cluster = Cluster::start(6, 3);
    let disks = copy_disks(&cluster);
    activate_version(&mut cluster, "lost");
    restore_disks(&mut cluster, None, &disks);
    recover_map(&mut cluster, &["0".into()]).unwrap();
    cluster
}

#[test]
fn a_newer_map_that_was_offline_during_a_recovery_is_refused() {
    let mut cluster = recover_without_newer_map();
    let incarnations = list_incarnations(&cluster);
    reconnect_host(&mut cluster, 0);
    rejoin_refused_host(&mut cluster, 0);
    assert_eq!(list_incarnations(&cluster)[1..], incarnations[1..]);
    assert_eq!(cluster.count_claiming_hosts(), 6);
}

#[test]
fn a_fork_is_refused_by_a_later_controller_process() {
    let mut cluster = recover_without_newer_map();
    for term in 0..300 {
        cluster.controller.handle_leadership(cluster.now, true);
        activate_version(&mut cluster, &term.to_string());
    }
    cluster.restart_controller(copy_map(&cluster));
    reconnect_host(&mut cluster, 0);
    rejoin_refused_host(&mut cluster, 0);
}

#[test]
fn a_map_from_after_the_last_recovery_stops_the_controllers_instead() {
    let mut cluster = recover_without_newer_map();
    cluster.restart_without_label(0, false);
    cluster.run_until_healthy(seconds(20));
    let (map, disks) = (copy_map(&cluster), copy_disks(&cluster));
    activate_version(&mut cluster, "newer");
    restore_disks(&mut cluster, map, &disks);
    reconnect_host(&mut cluster, 0);
    assert!(has_stale_map(&cluster));
    assert_eq!(cluster.hosts[0].exit_reason, None);
}

#[test]
fn a_fork_that_0_6_0_has_merged_rejoins_with_its_disk() {
    let mut cluster = recover_without_newer_map();
    let fork = json!(cluster.hosts[0].config.stored_map);
    let mut map = json!(cluster.get_map());
    map["merged_forks"] = json!([[fork["version"], fork["lineage"]]]);
    cluster.restart_controller(serde_json::from_value(map).unwrap());
    reconnect_host(&mut cluster, 0);
    cluster.run_until_healthy(seconds(20));
    assert_eq!(cluster.count_claiming_hosts(), 6);
}

#[test]
fn a_disk_from_before_a_recovery_by_0_5_0_rejoins() {
    let mut cluster = Cluster::start(6, 3);
    cluster.stop_hosts(&[0]);
    cluster.restart_controller(None);
    recover_map(&mut cluster, &["0".into()]).unwrap();
    let mut map = json!(cluster.get_map());
    map["recovery_bases"] = json!([]);
    cluster.restart_controller(serde_json::from_value(map).unwrap());
    reconnect_host(&mut cluster, 0);
    cluster.run_until_healthy(seconds(20));
    assert_eq!(cluster.count_claiming_hosts(), 6);
}

/// Gives the nodes below `fork_count` a fork, which the controller has seen.
fn create_forks(fork_count: usize) -> Cluster {
    let mut cluster = Cluster::start(6, 3);
    cluster.restart_controller(copy_map(&cluster));
    cluster.run_for(seconds(1));
    let mut fork = cluster.get_map().clone();
    let delta = MapDelta {
        version: fork.get_version() + 1,
        parent_branch: fork.get_position().branch,
        branch: BranchId(u64::MAX),
        ..MapDelta::default()
    };
    fork.apply_delta(&delta).unwrap();
    cluster.stop_hosts(&Vec::from_iter(0..fork_count));
    for version in ["2", "3"] {
        activate_version(&mut cluster, version);
    }
    for host in &mut cluster.hosts[..fork_count] {
        host.config.stored_map = Some(Arc::new(fork.clone()));
    }
    (0..fork_count).for_each(|index| reconnect_host(&mut cluster, index));
    cluster
}

#[test]
fn forks_with_two_replicas_of_a_shard_need_force() {
    for fork_count in [2, 3] {
        let mut cluster = create_forks(fork_count);
        let position = cluster.get_map().get_position();
        let Err(RecoveryError::NeedsForce { nodes, .. }) = recover_map(&mut cluster, &[]) else {
            panic!("the recovery of {fork_count} forks needs no force");
        };
        assert_eq!(nodes, ["0", "1", "2"][..fork_count]);
        assert_eq!(cluster.get_map().get_position(), position);
        assert!(cluster.hosts.iter().all(|host| host.is_running));

        let options = RecoveryOptions {
            offline_nodes: Vec::new(),
            force: true,
        };
        run_recovery(&mut cluster, &options).unwrap();
        assert!((0..6).all(|index| is_refused(&cluster, index) == (index < fork_count)));
        assert_eq!(cluster.get_map().get_active_versions()["/f"], "3");
        // No shard continues from its third replica, which may lack results of the fork.
        cluster.run_for(seconds(90));
        assert!(cluster.get_map().count_unavailable_shards() > 0);
    }
}

#[test]
fn offline_nodes_need_force_only_if_they_share_a_shard() {
    // The nodes 0 and 3 are in one zone.
    for (other_node, needs_force) in [(1, true), (3, false)] {
        let mut cluster = Cluster::start(6, 3);
        cluster.stop_hosts(&[0, other_node]);
        cluster.restart_controller(None);
        let outcome = recover_map(&mut cluster, &["0".into(), other_node.to_string()]);
        assert_eq!(outcome.is_err(), needs_force, "{outcome:?}");
        assert_eq!(cluster.controller.get_map().is_none(), needs_force);
    }
}

#[derive(Clone, Debug)]
enum Event {
    /// Commits a change that only the nodes in the bit set receive.
    Activate(u8),
    CopyDisks,
    /// Gives a copy to the controller and to the nodes in the bit set, and stops the others.
    PutBackDisks(usize, u8),
    EraseController,
    StartNodes(u8),
    /// Names the stopped nodes as offline.
    Recover,
    EraseRefusedDisks,
}

/// Each activation names a new function, so the functions that a disk has seen identify its history.
type Marks = BTreeSet<String>;

fn list_marks(map: Option<&Arc<ClusterMap>>) -> Marks {
    (map.iter()
        .flat_map(|map| map.get_active_versions().keys().cloned()))
    .collect()
}

const NODE_COUNT: usize = 5;

#[derive(Clone)]
struct DiskCopy {
    map: Option<Arc<ClusterMap>>,
    disks: Vec<AgentConfig>,
    marks: [Marks; NODE_COUNT],
}

struct Schedule {
    cluster: Cluster,
    /// The marks of all maps that each node's disk has ever held.
    marks: [Marks; NODE_COUNT],
    copies: Vec<DiskCopy>,
    refusal_count: usize,
}

impl Schedule {
    fn apply_event(&mut self, event: &Event) {
        let cluster = &mut self.cluster;
        let list_nodes = |bits: u8| (0..NODE_COUNT).filter(move |index| bits >> index & 1 == 1);
        match *event {
            Event::Activate(bits) => {
                list_nodes(!bits).for_each(|index| cluster.hosts[index].side = 1);
                _ = cluster.submit_operation(Operation::Activate {
                    function: format!("/{}", cluster.now.as_millis()),
                    version: "1".into(),
                });
                cluster.run_for(seconds(1));
                cluster.stop_hosts(&Vec::from_iter(list_nodes(!bits)));
                cluster.hosts.iter_mut().for_each(|host| host.side = 0);
            }
            Event::CopyDisks => self.copies.push(DiskCopy {
                map: copy_map(cluster),
                disks: copy_disks(cluster),
                marks: self.marks.clone(),
            }),
            Event::PutBackDisks(index, bits) => {
                let copy = &self.copies[index % self.copies.len()];
                cluster.stop_hosts(&Vec::from_iter(0..NODE_COUNT));
                cluster.run_for(seconds(1));
                for index in list_nodes(bits) {
                    let config = &mut cluster.hosts[index].config;
                    config.stored_map.clone_from(&copy.disks[index].stored_map);
                    config.disk_label.clone_from(&copy.disks[index].disk_label);
                    self.marks[index].clone_from(&copy.marks[index]);
                    cluster.restart_host(index);
                }
                cluster.restart_controller(copy.map.clone());
            }
            Event::EraseController => cluster.restart_controller(None),
            Event::StartNodes(bits) => {
                for index in list_nodes(bits) {
                    cluster.restart_host(index);
                    (cluster.controller).handle_peer_up(cluster.now, &index.to_string());
                }
            }
            Event::Recover => {
                let stopped = (0..NODE_COUNT).filter(|index| !cluster.hosts[*index].is_running);
                let options = RecoveryOptions {
                    offline_nodes: stopped.map(|index| index.to_string()).collect(),
                    force: true,
                };
                _ = run_recovery(cluster, &options);
            }
            Event::EraseRefusedDisks => {
                for index in 0..NODE_COUNT {
                    if is_refused(cluster, index) {
                        self.marks[index].clear();
                        self.refusal_count += 1;
                        cluster.restart_without_label(index, false);
                    }
                }
            }
        }
        cluster.run_for(seconds(2));
        self.check_disks();
    }

    fn check_disks(&mut self) {
        let controller = &self.cluster.controller;
        let verified_map =
            (controller.get_map()).filter(|_| controller.find_map_problem().is_none());
        for (index, host) in self.cluster.hosts.iter().enumerate() {
            self.marks[index].extend(list_marks(host.config.stored_map.as_ref()));
            let follows_map = host.is_running && host.agent.get_incarnation().is_some();
            for map in [
                host.config.stored_map.as_ref(),
                verified_map.filter(|_| follows_map),
            ] {
                assert!(
                    map.is_none() || self.marks[index].is_subset(&list_marks(map)),
                    "node {index} votes with a disk whose map is no ancestor"
                );
            }
        }
    }
}

#[test]
fn every_voting_disk_has_an_ancestor_of_the_map() {
    // Most events affect most nodes, since a minority confirms no map.
    let create_bits = || (any::<u8>(), any::<u8>()).prop_map(|(first, second)| first | second);
    let event = prop_oneof![
        3 => create_bits().prop_map(Event::Activate),
        1 => Just(Event::CopyDisks),
        2 => (0..8_usize, create_bits()).prop_map(|(index, bits)| Event::PutBackDisks(index, bits)),
        1 => Just(Event::EraseController),
        2 => create_bits().prop_map(Event::StartNodes),
        3 => Just(Event::Recover),
        1 => Just(Event::EraseRefusedDisks),
    ];
    let mut runner = TestRunner::new(Config {
        cases: 300,
        max_shrink_iters: 200,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    });
    let refusal_count = std::cell::Cell::new(0);
    let result = runner.run(&prop::collection::vec(event, 4..20), |events| {
        let mut schedule = Schedule {
            cluster: Cluster::start(NODE_COUNT, 3),
            marks: Default::default(),
            copies: Vec::new(),
            refusal_count: 0,
        };
        // One recovery with every node settles any history.
        let final_events = [
            Event::StartNodes(u8::MAX),
            Event::Recover,
            Event::EraseRefusedDisks,
        ];
        for event in [&[Event::CopyDisks], &events[..], &final_events].concat() {
            schedule.apply_event(&event);
        }
        assert_eq!(schedule.cluster.controller.find_map_problem(), None);
        assert!(!list_incarnations(&schedule.cluster).contains(&None));
        refusal_count.set(refusal_count.get() + schedule.refusal_count);
        Ok(())
    });
    result.unwrap();
    assert!(refusal_count.get() >= 30, "{refusal_count:?}");
}

#[test]
#[should_panic(expected = "votes with a disk whose map is no ancestor")]
fn a_fork_votes_without_that_rule() {
    REMOVED_RULE.set(Some(Rule::RefuseForks));
    every_voting_disk_has_an_ancestor_of_the_map();
}
