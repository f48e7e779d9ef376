//! Saved results outlive every process.

use anyhow::Result;
use nearfield_testkit::local::harness::{
    LocalCluster, OCR_FUNCTION, PLAN_FUNCTION, build_ocr_params, build_plan_params,
};
use nearfield_wire::Role;

use crate::{run_concurrently, start_cluster};

const REQUEST_COUNT: usize = 30;

fn send_requests(cluster: &LocalCluster, edge: &str) -> Result<Vec<Vec<u8>>> {
    run_concurrently(REQUEST_COUNT, |index| {
        let (function, params) = match index {
            // Both the manifest and the plan are large enough to travel in segments.
            0 => (PLAN_FUNCTION, build_plan_params(0, 1_000)),
            _ => (OCR_FUNCTION, build_ocr_params(index as u64, 4)),
        };
        let reply = cluster.call(edge, function, &params.to_string())?;
        assert_eq!(reply.status, 200, "{}", reply.get_text());
        Ok(reply.body)
    })
}

#[test]
fn results_are_served_from_storage_after_every_process_restarts() -> Result<()> {
    let mut cluster = start_cluster(&[])?;
    let expected = send_requests(&cluster, "edge-0")?;
    for edge in ["edge-1", "edge-2"] {
        cluster.stop()?;
        cluster.resume(&[])?;
        assert!(
            send_requests(&cluster, edge)? == expected,
            "a result changed"
        );
        assert_eq!(cluster.read_executions()?.len(), REQUEST_COUNT);
        assert_eq!(
            cluster.sum_metric(&[Role::Compute], "nearfield_executions_started_total")?,
            0.0
        );
    }
    Ok(())
}
