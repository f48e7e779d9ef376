//! The scenarios that are searched, and the rules whose removal each of them detects.

use nearfield_membership::{REMOVED_RULE as REMOVED_CONTROL_RULE, Rule as ControlRule};

use super::scenario::Partition::{self, Any, AnyZones, Only, Without};
use super::scenario::Scenario;
use crate::rule::{REMOVED_RULE, Rule};

fn start_cluster(node_count: usize, partitions: &'static [Partition]) -> Scenario {
    Scenario {
        member_count: node_count,
        running_count: node_count,
        node_count,
        has_witness: false,
        partitions,
        requires_stale_map: false,
        full_member: None,
        emptied_member: None,
        disk_step_count: 0,
    }
}

#[test]
fn three_nodes_with_one_partition() {
    start_cluster(3, &[Any])
        .check()
        .check_without(&REMOVED_CONTROL_RULE, &[ControlRule::ProveTwoDisks])
        .check_without(&REMOVED_RULE, &[Rule::DistrustReturnedDisk]);
}

#[test]
fn first_start_of_three_nodes() {
    let scenario = Scenario {
        running_count: 0,
        ..start_cluster(3, &[Any, Any])
    };
    let rules = [
        ControlRule::CheckMapLineage,
        ControlRule::ConfirmBeyondStaleDisk,
    ];
    scenario
        .check()
        .check_without(&REMOVED_CONTROL_RULE, &rules);
}

#[test]
#[ignore = "over 100,000 states"]
fn join_to_two_nodes() {
    let scenario = Scenario {
        node_count: 3,
        ..start_cluster(2, &[Any, Any])
    };
    let rules = [
        ControlRule::StoreSealOnHalf,
        ControlRule::AwaitFormerMembers,
        ControlRule::AwaitBothFormerMembers,
    ];
    scenario
        .check()
        .check_without(&REMOVED_CONTROL_RULE, &rules);
}

#[test]
#[ignore = "over 100,000 states"]
fn two_voters_of_three_nodes() {
    let scenario = Scenario {
        running_count: 2,
        ..start_cluster(3, &[Any, Any])
    };
    scenario.check().check_without(
        &REMOVED_CONTROL_RULE,
        &[ControlRule::ConfirmBeyondStaleDisk],
    );
}

#[test]
#[ignore = "over 100,000 states"]
fn three_nodes_with_two_partitions() {
    start_cluster(3, &[Any, Any]).check();
}

#[test]
#[ignore = "over 100,000 states"]
fn four_nodes_with_one_partition() {
    let rules = [
        Rule::ReportEvictedReplica,
        Rule::SyncGapReports,
        Rule::DiscountRestartedObserver,
    ];
    start_cluster(4, &[Any])
        .check()
        .check_without(
            &REMOVED_CONTROL_RULE,
            &[ControlRule::ConfirmBeyondStaleDisk],
        )
        .check_without(&REMOVED_RULE, &rules);
}

#[test]
#[ignore = "over 100,000 states"]
fn five_nodes_of_which_two_replicas_have_the_newest_map() {
    let scenario = Scenario {
        requires_stale_map: true,
        ..start_cluster(5, &[Without(&[0]), Only(&[1, 2])])
    };
    scenario
        .check()
        .check_without(&REMOVED_CONTROL_RULE, &[ControlRule::AwaitUnheardVoters]);
}

#[test]
#[ignore = "over 100,000 states"]
fn five_nodes_that_lose_two_replicas() {
    let scenario = Scenario {
        requires_stale_map: true,
        ..start_cluster(5, &[Without(&[1, 2]), Only(&[0])])
    };
    scenario.check();
}

#[test]
#[ignore = "over 100,000 states"]
fn three_nodes_with_a_full_disk() {
    let scenario = Scenario {
        full_member: Some(0),
        ..start_cluster(3, &[Any, Any])
    };
    scenario.check();
}

#[test]
#[ignore = "over 100,000 states"]
fn three_nodes_with_a_disk_under_repair() {
    let scenario = Scenario {
        emptied_member: Some(0),
        ..start_cluster(3, &[Any])
    };
    scenario.check();
}

#[test]
#[ignore = "over 100,000 states"]
fn four_nodes_that_lose_a_replica_during_a_repair() {
    let scenario = Scenario {
        emptied_member: Some(0),
        ..start_cluster(4, &[Without(&[1])])
    };
    scenario.check();
}

#[test]
fn two_holders_that_return_with_other_disks_or_are_given_up() {
    let scenario = Scenario {
        disk_step_count: 2,
        ..start_cluster(5, &[])
    };
    scenario
        .check()
        .check_without(&REMOVED_CONTROL_RULE, &[ControlRule::AwaitReplacedDisks]);
}

fn start_two_rooms(node_count: usize, partitions: &'static [Partition]) -> Scenario {
    Scenario {
        has_witness: true,
        ..start_cluster(node_count, partitions)
    }
}

#[test]
fn two_nodes_and_a_witness() {
    start_two_rooms(3, &[Any, Any]).check();
}

#[test]
#[ignore = "about 100,000 states"]
fn three_nodes_and_a_witness() {
    start_two_rooms(4, &[Any])
        .check()
        .check_without(&REMOVED_RULE, &[Rule::SyncGapReports]);
}

#[test]
#[ignore = "over 100,000 states"]
fn two_rooms_of_two_nodes_and_a_witness() {
    start_two_rooms(5, &[AnyZones])
        .check()
        .check_without(&REMOVED_RULE, &[Rule::DiscountRestartedObserver]);
}

/// The join changes the observers although no shard moves, and a coordinator may miss it.
#[test]
#[ignore = "over 100,000 states"]
fn witness_joins_three_nodes() {
    let scenario = Scenario {
        member_count: 3,
        running_count: 3,
        ..start_two_rooms(4, &[Without(&[0]), Without(&[0])])
    };
    scenario
        .check()
        .check_without(&REMOVED_RULE, &[Rule::RequireObserversMap]);
}
