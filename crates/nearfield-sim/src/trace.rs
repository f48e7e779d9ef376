//! The event log of a replayed seed.

use nearfield_membership::{ClusterMap, ControlMessage, MapDelta};
use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Channel, Packet, decode_message, get_shard};

const MAX_DESCRIPTION_CHARS: usize = 1_500;

/// Prints one line if the simulation is tracing, and otherwise does not evaluate its arguments.
macro_rules! trace {
    ($simulation:ident at $time:expr, $($arguments:tt)+) => {
        if $simulation.is_tracing {
            println!("{:11.6} {}", $time.as_nanos() as f64 / 1e9, format_args!($($arguments)+));
        }
    };
    ($simulation:ident, $($arguments:tt)+) => {
        trace!($simulation at $simulation.timeline.now, $($arguments)+)
    };
}
pub(crate) use trace;

pub fn describe_frame(frame: &[u8]) -> String {
    let description = match Packet::parse(frame) {
        Ok(Packet::Message(Channel::Link, payload)) => {
            format!("Link {:?}", decode_message::<LinkMessage>(payload))
        }
        Ok(Packet::Message(Channel::Control, payload)) => {
            format!(
                "Control {:?}",
                Channel::Control.decode_message::<ControlMessage>(payload)
            )
        }
        Ok(Packet::Message(Channel::Replica, payload)) => {
            format!(
                "Replica {}",
                nearfield_replication::describe_message(payload)
            )
        }
        Ok(Packet::Interest(interest)) => format!(
            "Interest {} {:?}",
            describe_request(interest.name, interest.token),
            interest.flags
        ),
        Ok(Packet::Data(data)) => format!("Data {}", describe_request(data.name, data.token)),
        Ok(Packet::Nack(nack)) => format!(
            "Nack {} {}",
            describe_request(nack.name, nack.token),
            String::from_utf8_lossy(nack.body)
        ),
        packet => format!("{packet:?}"),
    };
    description.chars().take(MAX_DESCRIPTION_CHARS).collect()
}

/// A name ends in its parameters digest. The shard is short, and nearly unique within a run.
fn describe_request(name: &[u8], token: &[u8]) -> String {
    format!(
        "shard {} token {}",
        name.last_chunk().map_or(0, get_shard),
        hex::encode(token)
    )
}

/// Describes the changed nodes and copysets, one per line.
pub fn describe_delta(map: &ClusterMap, delta: &MapDelta) -> String {
    let mut text = format!(
        "map {}: {} shards unavailable",
        delta.version,
        map.count_unavailable_shards()
    );
    for node in &delta.nodes {
        let records = Vec::from_iter(
            node.records
                .iter()
                .map(|record| (record.incarnation, record.liveness, &record.witness_sets)),
        );
        text += &format!(
            "\n    map {} #{} {:?}, disk {:?}: {records:?}",
            node.name, node.generation, node.state, node.disk_generations
        );
    }
    for copyset in &delta.copysets {
        text += &format!("\n    map {copyset:?}");
    }
    text
}
