//! How a replica answers lookups, claims, prepares and stores.

use std::cmp::Ordering;
use std::sync::Arc;

use nearfield_membership::ClusterMap;
use nearfield_wire::Key;

use super::{Entry, Expiries, Replica};
use crate::ballot::HeldClaim;
use crate::database::StorageResult;
use crate::message::{JobReport, Reply, Request, Vote};
use crate::rule::Rule;
use crate::topology::{Topology, VoterSet};
use crate::{Ballot, Storage, SyncId};

/// What a vote depends on besides the identity's own state.
struct Conditions<'a> {
    map: &'a ClusterMap,
    has_missing_disks: bool,
    has_deferred_copy: bool,
    is_full: bool,
    expiries: Expiries<'a>,
}

impl<S: Storage> Replica<S> {
    /// Returns the reply to `request`, and the sync that must complete before it is sent.
    /// Returns `None` for a store whose segments must be downloaded first.
    pub fn handle_request(
        &mut self,
        topology: &Topology,
        key: Key,
        request: &Request,
    ) -> StorageResult<Option<(Reply, SyncId)>> {
        let (shard, ballot) = (key.get_shard(), request.get_ballot());
        let deletion_number = topology
            .map
            .get_deletions()
            .last()
            .map_or(0, |deletion| deletion.number);
        let has_missing_disks = topology.has_missing_disks(shard);
        let observers_version = topology.observers_version;
        let horizon = (matches!(request, Request::Prepare { is_job: true, .. }))
            .then(|| self.read_removal_horizon(key))
            .transpose()?;
        let create_reply = |voters, vote| Reply {
            job_report: horizon.map(JobReport::Horizon),
            observers_version,
            deletion_number,
            has_missing_disks,
            ballot,
            is_store: request.is_store(),
            voters,
            vote,
        };
        if let Err(mut vote) = check_configuration(topology, key, ballot) {
            if matches!((request, &vote), (Request::Lookup(_), Vote::Abstained))
                && topology.has_disk_of_lost_member(shard)
                && !topology.has_deferred_copy(shard)
                && let Some(record) = self.database.read_outcome(key)?
                && self.lifetimes.is_final(&record)
            {
                vote = Vote::Committed(Arc::new(record));
            }
            return Ok(Some((create_reply(VoterSet::ALL, vote), SyncId::default())));
        }
        if let Request::Store { record, .. } = request
            && let Some(ended) = self.database.supersede_imported_job(record)?
        {
            self.merge_outcome(key, &Arc::new(ended))?;
        }
        let is_full = self.database.is_full();
        let cast_vote = |entry: &mut Entry, expiries: Expiries| {
            let conditions = Conditions {
                map: &topology.map,
                has_missing_disks,
                has_deferred_copy: topology.has_deferred_copy(shard),
                is_full,
                expiries,
            };
            entry.cast_vote(request, &conditions)
        };
        let Some(vote) = self.update_entry(key, cast_vote)? else {
            return Ok(None);
        };
        // Any other vote may depend on the absence of a result that this disk has lost.
        if self.database.is_damaged(shard)
            && !matches!(vote, Vote::Committed(_))
            && Rule::DamagedShardAbstains.is_enforced()
        {
            let reply = create_reply(VoterSet::ALL, Vote::Abstained);
            return Ok(Some((reply, SyncId::default())));
        }
        if vote == Vote::Accepted && request.is_tracked_claim() {
            self.tracked_claims.insert(key, self.database.get_log_end());
        }
        // Coordinators take a vote as proof that this replica knows of a claim or an outcome.
        let get_record_sync = || {
            self.entries
                .get(&key)
                .map(|entry| entry.sync)
                .unwrap_or_default()
        };
        let job_evidence = match (request, &vote) {
            (Request::Store { .. }, Vote::Accepted)
            | (Request::Lookup(_) | Request::Claim { .. }, Vote::Outcome { .. }) => {
                self.find_job_evidence(key)
            }
            _ => None,
        };
        let sync = match (request, &vote) {
            _ if job_evidence.is_some() => self.database.schedule_sync(),
            (Request::Prepare { .. }, Vote::Empty { .. } | Vote::Outcome { .. }) => {
                self.database.schedule_sync()
            }
            (Request::Store { .. }, Vote::Accepted | Vote::Refused { .. })
            | (_, Vote::Outcome { .. }) => self.database.recent_writes.get_sync(key),
            (_, Vote::Accepted | Vote::Held(_) | Vote::Refused { .. })
                if request.is_tracked_claim() || Rule::SyncGrants.is_enforced() =>
            {
                get_record_sync()
            }
            _ => SyncId::default(),
        };
        let mut reply = create_reply(topology.get_voters(shard), vote);
        reply.job_report = job_evidence.map(JobReport::Evidence).or(reply.job_report);
        Ok(Some((reply, sync)))
    }
}

/// Fails with the vote to send unless this node is a replica in the configuration of `ballot`.
fn check_configuration(topology: &Topology, key: Key, ballot: Ballot) -> Result<(), Vote> {
    let shard = key.get_shard();
    let configuration = topology.get_configuration(shard);
    match ballot.configuration.cmp(&configuration.number) {
        Ordering::Less if Rule::SingleConfiguration.is_enforced() => {
            Err(Vote::Outdated(configuration.clone()))
        }
        Ordering::Less | Ordering::Equal if topology.is_replica(shard) => Ok(()),
        _ => Err(Vote::Abstained),
    }
}

