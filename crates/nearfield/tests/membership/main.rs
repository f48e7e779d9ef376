//! Changes the membership of a cluster of real processes under load.

mod controllers;
mod load;
mod losses;
mod resizing;
mod supervisor;
mod support;
mod versions;
