//! Bearer tokens and revocations, both JSON Web Tokens signed with the cluster's Ed25519 key.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use nearfield_wire::{FunctionName, Peer};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::security::SecurityError;

/// What the holder of a token may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// Call the functions under these name prefixes.
    Device(Vec<FunctionName>),
    /// Call any function from within another.
    Worker,
    /// Read metrics, status and the dashboard.
    Monitor,
    /// Call any function, read everything and administer.
    Admin,
}

/// The call options that need permission. An administrator has them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Rights {
    pub high_priority: bool,
    pub cancel_running: bool,
}

impl Rights {
    pub const ALL: Self = Self {
        high_priority: true,
        cancel_running: true,
    };
}

/// The content of a token, or of a client's certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    #[serde(rename = "sub")]
    pub name: String,
    pub access: Access,
    pub issued_unix_us: u64,
    /// The number of the latest revocation of `name` when this was issued.
    #[serde(default, skip_serializing_if = "is_default")]
    pub epoch: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub rights: Rights,
    #[serde(default, rename = "exp", skip_serializing_if = "is_default")]
    pub expiry_unix_seconds: Option<u64>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Grant {
    /// Creates the grant of a node, which ends with the node's certificates.
    pub(crate) fn for_node(name: &str, access: Access, issued_unix_us: u64) -> Self {
        Self {
            name: format!("{NODE_NAME_PREFIX}{name}"),
            access,
            issued_unix_us,
            epoch: 0,
            rights: Rights::default(),
            expiry_unix_seconds: None,
        }
    }

    /// Returns the holder as the forwarder sees it. No token confers a node's role.
    pub fn to_peer(&self) -> Peer {
        let (prefixes, rights) = match &self.access {
            Access::Device(prefixes) => (Some(prefixes.clone()), self.rights),
            Access::Worker => (None, self.rights),
            Access::Monitor => (Some(Vec::new()), Rights::default()),
            Access::Admin => (None, Rights::ALL),
        };
        Peer {
            prefixes,
            may_use_high_priority: rights.high_priority,
            may_cancel_running: rights.cancel_running,
            is_worker: self.access == Access::Worker,
            ..Peer::new_device(&self.name)
        }
    }

    /// Returns the time until the expiry, which is zero after it, or `None` if there is no expiry.
    pub fn get_remaining_lifetime(&self) -> Option<Duration> {
        let expiry = Duration::from_secs(self.expiry_unix_seconds?);
        Some(expiry.saturating_sub(Duration::from_micros(get_unix_us())))
    }
}

/// Starts the `revoked_name` of a node. No token's name contains a colon.
pub(crate) const NODE_NAME_PREFIX: &str = "node:";

/// Ends every token or certificate of `revoked_name` that was issued up to `revoked_unix_us`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Revocation {
    pub revoked_name: String,
    pub revoked_unix_us: u64,
    /// Instead ends those whose [`Grant::epoch`] is lower, whatever the clocks said. It is 0 for a
    /// node, and from release 0.3.0.
    #[serde(default)]
    pub epoch: u64,
}

pub(crate) fn get_unix_us() -> u64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_micros() as u64
}

pub struct TokenVerifier {
    key: DecodingKey,
    validation: Validation,
}

impl TokenVerifier {
    pub(crate) fn from_pem(public_key: &str) -> Result<Self, SecurityError> {
        let mut validation = Validation::new(Algorithm::EdDSA);
        validation.required_spec_claims.clear();
        // The revocation list checks the expiry, since it also ends open connections.
        validation.validate_exp = false;
        Ok(Self {
            key: DecodingKey::from_ed_pem(public_key.as_bytes())?,
            validation,
        })
    }

    /// Checks the signature of `token`. [`RevocationList`](crate::security::RevocationList) checks the rest.
    pub fn verify_token(&self, token: &str) -> Result<Grant, SecurityError> {
        self.verify(token)
    }

    pub(crate) fn verify<T: DeserializeOwned>(&self, signed: &str) -> Result<T, SecurityError> {
        Ok(jsonwebtoken::decode(signed, &self.key, &self.validation)?.claims)
    }
}
