//! The cost of single requests, in simulated time. `nearfield-sim path` prints it.

use nearfield_sim::request_path::{PathCost, measure_request_paths};

#[test]
fn an_image_request_takes_four_round_trips_and_a_stored_result_two() {
    let report = measure_request_paths(false);
    for (costs, round_trip_count, max_mean_message_count) in [
        (report.image_requests, 4, 10),
        (report.stored_results, 2, 4),
    ] {
        for cost in &costs {
            assert_eq!(cost.round_trip_count, round_trip_count, "{cost:?}");
        }
        let message_count: u32 = costs.iter().map(PathCost::count_messages).sum();
        assert!(
            message_count <= max_mean_message_count * costs.len() as u32,
            "{costs:?}"
        );
        // A request may cause one probe or reply, on average.
        let probe_count: u32 = costs.iter().map(|cost| cost.probe_count).sum();
        assert!(
            probe_count <= report.idle_probe_count + costs.len() as u32,
            "{probe_count} probes, against {} without requests",
            report.idle_probe_count
        );
    }
}

#[test]
fn a_reference_adds_one_round_trip_and_none_on_a_holder() {
    let report = measure_request_paths(false);
    for (costs, round_trip_count) in [(report.local_references, 4), (report.remote_references, 5)] {
        assert!(!costs.is_empty());
        for cost in costs {
            assert_eq!(cost.round_trip_count, round_trip_count, "{cost:?}");
        }
    }
}
