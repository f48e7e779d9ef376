//! Supplies compute nodes with blobs, from devices or from an edge router's blob store.

mod cache;
mod relay;

pub use self::cache::Inputs;
pub use self::relay::BlobRelay;
