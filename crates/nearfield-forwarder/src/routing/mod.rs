//! Keeps the FIB and the neighbours up to date. Each part owns its state, and borrows the tables.

mod announcer;
mod changes;
mod direct_links;
mod freshness;
mod liveness;
mod load;
mod reroutes;
mod sites;
mod withdrawals;

pub use self::announcer::Announcer;
pub use self::changes::RouteChanges;
pub use self::direct_links::DirectLinks;
pub use self::freshness::FreshnessMonitor;
pub use self::liveness::LivenessMonitor;
pub use self::load::{LoadReporter, can_zone_serve};
pub use self::reroutes::RerouteSchedule;
pub use self::sites::SiteMonitor;
pub use self::withdrawals::WithdrawalMonitor;
