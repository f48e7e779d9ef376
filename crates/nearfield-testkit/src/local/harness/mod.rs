//! Runs `nearfield up` in a temporary directory, for tests against real processes and for `demo`.
//!
//! ```no_run
//! use nearfield_testkit::local::FaultAction;
//! use nearfield_testkit::local::harness::{LocalCluster, OCR_FUNCTION, build_ocr_params};
//!
//! # let binary = "nearfield";
//! let cluster = LocalCluster::start(binary, &["--compute-nodes", "3"])?;
//! let params = build_ocr_params(1, 4).to_string();
//! let first = cluster.call("edge-0", OCR_FUNCTION, &params)?.into_result()?;
//! cluster.apply_fault(FaultAction::Kill, "compute-0")?;
//! assert_eq!(cluster.call("edge-1", OCR_FUNCTION, &params)?.into_result()?, first);
//! assert_eq!(cluster.find_executions(&params)?.len(), 1);
//! # anyhow::Ok(())
//! ```
//!
//! Every method blocks. An async test that runs background tasks needs a multi-thread runtime.

mod cluster;
mod executions;
mod http;
mod params;
mod up_process;

pub use super::polling::{wait_for_value, wait_until};
pub use cluster::LocalCluster;
pub use executions::{Execution, compute_params_sha256};
pub use http::{HttpReply, send_get, send_post};
pub use params::{OCR_FUNCTION, PLAN_FUNCTION, build_ocr_params, build_plan_params};
