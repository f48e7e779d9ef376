//! What every part of the engine reads, and where it puts its output.

use std::collections::VecDeque;

use nearfield_wire::Time;

use super::links::Links;
use super::wakeup::Wakeup;
use crate::topology::Topology;
use crate::{Event, Statistics};

pub(super) struct Shared {
    pub now: Time,
    pub topology: Topology,
    pub links: Links,
    pub wakeup: Wakeup,
    pub events: VecDeque<Event>,
    pub counters: Statistics,
}
