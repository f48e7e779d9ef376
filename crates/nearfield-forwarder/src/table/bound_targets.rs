//! The targets whose versions an edge router has bound to their callees' versions.

use std::collections::BTreeMap;
use std::rc::Rc;

use nearfield_wire::Time;

use super::target::Target;

/// By route index and bound version. Only canaries multiply the entries.
#[derive(Debug, Default)]
pub struct BoundTargets(BTreeMap<(Option<usize>, String), Rc<Target>>);

impl BoundTargets {
    /// Returns the target that is `own_target` under the bound `version`.
    pub fn find_or_add(&mut self, own_target: &Target, version: String) -> Rc<Target> {
        let entry = self.0.entry((own_target.route_index, version));
        let target = entry.or_insert_with_key(|(_, version)| own_target.with_version(version));
        if target.class != own_target.class {
            *target = own_target.with_version(&target.qualified_version);
        }
        target.clone()
    }

    /// Any function may be a callee, so each activation supersedes every binding.
    pub fn supersede_all(&mut self, superseded_at: Time) {
        for target in std::mem::take(&mut self.0).into_values() {
            target.superseded_at.set(superseded_at);
        }
    }
}
