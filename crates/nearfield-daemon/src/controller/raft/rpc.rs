//! The messages between controllers.

use std::collections::BTreeSet;
use std::sync::Arc;

use nearfield_membership::trailer::{self, MapContainer};
use nearfield_membership::{ClusterMap, Command};
use openraft::EntryPayload;
use openraft::raft::{AppendEntriesRequest, SnapshotResponse, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};

use super::state_file::RaftState;
use super::{Entry, LogId, SnapshotData, SnapshotMeta, Types, Vote};

#[derive(Serialize, Deserialize)]
pub enum Rpc {
    Request(u64, #[serde(with = "trailer")] RpcRequest),
    /// `None` if Raft is not running on the callee.
    Response(u64, Option<RpcResponse>),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum RpcRequest {
    ReadState,
    ReadAddress,
    /// Forwards an operator's request to the leader.
    ChangeVoters(BTreeSet<String>),
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    InstallSnapshot(Vote, SnapshotMeta, SnapshotData),
}

#[derive(Serialize, Deserialize)]
pub enum RpcResponse {
    State(#[serde(with = "trailer")] Box<RaftState>),
    Address(String),
    VotersChanged(Result<(), String>),
    Appended(Option<LogId>),
    AppendConflict(LogId),
    HigherVote(Vote),
    Vote(VoteResponse<Types>),
    InstallSnapshot(SnapshotResponse<Types>),
}

impl MapContainer for RpcRequest {
    fn list_maps(&mut self) -> Vec<&mut Arc<ClusterMap>> {
        match self {
            Self::Append(request) => request.entries.iter_mut().filter_map(find_map).collect(),
            Self::InstallSnapshot(_, _, map) => map.list_maps(),
            _ => Vec::new(),
        }
    }
}

impl MapContainer for Box<RaftState> {
    fn list_maps(&mut self) -> Vec<&mut Arc<ClusterMap>> {
        let snapshot = self.snapshot.iter_mut().flat_map(|(_, map)| map);
        (snapshot.chain(self.entries.values_mut().filter_map(find_map))).collect()
    }
}

fn find_map(entry: &mut Entry) -> Option<&mut Arc<ClusterMap>> {
    match &mut entry.payload {
        EntryPayload::Normal(Command::Bootstrap(map) | Command::Recover { map, .. }) => Some(map),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use nearfield_membership::ControlMessage;
    use nearfield_wire::decode_message;
    use serde::de::DeserializeOwned;
    use serde_json::json;

    use super::*;

    // Release 0.5.0 encoded these from a controller's state. Each line is one message.
    const RAFT_MESSAGES: &str = include_str!("../../../tests/data/raft-messages-0.5.0.hex");
    const CONTROL_MESSAGES: &str = include_str!("../../../tests/data/control-messages-0.5.0.hex");

    /// Passes each map of `message` to `visit`.
    type MapVisitor<T> = fn(message: &mut T, visit: &mut dyn FnMut(&mut Arc<ClusterMap>));

    /// Returns the number of maps in the messages.
    fn check_messages<T: Serialize + DeserializeOwned>(lines: &str, visit: MapVisitor<T>) -> u64 {
        let mut map_count = 0;
        for line in lines.lines() {
            let old_payload = hex::decode(line).unwrap();
            let mut message: T = decode_message(&old_payload).unwrap();
            let mut sent_maps = Vec::new();
            visit(&mut message, &mut |map| {
                map_count += 1;
                let mut fields = json!(map);
                fields["recovery_bases"] = json!([[map_count, fields["lineage"]]]);
                fields["merged_forks"] = json!([[map_count + 1, fields["lineage"]]]);
                fields["confirmed_declarations"] = json!({"/a": {"1": map_count.to_string()}});
                fields["stable_base_versions"] = json!([map_count]);
                let extended = serde_json::from_value(fields).unwrap();
                assert_ne!(*map, extended);
                *map = extended;
                sent_maps.push(map.clone());
            });

            let payload = postcard::to_stdvec(&message).unwrap();
            assert!(payload.starts_with(&old_payload), "0.5.0 cannot decode it");
            let mut received_maps = Vec::new();
            visit(&mut decode_message(&payload).unwrap(), &mut |map| {
                received_maps.push(map.clone());
            });
            assert_eq!(received_maps, sent_maps);
        }
        map_count
    }

    #[test]
    fn raft_messages_are_compatible_with_release_0_5_0_and_keep_the_new_map_fields() {
        let map_count = check_messages(RAFT_MESSAGES, |message, visit| match message {
            Rpc::Request(_, request) => request.list_maps().into_iter().for_each(visit),
            Rpc::Response(_, Some(RpcResponse::State(state))) => {
                state.list_maps().into_iter().for_each(visit);
            }
            Rpc::Response(..) => {}
        });
        assert_eq!(map_count, 6);
    }

    #[test]
    fn control_messages_are_compatible_with_release_0_5_0_and_keep_the_new_map_fields() {
        let map_count = check_messages(CONTROL_MESSAGES, |message, visit| match message {
            ControlMessage::Snapshot(map) => visit(map),
            ControlMessage::MapReport(report) => report.map.iter_mut().for_each(visit),
            _ => {}
        });
        assert_eq!(map_count, 2);
    }
}
