//! The messages between controllers.

use std::collections::BTreeSet;

use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use super::state_file::RaftState;
use super::{LogId, SnapshotData, SnapshotMeta, Types, Vote};

#[derive(Serialize, Deserialize)]
pub enum Rpc {
    Request(u64, RpcRequest),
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
    TransferLeader(TransferLeaderRequest<Types>),
}

#[derive(Serialize, Deserialize)]
pub enum RpcResponse {
    State(Box<RaftState>),
    Address(String),
    VotersChanged(Result<(), String>),
    Appended(Option<LogId>),
    AppendConflict(LogId),
    HigherVote(Vote),
    Vote(VoteResponse<Types>),
    InstallSnapshot(SnapshotResponse<Types>),
    TransferLeader(TransferLeaderResponse<Types>),
}
