//! Pins the versions that compute nodes find in their own functions files.
//!
//! One node's mistake should not become the cluster's definition. A new version is pinned as soon as
//! most nodes propose the same, and otherwise after a delay, as the most frequent proposal. The
//! settings of a pinned version change only when most nodes propose the same change. A shorter
//! retention needs every member: it cannot be taken back, and a node that is cut off would miss it.
//! The retentions of results, errors and attempts each have their own vote.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_wire::Time;

use crate::map::*;
use crate::{HEARTBEAT_INTERVAL, VersionProposal};

/// How long a new version waits for the proposals of other nodes.
const COLLECTION_DELAY: Duration = Duration::from_millis(1500);
/// A node repeats its proposals with each heartbeat.
const PROPOSAL_LIFETIME: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);

#[derive(Clone, Debug)]
struct NodeProposals {
    proposals: Vec<VersionProposal>,
    changed_at: Time,
    received_at: Time,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Proposals(BTreeMap<String, NodeProposals>);

/// The nodes that agree on one proposal.
struct ProposalCount<'a> {
    proposal: &'a VersionProposal,
    node_count: usize,
    since: Time,
}

impl Proposals {
    /// Returns whether the proposals of `node` have changed.
    pub fn record_proposals(
        &mut self,
        now: Time,
        node: &str,
        proposals: Vec<VersionProposal>,
    ) -> bool {
        let previous = self
            .0
            .get(node)
            .filter(|previous| previous.proposals == proposals);
        let has_changed = previous.is_none();
        let entry = NodeProposals {
            changed_at: previous.map_or(now, |previous| previous.changed_at),
            received_at: now,
            proposals,
        };
        self.0.insert(node.to_owned(), entry);
        has_changed
    }

    pub fn plan_versions(&mut self, now: Time, draft: &mut Draft) {
        self.0
            .retain(|_, entry| now < entry.received_at + PROPOSAL_LIFETIME);
        let nodes = draft.iter_compute_nodes();
        let member_count = nodes.filter(|node| node.state == NodeState::Member).count();
        let proposal_counts = self.count_proposals();
        for proposal_count in &proposal_counts {
            let VersionProposal {
                function: name,
                version: proposed,
                is_default,
            } = proposal_count.proposal;
            let has_majority = 2 * proposal_count.node_count > member_count;
            let mut function = (draft.get_functions().get(name))
                .map_or_else(Function::default, |found| Function::clone(found));
            let mut version = proposed.clone();
            let is_accepted = match function.find_version(&proposed.version) {
                _ if proposed.is_package() || proposed.state != VersionState::Published => false,
                None => {
                    let is_minority = proposal_counts.iter().any(|other| {
                        other.node_count > proposal_count.node_count
                            && other.proposal.function == *name
                            && (other.proposal.version.version == proposed.version
                                || other.proposal.is_default && *is_default)
                    });
                    has_majority || !is_minority && now >= proposal_count.since + COLLECTION_DELAY
                }
                Some(pinned) if pinned.is_package() || pinned.state != proposed.state => false,
                Some(pinned) if pinned.digest == proposed.digest => {
                    let retentions = self.choose_retentions(name, pinned, proposed, member_count);
                    let settings = if has_majority { proposed } else { pinned };
                    version = settings.with_retentions(retentions);
                    has_majority || version != *pinned
                }
                // The keys of the version's results and jobs include its digest.
                Some(_) => false,
            };
            if is_accepted {
                function.set_version(version);
                if draft.may_have_unpinned_outcomes(name) {
                    let proposals = proposal_counts.iter().map(|other| other.proposal);
                    function.bare_digests = (proposals.filter(|other| other.function == *name))
                        .map(|other| other.version.digest)
                        .collect();
                }
                if let Err(error) = draft.check_function_size(name, &function) {
                    tracing::warn!(error, "cannot pin an installed version");
                    continue;
                }
                draft.set_function(name, function);
                if *is_default && draft.find_active_version(name).is_none()
                    // A map of release 0.3.0 names an active version before any is pinned.
                    && draft.get_active_versions().get(name).is_none_or(|active| {
                        draft.get_functions()[name].find_version(active).is_some()
                    })
                {
                    draft.set_active_version(name, &proposed.version);
                }
            }
        }
    }

    /// Returns each retention of `proposed` that has enough votes, and otherwise that of `pinned`.
    fn choose_retentions(
        &self,
        function: &str,
        pinned: &FunctionVersion,
        proposed: &FunctionVersion,
        member_count: usize,
    ) -> [Duration; 3] {
        std::array::from_fn(|index| {
            let [old, new] = [pinned, proposed].map(|version| version.get_retentions()[index]);
            let voters = self.0.values().filter(|entry| {
                entry.proposals.iter().any(|other| {
                    other.function == function
                        && other.version.version == pinned.version
                        && other.version.digest == pinned.digest
                        && other.version.get_retentions()[index] == new
                })
            });
            let required_count = match new < old {
                true => member_count,
                false => member_count / 2 + 1,
            };
            match voters.count() >= required_count {
                true => new,
                false => old,
            }
        })
    }

    fn count_proposals(&self) -> Vec<ProposalCount<'_>> {
        let mut proposal_counts: Vec<ProposalCount<'_>> = Vec::new();
        for entry in self.0.values() {
            for proposal in &entry.proposals {
                match proposal_counts
                    .iter_mut()
                    .find(|proposal_count| proposal_count.proposal == proposal)
                {
                    Some(proposal_count) => {
                        proposal_count.node_count += 1;
                        proposal_count.since = proposal_count.since.min(entry.changed_at);
                    }
                    None => proposal_counts.push(ProposalCount {
                        proposal,
                        node_count: 1,
                        since: entry.changed_at,
                    }),
                }
            }
        }
        proposal_counts
    }
}
