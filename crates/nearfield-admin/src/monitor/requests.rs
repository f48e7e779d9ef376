//! `nearfield requests` and `nearfield failures`.

use std::ops::RangeInclusive;

use anyhow::{Context, ensure};
use clap::builder::PossibleValuesParser;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp, Zoned, civil};
use nearfield_daemon::monitor::poll_nodes;
use nearfield_daemon::monitor::requests::{
    DEFAULT_RECORD_LIMIT, FAILURES_PATH, RESULT_CODE, RequestQuery, RequestRecord,
    StageMicroseconds,
};
use nearfield_wire::{ErrorCode, FunctionName, Role};

use super::{CommonArguments, format_table};

/// `--at` selects this long before and after its time.
const AT_MARGIN: SignedDuration = SignedDuration::from_mins(2);

#[derive(clap::Args)]
#[command(
    // A search without a time reads an edge router's whole log.
    mut_arg("timeout", |timeout| timeout.default_value("30s")),
    after_help = "TIME is local (03:12, \"2027-01-08 03:12\"), has an offset (2027-01-08T03:12Z), or is an age (10m)."
)]
pub struct Arguments {
    /// Name in the device's credential, or its IP address if it has none
    #[arg(long, value_name = "NAME")]
    device: Option<String>,
    /// Function, such as /port/ocr-container-id
    #[arg(long, value_name = "NAME")]
    function: Option<FunctionName>,
    /// SHA-256 of the canonical parameters, or its first digits
    #[arg(long, value_name = "HEX", value_parser = |text: &str| parse_hex(text, 1..=64))]
    params_sha256: Option<String>,
    /// Trace ID of the request's W3C traceparent
    #[arg(long, value_name = "HEX", value_parser = |text: &str| parse_hex(text, 32..=32))]
    trace_id: Option<String>,
    /// Error code, or "result"
    #[arg(long, value_parser = PossibleValuesParser::new(ErrorCode::ALL.map(ErrorCode::as_str).into_iter().chain([RESULT_CODE, "queued", "running"])))]
    code: Option<String>,
    /// Select replies within two minutes of this time
    #[arg(long, value_name = "TIME", value_parser = parse_at_argument, conflicts_with_all = ["since", "until"])]
    at: Option<Timestamp>,
    /// Earliest time
    #[arg(long, value_name = "TIME", value_parser = parse_time_argument)]
    since: Option<Timestamp>,
    /// Latest time
    #[arg(long, value_name = "TIME", value_parser = parse_time_argument)]
    until: Option<Timestamp>,
    /// Print at most this many of the newest matches
    #[arg(long, value_name = "N", default_value_t = DEFAULT_RECORD_LIMIT, value_parser = clap::value_parser!(u16).range(1..))]
    limit: u16,
    #[command(flatten)]
    common: CommonArguments,
}

fn parse_hex(text: &str, digit_counts: RangeInclusive<usize>) -> anyhow::Result<String> {
    ensure!(
        digit_counts.contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_hexdigit()),
        "expected hexadecimal digits, at least {} and at most {}",
        digit_counts.start(),
        digit_counts.end()
    );
    Ok(text.to_ascii_lowercase())
}

/// Searches the logs that every edge router serves at `endpoint`.
pub(super) async fn create_report(arguments: Arguments, endpoint: &str) -> anyhow::Result<String> {
    let (since, until) = match arguments.at {
        Some(time) => (
            Some(time.checked_sub(AT_MARGIN)?),
            Some(time.checked_add(AT_MARGIN)?),
        ),
        None => (arguments.since, arguments.until),
    };
    if let Some((since, until)) = since.zip(until) {
        ensure!(
            since <= until,
            "--since ({since}) is after --until ({until}); a time without a date is its last occurrence"
        );
    }
    let query = RequestQuery {
        device: arguments.device,
        function: arguments.function.as_ref().map(FunctionName::to_string),
        params_sha256: arguments.params_sha256,
        trace_id: arguments.trace_id,
        code: arguments.code,
        since_unix_ms: since.map(Timestamp::as_millisecond),
        until_unix_ms: until.map(Timestamp::as_millisecond),
        limit: Some(arguments.limit),
    };
    let path = format!("{endpoint}?{}", serde_urlencoded::to_string(&query)?);
    let (sites, client) = arguments.common.load_sites()?;
    let edges = sites.iter().flat_map(|site| site.list_nodes(Role::Edge));
    let (mut records, mut has_response) = (Vec::new(), false);
    for (_, response) in poll_nodes::<Vec<RequestRecord>>(&client, edges, &path).await {
        has_response |= response.is_ok();
        match response {
            Ok(edge_records) => records.extend(edge_records),
            Err(error) => eprintln!("warning: one log was not searched: {error}"),
        }
    }
    ensure!(has_response, "no edge router answered");
    query.keep_newest_records(&mut records);
    if records.len() == query.get_limit() {
        eprintln!(
            "note: these are the newest {} matches; raise --limit for more",
            arguments.limit
        );
    }
    arguments
        .common
        .format_report(&records[..], |records| match records {
            [] if endpoint == FAILURES_PATH => "No matching failures.\n".into(),
            [] => "No matching requests.\n".into(),
            records => format_records(records),
        })
}

