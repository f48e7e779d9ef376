//! The function and version that a request names.

use std::cell::Cell;
use std::rc::Rc;

use nearfield_wire::binding::strip_digests;
use nearfield_wire::link::FunctionClass;
use nearfield_wire::{FunctionName, IdentityRef, Time};

/// One version of one function, shared by its PIT entries.
#[derive(Debug)]
pub struct Target {
    pub function: FunctionName,
    pub function_text: String,
    /// What devices see: `qualified_version` without its digests.
    pub version: Rc<str>,
    /// The version in identities. It is the device's pattern until the router has bound that.
    pub qualified_version: Box<str>,
    pub class: FunctionClass,
    /// The site that answers, unless it is this router's.
    pub remote_site: Option<Rc<str>>,
    /// Once the requests are divided among the versions differently: the time after which that
    /// activation may have been reported as complete.
    pub superseded_at: Cell<Time>,
    /// `None` until the router knows the function.
    pub(super) route_index: Option<usize>,
    /// Without a route, the version that the request would have had under the last routes.
    last_announced_version: Option<Rc<str>>,
}

impl Target {
    pub(super) fn new(
        route_index: usize,
        function: &FunctionName,
        qualified_version: &str,
        class: FunctionClass,
        remote_site: Option<Rc<str>>,
    ) -> Rc<Self> {
        Rc::new(Self {
            function: function.clone(),
            function_text: function.to_string(),
            version: strip_digests(qualified_version).into(),
            qualified_version: qualified_version.into(),
            class,
            remote_site,
            superseded_at: Cell::new(Time::MAX),
            route_index: Some(route_index),
            last_announced_version: None,
        })
    }

    /// Creates the target of a request that waits until the router learns its functions.
    /// `named_version` is empty unless the device has named one.
    pub fn without_route(
        function: FunctionName,
        named_version: &str,
        last_announced_version: Option<Rc<str>>,
    ) -> Rc<Self> {
        Rc::new(Self {
            function_text: function.to_string(),
            function,
            version: strip_digests(named_version).into(),
            qualified_version: named_version.into(),
            class: FunctionClass::default(),
            remote_site: None,
            superseded_at: Cell::new(Time::MAX),
            route_index: None,
            last_announced_version,
        })
    }

    /// Creates a target with the same route.
    pub(super) fn with_version(&self, qualified_version: &str) -> Rc<Self> {
        let route_index = self.route_index.expect("the target has a route");
        let site = self.remote_site.clone();
        Self::new(
            route_index,
            &self.function,
            qualified_version,
            self.class,
            site,
        )
    }

    #[inline]
    pub fn get_announced_version(&self) -> Option<&str> {
        match self.has_route() {
            true => Some(&self.version),
            false => self.last_announced_version.as_deref(),
        }
    }

    pub fn has_route(&self) -> bool {
        self.route_index.is_some()
    }

    #[inline]
    pub fn to_identity<'a>(&'a self, params: &'a [u8]) -> IdentityRef<'a> {
        IdentityRef {
            function: self.function.as_bytes(),
            version: self.qualified_version.as_bytes(),
            params,
        }
    }
}
