//! The simulator's command line.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use indicatif::ProgressBar;
use nearfield_sim::balancing::{BalancingLoad, measure_balancing};
use nearfield_sim::load::{LoadOptions, Situation, measure_situation};
use nearfield_sim::request_path::{PathCost, measure_request_paths};
use nearfield_sim::scale::measure_cluster;
use nearfield_sim::sites::{SiteLoad, measure_capacity};
use nearfield_sim::{Coverage, Mutation, Suite, run_mutated_seed};
use rayon::prelude::*;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Run a range of seeds on all cores (RAYON_NUM_THREADS limits them) and list those that fail
    Sweep {
        /// Number of seeds
        count: u64,
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value = "faults")]
        suite: Suite,
        /// Remove this safety rule
        #[arg(long)]
        mutation: Option<Mutation>,
    },
    /// Run one seed and print every event
    Replay {
        seed: u64,
        #[arg(long, default_value = "faults")]
        suite: Suite,
        /// Remove this safety rule
        #[arg(long)]
        mutation: Option<Mutation>,
    },
    /// Remove one safety rule at a time, and find a seed that fails without it
    Mutate {
        /// Default: every rule
        mutations: Vec<Mutation>,
        /// Seeds to try for each rule and suite
        #[arg(long, default_value_t = 10_000)]
        seed_count: u64,
        #[arg(long = "suite", default_values = ["interleavings", "attempts", "faults", "sites"])]
        suites: Vec<Suite>,
        /// Count only failures whose message contains this text
        #[arg(long = "expect", default_value = "")]
        expected_text: String,
    },
    /// Send the port's image requests through faults and overloads, with CPU time and bandwidth
    Load {
        /// Default: all of them, in parallel
        situations: Vec<Situation>,
        #[command(flatten)]
        options: LoadOptions,
    },
    /// Count the round trips and messages of an image request, a stored result and a reference
    Path {
        /// Print every event
        #[arg(long)]
        trace: bool,
    },
    /// Measure how long requests wait for a worker, and how many are handed off
    Balance(BalancingLoad),
    /// Measure the results and the latency of a site-scoped function in several sites
    Sites(SiteLoad),
    /// Measure links, messages and memory per node, with 8 edge routers for every 3 compute nodes
    Scale {
        /// Compute node counts
        #[arg(default_values_t = [150, 1500], value_parser = clap::value_parser!(u16).range(3..))]
        sizes: Vec<u16>,
        #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
        zones: u16,
    },
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Sweep {
            count,
            first_seed,
            suite,
            mutation,
        } => sweep_seeds(suite, mutation, first_seed, count),
        Command::Replay {
            seed,
            suite,
            mutation,
        } => run_mutated_seed(suite, seed, mutation, true)
            .failure
            .is_none(),
        Command::Mutate {
            mutations,
            seed_count,
            suites,
            expected_text,
        } => detect_mutations(mutations, &suites, seed_count, &expected_text),
        Command::Load {
            mut situations,
            options,
        } => {
            if situations.is_empty() {
                situations = Situation::value_variants().into();
            }
            let reports = situations
                .into_par_iter()
                .map(|situation| measure_situation(situation, options));
            reports.for_each(|report| println!("{report}"));
            true
        }
        Command::Path { trace } => {
            let report = measure_request_paths(trace);
            print_path_costs("image request", report.image_requests);
            print_path_costs("stored result", report.stored_results);
            print_path_costs("reference on a holder", report.local_references);
            print_path_costs("reference on another node", report.remote_references);
            true
        }
        Command::Balance(load) => {
            println!("{:.2?}", measure_balancing(&load));
            true
        }
        Command::Sites(load) => {
            println!("{:.2?}", measure_capacity(load));
            true
        }
        Command::Scale { sizes, zones } => {
            sizes
                .into_iter()
                .for_each(|size| print_scale_report(size.into(), zones.into()));
            true
        }
    };
    if has_passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

