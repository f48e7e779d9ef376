//! Selection of an entry's next hop. A choice affects only speed: claims decide who runs.

use nearfield_wire::link::FunctionClass;
use nearfield_wire::{InterestFlags, Role, Sha256Digest, get_shard};

use crate::table::entry::{Entry, Scope};
use crate::table::fib::Fib;
use crate::table::next_hop::{Health, HopIndex, Locality, NextHop};
use crate::table::route::FULL_SHARE;

/// Next hops that may refuse an entry before its waiters are told.
const MAX_REFUSALS: usize = 4;

/// What counts against a next hop, most serious first. The default is a replica with no penalty.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct Penalties {
    health: Health,
    /// A sibling reaches the same nodes, so it helps only if this router's own links have failed.
    is_sibling: bool,
    /// It is a router where a compute node is preferred, or the reverse.
    is_second_tier: bool,
    /// The identity is outside the share that its reported delay leaves it.
    is_outside_share: bool,
    cost: u8,
    is_not_replica: bool,
}

/// Selects the best next hop for `entry` among those that `is_eligible` accepts and the entry has not
/// used. Ties are broken by rendezvous hashing, so that identical requests meet.
#[inline]
pub fn select_next_hop(
    role: Role,
    fib: &Fib,
    entry: &Entry,
    digest: &Sha256Digest,
    is_eligible: impl Fn(&NextHop) -> bool,
) -> Option<HopIndex> {
    let route = fib.get_route(&entry.target)?;
    let out_records = entry.get_out_records();
    let refusal_count = out_records.iter().filter(|old| old.is_refused).count();
    // The origin zone retries, so retries after a crossing would multiply its Interests.
    if refusal_count >= MAX_REFUSALS || (refusal_count > 0 && entry.scope == Scope::Crossed) {
        return None;
    }
    // The cause of a refusal often affects the whole zone. A zone router merges the transfers and
    // the progress of long functions.
    let prefers_router =
        refusal_count > 0 || (role == Role::Edge && entry.target.class == FunctionClass::Long);
    let replicas = fib.get_replicas(get_shard(digest));
    let evaluate_hop = |index: HopIndex| {
        let (hop, cost) = (fib.get_hop(index), route.get_cost(index)?);
        let is_node = hop.locality == Locality::Direct;
        let is_in_scope = is_node || entry.scope != Scope::Crossed;
        if !is_in_scope || !is_eligible(hop) || entry.has_used_face(hop.face) {
            return None;
        }
        let share = match entry.may_start_work() {
            true => route.get_share(index),
            false => FULL_SHARE,
        };
        let is_replica = replicas.contains(&index);
        let is_avoided = share == 0 || (is_replica && entry.is_replica_suspected());
        let rank = compute_rank(digest, hop, replicas.is_empty() && is_node);
        let penalties = Penalties {
            health: match hop.get_health() {
                Health::Healthy if is_avoided => Health::Unavailable,
                health => health,
            },
            is_sibling: hop.locality == Locality::Sibling,
            is_second_tier: is_node == prefers_router,
            is_outside_share: rank as u8 > share,
            cost,
            is_not_replica: !is_replica,
        };
        Some((penalties, rank, index))
    };
    let best_replica = replicas.iter().copied().filter_map(evaluate_hop).min();
    let best = best_replica
        .filter(|(penalties, ..)| *penalties == Penalties::default())
        .or_else(|| (fib.iter_hops().filter_map(|(index, _)| evaluate_hop(index))).min());
    best.map(|(.., index)| index)
}

/// Returns whether an edge router asks its zone router to avoid the replica of the identity `digest`.
pub fn get_replica_hint(fib: &Fib, entry: &Entry, digest: &Sha256Digest) -> InterestFlags {
    let replicas = fib.get_replicas(get_shard(digest)).iter();
    let mut replicas = replicas.map(|&index| fib.get_hop(index));
    match replicas.any(|hop| hop.silence.is_suspected() || entry.has_used_face(hop.face)) {
        true => InterestFlags::SUSPECTED,
        false => InterestFlags::empty(),
    }
}

/// The rendezvous weight of `hop` for an identity, from digest bytes that the shard does not use.
///
/// With `is_per_shard`, a shard's identities rank the hops alike. A node that executes without being a
/// replica then needs links to the replicas of its few shards only. See `journal/scale.md`.
#[inline]
fn compute_rank(digest: &Sha256Digest, hop: &NextHop, is_per_shard: bool) -> u64 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let mix = |value: u64| {
        let mixed = (value ^ hop.name_hash).wrapping_mul(MULTIPLIER);
        (mixed ^ mixed >> 32).wrapping_mul(MULTIPLIER)
    };
    let identity_hash = u64::from_le_bytes(*digest.last_chunk().expect("a digest has 32 bytes"));
    match is_per_shard {
        // The low byte decides whether an identity is within a share.
        true => mix(get_shard(digest).into()) & !0xff | mix(identity_hash) & 0xff,
        false => mix(identity_hash),
    }
}
