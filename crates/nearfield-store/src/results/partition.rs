//! Decides which results share a file: those that will probably end together.

use std::hash::BuildHasher;

use nearfield_replication::{DiscardRules, ResultGroup};
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

/// No merge takes a file of this length. An import holds this much in memory, and a merge twice as much.
pub(super) const FULL_FILE_BYTES: u64 = 16 << 20;
/// A version with this many bytes in one flush or merge gets a file of its own.
const OWN_FILE_BYTES: u64 = 4 << 20;
/// Smaller versions are divided among this many files, which bounds the groups in each footer.
const BUCKET_COUNT: u64 = 16;
/// The number of periods that covers any retention. Older results of a flush have ended.
const MAX_PERIOD_COUNT: u64 = 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Versions {
    Any,
    Bucket(u64),
    /// The hash of the function and the version.
    Single(u64),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Partition {
    /// The base-2 logarithm of a period's seconds, unless the results never expire.
    period_bits: Option<u32>,
    period: u64,
    versions: Versions,
}

impl Partition {
    /// Returns the partition of each of `groups`, which have their lengths, in its latest period.
    pub fn assign_groups(groups: &[(ResultGroup, u64)], rules: &DiscardRules) -> Vec<Self> {
        let period_bits = Vec::from_iter(
            groups
                .iter()
                .map(|(group, _)| get_period_bits(group, rules)),
        );
        let mut classes = hashbrown::HashMap::<_, (u64, u64)>::new();
        for ((group, length), bits) in groups.iter().zip(&period_bits) {
            let (class_length, saved_at) = classes.entry(*bits).or_default();
            *class_length += length;
            *saved_at = group.max_saved_at.max(*saved_at);
        }
        let assign_group = |((group, length), period_bits): (&(_, u64), Option<u32>)| {
            let (class_length, saved_at) = classes[&period_bits];
            let versions = match hash_version(group) {
                hash if *length >= OWN_FILE_BYTES => Versions::Single(hash),
                hash if class_length >= FULL_FILE_BYTES => Versions::Bucket(hash % BUCKET_COUNT),
                _ => Versions::Any,
            };
            Self::new(period_bits, saved_at, versions)
        };
        groups.iter().zip(period_bits).map(assign_group).collect()
    }

    /// Returns the partition of a file with `groups`, of which it has at least one.
    pub fn classify_file(groups: &[(ResultGroup, u64)], rules: &DiscardRules) -> Self {
        let mut buckets = groups
            .iter()
            .map(|(group, _)| hash_version(group) % BUCKET_COUNT);
        let versions = match (groups, itertools::Itertools::all_equal_value(&mut buckets)) {
            ([(group, OWN_FILE_BYTES..)], _) => Versions::Single(hash_version(group)),
            (_, Ok(bucket)) => Versions::Bucket(bucket),
            _ => Versions::Any,
        };
        let period_bits = groups
            .iter()
            .filter_map(|(group, _)| get_period_bits(group, rules));
        let saved_at = groups.iter().map(|(group, _)| group.max_saved_at).max();
        Self::new(period_bits.min(), saved_at.unwrap_or_default(), versions)
    }

    /// Returns the partition of an earlier result of the same group.
    pub fn with_date(self, saved_at: u64) -> Self {
        let period = Self::new(self.period_bits, saved_at, self.versions).period;
        Self {
            period: period.max(self.period.saturating_sub(MAX_PERIOD_COUNT)),
            ..self
        }
    }

    fn new(period_bits: Option<u32>, saved_at: u64, versions: Versions) -> Self {
        Self {
            period_bits,
            period: period_bits.map_or(0, |bits| saved_at >> bits),
            versions,
        }
    }
}

fn get_period_bits(group: &ResultGroup, rules: &DiscardRules) -> Option<u32> {
    rules.get_max_span(group).map(u64::ilog2)
}

fn hash_version(group: &ResultGroup) -> u64 {
    Xxh3DefaultBuilder.hash_one((&group.function, &group.version))
}