fn detect_mutations(
    mut mutations: Vec<Mutation>,
    suites: &[Suite],
    seed_count: u64,
    expected_text: &str,
) -> bool {
    std::panic::set_hook(Box::new(|_| {}));
    if mutations.is_empty() {
        mutations = Mutation::list_all();
    }
    let mut detected_count = 0;
    for mutation in &mutations {
        let Some(detection) = mutation.find_detection(suites, seed_count, expected_text) else {
            println!("{mutation:<30} not detected in {seed_count} seeds");
            continue;
        };
        detected_count += 1;
        let summary = detection.failure.lines().next().unwrap_or_default();
        println!(
            "{mutation:<30} {:?} seed {}: {summary:.100}",
            detection.suite, detection.seed
        );
    }
    println!("{detected_count} of {} detected", mutations.len());
    detected_count == mutations.len()
}

fn sweep_seeds(suite: Suite, mutation: Option<Mutation>, first_seed: u64, count: u64) -> bool {
    // Each failure is printed once, with its seed.
    std::panic::set_hook(Box::new(|_| {}));
    let (start, progress) = (Instant::now(), ProgressBar::new(count));
    let reports: Vec<_> = (first_seed..first_seed.saturating_add(count))
        .into_par_iter()
        .map(|seed| {
            let report = run_mutated_seed(suite, seed, mutation, false);
            if let Some(failure) = &report.failure {
                progress.suspend(|| {
                    println!(
                        "seed {seed} fails at {:.3?}: {failure}",
                        report.simulated_time
                    )
                });
            }
            progress.inc(1);
            report
        })
        .collect();
    progress.finish_and_clear();

    let failure_count = reports
        .iter()
        .filter(|report| report.failure.is_some())
        .count();
    let simulated_time: Duration = reports.iter().map(|report| report.simulated_time).sum();
    print!(
        "{}",
        reports
            .iter()
            .map(|report| &report.coverage)
            .sum::<Coverage>()
    );
    println!(
        "{failure_count} of {count} seeds failed; {:.1} simulated hours in {:.1?}",
        simulated_time.as_secs_f64() / 3600.0,
        start.elapsed()
    );
    failure_count == 0
}

fn print_path_costs(name: &str, mut costs: Vec<PathCost>) {
    costs.sort_by_key(|cost| (cost.round_trip_count, cost.count_messages()));
    for (label, index) in [("median", costs.len() / 2), ("worst", costs.len() - 1)] {
        let cost = &costs[index];
        println!(
            "{name}, {label}: {} round trips, {} messages: {:?}",
            cost.round_trip_count,
            cost.count_messages(),
            cost.message_counts
        );
    }
}

fn print_scale_report(compute_count: usize, zone_count: usize) {
    let start = Instant::now();
    let report = measure_cluster(compute_count, zone_count);
    println!(
        "{compute_count} compute nodes, {} edge routers, {zone_count} zones: {} results for {} requests, in {:.1?}",
        report.edge_count,
        report.result_count,
        report.request_count,
        start.elapsed()
    );
    let headings = [
        "links",
        "idle frames/s",
        "outage frames/s",
        "load frames/s",
        "memory KiB",
    ];
    println!(
        "{:<12}{}",
        "mean (max)",
        headings.map(|heading| format!("{heading:>20}")).concat()
    );
    for role in report.roles {
        let cells = [
            (role.link_count, 1.0),
            (role.idle_frame_rate, 1.0),
            (role.outage_frame_rate, 1.0),
            (role.load_frame_rate, 1.0),
            (role.memory_bytes, 1024.0),
        ]
        .map(|(values, unit)| {
            format!(
                "{:>20}",
                format!("{:.0} ({:.0})", values.mean / unit, values.max / unit)
            )
        });
        println!("{:<12}{}", role.role.to_string(), cells.concat());
    }
}
