//! The report as text for a terminal.

use std::fmt::{Display, Formatter, Result};

use super::images::{Comparison, ImageReport};
use super::{ImageKind, Percentiles, Report};

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        self.write_counts(out)?;
        self.write_latencies(out)?;
        for (kind, images) in &self.images {
            write_images(out, *kind, images)?;
        }
        for host in &self.hosts {
            write!(
                out,
                "CPU cores    {} busy of {}, {} stolen;",
                host.busy_cores, host.core_count, host.steal_cores
            )?;
            writeln!(out, " {}", join_pairs(&host.cores_by_role))?;
        }
        if let Some(share) = self.stand_in_cpu_share {
            writeln!(
                out,
                "stand-ins    burn CPU for {:.1}% of their runtime",
                share * 100.0
            )?;
        }
        write!(out, "\n{}", self.verdict)
    }
}

impl Report {
    fn write_counts(&self, out: &mut Formatter<'_>) -> Result {
        write!(
            out,
            "workload     {}, {} devices, {} s",
            self.workload, self.devices, self.duration_s
        )?;
        if let Some(seed) = self.seed {
            write!(out, ", seed {seed}")?;
        }
        writeln!(out, "\nrequests     {}", self.requests)?;
        let result_percent = 100.0 * self.results as f64 / self.requests.max(1) as f64;
        writeln!(out, "results      {} ({result_percent:.3}%)", self.results)?;
        writeln!(out, "busy         {}", self.busy)?;
        match self.failures {
            0 => writeln!(out, "failures     0")?,
            count => writeln!(
                out,
                "failures     {count} ({})",
                join_pairs(&self.failures_by_code)
            )?,
        }
        match (self.executions, self.same_zone_share) {
            (Some(count), Some(share)) => {
                let percent = share * 100.0;
                writeln!(
                    out,
                    "executions   {count} ({percent:.1}% in the first requester's zone)"
                )?;
            }
            (Some(count), None) => writeln!(out, "executions   {count}")?,
            (None, _) => writeln!(out, "executions   not checked (no execution logs)")?,
        }
        writeln!(
            out,
            "devices      resent {} requests and timed out {} themselves",
            self.edge_failovers, self.device_timeouts
        )
    }

    fn write_latencies(&self, out: &mut Formatter<'_>) -> Result {
        let mut rows = Vec::new();
        for (function, percentiles) in &self.latency_ms {
            rows.push((function.as_str(), percentiles));
            rows.extend(
                self.first_seen_latency_ms
                    .get(function)
                    .map(|first| ("  first-seen", first)),
            );
        }
        rows.extend(
            self.stack_plans
                .iter()
                .map(|plans| ("plan minus runtime", &plans.overhead_ms)),
        );
        rows.push(("send lag", &self.send_lag_ms));
        let width = rows
            .iter()
            .map(|(label, _)| label.len())
            .fold(12, usize::max);
        writeln!(
            out,
            "\n{:width$}     count       p50       p99     p99.9       max",
            "latency (ms)"
        )?;
        for (
            label,
            Percentiles {
                count,
                p50,
                p99,
                p999,
                max,
                ..
            },
        ) in rows
        {
            writeln!(
                out,
                "{label:width$} {count:9} {p50:9.2} {p99:9.2} {p999:9.2} {max:9.2}"
            )?;
        }
        writeln!(out)?;

        if let Some(worst) = self.first_seen_series.iter().max_by_key(|point| point.p99) {
            let slow_count: usize = self
                .first_seen_series
                .iter()
                .map(|point| point.over_50_ms)
                .sum();
            writeln!(
                out,
                "first-seen   {slow_count} over 50 ms; worst p99 {:.2} ms in second {}",
                worst.p99, worst.second
            )?;
        }
        if let Some(plans) = &self.stack_plans {
            let (within_count, count) = (plans.within_target, plans.plans.len());
            writeln!(
                out,
                "stack plans  {within_count} of {count} within runtime + 5% + 0.5 s"
            )?;
        }
        Ok(())
    }
}

fn write_images(out: &mut Formatter<'_>, kind: ImageKind, images: &ImageReport) -> Result {
    let label = match kind {
        ImageKind::Crop => "crops",
        ImageKind::Frame => "frames",
    };
    writeln!(out, "\n{label:12} {}", images.whole_run)?;
    for period in &images.periods {
        writeln!(out, "  from {:3} s {}", period.start_s, period.comparison)?;
    }
    writeln!(
        out,
        "  phase (ms)       p50       p90       p99   slowest 1%: mean  cause"
    )?;
    for phase in &images.phases {
        let Percentiles { p50, p90, p99, .. } = phase.duration_ms;
        let (name, mean, percent) = (
            phase.name,
            phase.slowest_mean_ms,
            phase.slowest_cause_share * 100.0,
        );
        writeln!(
            out,
            "  {name:10} {p50:9.2} {p90:9.2} {p99:9.2} {mean:18.2} {percent:5.0}%"
        )?;
    }
    writeln!(out)
}

impl Display for Comparison {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        let Percentiles {
            count, p50, p99, ..
        } = self.first_seen_ms;
        write!(
            out,
            "{count} first-seen, {} without a result; p50 {p50:.1} ms, p99 {p99:.1} ms",
            self.without_result
        )?;
        match self.p99_to_floor {
            Some(ratio) => write!(
                out,
                ", {ratio:.2} times the floor of {:.1} ms",
                self.floor_ms.p99
            ),
            None => Ok(()),
        }
    }
}

fn join_pairs(pairs: impl IntoIterator<Item = (impl Display, impl Display)>) -> String {
    let texts: Vec<_> = pairs
        .into_iter()
        .map(|(name, value)| format!("{name} {value}"))
        .collect();
    texts.join(", ")
}
