//! A request that is owed one reply.

use std::rc::Rc;
use std::time::Duration;

use nearfield_wire::limits::MAX_TOKEN_BYTES;
use nearfield_wire::link::decode_token;
use nearfield_wire::transfer::round_upload_window;
use nearfield_wire::{FaceId, InterestFlags, Method, Priority, Sha256Digest, Time, Traceparent};

use super::entry_id::EntryId;
use super::face::Face;
use super::scheduling::{SCHEDULING_FLAGS, SchedulingOptions};
use super::target::Target;
use crate::timing::get_deadline_margin;

/// The most waiters of one identity. It bounds the time of a scan for passed deadlines.
pub const MAX_WAITERS: usize = 1 << 17;

/// A younger Interest counts as sent at its arrival, which saves an allocation.
const MIN_RECORDED_AGE: Duration = Duration::from_millis(50);

/// The last component of an Interest's name, which its reply must repeat.
#[derive(Clone, Copy, Debug)]
pub enum NameDigest {
    /// The requester states that it is the digest of the canonical parameters.
    Canonical(Sha256Digest),
    /// It covers another encoding of the parameters, or a signature.
    Other(Sha256Digest),
    /// The request is from a local face.
    Absent,
}

/// Who sent a request, which decides who chooses its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Requester {
    Router,
    /// This router chooses the version, and chooses again after an activation that it had missed.
    Device,
    DeviceWithVersion,
}

/// Not `Clone`: sending the reply consumes it.
#[derive(Debug)]
#[must_use = "every waiter gets a reply"]
pub struct Waiter {
    pub face: Rc<Face>,
    pub flags: InterestFlags,
    pub arrived_at: Time,
    /// When a device gets `deadline-exceeded`. A router's waiter outlives it.
    pub deadline: Time,
    pub requester: Requester,
    pub method: Method,
    pub priority: Priority,
    pub caller: u64,
    pub depth: u8,
    /// The waiter joined an entry that another request had created.
    pub is_merged: bool,
    pub name_digest: NameDigest,
    token: Token,
}

/// A PIT token: its padded bytes, and its length.
#[derive(Debug)]
enum Token {
    Inline([u8; 8], u8),
    Boxed(Box<BoxedToken>, u8),
}

/// Rare fields share the allocation of a long token, so that they enlarge no other waiter.
#[derive(Debug, Default)]
struct BoxedToken {
    bytes: [u8; MAX_TOKEN_BYTES],
    traceparent: Option<Traceparent>,
    started_at: Option<Time>,
    timestamp: Option<Time>,
    upload_window: Option<u32>,
    home_search: Option<Box<HomeSearch>>,
}

/// A lookup or a cancellation that has gone on from the device's site to the function's home.
#[derive(Debug, Default)]
pub struct HomeSearch {
    /// The site in which it has begun.
    pub first_site: String,
    /// The qualified version of the first work that it has cancelled.
    pub cancelled_version: Option<String>,
    /// The label of the home's version that it has reached.
    pub label: Option<String>,
    /// That version, if a cancellation must look up its other bindings.
    pub lookup_target: Option<Rc<Target>>,
    /// The cancellation is sent as that lookup at present.
    pub is_looking_up: bool,
    /// The qualified versions that such lookups have found.
    pub found_versions: Vec<String>,
    /// A home whose versions this router cannot list.
    pub silent_home: Option<String>,
}

impl Token {
    #[cold]
    fn new_boxed(token: &[u8]) -> Self {
        let boxed = BoxedToken {
            bytes: pad_token(token),
            ..BoxedToken::default()
        };
        Self::Boxed(boxed.into(), token.len() as u8)
    }

    fn ensure_boxed(&mut self) -> &mut BoxedToken {
        if let Self::Inline(bytes, length) = *self {
            *self = Self::new_boxed(&bytes[..length.into()]);
        }
        match self {
            Self::Boxed(boxed, _) => boxed,
            Self::Inline(..) => unreachable!("the token has been boxed"),
        }
    }
}

impl Waiter {
    #[inline(always)]
    pub fn new(
        now: Time,
        face: Rc<Face>,
        flags: InterestFlags,
        token: &[u8],
        name_digest: NameDigest,
    ) -> Self {
        let token = match token.try_into() {
            Ok(token) => Token::Inline(token, 8),
            Err(_) if token.len() < 8 => Token::Inline(pad_token(token), token.len() as u8),
            Err(_) => Token::new_boxed(token),
        };
        Self {
            requester: if face.is_device() {
                Requester::Device
            } else {
                Requester::Router
            },
            caller: face.caller,
            depth: 0,
            method: Method::Call,
            priority: Priority::Normal,
            is_merged: false,
            face,
            flags,
            arrived_at: now,
            deadline: Time::MAX,
            name_digest,
            token,
        }
    }

