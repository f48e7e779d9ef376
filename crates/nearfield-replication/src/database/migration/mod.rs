//! Converts what earlier releases stored.

pub(super) mod jobs;
