//! Keeps a longer retention from reviving outcomes that have expired.
//!
//! A replica that was down may hold a result whose request has run again, and whose successor has
//! expired too. So the map version that lengthens a retention also deletes what has expired by then.

use std::sync::Arc;
use std::time::Duration;

use nearfield_wire::{OutcomeClass, Selector};

use crate::map::{Draft, FunctionVersion};
use crate::rules::Rule;

/// Deletes what has expired by `age_seconds` under each retention that `draft` lengthens. Returns
/// whether it lengthens any.
pub(super) fn plan_cutoffs(age_seconds: u64, draft: &mut Draft) -> bool {
    let mut lengthens_retention = false;
    for (name, previous) in draft.get_base().get_functions() {
        let current = Arc::clone(&draft.get_functions()[name]);
        if Arc::ptr_eq(&current, previous) {
            continue;
        }
        for version in current.iter_lengthened_versions(previous) {
            lengthens_retention = true;
            if Rule::LengtheningDeletesExpired.is_enforced() {
                select_expired_outcomes(age_seconds, name, version)
                    .for_each(|selector| draft.add_deletion(selector));
            }
        }
    }
    lengthens_retention
}

fn select_expired_outcomes(
    age_seconds: u64,
    name: &str,
    version: &FunctionVersion,
) -> impl Iterator<Item = Selector> {
    let classes = [
        OutcomeClass::Results,
        OutcomeClass::Errors,
        OutcomeClass::Attempts,
    ];
    (classes.into_iter().zip(version.get_retentions())).filter_map(move |(class, retention)| {
        let cutoff = Duration::from_secs(age_seconds).checked_sub(retention)?;
        Some(Selector {
            saved_before: Some(cutoff.as_secs()),
            ..Selector::for_version(name.parse().ok()?, &version.version, Some(class))
        })
    })
}