impl Entry {
    fn cast_vote(&mut self, request: &Request, conditions: &Conditions) -> Option<Vote> {
        let ballot = request.get_ballot();
        let promise = self.record.get_promise().max(self.get_outcome_ballot());
        let is_below_promise = ballot < promise && Rule::RefuseBelowPromise.is_enforced();
        // No vote on a store that is not refused names an attempt, which spares it the map.
        let dead_attempt = if request.is_store() && !is_below_promise {
            0
        } else {
            self.get_dead_attempt(conditions.map)
        };
        let refusal = Vote::Refused {
            promise,
            dead_attempt,
        };
        if let Some(vote) = self.find_conflict(request, conditions) {
            return Some(vote);
        }
        Some(match request {
            Request::Lookup(_) => Vote::Empty {
                dead_attempt,
                dead_ballot: self.record.find_dead_ballot(conditions.map),
                has_promise: self.record.has_promise(),
            },
            Request::Claim { .. } if conditions.is_full => Vote::DiskFull,
            Request::Claim { attempt, .. }
                if is_below_promise
                    || (*attempt <= dead_attempt && Rule::NumberedAttempts.is_enforced())
                    || self.record.has_ended(ballot) =>
            {
                refusal
            }
            Request::Claim { .. } if ballot.counter <= conditions.expiries.expired_counter => {
                Vote::Refused {
                    promise: Ballot {
                        counter: conditions.expiries.expired_counter,
                        ..ballot
                    },
                    dead_attempt,
                }
            }
            &Request::Claim {
                attempt,
                ref origin,
                ..
            } => {
                self.record.grant_claim(HeldClaim { ballot, attempt });
                if let Some(origin) = origin {
                    self.record_origin(origin, conditions.map.get_version());
                }
                Vote::Accepted
            }
            Request::Prepare { .. } if is_below_promise => refusal,
            Request::Prepare { .. } => {
                self.record.raise_promise(ballot);
                self.report_outcome(conditions.map).unwrap_or(Vote::Empty {
                    dead_attempt,
                    dead_ballot: self.record.find_dead_ballot(conditions.map),
                    has_promise: false,
                })
            }
            // The reserve below the free-space floor is for rounds that this replica has joined.
            Request::Store { .. }
                if conditions.is_full && !self.record.has_promise() && ballot > promise =>
            {
                Vote::DiskFull
            }
            // Nor is it for the inputs of a job.
            Request::Store { record, .. }
                if conditions.is_full
                    && record.is_pending_job()
                    && !self
                        .outcome
                        .as_ref()
                        .is_some_and(|own| own.is_pending_job()) =>
            {
                Vote::DiskFull
            }
            Request::Store { record, .. } if self.has_colliding_job(record) => refusal,
            Request::Store { record, .. } => {
                let has_content = record.get_segmented_body().is_none_or(|body| {
                    (self.outcome.as_ref())
                        .is_some_and(|stored| stored.get_segmented_body() == Some(body))
                });
                // An outcome that has ended is deleted at its next read. Storing it would repeat its
                // download for ever, or discard the attempts that have been made since it ended.
                let has_attempts = || {
                    self.get_dead_attempt(conditions.map) > 0
                        && Rule::EndedStoreKeepsAttempts.is_enforced()
                };
                if conditions.expiries.lifetimes.has_ended(record)
                    && (!has_content || has_attempts())
                {
                    self.record.release_claim(ballot);
                    return Some(if is_below_promise {
                        refusal
                    } else {
                        Vote::Accepted
                    });
                }
                if !has_content && ballot > self.get_outcome_ballot() {
                    return None;
                }
                self.merge_outcome(record);
                if is_below_promise {
                    refusal
                } else {
                    Vote::Accepted
                }
            }
        })
    }

    /// Returns the result, holder, doubt or outcome that answers `request` whatever its ballot is.
    fn find_conflict(&self, request: &Request, conditions: &Conditions) -> Option<Vote> {
        if request.is_store() {
            return None;
        }
        if let Some(record) = &self.outcome
            && conditions.expiries.lifetimes.is_final(record)
            && !conditions.has_deferred_copy
        {
            return Some(Vote::Committed(Arc::clone(record)));
        }
        let is_prepare = matches!(request, Request::Prepare { .. });
        let held_claim = match request {
            Request::Prepare { held_claim, .. } if Rule::HolderPassesLowerGrants.is_enforced() => {
                *held_claim
            }
            _ => None,
        };
        let is_other_holder = |holder: &Ballot| {
            holder.owner != request.get_ballot().owner && Some(*holder) > held_claim
        };
        if let Some(holder) = self
            .record
            .iter_live_grants(conditions.map)
            .find(is_other_holder)
            && (!is_prepare || Rule::GrantRefusesPrepare.is_enforced())
        {
            return Some(Vote::Held(holder));
        }

        let passes_doubt = matches!(
            request,
            Request::Prepare {
                passes_doubt: true,
                ..
            }
        ) && Rule::HolderPassesDoubt.is_enforced();
        if conditions.has_missing_disks && self.record.is_in_doubt() && !passes_doubt {
            return Some(Vote::InDoubt);
        }
        if is_prepare || self.outcome.as_ref()?.is_tombstone() {
            return None;
        }
        self.report_outcome(conditions.map)
    }

    fn get_dead_attempt(&self, map: &ClusterMap) -> u8 {
        let crashed_claim = self
            .outcome
            .as_ref()
            .and_then(|outcome| outcome.header.get_crashed_claim());
        self.record.get_dead_attempt(map, crashed_claim)
    }

    fn report_outcome(&self, map: &ClusterMap) -> Option<Vote> {
        let record = self.outcome.clone()?;
        Some(Vote::Outcome {
            has_higher_promise: self.record.get_promise() > record.header.ballot,
            dead_attempt: self.get_dead_attempt(map),
            dead_ballot: self.record.find_dead_ballot(map),
            record,
        })
    }
}
