//! Reads what earlier releases stored on a compute node's disk.

mod provisional_dates;
#[cfg(test)]
mod tests;
mod wall_clock;

pub(crate) use provisional_dates::ProvisionalDate;
pub use wall_clock::record_last_write_time;
pub(crate) use wall_clock::{
    has_expired_live_outcomes, has_provisional_dates, read_wall_clock_report,
};
