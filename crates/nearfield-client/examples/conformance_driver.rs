//! The conformance driver of the Rust library. `conformance/README.md` defines its protocol.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use nearfield_client::{
    Blob, Client, ClientConfig, DeviceCredentials, Failure, Progress, Request, RequestStatus,
    canonicalize_params,
};

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let config = match &arguments[..] {
        [edges] => ClientConfig::from_addresses(edges.split(',')),
        [edges, ca_file, token] => ClientConfig::from_addresses(edges.split(',')).with_credentials(
            DeviceCredentials::new(&std::fs::read_to_string(ca_file)?, token)?,
        ),
        _ => bail!("usage: conformance_driver EDGES [CA_FILE TOKEN]"),
    };
    let client = Client::new(config)?;
    for line in std::io::stdin().lines() {
        let (client, line) = (client.clone(), line?);
        tokio::spawn(async move {
            let fields: Vec<&str> = line.split(' ').collect();
            if let Err(error) = execute_command(&client, &fields).await {
                let failure: Failure = error.downcast().expect("the command is valid");
                println!("error {} {} {}", fields[1], failure.code, failure.retryable);
            }
        });
    }
    Ok(())
}

async fn execute_command(client: &Client, fields: &[&str]) -> Result<()> {
    match *fields {
        ["canonicalize", id, params] => {
            let canonical = canonicalize_params(&decode_hex(params)?)?;
            println!("canonical {id} {}", hex::encode(canonical));
        }
        ["measure", id, function, byte_count, call_count] => {
            let mut times = Vec::new();
            for _ in 0..call_count.parse()? {
                let time = measure_call(client, function, byte_count.parse()?).await?;
                times.push(time.as_micros().to_string());
            }
            println!("times {id} {}", times.join(" "));
        }
        [method, id, function, params, deadline_ms, ref options @ ..] => {
            let request = Request::new(function, decode_hex(params)?)?
                .with_deadline(Duration::from_millis(deadline_ms.parse()?));
            let request = options.iter().copied().try_fold(request, apply_option)?;
            print_status(id, send_request(client, method, id, request).await?);
        }
        _ => bail!("invalid command {fields:?}"),
    }
    Ok(())
}

fn decode_hex(text: &str) -> Result<Vec<u8>> {
    Ok(hex::decode(text.trim_matches('-'))?)
}

fn apply_option(request: Request, option: &str) -> Result<Request> {
    Ok(match option.split_once('=') {
        Some(("blob", path)) => request.with_blob(Blob::new(std::fs::read(path)?)?)?,
        Some(("reference", text)) => request.with_reference(text.parse()?)?,
        Some(("content", value)) => request.with_content(value.parse()?),
        Some(("version", version)) => request.with_version(version)?,
        _ => bail!("invalid option {option:?}"),
    })
}

async fn send_request(
    client: &Client,
    method: &str,
    id: &str,
    request: Request,
) -> Result<RequestStatus> {
    let print_progress = |progress: Progress| match progress.fraction {
        Some(fraction) => println!("progress {id} {fraction}"),
        None => println!("progress {id} -"),
    };
    Ok(match method {
        "call" => {
            RequestStatus::Finished(client.call_with_progress(request, print_progress).await?)
        }
        "submit" => client.submit(request).await?.status,
        "lookup" => client.lookup(request).await?,
        "cancel" => client.cancel(request).await?,
        _ => bail!("invalid method {method:?}"),
    })
}

fn print_status(id: &str, status: RequestStatus) {
    match status {
        RequestStatus::Queued => println!("status {id} queued"),
        RequestStatus::Running { .. } => println!("status {id} running"),
        RequestStatus::Cancelled => println!("status {id} cancelled"),
        RequestStatus::Finished(result) => println!(
            "result {id} {:-<1} {} {} {} {}",
            hex::encode(&result.content),
            result.version,
            hex::encode(result.params_sha256),
            result.source.as_str(),
            result.get_site().unwrap_or("-")
        ),
    }
}

async fn measure_call(client: &Client, function: &str, byte_count: usize) -> Result<Duration> {
    let mut image = vec![b'x'; byte_count];
    for chunk in image[..16].chunks_mut(8) {
        chunk.copy_from_slice(&RandomState::new().hash_one(()).to_le_bytes());
    }
    let start_time = Instant::now();
    let blob = Blob::new(image)?;
    let params = format!(r#"{{"image": "{}"}}"#, blob.to_hex_digest());
    client
        .call(Request::new(function, params)?.with_blob(blob)?)
        .await?;
    Ok(start_time.elapsed())
}
