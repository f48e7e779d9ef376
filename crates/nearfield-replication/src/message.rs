//! The messages of the Replica channel. Any of them may be lost, repeated or reordered.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::{
    BranchId, ClusterMap, Configuration, Copyset, Incarnation, NodeId, Step,
};
use nearfield_wire::link::RangeRequest;
use nearfield_wire::{Identity, Key, Priority, Shard, decode_message};
use serde::{Deserialize, Deserializer, Serialize};

use crate::age::AgeNotice;
use crate::ballot::Reassertion;
use crate::claim_record::ClaimRecord;
use crate::job::{JobEvidence, RemovalHorizon};
use crate::listing::{Listing, LogLineage, LogPosition};
use crate::outcome::{OutcomeRecord, SegmentedBody};
use crate::replica::GrantOrigin;
use crate::topology::{ShardSet, VoterSet};
use crate::{Ballot, Notice};

/// Precedes each [`Message`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    /// The sender's.
    pub generation: u32,
    /// With `branch`, the latest map that the sender has or has heard of.
    pub map_version: u64,
    pub branch: BranchId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// The claim protocol of one identity.
    Claim(Key, ClaimMessage),
    /// From a holder to the coordinators that are attached to it.
    Progress {
        key: Key,
        fraction: Option<f32>,
    },
    Segment(Key, SegmentedBody, SegmentMessage),
    /// A catch-up request or its reply, with the request's identifier.
    CatchUp(u64, CatchUpMessage),
    /// A request that the sender needs answered to complete the step, or its reply.
    Step(Step, StepMessage),
    /// A message about a gap, with the number of its reporter's latest report.
    Gap(Gap, u64, GapMessage),
    /// The election of the node that pulls an identity's inputs.
    Upload(Key, UploadMessage),
    /// From a holder to its followers and replicas, and from those in place of a vote.
    Notice(Key, Notice),
    /// The read of a referenced result.
    Read(Key, ReadMessage),
    Age(AgeNotice),
    /// Precedes a draining node's reply to `QueryHolder`.
    Draining,
    /// The sender has reset the identity, which the receiver may have in its index of failures without
    /// being a replica.
    Reset(Key),
    /// Precedes the reply to `QueryHolder` if the execution may call a function that its node does not
    /// run.
    RemoteCallee(Key, Ballot),
}

/// A [`TransferMessage`](nearfield_wire::link::TransferMessage) that owns its bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ReadMessage {
    Request(RangeRequest),
    Segment {
        transfer: u64,
        offset: u64,
        total_length: u64,
        bytes: Bytes,
    },
    Missing {
        transfer: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum UploadMessage {
    /// To each replica, just before a lookup: the sender needs the inputs.
    Announce,
    /// Extends an announcement. It has no reply.
    Renew,
    /// The reply to `Announce`, sent only if there are other announcers.
    Announcers(Vec<NodeId>),
    Status(UploadStatus),
    /// The sender's pull advanced `age` ago.
    Progress {
        age: Duration,
        /// The sender has the inputs, and waits for a slot with this priority.
        queued_priority: Option<Priority>,
    },
    /// The sender is not in the election. With `has_claim`, it runs the function.
    Left {
        has_claim: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum UploadStatus {
    /// The sender will pull, unless another node pulls or precedes it.
    Candidate,
    Pulling,
    /// The sender's pull has failed or stopped advancing, so nobody waits for it.
    Idle,
}

/// Outcomes in a range of shards that `reporter` may have reported without `replica` knowing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Gap {
    pub replica: Incarnation,
    pub reporter: Incarnation,
    pub first_shard: Shard,
    pub end_shard: Shard,
}

impl Gap {
    pub fn overlaps(self, shards: &Range<Shard>) -> bool {
        self.first_shard < shards.end && shards.start < self.end_shard
    }

    /// Iterates over the gap's copysets in which its replica is a member. It matters in no other.
    pub fn iter_copysets(self, map: &ClusterMap) -> impl Iterator<Item = &Copyset> {
        map.iter_shard_copysets(self.first_shard..self.end_shard)
            .filter(move |copyset| copyset.has_member(self.replica))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum GapMessage {
    /// From the reporter to the observers.
    Report,
    /// An observer's reply.
    Recorded,
    /// From the reporter to the replica, which it no longer bypasses.
    Ended,
    /// From an observer to the replica: the report no longer allows a bypass.
    Expired,
    /// From the replica, once it has synced what it missed. The observer deletes the report.
    Closed,
    /// From a witness node to the replica, whose gap it records only if this stays unanswered.
    Probe,
    /// The replica's reply.
    Reachable,
}

/// What an observer knows about the gaps of one replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct GapHistory {
    pub uptime: Duration,
    /// Each gap, with the number of its latest report and the time since that arrived.
    pub reports: Vec<(Gap, u64, Duration)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum ClaimMessage {
    Request(Request),
    Reply(Reply),
    /// The store of a saved outcome, for the replica that was not asked. It has no reply.
    ThirdCopy(Request),
    /// From a claim's owner: it has not run and will never store under this ballot.
    Withdraw(Ballot),
    /// The owner no longer holds the claim, but may have stored under its ballot.
    Release(Ballot),
    /// The result under this ballot has been reported as saved.
    Commit(Ballot),
    /// Asks the owner of a ballot about its claim, and attaches the sender if it is held.
    QueryHolder(Ballot),
    HolderStatus(Ballot, HolderStatus),
}

/// The request and the callers for which a claim is made.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ClaimOrigin {
    pub identity: Identity,
    /// The time from the claim to its callers' latest deadline.
    pub wait_seconds: u32,
}

/// From a coordinator to each replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Request {
    Lookup(Ballot),
    /// A *tracked* claim runs only once the third replica knows of it, and a replica that misses it
    /// copies it like an outcome.
    Claim {
        ballot: Ballot,
        attempt: u8,
        is_tracked: bool,
        /// From protocol version 2 on. It lets deletions and retentions apply if the holder dies.
        #[serde(
            skip_serializing_if = "Option::is_none",
            deserialize_with = "deserialize_trailing"
        )]
        origin: Option<ClaimOrigin>,
    },
    Prepare {
        ballot: Ballot,
        /// The sender's granted claim. No lower one can still be running, so none blocks it.
        held_claim: Option<Ballot>,
        /// The sender has an outcome, and no other can be saved on missing disks. That does not hold
        /// for a tombstone, one copy of which lets the next attempt start.
        passes_doubt: bool,
        /// The key is that of a job's register, so the reply has a horizon.
        is_job: bool,
    },
    /// `source` has the segments, if the record has any.
    Store {
        record: Arc<OutcomeRecord>,
        source: NodeId,
    },
}

