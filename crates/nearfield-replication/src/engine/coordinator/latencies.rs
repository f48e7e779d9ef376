//! Estimates how long each replica takes to sync and acknowledge, to find one that is slow.

use std::time::Duration;

use nearfield_membership::{Incarnation, NodeId};
use nearfield_wire::Time;

use crate::Ballot;
use crate::limits::RETRANSMIT_INTERVAL;
use crate::message::{Reply, Request, Vote};

/// A new sample has this fraction of the weight of the average.
const SMOOTHING_DIVISOR: u32 = 4;
/// A replica is slow if it takes twice as long as the next one, plus this.
const SLOW_MARGIN: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Default)]
struct Estimate {
    average: Duration,
    /// The ballot, kind and send time of the one request that is being timed.
    sample: Option<(Ballot, bool, Time)>,
}

impl Estimate {
    fn add_sample(&mut self, latency: Duration) {
        let latency = latency.min(RETRANSMIT_INTERVAL);
        self.average = (self.average * (SMOOTHING_DIVISOR - 1) + latency) / SMOOTHING_DIVISOR;
    }

    /// A request that is still unanswered counts at once.
    fn get_latency(&self, now: Time) -> Duration {
        self.sample.map_or(self.average, |(.., send_time)| {
            self.average.max(now - send_time)
        })
    }
}

/// Indexed by node.
#[derive(Default)]
pub(super) struct Latencies(Vec<Estimate>);

impl Latencies {
    pub fn record_request(&mut self, now: Time, node: NodeId, request: &Request) {
        let is_timed = match request {
            Request::Claim { .. } => true,
            Request::Store { record, .. } => record.get_segmented_body().is_none(),
            Request::Lookup(_) | Request::Prepare { .. } => false,
        };
        if is_timed {
            let estimate = self.get_estimate(node);
            // The request or its reply may have been lost.
            if estimate
                .sample
                .take_if(|(.., send_time)| *send_time + RETRANSMIT_INTERVAL <= now)
                .is_some()
            {
                estimate.add_sample(RETRANSMIT_INTERVAL);
            }
            estimate
                .sample
                .get_or_insert((request.get_ballot(), request.is_store(), now));
        }
    }

    pub fn record_reply(&mut self, now: Time, node: NodeId, reply: &Reply) {
        let estimate = self.get_estimate(node);
        let sample = estimate.sample.take_if(|(ballot, is_store, _)| {
            (*ballot, *is_store) == (reply.ballot, reply.is_store)
        });
        // Other votes may have waited for no sync.
        if let Some((.., send_time)) = sample
            && reply.vote == Vote::Accepted
        {
            estimate.add_sample(now - send_time);
        }
    }

    pub fn discard_sample(&mut self, node: NodeId) {
        self.get_estimate(node).sample = None;
    }

    /// Returns the one of three `members` that is much slower than both others, if there is one.
    pub fn find_slow_member(&mut self, now: Time, members: &[Incarnation]) -> Option<Incarnation> {
        let members: [Incarnation; 3] = members.try_into().ok()?;
        let mut latencies =
            members.map(|member| (self.get_estimate(member.node).get_latency(now), member));
        latencies.sort_unstable();
        let [_, (median, _), (highest, slowest)] = latencies;
        (highest > 2 * median + SLOW_MARGIN).then_some(slowest)
    }

    fn get_estimate(&mut self, node: NodeId) -> &mut Estimate {
        if self.0.len() <= node.to_index() {
            self.0.resize(node.to_index() + 1, Estimate::default());
        }
        &mut self.0[node.to_index()]
    }
}
