//! The function and version that a request names.

use std::cell::Cell;
use std::rc::Rc;

use nearfield_wire::link::FunctionClass;
use nearfield_wire::{FunctionName, IdentityRef, Time};

/// One version of one function, shared by its PIT entries.
#[derive(Debug)]
pub struct Target {
    pub function: FunctionName,
    pub function_text: String,
    pub version: Rc<str>,
    pub class: FunctionClass,
    /// Once the requests are divided among the versions differently: the time after which that
    /// activation may have been reported as complete.
    pub superseded_at: Cell<Time>,
    /// `None` until the router knows the function.
    pub(super) route_index: Option<usize>,
}

impl Target {
    pub(super) fn new(
        route_index: usize,
        function: &FunctionName,
        version: &str,
        class: FunctionClass,
    ) -> Rc<Self> {
        Rc::new(Self {
            function: function.clone(),
            function_text: function.to_string(),
            version: version.into(),
            class,
            superseded_at: Cell::new(Time::MAX),
            route_index: Some(route_index),
        })
    }

    /// Creates the target of a request that waits until the router learns its functions.
    /// `named_version` is empty unless the device has named one.
    pub fn without_route(function: FunctionName, named_version: &str) -> Rc<Self> {
        Rc::new(Self {
            function_text: function.to_string(),
            function,
            version: named_version.into(),
            class: FunctionClass::default(),
            superseded_at: Cell::new(Time::MAX),
            route_index: None,
        })
    }

    /// Creates a target with the same route.
    pub(super) fn with_version(&self, version: &str) -> Rc<Self> {
        let route_index = self.route_index.expect("the target has a route");
        Self::new(route_index, &self.function, version, self.class)
    }

    pub fn has_route(&self) -> bool {
        self.route_index.is_some()
    }

    #[inline]
    pub fn to_identity<'a>(&'a self, params: &'a [u8]) -> IdentityRef<'a> {
        IdentityRef {
            function: self.function.as_bytes(),
            version: self.version.as_bytes(),
            params,
        }
    }
}
