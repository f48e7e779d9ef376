//! Changes the membership of a cluster of real processes under load.

mod controller_replacement;
mod controllers;
mod lineage;
mod load;
mod losses;
mod outages;
mod releases;
mod repairs;
mod resizing;
mod status_wait;
mod supervisor;
mod support;
mod versions;
mod witness;
