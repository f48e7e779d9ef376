//! Raises the map's protocol version once every compute node and controller has been upgraded.

use std::collections::BTreeMap;

use nearfield_wire::limits::PROTOCOL_VERSION;

use crate::map::{ClusterMap, Draft, NodeState};

#[derive(Clone, Debug)]
pub(super) struct ProtocolVersions {
    pub own_version: u32,
    /// The version in the latest handshake of each peer, by name.
    pub peer_versions: BTreeMap<String, u32>,
}

impl Default for ProtocolVersions {
    fn default() -> Self {
        Self {
            own_version: PROTOCOL_VERSION,
            peer_versions: BTreeMap::new(),
        }
    }
}

impl ProtocolVersions {
    /// A node that is down counts as not upgraded, until an operator removes it.
    pub fn plan_version(&self, draft: &mut Draft) {
        let map = draft.get_base();
        if self.own_version <= map.get_protocol_version() {
            return;
        }
        let get_version = |name: &String| self.peer_versions.get(name).copied();
        let nodes = (draft.get_nodes().iter())
            .filter(|node| node.state == NodeState::Member || !node.records.is_empty());
        let mut versions = Vec::from_iter(nodes.map(|node| get_version(&node.name)));
        let mut controller_versions =
            Vec::from_iter(draft.get_controllers().addresses.keys().map(get_version));
        // The one controller without a handshake is this one.
        if let Some(own_entry) = controller_versions.iter_mut().find(|entry| entry.is_none()) {
            *own_entry = Some(self.own_version);
        }
        versions.append(&mut controller_versions);
        if let Some(Some(lowest)) = versions.into_iter().min() {
            draft.raise_protocol_version(lowest.min(self.own_version));
        }
    }

    /// Returns why the peer `name` must not act on `map`, if it runs too early a release.
    pub fn describe_outdated_peer(&self, name: &str, map: &ClusterMap) -> Option<String> {
        let (version, required) = (*self.peer_versions.get(name)?, map.get_protocol_version());
        (version < required).then(|| {
            format!(
                "{name} supports protocol version {version}, but the cluster has moved to version {required}; upgrade {name}"
            )
        })
    }
}
