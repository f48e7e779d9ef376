//! Answers the remote procedure calls of other controllers.

use openraft::raft::AppendError;

use super::group::change_voters;
use super::process::Process;
use super::raft::{RpcRequest, RpcResponse, Snapshot};

/// Answers a peer's request. Until this controller has caught up, it only shows its state.
pub async fn serve_rpc(request: RpcRequest, process: &Process) -> Option<RpcResponse> {
    let (file, raft) = (&process.file, process.raft.get());
    Some(match request {
        RpcRequest::ReadState => RpcResponse::State(Box::new(file.get_state().clone())),
        RpcRequest::ReadAddress => {
            raft.map(|_| RpcResponse::Address(process.context.node.ndn_address.clone()))?
        }
        RpcRequest::ChangeVoters(names) => {
            let raft = raft.filter(|raft| raft.is_leader())?;
            let outcome = change_voters(process, raft, names).await;
            RpcResponse::VotersChanged(outcome.map_err(|error| error.to_string()))
        }
        RpcRequest::Append(request) => match raft?.append_entries(request).await.ok()? {
            Ok(matched) => RpcResponse::Appended(matched),
            Err(AppendError::Conflict { log_id, .. }) => RpcResponse::AppendConflict(log_id),
            Err(AppendError::HigherVote(vote)) => RpcResponse::HigherVote(vote),
        },
        RpcRequest::PreVote(request) => RpcResponse::Vote(raft?.pre_vote(request).await.ok()?),
        RpcRequest::Vote(request) => RpcResponse::Vote(raft?.vote(request).await.ok()?),
        RpcRequest::TransferLeader(request) => {
            RpcResponse::TransferLeader(raft?.handle_transfer_leader(request).await.ok()?)
        }
        RpcRequest::InstallSnapshot(vote, meta, snapshot) => RpcResponse::InstallSnapshot(
            raft?
                .install_full_snapshot(vote, Snapshot { meta, snapshot })
                .await
                .ok()?,
        ),
    })
}
