//! A request that is owed one reply.

use std::rc::Rc;
use std::time::Duration;

use nearfield_wire::limits::MAX_TOKEN_BYTES;
use nearfield_wire::{FaceId, InterestFlags, Sha256Digest, Time};

use super::face::Face;
use crate::timing::get_deadline_margin;

/// The most waiters of one identity. It bounds the time of a scan for passed deadlines.
pub const MAX_WAITERS: usize = 1 << 17;

/// The parts of an unmodified NDN client's Interest that its reply must repeat.
#[derive(Debug)]
struct ReplyAddress {
    name_digest: Sha256Digest,
    /// A token that is too long to be stored inline.
    long_token: Option<Box<[u8; MAX_TOKEN_BYTES]>>,
}

impl ReplyAddress {
    fn new(name_digest: Sha256Digest) -> Box<Self> {
        Box::new(Self {
            name_digest,
            long_token: None,
        })
    }
}

/// Not `Clone`: sending the reply consumes it.
#[derive(Debug)]
#[must_use = "every waiter gets a reply"]
pub struct Waiter {
    pub face: Rc<Face>,
    pub flags: InterestFlags,
    pub arrived_at: Time,
    /// When to send `deadline-exceeded`. [`Time::MAX`] for a router.
    pub deadline: Time,
    token: [u8; 8],
    token_length: u8,
    address: Option<Box<ReplyAddress>>,
}

impl Waiter {
    /// Creates a waiter whose reply has the canonical name.
    #[inline]
    pub fn new(now: Time, face: Rc<Face>, flags: InterestFlags, token: u64) -> Self {
        Self {
            face,
            flags,
            arrived_at: now,
            deadline: Time::MAX,
            token: token.to_be_bytes(),
            token_length: 8,
            address: None,
        }
    }

    /// Creates a waiter with any token, whose name ends in `name_digest`.
    #[inline]
    pub fn with_address(
        now: Time,
        face: Rc<Face>,
        flags: InterestFlags,
        token: &[u8],
        name_digest: Sha256Digest,
    ) -> Self {
        let mut waiter = Self::new(now, face, flags, 0);
        let mut address = ReplyAddress::new(name_digest);
        let storage = match token.len() {
            0..=8 => &mut waiter.token[..],
            _ => &mut address.long_token.get_or_insert_default()[..],
        };
        storage[..token.len()].copy_from_slice(token);
        waiter.token_length = token.len() as u8;
        waiter.address = Some(address);
        waiter
    }

    #[inline]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self {
            deadline: self.arrived_at + timeout - get_deadline_margin(timeout),
            ..self
        }
    }

    #[inline]
    pub fn get_token(&self) -> &[u8] {
        let long_token = self
            .address
            .as_ref()
            .and_then(|address| address.long_token.as_deref());
        &long_token.map_or(&self.token[..], |token| token)[..usize::from(self.token_length)]
    }

    /// Makes the reply's name end in `name_digest`, unless the waiter already has its own name.
    pub fn ensure_name_digest(&mut self, name_digest: Sha256Digest) {
        self.address
            .get_or_insert_with(|| ReplyAddress::new(name_digest));
    }

    pub fn get_numeric_token(&self) -> u64 {
        u64::from_be_bytes(self.token)
    }

    #[inline]
    pub fn get_name_digest(&self) -> Option<&Sha256Digest> {
        self.address.as_ref().map(|address| &address.name_digest)
    }

    /// Whether the requester is an unmodified NDN client, which understands only Data.
    #[inline]
    pub fn is_stock_client(&self) -> bool {
        !self.flags.contains(InterestFlags::NATIVE) || self.token_length != 8
    }

    /// Returns the open connection and the token under which link messages reach the requester.
    pub fn get_link(&self) -> Option<(FaceId, u64)> {
        let face = self
            .face
            .id
            .filter(|_| self.face.is_open.get() && !self.is_stock_client())?;
        Some((face, self.get_numeric_token()))
    }
}
