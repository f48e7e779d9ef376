//! A request that arrives after a deletion never gets a result that the node had already asked for.

use nearfield_membership::{ControlMessage, Deletion, MapDelta};
use nearfield_wire::Selector;

use crate::cluster::*;

fn delete_results(cluster: &mut Cluster) {
    apply_deletion(cluster, Selector::new(PLAIN.parse().unwrap()));
}

pub fn apply_deletion(cluster: &mut Cluster, selector: Selector) {
    let delta = MapDelta {
        version: 3,
        deletions: vec![Deletion::new(3, selector)],
        ..MapDelta::default()
    };
    let message = ControlMessage::Delta(delta.into());
    for host in &mut cluster.hosts {
        host.push_control_message(&message);
    }
    cluster.advance_time(1);
}

#[test]
fn delayed_reply_to_a_handoff_is_not_relayed() {
    let mut cluster = Cluster::new();
    cluster.send_call(0, &create_plain_identity(1), Call::new());
    cluster.send_call(0, &create_plain_identity(2), Call::new());
    cluster.advance_time(25);
    let receiver = 1 + cluster.hosts[2].executions.len();
    cluster.hosts[0].is_paused = true;
    cluster.finish_execution(receiver, Ok(b"deleted"));
    cluster.advance_time(200);
    let delayed_frames = cluster.network.hold_inputs(0);
    cluster.hosts[0].is_paused = false;

    delete_results(&mut cluster);
    let token = cluster.send_call(0, &create_plain_identity(2), Call::new());
    cluster.network.release_inputs(delayed_frames);
    cluster.advance_time(100);
    assert_eq!(cluster.get_reply(token), None);
    assert_eq!(cluster.count_executions(), 3);
}

#[test]
fn large_result_that_was_being_hashed_is_not_delivered() {
    let (mut cluster, identity) = (Cluster::new(), create_plain_identity(1));
    cluster.send_call(0, &identity, Call::new());
    cluster.advance_time(10);
    cluster.hosts[0].are_tasks_paused = true;
    cluster.finish_execution(0, Ok(&vec![7; 1 << 20]));
    cluster.advance_time(100);

    delete_results(&mut cluster);
    let token = cluster.send_call(0, &identity, Call::new());
    let task = cluster.hosts[0].tasks.pop().unwrap();
    cluster.hosts[0].run_task(cluster.now, task);
    cluster.advance_time(100);
    cluster.finish_execution(0, Ok(b"new"));
    assert_eq!(cluster.get_reply(token), Some(Reply::Result(b"new".into())));
}
