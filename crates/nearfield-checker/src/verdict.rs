//! Runs every checker over every identity and collects the violations.

use std::collections::BTreeMap;
use std::fmt;

use rayon::prelude::*;

use crate::violation::{Violation, ViolationKind};
use crate::{History, IdentityHistory, ProcessId, Tolerances, promises};

/// How many violations of each kind a [`Verdict`] describes. It counts all of them.
const MAX_EXAMPLES_PER_KIND: usize = 3;

/// The violations in a history. `Display` prints the counts and a few examples of each kind.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    counts: [u64; ViolationKind::ALL.len()],
    pub examples: Vec<Violation>,
}

/// Checks `history` against all five promises. Sorts its records by identity.
pub fn check_history(history: &mut History, tolerances: &Tolerances) -> Verdict {
    let exits = find_last_alive_times(history);
    history
        .group_by_identity()
        .fold(Verdict::default, |mut verdict, identity| {
            let report = &mut |kind, at_us| verdict.record_violation(kind, at_us, identity);
            promises::check_identity(identity, report);
            promises::check_one_reply(identity, tolerances, report);
            promises::check_saved(identity, report);
            promises::check_run_once(identity, &exits, report);
            promises::check_progress(identity, tolerances, report);
            verdict
        })
        .reduce(Verdict::default, Verdict::merge)
}

/// Starting an execution also proves that a process was alive, which tightens sampled exit times.
fn find_last_alive_times(history: &History) -> BTreeMap<ProcessId, u64> {
    let mut exits: BTreeMap<_, _> = history
        .exits
        .iter()
        .map(|exit| (exit.process, exit.last_alive_us))
        .collect();
    for execution in history.executions.iter().flatten() {
        if let Some(last_alive_us) = exits.get_mut(&execution.process) {
            *last_alive_us = execution.started_us.max(*last_alive_us);
        }
    }
    exits
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.counts.iter().all(|&count| count == 0)
    }

    pub fn get_count(&self, kind: ViolationKind) -> u64 {
        self.counts[kind as usize]
    }

    fn needs_example(&self, kind: ViolationKind) -> bool {
        self.examples
            .iter()
            .filter(|example| example.kind == kind)
            .count()
            < MAX_EXAMPLES_PER_KIND
    }

    fn record_violation(&mut self, kind: ViolationKind, at_us: u64, history: IdentityHistory) {
        self.counts[kind as usize] += 1;
        if self.needs_example(kind) {
            let first = &history.requests[0];
            let request = history
                .requests
                .iter()
                .find(|request| request.sent_us == at_us)
                .unwrap_or(first);
            let executions = history.executions.unwrap_or_default().iter();
            let starts: Vec<_> = executions
                .map(|run| (run.process, run.started_us))
                .collect();
            let reply = match (request.get_result(), request.get_failure()) {
                (Some((_, received_us)), _) => format!("a result at {received_us}"),
                (_, Some((code, received_us))) => format!("{code} at {received_us}"),
                _ => "no reply".to_owned(),
            };
            let evidence = format!(
                "device {} sent at {} with deadline {}, last progress at {}, longest silence {} us, \
                 got {reply}; executions: {starts:?}",
                request.device,
                request.sent_us,
                request.deadline_us,
                request.last_progress_us,
                request.longest_silence_us,
            );
            self.examples.push(Violation {
                kind,
                identity: first.identity,
                at_us,
                evidence,
            });
        }
    }

    fn merge(mut self, other: Self) -> Self {
        for (count, other_count) in self.counts.iter_mut().zip(other.counts) {
            *count += other_count;
        }
        for example in other.examples {
            if self.needs_example(example.kind) {
                self.examples.push(example);
            }
        }
        self
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_clean() {
            return writeln!(formatter, "no violations");
        }
        for kind in ViolationKind::ALL
            .into_iter()
            .filter(|&kind| self.get_count(kind) > 0)
        {
            writeln!(formatter, "{}: {}", kind.as_str(), self.get_count(kind))?;
            for example in self.examples.iter().filter(|example| example.kind == kind) {
                let digest = hex::encode(example.identity.params_sha256);
                writeln!(formatter, "  params_sha256 {digest}: {}", example.evidence)?;
            }
        }
        Ok(())
    }
}
