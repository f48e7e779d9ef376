//! The request and response of `POST /v1/admin/inspect`, which every compute node serves.

use nearfield_wire::{IdentityRef, format_name};
use serde::{Deserialize, Serialize};

pub const INSPECT_PATH: &str = "/v1/admin/inspect";
/// `POST` of a [`ContentRequest`] returns the bytes of the node's copy of a result.
pub const CONTENT_PATH: &str = "/v1/admin/content";
/// Clears the saved failure of the identity in an [`InspectRequest`].
pub const RESET_PATH: &str = "/v1/admin/reset";
/// The only refusal of a reset that leaves no failure. Every release sends this text.
pub const HAS_RESULT_MESSAGE: &str = "the request has a saved result, which is never cleared";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InspectRequest {
    pub function: String,
    /// Defaults to the version that a call gets: the active one, or a canary.
    pub version: Option<String>,
    /// The identity's parameter bytes (canonical CBOR, or the reference to them), in hex.
    pub params_hex: String,
}

impl InspectRequest {
    pub fn from_identity(identity: IdentityRef) -> Self {
        Self {
            function: format_name(identity.function),
            version: Some(String::from_utf8_lossy(identity.version).into()),
            params_hex: hex::encode(identity.params),
        }
    }

    pub fn new(request: &nearfield_client::Request, version: Option<String>) -> Self {
        Self {
            function: request.get_function().to_string(),
            version,
            params_hex: request.with_wire_params(|params| hex::encode(params)),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContentRequest {
    pub identity: InspectRequest,
    /// That of an [`OutcomeSummary`] which two replicas have reported. Another copy may be unconfirmed.
    pub ballot: String,
}

/// One node's local view of an identity. Producing it changes nothing and contacts no other node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Inspection {
    pub version: String,
    pub shard: u16,
    /// Names of the shard's replicas in this node's cluster map.
    pub replicas: Vec<String>,
    /// `None` unless this node is a caught-up replica of the shard.
    pub record: Option<ReplicaRecord>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplicaRecord {
    pub grants: Vec<GrantSummary>,
    /// The highest attempt number that this replica knows of, or 0.
    pub attempts: u32,
    pub outcome: Option<OutcomeSummary>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct GrantSummary {
    /// The holder's node name, or its incarnation if the map no longer names it.
    pub holder: String,
    pub holder_is_alive: bool,
    pub attempt: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct OutcomeSummary {
    /// `result`, `function-error`, `worker-crash` or `reset`.
    pub kind: String,
    /// Equal on two replicas exactly when they stored the outcome under one ballot.
    pub ballot: String,
    /// Length of a result.
    pub size_bytes: u64,
    /// The error message of a failure.
    pub message: Option<String>,
    /// How long after its save the outcome expires, if it does.
    pub retention_seconds: Option<u64>,
}
