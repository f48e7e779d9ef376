//! Lets `function retire` find the jobs that need a version, while no new one is accepted.

use std::time::Duration;

use nearfield_membership::ClusterMap;
use nearfield_wire::binding::{list_callees, strip_binding};
use nearfield_wire::{Identity, Time, format_name};
use serde::{Deserialize, Serialize};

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
    pub(crate) fn covers_identity(&self, identity: &Identity) -> bool {
        strip_binding(identity.as_ref().version) == self.version.as_bytes()
            && format_name(identity.as_ref().function) == self.function
            || self.is_callee_of(identity)
    }

    pub(crate) fn is_callee_of(&self, identity: &Identity) -> bool {
        list_callees(&String::from_utf8_lossy(identity.as_ref().version))
            .any(|callee| callee == (&self.function, &self.version))
    }
}

struct HeldLease {
    lease: RetirementLease,
    expiry: Time,
    /// A map has shown the version as retired.
    has_committed: bool,
}

#[derive(Default)]
pub(crate) struct RetirementLeases(Vec<HeldLease>);

impl RetirementLeases {
    /// Ends the leases of the versions that have been retired and then deployed again.
    pub fn handle_map_change(&mut self, map: &ClusterMap) {
        self.0.retain_mut(|held| {
            let is_published =
                (map.require_published(&held.lease.function, &held.lease.version)).is_ok();
            held.has_committed |= !is_published;
            !(held.has_committed && is_published)
        });
    }

    pub fn set_lease(&mut self, now: Time, lease: RetirementLease) {
        (self.0).retain(|held| held.lease.command_id != lease.command_id && now < held.expiry);
        self.0.push(HeldLease {
            expiry: now + Duration::from_millis(lease.duration_ms.into()),
            lease,
            has_committed: false,
        });
    }

    pub fn is_retiring(&self, now: Time, identity: &Identity) -> bool {
        (self.0.iter()).any(|held| now < held.expiry && held.lease.covers_identity(identity))
    }
}
