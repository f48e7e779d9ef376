//! Lets `function retire` find the jobs that need a version, while no new one is accepted.

use std::time::Duration;

use nearfield_replication::Storage;
use nearfield_wire::binding::{list_callees, strip_binding};
use nearfield_wire::{Identity, Key, Time, format_name};
use serde::{Deserialize, Serialize};

use super::Executor;

/// One command's request to accept no job that needs a version. It replaces that command's last one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetirementLease {
    pub command_id: u64,
    pub function: String,
    pub version: String,
    /// Zero releases the lease.
    pub duration_ms: u32,
    /// Also asks for the pending requests whose bindings name the version.
    #[serde(default)]
    pub lists_callers: bool,
}

impl RetirementLease {
    fn covers_identity(&self, identity: &Identity) -> bool {
        strip_binding(identity.as_ref().version) == self.version.as_bytes()
            && format_name(identity.as_ref().function) == self.function
            || self.is_callee_of(identity)
    }

    fn is_callee_of(&self, identity: &Identity) -> bool {
        list_callees(&String::from_utf8_lossy(identity.as_ref().version))
            .any(|callee| callee == (&self.function, &self.version))
    }
}

pub(super) struct HeldLease {
    lease: RetirementLease,
    expiry: Time,
    /// A map has shown the version as retired.
    has_committed: bool,
}

impl<S: Storage> Executor<S> {
    /// Ends the leases of the versions that have been retired and then deployed again.
    pub(super) fn update_retirement_leases(&mut self) {
        let map = self.engine.get_map();
        self.retirement_leases.retain_mut(|held| {
            let is_published =
                (map.require_published(&held.lease.function, &held.lease.version)).is_ok();
            held.has_committed |= !is_published;
            !(held.has_committed && is_published)
        });
    }

    /// Returns the keys of this node's submissions that run or call the version of `lease`, and of
    /// the requests that it asks for.
    pub fn set_retirement_lease(&mut self, now: Time, lease: RetirementLease) -> Vec<Key> {
        let submissions = (self.submissions.iter_submissions())
            .filter(|submission| lease.covers_identity(&submission.description.identity));
        let callers = (self.jobs.iter_jobs())
            .filter(|(_, job)| lease.lists_callers && lease.is_callee_of(&job.identity));
        let keys = (submissions.map(|submission| submission.key))
            .chain(callers.map(|(key, _)| key))
            .collect();
        (self.retirement_leases)
            .retain(|held| held.lease.command_id != lease.command_id && now < held.expiry);
        let expiry = now + Duration::from_millis(lease.duration_ms.into());
        self.retirement_leases.push(HeldLease {
            lease,
            expiry,
            has_committed: false,
        });
        keys
    }

    pub(super) fn is_retiring(&self, now: Time, identity: &Identity) -> bool {
        (self.retirement_leases.iter())
            .any(|held| now < held.expiry && held.lease.covers_identity(identity))
    }
}
