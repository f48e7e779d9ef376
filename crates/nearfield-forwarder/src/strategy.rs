//! Selection of an entry's next hop. A choice affects only speed: claims decide who runs.

use std::cmp::Reverse;

use nearfield_wire::link::FunctionClass;
use nearfield_wire::{InterestFlags, Role, Sha256Digest, Time, get_shard};

use crate::table::entry::{Attempt, AttemptState, Entry, Scope};
use crate::table::fib::{Fib, Route};
use crate::table::next_hop::{Health, HopIndex, Locality, NextHop};
use crate::{ForwarderConfig, Placement};

/// Busy replies from compute nodes after which an entry looks for a slot in another zone.
const MAX_DIRECT_REFUSALS: usize = 4;
/// Busy replies from other zones after which an entry queues.
const MAX_OTHER_ZONE_REFUSALS: usize = 2;
/// Next hops that may answer `unavailable` or a wrong identity before the waiters are told.
const MAX_FAILED_ATTEMPTS: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Choice {
    pub hop: HopIndex,
    /// The Interest may queue, and a busy reply to it ends the search for a slot.
    pub is_final: bool,
}

/// Selects a next hop for `entry` whose health is `worst_health` or better.
#[inline]
pub fn select_next_hop(
    now: Time,
    config: &ForwarderConfig,
    fib: &Fib,
    entry: &Entry,
    digest: &Sha256Digest,
    worst_health: Health,
) -> Option<Choice> {
    let selector = Selector {
        now,
        fib,
        route: fib.get_route(&entry.target)?,
        entry,
        digest,
        attempts: entry.get_attempts(),
    };
    // The origin zone retries, so retries after a crossing would multiply its attempts.
    let max_failed_attempts = if entry.is_speculative() {
        1
    } else {
        MAX_FAILED_ATTEMPTS
    };
    if selector.count_attempts(|attempt| attempt.state == AttemptState::Failed)
        >= max_failed_attempts
        || selector
            .count_attempts(|attempt| attempt.state == AttemptState::Busy && attempt.is_final)
            > 0
    {
        return None;
    }
    let hop = if config.role == Role::Edge {
        if let Some(choice) = selector.select_from_edge() {
            return Some(choice);
        }
        selector.select_last_resort()?
    } else if entry.may_start_work()
        && (entry.target.class == FunctionClass::Long || entry.is_speculative())
        && let Some(hop) = selector.select_free_slot(config.placement)
    {
        return Some(Choice {
            hop,
            is_final: false,
        });
    } else if entry.is_speculative() {
        return None;
    } else {
        selector.select_queue()?
    };
    (fib.get_hop(hop).get_health() <= worst_health).then_some(Choice {
        hop,
        is_final: true,
    })
}

/// Returns what an edge router tells a zone router about the replicas of the identity `digest`.
pub fn get_replica_hints(
    now: Time,
    fib: &Fib,
    entry: &Entry,
    digest: &Sha256Digest,
) -> InterestFlags {
    let mut replicas = fib
        .get_replicas(get_shard(digest))
        .iter()
        .map(|&index| fib.get_hop(index));
    if replicas.clone().any(|hop| hop.is_suspected) {
        InterestFlags::SPILLED | InterestFlags::SUSPECTED
    } else if replicas.any(|hop| {
        hop.is_full(now, entry.target.class)
            || entry
                .get_attempts()
                .iter()
                .any(|attempt| attempt.face == hop.face)
    }) {
        InterestFlags::SPILLED
    } else {
        InterestFlags::empty()
    }
}

struct Selector<'a> {
    now: Time,
    fib: &'a Fib,
    route: &'a Route,
    entry: &'a Entry,
    digest: &'a Sha256Digest,
    attempts: &'a [Attempt],
}

type Candidate<'a> = (HopIndex, &'a NextHop);

