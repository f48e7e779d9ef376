//! Runs one seed and reports what happened.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use nearfield_wire::Time;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::coverage::Coverage;
use crate::mutation::{Mutation, with_removed_rule};
use crate::scenario::Scenario;
use crate::simulation::{Simulation, retention};
use crate::{outages, overload, planned, rooms, submissions};

#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    /// The violated property, or the panic of a state machine.
    pub failure: Option<String>,
    pub simulated_time: Duration,
    /// A hash of every delivered frame and its time.
    pub fingerprint: u64,
    pub coverage: Coverage,
}

/// A family of scenarios, each of which a seed selects.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Suite {
    /// Overlapping random faults
    Faults,
    /// The same, while an operator switches a function's version
    Versions,
    /// The same, with requests that crash their nodes and losses of the replicas that granted them
    Attempts,
    /// Random faults aimed at uploads, while several zones call each request with its own blob
    Uploads,
    /// Random loss and delay of single replica messages, with faults aimed at protocol steps
    Interleavings,
    /// Random faults, while devices pass results to further requests as references
    Pipelines,
    /// Submitted jobs, which must finish through one fault, a site power loss or a rolling restart unless cancelled
    Jobs,
    /// Overlapping random faults, with `submit` in place of each detached call
    JobFaults,
    /// Calls from several devices, cancelled around one fault and then repeated
    Cancellations,
    /// Random faults, while outcomes expire and retentions are lengthened
    Retention,
    /// Joins, removals and a rolling restart, which may fail no call and rerun nothing
    Planned,
    /// Lasting losses of several hosts, after which the rest must keep serving
    Outages,
    /// Two or three sites, with cuts between them, losses of one, and failovers
    Sites,
    /// The suites with random faults or planned operations, in two rooms with a witness
    Rooms,
    /// Each of two rooms, their witness and their link is lost in turn, and the rest must serve again
    RoomLosses,
    /// More load than the workers can run, checked for goodput and fairness
    Overload,
}

/// Runs `seed` of [`Suite::Faults`].
pub fn run_seed(seed: u64, is_tracing: bool) -> Report {
    run_suite_seed(Suite::Faults, seed, is_tracing)
}

/// Runs the scenario that `seed` selects. With `is_tracing`, prints every event to standard output.
pub fn run_suite_seed(suite: Suite, seed: u64, is_tracing: bool) -> Report {
    run_mutated_seed(suite, seed, None, is_tracing)
}

/// Like [`run_suite_seed`], but the system has the defect `mutation`.
pub fn run_mutated_seed(
    suite: Suite,
    seed: u64,
    mutation: Option<Mutation>,
    is_tracing: bool,
) -> Report {
    let mut rng = SmallRng::seed_from_u64(seed);
    let has_rooms = matches!(suite, Suite::Rooms);
    let suite = match has_rooms {
        true => rooms::BASE_SUITES[seed as usize % rooms::BASE_SUITES.len()],
        false => suite,
    };
    let mut scenario = match suite {
        Suite::RoomLosses => rooms::generate_loss_scenario(&mut rng),
        Suite::Faults | Suite::Versions | Suite::Rooms => Scenario::generate_random(&mut rng),
        Suite::Attempts => Scenario::generate_with_grantor_losses(&mut rng),
        Suite::Uploads => Scenario::generate_with_contended_uploads(&mut rng),
        Suite::Interleavings => Scenario::generate_with_interleavings(&mut rng),
        Suite::Jobs => submissions::generate_scenario(&mut rng),
        Suite::Cancellations => crate::cancellations::generate_scenario(&mut rng),
        Suite::JobFaults => Scenario {
            submits_detached_calls: true,
            ..Scenario::generate_random(&mut rng)
        },
        Suite::Retention => retention::generate_scenario(&mut rng),
        Suite::Outages => outages::generate_scenario(&mut rng),
        Suite::Overload => overload::generate_scenario(&mut rng),
        Suite::Planned => planned::generate_scenario(&mut rng),
        Suite::Sites => crate::sites::generate_scenario(&mut rng),
        Suite::Pipelines => Scenario {
            has_pipelines: true,
            ..Scenario::generate_random(&mut rng)
        },
    };
    if has_rooms {
        rooms::convert_to_rooms(&mut scenario, &mut rng);
    }
    scenario.drops_replies = mutation == Some(Mutation::DropReplies);
    scenario.drops_sites = mutation == Some(Mutation::DropSites);
    let mut simulation = Simulation::new(scenario, rng, is_tracing);
    let run_suite = || match suite {
        Suite::Faults
        | Suite::Rooms
        | Suite::JobFaults
        | Suite::Attempts
        | Suite::Uploads
        | Suite::Interleavings => simulation.run_scenario(),
        Suite::Versions => {
            simulation.schedule_fault_step(Duration::ZERO, Simulation::run_activation_step);
            simulation.run_scenario();
        }
        Suite::RoomLosses => simulation.run_room_losses(),
        Suite::Jobs => simulation.run_submitted_jobs(),
        Suite::Cancellations => simulation.run_cancellations(),
        Suite::Retention => simulation.run_with_retentions(),
        Suite::Outages => simulation.run_outage(seed),
        Suite::Overload => simulation.run_overload(seed),
        Suite::Sites => simulation.run_sites(),
        Suite::Planned => simulation.run_planned_operations(),
        Suite::Pipelines => simulation.run_scenario(),
    };
    let failure = with_removed_rule(mutation, || catch_unwind(AssertUnwindSafe(run_suite)))
        .err()
        .map(|payload| {
            let literal = payload
                .downcast_ref::<&str>()
                .map(|message| message.to_string());
            literal
                .or_else(|| payload.downcast_ref().cloned())
                .unwrap_or_default()
        });
    Report {
        failure,
        simulated_time: simulation.timeline.now - Time::ZERO,
        fingerprint: simulation.recorder.fingerprint,
        coverage: simulation.recorder.coverage,
    }
}
