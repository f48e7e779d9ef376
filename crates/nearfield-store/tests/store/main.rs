//! Tests `DiskStorage` through its public interface.

mod damage;
mod fixture;
mod index;
mod limits;
mod model;
mod release;
mod salvage;
