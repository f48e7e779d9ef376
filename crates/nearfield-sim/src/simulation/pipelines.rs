//! Passes results that devices receive to further requests, as references.

use nearfield_client::{Blob, CallResult, Request};
use nearfield_wire::Failure;
use rand::Rng;

use super::Simulation;
use super::uploads::generate_unique_blob;
use crate::function::{OTHER_FUNCTION_INDEX, SHORT_FUNCTION_INDEX, build_stage_request};
use crate::scenario::choose_value;
use crate::test_request::Call;

const MAX_STAGE_COUNT: usize = 12;

/// A request whose input is the result of another.
pub struct Stage {
    index: usize,
    source_index: usize,
    /// The same request, with an upload in place of the reference.
    uploading_request: Request,
}

impl Simulation {
    /// Checks the reply to `call`, and may schedule a request that references its result.
    pub fn extend_pipeline(&mut self, call: Call, reply: &Result<CallResult, Failure>) {
        let result = match reply {
            Ok(result) => result,
            Err(failure) if failure.message.contains("referenced result") => {
                assert!(self.scenario.fault_count > 0, "no fault explains {failure}");
                return self.recorder.coverage.increment("reference", "unreadable");
            }
            Err(_) => return,
        };
        let stages = &self.workload.stages;
        if stages
            .iter()
            .any(|stage| stage.index == call.test_request_index)
        {
            self.recorder.coverage.increment("reference", "result");
        }
        if !self.scenario.has_pipelines
            || stages.len() >= MAX_STAGE_COUNT
            || self.faults.exit_count_at_recovery.is_some()
        {
            return;
        }
        let (index, source_index) = (self.workload.test_requests.len(), call.test_request_index);
        let reference = result.to_reference(&self.workload.test_requests[source_index].request);
        let rng = &mut self.timeline.rng;
        let blob = rng
            .random_ratio(1, 4)
            .then(|| generate_unique_blob(rng, index));
        let digests = blob
            .iter()
            .map(Blob::to_hex_digest)
            .chain([reference.to_hex_digest()]);
        let function = choose_value(rng, &[SHORT_FUNCTION_INDEX, OTHER_FUNCTION_INDEX]);
        let result_bytes = choose_value(rng, &[64, 64, 64, 33_000, 70_000, 600_000]);
        let request = build_stage_request(function, index, digests.collect(), result_bytes);
        let request = blob
            .into_iter()
            .try_fold(request, Request::with_blob)
            .expect("the blob is small");
        let uploading_request = Blob::new(result.content.clone())
            .and_then(|blob| request.clone().with_blob(blob))
            .expect("the result is small");
        self.workload.stages.push(Stage {
            index,
            source_index,
            uploading_request,
        });
        self.add_test_request(
            request
                .with_reference(reference)
                .expect("the result is small"),
            function,
        );
        // The first burst may precede the result's third copy. Faults and deletions precede the second.
        let early_delay = self.timeline.draw_duration(0.0001..=2.0);
        let late_delay = self.scenario.duration.mul_f64(self.timeline.rng.random());
        for delay in [early_delay, late_delay] {
            self.schedule_burst(index, delay);
        }
    }

    /// A device must upload a result that an operator has deleted, or whose disks are lost. Every
    /// other reference must still work.
    pub fn replace_lost_references(&mut self) {
        for stage in std::mem::take(&mut self.workload.stages) {
            let source = &self.workload.test_requests[stage.source_index];
            if !source.deletions.is_empty() || self.may_be_in_doubt(source.key) {
                self.workload.test_requests[stage.index].request = stage.uploading_request;
            }
        }
    }
}
