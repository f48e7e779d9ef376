//! The identity of a request: function name, version and canonical parameter bytes.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};

use crate::format_name;
use crate::limits::SHARD_COUNT;
use crate::tlv::{self, types};

pub type Sha256Digest = [u8; 32];

/// A shard index, below [`SHARD_COUNT`].
pub type Shard = u16;

pub fn compute_sha256(bytes: &[u8]) -> Sha256Digest {
    Sha256::digest(bytes).into()
}

/// Computes the name digest of an unsigned Interest whose ApplicationParameters are `params`.
pub fn compute_parameters_digest(params: &[u8]) -> Sha256Digest {
    let mut hasher = Sha256::new();
    hash_element(&mut hasher, types::APPLICATION_PARAMETERS, params);
    hasher.finalize().into()
}

fn hash_element(hasher: &mut Sha256, tlv_type: u64, value: &[u8]) {
    tlv::emit_header(tlv_type, value.len(), |bytes| hasher.update(bytes));
    hasher.update(value);
}

/// Returns the shard of the identities whose name ends in `parameters_digest`.
#[inline]
pub fn get_shard(parameters_digest: &Sha256Digest) -> Shard {
    u16::from_be_bytes([parameters_digest[0], parameters_digest[1]]) % SHARD_COUNT as Shard
}

/// A borrowed identity. Equality compares every byte of all three fields.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IdentityRef<'a> {
    /// Encoded name components.
    #[serde(serialize_with = "serialize_bytes")]
    pub function: &'a [u8],
    #[serde(serialize_with = "serialize_bytes")]
    pub version: &'a [u8],
    /// A canonical CBOR map, or an encoded [`BlobReference`] to one that is too large to inline.
    #[serde(serialize_with = "serialize_bytes")]
    pub params: &'a [u8],
}

fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl IdentityRef<'_> {
    pub fn compute_key(self) -> Key {
        Key::from_name(
            self.function,
            self.version,
            &compute_parameters_digest(self.params),
        )
    }

    /// Returns the reference that stands for the parameters, if they are not inline.
    pub fn get_params_reference(self) -> Option<BlobReference> {
        BlobReference::decode(self.params)
    }

    /// Computes the SHA-256 of the bare canonical parameters, whether inline or referenced.
    pub fn compute_params_sha256(self) -> Sha256Digest {
        self.get_params_reference()
            .map_or_else(|| compute_sha256(self.params), |reference| reference.sha256)
    }

    pub fn to_identity(self) -> Identity {
        let version_start = self.function.len();
        let params_start = version_start + self.version.len();
        let mut bytes: Arc<[u8]> =
            std::iter::repeat_n(0, params_start + self.params.len()).collect();
        let target = Arc::get_mut(&mut bytes).expect("a new Arc has one owner");
        target[..version_start].copy_from_slice(self.function);
        target[version_start..params_start].copy_from_slice(self.version);
        target[params_start..].copy_from_slice(self.params);
        Identity {
            bytes,
            version_start: version_start as u32,
            params_start: params_start as u32,
        }
    }
}

impl fmt::Debug for IdentityRef<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}/{}/{}",
            format_name(self.function),
            self.version.escape_ascii(),
            hex::encode(self.compute_params_sha256())
        )
    }
}

/// An owned identity in one shared allocation. Cloning it is cheap.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Identity {
    bytes: Arc<[u8]>,
    version_start: u32,
    params_start: u32,
}

impl Identity {
    /// Returns the same request of another version.
    pub fn with_version(&self, version: &[u8]) -> Self {
        let identity = IdentityRef {
            version,
            ..self.as_ref()
        };
        identity.to_identity()
    }

    #[inline]
    pub fn as_ref(&self) -> IdentityRef<'_> {
        let (name, params) = self.bytes.split_at(self.params_start as usize);
        let (function, version) = name.split_at(self.version_start as usize);
        IdentityRef {
            function,
            version,
            params,
        }
    }

    pub fn compute_key(&self) -> Key {
        self.as_ref().compute_key()
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_ref().fmt(formatter)
    }
}

impl Serialize for Identity {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.as_ref().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Identity {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        IdentityRef::deserialize(deserializer).map(IdentityRef::to_identity)
    }
}

/// The storage key of an identity: its shard in two big-endian bytes, then 240 bits of SHA-256.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Key(pub [u8; 32]);

/// Byte order, compared as integers because the derived comparison calls `memcmp`.
impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let [left, right] = [self, other].map(|key| {
            key.0
                .as_chunks()
                .0
                .iter()
                .map(|word| u64::from_be_bytes(*word))
        });
        left.cmp(right)
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Key {
    pub(crate) fn from_name(
        function: &[u8],
        version: &[u8],
        parameters_digest: &Sha256Digest,
    ) -> Self {
        let mut hasher = Sha256::new();
        hash_element(&mut hasher, types::NAME, function);
        hash_element(&mut hasher, types::FUNCTION_VERSION, version);
        hasher.update(parameters_digest);
        let mut key: [u8; 32] = hasher.finalize().into();
        key[..2].copy_from_slice(&get_shard(parameters_digest).to_be_bytes());
        Self(key)
    }

    #[inline]
    pub fn get_shard(&self) -> Shard {
        get_shard(&self.0)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..8]))
    }
}

/// The SHA-256 and length of bytes that travel apart from their packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobReference {
    pub sha256: Sha256Digest,
    pub length: u32,
}

impl BlobReference {
    /// The CBOR headers of a two-element array and of a 32-byte string.
    const DIGEST_HEADER: [u8; 3] = [0x82, 0x58, 32];
    /// The CBOR header of a four-byte integer.
    const LENGTH_HEADER: u8 = 0x1a;

    pub fn from_content(content: &[u8]) -> Self {
        Self {
            sha256: compute_sha256(content),
            length: u32::try_from(content.len()).unwrap_or(u32::MAX),
        }
    }

    /// Encodes the CBOR array `[sha256, length]`, which no parameter map can equal.
    pub fn encode(&self) -> [u8; 40] {
        let mut bytes = [0; 40];
        bytes[..3].copy_from_slice(&Self::DIGEST_HEADER);
        bytes[3..35].copy_from_slice(&self.sha256);
        bytes[35] = Self::LENGTH_HEADER;
        bytes[36..].copy_from_slice(&self.length.to_be_bytes());
        bytes
    }

    /// Accepts exactly the output of [`encode`](Self::encode).
    #[inline]
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (sha256, rest) = bytes
            .strip_prefix(&Self::DIGEST_HEADER)?
            .split_first_chunk()?;
        let length = rest.strip_prefix(&[Self::LENGTH_HEADER])?.try_into().ok()?;
        Some(Self {
            sha256: *sha256,
            length: u32::from_be_bytes(length),
        })
    }
}