fn format_milliseconds(microseconds: u64) -> String {
    format!("{:.1}", microseconds as f64 / 1000.0)
}

/// Describes a result by its source and stages, and a failure by its message.
fn describe_reply(record: &RequestRecord) -> String {
    match (&record.source, record.stage_us, record.omitted_count) {
        (Some(source), Some(stages), _) if stages != StageMicroseconds::default() => {
            let [upload, queue, claim, run, store] = [
                stages.upload,
                stages.queue,
                stages.claim,
                stages.run,
                stages.store,
            ]
            .map(format_milliseconds);
            format!(
                "{source}: upload {upload}, queue {queue}, claim {claim}, run {run}, store {store}"
            )
        }
        (Some(source), ..) => source.clone(),
        (None, _, 0) => record.message.clone(),
        (None, _, count) => format!(
            "{} ({count} earlier failures of this device omitted)",
            record.message
        ),
    }
}

fn format_records(records: &[RequestRecord]) -> String {
    let rows = records.iter().map(|record| {
        let time = Timestamp::from_millisecond(record.unix_ms)
            .unwrap_or_default()
            .to_zoned(TimeZone::system());
        [
            time.strftime("%F %T%.3f %Z").to_string(),
            record.device.clone(),
            record.edge.clone(),
            format!("{} {}", record.function, record.version),
            record.params_sha256.as_deref().unwrap_or("-").into(),
            record.code.clone(),
            record.node.clone(),
            format_milliseconds(record.latency_us),
            describe_reply(record),
        ]
    });
    let headings = [
        "TIME",
        "DEVICE",
        "EDGE",
        "FUNCTION",
        "PARAMS-SHA256",
        "CODE",
        "NODE",
        "MS",
        "DETAIL",
    ];
    format_table(headings, rows)
}

/// Parses a timestamp, a local time or an age.
pub fn parse_time(text: &str, now: Timestamp) -> anyhow::Result<Timestamp> {
    resolve_time(
        text,
        &now.to_zoned(TimeZone::system()),
        SignedDuration::ZERO,
    )
}

fn parse_time_argument(text: &str) -> anyhow::Result<Timestamp> {
    parse_time(text, Timestamp::now())
}

fn parse_at_argument(text: &str) -> anyhow::Result<Timestamp> {
    resolve_time(text, &Zoned::now(), AT_MARGIN)
}

/// A time without a date is its last occurrence up to `future_margin` after `now`.
fn resolve_time(
    text: &str,
    now: &Zoned,
    future_margin: SignedDuration,
) -> anyhow::Result<Timestamp> {
    if let Ok(timestamp) = text.parse() {
        return Ok(timestamp);
    }
    if let Ok(age) = humantime::parse_duration(text) {
        return Ok(now.timestamp().checked_sub(age)?);
    }
    let latest = now.checked_add(future_margin)?;
    let local_time = match civil::Time::strptime("%H:%M", text)
        .or_else(|_| civil::Time::strptime("%H:%M:%S%.f", text))
    {
        Ok(time) if time <= latest.time() => latest.date().to_datetime(time),
        Ok(time) => latest.date().yesterday()?.to_datetime(time),
        Err(_) => text.parse().context(
            "expected a time such as 03:12, \"2027-01-08 03:12\", 2027-01-08T03:12Z or 10m",
        )?,
    };
    Ok(now
        .time_zone()
        .to_ambiguous_timestamp(local_time)
        .unambiguous()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_resolve_in_the_local_zone_and_in_the_past() {
        let now: Zoned = "2027-01-08T09:00+02:00[+02:00]".parse().unwrap();
        for (text, expected) in [
            ("03:12", "2027-01-08T01:12:00Z"),
            ("3:12:30", "2027-01-08T01:12:30Z"),
            ("23:50", "2027-01-07T21:50:00Z"),
            ("2027-01-02 03:12", "2027-01-02T01:12:00Z"),
            ("2027-01-02", "2027-01-01T22:00:00Z"),
            ("2027-01-02T03:12Z", "2027-01-02T03:12:00Z"),
            ("10m", "2027-01-08T06:50:00Z"),
        ] {
            assert_eq!(
                resolve_time(text, &now, SignedDuration::ZERO)
                    .unwrap()
                    .to_string(),
                expected,
                "{text}"
            );
        }
        assert!(resolve_time("01/02/2027", &now, SignedDuration::ZERO).is_err());
    }

    #[test]
    fn a_time_within_the_future_margin_is_not_yesterday() {
        let now: Zoned = "2027-01-08T23:59+00:00[UTC]".parse().unwrap();
        let resolve = |text| resolve_time(text, &now, AT_MARGIN).unwrap().to_string();
        assert_eq!(resolve("00:01"), "2027-01-09T00:01:00Z");
        assert_eq!(resolve("00:02"), "2027-01-08T00:02:00Z");
    }
}
