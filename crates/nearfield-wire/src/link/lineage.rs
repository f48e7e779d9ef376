//! Tells routes of one history of the cluster map from routes of two forks.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::FunctionRoute;

/// The first map version and the random branch identifier of each term of leadership that a route's
/// epoch descends from, in ascending order. Old terms may be missing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RouteLineage(Arc<[(u64, u64)]>);

impl RouteLineage {
    /// Returns the branch of the map version `epoch`, or `None` if the lineage starts after it.
    pub fn find_branch(&self, epoch: u64) -> Option<u64> {
        let index = self.0.partition_point(|(start, _)| *start <= epoch);
        Some(self.0[index.checked_sub(1)?].1)
    }
}

impl From<Vec<(u64, u64)>> for RouteLineage {
    fn from(terms: Vec<(u64, u64)>) -> Self {
        Self(terms.into())
    }
}

impl FunctionRoute {
    /// Returns whether the lineages prove that neither route's epoch descends from the other's.
    pub fn is_forked_from(&self, other: &Self) -> bool {
        let epoch = self.epoch.min(other.epoch);
        let [own_branch, other_branch] =
            [self, other].map(|route| route.lineage.find_branch(epoch));
        (own_branch.zip(other_branch)).is_some_and(|(own, other)| own != other)
    }
}

/// Encodes each route with its lineage, unless the previous route has the same one.
pub(super) fn serialize<S: Serializer>(
    routes: &[FunctionRoute],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut previous = None;
    let entries = routes.iter().map(|route| {
        let is_changed = previous.replace(&route.lineage) != Some(&route.lineage);
        (is_changed.then_some(&*route.lineage.0), route)
    });
    Vec::from_iter(entries).serialize(serializer)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<FunctionRoute>, D::Error> {
    let entries = Vec::<(Option<Vec<_>>, FunctionRoute)>::deserialize(deserializer)?;
    let mut lineage = RouteLineage::default();
    let routes = entries.into_iter().map(|(terms, mut route)| {
        if let Some(terms) = terms {
            lineage = terms.into();
        }
        route.lineage = lineage.clone();
        route
    });
    Ok(routes.collect())
}
