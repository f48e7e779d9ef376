//! A byte-bounded cache of results.
//!
//! Records are appended to a circular log, which evicts the oldest by overwriting it. A
//! set-associative index points into the log and needs no deletion: a position that has been
//! overwritten is recognized by its age. An insertion therefore allocates nothing and touches one
//! index cache line.

use std::collections::VecDeque;

use bytes::Bytes;
use nearfield_wire::{BlobReference, IdentityRef, Sha256Digest, Time};

use super::prefetch::prefetch_value;

/// An index slot holds a 16-bit tag above a log position, which counts bytes modulo 2^48.
const POSITION_BITS: u32 = 48;
const POSITION_MASK: u64 = (1 << POSITION_BITS) - 1;
/// The log bytes per index bucket: eight slots for about four typical records.
const LOG_BYTES_PER_BUCKET: usize = 2048;
/// The expiry time, five field lengths and the flag `is_reference`.
const HEADER_BYTES: usize = 8 + 5 * 2 + 1;

/// The bytes of a result.
#[derive(Clone, Copy, Debug)]
pub enum ResultContent<'a> {
    Inline(&'a [u8]),
    /// A result that nodes and native devices pull by its SHA-256.
    Large(&'a Sha256Digest, &'a Bytes),
    /// The encoded [`BlobReference`] of a result whose bytes the requester does not need.
    Omitted(&'a [u8]),
}

impl ResultContent<'_> {
    pub fn to_blob_reference(self) -> BlobReference {
        match self {
            Self::Inline(bytes) => BlobReference::from_content(bytes),
            Self::Large(&sha256, bytes) => BlobReference {
                sha256,
                length: bytes.len() as u32,
            },
            Self::Omitted(encoded) => {
                BlobReference::decode(encoded).expect("this router has encoded it")
            }
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Bucket([u64; 8]);

struct Record<'a> {
    expiry: Time,
    identity: IdentityRef<'a>,
    /// The result, or its encoded [`BlobReference`] if `is_reference`.
    content: &'a [u8],
    /// The node that ran the function or read the stored result.
    node: &'a str,
    is_reference: bool,
    length: usize,
}

#[derive(Debug)]
pub struct ContentStore {
    log: Vec<u8>,
    /// The position of the next record.
    head: u64,
    buckets: Vec<Bucket>,
    /// From least to most recently used. They may total as many bytes as the log.
    large_results: VecDeque<(Sha256Digest, Bytes)>,
    large_bytes: usize,
}

impl ContentStore {
    /// Gives half of `capacity_bytes` to the log and half to large results.
    pub fn new(capacity_bytes: usize) -> Self {
        let log_bytes = (capacity_bytes / 2).max(1);
        Self {
            log: vec![0; log_bytes],
            // Starting two laps in makes the zero of an unused slot an overwritten position.
            head: 2 * log_bytes as u64,
            buckets: vec![
                Bucket::default();
                (log_bytes / LOG_BYTES_PER_BUCKET).next_power_of_two()
            ],
            large_results: VecDeque::new(),
            large_bytes: 0,
        }
    }

    /// Keeps the log's memory, since the page faults of a new one would stall the event loop.
    pub fn clear(&mut self) {
        self.head = 2 * self.log.len() as u64;
        self.buckets.fill(Bucket::default());
        self.large_results.clear();
        self.large_bytes = 0;
    }

    pub fn get_used_bytes(&self) -> u64 {
        let log_bytes = self.log.len() as u64;
        (self.head - 2 * log_bytes).min(log_bytes) + self.large_bytes as u64
    }

    /// Starts loading the index bucket that a lookup or insertion of `short_hash` reads.
    #[inline]
    pub fn prefetch_bucket(&self, short_hash: u32) {
        prefetch_value(&self.buckets[self.split_hash(short_hash).0]);
    }

    /// Returns the result, the node that it came from, and its expiry. The short hash only locates
    /// candidates; every byte of the identity decides.
    #[inline]
    pub fn find(
        &mut self,
        now: Time,
        short_hash: u32,
        identity: IdentityRef<'_>,
        needs_content: bool,
    ) -> Option<(ResultContent<'_>, &str, Time)> {
        let (bucket_index, tag) = self.split_hash(short_hash);
        let slots = &self.buckets[bucket_index].0;
        let (way, age, length) = slots.iter().enumerate().find_map(|(way, &slot)| {
            let age = self.get_age(slot);
            if slot & !POSITION_MASK != tag || age > self.log.len() as u64 {
                return None;
            }
            let record = read_record(&self.log, self.get_offset(slot));
            let is_usable = || {
                !(needs_content && record.is_reference)
                    || self.find_large_result(record.content).is_some()
            };
            (record.identity == identity && now < record.expiry && is_usable()).then_some((
                way,
                age,
                record.length,
            ))
        })?;
        let mut offset = self.get_offset(slots[way]);
        // Copying a record from the older half to the head approximates LRU.
        if age > self.log.len() as u64 / 2 {
            let position = self.allocate_record(length);
            let old_offset = std::mem::replace(&mut offset, self.get_offset(position));
            self.log
                .copy_within(old_offset..old_offset + length, offset);
            self.buckets[bucket_index].0[way] = tag | position;
        }
        let record = read_record(&self.log, offset);
        if !(needs_content && record.is_reference) {
            let content = match record.is_reference {
                true => ResultContent::Omitted(record.content),
                false => ResultContent::Inline(record.content),
            };
            return Some((content, record.node, record.expiry));
        }
        let index = self.find_large_result(record.content)?;
        let large_result = self.large_results.remove(index)?;
        self.large_results.push_back(large_result);
        self.large_results.back().map(|(digest, bytes)| {
            (
                ResultContent::Large(digest, bytes),
                record.node,
                record.expiry,
            )
        })
    }

    fn find_large_result(&self, encoded_reference: &[u8]) -> Option<usize> {
        let sha256 = BlobReference::decode(encoded_reference)?.sha256;
        (self.large_results.iter()).position(|(digest, _)| *digest == sha256)
    }

    /// Caches a result until `expiry`, unless it is too large for the store.
    #[inline]
    pub fn insert(
        &mut self,
        short_hash: u32,
        identity: IdentityRef<'_>,
        content: ResultContent<'_>,
        node: &str,
        expiry: Time,
    ) {
        let encoded_reference;
        let (content, is_reference) = match content {
            ResultContent::Omitted(encoded) => (encoded, true),
            ResultContent::Inline(bytes) => (bytes, false),
            ResultContent::Large(_, bytes) if bytes.len() > self.log.len() => return,
            ResultContent::Large(digest, bytes) => {
                self.insert_large_result(digest, bytes);
                encoded_reference = content.to_blob_reference().encode();
                (&encoded_reference[..], true)
            }
        };
        let fields = [
            identity.function,
            identity.version,
            identity.params,
            content,
            node.as_bytes(),
        ];
        let length = HEADER_BYTES + fields.iter().map(|field| field.len()).sum::<usize>();
        if length > (self.log.len() / 4).min(usize::from(u16::MAX)) {
            return;
        }
        let position = self.allocate_record(length);
        let offset = self.get_offset(position);
        let (header, mut body) = self.log[offset..].split_at_mut(HEADER_BYTES);
        header[..8].copy_from_slice(&expiry.as_nanos().to_le_bytes());
        header[HEADER_BYTES - 1] = u8::from(is_reference);
        for (index, field) in fields.into_iter().enumerate() {
            header[8 + 2 * index..][..2].copy_from_slice(&(field.len() as u16).to_le_bytes());
            body.split_off_mut(..field.len())
                .expect("the record fits")
                .copy_from_slice(field);
        }
        let (bucket_index, tag) = self.split_hash(short_hash);
        // The next record is probably of similar length.
        prefetch_value(&self.log[offset + length..self.log.len().min(offset + 2 * length)]);
        let oldest = self.buckets[bucket_index]
            .0
            .iter_mut()
            .min_by_key(|slot| **slot & POSITION_MASK);
        *oldest.expect("a bucket has slots") = tag | position;
    }

    fn insert_large_result(&mut self, digest: &Sha256Digest, bytes: &Bytes) {
        if self
            .large_results
            .iter()
            .any(|(cached, _)| cached == digest)
        {
            return;
        }
        self.large_results.push_back((*digest, bytes.clone()));
        self.large_bytes += bytes.len();
        while self.large_bytes > self.log.len()
            && let Some((_, evicted)) = self.large_results.pop_front()
        {
            self.large_bytes -= evicted.len();
        }
    }

    /// Returns the position of `length` contiguous bytes.
    #[inline]
    fn allocate_record(&mut self, length: usize) -> u64 {
        let log_bytes = self.log.len() as u64;
        if self.head + 2 * log_bytes > POSITION_MASK {
            self.buckets.fill(Bucket::default());
            self.head = 2 * log_bytes;
        }
        if self.get_offset(self.head) + length > self.log.len() {
            self.head = self.head.next_multiple_of(log_bytes);
        }
        self.head += length as u64;
        self.head - length as u64
    }

    #[inline]
    fn split_hash(&self, short_hash: u32) -> (usize, u64) {
        (
            short_hash as usize & (self.buckets.len() - 1),
            u64::from(short_hash >> 16) << POSITION_BITS,
        )
    }

    #[inline]
    fn get_age(&self, slot: u64) -> u64 {
        self.head - (slot & POSITION_MASK)
    }

    #[inline]
    fn get_offset(&self, slot: u64) -> usize {
        ((slot & POSITION_MASK) % self.log.len() as u64) as usize
    }
}

#[inline]
fn read_record(log: &[u8], offset: usize) -> Record<'_> {
    let (header, body) = log[offset..]
        .split_first_chunk::<HEADER_BYTES>()
        .expect("a record has a header");
    let mut end = 0;
    let [function, version, params, content, node] = [8, 10, 12, 14, 16].map(|index| {
        let start = end;
        end += usize::from(u16::from_le_bytes([header[index], header[index + 1]]));
        &body[start..end]
    });
    Record {
        expiry: Time::from_nanos(u64::from_le_bytes(
            *header.first_chunk().expect("the header starts with a time"),
        )),
        identity: IdentityRef {
            function,
            version,
            params,
        },
        content,
        node: str::from_utf8(node).unwrap_or_default(),
        is_reference: header[HEADER_BYTES - 1] != 0,
        length: HEADER_BYTES + end,
    }
}
