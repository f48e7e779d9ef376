//! Tests `DiskStorage` through its public interface.

mod damage;
mod fixture;
mod limits;
mod model;
