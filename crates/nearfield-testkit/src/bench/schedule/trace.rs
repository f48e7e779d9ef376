//! Reads traces: JSON Lines of requests, parameter definitions and faults, sorted by `at_us`.

use std::borrow::Cow;
use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use nearfield_wire::FunctionName;
use nearfield_wire::limits::DEFAULT_DEADLINE;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::{Input, ScheduleSummary, ScheduledFault, ScheduledRequest};
use crate::bench::stand_ins::PreparedInput;

/// The latest `at_us`, one week, which bounds the report's per-second series.
const MAX_AT_US: u64 = 7 * 86_400 * 1_000_000;

/// One load process's share of a trace, with all parameters canonicalized and hashed.
#[derive(Default)]
pub struct TracedRequests {
    pub requests: Vec<ScheduledRequest>,
    pub inputs: Vec<PreparedInput>,
}

#[derive(Deserialize)]
struct RawLine<'a> {
    at_us: Option<u64>,
    device: Option<u32>,
    function: Option<FunctionName>,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
    params_ref: Option<String>,
    deadline_ms: Option<u32>,
    define: Option<String>,
    #[serde(borrow)]
    fault: Option<Cow<'a, str>>,
    node: Option<String>,
}

enum Line<'a> {
    Request {
        at_us: u64,
        device: u32,
        function: FunctionName,
        params: Params<'a>,
        deadline_ms: u32,
    },
    Definition {
        name: String,
        params: &'a RawValue,
    },
    Fault(ScheduledFault),
}

enum Params<'a> {
    Inline(&'a RawValue),
    Reference(String),
}

pub fn summarize_trace(path: &Path) -> Result<ScheduleSummary> {
    let mut summary = ScheduleSummary::default();
    read_lines(path, |line| {
        let at_us = match line {
            Line::Definition { .. } => return Ok(()),
            Line::Request {
                at_us,
                device,
                function,
                ..
            } => {
                summary.request_count += 1;
                summary.device_count = summary.device_count.max(device.saturating_add(1));
                if !summary.functions.contains(&function) {
                    ensure!(
                        summary.functions.len() < 1000,
                        "more than 1000 function names"
                    );
                    summary.functions.push(function);
                }
                at_us
            }
            Line::Fault(fault) => summary.faults.push_mut(fault).at_us,
        };
        let previous_us = std::mem::replace(&mut summary.duration_us, at_us);
        ensure!(
            at_us >= previous_us,
            "at_us {at_us} is before the previous line's {previous_us}"
        );
        ensure!(
            at_us <= MAX_AT_US,
            "at_us {at_us} is more than a week after the trace's start"
        );
        Ok(())
    })?;
    ensure!(
        summary.request_count > 0,
        "{} has no request",
        path.display()
    );
    Ok(summary)
}

/// Reads the requests of the devices that `is_own_device` accepts.
pub fn load_requests(
    path: &Path,
    functions: &[FunctionName],
    is_own_device: impl Fn(u32) -> bool,
) -> Result<TracedRequests> {
    let mut traced = TracedRequests::default();
    // Per definition: its JSON, and the input prepared from it for each function that uses it.
    let mut definitions: HashMap<String, (Box<RawValue>, HashMap<FunctionName, u32>)> =
        HashMap::new();
    read_lines(path, |line| {
        match line {
            Line::Definition { name, params } => {
                definitions.insert(name, (params.to_owned(), HashMap::new()));
            }
            Line::Request {
                at_us,
                device,
                function,
                params,
                deadline_ms,
            } if is_own_device(device) => {
                let mut add_input = |json: &RawValue| -> Result<u32> {
                    traced
                        .inputs
                        .push(PreparedInput::from_json(functions, &function, json.get())?);
                    Ok(traced.inputs.len() as u32 - 1)
                };
                let index = match params {
                    Params::Inline(json) => add_input(json)?,
                    Params::Reference(name) => {
                        let (json, indexes) = definitions.get_mut(&name).with_context(|| {
                            format!("params_ref {name:?} has no earlier `define` line")
                        })?;
                        if !indexes.contains_key(&function) {
                            indexes.insert(function.clone(), add_input(json)?);
                        }
                        indexes[&function]
                    }
                };
                traced.requests.push(ScheduledRequest {
                    at_us,
                    device,
                    deadline_ms,
                    input: Input::Traced(index),
                    is_repeat: false,
                });
            }
            Line::Request { .. } | Line::Fault(_) => {}
        }
        Ok(())
    })?;
    Ok(traced)
}

