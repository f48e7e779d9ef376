//! `nearfield failures`.

use anyhow::{Context, ensure};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp, Zoned, civil};
use nearfield_wire::{ErrorCode, Role};

use super::{CommonArguments, format_table};
use crate::failures::{DEFAULT_FAILURE_LIMIT, FAILURES_PATH, FailureQuery, FailureRecord};
use crate::poll_nodes;

/// `--at` selects this long before and after its time.
const AT_MARGIN: SignedDuration = SignedDuration::from_mins(2);

#[derive(clap::Args)]
#[command(
    after_help = "TIME is local (03:12, \"2027-01-08 03:12\"), has an offset (2027-01-08T03:12Z), or is an age (10m)."
)]
pub struct Arguments {
    /// Name in the device's credential, or its IP address if it has none
    #[arg(long, value_name = "NAME")]
    device: Option<String>,
    /// Error code
    #[arg(long, value_parser = ErrorCode::ALL.map(ErrorCode::as_str))]
    code: Option<String>,
    /// Select failures within two minutes of this time
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with_all = ["since", "until"])]
    at: Option<Timestamp>,
    /// Earliest time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// Latest time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
    /// Print at most this many of the newest matches
    #[arg(long, value_name = "N", default_value_t = DEFAULT_FAILURE_LIMIT, value_parser = clap::value_parser!(u16).range(1..))]
    limit: u16,
    #[command(flatten)]
    common: CommonArguments,
}

pub(super) async fn create_report(arguments: Arguments) -> anyhow::Result<String> {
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
    let query = FailureQuery {
        device: arguments.device,
        code: arguments.code,
        since_unix_ms: since.map(Timestamp::as_millisecond),
        until_unix_ms: until.map(Timestamp::as_millisecond),
        limit: Some(arguments.limit),
    };
    let path = format!("{FAILURES_PATH}?{}", serde_urlencoded::to_string(&query)?);
    let (config, client) = arguments.common.load_cluster()?;
    let (mut records, mut has_response) = (Vec::new(), false);
    for (_, response) in
        poll_nodes::<Vec<FailureRecord>>(&client, config.list_nodes(Role::Edge), &path).await
    {
        has_response |= response.is_ok();
        match response {
            Ok(edge_records) => records.extend(edge_records),
            Err(error) => eprintln!("warning: one log was not searched: {error}"),
        }
    }
    ensure!(has_response, "no edge router answered");
    records.sort_by_key(|record| record.unix_ms);
    if let Some(excess_count) = records.len().checked_sub(query.get_limit()) {
        eprintln!(
            "note: these are the newest {} matches; raise --limit for more",
            arguments.limit
        );
        records.drain(..excess_count);
    }
    arguments.common.format_report(&records[..], format_records)
}

fn format_records(records: &[FailureRecord]) -> String {
    if records.is_empty() {
        return "No matching failures.\n".into();
    }
    let rows = records.iter().cloned().map(|record| {
        let time = Timestamp::from_millisecond(record.unix_ms)
            .unwrap_or_default()
            .to_zoned(TimeZone::system());
        let message = match record.omitted_count {
            0 => record.message,
            count => format!(
                "{} ({count} earlier failures of this device omitted)",
                record.message
            ),
        };
        let params_sha256 = format!("{:.16}", record.params_sha256.as_deref().unwrap_or("-"));
        [
            time.strftime("%F %T%.3f %Z").to_string(),
            record.device,
            record.edge,
            record.function,
            params_sha256,
            record.code,
            record.node,
            message,
        ]
    });
    format_table(
        [
            "TIME",
            "DEVICE",
            "EDGE",
            "FUNCTION",
            "PARAMS-SHA256",
            "CODE",
            "NODE",
            "MESSAGE",
        ],
        rows,
    )
}

/// Parses a timestamp, a local time or an age.
pub fn parse_time(text: &str) -> anyhow::Result<Timestamp> {
    resolve_time(text, &Zoned::now())
}

fn resolve_time(text: &str, now: &Zoned) -> anyhow::Result<Timestamp> {
    if let Ok(timestamp) = text.parse() {
        return Ok(timestamp);
    }
    if let Ok(age) = humantime::parse_duration(text) {
        return Ok(now.timestamp().checked_sub(age)?);
    }
    let local_time = match civil::Time::strptime("%H:%M", text)
        .or_else(|_| civil::Time::strptime("%H:%M:%S%.f", text))
    {
        Ok(time) if time <= now.time() => now.date().to_datetime(time),
        Ok(time) => now.date().yesterday()?.to_datetime(time),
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
                resolve_time(text, &now).unwrap().to_string(),
                expected,
                "{text}"
            );
        }
        assert!(resolve_time("01/02/2027", &now).is_err());
    }
}
