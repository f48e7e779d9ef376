use nearfield_checker::{ExecutionRecord, IdentityId, Outcome, ProcessId, ResultRecord};
use serde_json::json;

use super::*;
use crate::bench::floor::FloorSample;
use crate::bench::image_record::{ExecutionTimes, ImageRecord};
use crate::bench::images::ImageSize;
use crate::bench::recording::FORMAT_VERSION;
use crate::bench::topology::{Node, Topology};

/// 100 identities. Each is requested by device 0 with 1 ms of send lag and answered in 20 ms, then
/// nine more times from the cache. The first request for identity 0 is refused. One execution in
/// four runs in the other zone.
fn build_recording() -> Recording {
    let nodes = ["a", "b"]
        .map(|zone| Node {
            zone: zone.into(),
            ..Node::default()
        })
        .to_vec();
    let mut recording = Recording::new(Run {
        format_version: FORMAT_VERSION,
        device_count: 2,
        functions: vec!["/f".into()],
        topology: Topology {
            edges: nodes.clone(),
            compute_nodes: nodes,
            stand_in_cpu_share: None,
        },
        has_execution_logs: true,
        ..Run::default()
    });
    for index in 0..100 {
        let identity = IdentityId {
            params_sha256: [index; 32],
            function: 0,
        };
        let process = ProcessId {
            node: u32::from(index % 4 == 0),
            pid: 1,
        };
        let execution = ExecutionRecord {
            identity,
            execution_id: 1,
            process,
            started_us: 2_000,
        };
        recording
            .history
            .executions
            .as_mut()
            .unwrap()
            .push(execution);
        let result = Outcome::Result(ResultRecord {
            params_sha256: identity.params_sha256,
            is_answer_correct: true,
            execution_id: 1,
            content_hash: 0,
            version_hash: 0,
        });
        for repeat in 0..10 {
            let sent_us = repeat * 1_000_000 + 1_000;
            let mut request = RequestRecord::new(identity, 0, sent_us, sent_us + 2_000_000);
            request.scheduled_us -= 1_000;
            match (index, repeat) {
                (0, 0) => request.record_reply(sent_us, Outcome::Failure(ErrorCode::Busy)),
                (_, 0) => request.record_reply(sent_us + 20_000, result),
                _ => request.record_reply(sent_us, result),
            }
            recording.history.requests.push(request);
        }
    }
    recording
}

/// Every identity is a frame, and identity 7 waits 30 ms longer than the others for its claim.
fn build_image_recording() -> Recording {
    let mut recording = build_recording();
    let size = ImageSize {
        kind: ImageKind::Frame,
        byte_count: 1 << 20,
    };
    for (index, requests) in recording.history.requests.chunks_mut(10).enumerate() {
        let delay_us = if index == 7 { 30_000 } else { 0 };
        requests[0].reply.as_mut().unwrap().received_us = 31_000 + u64::from(delay_us);
        recording.images.push(ImageRecord {
            identity: requests[0].identity,
            size,
            execution: Some(ExecutionTimes {
                node: format!("compute-{}", index % 2),
                stage_us: [3_000, 500, 1_000 + delay_us, 20_250, 1_500],
                finished_us: 28_000 + u64::from(delay_us),
            }),
        });
    }
    recording.floor.push(FloorSample {
        started_us: 0,
        size,
        total_us: 10_500,
        network_us: 500,
        hash_us: 1_000,
        sync_us: 9_000,
    });
    recording
}

#[test]
fn the_phases_add_up_to_the_latency_and_name_the_cause_of_the_slowest() {
    let report = Report::build(&mut build_image_recording(), &[Duration::from_secs(1)]);
    let frames = serde_json::to_value(&report.images[&ImageKind::Frame]).unwrap();
    let list_phases = |key: &str| {
        let phases = frames["phases"].as_array().unwrap();
        Vec::from_iter(phases.iter().map(|phase| phase[key].as_f64().unwrap()))
    };
    assert_eq!(
        list_phases("p50"),
        [1.0, 2.25, 3.0, 0.5, 1.0, 0.25, 20.0, 1.5, 1.5]
    );
    assert_eq!(frames["first_seen_ms"]["p50"], 31.0);
    assert_eq!(list_phases("slowest_mean_ms")[4], 31.0);
    assert_eq!(list_phases("slowest_cause_share")[4], 1.0);
    assert_eq!(frames["compute_nodes"]["compute-1"]["slowest_share"], 1.0);
    // The refused request is the slowest, so the p99 is identity 7's.
    assert_eq!(frames["without_result"], 1);
    assert_eq!(frames["p99_to_floor"], 2.0);
    let periods = [0, 1].map(|index| &frames["periods"][index]["first_seen_ms"]["count"]);
    assert_eq!(periods, [100, 0]);
}

fn build_json_report(recording: &mut Recording) -> serde_json::Value {
    serde_json::to_value(Report::build(recording, &[])).unwrap()
}

#[test]
fn cache_hits_and_refusals_do_not_lower_reported_latency() {
    let report = build_json_report(&mut build_recording());
    let counts = ["requests", "results", "busy", "failures", "executions"].map(|key| &report[key]);
    assert_eq!(json!(counts), json!([1000, 999, 1, 0, 100]));
    assert_eq!(
        report["latency_ms"]["/f"],
        json!({"count": 1000, "p50": 1.0, "p90": 1.0, "p99": 21.0, "p999": 21.0, "max": null})
    );
    assert_eq!(
        report["first_seen_latency_ms"]["/f"],
        json!({"count": 100, "p50": 21.0, "p90": 21.0, "p99": 21.0, "p999": null, "max": null})
    );
    assert_eq!(report["first_seen_series"][0]["over_50_ms"], 1);
    assert_eq!(report["same_zone_share"], 0.75);
}

#[test]
fn a_history_file_reproduces_the_report_and_its_violations() {
    let mut recording = build_image_recording();
    recording.history.requests[5].reply = None;
    let expected = build_json_report(&mut recording);
    assert_eq!(expected["violations"]["missing_reply"], 1);

    let mut file = tempfile::NamedTempFile::new().unwrap();
    recording.write_file(&mut file).unwrap();
    let mut reread = Recording::read_files(&[file.path().to_owned()]).unwrap();
    assert_eq!(build_json_report(&mut reread), expected);
}