impl Request {
    pub fn get_ballot(&self) -> Ballot {
        match self {
            Self::Lookup(ballot) | Self::Claim { ballot, .. } | Self::Prepare { ballot, .. } => {
                *ballot
            }
            Self::Store { record, .. } => record.header.ballot,
        }
    }

    pub fn is_store(&self) -> bool {
        matches!(self, Self::Store { .. })
    }

    pub fn is_tracked_claim(&self) -> bool {
        matches!(
            self,
            Self::Claim {
                is_tracked: true,
                ..
            }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Reply {
    pub ballot: Ballot,
    /// A store shares its ballot with the claim or prepare before it.
    pub is_store: bool,
    /// The members with whose votes this one may form a quorum.
    pub voters: VoterSet,
    /// The latest deletion that the replica has applied.
    pub deletion_number: u64,
    /// A coordinator with an older map than this may have other observers than the replica.
    pub observers_version: u64,
    /// Whether the replica may not know of an earlier attempt.
    pub has_missing_disks: bool,
    /// `None` unless the identity has a job.
    pub job_report: Option<JobReport>,
    pub vote: Vote,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum JobReport {
    /// Answers the prepare of a job.
    Horizon(RemovalHorizon),
    /// Accompanies a vote that can make a record count as saved.
    Evidence(JobEvidence),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Vote {
    /// The claim is granted, or the store is synced.
    Accepted,
    /// A lookup or a successful prepare found no outcome.
    Empty {
        dead_attempt: u8,
        /// The highest ballot of a dead holder.
        dead_ballot: Option<Ballot>,
        /// In reply to a lookup: an unfinished round may have stored on another replica.
        has_promise: bool,
    },
    /// The replica's synced outcome. In reply to a prepare it is also a promise.
    Outcome {
        record: Arc<OutcomeRecord>,
        has_higher_promise: bool,
        /// The attempts of dead holders under higher ballots, and the highest of those.
        dead_attempt: u8,
        dead_ballot: Option<Ballot>,
    },
    /// A result that has been reported as saved. This vote alone decides a round.
    Committed(Arc<OutcomeRecord>),
    /// Another incarnation, which is not dead, has a grant.
    Held(Ballot),
    /// The ballot or the attempt is too low.
    Refused {
        promise: Ballot,
        dead_attempt: u8,
    },
    /// The outcome may be saved on disks that are missing.
    InDoubt,
    DiskFull,
    /// The ballot's configuration has been replaced by this one.
    Outdated(Configuration),
    /// The replica does not vote in the ballot's configuration at present, or its vote still waits
    /// for a sync.
    Abstained,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum HolderStatus {
    /// The claim has no quorum yet.
    Claiming,
    /// The function is running, or its outcome is being stored.
    Holding,
    Left,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum SegmentMessage {
    Fetch(Range<u32>),
    Content(u32, Bytes),
    Missing,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum CatchUpMessage {
    List(ListRequest),
    Listing {
        listing: Listing,
        map_version: u64,
        /// The records with tracked claims that have changed within or after the listed range.
        records: Vec<(Key, ClaimRecord)>,
    },
    /// The change log does not reach back to the position, or belongs to another disk.
    UnknownPosition(LogLineage),
    Fetch(Vec<Key>),
    /// The outcomes of a prefix of the fetched keys, in order, and the sender's damaged shards.
    Outcomes(Vec<Option<OutcomeRecord>>, ShardSet),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ListRequest {
    Changes(ChangesRequest),
    /// Lists the mutable outcomes of `shards` from `start` on.
    Outcomes {
        shards: Range<Shard>,
        start: Key,
    },
}

/// Lists the writes to `shards` since `position`.
#[derive(Clone, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub(crate) struct ChangesRequest {
    pub shards: Vec<Range<Shard>>,
    pub position: LogPosition,
    /// The cursors have yet to reach the end of this incarnation's log.
    pub is_backlog: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum StepMessage {
    /// Asks a source for its state, once its own map shows the seal.
    FetchSnapshot,
    /// All claim records of the copyset, and the end of the change log at the same instant.
    Snapshot {
        records: Vec<(Key, ClaimRecord)>,
        position: LogPosition,
        #[serde(
            skip_serializing_if = "Vec::is_empty",
            deserialize_with = "deserialize_trailing"
        )]
        origins: Vec<(Key, Arc<GrantOrigin>)>,
    },
    Reassert(Vec<(Key, Reassertion)>),
    Reasserted,
    /// Asks an observer about the gaps of an incarnation of the sender in these shards.
    QueryGaps(Incarnation, Range<Shard>),
    GapHistory(GapHistory),
}

impl Message {
    /// Returns whether the message can be large, so that others may overtake it.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            Self::Segment(_, _, SegmentMessage::Content(..))
                | Self::Read(_, ReadMessage::Segment { .. })
                | Self::CatchUp(
                    _,
                    CatchUpMessage::Listing { .. } | CatchUpMessage::Outcomes(..)
                )
        )
    }

    /// Returns whether nothing waits for the message, so that it may share a later write.
    pub fn is_lazy(&self) -> bool {
        matches!(
            self,
            Self::Claim(_, ClaimMessage::ThirdCopy(_) | ClaimMessage::Commit(_))
        )
    }

    /// Returns whether a healthy peer answers the message promptly.
    pub fn expects_reply(&self) -> bool {
        matches!(
            self,
            Self::Claim(_, ClaimMessage::Request(_) | ClaimMessage::QueryHolder(_))
                | Self::Segment(_, _, SegmentMessage::Fetch(_))
                | Self::Read(_, ReadMessage::Request(_))
                | Self::CatchUp(_, CatchUpMessage::List(_) | CatchUpMessage::Fetch(_))
                | Self::Step(_, StepMessage::Reassert(_) | StepMessage::QueryGaps(..))
        )
    }
}

/// Formats the payload of a message on the Replica channel, for traces.
pub fn describe_message(payload: &[u8]) -> String {
    format!("{:?}", decode_message::<(Header, Message)>(payload))
}

/// Decodes a last field that protocol version 1 neither writes nor reads.
pub(crate) fn deserialize_trailing<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

pub(crate) fn covers_range(shards: &ShardSet, range: &Range<Shard>) -> bool {
    shards.gaps(range).next().is_none()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OutcomeKind;
    use crate::migration::ProvisionalDate;
    use crate::outcome::{OutcomeHeader, OutcomeTimes};

    fn create_messages(header: OutcomeHeader) -> [Message; 5] {
        let identity = nearfield_wire::IdentityRef {
            function: b"f",
            version: b"1",
            params: &[0xa0],
        };
        let record = Arc::new(OutcomeRecord::new(
            header,
            identity.to_identity(),
            &Bytes::new(),
        ));
        let store = Request::Store {
            record: Arc::clone(&record),
            source: NodeId(0),
        };
        let create_reply = |vote| {
            ClaimMessage::Reply(Reply {
                ballot: Ballot::ZERO,
                is_store: false,
                voters: VoterSet::ALL,
                deletion_number: 0,
                observers_version: 0,
                has_missing_disks: false,
                job_report: None,
                vote,
            })
        };
        let vote = Vote::Outcome {
            record: Arc::clone(&record),
            has_higher_promise: false,
            dead_attempt: 0,
            dead_ballot: None,
        };
        let outcomes = CatchUpMessage::Outcomes(
            vec![None, Some(OutcomeRecord::clone(&record))],
            ShardSet::new(),
        );
        let key = Key([0; 32]);
        [
            Message::Claim(key, ClaimMessage::Request(store.clone())),
            Message::Claim(key, ClaimMessage::ThirdCopy(store)),
            Message::Claim(key, create_reply(vote)),
            Message::Claim(key, create_reply(Vote::Committed(record))),
            Message::CatchUp(0, outcomes),
        ]
    }

    #[test]
    fn outcome_extensions_are_encoded() {
        let header = OutcomeHeader {
            is_committed: true,
            ..OutcomeHeader::new(
                Ballot::ZERO,
                OutcomeKind::Result,
                1,
                OutcomeTimes::default(),
            )
        };
        let extended_header = OutcomeHeader {
            tombstone_ballot: Some(Ballot::ZERO),
            ..header
        };
        let mut provisional_header = extended_header;
        provisional_header.times.provisional_date =
            Some(ProvisionalDate::Unconfirmed(Incarnation::default()));
        for message in [extended_header, provisional_header]
            .into_iter()
            .flat_map(create_messages)
        {
            let bytes = postcard::to_stdvec(&message).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok(message));
        }
    }
}
