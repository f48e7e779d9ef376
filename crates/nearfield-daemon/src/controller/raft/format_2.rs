//! Reads the state file of releases 0.4.0 to 0.6.0, which differs only in its maps and commands.

use nearfield_membership::migration::{migrate_json, released};
use nearfield_membership::{ClusterMap, Command};
use serde_json::Value;

use super::state_file::RaftState;

pub fn decode_state(json: &[u8]) -> serde_json::Result<RaftState> {
    let mut state: Value = serde_json::from_slice(json)?;
    if let Some(map) = state
        .pointer_mut("/snapshot/1")
        .filter(|map| !map.is_null())
    {
        migrate_json::<released::ClusterMap, ClusterMap>(map)?;
    }
    let entries = state.get_mut("entries").and_then(Value::as_object_mut);
    for (_, entry) in entries.into_iter().flatten() {
        if let Some(command) = entry.pointer_mut("/payload/Normal") {
            migrate_json::<released::Command, Command>(command)?;
        }
    }
    serde_json::from_value(state)
}
