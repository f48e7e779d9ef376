//! Closed-loop load: each connection keeps a fixed number of requests pending.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use hashbrown::HashSet;
use nearfield_server::create_runtime;
use tokio::net::TcpStream;

use crate::connection::Connection;
use crate::protocol::{Codec, Message, Protocol};
use crate::workload::{create_result, format_id};

const THREAD_COUNT: usize = 4;
/// The time between the starts of connections that each send one burst.
const BURST_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Options {
    protocol: Protocol,
    address: String,
    #[arg(long)]
    connections: u16,
    /// Pending requests per connection
    #[arg(long)]
    depth: usize,
    /// With 0, each connection sends only its first requests and waits for their replies
    #[arg(long)]
    seconds: f64,
    /// Repeat this many requests on each connection; by default all are distinct
    #[arg(long, default_value_t = u32::MAX, value_parser = clap::value_parser!(u32).range(1..))]
    keys: u32,
    /// Runs with different numbers share no request
    #[arg(long, default_value_t = 0)]
    series: u16,
}

#[derive(Default)]
struct Counts {
    results: u64,
    failures: u64,
}

pub fn run_load(options: &Options) -> Result<()> {
    let is_http = matches!(options.protocol, Protocol::Post | Protocol::Get);
    ensure!(!is_http || options.depth == 1, "HTTP needs --depth 1");
    let start = Instant::now();
    let end = start + Duration::try_from_secs_f64(options.seconds)?;
    let run_thread = |first_index: usize| {
        let indexes = (first_index as u64..options.connections.into()).step_by(THREAD_COUNT);
        create_runtime()?.block_on(try_join_all(
            indexes.map(|index| run_connection(options, index, end)),
        ))
    };
    let counts = std::thread::scope(|scope| {
        let threads: [_; THREAD_COUNT] =
            std::array::from_fn(|index| scope.spawn(move || run_thread(index)));
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a load thread panicked"))
            .collect::<Result<Vec<_>>>()
    })?;
    let report = serde_json::json!({
        "results": counts.iter().flatten().map(|counts| counts.results).sum::<u64>(),
        "failures": counts.iter().flatten().map(|counts| counts.failures).sum::<u64>(),
        "seconds": start.elapsed().as_secs_f64(),
    });
    println!("{report}");
    Ok(())
}

async fn run_connection(options: &Options, index: u64, end: Instant) -> Result<Counts> {
    if options.seconds == 0.0 {
        tokio::time::sleep(BURST_INTERVAL * index as u32).await;
    }
    let mut connection = Connection::new(TcpStream::connect(&options.address).await?)?;
    let mut codec = Codec::new(options.protocol, index, &mut connection.output)?;
    let id_prefix = u64::from(options.series) << 48 | index << 32;
    let (mut pending_ids, mut counts) = (HashSet::new(), Counts::default());
    let (mut sent_count, mut last_id) = (0, 0);
    loop {
        if sent_count == 0 || Instant::now() < end {
            for _ in pending_ids.len()..options.depth {
                last_id = id_prefix | (sent_count % u64::from(options.keys));
                sent_count += 1;
                pending_ids.insert(last_id);
                codec.encode_request(last_id, &mut connection.output)?;
            }
        }
        if pending_ids.is_empty() {
            return Ok(counts);
        }
        let check_reply = |input: &[u8], output: &mut Vec<u8>| {
            let Some((message, length)) = codec.parse_message(input, output)? else {
                return Ok(None);
            };
            match message {
                Message::Reply { id, content } => {
                    let id = id.unwrap_or(last_id);
                    ensure!(
                        pending_ids.remove(&id),
                        "unexpected reply for request {id:x}"
                    );
                    ensure!(
                        content.is_none_or(|content| content == create_result(&format_id(id))),
                        "wrong result for request {id:x}"
                    );
                    counts.results += u64::from(content.is_some());
                    counts.failures += u64::from(content.is_none());
                }
                Message::Other => {}
            }
            Ok(Some(length))
        };
        connection.exchange_messages(check_reply).await?;
    }
}
