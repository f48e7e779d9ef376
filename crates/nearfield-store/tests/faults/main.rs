//! Runs the store on a simulated disk that fills up, fails and loses power.

mod bad_sectors;
mod crashes;
mod disk;
#[path = "../store/fixture.rs"]
mod fixture;
mod full_disk;
mod known_issues;
mod page_cache;
#[path = "../store/result_fixture.rs"]
mod result_fixture;
mod results;
mod startup;
mod system_calls;