    #[inline]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self {
            deadline: self.arrived_at + timeout - get_deadline_margin(timeout),
            ..self
        }
    }

    /// Returns when to send `deadline-exceeded`.
    #[inline]
    pub fn get_expiry(&self) -> Time {
        if self.requester != Requester::Router {
            self.deadline
        } else {
            Time::MAX
        }
    }

    #[inline]
    pub fn get_scheduling_options(&self) -> SchedulingOptions {
        SchedulingOptions {
            deadline: self.deadline,
            priority: self.priority,
            flags: self.flags & SCHEDULING_FLAGS,
            caller: self.caller,
            depth: self.depth,
        }
    }

    #[inline]
    pub fn omits_content(&self) -> bool {
        self.flags.contains(InterestFlags::NO_CONTENT)
    }

    #[inline]
    pub fn has_private_inputs(&self) -> bool {
        self.flags.contains(InterestFlags::PRIVATE_INPUTS)
    }

    /// Whether the requester has neither disconnected nor withdrawn.
    pub fn is_interested(&self) -> bool {
        self.face.is_open.get() && !self.flags.contains(InterestFlags::ABANDONED)
    }

    /// Returns the key of the waiter in its face's index of requests. An unmodified client's tokens
    /// need not be unique, so its key is the token of its entry, `id`.
    #[inline]
    pub fn get_key(&self, id: EntryId) -> u64 {
        if self.is_stock_client() {
            id.to_token()
        } else {
            self.get_numeric_token()
        }
    }

    #[inline]
    pub fn get_token(&self) -> &[u8] {
        match &self.token {
            Token::Inline(bytes, length) => &bytes[..usize::from(*length)],
            Token::Boxed(token, length) => &token.bytes[..usize::from(*length)],
        }
    }

    pub fn get_numeric_token(&self) -> u64 {
        match self.token {
            Token::Inline(bytes, _) => u64::from_be_bytes(bytes),
            Token::Boxed(..) => decode_token(self.get_token()).unwrap_or(0),
        }
    }

    #[inline]
    pub fn take_home_search(&mut self) -> Option<Box<HomeSearch>> {
        match &mut self.token {
            Token::Inline(..) => None,
            Token::Boxed(token, _) => token.home_search.take(),
        }
    }

    pub fn has_home_search(&self) -> bool {
        matches!(&self.token, Token::Boxed(token, _) if token.home_search.is_some())
    }

    pub fn set_home_search(&mut self, search: Box<HomeSearch>) {
        self.token.ensure_boxed().home_search = Some(search);
    }

    pub fn get_traceparent(&self) -> Option<Traceparent> {
        match &self.token {
            Token::Inline(..) => None,
            Token::Boxed(token, _) => token.traceparent,
        }
    }

    #[inline]
    pub fn set_traceparent(&mut self, traceparent: Option<Traceparent>) {
        if traceparent.is_some() {
            self.token.ensure_boxed().traceparent = traceparent;
        }
    }

    /// Takes the [`upload_window`](nearfield_wire::InterestOptions::upload_window) of a device.
    #[inline]
    pub fn set_upload_window(&mut self, byte_count: u32) {
        if let Some(window_bytes) = round_upload_window(byte_count) {
            self.token.ensure_boxed().upload_window = Some(window_bytes);
        }
    }

    /// Returns the window for a pull from this waiter, unless the default suffices.
    pub fn get_upload_window(&self) -> Option<u32> {
        match &self.token {
            Token::Inline(..) => None,
            Token::Boxed(token, _) => token.upload_window,
        }
    }

    /// Returns an upper bound of the time at which the device made the call.
    pub fn get_start_time(&self) -> Time {
        match &self.token {
            Token::Inline(..) => self.arrived_at,
            Token::Boxed(token, _) => token.started_at.unwrap_or(self.arrived_at),
        }
    }

    /// Takes the [`timestamp_ns`](nearfield_wire::InterestOptions::timestamp_ns) of the Interest.
    #[inline]
    pub fn set_timestamp(&mut self, now: Time, timestamp_ns: u64) {
        if timestamp_ns != 0 {
            let age = (self.face.clock.borrow_mut()).record_timestamp(now, timestamp_ns);
            if age > MIN_RECORDED_AGE && !self.face.is_upload_delay(now, age) {
                self.token.ensure_boxed().timestamp = Some(now - age);
            }
        }
    }

    /// Returns the latest time at which a caller behind this waiter is known to have waited.
    #[inline]
    pub fn get_timestamp(&self) -> Time {
        match &self.token {
            Token::Inline(..) => self.arrived_at,
            Token::Boxed(token, _) => token.timestamp.unwrap_or_else(|| self.get_start_time()),
        }
    }

    /// A call that has moved from another edge router started before it arrived.
    pub fn lower_start_time(&mut self, started_at: Time) {
        if started_at < self.get_start_time() {
            self.token.ensure_boxed().started_at = Some(started_at);
        }
    }

    #[inline]
    pub fn get_name_digest(&self) -> Option<&Sha256Digest> {
        match &self.name_digest {
            NameDigest::Canonical(digest) | NameDigest::Other(digest) => Some(digest),
            NameDigest::Absent => None,
        }
    }

    /// Whether the requester is an unmodified NDN client, which understands only Data.
    #[inline]
    pub fn is_stock_client(&self) -> bool {
        !self.flags.contains(InterestFlags::NATIVE)
            || !matches!(self.token, Token::Inline(_, 8) | Token::Boxed(_, 8))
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

fn pad_token<const LENGTH: usize>(token: &[u8]) -> [u8; LENGTH] {
    let mut padded = [0; LENGTH];
    padded[..token.len()].copy_from_slice(token);
    padded
}
