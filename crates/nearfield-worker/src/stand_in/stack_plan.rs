//! `/port/stack-plan`: assigns a yard slot to every container of a manifest.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{ExecutionPlan, deserialize_params};

const RUNTIME_PER_CONTAINER: Duration = Duration::from_millis(3);
const TIER_COUNT: usize = 5;
const ROW_COUNT: usize = 10;

#[derive(Deserialize)]
struct Params {
    manifest: Manifest,
}

#[derive(Deserialize)]
struct Manifest {
    containers: Vec<Container>,
}

#[derive(Deserialize)]
struct Container {
    id: Value,
    #[serde(default)]
    weight_kg: f64,
    /// A number or an ISO 8601 time.
    #[serde(default)]
    departure: Value,
}

impl Container {
    fn get_sort_key(&self) -> impl PartialOrd {
        (
            self.departure.as_f64(),
            self.departure.as_str(),
            self.weight_kg,
        )
    }
}

#[derive(Serialize)]
struct Slot {
    id: Value,
    bay: usize,
    row: usize,
    tier: usize,
}

pub(crate) fn plan_execution(params: &[u8], _digest: &[u8; 32]) -> Result<ExecutionPlan, String> {
    let mut containers = deserialize_params::<Params>(params)?.manifest.containers;
    // Late departures, and then heavy containers, go to the bottom of a stack.
    containers.sort_by(|left, right| {
        let ordering = right.get_sort_key().partial_cmp(&left.get_sort_key());
        ordering.expect("canonical parameters contain no NaN")
    });
    let slots: Vec<_> = (containers.into_iter().enumerate())
        .map(|(index, container)| Slot {
            id: container.id,
            bay: index / TIER_COUNT / ROW_COUNT,
            row: index / TIER_COUNT % ROW_COUNT,
            tier: index % TIER_COUNT,
        })
        .collect();
    let slots_json = serde_json::to_string(&slots).expect("slots are valid JSON");
    Ok(ExecutionPlan::new(
        RUNTIME_PER_CONTAINER * slots.len() as u32,
        format!(r#""slots":{slots_json}"#),
    ))
}