impl<'a> Selector<'a> {
    /// Selects a compute node for an edge router. Zone routers take long functions, whose slots they
    /// track better, and every identity whose replica is not plainly available. Without the version
    /// lease the edge router and its compute nodes may all have missed an activation.
    #[inline]
    fn select_from_edge(&self) -> Option<Choice> {
        let is_healthy = |&(index, hop): &Candidate<'_>| {
            hop.get_health() == Health::Healthy && self.route.get_cost(index).is_some()
        };
        let replica = self
            .select_replica(is_healthy)
            .filter(|_| self.fib.has_version_lease(self.now))?;
        if self.entry.target.class == FunctionClass::Long
            || self.count_attempts(|attempt| attempt.state != AttemptState::Busy) > 0
        {
            return None;
        }
        Some(Choice {
            hop: self.replace_slow_replica(replica),
            is_final: true,
        })
    }

    /// Returns `replica`, or another node of the zone if it is slow and the entry may start work.
    #[inline]
    fn replace_slow_replica(&self, replica: HopIndex) -> HopIndex {
        if !self.entry.may_start_work() || !self.fib.get_hop(replica).slowness.is_slow(self.now) {
            return replica;
        }
        self.fib
            .iter_hops()
            .filter(|candidate| {
                let hop = candidate.1;
                hop.locality == Locality::Direct
                    && hop.get_health() == Health::Healthy
                    && !hop.slowness.is_slow(self.now)
                    && self.is_usable(candidate)
            })
            .min_by_key(|(_, hop)| self.compute_rank(hop))
            .map_or(replica, |(index, _)| index)
    }

    /// Selects a zone router, or a compute node if none is healthy. Rendezvous hashing sends one
    /// identity from every edge of a zone to the same zone router.
    #[inline]
    fn select_last_resort(&self) -> Option<HopIndex> {
        let replicas = self.fib.get_replicas(get_shard(self.digest));
        self.fib
            .iter_hops()
            .filter(|candidate| self.is_usable(candidate))
            .filter(|(_, hop)| {
                hop.locality == Locality::Parent || self.fib.has_version_lease(self.now)
            })
            .min_by_key(|&(index, hop)| {
                let is_direct = hop.locality == Locality::Direct;
                (
                    hop.get_health(),
                    is_direct,
                    is_direct && !replicas.contains(&index),
                    self.route.get_cost(index),
                    hop.slowness.is_slow(self.now),
                    self.compute_rank(hop),
                )
            })
            .map(|(index, _)| index)
    }

    #[inline]
    fn select_free_replica(&self, placement: Placement) -> Option<HopIndex> {
        self.select_replica(|candidate| {
            placement == Placement::InZoneReplica
                && self.may_have_slot(candidate)
                && !candidate.1.slowness.is_slow(self.now)
        })
    }

    /// Whether `index` is the replica that the entry's edge router has reported with `flag`.
    #[inline]
    fn is_reported_replica(&self, index: HopIndex, flag: InterestFlags) -> bool {
        self.entry.has_hint(flag) && self.select_replica(|_| true) == Some(index)
    }

    /// Tries the replica, then the least-loaded nodes of the zone, then other zones. A slow node
    /// is the zone's last choice.
    ///
    /// Next hops that have just reported no free slot are skipped, so under overload a request goes
    /// straight to a queue and costs one Interest.
    #[inline]
    fn select_free_slot(&self, placement: Placement) -> Option<HopIndex> {
        self.select_free_replica(placement)
            .or_else(|| self.select_least_loaded(Locality::Direct, MAX_DIRECT_REFUSALS))
            .or_else(|| self.select_least_loaded(Locality::OtherZone, MAX_OTHER_ZONE_REFUSALS))
    }

    /// Selects the node that looks the identity up, and queues it if it is new.
    fn select_queue(&self) -> Option<HopIndex> {
        let replica = self.select_replica(|candidate| {
            self.is_usable(candidate)
                && candidate.1.get_health() == Health::Healthy
                && !self.is_reported_replica(candidate.0, InterestFlags::SUSPECTED)
        });
        let replica = replica.map(|replica| self.replace_slow_replica(replica));
        replica.or_else(|| {
            self.fib
                .iter_hops()
                .filter(|candidate| self.is_usable(candidate))
                .min_by_key(|&(index, hop)| {
                    // A sibling reaches the same nodes as this router, so it helps only if this
                    // router's own links have failed.
                    let (is_sibling, is_remote) = (
                        hop.locality == Locality::Sibling,
                        hop.locality != Locality::Direct,
                    );
                    (
                        hop.get_health(),
                        self.is_reported_replica(index, InterestFlags::SUSPECTED),
                        is_sibling,
                        is_remote,
                        self.compute_rank(hop),
                    )
                })
                .map(|(index, _)| index)
        })
    }

    #[inline]
    fn select_replica(&self, is_eligible: impl Fn(&Candidate<'a>) -> bool) -> Option<HopIndex> {
        let replicas = self.fib.get_replicas(get_shard(self.digest));
        replicas
            .iter()
            .map(|&index| (index, self.fib.get_hop(index)))
            .filter(is_eligible)
            .min_by_key(|(_, hop)| self.compute_rank(hop))
            .map(|(index, _)| index)
    }

    fn select_least_loaded(&self, locality: Locality, max_refusals: usize) -> Option<HopIndex> {
        if self.count_attempts(|attempt| {
            attempt.locality == locality && attempt.state == AttemptState::Busy
        }) >= max_refusals
        {
            return None;
        }
        self.fib
            .iter_hops()
            .filter(|candidate| candidate.1.locality == locality && self.may_have_slot(candidate))
            .min_by_key(|(_, hop)| {
                // Routers report no slots, so among them the rank alone decides.
                let free_slots = (locality == Locality::Direct)
                    .then(|| hop.get_free_slots(self.entry.target.class));
                (
                    hop.slowness.is_slow(self.now),
                    Reverse(free_slots),
                    self.compute_rank(hop),
                )
            })
            .map(|(index, _)| index)
    }

    /// Whether the hop has a route, and has neither failed this entry nor an Interest of it
    /// pending.
    #[inline]
    fn is_usable(&self, &(index, hop): &Candidate<'_>) -> bool {
        self.route.get_cost(index).is_some()
            && (hop.locality == Locality::Direct
                || matches!(self.entry.scope, Scope::Origin | Scope::Shed))
            && self.count_attempts(|attempt| {
                attempt.face == hop.face && attempt.state != AttemptState::Busy
            }) == 0
    }

    #[inline]
    fn may_have_slot(&self, candidate: &Candidate<'_>) -> bool {
        let hop = candidate.1;
        hop.get_health() == Health::Healthy
            && !hop.is_full(self.now, self.entry.target.class)
            && self.is_usable(candidate)
            && self.count_attempts(|attempt| attempt.face == hop.face) == 0
            && !self.is_reported_replica(candidate.0, InterestFlags::SPILLED)
    }

    #[inline]
    fn count_attempts(&self, predicate: impl Fn(&Attempt) -> bool) -> usize {
        self.attempts
            .iter()
            .filter(|attempt| predicate(attempt))
            .count()
    }

    /// The rendezvous weight of `hop` for this identity, from digest bytes that the shard does not
    /// use.
    #[inline]
    fn compute_rank(&self, hop: &NextHop) -> u64 {
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let identity_hash =
            u64::from_le_bytes(*self.digest.last_chunk().expect("a digest has 32 bytes"));
        let mixed = (identity_hash ^ hop.name_hash).wrapping_mul(MULTIPLIER);
        (mixed ^ mixed >> 32).wrapping_mul(MULTIPLIER)
    }
}
