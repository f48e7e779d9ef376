//! Remote procedure calls between controllers, on the control channel of their links.

use std::collections::BTreeSet;
use std::time::Duration;

use nearfield_transport::Reactor;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, EmptyNode, RaftNetworkFactory, RaftNetworkV2};

use super::rpc::{RpcRequest, RpcResponse};
use super::{ControllerEndpoint, Snapshot, SnapshotData, Types, Vote};

pub const RPC_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Network(pub Reactor<ControllerEndpoint>);

impl Network {
    pub fn list_connected_controllers(&self) -> BTreeSet<String> {
        self.0
            .inspect(|endpoint| endpoint.list_connected_controllers())
    }

    /// Returns `None` if the controller named `peer` gives no answer.
    pub async fn call_peer(&self, peer: &str, request: RpcRequest) -> Option<RpcResponse> {
        self.call_peer_with_timeout(peer, request, RPC_TIMEOUT)
            .await
    }

    pub(super) async fn call_peer_with_timeout(
        &self,
        peer: &str,
        request: RpcRequest,
        timeout: Duration,
    ) -> Option<RpcResponse> {
        let response = self.0.with(|endpoint, _, links| {
            let face = endpoint.find_face(peer)?;
            Some(endpoint.log.start_call(face, request, links))
        })?;
        tokio::time::timeout(timeout, response).await.ok()?.ok()
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = PeerClient;

    async fn new_client(&mut self, peer: String, _: &EmptyNode) -> PeerClient {
        PeerClient {
            network: self.clone(),
            peer,
        }
    }
}

pub struct PeerClient {
    network: Network,
    peer: String,
}

impl PeerClient {
    fn create_error(&self) -> Unreachable<Types> {
        Unreachable::new(&AnyError::error(format!(
            "no answer from controller {}",
            self.peer
        )))
    }

    /// Returns the vote to report for the peer's `vote`, in a response to a request from `own_vote`.
    ///
    /// A disk from before a recovery can hold a vote for this controller in a term that it has never
    /// reached. openraft would adopt that vote without ending its leadership or campaign of the earlier
    /// term. A vote for the peer ends them, and grants nothing that the peer could count.
    fn convert_vote(&self, own_vote: &Vote, vote: Vote) -> Vote {
        let (own_id, id) = (&own_vote.leader_id, &vote.leader_id);
        match id.node_id == own_id.node_id && id.term > own_id.term {
            true => Vote::new(id.term, self.peer.clone()),
            false => vote,
        }
    }

    async fn request_vote(
        &self,
        own_vote: Vote,
        request: RpcRequest,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.network.call_peer(&self.peer, request).await {
            Some(RpcResponse::Vote(mut response)) => {
                if !response.vote_granted {
                    response.vote = self.convert_vote(&own_vote, response.vote);
                }
                Ok(response)
            }
            _ => Err(self.create_error().into()),
        }
    }
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let own_vote = request.vote.clone();
        match self
            .network
            .call_peer(&self.peer, RpcRequest::Append(request))
            .await
        {
            Some(RpcResponse::Appended(matched)) => Ok(Ok(matched)),
            Some(RpcResponse::AppendConflict(log_id)) => {
                Ok(Err(AppendError::Conflict { log_id, hint: None }))
            }
            Some(RpcResponse::HigherVote(vote)) => Ok(Err(AppendError::HigherVote(
                self.convert_vote(&own_vote, vote),
            ))),
            _ => Err(self.create_error().into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request.vote.clone(), RpcRequest::Vote(request))
            .await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        // The request names the term after this controller's.
        let mut own_vote = request.vote.clone();
        own_vote.leader_id.term -= 1;
        self.request_vote(own_vote, RpcRequest::PreVote(request))
            .await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let request = RpcRequest::TransferLeader(request);
        match self.network.call_peer(&self.peer, request).await {
            Some(RpcResponse::TransferLeader(response)) => Ok(response),
            _ => Err(self.create_error().into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        _cancellation: impl Future<Output = ReplicationClosed> + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        match self
            .network
            .call_peer(
                &self.peer,
                RpcRequest::InstallSnapshot(vote.clone(), snapshot.meta, snapshot.snapshot),
            )
            .await
        {
            Some(RpcResponse::InstallSnapshot(mut response)) => {
                response.vote = self.convert_vote(&vote, response.vote);
                Ok(response)
            }
            _ => Err(self.create_error().into()),
        }
    }
}