fn read_lines(path: &Path, mut visit: impl FnMut(Line) -> Result<()>) -> Result<()> {
    let file = File::open(path).with_context(|| format!("cannot open trace {}", path.display()))?;
    ensure!(
        file.metadata()?.is_file(),
        "trace {} must be a regular file, because each load process reads it",
        path.display()
    );
    for (index, text) in BufReader::with_capacity(1 << 20, file).lines().enumerate() {
        let visit_text = || match text?.trim_start_matches('\u{feff}').trim() {
            "" => Ok(()),
            text => visit(parse_line(text)?),
        };
        visit_text().with_context(|| format!("{} line {}", path.display(), index + 1))?;
    }
    Ok(())
}

fn parse_line(text: &str) -> Result<Line<'_>> {
    let raw: RawLine = serde_json::from_str(text)?;
    if let Some(name) = raw.define {
        return Ok(Line::Definition {
            name,
            params: raw.params.context("missing field `params`")?,
        });
    }
    let at_us = raw.at_us.context("missing field `at_us`")?;
    if let Some(action) = raw.fault {
        let Ok(action) = clap::ValueEnum::from_str(&action, false) else {
            bail!("unknown fault {action:?}; `nearfield fault --help` lists the actions");
        };
        let node = raw.node.context("missing field `node`")?;
        return Ok(Line::Fault(ScheduledFault {
            at_us,
            action,
            node,
        }));
    }
    Ok(Line::Request {
        at_us,
        device: raw.device.context("missing field `device`")?,
        function: raw.function.context("missing field `function`")?,
        params: match (raw.params, raw.params_ref) {
            (Some(json), None) => Params::Inline(json),
            (None, Some(name)) => Params::Reference(name),
            _ => bail!("a request needs exactly one of `params` and `params_ref`"),
        },
        deadline_ms: raw
            .deadline_ms
            .unwrap_or(DEFAULT_DEADLINE.as_millis() as u32),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_trace(text: &str) -> Result<(ScheduleSummary, TracedRequests)> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, text)?;
        let summary = summarize_trace(file.path())?;
        let traced = load_requests(file.path(), &summary.functions, |device| device != 9)?;
        Ok((summary, traced))
    }

    #[test]
    fn reads_requests_definitions_and_faults() {
        let (summary, traced) = read_trace(
            r#"{"at_us": 1, "device": 17, "function": "/a", "params": {"v": 1.0}, "deadline_ms": 5}
               {"define": "m1", "params": {"v": 1}}

               {"at_us": 2, "device": 4, "function": "/b", "params_ref": "m1"}
               {"at_us": 2, "device": 5, "function": "/b", "params_ref": "m1"}
               {"at_us": 2, "device": 6, "function": "/a", "params_ref": "m1"}
               {"at_us": 3, "device": 9, "function": "/a", "params": {}}
               {"at_us": 5000000, "fault": "restart-empty", "node": "compute-3"}"#,
        )
        .unwrap();
        assert_eq!((summary.request_count, summary.device_count), (5, 18));
        assert_eq!(summary.duration_us, 5_000_000);
        assert_eq!(
            summary.faults[0].action,
            crate::local::FaultAction::RestartEmpty
        );
        let inputs: Vec<_> = traced
            .requests
            .iter()
            .map(|request| request.input)
            .collect();
        assert_eq!(inputs, [0, 1, 1, 2].map(Input::Traced));
        assert_eq!(traced.requests[1].deadline_ms, 120_000);
        assert_eq!(traced.inputs[0].identity, traced.inputs[2].identity);
        assert_ne!(traced.inputs[0].identity, traced.inputs[1].identity);
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        for (line, expected) in [
            (
                r#"{"at_us": 4, "device": 0, "function": "/a", "params": {}}"#,
                "before the previous",
            ),
            (
                r#"{"at_us": 6, "function": "/a", "params": {}}"#,
                "missing field `device`",
            ),
            (
                r#"{"at_us": 6, "device": 0, "function": "/a"}"#,
                "exactly one of",
            ),
            (
                r#"{"at_us": 6, "device": 0, "function": "/a", "params_ref": "x"}"#,
                "no earlier",
            ),
            (
                r#"{"at_us": 6, "device": 0, "function": "/a", "params": {"v":1,"v":2}}"#,
                "duplicate",
            ),
            (
                r#"{"at_us": 6, "fault": "melt", "node": "edge-0"}"#,
                "unknown fault",
            ),
            (
                r#"{"at_us": 1800000000000000, "fault": "kill", "node": "edge-0"}"#,
                "a week",
            ),
            ("{", "EOF"),
        ] {
            let first_line = r#"{"at_us": 5, "device": 0, "function": "/a", "params": {}}"#;
            let error = read_trace(&format!("{first_line}\n{line}")).err().unwrap();
            let message = format!("{error:#}");
            assert!(
                message.contains("line 2") && message.contains(expected),
                "{message}"
            );
        }
    }
}
