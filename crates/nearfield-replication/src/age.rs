//! What a replica knows of the [age counter](AgeCounter), from the controllers and from its peers.

use nearfield_membership::{AgeBounds, AgeCounter, ClusterMap};
use nearfield_wire::Time;
use serde::{Deserialize, Serialize};

/// Tells a peer that still has an expired outcome how far the
/// counter is. That peer may be cut off from the controllers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AgeNotice {
    pub counter: AgeCounter,
    /// The epoch of `counter` lasts at least until this version.
    pub map_version: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Age {
    /// The highest value of the map's epoch.
    committed: Option<AgeNotice>,
    bounds: Option<AgeBounds>,
    /// The version of the latest epoch that a peer has named.
    peer_epoch_version: u64,
}

impl Age {
    /// Returns a committed value that applies to the outcomes of every map version.
    #[cfg(feature = "simulation")]
    pub fn with_seconds(seconds: u64) -> Self {
        let epoch = nearfield_membership::MapPosition {
            cluster_id: Default::default(),
            version: 0,
            branch: Default::default(),
        };
        let counter = AgeCounter {
            epoch,
            seconds,
            doubtful_seconds: 0,
            reading_seconds: seconds,
        };
        let map_version = u64::MAX;
        Self {
            committed: Some(AgeNotice {
                counter,
                map_version,
            }),
            ..Self::default()
        }
    }

    pub fn set_map(&mut self, map: &ClusterMap) {
        let Some(counter) = map.get_age() else {
            return;
        };
        let map_version = map.get_version();
        let notice = AgeNotice {
            counter,
            map_version,
        };
        (self.committed).take_if(|committed| committed.counter.epoch != counter.epoch);
        self.committed.get_or_insert(notice);
        self.merge_notice(notice);
    }

    pub fn set_bounds(&mut self, bounds: AgeBounds) {
        self.bounds = Some(bounds);
        self.merge_notice(AgeNotice {
            counter: bounds.committed,
            map_version: 0,
        });
    }

    pub fn get_bounds(&self) -> Option<AgeBounds> {
        self.bounds
    }

    /// A value of another epoch may belong to longer retentions, or to another run of the counter.
    pub fn merge_notice(&mut self, notice: AgeNotice) {
        match &mut self.committed {
            Some(known) if known.counter.epoch == notice.counter.epoch => {
                known.counter = known.counter.merge_values(notice.counter);
                known.map_version = known.map_version.max(notice.map_version);
            }
            _ => {
                self.peer_epoch_version = self.peer_epoch_version.max(notice.counter.epoch.version)
            }
        }
    }

    pub fn get_notice(&self) -> Option<AgeNotice> {
        self.committed
    }

    /// Returns the committed value, by which outcomes expire.
    pub fn get_seconds(&self) -> Option<u64> {
        Some(self.committed?.counter.seconds)
    }

    /// Returns whether the committed value has reached `expires_at`, and applies to an outcome with
    /// `map_version`. A later version may be of a later epoch.
    pub fn is_due(&self, expires_at: u64, map_version: u64) -> bool {
        self.committed.is_some_and(|committed| {
            expires_at <= committed.counter.seconds && map_version <= committed.map_version
        })
    }

    /// Returns the highest value that the counter can have at `now`, by which outcomes are dated.
    pub fn compute_max_seconds(&self, now: Time) -> Option<u64> {
        Some((self.bounds?.compute_max_seconds(now)).max(self.get_seconds()?))
    }

    /// Returns whether a value that the controllers may have lost has reached `expires_at`.
    pub fn is_doubtful(&self, expires_at: u64) -> bool {
        (self.committed).is_some_and(|known| expires_at <= known.counter.doubtful_seconds)
    }

    /// Returns whether peers expire outcomes by values that this node cannot apply.
    pub fn has_missed_epoch(&self) -> bool {
        (self.committed).is_some_and(|known| known.counter.epoch.version < self.peer_epoch_version)
    }
}
