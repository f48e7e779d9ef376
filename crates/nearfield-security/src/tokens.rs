//! Bearer tokens and revocations, both JSON Web Tokens signed with the cluster's Ed25519 key.

use std::time::{SystemTime, UNIX_EPOCH};

use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use nearfield_wire::{FunctionName, Peer};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::SecurityError;

/// What the holder of a token may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// Call the functions under these name prefixes.
    Device(Vec<FunctionName>),
    /// Read metrics, status and the dashboard.
    Monitor,
    /// Call any function, read everything and administer.
    Admin,
}

/// The content of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    #[serde(rename = "sub")]
    pub name: String,
    pub access: Access,
    pub issued_unix_us: u64,
}

impl Grant {
    /// Returns the holder as the forwarder sees it. No token confers a node's role.
    pub fn to_peer(&self) -> Peer {
        let prefixes = match &self.access {
            Access::Device(prefixes) => Some(prefixes.clone()),
            Access::Monitor => Some(Vec::new()),
            Access::Admin => None,
        };
        Peer {
            prefixes,
            ..Peer::new_device(&self.name)
        }
    }
}

/// Starts the `revoked_name` of a node. No token's name contains a colon.
pub(crate) const NODE_NAME_PREFIX: &str = "node:";

/// Ends every token or certificate of `revoked_name` that was issued up to `revoked_unix_us`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Revocation {
    pub revoked_name: String,
    pub revoked_unix_us: u64,
}

pub struct TokenIssuer(EncodingKey);

impl TokenIssuer {
    pub(crate) fn from_pem(private_key: &str) -> Result<Self, SecurityError> {
        Ok(Self(EncodingKey::from_ed_pem(private_key.as_bytes())?))
    }

    pub fn issue_token(&self, name: &str, access: Access) -> Result<String, SecurityError> {
        self.sign(&Grant {
            name: validate_name(name)?,
            access,
            issued_unix_us: get_unix_us(),
        })
    }

    /// Signs a revocation of every token issued to `name` so far.
    pub fn issue_revocation(&self, name: &str) -> Result<String, SecurityError> {
        self.sign(&Revocation {
            revoked_name: validate_name(name)?,
            revoked_unix_us: get_unix_us(),
        })
    }

    pub(crate) fn issue_node_revocation(
        &self,
        name: &str,
        revoked_unix_us: u64,
    ) -> Result<String, SecurityError> {
        self.sign(&Revocation {
            revoked_name: format!("{NODE_NAME_PREFIX}{name}"),
            revoked_unix_us,
        })
    }

    fn sign(&self, claims: &impl Serialize) -> Result<String, SecurityError> {
        Ok(jsonwebtoken::encode(
            &Header::new(Algorithm::EdDSA),
            claims,
            &self.0,
        )?)
    }
}

fn validate_name(name: &str) -> Result<String, SecurityError> {
    let is_valid = (1..=64).contains(&name.len())
        && name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if is_valid {
        Ok(name.into())
    } else {
        Err(SecurityError::InvalidName(name.into()))
    }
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
        // A token ends by revocation, not by time, so a node's clock cannot lock devices out.
        let mut validation = Validation::new(Algorithm::EdDSA);
        validation.required_spec_claims.clear();
        Ok(Self {
            key: DecodingKey::from_ed_pem(public_key.as_bytes())?,
            validation,
        })
    }

    /// Checks the signature of `token`. [`RevocationList`](crate::RevocationList) checks the rest.
    pub fn verify_token(&self, token: &str) -> Result<Grant, SecurityError> {
        self.verify(token)
    }

    pub(crate) fn verify<T: DeserializeOwned>(&self, signed: &str) -> Result<T, SecurityError> {
        Ok(jsonwebtoken::decode(signed, &self.key, &self.validation)?.claims)
    }
}
