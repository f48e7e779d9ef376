//! Tests `DiskStorage` through its public interface.

mod compression;
mod damage;
mod fixture;
mod limits;
mod model;
mod ocr_outcome;
mod reads;
mod release;
mod salvage;
