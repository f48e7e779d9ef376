//! Tests `DiskStorage` through its public interface.

mod compression;
mod damage;
mod discards;
mod fixture;
mod known_issues;
mod limits;
mod misplaced_blocks;
mod model;
mod ocr_outcome;
mod reads;
mod release;
mod result_fixture;
mod results;
mod salvage;
mod search;
