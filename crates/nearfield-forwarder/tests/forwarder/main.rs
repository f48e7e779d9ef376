//! Tests of real forwarders between scripted devices and compute nodes, in virtual time.

mod attachments;
mod blobs;
mod bounds;
mod direct;
mod downloads;
mod failover;
mod identity;
mod known_issues;
mod large_results;
mod lifetime;
mod load_reports;
mod memory;
mod missing_routes;
mod network;
mod options;
mod peers;
mod placement;
mod qualified_versions;
mod random_events;
mod references;
mod retention;
mod retries;
mod slow_links;
mod stock_clients;
mod versions;
mod window;
