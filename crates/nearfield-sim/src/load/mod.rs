//! The port's image requests on a cluster with CPU time and bandwidth, through faults and overloads.

mod cluster;
mod phase_report;
mod report;
mod situations;
mod traffic;

use std::time::Duration;

pub use self::phase_report::PhaseReport;
pub use self::report::LoadReport;
pub use self::situations::Situation;
use self::traffic::{DEADLINE, Traffic};
use crate::load_counters::Counters;
use crate::simulation::Simulation;

pub const ZONE_COUNT: usize = 3;

/// The size of a run. Each compute node has eight workers, 400 requests a second and 200 devices, and
/// every three have eight edge routers.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LoadOptions {
    /// A multiple of 3. The other nodes, the devices and the load grow with it.
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(3..))]
    pub compute_nodes: u16,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Stall each node for 30 ms at random, for this percentage of the time, as a hypervisor does
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..50))]
    pub stall_percent: u8,
    /// Report every second by itself
    #[arg(long)]
    pub every_second: bool,
    /// Print every event
    #[arg(long)]
    pub trace: bool,
}

/// A simulation under load, and the counters at the start and the end of its phases.
struct LoadRun {
    simulation: Simulation,
    traffic: Traffic,
    options: LoadOptions,
    phases: Vec<(String, [Counters; 2])>,
}

impl LoadRun {
    /// Sends `load` times the port's request rate, outside of any phase.
    fn send_requests(&mut self, period: Duration, load: f64) {
        self.traffic
            .send_requests(&mut self.simulation, period, load);
    }

    fn run_phase(&mut self, name: &str, seconds: u32, load: f64) {
        let mut start = self.simulation.read_counters();
        for second in 0..seconds {
            self.send_requests(Duration::from_secs(1), load);
            if self.options.every_second || second + 1 == seconds {
                let end = self.simulation.read_counters();
                let start = std::mem::replace(&mut start, end.clone());
                self.phases.push((name.into(), [start, end]));
            }
        }
    }

    /// Waits for the last replies, and checks the promises.
    fn finish(mut self) -> Vec<PhaseReport> {
        (self.simulation).run_for(DEADLINE + Duration::from_millis(100));
        let phases = self.phases.iter();
        let reports =
            phases.map(|(name, [start, end])| self.simulation.report_phase(name, start, end));
        let reports = reports.collect();
        self.simulation.check_promises();
        reports
    }
}

/// # Panics
///
/// Panics if the cluster violates a promise. A request without a result is only reported.
pub fn measure_situation(situation: Situation, options: LoadOptions) -> LoadReport {
    LoadReport {
        situation,
        phases: situation.run_phases(options),
    }
}
